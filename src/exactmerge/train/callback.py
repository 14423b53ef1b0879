"""Stops a transformers Trainer in time for the round's deadline."""

from typing import TYPE_CHECKING, Any

from transformers import TrainerCallback, TrainerControl, TrainerState

if TYPE_CHECKING:
    from exactmerge.train.round import Round


class InTime(TrainerCallback):
    def __init__(self, round: "Round") -> None:
        self._round = round

    def on_step_end(self, args: Any, state: TrainerState, control: TrainerControl, **_: Any) -> None:
        if state.global_step < state.max_steps and self._round.time_is_up():
            control.should_training_stop = True
            # After one pass every example has been trained on, and a plan of under one pass is the site's own choice.
            self._round.share = min(1.0, max(state.epoch or 0.0, state.global_step / state.max_steps))

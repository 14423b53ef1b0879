"""Takes a transformers Trainer through each round: in an order of that round's own, and in time for the deadline."""

import logging
from collections.abc import Callable
from typing import Any, Protocol

import torch
from torch.utils.data import SequentialSampler
from transformers import TrainerCallback, TrainerControl, TrainerState, set_seed

from exactmerge.errors import Refused

log = logging.getLogger(__name__)

SEEDS_A_ROUND = 1_000_003  # A sampler adds the epoch to its seed.


class Timed(Protocol):
    """What the callback needs of its round."""

    number: int
    is_put_off: bool
    keeps_reference: bool
    had_reference: bool
    share: float  # of its examples that the Trainer got through
    progress: float | None  # of its steps
    timed_step: int | None  # the Trainer's last, so that one with several callbacks asks once in a step

    @property
    def is_ahead(self) -> bool: ...

    @property
    def holds_late_work(self) -> bool: ...

    def time_is_up(self) -> bool: ...

    def note_trainers_loss(self, mean: float, steps: int) -> None: ...


class RoundCallback(TrainerCallback):
    """A Trainer may outlive the round that made this, so it serves whichever is under way."""

    def __init__(
        self, under_way: Callable[[], Timed | None], undo_casts: Callable[[], None], check_setup: Callable[[Any], None]
    ) -> None:
        self._under_way, self._undo_casts, self._check_setup = under_way, undo_casts, check_setup
        self._shuffled, self._late, self._training, self._has_resumed = True, False, False, False

    def on_init_end(self, args: Any, state: TrainerState, control: TrainerControl, **_: Any) -> None:
        """TRL has just cast a quantized model's adapter, and the model is not yet wrapped for several processes."""
        self._undo_casts()

    def on_evaluate(self, args: Any, state: TrainerState, control: TrainerControl, *_: Any, **given: Any) -> None:
        """Outside `train`, a Trainer may have cast the model for this, and the next `train` would wrap it as it is."""
        if not self._training:
            self._undo_casts()

    on_predict = on_evaluate

    def on_log(self, args: Any, state: TrainerState, control: TrainerControl, **given: Any) -> None:
        """After a resume, some releases of transformers divide that loss by the earlier steps too."""
        loss = (given.get("logs") or {}).get("train_loss")
        if loss is not None and not self._has_resumed and (round := self._under_way()):
            round.note_trainers_loss(loss, state.global_step)

    def on_train_end(self, args: Any, state: TrainerState, control: TrainerControl, **_: Any) -> None:
        self._training = False
        if round := self._under_way():
            round.keeps_reference = False

    def on_train_begin(self, args: Any, state: TrainerState, control: TrainerControl, **given: Any) -> None:
        """Each round's Trainer has the same seed, so one that stops early would always see the same records."""
        self._training, self._late, self._has_resumed = True, False, state.global_step > 0
        if (round := self._under_way()) is None:
            return
        if round.is_ahead and args.load_best_model_at_end:
            raise Refused(
                "load_best_model_at_end could go back to before this round's version; turn it off, or overlap"
            )
        if round.is_ahead and state.global_step:
            raise Refused(
                f"round {round.number} has resumed a checkpoint from before its version, which would take back steps "
                "that were pushed. Give each round an output_dir of its own, or resume no checkpoint",
                "wrong_start",
            )
        round.timed_step, round.keeps_reference = None, getattr(args, "precompute_ref_log_probs", False)
        if round.keeps_reference:
            round.had_reference = True
        self._check_setup(given.get("processing_class"))
        sampler = _sampler(given["train_dataloader"])
        self._shuffled = hasattr(sampler, "__len__") and not isinstance(sampler, SequentialSampler)
        if round.number == 1:
            return
        # For dropout, sampled text and a sampler with no generator. A trainer may have given each process its own.
        set_seed(_mixed(torch.initial_seed(), round.number))
        seed = _mixed(args.seed if args.data_seed is None else args.data_seed, round.number)
        if isinstance(generator := getattr(sampler, "generator", None), torch.Generator):
            generator.manual_seed(seed)
        for name in {"seed", "initial_seed"} & vars(sampler).keys():
            setattr(sampler, name, seed)

    def on_step_end(self, args: Any, state: TrainerState, control: TrainerControl, **_: Any) -> None:
        if (round := self._under_way()) is None or round.timed_step == state.global_step:
            return
        round.progress = state.global_step / state.max_steps
        round.timed_step, self._late = state.global_step, round.time_is_up()
        self._hold_back(args, control)
        if self._late and state.global_step < state.max_steps:
            control.should_training_stop = True
            # After one pass every example has been trained on, and a plan of under one pass is the site's own choice.
            round.share = share = min(1.0, max(state.epoch or 0.0, state.global_step / state.max_steps))
            if share < 1 and not self._shuffled and state.is_world_process_zero:
                log.warning(
                    "the deadline stopped a Trainer that does not shuffle its records, so every round may see the "
                    "same ones; shuffle the data set with round.number as the seed"
                )

    def on_epoch_end(self, args: Any, state: TrainerState, control: TrainerControl, **_: Any) -> None:
        self._hold_back(args, control)

    def _hold_back(self, args: Any, control: TrainerControl) -> None:
        round = self._under_way()
        # This round could never resume a checkpoint of the last version, or one with late work that its push drops.
        if round and (
            round.is_ahead or round.is_put_off or (round.holds_late_work and not args.load_best_model_at_end)
        ):
            control.should_save = False
            if args.save_strategy == "best":  # That saves after an evaluation, whatever a callback has said.
                control.should_evaluate = False
        # Only the push has time left. But a Trainer that goes back to its best checkpoint must judge the last one.
        if self._late and not args.load_best_model_at_end:
            control.should_evaluate = False


def _mixed(seed: int, number: int) -> int:
    return (seed + (number - 1) * SEEDS_A_ROUND) % 2**32


def _sampler(loader: Any) -> Any:
    """The one that sets the order, inside the batching and the sharing among processes."""
    while inner := [each for name in ("batch_sampler", "sampler") if (each := getattr(loader, name, None)) is not None]:
        loader = inner[0]
    return loader

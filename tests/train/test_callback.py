"""A round's callback under a Trainer that outlives the round, or that has a seed for each process."""

from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import DataLoader
from transformers import TrainerControl, TrainerState, set_seed

from exactmerge.train.callback import RoundCallback

ARGUMENTS = SimpleNamespace(seed=42, data_seed=None, load_best_model_at_end=False)


def begun(number, is_over=False):
    round = SimpleNamespace(number=number, share=1.0, time_is_up=lambda: is_over)
    callback = RoundCallback(round, lambda: None, lambda _: None)
    callback.on_train_begin(ARGUMENTS, TrainerState(), TrainerControl(), train_dataloader=DataLoader([0]))
    return round, callback


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the last round's callback stops the Trainer, and cuts its own claim"
)
def test_a_trainer_that_is_kept_over_rounds_claims_only_what_it_trained():
    (_, old), (round, new), control = begun(1, is_over=True), begun(2), TrainerControl()
    for callback in (old, new):
        callback.on_step_end(ARGUMENTS, TrainerState(global_step=1, max_steps=40), control)
    assert not control.should_training_stop or round.share < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every process is given the same seed")
def test_processes_that_were_seeded_apart_stay_apart():
    drawn = set()
    for process in range(2):
        set_seed(42 + process)
        begun(2)
        drawn.add(float(torch.rand(())))
    assert len(drawn) == 2

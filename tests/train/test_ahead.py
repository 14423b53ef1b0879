"""What a Trainer's settings mean in a round whose version comes between two of its steps."""

import time
from unittest import mock

import pytest
from transformers import Trainer, TrainerCallback, TrainingArguments

from exactmerge import Refused
from tests.train.common.overlap import hold_uploads, step
from tests.train.federation import TOKENS

pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]
DATA = [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 4


@pytest.fixture
def ahead(federation):
    """The rounds after the first, and a maker of Trainers under which version 1 comes in a given step."""
    federation.admin.set_policy(federation.model, close_at=1)
    learner = federation.learner("site", rank=2)
    released, turns = hold_uploads(learner), learner.rounds(2, overlap=True)
    step(first := next(turns))
    first.push(4)

    def trainer(round, comes_in=1, **options):
        class Arrive(TrainerCallback):
            def on_step_begin(self, args, state, control, **_):
                if state.global_step + 1 == comes_in and round.is_ahead:
                    released.set()
                    learner.trip.brought()

        options = {"per_device_train_batch_size": 1, "num_train_epochs": 1, "save_strategy": "no"} | options
        arguments = TrainingArguments(federation.folder / "out", use_cpu=True, **{"learning_rate": 1e-3} | options)
        callbacks = [Arrive(), round.callback()]
        return Trainer(round.model, arguments, train_dataset=DATA, eval_dataset=DATA, callbacks=callbacks)

    yield turns, trainer
    released.set()
    turns.close()


def test_a_version_that_comes_in_the_warm_up_is_not_taken_for_training(ahead):
    turns, trainer = ahead
    with mock.patch.object(type(round := next(turns)), "_own_left_s", 0.0):
        assert trainer(round, warmup_steps=3).train().global_step == 2
    assert (receipt := round.push(4)).examples == 2 and not receipt.unverified


def test_nor_does_it_hide_that_nothing_was_trained(ahead):
    turns, trainer = ahead
    trainer(round := next(turns), learning_rate=0.0).train()
    with pytest.raises(Refused, match="has not changed in this round"):
        round.push(4)


def test_no_best_checkpoint_is_saved_before_the_version(ahead, federation):
    turns, trainer = ahead
    options = {"save_strategy": "best", "metric_for_best_model": "loss", "eval_strategy": "steps", "eval_steps": 1}
    trainer(round := next(turns), comes_in=3, **options).train()
    saved = {each.name for each in (federation.folder / "out").iterdir()}
    assert "checkpoint-3" in saved <= {"checkpoint-3", "checkpoint-4"}
    assert round.push(4)


def test_a_trainer_that_has_worked_out_its_reference_does_not_go_on_under_another_version(ahead):
    turns, make = ahead
    seen = []
    for round in turns:
        trainer = make(round, comes_in=2)
        trainer.args.precompute_ref_log_probs = True  # as in TRL's DPOConfig
        seen.append((round.number, trainer.train().global_step, bool(round.push(4))))
    assert seen == [(2, 2, False), (2, 4, True)]


def test_no_round_begins_ahead_after_one_that_worked_out_its_reference(federation):
    federation.admin.set_policy(federation.model, close_at=1)
    arguments = TrainingArguments(federation.folder / "out", use_cpu=True, num_train_epochs=1, save_strategy="no")
    began_ahead = []
    for round in federation.learner("site", rank=2).rounds(2, overlap=True):
        began_ahead.append(round.is_ahead)
        arguments.precompute_ref_log_probs = True
        Trainer(round.model, arguments, train_dataset=DATA, callbacks=[round.callback()]).train()
        round.push(4)
    assert began_ahead == [False, False]


def test_a_loop_that_asks_only_for_the_seconds_left_gets_the_deadline_of_its_round(federation):
    federation.admin.set_policy(federation.model, close_at=1, round_every_s=3600)
    learner = federation.learner("site", rank=2)
    step(first := next(turns := learner.rounds(2, overlap=True)))
    first.push(4)
    step(second := next(turns), 1)
    learner.trip.brought()
    assert second.is_ahead and 0 < second.seconds_left < 3600
    assert second.push(4).round == 2


def test_that_loop_ends_if_its_round_must_begin_again(federation):
    learner = federation.learner("site", rank=2)
    step(first := next(turns := learner.rounds(2, overlap=True)))
    first.push(4)
    second = next(turns)
    assert first.receipt
    federation.admin.change_settings(federation.model, {"steps": 3})
    federation.close()
    learner.trip.brought()
    assert second.seconds_left  # A push of nothing would be refused.
    step(second, 1)
    assert not second.seconds_left and second.push(4) is None
    assert (again := next(turns)).number == 2 and again.push(4).round == 2


def test_that_loop_keeps_time_free_for_the_scoring_in_its_push(federation):
    federation.admin.set_policy(federation.model, close_at=1, round_every_s=3600)
    evaluate = mock.Mock(side_effect=lambda _: time.sleep(2) or {"accuracy": 0.5})
    learner = federation.learner("site", rank=2, evaluate=evaluate)
    step(first := next(turns := learner.rounds(2, overlap=True)))
    first.push(4)
    second = next(turns)
    deadline = learner.trip.brought().deadline
    step(second, 1)
    assert 0 < second.seconds_left < deadline.stop_at - time.monotonic() - 2
    assert second.push(4).round == 2 and evaluate.call_count == 2

"""A round's callback under a Trainer that outlives the round, or that has a seed for each process."""

from contextlib import nullcontext
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from torch.utils.data import DataLoader
from transformers import Trainer, TrainerControl, TrainerState, TrainingArguments, set_seed

from exactmerge import Refused
from exactmerge.train import Round
from exactmerge.train.callback import RoundCallback
from tests.train.federation import TOKENS

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("adds", [False, True], ids=["one callback", "one more in each round"])
def test_a_trainer_that_is_kept_over_rounds_claims_only_what_it_trained(federation, tmp_path, monkeypatch, adds):
    steps_that_fit, asked, seen = {1: 1, 2: 8, 3: 2}, [], []

    def time_is_up(round):
        asked.append(round.number)
        return asked.count(round.number) >= steps_that_fit[round.number]

    monkeypatch.setattr(Round, "time_is_up", time_is_up)
    learner, data = federation.learner("site", rank=2), [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 8
    options = {"per_device_train_batch_size": 1, "num_train_epochs": 1, "use_cpu": True, "save_strategy": "no"}
    trainer = Trainer(learner.model, TrainingArguments(tmp_path, **options), train_dataset=data)
    for round in learner.rounds(3):
        if adds or round.number == 1:
            trainer.add_callback(round.callback())
        trainer.optimizer = trainer.lr_scheduler = None
        seen.append((trainer.train().global_step, round.push(len(data)).examples))
        federation.close()
    assert seen == [(1, 1), (8, 8), (2, 2)]
    assert trainer.train().global_step == 8  # No deadline holds once the rounds have ended.


def test_a_trainer_with_a_loss_of_its_own_has_that_one_sent(federation, tmp_path):
    class Own(Trainer):
        def compute_loss(self, model, inputs, **_):
            return model(**inputs).logits.square().mean()

    learner, data = federation.learner("site", rank=2), [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 8
    for round in learner.rounds(2, overlap=False):
        losses = []
        for steps in (1, 3):
            arguments = TrainingArguments(tmp_path, max_steps=steps, use_cpu=True, save_strategy="no")
            trainer = Own(round.model, arguments, train_dataset=data, callbacks=[round.callback()])
            losses += [trainer.train().training_loss] * steps
        round.push(1)
        assert learner.site.latest().metrics["loss"] == pytest.approx(sum(losses) / 4)
        federation.close()


def draws(seed, number):
    """What a process with this seed of its own samples, and the order of its records."""
    set_seed(seed)
    loader = DataLoader(range(20), shuffle=True, generator=torch.Generator().manual_seed(42))
    callback = RoundCallback(
        lambda: SimpleNamespace(number=number, is_ahead=False, is_put_off=False), lambda: None, lambda _: None
    )
    arguments = SimpleNamespace(seed=42, data_seed=None)
    callback.on_train_begin(arguments, TrainerState(), TrainerControl(), train_dataloader=loader)
    return float(torch.rand(())), tuple(loader.sampler)


def test_processes_that_were_seeded_apart_stay_apart():
    sampled, orders = zip(*(draws(seed, number) for number in (1, 2, 3) for seed in (42, 43)), strict=True)
    assert len(set(sampled)) == 6
    assert orders[::2] == orders[1::2]
    assert len(set(orders)) == 3


def test_processes_that_were_seeded_alike_stay_alike():
    assert draws(42, 2) == draws(42, 2)


@pytest.mark.parametrize(("warmup_steps", "rate", "steps"), [(0, 1e-3, 1), (5, 1e-3, 2), (0, 0.0, 8)])
def test_a_trainer_without_time_is_stopped_once_it_has_something_to_push(federation, warmup_steps, rate, steps):
    round = next(federation.learner("site", rank=2).rounds())
    options = {"warmup_steps": warmup_steps, "learning_rate": rate, "per_device_train_batch_size": 1}
    arguments = TrainingArguments(federation.folder, use_cpu=True, save_strategy="no", **options)
    data = [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 20
    trainer = Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()])
    with mock.patch.object(type(round), "_own_left_s", 0.0):
        assert trainer.train().global_step == steps
    with nullcontext() if rate else pytest.raises(Refused, match="has not changed"):
        assert round.push(len(data)).examples == steps

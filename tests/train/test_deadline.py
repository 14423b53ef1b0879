"""Sites stop training in time, with a weight that matches."""

import math
import time
from unittest import mock

import pytest
from transformers import Trainer, TrainerCallback, TrainingArguments

from exactmerge import Site
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.pacing import pacing
from exactmerge.client.site.timing import Pushes, TimedPush, upload_bytes
from exactmerge.train import Learner
from exactmerge.train.deadline import Uplink
from tests.ops.tools import until
from tests.train.common.overlap import step
from tests.train.federation import TOKENS, Federation, train


def test_the_slowest_recent_push_sets_the_estimate_but_an_outage_does_not():
    pushes = Pushes()
    for seconds in (900, 10, 12, 11):
        pushes = pushes.plus(TimedPush(1000, seconds))
    assert pushes.push_s(1000) == 22
    pushes = pushes.plus(TimedPush(500, 5)).plus(TimedPush(1000, 10))
    assert pushes.push_s(2000) == 24
    assert pushes.plus(TimedPush(1000, 90), late=True).push_s(1000) == 90


class SlowSteps(TrainerCallback):
    def on_step_begin(self, *_, **__):
        time.sleep(0.05)


def test_a_trainer_on_a_slow_link_makes_the_deadline_with_the_weight_of_its_work(cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model())
    site = Site(cluster.url, federation.token("slow"), tmp_path / "slow")
    site.transport.traces.append(pacing(SiteLink(100, 0.4, 0.02)))
    learner = Learner(site, rank=16)
    federation.admin.set_policy(federation.model, round_every_s=20)
    data = [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 5000
    arguments = TrainingArguments(tmp_path, per_device_train_batch_size=2, use_cpu=True, save_strategy="no")
    for round in learner.rounds(1):
        trainer = Trainer(round.model, arguments, train_dataset=data, callbacks=[SlowSteps(), round.callback()])
        steps = trainer.train().global_step
        assert round.push(len(data)).examples == 2 * steps < len(data)
        latest = site.latest()
        assert latest.deadline > latest.now
    assert Uplink(site).push_s(1e6) > 0.7 * 1e6 / 50_000  # A restarted site still knows its link.


def test_training_stops_when_the_round_has_ended_without_the_site(federation):
    slow, quick = federation.learner("slow"), federation.learner("quick")
    round = next(slow.rounds())
    assert not round.time_is_up()
    for other in quick.rounds(1):
        train(quick, other)
        other.push(5)
    federation.close()
    limit = time.monotonic() + 30
    while not round.time_is_up():
        assert time.monotonic() < limit
        time.sleep(0.05)


@pytest.mark.parametrize("needed", [False, True])
def test_a_site_that_is_too_late_waits_for_the_next_round_unless_this_one_needs_it(federation, needed):
    late, quick = federation.learner("late"), federation.learner("quick")
    for round in quick.rounds(0 if needed else 1):
        train(quick, round)
        round.push(5)
    late.load_newest()
    federation.admin.set_policy(federation.model, round_every_s=1000)
    latest = late.site.latest()
    round_s = 1000 - (latest.deadline - latest.now) + 3
    late.uplink.note(upload_bytes(late.site.fetch().layout, 16, late.live.names, 0), round_s - 0.01)
    federation.admin.set_policy(federation.model, round_every_s=round_s)
    assert next(late.rounds()).number == (1 if needed else 2)


@pytest.mark.parametrize("strategy", ["epoch", "steps"])
def test_a_trainer_whose_time_is_up_does_not_evaluate_and_the_push_is_timed_from_then(federation, tmp_path, strategy):
    learner = federation.learner("site", rank=2)
    round, data = next(learner.rounds()), [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 32
    arguments = TrainingArguments(tmp_path, use_cpu=True, save_strategy="no", eval_strategy=strategy, eval_steps=1)
    trainer = Trainer(round.model, arguments, train_dataset=data, eval_dataset=data, callbacks=[round.callback()])
    with mock.patch.object(type(round), "_own_left_s", 0.0):
        assert trainer.train().global_step == 1
    assert not any("eval_loss" in entry for entry in trainer.state.log_history)
    stopped_at = time.monotonic()
    time.sleep(1)
    pushed_at = time.monotonic()
    with mock.patch.object(learner.uplink, "note", side_effect=lambda *_: ends.append(time.monotonic())) as note:
        ends = []
        round.push(len(data))
    assert note.call_args.args[1] > ends[0] - (stopped_at + pushed_at) / 2


def test_a_moved_deadline_does_not_wait_for_the_end_of_a_poll(federation, monkeypatch):
    monkeypatch.setattr("exactmerge.client.http.versions.POLL_S", 50)
    monkeypatch.setattr("exactmerge.train.deadline.ASK_EVERY_S", 50)
    round = next(turns := federation.learner("site").rounds())
    for round_s in (7200, 3600):  # The first is set before any poll.
        left_s = round.seconds_left
        federation.admin.set_policy(federation.model, round_every_s=round_s)
        assert left_s > round_s and not round.time_is_up()
        until(lambda round_s=round_s: round.seconds_left < round_s, "the new deadline", 30)
    turns.close()


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.parametrize("is_ahead", [False, True])
@pytest.mark.parametrize("change", [{"paused": True}, {"round_every_s": 3600}])
def test_a_loop_that_reads_only_the_seconds_left_hears_of_a_change(federation, change, is_ahead):
    federation.admin.set_policy(federation.model, close_at=1)
    learner = federation.learner("site", rank=2)
    round = next(turns := learner.rounds(1 + is_ahead, overlap=is_ahead))
    if is_ahead:
        step(round)
        round.push(4)
        round = next(turns)
        learner.trip.brought()
    assert round.is_ahead == is_ahead and round.seconds_left == math.inf
    federation.admin.set_policy(federation.model, **change)
    step(round, 1)
    until(lambda: round.seconds_left < 3600, "the news", 30)
    assert round.push(4).round == 1 + is_ahead

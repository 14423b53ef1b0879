"""A Learner that trains on while its upload and the next version travel."""

import functools
import math
import shutil
import threading
import time
from unittest import mock

import pytest
import torch
from opacus import GradSampleModule
from transformers import AutoModelForCausalLM, Trainer, TrainerCallback, TrainingArguments

from exactmerge import Refused, Site, Unavailable
from exactmerge.arithmetic.carry import SHARE
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.train import carrier
from exactmerge.train.idle import Lap, gains_by_training_on
from exactmerge.train.schedule import Schedule
from exactmerge.train.unsent import Claim
from tests.train.common.incoming import LOADS, logits
from tests.train.common.overlap import NORM, held, hold_uploads, push_for, step
from tests.train.federation import TOKENS, Federation, gap, take_version

pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]


def less(these, those):
    return {name: these[name] - those[name] for name in these}


def assert_carries(learner, plain, work, part):
    """The adapter is the best of its rank for the version's own and that part of the work."""
    plain.load_newest()
    assert learner.start == plain.start
    for name, found in held(learner).items():
        wanted = held(plain)[name] + part * work[name]
        if name != NORM:
            u, values, vh = torch.linalg.svd(wanted)
            wanted = u[:, : learner.rank] * values[: learner.rank] @ vh[: learner.rank]
        assert (found - wanted).norm() <= 0.01 * work[name].norm() > 0


@pytest.mark.parametrize(("base", "fresh"), [("plain", False), ("plain", True), ("4bit", False), ("8bit", False)])
def test_steps_after_a_push_are_in_the_next_upload_alone(base, fresh, cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model(), max_rank=4, extras=["norm"])
    load = functools.partial(AutoModelForCausalLM.from_pretrained, **LOADS[base])
    learner, plain = (federation.learner(name, rank=2, fresh=fresh, load=load) for name in ("site", "plain"))
    other, released = federation.learner("other", rank=4), hold_uploads(learner)
    learner.held_out = lambda model: model(input_ids=TOKENS).logits.sum()
    turns, before = learner.rounds(3, overlap=True), federation.merged()
    round = next(turns)
    for number in (1, 2, 3):
        assert round.metrics["eval_loss"] == float(logits(plain).sum())  # of the version, with no work in it
        step(round, number)
        pushed, theirs = held(learner), next(other.rounds())
        own, began = less(pushed, held(plain)), held(other)
        assert (round.push(1) is None) == (number < 3)
        last, round = round, next(turns, None)
        if round:
            assert (round.is_ahead, round.number, round.time_is_up()) == (True, number + 1, False)
            step(round, 10 + number)
        released.set()
        assert last.receipt.round == number and not last.receipt.unverified
        step(theirs, 20 + number)
        theirs.push(3)
        federation.close()
        after = federation.merged()
        for name, change in less(held(other), began).items():
            mean = (own[name] + 3 * change) / 4
            moved = after.get_submodule(name).weight - before.get_submodule(name).weight
            assert (moved - mean).norm() < 3e-6 * mean.norm()
        before = after
        if round:
            work = less(held(learner), pushed)
            take_version(round)
            assert_carries(learner, plain, work, SHARE)
            assert not round.time_is_up()


@pytest.mark.parametrize("stopped", [False, True])
def test_work_that_missed_the_close_goes_into_the_next_round_and_is_claimed_there_alone(federation, stopped):
    learner, other = (federation.learner(name, rank=4) for name in ("site", "other"))
    turns = learner.rounds(3, overlap=True)
    step(first := next(turns))
    push_for(other)
    federation.close()
    while stopped and not first.time_is_up():
        time.sleep(0.01)
    first.push(7)
    step(second := next(turns), 1)
    work = held(learner)
    take_version(second)
    assert (first.receipt, second.time_is_up()) == (None, not stopped)  # A whole round's work goes at once.
    assert_carries(learner, other, work, 1)
    with mock.patch.object(type(second), "_own_left_s", 0.0):
        assert second.time_is_up()
    second.push(4)
    assert (second.receipt.round, second.receipt.examples) == (2, 7)
    federation.close()
    step(third := next(turns), 2)
    assert third.push(3).examples == 3  # It never asked for its version, so the push takes that.


@pytest.mark.parametrize(("has_trainer", "late_share"), [(False, 1.0), (True, 1.0), (True, 0.02)])
def test_late_work_is_not_sent_once_the_data_set_has_shrunk(federation, has_trainer, late_share):
    learner, other = (federation.learner(name, rank=4) for name in ("site", "other"))
    step(first := next(turns := learner.rounds(2, overlap=True)))
    push_for(other)
    federation.close()
    first.share = late_share
    first.push(100)
    data, receipts = [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 4, []
    arguments = TrainingArguments(federation.folder, use_cpu=True, save_strategy="no")
    for round in turns:
        if receipts:
            other.load_newest()
            assert gap(round.model, other.model) == 0
        if has_trainer:
            Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()]).train()
        else:
            step(round, 1)
        receipts.append(round.push(len(data)))
    assert [each and (each.round, each.examples) for each in receipts] == [None, (2, 4)]


def test_late_work_is_not_sent_by_a_stopped_loop_whose_data_has_shrunk(federation):
    learner, other, data = *(federation.learner(name, rank=4) for name in ("site", "other")), list(range(100))
    step(first := next(turns := learner.rounds(3, overlap=True)))
    push_for(other)
    federation.close()
    first.push(len(data))
    del data[1:]
    step(second := next(turns), 1)
    take_version(second)
    learner.withdraw()
    assert not second.seconds_left and second.push(len(data)) is None and second.receipt is None
    push_for(other)
    federation.close()
    third = next(turns)
    assert gap(third.model, federation.learner("plain", rank=4).model) == 0
    step(third, 2)
    third.push(len(data))
    assert (third.receipt.round, third.receipt.examples) == (3, 1)


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("has_pushed", [False, True])
def test_a_learner_begins_the_same_round_afresh_once_another_folder_has_withdrawn(
    federation, tmp_path, has_pushed, overlap
):
    step(first := next(turns := federation.learner("site", rank=4).rounds(overlap=overlap)))
    if has_pushed:
        first.push(100)
        assert first.receipt
    Site(federation.url, federation.token("site"), tmp_path / "office").withdraw()
    if not has_pushed:
        first.push(100)
        assert first.receipt is None
    while (again := next(turns)).is_ahead:
        step(again)
        assert again.push(99) is None and again.is_put_off
    assert again.number == 1 and gap(again.model, federation.learner("plain", rank=4).model) == 0
    step(again)  # With the same values as before, which only its proof tells from the withdrawn ones.
    again.push(100)
    assert (again.receipt.round, again.receipt.examples, again.receipt.unverified) == (1, 100, False)


def test_a_carried_round_keeps_its_weight_in_a_loop_that_goes_by_the_seconds_left(federation):
    learner, other = (federation.learner(name, rank=4) for name in ("site", "other"))
    step(first := next(turns := learner.rounds(2, overlap=True)))
    push_for(other)
    federation.close()
    first.push(100)
    step(second := next(turns), 1)
    take_version(second)
    assert not second.seconds_left and second.push(1).examples == 100


def test_a_push_with_an_epsilon_sends_no_loss(federation):
    learner = federation.learner("site", rank=2, held_out=lambda _: 1.0)
    step(round := next(learner.rounds()))
    assert round.push(7, {"epsilon": 3}) and learner.site.latest().metrics == {"epsilon": 3}


def test_an_optimizers_moments_follow_the_components_through_a_switch(federation):
    learner = federation.learner("site", rank=4)
    turns = learner.rounds(2, overlap=True)
    step(first := next(turns))
    first.push(7)
    round, optimizer = next(turns), torch.optim.AdamW(learner.live.trained(), 1e-9, betas=(0.0, 0.0))

    def gradients():
        optimizer.zero_grad()
        round.model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        return torch.cat([parameter.grad.flatten() for parameter in learner.live.trained()])

    before = gradients()
    optimizer.step()
    assert first.receipt
    federation.close()
    take_version(round)  # A lone site gets its own push back, in other components.
    moments = torch.cat([optimizer.state[parameter]["exp_avg"].flatten() for parameter in learner.live.trained()])
    assert (moments - gradients()).norm() < 0.1 * (before - gradients()).norm()


def test_an_upload_claims_no_example_twice():
    assert Claim(30).plus(Claim(20)).examples == Claim(20).plus(Claim(30)).examples == 30
    assert Claim(taken={"a": 0.5, "b": 0.1}).plus(Claim(taken={"a": 0.2})).taken == {"a": 0.5, "b": 0.1}


def test_late_work_goes_early_only_once_there_is_enough_of_it():
    assert not Claim().is_enough(0.9)
    once = Claim().plus(Claim(10, rounds=0.1, pushes=1))
    assert [once.is_enough(progress) for progress in (0.0, 0.3, 0.4)] == [False, False, True]
    assert [once.plus(once).is_enough(progress) for progress in (0.0, 0.06)] == [False, True]


def test_only_a_site_that_is_short_of_time_trains_on():
    assert gains_by_training_on(Lap(10, 1000), True, 10)
    assert gains_by_training_on(Lap(700, 500), False, 600)
    assert not gains_by_training_on(Lap(500, 0), False, 600)
    assert gains_by_training_on(Lap(500, 500), False, math.inf)
    assert not gains_by_training_on(Lap(60, 1140), False, math.inf)


@pytest.mark.parametrize("cause", ["exclusion", "edit"])
def test_work_that_may_not_count_takes_the_steps_on_top_of_it_along(federation, cause):
    learner, other = (federation.learner(name, rank=4) for name in ("site", "other"))
    turns = learner.rounds(2, overlap=True)
    step(first := next(turns))
    first.push(7)
    step(ahead := next(turns), 1)
    push_for(other)
    assert first.receipt
    if cause == "exclusion":
        federation.admin.exclude(federation.model, ["site"])
    else:
        learner.live.trained()[0].data.mul_(2)
    federation.close()
    take_version(ahead)
    assert ahead.time_is_up() and ahead.push(7) is None
    assert federation.admin.round_report(federation.model, round=2).sites == []
    again = next(turns)
    other.load_newest()
    assert (again.number, gap(again.model, other.model)) == (2, 0)
    step(again, 2)
    assert again.push(4).examples == 4


def test_new_settings_hold_in_the_next_round_which_keeps_the_work(federation):
    learner, plain = federation.learner("site", rank=2), federation.learner("plain", rank=6)
    turns = learner.rounds(2, overlap=True, adjust=lambda settings: setattr(learner, "rank", settings.get("rank", 2)))
    step(first := next(turns))
    pushed = held(learner)
    first.push(7)
    step(ahead := next(turns), 1)
    work = less(held(learner), pushed)
    assert first.receipt
    federation.admin.set_policy(federation.model, settings={"rank": 6})
    federation.close()
    assert ahead.push(7) is None
    again = next(turns)
    assert (again.number, again.settings) == (2, {"rank": 6})
    assert_carries(learner, plain, work, SHARE)


def test_a_round_whose_upload_a_restore_lost_is_taken_again(federation, tmp_path, monkeypatch):
    learner, admin = federation.learner("site", rank=2), federation.admin
    back_up(admin, tmp_path / "backup")
    restored, bring = threading.Event(), Schedule._bring
    monkeypatch.setattr(Schedule, "_bring", lambda *arguments: restored.wait(120) and bring(*arguments))
    monkeypatch.setattr(learner.site, "wait", mock.Mock(side_effect=AssertionError("no version will come")))
    step(first := next(turns := learner.rounds(2, overlap=True)))
    first.push(7)
    step(ahead := next(turns), 1)
    assert first.receipt
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, tmp_path / "backup", [federation.model], accept_exposure=True)
    learner.site.workspace.outbox.discard(1, first.receipt.upload)  # Or the same bytes would go again.
    restored.set()
    assert ahead.push(7) is None
    step(again := next(turns), 2)
    assert again.push(7).round == 1


def test_a_refusal_beside_the_training_stops_it(federation):
    federation.admin.set_policy(federation.model, max_examples=5)
    learner = federation.learner("site", rank=2)
    turns = learner.rounds(overlap=True)
    step(first := next(turns))
    first.push(7)
    with pytest.raises(Refused, match="7 examples"):
        take_version(next(turns))
    turns.close()
    restarted = federation.learner("site", rank=2)
    next(restarted.rounds(overlap=True))
    assert not any(product.any() for product in held(restarted).values())


def test_a_loop_that_is_left_waits_for_its_upload_and_not_for_the_version(federation):
    learner = federation.learner("site", rank=2)
    released = hold_uploads(learner)
    for round in learner.rounds(overlap=True):
        step(round)
        round.push(7)
        threading.Timer(0.5, released.set).start()
        break
    assert learner.site.latest().receipt.examples == 7


@pytest.mark.parametrize("killed", ["before its push", "late", "accepted", "with an old file", "with a bad file"])
def test_a_restart_resumes_just_the_work_that_no_round_has(federation, tmp_path, monkeypatch, killed):
    monkeypatch.setattr(carrier, "SAVE_EVERY_S", 0)
    monkeypatch.setattr(carrier, "SAVING_SHARE", math.inf)
    learner, other = (federation.learner(name, rank=4) for name in ("site", "other"))
    turns, file = learner.rounds(overlap=True), tmp_path / "site" / carrier.UNSENT / "work"

    def save(round):
        round.time_is_up()
        learner.carrier.flush()

    def lose_the_receipt(*arguments, push=learner.site.push_factors, **options):
        push(*arguments, **options)
        accepted.set()
        raise Unavailable("no answer")

    step(round := next(turns))
    save(round)
    work, old, accepted = held(learner), shutil.copy(file, tmp_path), threading.Event()
    if killed in ("accepted", "with an old file"):
        learner.site.push_factors = lose_the_receipt
        round.push(7)
        assert accepted.wait(120)
        step(round := next(turns), 1)
        save(round)
        work = less(held(learner), work)
    learner.call_off()
    turns.close()
    if killed == "with an old file":
        shutil.copy(old, file)
    if killed == "with a bad file":
        file.write_bytes(file.read_bytes()[:-1] + b"x")
    if killed != "before its push":
        push_for(other)
        federation.close()
    restarted = federation.learner("site", rank=4)
    round = next(restarted.rounds(overlap=True))
    assert_carries(restarted, other, work, {"before its push": 1, "late": 1, "accepted": SHARE}.get(killed, 0))
    step(round, 2)
    assert not round.push(3).unverified


def test_a_private_round_neither_overlaps_nor_takes_plain_work(federation):
    learner = federation.learner("site", rank=2)
    turns = learner.rounds(overlap=True)
    wrapped = GradSampleModule((first := next(turns)).model.train())
    step(first, count=1)
    wrapped.to_standard_module()
    assert first.push(7).round == 1
    assert learner.site.latest().metrics == {}
    federation.close()
    step(second := next(turns), 1)
    assert not second.is_ahead and second.push(7) is None
    step(third := next(turns), 2)
    with pytest.raises(Refused, match="only its planned steps"):
        third.push(7, {"epsilon": 3})
    turns.close()


def test_a_trainer_takes_the_version_between_two_steps_and_its_reference_follows(federation, tmp_path):
    federation.admin.set_policy(federation.model, close_at=1)
    learner, plain = (federation.learner(name, rank=4) for name in ("site", "plain"))
    data, ahead = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 66).view(4, 16)], []
    options = {"per_device_train_batch_size": 1, "num_train_epochs": 1, "use_cpu": True, "save_strategy": "no"}
    arguments, released = TrainingArguments(tmp_path, learning_rate=1e-2, **options), hold_uploads(learner)

    class SlowSecondStep(TrainerCallback):
        def on_step_begin(self, args, state, control, **_):
            ahead.append(round.is_ahead)
            if state.global_step == 1 and round.is_ahead:
                released.set()
                learner.trip.brought()

    for round in learner.rounds(3, overlap=True):
        round.model.add_adapter("ref", round.model.peft_config["default"])
        Trainer(round.model, arguments, train_dataset=data, callbacks=[SlowSecondStep(), round.callback()]).train()
        plain.load_newest()
        for name, parameter in plain.model.named_parameters():
            if round.number > 1 and ".default." in name:
                assert torch.equal(round.model.get_parameter(name.replace(".default.", ".ref.")), parameter)
        if round.number < 3:
            released.clear()
        round.push(len(data))
    assert ahead == [False] * 4 + [True, True, False, False] * 2
    assert (round.receipt.round, round.receipt.examples, bool(round.receipt.unverified)) == (3, 4, False)


def test_the_idle_share_is_of_the_time_outside_training_and_evaluation(federation, monkeypatch):
    now = [0.0]

    def pass_time(seconds):
        now[0] += seconds
        return 1.0

    monkeypatch.setattr("exactmerge.train.idle.time", type("Clock", (), {"monotonic": lambda: now[0]}))
    learner, shares = federation.learner("site", rank=2, held_out=lambda _: pass_time(10)), []
    for round in learner.rounds(2, adjust=lambda _: pass_time(30)):
        step(round, round.number), pass_time(80)
        round.push(5)
        shares.append(federation.admin.round_report(federation.model).sites[0].metrics["idle_share"])
        federation.close()
    assert shares == [0, 0.25]


@pytest.mark.parametrize("targets", [["up_proj"], ["q_proj", "up_proj"]], ids=str)
def test_late_work_on_other_targets_neither_shortens_the_round_nor_is_claimed(federation, targets):
    learner, other = federation.learner("site", rank=4, targets=["q_proj"]), federation.learner("other", rank=4)
    step(first := next(turns := learner.rounds(2, overlap=True)))
    push_for(other)
    federation.close()
    first.push(100)
    learner.targets = targets
    step(second := next(turns), 1)
    assert not second.time_is_up()
    second.share = 0.1
    assert second.push(100).examples == 10


@pytest.mark.parametrize("way", ["in time", "late", "late, with steps ahead"])
def test_late_work_does_not_take_an_upload_past_max_update(federation, way):
    def train(round, rate=1.0):
        optimizer = torch.optim.SGD([each for name, each in round.model.named_parameters() if "lora_B" in name], rate)
        for each in optimizer.param_groups[0]["params"]:
            each.grad = torch.full_like(each, 1e-3)
        optimizer.step()

    learner, other = (federation.learner(name, rank=4) for name in ("site", "other"))
    train(first := next(turns := learner.rounds(2, overlap=True)))
    weights = learner.model.get_base_model().get_submodule
    largest = max(float(each.norm() / weights(name).weight.norm()) for name, each in held(learner).items())
    push_for(other)
    federation.admin.set_policy(federation.model, max_update=1.5 * largest)
    if way != "in time":
        federation.close()
    first.push(8)
    if way == "in time":
        assert first.receipt
        federation.close()
    second = next(turns)
    if way == "late":
        train(second, 0.0)  # Without an optimizer that can follow the switch, the round would begin again.
        take_version(second)
    before = held(learner)
    train(second)
    own = less(held(learner), before)
    start = federation.merged()
    second.share = 0.5
    assert second.push(8).round == 2
    if way != "in time":
        assert second.receipt.examples == second.claim.examples == 4
        federation.close()
        after = federation.merged()
        for name, work in own.items():
            arrived = after.get_submodule(name).weight - start.get_submodule(name).weight
            assert (arrived.double() - work).norm() < 0.2 * work.norm()  # Its rank holds no more.


def test_reading_the_receipt_before_a_break_raises_the_refusal(federation):
    federation.admin.set_policy(federation.model, max_update=1e-6)
    step(round := next(turns := federation.learner("site", rank=2).rounds(overlap=True)))
    assert round.push(4) is None
    with pytest.raises(Refused, match="max_update"):
        _ = round.receipt
    with pytest.raises(Refused, match="max_update"):
        turns.close()

"""Work that a Learner must not carry on, over a switch or a restart."""

import contextlib
import math
import subprocess
from unittest import mock

import pytest
import torch
from peft import PeftModel, get_peft_model_state_dict, set_peft_model_state_dict
from transformers import Trainer, TrainingArguments

from exactmerge import Refused, Site
from exactmerge.arithmetic.carry import SHARE
from exactmerge.client.site.check import check
from exactmerge.client.site.push import dropped
from exactmerge.formats.proof import PROOF_FILE
from exactmerge.train import Learner, Round, carrier
from exactmerge.train.model import watch
from exactmerge.train.schedule import Schedule
from exactmerge.verify import proofs
from tests.train.common.extras import curl
from tests.train.common.overlap import held, push_for, step
from tests.train.federation import gap, take_version

pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]
MODULE = "model.layers.0.self_attn.q_proj"


@pytest.fixture(autouse=True)
def saved_at_each_step(monkeypatch):
    monkeypatch.setattr(carrier, "SAVE_EVERY_S", 0)
    monkeypatch.setattr(carrier, "SAVING_SHARE", math.inf)


def save(learner, round):
    round.time_is_up()
    learner.carrier.flush()


def resumes_work(federation):
    restarted = federation.learner("site", rank=4)
    next(restarted.rounds(overlap=True))
    return any(product.any() for product in held(restarted).values())


class MasterCopies(torch.optim.Optimizer):
    """Writes its own copies over the parameters, as DeepSpeed's ZeRO does."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            master = self.state[parameter].setdefault("master", parameter.clone())
            parameter.copy_(master.sub_(parameter.grad, alpha=self.defaults["lr"]))


@pytest.mark.parametrize("kind", [torch.optim.SGD, MasterCopies])
def test_no_optimizer_brings_the_last_upload_back_after_a_switch(federation, kind):
    learner, rows = federation.learner("site", rank=4, fresh=True), iter(range(3))
    turns, before = learner.rounds(2, overlap=True), federation.merged().get_submodule(MODULE).weight.clone()

    def step_a_row_of_its_own(optimizer=None):
        optimizer = optimizer or kind(learner.live.trained(), 1e-3)
        for parameter in learner.live.trained():
            parameter.grad = torch.zeros_like(parameter)
        layer = learner.model.get_base_model().get_submodule(MODULE)
        length = layer.lora_A["default"].weight[0].detach().norm() * layer.scaling["default"]
        layer.lora_B["default"].weight.grad[next(rows), 0] = 1 / length
        optimizer.step()
        return optimizer

    round = next(turns)
    step_a_row_of_its_own()
    round.push(1)
    last, round = round, next(turns)
    optimizer = step_a_row_of_its_own()
    assert last.receipt
    federation.close()
    take_version(round)
    if begins_again := round.time_is_up():
        assert round.push(1) is None
        round, optimizer = next(turns), None
    step_a_row_of_its_own(optimizer)
    assert not round.push(1).unverified
    federation.close()
    counts = (federation.merged().get_submodule(MODULE).weight - before).norm(dim=1) / 1e-3
    assert counts[:4].tolist() == pytest.approx([1, SHARE, 1, 0], abs=0.01)
    assert begins_again == (kind is MasterCopies)


def another_config(learner):
    learner.model.config.rms_norm_eps = 0.1


def another_tokenizer(learner):
    learner.tokenizer.add_tokens(["<diagnosis>"])


def another_base(learner):
    learner.model.get_base_model().get_submodule(MODULE).base_layer.weight.data[0, 1] += 1


def diverged(learner):
    for parameter in learner.live.trained():
        parameter.grad = torch.full_like(parameter, math.nan)
    torch.optim.SGD(learner.live.trained(), 1e-3).step()


@pytest.mark.parametrize("is_pushed", [False, True])
@pytest.mark.parametrize("fault", [another_config, another_tokenizer, another_base, diverged])
def test_a_restart_resumes_nothing_that_push_refuses(federation, fault, is_pushed):
    learner = federation.learner("site", rank=4)
    step(round := next(turns := learner.rounds(1, overlap=True)))
    fault(learner)
    save(learner, round)
    if is_pushed:
        with pytest.raises(Refused):
            round.push(1)
    turns.close()
    assert not resumes_work(federation)


def test_only_the_first_save_reads_the_base(federation):
    learner = federation.learner("site", rank=4)
    step(round := next(turns := learner.rounds(1, overlap=True)))
    save(learner, round)
    step(round)
    with mock.patch.object(watch, "_sums", side_effect=AssertionError):
        save(learner, round)
    turns.close()
    next((restarted := federation.learner("site", rank=4)).rounds(overlap=True))
    for before, after in zip(held(learner).values(), held(restarted).values(), strict=True):
        assert abs(after - before).max() < 1e-4 * abs(before).max()


def a_scaled_base(learner):
    learner.model.get_base_model().get_submodule(MODULE).base_layer.weight.data *= 1.01


@pytest.mark.parametrize(
    ("fault", "is_pushed"),
    [(a_scaled_base, False), (another_base, True), (another_base, False)],
)
def test_a_later_save_keeps_no_steps_on_a_base_that_has_changed_since(federation, fault, is_pushed):
    learner = federation.learner("site", rank=4)
    round = next(turns := learner.rounds(1, overlap=True))
    save(learner, round)
    step(round)
    fault(learner)
    save(learner, round)
    if is_pushed:
        with pytest.raises(Refused):
            round.push(1)
    turns.close()
    assert not resumes_work(federation)


def test_a_restart_resumes_nothing_that_the_site_chose_not_to_push(federation):
    learner = federation.learner("site", rank=4)
    for round in learner.rounds(1, overlap=True):
        step(round)
        save(learner, round)
    assert not resumes_work(federation)


def test_a_trainer_that_repeats_its_records_after_a_restart_claims_them_once(federation, tmp_path):
    data = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 42).view(10, 4)]
    options = {"per_device_train_batch_size": 1, "num_train_epochs": 1, "use_cpu": True, "save_strategy": "no"}
    seen = set()
    with mock.patch.object(Round, "_own_left_s", property(lambda round: 0.0 if round.progress >= 0.3 else math.inf)):
        for _ in range(2):
            learner = federation.learner("site", rank=4, own_code="tests.*")
            round = next(learner.rounds(1, overlap=True))
            round.model.get_input_embeddings().register_forward_pre_hook(lambda _, it: seen.add(int(it[0][0, 0])))
            arguments = TrainingArguments(tmp_path / "out", **options)
            Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()]).train()
            learner.carrier.flush()
        assert round.resumed and round.push(len(data)).examples == len(seen) == 3


@pytest.mark.parametrize("is_pushed", [False, True])
def test_a_restart_resumes_the_steps_of_a_round_that_was_put_off_unless_they_were_held_back(
    federation, monkeypatch, is_pushed
):
    learner = federation.learner("site", rank=4)
    step(first := next(turns := learner.rounds(overlap=True)))
    first.push(1)
    step(ahead := next(turns), 1)
    assert first.receipt
    if not is_pushed:
        save(learner, ahead)
    federation.admin.set_policy(federation.model, settings={"unrelated": 1})
    federation.close()
    if is_pushed:
        assert ahead.push(1) is None
    with mock.patch.object(Schedule, "_after", return_value=None):  # The program ends in that wait.
        assert next(turns, None) is None
    restarted = next(federation.learner("site", rank=4).rounds(overlap=True))
    assert (gap(restarted.model, federation.learner("plain", rank=4).model) > 0) == is_pushed


@pytest.mark.parametrize("has_callback", [False, True])
def test_a_round_that_is_ahead_cannot_resume_the_last_rounds_checkpoint(federation, tmp_path, has_callback):
    federation.admin.set_policy(federation.model, close_at=1)
    data = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 22).view(5, 4)]
    options = {"per_device_train_batch_size": 1, "num_train_epochs": 1, "use_cpu": True, "save_steps": 3}
    learner, arguments = federation.learner("site", rank=4), TrainingArguments(tmp_path / "out", **options)
    with pytest.raises(Refused) as raised:
        for round in learner.rounds(2, overlap=True):
            arguments.num_train_epochs = round.number  # Or it would end at the very values that were pushed.
            trainer = Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()] * has_callback)
            trainer.train(resume_from_checkpoint=round.number > 1 and str(tmp_path / "out/checkpoint-3"))
            round.push(len(data))
    assert (raised.value.code, learner.site.latest().receipt.round) == ("wrong_start", 1)


@pytest.mark.parametrize("steps_before", [0, 1])
@pytest.mark.parametrize("steps_on", [False, True])
def test_a_state_from_before_the_last_push_is_not_carried(federation, steps_before, steps_on):
    federation.admin.set_policy(federation.model, close_at=1)
    first = next(turns := federation.learner("site", rank=4).rounds(2, overlap=True))
    step(first, count=steps_before)
    best = {key: value.clone() for key, value in get_peft_model_state_dict(first.model).items()}
    step(first, 1)
    first.push(1)
    step(ahead := next(turns), 2)
    set_peft_model_state_dict(ahead.model, best)
    step(ahead, 3, count=int(steps_on))
    assert ahead.push(1) is None and ahead.is_put_off
    assert gap(next(turns).model, federation.learner("plain", rank=4).model) == 0


def test_a_round_that_begins_again_finds_no_checkpoint_of_the_last_version(federation, tmp_path):
    data = [{"input_ids": tokens, "labels": tokens} for tokens in torch.arange(2, 14).view(3, 4)]
    rounds = []
    for round in federation.learner("site", rank=4).rounds(2, overlap=True):
        out = tmp_path / f"out-{round.number}"
        arguments = TrainingArguments(out, per_device_train_batch_size=1, use_cpu=True, save_steps=2)
        trainer = Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()])
        trainer.train(resume_from_checkpoint=any(out.glob("checkpoint-*")))
        if round.is_ahead:
            assert rounds[0].receipt
            federation.admin.set_policy(federation.model, settings={"unrelated": 1})
            federation.close()
        round.push(len(data))
        rounds.append(round)
    assert [(round.number, round.counted) for round in rounds] == [(1, True), (2, False), (2, True)]


def test_a_state_that_adjust_loads_is_not_taken_for_the_pushed_one(federation):
    def adjust(_):
        if best:
            set_peft_model_state_dict(learner.model, dict(best))

    federation.admin.set_policy(federation.model, close_at=1)
    learner, best = federation.learner("site", rank=4), {}
    step(first := next(turns := learner.rounds(2, overlap=True, adjust=adjust)))
    best |= {key: value.clone() for key, value in get_peft_model_state_dict(first.model).items()}
    step(first, 1)
    first.push(1)
    assert not (second := next(turns)).is_ahead
    assert gap(second.model, federation.learner("plain", rank=4).model) == 0


def after_a_late_round(federation):
    step(first := next(turns := federation.learner("site", rank=4).rounds(2, overlap=True)))
    push_for(federation.learner("other", rank=4))
    federation.close()
    first.push(100)
    step(second := next(turns), 1)
    take_version(second)
    return second, turns


def test_a_trainer_finds_no_checkpoint_with_late_work_that_was_dropped(federation, tmp_path):
    def train(round):
        arguments = TrainingArguments(out, per_device_train_batch_size=1, use_cpu=True, save_steps=1)
        trainer = Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()])
        trainer.train(resume_from_checkpoint=any(out.glob("checkpoint-*")))
        return round.push(len(data))

    data, out = [{"input_ids": each, "labels": each} for each in torch.arange(2, 14).view(3, 4)], tmp_path / "out"
    second, turns = after_a_late_round(federation)
    assert train(second) is None and not any(out.glob("checkpoint-*"))
    assert train(next(turns)).examples == 3 and any(out.glob("checkpoint-*"))


@pytest.mark.parametrize("restarts", [False, True])
def test_a_saved_state_does_not_bring_back_late_work_that_was_dropped(federation, restarts):
    second, turns = after_a_late_round(federation)
    state = {key: value.clone() for key, value in get_peft_model_state_dict(second.model).items()}
    second.progress = 1.0
    assert second.push(3) is None and second.is_put_off
    if restarts:
        turns.close()
        turns = federation.learner("site", rank=4).rounds(1, overlap=True)
    set_peft_model_state_dict((again := next(turns)).model, state)
    step(again, 2)
    again.keep()
    turns.close()
    restarted = next(federation.learner("site", rank=4).rounds(1, overlap=True))
    assert gap(restarted.model, federation.learner("plain", rank=4).model) == 0
    with pytest.raises(Refused, match="late work"):
        again.push(3, assume_start=True)


@pytest.mark.parametrize("restarts", [False, True])
def test_no_command_sends_a_checkpoint_with_late_work_that_was_dropped(federation, tmp_path, restarts):
    step(first := next(turns := (learner := federation.learner("site", rank=4)).rounds(2, overlap=True)))
    push_for(other := federation.learner("other", rank=4))
    federation.close()
    PeftModel.save_pretrained(first.model, late := tmp_path / "late")
    first.push(100)
    if restarts:
        assert first.receipt is None
        turns.close()
        proofs.recent.clear()
        turns = (learner := federation.learner("site", rank=4)).rounds(1, overlap=True)
    step(second := next(turns), 1)
    take_version(second)
    PeftModel.save_pretrained(second.model, on_top := tmp_path / "on-top")
    second.progress = 1.0
    assert second.push(3) is None and second.is_put_off
    step(again := next(turns), 2)
    PeftModel.save_pretrained(again.model, anew := tmp_path / "anew")
    turns.close()
    proofs.recent.clear()
    site = learner.site
    assert site.pull(4, carry=late).carried.state == "dropped"
    for vouches in (False, True):
        with pytest.raises(Refused, match="late work"):
            site.push(on_top, 3, assume_start=vouches)
    *_, finding = check(federation.url, federation.token("site"), None, site.workspace.folder, on_top)
    assert "late work" in str(finding)
    push_for(other)
    federation.close()
    assert [site.pull(4, carry=each).carried.state for each in (on_top, anew)] == ["dropped", "late"]
    assert not site.push(site.workspace.adapter, 3).unverified


@pytest.mark.parametrize("sender", ["curl", "another folder"])
def test_nor_is_it_sent_from_elsewhere_after_a_withdrawal(federation, tmp_path, sender):
    step(first := next(turns := (learner := federation.learner("site", rank=4)).rounds(2, overlap=True)))
    push_for(federation.learner("other", rank=4))
    federation.close()
    first.push(100)
    step(second := next(turns), 1)
    take_version(second)
    PeftModel.save_pretrained(second.model, on_top := tmp_path / "on-top")
    second.progress = 1.0
    assert second.push(3) is None and second.is_put_off
    learner.withdraw()
    turns.close()
    proofs.recent.clear()
    (site := Site(federation.url, federation.token("site"), tmp_path / "elsewhere")).pull(4)
    with contextlib.suppress(Refused, subprocess.CalledProcessError):
        if sender == "curl":
            form = {"config": "adapter_config.json", "weights": "adapter_model.safetensors", "proof": PROOF_FILE}
            curl(federation, "site", "adapters?examples=3", *(f"-F{key}=@{on_top / form[key]}" for key in form))
        else:
            site.push(on_top, 3)
    assert site.latest().receipt is None
    assert sender != "curl" or site.refusals()[0].code == "withdrawn"


@pytest.mark.parametrize("is_back_in_that_round", [False, True])
def test_an_erased_upload_does_not_return_when_its_folder_is_enrolled_again(federation, is_back_in_that_round):
    def start():
        learner = Learner(Site(federation.url, token, federation.folder / "site"), rank=4)
        return learner, next(turns := learner.rounds(overlap=True)), turns

    token = federation.token("site")
    learner, round, turns = start()
    step(round)
    round.push(100)
    assert round.receipt
    step(ahead := next(turns), 1)
    save(learner, ahead)
    learner.call_off()
    turns.close()
    federation.admin.erase_site(federation.model, "site")
    token = federation.admin.add_site(federation.model, "site")
    if is_back_in_that_round:
        learner, round, turns = start()
        step(round, 2)
        assert round.keep()
        turns.close()
    push_for(other := federation.learner("other", rank=4))
    federation.close()
    other.load_newest()
    assert (federation.folder / "site" / carrier.UNSENT / "work").exists()
    assert gap(start()[1].model, other.model) == 0


def test_nor_is_a_model_sent_that_was_first_saved_after_its_late_work_was_dropped(federation, tmp_path):
    step(first := next(turns := (learner := federation.learner("site", rank=4)).rounds(2, overlap=True)))
    push_for(federation.learner("other", rank=4))
    federation.close()
    first.push(100)
    step(second := next(turns), 1)
    take_version(second)
    second.progress = 1.0
    assert second.push(3) is None and second.is_put_off
    dropped.note(learner.site.workspace.folder, [])  # A later drop forgets none.
    PeftModel.save_pretrained(second.model, after := tmp_path / "after")
    turns.close()
    proofs.recent.clear()
    learner.site.pull(4)
    with pytest.raises(Refused, match="late work"):
        learner.site.push(after, 3)

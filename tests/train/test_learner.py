import copy
import errno
import shutil
import threading
import time
import types
from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from opacus import GradSampleModule
from peft import AutoPeftModelForCausalLM
from transformers import AutoModelForCausalLM, Trainer, TrainingArguments

from exactmerge import ExactMergeError, Refused, Unavailable
from exactmerge.checkpoints.writer import CheckpointWriter
from exactmerge.deploy.local import down
from exactmerge.train.command import steps
from exactmerge.train.schedule import Schedule
from examples.clinic_notes import CLINICS, held_out_notes, training_notes
from tests.train.federation import TOKENS, Federation, gap, train


@pytest.mark.parametrize("kind", ["llama", "gpt2"])
@pytest.mark.parametrize(("dtype", "tolerance"), [("float32", 1e-5), ("bfloat16", 2e-2)])
def test_each_site_starts_from_the_whole_merged_model(kind, dtype, tolerance, cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model(kind, dtype), ["all-linear", "embed_tokens", "lm_head"])
    learners = [
        federation.learner("small", rank=4, targets=["q_proj", "embed_tokens", "c_attn"]),
        federation.learner("changing", rank=16, alpha=24, rslora=True),
        federation.learner("large", rank=64),
        federation.learner("fresh", rank=8, fresh=True),
    ]
    bodies = [learner.model.get_base_model() for learner in learners]
    original = AutoModelForCausalLM.from_pretrained(tiny_model(kind, dtype), dtype=torch.float64)
    turns = [learner.rounds() for learner in learners]
    for number in (1, 2, 3):
        merged = federation.merged()
        for learner, turn, body, clinic in zip(learners, turns, bodies, CLINICS, strict=False):
            round = next(turn)
            assert round.model.get_base_model() is body
            assert gap(round.model, merged) < tolerance
            train(learner, round, clinic)
            assert round.push(examples=clinic.records).round == number
        assert federation.close().sites == 4
        learners[1].rank = {1: 32, 2: 2, 3: 2}[number]
    assert learners[1].model.peft_config["default"].r == 2
    merged = federation.merged()
    assert gap(original, merged) > 10 * tolerance
    notes = [note for clinic in CLINICS[:4] for note in held_out_notes(clinic, 8)]
    held_out = steps.tokenize(notes, learners[0].tokenizer, 64)
    assert steps.evaluate(merged, held_out) < steps.evaluate(original, held_out) - 0.2


def test_one_site_with_its_own_trainer_gets_back_the_model_that_it_trained(federation, tmp_path):
    learner = federation.learner("site", rank=8, dropout=0.1)
    data = [{"input_ids": tokens, "labels": tokens} for tokens in TOKENS.repeat(4, 1)]
    arguments = TrainingArguments(tmp_path / "trainer", max_steps=2, learning_rate=1e-2, use_cpu=True, report_to=[])
    for round in learner.rounds(2):
        Trainer(round.model, arguments, train_dataset=data).train()
        round.push(examples=len(data))
        federation.close()
        assert gap(round.model, federation.merged()) < 1e-5


def test_a_folder_saved_from_the_model_can_be_pushed(federation, tmp_path):
    learner = federation.learner("site", rank=8)
    round = next(learner.rounds())
    train(learner, round)
    round.model.save_pretrained(tmp_path / "saved")
    receipt = learner.site.push(tmp_path / "saved", 5, learner.site.pull(rank=8))
    assert round.push(examples=5) == receipt


def test_a_restarted_site_does_not_train_a_round_that_it_has_pushed(federation):
    first = federation.learner("site")
    round = next(first.rounds())
    train(first, round)
    assert round.push(5) == round.push(5) is not None
    restarted = federation.learner("site")
    assert list(restarted.rounds(until=1)) == []
    closing = threading.Timer(0.5, federation.close)
    closing.start()
    assert next(restarted.rounds()).number == 2
    closing.join()


def test_an_upload_that_landed_before_a_restart_is_the_one_that_counts(federation):
    old, new = federation.learner("site"), federation.learner("site")
    rounds = next(old.rounds()), next(new.rounds())
    train(old, rounds[0], count=1)
    train(new, rounds[1], count=2)
    assert rounds[0].push(5)
    assert rounds[1].push(5) is None
    assert federation.close().sites == 1
    assert gap(rounds[0].model, federation.merged()) < 1e-5


def test_a_straggler_drops_its_work_and_joins_the_newest_round(federation):
    slow, quick = federation.learner("slow", rank=4), federation.learner("quick", rank=32)
    turns = slow.rounds()
    missed = next(turns)
    train(slow, missed)
    for round in quick.rounds(2):
        train(quick, round, CLINICS[1])
        round.push(5)
        federation.close()
    assert missed.push(5) is None
    round = next(turns)
    assert round.number == 3
    assert gap(round.model, federation.merged()) < 1e-5
    train(slow, round)
    with pytest.raises(Refused, match="moved on"):
        missed.push(5)
    assert round.push(5).round == 3


def test_a_push_waits_out_a_restart_of_the_cluster(start_cluster, tiny_model, tmp_path, caplog):
    cluster = start_cluster(dir=tmp_path / "cluster", nodes=1)
    federation = Federation(cluster, tmp_path, tiny_model())
    learner = federation.learner("site", patience_s=0.2)
    round = next(learner.rounds())
    train(learner, round)
    down(tmp_path / "cluster")
    pushing = threading.Thread(target=round.push, args=[5], daemon=True)
    pushing.start()
    while "trying again" not in caplog.text and pushing.is_alive():
        time.sleep(0.05)
    start_cluster(dir=tmp_path / "cluster")
    pushing.join(60)
    assert round.receipt.round == 1
    assert federation.close().sites == 1


def test_work_that_could_not_be_merged_as_trained_is_refused(federation):
    learner = federation.learner("site")
    round = next(learner.rounds())
    with pytest.raises(Refused, match="has not changed"):
        round.push(5)
    train(learner, round)
    round.model.lm_head.requires_grad_(True)
    with pytest.raises(Refused, match="lm_head"):
        round.push(5)
    round.model.lm_head.requires_grad_(False)
    next(parameter for parameter in round.model.parameters() if parameter.requires_grad).data[0, 0] = np.nan
    with pytest.raises(Refused, match="NaN"):
        round.push(5)
    with pytest.raises(Refused, match="rank"):
        federation.learner("other", rank=65)


def test_fresh_adapters_differ_by_round_even_if_torch_is_reseeded(federation):
    learner, starts = federation.learner("site", fresh=True), []
    learner.load_newest()
    torch.manual_seed(0)
    for round in learner.rounds(2):
        starts.append(round.model.base_model.model.model.layers[0].mlp.up_proj.lora_A["default"].weight.clone())
        train(learner, round)
        round.push(5)
        federation.close()
        torch.manual_seed(0)
    assert not torch.equal(*starts)


def test_a_learner_sends_its_trainers_loss_and_the_versions_held_out_loss(federation, tmp_path):
    (tmp_path / "held.txt").write_text("\n".join(notes := held_out_notes(CLINICS[0], 5)))
    learner = federation.learner("site", held_out=tmp_path / "held.txt")
    data = [{"input_ids": tokens, "labels": tokens} for tokens in TOKENS.repeat(16, 1)]
    arguments = TrainingArguments(tmp_path / "out", num_train_epochs=2, gradient_accumulation_steps=2, use_cpu=True)
    for round in learner.rounds(2):
        held_out = steps.evaluate(federation.merged(), steps.tokenize(notes, learner.tokenizer, 64))
        loss = Trainer(round.model, arguments, train_dataset=data).train().training_loss
        round.push(16, {"accuracy": 0.5})
        federation.close()
        sent = federation.admin.round_report(federation.model, round=round.number).sites[0].metrics
        assert 0 <= sent.pop("idle_share") < 1
        assert (sent.pop("training_s") > 0, sent.pop("pull_s") > 0) == (True, True)
        assert (sent.pop("last_push_s", None) is None) == (round.number == 1)
        assert sent == pytest.approx({"loss": loss, "eval_loss": held_out, "accuracy": 0.5}, rel=1e-4)


@pytest.mark.parametrize("kind", ["llama", "gpt2"])
def test_a_small_change_is_put_in_entry_by_entry_and_gives_the_same_weights(kind, cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model(kind, "bfloat16"), max_rank=2)
    follower, other = federation.learner("follower", rank=2), federation.learner("other", rank=2, fresh=True)
    follower.live.set_entries = mock.Mock(wraps=follower.live.set_entries)
    for round in other.rounds(5):
        pieces = steps.tokenize(training_notes(CLINICS[round.number])[:8], other.tokenizer, 64)
        steps.train(round.model, [pieces], 1, 2e-5)
        round.push(5)
        federation.close()
        follower.load_newest()
    assert follower.live.set_entries.call_count >= len(follower.live.names)
    restarted = federation.learner("restarted", rank=2).model.state_dict()
    assert all(torch.equal(tensor, restarted[name]) for name, tensor in follower.model.state_dict().items())


@pytest.mark.filterwarnings("ignore")
def test_no_loss_is_sent_after_opacus_has_been_taken_off(federation):
    learner = federation.learner("site", held_out=lambda model: 1.0)
    round = next(learner.rounds())
    wrapped = GradSampleModule(round.model.train())
    wrapped(input_ids=TOKENS, labels=TOKENS).loss.backward()
    torch.optim.Adam(learner.live.trained()).step()
    wrapped.to_standard_module()
    round.push(1)
    assert learner.site.latest().metrics == {}


@pytest.mark.parametrize("options", [{}, {"data_seed": 7}, {"train_sampling_strategy": "group_by_length"}])
def test_a_trainer_that_stops_early_sees_other_records_each_round(federation, tmp_path, options):
    learner, seen = federation.learner("site", rank=2, own_code="tests.*"), []
    learner.model.get_input_embeddings().register_forward_pre_hook(lambda _, x: seen[-1].update(x[0][:, 0].tolist()))
    data = [{"input_ids": [token, 2], "labels": [token, 2]} for token in range(2, 202)]
    arguments = TrainingArguments(tmp_path, max_steps=2, use_cpu=True, save_strategy="no", **options)
    for round in learner.rounds(3):
        seen.append(set())
        Trainer(round.model, arguments, train_dataset=data, callbacks=[round.callback()]).train()
        round.push(16)
        federation.close()
    assert len(set.union(*seen)) > 36


@pytest.mark.parametrize("options", [{}, {"fresh": True}, {"targets": ["q_proj"]}])
def test_a_saved_folder_loads_as_the_whole_model_even_rounds_later(cluster, tiny_model, tmp_path, options):
    federation = Federation(
        cluster, tmp_path, tiny_model(), ["all-linear", "embed_tokens"], max_rank=8, extras=["norm"]
    )
    learners = federation.learner("large", rank=8), federation.learner("small", rank=2, **options)
    for rounds in zip(*(learner.rounds(3) for learner in learners), strict=True):
        for learner, round, clinic in zip(learners, rounds, CLINICS, strict=False):
            train(learner, round, clinic)
            round.push(5)
        if round.number < 3:
            saved = copy.deepcopy(round.model)
            for name in ("saved", "checkpoint-3"):
                round.model.save_pretrained(tmp_path / name)
        federation.close()
    assert gap(AutoPeftModelForCausalLM.from_pretrained(tmp_path / "saved"), saved) < 1e-5
    assert not any(path.is_dir() for path in (tmp_path / "checkpoint-3").iterdir())


def test_a_base_is_saved_once_a_round_and_never_stands_in_for_another(federation, tmp_path):
    learner, saved = federation.learner("site", rank=2), tmp_path / "saved"
    rounds = learner.rounds()
    train(learner, round := next(rounds))
    for folder in (saved, saved, tmp_path / "best"):
        round.model.save_pretrained(folder)
    assert [file.stat().st_nlink for file in saved.rglob("model.safetensors")] == [2]
    shutil.copytree(saved, tmp_path / "copy")
    round.push(5)
    federation.close()
    train(learner, round := next(rounds))
    full = mock.patch.object(CheckpointWriter, "write_matrix", side_effect=OSError(errno.ENOSPC, "full"))
    with full, pytest.raises(ExactMergeError, match="no space left for the adapter's base"):
        round.model.save_pretrained(saved)
    for folder in (saved, tmp_path / "copy"):
        with pytest.raises(OSError, match="exactmerge-base"):
            AutoPeftModelForCausalLM.from_pretrained(folder)
    assert learner.site.push(saved, 5, learner.site.pull(rank=2)) == round.push(5)
    round.model.save_pretrained(saved)
    assert gap(AutoPeftModelForCausalLM.from_pretrained(saved), round.model) < 1e-5


def test_with_its_fresh_adapter_off_the_model_is_the_merged_one_extras_too(cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model(), extras=["norm"])
    learner = federation.learner("site", rank=4, fresh=True)
    for round in learner.rounds(4):
        train(learner, round)
        with round.model.disable_adapter():
            assert gap(round.model, federation.merged()) < 1e-5
        round.push(5)
        federation.close()
        learner.rank = 4 if round.number < 2 else 2


@pytest.mark.parametrize("kind", ["llama", "gpt2"])
def test_so_it_is_with_an_adapter_that_holds_a_part_of_the_version(cluster, tiny_model, tmp_path, kind):
    targets = ["all-linear", "embed_tokens", "lm_head"]
    federation = Federation(
        cluster, tmp_path, tiny_model(kind), targets, extras=["norm" if kind == "llama" else "ln_f"]
    )
    learner = federation.learner("site", rank=4)
    kept = learner.model  # A trainer that outlives a change of rank still has this one.
    for round in learner.rounds(4):
        train(learner, round)
        for model in (round.model, copy.deepcopy(round.model), kept):
            with model.disable_adapter():
                assert gap(model, federation.merged()) < 1e-5
        train(learner, round)
        assert not round.push(5).unverified
        federation.close()
        assert gap(round.model, federation.merged()) < 1e-5
        learner.rank, learner.targets = 2, None if round.number < 3 else ["q_proj" if kind == "llama" else "c_attn"]


def test_a_frozen_reference_adapter_may_be_added_in_each_round(cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model(), extras=["norm"])
    learner = federation.learner("site", rank=4)
    for round in learner.rounds(2):
        round.model.add_adapter("ref", round.model.peft_config["default"])
        train(learner, round)
        round.model.set_adapter("ref")
        with pytest.raises(Refused, match="'ref' is switched on"):
            round.push(5)
        round.model.set_adapter("default")
        round.push(5)
        federation.close()
        assert gap(round.model, federation.merged()) < 1e-5


@pytest.mark.parametrize(
    "number",
    [2, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="only the last round's base is written"))],
)
def test_a_trainers_checkpoint_loads_once_the_rounds_have_ended(federation, tmp_path, number):
    learner, trained = federation.learner("site", rank=2), {}
    data = [{"input_ids": TOKENS[0], "labels": TOKENS[0]}]
    for round in learner.rounds(2):
        arguments = TrainingArguments(tmp_path / str(round.number), max_steps=1, learning_rate=1e-2, use_cpu=True)
        Trainer(round.model, arguments, train_dataset=data).train()
        round.push(1)
        federation.close()
        trained[round.number] = federation.merged()
    assert (
        gap(AutoPeftModelForCausalLM.from_pretrained(tmp_path / str(number) / "checkpoint-1"), trained[number]) < 1e-5
    )


def test_a_wrapper_that_each_rounds_trainer_puts_on_the_body_does_not_pile_up(federation):
    learner, calls = federation.learner("site", rank=2), []

    def wrap(body):
        inner = body.forward
        body.forward = types.MethodType(lambda _, **inputs: calls.append(1) or inner(**inputs), body)

    for _ in range(4):
        wrap(learner.model.get_base_model())
        learner.load_newest()
    learner.model(input_ids=TOKENS)
    assert len(calls) == 1


def test_a_round_that_has_lost_the_sites_upload_is_trained_again(federation, monkeypatch):
    learner = federation.learner("site", rank=2)
    rounds, restored = learner.rounds(), learner.site.latest()
    train(learner, first := next(rounds))
    assert first.push(5)
    answers, waits = [learner.site.latest()], []

    def wait(after, timeout=None):
        waits.append(timeout)
        assert timeout and len(waits) == 1, "no version will come"
        raise Unavailable("not yet", "timeout")

    monkeypatch.setattr(learner.site, "latest", lambda: answers.pop() if answers else restored)
    monkeypatch.setattr(learner.site, "wait", wait)
    assert next(rounds).number == 1
    assert waits and not first.counted


@pytest.mark.parametrize("restored_to", [0, 1])
def test_a_missed_round_is_not_waited_for_after_a_restore(federation, monkeypatch, restored_to):
    learner = federation.learner("site", rank=2)
    latest = learner.site.latest()
    restored, answers = replace(latest, version=restored_to), [replace(latest, version=1, open=False)]

    def wait(after, timeout=None):
        assert waits.pop(), "no version will come"

    waits = [False, True]
    monkeypatch.setattr(learner.site, "latest", lambda: answers.pop() if answers else restored)
    monkeypatch.setattr(learner.site, "wait", wait)
    missed = types.SimpleNamespace(number=2, counted=False, is_lost=False)
    assert Schedule(learner, learner.ending, learner.pace, None, None, False)._next_open(missed) == restored


def test_a_duplicate_that_the_cluster_knows_nothing_of_is_raised(federation, monkeypatch):
    learner = federation.learner("site", rank=2)
    train(learner, round := next(learner.rounds()))
    monkeypatch.setattr(learner.site, "push_factors", mock.Mock(side_effect=Refused("sent as another", "duplicate")))
    with pytest.raises(Refused, match="sent as another"):
        round.push(5)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("opacus", ["before", "after", "never"])
def test_a_round_follows_its_model_into_another_shape(federation, opacus):
    learner = federation.learner("site", rank=8, held_out=lambda model: 1.0)
    round = next(learner.rounds())

    def step(private):
        model = GradSampleModule(learner.model.train()) if private else learner.model.train()
        model(input_ids=TOKENS, labels=TOKENS).loss.backward()
        torch.optim.Adam(learner.live.trained()).step()
        if private:
            model.to_standard_module()

    step(opacus == "before")
    round.share, learner.rank = 0.5, 4
    learner.load_newest()
    step(opacus == "after")
    round.push(1)
    told = {"loss", "eval_loss", "idle_share", "training_s", "pull_s"}
    assert set(learner.site.latest().metrics) == (told if opacus == "never" else set())
    assert (round.model, round.share) == (learner.model, 1.0)


def test_without_a_deadline_a_site_does_not_train_on_before_it_has_timed_a_wait(federation):
    learner = federation.learner("site", rank=2)
    round = next(turns := learner.rounds(overlap=True))
    train(learner, round, count=30)
    assert round.push(1).round == 1
    turns.close()

"""Extras are trained in float32 beside a base in 16 bits."""

import copy

import pytest
import torch
from transformers import AutoModelForCausalLM, Trainer, TrainingArguments

from exactmerge import Refused
from exactmerge.train.command import steps
from exactmerge.train.private import privacy
from examples.clinic_notes import CLINICS, training_notes
from tests.train.common.overlap import push_for, step
from tests.train.federation import TOKENS, Federation, gap, take_version

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize(("kind", "extras"), [("llama", ["norm", "lm_head"]), ("gpt2", ["ln_f", "bias"])])
@pytest.mark.parametrize("reentrant", [None, False, True])
def test_small_steps_reach_the_merged_model_without_autocast(cluster, tiny_model, tmp_path, kind, extras, reentrant):
    federation = Federation(cluster, tmp_path, tiny_model(kind, "bfloat16"), extras=extras)
    learner, name = federation.learner("site", rank=2), {"llama": "model.norm", "gpt2": "transformer.ln_f"}[kind]
    if reentrant is not None:
        learner.model.gradient_checkpointing_enable({"use_reentrant": reentrant})
    for round in learner.rounds(2):
        before, norm = (
            federation.merged().get_submodule(name).weight.clone(),
            round.model.get_base_model().get_submodule(name),
        )
        start = norm.weight.detach().clone()
        round.model.train()(input_ids=TOKENS, labels=TOKENS).loss.backward()
        assert all(parameter.grad is not None for parameter in learner.live.trained())
        torch.optim.Adam(learner.live.trained(), 1e-4).step()
        round.push(1)
        federation.close()
        moved = federation.merged().get_submodule(name).weight - before
        assert float(moved.abs().median()) == pytest.approx(1e-4, rel=0.05)  # A unit of bfloat16 at 1 is 8e-3.
        torch.testing.assert_close(moved, (norm.weight - start).double(), rtol=0, atol=1e-9)
        learner.rank = 4
    whole = copy.deepcopy(learner.model).merge_and_unload()
    assert {parameter.dtype for parameter in whole.parameters()} == {torch.bfloat16}
    assert gap(whole, federation.merged()) < 2e-2
    assert gap(copy.deepcopy(learner.model).float(), federation.merged()) < 2e-2


def test_one_record_moves_the_clipped_sum_by_the_clipping_norm_at_most(cluster, tiny_model, tmp_path, monkeypatch):
    learner = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), extras=["lm_head"]).learner("a", rank=2)
    pieces, sums = steps.tokenize(training_notes(CLINICS[0])[:1] * 201, learner.tokenizer, 16), []
    add_noise, plan = privacy._Optimizer.add_noise, privacy.Release(1.0, 0.01, 1)
    budget = privacy.Budget(goal=privacy.Goal(3, 1e-6, 1, 200), records=20_000, count=plan, plan=plan)

    def watched(optimizer):
        sums.append(torch.cat([parameter.summed_grad.double().flatten() for parameter in optimizer.params]))
        add_noise(optimizer)

    monkeypatch.setattr(privacy._Optimizer, "add_noise", watched)
    for batch in (pieces, [piece for piece in pieces if piece.record]):
        privacy.train(learner.model, iter([batch]), budget, 0.0, learner.group)
    assert float((sums[0] - sums[1]).norm()) == pytest.approx(1, abs=1e-4)


def cast_what_trains(model):
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.data = parameter.data.bfloat16()


@pytest.mark.parametrize("cast", [cast_what_trains, torch.nn.Module.bfloat16])
@pytest.mark.parametrize("dtype", ["bfloat16", "float32"])
def test_a_trainers_casts_take_nothing_from_the_training(cluster, tiny_model, tmp_path, cast, dtype):
    federation = Federation(cluster, tmp_path, tiny_model("llama", dtype), extras=["norm"])
    learner = federation.learner("site", rank=2)
    rotary = learner.model.get_base_model().model.rotary_emb
    frequencies = rotary.inv_freq.clone()
    for round in learner.rounds(2):
        before = federation.merged().model.norm.weight.clone()
        cast(round.model)
        with torch.autocast("cpu"):
            round.model.train()(input_ids=TOKENS, labels=TOKENS).loss.backward()
        assert {parameter.grad.dtype for parameter in learner.live.trained()} == {torch.float32}
        assert torch.equal(rotary.inv_freq, frequencies)
        torch.optim.Adam(learner.live.trained(), 1e-4).step()
        cast(round.model)
        round.push(1)
        federation.close()
        moved = federation.merged().model.norm.weight - before
        assert float(moved.abs().median()) == pytest.approx(1e-4, rel=0.05)
        cast(round.model)
    learner.load_newest()
    assert {parameter.dtype for parameter in learner.live.trained()} == {torch.float32}
    assert torch.equal(rotary.inv_freq, frequencies)


def test_a_cast_inside_load_leaves_the_rotary_frequencies_as_they_are(federation):
    models = (
        federation.learner("a", load=lambda folder: AutoModelForCausalLM.from_pretrained(folder).bfloat16()).model,
        federation.merged(),
    )
    models[0].bfloat16()(input_ids=TOKENS)
    assert torch.equal(*(next(each for name, each in model.named_buffers() if "inv_freq" in name) for model in models))


def test_extras_that_were_trained_in_16_bits_all_the_same_are_refused(cluster, tiny_model, tmp_path):
    learner = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), extras=["norm"]).learner("site", rank=2)
    round = next(learner.rounds())
    cast_what_trains(round.model)
    round.model.get_base_model()(input_ids=TOKENS, labels=TOKENS).loss.backward()
    torch.optim.Adam(learner.live.trained(), 1e-2).step()
    with pytest.raises(Refused, match="cast to 16 bits"):
        round.push(1)


@pytest.mark.parametrize("call", ["evaluate", "predict"])
def test_an_evaluation_in_16_bits_is_undone_before_the_model_is_wrapped_to_train(cluster, tiny_model, tmp_path, call):
    learner = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), extras=["norm"]).learner("site", rank=2)
    round, data = next(learner.rounds()), [{"input_ids": TOKENS[0], "labels": TOKENS[0]}] * 2
    before = [parameter.detach().clone() for parameter in learner.live.trained()]
    arguments = TrainingArguments(tmp_path, use_cpu=True, bf16_full_eval=True, prediction_loss_only=True)
    getattr(Trainer(round.model, arguments, callbacks=[round.callback()]), call)(data)
    torch.testing.assert_close(learner.live.trained(), before, rtol=0, atol=0)


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.parametrize("caster", ["scoring", "loop"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_cast_does_not_round_carried_work(cluster, tiny_model, tmp_path, caster, restarts):
    def join(name):
        def evaluate(model):
            cast(name, model, "scoring")
            return {"score": 1.0}

        learner = federation.learner(name, rank=2, evaluate=evaluate)
        return learner, learner.rounds(overlap=True)

    def cast(name, model, by):
        if (name, by) == ("cast", caster):
            model.to(torch.bfloat16)

    federation, found = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), extras=["norm"]), []
    sites = {name: join(name) for name in ("cast", "plain")}
    firsts = {name: next(turns) for name, (_, turns) in sites.items()}
    push_for(federation.learner("other", rank=2))
    federation.close()
    for name, (learner, turns) in sites.items():
        step(round := firsts[name])
        if not restarts:
            round.push(7)
            step(round := next(turns), 1)
            learner.trip.brought()
        cast(name, round.model, "loop")
        if restarts:
            assert round.keep()
            turns.close()
            learner, turns = join(name)
            round = next(turns)
        take_version(round)
        found.append([parameter.detach().clone() for parameter in learner.live.trained()])
        assert not round.is_put_off
        turns.close()
    torch.testing.assert_close(*found, rtol=0, atol=0)

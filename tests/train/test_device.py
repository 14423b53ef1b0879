"""Rounds in bfloat16 on the device that a site gets by default: a GPU if there is one."""

import functools
import json

import pytest
import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoModelForCausalLM, AutoTokenizer, Trainer, TrainingArguments

from exactmerge.cli.main import run
from exactmerge.train.command import steps
from exactmerge.train.model.loading import language_loader
from examples.clinic_notes import CLINICS, held_out_notes, training_notes
from tests.train.common.device import updates
from tests.train.federation import TOKENS, Federation, train

pytestmark = pytest.mark.filterwarnings("ignore")
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
LOAD = functools.partial(AutoModelForCausalLM.from_pretrained, device_map={"": DEVICE})
ROUNDING = 2e-2  # of the logits, in bfloat16


@torch.no_grad()
def gap(model, reference):
    found, expected = (each.eval()(input_ids=TOKENS.to(each.device)).logits.cpu() for each in (model, reference))
    return float((found - expected).norm() / expected.norm())


def test_the_export_moves_by_the_mean_of_what_a_loop_and_a_trainer_trained(cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), extras=["norm"])
    looping = federation.learner("loop", rank=4, load=LOAD)
    trainers = federation.learner("trainer", rank=16)  # It loads on the CPU, and its Trainer moves it.
    data = [{"input_ids": tokens, "labels": tokens} for tokens in TOKENS.repeat(8, 1)]
    options = {"max_steps": 3, "learning_rate": 5e-3, "bf16": True, "use_cpu": DEVICE == "cpu", "report_to": []}
    first = before = federation.merged()
    for _ in range(3):
        one, other = next(looping.rounds()), next(trainers.rounds())
        assert max(gap(one.model, before), gap(other.model, before)) < ROUNDING
        starts = updates(looping), updates(trainers)
        train(looping, one)
        Trainer(other.model, TrainingArguments(tmp_path / "out", **options), train_dataset=data).train()
        assert one.model.device.type == other.model.device.type == DEVICE
        assert one.push(1) and other.push(3)
        federation.close()
        after, ends = federation.merged(), (updates(looping), updates(trainers))
        for name in starts[0]:
            mean = (ends[0][name] - starts[0][name] + 3 * (ends[1][name] - starts[1][name])) / 4
            moved = after.get_submodule(name).weight - before.get_submodule(name).weight
            assert (moved - mean).norm() < 1e-6 * mean.norm()
        before = federation.merged()
    assert gap(first, before) > 10 * ROUNDING
    looping.load_newest()
    looping.model.save_pretrained(tmp_path / "saved")
    assert gap(AutoPeftModelForCausalLM.from_pretrained(tmp_path / "saved"), before) < ROUNDING
    assert gap(looping.model.merge_and_unload(), before) < ROUNDING


@pytest.mark.parametrize("quantize", [None, "4bit", "8bit"])
def test_a_model_that_follows_the_versions_equals_one_that_is_loaded_anew(quantize, cluster, tiny_model, tmp_path):
    federation = Federation(cluster, tmp_path, tiny_model("llama", "bfloat16"), max_rank=2)
    load = language_loader(None, "bfloat16", quantize)
    learner = federation.learner("site", rank=1, load=load)
    assert learner.model.device.type == DEVICE
    for round in learner.rounds(4):  # The steps are small, so that versions are put in entry by entry.
        pieces = steps.tokenize(training_notes(CLINICS[round.number])[:8], learner.tokenizer, 64)
        steps.train(round.model, [pieces], 1, 2e-4)
        assert round.push(5)
        federation.close()
    learner.load_newest()
    assert gap(learner.model, federation.learner("restarted", rank=1, load=load).model) == 0


@pytest.mark.parametrize("options", ["", "--quantize 4bit --gradient-checkpointing", "--epsilon 8 --delta 1e-5"])
def test_the_command_trains_from_each_export(options, cluster, tiny_model, tmp_path, capsys):
    base, held_out = tiny_model("llama", "bfloat16"), held_out_notes(CLINICS[0], 16)
    federation = Federation(cluster, tmp_path, base, close_at=1, settings={"learning_rate": 5e-3, "steps": 4})
    (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[:200]))
    (tmp_path / "held.txt").write_text("\n".join(held_out))
    command = ["train", str(tmp_path / "notes.txt"), "--held-out", str(tmp_path / "held.txt"), "--rounds", "3"]
    command += ["--dir", str(tmp_path / "work"), "--url", cluster.url, "--token", federation.token("site")]
    assert run([*command, "--dtype", "bfloat16", "--json", *options.split()]) == 0
    lines = [json.loads(line) for line in capsys.readouterr().out.splitlines()]
    assert [line["accepted"] for line in lines] == [True] * 3
    pieces, losses = steps.tokenize(held_out, AutoTokenizer.from_pretrained(base), 64), []
    for version in (0, 2):
        federation.admin.export(federation.model, tmp_path / str(version), version=version, dtype="float64")
        losses.append(steps.evaluate(AutoModelForCausalLM.from_pretrained(tmp_path / str(version)), pieces))
    assert [lines[0]["eval_loss"], lines[2]["eval_loss"]] == pytest.approx(losses, abs=0.02)
    assert "--epsilon" in options or losses[1] < losses[0] - 0.3  # Private noise has no seed.

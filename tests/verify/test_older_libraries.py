"""A site whose transformers is older than the one that saved the model."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
import torch
import transformers

from exactmerge.checkpoints import passed_over
from tests.train.architectures import outputs, tiny
from tests.verify.pulled import LLAMA, Pulled, alone

__all__ = ["alone"]
pytestmark = pytest.mark.filterwarnings("ignore")
OLDER = Path(__file__).parents[2] / "build/older"  # The Makefile installs transformers 4 there.
TRAIN = """
import exactmerge.verify.auto
import peft, torch, transformers
from exactmerge.verify.trainer.verifier import Verifier, WrongStart

def outcome(folder, change=lambda body: None, call=lambda model, tokens: model(tokens, labels=tokens).loss):
    base = transformers.AutoModelForCausalLM.from_pretrained(f"{folder}/base")
    model, tokens = peft.get_peft_model(base, peft.LoraConfig(r=2)), torch.arange(8)[None]
    change(base.model)
    call(model, tokens).backward()
    try:
        torch.optim.SGD(model.parameters(), 0.1).step()
    except WrongStart as stop:
        return print("stopped:", stop)
    verdict = Verifier.of(base).verdict()
    print(verdict.state, verdict.reason, *verdict.own_code)

assert transformers.__version__.startswith("4.")
outcome("usual"), outcome("other base"), outcome("yarn")
outcome("usual", lambda body: body.norm.register_forward_hook(lambda *_: None))
outcome("usual", lambda body: body.rotary_emb.inv_freq.neg_())

@torch.compile(backend="eager")
def twice(model, tokens):  # For the hidden states, transformers 4 patches each layer during the pass.
    return sum(model(each, labels=each, output_hidden_states=True).loss for each in (tokens, tokens + 1))

outcome("usual", call=twice)
"""


@pytest.mark.skipif(not OLDER.exists(), reason="it needs the older libraries that `make test-setup` installs")
def test_transformers_4_is_verified_only_if_it_builds_the_published_model(tmp_path, monkeypatch):
    usual = {"rope_type": "default", "rope_theta": 1e4}
    yarn = usual | {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 8}
    for name, rope in {"usual": usual, "other base": usual | {"rope_theta": 5e5}, "yarn": yarn}.items():
        (tmp_path / name).mkdir()
        monkeypatch.chdir(tmp_path / name)
        Pulled(LLAMA, rope_parameters=rope)
    variables = os.environ | {"PYTHONPATH": str(OLDER), "HF_HUB_OFFLINE": "1"}
    done = subprocess.run([sys.executable, "-c", TRAIN], cwd=tmp_path, env=variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    plain, other_base, stretched, hooked, edited, compiled = done.stdout.splitlines()
    assert plain.split() == compiled.split() == ["verified"] and hooked.split() == [
        "verified",
        "__main__:lambda.lambda",
    ]
    for outcome in (other_base, stretched):
        assert outcome.startswith("stopped:") and "passes over rope_parameters" in outcome
    assert edited.startswith("unverified model.rotary_emb.inv_freq is not what loading")


def objections_to(kind, version, within=None, **settings):
    tiny(kind).config.save_pretrained("base")
    stated = json.loads((path := Path("base/config.json")).read_text()) | {"transformers_version": version}
    (stated[within] if within else stated).update(settings)
    path.write_text(json.dumps(stated))
    return [each.reason for each in passed_over.objections(Path("base"))]


def test_a_setting_of_a_newer_release_that_this_one_never_reads_is_named():
    [reason] = objections_to(LLAMA, "99.1.0", qk_shift=2)
    assert "passes over qk_shift" in reason and "'transformers>=99.1.0'" in reason
    [reason] = objections_to("LlavaForConditionalGeneration", "99.1.0", "text_config", qk_shift=2)
    assert "passes over text_config.qk_shift" in reason


def test_a_newer_release_may_add_settings_that_are_off_and_a_publisher_may_leave_notes():
    assert not objections_to(LLAMA, "99.1.0", qk_shift=None, use_qk_shift=False, unsloth_fixed=True)
    assert not objections_to(LLAMA, transformers.__version__, is_llama_config=True)


COMPARE = """
import sys, torch, transformers
from pathlib import Path
from exactmerge.checkpoints import passed_over
from tests.train.architectures import apart, outputs

for folder in map(Path, sys.argv[1:]):
    kind, published = torch.load(folder / "outputs")
    is_same = apart(outputs(getattr(transformers, kind).from_pretrained(folder)), published) < 1e-5
    print(folder.name, is_same, not list(passed_over.objections(folder)))
"""
UNTIED = {"tie_word_embeddings": False}
# Each with whether transformers 4 makes the same model of it.
SAVED_BY_5 = {
    "t5": ("T5ForConditionalGeneration", {}, True),
    "t5-v1.1": ("T5ForConditionalGeneration", UNTIED, False),
    "mt5": ("MT5ForConditionalGeneration", {}, False),
    "umt5": ("UMT5ForConditionalGeneration", UNTIED, False),
    "pegasus": ("PegasusForConditionalGeneration", {}, True),
    "untied-pegasus": ("PegasusForConditionalGeneration", UNTIED, False),
    "falcon": ("FalconForCausalLM", {}, True),
    "esm": ("EsmForMaskedLM", {}, True),
    "gpt-oss": ("GptOssForCausalLM", {}, True),
    "other-gpt-oss": ("GptOssForCausalLM", {"swiglu_limit": 0.01}, False),
    "qwen3-moe": ("Qwen3MoeForCausalLM", {"num_local_experts": 128}, True),
}


@pytest.mark.skipif(not OLDER.exists(), reason="it needs the older libraries that `make test-setup` installs")
def test_transformers_4_gets_an_objection_just_where_its_answers_differ():
    for name, (kind, settings, _) in SAVED_BY_5.items():
        (model := tiny(kind, **settings)).save_pretrained(name)
        torch.save((kind, outputs(model)), f"{name}/outputs")
    variables = os.environ | {"PYTHONPATH": f"{OLDER}:{OLDER.parents[1]}", "HF_HUB_OFFLINE": "1"}
    printed = subprocess.check_output([sys.executable, "-c", COMPARE, *SAVED_BY_5], env=variables, text=True)
    assert printed.splitlines() == [f"{name} {is_same} {is_same}" for name, (*_, is_same) in SAVED_BY_5.items()]

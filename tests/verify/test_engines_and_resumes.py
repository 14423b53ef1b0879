"""Starts under DeepSpeed without ZeRO, and resumes under FSDP."""

import importlib.util
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from exactmerge.verify.judging import judge_folder
from tests.verify.common.trials import DEEPSPEED
from tests.verify.pulled import LLAMA, Pulled

BEGINNING = """
import exactmerge.verify.auto
import peft, torch, torch.distributed as group, transformers
group.init_process_group("gloo")
tokens = torch.arange(8)[None]
def load():
    torch.manual_seed(0)
    base = transformers.AutoModelForCausalLM.from_pretrained("base")
    return peft.get_peft_model(base, peft.LoraConfig(r=2, target_modules=["q_proj"]))
def optimizer_of(model):
    return torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 1e-4)
"""
ENGINES = """
import itertools, json
import deepspeed
from deepspeed.runtime.fp16.fused_optimizer import FP16_Optimizer
from exactmerge.verify import switch
from exactmerge.verify.trainer.verifier import Verifier, WrongStart
switch.was_asked, found = True, {}
for kind, start in itertools.product(("unfused", "fused"), ("right", "stale")):
    model = load()
    factors = [each for name, each in model.named_parameters() if "lora_B" in name]
    for each in factors:
        each.data.fill_(1e-3 * (start == "stale"))
    optimizer = optimizer_of(model)
    optimizer.param_groups[0].update(lr=0.05, weight_decay=0.1)
    config = dict(train_micro_batch_size_per_gpu=1, bf16=dict(enabled=True))
    engine = deepspeed.initialize(model=model, optimizer=optimizer, config=config)[0]
    if kind == "fused":  # DeepSpeed itself takes it only for its kernels.
        engine.optimizer = FP16_Optimizer(optimizer_of(model), engine, low_precision_dtype=torch.bfloat16)
    for each in factors:
        each.data.zero_()
    verifier = Verifier.of(model.get_base_model())
    assert not verifier.has_spoken
    try:
        engine.backward(engine(tokens)[0].square().mean())
        engine.step()
        found[f"{kind}, {start}"] = verifier.verdict().state
    except WrongStart:
        found[f"{kind}, {start}"] = "stopped"
with open("found", "w") as file:
    json.dump(found, file)
"""
RESUME = """
import torch.distributed.checkpoint as checkpoints
from torch.distributed import fsdp
from torch.distributed.checkpoint.state_dict import *
for resumes in (False, True):
    model = load()
    for part in (*model.base_model.model.model.layers, model):
        fsdp.fully_shard(part, mesh=group.init_device_mesh("cpu", (2,)))
    optimizer = optimizer_of(model)
    def state():
        return dict(zip(("model_state_dict", "optim_state_dict"), get_state_dict(model, optimizer)))
    if resumes:
        checkpoints.load(loaded := state(), checkpoint_id="checkpoint")
        set_state_dict(model, optimizer, **loaded)
    model(tokens)[0].square().mean().backward()
    optimizer.step()
    checkpoints.save(state(), checkpoint_id="checkpoint")
"""
GOING_BACK = """
model(tokens)[0].square().mean().backward()
optimizer.step()
checkpoints.load(loaded := state(), checkpoint_id="checkpoint")
set_state_dict(model, optimizer, **loaded)
model(tokens)[0].square().mean().backward()
optimizer.step()
"""
UNSEEN_LOAD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load into a shard is not looked at anew")
SAVE = """
whole = get_model_state_dict(model, options=StateDictOptions(full_state_dict=True))
if group.get_rank() == 0:
    model.save_pretrained("trained", state_dict=whole)
group.barrier()
"""


@pytest.fixture
def pull(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Pulled(LLAMA)


def run(script, processes):
    Path("train.py").write_text(BEGINNING + script)
    command = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    variables = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "EXACTMERGE_WORK": "."}
    variables["PYTHONPATH"] = os.pathsep.join([*filter(None, [os.environ.get("PYTHONPATH")]), str(DEEPSPEED)])
    subprocess.run([*command, f"--nproc-per-node={processes}", "train.py"], env=variables, check=True)


@pytest.mark.skipif(
    not (importlib.util.find_spec("deepspeed") or (DEEPSPEED / "deepspeed").exists()), reason="needs DeepSpeed"
)
def test_an_engine_without_zero_is_stopped_if_its_copies_are_stale(pull):
    run(ENGINES, 1)
    assert json.loads(Path("found").read_text()) == {
        "unfused, right": "verified",
        "unfused, stale": "stopped",
        "fused, right": "verified",
        "fused, stale": "stopped",
    }


@pytest.mark.parametrize("ending", ["", pytest.param(GOING_BACK, marks=UNSEEN_LOAD, id="goes back")])
def test_a_sharded_run_keeps_its_proof_if_it_resumes_by_torchs_recipe(pull, ending):
    run(RESUME + ending + SAVE, 2)
    verdict = judge_folder(Path("trained"), pull.layout, pull.stamp)
    assert verdict.state == "verified", verdict.reason

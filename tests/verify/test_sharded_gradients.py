"""The proof of a sharded model names the matrices that no shard has had a gradient for."""

import importlib.util
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from exactmerge.verify.judging import judge_folder
from tests.verify.common.trials import DEEPSPEED
from tests.verify.pulled import LLAMA, Pulled

KINDS = ("whole", "fsdp1", "fsdp1 flat", "fsdp2")
if importlib.util.find_spec("deepspeed") or (DEEPSPEED / "deepspeed").exists():
    KINDS += ("zero0", "zero0 bf16", "zero1 bf16", "zero2", "zero2 bf16 offloaded", "zero3", "zero3 bf16 offloaded")
    KINDS += ("zero2 noised",)
TRAIN = f"""
import exactmerge.verify.auto
import peft, torch, torch.distributed as group, transformers
from peft.utils.other import fsdp_auto_wrap_policy
from torch.distributed import fsdp
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_model_state_dict

def silence(layer, rows):
    \"""Only these rows of its output pass a gradient back.\"""
    def hook(_, __, output):
        mask = output.new_zeros(output.shape[-1])
        mask[rows] = 1
        output.register_hook(lambda gradient: gradient * mask)
    layer.register_forward_hook(hook)

def add_noise(optimizer):
    \"""Within its step, where no hook shows it.\"""
    def step(*arguments, real=optimizer.step):
        for each in optimizer.param_groups[0]["params"]:
            each.grad.add_(torch.randn(each.shape, generator=torch.Generator().manual_seed(0)))
        return real(*arguments)
    optimizer.step = step

group.init_process_group("gloo")
for seed, kind in enumerate({KINDS}):
    torch.manual_seed(seed)
    base, cpu = transformers.AutoModelForCausalLM.from_pretrained("base"), torch.device("cpu")
    run = model = peft.get_peft_model(base, peft.LoraConfig(r=2))
    silence(base.model.layers[0].self_attn.q_proj, [])
    silence(base.model.layers[0].self_attn.v_proj, [-1])  # which the process that saves does not hold
    if kind == "fsdp1":
        run = fsdp.FullyShardedDataParallel(model, use_orig_params=True, device_id=cpu)
    elif kind == "fsdp1 flat":
        run = fsdp.FullyShardedDataParallel(model, auto_wrap_policy=fsdp_auto_wrap_policy(model), device_id=cpu)
    elif kind == "fsdp2":
        for part in (*base.model.layers, model):
            fsdp.fully_shard(part, mesh=group.init_device_mesh("cpu", (2,)))
    optimizer = torch.optim.AdamW([each for each in run.parameters() if each.requires_grad])
    if kind.startswith("zero"):
        import deepspeed
        if "noised" in kind:
            add_noise(optimizer)
        config = dict(train_micro_batch_size_per_gpu=1, gradient_accumulation_steps=2)
        config |= dict(zero_optimization=dict(stage=int(kind[4])), bf16=dict(enabled="bf16" in kind))
        if "offloaded" in kind:
            config["zero_optimization"]["offload_optimizer"] = dict(device="cpu")
            config["zero_force_ds_cpu_optimizer"] = False
        engine = deepspeed.initialize(model=model, optimizer=optimizer, config=config)[0]
        for _ in range(2):
            engine.backward(engine(torch.arange(8)[None])[0].square().mean())
            engine.step()
        state = engine._zero3_consolidated_16bit_state_dict() if kind[4] == "3" else None
    else:
        run(torch.arange(8)[None])[0].square().mean().backward()
        optimizer.step()
        state = get_model_state_dict(run, options=StateDictOptions(full_state_dict=True))
    if group.get_rank() == 0:
        model.save_pretrained(kind, state_dict=state)
    group.barrier()
"""


@pytest.fixture(scope="module")
def unreached(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patches:
        patches.chdir(tmp_path_factory.mktemp("shards"))
        pull = Pulled(LLAMA)
        Path("train.py").write_text(TRAIN)
        command = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        variables = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "EXACTMERGE_WORK": "."}
        variables["PYTHONPATH"] = os.pathsep.join([*filter(None, [os.environ.get("PYTHONPATH")]), str(DEEPSPEED)])
        subprocess.run([*command, "--nproc-per-node=2", "train.py"], env=variables, check=True)
        verdicts = {kind: judge_folder(Path(kind), pull.layout, pull.stamp) for kind in KINDS}
    assert all(each.state == "verified" for each in verdicts.values()), verdicts
    masks = {kind: np.unpackbits(np.frombuffer(each.unreached, np.uint8)) for kind, each in verdicts.items()}
    return {kind: [pull.layout.matrices[at].module for at in np.flatnonzero(mask)] for kind, mask in masks.items()}


def test_they_are_those_of_a_model_that_is_held_whole_unless_noise_hides_them(unreached):
    assert unreached == {kind: [] if "noised" in kind else ["model.layers.0.self_attn.q_proj"] for kind in KINDS}

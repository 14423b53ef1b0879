"""Own code in one of two processes, which is not the one that saves the adapter."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from exactmerge.verify.judging import judge_folder
from tests.verify.pulled import LLAMA, Pulled

TRAIN = """
import exactmerge.verify.auto
import peft, torch, torch.distributed as group, transformers

def steer(_, __, output):
    return output + 1

def train(hooked_step, out=None, steps=5):
    torch.manual_seed(len(out or ''))
    model = peft.get_peft_model(transformers.AutoModelForCausalLM.from_pretrained("base"), peft.LoraConfig(r=2))
    run, optimizer = torch.nn.parallel.DistributedDataParallel(model), torch.optim.SGD(model.parameters(), 0.1)
    run = torch.compile(run, backend='eager') if out == 'compiled' else run
    for step in range(1, steps + 1):
        if rank == 1 and step == hooked_step:
            model.get_base_model().model.norm.register_forward_hook(steer)
        run(torch.arange(8)[None])[0].square().mean().backward()
        if rank == 1 and step == steps and out:
            group.barrier()  # It is slow.
        optimizer.step()
    if rank == 0 and out:
        model.save_pretrained(out)
        group.barrier()
    return model

group.init_process_group("gloo")
rank = group.get_rank()
train(5, "last"), train(1, "first", 1), train(1, "compiled", 1)
model = train(4)
group.barrier()
group.destroy_process_group()
if rank == 0:
    model.save_pretrained("late")
"""


@pytest.fixture(scope="module")
def names(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patches:
        patches.chdir(tmp_path_factory.mktemp("peers"))
        pull = Pulled(LLAMA)
        Path("train.py").write_text(TRAIN)
        command = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        variables = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "EXACTMERGE_WORK": "."}
        subprocess.run([*command, "--nproc-per-node=2", "train.py"], env=variables, check=True)
        verdicts = {
            name: judge_folder(Path(name), pull.layout, pull.stamp) for name in ("late", "last", "first", "compiled")
        }
    if any(each.state != "verified" for each in verdicts.values()):
        pytest.fail(str(verdicts))
    return {name: each.own_code for name, each in verdicts.items()}


def test_a_late_hook_is_named_though_the_group_ends_before_the_save(names):
    assert names["late"] == ("__main__:steer",)


@pytest.mark.parametrize("run", ["last", "first", "compiled"])
def test_a_hook_of_the_last_step_is_named_though_its_process_is_slow(names, run):
    assert names[run] == ("__main__:steer",)

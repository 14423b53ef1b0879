"""Times the host's work in a Learner's step beside plain PEFT's, at a real depth and a tiny width. It needs no GPU.

    python -m benchmarks.host_work [--layers 62]

The matrices are so small that their arithmetic is next to nothing, so the time is what the host takes to ask for it.
It also counts the operations that a GPU would launch in a step, and the copies to the host in a push and a switch.
"""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

import torch
import transformers
from peft import LoraConfig, get_peft_model
from torch.utils._python_dispatch import TorchDispatchMode

from benchmarks.switch import Given, StandIn, layout_of
from exactmerge.train import round as round_module
from exactmerge.train.command.steps import new_optimizer


def stepper(model, verifies, after=lambda: None):
    optimizer, tokens = new_optimizer(model.train(), 1e-5), torch.arange(2, 6)[None]

    def step():
        """CPU ms for the passes, and for the optimizer's step and what follows it."""
        with mock.patch.dict(os.environ, EXACTMERGE_VERIFY=str(int(verifies))):
            began = time.thread_time()
            with torch.autocast("cpu", torch.bfloat16):
                loss = model(input_ids=tokens, labels=tokens, use_cache=False).loss
            loss.backward()
            passed = time.thread_time()
            optimizer.step()
            optimizer.zero_grad()
            after()
        return 1e3 * (passed - began), 1e3 * (time.thread_time() - passed)

    return step


class Launches(TorchDispatchMode):
    count = 0

    def __torch_dispatch__(self, operation, types, arguments=(), options=None):
        self.count += not (operation.is_view or operation is torch.ops.aten._unsafe_view.default)
        return operation(*arguments, **options or {})


def launches_in(step):
    with Launches() as launches:
        step()
    return launches.count


def copies_in(action):
    calls = []
    with mock.patch.object(torch.Tensor, "cpu", lambda tensor: calls.append(None) or tensor):
        action()
    return len(calls)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layers", type=int, default=62)
    sizes = {"hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2, "vocab_size": 64}
    config = transformers.LlamaConfig(num_hidden_layers=parser.parse_args().layers, **sizes)
    torch.set_num_threads(1)
    torch.backends.mkldnn.enabled = False  # It takes longer to prepare such a product than a GPU takes to launch one.
    round_module.gains_by_training_on = lambda *_: True
    body, other = (transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16) for _ in range(2))
    plain = get_peft_model(other, LoraConfig(r=16, target_modules="all-linear", task_type="CAUSAL_LM"))
    with tempfile.TemporaryDirectory() as name:
        site = StandIn(Path(name), layout_of(body, Path(name)), 0.02)
        learner = Given(site, load=lambda _: body, own_code="*")
        round = next(turns := learner.rounds(overlap=True))
        steps = {"plain PEFT": stepper(plain, False), "a Learner": stepper(round.model, True, round.time_is_up)}
        took = [[step() for step in steps.values()] for _ in range(25)][4:]
        (passes, rest), (own_passes, own_rest) = (
            map(statistics.median, zip(*each, strict=True)) for each in zip(*took, strict=True)
        )
        print(f"plain PEFT: passes {passes:.0f} ms, then {rest:.0f}; a Learner: {own_passes:.0f}, then {own_rest:.0f}")
        print("launches in a step:", ", ".join(f"{launches_in(step):,} for {name}" for name, step in steps.items()))
        pushing = copies_in(lambda: round.push(1))
        stepper((round := next(turns)).model, True)()
        learner.trip.brought()
        print(f"calls of Tensor.cpu: {pushing} in a push, {copies_in(round.time_is_up)} in a switch")
        print(f"a Learner adds {own_passes + own_rest - passes - rest:.0f} ms a step")
        turns.close()
        learner.carrier.forget()


if __name__ == "__main__":
    main()

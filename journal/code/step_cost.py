"""Times a step of plain PEFT and of a Learner in turns, on Llama 3.1 8B's shapes. The cluster is a stand-in.

python journal/code/step_cost.py WIDTH LAYERS ROWSxTOKENS[c]... A width of 4096 is the real one, and `c` checkpoints.
"""

import os
import statistics
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import torch
import transformers
from peft import LoraConfig, get_peft_model

from benchmarks.switch import Given, StandIn, layout_of
from exactmerge.train.command.steps import new_optimizer

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
TURNS, WARM_STEPS, TIMED_STEPS = 3, 2, 5
synchronize = torch.get_device_module(DEVICE).synchronize


def make(width, layers):
    sizes = {"hidden_size": width, "intermediate_size": width * 7 // 2, "vocab_size": 128256 * width // 4096}
    config = transformers.LlamaConfig(num_hidden_layers=layers, num_attention_heads=32, num_key_value_heads=8, **sizes)
    with torch.device(DEVICE):
        return transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)


def stepper(model, verifies, after=lambda: None):
    optimizer = new_optimizer(model.train(), 1e-5)
    trained = [each for each in model.parameters() if each.requires_grad]

    def step(batch):
        """In the order of `exactmerge train`. Returns its ms."""
        with mock.patch.dict(os.environ, EXACTMERGE_VERIFY=str(int(verifies))):
            synchronize()
            began = time.perf_counter()
            with torch.autocast(DEVICE, torch.bfloat16):
                loss = model(input_ids=batch, labels=batch, use_cache=False).loss
            loss.backward()
            torch.nn.utils.clip_grad_norm_(trained, 1.0)
            optimizer.step()
            optimizer.zero_grad()
            after()
            loss.item()
            return 1e3 * (time.perf_counter() - began)

    return step


def main(width, layers, cases, folder):
    bodies = [make(width, layers) for _ in range(3)]
    config = LoraConfig(r=16, lora_alpha=32, target_modules="all-linear", task_type="CAUSAL_LM")
    steps, learners = {"plain PEFT": stepper(get_peft_model(bodies[0], config), False)}, []
    for name, body in zip(("a Learner", "without its verifier"), bodies[1:], strict=True):
        (own := folder / name).mkdir()
        learners.append(Given(StandIn(own, layout_of(body, own), 0.02), rank=16, load=lambda _, body=body: body))
        round = next(learners[-1].rounds())
        steps[name] = stepper(round.model, name == "a Learner", round.time_is_up)
    for case in cases:
        for body in bodies if case.endswith("c") else ():
            body.gradient_checkpointing_enable({"use_reentrant": False})
        batch = torch.randint(2, 2000, tuple(map(int, case.rstrip("c").split("x"))), device=DEVICE)
        took = {name: [] for name in steps}
        for name, step in [*steps.items()] * TURNS:
            took[name].append(statistics.median([step(batch) for _ in range(WARM_STEPS + TIMED_STEPS)][WARM_STEPS:]))
        for name, each in took.items():
            more = statistics.median(each) / statistics.median(took["plain PEFT"]) - 1
            print(f"{case:8} {name:22} {', '.join(f'{ms:.1f}' for ms in each)} ms, {more:+.1%}", flush=True)
    print("the Learner's run is", learners[0].verifier.verdict().state)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:], Path(name))

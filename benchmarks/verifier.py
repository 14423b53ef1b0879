"""What the verifier adds to a run: at the first step, at each later step, and at each save.

    python -m benchmarks.verifier --layers 62 --device cuda

The model has the matrices of Gemma 3 27B, with random weights in bfloat16. Each layer takes 0.83 GB of disk.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import torch
import transformers
from peft import LoraConfig, get_peft_model

from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.verify.judging import judge_folder
from exactmerge.verify.pulls import leave

SIZES = {
    "hidden_size": 5376,
    "intermediate_size": 21504,
    "num_attention_heads": 32,
    "num_key_value_heads": 16,
    "head_dim": 128,
}


def measure(work: Path, args: argparse.Namespace) -> None:
    def timed(call) -> float:
        began = time.perf_counter()
        call()
        getattr(torch, args.device).synchronize()
        return time.perf_counter() - began

    def run(title: str) -> None:
        began, options = time.perf_counter(), {"device_map": args.device}
        model = transformers.AutoModelForCausalLM.from_pretrained(work / "base", **options)
        load_s = time.perf_counter() - began
        model = get_peft_model(model, LoraConfig(r=16, target_modules="all-linear")).train()
        model.gradient_checkpointing_enable()
        optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], 1e-5, fused=True)
        tokens = torch.randint(1024, (1, args.tokens), device=args.device)

        def step() -> None:
            optimizer.zero_grad()
            model(input_ids=tokens, labels=tokens).loss.backward()
            optimizer.step()

        model(input_ids=tokens, labels=tokens).loss.backward()
        timed(lambda: None)
        first_s, steps_s = timed(optimizer.step), [timed(step) for _ in range(args.steps)]
        alone_s = statistics.median(timed(optimizer.step) for _ in range(21))
        save_s = timed(lambda: model.save_pretrained(work / "trained"))
        print(
            f"{title}: load {load_s:.2f} s, first optimizer step {first_s:.2f} s, later ones {1e3 * alone_s:.1f} ms, "
            f"whole step {statistics.median(steps_s):.3f} s ({min(steps_s):.3f} to {max(steps_s):.3f}), "
            f"save {save_s:.2f} s",
            flush=True,
        )

    with torch.device(args.device):
        config = transformers.LlamaConfig(**SIZES, num_hidden_layers=args.layers, vocab_size=1024)
        made = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    made.save_pretrained(work / "base", max_shard_size="4GB")
    del made
    print(f"{sum(path.stat().st_size for path in work.glob('base/*')) / 1e9:.1f} GB", flush=True)
    layout, stamp = Checkpoint(work / "base").layout(None), Stamp("model", 0, "manifest", 0, (0,))
    run("without")
    leave(work, work, layout, stamp)
    run("with")
    print(judge_folder(work / "trained", layout, stamp).state)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layers", type=int, default=2)
    parser.add_argument("--tokens", type=int, default=2048, help="in a step")
    parser.add_argument("--steps", type=int, default=9)
    parser.add_argument("--device", default="cpu", choices=["cpu", "cuda"])
    with tempfile.TemporaryDirectory() as work:
        measure(Path(work), parser.parse_args())


if __name__ == "__main__":
    main()

"""Train SmolLM2-135M on the clinics' notes by five methods, with the same batches and steps for each.

    python -m examples.compare --out comparison --jobs 12
    python -m examples.report comparison

Each method and seed runs on one core and leaves one JSON file. A run whose file exists is not repeated.
"""

import argparse
import itertools
import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import torch
import transformers
from threadpoolctl import threadpool_limits

from exactmerge.client.admin.creating import base_folder
from exactmerge.train import steps
from examples.clinic_notes import CLINICS, held_out_notes, training_notes
from examples.methods import METHODS, shares, wide

BATCH_SIZE = 8
HELD_OUT_PER_CLINIC = 16
LENGTH = 128


class ExactSum:
    """The sum over the rounds of the weighted mean of what the sites changed, in float64."""

    def __init__(self) -> None:
        self.totals: dict[int, torch.Tensor] = {}
        self.norms: dict[int, float] = {}

    def add_round(self, starts: dict, uploads: dict) -> None:
        for matrix in range(len(next(iter(uploads.values())))):
            terms = [
                (sign * share, records[clinic][matrix])
                for clinic, share in shares(uploads).items()
                for sign, records in ((1, uploads), (-1, starts))
            ]
            left = torch.hstack([weight * factors.scale * wide(factors.b) for weight, factors in terms])
            mean = left @ torch.vstack([wide(factors.a) for _, factors in terms])
            self.norms[matrix] = self.norms.get(matrix, 0.0) + float(mean.norm())
            self.totals[matrix] = mean + self.totals.get(matrix, 0.0)

    def errors(self, changes) -> list[float]:
        return [float((change - self.totals[i]).norm()) / self.norms[i] for i, change in enumerate(changes)]


def run(name: str, seed: int, args: argparse.Namespace) -> None:
    torch.set_num_threads(1)
    threadpool_limits(1)
    transformers.logging.disable_progress_bar()
    base, began = base_folder(args.base), time.monotonic()
    tokenizer = transformers.AutoTokenizer.from_pretrained(base)
    training = {clinic: steps.tokenize(training_notes(clinic), tokenizer, LENGTH) for clinic in CLINICS}
    held_out = {c: steps.tokenize(held_out_notes(c, HELD_OUT_PER_CLINIC), tokenizer, LENGTH) for c in CLINICS}

    def held_out_losses(model) -> dict[str, float]:
        return {clinic.name: steps.evaluate(model, pieces) for clinic, pieces in held_out.items()}

    with ExitStack() as stack:
        method = METHODS[name](base, Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)
        exact, losses, up_bytes, down_bytes = ExactSum(), [held_out_losses(method.merged_model())], [], []
        for number in range(1, args.rounds + 1):
            starts, uploads = {}, {}
            for clinic in method.clinics:
                torch.manual_seed(seed * 10_000 + number * 100 + CLINICS.index(clinic))
                model = method.start(clinic)
                starts[clinic] = method.factors()
                batches = steps.shuffled_batches(training[clinic], BATCH_SIZE, f"{seed}/{number}")
                steps.train(model, batches, args.steps, args.learning_rate)
                uploads[clinic] = method.factors()
            exact.add_round(starts, uploads)
            up_bytes.append(np.mean([sum(f.a.nbytes + f.b.nbytes for f in sent) for sent in uploads.values()]))
            down_bytes.append(method.merge(uploads))
            losses.append(held_out_losses(method.merged_model()))
            print(f"{name}, seed {seed}, round {number}: {np.mean(list(losses[-1].values())):.4f}", flush=True)
        errors = exact.errors(method.changes())
    result = {
        **{"method": name, "seed": seed, "steps": args.steps, "learning_rate": args.learning_rate},
        **{"losses": losses, "up_bytes": up_bytes, "down_bytes": down_bytes},
        **{"worst_error": max(errors), "median_error": np.median(errors), "seconds": time.monotonic() - began},
    }
    (args.out / f"{name}-{seed}.json").write_text(json.dumps(result) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--base", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=list(METHODS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2])
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--learning-rate", type=float, default=2e-3)
    parser.add_argument("--jobs", type=int, default=2, help="runs at a time; each takes a core and 8 GB of memory")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    runs = itertools.product(args.methods, args.seeds)
    todo = [(name, seed) for name, seed in runs if not (args.out / f"{name}-{seed}.json").exists()]
    with ProcessPoolExecutor(args.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        for job in [pool.submit(run, name, seed, args) for name, seed in todo]:
            job.result()


if __name__ == "__main__":
    main()

"""Federate the small model by several methods, rates and seeds, with the same batches and steps for each.

    python -m examples.small_model small/
    python -m examples.compare small/ --out comparison --jobs 12
    python -m examples.report comparison

Each run takes one core and leaves one JSON file. A run whose file exists is not repeated.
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

from exactmerge.train.command import steps
from examples.methods import METHODS, shares, wide
from examples.small_model import holders

BATCH_SIZE = 4


class ExactSum:
    """The sum over the rounds of the weighted mean of what the sites changed, in float64."""

    def __init__(self) -> None:
        self.totals: dict[int, torch.Tensor] = {}
        self.norms: dict[int, float] = {}

    def add_round(self, starts: dict, uploads: dict) -> None:
        for matrix in range(len(next(iter(uploads.values())))):
            terms = [
                (sign * share, records[holder][matrix])
                for holder, share in shares(uploads).items()
                for sign, records in ((1, uploads), (-1, starts))
            ]
            left = torch.hstack([weight * factors.scale * wide(factors.b) for weight, factors in terms])
            mean = left @ torch.vstack([wide(factors.a) for _, factors in terms])
            self.norms[matrix] = self.norms.get(matrix, 0.0) + float(mean.norm())
            self.totals[matrix] = mean + self.totals.get(matrix, 0.0)

    def errors(self, changes) -> list[float]:
        return [float((change - self.totals[i]).norm()) / self.norms[i] for i, change in enumerate(changes)]


def run(name: str, rate: float, seed: int, args: argparse.Namespace) -> None:
    path = args.out / f"{name}-{rate:g}-{seed}.json"
    if path.exists():
        return
    torch.set_num_threads(1)
    threadpool_limits(1)
    transformers.logging.disable_progress_bar()
    sites, began = holders(args.sites), time.process_time()
    held_out = [piece for holder in sites for piece in holder.held_out]
    with ExitStack() as stack:
        method = METHODS[name](args.base, Path(stack.enter_context(tempfile.TemporaryDirectory())), stack, sites)
        exact, losses, sizes = ExactSum(), [steps.evaluate(method.merged_model(), held_out)], []
        for number in range(1, args.rounds + 1):
            starts, uploads = {}, {}
            for index, holder in enumerate(sites):
                torch.manual_seed(seed * 1_000_000 + number * 1000 + index)
                model = method.start(holder)
                starts[holder] = method.factors()
                batches = steps.shuffled_batches(holder.training, BATCH_SIZE, f"{seed}/{number}")
                steps.train(model, batches, args.steps, rate)
                uploads[holder] = method.factors()
            exact.add_round(starts, uploads)
            sizes.append(method.merge(uploads))
            losses.append(steps.evaluate(method.merged_model(), held_out))
            print(f"{path.stem}, round {number}: {losses[-1]:.4f}", flush=True)
        worst_error = max(exact.errors(method.changes()))
    up_bytes, down_bytes = np.rint(sizes).astype(int).T.tolist()
    result = {
        **{"method": name, "learning_rate": rate, "seed": seed, "sites": args.sites, "steps": args.steps},
        **{"losses": np.round(losses, 4).tolist(), "up_bytes": up_bytes, "down_bytes": down_bytes},
        **{"worst_error": worst_error, "cpu_s": round(time.process_time() - began)},
    }
    path.write_text(json.dumps(result) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("base", type=Path, help="the folder that examples.small_model made")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--methods", nargs="+", choices=METHODS, default=list(METHODS))
    parser.add_argument("--rates", nargs="+", type=float, default=[1e-3, 2e-3, 4e-3])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--sites", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--jobs", type=int, default=2, help="runs at a time")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(args.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        for job in [pool.submit(run, *one, args) for one in itertools.product(args.methods, args.rates, args.seeds)]:
            job.result()


if __name__ == "__main__":
    main()

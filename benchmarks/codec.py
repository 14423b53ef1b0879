"""What a version costs a site: one matrix through many rounds of the real arithmetic and the real coders.

    python -m benchmarks.codec [--residual 1e-5] [--dtype float16] [--site-dtype bfloat16] [--rounds 100]

Sites are those of `exactmerge bench`. Every patch is decoded and compared, and a rank-16 start is held to promise 6.
Megabytes are for 224 such matrices, and times are CPU milliseconds for one.
"""

import argparse
import time
from collections import defaultdict
from contextlib import contextmanager

import ml_dtypes
import numpy as np

from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.grid import Shared, is_worth_deferring, typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, residual_step
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.starts import share
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.bench.load.shapes import squares
from exactmerge.bench.load.workload import HEAD_RANK, Training, Workload, blank_factors
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import apply_head_patch, encode_head_patch
from exactmerge.codec.patch import apply_patch, decode_grid, encode_grid, encode_patch, plain_grid
from exactmerge.formats.pack import digest

MATRICES, RANK = 224, 16
SHOWN = (1, 2, 3, 4, 10, 30, 100, 200, 500)


def bench_updates(width, sites, residual):
    """A function from a round's number and head to its mean update."""
    work = Workload(sites, squares(1, width), residual, seed=0)

    def update(number, head):
        training, total = Training(work, number), Accumulator(head, number)
        start = training.start(0, head)
        for site, rank in enumerate(work.ranks):
            total.add(
                training.train(0, site, start, blank_factors(work.shapes[0], int(rank))), int(work.examples[site])
            )
        total.close(int(work.examples.sum()))
        return total.mean(total.rows).update

    return update


def units_off(held, exact, dtype):
    info = ml_dtypes.finfo(dtype)
    units = np.ldexp(float(info.eps) / 2, np.frexp(np.maximum(np.abs(exact), float(info.smallest_normal)))[1])
    return np.linalg.norm(held - exact) / np.linalg.norm(units)


def play(original, update, dtype, rounds, shown=SHOWN):
    """For each round that is shown: its number, its pieces' bytes, the start's error and the times."""
    head, residual, grid = first_head(*original.shape, HEAD_RANK, 0), None, None
    shared_step = typical_step(norm(original), original.size, dtype)

    @contextmanager
    def timed(name):
        began = time.thread_time()
        yield
        times[name] += 1e3 * (time.thread_time() - began)

    for number in range(1, rounds + 1):
        times, mean, old_head, old = defaultdict(float), update(number, head), head, grid
        size, before = norm(mean), 0.0 if residual is None else residual
        with timed("advance"):
            head, residual = advance(
                head, residual, mean, number, residual_step(size, mean.size), Scale(size, shared_step)
            )
        moved = norm(residual - before) ** 2 * is_worth_deferring(*original.shape, dtype)
        with timed("share"):
            grid = share(original, residual, head, old, dtype, 0, move_squares=moved)
        if number not in shown and number != rounds and (old is None or grid.steps is old.steps):
            continue
        with timed("encode"):
            whole, whole_head, turn = encode_grid(grid, 0), encode_head(head), encode_head_patch(old_head, head)
            patch = encode_patch(old, grid, 0) if old and grid.steps is old.steps else None
        with timed("decode"):
            decoded = apply_patch(old, patch, 0) if patch else decode_grid(whole, *original.shape, 0)
        with timed("decode head"):
            decoded_head = apply_head_patch(old_head, turn)
        with timed("fold"):
            start = fold_tail(Shared(original, decoded), decoded_head, RANK, dtype, 0)
        if digest(*plain_grid(decoded)) != digest(*plain_grid(grid)) or encode_head(decoded_head) != whole_head:
            raise SystemExit(f"round {number} does not decode")
        b, a = head.b.astype(np.float64), head.a.astype(np.float64)
        off = units_off(start + b[:, :RANK] @ a[:RANK], original + residual + b @ a, dtype)
        sizes = {"patch": patch or whole, "head_patch": turn, "grid": whole, "head": whole_head}
        yield number, {kind: len(data) for kind, data in sizes.items()}, off, times


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--residual", type=float, default=1e-5)
    parser.add_argument("--dtype", type=np.dtype, default="bfloat16")
    parser.add_argument("--site-dtype", type=np.dtype)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--width", type=int, default=4096)
    parser.add_argument("--sites", type=int, default=40)
    args = parser.parse_args()
    original = (0.02 * np.random.default_rng(0).standard_normal((args.width, args.width))).astype(args.dtype)
    update = bench_updates(args.width, args.sites, args.residual)
    for number, sizes, off, times in play(original, update, args.site_dtype or args.dtype, args.rounds):
        mb = {kind: MATRICES * size / 1e6 for kind, size in sizes.items()}
        print(
            f"round {number}: {mb['patch'] + min(mb['head_patch'], mb['head']):.1f} MB",
            f"({', '.join(f'{kind} {size:.1f}' for kind, size in mb.items())}), start {off:.3f} units off;",
            ", ".join(f"{name} {spent:.0f}" for name, spent in times.items()),
            flush=True,
        )


if __name__ == "__main__":
    main()

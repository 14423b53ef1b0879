"""Times the arithmetic on one core: python benchmarks/arithmetic.py [merge fold check]

Times are the process's CPU seconds, and each is the median of several runs.
"""

import argparse
import statistics
import time

import numpy as np
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.bounds import check_factors, check_update
from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.head import advance, first_head, starting_factors
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.starts import share
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.upload import parse_record, record_buffers

RANKS = [4] * 5 + [8] * 6 + [16] * 5 + [32] * 3 + [64]  # The mean is 15.4.


def seconds(function, runs=5):
    times = []
    for _ in range(runs):
        start = time.process_time()
        function()
        times.append(time.process_time() - start)
    return statistics.median(times)


def make_sites(rng, head, count, step=0.01, dtype=np.float32):
    """Distinct sites that went on from the head, with heavy-tailed weights."""
    sites = []
    for rank in rng.permutation(np.resize(RANKS, count)).tolist():
        b, a = starting_factors(head, rank, 2.0, 0)
        b += rng.standard_normal(b.shape, np.float32) * (step / len(b) ** 0.5)
        a += rng.standard_normal(a.shape, np.float32) * (step / a.shape[1] ** 0.5)
        sites.append((Factors(b.astype(dtype), a.astype(dtype), 2.0, rank), 1 + int(rng.lognormal(7, 1.5))))
    return sites


def mean_of(sites, head, seed=1):
    accumulator = Accumulator(head, seed)
    for factors, weight in sites:
        accumulator.add(factors, weight)
    return closed(accumulator, sites).mean(accumulator.rows)


def closed(accumulator, sites):
    accumulator.close(sum(weight for _, weight in sites))
    return accumulator


def after_a_round(rng, shape):
    head = first_head(*shape, 64, 0)
    return advance(head, None, mean_of(make_sites(rng, head, 20, step=0.3), head).update, 1)


def merge_records(records, layout, head, matrices):
    """From record bytes to the checked mean: the seconds a matrix, the rate of a large product, and the error."""
    left, right, out = (np.ones((3072, 3072), np.float32) for _ in range(3))
    products = []
    start = time.process_time()
    accumulators = [Accumulator(head, seed) for seed in range(matrices)]
    for index in range(len(records)):  # Upload by upload, so that each matrix finds the caches cold.
        if index % 250 == 0:  # In between, so that a change in the machine's load falls on both alike.
            products.append(seconds(lambda: np.matmul(left, right, out=out), 1))
        for number, accumulator in enumerate(accumulators):
            record, weight = records[index - 200 * number]
            accumulator.add(parse_record(record, layout, 0), weight)
    error = max(closed(accumulator, records).mean(accumulator.rows).error for accumulator in accumulators)
    return (time.process_time() - start - sum(products)) / matrices, 2 * 3072**3 / statistics.mean(products), error


def merge(rng):
    for side, matrices in ((4096, 1), (1024, 1), (1024, 7)):
        head, _ = after_a_round(rng, (side, side))
        layout = Layout(tensors=(), files=(), matrices=(Matrix("w", "w", "linear", "BF16", side, side),))
        sites = make_sites(rng, head, 2000)
        operations = 2 * side**2 * sum(factors.rank for factors, _ in sites)
        records = [(b"".join(record_buffers(factors)), weight) for factors, weight in sites]
        each, floor, error = np.median([merge_records(records, layout, head, matrices) for _ in range(3)], axis=0)
        print(
            f"merge 2,000 sites into {matrices} of {side} x {side}: {each:.2f} s a matrix, "
            f"{operations / each / 1e9:.0f} GFLOPS, {operations / each / floor:.0%} of a large float32 product's "
            f"{floor / 1e9:.0f}; error {error:.1e}"
        )


def fold(rng):
    head, residual = after_a_round(rng, (4096, 4096))
    base = (0.02 * rng.standard_normal((4096, 4096))).astype(BFLOAT16)
    shared = Shared(base, share(base, residual, head, None, BFLOAT16, 0))
    for rank in (4, 32):
        each = seconds(lambda rank=rank: fold_tail(shared, head, rank, BFLOAT16, 0), 21)
        print(f"fold_tail at rank {rank}, 4096 x 4096: {1e3 * each:.1f} ms, so {224 * each:.1f} s for 224")


def check(rng):
    head, _ = after_a_round(rng, (4096, 4096))
    for dtype in (np.dtype(np.float32), BFLOAT16, np.dtype(np.float16)):
        sites = [factors for factors, _ in make_sites(rng, head, 400, dtype=dtype)]
        total = seconds(lambda sites=sites: [check_factors(factors, "", 100.0, 1.0) for factors in sites])
        print(f"check_factors, {dtype}: {sum(site.a.nbytes + site.b.nbytes for site in sites) / total / 1e9:.1f} GB/s")
    total = seconds(lambda: [check_update(factors, head, "", 100.0) for factors in sites])
    print(f"check_update, 4096 x 4096: {1e3 * total / len(sites):.2f} ms a record")


if __name__ == "__main__":
    steps = {step.__name__: step for step in (merge, fold, check)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="*", default=list(steps))
    parser.add_argument("--instruction-set", choices=_kernels.instruction_sets())
    arguments = parser.parse_args()
    _kernels.use(arguments.instruction_set or _kernels.instruction_sets()[-1])
    with threadpool_limits(1):
        for name in arguments.steps:
            steps[name](np.random.default_rng(0))

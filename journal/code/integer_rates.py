"""A node's rate for counted uploads, with so many threads busy: python integer_rates.py THREADS [SPREAD ...].

It is all that an accumulator does with them, and counts two operations for each weight and component.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.counts import Counts, Units
from exactmerge.server.node.tuning import tune_process

ROWS, COLUMNS, RANK, PRODUCTS = 3072, 5376, 16, 4
HEAD = first_head(ROWS, COLUMNS, 64, 0)


def rate(sites):
    total, marks, added = Accumulator(HEAD, 0), [], 0
    while len(marks) <= PRODUCTS:
        total.add(*sites[added % len(sites)])
        added += 1
        (batch,) = total._batches.values()
        if (done := added * RANK - batch.depth) > (marks[-1][0] if marks else 0):
            marks.append((done, time.thread_time()))
    components, seconds = np.subtract(marks[-1], marks[0])
    return 2e-9 * ROWS * COLUMNS * components / seconds


def site(spread):
    b, a = (np.rint(rng.normal(0, spread, (RANK, n))).clip(-127, 127).astype(np.int8) for n in (ROWS, COLUMNS))
    weight = int(rng.lognormal(7.6, 1.2)) + 1
    return Counts(b, a, Units.holding(*rng.lognormal(-7, 0.3, (2, RANK)), weight), RANK), weight


tune_process()
threads, rng = int(sys.argv[1]), np.random.default_rng(0)
with ThreadPoolExecutor(threads) as pool:
    print(f"{threads} threads, Gop/s each", end="")
    for spread in map(float, sys.argv[2:] or (14, 20, 26, 70)):
        sites = [site(spread) for _ in range(300)]
        for kernel in range(1, _integers.IS_AVAILABLE + 1):
            _integers.use(kernel)
            print(
                f"; kernel {kernel}, spread {spread:g}: {np.median(list(pool.map(rate, [sites] * threads))):.0f}",
                end="",
            )
print()

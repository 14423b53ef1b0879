"""The products' rates with and without pairs, in turns, with so many threads busy: python paired_rates.py THREADS.

Those in float64 need float_pairs.patch.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from exactmerge.arithmetic import _integers, _kernels
from exactmerge.arithmetic.panels import aligned, empty_panels
from exactmerge.arithmetic.sums.integers import fullest_group
from exactmerge.server.node.tuning import tune_process

SIDE, TASK, DEPTH, COUNTS, TURNS = 4096, 1024, 248, 2900, 8
rng = np.random.default_rng(0)
spreads = 21 * np.sqrt(rng.uniform(0.5, 1, (1 + COUNTS, 1)))
b, a = np.rint(spreads * rng.normal(size=(2, 1 + COUNTS, SIDE))).clip(-127, 127).astype(np.int8)
group = fullest_group(np.rint(rng.normal(-20, 2, COUNTS)).astype(np.int32), False)


def floats(total, panels, in_pairs):
    of_rows, of_columns = np.empty((2, 2 * SIDE))
    if in_pairs:
        _kernels.balance(panels, DEPTH, of_rows, of_columns)
    for first in range(0, SIDE, TASK):
        own, out = panels.of_rows(slice(first, first + TASK)), total[first : first + TASK]
        if in_pairs:
            _kernels.multiply_in_pairs(own, DEPTH, of_rows[2 * first :][: 2 * TASK], of_columns, out, True)
        else:
            _kernels.multiply(own, DEPTH, 0, TASK, out, True)
    return DEPTH


def integers(total, _, in_pairs):
    for first in range(0, SIDE, TASK):
        _integers.multiply((b, SIDE, first, TASK), (a, SIDE, 0, SIDE), group, total[first:][:TASK], True, in_pairs)
    return group.order.size


def rates(product):
    total, panels, found = aligned((SIDE, SIDE), np.float64), empty_panels(SIDE, SIDE, 256), []
    total[:] = 0
    for side in panels[:2]:
        side[:] = np.random.default_rng(0).normal(size=side.shape)
    for in_pairs in [False, True] * TURNS:
        began = time.thread_time()
        found.append(2e-9 * SIDE**2 * product(total, panels, in_pairs) / (time.thread_time() - began))
    return np.reshape(found, (-1, 2))


tune_process()
with ThreadPoolExecutor(threads := int(sys.argv[1])) as pool:
    for product in (floats, integers) if hasattr(_kernels, "balance") else (integers,):
        plain, paired = np.median(np.vstack(list(pool.map(rates, [product] * threads))), axis=0)
        print(f"{product.__name__}, Gop/s a thread: plain {plain:.0f}, in pairs {paired:.0f}")

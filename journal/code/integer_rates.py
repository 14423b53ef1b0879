"""The integer products' rate beside float32's, with so many threads busy: python integer_rates.py THREADS."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.panels import aligned

ROWS, COLUMNS, DEPTH, TASK_ROWS = 3072, 5376, 2048, 768
ENDS = np.cumsum([1, 1, 2, 3, 6, 13, 27, 51, 76, 90, 87, 69, 44, 22, 11, 5, 3, 1]).astype(np.int32)
CLASSES = ENDS, (2.0 ** np.arange(1 - len(ENDS), 1)).astype(np.float32), 1.0


def rate(work, depth):
    work()
    began = time.thread_time()
    for _ in range(4):
        work()
    return 4 * 2e-9 * ROWS * COLUMNS * depth / (time.thread_time() - began)


def integers(b, a):
    left, right = (aligned(shape, np.int32) for shape in zip((ROWS, COLUMNS), _integers.depths(CLASSES), strict=True))
    total = aligned((ROWS, COLUMNS), np.float64)
    total[:] = 0

    def work():
        _integers.pack(b, ROWS, a, COLUMNS, np.arange(DEPTH, dtype=np.int32), CLASSES, left, right)
        for first in range(0, ROWS, TASK_ROWS):
            _integers.multiply(left, right, CLASSES, ROWS, COLUMNS, first, first + TASK_ROWS, total, True)

    return rate(work, DEPTH)


def floats():
    b, a, total = (np.ones(shape, np.float32) for shape in ((ROWS, 1024), (1024, COLUMNS), (ROWS, COLUMNS)))
    return rate(lambda: np.matmul(b, a, out=total), 1024)


threads, rng = int(sys.argv[1]), np.random.default_rng(0)
with ThreadPoolExecutor(threads) as pool:

    def on_all(*call):
        return f"{np.median([each.result() for each in [pool.submit(*call) for _ in range(threads)]]):.0f}"

    print(f"{threads} threads, Gop/s each. BLAS float32:", on_all(floats), end="")
    for level in range(1, _integers.IS_AVAILABLE + 1):
        _integers.use(level)
        for spread in (15, 26, 33, 70):
            sides = [rng.normal(0, spread, (DEPTH, n)).clip(-127, 127).astype(np.int8) for n in (ROWS, COLUMNS)]
            print(f"; level {level}, spread {spread}:", on_all(integers, *sides), end="")
print()

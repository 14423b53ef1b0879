"""Times one core by the wall's clock. A thread's own clock misses the time for which it was not let run."""

import time

import numpy as np

SIDE = 1200  # A product takes about 30 ms, which is several of the turns that a throttled process gets.


def wall_flops() -> float:
    """It blocks."""
    square = np.ones((SIDE, SIDE), np.float32)
    started = time.monotonic()
    square @ square
    return 2 * SIDE**3 / (time.monotonic() - started)

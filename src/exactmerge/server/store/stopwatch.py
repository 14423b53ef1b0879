"""Times one core by the wall's clock. A thread's own clock misses the time for which it was not let run."""

import time

import numpy as np

SIDE = 1200  # A product takes about 30 ms, which is several of the turns that a throttled process gets.
NAPS, NAP_S = 4, 0.01  # They span as many turns, and cost nothing. See journal/cheap-uploads.md.
HELD_BACK_TIMES = 2.5  # as long as it should take, from which a product or the naps were held back
TRUSTED_S = 20.0  # Other programs that crowd a core delay no nap, so only a product shows them.


def _naps_end_in_time() -> bool:
    started = time.monotonic()
    for _ in range(NAPS):
        time.sleep(NAP_S)
    return time.monotonic() - started < HELD_BACK_TIMES * NAPS * NAP_S


class _Stopwatch:
    """A timing that nothing held back stands for a while, as long as the process wakes when it should."""

    def __init__(self) -> None:
        self._flops = self._trusted_until = 0.0

    def distrust(self) -> None:
        """The last timing was slow. Only a new product can confirm that."""
        self._trusted_until = 0.0

    def __call__(self) -> float:
        """It blocks."""
        if time.monotonic() < self._trusted_until and _naps_end_in_time():
            return self._flops
        square = np.ones((SIDE, SIDE), np.float32)
        started, own_started = time.monotonic(), time.thread_time()
        square @ square
        took_s, own_s = time.monotonic() - started, time.thread_time() - own_started
        self._flops = 2 * SIDE**3 / took_s
        self._trusted_until = started + TRUSTED_S if took_s < HELD_BACK_TIMES * own_s else 0.0
        return self._flops


wall_flops = _Stopwatch()
distrust = wall_flops.distrust

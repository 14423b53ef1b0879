"""How much of its time a site spends neither training nor evaluating, and whether training on would lessen that."""

import contextlib
import math
import time
from collections.abc import Iterator
from typing import NamedTuple

# Above this share, rounds would be little shorter for training on, and each step would be a version behind.
# See journal/training-on.md.
MOSTLY_IDLE = 0.6


class Lap(NamedTuple):
    """From one push to the next."""

    busy_s: float
    idle_s: float
    is_first: bool = False  # Then no push came before it, so it lacks the wait for a version.

    @property
    def idle_share(self) -> float:
        return self.idle_s / (self.busy_s + self.idle_s)


def gains_by_training_on(lap: Lap, was_stopped: bool, window_s: float) -> bool:
    """`window_s` is from the version's arrival until training had to stop, and infinite without a deadline.

    A site that has time for all its steps does best to take them on the newest version.
    """
    if was_stopped:
        return True
    if window_s == math.inf:
        return not lap.is_first and lap.idle_share <= MOSTLY_IDLE
    return lap.busy_s > window_s


class IdleClock:
    def __init__(self) -> None:
        self._is_idle = False
        self.start()

    def start(self) -> None:
        self._since, self._seconds, self._is_first = time.monotonic(), {False: 0.0, True: 0.0}, True

    @contextlib.contextmanager
    def counting(self, idle: bool) -> Iterator[None]:
        was_idle = self._is_idle
        self._turn(idle)
        try:
            yield
        finally:
            self._turn(was_idle)

    def lap(self) -> Lap:
        self._turn(self._is_idle)
        seconds, self._seconds = self._seconds, {False: 0.0, True: 0.0}
        is_first, self._is_first = self._is_first, False
        return Lap(busy_s=seconds[False], idle_s=seconds[True], is_first=is_first)

    def _turn(self, idle: bool) -> None:
        now = time.monotonic()
        self._seconds[self._is_idle] += now - self._since
        self._is_idle, self._since = idle, now

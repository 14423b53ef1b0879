"""Turns counters and timings into what the policy looks at."""

import statistics
from collections import deque

from exactmerge.flow.constants import LATELY_S, MEMORY_S, SAMPLES, TICK_S


class Rate:
    """Of a counter that is read once a tick."""

    def __init__(self) -> None:
        self.per_s = 0.0  # over the last two ticks
        self._readings: deque[tuple[float, float]] = deque(maxlen=3)
        self._peaks: deque[tuple[float, float]] = deque()  # each lower and later than the one before

    def observe(self, now: float, count: float) -> None:
        self._readings.append((now, count))
        then, before = self._readings[0]
        self.per_s = (count - before) / max(now - then, TICK_S)
        while self._peaks and self._peaks[-1][1] <= self.per_s:
            self._peaks.pop()
        self._peaks.append((now, self.per_s))
        while self._peaks[0][0] < now - MEMORY_S:
            self._peaks.popleft()

    def so_far(self, count: float) -> float:
        """At least `per_s`, and more if a burst has begun since the last tick."""
        return max(self.per_s, (count - self._readings[-1][1]) / TICK_S) if self._readings else 0.0

    @property
    def peak(self) -> float:
        return self._peaks[0][1] if self._peaks else 0.0


class Delays:
    """Of operations that show no progress until they end. One that drags on counts before that."""

    def __init__(self) -> None:
        self._ended: deque[tuple[float, float]] = deque(maxlen=SAMPLES)
        self._began: list[float] = []

    def begin(self, now: float) -> None:
        self._began.append(now)

    def end(self, began: float, now: float) -> None:
        self._began.remove(began)
        self._ended.append((now, now - began))

    def median_s(self, now: float) -> float | None:
        """Lately, if there were a few."""
        delays = [delay for at, delay in self._ended if at > now - LATELY_S]
        delays += [now - began for began in self._began if began < now - TICK_S]
        return statistics.median(delays) if len(delays) >= 3 else None

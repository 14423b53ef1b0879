"""How much a node has moved lately, and how quickly."""

import statistics
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager

from msgspec import Struct

from exactmerge.server import host

WINDOW_S = 2.0
DRAGS_S = 1.0
PEAK_LASTS_S = 30.0
FEWEST_SAMPLES = 3
SMALLEST_SAMPLE = 256 << 10  # A smaller transfer measures latency, not speed.


class Pace(Struct, frozen=True):
    """In bytes a second."""

    total: float  # of all transfers together, just now
    peak: float  # the highest total lately
    each: float | None  # the median of single transfers, if there were a few


def is_worth_repeating(size: int, left: int, bytes_per_s: float, link: Pace) -> bool:
    """Whether sending all of a blob to another node would be far quicker than the rest of a copy that is under way."""
    has_room = link.total < link.peak / 2
    return has_room and left > bytes_per_s * (1 + 2 * size / (link.peak - link.total))


class Paces(Struct, frozen=True):
    link: Pace
    disk: Pace


class Meter:
    """Used from the event loop only."""

    def __init__(self) -> None:
        self.bytes = 0
        self._marks: deque[tuple[float, int]] = deque([(host.now(), 0)])
        self._totals: deque[tuple[float, float]] = deque()
        self._samples: deque[tuple[float, float, str]] = deque(maxlen=256)
        self._under_way: list[tuple[float, int]] = []

    def sample(self, size: int, seconds: float, source: str = "") -> None:
        if size >= SMALLEST_SAMPLE and seconds > 0:
            self._samples.append((host.now(), size / seconds, source))

    @contextmanager
    def timing(self, size: int) -> Iterator[None]:
        """For a transfer that shows no progress until its end. One that drags on is a sample even before that."""
        transfer = (host.now(), size)
        self._under_way.append(transfer)
        try:
            yield
        finally:
            self._under_way.remove(transfer)

    def pace(self) -> Pace:
        """Call it at least once a second."""
        now = host.now()
        self._marks.append((now, self.bytes))
        while len(self._marks) > 2 and self._marks[1][0] <= now - WINDOW_S:
            self._marks.popleft()
        then, before = self._marks[0]
        total = (self.bytes - before) / max(now - then, WINDOW_S)
        while self._totals and (self._totals[-1][1] <= total):
            self._totals.pop()
        self._totals.append((now, total))
        while self._totals[0][0] < now - PEAK_LASTS_S:
            self._totals.popleft()
        return Pace(total, self._totals[0][1], self.each())

    def each_source(self) -> float | None:
        """Like `each`, but every source has one say, so that a single slow one cannot make this node seem slow."""
        since, speeds = host.now() - WINDOW_S, defaultdict[str, list[float]](list)
        for at, speed, source in self._samples:
            if at > since:
                speeds[source].append(speed)
        return statistics.median(map(statistics.median, speeds.values())) if len(speeds) >= FEWEST_SAMPLES else None

    def each(self) -> float | None:
        now = host.now()
        speeds = [speed for at, speed, _ in self._samples if at > now - WINDOW_S]
        speeds += [size / (now - at) for at, size in self._under_way if at < now - DRAGS_S and size >= SMALLEST_SAMPLE]
        return statistics.median(speeds) if len(speeds) >= FEWEST_SAMPLES else None


class Meters:
    def __init__(self) -> None:
        self.received, self.sent, self.written = Meter(), Meter(), Meter()
        self.for_sites = Meter()  # the uploads, merging and downloads that background work must yield to

    def paces(self) -> Paces:
        received, sent = self.received.pace(), self.sent.pace()
        # Socket buffers take bytes faster than the link does, so only what was received shows its peak.
        link = Pace(max(received.total, sent.total), received.peak, self.received.each_source())
        return Paces(link, self.written.pace())

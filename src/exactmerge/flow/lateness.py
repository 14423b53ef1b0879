"""Which uploads are late at this node, and would end sooner at another. See journal/late-uploads.md.

A node works out when it will have checked all that it has, at the pace that it has lately kept. So do its peers. That
takes in whatever holds it up: its cores, its disk, its link, or more than its share of the sites.
"""

import math
import statistics
from collections import deque
from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeVar

from exactmerge.flow.admission import Stream
from exactmerge.flow.capacity import Backlog, Load
from exactmerge.flow.constants import (
    HEDGE_S,
    LATE_TIMES,
    LEAST_SLOWER,
    PACE_S,
    PROBE_BYTES,
    SENT_ON_A_TICK,
    TICK_S,
)

K = TypeVar("K")


class Throughput:
    """The bytes that a node checks in each second for which uploads keep it busy. Observes once a tick."""

    def __init__(self, checkers: int) -> None:
        self._checkers, self._bytes, self._busy_s = checkers, 0.0, 0.0  # Both fade.
        self._new_bytes, self._new_s = 0, 0.0

    @property
    def per_s(self) -> float:
        """0 until it has had an upload."""
        return max(1.0, self._bytes / self._busy_s) if self._busy_s else 0.0

    def note(self, checked_bytes: int, held_s: float) -> None:
        """Of one upload, since it was last noted."""
        self._new_bytes, self._new_s = self._new_bytes + checked_bytes, self._new_s + held_s

    def observe(self, tick_s: float, is_crowded: bool) -> None:
        """An upload keeps only one checker busy. A crowded link keeps the whole node so."""
        busy_s = tick_s if is_crowded else min(tick_s, self._new_s / self._checkers)
        kept = math.exp(-busy_s / PACE_S)
        self._bytes, self._busy_s = kept * self._bytes + self._new_bytes, kept * self._busy_s + busy_s
        self._new_bytes, self._new_s = 0, 0.0


class Pace(NamedTuple):
    """Of one upload. Another node would check all of it again, and be sent what is unchecked."""

    size: int
    unchecked_bytes: int
    link_s: float  # that its site's link needs for those
    is_held: bool = False  # by this node
    is_crowded: bool = False  # on this node's link
    is_passed_over: bool = False  # It is held, and gets under half of what its link could bring.
    turn_s: float = 0.0  # until the node gets to such a one. Its link cannot make up for that.


class Watch:
    """Tells whether the node or the site sets one upload's pace."""

    def __init__(self, now: float, stream: Stream, size: int, s_per_byte: float) -> None:
        """`s_per_byte` is a guess at its link, or 0 if its first bytes will show that."""
        self._stream, self._size, self.unchecked_bytes = stream, size, size
        self._readings = deque([(now, stream.awaited_s(now), stream.bytes)], maxlen=1 + round(HEDGE_S / TICK_S))
        self._s_per_byte = s_per_byte  # of its link
        self._link_s = self._link_bytes = 0.0  # while that has set its pace. Full buffers would hide it.
        self._held_since = now - stream.awaited_s(now)

    def take_held_s(self, now: float) -> float:
        """For how long the node has not been waiting for the site, since the last call."""
        before, self._held_since = self._held_since, now - self._stream.awaited_s(now)
        return self._held_since - before

    def observe(self, now: float, crowding_s: float) -> Pace:
        """Once a tick."""
        self._readings.append((now, self._stream.awaited_s(now), self._stream.bytes))
        seconds, awaited_s, size = (new - old for old, new in zip(self._readings[0], self._readings[-1], strict=True))
        is_awaited, is_timed = 2 * awaited_s > seconds, seconds >= HEDGE_S
        s_per_byte = min(awaited_s / size if size else math.inf, self._s_per_byte or math.inf)
        # If a peer's bytes come at most twice as fast as its own, those show nothing of the site's link.
        is_crowded = is_awaited and is_timed and 2 * crowding_s > PROBE_BYTES * s_per_byte
        if is_awaited and is_timed and not is_crowded:
            self._link_s, self._link_bytes = self._link_s + awaited_s, self._link_bytes + size
        if self._link_bytes:
            self._s_per_byte = self._link_s / self._link_bytes
        elif size and not self._s_per_byte:
            self._s_per_byte = awaited_s / size
        s_per_byte = 0.0 if is_crowded and not self._link_bytes else self._s_per_byte
        is_held = is_crowded or (is_timed and not is_awaited)
        is_passed_over = is_held and s_per_byte > 0 and 2 * size * s_per_byte < seconds
        return Pace(
            self._size, self.unchecked_bytes, s_per_byte * self.unchecked_bytes, is_held, is_crowded, is_passed_over
        )


def crowding_s(queueing_s: float, peers: Collection[Load]) -> float:
    """The delay that this node's link adds to a probe, if the peers' probes have far less."""
    usual_s = statistics.median_high([load.link.delay_s or 0.0 for load in peers] or [math.inf])
    return queueing_s if queueing_s > LEAST_SLOWER * usual_s else 0.0


def with_turns(uploads: Mapping[K, Pace], bytes_per_s: float) -> dict[K, Pace]:
    """Those that are passed over wait until the node has checked the others."""
    turn_s = sum(upload.unchecked_bytes for upload in uploads.values() if not upload.is_passed_over) / bytes_per_s
    return {key: upload._replace(turn_s=turn_s * upload.is_passed_over) for key, upload in uploads.items()}


def backlog_of(uploads: Collection[Pace], bytes_per_s: float) -> Backlog:
    longest_s = max((upload.turn_s + upload.link_s for upload in uploads), default=0.0)
    return Backlog(sum(upload.unchecked_bytes for upload in uploads), bytes_per_s, longest_s)


def usual_backlog(peers: Collection[Load], own: Backlog) -> Backlog | None:
    """The median peer's, if most have room. One that has had no upload yet is taken to be like this node."""
    backlogs = [load.uploads for load in peers if load.uploads and not load.has_queue]
    if 2 * len(backlogs) <= len(peers) or not own.bytes_per_s:
        return None
    rate = statistics.median_low([each.bytes_per_s for each in backlogs if each.bytes_per_s] or [own.bytes_per_s])
    size = statistics.median_high(each.unchecked_bytes for each in backlogs)
    return Backlog(size, rate, statistics.median_high(each.link_s for each in backlogs))


class Comparison(NamedTuple):
    """Of this node with a usual peer."""

    own: Backlog
    usual: Backlog
    checkers: int
    slack_s: float  # that is not worth a move

    def _is_sooner(self, checks_s: float, link_s: float, here_s: float) -> bool:
        """Whether work for which a peer and a site's link need so long would end sooner there."""
        return self.slack_s + max(LATE_TIMES * checks_s, link_s) < here_s

    def is_late(self, upload: Pace) -> bool:
        """One that is held. The round lasts until the peers' uploads have ended, so none is late before that."""
        here_s = max(self.own.checks_s, upload.turn_s + upload.link_s)
        return self._is_sooner(self._ends_s(self.usual, upload.size), max(self.usual.link_s, upload.link_s), here_s)

    def _ends_s(self, backlog: Backlog, size: int) -> float:
        """Of a further upload, which keeps only one checker busy."""
        return max(backlog.plus(size).checks_s, self.checkers * size / backlog.bytes_per_s)

    def would_be_late(self, size: int) -> bool:
        """A new upload, which is cheap to send elsewhere."""
        return self._is_sooner(self._ends_s(self.usual, size), self.usual.link_s, self._ends_s(self.own, size))

    def to_send_on(self, held: Mapping[K, Pace], peers: int) -> list[K]:
        """For this tick, as long as any is late. Those go first that relieve it most for their time."""

        def cost(key: K) -> float:
            size, unchecked_bytes, link_s, *_ = held[key]
            return max(link_s, self.checkers * size / self.usual.bytes_per_s) * size / unchecked_bytes

        chosen, then = list[K](), self
        for key in sorted(held, key=cost):
            if len(chosen) < SENT_ON_A_TICK and then.is_late(upload := held[key]):
                chosen.append(key)
                own, usual = then.own.plus(-upload.unchecked_bytes), then.usual.plus(upload.size // peers)
                then = then._replace(own=own, usual=usual)
        return chosen

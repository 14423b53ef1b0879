"""An idle node repeats the shards that are furthest behind. The first result counts. See journal/repeating.md.

A shard's way leads past each of the round's uploads, and then to its result. It trails by the time since this node's
own work passed the point at which the shard still is. So a cluster that is slow all over repeats nothing.

A slow node trails by nothing while the uploads come slowly enough, and is then late with its results. It shows by its
effort: the time that its sums have taken, against what the same uploads took elsewhere.
"""

import statistics
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from exactmerge.flow.constants import BEHIND_AFTER_CLOSE_S, BEHIND_S, LEVEL_S, NEXT_IN_LINE_S, QUIET_S, REDO_TIMES

# Times the usual effort, from which a node is slow, and up to which it is well again. Like machines have shown 1.5.
SLOW_EFFORT_TIMES, WELL_EFFORT_TIMES = 2.0, 1.5
LEAST_OVERRUN_S = 2.0  # of its effort. Sums that take less can be repeated after the close at no great loss.


class Effort(NamedTuple):
    """Of a node, on the shards that it was assigned."""

    summed: int  # uploads
    busy_s: float  # that those took, without the waits for them


class Progress(NamedTuple):
    """Of the round, and of this node in it."""

    accepted: int
    is_open: bool
    own: int  # uploads that it has added to all the shards that it was assigned
    repeated: int  # and to all that it repeats
    is_done: bool  # It has nothing left that it could work on.


class Other(NamedTuple):
    """A shard of another node's that has no result."""

    shard: int
    summed: int  # uploads, as its owner last said
    place: int  # how many nodes get their chance to repeat it before this one
    since: float  # when its owner could first work on it
    overrun_s: float = 0.0  # of its owner's effort, if that is slow


class _Passings:
    """When a count that only grows passed each value."""

    def __init__(self) -> None:
        self._counts, self._times = list[int](), list[float]()

    def note(self, now: float, count: int) -> None:
        if count > (self._counts[-1] if self._counts else 0):
            self._counts.append(count)
            self._times.append(now)

    def ago_s(self, now: float, count: int) -> float:
        first = bisect_right(self._counts, count)
        return now - self._times[first] if first < len(self._times) else 0.0

    def reached_at(self, count: int) -> float:
        """By the mean rate up to the nearest note, or 0 if there is none."""
        nearest = min(bisect_left(self._counts, count), len(self._counts) - 1)
        return self._times[nearest] * count / self._counts[nearest] if self._counts else 0.0


class Pace:
    """This node's, over one set of uploads."""

    def __init__(self) -> None:
        self._round, self._own = _Passings(), _Passings()
        self._efforts = _Passings()  # by a clock that runs only while the sums do
        self._progress, self._news_at = Progress(0, True, 0, 0, False), 0.0
        self._redo_s = 0.0  # that this node would need to sum one more shard

    def note(self, now: float, progress: Progress) -> None:
        if progress != self._progress:
            self._progress, self._news_at = progress, now
        self._round.note(now, progress.accepted)
        self._own.note(now, progress.own + (progress.is_done and not progress.is_open))

    def learn(self, own: Effort, shards: int) -> None:
        self._efforts.note(own.busy_s, own.summed)
        self._redo_s = max(self._redo_s, REDO_TIMES * own.busy_s / max(1, shards))

    def overruns_s(self, efforts: Mapping[str, Effort], were_slow: Iterable[str]) -> dict[str, float]:
        """The slow ones of these nodes, with how much longer than usual their sums have taken.

        The usual is this node's effort, or the median if that is more, so that a quick node calls no other slow.
        """
        own_s = {node: self._efforts.reached_at(effort.summed) for node, effort in efforts.items()}
        times = {node: effort.busy_s / own_s[node] for node, effort in efforts.items() if own_s[node]}
        usual, limits = (
            max(1.0, statistics.median_low([1.0, *times.values()])),
            dict.fromkeys(were_slow, WELL_EFFORT_TIMES),
        )
        slow = (node for node in times if times[node] > usual * limits.get(node, SLOW_EFFORT_TIMES))
        overruns = {node: (times[node] - usual) * own_s[node] for node in slow}
        return {node: overrun_s for node, overrun_s in overruns.items() if overrun_s > LEAST_OVERRUN_S}

    def rest_s(self, now: float) -> float:
        """Until the next look, unless the round changes. A sum may wait for days, and must then cost nothing."""
        return max(0.0, now - self._news_at - QUIET_S) / 4

    def is_idle(self, now: float) -> bool:
        progress = self._progress
        if progress.is_open:
            return self._round.ago_s(now, min(progress.own, progress.repeated)) < LEVEL_S
        return progress.is_done

    def to_repeat(self, now: float, others: Iterable[Other]) -> list[int]:
        """No more than this node could have summed in the time by which they are late, and the latest first.

        Among equals those are the last, since an owner begins with the first.
        """
        late = [(self._late_s(now, other), other.shard) for other in others] if self.is_idle(now) else []
        ranked = enumerate(sorted(late, reverse=True), 1)
        return [shard for count, (late_s, shard) in ranked if late_s > count * self._redo_s]

    def _late_s(self, now: float, other: Other) -> float:
        """It is 0 within what healthy nodes show."""
        trails_s = self._trails_s(now, other)
        if self._progress.is_open:
            return max(trails_s if trails_s > BEHIND_S else 0.0, other.overrun_s)
        return trails_s if trails_s > BEHIND_AFTER_CLOSE_S else 0.0

    def _trails_s(self, now: float, other: Other) -> float:
        trails_s = min(self._own.ago_s(now, other.summed), now - other.since)
        if not other.place:
            return trails_s
        # Nobody says how far the nodes before this one have got, so each is given the time that it should need.
        return min(trails_s, self.done_for_s(now)) - other.place * (NEXT_IN_LINE_S + self._redo_s)

    def done_for_s(self, now: float) -> float:
        return self._own.ago_s(now, self._progress.accepted)

    def has_caught_up(self, now: float, summed: int, is_slow: bool = False) -> bool:
        """Of the owner of a shard that this node repeats. After the close it has still to finish, perhaps as slowly."""
        return self._progress.is_open and not is_slow and self._own.ago_s(now, summed) <= LEVEL_S


def most_repeats(own: int, cores: int, is_open: bool) -> int:
    """The most shards that a node with so many of its own repeats at once. Nodes that come and go would add more."""
    return 1 + own // 2 if is_open else max(own, cores)

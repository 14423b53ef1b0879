"""When to sum a peer's matrices as well, because it is falling behind. See journal/covering.md.

A node at half its speed is too useful to step aside, and a round would still wait for it. So the node that would
inherit a matrix watches its owner. Both make the same bytes, and the first result counts.
"""

from bisect import bisect_right
from typing import NamedTuple

from exactmerge.flow.constants import BEHIND_AFTER_CLOSE_S, BEHIND_S, LEVEL_S, QUIET_S


class Sums(NamedTuple):
    own: int  # uploads that this node has added
    peers: int  # and that the peer has, when it last said
    redo_s: float  # that this node would need for the peer's matrices


class Lags:
    """For one round. A sum's lag is the age of the first upload that it lacks."""

    def __init__(self) -> None:
        self._counts: list[int] = []
        self._times: list[float] = []
        self._noted, self._news_at, self._noted_at = (0, True), 0.0, 0.0

    def rest_s(self, now: float, accepted: int, is_open: bool) -> float:
        """Until the next look. A sum may wait for days, for memory or for a lost upload, and must then cost nothing."""
        if (accepted, is_open) != self._noted:
            return 0.0
        return max(0.0, self._noted_at + (self._noted_at - self._news_at - QUIET_S) / 4 - now)

    def note(self, now: float, accepted: int, is_open: bool) -> None:
        if (accepted, is_open) != self._noted:
            self._noted, self._news_at = (accepted, is_open), now
        self._noted_at = now
        if accepted > (self._counts[-1] if self._counts else 0):
            self._counts.append(accepted)
            self._times.append(now)

    def lag_s(self, now: float, summed: int) -> float:
        first = bisect_right(self._counts, summed)
        return now - self._times[first] if first < len(self._times) else 0.0

    def is_behind(self, now: float, sums: Sums, is_open: bool, was_behind: bool) -> bool:
        """By more than it would take to make its sums afresh. A node that is behind itself has no time to spare."""
        own_s = self.lag_s(now, sums.own)
        trails_s = self.lag_s(now, sums.peers) - own_s
        if was_behind:
            return not is_open or trails_s > LEVEL_S
        return own_s < LEVEL_S and trails_s > max(BEHIND_S if is_open else BEHIND_AFTER_CLOSE_S, sums.redo_s)

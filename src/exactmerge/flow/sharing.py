"""A node that has no uploads left to add takes sums from the one that has most. See journal/last-results.md.

Work is counted in an upload's components times a shard's cost.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

from exactmerge.flow.constants import BEHIND_S

SPEED_MEMORY_S = 3.0  # of work. Integer sums make one product for some hundred uploads, so a wave alone says little.
TAKEN_SPEED = 0.75  # of the taker's. One sum keeps fewer cores busy than several do.
MOVED_BYTES_PER_S = 250e6
LEAST_GAIN_S = 1.0
# Each step also waits for some turns of the loop, which can take a second while uploads come in.
STEP_S, OPEN_STEP_S, LEAST_STEP = 1.0, 5.0, 16  # The last is in uploads.
IDLE_S = 1.0  # of work left, from which a node looks for more


class Speed:
    """Of a node's sums of one round, lately, while it had any to make."""

    def __init__(self) -> None:
        self.per_s = self.busy_s = 0.0
        self._work = self._took_s = self._at = 0.0
        self._under_way = 0

    def begin(self, now: float) -> None:
        self._pass(now)
        self._under_way += 1

    def end(self, now: float, work: float) -> None:
        self._pass(now)
        self._under_way -= 1
        self._work += work
        self.per_s = self._work / self._took_s if self._took_s else 0.0

    def step(self, uploads: int, work: float, is_open: bool) -> int:
        """The most of these to add at once. Sums can move only between two steps."""
        step_work = (OPEN_STEP_S if is_open else STEP_S) * self.per_s
        return max(LEAST_STEP, math.ceil(uploads * step_work / max(1.0, work)))

    def _pass(self, now: float) -> None:
        span_s, self._at = (now - self._at) * bool(self._under_way), now
        kept = math.exp(-span_s / SPEED_MEMORY_S)
        self._work, self._took_s, self.busy_s = kept * self._work, kept * self._took_s + span_s, self.busy_s + span_s


class Lot(NamedTuple):
    """Shards that read the same part of an upload, and so move together."""

    shards: list[int]
    left: float  # work
    size: int  # of their sums, in bytes


class Taker(NamedTuple):
    speed: float
    most: int  # shards
    room: int  # for shards, until it has more than its share to finish


def patience_s(size: int) -> float:
    """For sums of so many bytes. The giver first ends its step, and may be giving others at once."""
    return OPEN_STEP_S + STEP_S + 4 * size / MOVED_BYTES_PER_S


def is_worth_asking(left_s: float, is_open: bool) -> bool:
    """While the round is open, a backlog comes and goes with the uploads, and the close may be far off."""
    return left_s > (BEHIND_S if is_open else 2 * LEAST_GAIN_S)


def to_hand_over(lots: Sequence[Lot], left: float, speed: float, taker: Taker, is_open: bool) -> list[int]:
    """The smallest of the lots, out of all the work that is `left`: as few as gain half of what more could.

    Other takers may come for the rest. An open round's backlog may be gone once the uploads leave the cores to it.
    So unless it is long for the taker too, that gets no shard that would make it the last to finish.
    """
    most = taker.most if not is_open or left / taker.speed > BEHIND_S else min(taker.most, max(0, taker.room))
    lots = sorted(lots, key=lambda lot: lot.left)
    del lots[bisect_right(list(accumulate(len(lot.shards) for lot in lots)), most) :]
    own_s, takers_s, gains_s = left / speed, 0.0, [0.0]
    for lot in lots:
        own_s -= lot.left / speed
        takers_s += lot.size / MOVED_BYTES_PER_S + lot.left / (TAKEN_SPEED * taker.speed)
        gains_s.append(left / speed - max(own_s, takers_s))
    enough_s = max(LEAST_GAIN_S, max(gains_s) / 2)
    count = next((count for count, gain_s in enumerate(gains_s) if gain_s >= enough_s), 0)
    return [shard for lot in lots[:count] for shard in lot.shards]

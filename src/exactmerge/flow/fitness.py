"""Whether a node has all but failed, and should step aside. See journal/slow-nodes.md.

Only the node itself can tell: a site cannot tell it from its own slow link. It compares itself with what its peers
last said, so a node that is too slow to hear from them is still judged.
"""

import math
import statistics
from collections.abc import Collection, Iterable, Sequence
from enum import Enum, auto
from typing import NamedTuple

from exactmerge.flow.capacity import Channel, Load
from exactmerge.flow.constants import (
    DEGRADED_S,
    EXCUSING_SHARE,
    LEAST_SLOWER,
    LONG_SLOW_TICKS,
    MOST_DEGRADED,
    MOST_STOLEN_TIMES,
    RETIME_S,
    SLOW_CORES_TIMES,
    SLOW_S,
    SLOW_TICKS,
    SLOW_TIMES,
    SPARE_SHARE,
)
from exactmerge.flow.rates import Rate


class Fitness(Enum):
    FIT = auto()
    SUSPECT = auto()
    DEGRADED = auto()


class Standing(NamedTuple):
    """This node's place in the cluster, by its view of the ledger."""

    serving: int  # nodes that are live and not draining, with this one
    others_fit: int
    behind: int  # others that stepped aside after this one did
    copies: int
    quorum: int

    @property
    def _needed(self) -> float:
        return self.serving - max(1, MOST_DEGRADED * self.serving)

    @property
    def may_step_aside(self) -> bool:
        return self.others_fit >= max(self.copies, self._needed)

    @property
    def leaves_a_quorum(self) -> bool:
        return self.others_fit >= max(self.quorum, self._needed)

    @property
    def may_stay_aside(self) -> bool:
        """Many nodes can step aside in one moment, each unaware of the rest. The ledger's order says who comes back."""
        return self.others_fit + self.behind >= max(self.quorum, self._needed)


UNKNOWN = Load(Channel(0, 0, None), Channel(0, 0, None), 0)


def _median_or(known: float | None, figures: Iterable[float | None]) -> float | None:
    """One peer alone may be the odd one."""
    found = [figure for figure in figures if figure]
    return statistics.median(found) if len(found) >= 2 else known


def _usual_channel(known: Channel, channels: Collection[Channel]) -> Channel:
    return Channel(
        statistics.median(channel.rate for channel in channels),
        statistics.median(channel.peak for channel in channels),
        _median_or(known.delay_s, (channel.delay_s for channel in channels)),
    )


def usual_load(known: Load, peers: Collection[Load]) -> Load:
    """The median peer's. Where they say too little, because they are idle or unheard, what was known stays."""
    if len(peers) < 2:
        return known
    return Load(
        _usual_channel(known.link, [peer.link for peer in peers]),
        _usual_channel(known.disk, [peer.disk for peer in peers]),
        0,
        _median_or(known.core_flops, (peer.core_flops for peer in peers)),
        statistics.median(peer.busy_share for peer in peers),
    )


def _lags(own: Channel, usual: Channel) -> bool:
    """A busy node waits long too, but moves much. An idle one moves little too, but does not wait."""
    if own.delay_s is None or usual.delay_s is None or own.delay_s < SLOW_S:
        return False
    slower, expected = own.delay_s / usual.delay_s, max(usual.rate, SPARE_SHARE * usual.peak)
    return slower > LEAST_SLOWER and own.rate < expected and slower * expected > SLOW_TIMES * own.rate


def _weaker(core_flops: float | None, usual: Load) -> float:
    return usual.core_flops / core_flops if core_flops and usual.core_flops else 1.0


def has_slow_cores(core_flops: float | None, usual: Load) -> bool:
    return _weaker(core_flops, usual) > SLOW_CORES_TIMES


def may_be_throttled(busy_share: float) -> bool:
    """A node that has work and uses little of its cores is either waiting for bytes, or is not let run."""
    return busy_share < 1 / SLOW_CORES_TIMES


def is_slow(own: Load, usual: Load) -> bool:
    if has_slow_cores(own.core_flops, usual):
        return True
    # A node whose cores are at work answers late and may move few bytes, and it is getting on all the same.
    # The time that its host steals is missing from its own count of that work.
    busy_share = own.busy_share * min(MOST_STOLEN_TIMES, max(1.0, _weaker(own.core_flops, usual)))
    if busy_share > SPARE_SHARE and busy_share > EXCUSING_SHARE * usual.busy_share:
        return False
    return _lags(own.link, usual.link) or _lags(own.disk, usual.disk)


class Retiming:
    """When to time a core by the wall's clock. Observes once a tick, from beside the node's loop."""

    def __init__(self) -> None:
        self.core_flops = math.inf  # by the latest timing, for as long as the node may be throttled
        self._busy = Rate()
        self._is_under_way, self._due_at = False, 0.0

    def should_begin(self, now: float, each_core_s: float, has_work: bool) -> bool:
        self._busy.observe(now, each_core_s)
        if self._is_under_way:
            self._due_at = now + RETIME_S
            return False
        if not (has_work and may_be_throttled(self._busy.per_s)):
            self.core_flops = math.inf
            return False
        if now < self._due_at:
            return False
        self._is_under_way, self._due_at = True, now + RETIME_S
        return True

    def end(self, core_flops: float) -> None:
        self.core_flops, self._is_under_way = core_flops, False


class SelfCheck:
    """Observes once a tick while the node works."""

    def __init__(self) -> None:
        self.usual = UNKNOWN
        self._slow_ticks = 0
        self._degraded_until = 0.0

    @property
    def is_suspect(self) -> bool:
        return self._slow_ticks > 0

    def is_degraded(self, now: float) -> bool:
        return now < self._degraded_until

    def observe(self, now: float, own: Load | None, peers: Collection[Load], standing: Standing) -> Fitness:
        """`own` is None while the node has no work, and so nothing to be slow at."""
        self.usual = usual_load(self.usual, peers)
        if self.is_degraded(now):
            if standing.may_stay_aside:
                return Fitness.DEGRADED
            self._degraded_until = 0.0
        self._slow_ticks = self._slow_ticks + 1 if own and is_slow(own, self.usual) else 0
        if self._slow_ticks >= SLOW_TICKS and standing.may_step_aside:
            return self._step_aside(now)
        if self._slow_ticks >= LONG_SLOW_TICKS and standing.leaves_a_quorum:
            return self._step_aside(now)
        return Fitness.SUSPECT if self.is_suspect else Fitness.FIT

    def observe_timings(self, now: float, core_flops: Sequence[float], standing: Standing) -> Fitness:
        """Of one core, one after another by the wall's clock. Another is wanted while the verdict is SUSPECT."""
        if not has_slow_cores(max(core_flops), self.usual):
            return Fitness.FIT
        if len(core_flops) < SLOW_TICKS:
            return Fitness.SUSPECT
        return self._step_aside(now) if standing.may_step_aside else Fitness.FIT

    def _step_aside(self, now: float) -> Fitness:
        self._slow_ticks, self._degraded_until = 0, now + DEGRADED_S
        return Fitness.DEGRADED

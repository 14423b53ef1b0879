"""One weight for each node, and the test of whether a node has all but failed."""

import statistics
from collections.abc import Collection, Mapping, Sequence

from msgspec import Struct

from exactmerge.flow.constants import (
    HEAVIEST,
    MOST_DEGRADED,
    NEWS_SHARE,
    SLOW_CORES_TIMES,
    SLOW_S,
    SLOW_TIMES,
    SPARE_SHARE,
    WEIGHT_STEP,
)


class Capacity(Struct, frozen=True, omit_defaults=True):
    """What a node has learnt of itself. Neither figure falls when it is given less work."""

    flops: float | None = None  # of all its cores
    intake: float | None = None  # in bytes a second, when it was last saturated

    def differs_from(self, other: "Capacity") -> bool:
        """By enough to be worth a write to the ledger."""
        pairs = ((self.flops, other.flops), (self.intake, other.intake))
        return any(abs((new or 0) - (old or 0)) > NEWS_SHARE * (old or 0) for new, old in pairs)


def weights(capacities: Mapping[str, Capacity]) -> dict[str, float]:
    """By each node's weaker side, against the median node. Those of weight 1 are left out."""
    ratios: dict[str, list[float]] = {}
    for figure in ("flops", "intake"):
        known = {node: value for node, capacity in capacities.items() if (value := getattr(capacity, figure))}
        if 2 * len(known) > len(capacities):
            median = statistics.median(known.values())
            for node, value in known.items():
                ratios.setdefault(node, []).append(value / median)
    rounded = {node: WEIGHT_STEP * round(min(found) / WEIGHT_STEP) for node, found in ratios.items()}
    return {node: min(HEAVIEST, max(WEIGHT_STEP, weight)) for node, weight in sorted(rounded.items()) if weight != 1}


class Channel(Struct, frozen=True):
    """A node's link or its disk."""

    rate: float  # in bytes a second, just now
    peak: float
    delay_s: float | None  # of a probe, or of a sync


class Load(Struct, frozen=True):
    link: Channel
    disk: Channel
    backlog_bytes: float  # still to take in: the rest of what is arriving, and slices of accepted uploads
    core_flops: float | None = None  # just now
    busy_share: float = 0.0  # of its cores


def least_loaded(loads: Mapping[str, Load], weight_of: Mapping[str, float], size: int) -> str | None:
    """The node that would be done soonest with so many bytes more."""
    return min(loads, key=lambda node: (loads[node].backlog_bytes + size) / weight_of.get(node, 1.0), default=None)


def _lags(own: Channel, others: Sequence[Channel]) -> bool:
    """A busy node waits long too, but moves much. An idle one moves little too, but does not wait."""
    delays = [other.delay_s for other in others if other.delay_s]
    if own.delay_s is None or own.delay_s < SLOW_S or len(delays) < 2:
        return False
    peak = statistics.median(other.peak for other in others)
    expected = max(statistics.median(other.rate for other in others), SPARE_SHARE * peak)
    slower = own.delay_s / statistics.median(delays)
    return slower > 2 and own.rate < expected and slower * expected > SLOW_TIMES * own.rate


def is_slow(own: Load, others: Collection[Load]) -> bool:
    busy = [other.busy_share for other in others]
    speeds = [other.core_flops for other in others if other.core_flops]
    if own.core_flops and len(speeds) >= 2 and statistics.median(speeds) > SLOW_CORES_TIMES * own.core_flops:
        return True
    # A node whose cores are at work answers late and may move few bytes, and it is getting on all the same.
    if own.busy_share > SPARE_SHARE and 2 * own.busy_share > statistics.median(busy or [0]):
        return False
    return _lags(own.link, [other.link for other in others]) or _lags(own.disk, [other.disk for other in others])


def can_spare_one(others_fit: int, serving: int, copies: int) -> bool:
    """`serving` counts the nodes that are live and not draining."""
    return others_fit >= max(copies, serving - max(1, MOST_DEGRADED * serving))

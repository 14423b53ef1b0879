"""One weight for each node, and the load that it tells its peers."""

import statistics
from collections import deque
from collections.abc import Mapping

from msgspec import Struct

from exactmerge.flow.constants import FEWEST_SAMPLES, HEAVIER_FROM, HEAVIEST, MEMORY_S, NEWS_SHARE, SAMPLES, WEIGHT_STEP


class Capacity(Struct, frozen=True, omit_defaults=True):
    """What a node has learnt of itself. Neither figure falls when it is given less work."""

    flops: float | None = None  # of all its cores
    intake: float | None = None  # in bytes a second, when it was last saturated

    def differs_from(self, other: "Capacity") -> bool:
        """By enough to be worth a write to the ledger."""
        pairs = ((self.flops, other.flops), (self.intake, other.intake))
        return any(abs((new or 0) - (old or 0)) > NEWS_SHARE * (old or 0) for new, old in pairs)


class OwnCapacity:
    """Learns it from samples."""

    def __init__(self) -> None:
        self._core_flops: deque[float] = deque(maxlen=SAMPLES)
        self._flops: float | None = None
        self._intake: float | None = None
        self._intake_until = 0.0

    @property
    def core_flops(self) -> float | None:
        """The latest sample."""
        return self._core_flops[-1] if self._core_flops else None

    def learn_flops(self, core_flops: float, cores: int) -> None:
        self._core_flops.append(core_flops)
        if len(self._core_flops) >= FEWEST_SAMPLES:
            self._flops = cores * statistics.median(self._core_flops)

    def learn_intake(self, now: float, bytes_per_s: float | None) -> None:
        self._intake, self._intake_until = bytes_per_s, now + MEMORY_S

    def at(self, now: float) -> Capacity:
        return Capacity(self._flops, self._intake if now < self._intake_until else None)


def weights(capacities: Mapping[str, Capacity]) -> dict[str, float]:
    """By each node's weaker side, against the median node. Those of weight 1 are left out."""
    ratios: dict[str, list[float]] = {}
    for figure in ("flops", "intake"):
        known = {node: value for node, capacity in capacities.items() if (value := getattr(capacity, figure))}
        if 2 * len(known) > len(capacities):
            median = statistics.median(known.values())
            for node, value in known.items():
                ratios.setdefault(node, []).append(value / median)
    uneven = {node: ratio for node, found in ratios.items() if not 1 <= (ratio := min(found)) < HEAVIER_FROM}
    rounded = {node: WEIGHT_STEP * round(ratio / WEIGHT_STEP) for node, ratio in uneven.items()}
    return {node: min(HEAVIEST, max(WEIGHT_STEP, weight)) for node, weight in sorted(rounded.items()) if weight != 1}


class Channel(Struct, frozen=True):
    """A node's link or its disk."""

    rate: float  # in bytes a second, just now
    peak: float
    delay_s: float | None  # of a probe, or of a sync


class Backlog(Struct, frozen=True):
    """Of the uploads that a node has let in."""

    unchecked_bytes: int
    bytes_per_s: float  # that it checks while they keep it busy; 0 until it has had one
    link_s: float  # until the last of them has had its turn, and its site's link has brought the rest

    @property
    def checks_s(self) -> float:
        return self.unchecked_bytes / self.bytes_per_s if self.bytes_per_s else 0.0

    def plus(self, size: int) -> "Backlog":
        return Backlog(self.unchecked_bytes + size, self.bytes_per_s, self.link_s)


class Load(Struct, frozen=True):
    link: Channel
    disk: Channel
    backlog_bytes: float  # still to take in: the rest of what is arriving, and slices of accepted uploads
    core_flops: float | None = None  # just now
    busy_share: float = 0.0  # of its cores
    has_queue: bool = False  # of uploads
    uploads: Backlog | None = None  # 0.10.1 does not say


def least_loaded(loads: Mapping[str, Load], weight_of: Mapping[str, float], size: int) -> str | None:
    """The node that would be done soonest with so many bytes more."""
    return min(loads, key=lambda node: (loads[node].backlog_bytes + size) / weight_of.get(node, 1.0), default=None)

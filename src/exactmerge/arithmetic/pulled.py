"""The head as a site pulls it. Its B is divided by the site's scale in float32, which is exact only for powers of two.

An update is measured from that adapter. Measured from the head, it would add the same rounding again in every round.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from exactmerge.arithmetic.types import Array, Factors, Float64Matrix, Head

Start = tuple[float, int, float]  # a scale, a rank, and the weight of the sites that pulled with those


@np.errstate(over="ignore")
def pulled_b(head: Head, rank: int, scale: float) -> Array:
    return (head.b[:, :rank].astype(np.float64) / scale).astype(np.float32)


class Pulls:
    """The starts of some sites, with their weights."""

    def __init__(self, starts: Iterable[Start] = ()) -> None:
        self._weights = defaultdict(float, {(scale, rank): weight for scale, rank, weight in starts})

    @property
    def starts(self) -> list[Start]:
        return [(float(scale), int(rank), float(weight)) for (scale, rank), weight in self._weights.items()]

    def add(self, factors: Factors, weight: float) -> None:
        self._weights[factors.scale, factors.start_rank] += weight

    @np.errstate(all="ignore")
    def shortfall(self, head: Head) -> Float64Matrix:
        """Times `head.a`, the weighted sum of what their pulled adapters lacked of the head."""
        total = np.zeros(head.b.shape)
        for (scale, rank), weight in self._weights.items():
            lacking = head.b[:, :rank].astype(np.float64) - scale * pulled_b(head, rank, scale).astype(np.float64)
            if np.isfinite(lacking).all():  # Else no adapter can have been pulled at this scale.
                total[:, :rank] += weight * lacking
        return total

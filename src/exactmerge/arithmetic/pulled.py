"""The head as a site pulls it. Its B is divided by the site's scale in float32, which is exact only for powers of two.

An update is measured from that adapter. Measured from the head, it would add the same rounding again in every round.
"""

from collections import defaultdict

import numpy as np

from exactmerge.arithmetic.types import Array, Factors, Float64Matrix, Head


@np.errstate(over="ignore")
def pulled_b(head: Head, rank: int, scale: float) -> Array:
    return (head.b[:, :rank].astype(np.float64) / scale).astype(np.float32)


class Pulls:
    """The starts of some sites, with their weights."""

    def __init__(self) -> None:
        self._weights: defaultdict[tuple[float, int], float] = defaultdict(float)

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

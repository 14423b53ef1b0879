"""A site's update, written so that what it shares with the head cancels before anything is multiplied.

For one component,   s B A - HB HA  =  (s B - HB) A  +  HB (A - HA).
The first term is as small as the site's change. The second sums over sites without a product for each.
"""

from dataclasses import dataclass

import numpy as np

from exactmerge.arithmetic.types import Factors, Float64Matrix, Head

# The head's rows have length 1. Past this distance the two terms above can be larger than the two that they replace.
NEAR = 0.5


@dataclass(frozen=True, slots=True)
class Differences:
    """The update is `left @ right + head.b[:, :start_rank] @ drift`."""

    left: Float64Matrix  # (out, rank)
    right: Float64Matrix  # (rank, in)
    drift: Float64Matrix  # (start_rank, in)


def differences(factors: Factors, head: Head) -> Differences:
    left = factors.b.astype(np.float64)
    left *= factors.scale
    right = factors.a.astype(np.float64)
    drift = -head.a[: factors.start_rank].astype(np.float64)
    shared = min(factors.rank, factors.start_rank)
    moved = right[:shared] + drift[:shared]
    near = np.einsum("ij,ij->i", moved, moved) < NEAR**2
    drift[:shared][near] = moved[near]
    left[:, :shared] -= head.b[:, :shared].astype(np.float64) * near
    return Differences(left, right, drift)

"""How far a site has moved one matrix, from the factors alone: the update itself is never formed."""

import math

import numpy as np

from exactmerge.arithmetic.differences import differences
from exactmerge.arithmetic.types import Factors, Head

# Of the terms' squares. Below it, so much cancels that float32 would leave the norm under four digits.
LEAST_LEFT = 0.01


def precise_norm(factors: Factors, head: Head) -> float:
    """Right however the components are mixed or scaled."""
    parts = differences(factors, head)
    left = np.hstack([parts.left, head.b[:, : factors.start_rank].astype(np.float64)])
    right = np.vstack([parts.right, parts.drift])
    return math.sqrt(max(float(np.vdot(left.T @ left, right @ right.T)), 0.0))


@np.errstate(all="ignore")  # Whatever float32 cannot hold is redone.
def update_norm(factors: Factors, head: Head) -> float:
    """The Frobenius norm of a site's update.

    With H the head,  s B A - HB HA = [s B - HB | -HB] [A ; HA - A],  whose norm follows from two small Gram matrices.
    """
    rank, start = factors.rank, factors.start_rank
    shared = min(rank, start)
    left = np.empty((rank + start, len(factors.b)), np.float32)
    right = np.empty((rank + start, factors.a.shape[1]), np.float32)
    left[:rank], left[rank:] = factors.b.T, head.b[:, :start].T
    left[:rank] *= factors.scale
    left[:shared] -= left[rank : rank + shared]
    right[:rank], right[rank:] = factors.a, head.a[:start]
    right[rank : rank + shared] -= right[:shared]
    terms = (left @ left.T).astype(np.float64) * (right @ right.T)
    signs = np.repeat([1.0, -1.0], [rank, start])
    square = float(signs @ terms @ signs)
    return math.sqrt(square) if LEAST_LEFT * terms.trace() < square < math.inf else precise_norm(factors, head)

"""How far a site has moved one matrix, from the factors alone: the update itself is never formed."""

import math

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.differences import differences
from exactmerge.arithmetic.panels import KINDS
from exactmerge.arithmetic.types import Factors, Head

# Of the terms' squares. Below it, so much cancels that float32 would leave the norm under four digits.
LEAST_LEFT = 0.01


def precise_norm(factors: Factors, head: Head) -> float:
    """Right however the components are mixed or scaled."""
    parts = differences(factors, head)
    left = np.hstack([parts.left, head.b[:, : factors.start_rank].astype(np.float64)])
    right = np.vstack([parts.right, parts.drift])
    return math.sqrt(max(float(np.vdot(left.T @ left, right @ right.T)), 0.0))


def update_norm(factors: Factors, head: Head) -> float:
    """The Frobenius norm of a site's update. Every upload pays for this, so it is first tried in float32.

    With H the head,  s B A - HB HA = [s B - HB | HB] [A ; A - HA],  whose norm follows from two small Gram matrices.
    """
    shapes = (len(factors.b), factors.a.shape[1], factors.rank, factors.start_rank, head.rank)
    arrays = (factors.b, factors.a, head.b, head.a)
    square, apart = _kernels.update_square(*arrays, KINDS[factors.a.dtype], *shapes, factors.scale)
    return math.sqrt(square) if LEAST_LEFT * apart < square < math.inf else precise_norm(factors, head)

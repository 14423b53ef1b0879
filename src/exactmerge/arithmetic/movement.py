"""How far a site has moved one matrix, from the factors alone: the update itself is never formed."""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.panels import KINDS
from exactmerge.arithmetic.sums.differences import differences
from exactmerge.arithmetic.types import LEAST_SQUARE, Factors, Head

# Of the terms' squares. Below it, so much cancels that float32 would leave the norm under four digits.
LEAST_LEFT = 0.01
MOST_UNSEEN = 1e-5  # of the squared norm
FIRST_ROWS = 4


class Movement(NamedTuple):
    """What settles the checks of nearly every record. The norms are squared, and NaN or infinite if a value is.

    With H the head,  s B A - HB HA = [s B - HB | HB] [A ; A - HA],  whose norm follows from two small Gram matrices.
    """

    b: float
    a: float
    first_rows: float  # of A - HA
    update: float  # in float32
    terms: float  # of that product, each by itself
    is_only_decayed: bool  # A and B are their starts, each times a number up to 1


def measure(records: Iterable[tuple[Factors, Head, float]]) -> list[Movement]:
    """Each record comes with its head, and with the tolerance of its rounding or 0."""
    jobs = []
    for factors, head, tolerance in records:
        shapes = (len(factors.b), factors.a.shape[1], factors.rank, factors.start_rank, head.rank)
        b, a = np.ascontiguousarray(factors.b), np.ascontiguousarray(factors.a)
        jobs.append((b, a, head.b, head.a, KINDS[factors.a.dtype], *shapes, FIRST_ROWS, factors.scale, tolerance))
    return [Movement(*squares) for squares in _kernels.measure(jobs)]


def movement_of(factors: Factors, head: Head) -> Movement:
    return measure([(factors, head, 0.0)])[0]


def precise_norm(factors: Factors, head: Head) -> float:
    """Right however the components are mixed or scaled."""
    parts = differences(factors, head)
    left = np.hstack([parts.left, head.b[:, : factors.start_rank].astype(np.float64)])
    right = np.vstack([parts.right, parts.drift])
    return math.sqrt(max(float(np.vdot(left.T @ left, right @ right.T)), 0.0))


def _unseen(factors: Factors, movement: Movement) -> float:
    """The most that `movement.update` can lack because squares were too small for float32."""
    b_lost, a_lost = len(factors.b) * LEAST_SQUARE, factors.a.shape[1] * LEAST_SQUARE
    b, a = factors.scale**2 * movement.b, movement.a + factors.start_rank
    unseen: float = 2 * (factors.rank + factors.start_rank) * (b * a_lost + b_lost * (a + a_lost))
    return unseen


def update_norm(factors: Factors, head: Head, movement: Movement | None = None) -> float:
    """The Frobenius norm of a site's update."""
    movement = movement or movement_of(factors, head)
    least = max(LEAST_LEFT * movement.terms, _unseen(factors, movement) / MOST_UNSEEN)
    return math.sqrt(movement.update) if least < movement.update < math.inf else precise_norm(factors, head)

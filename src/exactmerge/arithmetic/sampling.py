"""Whether every rank's start is within a unit, from a random sample. journal/sampled-starts.md has the proof.

The squares of the grid's error and of the surveyed units are known in full. What is left of an entry's part in the
promise is its *term*: what the last rounding adds to its squared error, and what the survey overrated its squared unit.
One pass gives each entry a bound that its term keeps at every rank, whatever the dither. Entries are drawn in
proportion to their bounds, so a term over its bound lies between -1 and 1, and no outlier can hide.
"""

import math
import secrets
from typing import Any

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import Grid, Survey
from exactmerge.arithmetic.panels import KINDS, LEAST_FACTOR
from exactmerge.arithmetic.strips import Residual, strips
from exactmerge.arithmetic.types import Array, Head

STAKES = np.array([0.01, 0.03, 0.06, 0.12, 0.2, 0.3, 0.45, 0.6, 0.75, 0.9])[:, None]
EVIDENCE = math.log(2.0**128 * len(STAKES))  # A false claim gets so much with a chance of 2^-128.
FIRST_DRAW, LARGEST_DRAW = 1024, 1 << 16
ENTRIES_A_DRAW = 8  # A sample this thick takes about a third as long as the full check.
LARGEST_REACH = 2.0**126  # of a tail, which is summed in float32
WRAPPED_STEPS = 2.0**26  # A count that has overflowed is further off than this. Any other is within a step.


class Sample:
    def __init__(
        self, base: Array, residual: Residual, head: Head, grid: Grid, dtype: np.dtype[Any], matrix: int
    ) -> None:
        info = finfo(dtype)  # type: ignore[no-untyped-call]
        self._base, self._residual, self._grid, self._matrix = np.ascontiguousarray(base), residual, grid, matrix
        self._units, self._kind = (float(info.eps), float(info.smallest_normal)), KINDS[dtype]
        self._head = np.ascontiguousarray(head.b), np.ascontiguousarray(head.a.view(np.uint16).T)
        self._reach = _reach(head)

    @property
    def has_bounds(self) -> bool:
        return math.prod(float(line.max()) for line in self._reach) < LARGEST_REACH

    def bounds_of_lots(self, rows: slice) -> Array:
        """Their sum over each lot, which is a short run of entries in one row."""
        sums = np.empty((rows.stop - rows.start) * math.ceil(self._base.shape[1] / _kernels.LOT))
        _kernels.bound_lots(self._grid.for_kernels(rows), self._bounding(rows), sums)
        return sums

    def pick(self, edges: Array, points: Array) -> tuple[Array, Array]:
        """The entries at these points, and their bounds, when all bounds lie end to end. Lots begin at the edges."""
        places = np.searchsorted(edges[1:-1], points, "right")
        sizes = points - edges[places]
        _kernels.pick(self._grid.for_kernels(), self._bounding(slice(None)), places, sizes)
        return places, sizes

    def terms(self, positions: Array, bounds: Array, surveyed_head: bool, shares: Array) -> Array:
        """For each rank, the sum of these entries' terms over their bounds, and the sum of the squares of that."""
        sums, entries = np.zeros((2, len(shares))), (positions, self._residual.take(positions), bounds)
        weights, starts = (self._base, KINDS[self._base.dtype], *self._head), (self._kind, *self._units, self._matrix)
        _kernels.sample(self._grid.for_kernels(), weights, starts, entries, surveyed_head, shares, sums)
        return sums

    def _bounding(self, rows: slice) -> "_kernels.Bounding":
        return self._base[rows], KINDS[self._base.dtype], self._reach[0][rows], self._reach[1], *self._units


def _reach(head: Head) -> tuple[Array, Array]:
    """A row's times a column's is no less than the sizes of that entry's components together, by Cauchy and Schwarz."""
    b, a = (np.square(factor.astype(np.float32), dtype=np.float64) for factor in (head.b, head.a))
    if any(((factor < LEAST_FACTOR**2) & (factor > 0)).any() for factor in (b, a)):
        return np.full(len(b), np.inf), np.ones(a.shape[1])  # A site passes over those, which no bound here allows for.
    balance = np.sqrt((a.sum(axis=1) + LEAST_FACTOR**2) / (b.sum(axis=0) + LEAST_FACTOR**2))
    return np.sqrt(b @ balance), np.sqrt((1 / balance) @ a)


def by_sample(
    base: Array,
    residual: Residual,
    head: Head,
    placed: tuple[Grid, float],
    surveyed: Survey,
    allowances: Array,
    dtype: np.dtype[Any],
    matrix: int,
    spread: Spread = map,
) -> bool | None:
    """Whether each rank's error and its allowance are within a unit together. None if a sample cannot tell.

    The draws are secret and new in every call. The answer is still that of the full check, so the bytes are too.
    """
    (grid, error), most = placed, base.size // ENTRIES_A_DRAW
    finest = math.prod(float(line.min()) for line in grid.steps.by_line())
    shares = 1 - allowances / math.sqrt(surveyed.squares)
    if most < FIRST_DRAW or dtype.itemsize > 4 or not (error < (WRAPPED_STEPS * finest) ** 2 and shares.min() > 0):
        return None
    sample = Sample(base, residual, head, grid, dtype, matrix)
    if not sample.has_bounds:
        return None
    edges = np.concatenate([[0.0], *spread(sample.bounds_of_lots, strips(base.shape))]).cumsum()
    if not math.isfinite(edges[-1]):
        return None
    room = (shares**2 * surveyed.squares - error) / edges[-1]  # The promise holds while the mean draw is within this.
    drawn, totals = 0, np.zeros((2, len(shares)))
    while (count := min(max(drawn // 2, FIRST_DRAW), LARGEST_DRAW, most - drawn)) > 0:
        totals += sample.terms(*sample.pick(edges, _uniform(count) * edges[-1]), surveyed.has_head, shares)
        drawn += count
        if is_mean_below(room, drawn, totals[0], totals[1]).all():
            return True
        if is_mean_below(-room, drawn, -totals[0], totals[1]).any():
            return False
    return None


def _uniform(count: int) -> Array:
    """In order, so that memory is read in order."""
    return np.sort((np.frombuffer(secrets.token_bytes(8 * count), np.uint64) >> 11) * 2.0**-53)


def is_mean_below(limits: Array, count: int, sums: Array, squares: Array) -> Array:
    """Whether so many independent draws of at most 1, with these sums, prove their mean to be under the limit.

    Were it not, the product of `1 + stake * (limit - draw)` would be a fair or losing bet. By Ville's inequality, such
    a bet ever multiplies by x with a chance of at most 1 / x, however often it is looked at.
    """
    limits = limits - 1e-6  # for the rounding of all the sums in float64
    largest_loss = np.maximum(1 - limits, 1)
    gains = (count * limits - sums) / largest_loss
    squared_gains = (count * limits**2 - 2 * limits * sums + squares) / largest_loss**2
    # For a gain of -1 or more, log(1 + stake * gain) is at least this.
    evidence = STAKES * gains + (STAKES + np.log1p(-STAKES)) * squared_gains
    proven: Array = evidence.max(axis=0) >= EVIDENCE
    return proven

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
from exactmerge.arithmetic.blocks import Spread, row_blocks
from exactmerge.arithmetic.grid import WIDEST_MARGIN, Grid, Survey
from exactmerge.arithmetic.panels import KINDS, LEAST_FACTOR
from exactmerge.arithmetic.strips import Residual
from exactmerge.arithmetic.types import Array, Head

STAKES = np.array([0.01, 0.03, 0.06, 0.12, 0.2, 0.3, 0.45, 0.6, 0.75, 0.9])[:, None]
EVIDENCE = math.log(2.0**128 * len(STAKES))  # A false claim gets so much with a chance of 2^-128.
FIRST_DRAW, LARGEST_DRAW = 1024, 1 << 16
FEWEST_DRAWS = 4096  # that are likely to settle anything
ENTRIES_A_DRAW = 5  # A sample this thick takes over half as long as the full check.
LARGEST_SIZE = 2.0**126  # that float32 holds with room to spare
LEAST_POWER = 2.0**-20  # in steps. It keeps a bound within float32's normal numbers.


class Sample:
    def __init__(
        self, base: Array, residual: Residual, head: Head, grid: Grid, dtype: np.dtype[Any], matrix: int
    ) -> None:
        info = finfo(dtype)  # type: ignore[no-untyped-call]
        self._base, self._residual, self._grid, self._matrix = np.ascontiguousarray(base), residual, grid, matrix
        self._units, self._kind = (float(info.eps), float(info.smallest_normal)), KINDS[dtype]
        self._head = np.ascontiguousarray(head.b), np.ascontiguousarray(head.a.view(np.uint16).T)
        # The bounds are made in float32, so their sizes are in steps, which lie near the middle of its range.
        self._scale, reach, steps = 2.0 ** -math.frexp(grid.steps.size)[1], _reach(head), grid.steps.by_line()
        self.has_bounds = max(reach[0].max(), self._scale, 1 / self._scale) < LARGEST_SIZE
        with np.errstate(over="ignore"):  # which makes the bounds infinite
            self._by_row = (np.column_stack([steps[0], reach[0]]) * self._scale).astype(np.float32)
        self._by_column = np.array([steps[1], reach[1]], np.float32)

    def bounds_of_lots(self, rows: slice) -> Array:
        """Their sum over each lot, which is a short run of entries in one row."""
        sums = np.empty((rows.stop - rows.start) * math.ceil(self._base.shape[1] / _kernels.LOT))
        _kernels.bound_lots(self._bounding(rows), sums)
        return sums / self._scale**2

    def pick(self, edges: Array, points: Array) -> tuple[Array, Array]:
        """The entries at these points, and their bounds, when all bounds lie end to end. Lots begin at the edges."""
        places = np.searchsorted(edges[1:-1], points, "right")
        sizes = (points - edges[places]) * self._scale**2
        _kernels.pick(self._bounding(slice(None)), places, sizes)
        return places, sizes / self._scale**2

    def terms(self, positions: Array, bounds: Array, surveyed_head: bool, shares: Array) -> Array:
        """For each rank, the sum of these entries' terms over their bounds, and the sum of the squares of that."""
        sums, entries = np.zeros((2, len(shares))), (positions, self._residual.take(positions), bounds)
        weights, starts = (self._base, KINDS[self._base.dtype], *self._head), (self._kind, *self._units, self._matrix)
        _kernels.sample(self._grid.for_kernels(), weights, starts, entries, surveyed_head, shares, sums)
        return sums

    def _bounding(self, rows: slice) -> "_kernels.Bounding":
        weights, (unit, least) = (self._grid.cells[rows], self._base[rows], KINDS[self._base.dtype]), self._units
        most_missed = WIDEST_MARGIN + (0.5 if self._grid.centred else 1.0)
        sizes = self._scale, unit, max(least * self._scale, LEAST_POWER), most_missed
        return *weights, self._by_row[rows], self._by_column, *sizes


def _reach(head: Head) -> tuple[Array, Array]:
    """A row's times a column's is no less than the sizes of that entry's components together, by Cauchy and Schwarz."""
    b, a = (np.square(factor.astype(np.float32), dtype=np.float64) for factor in (head.b, head.a))
    if any(((factor < LEAST_FACTOR**2) & (factor > 0)).any() for factor in (b, a)):
        return np.full(len(b), np.inf), np.ones(a.shape[1])  # A site passes over those, which no bound here allows for.
    balance = np.sqrt((a.sum(axis=1) + LEAST_FACTOR**2) / (b.sum(axis=0) + LEAST_FACTOR**2))
    by_row, by_column = np.sqrt(b @ balance), np.sqrt((1 / balance) @ a)
    largest = by_column.max() or 1.0
    return by_row * largest, np.maximum(by_column / largest, LEAST_FACTOR)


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
    shares = 1 - allowances / math.sqrt(surveyed.squares)
    if most < FEWEST_DRAWS or dtype.itemsize > 4 or not (math.isfinite(error) and shares.min() > 0):
        return None
    sample = Sample(base, residual, head, grid, dtype, matrix)
    if not sample.has_bounds:
        return None
    edges = np.concatenate([[0.0], *spread(sample.bounds_of_lots, row_blocks(base.shape, 1 << 22))]).cumsum()
    if not math.isfinite(edges[-1]):
        return None
    room = (shares**2 * surveyed.squares - error) / edges[-1]  # The promise holds while the mean draw is within this.
    drawn, totals = 0, np.zeros((2, len(shares)))
    while (count := min(max(drawn // 5, FIRST_DRAW), LARGEST_DRAW, most - drawn)) > 0:
        points = np.sort(uniform(count)) * edges[-1]  # in order, so that memory is read in order
        totals += sample.terms(*sample.pick(edges, points), surveyed.has_head, shares)
        drawn += count
        if is_mean_below(room, drawn, totals[0], totals[1]).all():
            return True
        if is_mean_below(-room, drawn, -totals[0], totals[1]).any():
            return False
    return None


def uniform(count: int) -> Array:
    """Secret draws from 0 up to 1."""
    return (np.frombuffer(secrets.token_bytes(8 * count), np.uint64) >> 11) * 2.0**-53


def is_mean_below(limits: Array, count: int, sums: Array, squares: Array) -> Array:
    """Whether so many independent draws of at most 1, with these sums, prove their mean to be under the limit.

    Were it not, the product of `1 + stake * (limit - draw)` would be a fair or losing bet. By Ville's inequality, such
    a bet ever multiplies by x with a chance of at most 1 / x, however often it is looked at.
    """
    limits = limits - 1e-5  # A lot's sum in float32 makes the chances of its entries a little uneven.
    largest_loss = np.maximum(1 - limits, 1)
    gains = (count * limits - sums) / largest_loss
    squared_gains = (count * limits**2 - 2 * limits * sums + squares) / largest_loss**2
    # For a gain of -1 or more, log(1 + stake * gain) is at least this.
    evidence = STAKES * gains + (STAKES + np.log1p(-STAKES)) * squared_gains
    proven: Array = evidence.max(axis=0) >= EVIDENCE
    return proven

"""What a round adds to the residual: the old head, plus the mean update, less the new head. journal/sums-by-tiles.md.

Each of the three is far larger than their sum. So the old head's rows, and those of any sites that are still stacked,
are split into a part in the new head's rows and a small remainder. The first parts then cancel in the thin factors, in
float64, and what is left to multiply is small enough for float32.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic._kernels import PANEL_COLUMNS, PANEL_ROWS, PROBES
from exactmerge.arithmetic.blocks import Once, Spread, row_blocks
from exactmerge.arithmetic.factored import Factored
from exactmerge.arithmetic.head import residual_step
from exactmerge.arithmetic.panels import Panels, aligned, in_panels, padded
from exactmerge.arithmetic.types import Array, Float64Matrix, Head

# The promise is 1e-6. The margin covers the scatter of an estimate from a few probes.
TRUSTED_ERROR = 3e-7
# The probes can all but miss an error of low rank. It comes of terms that cancel, so their size is checked as well,
# in root sum of squares against the sum's norm.
MOST_CANCELLING = 3.0
SPLITTING_COST = 8  # Float32 pays from this many weights for each of the head's values.


def is_worth_splitting(head: Head) -> bool:
    return len(head.b) * len(head.a.T) >= SPLITTING_COST * (head.b.size + head.a.size)


class _Split(NamedTuple):
    """The right factor of the move: each row's remainder, and then the new head's rows."""

    shares: Float64Matrix  # (components, head's rank): what each row has of the new head's
    panels: Array  # float32
    squares: Array  # of each row
    projections: Float64Matrix  # of each row on the probes


class Turn:
    """From a matrix's target, as far as that is in factors, to one next head. Its tiles share the right factors."""

    def __init__(self, target: Factored, following: Head, probes: Float64Matrix) -> None:
        self.target, self.following = target, following
        self.whole = target.plus([(-following.b, following.a)])
        self._probes, self.probes = probes, in_panels(probes.T, PANEL_COLUMNS, np.float64)
        self._split, self._wide = Once[_Split](), Once[Array]()

    def split(self, spread: Spread) -> _Split:
        return self._split.get(lambda: self._make_split(spread))

    def _make_split(self, spread: Spread) -> _Split:
        target, a, blocks = self.target, self.following.a.astype(np.float64), self.target.column_blocks()
        # Any shares would be exact. These leave the least.
        narrow = a.astype(np.float32)
        dots = spread(lambda pair: pair[1].astype(np.float32, copy=False) @ narrow.T, target.pairs)
        shares = np.vstack([np.empty((0, len(a))), *dots]) @ np.linalg.pinv(a @ a.T, hermitian=True)
        count = padded(target.shape[1], PANEL_COLUMNS) // PANEL_COLUMNS
        panels = aligned((count, target.depth + len(a), PANEL_COLUMNS), np.float32)

        @np.errstate(all="ignore")
        def fill(block: slice) -> Float64Matrix:
            right = self.whole.right(block)
            right[: target.depth] -= shares @ a[:, block]
            own = in_panels(right.T, PANEL_COLUMNS)
            panels[block.start // PANEL_COLUMNS :][: len(own)] = own
            return np.column_stack([np.einsum("ij,ij->i", right, right), right @ self._probes[:, block].T])

        sums = np.sum(list(spread(fill, blocks)), axis=0)
        return _Split(shares, panels, sums[:, 0].copy(), sums[:, 1:].copy())

    def wide_panels(self, rows: slice) -> Panels:
        """The move's own factors, in float64."""
        columns = self.target.shape[1]
        right = self._wide.get(lambda: in_panels(self.whole.right(slice(0, columns)).T, PANEL_COLUMNS, np.float64))
        left = self.whole.left(rows)
        return Panels(in_panels(left, PANEL_ROWS, np.float64), right, len(left), columns, self.whole.depth)


class Checked(NamedTuple):
    """A tile's mean update, as far as it was known before its move."""

    rows: range
    factors: Factored  # of the whole matrix. They are part of its turn's target.
    dense: Float64Matrix | None  # the rest
    norm: float
    missed: float  # the norm of its error
    terms: float  # the root sum of squares of what was rounded to float32
    in_float64: bool


class _Narrow(NamedTuple):
    """A move's factors in float32, and what they should give."""

    left: Array  # over `unit`
    right: Array  # in panels
    unit: float
    images: Float64Matrix  # of the probes, likewise
    allowed: Array  # each row's squared error, likewise


class Move:
    def __init__(self, mean: Checked, turn: Turn | None, release_mean: Callable[[], None], spread: Spread) -> None:
        """Without a `turn`, nothing moves."""
        self.is_zero, self._mean, self._turn, self._release_mean = turn is None, mean, turn, release_mean
        self.step = residual_step(mean.norm, len(mean.rows) * turn.target.shape[1]) if turn else 0.0
        self._narrow = turn and self._in_float32(turn, spread)
        self.misses: list[float] = []  # squared, of the strips so far

    def release(self) -> None:
        """Frees the sum and the factors. Of the move and its mean, only the figures are left."""
        del self._mean, self._turn, self._narrow
        self._release_mean()

    @np.errstate(all="ignore")
    def _in_float32(self, turn: Turn, spread: Spread) -> _Narrow | None:
        mean = self._mean
        if mean.in_float64 or not self.step or not is_worth_splitting(turn.following):
            return None
        split, unit = turn.split(spread), 2.0 ** math.frexp(mean.norm)[1]
        left = np.empty((len(mean.rows), len(split.squares)), np.float32)
        images, squares = np.empty((len(left), PROBES)), np.empty(len(left))

        @np.errstate(all="ignore")
        def fill(block: slice) -> None:
            own = slice(mean.rows.start + block.start, mean.rows.start + block.stop)
            wide, depth = turn.whole.left(own), turn.target.depth
            wide[:, depth:] += wide[:, :depth] @ split.shares
            wide /= unit
            left[block], images[block] = wide, wide @ split.projections
            squares[block] = np.square(wide, out=wide) @ split.squares

        list(spread(fill, row_blocks(left.shape, 1 << 17)))
        spare = (TRUSTED_ERROR * mean.norm / unit) ** 2 - (mean.missed / unit) ** 2
        terms = math.hypot(unit * math.sqrt(squares.sum()), mean.terms)
        if not (terms <= MOST_CANCELLING * mean.norm and np.isfinite(left).all()):
            return None
        return _Narrow(left, split.panels, unit, images, squares * (spare / (squares.sum() or 1.0)))

    def apply(self, rows: slice, residual: Float64Matrix | None, out: Float64Matrix) -> None:
        """Set `out` to these rows of the tile's next residual. It may be `residual`, which has the same rows."""
        rows = slice(*rows.indices(len(self._mean.rows))[:2])
        update = None if self._mean.dense is None else self._mean.dense[rows]
        residual = None if residual is None else np.ascontiguousarray(residual)
        if self._turn and self._narrow:
            if self._try_in_float32(self._turn, self._narrow, rows, update, residual, out):
                return
        elif update is not None and residual is not None:
            np.add(update, residual, out=out)
        else:
            out[:] = update if update is not None else residual if residual is not None else 0.0
        if self._turn:
            first = self._mean.rows.start
            panels = self._turn.wide_panels(slice(first + rows.start, first + rows.stop))
            _kernels.add_product(panels, out, 1.0, None, self.step)

    def _try_in_float32(
        self,
        turn: Turn,
        narrow: _Narrow,
        rows: slice,
        update: Float64Matrix | None,
        residual: Float64Matrix | None,
        out: Float64Matrix,
    ) -> bool:
        """If the probes find too large an error, the product is taken out again."""
        left = narrow.left[rows]
        panels = Panels(in_panels(left, PANEL_ROWS), narrow.right, len(left), turn.target.shape[1], left.shape[1])
        misses = -narrow.images[rows]
        _kernels.add_probed(panels, narrow.unit, update, residual, out, self.step, turn.probes, misses)
        if (square := float(np.vdot(misses, misses)) / PROBES) <= narrow.allowed[rows].sum():
            self.misses.append(square * narrow.unit**2)
            return True
        _kernels.add_probed(panels, -narrow.unit, None, out, out, 0.0, turn.probes, misses)
        return False

    def whole(self, residual: Float64Matrix | None, spread: Spread = map) -> Float64Matrix | None:
        """The tile's next residual. It takes over the memory of a dense sum, which no other move can then use."""
        if not self._turn:
            return residual
        shape = len(self._mean.rows), self._turn.target.shape[1]
        out = aligned(shape, np.float64) if self._mean.dense is None else self._mean.dense
        blocks = row_blocks(shape, unit=64)
        list(spread(lambda rows: self.apply(rows, None if residual is None else residual[rows], out[rows]), blocks))
        return out

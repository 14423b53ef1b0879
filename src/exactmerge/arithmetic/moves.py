"""What a round adds to the residual: the old head, plus the mean update, less the new head. journal/sums-by-tiles.md.

Each of the three is far larger than their sum, so they are multiplied in float64.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic._kernels import PANEL_COLUMNS, PANEL_ROWS
from exactmerge.arithmetic.blocks import Once, Spread, row_blocks
from exactmerge.arithmetic.head import residual_step
from exactmerge.arithmetic.panels import Panels, aligned, in_panels, padded
from exactmerge.arithmetic.sums.factored import Factored
from exactmerge.arithmetic.sums.grams import Thin
from exactmerge.arithmetic.types import Array, Float64Matrix, Head


class Panelled:
    """Factors as the native product takes them. A matrix's tiles share the right one."""

    def __init__(self, factors: Factored) -> None:
        self._factors, self._right = factors, Once[Array]()

    def of_rows(self, rows: slice) -> Panels:
        factors, left = self._factors, in_panels(self._factors.left(rows), PANEL_ROWS, np.float64)
        return Panels(left, self._right.get(self._make_right), rows.stop - rows.start, factors.shape[1], factors.depth)

    def _make_right(self) -> Array:
        factors = self._factors
        count = padded(factors.shape[1], PANEL_COLUMNS) // PANEL_COLUMNS
        panels = aligned((count, factors.depth, PANEL_COLUMNS), np.float64)
        for block in factors.column_blocks():
            own = in_panels(factors.right(block).T, PANEL_COLUMNS, np.float64)
            panels[block.start // PANEL_COLUMNS :][: len(own)] = own
        return panels


class Turn(Panelled):
    """From a matrix's target, as far as that is in factors, to one next head."""

    def __init__(self, target: Thin, following: Head) -> None:
        b, a = following.b.astype(np.float64), following.a.astype(np.float32)  # Bfloat16 is slow to transpose.
        self.following, self.thin = following, target.plus([(np.negative(b, out=b), a)])
        super().__init__(self.thin.factored())


class Measured(NamedTuple):
    """A tile's mean update."""

    rows: range
    factors: Factored  # of the whole matrix. They are part of its turn's target.
    dense: Float64Matrix | None  # the rest
    norm: float
    missed: float  # the norm of its error, by the probes

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.rows), self.factors.shape[1]

    @property
    def step(self) -> float:
        return residual_step(self.norm, self.shape[0] * self.shape[1])


class Move:
    def __init__(self, mean: Measured, turn: Turn, is_zero: bool, release_mean: Callable[[], None]) -> None:
        self.is_zero, self._mean, self._turn, self._release_mean = is_zero, mean, turn, release_mean
        self.step = mean.step

    def terms(self) -> tuple[Thin, Float64Matrix | None, float]:
        """It is a thin product, which ends in the negated next head, plus perhaps a dense matrix with this norm."""
        mean = self._mean
        return self._turn.thin.of_rows(mean.rows), mean.dense, 0.0 if mean.dense is None else mean.norm

    def rough_squares(self, rows: int) -> float:
        """Its squared norm, by about so many of its rows."""
        thin, dense, _ = self.terms()
        some = slice(None, None, max(len(self._mean.rows) // rows, 1))
        values = thin.right.mixed(np.hstack([part[some] for part in thin.left.parts]))
        values += 0.0 if dense is None else dense[some]
        return float(np.vdot(values, values)) * len(self._mean.rows) / len(values)

    def release(self) -> None:
        """Frees the sum and the factors. Of the move and its mean, only the figures are left."""
        del self._mean, self._turn
        self._release_mean()

    def apply(self, rows: slice, residual: Float64Matrix | None, out: Float64Matrix) -> None:
        """Set `out` to these rows of the tile's next residual. It may be `residual`, which has the same rows."""
        rows = slice(*rows.indices(len(self._mean.rows))[:2])
        update = None if self._mean.dense is None else self._mean.dense[rows]
        if update is not None and residual is not None:
            np.add(update, residual, out=out)
        else:
            out[:] = update if update is not None else residual if residual is not None else 0.0
        if not self.is_zero:
            first = self._mean.rows.start
            panels = self._turn.of_rows(slice(first + rows.start, first + rows.stop))
            _kernels.add_product(panels, out, 1.0, None, self.step)

    def whole(self, residual: Float64Matrix | None, spread: Spread = map) -> Float64Matrix | None:
        """The tile's next residual. It takes over the memory of a dense sum, which no other move can then use."""
        if self.is_zero:
            return residual
        shape = self._mean.shape
        out = aligned(shape, np.float64) if self._mean.dense is None else self._mean.dense
        blocks = row_blocks(shape, unit=64)
        list(spread(lambda rows: self.apply(rows, None if residual is None else residual[rows], out[rows]), blocks))
        return out

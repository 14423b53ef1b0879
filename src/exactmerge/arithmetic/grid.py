"""The residual as sites get it: a whole number of steps for each entry, rounded with a fixed dither.

    count = floor(residual / step + u)        u is fixed for each entry, between 0 and 1

`count * step` is unbiased, and is zero where the residual is. Once the residual has spread over a good part of a step,
`(count - u + 1/2) * step` has half the squared error, and is as unbiased. The grid says which reading is the nearer.

On a large tile a count stays until the residual is a *margin* past its edge, so that fewer go back and forth. The
counts are then those of a residual that trails the exact one by at most the margin. See journal/renewing-the-grid.md.
"""

import math
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.panels import KINDS, head_panels
from exactmerge.arithmetic.strips import Residual, strips
from exactmerge.arithmetic.types import Array, Float64Matrix, Head

CELLS: tuple[np.dtype[Any], ...] = tuple(map(np.dtype, (np.int8, np.int16, np.int32)))
HISTORY_BITS = 4  # of a cell, below its count
FRESH = 7  # the bits of a cell that age
SCALES = (-16, 12)  # in quarter octaves
SHORTEST_LINE = 32  # The size of a shorter row or column is mostly chance.

# A start may be off by one unit in the last place, in norm. Its last rounding takes a sixth of the square of that,
# and the grid may take this much, less what a matrix with few entries must allow for chance.
LIMIT, LEAST_LIMIT, CHANCE = 0.80, 1 / 64, 4.5
# Of the limit, for the steps. The rest lets a grid last while the weights drift, and is room for a margin and a lag.
AIM, AIM_FOR_LAG = 0.92, 0.72
WITH_MARGIN = 0.85  # of the limit, which the steps and the margin may take together
WIDEST_MARGIN = 1 / 8  # of a step
MARGIN_IN_MOVES = 4.0  # It is at most so many times the round's move in RMS, so that a slow drift gets through.
LEAST_DEFERRED = 1 << 20  # weights. For fewer, the check takes about as long as the dense work that it puts off.
# In units of a typical weight. Promise 6 would let one huge weight make the grid coarse for all the others.
COARSEST = 5.0
SLIGHT_HEAD = 1 / 16  # of the median weight, in RMS. Such a head hardly changes the units, and its product is dear.
NO_GRID = (None, None, None, False)  # for the kernels

_QUARTERS = np.array([1.0, 1.189207115002721, 1.4142135623730951, 1.681792830507429])  # No libm, whose bits vary.
_POWERS = np.ldexp(np.tile(_QUARTERS, 64), np.arange(256).astype(np.int8) >> 2)  # by scale; negative ones from the end


@dataclass(frozen=True, slots=True)
class Steps:
    """An entry's step is `size * 2 ** ((its row's scale + its column's scale) / 4)`."""

    size: float
    row_scales: Array  # int8
    column_scales: Array

    def by_line(self) -> tuple[Array, Array]:
        return (_POWERS * self.size).take(self.row_scales), _POWERS.take(self.column_scales)

    def squares(self) -> float:
        """Of all entries' steps together."""
        return math.prod(float(line @ line) for line in self.by_line())

    def equals(self, other: "Steps") -> bool:
        return all(map(np.array_equal, self.by_line(), other.by_line()))


@dataclass(frozen=True, slots=True)
class Grid:
    steps: Steps
    cells: Array  # (out, in), in one of CELLS: each count times 16, plus its history. See cells.h.
    centred: bool  # whether the dither is subtracted again

    def for_kernels(self, rows: slice = slice(None)) -> tuple[Array, Array, Array, bool]:
        by_row, by_column = self.steps.by_line()
        return self.cells[rows], by_row[rows], by_column, self.centred

    def without_history(self) -> "Grid":
        """The same weights. Only a patch needs the history."""
        return replace(self, cells=self.cells & -(1 << HISTORY_BITS))


class Shared(NamedTuple):
    """A matrix of a version without its head: dense weights, nearly always the original ones, and a grid."""

    base: Array
    grid: Grid | None = None


class Survey(NamedTuple):
    squares: float  # of the merged weights' units
    chance: float  # the share of that by which a start's squared error may scatter
    limit: float  # of the grid's squared error
    steps: Steps  # that suit the weights as they are now
    has_head: bool  # whether all this is of the weights with their head


def typical_step(weights_norm: float, entries: int, dtype: np.dtype[Any]) -> float:
    """About the step that `survey` chooses for normal weights with this norm."""
    return 2.2 * float(finfo(dtype).eps) * weights_norm / math.sqrt(entries)  # type: ignore[no-untyped-call]


def is_worth_deferring(rows: int, columns: int, dtype: np.dtype[Any]) -> bool:
    """In a wider dtype, a unit is so small that no spill could be near enough to the move."""
    return rows * columns >= LEAST_DEFERRED and dtype.itemsize == 2


def survey(
    original: Array, residual: Residual, head: Head, dtype: np.dtype[Any], allowance: float = 0.0, spread: Spread = map
) -> Survey:
    """The steps leave room for an `allowance`, which is added to the norm of a start's error."""
    if dtype.itemsize == 2 and not felt_part(head, original).rank:
        head = Head(head.b[:, :0], head.a[:0])
    info = finfo(dtype)  # type: ignore[no-untyped-call]
    unit, least, panels = float(info.eps), float(info.smallest_normal), head_panels(head, 0, np.float32)
    by_row = np.zeros(len(original), np.float32)

    def of_strip(rows: slice) -> tuple[float, float, Array]:
        by_column = np.zeros(original.shape[1], np.float32)
        weights = np.ascontiguousarray(original[rows]), KINDS[original.dtype], np.ascontiguousarray(residual[rows])
        return *_kernels.survey(panels.of_rows(rows), *weights, least, by_row[rows], by_column), by_column

    totals: list[Any] = [sum(parts) for parts in zip(*spread(of_strip, strips(original.shape)), strict=True)]
    squares, fourths, by_column = totals
    chance = CHANCE * math.sqrt(fourths) / squares
    reserved = 1 - max(1 - allowance / (unit * math.sqrt(squares)), 0) ** 2
    allowed = unit**2 * squares * max(LIMIT - reserved - chance, LEAST_LIMIT)
    # A line's size is the square of its mean root, which neither a few huge weights nor many zeros move far.
    typical = max((float(np.median(by_row)) / len(by_column)) ** 2, least)
    aim = min(AIM - chance, AIM_FOR_LAG if is_worth_deferring(len(by_row), len(by_column), dtype) else 1)
    steps = _steps(by_row, by_column, allowed * max(aim, 1 / 2), COARSEST * unit * typical)
    return Survey(unit**2 * squares, chance, allowed, steps, head.rank > 0)


def felt_part(head: Head, original: Array) -> Head:
    """The first components, without those that are too slight together to change the weights' units much."""
    b, a = head.b.astype(np.float32), head.a.astype(np.float32)
    squares = np.einsum("ik,ik->k", b, b, dtype=np.float64) * np.einsum("kj,kj->k", a, a, dtype=np.float64)
    some = original[:: math.ceil(len(original) / 64), :: math.ceil(original.shape[1] / 64)].astype(np.float64)
    slight = squares[::-1].cumsum() <= original.size * (SLIGHT_HEAD * np.median(np.abs(some))) ** 2
    count = head.rank - np.count_nonzero(slight)
    return Head(head.b[:, :count], head.a[:count])


def _steps(by_row: Array, by_column: Array, squared_error: float, coarsest: float) -> Steps:
    shape = Steps(1.0, _scales(by_row, len(by_column)), _scales(by_column, len(by_row)))
    return replace(shape, size=min(math.sqrt(12 * squared_error / shape.squares()), coarsest))


def _scales(roots: Array, length: int) -> Array:
    if length < SHORTEST_LINE:
        return np.zeros(len(roots), np.int8)
    scales: Array = np.rint(8 * np.log2(roots / np.median(roots))).clip(*SCALES)
    return scales.astype(np.int8)


def margin_for(steps: Steps, surveyed: Survey, move_squares: float) -> float:
    """In steps. It adds at most its square to a grid's squared error, so it can take what these steps leave."""
    room = WITH_MARGIN * surveyed.limit - steps.squares() / 12
    squares = min(room, MARGIN_IN_MOVES**2 * move_squares) / steps.squares()
    # Whole shares, since the last bits of the move's norm vary by machine.
    return math.floor(256 * math.sqrt(min(squares, WIDEST_MARGIN**2))) / 256 if squares > 0 else 0.0


class Placing:
    """Puts a residual on steps. As a `Residual` it places each strip that is read, so a survey can share its pass."""

    def __init__(self, residual: Residual, steps: Steps, old: Array | None, matrix: int, margin: float = 0.0) -> None:
        self.shape, self.take = residual.shape, residual.take
        self._residual, self._steps, self._lines = residual, steps, steps.by_line()
        self._old, self._matrix, self._margin = old, matrix, margin
        self._cells = np.empty(self.shape, CELLS[0] if old is None else old.dtype)
        self._found: dict[int, tuple[int, int, float, float]] = {}  # by the strip's first row

    def __getitem__(self, rows: slice, /) -> Float64Matrix:
        values, (by_row, by_column) = np.ascontiguousarray(self._residual[rows]), self._lines
        grid, old = (self._cells[rows], by_row[rows], by_column, False), None if self._old is None else self._old[rows]
        if rows.start not in self._found:
            first = rows.start * len(by_column)
            self._found[rows.start] = _kernels.place(grid, values, old, self._margin, self._matrix, first)
        return values

    def finish(self, spread: Spread = map) -> tuple[Grid, float]:
        """The grid and its squared error. If no count has moved, the cells are the old array itself."""
        left = [rows for rows in strips(self.shape) if rows.start not in self._found]
        list(spread(lambda rows: len(self[rows]), left))
        found = np.array([self._found[first] for first in sorted(self._found)])
        (moves, _, plain, centred), extent = found.sum(axis=0).tolist(), found[:, 1].max()
        if extent <= np.iinfo(self._cells.dtype).max or plain == math.inf:
            cells = self._cells if moves or self._old is None else self._old
            return Grid(self._steps, cells, centred < plain), min(plain, centred)
        del self._cells
        self._cells = np.empty(self.shape, next(wider for wider in CELLS if extent <= np.iinfo(wider).max))
        self._found.clear()
        return self.finish(spread)


def place(residual: Residual, steps: Steps, old: Array | None, matrix: int, spread: Spread = map) -> tuple[Grid, float]:
    """The error is infinite if a cell cannot hold its count."""
    return Placing(residual, steps, old, matrix).finish(spread)

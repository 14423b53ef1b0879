"""Chooses what sites get, so that the starts of every rank keep promise 6. journal/grid.md has the reasons.

A site of rank k rounds the merged weights less the head's first k components. The promise counts that rounding in units
of the merged weights, which are smaller wherever the head cancels the rest.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic.blocks import Spread, row_blocks
from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.grid import (
    SCALES,
    Grid,
    Placing,
    Shared,
    Steps,
    Survey,
    felt_part,
    margin_for,
    place,
    survey,
)
from exactmerge.arithmetic.rounding import dense_base, fold_errors, fold_tail
from exactmerge.arithmetic.sampling import by_sample
from exactmerge.arithmetic.strips import STRIP_ENTRIES, Residual, strips
from exactmerge.arithmetic.types import Array, Float64Matrix, Head
from exactmerge.errors import ExactMergeError

OUTGROWN = 2.0  # how much finer than it need be a grid may get
REFINEMENTS, REFINEMENTS_OF_FEW = 3, 12  # halvings of the steps
LARGEST_HEAD = 8.0  # times the merged weights, or half that. Beyond that, `survey` loses them in the head's rounding.
LARGEST_STEP = 2.0**128
MOST_STEPS = 2**27 - 2
FEW = 0.3  # The `chance` of about 200 entries of one size, from which a start's error scatters widely.
FLOAT32_ROUNDING = 2.0**-24  # of a pulled adapter's B, once it is divided by the site's scale


def beside(
    original: Array,
    residual: Residual,
    head: Head,
    last: Grid | None,
    dtype: np.dtype[Any],
    matrix: int,
    spread: Spread,
    move_squares: float = 0.0,
) -> Shared | None:
    """The residual as sites get it beside this head. None if the head is to blame that there is no grid."""
    grid = share(original, residual, head, last, dtype, matrix, spread, move_squares=move_squares)
    shared = Shared(original, grid) if grid else _on_a_dense_base(original, residual, head, dtype, matrix, spread)
    return shared if shared.grid or not head.b.any() or not np.isfinite(shared.base).all() else None


def _on_a_dense_base(
    original: Array, residual: Residual, head: Head, dtype: np.dtype[Any], matrix: int, spread: Spread
) -> Shared:
    """A residual of more steps than a cell can count goes into a base of its own, and the grid holds the remainder."""
    base = np.empty(original.shape, original.dtype)

    def of_strip(rows: slice) -> bool:
        values = residual[rows]
        blocks = row_blocks(values.shape, STRIP_ENTRIES, unit=1)
        return all(of_block(slice(rows.start + own.start, rows.start + own.stop), values[own]) for own in blocks)

    def of_block(rows: slice, values: Float64Matrix) -> bool:
        base[rows] = dense_base(original[rows], values, matrix, rows.start * original.shape[1])
        if not np.isfinite(base[rows]).all():
            return False
        # A weight that was rounded up from far below the least float16 would leave a remainder of too many steps.
        base[rows][np.abs(base[rows]) > 2 * np.abs(values + original[rows])] = 0
        return True

    if not all(list(spread(of_strip, strips(base.shape)))):
        return Shared(base)
    return Shared(
        base, share(base, _Remainder(original, residual, base), head, None, dtype, matrix, spread, last_resort=True)
    )


class _Remainder:
    """What a dense base leaves of a residual."""

    def __init__(self, original: Array, residual: Residual, base: Array) -> None:
        self.shape, self._original, self._residual, self._base = base.shape, original, residual, base

    def __getitem__(self, rows: slice, /) -> Float64Matrix:
        values: Float64Matrix = np.require(self._residual[rows], requirements="O")
        values += self._original[rows]
        values -= self._base[rows]
        return values

    def take(self, positions: Array, /) -> Array:
        values: Array = self._residual.take(positions) + self._original.take(positions) - self._base.take(positions)
        return values


def share(
    original: Array,
    residual: Residual,
    head: Head,
    last: Grid | None,
    dtype: np.dtype[Any],
    matrix: int,
    spread: Spread = map,
    last_resort: bool = False,
    move_squares: float = 0.0,
) -> Grid | None:
    """The residual on the last grid's steps while those keep promise 6 for starts in `dtype`, and else on new ones.

    None if no steps do: the counts would overflow, as when a round erases a float32 matrix, or the head is at fault.
    The `last_resort` is the finest steps that cells can count, whatever they cost and however small the other weights.
    If those fail too and there is no head to blame, no version can hold these weights, which is an error.
    """
    if not head.b.any():
        head = Head(head.b[:, :0], head.a[:0])  # Every rank then has the same start.
    allowed = allowances(head)
    surveying = partial(survey, original, head=head, dtype=dtype, allowance=float(allowed[-1]), spread=spread)
    surveyed, placing = _on_last_steps(residual, surveying, last, matrix, move_squares)
    if float(finfo(dtype).eps) * norm(head.b) > LARGEST_HEAD * math.sqrt(surveyed.squares):  # type: ignore[no-untyped-call]
        return None

    def keeps_promise(grid: Grid, error: float) -> bool:
        """By a sample of the starts' entries, or in doubt by making each of them."""
        if not error <= surveyed.limit:
            return False
        answer = by_sample(original, residual, head, (grid, error), surveyed, allowed, dtype, matrix, spread)
        if answer is not None:
            return answer
        errors, unit = fold_errors(original, grid, residual, head, dtype, matrix, spread)
        return bool((errors + allowed).max() <= unit)

    best = surveyed.steps
    if last and placing and best.size < OUTGROWN * last.steps.size and keeps_promise(*placing.finish(spread)):
        return placing.finish()[0]
    del placing  # before the next grid takes as much memory
    for halvings in range(REFINEMENTS_OF_FEW if surveyed.chance > FEW else REFINEMENTS):
        steps = replace(best, size=math.ldexp(best.size, -halvings))
        grid, error = place(residual, steps, None, matrix, spread)
        if keeps_promise(grid, error):
            return grid
        del grid
    if not last_resort:
        return None
    candidates = _finest_steps(residual) or [steps]
    if head.rank:
        grid, error = place(residual, candidates[0], None, matrix, spread)
        return grid if keeps_promise(grid, error) else None
    for steps in candidates:
        grid, _ = place(residual, steps, None, matrix, spread)
        errors, unit = fold_errors(original, grid, residual, head, dtype, matrix, spread)
        if errors.max() <= unit or _is_refused_by_sites(Shared(original, grid), dtype, matrix):
            return grid
        del grid
    raise ExactMergeError(
        f"sites could not start within a unit of {dtype.name}, since the merged weights of a matrix differ too much in "
        f"size for a {original.dtype.name} checkpoint; discard the round, or create the model from a float32 checkpoint"
    )


def for_later(
    original: Array,
    residual: Residual,
    head: Head,
    last: Grid | None,
    dtype: np.dtype[Any],
    matrix: int,
    spread: Spread,
    move_squares: float = 0.0,
) -> Grid | None:
    """The residual's grid for the next version's starts, which are checked then. None if its counts would overflow."""
    surveying = partial(survey, original, head=felt_part(head, original), dtype=dtype, spread=spread)
    surveyed, placing = _on_last_steps(residual, surveying, last, matrix, move_squares)
    if last and placing and surveyed.steps.size < OUTGROWN * last.steps.size:
        grid, error = placing.finish(spread)
        if error <= surveyed.limit:
            return grid
        del grid
    del placing
    if not 0 < surveyed.steps.size < LARGEST_STEP:
        return None
    grid, error = place(residual, surveyed.steps, None, matrix, spread)
    return grid if error < math.inf else None


def _on_last_steps(
    residual: Residual, surveying: Callable[[Residual], Survey], last: Grid | None, matrix: int, move_squares: float
) -> tuple[Survey, Placing | None]:
    """A margin needs the survey first. Without one, the placing shares the survey's pass."""
    if last and move_squares:
        margin = margin_for(last.steps, surveyed := surveying(residual), move_squares)
        return surveyed, Placing(residual, last.steps, last.cells, matrix, margin)
    placing = Placing(residual, last.steps, last.cells, matrix) if last else None
    return surveying(placing or residual), placing


def _finest_steps(residual: Residual) -> list[Steps]:
    """The finest that cells can count: one step for all entries, and then finer ones for the smaller lines."""
    by_row, by_column = np.zeros(residual.shape[0]), np.zeros(residual.shape[1])
    for rows in strips(residual.shape):
        sizes = np.abs(residual[rows])
        by_row[rows], by_column = sizes.max(axis=1), np.maximum(by_column, sizes.max(axis=0))
    if not (largest := float(by_row.max())) / MOST_STEPS:
        return []

    def scales(line_sizes: Array) -> Array:
        with np.errstate(divide="ignore"):
            quarters: Array = SCALES[1] + np.ceil(4 * np.log2(line_sizes / largest))
        return quarters.clip(*SCALES).astype(np.int8)

    fitted = Steps(1.0, scales(by_row), scales(by_column))
    down, across = fitted.by_line()
    reach = max(float((np.abs(residual[rows]) / across / down[rows, None]).max()) for rows in strips(residual.shape))
    even = Steps(largest / MOST_STEPS, np.zeros_like(fitted.row_scales), np.zeros_like(fitted.column_scales))
    return [even, replace(fitted, size=reach / MOST_STEPS)]


def _is_refused_by_sites(shared: Shared, dtype: np.dtype[Any], matrix: int) -> bool:
    """Weights beyond the range of their dtype give them no start at all, and can still be exported."""
    try:
        fold_tail(shared, None, 0, dtype, matrix)
    except OverflowError:
        return True
    return False


def allowances(head: Head) -> Array:
    """For each rank from 0 on, the most that any site's scale adds to its start's error by rounding its B."""
    b, a = (factor.astype(np.float32).astype(np.float64) for factor in (head.b, head.a))
    longest = math.sqrt(np.linalg.eigvalsh(a @ a.T).max(initial=0.0))
    return np.append(0.0, FLOAT32_ROUNDING * longest * np.sqrt(np.einsum("ij,ij->j", b, b).cumsum()))

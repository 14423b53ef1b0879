"""Chooses what sites get, so that the starts of every rank keep promise 6. journal/grid.md has the reasons.

A site of rank k rounds the merged weights less the head's first k components. The promise counts that rounding in units
of the merged weights, which are smaller wherever the head cancels the rest.
"""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.grid import Grid, Shared, Steps, place, survey
from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.rounding import dense_base, fold_tail, start_at
from exactmerge.arithmetic.types import FLOATS, Array, Float64Matrix, Head

OUTGROWN = 2.0  # how much finer than it need be a grid may get
REFINEMENTS, REFINEMENTS_OF_FEW = 3, 12  # halvings of the steps
LARGEST_HEAD = 8.0  # times the merged weights, or half that. No sample can vouch for so much cancelling.
MOST_STEPS = 2**27 - 2
FEW = 0.3  # The `chance` from which starts are made and measured: that of about 200 entries of one size.
SAMPLED = 2048  # entries
RANKS_AT_ONCE = 8
# Shares of the squared units. The grid and a usual last rounding leave twice the first. A larger one counts so many
# times over, since it may lie in a few entries, whose errors do not average out.
USUAL_EXCESS, EXCESS_TIMES = 0.015, 4
FLOAT32_ROUNDING = 2.0**-24  # of a pulled adapter's B, once it is divided by the site's scale


def for_sites(
    original: Array, residual: Float64Matrix, head: Head, last: Grid | None, dtype: np.dtype[Any], matrix: int
) -> tuple[Head, Float64Matrix, Shared]:
    """The head and the residual, whose sum stays the same, and the latter as sites get it.

    A head that cancels too much of the rest goes into the residual. Sites then start from its rows and a B of zero.
    """
    shared = _shared(original, residual, head, last, dtype, matrix)
    if shared.grid or not head.b.any() or not np.isfinite(shared.base).all():
        return head, residual, shared
    residual = residual.copy()
    add_product(residual, head.b, head.a)
    head = Head(np.zeros_like(head.b), head.a)
    return head, residual, _shared(original, residual, head, last, dtype, matrix)


def _shared(
    original: Array, residual: Float64Matrix, head: Head, last: Grid | None, dtype: np.dtype[Any], matrix: int
) -> Shared:
    """A residual of more steps than a cell can count goes into a base of its own, and the grid holds the remainder."""
    if grid := share(original, residual, head, last, dtype, matrix):
        return Shared(original, grid)
    base = dense_base(original, residual, matrix)
    if not np.isfinite(base).all():
        return Shared(base)
    # A weight that was rounded up from far below the least float16 would leave a remainder of too many steps.
    base[np.abs(base.astype(np.float64)) > 2 * np.abs(residual + original)] = 0
    return Shared(base, share(base, residual + original - base, head, None, dtype, matrix, last_resort=True))


def share(
    original: Array,
    residual: Float64Matrix,
    head: Head,
    last: Grid | None,
    dtype: np.dtype[Any],
    matrix: int,
    last_resort: bool = False,
) -> Grid | None:
    """The residual on the last grid's steps while those keep promise 6 for starts in `dtype`, and else on new ones.

    None if no steps do: the counts would overflow, as when a round erases a float32 matrix, or the head is at fault.
    The `last_resort` is the finest steps that cells can count, whatever they cost and however small the other weights.
    Without a head to blame, nothing is nearer than those, so they are never turned down.
    """
    residual = np.ascontiguousarray(residual)
    squares, chance, limit, best = survey(original, residual, head, dtype)
    if float(finfo(dtype).eps) * norm(head.b) > LARGEST_HEAD * math.sqrt(squares):  # type: ignore[no-untyped-call]
        return None
    tries = list(_steps_to_try(best, last, REFINEMENTS_OF_FEW if chance > FEW else REFINEMENTS))
    if last_resort and (finest := float(np.abs(residual).max()) / MOST_STEPS):
        tries.append((Steps(finest, np.zeros_like(best.row_scales), np.zeros_like(best.column_scales)), None))
    for steps, old in tries:
        grid, error = place(residual, steps, old, matrix)
        if error > limit:
            continue
        if chance > FEW:
            if _are_within_a_unit(original, residual, head, grid, dtype, matrix):
                return grid
        elif error + _excess(original, residual, head, grid, dtype, matrix, USUAL_EXCESS * squares) <= limit:
            return grid
    return grid if last_resort and not head.b.any() else None


def _steps_to_try(best: Steps, last: Grid | None, refinements: int) -> Iterator[tuple[Steps, Array | None]]:
    if last and best.size < OUTGROWN * last.steps.size:
        yield last.steps, last.cells
    for halvings in range(refinements):
        yield replace(best, size=math.ldexp(best.size, -halvings)), None


def _units(values: Array, dtype: np.dtype[Any]) -> Array:
    info = finfo(dtype)  # type: ignore[no-untyped-call]
    units: Array = np.ldexp(float(info.eps), np.frexp(np.maximum(np.abs(values), float(info.smallest_normal)))[1] - 1)
    return units


def _are_within_a_unit(
    original: Array, residual: Float64Matrix, head: Head, grid: Grid, dtype: np.dtype[Any], matrix: int
) -> bool:
    """By making each of them."""
    b, a = head.b.astype(np.float64), head.a.astype(np.float64)
    frozen = original.astype(np.float64) + residual
    allowed = np.linalg.norm(_units(frozen + b @ a, dtype))
    for rank in range(head.rank if b.any() else 0, -1, -1):
        try:
            error = np.linalg.norm(fold_tail(Shared(original, grid), head, rank, dtype, matrix) - frozen)
        except OverflowError:  # No site gets such a start.
            error = np.float64(0)
        if error + FLOAT32_ROUNDING * np.linalg.norm(b[:, :rank]) > allowed:
            return False
        frozen += np.outer(b[:, rank - 1], a[rank - 1])
    return True


def _sample(squares: tuple[Array, Array] | None, grid: Grid, matrix: int) -> tuple[Array, Array, Array]:
    """Rows, columns, and how many entries each stands for. Half go by the weights' sizes, and half by the head's.

    `squares` has the head's by row and by column, unless it is zero.
    """
    if grid.cells.size <= SAMPLED:
        rows, columns = np.divmod(np.arange(grid.cells.size), grid.cells.shape[1])
        return rows, columns, np.ones(len(rows))
    sizes = [tuple(map(np.square, grid.steps.by_line())), *([squares] if squares else [])]
    odds = [np.stack([line / line.sum() for line in lines]) for lines in zip(*sizes, strict=True)]
    count = SAMPLED // len(sizes)
    draws = np.random.default_rng(matrix).random((2, len(sizes), count))
    rows, columns = (
        np.concatenate([edges[:-1].searchsorted(at, "right") for edges, at in zip(lines.cumsum(1), drawn, strict=True)])
        for lines, drawn in zip(odds, draws, strict=True)
    )
    return rows, columns, 1 / (count * np.einsum("ki,ki->i", odds[0][:, rows], odds[1][:, columns]))


def _excess(
    original: Array, residual: Float64Matrix, head: Head, grid: Grid, dtype: np.dtype[Any], matrix: int, usual: float
) -> float:
    """What to allow in the squared error, at the worst rank, beyond the grid's and a sixth of the squared units."""
    b, a = head.b.astype(np.float64), head.a.T.astype(np.float64, order="C")
    squares = np.square(b)
    strengths, fourths = squares.sum(axis=0), np.einsum("ij,ij->j", squares, squares)
    by_line = (squares.sum(axis=1), np.square(a) @ strengths) if strengths.any() else None
    rows, columns, counts = _sample(by_line, grid, matrix)
    positions = rows * len(a) + columns
    shared = start_at(Shared(original, grid), positions, FLOATS["F64"], matrix, "")
    parts = b.take(rows, axis=0)
    parts *= a.take(columns, axis=0)
    merged = original.take(positions).astype(np.float64) + residual.take(positions) + parts.sum(axis=1)
    is_frozen = np.arange(head.rank) >= np.arange(1 + (head.rank if strengths.any() else 0))[:, None]  # by rank
    some_ranks = np.array_split(is_frozen, math.ceil(len(is_frozen) / RANKS_AT_ONCE))
    excess = (
        np.hstack([_rounding_excess(each @ parts.T + shared, merged, counts, dtype) for each in some_ranks]) - usual
    )
    # The errors of a pulled B take a fifth of their squares, and chance the rest.
    pulled = FLOAT32_ROUNDING**2 * (~is_frozen @ strengths / 5 + np.sqrt(~is_frozen @ fourths))
    return float((np.maximum(excess, EXCESS_TIMES * excess) + pulled).max())


def _rounding_excess(frozen: Array, merged: Array, counts: Array, dtype: np.dtype[Any]) -> Array:
    """For each row of `frozen`, by how much the squared error of rounding it exceeds that of rounding `merged`."""
    own, units = _units(frozen, dtype), _units(merged, dtype)
    cut = np.abs(frozen) / own
    cut -= np.floor(cut)
    # Only an entry whose unit differs counts, so that sampling adds no noise where the head is small.
    excess: Array = ((cut * (1 - cut) * own**2 - units**2 / 6) * (own != units)) @ counts
    return excess

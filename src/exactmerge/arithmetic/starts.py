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

from exactmerge.arithmetic.blocks import row_blocks
from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.grid import Grid, Shared, Steps, place, survey
from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.rounding import dense_base, fold_errors
from exactmerge.arithmetic.types import Array, Float64Matrix, Head

OUTGROWN = 2.0  # how much finer than it need be a grid may get
REFINEMENTS, REFINEMENTS_OF_FEW = 3, 12  # halvings of the steps
LARGEST_HEAD = 8.0  # times the merged weights, or half that. Beyond that, `survey` loses them in the head's rounding.
MOST_STEPS = 2**27 - 2
SMALL_BLOCK_ENTRIES = 1 << 14  # whose float64 temporaries need no place in the memory plan
FEW = 0.3  # The `chance` of about 200 entries of one size, from which a start's error scatters widely.
FLOAT32_ROUNDING = 2.0**-24  # of a pulled adapter's B, once it is divided by the site's scale


def for_sites(
    original: Array, residual: Float64Matrix, head: Head, last: Grid | None, dtype: np.dtype[Any], matrix: int
) -> tuple[Head, Float64Matrix, Shared]:
    """The head and the residual, whose sum stays the same, and the latter as sites get it.

    A head that cancels too much of the rest is added to the residual, in place. Sites then start from its rows and a
    B of zero.
    """
    shared = _shared(original, residual, head, last, dtype, matrix)
    if shared.grid or not head.b.any() or not np.isfinite(shared.base).all():
        return head, residual, shared
    del shared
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
    remainder = residual + original
    for rows in row_blocks(base.shape, SMALL_BLOCK_ENTRIES):
        # A weight that was rounded up from far below the least float16 would leave a remainder of too many steps.
        base[rows][np.abs(base[rows].astype(np.float64)) > 2 * np.abs(remainder[rows])] = 0
    remainder -= base
    return Shared(base, share(base, remainder, head, None, dtype, matrix, last_resort=True))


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
    if last_resort and (finest := float(max(residual.max(), -residual.min())) / MOST_STEPS):
        tries.append((Steps(finest, np.zeros_like(best.row_scales), np.zeros_like(best.column_scales)), None))
    for steps, old in tries:
        grid, error = place(residual, steps, old, matrix)
        if error <= limit and _are_within_a_unit(original, residual, head, grid, dtype, matrix):
            return grid
        del grid  # before the next takes as much memory
    return place(residual, *tries[-1], matrix)[0] if last_resort and not head.b.any() else None


def _steps_to_try(best: Steps, last: Grid | None, refinements: int) -> Iterator[tuple[Steps, Array | None]]:
    if last and best.size < OUTGROWN * last.steps.size:
        yield last.steps, last.cells
    for halvings in range(refinements):
        yield replace(best, size=math.ldexp(best.size, -halvings)), None


def _are_within_a_unit(
    original: Array, residual: Float64Matrix, head: Head, grid: Grid, dtype: np.dtype[Any], matrix: int
) -> bool:
    """By making each of them, and allowing for the worst that any site's scale does to its B."""
    if not head.b.any():
        head = Head(head.b[:, :0], head.a[:0])  # Every rank then has the same start.
    errors, unit = fold_errors(original, grid, residual, head, dtype, matrix)
    b, a = head.b.astype(np.float64), head.a.astype(np.float64)
    longest = math.sqrt(np.linalg.eigvalsh(a @ a.T).max(initial=0.0))
    errors[1:] += FLOAT32_ROUNDING * longest * np.sqrt(np.einsum("ij,ij->j", b, b).cumsum())
    return bool(errors.max() <= unit)

"""Wherever weights are narrowed, they are rounded with a fixed dither.

Rounding to nearest would drop every change under half a unit in the last place, which is most of what training does.
With a dither, a weight moves up with a chance equal to the fraction cut off. The dither depends on the matrix and the
entry but never on the round, so a weight that stays the same keeps its bits.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import NO_GRID, Grid, Shared
from exactmerge.arithmetic.panels import KINDS, Panels, empty_panels, head_panels, spill_panels
from exactmerge.arithmetic.strips import Residual, strips
from exactmerge.arithmetic.types import Array, Empty, Float64Matrix, Head, Spill
from exactmerge.errors import Refused, quote

_START_ADVICE = "ask the admin to roll the model back, or to create it with site_dtype bfloat16"


@contextmanager
def in_range(name: str, dtype: np.dtype[Any], advice: str) -> Iterator[None]:
    """Nothing here clips: a weight beyond the dtype's range is an OverflowError, which this explains to the user."""
    try:
        yield
    except OverflowError:
        raise Refused(f"{quote(name)} has values too large for {dtype.name}; {advice}", "overflow") from None


def narrow(values: Array, dtype: np.dtype[Any], matrix: int, first: int = 0) -> Array:
    """Values of any shape in another float dtype. `first` is the position of the first of them in its tensor."""
    return _round(values, None, np.empty(values.shape, dtype), matrix, first)


def dense_base(original: Array, residual: Float64Matrix | None, matrix: int, first: int = 0) -> Array:
    """The original weights plus the residual, in the original's dtype, for a residual that no grid can hold."""
    out = np.empty(original.shape, original.dtype)
    try:
        return _round(original, residual, out, matrix, first)
    except OverflowError:  # The round must still be published, so `start` is left to refuse these.
        out[np.abs(out) == finfo(out.dtype).max] = np.inf  # type: ignore[no-untyped-call]
        return out


def _tail_panels(head: Head, start_rank: int, dtype: np.dtype[Any]) -> Panels:
    return head_panels(head, start_rank, np.float64 if dtype.itemsize > 2 else np.float32)


def fold_tail(
    shared: Shared,
    head: Head | None,
    start_rank: int,
    dtype: np.dtype[Any],
    matrix: int,
    empty: Empty = np.empty,
    spill: Spill | None = None,
) -> Array:
    """The shared base, the spill and the head from `start_rank` on, rounded once, alike on every processor."""
    (rows, columns), base, grid = shared.base.shape, np.ascontiguousarray(shared.base), shared.grid
    tail = empty_panels(rows, columns, 0)
    if head is not None and head.b[:, start_rank:].view(np.uint16).any():
        tail = _tail_panels(head, start_rank, dtype)
    out = empty(base.shape, dtype)
    steps = grid.for_kernels() if grid else NO_GRID
    spilled = spill_panels(spill) if spill else (empty_panels(rows, columns, 0), 0.0)
    _kernels.fold(tail, spilled, steps, base, KINDS[base.dtype], out, KINDS[dtype], matrix)
    return out


def fold_errors(
    base: Array, grid: Grid, residual: Residual, head: Head, dtype: np.dtype[Any], matrix: int, spread: Spread = map
) -> tuple[Array, float]:
    """How far `fold_tail` is from the exact frozen weights at each rank, and the norm of the merged weights' units.

    Every entry of every start is made, a few at a time, so this takes no memory to speak of.
    """
    info, tail = finfo(dtype), _tail_panels(head, 0, dtype)  # type: ignore[no-untyped-call]
    b, a = np.ascontiguousarray(head.b, np.float64), np.ascontiguousarray(head.a, np.float64)

    def of_strip(rows: slice) -> Array:
        sums = np.zeros(head.rank + 2)
        weights = np.ascontiguousarray(base[rows]), KINDS[base.dtype], np.ascontiguousarray(residual[rows]), b[rows], a
        starts = KINDS[dtype], float(info.smallest_normal), sums[:-1], matrix, rows.start * base.shape[1]
        sums[-1] = _kernels.judge(tail.of_rows(rows), grid.for_kernels(rows), *weights, *starts)
        return sums

    norms = np.sqrt(sum(spread(of_strip, strips(base.shape))))
    return norms[:-1], float(info.eps) * float(norms[-1])


def start(
    shared: Shared,
    head: Head | None,
    start_rank: int,
    dtype: np.dtype[Any],
    matrix: int,
    module: str,
    empty: Empty = np.empty,
    spill: Spill | None = None,
) -> Array:
    """The frozen weights that a site of this rank trains from. With no head, the shared base alone."""
    with in_range(module, dtype, _START_ADVICE):
        if shared.grid is None and np.isinf(shared.base).any():
            raise OverflowError
        return fold_tail(shared, head, start_rank, dtype, matrix, empty, spill)


def start_at(shared: Shared, positions: Array, dtype: np.dtype[Any], matrix: int, module: str) -> Array:
    """These entries of the flattened shared base, which has a grid."""
    base, out = np.ascontiguousarray(shared.base), np.empty(len(positions), dtype)
    steps = shared.grid.for_kernels() if shared.grid else NO_GRID
    with in_range(module, dtype, _START_ADVICE):
        _kernels.fold_at(
            steps, positions.astype(np.int64, copy=False), base, KINDS[base.dtype], out, KINDS[dtype], matrix
        )
    return out


def merged(original: Array, residual: Residual | None, head: Head, dtype: np.dtype[Any], matrix: int) -> Array:
    """The original weights plus the residual and the head, summed in float64 and rounded once."""
    out = np.empty(original.shape, dtype)
    b, a = head.b.astype(np.float64), head.a.astype(np.float64)
    for rows in strips(original.shape):
        change = b[rows] @ a
        if residual is not None:
            change += residual[rows]
        _round(original[rows], change, out[rows], matrix, rows.start * original.shape[1])
    return out


def _round(values: Array, change: Float64Matrix | None, out: Array, matrix: int, first: int = 0) -> Array:
    values = np.ascontiguousarray(values)
    change = None if change is None else np.ascontiguousarray(change)
    _kernels.narrow(values, KINDS[values.dtype], change, out, KINDS[out.dtype], out.size, matrix, first)
    return out

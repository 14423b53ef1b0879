"""Wherever weights are narrowed, they are rounded with a fixed dither.

Rounding to nearest would drop every change under half a unit in the last place, which is most of what training does.
With a dither, a weight moves up with a chance equal to the fraction cut off. The dither depends on the matrix and the
entry but never on the round, so a weight that stays the same keeps its bits and patches stay small.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import row_blocks
from exactmerge.arithmetic.panels import KINDS, Panels, in_panels
from exactmerge.arithmetic.types import Array, Float64Matrix, Head
from exactmerge.errors import Refused, quote

# Products of bfloat16 values above this are exact in float32, so a fused multiply-add cannot change them.
_LEAST_FACTOR = 2.0**-60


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


def shared_base(original: Array, residual: Float64Matrix | None, matrix: int) -> Array:
    """The original weights plus the residual, in the original's dtype."""
    out = np.empty(original.shape, original.dtype)
    with suppress(OverflowError):  # The round must still be published. `start` refuses such a base.
        _round(original, residual, out, matrix)
    return out


def fold_tail(base: Array, head: Head, start_rank: int, matrix: int) -> Array:
    """The shared base plus the head's components from `start_rank` on. The bytes are the same on every processor."""
    left = in_panels(head.b[:, start_rank:], _kernels.PANEL_ROWS)
    if not left.any():
        return base.copy()
    right = in_panels(head.a[start_rank:].T, _kernels.PANEL_COLUMNS)
    for panels in (left, right):
        panels *= np.abs(panels) >= _LEAST_FACTOR
    tail = Panels(left, right, len(head.b), head.a.shape[1], head.rank - start_rank)
    out = np.empty(base.shape, base.dtype)
    _kernels.fold(tail, np.ascontiguousarray(base), out, KINDS[base.dtype], matrix)
    return out


def start(base: Array, head: Head, start_rank: int, matrix: int, module: str) -> Array:
    """The frozen weights that a site of this rank trains from."""
    with in_range(module, base.dtype, "ask the admin to roll the model back, or to create it in bfloat16"):
        if base.dtype == np.float16 and (base.view(np.uint16) & 0x7FFF).max() == 0x7BFF:
            raise OverflowError
        return fold_tail(base, head, start_rank, matrix)


def merged(original: Array, residual: Float64Matrix | None, head: Head, dtype: np.dtype[Any], matrix: int) -> Array:
    """The original weights plus the residual and the head, summed in float64 and rounded once."""
    out = np.empty(original.shape, dtype)
    b, a = head.b.astype(np.float64), head.a.astype(np.float64)
    for rows in row_blocks(original.shape):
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

"""Arrays as the native loops take them."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic._kernels import PANEL_COLUMNS, PANEL_ROWS
from exactmerge.arithmetic.types import FLOATS, Array, Float64Matrix, Head, Spill

KINDS = {dtype: kind for kind, dtype in enumerate(FLOATS.values())}
_CACHE_LINE = 64
# Products of bfloat16 values above this are exact in float32, so a fused multiply-add cannot change them.
LEAST_FACTOR = 2.0**-60


class Panels(NamedTuple):
    """Two factors, cut into zero-padded panels in the order in which the product reads them."""

    left: Array  # (row panels, capacity, PANEL_ROWS)
    right: Array  # (column panels, capacity, PANEL_COLUMNS)
    rows: int
    columns: int
    capacity: int

    def of_rows(self, rows: slice) -> "Panels":
        """The first of them begins a panel."""
        left = self.left[rows.start // PANEL_ROWS : math.ceil(rows.stop / PANEL_ROWS)]
        return self._replace(left=left, rows=rows.stop - rows.start)


def padded(size: int, unit: int) -> int:
    return size + -size % unit


def aligned(shape: tuple[int, ...], dtype: DTypeLike) -> Array:
    """Like `np.empty`, but on a cache line: a vector that straddles two takes twice as long to load."""
    size = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.empty(size + _CACHE_LINE, np.uint8)
    start = -memory.ctypes.data % _CACHE_LINE
    return memory[start : start + size].view(dtype).reshape(shape)


def empty_panels(rows: int, columns: int, capacity: int) -> Panels:
    left = aligned((math.ceil(rows / PANEL_ROWS), capacity, PANEL_ROWS), np.float64)
    right = aligned((math.ceil(columns / PANEL_COLUMNS), capacity, PANEL_COLUMNS), np.float64)
    return Panels(left, right, rows, columns, capacity)


def in_panels(factor: Array, side: int, dtype: DTypeLike = np.float32) -> Array:
    """A factor of shape (length, components) as panels of shape (length / side, components, side)."""
    length, components = factor.shape
    if length % side:
        factor = np.vstack([factor, np.zeros((-length % side, components), factor.dtype)])
    panels = aligned((len(factor) // side, components, side), dtype)
    panels[:] = factor.reshape(len(panels), side, components).transpose(0, 2, 1)
    return panels


def head_panels(head: Head, first: int, dtype: DTypeLike) -> Panels:
    """The components from `first` on, such that their product is the same on every processor."""
    left, right = in_panels(head.b[:, first:], PANEL_ROWS, dtype), in_panels(head.a[first:].T, PANEL_COLUMNS, dtype)
    for panels in (left, right):
        panels *= np.abs(panels) >= LEAST_FACTOR
    return Panels(left, right, len(head.b), head.a.shape[1], head.rank - first)


def spill_panels(spill: Spill) -> tuple[Panels, float]:
    """In float32 with a step of 0, or else as native/spill_vnni.h takes them."""
    if _kernels.has_byte_products():
        (rows, components), columns = spill.b.shape, spill.a.shape[1]
        b, a = (np.zeros((length, padded(components, 4) + 4), np.int8) for length in (rows, columns))
        b[:, :components], a[:, :components] = spill.b, spill.a.T ^ np.int8(-128)
        b.view(np.int32)[:, -1] = -128 * spill.b.sum(axis=1, dtype=np.int32)
        words = in_panels(b.view(np.int32), PANEL_ROWS, np.int32), in_panels(a.view(np.int32), PANEL_COLUMNS, np.int32)
        return Panels(*words, rows, columns, b.shape[1] // 4), spill.step
    left, right = in_panels(spill.b, PANEL_ROWS), in_panels(spill.a.T, PANEL_COLUMNS)
    left *= spill.step
    return Panels(left, right, len(spill.b), spill.a.shape[1], len(spill.a)), 0.0


def add_product(
    total: Float64Matrix, b: Array, a: Array, scale: float = 1.0, plus: Float64Matrix | None = None, step: float = 0.0
) -> float:
    """Set `total` to `(total + b @ a) * scale + plus` in one float64 pass, and return its Frobenius norm.

    A `step` is a power of two, to whose multiples the result is rounded.
    """
    left, right = in_panels(b, PANEL_ROWS, np.float64), in_panels(a.T, PANEL_COLUMNS, np.float64)
    plus = None if plus is None else np.ascontiguousarray(plus)
    return math.sqrt(_kernels.add_product(Panels(left, right, len(b), a.shape[1], len(a)), total, scale, plus, step))

"""The best approximation of a matrix at a given rank, to well within 1% of its error. See journal/lora-export.md."""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from exactmerge.arithmetic.head import orthonormal
from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.types import Array, Float64Matrix

# A step that takes less than this share off the squared error is the last. An error 1% too large is 2e-2 of it.
SETTLED = 1e-3
ROUNDING = 1e-14  # of the squared norm: float64 cannot tell a smaller gain from none
SPARE = 16  # directions beyond the rank, at least. They speed it up where the spectrum has no gap there.


class Tiled(NamedTuple):
    """A matrix as runs of its rows, which need not be in memory together."""

    rows: Sequence[slice]
    columns: int
    read: Callable[[int], Float64Matrix]  # one run, by its place in `rows`
    spread: Callable[[Callable[[int], Any], Iterable[int]], Iterable[Any]] = map

    @classmethod
    def of(cls, whole: Float64Matrix) -> "Tiled":
        return cls([slice(0, len(whole))], whole.shape[1], lambda _: whole)

    def each(self, visit: Callable[[slice, Float64Matrix], Any]) -> Iterable[Any]:
        return self.spread(lambda at: visit(self.rows[at], self.read(at)), range(len(self.rows)))

    def image(self, right: Float64Matrix) -> Float64Matrix:
        """`right` times the transposed matrix."""
        return np.hstack(list(self.each(lambda _, tile: right @ tile.T)))

    def projected(self, left: Float64Matrix) -> Float64Matrix:
        """`left` times the matrix."""
        total = np.zeros((len(left), self.columns))
        for part in self.each(lambda rows, tile: left[:, rows] @ tile):
            total += part
        return total


def best_factors(target: Tiled, rank: int, seed: int) -> tuple[Float64Matrix, Float64Matrix]:
    """`b` (out, rank) and `a` (rank, in), by subspace iteration. Components beyond the matrix's size are zero.

    Both get the root of each singular value, so that a server's cast to float16 underflows in neither.
    """
    rows, columns = target.rows[-1].stop, target.columns
    width = min(rank + max(rank // 2, SPARE), rows, columns)
    b, a = np.zeros((rows, rank)), np.zeros((rank, columns))
    total = left_out = float(sum(target.each(lambda _, tile: np.vdot(tile, tile))))
    if not total:
        return b, a
    right = np.random.default_rng(seed).standard_normal((width, columns))
    while True:  # It ends, since every further step shrinks `left_out` by a fixed share.
        left = orthonormal(target.image(right))  # numpy's QR would hold the interpreter's lock.
        right = orthonormal(projected := target.projected(left))
        u, values, vt = np.linalg.svd(projected @ right.T)
        before, left_out = left_out, max(total - float(values[:rank] @ values[:rank]), 0.0)
        if before - left_out <= SETTLED * left_out + ROUNDING * total:
            break
    roots = np.sqrt(values[:rank])
    b[:, : len(roots)] = left.T @ (u[:, :rank] * roots)
    a[: len(roots)] = (roots[:, None] * vt[:rank]) @ right
    return b, a


def distance(target: Tiled, b: Array, a: Array) -> float:
    """From `b @ a`, entry by entry: a difference of squared norms would lose a small one."""
    b, a = -b.astype(np.float64), a.astype(np.float64)
    return math.hypot(*target.each(lambda rows, tile: add_product(tile.copy(), b[rows], a)))

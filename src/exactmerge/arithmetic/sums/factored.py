"""A matrix that is kept as a sum of thin products, and never formed."""

from collections.abc import Iterable, Sequence

import numpy as np

from exactmerge.arithmetic.blocks import row_blocks
from exactmerge.arithmetic.types import Array, Float64Matrix

Pair = tuple[Array, Array]  # (rows, components) and (components, columns), in any dtypes


class Factored:
    def __init__(self, shape: tuple[int, int], pairs: Iterable[Pair] = (), sizes: Sequence[float] = ()) -> None:
        """`sizes` multiply the first components, whose factors can then stay in a narrow dtype."""
        self.shape = shape
        self.pairs = [pair for pair in pairs if len(pair[1])]
        self.depth = sum(len(right) for _, right in self.pairs)
        self.sizes = np.concatenate([sizes, np.ones(self.depth - len(sizes))])

    def plus(self, pairs: Iterable[Pair]) -> "Factored":
        return Factored(self.shape, [*self.pairs, *pairs], self.sizes.tolist())

    def left(self, rows: slice | range) -> Float64Matrix:
        """Some rows of all the left factors, side by side."""
        parts = (left[rows.start : rows.stop] for left, _ in self.pairs)
        left = np.hstack([np.empty((rows.stop - rows.start, 0)), *parts], dtype=np.float64)
        left *= self.sizes
        return left

    def right(self, columns: slice) -> Float64Matrix:
        parts = (right[:, columns] for _, right in self.pairs)
        return np.vstack([np.empty((0, columns.stop - columns.start)), *parts], dtype=np.float64)

    def column_blocks(self) -> list[slice]:
        """In which `right` stays in the cache."""
        return row_blocks((self.shape[1], max(self.depth, 1)), 1 << 17, 64)

    def times(self, vectors: Array) -> Float64Matrix:
        """The images of some row vectors, as columns. They are multiplied in the vectors' precision."""
        images = np.zeros((self.shape[0], len(vectors)))
        sizes = self.sizes[:, None].astype(vectors.dtype)
        for pair in self.pairs:
            left, right = (factor.astype(vectors.dtype, copy=False) for factor in pair)
            images += left @ (right @ vectors.T * sizes[: len(right)])
            sizes = sizes[len(right) :]
        return images


def trimmed(left: Array, right: Array) -> Pair:
    """Without the last components, as far as those are zero."""
    if left[:, -1:].any() and right[-1:].any():
        return left, right
    if not left.any():
        return left[:, :0], right[:0]
    used = np.flatnonzero(left.any(axis=0) & right.any(axis=1))
    count = used[-1] + 1 if len(used) else 0
    return left[:, :count], right[:count]

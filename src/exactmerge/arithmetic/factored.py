"""A matrix that is kept as a sum of thin products, and never formed."""

from collections.abc import Iterable

import numpy as np

from exactmerge.arithmetic.blocks import row_blocks
from exactmerge.arithmetic.types import Array, Float64Matrix

Pair = tuple[Array, Array]  # (rows, components) and (components, columns), in any dtypes


class Factored:
    def __init__(self, shape: tuple[int, int], pairs: Iterable[Pair] = ()) -> None:
        self.shape = shape
        self.pairs = [pair for pair in pairs if len(pair[1])]
        self.depth = sum(len(right) for _, right in self.pairs)

    def plus(self, pairs: Iterable[Pair]) -> "Factored":
        return Factored(self.shape, [*self.pairs, *pairs])

    def left(self, rows: slice | range) -> Float64Matrix:
        """Some rows of all the left factors, side by side."""
        parts = (left[rows.start : rows.stop] for left, _ in self.pairs)
        return np.hstack([np.empty((rows.stop - rows.start, 0)), *parts], dtype=np.float64)

    def right(self, columns: slice) -> Float64Matrix:
        parts = (right[:, columns] for _, right in self.pairs)
        return np.vstack([np.empty((0, columns.stop - columns.start)), *parts], dtype=np.float64)

    def column_blocks(self) -> list[slice]:
        """In which `right` stays in the cache."""
        return row_blocks((self.shape[1], max(self.depth, 1)), 1 << 17, 64)

    def times(self, vectors: Array) -> Float64Matrix:
        """The images of some row vectors, as columns. They are multiplied in the vectors' precision."""
        images = np.zeros((self.shape[0], len(vectors)))
        for left, right in self.pairs:
            images += left.astype(vectors.dtype, copy=False) @ (right.astype(vectors.dtype, copy=False) @ vectors.T)
        return images


def trimmed(left: Array, right: Array) -> Pair:
    """Without the last components, as far as those are zero."""
    used = np.flatnonzero(left.any(axis=0) & right.any(axis=1))
    count = used[-1] + 1 if len(used) else 0
    return left[:, :count], right[:count]

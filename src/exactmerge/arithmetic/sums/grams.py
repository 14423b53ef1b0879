"""A thin product with its factors' Gram matrices, from which its norm and its SVD follow without forming it."""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import Once
from exactmerge.arithmetic.sums.factored import Pair
from exactmerge.arithmetic.types import Array, Float64Matrix

JITTER = 1e-13  # of the right Gram matrix's diagonal. Sites' rows repeat each other, so it may be singular.
# Some columns count for up to so much more. Components of equal strength then get a basis that follows from the
# product, where they would keep the one in which the sites sent them.
TIE_BREAK, TIE_COLUMNS = 1e-2, 512


class Side:
    """One factor as (length, components), in parts. Its Gram matrix is made once, from that of the earlier parts."""

    def __init__(self, part: Array, earlier: "Side | None" = None) -> None:
        self._earlier, self._part, self._gram = earlier, part, Once[Float64Matrix]()
        self.depth: int = part.shape[1] + (earlier.depth if earlier else 0)
        self._of_rows: dict[range, Side] = {}

    def parts(self) -> list[Float64Matrix]:
        own = np.ascontiguousarray(self._part, np.float64)
        return [*(self._earlier.parts() if self._earlier else []), own]

    def of_rows(self, rows: range) -> "Side":
        if len(rows) == len(self._part):
            return self
        some = Side(self._part[rows.start : rows.stop], self._earlier and self._earlier.of_rows(rows))
        return self._of_rows.setdefault(rows, some)

    @property
    def gram(self) -> Float64Matrix:
        return self._gram.get(self._make_gram)

    def _make_gram(self) -> Float64Matrix:
        *others, own = self.parts()
        if not self._earlier:
            return own.T @ own
        across = np.vstack([other.T @ own for other in others])
        return np.block([[self._earlier.gram, across], [across.T, own.T @ own]])

    def against(self, columns: Float64Matrix) -> Float64Matrix:
        """The transposed factor times these."""
        return np.vstack([part.T @ columns for part in self.parts()])

    def mixed(self, mixes: Float64Matrix) -> Float64Matrix:
        """(mixes, length): each row of `mixes` has a weight for each component."""
        first, *others = self.parts()
        total, done = mixes[:, : first.shape[1]] @ first.T, first.shape[1]
        for part in others:
            total += mixes[:, done : done + part.shape[1]] @ part.T
            done += part.shape[1]
        return total


class Spectrum(NamedTuple):
    """A product's singular values, and the mixes of its components that give its singular vectors."""

    squares: Array  # falling
    left: Float64Matrix  # give the left vectors times their values
    right: Float64Matrix  # give the right vectors times their squared values


class Thin(NamedTuple):
    left: Side
    right: Side

    @classmethod
    def of(cls, shape: tuple[int, int], pairs: Iterable[Pair]) -> "Thin":
        return cls(Side(np.empty((shape[0], 0))), Side(np.empty((shape[1], 0)))).plus(pairs)

    def plus(self, pairs: Iterable[Pair]) -> "Thin":
        left, right = self
        for b, a in pairs:
            if len(a):
                left, right = Side(b, left if left.depth else None), Side(a.T, right if right.depth else None)
        return Thin(left, right)

    def of_rows(self, rows: range) -> "Thin":
        return Thin(self.left.of_rows(rows), self.right)

    def products(self) -> Float64Matrix:
        """The inner products of the components. Their sum is the squared norm."""
        return self.left.gram * self.right.gram

    def reach(self) -> float:
        """The sum of the components' norms, by which rounding errors are bounded."""
        return math.fsum(np.sqrt(self.left.gram.diagonal() * self.right.gram.diagonal()))

    def spectrum(self) -> Spectrum:
        """Raises LinAlgError for values that are not finite."""
        some = np.hstack([part[:: max(len(part) // TIE_COLUMNS, 1)] for part in self.right.parts()])
        some *= np.linspace(0, math.sqrt(TIE_BREAK), len(some))[:, None]
        gram = self.right.gram + some.T @ some
        gram += np.diag(JITTER * gram.diagonal() + (gram.diagonal() == 0) * 1e-200)
        root = np.linalg.cholesky(gram)
        pulled = root.T @ self.left.gram
        squares, vectors = np.linalg.eigh(pulled @ root)
        mixes = np.ascontiguousarray(vectors.T[::-1])
        return Spectrum(np.maximum(squares[::-1], 0), mixes @ root.T, mixes @ pulled)


def add_entries(left: Array, right: Array, places: tuple[Array, Array], out: Array) -> None:
    """Of `left @ right.T`. Both are C-contiguous, and in int8 or in float64."""
    if left.shape[1]:
        _kernels.add_entries(places, left, right, left.shape[1], left.itemsize, out)

"""A thin product with its factors' Gram matrices, from which its norm and its SVD follow without forming it."""

import math
from collections.abc import Iterable, Sequence
from functools import reduce
from typing import cast

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import Once
from exactmerge.arithmetic.sums.factored import Factored, Pair
from exactmerge.arithmetic.types import Array, Float64Matrix

JITTER = 1e-13  # of the right Gram matrix's diagonal. Sites' rows repeat each other, so it may be singular.
# Some columns count for up to so much more. Components of equal strength then get a basis that follows from the
# product, where they would keep the one in which the sites sent them.
TIE_BREAK, TIE_COLUMNS = 1e-2, 256


class Side:
    """One factor as (length, components), in parts. Each part is multiplied by the earlier ones only once."""

    def __init__(self, part: Array, earlier: "Side | None" = None, tiles: Sequence[range] = ()) -> None:
        """If `tiles` cut up its rows, their Gram matrices will be wanted too, and its own is their sum."""
        self.tiles = tiles if len(tiles) > 1 and sum(map(len, tiles)) == len(part) else ()
        self._earlier, self._part, self._gram = earlier, np.ascontiguousarray(part, np.float64), Once[Float64Matrix]()
        self.parts: list[Float64Matrix] = [*(earlier.parts if earlier else []), self._part]
        self.depth = sum(part.shape[1] for part in self.parts)
        self._of_rows: dict[range, Side] = {}

    def of_rows(self, rows: range) -> "Side":
        if len(rows) == len(self._part):
            return self
        some = Side(self._part[rows.start : rows.stop], self._earlier and self._earlier.of_rows(rows))
        return self._of_rows.setdefault(rows, some)

    @property
    def gram(self) -> Float64Matrix:
        gram, side = np.empty((self.depth, self.depth)), cast(Side | None, self)
        while side:
            own, first = side._last_columns(), side.depth - side._part.shape[1]
            gram[: side.depth, first : side.depth], gram[first : side.depth, :first] = own, own[:first].T
            side = side._earlier
        return gram

    def _last_columns(self) -> Float64Matrix:
        """Of the Gram matrix: those of the last part."""
        if self.tiles:
            return reduce(np.add, (self.of_rows(rows)._last_columns() for rows in self.tiles))
        return self._gram.get(lambda: self.against(self._part))

    def against(self, columns: Float64Matrix) -> Float64Matrix:
        """The transposed factor times these."""
        return np.vstack([part.T @ columns for part in self.parts])

    def mixed(self, mixes: Float64Matrix) -> Float64Matrix:
        """(mixes, length): each row of `mixes` has a weight for each component."""
        first, *others = self.parts
        total, done = mixes[:, : first.shape[1]] @ first.T, first.shape[1]
        for part in others:
            total += mixes[:, done : done + part.shape[1]] @ part.T
            done += part.shape[1]
        return total


class Spectrum:
    """A thin product's SVD. Raises LinAlgError for values that are not finite."""

    def __init__(self, left: Side, right: Side) -> None:
        some = np.hstack([part[:: max(len(part) // TIE_COLUMNS, 1)] for part in right.parts])
        some *= np.linspace(0, math.sqrt(TIE_BREAK), len(some))[:, None]
        gram = some.T @ some + right.gram
        gram[np.diag_indices(len(gram))] *= 1 + JITTER
        gram[np.diag_indices(len(gram))] += 1e-200
        self._left, self._right, self._root = left, right, np.linalg.cholesky(gram).T
        self._pulled = self._root @ left.gram
        squares, vectors = np.linalg.eigh(self._pulled @ self._root.T)
        self.squares, self._mixes = np.maximum(squares[::-1], 0), vectors.T[::-1]  # of the singular values, falling

    def rows(self, components: slice) -> Float64Matrix:
        """Right singular vectors."""
        return self._right.mixed((self._mixes[components] / self.squares[components, None]) @ self._pulled)

    def columns(self, components: slice, signs: Array) -> Float64Matrix:
        """Left singular vectors, times their values and these signs."""
        return self._left.mixed((self._mixes[components] * signs[:, None]) @ self._root).T


class Thin:
    def __init__(self, left: Side, right: Side) -> None:
        self.left, self.right, self._spectrum = left, right, Once[Spectrum]()

    @classmethod
    def of(cls, shape: tuple[int, int], pairs: Iterable[Pair], tiles: Sequence[range] = ()) -> "Thin":
        return cls(Side(np.empty((shape[0], 0)), None, tiles), Side(np.empty((shape[1], 0)))).plus(pairs)

    def plus(self, pairs: Iterable[Pair]) -> "Thin":
        left, right = self.left, self.right
        for b, a in pairs:
            if len(a):
                left = Side(b, left if left.depth else None, left.tiles)
                right = Side(a.T, right if right.depth else None)
        return Thin(left, right)

    def of_rows(self, rows: range) -> "Thin":
        return Thin(self.left.of_rows(rows), self.right)

    def factored(self) -> Factored:
        """The same product, in the same memory."""
        pairs = [(b, a.T) for b, a in zip(self.left.parts, self.right.parts, strict=True)]
        return Factored((len(self.left.parts[0]), len(self.right.parts[0])), pairs)

    def products(self) -> Float64Matrix:
        """The inner products of the components. Their sum is the squared norm."""
        return self.left.gram * self.right.gram

    def reach(self) -> float:
        """The sum of the components' norms, by which rounding errors are bounded."""
        return math.fsum(np.sqrt(self.left.gram.diagonal() * self.right.gram.diagonal()))

    def spectrum(self) -> Spectrum:
        return self._spectrum.get(lambda: Spectrum(self.left, self.right))

    def forget_spectrum(self) -> None:
        self._spectrum = Once()


def add_entries(left: Array, right: Array, places: tuple[Array, Array], out: Array) -> None:
    """Of `left @ right.T`. Both are C-contiguous, and in int8 or in float64."""
    if left.shape[1]:
        _kernels.add_entries(places, left, right, left.shape[1], left.itemsize, out)

"""Tells a trainer that keeps the model in memory which weights a new version changes."""

from collections.abc import Callable

import numpy as np

from exactmerge.arithmetic.grid import moved
from exactmerge.arithmetic.rounding import start
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.client.site.rebuilding import Rebuilt
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer

DENSE_SHARE = 1 / 8  # of the entries, above which copying them all is quicker


class Change:
    """One matrix's new shared base, beside the one that the trainer holds. It is computed on demand."""

    def __init__(self, layout: Layout, matrix: int, rebuilt: Rebuilt, changed: bool, follows: bool) -> None:
        self.changed = changed
        self._layout, self._matrix, self._shared = layout, matrix, rebuilt.shared
        self._earlier = rebuilt.earlier if follows else None

    def whole(self) -> Array:
        """As (out, in), in the dtype that sites get."""
        dtype, module = FLOATS[self._layout.start_dtype(self._matrix)], self._layout.matrices[self._matrix].module
        return start(self._shared, None, 0, dtype, self._matrix, module)

    def sparse(self) -> tuple[Array, Array] | None:
        """The positions in the flattened whole that have changed, and their values. None if it is best copied whole."""
        old, new = self._earlier, self._shared.grid
        if not (self.changed and old and new and old.centred == new.centred):
            return None
        flags = moved(old, new)
        if np.count_nonzero(flags) > DENSE_SHARE * flags.size:
            return None
        positions = np.flatnonzero(flags)
        return positions, self.whole().reshape(-1)[positions]


# Gets a matrix's number, its change and its head. It is called from several threads, in any order.
Each = Callable[[int, Change, Head], None]


class Changes:
    """The output of a fetch."""

    size = 0

    def __init__(self, version: Unfolded, since: Unfolded | None, each: Each) -> None:
        self._layout, self._each, self._changed = version.layout, each, set(version.changed_since(since))
        self._follows = since is not None and version.published.manifest.parent == since.published.digest

    def matrix(self, matrix: int, rebuilt: Rebuilt) -> None:
        self._each(matrix, Change(self._layout, matrix, rebuilt, matrix in self._changed, self._follows), rebuilt.head)

    def fixed(self, chunk: int, read: Callable[[], Buffer]) -> None:
        pass

"""Tells a trainer that keeps the model in memory which weights a new version changes."""

from collections.abc import Callable

from exactmerge.arithmetic.rounding import start, start_at
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.client.site.rebuilding import Rebuilt
from exactmerge.client.site.unfolded import Unfolded
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer

DENSE_SHARE = 1 / 16  # of the entries, above which copying them all is quicker


class Change:
    """One matrix's new shared base, beside the one that the trainer holds. It is computed on demand."""

    def __init__(self, layout: Layout, matrix: int, rebuilt: Rebuilt, changed: bool, follows: bool) -> None:
        self.changed = changed
        self._matrix, self._shared = matrix, rebuilt.shared
        self._dtype, self._module = FLOATS[layout.start_dtype(matrix)], layout.matrices[matrix].module
        self._moved = rebuilt.moved if changed and follows else None

    def whole(self) -> Array:
        """As (out, in), in the dtype that sites get."""
        return start(self._shared, None, 0, self._dtype, self._matrix, self._module)

    def sparse(self) -> tuple[Array, Array] | None:
        """The positions in the flattened whole that have changed, and their values. None if it is best copied whole."""
        if self._moved is None or len(self._moved) > DENSE_SHARE * self._shared.base.size:
            return None
        return self._moved, start_at(self._shared, self._moved, self._dtype, self._matrix, self._module)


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

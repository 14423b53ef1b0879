"""The changes of a trainer's weights that were worked out before their version was published."""

import tempfile
import weakref
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from exactmerge.arithmetic.types import Array, Head
from exactmerge.client.shelf import Shelf, Shelved
from exactmerge.client.site.pull.changes import Change, Changes
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.workers import memory_bytes


class _Kept(NamedTuple):
    """A matrix's change: nothing, its whole, or some of its entries."""

    values: Array | Shelved | None = None
    positions: Array | Shelved | None = None


class _KeptChange(Change):
    """What was not kept is made from the workspace's pieces."""

    def __init__(self, version: Unfolded, matrix: int, kept: _Kept, shelf: Shelf) -> None:
        super().__init__(version, matrix, {})
        self.changed, self._kept, self._shelf = kept.values is not None, kept, shelf

    def whole(self, head: Head | None = None, start_rank: int = 0) -> Array:
        values, positions = self._kept
        if values is None or positions is not None or head is not None:
            return super().whole(head, start_rank)
        self._kept = _Kept()  # The caller may write to it.
        return self._shelf.take(values)

    def sparse(self) -> tuple[Array, Array] | None:
        values, positions = self._kept
        return None if values is None or positions is None else (self._shelf.take(positions), self._shelf.take(values))


class Ready:
    """Each change serves only between the very bases that it was made for. What does not fit in memory is in a file."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._kept: dict[object, _Kept] = {}

    @cached_property
    def _shelf(self) -> Shelf:
        file = tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115
        weakref.finalize(shelf := Shelf(file, memory_bytes() // 2), file.close)
        return shelf

    def filling(self, expected: Unfolded, since: Unfolded) -> Changes:
        """The output of a fetch ahead. It goes on where an earlier one stopped."""
        put, known = self._shelf.put, self._changes(expected, since)
        done = set(known)

        def keep(matrix: int, change: Change, _: Head) -> None:
            if matrix in done:
                return
            if entries := change.sparse():
                kept = _Kept(put(entries[1]), put(entries[0]))
            else:
                kept = _Kept(put(change.whole()) if change.changed else None)
            self._kept[_step(expected, since, matrix)] = kept

        return Changes(expected, since, keep, known)

    def take(self, version: Unfolded, since: Unfolded) -> dict[int, Change]:
        """Those that lead from `since` to this version, by matrix. All others are dropped."""
        found, self._kept = self._changes(version, since), {}
        return found

    def _changes(self, version: Unfolded, since: Unfolded) -> dict[int, Change]:
        if not self._kept or version.origin.model_id != since.origin.model_id:
            return {}
        found = {at: self._kept.get(_step(version, since, at)) for at in range(len(version.layout.matrices))}
        return {at: _KeptChange(version, at, kept, self._shelf) for at, kept in found.items() if kept is not None}


def _step(version: Unfolded, since: Unfolded, matrix: int) -> object:
    """Names all that a matrix's change follows from."""
    manifests = version.published.manifest, since.published.manifest
    results = (each.shards[tile.shard] for tile in version.layout.tiles_of(matrix) for each in manifests)
    return matrix, manifests[0].origin, *((result.base, result.grid_hash) for result in results)

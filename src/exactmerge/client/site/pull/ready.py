"""The changes of a trainer's weights that were worked out before their version was published."""

import threading
from typing import NamedTuple

from exactmerge import machine
from exactmerge.arithmetic.types import Array, Head
from exactmerge.client.site.pull.changes import DENSE_SHARE, Change, Changes, Each
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.workers import memory_bytes

SPARING_SHARE = 1 / 4  # of the entries, up to which they take less memory than their whole matrix


class _Kept(NamedTuple):
    """A matrix's change: nothing, its whole, or some of its entries."""

    values: Array | None = None
    positions: Array | None = None


class _KeptChange(Change):
    """What was not kept is made from the workspace's pieces."""

    def __init__(self, version: Unfolded, matrix: int, kept: _Kept) -> None:
        super().__init__(version, matrix, {})
        self.changed, self._kept = kept.values is not None, kept

    def _whole(self, head: Head | None, start_rank: int) -> Array:
        values, positions = self._kept
        if values is None or positions is not None or head is not None:
            return super()._whole(head, start_rank)
        self._kept = _Kept()  # The caller may write to it.
        return values

    def entries(self, most_share: float) -> tuple[Array, Array] | None:
        values, positions = self._kept
        return None if values is None or positions is None else (positions, values)


class Ready:
    """As many as fit in memory. Each serves only between the very bases that it was made for."""

    def __init__(self) -> None:
        self._kept: dict[object, _Kept] = {}
        self._bytes_left, self._lock = memory_bytes(), threading.Lock()
        self._unwanted: set[int] = set()

    def learning_from(self, each: Each) -> Each:
        """Nothing is kept for a matrix that the trainer takes in another form, such as quantized or with its tail.

        Nor for one that has had a spill twice in a row. It will mostly have another, which changes every weight.
        """

        def hand_on(matrix: int, change: Change, head: Head) -> None:
            each(matrix, change, head)
            if change.calls == {"whole"} or change.is_spilled_again:
                self._unwanted.add(matrix)

        return hand_on

    def filling(self, expected: Unfolded, since: Unfolded) -> Changes:
        """The output of a fetch ahead. It goes on where an earlier one stopped."""
        specs, known = expected.layout.matrices, self._changes(expected, since)
        most_share = DENSE_SHARE if 4 * sum(spec.size for spec in specs) <= memory_bytes() else SPARING_SHARE
        done = self._unwanted.union(known)

        def keep(matrix: int, change: Change, _: Head) -> None:
            # The training needs its memory at the same time, and so may other sites on this machine.
            if matrix in done or self._bytes_left <= 0 or machine.spare_memory() < 2 * memory_bytes():
                return
            if entries := change.entries(most_share):
                kept = _Kept(entries[1], entries[0])
            else:
                kept = _Kept(change.whole() if change.changed else None)
            with self._lock:
                self._bytes_left -= sum(array.nbytes for array in kept if array is not None)
                if self._bytes_left >= 0:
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
        return {at: _KeptChange(version, at, kept) for at, kept in found.items() if kept is not None}


def _step(version: Unfolded, since: Unfolded, matrix: int) -> object:
    """Names all that a matrix's change follows from."""
    manifests = version.published.manifest, since.published.manifest
    results = (each.shards[tile.shard] for tile in version.layout.tiles_of(matrix) for each in manifests)
    return matrix, manifests[0].origin, *(result.shared_base for result in results)

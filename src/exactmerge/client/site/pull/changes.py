"""Tells a trainer that keeps the model in memory which weights a new version changes. It sees only whole matrices."""

import threading
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.rounding import start_at
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.client.http.download import Span
from exactmerge.client.site.pull.rebuilding import Rebuilder, Rebuilt
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard, Tile

DENSE_SHARE = 1 / 16  # of the entries, above which copying them all is quicker


class Change:
    """One matrix's new shared base, beside the one that the trainer holds. It is computed on demand."""

    def __init__(self, version: Unfolded, matrix: int, tiles: Mapping[Tile, Rebuilt]) -> None:
        """`tiles` are those that differ."""
        self.changed = bool(tiles)
        self._version, self._matrix, self._tiles = version, matrix, tiles
        self.calls: set[str] = set()  # by the trainer
        self.is_spilled_again = False  # Both bases have a spill.

    def whole(self, head: Head | None = None, start_rank: int = 0) -> Array:
        """As (out, in), in the dtype that sites get. With `head`, its components past `start_rank` are folded in."""
        self.calls.add("whole")
        return self._whole(head, start_rank)

    def sparse(self) -> tuple[Array, Array] | None:
        """The positions in the flattened whole that have changed, and their values. None if it is best copied whole."""
        self.calls.add("sparse")
        return self.entries(DENSE_SHARE)

    def _whole(self, head: Head | None, start_rank: int) -> Array:
        return self._version.assemble(self._matrix, self._grid, head, start_rank)

    def entries(self, most_share: float) -> tuple[Array, Array] | None:
        """As `sparse`, with None if more than this share of them have changed."""
        layout = self._version.layout
        spec, dtype = layout.matrices[self._matrix], FLOATS[layout.start_dtype(self._matrix)]
        moves = {tile: moved for tile, (_, moved) in self._tiles.items() if moved is not None}
        count, done = sum(map(len, moves.values())), 0
        if not self.changed or len(moves) < len(self._tiles) or count > most_share * spec.rows * spec.columns:
            return None
        positions, values = np.empty(count, np.int32), np.empty(count, dtype)
        for tile, moved in moves.items():
            shared, part = Shared(self._version.dense(tile), self._grid(tile)), slice(done, done := done + len(moved))
            positions[part] = moved + tile.rows.start * tile.columns
            values[part] = start_at(shared, moved, dtype, tile.number, spec.module)
        return positions, values

    def _grid(self, tile: Tile) -> Grid | None:
        return self._tiles[tile].grid if tile in self._tiles else self._version.grid(tile)


# Gets a matrix's number, its change and its head. It is called from several threads, in any order.
Each = Callable[[int, Change, Head], None]


def _spilled(version: Unfolded) -> set[int]:
    results = version.published.manifest.shards
    return {tile.matrix for tile in version.layout.tiles if results[tile.shard].spill.size}


class Changes:
    """The output of a fetch. `known` has the changes that need no working out, by matrix, and is used up."""

    size = 0

    def __init__(self, version: Unfolded, since: Unfolded | None, each: Each, known: dict[int, Change]) -> None:
        self._version, self._each, self._known = version, each, known
        changed = map(version.layout.shards.__getitem__, version.shards_changed_since(since))
        self._changed = {shard.number for shard in changed if not all(matrix in known for matrix in shard.matrices)}
        self._patched: set[int] = set()  # the shards that the last patch leads to from what the trainer holds
        if since is not None and version.published.manifest.parent == since.published.digest:
            pairs = enumerate(zip(since.published.manifest.shards, version.published.manifest.shards, strict=True))
            self._patched = {
                shard for shard, (old, new) in pairs if old.base == new.base and not (old.spill.size or new.spill.size)
            }
        self._spilled_again = _spilled(version) & _spilled(since) if since else set()
        self._gathered: defaultdict[int, dict[Tile, Rebuilt | None]] = defaultdict(dict)  # None if it is as it was
        self._lock = threading.Lock()

    def held_bytes(self, shard: Shard) -> int:
        return shard.weights + self._version.layout.base_bytes(shard)

    def needs_grids(self, shard: Shard) -> bool:
        return shard.number in self._changed

    def shard(self, shard: Shard, heads: Mapping[int, Head], grids: Sequence[Rebuilt], rebuilder: Rebuilder) -> None:
        for at, tile in enumerate(shard.tiles):
            tiles = self._version.layout.tiles_of(tile.matrix)
            with self._lock:
                gathered = self._gathered[tile.matrix]
                gathered[tile] = self._difference(shard, grids[at]) if self.needs_grids(shard) else None
                if len(gathered) < len(tiles):
                    continue
            differing = {each: rebuilt for each in tiles if (rebuilt := gathered[each])}
            change = self._known.get(tile.matrix) or Change(self._version, tile.matrix, differing)
            change.is_spilled_again = tile.matrix in self._spilled_again
            self._each(tile.matrix, change, heads[tile.matrix])
            del self._gathered[tile.matrix]  # Only now, since a second try would bring this tile alone.
        for matrix in shard.matrices:  # And a second try brings a whole group again.
            if matrix not in self._gathered:
                self._known.pop(matrix, None)

    def _difference(self, shard: Shard, rebuilt: Rebuilt) -> Rebuilt | None:
        if shard.number not in self._patched or rebuilt.moved is None:
            return Rebuilt(rebuilt.grid)
        return rebuilt if len(rebuilt.moved) else None

    def fixed(self, span: Span, read: Callable[[], Buffer]) -> None:
        pass

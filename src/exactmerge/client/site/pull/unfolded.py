"""A version as its pieces, for a trainer that keeps the model in memory."""

import contextlib
import threading
from collections.abc import Callable, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar, cast

import numpy as np

from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.types import FLOATS, Array, Empty, Head, Spill
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.targets import select_for_site
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.download import Span, download
from exactmerge.client.http.versions import Version, fixed_spans, get_version
from exactmerge.client.site.pull.catchup import ways_of
from exactmerge.client.site.pull.pieces import Pieces, heads_name, name_of
from exactmerge.client.site.pull.pulling import load_origin, load_version
from exactmerge.client.site.pull.rebuilding import Rebuilder
from exactmerge.client.tiles import TileWriter, fold
from exactmerge.client.units import whole_number
from exactmerge.client.workers import Scratch, in_runs, shard_threads
from exactmerge.codec.shard import bases_in, grids_in, heads_in, parse_plain_heads, spill_bases_in, spills_in
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.manifest import Origin
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard, Tile

T = TypeVar("T")


class _LastShard(threading.local):
    """What each thread last read of a group, whose matrices are mostly asked for one after another."""

    def __init__(self) -> None:
        self._by_kind: dict[str, tuple[int, Any]] = {}

    def get(self, kind: str, shard: Shard, read: Callable[[Shard], T]) -> T:
        number, found = self._by_kind.pop(kind, (None, None))
        if number != shard.number:
            found = read(shard)
        if len(shard.tiles) > 1:
            self._by_kind[kind] = shard.number, found
        return cast(T, found)


class Unfolded:
    """The merged weights of matrix `i` are `base(i)` plus the product of `head(i)`. Matrices are (out, in).

    It reads from the workspace and checks the hashes. What is missing or damaged there is fetched again.
    """

    def __init__(self, client: Client, pieces: Pieces, origin: Origin, version: Version) -> None:
        self._client, self._pieces = client, pieces
        self.origin, self.layout, self.published = origin, origin.layout, version
        self.version = version.number
        self.heeded = ""  # the site's withdrawals before the pull, which sets this
        self._last, self._room = _LastShard(), Scratch()

    @classmethod
    def load(cls, client: Client, pieces: Pieces, model: str, number: int, manifest: str) -> "Unfolded":
        version = client.run(load_version(client.transport, pieces, model, number, manifest))
        return cls(client, pieces, client.run(load_origin(client.transport, pieces, version)), version)

    def stamp(self, rank: int, targets: Sequence[str] | None = None) -> Stamp:
        """The start of a site that trains these matrices from the first `rank` components of their heads."""
        rank = whole_number(rank, "the rank", 0)
        if rank > self.layout.max_rank:
            raise Refused(f"rank {rank} is above this model's largest rank, {self.layout.max_rank}")
        matrices = tuple(select_for_site(self.layout, target_list(targets)))
        return Stamp(self.origin.model_id, self.version, self.published.digest, rank, matrices, heeded=self.heeded)

    def changed_since(self, earlier: "Unfolded | None") -> list[int]:
        """The matrices whose shared base differs, and those that share a shard with one."""
        shards = map(self.layout.shards.__getitem__, self.shards_changed_since(earlier))
        return sorted({tile.matrix for shard in shards for tile in shard.tiles})

    def shards_changed_since(self, earlier: "Unfolded | None") -> list[int]:
        if earlier is None or earlier.origin.model_id != self.origin.model_id:
            return list(range(len(self.layout.shards)))
        pairs = enumerate(zip(earlier.published.manifest.shards, self.published.manifest.shards, strict=True))
        return [shard for shard, (old, new) in pairs if old.shared_base != new.shared_base]

    def base(self, matrix: int) -> Array:
        """The shared base, which has the grid and the spill in it, in the dtype that sites get."""
        return self.assemble(matrix, self.grid)

    def original(self, matrix: int) -> Array:
        """As version 0 has it, which the cluster always keeps."""
        first = self._client.run(get_version(self._client.transport, self.origin.model, 0))
        return Unfolded(self._client, self._pieces, self.origin, first).base(matrix)

    def head(self, matrix: int) -> Head:
        return self.start_of(matrix, self.layout.head_rank(matrix))

    def start_of(self, matrix: int, rank: int) -> Head:
        """The first components of a head."""
        shard = self.layout.head_shard(matrix)
        head = self._last.get("head", shard, self._heads)[shard.matrices.index(matrix)]
        return Head(head.b[:, :rank].copy(), head.a[:rank].copy())

    def folded(self, matrix: int, stamp: Stamp) -> Array:
        """The matrix as a pull with this stamp writes it."""
        return self.assemble(matrix, self.grid, self.head(matrix), stamp.start_rank(self.layout, matrix))

    def assemble(
        self, matrix: int, grid: Callable[[Tile], Grid | None], head: Head | None = None, start_rank: int = 0
    ) -> Array:
        spec = self.layout.matrices[matrix]
        whole = np.empty((spec.rows, spec.columns), FLOATS[self.layout.start_dtype(matrix)])
        for tile in self.layout.tiles_of(matrix):
            self._fold(tile, grid(tile), head, start_rank, whole[tile.slice])
        return whole

    def _fold(self, tile: Tile, grid: Grid | None, head: Head | None, start_rank: int, out: Array) -> None:
        fold(self.layout, tile, Shared(self.dense(tile), grid), head, start_rank, out, self.spill(tile))

    def dense(self, tile: Tile) -> Array:
        """What the tile's grid is added to. The thread's next call may overwrite it."""
        shard = self.layout.shards[tile.shard]
        return self._last.get("base", shard, self._bases)[tile.number - shard.tiles[0].number]

    def grid(self, tile: Tile) -> Grid | None:
        shard = self.layout.shards[tile.shard]
        return self._last.get("grid", shard, self._grids)[tile.number - shard.tiles[0].number]

    def spill(self, tile: Tile) -> Spill | None:
        if not self.published.manifest.shards[tile.shard].spill.size:
            return None
        shard = self.layout.shards[tile.shard]
        return self._last.get("spill", shard, self._spills)[tile.number - shard.tiles[0].number]

    def _heads(self, shard: Shard) -> list[Head]:
        if (result := self.published.manifest.shards[shard.number]).head_hash:
            with contextlib.suppress(Damaged):
                return parse_plain_heads(self._pieces.read(heads_name(shard.number, result)), shard)
        return heads_in(self._read(self.published.spans("head")[shard.number]), shard)

    def _spills(self, shard: Shard) -> list[Spill | None]:
        spans, first = self.published.spans("spill"), self.layout.head_shard(shard.matrices.start)
        basis = None if shard.heads else spill_bases_in(self._read(spans[first.number]), first)[0]
        return spills_in(self._read(spans[shard.number]), shard, basis)

    def _bases(self, shard: Shard) -> list[Array]:
        return bases_in(self._read(self.published.spans("base")[shard.number], self._room.empty), shard)

    def _grids(self, shard: Shard) -> list[Grid | None]:
        with contextlib.suppress(Damaged):
            way = ways_of(shard.number, self._chain, self._pieces, set())[0].grid
            return [tile.grid for tile in Rebuilder(self._pieces, self.layout, self.published).grids(shard, way)]
        return grids_in(self._read(self.published.spans("grid")[shard.number]), shard)

    @cached_property
    def _chain(self) -> list[Version]:
        return self._pieces.chain(self.published)

    def tensor(self, key: str) -> Array:
        """A tensor that no round changes, as the checkpoint stores it. One that is not a float comes as bytes."""
        data = self._fixed("tensor", key)
        tensor = next(tensor for tensor in self.layout.tensors if tensor.key == key)
        if tensor.dtype not in FLOATS:
            return np.frombuffer(data, np.uint8)
        return np.frombuffer(data, FLOATS[tensor.dtype]).reshape(tensor.shape)

    def file(self, name: str) -> bytes:
        """One that travels with the weights. Empty if the model has none of that name."""
        return self._fixed("file", name)

    def _fixed(self, kind: str, name: str) -> bytes:
        chunks = zip(self.layout.fixed_chunks(), fixed_spans(self.origin), strict=True)
        return b"".join(self._read(span) for chunk, span in chunks if (chunk.kind, chunk.name) == (kind, name))

    def write_base(self, folder: Path, stamp: Stamp | None = None) -> None:
        """The shared base as a checkpoint: with no part of the head in it, or as a pull with this stamp writes it."""
        layout, chunks, room = self.layout, self.layout.fixed_chunks(), Scratch()
        writer = TileWriter(folder, layout, layout.site_dtype, self._pieces.folder)

        def write_matrix(matrix: int) -> None:
            head, start_rank = (self.head(matrix), stamp.start_rank(layout, matrix)) if stamp else (None, 0)
            for tile in layout.tiles_of(matrix):
                values = room.empty(tile.shape, FLOATS[layout.start_dtype(matrix)])
                self._fold(tile, self.grid(tile), head, start_rank, values)
                writer.write_tile(tile, values)

        with in_runs(shard_threads(layout)) as spread:
            spread(lambda span: writer.write_fixed(chunks[span.item], self._read(span)), fixed_spans(self.origin))
            spread(write_matrix, range(len(layout.matrices)))
        writer.close(sync=False)

    def _read(self, span: Span, empty: Empty = np.empty) -> Buffer:
        with contextlib.suppress(Damaged):
            return self._pieces.read(name_of(span), empty=empty)
        data = bytearray()

        async def receive(_: Span, buffers: list[Buffer]) -> None:
            for buffer in buffers:
                data.extend(buffer)

        self._client.run(download(self._client.transport, [span], receive))
        self._pieces.write(name_of(span), [data])
        return data


def target_list(targets: Sequence[str] | None) -> list[str] | None:
    """A lone string would otherwise be read as a list of its letters."""
    if isinstance(targets, str):
        return [name.strip() for name in targets.split(",") if name.strip()]
    return None if targets is None else list(targets)

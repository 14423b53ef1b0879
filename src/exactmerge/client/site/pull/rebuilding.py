"""Makes a shard's heads and grids from a workspace's pieces, and keeps what the next version starts from."""

import contextlib
from collections.abc import Iterator, Sequence
from itertools import chain, groupby
from typing import Any, NamedTuple

import numpy as np

from exactmerge.arithmetic.grid import Grid
from exactmerge.arithmetic.types import Array, Empty, Head
from exactmerge.client.http.download import Span
from exactmerge.client.http.versions import Version
from exactmerge.client.site.pull.catchup import Way
from exactmerge.client.site.pull.pieces import COUNTS, FACTORS, TRACE, Pieces, cells_name, heads_name, name_of, trace_of
from exactmerge.client.workers import Scratch
from exactmerge.codec.patch import Patched, encode_trace, follow_patch, follow_traces, parse_plain_grid, plain_grid
from exactmerge.codec.shard import (
    bases_in,
    by_tile,
    grid_of,
    grids_in,
    head_piece,
    heads_in,
    parse_plain_heads,
    patched_heads,
    plain_heads,
)
from exactmerge.errors import Damaged
from exactmerge.formats import bundle
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, digest
from exactmerge.formats.shards import Shard, Tile

# A grid is written out once in so many versions, each shard in its own turn. Meanwhile traces lead to it.
# A pull that folds writes far more than that anyway, and has less time to spare for traces.
WRITE_EVERY, WRITE_EVERY_FOLDING = 12, 6
SMALL_ENTRIES = 1 << 20  # Such a pull writes every smaller grid, which is quicker than following its traces.
DENSE_BITS = 0.5  # a weight. After a longer patch or whole grid, writing the grid is quicker than following traces.
NOWHERE = np.empty(0, np.intp)


class Rebuilt(NamedTuple):
    """One tile's grid."""

    grid: Grid | None
    moved: Array | None = None  # the positions of all entries that the last patch changed, unless that is every entry

    def then(self, patched: Patched, patches: int = 1) -> "Rebuilt":
        is_known = patches == 1 and self.grid and patched.grid.centred == self.grid.centred
        return Rebuilt(patched.grid, patched.moved if is_known else None)

    def replaced(self, grid: Grid | None) -> "Rebuilt":
        return Rebuilt(grid, None if grid or self.grid else NOWHERE)

    def to_patch(self) -> tuple[Grid, Empty]:
        """The grid, and memory for the next one's cells: its own, where that will do."""
        if (grid := self.grid) is None:
            raise Damaged("a patch has no grid to go on from")

        def empty(shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
            return grid.cells if grid.cells.dtype == dtype and grid.cells.flags.writeable else np.empty(shape, dtype)

        return grid, empty


def plain_bundle(grids: Sequence[Grid | None]) -> tuple[list[Buffer], str]:
    """A shard's grids as a workspace keeps them, and their hash."""
    plain = [plain_grid(grid) if grid else [] for grid in grids]
    buffers = [bundle.index([sum(map(len, each)) for each in plain]), *chain.from_iterable(plain)]
    return buffers, bundle.joint_hash([digest(*each) if each else "" for each in plain])


def _in_passes(patches: Sequence[Span]) -> Iterator[list[Span]]:
    """A patch takes a pass over the cells, and so does a whole run of traces."""
    return (list(run) for _, run in groupby(patches, lambda span: span.kind == TRACE or span))


def _take_step(old: Rebuilt, step: bundle.Step, tile: Tile, tracing: bool) -> tuple[Rebuilt, bytes]:
    """And the step's trace, which is empty if it leaves no grid."""
    if not len(step.patch):
        return old.replaced(grid_of(step.whole, tile)), b""
    grid, empty = old.to_patch()
    patched = follow_patch(grid, step.patch, tile.number, empty)
    return old.then(patched), encode_trace(patched) if tracing else b""


def _take_traces(old: Rebuilt, *traces: Buffer) -> Rebuilt:
    if not len(traces[-1]):
        return old.replaced(None)
    grid, empty = old.to_patch()
    return old.then(follow_traces(grid, traces, empty), len(traces))


class Rebuilder:
    """Only outcomes are hashed: if one is right, so was all that went into it. If not, all of that is deleted."""

    def __init__(
        self, pieces: Pieces, layout: Layout, version: Version, folding: bool = False, ahead: bool = False
    ) -> None:
        """`ahead` of its version, it keeps the last grid too: the site trains from that, and the guess may be wrong."""
        self._folding, self._ahead = folding, ahead
        # A fold is done with a shard before its thread takes the next. A trainer may keep one.
        self._cells_room: Empty = Scratch().empty if folding else np.empty
        self._base_room: Empty = Scratch().empty if folding else np.empty
        self._pieces, self._layout, self._version = pieces, layout, version

    def bases(self, shard: Shard) -> list[Array]:
        data = self._pieces.read(name_of(self._version.spans("base")[shard.number]), empty=self._base_room)
        return bases_in(data, shard)

    def heads(self, shard: Shard, way: Way) -> dict[int, Head]:
        """By matrix."""
        result, (source, *patches) = self._version.manifest.shards[shard.number], way.names
        with self._using(way):
            parse = parse_plain_heads if source.startswith(FACTORS) else heads_in
            heads = parse(self._pieces.read(source, check=not patches), shard)
            for name in patches:
                heads = patched_heads(heads, self._pieces.read(name, check=False), shard)
            if source != (name := heads_name(shard.number, result)):
                buffers = plain_heads(heads) if result.head_hash else [head_piece(heads)]
                self._check(shard, digest(*buffers), result.head_hash or result.head.hash)
                self._pieces.write(name, buffers)
        return dict(zip(shard.heads, heads, strict=True))

    def grids(self, shard: Shard, way: Way | None) -> list[Rebuilt]:
        """For each tile."""
        if way is None:
            return [Rebuilt(None)] * len(shard.tiles)
        result, count = self._version.manifest.shards[shard.number], len(shard.tiles)
        traces: dict[Span, Buffer] = {}
        writes = self._writes(shard, way)
        with self._using(way):
            tiles = list(map(Rebuilt, self._source(shard, way)))
            for spans in _in_passes(way.patches):
                datas = [self._pieces.read(name_of(span), check=False) for span in spans]
                if spans[0].kind == TRACE:
                    tiles = list(map(_take_traces, tiles, *(bundle.split(data, count) for data in datas)))
                    continue
                steps = bundle.split_steps(datas[0], count)
                writes |= any(len(step.whole) for step in steps)  # No trace leads to a grid that came whole.
                taken = [_take_step(*each, tracing=not writes) for each in zip(tiles, steps, shard.tiles, strict=True)]
                tiles, traces[spans[0]] = [tile for tile, _ in taken], bundle.join([trace for _, trace in taken])
            buffers, found = plain_bundle([tile.grid for tile in tiles])
            self._check(shard, found, result.counts_hash if way.names[0].startswith(COUNTS) else result.grid_hash)
        if writes:
            self._pieces.write(cells_name(shard.number, result), buffers)
        for span, trace in () if writes else traces.items():
            self._pieces.write(name_of(trace_of(span)), [trace])
        self._pieces.discard(way.names if writes and not self._ahead else map(name_of, traces))
        return tiles

    def _source(self, shard: Shard, way: Way) -> list[Grid | None]:
        if not isinstance(way.source, str):
            return grids_in(self._pieces.read(name_of(way.source), check=False), shard)
        items = by_tile(self._pieces.read(way.source, check=False, empty=self._cells_room), shard)
        return [parse_plain_grid(item, *tile.shape) if len(item) else None for item, tile in items]

    def _writes(self, shard: Shard, way: Way) -> bool:
        """Whether to keep the grids in their plain form, in place of the way to them."""
        if not way.spans:
            return False
        if self._folding and shard.weights <= len(shard.tiles) * SMALL_ENTRIES:
            return True
        if (self._folding or self._ahead) and not isinstance(way.source, str):  # Or each pull would decode it again.
            return True
        period = WRITE_EVERY_FOLDING if self._folding else WRITE_EVERY
        is_due = way.patches and (self._version.number + shard.number) % period == 0
        is_dense = any(8 * span.size > DENSE_BITS * shard.weights for span in way.spans)
        return bool(is_due or is_dense or len(way.patches) >= period)

    def _check(self, shard: Shard, found: str, wanted: str) -> None:
        if found != wanted:
            raise Damaged(f"the patched {self._layout.matrices[shard.matrices.start].module} does not match its hash")

    @contextlib.contextmanager
    def _using(self, way: Way) -> Iterator[None]:
        try:
            yield
        except Damaged:
            self._pieces.discard(way.names)
            raise

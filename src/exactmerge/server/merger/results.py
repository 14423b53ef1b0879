"""Makes one shard of a version from the stored pieces of an earlier one. Only the coroutines do I/O."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import Grid, typical_step
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.means import Mean
from exactmerge.arithmetic.types import FLOATS, Array, Head, Spill
from exactmerge.codec.finishing import Finished, finish_matrix, finish_tile, fold_tile
from exactmerge.codec.shard import bases_in, grid_of, heads_in, spill_bases_in
from exactmerge.formats import bundle
from exactmerge.formats.manifest import Against, Kind, Result
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard, Tile
from exactmerge.rounds import rules
from exactmerge.rounds.state.view import Model
from exactmerge.server.merger.keeping import AtHand
from exactmerge.server.merger.packing import CodedTile, Parent, coded_head, pack, pack_first, pack_fold
from exactmerge.server.merger.packing import PackedResult as PackedResult
from exactmerge.server.store.catalog import Catalog, address_in

NO_BASIS = np.empty((0, 0), np.int8)


@dataclass(frozen=True)
class Earlier:
    """A shard in the version that is the parent, or that a rollback repeats, as it is stored."""

    shard: Shard
    number: int  # of the version that is being made
    version: int
    parent: Parent
    norms: tuple[float, ...]  # of its matrices as they were created
    original: Buffer
    pieces: dict[Kind, Buffer]  # its heads, residuals and grids
    held: dict[Kind, Buffer]  # the heads and grids that sites have now. Neither has a grid that is on a dense base.
    grids: Sequence[Grid | None] = ()  # those of `pieces`, if the node still has them decoded


class RecordedHead(NamedTuple):
    """The next head of a matrix that is cut."""

    head: Head
    against: Against
    parent: Parent  # of the head's shard
    basis: Array = NO_BASIS  # of the spills


class GiveUp(NamedTuple):
    """A tile cannot keep promise 6 with the recorded head. `made` is for the head's shard, and has a B of zero."""

    shard: int
    replaces: str
    made: PackedResult


def seed_for(number: int, matrix: int) -> int:
    """From the round and the matrix alone, so that any node makes the same bytes."""
    return zlib.crc32(f"{number}/{matrix}".encode())


def first_version(shard: Shard, originals: Sequence[Array]) -> PackedResult:
    shapes = zip(shard.heads, shard.shapes, strict=False)
    heads = [first_head(shape.rows, shape.columns, shape.rank, seed_for(0, matrix)) for matrix, shape in shapes]
    return pack_first(heads, originals)


async def parent_of(catalog: Catalog, model: Model, number: int, shard: int) -> Parent:
    first, last = [(await catalog.manifest(model, version)).shards[shard].base for version in (0, number - 1)]
    return Parent(first, last, serves_raw=not (await catalog.layout(model)).is_sharded)


async def read_earlier(
    catalog: Catalog, model: Model, shard: int, version: int, at_hand: AtHand, folded: int | None = None
) -> Earlier:
    """For the round under way, or else for the version that is being `folded`, whose start has its parent's grid."""
    number, layout = folded or model.round.number, await catalog.layout(model)
    spec, exact = layout.shards[shard], (await catalog.exact(model, version)).shards[shard]
    parent, norms = await parent_of(catalog, model, number, shard), (await catalog.origin(model)).norms

    async def read(version: int, *kinds: Kind, **options: bool) -> dict[Kind, Buffer]:
        may_be_lost = model.round.gives_up_fold and version == model.version  # Sites then get the grid whole.
        if not may_be_lost and (await catalog.manifest(model, version)).shards[shard].base == parent.original:
            kinds += ("grid",)
        found = await catalog.stored(model, version, shard, kinds, at_hand.pieces, **options)
        return dict(zip(kinds, found, strict=True))

    held = pieces = await read(version, "head", "residual")
    if not folded and (version != number - 1 or (await catalog.manifest(model, version)).shards[shard].deferred):
        held = await read(number - 1, "head", is_exact=False)
    if not (spec.heads or folded) and model.round.restores is not None:
        holder = layout.head_shard(spec.matrices.start).number
        (pieces["head"],) = await catalog.stored(model, version, holder, ["head"], at_hand.pieces)
    (original,) = await catalog.stored(model, 0, shard, ["base"], at_hand.pieces)
    own_norms = tuple(norms[matrix] for matrix in spec.matrices)
    grids = at_hand.grids.get(exact.grid.hash, ())
    return Earlier(spec, number, version, parent, own_norms, original, pieces, held, grids if "grid" in pieces else ())


async def recorded_head(catalog: Catalog, model: Model, shard: int) -> RecordedHead | None:
    """Of the matrix to which this shard belongs."""
    layout = await catalog.layout(model)
    holder, number = layout.head_shard(layout.shards[shard].matrices.start), model.round.number
    if not (against := rules.against(model, holder.number)) or not (result := model.results[holder.number].result):
        return None
    head = await catalog.head_at(address_in(model, number, result, "head"), holder, holder.heads.start)
    read = partial(spill_bases_in, shard=holder)
    (basis,) = await catalog.decoded(address_in(model, number, result, "spill"), read)
    return RecordedHead(head, against, await parent_of(catalog, model, number, holder.number), basis)


def make(
    earlier: Earlier, totals: Sequence[Accumulator] | None, head: RecordedHead | None = None, spread: Spread = map
) -> PackedResult | GiveUp:
    """`totals` has a closed sum for each of the shard's matrices, and is None in a rollback.

    A shard that has only a tile needs the `head`.
    """
    if head:
        return _make_tile(earlier, totals[0] if totals else None, head, spread)
    shard, tiles = earlier.shard, list[CodedTile]()
    held = [total.head for total in totals] if totals else heads_in(earlier.held["head"], shard)
    heads = _next_heads(earlier, totals, spread)
    for at, source in enumerate(sources(earlier)):
        mean = totals[at].mean(source.tile.rows, spread) if totals else None
        last, is_held = source.last_grid()
        move, dtype = mean.move(heads[at]) if mean else None, FLOATS[shard.shapes[at].start_dtype]
        inputs = source.original, source.residual, last, move, heads[at], dtype, source.tile.number
        heads[at], finished = finish_matrix(*inputs, spread, source.is_as_sites_have_it)
        tiles.append(_coded(source, finished, is_held, mean))
    return pack(list(map(coded_head, heads, held)), tiles, earlier.parent, merged=bool(totals))


def fold(
    earlier: Earlier,
    totals: Sequence[Accumulator],
    heads: Sequence[Head],
    published: Result,
    borrowed: Sequence[Buffer],
    spills: Sequence[Spill | None],
    spread: Spread = map,
) -> PackedResult:
    """Of a deferred shard, whose matrices were published with these `heads` and `spills`. It uses up the sums."""
    tiles, baselines = [], []
    by_tile = zip(sources(earlier), totals, heads, spills, earlier.shard.shapes, strict=True)
    for source, total, head, spill, shape in by_tile:
        tile, dtype = source.tile, FLOATS[shape.start_dtype]
        total.drop_head()
        mean, rows = total.mean(tile.rows, spread), Head(head.b[tile.slice], head.a)
        stored = source.original, source.residual, source.own_grid()
        finished = fold_tile(*stored, mean.move(head), rows, dtype, tile.number, spread, spill)
        tiles.append(_coded(source, finished, True, mean))
        baselines += [finished.baseline] if finished.baseline else []
    made = pack_fold(tiles, earlier.parent, published, borrowed)
    return replace(made, baselines=baselines if len(baselines) == len(tiles) else ())


def _next_heads(earlier: Earlier, totals: Sequence[Accumulator] | None, spread: Spread) -> list[Head]:
    shard = earlier.shard
    if totals:
        heads = [
            total.next_head(typical_step(norm, shape.rows * shape.columns, FLOATS[shape.start_dtype]), spread)
            for total, norm, shape in zip(totals, earlier.norms, shard.shapes, strict=True)
        ]
    else:
        heads = heads_in(earlier.pieces["head"], shard)
    pairs = zip(heads, shard.matrices, strict=True)
    return [signed(head, matrix, earlier.version, earlier.number) for head, matrix in pairs]


def _make_tile(
    earlier: Earlier, total: Accumulator | None, recorded: RecordedHead, spread: Spread
) -> PackedResult | GiveUp:
    (source,), head = sources(earlier), recorded.head
    tile, dtype = source.tile, FLOATS[earlier.shard.shapes[0].start_dtype]
    mean = total.mean(tile.rows, spread) if total else None
    moving = mean or (None if head.b.any() else _no_update(earlier, tile))
    last, is_held = source.last_grid()
    move, rows = moving.move(head) if moving else None, Head(head.b[tile.slice], head.a)
    inputs = source.original, source.residual, last, move, rows, dtype, tile.number
    if finished := finish_tile(*inputs, spread, source.is_as_sites_have_it):
        return pack([], [_coded(source, finished, is_held, mean)], earlier.parent, recorded.against, bool(total))
    without = coded_head(Head(np.zeros_like(head.b), head.a), None)
    return GiveUp(
        recorded.against.shard, recorded.against.head, pack([without], [], recorded.parent, merged=bool(total))
    )


def _no_update(earlier: Earlier, tile: Tile) -> Mean:
    """If a rollback has given up the head that it repeats, this moves that into the residual."""
    (head,) = heads_in(earlier.pieces["head"], earlier.shard)
    total = Accumulator(head, 0, tiles=[tile.rows], makes_head=False)
    total.close(1)
    return total.mean(tile.rows)


class _Source(NamedTuple):
    """One tile of an `Earlier`."""

    tile: Tile
    original: Array
    residual: Buffer
    grid: Buffer
    held_grid: Buffer | None  # None if that is `grid`
    decoded: Grid | None  # `grid`, if that is at hand

    @property
    def is_as_sites_have_it(self) -> bool:
        return self.held_grid is None or self.held_grid == self.grid

    def own_grid(self) -> Grid | None:
        return self.decoded or grid_of(self.grid, self.tile)

    def last_grid(self) -> tuple[Grid | None, bool]:
        """The grid to go on from, and whether sites hold it.

        A rollback keeps the steps of the version that it repeats, so that the starts are repeated too.
        """
        grid = self.own_grid()
        if self.held_grid is None:
            return grid, True
        held = grid_of(self.held_grid, self.tile)
        return (held, True) if grid and held and grid.steps.equals(held.steps) else (grid, False)


def sources(earlier: Earlier) -> list[_Source]:
    shard, count = earlier.shard, len(earlier.shard.tiles)
    residuals, grids = (bundle.split(earlier.pieces.get(kind, b""), count) for kind in ("residual", "grid"))
    is_held = earlier.held is earlier.pieces
    held = [None] * count if is_held else bundle.split(earlier.held.get("grid", b""), count)
    decoded = earlier.grids or [None] * count
    return list(map(_Source, shard.tiles, bases_in(earlier.original, shard), residuals, grids, held, decoded))


def _coded(source: _Source, finished: Finished, is_held: bool, mean: Mean | None) -> CodedTile:
    pieces = {kind: piece for kind, piece in finished.pieces.items() if is_held or kind != "patch"}
    figures = (mean.norm, mean.error) if mean else (0.0, 0.0)
    return CodedTile(source.original, pieces, finished.grid_hash, *figures, finished.grid, finished.counts_hash)

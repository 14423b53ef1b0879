"""A shard's counts for a site that has any older ones, made without knowing which. See codec/README.md.

A syndrome has sums of the counts' bits, the most telling first. The further a site's own counts are off, the more of
them it reads. The cells' history comes apart, since only a site that goes on with patches needs it.
"""

import math
from collections.abc import Generator, Sequence
from dataclasses import replace
from itertools import accumulate

import numpy as np

from exactmerge.arithmetic.grid import HISTORY_BITS, Grid, Shared, Steps
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.types import Array
from exactmerge.codec import _polar, polar
from exactmerge.codec.integers import decode_integers, encode_integers
from exactmerge.codec.patch import PLAIN_HEADER_BYTES, blank_grid, plain_grid
from exactmerge.codec.shard import by_tile
from exactmerge.formats import bundle
from exactmerge.formats.manifest import Result
from exactmerge.formats.pack import Buffer, cut, digest
from exactmerge.formats.shards import TILE_WEIGHTS, Shard, Tile

Grids = Sequence[Grid | None]  # of a shard's tiles

WORK_BYTES = 12  # a weight, to make or decode either
SHARES = (1, 1, 1, 1, 4, 16, 16, 16)  # A syndrome has one in so many sums of each bit plane, from the lowest.
SAMPLE_ONE_IN, LEAST_SAMPLE = 1024, 1024
CHECK_BYTES = 8
ODDS_PER_NAT, SURE = 4, 127
FILLING = 128  # a difference that no lower bits have, and so marks the places past the last count


def has_syndrome(shard: Shard, result: Result) -> bool:
    """A smaller shard is not worth the requests, and a larger one the memory. Counts of float32 starts move too far."""
    fits = 1 << 16 <= shard.weights <= 2 * TILE_WEIGHTS
    return fits and bool(result.counts_hash) and 8 * result.grid.size <= 14 * shard.weights


def _low_bytes(grids: Grids, shard: Shard) -> Array:
    """Of each count, end to end."""
    return np.concatenate(
        [
            (grid.cells >> HISTORY_BITS).astype(np.uint8).reshape(-1) if grid else np.zeros(tile.weights, np.uint8)
            for grid, tile in zip(grids, shard.tiles, strict=True)
        ]
    )


def _sampled(shard: Shard) -> Array:
    return np.arange(max(shard.weights // SAMPLE_ONE_IN, LEAST_SAMPLE)) * 0x9E3779B1 % shard.weights


def _check(found: Array, planes: int) -> bytes:
    return bytes.fromhex(digest((found & (1 << planes) - 1).reshape(-1).data))[:CHECK_BYTES]


def _header_sizes(shard: Shard) -> list[int]:
    return [CHECK_BYTES * len(SHARES), len(_sampled(shard)), *(PLAIN_HEADER_BYTES + sum(t.shape) for t in shard.tiles)]


def plane_offsets(shard: Shard) -> list[int]:
    """The first is the header's size, and the last the whole syndrome's."""
    length, count = polar.frames_for(shard.weights)
    sizes = (math.ceil(length // share * count / 8) for share in SHARES)
    return list(accumulate(sizes, initial=sum(_header_sizes(shard))))


def encode_syndrome(grids: Grids, shard: Shard) -> bytes:
    frames = polar.dealt(counts := _low_bytes(grids, shard))
    parts: list[Buffer] = [*(_check(frames, plane + 1) for plane in range(len(SHARES))), counts[_sampled(shard)].data]
    for grid, size in zip(grids, _header_sizes(shard)[2:], strict=True):
        header, _, *scales = plain_grid(grid) if grid else (bytes(size), b"")
        parts += [header, *scales]
    sums = polar.transform(frames).take(polar.sending_order(len(frames)), axis=0)
    parts += [np.packbits(sums[: len(sums) // share] & 1 << plane).data for plane, share in enumerate(SHARES)]
    return b"".join(parts)


def _odds_and_entropy(differences: Array, plane: int) -> tuple[Array, float]:
    """Of this bit of a difference, by its lower bits. The sample may lack rare differences, which are mostly small."""
    sizes = np.abs(np.arange(256).astype(np.int8).astype(float))
    tallies = (np.bincount(differences, minlength=256) + 4 / (1 + sizes) ** 4).reshape(-1, 2, 1 << plane).sum(axis=0)
    table = np.rint(ODDS_PER_NAT * np.log(tallies[0] / tallies[1])).clip(-SURE, SURE).astype(np.int8)
    return table, float((tallies * np.log2(tallies.sum(axis=0) / tallies)).sum() / tallies.sum())


def _models(differences: Array) -> list[tuple[Array, float]]:
    return [_odds_and_entropy(differences, plane) for plane in range(len(SHARES))]


def _margin(entropy: float, length: int) -> float:
    """The bits a count beyond the entropy with which most planes decode, as measured."""
    return float(1.05 * length**-0.133 * (entropy + 3e-4) ** 0.6 * max(1 - entropy, 0) ** 0.75)


def decode_syndrome(old: Grids, shard: Shard, most_bytes: int | None) -> Generator[range, Buffer, Grids | None]:
    """Yields each range of the syndrome's bytes that it needs, and is sent them. The caller checks the grids.

    It gives up if all that there are will not do, or if they would come to more than `most_bytes`. None stands for
    what the counts take within a whole grid, which is the limit for a site that will need the history too.
    """
    offsets, (length, count) = plane_offsets(shard), polar.frames_for(shard.weights)
    checks, sample, *outlines = cut((yield range(offsets[0])), _header_sizes(shard))
    counts, some = _low_bytes(old, shard), np.frombuffer(sample, np.uint8)
    models, alone = _models(some - counts[_sampled(shard)]), sum(entropy for _, entropy in _models(some))
    most_bits = alone if most_bytes is None else 8 * most_bytes / shard.weights
    needed = np.array([min(entropy + _margin(entropy, length), 1) for _, entropy in models])
    if needed.sum() > most_bits or (needed * SHARES).max() > 1:
        return None
    held, found = polar.dealt(counts, FILLING), polar.dealt(counts)
    del counts
    for plane, ((table, entropy), check) in enumerate(zip(models, cut(checks, [CHECK_BYTES] * 8), strict=True)):
        entropy *= shard.weights / found.size
        sums, most_rows, margin = b"", length // SHARES[plane], _margin(entropy, length)
        rows, further = (entropy + margin) * length, (margin / 6 + 0.002) * length
        while True:
            known = polar.sending_order(length)[: min(math.ceil(rows), most_rows)]
            sums += bytes((yield range(offsets[plane] + len(sums), offsets[plane] + math.ceil(len(known) * count / 8))))
            decoded = _decode_plane(held, found, table, plane, known, sums)
            if _check(decoded, plane + 1) == check:
                break
            if rows >= most_rows:
                return None
            rows, further = rows + further, 1.4 * further
        # Most likely no count has moved further than these planes tell.
        found, likely = decoded, decoded - (decoded - held & 1 << plane) * 2
        if _check(likely, len(SHARES)) == checks[-CHECK_BYTES:]:
            likely -= held
            del held, found, decoded
            return _moved(old, shard, outlines, polar.gathered(likely.view(np.int8), shard.weights))
    return None


def _decode_plane(held: Array, found: Array, table: Array, plane: int, known: Array, sums: bytes) -> Array:
    """`found` is right in the planes below, and the result may be in this one too."""
    bits, is_known = np.zeros_like(found), np.zeros(len(found) + 1, np.int32)
    row = np.dtype((np.void, found.shape[1]))  # Indexing copies one of these far quicker than a row of an array.
    bits.view(row)[known, 0] = np.unpackbits(np.frombuffer(sums, np.uint8), count=len(known) * row.itemsize).view(row)
    is_known[known + 1] = 1
    _polar.decode_plane(held, found, table, 1 << plane, is_known.cumsum(dtype=np.int32), bits)
    return bits


def _moved(old: Grids, shard: Shard, outlines: Sequence[memoryview], moves: Array) -> Grids:
    grids = [
        blank_grid(each, *tile.shape) if each[0] else None for each, tile in zip(outlines, shard.tiles, strict=True)
    ]
    ends = list(accumulate(tile.weights for tile in shard.tiles))
    for grid, last, own in zip(grids, old, np.split(moves, ends[:-1]), strict=True):
        if grid:  # A count may wrap in a narrower cell, and wraps back with its move.
            cells = grid.cells
            cells[:] = own.reshape(cells.shape)
            cells *= 1 << HISTORY_BITS
            cells += last.without_history().cells.astype(cells.dtype, copy=False) if last else 0
    return grids


def _contexts(grid: Grid, tile: Tile) -> Array:
    """The middle of each cell, in eighths of a step."""
    eighths = Steps(8.0, *(np.zeros(side, np.int8) for side in tile.shape))
    shared = Shared(np.zeros(tile.shape, np.float32), Grid(eighths, grid.cells, centred=True))
    middles = fold_tail(shared, None, 0, shared.base.dtype, tile.number)
    middles += 64
    contexts: Array = middles.clip(0, 127, out=middles).astype(np.uint8)
    return contexts


def encode_history(grids: Grids, shard: Shard) -> Buffer:
    def coded(grid: Grid | None, tile: Tile) -> bytes:
        return encode_integers(grid.cells & (1 << HISTORY_BITS) - 1, _contexts(grid, tile)) if grid else b""

    return bundle.join(list(map(coded, grids, shard.tiles)))


def with_history(grids: Grids, data: Buffer, shard: Shard) -> Grids:
    """Of grids that have none. The caller checks the result."""

    def restored(grid: Grid, item: memoryview, tile: Tile) -> Grid:
        history = decode_integers(item, _contexts(grid, tile), "grid's history")
        return replace(grid, cells=grid.cells | history.astype(grid.cells.dtype))

    return [grid and restored(grid, *each) for grid, each in zip(grids, by_tile(data, shard), strict=True)]

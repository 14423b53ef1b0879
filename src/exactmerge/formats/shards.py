"""How a model's matrices are cut and grouped into even units of work. journal/shards.md has the reasons."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

TILE_WEIGHTS = 1 << 24
LEAST_SHARDS = 64  # that grouping leaves a small model, so that it still keeps several nodes' cores busy
GROUP_MATRICES = 256  # Each has a cost of its own, however few its weights.
# Stacked factors take memory for each row and column. A group may have one for so many weights, or this many in all.
WEIGHTS_A_LINE, FEW_LINES = 512, 4096
STRIP_ROWS = 64  # The products work on so many rows at once.


class Shape(NamedTuple):
    """What the arithmetic needs to know of a matrix."""

    rows: int
    columns: int
    rank: int  # of its head
    dtype: str  # of the checkpoint
    start_dtype: str  # of what sites pull


@dataclass(frozen=True, slots=True)
class Tile:
    """A run of whole rows of one matrix, with its own base, residual and grid."""

    number: int  # among all the model's tiles. It seeds the dither.
    shard: int
    matrix: int
    rows: range
    columns: int

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.rows), self.columns

    @property
    def weights(self) -> int:
        return len(self.rows) * self.columns

    @property
    def slice(self) -> slice:
        return slice(self.rows.start, self.rows.stop)


@dataclass(frozen=True, slots=True)
class Shard:
    """One result in the ledger, one blob, and one row of a manifest.

    It has the heads and tiles of some whole matrices, or only the head of a matrix that is cut, or one tile of that.
    """

    number: int
    heads: range  # the matrices whose heads it has
    tiles: tuple[Tile, ...]
    matrices: range  # whose records it is made from
    shapes: tuple[Shape, ...]  # of those. They have one dtype.
    part: int  # of an upload, which has their records

    @property
    def weights(self) -> int:
        return sum(tile.weights for tile in self.tiles)

    @property
    def is_whole(self) -> bool:
        return bool(self.heads and self.tiles)


def tile_count(shape: Shape, tile_weights: int) -> int:
    return min(shape.rows, -(-shape.rows * shape.columns // tile_weights))


def _cuts(shape: Shape, tile_weights: int) -> list[range]:
    count = tile_count(shape, tile_weights)
    unit = STRIP_ROWS if shape.rows >= count * STRIP_ROWS else 1
    strips = -(-shape.rows // unit)
    starts = [unit * (strips * at // count) for at in range(count)]
    return [range(*ends) for ends in pairwise([*starts, shape.rows])]


def _runs(shapes: Sequence[Shape], group_weights: int) -> Iterator[range]:
    first = weights = lines = 0
    most_lines = max(FEW_LINES, group_weights // WEIGHTS_A_LINE)
    for matrix, (rows, columns, _, dtype, _) in enumerate(shapes):
        weights, lines = weights + rows * columns, lines + rows + columns
        is_full = weights > group_weights or lines > most_lines or matrix - first == GROUP_MATRICES
        if matrix > first and (is_full or dtype != shapes[first].dtype):
            yield range(first, matrix)
            first, weights, lines = matrix, rows * columns, rows + columns
    yield range(first, len(shapes))


def shards_of(shapes: Sequence[Shape], tile_weights: int, group_weights: int) -> tuple[Shard, ...]:
    """Part of the layout's format: stored models rely on getting the same answer for ever."""
    shards, tiles = list[Shard](), list[Tile]()

    def tile(matrix: int, rows: range) -> Tile:
        tiles.append(Tile(len(tiles), len(shards), matrix, rows, shapes[matrix].columns))
        return tiles[-1]

    for part, run in enumerate(_runs(shapes, min(group_weights, tile_weights)), 1):
        cuts, source = _cuts(shapes[run.start], tile_weights), (run, tuple(shapes[run.start : run.stop]), part)
        if len(cuts) == 1:
            whole = tuple(tile(matrix, range(shapes[matrix].rows)) for matrix in run)
            shards.append(Shard(len(shards), run, whole, *source))
            continue
        shards.append(Shard(len(shards), run, (), *source))
        for rows in cuts:
            shards.append(Shard(len(shards), run[:0], (tile(run.start, rows),), *source))
    return tuple(shards)

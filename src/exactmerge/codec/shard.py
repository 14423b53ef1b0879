"""Reads a shard's pieces, each of which has an item for each of its heads or tiles."""

from collections.abc import Sequence

import numpy as np

from exactmerge.arithmetic.grid import Grid
from exactmerge.arithmetic.types import BFLOAT16, FLOATS, Array, Float64Matrix, Head, Spill, raw_bytes
from exactmerge.codec.head import decode_head, encode_head
from exactmerge.codec.head_patch import apply_head_patch
from exactmerge.codec.patch import decode_grid
from exactmerge.codec.residual import decode_residual
from exactmerge.codec.spill import decode_basis, decode_spill, encode_basis
from exactmerge.errors import Damaged
from exactmerge.formats import bundle
from exactmerge.formats.pack import Buffer, cut
from exactmerge.formats.shards import Shape, Shard, Tile


def _head(item: Buffer, shape: Shape) -> Head:
    return decode_head(item, shape.rows, shape.columns, shape.rank)


def head_in(data: Buffer, shard: Shard, matrix: int) -> Head:
    at = shard.matrices.index(matrix)
    return _head(bundle.split(data, len(shard.shapes))[at], shard.shapes[at])


def heads_in(data: Buffer, shard: Shard) -> list[Head]:
    """Of the shard's matrices. If it has only a tile, `data` is the piece of the shard that has its head."""
    return list(map(_head, bundle.split(data, len(shard.shapes)), shard.shapes))


def head_piece(heads: Sequence[Head]) -> Buffer:
    return bundle.join([encode_head(head) for head in heads])


def plain_heads(heads: Sequence[Head]) -> list[Buffer]:
    """The bytes that the manifest's `head_hash` is of, and that a site keeps."""
    return [raw_bytes(factor) for head in heads for factor in (head.b, head.a)]


def parse_plain_heads(data: Buffer, shard: Shard) -> list[Head]:
    """Their sizes are known, so they have no index. They share the memory of `data`."""
    shapes = [sides for shape in shard.shapes for sides in ((shape.rows, shape.rank), (shape.rank, shape.columns))]
    if len(data) != sum(sizes := [BFLOAT16.itemsize * rows * columns for rows, columns in shapes]):
        raise Damaged(f"the copy of shard {shard.number}'s heads has the wrong size")
    items = zip(cut(data, sizes), shapes, strict=True)
    factors = [np.frombuffer(item, BFLOAT16).reshape(shape) for item, shape in items]
    return list(map(Head, factors[::2], factors[1::2]))


def patched_heads(heads: Sequence[Head], data: Buffer, shard: Shard) -> list[Head]:
    return [
        apply_head_patch(head, step.patch) if len(step.patch) else _head(step.whole, shape)
        for head, step, shape in zip(heads, bundle.split_steps(data, len(heads)), shard.shapes, strict=True)
    ]


def spill_piece(bases: Sequence[Array], spills: Sequence[Buffer]) -> Buffer:
    """From the basis for each of a shard's heads, and the coded spill of each of its tiles."""
    return bundle.join([*map(encode_basis, bases), *spills])


def _spill_items(data: Buffer, shard: Shard) -> list[memoryview]:
    return bundle.split(data, len(shard.heads) + len(shard.tiles))


def spill_bases_in(data: Buffer, shard: Shard) -> list[Array]:
    """One for each of the shard's heads."""
    items = _spill_items(data, shard)[: len(shard.heads)]
    return [decode_basis(item, shape.columns) for item, shape in zip(items, shard.shapes, strict=False)]


def spills_in(data: Buffer, shard: Shard, basis: Array | None = None) -> list[Spill | None]:
    """One for each of the shard's tiles. If it has only a tile, `basis` is from the shard that has its head."""
    if not len(data) or not shard.tiles:
        return [None] * len(shard.tiles)
    bases = spill_bases_in(data, shard) if shard.heads else [basis] if basis is not None else []
    items = zip(_spill_items(data, shard)[len(shard.heads) :], shard.tiles, bases, strict=True)
    return [decode_spill(item, len(tile.rows), own) for item, tile, own in items]


def bases_in(data: Buffer, shard: Shard) -> list[Array]:
    """Their sizes are known, so they have no index."""
    dtype = FLOATS[shard.shapes[0].dtype]
    if len(data) != shard.weights * dtype.itemsize:
        raise Damaged(f"the copy of shard {shard.number}'s base has the wrong size")
    items = cut(data, [tile.weights * dtype.itemsize for tile in shard.tiles])
    return [np.frombuffer(item, dtype).reshape(tile.shape) for item, tile in zip(items, shard.tiles, strict=True)]


def by_tile(data: Buffer, shard: Shard) -> list[tuple[memoryview, Tile]]:
    return list(zip(bundle.split(data, len(shard.tiles)), shard.tiles, strict=True))


def grid_of(item: Buffer, tile: Tile) -> Grid | None:
    return decode_grid(item, *tile.shape, tile.number) if len(item) else None


def grids_in(data: Buffer, shard: Shard) -> list[Grid | None]:
    return [grid_of(*each) for each in by_tile(data, shard)]


def residual_of(item: Buffer, tile: Tile) -> Float64Matrix | None:
    return decode_residual(item, tile.shape) if len(item) else None

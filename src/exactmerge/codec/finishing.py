"""One tile of a version: from its last residual and grid, and the round's move, to the pieces that are stored."""

import math
import operator
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, Protocol

import numpy as np

from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import Grid, Shared
from exactmerge.arithmetic.starts import beside, for_sites
from exactmerge.arithmetic.strips import strips
from exactmerge.arithmetic.types import Array, Float64Matrix, Head, raw_bytes
from exactmerge.codec.patch import encode_grid, encode_patch, plain_grid
from exactmerge.codec.residual import Packed, encode_residual, join_strips, open_residual, pack_strip
from exactmerge.formats.manifest import Kind
from exactmerge.formats.pack import Buffer, digest


class Move(Protocol):
    """What a round adds to a tile's residual."""

    @property
    def is_zero(self) -> bool: ...

    def apply(self, rows: slice, residual: Float64Matrix | None, out: Float64Matrix, /) -> object: ...


class Finished(NamedTuple):
    pieces: dict[Kind, Buffer]  # the residual, the grid, the patch and a dense base, as far as there are any
    grid_hash: str


def finish_tile(
    original: Array,
    residual: Buffer,
    last: Grid | None,
    move: Move | None,
    head: Head,
    dtype: np.dtype[Any],
    dither: int,
    spread: Spread = map,
) -> Finished | None:
    """None if no grid keeps promise 6 with this head. That never happens with a `b` of zero."""
    if not len(residual) and (not move or move.is_zero):
        return Finished({}, "")
    moved = _moved(residual, move, original.shape, spread)
    shared = beside(original, moved, head, last, dtype, dither, spread)
    return shared and _coded(original, moved, shared, last, dither, spread)


def finish_matrix(
    original: Array,
    residual: Buffer,
    last: Grid | None,
    move: Move | None,
    head: Head,
    dtype: np.dtype[Any],
    dither: int,
    spread: Spread = map,
) -> tuple[Head, Finished]:
    """For a matrix that is one tile, and so can give up its head by itself."""
    if not len(residual) and (not move or move.is_zero):
        return head, Finished({}, "")
    head, moved, shared = for_sites(
        original, _moved(residual, move, original.shape, spread), head, last, dtype, dither, spread
    )
    return head, _coded(original, moved, shared, last, dither, spread)


def work_bytes(rows: int, columns: int, head_rank: int, item_bytes: int) -> int:
    """The most memory that finishing takes beside its arguments. `item_bytes` is of the original or the starts.

    That is with a dense base, for which the residual is unpacked whole. A usual round takes under a third of it.
    """
    return (20 + 3 * item_bytes) * rows * columns + 40 * head_rank * (rows + columns)


def _moved(stored: Buffer, move: Move | None, shape: tuple[int, ...], spread: Spread) -> Packed:
    old = open_residual(stored, shape) if len(stored) else None

    def of_strip(rows: slice) -> Array:
        values = (
            np.zeros((rows.stop - rows.start, shape[1])) if old is None else np.require(old[rows], requirements="O")
        )
        if move and not move.is_zero:
            move.apply(rows, values, values)
        return pack_strip(values)

    return Packed(join_strips(list(spread(of_strip, strips(shape))), math.prod(shape)), shape)


def _coded(
    original: Array, residual: Packed | Float64Matrix, shared: Shared, last: Grid | None, dither: int, spread: Spread
) -> Finished:
    base, grid = shared
    pieces: dict[Kind, Buffer] = {"residual": encode_residual(residual)}
    if base is not original:
        pieces["base"] = raw_bytes(base)
    if not grid:
        return Finished(pieces, "")
    jobs: list[Callable[[], Any]] = [partial(encode_grid, grid, dither), partial(digest, *plain_grid(grid))]
    if last and grid.steps is last.steps:
        jobs.append(partial(encode_patch, last, grid, dither))
    pieces["grid"], grid_hash, *patch = spread(operator.call, jobs)
    if patch:
        pieces["patch"] = patch[0]
    return Finished(pieces, grid_hash)

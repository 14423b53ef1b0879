"""One tile of a version: from its last residual and grid, and the round's move, to the pieces that are stored."""

from typing import Any, NamedTuple, Protocol

import numpy as np

from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import Grid
from exactmerge.arithmetic.starts import for_sites
from exactmerge.arithmetic.types import Array, Float64Matrix, Head, raw_bytes
from exactmerge.codec.patch import encode_grid, encode_patch, plain_grid
from exactmerge.codec.residual import decode_residual, pack_residual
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
    kept, finished = finish_matrix(original, residual, last, move, head, dtype, dither, spread)
    return finished if kept is head else None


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
    values = decode_residual(residual, original.shape).copy() if len(residual) else None
    if move and not move.is_zero:
        moved = np.empty(original.shape) if values is None else values
        move.apply(slice(0, len(original)), values, moved)
        values = moved
    if values is None:
        return head, Finished({}, "")
    head, values, (base, grid) = for_sites(original, values, head, last, dtype, dither)
    pieces: dict[Kind, Buffer] = {"residual": pack_residual(values) or raw_bytes(values)}
    if base is not original:
        pieces["base"] = raw_bytes(base)
    if not grid:
        return head, Finished(pieces, "")
    if last and grid.steps is last.steps:
        pieces["patch"] = encode_patch(last, grid, dither)
    pieces["grid"] = encode_grid(grid, dither)
    return head, Finished(pieces, digest(*plain_grid(grid)))

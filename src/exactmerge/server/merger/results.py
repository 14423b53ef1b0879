"""From arrays to the pieces of a version. No I/O.

To keep to the memory plan, a result uses up the `Weights` and the `SiteState` that it is made of: their residual and
grids are deleted as soon as it can do without them.
"""

import logging
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.accumulate import Accumulator
from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.grid import Grid, typical_step
from exactmerge.arithmetic.head import first_head, norm_bound
from exactmerge.arithmetic.means import Mean
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.starts import for_sites
from exactmerge.arithmetic.types import Array, Float64Matrix, Head, raw_bytes
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import encode_head_patch
from exactmerge.codec.patch import encode_grid, encode_patch, plain_grid
from exactmerge.codec.residual import pack_residual
from exactmerge.formats.manifest import KINDS, Kind, Piece, Result
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.formats.shards import Shard
from exactmerge.server.merger.packing import PackedResult as PackedResult
from exactmerge.server.merger.packing import pack_first

log = logging.getLogger(__name__)


@dataclass
class Weights:
    """One matrix in one version, beside the original."""

    head: Head
    residual: Float64Matrix | None
    grid: Grid | None


@dataclass
class SiteState:
    """One matrix as sites hold it now."""

    original: Array
    original_piece: Piece
    base_piece: Piece
    head: Head
    grid: Grid | None
    dtype: np.dtype[Any]  # of their starts


def seed_for(number: int, matrix: int) -> int:
    """From the round and the matrix alone, so that any node makes the same bytes."""
    return zlib.crc32(f"{number}/{matrix}".encode())


def _pack(stored: dict[Kind, Buffer], head: Head) -> PackedResult:
    parts = [stored.get(kind, b"") for kind in KINDS]
    header = Header.of(parts)
    pieces: dict[str, Any] = {kind: Piece(header.sizes[at], header.hash_of(at)) for at, kind in enumerate(KINDS)}
    return PackedResult(Result(blob=header.name, head_norm=norm_bound(head), **pieces), header, parts)


def first_version(shard: Shard, originals: Sequence[Array]) -> PackedResult:
    shapes = zip(shard.heads, shard.shapes, strict=False)
    heads = [first_head(shape.rows, shape.columns, shape.rank, seed_for(0, matrix)) for matrix, shape in shapes]
    return pack_first(heads, originals)


def _packed_result(
    head: Head, residual: Float64Matrix | None, held: SiteState, matrix: int, is_same_grid: bool = True
) -> PackedResult:
    """The new grid goes on from the steps and history of `held.grid`. `is_same_grid` says that sites have that one."""
    stored: dict[Kind, Buffer] = {}
    facts: dict[str, Any] = {"base": held.original_piece}
    last = held.grid if held.base_piece == held.original_piece else None
    del held.grid
    if residual is not None:
        head, residual, (base, grid) = for_sites(held.original, residual, head, last, held.dtype, matrix)
        if base is not held.original:
            stored["base"] = raw_bytes(base)
            del facts["base"]
        if is_same_grid and grid and last and grid.steps is last.steps:
            stored["patch"] = encode_patch(last, grid, matrix)
        del last
        if grid:
            stored["grid"], facts["grid_hash"] = encode_grid(grid, matrix), digest(*plain_grid(grid))
        del grid
        # The residual is stored packed. The result still describes it as it is served.
        plain, packed = raw_bytes(residual), pack_residual(residual)
        stored["residual"] = packed or plain
        if packed:
            facts |= {"residual": Piece(len(plain), digest(plain)), "packed_bytes": len(packed)}
    stored["head"] = encode_head(head)
    if (patch := encode_head_patch(held.head, head)) and len(patch) < len(stored["head"]):
        stored["head_patch"] = patch
    made = _pack(stored, head)
    result = replace(made.result, **facts)
    update: list[Kind] = ["head_patch" if "head_patch" in stored else "head"]
    update += ["base"] if result.base != held.base_piece else []
    update += ["patch"] if "patch" in stored else ["grid"] if "grid" in stored else []
    return PackedResult(replace(result, update=tuple(update)), made.header, made.parts)


def same_weights(restored: int, number: int, weights: Weights, held: SiteState, matrix: int) -> PackedResult:
    """For a rollback. The steps are those of the version that it repeats, so the starts are too."""
    alike = bool(weights.grid and held.grid and weights.grid.steps.equals(held.grid.steps))
    if not alike:
        held.grid = weights.grid
    residual = None if weights.residual is None else np.require(weights.residual, requirements=["C", "W"])
    del weights.residual, weights.grid
    return _packed_result(signed(weights.head, matrix, restored, number), residual, held, matrix, alike)


def next_version(previous: Weights, held: SiteState, head: Head, mean: Mean, number: int, matrix: int) -> PackedResult:
    residual = previous.residual
    del previous.residual, previous.grid
    residual = mean.move(head).whole(residual)
    residual = None if residual is None else np.require(residual, requirements=["C", "W"])
    made = _packed_result(signed(head, matrix, number - 1, number), residual, held, matrix)
    result = replace(made.result, update_norm=mean.norm, error=mean.error, precise=mean.precise, measured_from="pull")
    return PackedResult(result, made.header, made.parts)


def from_sum(
    total: Accumulator, weight: int, spread: Spread, number: int, previous: Weights, held: SiteState, matrix: int
) -> PackedResult | None:
    """None if the sum cannot be trusted, and must be made again in float64."""
    total.close(weight)
    head = total.next_head(typical_step(norm(held.original), held.original.size, held.dtype), spread)
    mean = total.mean(total.rows, spread)
    if mean.trusted or mean.precise:
        return next_version(previous, held, head, mean, number, matrix)
    log.info("matrix %d of round %d has an error of %.1e, so it is redone in float64", matrix, number, mean.error)
    return None

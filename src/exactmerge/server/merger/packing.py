"""Puts a shard's coded heads and tiles into one pack, and describes it. No I/O."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from msgspec.structs import replace

from exactmerge.arithmetic.grid import Grid
from exactmerge.arithmetic.head import norm_bound
from exactmerge.arithmetic.spills.baseline import Baseline
from exactmerge.arithmetic.types import Array, Head, raw_bytes
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import encode_head_patch
from exactmerge.codec.patch import is_guided
from exactmerge.codec.residual import unpack_residual
from exactmerge.codec.shard import plain_heads
from exactmerge.formats import bundle
from exactmerge.formats.manifest import EMPTY, KINDS, Against, Kind, Piece, Result
from exactmerge.formats.pack import Buffer, Header, digest


@dataclass(frozen=True)
class PackedResult:
    """A result, and the pack that it describes."""

    result: Result
    header: Header
    parts: list[Buffer]
    grids: Sequence[Grid | None] = ()  # of its tiles, decoded
    baselines: Sequence[Baseline] = ()  # of a fold's tiles, if all of them can be deferred again


class CodedHead(NamedTuple):
    whole: Buffer
    patch: Buffer  # empty unless it is the shorter
    norm: float
    head: Head


class CodedTile(NamedTuple):
    original: Array
    pieces: dict[Kind, Buffer]  # its residual, its grid, its patch and a base of its own, as far as it has any
    grid_hash: str
    update_norm: float
    error: float
    grid: Grid | None = None
    counts_hash: str = ""


class Parent(NamedTuple):
    """What a shard's next result takes from earlier versions."""

    original: Piece  # its base in version 0
    base: Piece  # and the one that sites hold now
    serves_raw: bool  # its residual


def coded_head(head: Head, held: Head | None) -> CodedHead:
    """`held` is the head that sites have now."""
    whole, patch = encode_head(head), encode_head_patch(held, head) if held else None
    return CodedHead(whole, patch if patch and len(patch) < len(whole) else b"", norm_bound(head), head)


def _pack(stored: dict[Kind, Buffer], heads: Sequence[CodedHead], further: Sequence[Buffer] = ()) -> PackedResult:
    wholes, norms = [head.whole for head in heads], tuple(head.norm for head in heads)
    stored |= {"head": bundle.join(wholes), "head_patch": bundle.join_steps([head.patch for head in heads], wholes)}
    parts = [*(stored.get(kind, b"") for kind in KINDS), *further]
    header = Header.of(parts)
    pieces: dict[str, Any] = {kind: Piece(header.sizes[at], header.hash_of(at)) for at, kind in enumerate(KINDS)}
    pieces["head_hash"] = digest(*plain_heads([coded.head for coded in heads])) if heads else ""
    result = Result(header.name, head_norm=max(norms, default=0.0), head_norms=norms * (len(norms) > 1), **pieces)
    return PackedResult(result, header, parts)


def _end_to_end(bases: Sequence[Buffer]) -> Buffer:
    return bases[0] if len(bases) == 1 else b"".join(bases)


def pack_first(heads: Sequence[Head], originals: Sequence[Array]) -> PackedResult:
    """A shard of version 0."""
    return _pack({"base": _end_to_end(list(map(raw_bytes, originals)))}, [coded_head(head, None) for head in heads])


def pack(
    heads: Sequence[CodedHead],
    tiles: Sequence[CodedTile],
    parent: Parent,
    against: Against | None = None,
    merged: bool = True,
    further: Sequence[Buffer] = (),
) -> PackedResult:
    """A rollback is not `merged`. The `further` parts end the pack."""

    def items(kind: Kind) -> list[Buffer]:
        return [tile.pieces.get(kind, b"") for tile in tiles]

    stored: dict[Kind, Buffer] = {
        "residual": bundle.join(items("residual")),
        "grid": bundle.join(items("grid")),
        "patch": bundle.join_steps(items("patch"), items("grid")),
    }
    if has_own_base := any(items("base")):
        stored["base"] = _end_to_end([tile.pieces.get("base") or raw_bytes(tile.original) for tile in tiles])
    made = _pack(stored, heads, further)
    result = replace(
        made.result,
        base=made.result.base if has_own_base else parent.original,
        update_norm=math.hypot(*(tile.update_norm for tile in tiles)),
        error=max((tile.error for tile in tiles), default=0.0),
        grid_hash=bundle.joint_hash([tile.grid_hash for tile in tiles]),
        counts_hash=bundle.joint_hash([tile.counts_hash for tile in tiles]),
        has_guide=any(map(is_guided, items("patch"))),
        measured_from="pull" if merged else None,
        against=against,
    )
    if parent.serves_raw:
        result = _served_raw(result, *tiles)
    result = replace(result, update=_update(result, parent.base))
    return PackedResult(result, made.header, made.parts, [tile.grid for tile in tiles])


def pack_deferred(
    heads: Sequence[CodedHead],
    spill: Buffer,
    figures: Sequence[tuple[float, float]],
    published: Result,
    exact: Result,
    against: Against | None,
) -> PackedResult:
    """`figures` has each tile's update norm and error. `published` and `exact` are the shard in the parent."""
    made, has_new_grid = _pack({"spill": spill}, heads), exact.grid_hash != published.grid_hash
    result = replace(
        made.result,
        deferred=bool(figures),
        base=exact.base,
        grid=exact.grid,
        grid_hash=exact.grid_hash,
        counts_hash=exact.counts_hash,
        patch=exact.patch if has_new_grid else EMPTY,
        has_guide=exact.has_guide and has_new_grid,
        update_norm=math.hypot(*(norm for norm, _ in figures)),
        error=max((error for _, error in figures), default=0.0),
        measured_from="pull",
        against=against,
    )
    update = (kind for kind in _update(result, published.base) if has_new_grid or kind != "grid")
    return PackedResult(replace(result, update=tuple(update)), made.header, made.parts)


def pack_fold(
    tiles: Sequence[CodedTile], parent: Parent, published: Result, borrowed: Sequence[Buffer]
) -> PackedResult:
    """The shard's row of the exact manifest. Its heads stay in the pack of the `published` result."""
    made = pack([], tiles, parent, further=borrowed)
    own = ("blob", "residual", "packed_bytes", "grid", "grid_hash", "counts_hash", "patch", "has_guide")
    result = replace(published, deferred=False, spill=EMPTY, **{name: getattr(made.result, name) for name in own})
    return PackedResult(replace(result, update=_update(result, parent.base)), made.header, made.parts, made.grids)


def without_spill(result: Result) -> Result:
    """For the exact manifest, of a shard that was not deferred. One that has only a head may still have a basis."""
    return replace(result, spill=EMPTY)


def _served_raw(result: Result, tile: CodedTile) -> Result:
    """A manifest of format 2 describes a residual by its plain values, however it is stored."""
    stored, weights = tile.pieces.get("residual", b""), tile.original.size
    if len(stored) in (0, 8 * weights):
        return result
    plain = raw_bytes(unpack_residual(stored, weights))
    return replace(result, residual=Piece(len(plain), digest(plain)), packed_bytes=len(stored))


def _update(result: Result, held_base: Piece) -> tuple[Kind, ...]:
    update: list[Kind] = ["head_patch"] if result.head_patch.size else ["head"] if result.head.size else []
    update += ["base"] if result.base != held_base else []
    update += ["patch"] if result.patch.size else ["grid"] if result.grid.size else []
    return tuple(update)

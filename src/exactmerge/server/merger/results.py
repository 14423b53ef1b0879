"""From arrays to the pieces of a version. No I/O."""

import zlib
from dataclasses import dataclass

from msgspec.structs import replace

from exactmerge.arithmetic.accumulate import Mean
from exactmerge.arithmetic.head import advance, first_head, norm_bound, residual_step
from exactmerge.arithmetic.rounding import shared_base
from exactmerge.arithmetic.types import Array, Float64Matrix, Head, raw_bytes
from exactmerge.codec.head import encode_head
from exactmerge.codec.patch import encode_patch
from exactmerge.codec.residual import pack_residual
from exactmerge.formats.manifest import Piece, Result
from exactmerge.formats.pack import Buffer, Header, digest


@dataclass(frozen=True)
class Made:
    """A result, and the pack that it describes."""

    result: Result
    header: Header
    parts: list[Buffer]


@dataclass(frozen=True)
class Weights:
    """One matrix in one version, beside the original."""

    head: Head
    residual: Float64Matrix | None


def seed_for(number: int, matrix: int) -> int:
    """From the round and the matrix alone, so that any node makes the same bytes."""
    return zlib.crc32(f"{number}/{matrix}".encode())


def _make(weights: Weights, patch: bytes, base: Array) -> Made:
    """The residual is stored packed. The result still describes it as it is served."""
    plain = b"" if weights.residual is None else raw_bytes(weights.residual)
    packed = None if weights.residual is None else pack_residual(weights.residual)
    parts: list[Buffer] = [encode_head(weights.head), patch, raw_bytes(base), packed or plain]
    header = Header.of(parts)
    head, coded, shared, residual = (Piece(size, header.hash_of(part)) for part, size in enumerate(header.sizes))
    result = Result(header.name, head, coded, shared, residual, norm_bound(weights.head))
    if packed:
        result = replace(result, residual=Piece(len(plain), digest(plain)), packed_bytes=len(packed))
    return Made(result, header, parts)


def first_version(original: Array, rank: int, matrix: int) -> Made:
    head = first_head(original.shape[0], original.shape[1], rank, seed_for(0, matrix))
    return _make(Weights(head, None), b"", original)


def same_weights(weights: Weights, original: Array, previous_base: Array, matrix: int) -> Made:
    base = shared_base(original, weights.residual, matrix)
    return _make(weights, encode_patch(previous_base, base, matrix), base)


def next_version(
    previous: Weights, original: Array, previous_base: Array, mean: Mean, number: int, matrix: int
) -> Made:
    step = residual_step(mean.norm, mean.update.size)
    weights = Weights(*advance(previous.head, previous.residual, mean.update, seed_for(number, matrix), step))
    made = same_weights(weights, original, previous_base, matrix)
    result = replace(made.result, update_norm=mean.norm, error=mean.error, precise=mean.precise)
    return Made(result, made.header, made.parts)

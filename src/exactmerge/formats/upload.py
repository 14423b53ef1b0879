"""An upload is a pack. Part 0 is its cover, and part 1 + i is the record of matrix i, empty if left out.

    rank (u16), start rank (u16), dtype (4 ASCII bytes, padded with zeros), scale (f64)
    A (rank, in), then B (out, rank), then zeros up to a multiple of 16 bytes

A record needs nothing else, so a merger reads only the parts for its own matrices.
"""

import struct
from collections.abc import Sequence
from typing import Annotated

import numpy as np
from msgspec import Meta

from exactmerge import limits
from exactmerge.arithmetic.types import FLOATS, Factors, raw_bytes
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, Header, digest

RECORD = struct.Struct("<HH4sd")
ALIGNMENT = 16
COVER_BYTES = 2048
FACTOR_DTYPES = {name.encode().ljust(4, b"\0"): FLOATS[name] for name in ("F32", "F16", "BF16")}
_TAGS = {dtype: tag for tag, dtype in FACTOR_DTYPES.items()}


class Cover(Document, frozen=True):
    site: str
    version: Annotated[int, Meta(ge=0)]  # that the site trained from; the upload belongs to the next round
    manifest: str  # the digest of that version's manifest
    examples: Annotated[int, Meta(ge=1, le=limits.EXAMPLES)]
    stamped: bool  # whether the adapter itself showed where it started
    vouched: bool = False  # the site means to send this adapter even if it did not move


def cover_part(cover: Cover) -> bytes:
    text = encode(cover)
    return text + b" " * (-len(text) % ALIGNMENT)


def record_buffers(factors: Factors | None) -> list[Buffer]:
    """A record as views of the factors' own memory."""
    if factors is None:
        return []
    lead = RECORD.pack(factors.rank, factors.start_rank, _TAGS[factors.a.dtype], factors.scale)
    a, b = raw_bytes(factors.a), raw_bytes(factors.b)
    return [lead, a, b, bytes(-(len(a) + len(b)) % ALIGNMENT)]


def upload_buffers(cover: Cover, records: Sequence[Factors | None]) -> tuple[Header, list[Buffer]]:
    """The header of an upload, and the whole pack as buffers to send end to end."""
    parts: list[list[Buffer]] = [[cover_part(cover)], *(record_buffers(factors) for factors in records)]
    header = Header.build((sum(map(len, part)), digest(*part)) for part in parts)
    return header, [header.raw, *(buffer for part in parts for buffer in part if len(buffer))]


def factors_digest(header: Header) -> str:
    """Equal for two uploads of the same adapter, whatever their covers say."""
    return digest(*(header.hash_of(part).encode() for part in range(1, len(header.sizes))))[:16]


def _record_size(layout: Layout, matrix: int, rank: int, item_bytes: int) -> int:
    size = RECORD.size + rank * (layout.matrices[matrix].rows + layout.matrices[matrix].columns) * item_bytes
    return size + -size % ALIGNMENT


def largest_upload(layout: Layout) -> int:
    records = sum(
        _record_size(layout, matrix, layout.largest_rank(matrix), 4) + 40 for matrix in range(len(layout.matrices))
    )
    return min(limits.UPLOAD_BYTES, records + 2 * COVER_BYTES)


def check_sizes(header: Header, layout: Layout) -> None:
    """Refuse, from its header alone, an upload that cannot fit the model."""
    cover, *records = header.sizes
    if len(records) != len(layout.matrices):
        raise Refused(f"the upload has {len(records)} records and the model has {len(layout.matrices)} matrices")
    if not 0 < cover <= COVER_BYTES:
        raise Refused(f"the upload's cover must have 1 to {COVER_BYTES} bytes")
    if not any(records):
        raise Refused("the upload is empty: it has no factors")
    if header.total_size > limits.UPLOAD_BYTES:
        raise Refused(f"the upload is over the limit of {limits.UPLOAD_BYTES} bytes", "too_large")
    for matrix, size in enumerate(records):
        if size > _record_size(layout, matrix, layout.largest_rank(matrix), 4):
            module = layout.matrices[matrix].module
            raise Refused(f"{module}: the factors exceed the model's largest rank, {layout.max_rank}", "too_large")


def parse_record(data: Buffer, layout: Layout, matrix: int) -> Factors | None:
    """The factors as views of `data`. Their values are not looked at."""
    if not len(data):
        return None
    spec = layout.matrices[matrix]
    if len(data) < RECORD.size:
        raise Refused(f"{spec.module}: the record is cut short")
    rank, start_rank, tag, scale = RECORD.unpack_from(data)
    dtype = FACTOR_DTYPES.get(tag)
    if dtype is None:
        raise Refused(f"{spec.module}: factors must be float32, float16 or bfloat16")
    if not 1 <= rank <= layout.largest_rank(matrix):
        raise Refused(f"{spec.module}: rank {rank} is outside the model's range of 1 to {layout.max_rank}")
    if start_rank > layout.head_rank(matrix):
        raise Refused(f"{spec.module}: the start rank {start_rank} is larger than the head")
    if not abs(scale) <= limits.SCALE:
        raise Refused(f"{spec.module}: the scale {scale} is not a finite number up to {limits.SCALE:g}")
    if len(data) != _record_size(layout, matrix, rank, dtype.itemsize):
        raise Refused(f"{spec.module}: the record's size does not fit the shape of the matrix at rank {rank}")
    a = np.frombuffer(data, dtype, rank * spec.columns, RECORD.size)
    b = np.frombuffer(data, dtype, spec.rows * rank, RECORD.size + a.nbytes)
    return Factors(b.reshape(spec.rows, rank), a.reshape(rank, spec.columns), scale, start_rank)

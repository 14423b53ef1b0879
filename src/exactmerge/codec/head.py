"""The lossless code for a head. See codec/README.md."""

import struct

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16, Array, Head
from exactmerge.codec import _entropy
from exactmerge.codec.framing import as_columns, bits_of, split_header
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer

VERSION = 1
_HEADER = struct.Struct("<BIIII")  # The version, rows, columns, rank, the bytes of b's stream.


def encode_head(head: Head) -> bytes:
    if head.b.dtype != BFLOAT16 or head.a.dtype != BFLOAT16 or head.b.shape[1] != head.rank:
        raise ValueError("A head is two bfloat16 factors of the same rank.")
    b, a = encode_components(head.b.T), encode_components(head.a)
    return b"".join([_HEADER.pack(VERSION, len(head.b), head.a.shape[1], head.rank, len(b)), b, a])


def decode_head(data: Buffer, rows: int, columns: int, rank: int, first: int | None = None) -> Head:
    """With `first`, only so many components. Damage may then go unseen, so the data's hash must have been checked."""
    (*shape, b_bytes), streams = split_header(data, _HEADER, VERSION, "head")
    if shape != [rows, columns, rank] or b_bytes > len(streams):
        raise Damaged(f"The head is cut short, or not of rank {rank} for {rows} x {columns}. Fetch it again.")
    b = decode_components(streams[:b_bytes], rank, rows, "head", first)
    a = decode_components(streams[b_bytes:], rank, columns, "head", first)
    return Head(as_columns(b).view(BFLOAT16), a.view(BFLOAT16))


def encode_components(components: Array) -> bytes:
    return _entropy.encode_factor(bits_of(components), *components.shape) if components.size else b""


def decode_components(stream: memoryview, rank: int, length: int, what: str, first: int | None = None) -> Array:
    bits, enough = np.empty((rank, length), np.uint16), (first or 0) * length
    if not (_entropy.decode_factor(stream, bits, rank, length, enough) if bits.size else not stream):
        raise Damaged(f"The {what} is damaged. Fetch it again.")
    return bits[:first]

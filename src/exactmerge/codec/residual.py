"""A residual as nodes store it. It is lossless, and short for values on a grid. See docs/patch-formats.md."""

import math
import struct

import numpy as np

from exactmerge.arithmetic.types import Array, Float64Matrix
from exactmerge.codec import _entropy
from exactmerge.codec.framing import bits_of, split_header
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB

VERSION = 1
_HEADER = struct.Struct("<B")


def _padded(size: int, entries: int) -> int:
    """A size that differed in every round would fragment the heaps of the nodes that handle it."""
    return size + -size % min(entries, MIB)


def pack_residual(residual: Float64Matrix) -> memoryview | None:
    """None unless that is shorter than the plain values, so a reader can tell the two apart by their size."""
    out = np.empty(_HEADER.size + _entropy.packed_bound(residual.size), np.uint8).data
    _HEADER.pack_into(out, 0, VERSION)
    size = _HEADER.size + _entropy.pack_values(bits_of(residual), out[_HEADER.size :])
    padded = _padded(size, residual.size)
    if padded >= residual.nbytes:
        return None
    out[size:padded] = bytes(padded - size)
    return out[:padded]


def unpack_residual(data: Buffer, entries: int) -> Array:
    """The values, flat."""
    values = np.empty(entries, np.float64)
    size = _entropy.unpack_values(split_header(data, _HEADER, VERSION, "residual")[1], values)
    if not size or len(data) != _padded(_HEADER.size + size, entries):
        raise Damaged(f"The residual is damaged, or does not have {entries} entries.")
    return values


def decode_residual(data: Buffer, shape: tuple[int, ...]) -> Float64Matrix:
    """From its stored bytes, packed or plain. Plain values share the memory of `data`."""
    entries = math.prod(shape)
    values = np.frombuffer(data, np.float64) if len(data) == 8 * entries else unpack_residual(data, entries)
    return values.reshape(shape)

"""A residual as nodes store it. It is lossless, and short for values on a grid. docs/patches.md has the format."""

import struct

import numpy as np

from exactmerge.arithmetic.types import Array, Float64Matrix
from exactmerge.codec import _entropy
from exactmerge.codec.framing import bits_of, split_header
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer

VERSION = 1
_HEADER = struct.Struct("<B")


def pack_residual(residual: Float64Matrix) -> memoryview | None:
    """None unless that is shorter than the plain values, so a reader can tell the two apart by their size."""
    out = np.empty(_HEADER.size + _entropy.packed_bound(residual.size), np.uint8).data
    _HEADER.pack_into(out, 0, VERSION)
    size = _HEADER.size + _entropy.pack_values(bits_of(residual), out[_HEADER.size :])
    return out[:size] if size < residual.nbytes else None


def unpack_residual(data: Buffer, entries: int) -> Array:
    """The values, flat."""
    values = np.empty(entries, np.float64)
    if not _entropy.unpack_values(split_header(data, _HEADER, VERSION, "residual")[1], values):
        raise Damaged(f"The residual is damaged, or does not have {entries} entries.")
    return values

"""What patches and heads share: a versioned header, and arrays as the native coder takes them."""

import struct

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer

CACHE_LINE = 64


def split_header(data: Buffer, header: struct.Struct, version: int, what: str) -> tuple[list[int], memoryview]:
    """The header's fields after its version, and the bytes after the header."""
    view = memoryview(data)
    if len(view) < header.size:
        raise Damaged(f"The {what} is cut short, at {len(view)} bytes. Fetch it again.")
    found, *fields = header.unpack_from(view)
    if found != version:
        raise Damaged(
            f"The {what} is in format {found}, and this exactmerge reads format {version}. "
            "Fetch it again, and upgrade exactmerge if that does not help."
        )
    return fields, view[header.size :]


def bits_of(values: Array) -> Array:
    """The same bits as unsigned integers, contiguous and aligned. A tensor mapped from a file need not be aligned."""
    bits: Array = np.require(values.view(f"u{values.itemsize}"), requirements=["C", "A"])
    return bits


def as_columns(components: Array) -> Array:
    """The transpose, contiguous. It is read from a padded copy, since rows a power of two apart share cache sets."""
    rank, length = components.shape
    spaced = np.empty((rank, length + CACHE_LINE // components.itemsize), components.dtype)[:, :length]
    spaced[:] = components
    return np.ascontiguousarray(spaced.T)

"""The codes for a matrix's basis, and for a tile's spill on that basis. See codec/README.md."""

import math
import struct

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16, Array, Spill
from exactmerge.codec.framing import as_columns, split_header
from exactmerge.codec.head import decode_components, encode_components
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer

VERSION = 1
_BASIS = struct.Struct("<BII")  # The version, components, columns.
_SPILL = struct.Struct("<BIIf")  # The version, components, rows, the step.


def encode_basis(basis: Array) -> bytes:
    """One without components is empty."""
    return _BASIS.pack(VERSION, *basis.shape) + _encode_counts(basis) if len(basis) else b""


def decode_basis(data: Buffer, columns: int) -> Array:
    if not len(data):
        return np.empty((0, columns), np.int8)
    (components, length), stream = split_header(data, _BASIS, VERSION, "spill's basis")
    if length != columns or not 0 < components <= Spill.MOST_COMPONENTS:
        raise Damaged(f"The spill's basis is damaged, or does not have {columns} columns. Fetch it again.")
    return _decode_counts(stream, components, columns, Spill.LARGEST_A)


def encode_spill(spill: Spill | None) -> bytes:
    return _SPILL.pack(VERSION, *spill.b.T.shape, spill.step) + _encode_counts(spill.b.T) if spill else b""


def decode_spill(data: Buffer, rows: int, basis: Array) -> Spill | None:
    if not len(data):
        return None
    (components, length, step), stream = split_header(data, _SPILL, VERSION, "spill")
    is_a_step = Spill.LEAST_STEP <= step <= Spill.LARGEST_STEP and math.frexp(step)[0] in (0.5, 0.75)
    if (components, length) != (len(basis), rows) or not (components and is_a_step):
        raise Damaged(f"The spill is damaged, or is not one of {rows} rows for this basis. Fetch both again.")
    return Spill(as_columns(_decode_counts(stream, components, rows, Spill.LARGEST_B)), basis, step)


def reach_of_spill(data: Buffer) -> float:
    """No less than the size of any of a tile's values, by its header alone."""
    if not len(data):
        return 0.0
    (components, _, step), _ = split_header(data, _SPILL, VERSION, "spill")
    return float(components * step * Spill.LARGEST_A * Spill.LARGEST_B)


def _encode_counts(components: Array) -> bytes:
    """As a head's factor, whose code finds the scale of each component and of each position."""
    return encode_components(np.ascontiguousarray(components).astype(np.float32).astype(BFLOAT16))


def _decode_counts(stream: memoryview, components: int, length: int, largest: int) -> Array:
    values = np.left_shift(decode_components(stream, components, length, "spill"), 16, dtype=np.uint32).view(np.float32)
    if (
        -largest <= values.min()
        and values.max() <= largest
        and np.array_equal(counts := values.astype(np.int8), values)
    ):
        return counts
    raise Damaged("The spill is damaged. Fetch it again.")

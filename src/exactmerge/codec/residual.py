"""A residual as nodes store it. It is lossless, and short for values on a grid. See docs/patch-formats.md."""

import math
import struct

import numpy as np

from exactmerge.arithmetic.strips import PACKED_RUN
from exactmerge.arithmetic.types import Array, Float64Matrix, raw_bytes
from exactmerge.codec import _entropy
from exactmerge.codec.framing import bits_of, split_header
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB

VERSION = 1
_HEADER = struct.Struct("<B")
_SLACK = 8  # zero bytes after the last run


def _padded(size: int, entries: int) -> int:
    """A size that differed in every round would fragment the heaps of the nodes that handle it."""
    return size + -size % min(entries, MIB)


class Packed:
    """A packed residual, which is unpacked only as far as it is read."""

    def __init__(self, data: Buffer, shape: tuple[int, ...]) -> None:
        self.data, self.shape, entries = data, shape, math.prod(shape)
        self._stream = split_header(data, _HEADER, VERSION, "residual")[1]
        self._offsets = np.empty(math.ceil(entries / PACKED_RUN), np.uint64)
        size = _entropy.find_runs(self._stream, entries, self._offsets)
        if not size or len(data) != _padded(_HEADER.size + size, entries):
            raise Damaged(f"The residual is damaged, or does not have {entries} entries.")

    def __getitem__(self, rows: slice, /) -> Float64Matrix:
        """A new array of one of `strips`, or of all rows."""
        first, end, _ = rows.indices(self.shape[0])
        values, run = np.empty((end - first, self.shape[1])), first * self.shape[1] // PACKED_RUN
        _entropy.unpack_values(self._stream, self._offsets[run : run + math.ceil(values.size / PACKED_RUN)], values)
        return values

    def take(self, positions: Array, /) -> Array:
        values = np.empty(len(positions))
        _entropy.unpack_at(self._stream, self._offsets, math.prod(self.shape), positions, values)
        return values


def pack_strip(values: Float64Matrix) -> Array:
    """The runs of one of `strips`."""
    out = np.empty(_entropy.packed_bound(values.size), np.uint8)
    out.resize(_entropy.pack_values(bits_of(values), out) - _SLACK, refcheck=False)
    return out


def join_strips(packed: list[Array], entries: int) -> memoryview:
    size = _HEADER.size + sum(map(len, packed))
    header, padding = np.frombuffer(_HEADER.pack(VERSION), np.uint8), _padded(size + _SLACK, entries) - size
    return np.concatenate([header, *packed, np.zeros(padding, np.uint8)]).data


def pack_residual(residual: Float64Matrix) -> memoryview | None:
    """None unless that is shorter than the plain values, so a reader can tell the two apart by their size."""
    packed = join_strips([pack_strip(residual)], residual.size)
    return packed if len(packed) < residual.nbytes else None


def encode_residual(residual: Packed | Float64Matrix) -> Buffer:
    """The bytes that are stored."""
    if not isinstance(residual, Packed):
        return pack_residual(residual) or raw_bytes(residual)
    return residual.data if len(residual.data) < 8 * math.prod(residual.shape) else raw_bytes(residual[:])


def unpack_residual(data: Buffer, entries: int) -> Array:
    """The values, flat."""
    return Packed(data, (entries, 1))[:].reshape(-1)


def open_residual(data: Buffer, shape: tuple[int, ...]) -> Packed | Float64Matrix:
    """From its stored bytes, packed or plain, whose memory it shares."""
    return np.frombuffer(data, np.float64).reshape(shape) if len(data) == 8 * math.prod(shape) else Packed(data, shape)


def decode_residual(data: Buffer, shape: tuple[int, ...]) -> Float64Matrix:
    return open_residual(data, shape)[:]

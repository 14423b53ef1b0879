"""A residual as nodes store it. It is lossless, and short for values on a grid. See codec/README.md."""

import math
import struct
import threading
from collections import deque
from collections.abc import Callable

import numpy as np

from exactmerge.arithmetic.blocks import Once
from exactmerge.arithmetic.strips import PACKED_RUN, strips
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

    def bytes_before(self, row: int) -> int:
        return int(self._offsets[row * self.shape[1] // PACKED_RUN]) if row < self.shape[0] else len(self.data)


class Packing:
    """A residual that is packed as its strips are first read, on any threads. `make` gives each strip once."""

    def __init__(self, shape: tuple[int, ...], make: Callable[[slice], Float64Matrix]) -> None:
        self.shape, self._make, self._packed = shape, make, Once[Packed]()
        # What it does not use of this is never touched, and is given back.
        self._out = np.empty(
            _padded(_HEADER.size + _entropy.packed_bound(math.prod(shape)), math.prod(shape)), np.uint8
        )
        self._size, self._next_row, self._lock = _HEADER.size, 0, threading.Lock()
        self._early: dict[
            int, tuple[int, Array]
        ] = {}  # by their first rows: the strips that were ready before their turn

    def __getitem__(self, rows: slice, /) -> Float64Matrix:
        """Every strip is read before any is read again."""
        if self._next_row == self.shape[0]:
            return self._packed.get(self._close)[rows]
        values = self._make(rows)
        if rows.start == self._next_row:  # No other strip can be added until this one is.
            self._size += _entropy.pack_values(bits_of(values), self._out[self._size :]) - _SLACK
            runs = np.empty(0, np.uint8)
        else:
            runs = np.empty(_entropy.packed_bound(values.size), np.uint8)
            runs.resize(_entropy.pack_values(bits_of(values), runs) - _SLACK, refcheck=False)
        with self._lock:
            self._early[rows.start], row = (rows.stop, runs), self._next_row
            while row in self._early:
                row, runs = self._early.pop(row)
                self._out[self._size :][: len(runs)] = runs
                self._size += len(runs)
            self._next_row = row
        return values

    def take(self, positions: Array, /) -> Array:
        return self._packed.get(self._close).take(positions)

    def stored(self) -> Buffer:
        """Packed only if that is shorter than plain, so a reader can tell which by the size. It is not read again."""
        packed, row_bytes = self._packed.get(self._close), 8 * self.shape[1]
        if len(packed.data) < self.shape[0] * row_bytes:
            return packed.data
        # The plain values take the packed ones' memory, as soon as those have been read.
        plain = self._out[: self.shape[0] * row_bytes].view(np.float64).reshape(self.shape)
        waiting = deque[tuple[slice, Float64Matrix]]()
        for rows in strips(self.shape):
            waiting.append((rows, packed[rows]))
            while waiting and waiting[0][0].stop * row_bytes <= packed.bytes_before(rows.stop):
                plain.__setitem__(*waiting.popleft())
        return raw_bytes(plain)

    def _close(self) -> Packed:
        if self._next_row != self.shape[0]:  # The rest would be stored as zeros.
            raise ValueError(f"a residual has not been read from row {self._next_row} on")
        del self._make
        self._out.resize(_padded(self._size + _SLACK, math.prod(self.shape)), refcheck=False)
        self._out[0], self._out[self._size :] = VERSION, 0
        return Packed(self._out.data, self.shape)


def unpack_residual(data: Buffer, entries: int) -> Array:
    """The values, flat."""
    return Packed(data, (entries, 1))[:].reshape(-1)


def open_residual(data: Buffer, shape: tuple[int, ...]) -> Packed | Float64Matrix:
    """From its stored bytes, packed or plain, whose memory it shares."""
    return np.frombuffer(data, np.float64).reshape(shape) if len(data) == 8 * math.prod(shape) else Packed(data, shape)


def decode_residual(data: Buffer, shape: tuple[int, ...]) -> Float64Matrix:
    return open_residual(data, shape)[:]

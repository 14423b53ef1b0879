"""Keeps arrays for later: in memory up to a budget, and beyond it in a file."""

import math
import os
import threading
from typing import IO, Any, NamedTuple

import numpy as np

from exactmerge.arithmetic.types import Array, raw_bytes


class Shelved(NamedTuple):
    """Where an array is in the file. Any process that has the file open can take it."""

    offset: int
    shape: tuple[int, ...]
    dtype: np.dtype[Any]


class Shelf:
    """For any number of threads."""

    def __init__(self, file: IO[bytes], memory_bytes: int) -> None:
        self._file, self._memory_left, self._end = file, memory_bytes, 0
        self._lock = threading.Lock()

    def put(self, values: Array) -> Array | Shelved:
        with self._lock:
            if values.nbytes <= self._memory_left:
                self._memory_left -= values.nbytes
                return values
            offset, self._end = self._end, self._end + values.nbytes
        data, done = raw_bytes(values), 0
        while done < len(data):
            done += os.pwrite(self._file.fileno(), data[done:], offset + done)
        return Shelved(offset, values.shape, values.dtype)

    def take(self, kept: Array | Shelved, rows: slice = slice(None)) -> Array:
        """As often as it is needed."""
        if not isinstance(kept, Shelved):
            return kept[rows]
        wanted, row_bytes = range(kept.shape[0])[rows], math.prod(kept.shape[1:]) * kept.dtype.itemsize
        data, offset, done = np.empty(len(wanted) * row_bytes, np.uint8), kept.offset + wanted.start * row_bytes, 0
        while done < len(data):
            if not (size := os.preadv(self._file.fileno(), [data[done:].data], offset + done)):
                raise OSError("a temporary file is shorter than what was written to it")
            done += size
        return data.view(kept.dtype).reshape(len(wanted), *kept.shape[1:])

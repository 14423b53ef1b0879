"""Keeps a record's large arrays in files, so that a run of large uploads fits in memory."""

import itertools
import pickle

import numpy as np

LARGE_BYTES = 1 << 20


def _array(path, dtype, shape):
    return np.asarray(np.memmap(path, mode="r")).view(dtype).reshape(shape)


class Spill:
    def __init__(self, folder):
        self.folder, self.serial, self.files = folder, itertools.count(), {}

    def keep(self, value):
        """The same value with its large arrays mapped. Dicts are changed in place, since events share them."""
        if isinstance(value, dict):
            value.update({key: self.keep(item) for key, item in value.items()})
        elif isinstance(value, tuple):
            return tuple(map(self.keep, value))
        elif isinstance(value, np.ndarray) and value.nbytes >= LARGE_BYTES and id(value) not in self.files:
            self.folder.mkdir(exist_ok=True)
            path = self.folder / str(next(self.serial))
            value.tofile(path)
            value = _array(path, value.dtype, value.shape)
            self.files[id(value)] = path, value  # Holding it keeps its id from being used again.
        return value

    def dump(self, events, path):
        """A pickle that names the files in place of their arrays."""
        files = self.files

        class Pickler(pickle.Pickler):
            def reducer_override(self, value):
                if id(value) not in files:
                    return NotImplemented
                return _array, (files[id(value)][0], value.dtype, value.shape)

        with path.open("wb") as file:
            Pickler(file).dump(events)

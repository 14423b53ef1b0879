"""Reads of stored files, watched so that no more are begun of a file that hangs. flow/hangs.py says which does."""

import errno
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np

from exactmerge.flow.constants import LONGEST_READ_BYTES
from exactmerge.flow.hangs import Hangs, Read
from exactmerge.formats.pack import Buffer
from exactmerge.server.files import File, Files

T = TypeVar("T")


def hung_error() -> OSError:
    return OSError(errno.EIO, "the file hangs")


class Reads:
    def __init__(self, files: Files) -> None:
        self._files, self._hangs = files, Hangs()
        self.under_way: dict[Read, None] = {}  # Threads add to it.

    def __reduce__(self) -> tuple[type["Reads"], tuple[Files]]:
        """Nobody watches a worker process's. If it falls silent, the node repeats its work on a thread."""
        return type(self), (self._files,)

    def look(self) -> list[Read]:
        return self._hangs.look(self.under_way.copy())

    def hangs(self, path: Path) -> bool:
        return path in self._hangs

    def note_new_file(self, path: Path) -> None:
        for read in self.under_way.copy():
            if read.path == path:
                read.is_replaced = True

    @property
    def too_many_hang(self) -> bool:
        return self._hangs.are_too_many

    def check(self, path: Path) -> None:
        """Before it is opened. One that is open already, such as an upload that is passed on, is read in any case."""
        if self.hangs(path):
            raise hung_error()
        if self.too_many_hang:
            raise OSError(errno.EMFILE, "too many files hang")

    def watched(self, path: Path, size: int, call: Callable[[], T]) -> T:
        if self.hangs(path):
            raise hung_error()
        self.under_way[read := Read(path, size)] = None
        try:
            return call()
        finally:
            del self.under_way[read]

    def open(self, path: Path) -> "WatchedFile":
        self.check(path)
        return WatchedFile(self, path, self.watched(path, 0, partial(self._files.open, path)))


class WatchedFile:
    def __init__(self, reads: Reads, path: Path, file: File) -> None:
        self._reads, self.path, self._file = reads, path, file
        self.expect_seeks = file.expect_seeks

    def read(self, offset: int, size: int) -> Buffer:
        """Fewer bytes only at the end of the file."""
        if size <= LONGEST_READ_BYTES:
            return self._step(offset, size) if size else b""
        left = self._reads.watched(self.path, 0, self._file.size) - offset
        # numpy asks for huge pages, which cost a third of what small ones do.
        whole, done = np.empty(max(0, min(size, left)), np.uint8), 0
        while done < len(whole):
            step = self._step(offset + done, min(LONGEST_READ_BYTES, size - done))[: len(whole) - done]
            if not step:
                break
            whole[done : done + len(step)] = np.frombuffer(step, np.uint8)
            done += len(step)
        return whole[:done].data.toreadonly()

    def _step(self, offset: int, size: int) -> bytes:
        return self._reads.watched(self.path, size, partial(self._file.read, offset, size))

    def uncache(self) -> None:
        self._reads.watched(self.path, 0, self._file.uncache)

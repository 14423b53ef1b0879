"""Decoded heads in memory that a node's workers can read, so that checking a record there copies no head."""

import mmap
import os
import weakref
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from threading import Lock

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16, Array, Head
from exactmerge.server._batch import memory_file
from exactmerge.server.store.disk import Runner

_Place = tuple[int, int, int, int]  # the offset, and then the head's rows, rank and columns


def _size(rows: int, rank: int, columns: int) -> int:
    return BFLOAT16.itemsize * rank * (rows + columns)


def _head_at(memory: Array | mmap.mmap, offset: int, rows: int, rank: int, columns: int) -> Head:
    a_offset = offset + _size(rows, rank, 0)
    return Head(
        np.ndarray((rows, rank), BFLOAT16, memory, offset), np.ndarray((rank, columns), BFLOAT16, memory, a_offset)
    )


@dataclass(frozen=True)
class _Mapped:
    """Some heads, as a worker gets them."""

    path: str
    places: Sequence[_Place]

    def __iter__(self) -> Iterator[Head]:
        with open(self.path, "rb", buffering=0) as file:
            memory = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        return (_head_at(memory, *place) for place in self.places)


@dataclass(frozen=True)
class Lent:
    """Some heads, which pickle as their places. Those stay good for as long as this is kept."""

    heads: Sequence[Head]
    mapped: _Mapped | None = None  # if all of them are shared

    def __iter__(self) -> Iterator[Head]:
        return iter(self.heads)

    def __reduce__(self) -> tuple[object, ...]:
        return (_Mapped, (self.mapped.path, self.mapped.places)) if self.mapped else (Lent, (self.heads,))


class SharedHeads:
    """One sparse file in memory. Only the pages of heads that are in use take any room."""

    def __init__(self, size: int, run: Runner) -> None:
        self._run = run
        file = memory_file()
        weakref.finalize(self, os.close, file)
        os.ftruncate(file, size)
        self._path, self._memory = f"/proc/{os.getpid()}/fd/{file}", mmap.mmap(file, size)
        self._end, self._lock = 0, Lock()
        self._free = defaultdict[int, list[int]](list)  # the offsets of slots, by their size
        self._places: dict[int, _Place] = {}  # by the id of the array that a head's factors are views of

    async def copy(self, heads: Sequence[Head]) -> list[Head]:
        """Equal heads. One for which no slot is left is returned as it is."""
        copies: list[Head] = await self._run(lambda: list(map(self._copy, heads)))
        return copies

    def _copy(self, head: Head) -> Head:
        shape = len(head.b), head.rank, head.a.shape[1]
        slot = max(mmap.PAGESIZE, 1 << (_size(*shape) - 1).bit_length())
        if (offset := self._take(slot)) is None:
            return head
        block = np.frombuffer(self._memory, np.uint8, slot, offset)
        self._places[id(block)] = (offset, *shape)
        weakref.finalize(block, self._give_back, id(block), offset, slot).atexit = False
        shared = _head_at(block, 0, *shape)
        shared.b[...], shared.a[...] = head.b, head.a
        return shared

    def _take(self, slot: int) -> int | None:
        with self._lock:
            if free := self._free[slot]:
                return free.pop()
            if self._end + slot > len(self._memory):
                return None
            self._end += slot
            return self._end - slot

    def _give_back(self, block_id: int, offset: int, slot: int) -> None:
        """Without the lock, since a collection may call it anywhere."""
        del self._places[block_id]
        self._memory.madvise(mmap.MADV_REMOVE, offset, slot)
        self._free[slot].append(offset)

    def lend(self, heads: Sequence[Head]) -> Lent:
        """Each must be whole, and no part of one that `copy` gave."""
        places = [place for head in heads if (place := self._places.get(id(head.b.base)))]
        return Lent(heads, _Mapped(self._path, places) if len(places) == len(heads) else None)

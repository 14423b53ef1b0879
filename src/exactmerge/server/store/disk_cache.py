"""Keeps what a node has derived from a version, so that it is made once however small the memory's cache is.

Each model has one file, for its latest version that was asked for. The file has no name, so it ends with the process.
It takes only room that nothing else has a claim on. See journal/catching-up.md.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from exactmerge.errors import Unavailable
from exactmerge.formats.pack import Buffer, digest
from exactmerge.rounds.cluster import disk_room
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server import host
from exactmerge.server.files import File
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.disk import Disk


class _Item(NamedTuple):
    offset: int
    size: int
    hash: str


@dataclass
class _Derived:
    source: BlobId
    file: list[File] = field(default_factory=list)  # In a list, so that a thread can drop the last reference to it.
    items: dict[str, _Item] = field(default_factory=dict)
    size: int = 0


class DiskCache:
    def __init__(self, node: str, mirror: Mirror, disk: Disk) -> None:
        self._node, self._mirror, self._disk = node, mirror, disk
        self._by_model: dict[str, _Derived] = {}
        self._writing = asyncio.Lock()

    async def get(self, source: BlobId, name: str) -> bytes | None:
        def read(derived: _Derived, item: _Item) -> bytes | None:
            data = b"".join(file.read(item.offset, item.size) for file in derived.file.copy())
            return data if digest(data) == item.hash else None

        if (derived := self._by_model.get(source.model_id)) and derived.source == source and name in derived.items:
            with suppress(Unavailable):
                return await self._disk.wait_for(partial(read, derived, derived.items[name]))
        return None

    async def put(self, source: BlobId, name: str, data: Buffer) -> None:
        """Unless the disk has no room to spare, or fails."""
        async with self._writing:
            await self._drop(lambda it: it.model_id == source.model_id and it.round <= source.round and it != source)
            if not self._can_spare(len(data)):
                return
            if (derived := self._by_model.setdefault(source.model_id, _Derived(source))).source != source:
                return
            derived.size += len(data)
            self._disk.cached_bytes += len(data)
            try:  # Its failure must not make the disk count as full.
                derived.items[name] = await self._disk.waiters.run(self._append, derived, data)
            except OSError:
                await self._drop(source.__eq__)

    def _append(self, derived: _Derived, data: Buffer) -> _Item:
        if not (file := next(iter(derived.file), None)):
            path = self._disk.folder / "partial" / f"{derived.source}.{host.token(4)}"
            derived.file.append(file := self._disk.files.create(path))
            self._disk.files.remove(path)
        offset = file.size()
        file.append([data])
        return _Item(offset, len(data), digest(data))

    async def make_way(self, size: int = 1) -> None:
        """For a write of so many bytes. What was derived from a version that has expired goes in any case."""
        if self._by_model:
            is_tight = not self._can_spare(size)
            await self._drop(lambda source: is_tight or source not in self._mirror.view.blobs)

    def _can_spare(self, size: int) -> bool:
        return self._disk.room_beside(disk_room.reserve(self._mirror.view, self._node, disk_room.Need.EXTRA)) >= size

    async def _drop(self, unwanted: Callable[[BlobId], bool]) -> None:
        """Closing a large file takes a while."""
        going = [self._by_model.pop(model) for model, it in list(self._by_model.items()) if unwanted(it.source)]
        self._disk.cached_bytes -= sum(derived.size for derived in going)
        for derived in going:
            await self._disk.wait_for(derived.file.clear)

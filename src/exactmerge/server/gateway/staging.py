"""Keeps the pieces of bodies that a proxy would not pass whole, and reads a body back from the nodes that have them.

Pieces are not durable and promise nothing. If some are lost, the caller is told to send those again.
"""

import asyncio
import os
import tempfile
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.formats.staging import Range, gaps, joined
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.intake import Source, body_chunks

KEPT_S = 3600.0  # since the last piece
READ_BYTES = limits.MIB
MOST_RANGES = 1 << 16  # of one body on one node


class _Pieces:
    """One body's, each at its offset in a sparse file without a name, so that a crash leaves nothing behind."""

    def __init__(self, folder: Path) -> None:
        self.file = tempfile.TemporaryFile(dir=folder, buffering=0)  # noqa: SIM115
        self.ranges: list[Range] = []
        self.size = 0
        self.expiry: asyncio.TimerHandle | None = None

    def write(self, data: bytes, offset: int) -> None:
        if os.pwrite(self.file.fileno(), data, offset) != len(data):
            raise Unavailable("a node's disk is full", "disk_full")

    def __del__(self) -> None:
        self.file.close()  # Only now, since a thread may outlive the request that started it.


class Staging:
    """A key is `OWNER.NAME`, so that no caller can reach another's pieces."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._bodies: dict[str, _Pieces] = {}

    async def add(self, key: str, offset: int, data: bytes, replaces: bool) -> None:
        """With `replaces`, the owner's other bodies are dropped."""
        disk, owner = self._store.disk, key.partition(".")[0]
        for other in [other for other in self._bodies if replaces and other.startswith(owner) and other != key]:
            self.discard(other)
        # The request that uses the pieces needs as much again, and versions need their room.
        if 2 * (len(data) + sum(pieces.size for pieces in self._bodies.values())) > disk.free_bytes:
            raise Unavailable(f"a node's disk is too full for {len(data)} more bytes", "disk_full")
        pieces = self._bodies.get(key) or self._bodies.setdefault(key, await disk.run(lambda: _Pieces(disk.folder)))
        if pieces.expiry:
            pieces.expiry.cancel()
        pieces.expiry = asyncio.get_running_loop().call_later(KEPT_S, self.discard, key)
        if len(pieces.ranges) >= MOST_RANGES:
            raise Unavailable("this node has too many pieces of that body", "busy")
        await disk.run(lambda: pieces.write(data, offset))
        pieces.ranges = joined([*pieces.ranges, (offset, offset + len(data))])
        pieces.size = sum(end - start for start, end in pieces.ranges)

    def held(self, key: str) -> list[Range]:
        return self._bodies[key].ranges if key in self._bodies else []

    def discard(self, key: str) -> None:
        if (pieces := self._bodies.pop(key, None)) and pieces.expiry:
            pieces.expiry.cancel()

    async def read(self, key: str, start: int, end: int) -> bytes:
        if end - start > READ_BYTES or key not in self._bodies or gaps(self.held(key), start, end):
            raise _lost()
        pieces = self._bodies[key]
        return await self._store.disk.run(lambda: os.pread(pieces.file.fileno(), end - start, start))

    async def locate(self, key: str) -> dict[str, list[Range]]:
        """What each node has."""
        elsewhere = await self._store.peers.ask_all("GET", f"staged/{key}/ranges", list[Range])
        return {self._store.node: self.held(key), **elsewhere}

    async def discard_everywhere(self, key: str) -> None:
        self.discard(key)
        await self._store.peers.ask_all("DELETE", f"staged/{key}", bool)

    async def body(self, key: str, start: int, end: int) -> AsyncIterator[bytes]:
        for node, first, last in plan_reads(await self.locate(key), start, end):
            if node == self._store.node:
                yield await self.read(key, first, last)
                continue
            async with self._store.peers.call(node, "GET", f"staged/{key}?start={first}&end={last}") as response:
                data = await Source(body_chunks(response, limits.IDLE_S)).read(last - first)
            yield data


def _lost() -> Unavailable:
    return Unavailable("some staged pieces are gone; ask which are held, and send the others again", "resume")


def plan_reads(held: Mapping[str, list[Range]], start: int, end: int) -> list[tuple[str, int, int]]:
    """Which node gives which bytes, in order."""
    reads = []
    for first, last, node in sorted((*part, node) for node, ranges in held.items() for part in ranges):
        while first <= start < min(last, end):
            reads.append((node, start, start := min(last, end, start + READ_BYTES)))
    if start < end:
        raise _lost()
    return reads

"""Keeps the pieces of bodies that a proxy would not pass whole, and reads a body back from the nodes that have them.

Pieces are not durable and promise nothing. If some are lost, the caller is told to send those again.
"""

import asyncio
import shutil
import tempfile
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path
from typing import TypeVar

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.flow.staged import LAST, Oversized, Waiting, to_drop
from exactmerge.formats.staging import Range, gaps, joined
from exactmerge.rounds.cluster.disk_room import Need, Request, Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import FORMS
from exactmerge.server.store.intake import Source, body_chunks

T = TypeVar("T")

KEPT_S = 3600.0  # since the last piece
LOOK_S = 3.0
READ_BYTES = limits.MIB
MOST_RANGES = 1 << 16  # of one body on one node


class _Pieces:
    """One body's, each at its offset in a sparse file. That is open only while in use: thousands may be waiting."""

    def __init__(self, folder: Path, model_id: str | None, site: str | None) -> None:
        self._path = Path(tempfile.mkdtemp(dir=folder), "pieces")  # A start removes the folders in there.
        self._path.touch()
        self.model_id, self.site = model_id, site  # that sent it
        self.ranges: list[Range] = []
        self.size = 0
        self.added_at = host.now()
        self.round: int | None = None  # that the site's model was in then

    def write(self, data: bytes, offset: int) -> None:
        with open(self._path, "r+b") as file:
            file.seek(offset)
            file.write(data)

    def read(self, start: int, end: int) -> bytes:
        with open(self._path, "rb") as file:
            file.seek(start)
            return file.read(end - start)

    def delete(self) -> None:
        shutil.rmtree(self._path.parent, ignore_errors=True)


class Staging:
    """A key is `OWNER.NAME`, so that no caller can reach another's pieces."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._bodies: dict[str, _Pieces] = {}
        self._oversized = Oversized()
        self._deleting: set[asyncio.Task[None]] = set()
        store.writer.drop_staged = self._make_way

    async def add(self, key: str, offset: int, data: bytes, model_id: str | None, site: str | None = None) -> None:
        """A site, which names its model, has one body at a time. The admin may have several."""
        disk, (owner, _, name) = self._store.disk, key.partition(".")
        for other in [other for other in self._bodies if model_id and other.startswith(owner) and other != key]:
            self.discard(other)
        # The request that uses the pieces needs as much again. An admin's command gets through when uploads do not.
        is_command = model_id is None and offset + len(data) <= limits.JSON_BYTES
        need = Need.URGENT if is_command else Need.NEW
        held_bytes = self._bodies[key].size if key in self._bodies else 0
        reserve = await self._store.writer.check_room(model_id, 2 * len(data) + held_bytes, need, name)
        room = disk.begin(BlobId("staged", 0, "piece"), len(data), reserve)  # until the piece is counted
        try:
            await self._write(key, offset, data, model_id, site, reserve)
        finally:
            room.abandon(keep=False)

    async def _write(
        self, key: str, offset: int, data: bytes, model_id: str | None, site: str | None, reserve: Reserve
    ) -> None:
        def write() -> None:
            with disk.taking(len(data), reserve):
                pieces.write(data, offset)

        disk = self._store.disk
        if key not in self._bodies:
            made = await disk.run(lambda: _Pieces(disk.folder / FORMS, model_id, site))
            if self._bodies.setdefault(key, made) is made:
                spawn(self._expire(key, made))
            else:
                self._delete(made)
        pieces = self._bodies[key]
        pieces.added_at, pieces.round = host.now(), self._round_of(model_id)
        if len(pieces.ranges) >= MOST_RANGES:
            raise Unavailable("this node has too many pieces of that body", "busy")
        await self._use(key, pieces, write)
        pieces.ranges = joined([*pieces.ranges, (offset, offset + len(data))])
        pieces.size = sum(end - start for start, end in pieces.ranges)
        self._count()

    def _round_of(self, model_id: str | None) -> int | None:
        models = self._store.mirror.view.models.values()
        return next((model.round.number for model in models if model.round.model_id == model_id), None)

    async def _make_way(self, name: str, request: Request) -> None:
        disk = self._store.disk
        if disk.room_beside(request.reserve) >= request.size:
            return
        await self._deletions()
        lack = disk.lack(request)
        room_bytes = request.size - lack + disk.staged_bytes
        own = {key: pieces.size for key, pieces in self._bodies.items() if key.endswith(f".{name}")}
        if (needed_bytes := request.size + sum(own.values())) > room_bytes:
            for key in own:
                self._oversized.note(key.partition(".")[0], name, needed_bytes)
        storing, now = {partial.blob.hash for partial in disk.arriving}, host.now()
        too_large = self._oversized.names(room_bytes)

        def place(name: str) -> str:
            return LAST + name if name in too_large else name

        def waiting(name: str, pieces: _Pieces) -> Waiting:
            idle_s = now - pieces.added_at
            return Waiting(place(name), pieces.size, idle_s, pieces.model_id is not None, name in storing)

        bodies = {key: waiting(key.partition(".")[2], pieces) for key, pieces in self._bodies.items()}
        for key in to_drop(bodies, place(name), lack):
            self.discard(key)
        await self._deletions()

    async def _deletions(self) -> None:
        """Only then does the file system show their room."""
        if self._deleting:
            await asyncio.wait(self._deleting, timeout=LOOK_S)

    def _count(self) -> None:
        self._store.disk.staged_bytes = sum(pieces.size for pieces in self._bodies.values())

    def held(self, key: str) -> list[Range]:
        return self._bodies[key].ranges if key in self._bodies else []

    def discard(self, key: str) -> None:
        if pieces := self._bodies.pop(key, None):
            self._delete(pieces)
            self._count()

    def _delete(self, pieces: _Pieces) -> None:
        self._deleting.add(task := spawn(self._store.disk.wait_for(pieces.delete)))
        task.add_done_callback(self._deleting.discard)

    def _has_left(self, pieces: _Pieces) -> bool:
        models = (each for each in self._store.mirror.view.models.values() if each.round.model_id == pieces.model_id)
        return any(not ((site := model.sites.get(pieces.site or "")) and site.token_hash) for model in models)

    async def _expire(self, key: str, pieces: _Pieces) -> None:
        while self._bodies.get(key) is pieces:
            is_over = pieces.model_id in self._store.mirror.view.gone or pieces.round != self._round_of(pieces.model_id)
            if is_over or self._has_left(pieces) or host.now() - pieces.added_at > KEPT_S:
                self.discard(key)
            await asyncio.sleep(LOOK_S)

    async def _use(self, key: str, pieces: _Pieces, work: Callable[[], T]) -> T:
        """Pieces whose file fails are no longer offered, so that their sender starts over."""
        try:
            return await self._store.disk.run(work)
        except Unavailable:
            if self._bodies.get(key) is not pieces:  # They were dropped meanwhile, which is no fault of the disk.
                raise _lost() from None
            self.discard(key)
            raise

    async def read(self, key: str, start: int, end: int) -> bytes:
        if end - start > READ_BYTES or key not in self._bodies or gaps(self.held(key), start, end):
            raise _lost()
        pieces = self._bodies[key]
        return await self._use(key, pieces, lambda: pieces.read(start, end))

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

"""Puts a blob that has no good copy together from the good parts of the files that nodes have set aside."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from aiohttp import ClientTimeout

from exactmerge import limits
from exactmerge.errors import Damaged, ExactMergeError
from exactmerge.flow.constants import RECHECK_SHARE, SILENCE_S
from exactmerge.formats.pack import Buffer, Header
from exactmerge.rounds.cluster.disk_room import Need
from exactmerge.rounds.state.facts import BlobId, BlobKind
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import header_of, read_exactly
from exactmerge.server.store.intake import Source, body_chunks

T = TypeVar("T")

RETRY_S = 30.0

log = logging.getLogger(__name__)


async def _first(nodes: Sequence[str], read: Callable[[str], Awaitable[T]]) -> tuple[str, T]:
    for node in nodes:
        with suppress(ExactMergeError):
            return node, await read(node)
    raise Damaged("no node has this part whole")


class Mending:
    def __init__(self, store: Store) -> None:
        self._store, self._disk = store, store.disk
        self._due_at: dict[BlobId, float] = {}

    async def step(self) -> None:
        """The first try waits too, since a file that could not be read is usually whole."""
        mirror = self._store.mirror
        lost = [blob for blob in self._disk.aside if blob in mirror.view.blobs and not mirror.view.live_holders(blob)]
        self._due_at = {blob: self._due_at.get(blob, host.now() + RETRY_S) for blob in lost}
        for blob, due_at in self._due_at.items():
            if due_at <= (began := host.now()) and not mirror.problem and (copies := mirror.view.blobs.get(blob)):
                with suppress(ExactMergeError):
                    await self._mend(blob, copies.kind)
                self._due_at[blob] = host.now() + max(RETRY_S, (host.now() - began) / RECHECK_SHARE)

    async def _mend(self, blob: BlobId, kind: BlobKind) -> None:
        """The ledger no longer says who has a file, so all are asked. Nothing is written until each part is found."""
        store = self._store
        nodes = [store.node, *sorted(store.mirror.view.live - {store.node})]
        _, header = await _first(nodes, partial(self._header, blob))
        reads = [partial(self._part, blob, header, part) for part, size in enumerate(header.sizes) if size]
        sources = [(await _first(nodes, read))[0] for read in reads]
        mended = await store.writer.begin(blob, header.total_size, kind, Need.URGENT)
        try:
            await mended.extend([header.raw])
            for read, node in zip(reads, sources, strict=True):
                await mended.extend([await read(node)])
            await mended.commit()  # The repair then tells the ledger of it.
        finally:
            mended.abandon(keep=False)
        log.warning("blob %s had no good copy, and was put together from %s", blob, ", ".join(sorted(set(sources))))

    async def _header(self, blob: BlobId, node: str) -> Header:
        if node == self._store.node:
            return await self._disk.read([self._disk.path(blob)], lambda: header_of(self._disk.open(blob), blob))
        return (await self._fetch(blob, "", node))[0]

    async def _part(self, blob: BlobId, header: Header, part: int, node: str) -> Buffer:
        disk, span = self._disk, (header.offsets[part], header.sizes[part])
        if node == self._store.node:
            data = await disk.read([disk.path(blob)], lambda: read_exactly(disk.open(blob), *span))
        else:
            _, data = await self._fetch(blob, str(part), node, header.sizes[part])
        await disk.run(partial(header.check, part, data))
        return data

    async def _fetch(self, blob: BlobId, parts: str, node: str, size: int = 0) -> tuple[Header, bytes]:
        timeout = ClientTimeout(sock_connect=SILENCE_S, sock_read=SILENCE_S)
        async with self._store.peers.call(node, "GET", f"blobs/{blob}?parts={parts}", timeout=timeout) as response:
            source = Source(body_chunks(response, limits.IDLE_S))
            return await source.header(blob.hash), await source.read(size)

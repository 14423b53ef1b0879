"""Reads a blob from any good copy."""

import math
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from typing import TypeVar

from aiohttp import StreamReader

from exactmerge import limits
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.pack import Header
from exactmerge.rounds.facts import BlobId
from exactmerge.server import host
from exactmerge.server.store import intake
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.intake import Source
from exactmerge.server.store.meter import SMALLEST_SAMPLE, Meters
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.peers import Peers, Transfer
from exactmerge.server.store.waiting import spawn

T = TypeVar("T")


class Reader:
    def __init__(self, holdings: Holdings, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self._node, self._holdings = holdings.node, holdings
        self._mirror, self._disk, self._peers, self._meters = mirror, disk, peers, meters

    async def read(self, blob: BlobId, parts: Sequence[int]) -> list[memoryview]:
        """Some parts of a blob, checked against their hashes."""
        return (await self.read_with_header(blob, parts))[1]

    async def read_with_header(self, blob: BlobId, parts: Sequence[int]) -> tuple[Header, list[memoryview]]:
        if blob in self._disk.blobs:
            try:
                return await self._disk.run(lambda: self._disk.read_parts(blob, parts))
            except Unavailable:
                self._holdings.check(blob)

        async def fetch(transfer: Transfer) -> tuple[Header, list[memoryview]]:
            path = f"blobs/{blob}?parts={','.join(map(str, parts))}"
            async with self._peers.call(transfer.node, "GET", path) as response:
                source = self.source(response.content, transfer)
                header = await source.header(blob.hash)
                chunks = await source.take(sum(header.sizes[part] for part in parts))
            transfer.progress(math.inf)
            return header, await self._disk.run(lambda: header.split(b"".join(chunks), parts))

        return await self.from_a_holder(blob, fetch)

    async def from_a_holder(self, blob: BlobId, attempt: Callable[[Transfer], Awaitable[T]]) -> T:
        def holders(*_: Collection[str]) -> list[str]:
            copies = self._mirror.view.blobs.get(blob)
            return [node for node in copies.holders if node != self._node] if copies else []

        async def reporting_damage(transfer: Transfer) -> T:
            try:
                return await attempt(transfer)
            except (Damaged, Refused, intake.Cut) as error:
                spawn(self._peers.ask(transfer.node, "POST", f"blobs/{blob}/check", bool, limits.IDLE_S))
                raise Unavailable(f"node {transfer.node}: {error}") from error

        try:
            return next(iter((await self._peers.gather(1, holders, reporting_damage)).values()))
        except Unavailable as error:
            raise Unavailable(f"no copy of blob {blob} can be read just now ({error})", error.code) from error

    def source(self, body: StreamReader, transfer: Transfer) -> Source:
        async def chunks() -> AsyncIterator[bytes]:
            size = sampled = 0
            async for chunk in intake.body_chunks(body, limits.IDLE_S, self._meters.received):
                transfer.progress()
                if (size := size + len(chunk)) >= sampled + SMALLEST_SAMPLE:  # A crawling transfer may never end.
                    self._meters.received.sample(sampled := size, host.now() - transfer.began_at, transfer.node)
                yield chunk

        return Source(chunks())

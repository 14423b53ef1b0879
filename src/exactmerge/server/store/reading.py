"""Reads a blob from any good copy."""

from collections.abc import AsyncIterator, Collection, Sequence
from typing import TypeVar

from aiohttp import StreamReader

from exactmerge import limits
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.pack import Header
from exactmerge.rounds.facts import BlobId
from exactmerge.server.store import intake
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.intake import Source
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.peers import Attempt, Peers
from exactmerge.server.store.transfers import Transfer
from exactmerge.server.store.waiting import spawn

T = TypeVar("T")


class Reader:
    def __init__(self, holdings: Holdings, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self._node, self._holdings = holdings.node, holdings
        self._mirror, self._disk, self._peers, self._meters = mirror, disk, peers, meters

    async def read(self, blob: BlobId, parts: Sequence[int], shun: str | None = None) -> list[memoryview]:
        """Some parts of a blob, checked against their hashes. The holder to `shun` is tried last."""
        return (await self.read_with_header(blob, parts, shun))[1]

    async def read_with_header(
        self, blob: BlobId, parts: Sequence[int], shun: str | None = None
    ) -> tuple[Header, list[memoryview]]:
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
            return header, await self._disk.run(lambda: header.split(b"".join(chunks), parts))

        return await self.from_a_holder(blob, fetch, shun)

    async def from_a_holder(self, blob: BlobId, attempt: Attempt[T], shun: str | None = None) -> T:
        async def choose(tried: Collection[str]) -> str | None:
            view = self._mirror.view
            left = set(view.blobs[blob].holders if blob in view.blobs else ()) - {self._node, *tried}
            return self._peers.best(left & view.live - {shun} or left)

        async def reporting_damage(transfer: Transfer) -> T:
            try:
                return await attempt(transfer)
            except (Damaged, Refused, intake.Cut) as error:
                spawn(self._peers.ask(transfer.node, "POST", f"blobs/{blob}/check", bool, limits.IDLE_S))
                raise Unavailable(f"node {transfer.node}: {error}") from error

        try:
            return (await self._peers.first_of(choose, "read", reporting_damage))[1]
        except Unavailable as error:
            raise Unavailable(f"no copy of blob {blob} can be read just now ({error})", error.code) from error

    def source(self, body: StreamReader, transfer: Transfer) -> Source:
        async def chunks() -> AsyncIterator[bytes]:
            async for chunk in intake.body_chunks(body, limits.IDLE_S, self._meters.received):
                transfer.moved(len(chunk))
                yield chunk
                transfer.wait()

        return Source(chunks())

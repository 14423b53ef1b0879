"""Reads a blob from any good copy."""

import asyncio
from collections.abc import AsyncIterator, Collection, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import TypeVar, cast

from aiohttp import ClientResponse

from exactmerge import limits
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.pack import Header
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server._batch import join
from exactmerge.server.asyncio_tools import Blocked, spawn
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store import intake
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.holdings import Finding, Holdings
from exactmerge.server.store.intake import Source
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.peers import Attempt, Peers
from exactmerge.server.store.transfers import Transfer

T = TypeVar("T")

MOST_REPORTS = 16  # of damage, under way


class Reader:
    def __init__(self, holdings: Holdings, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self._node, self._holdings = holdings.node, holdings
        self._mirror, self._disk, self._peers, self._meters = mirror, disk, peers, meters
        self._reported: set[tuple[str, BlobId]] = set()

    async def read(self, blob: BlobId, parts: Sequence[int]) -> list[memoryview]:
        """Some parts of a blob, checked against their hashes."""
        return (await self.read_with_header(blob, parts))[1]

    async def read_with_header(self, blob: BlobId, parts: Sequence[int]) -> tuple[Header, list[memoryview]]:
        if blob in self._disk.blobs:
            try:
                return await self._disk.read([self._disk.path(blob)], lambda: self._disk.read_parts(blob, parts))
            except Unavailable:
                self._holdings.check(blob)

        async def fetch(transfer: Transfer) -> tuple[Header, list[memoryview]]:
            async with self.get(transfer, f"blobs/{blob}?parts={','.join(map(str, parts))}") as source:
                header = await source.header(blob.hash)
                chunks = await source.take(sum(header.sizes[part] for part in parts))
            return header, await self._disk.run(lambda: header.split(join(chunks), parts))

        return await self.from_a_holder(blob, fetch)

    async def from_a_holder(self, blob: BlobId, attempt: Attempt[T]) -> T:
        async def choose(tried: Collection[str]) -> str | None:
            view = self._mirror.view
            left = set(view.blobs[blob].holders if blob in view.blobs else ()) - {self._node, *tried}
            return self._peers.nearest([node for node in left if not self._peers.is_gone(node)])

        async def reporting_damage(transfer: Transfer) -> T:
            try:
                return await attempt(transfer)
            except (Damaged, Refused, intake.Cut) as error:
                self._report(transfer.node, blob)
                raise Unavailable(f"node {transfer.node}: {error}") from error

        try:
            return (await self._peers.first_of(choose, "read", reporting_damage))[1]
        except Unavailable as error:
            if not self._mirror.view.live_holders(blob):
                raise self.no_holder([blob]) from error
            raise Unavailable(f"no copy of blob {blob} can be read just now ({error})", error.code) from error

    def no_holder(self, blobs: Sequence[BlobId]) -> Blocked:
        copies = self._mirror.view.blobs.get(blobs[0])
        cause = f"{', '.join(copies.holders)} must return" if copies and copies.holders else "no node holds it"
        message = f"no copy of blob {blobs[0]} can be read just now ({cause})"
        return Blocked(message, partial(self._mirror.wait_for_a_holder, blobs))

    async def examine(self, node: str, blob: BlobId, timeout_s: float) -> Finding:
        """Have a node read its copy in full. That of a node which does not answer is unknown."""
        try:
            return cast(Finding, await self._peers.ask(node, "POST", f"blobs/{blob}/examine", str, timeout_s))
        except Unavailable:
            return "unknown"

    def _report(self, node: str, blob: BlobId) -> None:
        """Has a holder read its copy in full. A cut answer may be only a broken link, so few are asked for at once."""
        if (node, blob) not in self._reported and len(self._reported) < MOST_REPORTS:
            self._reported.add((node, blob))
            asking = spawn(self.examine(node, blob, limits.IDLE_S))
            asking.add_done_callback(lambda _: self._reported.discard((node, blob)))

    @asynccontextmanager
    async def get(self, transfer: Transfer, path: str) -> AsyncIterator[Source]:
        """The body of a peer's answer. If the transfer is abandoned, the rest is read and dropped."""

        async def chunks(response: ClientResponse) -> AsyncIterator[bytes]:
            async for chunk in intake.body_chunks(response, limits.IDLE_S, self._meters.received):
                transfer.moved(len(chunk))
                if not transfer.is_abandoned:
                    transfer.is_on_the_wire = not response.content.is_eof()
                    yield chunk
                transfer.wait()
            if transfer.is_abandoned:
                raise asyncio.CancelledError

        transfer.is_on_the_wire = True
        try:
            async with self._peers.call(transfer.node, "GET", path) as response:
                transfer.size = response.content_length
                yield Source(chunks(response))
        finally:
            transfer.is_on_the_wire = False

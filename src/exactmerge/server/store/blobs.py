"""The blob store as the rest of a node sees it: read from any good copy, write to a quorum."""

import asyncio
import errno
import logging
import math
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from typing import TypeVar

from aiohttp import StreamReader

from exactmerge import limits
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.documents import decode
from exactmerge.formats.pack import Buffer, Header
from exactmerge.rounds import placement, retention
from exactmerge.rounds.facts import BlobId, BlobKind, Placed
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.view import View
from exactmerge.server.store import intake
from exactmerge.server.store.disk import STEP_BYTES, Disk, OpenFile, Partial
from exactmerge.server.store.intake import Source
from exactmerge.server.store.meter import SMALLEST_SAMPLE, Meters, is_worth_repeating
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.peers import Peers, Transfer
from exactmerge.server.store.turns import is_large
from exactmerge.server.store.waiting import spawn

T = TypeVar("T")

SYNC_PATIENCE_S = 6.0  # for a peer's last sync, during which no progress shows
BUSY_BYTES_PER_S = 16 * limits.MIB  # of work for sites, which background work yields to
OPTIONAL_TRIES = 3
SEND_BYTES = limits.MIB // 2
LOOK_S = 1.0  # over which the pace of a copy is judged

log = logging.getLogger(__name__)


class Store:
    def __init__(self, node: str, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self.node, self.mirror, self.disk, self.peers, self.meters = node, mirror, disk, peers, meters
        self.incarnation = 0  # until the node has compared its disk with the ledger
        self.slow_until = 0.0
        self._sent = (0, 0)  # a round, and how many of its results this node has copied out
        self._checks: dict[BlobId, asyncio.Task[bool]] = {}

    async def read(self, blob: BlobId, parts: Sequence[int]) -> list[memoryview]:
        """Some parts of a blob, checked against their hashes."""
        return (await self.read_with_header(blob, parts))[1]

    async def read_with_header(self, blob: BlobId, parts: Sequence[int]) -> tuple[Header, list[memoryview]]:
        if blob in self.disk.blobs:
            try:
                return await self.disk.run(lambda: self.disk.read_parts(blob, parts))
            except Unavailable:
                self.check(blob)

        async def fetch(transfer: Transfer) -> tuple[Header, list[memoryview]]:
            path = f"blobs/{blob}?parts={','.join(map(str, parts))}"
            async with self.peers.call(transfer.node, "GET", path) as response:
                source = self.source(response.content, transfer)
                header = await source.header(blob.hash)
                chunks = await source.take(sum(header.sizes[part] for part in parts))
            transfer.progress(math.inf)
            return header, await self.disk.run(lambda: header.split(b"".join(chunks), parts))

        return await self._from_a_holder(blob, fetch)

    async def _from_a_holder(self, blob: BlobId, attempt: Callable[[Transfer], Awaitable[T]]) -> T:
        def holders(*_: Collection[str]) -> list[str]:
            copies = self.mirror.view.blobs.get(blob)
            return [node for node in copies.holders if node != self.node] if copies else []

        async def reporting_damage(transfer: Transfer) -> T:
            try:
                return await attempt(transfer)
            except (Damaged, Refused, intake.Cut) as error:
                spawn(self.peers.ask(transfer.node, "POST", f"blobs/{blob}/check", bool, limits.IDLE_S))
                raise Unavailable(f"node {transfer.node}: {error}") from error

        try:
            return next(iter((await self.peers.gather(1, holders, reporting_damage)).values()))
        except Unavailable as error:
            raise Unavailable(f"no copy of blob {blob} can be read just now ({error})", error.code) from error

    def source(self, body: StreamReader, transfer: Transfer) -> Source:
        async def chunks() -> AsyncIterator[bytes]:
            size = sampled = 0
            async for chunk in intake.body_chunks(body, limits.IDLE_S, self.meters.received):
                transfer.progress()
                if (size := size + len(chunk)) >= sampled + SMALLEST_SAMPLE:  # A crawling transfer may never end.
                    self.meters.received.sample(sampled := size, time.monotonic() - transfer.began_at, transfer.node)
                yield chunk

        return Source(chunks())

    async def begin(self, blob: BlobId, size: int, kind: BlobKind) -> Partial:
        """Uploads leave room for this node's share of the next versions, or a full disk would stop every round."""
        if not self.incarnation:
            raise Unavailable("the node is still starting", "not_ready")
        view = self.mirror.view
        if blob.model_id in view.gone:
            raise Unavailable("the blob's model is deleted, as far as this node knows", "behind")
        share = min(1.0, 1.5 * view.copies / max(1, len(view.live)))
        # An idle model, or one whose creation was given up, must not keep the others' uploads out.
        merging = (model for model in view.models.values() if model.accepted or model.round.model_id == blob.model_id)
        spare = share * sum(model.round.version_bytes for model in merging) if kind == "upload" else 0
        return await self.disk.begin(blob, size, int(spare), is_cold=kind == "version" and is_large(size))

    def check_quorum(self) -> None:
        view = self.mirror.view
        if len(view.live | {self.node}) < view.quorum:
            raise Unavailable(f"no storage quorum: fewer than {view.quorum} nodes are up", "no_quorum")

    async def copy_out(
        self, blob: BlobId, size: int, kind: BlobKind, chunks: Callable[[], AsyncIterator[Buffer]], here: bool = True
    ) -> dict[str, int]:
        """Have peers hold a blob, as many as a quorum needs beside this node's copy. Returns their incarnations."""
        own = [self.node] if here else []

        def candidates(in_use: Collection[str], tried: Collection[str] = ()) -> list[str]:
            view = self.mirror.view
            return placement.in_other_zones(view, view.live - {self.node, *tried}, [*own, *in_use])

        # A large upload's copy looks for a peer with room, so that slow ones get fewer.
        optional_tries = min(OPTIONAL_TRIES, len(candidates(())) // 3) if kind == "upload" and is_large(size) else 0

        repeats = 1 if is_large(size) and len(candidates(())) > 1 else 0

        async def body(transfer: Transfer) -> AsyncIterator[memoryview]:
            nonlocal repeats
            sent, looked = 0, (time.monotonic(), 0)
            transfer.progress(math.inf)  # Waiting for the source is not the peer's fault.
            async for chunk in chunks():
                for offset in range(0, len(chunk), SEND_BYTES):
                    transfer.progress()
                    yield (step := memoryview(chunk)[offset : offset + SEND_BYTES])
                    self.meters.sent.bytes += len(step)
                    sent, now = sent + len(step), time.monotonic()
                    if blob not in self.disk.blobs:  # Until then the pace may be the site's.
                        looked = (now, sent)
                    elif repeats and now > looked[0] + LOOK_S:
                        rate, looked = (sent - looked[1]) / (now - looked[0]), (now, sent)
                        if is_worth_repeating(size, size - sent, rate, self.meters.sent.pace()):
                            repeats, transfer.is_outpaced = 0, True
                transfer.progress(math.inf)
            transfer.progress(SYNC_PATIENCE_S)

        async def send(transfer: Transfer) -> int:
            nonlocal optional_tries
            optional_tries -= 1
            path = f"blobs/{blob}?kind={kind}&optional={optional_tries >= 0}"
            options = {"data": body(transfer), "headers": {"Content-Length": str(size)}, "expect100": size > STEP_BYTES}
            async with self.peers.call(transfer.node, "PUT", path, **options) as response:
                return decode(await response.read(), int, "a peer's answer")

        favourite = None
        if kind == "version":
            self._sent = (blob.round, self._sent[1] + 1 if blob.round == self._sent[0] else 0)
            favourite = placement.partner(self.mirror.view, self.node, self._sent[1])
        return await self.peers.gather(self.mirror.view.quorum - len(own), candidates, send, favourite)

    async def put(self, model_id: str, number: int, parts: Sequence[Buffer], header: Header | None = None) -> Placed:
        """Make a blob of a version durable, from memory."""
        self.check_quorum()
        header = header or await self.disk.run(lambda: Header.of(parts))
        blob, size, buffers = BlobId(model_id, number, header.name), header.total_size, [header.raw, *parts]

        async def chunks() -> AsyncIterator[Buffer]:
            for buffer in buffers:
                yield buffer

        copying = spawn(self.copy_out(blob, size, "version", chunks))
        try:
            try:
                await self._write_here(blob, size, buffers)
            except Unavailable:  # Peers may have the room that this disk lacks.
                copying.cancel()
                return Placed(blob, size, await self.copy_out(blob, size, "version", chunks, here=False))
            return Placed(blob, size, {self.node: self.incarnation, **await copying})
        finally:
            copying.cancel()

    async def _write_here(self, blob: BlobId, size: int, buffers: Sequence[Buffer]) -> None:
        partial = await self.begin(blob, size, "version")
        try:
            await partial.extend(buffers)
            await partial.commit()
        finally:
            partial.abandon(keep=False)

    async def take_in(self, partial: Partial, source: Source, each_step: Callable[[], None] = lambda: None) -> None:
        """Make a whole pack from a stream durable on this node."""
        try:
            header = await source.header(partial.blob.hash)
            if header.total_size != partial.size:
                raise Damaged(f"blob {partial.blob} does not have the size that its header gives")
            await intake.keeping_the_rest(partial, source, intake.copy_in(partial, header, source, each_step))
            await partial.commit()
        finally:
            partial.abandon(keep=False)

    def is_aside(self) -> bool:
        """By its own verdict too: a slow link may carry no word to or from the ledger until it is relieved."""
        view = self.mirror.view
        knows_it = time.monotonic() < self.slow_until and len(view.fit - {self.node}) >= view.quorum
        return knows_it or view.is_aside(self.node)

    def is_busy(self) -> bool:
        return self.meters.for_sites.pace().total > BUSY_BYTES_PER_S

    async def copy_here(self, blob: BlobId, can_wait: bool = False) -> None:
        """Become one of a blob's holders. With `can_wait`, a holder that is busy may say so."""
        copies = self.mirror.view.blobs.get(blob)
        if copies is None:
            return

        async def fetch(transfer: Transfer) -> None:
            async with self.peers.call(transfer.node, "GET", f"blobs/{blob}?optional={can_wait}") as response:
                partial = await self.begin(blob, copies.size, copies.kind)
                source = self.source(response.content, transfer)
                await self.take_in(partial, source, lambda: transfer.progress(SYNC_PATIENCE_S))

        if not (blob in self.disk.blobs and await asyncio.shield(self.check(blob))):
            await self._from_a_holder(blob, fetch)
        await self.declare([blob], holds=True)

    async def declare(self, blobs: Sequence[BlobId], holds: bool) -> None:
        """Tell the ledger that this node has these blobs, or lacks them, as far as that is still so."""
        for start in range(0, len(blobs), retention.AT_ONCE):
            batch = blobs[start : start + retention.AT_ONCE]

            def decide(view: View, batch: Sequence[BlobId] = batch) -> Transaction | None:
                true = [blob for blob in batch if (blob in self.disk.blobs) == holds]
                return retention.set_holding(view, true, self.node, view.incarnation(self.node), holds)

            await self.mirror.transact(decide)

    def check(self, blob: BlobId) -> "asyncio.Task[bool]":
        """Read this node's copy in full. A bad one is deleted and disowned, which sets off its repair."""
        if blob not in self._checks:
            self._checks[blob] = spawn(self._check(blob))
            self._checks[blob].add_done_callback(lambda _: self._checks.pop(blob))
        return self._checks[blob]

    async def _check(self, blob: BlobId) -> bool:
        if blob in self.disk.blobs:
            if await self.disk.run(lambda: self._is_whole(blob)):
                return True
            log.warning("this node's copy of blob %s is damaged", blob)
            await self.disk.delete(blob)
        with suppress(Unavailable):  # The next sweep of the disk says it again.
            await self.declare([blob], holds=False)
        return False

    def _is_whole(self, blob: BlobId) -> bool:
        try:
            file = OpenFile(self.disk.path(blob))
            file.uncache()  # Test the disk, not the page cache.
            header = file.header(blob)
            checker = intake.Checker(header)
            for offset in range(len(header.raw), header.total_size, STEP_BYTES):
                checker.feed(file.read(offset, min(STEP_BYTES, header.total_size - offset)))
            return os.fstat(file.fd).st_size == header.total_size
        except (Damaged, FileNotFoundError):
            return False
        except OSError as error:
            if error.errno != errno.EIO:  # Running out of descriptors, say, is no reason to delete a copy.
                raise
            return False

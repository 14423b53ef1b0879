"""Makes a blob durable: on this disk, and on as many others as a quorum needs."""

import asyncio
import functools
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from exactmerge import limits
from exactmerge.errors import Damaged, Unavailable
from exactmerge.flow import capacity
from exactmerge.flow.constants import LARGE_BYTES
from exactmerge.flow.staged import FIRST
from exactmerge.formats.documents import decode
from exactmerge.formats.pack import Buffer, Header
from exactmerge.rounds.cluster import disk_room, placement, retention
from exactmerge.rounds.cluster.disk_room import Need, Request, Reserve
from exactmerge.rounds.state.facts import BlobId, BlobKind, Placed
from exactmerge.rounds.state.lineage import Position
from exactmerge.rounds.state.view import View
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store import intake
from exactmerge.server.store.disk import STEP_BYTES, Disk, Partial
from exactmerge.server.store.disk_cache import DiskCache
from exactmerge.server.store.health import Health
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.intake import Source
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.peers import Peers
from exactmerge.server.store.transfers import Transfer

SEND_BYTES = limits.MIB // 2
COLD_BYTES = 32 * limits.MIB  # A version's blob above this is not worth the page cache.
HOMES = 5  # of an upload. With three zones, three or four of them may take its copy, which is choice enough.
SEEN_HEADER = "Exactmerge-Seen"  # of the answer to a copy: the positions in the ledger that its holder has seen


class _Shipment(NamedTuple):
    path: str  # at the peer
    size: int
    chunks: Callable[[], AsyncIterator[Buffer]]
    blob: BlobId  # the first, if there are several
    kind: BlobKind


def homes(view: View, upload: BlobId) -> Sequence[str]:
    """The nodes among which a streamed upload's second holder is chosen, and where a resume therefore looks."""
    return placement.rendezvous_order(upload.hash[:3], frozenset(view.members))[:HOMES]


def packs_path(blobs: Iterable[BlobId]) -> str:
    return f"packs?blobs={','.join(map(str, blobs))}"


async def _chunks(buffers: Sequence[Buffer]) -> AsyncIterator[Buffer]:
    for buffer in buffers:
        yield buffer


class Writer:
    def __init__(
        self, holdings: Holdings, health: Health, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters
    ) -> None:
        self._node, self._holdings, self._health = holdings.node, holdings, health
        self._mirror, self._disk, self._peers, self._meters = mirror, disk, peers, meters
        self._turns = Counter[tuple[str, int]]()  # results copied so far, in the latest round that had any
        self.refused: dict[Need, Request] = {}  # the last of each kind that copies should make way for
        self.drop_staged: Callable[[str, Request], Awaitable[None]] | None = None  # for a write of that name
        self.tries: dict[tuple[str, BlobId], dict[object, None]] = {}  # under way, by site and upload, oldest first
        self.disk_cache = DiskCache(self._node, mirror, disk)

    async def begin(self, blob: BlobId, size: int, kind: BlobKind, need: Need | None = None) -> Partial:
        """By default the blob is one that is written for the first time."""
        reserve = await self._check_can_hold([blob], size, need or disk_room.need_of(self._mirror.view, blob, kind))
        is_cold = kind == "version" and size > COLD_BYTES
        return self._disk.begin(blob, size, reserve, is_cold, is_extra=need is Need.EXTRA)

    async def resume(self, blob: BlobId, size: int) -> Partial:
        """Like `begin`, for an upload. It goes on in the file of its cut start, if this node has one."""
        need = disk_room.need_of(self._mirror.view, blob, "upload")
        stored = await self._disk.cut_bytes(blob)
        reserve = await self._check_can_hold([blob], max(0, size - stored), need, blob if stored else None)
        if stored and await self._disk.cut_bytes(blob) >= stored:  # It may have had to make way for another.
            return await self._disk.take_up(blob, size, reserve)
        return await self.begin(blob, size, "upload")

    async def _check_can_hold(
        self, blobs: Sequence[BlobId], size: int, need: Need, resumed: BlobId | None = None
    ) -> Reserve:
        """The first blob's model must be the one that needs most room."""
        if not self._holdings.incarnation:
            raise Unavailable("the node is still starting", "not_ready")
        if self._mirror.is_refusing:
            raise Unavailable(f"the node refuses the ledger: {self._mirror.problem}", "not_ready")
        if any(blob.model_id in self._mirror.view.gone for blob in blobs):
            raise Unavailable("the blob's model is deleted, as far as this node knows", "behind")
        return await self.check_room(blobs[0].model_id, size, need, blobs[0].hash, resumed)

    async def check_room(
        self, model_id: str | None, size: int, need: Need, name: str, resumed: BlobId | None = None
    ) -> Reserve:
        """Returns what the write must leave free."""
        await self.disk_cache.make_way(size)
        reserve = disk_room.reserve(self._mirror.view, self._node, need, None if need is Need.EXTRA else model_id)
        if self.drop_staged and self._disk.staged_bytes and need is not Need.EXTRA:
            await self.drop_staged(FIRST if need is Need.URGENT else name, Request(size, reserve))
        try:
            await self._disk.check_room(size, reserve, is_extra=need is Need.EXTRA, name=name, resumed=resumed)
        except Unavailable:
            if disk_room.is_for_a_round(self._mirror.view, need, model_id):
                self.refused[need] = Request(size, reserve)
            raise
        return reserve

    def room_for_uploads(self, model_id: str | None = None) -> int:
        """To this model, or to whichever has least."""
        return self._disk.room_beside(disk_room.reserve(self._mirror.view, self._node, Need.NEW, model_id))

    def check_quorum(self) -> None:
        view = self._mirror.view
        # Its own write will show whether this node counts, whatever the ledger says of its lease or its disk.
        if lack := placement.lack_of_quorum(view, {*placement.serving(view), self._node} - view.draining):
            raise Unavailable(lack, "no_quorum")

    async def copy_out(
        self, blob: BlobId, size: int, kind: BlobKind, chunks: Callable[[], AsyncIterator[Buffer]], here: bool = True
    ) -> dict[str, int]:
        """Have peers hold a blob, as many as a quorum needs beside this node's copy. Returns their incarnations."""
        turn = self._next_turn(blob) if kind == "version" else None
        return await self._send_out(_Shipment(f"blobs/{blob}?kind={kind}", size, chunks, blob, kind), turn, here)

    async def _send_out(self, shipment: _Shipment, turn: int | None, here: bool) -> dict[str, int]:
        """With a `turn`, this node's partner for it is tried first."""
        path, size, chunks, blob, kind = shipment
        holders: dict[str, int] = {}

        def staying() -> list[str]:
            nodes = [self._node, *holders] if here else holders
            return [node for node in nodes if node not in self._mirror.view.draining]

        async def choose(tried: Collection[str]) -> str | None:
            view = self._mirror.view
            groups = placement.takers(view, staying(), tried=tried, avoided=self._peers.avoided())
            healthy = next(filter(None, ([node for node in group if node != self._node] for group in groups)), [])
            partner = self._node if turn is None else placement.partner(view, self._node, turn)
            if partner in healthy and view.weights.get(partner, 1.0) >= view.weights.get(self._node, 1.0):
                return partner
            if kind == "upload":
                healthy = [node for node in homes(view, blob) if node in healthy] or healthy
            if size < LARGE_BYTES or len(healthy) <= 2:
                return self._peers.best(healthy)
            loads = (await self._peers.poll(healthy)).loads
            return capacity.least_loaded(loads, view.weights, size) or self._peers.best(healthy)

        async def body(transfer: Transfer) -> AsyncIterator[memoryview]:
            transfer.moved(0)  # Waiting for the source is not the peer's fault.
            async for chunk in chunks():
                for offset in range(0, len(chunk), SEND_BYTES):
                    transfer.wait()
                    yield (step := memoryview(chunk)[offset : offset + SEND_BYTES])
                    transfer.moved(len(step))
                    self._meters.sent.bytes += len(step)
            transfer.own_sync_s = lambda: self._disk.sync_s
            transfer.end_step(then="sync")
            transfer.wait()

        async def send(transfer: Transfer) -> tuple[int, list[Position]]:
            options = {"data": body(transfer), "headers": {"Content-Length": str(size)}, "expect100": size > STEP_BYTES}
            async with self._peers.call(transfer.node, "PUT", path, **options) as response:
                seen = decode(response.headers.get(SEEN_HEADER, "[]").encode(), list[Position], "a peer's answer")
                return decode(await response.read(), int, "a peer's answer"), seen

        while len(staying()) < self._mirror.view.quorum:
            try:
                node, (incarnation, seen) = await self._peers.first_of(choose, "send", send)
            except Unavailable as error:
                if kind == "upload":
                    self._health.note_unstored(blob, f"no other node takes a copy: {error}")
                raise
            for position in seen:  # The holder may not have noticed yet that the ledger was rolled back.
                if not await self._mirror.comes_to_include(position):
                    raise Unavailable(f"this node's view of the ledger is behind what node {node} has seen", "behind")
            holders[node] = incarnation
        return holders

    def _next_turn(self, blob: BlobId) -> int:
        """Each result goes to another partner, so that one poor path holds up little."""
        key = (blob.model_id, blob.round)
        self._turns = Counter({key: self._turns[key] + 1})
        return blob.round + self._turns[key]

    async def put(
        self,
        model_id: str,
        number: int,
        parts: Sequence[Buffer],
        header: Header | None = None,
        kind: BlobKind = "version",
    ) -> Placed:
        """Make a blob durable, from memory."""
        self.check_quorum()
        header = header or await self._disk.run(lambda: Header.of(parts))
        blob, size, buffers = BlobId(model_id, number, header.name), header.total_size, [header.raw, *parts]
        chunks = functools.partial(_chunks, buffers)
        if self._node in self._mirror.view.draining:
            return Placed(blob, size, await self.copy_out(blob, size, kind, chunks, here=False))
        copying = spawn(self.copy_out(blob, size, kind, chunks))
        try:
            try:
                await self._write_here(blob, size, kind, buffers)
            except Unavailable:  # Peers may have the room that this disk lacks.
                copying.cancel()
                return Placed(blob, size, await self.copy_out(blob, size, kind, chunks, here=False))
            return Placed(blob, size, {self._node: self._holdings.incarnation, **await copying})
        finally:
            copying.cancel()

    async def put_uploads(self, packs: Mapping[BlobId, Buffer]) -> dict[str, int]:
        """Make small, checked uploads durable together. Returns their holders' incarnations.

        The first one's round picks the partner, so mergers and third copies find many in one place.
        """
        first, size = next(iter(packs)), sum(map(len, packs.values()))
        reserve = await self._check_can_hold(list(packs), size, Need.NEW)
        buffers = [b"".join(packs.values())] if size <= SEND_BYTES else list(packs.values())
        shipment = _Shipment(packs_path(packs), size, functools.partial(_chunks, buffers), first, "upload")
        copying = spawn(self._send_out(shipment, first.round, here=True))
        try:
            await self._disk.keep(packs, reserve, are_new=True)
            return {self._node: self._holdings.incarnation, **await copying}
        finally:
            copying.cancel()

    async def take_in_uploads(self, blobs: Sequence[BlobId], data: bytes, need: Need) -> None:
        """Make small uploads, which lie end to end, durable on this node."""
        packs = await self._disk.run(functools.partial(intake.checked_packs, data, blobs))
        reserve = await self._check_can_hold(blobs, len(data), need)
        are_new = retention.is_under_way(self._mirror.view, blobs[0])
        await self._disk.keep(packs, reserve, are_new, are_extra=need is Need.EXTRA)

    async def _write_here(self, blob: BlobId, size: int, kind: BlobKind, buffers: Sequence[Buffer]) -> None:
        partial = await self.begin(blob, size, kind)
        try:
            await partial.extend(buffers)
            await partial.commit()
        finally:
            partial.abandon(keep=False)

    async def take_in(self, partial: Partial, source: Source) -> None:
        """Make a whole pack from a stream durable on this node."""
        try:
            header = await source.header(partial.blob.hash)
            if header.total_size != partial.size:
                raise Damaged(f"blob {partial.blob} does not have the size that its header gives")
            await intake.keeping_the_rest(partial, source, intake.copy_in(partial, header, source, self._disk.digests))
            await partial.commit()
        except asyncio.CancelledError:  # The node is stopping.
            partial.abandon(keep=True)
            raise
        finally:
            partial.abandon(keep=False)

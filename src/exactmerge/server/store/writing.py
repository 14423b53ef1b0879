"""Makes a blob durable: on this disk, and on as many others as a quorum needs."""

import math
from collections.abc import AsyncIterator, Callable, Collection, Sequence

from exactmerge import limits
from exactmerge.errors import Damaged, Unavailable
from exactmerge.formats.documents import decode
from exactmerge.formats.pack import Buffer, Header
from exactmerge.rounds import placement
from exactmerge.rounds.facts import BlobId, BlobKind, Placed
from exactmerge.server import host
from exactmerge.server.store import intake
from exactmerge.server.store.disk import STEP_BYTES, Disk, Partial
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.intake import Source
from exactmerge.server.store.meter import Meters, is_worth_repeating
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.peers import Peers, Transfer
from exactmerge.server.store.turns import is_large
from exactmerge.server.store.waiting import spawn

SYNC_PATIENCE_S = 6.0  # for a peer's last sync, during which no progress shows
OPTIONAL_TRIES = 3
SEND_BYTES = limits.MIB // 2
LOOK_S = 1.0  # over which the pace of a copy is judged


class Writer:
    def __init__(self, holdings: Holdings, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self._node, self._holdings = holdings.node, holdings
        self._mirror, self._disk, self._peers, self._meters = mirror, disk, peers, meters
        self._sent = (0, 0)  # a round, and how many of its results this node has copied out

    async def begin(self, blob: BlobId, size: int, kind: BlobKind) -> Partial:
        """Uploads leave room for this node's share of the next versions, or a full disk would stop every round."""
        if not self._holdings.incarnation:
            raise Unavailable("the node is still starting", "not_ready")
        view = self._mirror.view
        if blob.model_id in view.gone:
            raise Unavailable("the blob's model is deleted, as far as this node knows", "behind")
        share = min(1.0, 1.5 * view.copies / max(1, len(view.live)))
        # An idle model, or one whose creation was given up, must not keep the others' uploads out.
        merging = (model for model in view.models.values() if model.accepted or model.round.model_id == blob.model_id)
        spare = share * sum(model.round.version_bytes for model in merging) if kind == "upload" else 0
        return await self._disk.begin(blob, size, int(spare), is_cold=kind == "version" and is_large(size))

    def check_quorum(self) -> None:
        view = self._mirror.view
        if len(view.live | {self._node}) < view.quorum:
            raise Unavailable(f"no storage quorum: fewer than {view.quorum} nodes are up", "no_quorum")

    async def copy_out(
        self, blob: BlobId, size: int, kind: BlobKind, chunks: Callable[[], AsyncIterator[Buffer]], here: bool = True
    ) -> dict[str, int]:
        """Have peers hold a blob, as many as a quorum needs beside this node's copy. Returns their incarnations."""
        own = [self._node] if here else []

        def candidates(in_use: Collection[str], tried: Collection[str] = ()) -> list[str]:
            view = self._mirror.view
            return placement.in_other_zones(view, view.live - {self._node, *tried}, [*own, *in_use])

        # A large upload's copy looks for a peer with room, so that slow ones get fewer.
        optional_tries = min(OPTIONAL_TRIES, len(candidates(())) // 3) if kind == "upload" and is_large(size) else 0

        repeats = 1 if is_large(size) and len(candidates(())) > 1 else 0

        async def body(transfer: Transfer) -> AsyncIterator[memoryview]:
            nonlocal repeats
            sent, looked = 0, (host.now(), 0)
            transfer.progress(math.inf)  # Waiting for the source is not the peer's fault.
            async for chunk in chunks():
                for offset in range(0, len(chunk), SEND_BYTES):
                    transfer.progress()
                    yield (step := memoryview(chunk)[offset : offset + SEND_BYTES])
                    self._meters.sent.bytes += len(step)
                    sent, now = sent + len(step), host.now()
                    if blob not in self._disk.blobs:  # Until then the pace may be the site's.
                        looked = (now, sent)
                    elif repeats and now > looked[0] + LOOK_S:
                        rate, looked = (sent - looked[1]) / (now - looked[0]), (now, sent)
                        if is_worth_repeating(size, size - sent, rate, self._meters.sent.pace()):
                            repeats, transfer.is_outpaced = 0, True
                transfer.progress(math.inf)
            transfer.progress(SYNC_PATIENCE_S)

        async def send(transfer: Transfer) -> int:
            nonlocal optional_tries
            optional_tries -= 1
            path = f"blobs/{blob}?kind={kind}&optional={optional_tries >= 0}"
            options = {"data": body(transfer), "headers": {"Content-Length": str(size)}, "expect100": size > STEP_BYTES}
            async with self._peers.call(transfer.node, "PUT", path, **options) as response:
                return decode(await response.read(), int, "a peer's answer")

        favourite = None
        if kind == "version":
            self._sent = (blob.round, self._sent[1] + 1 if blob.round == self._sent[0] else 0)
            favourite = placement.partner(self._mirror.view, self._node, self._sent[1])
        return await self._peers.gather(self._mirror.view.quorum - len(own), candidates, send, favourite)

    async def put(self, model_id: str, number: int, parts: Sequence[Buffer], header: Header | None = None) -> Placed:
        """Make a blob of a version durable, from memory."""
        self.check_quorum()
        header = header or await self._disk.run(lambda: Header.of(parts))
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
            return Placed(blob, size, {self._node: self._holdings.incarnation, **await copying})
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

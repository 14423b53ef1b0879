"""Background care of the blobs: making missing copies, scrubbing, and deleting what the ledger has let go."""

import asyncio
from collections.abc import Callable
from functools import partial

from exactmerge.errors import Unavailable
from exactmerge.limits import MIB
from exactmerge.rounds import placement, retention
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.view import View
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.health import BUSY_BYTES_PER_S
from exactmerge.server.store.peers import Transfer
from exactmerge.server.store.waiting import all_of, forever, spawn
from exactmerge.server.store.writing import SYNC_PATIENCE_S

PUT_OFF_S = 120.0  # the longest that a copy beyond a quorum waits for a calm moment
CALM_S = 2.0  # after a burst of uploads anywhere, or after a holder says that it is busy
RETURN_S = 10.0  # for a holder that is down to come back, before a copy beyond a quorum is replaced
BLIP_S = 2.0  # the same for any copy
NEXT_IN_LINE_S = 10.0  # for a node to make its copy, before the next one tries too
ORPHAN_S = 600.0
COPIES_AT_ONCE = 4
SWEPT_BLOBS_PER_S = 2000  # A large table is looked through less often.
SCRUB_BYTES_PER_S = 1 * MIB
COMPACT_EVERY_S = 30.0


class Upkeep:
    def __init__(self, store: Store) -> None:
        self._store, self._mirror, self._disk, self._node = store, store.mirror, store.disk, store.node
        self._short_since: dict[BlobId, float] = {}
        self._due_since: dict[BlobId, float] = {}
        self._copying: dict[BlobId, asyncio.Task[None]] = {}
        self._retry_at: dict[BlobId, float] = {}
        self._orphans_since: dict[BlobId, float] = {}
        self._swept = -1
        self._uploaded = (0.0, 0)  # when this node last looked, and the bytes of all uploads then
        self._calm_at = 0.0

    async def run(self) -> None:
        await all_of(
            forever(self._repair, 0.25, "repair"),
            forever(self._collect, 0.25, "collection"),
            forever(self._sweep, 0.5, "the sweep of the disk"),
            forever(self._purge, 1, "the removal of deleted models"),
            forever(self._scrub, 10, "the scrub"),
            forever(self._compact, 0, "compaction"),
        )

    def _is_calm(self, view: View, now: float) -> bool:
        """A node that has ended its own share of a rush must not load the links of those that have not."""
        uploaded = sum(copies.size for copies in view.blobs.values() if copies.kind == "upload")
        (then, before), self._uploaded = self._uploaded, (now, uploaded)
        if uploaded - before > BUSY_BYTES_PER_S * (now - then):
            self._calm_at = now + CALM_S
        return now >= self._calm_at and not self._store.is_busy()

    def _copies_due(self, view: View, now: float) -> list[BlobId]:
        """The copies that this node should make now, the most urgent first."""
        busy, models = not self._is_calm(view, now), {model.round.model_id: model for model in view.models.values()}
        short, due, mine = {}, {}, []
        for blob, copies in view.blobs.items():
            holders = placement.lasting_holders(view, copies)
            model = models[blob.model_id]
            if placement.is_spread(view, holders) or (
                copies.kind == "upload" and retention.uploads_expired(model, blob.round)
            ):
                continue
            short[blob] = self._short_since.get(blob, now)
            reachable = len(view.live_holders(blob))
            merging = blob.round == model.round.number and not model.round.open
            wait_s = PUT_OFF_S if busy or merging else RETURN_S if reachable < len(copies.holders) else 0
            if reachable >= view.quorum and now - short[blob] < wait_s:
                continue
            if self._mirror.just_left(copies.holders, BLIP_S):
                continue
            due[blob] = self._due_since.get(blob, now)
            depth = 1 + int((now - due[blob]) / NEXT_IN_LINE_S) if len(due) <= 8 * len(view.live) else 1
            # A copy that is already here, but that the ledger does not list, is the cheapest of all.
            unlisted = blob in self._disk.blobs and self._node not in (*copies.holders, *view.draining)
            if (unlisted and not reachable) or (
                reachable and self._node in placement.next_holders(view, blob, holders)[:depth]
            ):
                mine.append((reachable, copies.kind == "upload", blob))
        self._short_since, self._due_since = short, due
        self._retry_at = {blob: at for blob, at in self._retry_at.items() if at > now}
        return [blob for *_, blob in sorted(mine) if blob not in self._retry_at]

    async def _repair(self) -> None:
        if self._mirror.problem or self._node not in self._mirror.view.live:
            return
        started = host.now()
        due = self._copies_due(self._mirror.view, started)
        await asyncio.sleep(20 * (host.now() - started))  # A large table is looked through less often.
        for blob in due:
            while len(self._copying) >= COPIES_AT_ONCE:
                await asyncio.wait(self._copying.values(), return_when=asyncio.FIRST_COMPLETED)
            if blob not in self._copying:
                self._copying[blob] = spawn(self._copy(blob))
            if host.now() - started > 2:
                break

    async def _copy(self, blob: BlobId) -> None:
        try:
            if blob in self._mirror.view.blobs and placement.is_short(self._mirror.view, blob):
                now, view = host.now(), self._mirror.view
                can_wait = (
                    len(view.live_holders(blob)) >= view.quorum and now < self._short_since.get(blob, 0) + PUT_OFF_S
                )
                if not can_wait or now >= self._calm_at:
                    await self._copy_here(blob, can_wait)
        except Unavailable as error:
            self._retry_at[blob] = host.now() + 1
            if error.code == "busy":
                self._calm_at = host.now() + CALM_S
        finally:
            del self._copying[blob]

    async def _copy_here(self, blob: BlobId, can_wait: bool = False) -> None:
        """Become one of a blob's holders. With `can_wait`, a holder that is busy may say so."""
        store, copies = self._store, self._mirror.view.blobs.get(blob)
        if copies is None:
            return

        async def fetch(transfer: Transfer) -> None:
            async with store.peers.call(transfer.node, "GET", f"blobs/{blob}?optional={can_wait}") as response:
                partial = await store.writer.begin(blob, copies.size, copies.kind)
                source = store.reader.source(response.content, transfer)
                await store.writer.take_in(partial, source, lambda: transfer.progress(SYNC_PATIENCE_S))

        if not (blob in self._disk.blobs and await asyncio.shield(store.holdings.check(blob))):
            await store.reader.from_a_holder(blob, fetch)
        await store.holdings.declare([blob], holds=True)

    async def _collect(self) -> None:
        await asyncio.sleep(0.25 + min(20, placement.turn(self._mirror.view, "collect", self._node)))
        if self._mirror.problem:
            return
        rules: list[Callable[[View], Transaction | None]] = [retention.trim_log]
        rules += [partial(retention.collect, name=name) for name in self._mirror.view.models]
        for rule in rules:
            if rule(self._mirror.view):
                await self._mirror.transact(rule, "collect")

    async def _sweep(self) -> None:
        """Bring the disk and the ledger into agreement."""
        view = self._mirror.view
        if self._mirror.problem or (view.revision == self._swept and not self._orphans_since):
            return
        self._swept = -1
        revision, now = view.revision, host.now()
        await self._store.holdings.disown_missing()
        strays = [blob for blob in self._disk.blobs if blob not in view.blobs]
        orphans = (blob for blob in strays if retention.is_orphan(view, blob))
        self._orphans_since = {blob: self._orphans_since.get(blob, now) for blob in orphans}
        for blob in strays:
            # An orphan can be the layout of a model whose first write is on its way, so it gets some time.
            unwanted = retention.is_settled(view, blob) or now - self._orphans_since.get(blob, now) > ORPHAN_S
            if unwanted and blob not in self._mirror.view.blobs:
                await self._disk.delete(blob)
        await self._disk.discard_cut(
            lambda blob: (
                retention.is_settled(view, blob) or retention.is_orphan(view, blob) or bool(view.live_holders(blob))
            )
        )
        for blob in [blob for blob in self._disk.blobs if self._is_surplus(view, blob)]:
            await self._let_go(blob)
        self._swept = revision
        await asyncio.sleep(len(view.blobs) / SWEPT_BLOBS_PER_S)

    async def _purge(self) -> None:
        """Apart from the sweep, since a write that began before the deletion can end with no change in the ledger."""
        if self._mirror.problem or not self._mirror.view.gone:
            return

        def is_gone(blob: BlobId) -> bool:
            return blob.model_id in self._mirror.view.gone

        await self._disk.discard_cut(is_gone)
        for blob in list(filter(is_gone, self._disk.blobs)):
            if is_gone(blob):  # A restore may have begun.
                await self._disk.delete(blob)

    def _is_surplus(self, view: View, blob: BlobId) -> bool:
        copies = view.blobs.get(blob)
        if copies is None or self._node not in copies.holders or not placement.is_surplus(view, copies, self._node):
            return False
        return retention.is_settled(view, blob)

    async def _let_go(self, blob: BlobId) -> None:
        def decide(view: View) -> Transaction | None:
            blobs = [blob] if self._is_surplus(view, blob) else []
            return retention.set_holding(view, blobs, self._node, self._store.incarnation, holds=False)

        await self._mirror.transact(decide)
        copies = self._mirror.view.blobs.get(blob)
        if copies and self._node not in copies.holders and blob not in self._copying:
            await self._disk.delete(blob)

    async def _scrub(self) -> None:
        for blob in list(self._disk.blobs):
            # Each read waits its turn beforehand, so that uploads are usually gone before they are reached.
            await asyncio.sleep(self._disk.blobs.get(blob, 0) / SCRUB_BYTES_PER_S)
            while self._store.is_busy():
                await asyncio.sleep(1)
            if blob in self._disk.blobs:
                await asyncio.shield(self._store.check(blob))

    async def _compact(self) -> None:
        revision = self._mirror.view.revision
        await asyncio.sleep(COMPACT_EVERY_S)
        if not self._mirror.problem and placement.turn(self._mirror.view, "collect", self._node) == 0:
            await self._mirror.ledger.compact(revision)

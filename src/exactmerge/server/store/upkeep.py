"""Background care of the blobs: scrubbing, and deleting what the ledger has let go."""

import asyncio
from collections.abc import Callable
from functools import partial

from exactmerge.limits import MIB
from exactmerge.rounds import placement, retention
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.view import View
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.repair import Repair
from exactmerge.server.store.waiting import all_of, forever

ORPHAN_S = 600.0
SWEPT_BLOBS_PER_S = 2000  # A large table is looked through less often.
SCRUB_BYTES_PER_S = 1 * MIB
LEAST_SCRUBBED_BYTES = (
    128 << 10
)  # A blob is paced as at least so large, since opening it costs as much as hashing that.
COMPACT_EVERY_S = 30.0


class Upkeep:
    def __init__(self, store: Store) -> None:
        self._store, self._mirror, self._disk, self._node = store, store.mirror, store.disk, store.node
        self._repair = Repair(store)
        self._orphans_since: dict[BlobId, float] = {}
        self._swept = self._collected = -1  # revisions

    async def run(self) -> None:
        await all_of(
            forever(self._repair.step, 0.25, "repair"),
            forever(self._collect, 0.25, "collection"),
            forever(self._sweep, 0.5, "the sweep of the disk"),
            forever(self._purge, 1, "the removal of deleted models"),
            forever(self._scrub, 10, "the scrub"),
            forever(self._store.holdings.recheck, 0.5, "the reading of copies in doubt"),
            forever(self._compact, 0, "compaction"),
        )

    async def _collect(self) -> None:
        await asyncio.sleep(0.25 + min(20, placement.rank_of(self._mirror.view, "collect", self._node)))
        view = self._mirror.view
        if self._mirror.problem or view.revision == self._collected:
            return
        revision = view.revision
        rules: list[Callable[[View], Transaction | None]] = [retention.trim_log, retention.forget_closes]
        rules += [partial(retention.collect, name=name) for name in retention.with_expired(view)]
        for rule in rules:
            if rule(self._mirror.view):
                await self._mirror.transact(rule, "collect")
        self._collected = revision
        await asyncio.sleep(len(view.blobs) / SWEPT_BLOBS_PER_S)

    async def _sweep(self) -> None:
        """Bring the disk and the ledger into agreement."""
        view = self._mirror.view
        if self._mirror.problem or (view.revision == self._swept and not self._orphans_since):
            return
        self._swept = -1
        revision, now = view.revision, host.now()
        await self._store.holdings.disown_missing()
        strays = [blob for blob in (*self._disk.blobs, *self._disk.aside) if blob not in view.blobs]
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
        for blob in filter(is_gone, (*self._disk.blobs, *self._disk.aside)):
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
            return retention.set_holding(view, blobs, self._node, self._store.holdings.incarnation, holds=False)

        await self._mirror.transact(decide)
        copies = self._mirror.view.blobs.get(blob)
        if copies and self._node not in copies.holders and not self._repair.is_copying(blob):
            await self._disk.delete(blob)

    async def _scrub(self) -> None:
        for blob in list(self._disk.blobs):
            # Each read waits its turn beforehand, so that uploads are usually gone before they are reached.
            await asyncio.sleep(max(self._disk.blobs.get(blob, 0), LEAST_SCRUBBED_BYTES) / SCRUB_BYTES_PER_S)
            await self._store.health.wait_for_room()
            if blob in self._disk.blobs:
                await asyncio.shield(self._store.holdings.check(blob))

    async def _compact(self) -> None:
        revision = self._mirror.view.revision
        await asyncio.sleep(COMPACT_EVERY_S)
        if not self._mirror.problem and placement.rank_of(self._mirror.view, "collect", self._node) == 0:
            await self._mirror.ledger.compact(revision)

"""Background care of the blobs: scrubbing, and deleting what the ledger has let go."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from exactmerge.flow.constants import DISK_TRY_S, HANG_LOOK_S, RETURN_S, TICK_S
from exactmerge.limits import MIB
from exactmerge.rounds.cluster import placement, retention
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of, forever
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care.expiring import file_and_expire
from exactmerge.server.store.care.leftovers import Leftovers
from exactmerge.server.store.care.log_compaction import keep_bound
from exactmerge.server.store.care.mending import Mending
from exactmerge.server.store.care.repair import Repair
from exactmerge.server.store.care.shedding import SWEPT_BLOBS_PER_S, Shedding

ORPHAN_S = 600.0
SCRUB_BYTES_PER_S = 1 * MIB
LEAST_SCRUBBED_BYTES = (
    128 << 10
)  # A blob is paced as at least so large, since opening it costs as much as hashing that.
COMPACT_EVERY_S = 30.0

log = logging.getLogger(__name__)


class Upkeep:
    def __init__(self, store: Store) -> None:
        self._store, self._mirror, self._disk, self._node = store, store.mirror, store.disk, store.node
        self._repair = Repair(store)
        self._shedding = Shedding(store, self._repair)
        self._leftovers = Leftovers(store)
        self._waiting_since: dict[BlobId, float] = {}
        self._swept = self._collected = -1  # revisions

    async def run(self) -> None:
        await all_of(
            forever(self._repair.step, 0.25, "repair"),
            forever(self._repair.make_room_elsewhere, RETURN_S, "taking over copies of full nodes"),
            forever(self._collect, 0.25, "collection"),
            forever(self._sweep, 0.5, "the sweep of the disk"),
            forever(self._shedding.step, 0.5, "giving up surplus copies"),
            forever(self._shedding.make_room, 0.5, "making room for the rounds"),
            forever(self._store.health.look_for_peers, RETURN_S, "the look for peers"),
            forever(self._store.health.try_disk, DISK_TRY_S, "the trial of the disk"),
            forever(self._store.health.look_at_calls, HANG_LOOK_S, "the look for files that hang"),
            forever(self._reclaim, 1, "the removal of what a round has dropped"),
            forever(self._purge, 1, "the removal of deleted models and litter"),
            forever(self._leftovers.tend, 1, "the care of what a recovery has left"),
            forever(self._scrub, 10, "the scrub"),
            forever(self._store.holdings.recheck, 0.5, "the reading of copies in doubt"),
            forever(Mending(self._store).step, 5, "the mending of blobs that have no good copy"),
            forever(partial(keep_bound, self._store), 2, "moving records out of the ledger"),
            forever(self._compact, 0, "compaction"),
        )

    async def _collect(self) -> None:
        await asyncio.sleep(0.25 + min(20, placement.rank_of(self._mirror.view, "collect", self._node)))
        view = self._mirror.view
        if self._mirror.problem or view.revision == self._collected:
            return
        revision = view.revision
        rules: list[Callable[[View], Transaction | None]] = [
            retention.trim_outcomes,
            partial(retention.note_saved, node=self._node, position=self._store.memory.saved),
            retention.trim_lineage,
            retention.forget_closes,
        ]
        for rule in rules:
            if rule(self._mirror.view):
                await self._mirror.transact(rule, "collect")
        names, expired = tuple(self._mirror.view.models), retention.with_expired(self._mirror.view)
        is_done = all([await file_and_expire(self._store, name, name in expired) for name in names])
        while retention.forget_trainings(self._mirror.view):
            await self._mirror.transact(retention.forget_trainings, "collect")
        if is_done:
            self._collected = revision
        await asyncio.sleep(len(view.blobs) / SWEPT_BLOBS_PER_S)

    async def _sweep(self) -> None:
        """Bring the disk and the ledger into agreement."""
        view = self._mirror.view
        if self._mirror.problem or (view.revision == self._swept and not self._waiting_since):
            return
        self._swept = -1
        revision, now = view.revision, host.now()
        await self._store.holdings.disown_missing()
        strays = [blob for blob in (*self._disk.blobs, *self._disk.aside) if blob not in view.blobs]
        # An orphan can be the layout of a model whose first write is on its way, so it gets some time.
        waiting = (blob for blob in strays if retention.is_orphan(view, blob))
        self._waiting_since = {blob: self._waiting_since.get(blob, now) for blob in waiting}
        for blob in strays:
            if retention.is_settled(view, blob) and blob not in self._mirror.view.blobs:
                await self._disk.delete(blob)
        await self._disk.discard_cut(
            lambda blob: (
                retention.is_settled(view, blob) or retention.is_orphan(view, blob) or bool(view.live_holders(blob))
            )
        )
        await self._delete_orphans([blob for blob, since in self._waiting_since.items() if now - since > ORPHAN_S])
        self._swept = revision
        await asyncio.sleep(len(view.blobs) / SWEPT_BLOBS_PER_S)

    async def _delete_orphans(self, blobs: list[BlobId]) -> None:
        """Only by a current view. That of a watch which has just resumed can be as old as their whole wait."""
        if blobs:
            await self._mirror.sync()
        for blob in blobs:
            del self._waiting_since[blob]
            if retention.is_orphan(self._mirror.view, blob) and blob not in self._mirror.view.blobs:
                await self._disk.delete(blob)

    async def _purge(self) -> None:
        """Apart from the sweep, since a write that began before the deletion can end with no change in the ledger."""
        await self._disk.discard_litter()
        if self._mirror.problem or not self._mirror.view.gone:
            return

        def is_gone(blob: BlobId) -> bool:
            return blob.model_id in self._mirror.view.gone

        await self._disk.discard_cut(is_gone)
        for blob in filter(is_gone, (*self._disk.blobs, *self._disk.aside)):
            if is_gone(blob):  # A restore may have begun.
                await self._disk.delete(blob)

    def _is_dropped(self, blob: BlobId) -> bool:
        """Of one that the ledger does not list."""
        view = self._mirror.view
        is_of_this_round = self._disk.is_full and retention.is_under_way(view, blob)
        return is_of_this_round or retention.is_ahead(view, blob)

    async def _reclaim(self) -> None:
        """On a full disk, what the round under way does not name, such as the merge from before an exclusion. On a
        tight one, and after an erasure or a prune, what is left of rounds that were given up.

        A paused node could yet name this one as a holder of any of it. A new incarnation rules that out.
        """
        disk, holdings = self._disk, self._store.holdings
        if self._mirror.problem or not holdings.incarnation:
            return
        now = host.now()
        strays = [blob for blob in disk.added_at if blob not in self._mirror.view.blobs] if disk.is_tight else []
        unwanted = [*filter(self._is_dropped, strays), *sorted(self._leftovers.to_erase())]
        dropped = {blob: at for blob in unwanted if now - (at := disk.added_at[blob]) > RETURN_S}
        if not dropped:
            return
        cause = "the disk is full" if disk.is_tight else "a site was erased or a history pruned"
        log.warning("%s, so this node joins again without %d blobs that no round needs", cause, len(dropped))
        holdings.incarnation = 0
        while not holdings.incarnation:
            await asyncio.sleep(TICK_S)
        for blob, at in dropped.items():
            if disk.added_at.get(blob) == at and not self._mirror.problem and blob not in self._mirror.view.blobs:
                await disk.delete(blob)
        await asyncio.sleep(RETURN_S)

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

"""Gives up the copies that blobs can do without, each only once the copies that stay have been read."""

import asyncio
import logging
from collections.abc import Callable

from exactmerge.flow.constants import RETURN_S, SILENCE_S, SLOWEST_BYTES_PER_S
from exactmerge.rounds.cluster import disk_room, placement, retention
from exactmerge.rounds.cluster.disk_room import Need, Request
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of, spawn
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care.repair import Repair

SWEPT_BLOBS_PER_S = 2000  # A large table is looked through less often.
STUCK_FILE_S = 600.0  # before a file that could not be removed is tried again

log = logging.getLogger(__name__)


class Shedding:
    def __init__(self, store: Store, repair: Repair) -> None:
        self._store, self._mirror, self._disk, self._node = store, store.mirror, store.disk, store.node
        self._repair = repair
        self._retry_at: dict[BlobId, float] = {}
        self._looked_at = -1  # a revision
        self._deleting: asyncio.Task[None] | None = None

    def _is_surplus(self, view: View, blob: BlobId) -> bool:
        """A file stays until its round is over, since a write that is under way may yet name this node for it."""
        copies = view.blobs.get(blob)
        if copies is None or not placement.is_surplus(view, copies, self._node):
            return False
        return retention.is_settled(view, blob) or (self._node in view.draining and self._node in copies.holders)

    async def step(self) -> None:
        view, now = self._mirror.view, host.now()
        is_due = view.revision != self._looked_at or any(at <= now for at in self._retry_at.values())
        if self._mirror.problem or not (self._store.holdings.incarnation and is_due):
            return
        self._looked_at, self._retry_at = -1, {blob: at for blob, at in self._retry_at.items() if at > now}
        revision, silent = view.revision, set[str]()
        for blob in [blob for blob in (*self._disk.blobs, *self._disk.aside) if self._is_surplus(view, blob)]:
            await self._store.health.wait_for_room(self._is_pressing)
            if blob not in self._retry_at and self._is_surplus(self._mirror.view, blob):
                await self._shed(blob, self._is_surplus, silent)
        self._looked_at = revision
        await asyncio.sleep(len(view.blobs) / SWEPT_BLOBS_PER_S)

    async def make_room(self) -> None:
        """When rounds stand still for want of room, copies beyond a quorum give back what they should have left."""
        refused = self._store.writer.refused
        if not self._disk.is_full:
            refused.clear()
        for need in Need:
            if need in refused and not self._mirror.problem and disk_room.is_exhausted(self._mirror.view):
                await self._make_way(refused.pop(need), need)

    async def _make_way(self, refused: Request, need: Need) -> None:
        """A disk that its spare copies cannot save keeps them all."""

        def is_spare(view: View, blob: BlobId) -> bool:
            return bool(disk_room.spare_copies(view, self._node, [blob], need))

        view, disk = self._mirror.view, self._disk
        spare = disk_room.spare_copies(view, self._node, disk.blobs, need)
        sizes, freed, silent = {blob: disk.blobs[blob] for blob in spare}, 0, set[str]()
        least = disk.lack(refused)
        enough = disk.lack(Request(refused.size, disk_room.reserve(view, self._node, Need.EXTRA)))
        if 0 < least <= sum(sizes.values()):
            log.warning("no quorum of disks has room, so this node gives up copies that blobs can do without")
            for blob, rank in spare.items():
                if freed >= (least if rank.is_vital else enough) or self._is_deleting():
                    break
                if is_spare(self._mirror.view, blob):
                    await self._shed(blob, is_spare, silent)
                freed += 0 if disk.has_file(blob) else sizes[blob]
        await asyncio.sleep(len(view.blobs) / SWEPT_BLOBS_PER_S)

    def _is_deleting(self) -> bool:
        return self._deleting is not None and not self._deleting.done()

    def _is_pressing(self) -> bool:
        return self._node in self._mirror.view.draining or self._disk.is_tight

    def _staying(self, view: View, blob: BlobId) -> set[str]:
        return set(placement.lasting_holders(view, view.blobs[blob])) - {self._node}

    async def _are_good(self, blob: BlobId, nodes: set[str], silent: set[str]) -> bool:
        """Nodes that cannot tell are added to `silent`, so that a pass waits for each only once."""
        if nodes & silent:
            return False
        asked, timeout_s = sorted(nodes), SILENCE_S + self._mirror.view.blobs[blob].size / SLOWEST_BYTES_PER_S
        findings = await all_of(*(self._store.reader.examine(node, blob, timeout_s) for node in asked))
        silent.update(node for node, finding in zip(asked, findings, strict=True) if finding == "unknown")
        return all(finding == "good" for finding in findings)

    async def _shed(self, blob: BlobId, may_go: Callable[[View, BlobId], bool], silent: set[str]) -> None:
        read = self._staying(self._mirror.view, blob)
        if not await self._are_good(blob, read, silent):
            self._retry_at[blob] = host.now() + RETURN_S
            return

        def is_safe(view: View) -> bool:
            return may_go(view, blob) and self._staying(view, blob) <= read

        def decide(view: View) -> Transaction | None:
            blobs = [blob] if is_safe(view) else []
            return retention.set_holding(view, blobs, self._node, self._store.holdings.incarnation, holds=False)

        await self._mirror.transact(decide)

        async def delete() -> None:
            is_wanted = self._store.holdings.is_listed(blob) or self._repair.is_copying(blob)
            if is_safe(self._mirror.view) and not is_wanted:
                await self._disk.delete(blob)
                if self._disk.has_file(blob):
                    self._retry_at[blob] = host.now() + STUCK_FILE_S

        # A disk that hangs holds up one removal, and no drain.
        if self._is_deleting():
            self._retry_at[blob] = host.now() + RETURN_S
        else:
            self._deleting = spawn(delete())
            await asyncio.wait([self._deleting], timeout=SILENCE_S)

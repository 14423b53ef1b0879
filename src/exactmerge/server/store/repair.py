"""Makes the copies that blobs lack."""

import asyncio

from exactmerge.errors import Unavailable
from exactmerge.flow import background
from exactmerge.flow.background import Priority
from exactmerge.flow.constants import BLIP_S, COPIES_AT_ONCE, COPY_RETRY_S, FEW_DUE, PLAN_S, RETURN_S, YIELD_S
from exactmerge.rounds import placement, retention
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.view import View
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.transfers import Transfer
from exactmerge.server.store.waiting import spawn


def _is_draining(view: View, blob: BlobId) -> bool:
    return not view.draining.isdisjoint(view.blobs[blob].holders)


class Repair:
    def __init__(self, store: Store) -> None:
        self._store, self._mirror, self._disk, self._node = store, store.mirror, store.disk, store.node
        self._short_since: dict[BlobId, float] = {}
        self._due_since: dict[BlobId, float] = {}
        self._copying: dict[BlobId, asyncio.Task[None]] = {}
        self._retry_at: dict[BlobId, float] = {}
        self._looked_at = -1  # a revision
        self._calm_at = 0.0

    def _is_calm(self) -> bool:
        return host.now() >= self._calm_at and self._store.health.has_room()

    def _priority(self, view: View, blob: BlobId, is_calm: bool) -> Priority:
        reachable, now = len(view.live_holders(blob)), host.now()
        holder_is_down = reachable < len(view.blobs[blob].holders)
        short_for_s = now - self._short_since.get(blob, now)
        has_quorum, is_draining = reachable >= view.quorum, _is_draining(view, blob)
        return background.copy_priority(short_for_s, has_quorum, holder_is_down, is_calm, is_draining)

    def _due(self, view: View, now: float) -> list[BlobId]:
        """The copies that this node should make now, the most urgent first."""
        is_calm, models = self._is_calm(), {model.round.model_id: model for model in view.models.values()}
        short, due, mine = {}, {}, []
        for blob, copies in view.blobs.items():
            holders, model = placement.lasting_holders(view, copies), models[blob.model_id]
            is_expired = copies.kind == "upload" and retention.uploads_expired(model, blob.round)
            if is_expired or placement.is_spread(view, holders):
                continue
            short[blob] = self._short_since.get(blob, now)
            is_merging = blob.round == model.round.number and not model.round.open
            if self._priority(view, blob, is_calm and not is_merging) is Priority.LATER:
                continue
            if self._mirror.just_left(copies.holders, BLIP_S):
                continue
            due[blob], reachable = self._due_since.get(blob, now), len(view.live_holders(blob))
            depth = 1 + int((now - due[blob]) / RETURN_S) if len(due) <= FEW_DUE * len(view.live) else 1
            # A copy that is already here, but that the ledger does not list, is the cheapest of all.
            unlisted = blob in self._disk.blobs and self._node not in (*copies.holders, *view.draining)
            is_my_turn = self._node in placement.next_holders(view, blob, holders)[:depth] if reachable else unlisted
            if is_my_turn:
                # A drained node's blobs go before new uploads, of which there may always be more.
                urgency = (min(reachable, view.quorum), not _is_draining(view, blob), reachable)
                mine.append((urgency, copies.kind == "upload", blob))
        self._short_since, self._due_since = short, due
        self._retry_at = {blob: at for blob, at in self._retry_at.items() if at > now}
        return [blob for *_, blob in sorted(mine) if blob not in self._retry_at]

    async def step(self) -> None:
        view, started = self._mirror.view, host.now()
        if self._mirror.problem or self._node not in view.live:
            return
        if view.revision == self._looked_at and not self._short_since:
            return
        self._looked_at, due = view.revision, self._due(view, started)
        await asyncio.sleep(20 * (host.now() - started))  # A large table is looked through less often.
        until = host.now() + PLAN_S
        for blob in due:
            while len(self._copying) >= COPIES_AT_ONCE:
                await asyncio.wait(self._copying.values(), return_when=asyncio.FIRST_COMPLETED)
            if blob not in self._copying:
                self._copying[blob] = spawn(self._copy(blob))
            if host.now() > until:
                break

    def is_copying(self, blob: BlobId) -> bool:
        return blob in self._copying

    async def _copy(self, blob: BlobId) -> None:
        view = self._mirror.view
        try:
            if blob in view.blobs and placement.is_short(view, blob):
                priority = self._priority(view, blob, self._is_calm())
                if priority is not Priority.LATER:
                    await self._copy_here(blob, priority)
        except Unavailable as error:
            self._retry_at[blob] = host.now() + COPY_RETRY_S
            if error.code == "busy":  # A node that has ended its share of a rush must not load those that have not.
                self._calm_at = host.now() + YIELD_S
        finally:
            del self._copying[blob]

    async def _copy_here(self, blob: BlobId, priority: Priority) -> None:
        store, copies = self._store, self._mirror.view.blobs[blob]
        path = f"blobs/{blob}?background={priority is Priority.BACKGROUND}"

        async def fetch(transfer: Transfer) -> None:
            async with store.peers.call(transfer.node, "GET", path) as response:
                partial = await store.writer.begin(blob, copies.size, copies.kind)
                await store.writer.take_in(partial, store.reader.source(response.content, transfer))

        if not (blob in self._disk.blobs and await asyncio.shield(store.holdings.check(blob))):
            await store.reader.from_a_holder(blob, fetch)
        await store.holdings.declare([blob], holds=True)

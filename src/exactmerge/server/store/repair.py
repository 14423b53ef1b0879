"""Makes the copies that blobs lack. flow/copying.py says which, and when."""

import asyncio

from exactmerge.errors import Unavailable
from exactmerge.flow.constants import BLIP_S, PLAN_S, PLANNING_SHARE
from exactmerge.flow.copying import CopyPlan, Priority, Shortfall, copies_at_once
from exactmerge.rounds import placement, retention
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.room import Need
from exactmerge.rounds.view import Model, View
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.transfers import Transfer
from exactmerge.server.store.waiting import spawn


class Repair:
    def __init__(self, store: Store) -> None:
        self._store, self._mirror, self._disk, self._node = store, store.mirror, store.disk, store.node
        self._plan = CopyPlan[BlobId]()
        self._copying: dict[BlobId, asyncio.Task[None]] = {}
        self._looked_at = -1  # a revision

    def _shortfall(self, view: View, model: Model, blob: BlobId, can_be_copied: bool) -> Shortfall:
        copies, reachable = view.blobs[blob], len(view.live_holders(blob))
        holder_is_down, lasting = reachable < len(copies.holders), placement.lasting_holders(view, copies)
        return Shortfall(
            reachable,
            view.quorum,
            holder_is_down,
            holder_just_left=holder_is_down and self._mirror.just_left(copies.holders, BLIP_S),
            is_draining=not view.draining.isdisjoint(copies.holders) or len(lasting) < reachable,
            is_merging=blob.round == model.round.number and not (model.round.open or model.held),
            is_upload=copies.kind == "upload",
            can_be_copied=can_be_copied,
        )

    def _shortfalls(self, view: View) -> dict[BlobId, Shortfall]:
        models, shorts = {model.round.model_id: model for model in view.models.values()}, {}
        possible: dict[frozenset[str], bool] = {}  # by the holders, which many blobs have in common
        for blob, copies in view.blobs.items():
            model = models[blob.model_id]
            is_expired = copies.kind == "upload" and retention.uploads_expired(model, blob.round)
            if not (is_expired or placement.is_spread(view, placement.lasting_holders(view, copies))):
                if (holders := frozenset(copies.holders)) not in possible:
                    possible[holders] = placement.can_be_copied(view, copies)
                shorts[blob] = self._shortfall(view, model, blob, possible[holders])
        return shorts

    def _is_among(self, blob: BlobId, depth: int) -> bool:
        view = self._mirror.view
        if view.live_holders(blob):
            return self._node in placement.next_holders(view, blob)[:depth]
        # A copy that is already here, but that the ledger does not list, is the only one to be had.
        return blob in self._disk.blobs and self._node not in view.blobs[blob].holders

    async def step(self) -> None:
        view, health, started = self._mirror.view, self._store.health, host.now()
        if self._mirror.problem or self._node not in view.live:
            return
        if view.revision == self._looked_at and self._plan.is_empty:
            return
        self._looked_at, shorts = view.revision, self._shortfalls(view)
        due = self._plan.due(started, shorts, health.has_room(), len(view.live), self._is_among)
        look_again_at = started + (host.now() - started) / PLANNING_SHARE  # A large table is looked through less often.
        until = max(look_again_at, host.now() + PLAN_S)
        for blob in due:
            while len(self._copying) >= copies_at_once(shorts[blob], health.is_finishing() or not health.has_room()):
                await asyncio.wait(self._copying.values(), return_when=asyncio.FIRST_COMPLETED)
            if blob not in self._copying:
                self._copying[blob] = spawn(self._copy(blob, shorts[blob]))
            if host.now() > until:
                break
        live = view.live
        await self._mirror.milestone.until(lambda: view.live != live, look_again_at - host.now())

    def is_copying(self, blob: BlobId) -> bool:
        return blob in self._copying

    async def _copy(self, blob: BlobId, short: Shortfall) -> None:
        view = self._mirror.view
        try:
            if blob in view.blobs and placement.is_short(view, blob):
                short = short._replace(reachable=len(view.live_holders(blob)))
                priority = self._plan.priority(host.now(), blob, short, self._store.health.has_room())
                if priority is not Priority.LATER:
                    await self._copy_here(blob, priority)
        except Unavailable as error:
            self._plan.failed(host.now(), blob, source_is_busy=error.code == "busy")
        finally:
            del self._copying[blob]

    async def _copy_here(self, blob: BlobId, priority: Priority) -> None:
        store, view = self._store, self._mirror.view
        copies = view.blobs[blob]
        need = Need.URGENT if len(placement.lasting_holders(view, copies)) < view.quorum else Need.EXTRA
        path = f"blobs/{blob}?background={priority is Priority.BACKGROUND}"

        async def fetch(transfer: Transfer) -> None:
            async with store.reader.get(transfer, path) as source:
                await store.writer.take_in(await store.writer.begin(blob, copies.size, copies.kind, need), source)

        if blob not in self._disk.blobs or await asyncio.shield(store.holdings.check(blob)) != "good":
            await store.writer.check_room(blob.model_id, copies.size, need, blob.hash)  # Or each is asked in vain.
            await store.reader.from_a_holder(blob, fetch)
        await store.holdings.declare([blob], holds=True)

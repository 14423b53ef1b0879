"""Makes the copies that blobs lack. flow/copying.py says which, and when."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import partial

from exactmerge.errors import Unavailable
from exactmerge.flow.constants import (
    BATCH_BYTES,
    BLIP_S,
    LONGEST_REST_S,
    PLAN_S,
    PLANNED_BLOBS_PER_S,
    PLANNING_SHARE,
    SMALL_UPLOAD_BYTES,
)
from exactmerge.flow.copying import CopyPlan, Priority, Shortfall, copies_at_once
from exactmerge.rounds.cluster import disk_room, making_room, placement, retention
from exactmerge.rounds.cluster.disk_room import Need
from exactmerge.rounds.cluster.retention import AT_ONCE
from exactmerge.rounds.state.facts import BlobId, Copies
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.transfers import Transfer
from exactmerge.server.store.writing import packs_path


def _in_batches(view: View, blobs: Sequence[BlobId]) -> Iterator[list[BlobId]]:
    batch, size = list[BlobId](), 0
    for blob in blobs:
        if len(batch) == AT_ONCE or size >= BATCH_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(blob)
        size += view.blobs[blob].size
    yield batch


class Repair:
    def __init__(self, store: Store) -> None:
        self._store, self._mirror, self._disk, self._node = store, store.mirror, store.disk, store.node
        self._plan = CopyPlan[BlobId]()
        self._copying: set[BlobId] = set()
        self._tasks: dict[BlobId, asyncio.Task[None]] = {}  # by the first blob of each batch
        self._suspects: set[BlobId] = set()  # of batches that failed. They go alone, so that one holds up no other.
        self._looked_at = -1  # a revision

    def _shortfall(
        self, view: View, blob: BlobId, is_merging: bool, is_folding: bool, can_be_copied: bool
    ) -> Shortfall:
        copies, reachable = view.blobs[blob], len(view.live_holders(blob))
        holder_is_down, lasting = reachable < len(copies.holders), placement.lasting_holders(view, copies)
        return Shortfall(
            reachable,
            view.quorum,
            holder_is_down,
            holder_just_left=holder_is_down and self._mirror.just_left(copies.holders, BLIP_S),
            is_draining=not view.draining.isdisjoint(copies.holders) or len(lasting) < reachable,
            is_merging=is_merging,
            is_upload=copies.kind == "upload",
            can_be_copied=can_be_copied,
            is_folding=is_folding,
        )

    def _shortfalls(self, view: View) -> dict[BlobId, Shortfall]:
        models = {model.round.model_id: model for model in view.models.values()}
        merging = {
            (each.round.model_id, each.round.number) for each in models.values() if placement.is_merging(view, each)
        }
        alike: dict[object, Shortfall | None] = {}  # Many blobs have their round and their holders in common.
        possible: dict[frozenset[str], bool] = {}

        def judge(blob: BlobId, copies: Copies) -> Shortfall | None:
            model = models.get(blob.model_id)  # The log has none.
            is_expired = model and copies.kind == "upload" and retention.uploads_expired(model, blob.round)
            lasting = placement.lasting_holders(view, copies)
            # Third copies would take the room that the rest of a creation or a restore needs.
            can_wait = model and model.version < 0 and len(lasting) == len(copies.holders) >= view.quorum
            if is_expired or can_wait or placement.is_spread(view, lasting):
                return None
            if (holders := frozenset(copies.holders)) not in possible:
                possible[holders] = placement.can_be_copied(view, copies, self._plan.lost)
            is_folding = model is not None and model.is_folding and blob.round == model.version
            return self._shortfall(view, blob, (blob.model_id, blob.round) in merging, is_folding, possible[holders])

        shorts = {}
        for blob, copies in view.blobs.items():
            if (key := (blob.model_id, blob.round, copies.kind, copies.holders)) not in alike:
                alike[key] = judge(blob, copies)
            if short := alike[key]:
                shorts[blob] = short
        return shorts

    def _batch_key(self, view: View, blob: BlobId) -> object:
        """The same for blobs that can be copied together."""
        copies = view.blobs[blob]
        is_small = copies.kind == "upload" and copies.size <= SMALL_UPLOAD_BYTES
        return (blob.model_id, blob.round, copies.holders) if is_small else blob

    def _due(self, view: View, shorts: dict[BlobId, Shortfall], now: float) -> list[list[BlobId]]:
        """What this node should copy, in batches, the most urgent first."""
        takers: dict[object, list[str] | None] = {}

        def is_among(blob: BlobId, depth: int) -> bool:
            if (key := self._batch_key(view, blob)) not in takers:
                is_held = bool(view.live_holders(blob))
                takers[key] = placement.next_holders(view, blob, key is not blob, self._plan.lost) if is_held else None
            if (nodes := takers[key]) is not None:
                return self._node in nodes[:depth]
            # A copy that is already here, but that the ledger does not list, is the only one to be had.
            return blob in self._disk.blobs and self._node not in view.blobs[blob].holders

        self._suspects.intersection_update(shorts)
        batches = defaultdict[object, list[BlobId]](list)
        for blob in self._plan.due(now, shorts, self._store.has_room_for_copies(), len(view.live), is_among):
            goes_alone = blob in self._suspects or blob in self._disk.blobs
            batches[blob if goes_alone else self._batch_key(view, blob)].append(blob)
        return [batch for blobs in batches.values() for batch in _in_batches(view, blobs)]

    async def step(self) -> None:
        view, health, started = self._mirror.view, self._store.health, host.now()
        if self._mirror.problem or self._node not in view.live:
            return
        self._plan.note_absent(started, view.members.keys() - placement.serving(view))
        if view.revision == self._looked_at and self._plan.is_empty:
            return
        self._looked_at, shorts = view.revision, self._shortfalls(view)
        due = self._due(view, shorts, started)
        look_again_at = started + (host.now() - started) / PLANNING_SHARE  # A large table is looked through less often.
        until = max(look_again_at, host.now() + PLAN_S)
        milestones = self._mirror.milestones
        for batch in due:
            short = shorts[batch[0]]
            while len(self._tasks) >= copies_at_once(short, health.is_finishing() or not health.has_room()):
                await asyncio.wait(self._tasks.values(), return_when=asyncio.FIRST_COMPLETED)
            if blobs := [blob for blob in batch if blob not in self._copying]:
                self._copying.update(blobs)
                self._tasks[blobs[0]] = spawn(self._copy(blobs, short))
            if host.now() > until:
                milestones = -1  # Some are left, so there is no rest.
                break
        live = view.live
        await self._mirror.milestone.until(lambda: view.live != live, look_again_at - host.now())
        rest_s = min(LONGEST_REST_S, math.inf if self._mirror.is_in_a_rush else len(view.blobs) / PLANNED_BLOBS_PER_S)
        await self._mirror.milestone.until(lambda: self._mirror.milestones != milestones, started + rest_s - host.now())

    async def make_room_elsewhere(self) -> None:
        """Takes over old copies of nodes that are too full for the new ones."""
        store, view = self._store, self._mirror.view
        for blob, giver in ({} if self._mirror.problem else making_room.moves(view, self._node)).items():
            reserve = disk_room.reserve(view, self._node, Need.EXTRA)
            if blob in self._copying or blob not in view.blobs:
                continue
            if self._disk.room_beside(reserve) < view.blobs[blob].size or not store.has_room_for_copies():
                return
            rule = partial(making_room.take_over, blob=blob, giver=giver, node=self._node)
            self._copying.add(blob)
            try:
                incarnation = store.holdings.incarnation
                await self._copy_one(blob, Priority.BACKGROUND, Need.EXTRA)
                await self._mirror.transact(partial(rule, incarnation=incarnation))
            finally:
                self._copying.discard(blob)

    def is_copying(self, blob: BlobId) -> bool:
        return blob in self._copying

    async def _copy(self, blobs: Sequence[BlobId], short: Shortfall) -> None:
        """They were alike when they were planned. Any that no longer are wait for the next plan."""
        view, lost = self._mirror.view, self._plan.lost
        try:
            first = next((blob for blob in blobs if blob in view.blobs and placement.is_short(view, blob, lost)), None)
            if first is None:
                return
            copies, short = view.blobs[first], short._replace(reachable=len(view.live_holders(first)))
            priority = self._plan.priority(host.now(), first, short, self._store.has_room_for_copies())
            need = Need.URGENT if len(placement.lasting_holders(view, copies)) < view.quorum else Need.EXTRA
            alike = [blob for blob in blobs if blob in view.blobs and view.blobs[blob].holders == copies.holders]
            if priority is not Priority.LATER:
                await (self._copy_all(alike, priority, need) if alike[1:] else self._copy_one(first, priority, need))
                await self._store.holdings.declare(alike, holds=True)
        except Unavailable as error:
            for blob in blobs:
                self._plan.failed(host.now(), blob, source_is_busy=error.code == "busy")
            self._suspects.update(() if error.code == "busy" else blobs)
        finally:
            self._copying.difference_update(blobs)
            del self._tasks[blobs[0]]

    async def _copy_all(self, blobs: Sequence[BlobId], priority: Priority, need: Need) -> None:
        store, size = self._store, sum(self._mirror.view.blobs[blob].size for blob in blobs)
        path = f"{packs_path(blobs)}&background={priority is Priority.BACKGROUND}"

        async def fetch(transfer: Transfer) -> None:
            async with store.reader.get(transfer, path) as source:
                data = await source.read(size)
            await store.writer.take_in_uploads(blobs, data, need)

        await store.writer.check_room(blobs[0].model_id, size, need, blobs[0].hash)
        await store.reader.from_a_holder(blobs[0], fetch)

    async def _copy_one(self, blob: BlobId, priority: Priority, need: Need) -> None:
        store, copies = self._store, self._mirror.view.blobs[blob]
        path = f"blobs/{blob}?background={priority is Priority.BACKGROUND}"

        async def fetch(transfer: Transfer) -> None:
            async with store.reader.get(transfer, path) as source:
                await store.writer.take_in(await store.writer.begin(blob, copies.size, copies.kind, need), source)

        if blob not in self._disk.blobs or await asyncio.shield(store.holdings.check(blob)) != "good":
            await store.writer.check_room(blob.model_id, copies.size, need, blob.hash)  # Or each is asked in vain.
            await store.reader.from_a_holder(blob, fetch)

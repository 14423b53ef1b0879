"""Sees a model's fold through: it begins this node's share, repeats what others leave undone, and ends it."""

import asyncio
from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from exactmerge import failpoints
from exactmerge.errors import ExactMergeError
from exactmerge.flow.constants import BLIP_S, DEADLINE_S, LOOK_S, NEXT_IN_LINE_S, RETURN_S
from exactmerge.flow.speculation import most_repeats
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Manifest
from exactmerge.formats.pack import digest
from exactmerge.rounds import folding
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.cluster.shard_assignment import NO_SHARDS, Assigner, NodeShards
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Fold, Recorded
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.merger.fold_job import FoldJob, Unfolded
from exactmerge.server.merger.packing import without_spill
from exactmerge.server.merger.publishing import PUBLISH_TURN_S
from exactmerge.server.merger.scheduler import groups
from exactmerge.server.merger.tools import Tools

# A fold waits for the sites' downloads to end: so long at most, and unless an admin waits for it, for a node's share of
# them at a modest rate. Beside them it would take their cores, and keep even a lease's renewal from the interpreter.
FOLD_DEADLINE_S, SENT_BYTES_PER_S = 30.0, 250e6
FOLD_QUIET_S = 30.0  # for which a node has recorded none, after which an idle one repeats some. No round waits yet.


async def fold(tools: Tools, name: str) -> None:
    """Waits for a fold, and returns once it has ended."""
    mirror = tools.store.mirror
    await mirror.signals(name).milestone.until(lambda: mirror.view.model(name).is_folding, None)
    await Folder(tools, await Unfolded.read(tools.catalog, mirror.view.model(name))).run()


class Folder:
    """For one version."""

    def __init__(self, tools: Tools, version: Unfolded) -> None:
        self._tools, self._version, self._name = tools, version, version.manifest.model
        self._store, self._mirror, self._node = tools.store, tools.store.mirror, tools.store.node
        self._assigner = Assigner(self._name, version.layout, self._node)
        self._jobs: dict[FoldJob, asyncio.Task[None]] = {}
        self._has_given_way = False  # with any of its jobs
        published, nodes = self._model.versions[self._model.version], max(1, len(self._mirror.view.fit))
        sending_s = published.download_bytes * published.sites / nodes / SENT_BYTES_PER_S
        self._due_at = host.now() + min(DEADLINE_S, FOLD_DEADLINE_S + sending_s)
        self._urgent_due_at = host.now() + FOLD_DEADLINE_S
        self._had_room = False  # so that it need not wait for that
        self._aside_since: dict[str, float] = {}  # of the nodes that are live and not fit
        self._moved_at: dict[str, tuple[int, float]] = {}  # by node: how many shards it has left, and since when

    @property
    def _model(self) -> Model:
        return self._mirror.view.model(self._name)

    def _has_ended(self) -> bool:
        return folding.under_way(self._model) != self._version.digest

    async def run(self) -> None:
        changed = self._mirror.signals(self._name).changed
        try:
            while not self._has_ended():
                if folds := folding.complete(self._mirror.view, self._model):
                    await self._end_in_turn(folds)
                    continue
                self._arrange()
                if folding.unreachable_inputs(self._mirror.view, self._model):  # It may wait for days.
                    await changed.wait(RETURN_S)
                await changed.until(
                    lambda: self._has_ended() or folding.complete(self._mirror.view, self._model), LOOK_S
                )
        finally:
            for task in self._jobs.values():
                task.cancel()
        self._tools.kept_sums.forget(self._name)

    def _may_begin(self) -> bool:
        """The sites' downloads come first, unless the next round has begun. The merge's jobs hand their sums over."""
        model, number = self._model, self._version.manifest.version
        if any((job.name, job.round.number) == (self._name, number) for job in self._tools.summing):
            return False
        if model.accepted or not model.round.open:
            self._due_at = 0.0
        elif self._tools.catalog.urgent_folds.get(self._name) == self._version.digest:
            self._due_at = min(self._due_at, self._urgent_due_at)
        self._had_room = self._had_room or self._store.health.has_room()
        return self._had_room or host.now() >= self._due_at

    def _arrange(self) -> None:
        tools, view = self._tools, self._mirror.view
        missing, is_degraded = folding.missing(view, self._model), self._store.health.is_degraded()
        self._aside_since = {node: self._aside_since.get(node, host.now()) for node in view.live - view.fit}
        for shard in self._model.folds.keys() - missing.keys():
            tools.kept_sums.drop((self._name, shard))
        for job, task in list(self._jobs.items()):
            self._has_given_way |= job.work.has_given_way
            job.shards.intersection_update(() if is_degraded and not job.has_sums else missing)
            if task.done() or not job.shards:
                task.cancel()
                del self._jobs[job]
        if not self._may_begin():
            self._moved_at.clear()
            return
        assigned = NO_SHARDS if is_degraded else self._assigner.shards_in(view)
        fresh = self._share(missing, assigned).difference(*(job.shards for job in self._jobs))
        summed = {shard for shard in fresh if self._has_sums(shard)}
        if summed or any(job.has_sums for job in self._jobs):  # New sums would take the memory of the kept ones.
            fresh = summed
        for group in filter(None, [summed, *groups(self._version.layout, fresh - summed, tools.memory)]):
            job = FoldJob(tools, self._version, group, has_sums=group is summed)
            self._jobs[job] = spawn(job.run())
        for job in self._jobs:
            job.work.has_given_way = self._has_given_way

    def _has_sums(self, shard: int) -> bool:
        return self._tools.kept_sums.get((self._name, shard), self._version.sums_label) is not None

    def _is_waited_for(self, node: str) -> bool:
        """A node that joins again or steps aside still has its sums, which take all the uploads to make."""
        away_s = RETURN_S if self._model.round.open else BLIP_S
        if node in self._aside_since:
            return host.now() < self._aside_since[node] + away_s
        return node in self._mirror.view.fit or self._mirror.just_left([node], away_s)

    def _share(self, missing: Mapping[int, str], assigned: NodeShards) -> set[int]:
        """A shard is for the node that summed it, or else for its owner. An idle node repeats any that stand still."""
        now = host.now()
        own = {shard for shard, node in missing.items() if node == self._node and self._has_sums(shard)}
        if not assigned.seats:
            return own
        present = set(filter(self._is_waited_for, set(missing.values())))
        folders = {shard: node if node in present else assigned.owners[shard] for shard, node in missing.items()}
        own.update(shard for shard, node in folders.items() if node == self._node)
        is_stuck = bool(folding.unreachable_inputs(self._mirror.view, self._model))  # No other node would get further.
        for node, left in Counter(folders.values()).items():
            if is_stuck or self._moved_at.get(node, (0, now))[0] != left:
                self._moved_at[node] = left, now
        if own or self._jobs or now < self._due_at + NEXT_IN_LINE_S:  # Until then a node may be serving downloads.
            return own
        patience_s = FOLD_QUIET_S if self._model.round.open else NEXT_IN_LINE_S

        def is_late(shard: int) -> bool:
            place = 0 if shard in assigned.own else assigned.place(shard)
            return now - self._moved_at[folders[shard]][1] > (1 + place) * patience_s

        # The other node begins with its first shard, so a repeat gains most by beginning with the last.
        return set(sorted(filter(is_late, folders), reverse=True)[: most_repeats(0, self._tools.cores, is_open=False)])

    async def _end_in_turn(self, folds: dict[int, Recorded]) -> None:
        view = self._mirror.view
        last = max(folds, key=lambda shard: view.revision_of(key_of.fold(self._name, shard)))
        turn = 0 if folds[last].by == self._node else 1 + placement.rank_of(view, self._name, self._node)
        if await self._mirror.signals(self._name).changed.until(self._has_ended, PUBLISH_TURN_S * turn):
            return
        try:
            await self._end(folds)
        except Exception as error:
            cause = error if isinstance(error, ExactMergeError) else repr(error)
            self._store.health.note_trouble(self._model.id, self._version.manifest.version, f"ending it fails: {cause}")
            raise

    async def _end(self, folds: dict[int, Recorded]) -> None:
        published, named = self._version.manifest, self._version.digest
        made = {shard: recorded.result for shard, recorded in folds.items()}
        shards = tuple(made.get(at) or without_spill(result) for at, result in enumerate(published.shards))
        stated = Manifest.format_for(self._version.layout, shards)
        data = encode(replace(published, format=stated, shards=shards, fold_of=named))
        failpoints.reach("before_exact_manifest")
        placed = await self._store.writer.put(self._model.id, published.version, [data])
        failpoints.reach("after_exact_manifest")
        ended = Fold(digest(data), placed.blob.hash, host.wall())
        await self._mirror.transact(lambda view: folding.end(view, self._name, named, folds, ended, placed), "end_fold")

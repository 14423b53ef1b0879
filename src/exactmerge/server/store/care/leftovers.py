"""What stays on a node's disk of the histories that a recovery or a restore has given up, and of erased sites."""

from functools import partial

from exactmerge.rounds.cluster import retention
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state.facts import LOG_ID, BlobId
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care.traces import Traces
from exactmerge.server.store.witness.folder import PRUNED


class Leftovers:
    def __init__(self, store: Store) -> None:
        self._mirror, self._disk, self._node, self._folder = store.mirror, store.disk, store.node, store.memory.folder
        self._sizes: dict[BlobId, int] = {}  # of the blobs under `left/`
        self._sifted: set[str] | None = None  # the models that were deleted when those were listed
        self._forks: dict[str, object] = {}  # each model's, as last seen
        self._strays: dict[str, set[BlobId]] = {}  # by model: what the disk had then, and the ledger did not
        self._traces, self._traced = Traces(store), set[BlobId]()
        self._pruned: set[BlobId] | None = None  # until the folder's list is read

    async def tend(self) -> None:
        await self._tend_left()
        if not self._mirror.problem:
            self._traced = await self._traces.find()
            await self._disk.discard_cut(self._traced.__contains__)
            await self._tend_pruned()

    async def _tend_pruned(self) -> None:
        if self._pruned is None:
            names = await self._disk.wait_for(self._folder.pruned)
            self._pruned = set(map(BlobId.parse, names))
        if self._pruned and not any(map(self._is_spared, self._pruned)):
            await self._disk.wait_for(partial(self._folder.discard, PRUNED))
            self._pruned = set()

    async def _tend_left(self) -> None:
        """Counts what is under `left/`, removes deleted models from it, and tells the ledger once it is pruned."""
        view, disk = self._mirror.view, self._disk
        if self._mirror.problem or not retention.has_left(view, self._node):
            return
        if not await disk.wait_for(self._folder.left):
            disk.left_bytes, self._pruned = 0, None
            await self._mirror.transact(partial(retention.note_left, node=self._node, has_any=False))
            return
        if (deleted := retention.deleted_for_good(view)) != self._sifted:
            self._sizes, self._sifted = await disk.wait_for(partial(self._folder.sift_left, deleted)), deleted
        disk.left_bytes = sum(size for blob, size in self._sizes.items() if not disk.has_file(blob))

    def to_erase(self) -> set[BlobId]:
        """The traces of erased sites, and the blobs of rounds that were given up, after an erasure or a prune.

        The sweep spares them until the model has passed those rounds again, which it may never do.
        """
        view, found = self._mirror.view, set(filter(self._is_spared, self._traced.union(self._pruned or ())))
        for model in (model for model in view.models.values() if model.version >= 0 and model.round.forks):
            model_id = model.round.model_id
            if self._forks.get(model_id) != model.round.forks:
                self._forks[model_id] = model.round.forks
                self._strays[model_id] = {blob for blob in self._disk.added_at if blob.model_id in (model_id, LOG_ID)}
            strays = self._strays[model_id] = set(filter(self._is_spared, self._strays[model_id]))
            if strays and erasure.has_had_one(view, model):
                found |= strays
        return found

    def _is_spared(self, blob: BlobId) -> bool:
        view = self._mirror.view
        return self._disk.has_file(blob) and blob not in view.blobs and not retention.is_settled(view, blob)

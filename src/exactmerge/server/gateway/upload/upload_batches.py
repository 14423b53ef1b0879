"""Small uploads that come in a crowd are checked, stored and copied in batches. See journal/upload-batches.md.

Each trip to a thread or a peer costs more than all of such an upload's bytes. A batch's uploads become durable in the
same turn of the loop, so they share their write to the ledger too. They may be of any models.
"""

import asyncio
from collections import deque
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from exactmerge.errors import Unavailable
from exactmerge.flow.constants import (
    BATCH_BYTES,
    BATCH_STEPS,
    BATCH_UPLOADS,
    BATCH_WAIT_S,
    CROWD_PER_S,
    MOST_WAITS,
    NODES_A_WAIT,
)
from exactmerge.rounds.cluster import disk_room
from exactmerge.rounds.state.facts import BlobId, Placed
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Signal, spawn
from exactmerge.server.batching import fail, resolve
from exactmerge.server.gateway.overload.admission import Admission
from exactmerge.server.gateway.upload.validation import Inspection, Run, check_runs
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import Disk


class _Upload(NamedTuple):
    blob: BlobId
    pack: bytes
    run: Run
    inspection: Inspection | None
    placed: "asyncio.Future[Placed]"


def _faults(uploads: Sequence[_Upload], disk: Disk) -> dict[int, Exception]:
    faults, outcomes = {}, check_runs([upload.run for upload in uploads], disk)
    for number, (upload, found) in enumerate(zip(uploads, outcomes, strict=True)):
        if isinstance(found, Exception):
            faults[number] = found
        elif upload.inspection:
            try:
                upload.inspection.note(found)
                upload.inspection.finish()
            except Exception as error:  # It is raised in that upload's own request.
                faults[number] = error
    return faults


def _is_full(batch: Sequence[_Upload]) -> bool:
    return len(batch) == BATCH_UPLOADS or sum(len(upload.pack) for upload in batch) >= BATCH_BYTES


class UploadBatches:
    def __init__(self, store: Store, admission: Admission) -> None:
        self._mirror, self._writer, self._disk, self._admission = store.mirror, store.writer, store.disk, admission
        self._arrivals = deque[float](maxlen=CROWD_PER_S)
        self._gathering: dict[str, list[_Upload]] = {}  # by id for a model that goes apart, else all under ""
        self._filled = Signal()
        self._size = 0

    @property
    def _waits(self) -> int:
        return min(MOST_WAITS, max(1, len(self._mirror.view.fit) // NODES_A_WAIT))

    @property
    def has_a_crowd(self) -> bool:
        return len(self._arrivals) == CROWD_PER_S and host.now() - self._arrivals[0] < self._waits

    def backlog(self, being_accepted: int) -> int:
        """Uploads that have come whole, beyond those that keep each step busy."""
        return max(0, self._size + being_accepted - BATCH_STEPS * BATCH_UPLOADS)

    def note_arrival(self) -> bool:
        """Of a small upload. Returns whether it is one of a crowd."""
        self._arrivals.append(host.now())
        return self.has_a_crowd

    async def place(self, blob: BlobId, pack: bytes, run: Run, inspection: Inspection | None) -> Placed:
        """Makes the upload durable, if its one run of parts passes the checks."""
        upload = _Upload(blob, pack, run, inspection, asyncio.get_running_loop().create_future())
        # Models need different room, and one that is refused must not keep the others out.
        view = self._mirror.view
        is_tight = self._disk.is_tight or any(each.tight for each in view.presence.values())
        # A peer that has missed a restore removes that model's files, and 0.10.0 refuses only for a batch's first.
        key = blob.model_id if is_tight or blob.model_id in view.deletions else ""
        if key not in self._gathering:
            spawn(self._run(key, self._gathering.setdefault(key, [])))
        self._gathering[key].append(upload)
        if _is_full(self._gathering[key]):
            del self._gathering[key]
            self._filled.fire()
        self._size += 1
        try:
            return await upload.placed
        finally:
            self._size -= 1

    async def _run(self, key: str, batch: list[_Upload]) -> None:
        error: Exception = Unavailable("the node is stopping")
        try:
            if not await self._filled.until(partial(_is_full, batch), self._waits * BATCH_WAIT_S):
                del self._gathering[key]
            await self._place_all(batch)
        except Exception as failure:
            error = failure
        finally:
            fail((upload.placed for upload in batch), error)

    async def _place_all(self, batch: list[_Upload]) -> None:
        size = sum(len(upload.pack) for upload in batch)
        for number, fault in (await self._admission.compute(size, partial(_faults, batch, self._disk))).items():
            resolve(batch[number].placed, fault)
        if sound := [upload for upload in batch if not upload.placed.done()]:
            # Each holder keeps the room that the first one's model needs.
            idle = disk_room.idle_versions(self._mirror.view)
            sound.sort(key=lambda upload: -idle.get(upload.blob.model_id, 0))
            holders = await self._writer.put_uploads({upload.blob: upload.pack for upload in sound})
            for upload in sound:
                resolve(upload.placed, Placed(upload.blob, len(upload.pack), holders))

"""Adding a snapshot of a running cluster to a backup."""

import asyncio
import logging
import secrets
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from exactmerge import limits
from exactmerge.client import files
from exactmerge.client.admin.backup.archive import Archive, Blobs, archive_in, is_whole
from exactmerge.client.admin.backup.lanes import each_blob
from exactmerge.client.admin.backup.last_stored import note_stored
from exactmerge.client.admin.backup.store import place_of
from exactmerge.client.admin.backup.summary import Summary
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.download import Progress
from exactmerge.client.http.transport import route
from exactmerge.errors import Damaged, ExactMergeError, Refused, Unavailable, unless_landed
from exactmerge.rounds.archive import salvage, snapshots
from exactmerge.rounds.archive.backup import Backup, SavedFold, SavedModel, lasting_of, place_key, sizes_of
from exactmerge.rounds.archive.snapshots import Snapshot
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.review.obstacles import counted
from exactmerge.rounds.state.facts import BlobId

LOOKS = 10  # at the cluster, while blobs expire there or are pruned here
TRIES = 2  # at a blob that cannot be read, each with all of the patience, before the backup goes on without it
FOLD_POLL_S = 1.0
FOLD_STANDSTILL_S = 1800.0  # without one more shard, although its inputs are there. It may have to sum a round again.
WHY_WITHHELD = {
    "role": "only an auditor may read uploads: back up with the token of `exactmerge admin add backup --role auditor`",
    "sealed": "the policy seal_uploads lets nobody read them",
}

log = logging.getLogger(__name__)


class _Unreadable(Unavailable):
    def __init__(self, blob: BlobId, error: Unavailable) -> None:
        super().__init__(str(error), error.code)
        self.blob = blob


class _FoldWait:
    """Decides when a backup goes on without a fold."""

    def __init__(self, patience_s: float) -> None:
        self._patience_s, self._state, self._since = patience_s, (0, False), 0.0

    def why_stuck(self, fold: SavedFold, now: float) -> str:
        if (state := (fold.left, bool(fold.lacks))) != self._state:
            self._state, self._since = state, now
        if now - self._since <= (self._patience_s if fold.lacks else FOLD_STANDSTILL_S):
            return ""
        return fold.lacks or "It stands still, and `exactmerge status` says why"


def facts_of(admin: Client, look: bool = False) -> Backup:
    return admin.run(admin.transport.get(route("backup", look="true" if look else None), Backup))


def lost_snapshot(archive: Archive, series: Sequence[str], cluster: Backup) -> str | None:
    """The last one that the cluster has had stored here, if it is gone without a prune."""
    known = (cluster.last_snapshots.get(place_key(archive, each)) for each in series)
    return next((last for last in known if last and archive.has_lost(last)), None)


def put_back_text(archive: Archive, lost: str) -> str:
    return (
        f"{archive} lacks snapshot {lost}, which this cluster has stored there and no prune has dropped, so it may "
        "have been put back to an earlier state"
    )


class _Run:
    """Rounds go on and nodes fail meanwhile, so it may look at the cluster several times."""

    def __init__(self, admin: Client, archive: Archive, check_room: Callable[[int], None]) -> None:
        self._admin, self._archive, self._check_room = admin, archive, check_room
        self._failures = Counter[BlobId]()
        self._doubtful = set[str]()  # its snapshots whose blobs a prune may delete
        self._sound = set[BlobId]()  # those that it has written, or read back whole
        self._stuck = set[str]()  # the manifests of the versions whose folds it has waited for in vain
        self._series = archive.series() or [secrets.token_hex(8)]
        self.moved_bytes = 0
        self._last: dict[str, str] = {}  # the cluster's `last_snapshots` at the look that was saved
        self.lost: str | None = None

    def take(self) -> Snapshot:
        looks, cause = 0, ""
        while looks < LOOKS:
            try:
                if snapshot := self._save(self._with_folds(facts_of(self._admin))):
                    return snapshot
                cause = f"{self._archive} does not list the files as they were written, or a prune keeps deleting them"
            except _Unreadable as error:  # By the next look, the cluster may know that it is lost.
                self._failures[error.blob] += 1
                continue
            except Refused as refusal:
                if refusal.code not in ("not_found", "erased", "sealed"):  # The next look does not offer such a blob.
                    raise
                cause = "versions expire faster than they can be copied; raise keep_versions, and try again"
            looks += 1
        raise Unavailable(cause)

    def _with_folds(self, backup: Backup) -> Backup:
        """Each fold is added as it ends. Nothing waits to be copied, since rounds go on and versions expire."""
        models = {model.name: model for model in backup.models}
        waits = {name: _FoldWait(self._admin.transport.patience_s) for name in models if models[name].is_folding}
        if waits:
            self._archive.begin_run(backup.sizes)
            self._add_new(self._archive.blobs(), backup)
        while waits:
            for name, wait in list(waits.items()):
                path = route("backup", "folds", name, models[name].version)
                fold = self._admin.run(self._admin.transport.get(path, SavedFold))
                model = models[name] = models[name].with_fold(fold)
                if not model.is_folding:
                    self._add_new(self._archive.blobs(), Backup(backup.time, [model], []))
                elif fold.version.manifest not in self._stuck:
                    if not (cause := wait.why_stuck(fold, time.monotonic())):
                        continue
                    log.warning("the fold of version %d of %s cannot go on. %s", model.version, name, cause)
                    self._stuck.add(fold.version.manifest)
                del waits[name]
            time.sleep(FOLD_POLL_S * bool(waits))
        return replace(backup, models=list(models.values()))

    def _add_new(self, blobs: Blobs, backup: Backup) -> None:
        unreadable = {blob for blob in backup.sizes if self._failures[blob] >= TRIES}
        left_out = unreadable | salvage.of_broken_versions(backup, unreadable)
        sizes = {blob: size for blob, size in backup.sizes.items() if blob not in left_out}
        records = {model.id_of(blob) for model in backup.models for blob in model.blobs if blob.kind == "records"}
        order = [*backup.log_sizes, *sorted(records), *sorted(sizes)]  # The newest records are soon written anew.
        new = (blob for blob in order if blob in sizes and not blobs.will_keep(blob, sizes[blob]))
        self._add(blobs, {blob: sizes[blob] for blob in new})

    def _save(self, backup: Backup) -> Snapshot | None:
        """None if a prune has come in between."""
        archive, blobs = self._archive, self._archive.blobs()
        for model in backup.models:
            if not model.is_folding:
                model.check()
        self.lost, self._last = lost_snapshot(archive, self._series, backup), backup.last_snapshots
        backup = replace(backup, series=self._series[0], last_snapshots={})
        offered = backup.sizes
        lost = (blob for model in backup.models for blob in salvage.lost_uploads(model).values())
        found = {blob: len(data) for blob in lost if (data := blobs.get(blob))}
        backup = replace(backup, models=[salvage.with_uploads(model, found) for model in backup.models])
        unreadable = {blob for blob in offered if self._failures[blob] >= TRIES}
        if unreadable or any(model.is_folding for model in backup.models):
            backup = salvage.all_but(backup, unreadable, archive.read().snapshots, partial(self._is_sound, blobs))
        sizes = backup.sizes
        archive.begin_run(sizes)
        self._add_new(blobs, backup)
        reused = {blob: size for blob, size in sizes.items() if blob not in self._sound}  # Last, as new ones expire.
        damaged = self._admin.run(blobs.unsound(reused))
        self._sound |= reused.keys() - damaged
        if damaged:
            self._add(blobs, {blob: sizes[blob] for blob in damaged})
        if not archive.blobs().will_keep_all(backup):
            return None
        snapshot = archive.add(backup)
        if not archive.blobs().will_keep_all(backup):
            self._doubtful.add(snapshot.id)
            return None
        for name in self._doubtful - {snapshot.id}:  # Not sooner, since a prune may have kept it in the others' place.
            archive.drop(name)
        archive.end_run()
        return snapshot

    def report(self, snapshot: Snapshot) -> None:
        self._archive.keep_series(self._series[0])
        place = place_key(self._archive, self._archive.new_series() if self.lost else self._series[0])
        note_stored(self._archive, snapshot.id)
        stored = {"time": snapshot.backup.time, "snapshot": snapshot.id, "place": place, "lost": self.lost}
        stored["follows"] = self._last.get(place)
        try:
            self._admin.run(self._admin.transport.ask("POST", route("backup", "done"), object, stored))
        except ExactMergeError as error:
            log.warning("snapshot %s is stored, but the cluster's metrics may not show that: %s", snapshot.id, error)

    def _is_sound(self, blobs: Blobs, model: SavedModel) -> bool:
        return not self._admin.run(blobs.unsound(sizes_of([model])))

    def _add(self, blobs: Blobs, sizes: dict[BlobId, int]) -> None:
        self._check_room(sum(sizes.values()))
        with self._admin.progress_bar("backup", sum(sizes.values())) as bar:
            self._admin.run(self._copy(blobs, sizes, bar))

    async def _copy(self, blobs: Blobs, sizes: dict[BlobId, int], progress: Progress | None) -> None:
        async def copy(blob: BlobId, lane: int) -> None:
            condemned = await asyncio.to_thread(blobs.get, blob) if blobs.has(blob, sizes[blob]) else None
            await asyncio.to_thread(blobs.put, blob, condemned or await self._fetch(blob, lane))
            self._sound.add(blob)
            self.moved_bytes += sizes[blob]
            if progress:
                progress(sizes[blob])

        await each_blob(sizes, copy)

    async def _fetch(self, blob: BlobId, lane: int) -> bytearray:
        async def action(attempt: Attempt) -> bytearray:
            data = bytearray()
            async with attempt.request("GET", route("backup", "blobs", blob)) as response:
                while chunk := await response.content.readany():
                    attempt.touch()
                    data += chunk
            if not await asyncio.to_thread(is_whole, data, blob):
                raise Damaged(f"blob {blob} does not match its hash")
            return data

        try:
            return await self._admin.transport.call(action, hold_s=limits.QUEUE_S, lane=lane)
        except Unavailable as error:
            if error.code == "busy":  # That says nothing of the blob.
                raise
            raise _Unreadable(blob, error) from None


def _warn_of_withheld(backup: Backup) -> None:
    for model in backup.models:
        if model.withheld and model.lost:
            log.warning(
                "the snapshot lacks %s to round %d of %s, since %s. After a restore, the round waits for their sites "
                "to send them again",
                counted(len(model.lost), "accepted upload"),
                model.round.number,
                model.name,
                WHY_WITHHELD[model.withheld],
            )


def _warn_of_erased(backup: Backup, snapshot: str) -> None:
    """Only a model that stands in as an earlier snapshot has it can have missed an erasure."""
    ended = lasting_of(backup).ended
    for model in backup.models:
        if any(tokens.was_erased_since(site, model.ended, ended[model.id]) for site in model.sites):
            log.warning(
                "snapshot %s has model %s from before a site was erased, and so that site's name and records. Drop it "
                "too, once a later one has the model",
                snapshot,
                model.name,
            )


def back_up(
    admin: Client, out: str | Path, forget: Sequence[str] = (), *, key_file: str | Path | None = None
) -> Summary:
    """Add a snapshot to a folder or bucket. `forget` gives the ids of deleted models to erase from all snapshots."""
    place = place_of(out)

    def check_room(size: int) -> None:
        if isinstance(place, Path):
            files.need_space(place, size, "the backup")

    with archive_in(place, "the backup", key_file) as archive:
        if forget:
            snapshots.check_deleted(
                forget, facts_of(admin, look=True), archive.read().only(), archive.blobs().model_ids
            )
        archive.claim()
        run = _Run(admin, archive, check_room)
        with archive.running():
            snapshot = run.take()
        _warn_of_withheld(snapshot.backup)
        _warn_of_erased(snapshot.backup, snapshot.id)
        if forget:
            with unless_landed(lambda: f"snapshot {snapshot.id} was taken"):
                archive.erase_models(forget)
                archive.sweep()
        if gaps := snapshot.backup.gaps:
            raise Unavailable(
                f"no copy of a part of some versions can be read. Snapshot {snapshot.id} in {place} has all else, "
                f"but it lacks {'; '.join(gaps)}"
            )
        run.report(snapshot)
        if run.lost:
            raise ExactMergeError(f"{put_back_text(archive, run.lost)}. The new snapshot {snapshot.id} is whole")
        has_others = archive.blobs().model_ids - {model.id for model in snapshot.backup.models}
        deleted = snapshots.deleted(archive.read().snapshots) if has_others else {}
    return replace(Summary.of(place, snapshot, snapshot.backup.models), moved_bytes=run.moved_bytes, deleted=deleted)

"""A backup is a folder: `backup.json`, which is replaced last and whole, and the packs that it lists, in `blobs/`."""

import asyncio
import contextlib
import errno
import fcntl
import logging
import mmap
import os
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.client import files
from exactmerge.client.admin.admin import Admin
from exactmerge.client.admin.changing import change
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.body import Body
from exactmerge.client.http.download import Progress, together
from exactmerge.client.http.transport import Transport, route
from exactmerge.durable import exists
from exactmerge.errors import Damaged, Refused, Unavailable, quote, unless_landed
from exactmerge.formats import pack
from exactmerge.formats.api import Latest, ModelStatus
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.manifest import Receipts
from exactmerge.rounds import superseding
from exactmerge.rounds.backup import Backup, SavedBlob, SavedModel
from exactmerge.rounds.descent import builds_on
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.obstacles import listed

log = logging.getLogger(__name__)

T = TypeVar("T")

INDEX, BLOBS, LOCK = "backup.json", "blobs", ".lock"
LANES = 4
# A small blob's time is round trips and syncs, and most of a model's blobs are small.
SMALL_BYTES, SMALL_LANES = 2 * limits.MIB, 16
STEP_BYTES = limits.MIB
SNAPSHOTS = 10
TRIES = 2  # at a blob that cannot be read, each with all of the patience, before the backup goes on without it
WORK_S = 600.0  # for which a node may be silent while it copies a blob or writes a model's facts


class _Index(Document, frozen=True):
    digest: str
    backup: msgspec.Raw


class Summary(msgspec.Struct, frozen=True):
    folder: Path
    time: float  # at which the backup was taken
    versions: dict[str, int]  # the newest of each model
    manifests: dict[str, str]  # and its hash
    blobs: int
    bytes: int
    moved_bytes: int  # by this run
    lost: dict[str, list[str]]  # by model, the sites whose accepted upload could not be reached and is not in it
    deleted: dict[str, str]  # by id, the names of the models that the cluster has deleted and the backup keeps
    restored: tuple[str, ...] = ()  # the models that this run put on a cluster


def _sizes(models: Iterable[SavedModel]) -> dict[BlobId, int]:
    return {model.id_of(blob): blob.size for model in models for blob in model.blobs}


def _summary(folder: Path, backup: Backup, moved_bytes: int) -> Summary:
    sizes, versions = _sizes(backup.every_model), {model.name: model.version for model in backup.models}
    manifests = {model.name: model.versions[model.version].manifest for model in backup.models}
    lost = {model.name: model.lost for model in backup.models if model.lost}
    deleted = {model.round.model_id: model.name for model in backup.deleted_models}
    return Summary(
        folder, backup.time, versions, manifests, len(sizes), sum(sizes.values()), moved_bytes, lost, deleted
    )


def _read_index(folder: Path) -> Backup:
    """Its models are still to be checked, so that a faulty one does not keep the others from being restored."""
    if folder.is_file():
        raise Refused(f"{folder} is a file; give the backup's folder")
    if not exists(folder / INDEX):
        raise Refused(f"{folder} holds no finished backup: it has no {INDEX}", "not_found")
    index = decode((folder / INDEX).read_bytes(), _Index, str(folder / INDEX))
    if pack.digest(bytes(index.backup)) != index.digest:
        raise Refused(f"{folder / INDEX} does not match its hash; use another copy of the backup")
    return decode(bytes(index.backup), Backup, str(folder / INDEX))


def _checked(backup: Backup) -> Backup:
    for model in backup.every_model:
        model.check()
    return backup


def _is_whole(path: Path, blob: BlobId) -> bool:
    try:
        with path.open("rb") as file:
            prefix = file.read(pack.PREFIX.size)
            header = pack.Header.parse(prefix + file.read(pack.header_size(prefix) - len(prefix)), blob.hash)
            checker = pack.Checker(header)
            while data := file.read(STEP_BYTES):
                checker.feed(data)
            return file.tell() == header.total_size
    except (FileNotFoundError, Damaged, Refused):
        return False
    except OSError as error:
        if error.errno not in (errno.EIO, errno.EBADMSG):  # A bad sector, or a checksum of the file system's own.
            raise OSError(error.errno, error.strerror, str(path)) from error
        return False


async def _each(items: Iterable[T], work: Callable[[T, int], Awaitable[None]], lanes: int = LANES) -> None:
    async def lane(number: int, waiting: Iterator[T]) -> None:
        for item in waiting:
            await work(item, number)

    waiting = iter(items)
    await together(lane(number, waiting) for number in range(lanes))


async def _each_by_size(sizes: Mapping[T, int], work: Callable[[T, int], Awaitable[None]]) -> None:
    await _each((item for item, size in sizes.items() if size <= SMALL_BYTES), work, SMALL_LANES)
    await _each((item for item, size in sizes.items() if size > SMALL_BYTES), work)


async def _not_whole(folder: Path, blobs: Iterable[BlobId]) -> list[BlobId]:
    found = []

    async def check(blob: BlobId, _: int) -> None:
        if not await asyncio.to_thread(_is_whole, folder / BLOBS / str(blob), blob):
            found.append(blob)

    await _each(blobs, check)
    return found


class _Unreadable(Unavailable):
    def __init__(self, blob: BlobId, error: Unavailable) -> None:
        super().__init__(str(error), error.code)
        self.blob = blob


async def _fetch(transport: Transport, folder: Path, sizes: dict[BlobId, int], progress: Progress | None) -> None:
    async def fetch(blob: BlobId, lane: int) -> None:
        draft = folder / BLOBS / f"{lane}{files.DRAFT}"

        async def action(attempt: Attempt) -> None:
            async with attempt.request("GET", route("backup", "blobs", blob)) as response:
                with files.disk_errors(folder, "the backup"):  # Or a full disk would pass for a broken link.
                    draft.write_bytes(b"")
                while data := await response.content.readany():
                    attempt.touch()
                    with files.disk_errors(folder, "the backup"), draft.open("ab") as file:
                        file.write(data)
            if not await asyncio.to_thread(_is_whole, draft, blob):
                raise Damaged(f"blob {blob} does not match its hash")

        try:
            await transport.call(action, hold_s=limits.QUEUE_S, lane=lane)
        except Unavailable as error:
            raise _Unreadable(blob, error) from None
        await asyncio.to_thread(files.sync, draft)
        if progress:
            progress(draft.stat().st_size)
        os.replace(draft, folder / BLOBS / str(blob))

    await _each_by_size(sizes, fetch)


def _check_supersedes(admin: Admin, folder: Path, old: Backup, new: Backup) -> None:
    """A nightly job that meets an empty or rolled-back cluster must not overwrite the last good backup."""
    receipts = {}
    for model, number in superseding.ended_rounds(old, new):
        path = route("models", model.name, "versions", number, "receipts")
        with contextlib.suppress(Unavailable):  # The log then decides, as for a version that has expired.
            receipts[model.round.model_id] = admin.run(admin.transport.get(path, Receipts))
    if missing := superseding.lacks(old, new, receipts):
        raise Refused(f"{folder} holds {missing}, which this cluster lacks; back up to another folder", "conflict")


@contextlib.contextmanager
def _claim(folder: Path) -> Iterator[None]:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not exists(folder / LOCK) and not exists(folder / INDEX) and set(os.listdir(folder)) - {"lost+found"}:
        raise Refused(f"{folder} holds other files; give a new folder or an earlier backup")
    with files.locked(folder / LOCK):
        (folder / BLOBS).mkdir(mode=0o700, exist_ok=True)
        yield


@contextlib.contextmanager
def _reading(folder: Path) -> Iterator[None]:
    """Waits for a backup that is under way, and has the next one wait. It writes nothing, so any medium will do."""
    with contextlib.ExitStack() as stack:
        if exists(folder / LOCK):
            fcntl.flock(stack.enter_context((folder / LOCK).open("rb")), fcntl.LOCK_SH)
        yield


def _keep_only(folder: Path, needed: Collection[BlobId]) -> None:
    for path in (folder / BLOBS).iterdir():
        with contextlib.suppress(ValueError):  # A file of another name is not ours to delete.
            if path.suffix == files.DRAFT or BlobId.parse(path.name) not in needed:
                path.unlink()


class _Update:
    """One run of `back_up`. Rounds go on and nodes fail meanwhile, so it may take several snapshots."""

    def __init__(self, admin: Admin, folder: Path, forget: Sequence[str]) -> None:
        self._admin, self._folder, self._forget = admin, folder, forget
        self._old = _checked(_read_index(folder)) if exists(folder / INDEX) else Backup(0.0, [], [])
        self._whole, self._failures = set[BlobId](), Counter[BlobId]()
        self.moved_bytes = 0

    def run(self) -> Backup:
        expired = 0
        while expired < SNAPSHOTS:
            snapshot = _checked(self._admin.run(self._admin.transport.get(route("backup"), Backup)))
            full = superseding.carried_over(self._old, snapshot, self._forget)
            try:
                _check_supersedes(self._admin, self._folder, self._old, snapshot)
                return self._save(full, _sizes(snapshot.models))
            except _Unreadable as error:  # By the next snapshot, the cluster may know that it is lost.
                self._failures[error.blob] += 1
            except Refused as refusal:
                if refusal.code != "not_found":  # Otherwise rounds went on and a blob expired, so look again.
                    raise
                expired += 1
        raise Unavailable("versions expire faster than they can be copied; raise keep_versions, and try again")

    def _save(self, full: Backup, offered: Collection[BlobId]) -> Backup:
        """`offered` are the blobs that the cluster lists. `full` also has those that only the folder may have."""
        folder, sizes = self._folder, _sizes(full.models)
        lacking = set(self._admin.run(_not_whole(folder, sizes.keys() - self._whole)))
        self._whole |= sizes.keys() - lacking
        unreadable = {blob for blob in lacking if blob not in offered or self._failures[blob] >= TRIES}
        backup = superseding.all_but(self._old, full, unreadable)
        _keep_only(folder, sizes | _sizes(self._old.every_model))  # What a cut run has left may fill the disk.
        wanted = (lacking - unreadable) & _sizes(backup.models).keys()
        self._copy({blob: sizes[blob] for blob in sorted(wanted)})
        text = encode(_checked(backup))
        files.write_whole(folder / INDEX, [encode(_Index(pack.digest(text), msgspec.Raw(text)))], mode=0o600)
        _keep_only(folder, sizes | _sizes(backup.every_model))
        if gaps := superseding.gaps(full, unreadable):
            raise Unavailable(f"no copy of a part of some versions can be read. {folder} has all else, but {gaps}")
        return backup

    def _copy(self, sizes: dict[BlobId, int]) -> None:
        files.need_space(self._folder, sum(sizes.values()), "the backup")
        try:
            with self._admin.progress_bar("backup", sum(sizes.values())) as bar:
                self._admin.run(_fetch(self._admin.transport, self._folder, sizes, bar))
        finally:
            self.moved_bytes += sum(size for blob, size in sizes.items() if (self._folder / BLOBS / str(blob)).exists())
        files.sync(self._folder / BLOBS)


def back_up(admin: Admin, out: str | Path, forget: Sequence[str] = ()) -> Summary:
    """Bring the folder up to date. Until that is done, it holds the backup that it held before.

    It keeps the models that the cluster has deleted, until `forget` gives their ids.
    """
    folder = Path(out).expanduser().resolve()
    with files.disk_errors(folder, "the backup"), _claim(folder):
        update = _Update(admin, folder, forget)
        return _summary(folder, update.run(), update.moved_bytes)


def _check_blobs(folder: Path, models: Iterable[SavedModel]) -> None:
    if bad := Admin.run(_not_whole(folder, _sizes(models))):
        raise Refused(
            f"{len(bad)} blobs of the backup are missing or damaged, such as {folder / BLOBS / str(bad[0])}; "
            "use another copy of the backup"
        )


def verify(source: str | Path) -> Summary:
    """Read and hash all of a backup. It needs no cluster."""
    folder = Path(source).expanduser().resolve()
    with files.disk_errors(folder, "the check"), _reading(folder):
        backup = _checked(_read_index(folder))
        _check_blobs(folder, backup.every_model)
    return _summary(folder, backup, 0)


async def _send(
    transport: Transport, folder: Path, model: SavedModel, blobs: list[SavedBlob], progress: Progress | None
) -> None:
    async def send(blob: SavedBlob, lane: int) -> None:
        path = route("restore", "models", model.name, "blobs", model.id_of(blob), kind=blob.kind)

        with (folder / BLOBS / str(model.id_of(blob))).open("rb") as file:
            body = Body([memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))], name=model.id_of(blob).hash)
        await transport.call(lambda attempt: body.put(attempt, path), writes=True, hold_s=WORK_S, lane=lane)
        if progress:
            progress(blob.size)

    await _each_by_size({blob: blob.size for blob in blobs}, send)


def _chosen(backup: Backup, name: str) -> SavedModel:
    """A name means the model that had it at the last backup, if there was one."""
    for models in (backup.models, backup.deleted_models):
        found = [model for model in models if name in (model.name, model.round.model_id)]
        if len(found) > 1:
            ids = " and ".join(model.round.model_id for model in found)
            raise Refused(f"the backup has several deleted models {name}; name one by its id: {ids}")
        if found:
            return found[0]
    held = ", ".join(sorted({model.name for model in backup.every_model})) or "none"
    raise Refused(f"the backup has no model {quote(name)}; it has {held}", "not_found")


def _present(admin: Admin, name: str) -> ModelStatus | None:
    """Not from the cluster's status, which a node that is behind the ledger gives all the same."""
    try:
        return admin.model_status(name)
    except Refused as refusal:
        if refusal.code != "not_found":
            raise
        return None


def _is_there(admin: Admin, saved: SavedModel) -> bool:
    """Whether the cluster has this very model, and has not gone back on it. Refuses if its name is taken otherwise."""
    present = _present(admin, saved.name)
    if present is None or present.version is None:
        return False
    if present.id != saved.round.model_id:
        raise Refused(
            f"this cluster already has another model {saved.name}; restore on a new one, or choose others with --model",
            "conflict",
        )
    latest = admin.run(admin.transport.get(route("models", saved.name, "latest"), Latest))
    if not builds_on(saved, present.version, {kept.version: kept.manifest for kept in present.versions}, latest.forks):
        raise Refused(
            f"model {saved.name} is here at version {present.version}, without the backup's version {saved.version}; "
            "to put the backup in its place, delete the model first. Or choose others with --model",
            "conflict",
        )
    return True


def _warn_of_restore(admin: Admin, model: SavedModel) -> None:
    """The cluster may not know what came after the backup, so only the admin can judge these."""
    log.warning(
        "tokens of %s that were revoked or rotated since the backup work again, unless this ledger still has a record "
        "of that, which one begun on empty disks has not; revoke or rotate them once more",
        model.name,
    )
    log.warning(
        "if sites have already pulled a version %d of %s, making it anew with one site more or less will give away "
        "that site's update to them; have the same sites push again. Discarding round %d is no cure, since the next "
        "trains from the same weights",
        model.round.number,
        model.name,
        model.round.number,
    )
    valid = {site for site, enrolment in model.sites.items() if enrolment.token_hash}
    if ended := [site.name for site in admin.sites(model.name) if site.revoked and site.name in valid]:
        log.warning(
            "the backup's tokens of %s were revoked or rotated since, and stay dead; `site rotate` lets a site back in",
            listed(ended, 100),
        )


def restore(admin: Admin, source: str | Path, models: Sequence[str] = ()) -> Summary:
    """Put those of a backup's models on the cluster that it lacks. A restore that was cut goes on where it was.

    `models` chooses some, by name or id. A model that was deleted before the last backup comes back only if chosen.
    """
    folder = Path(source).expanduser().resolve()
    with files.disk_errors(folder, "the restore"), _reading(folder):
        return _restore(admin, folder, models)


def _restore(admin: Admin, folder: Path, models: Sequence[str]) -> Summary:
    backup, transport, moved_bytes = _read_index(folder), admin.transport, 0
    picked = {model.round.model_id: model for model in (_chosen(backup, name) for name in models)}
    chosen = list(picked.values()) or backup.models
    for model in chosen:
        model.check()
    if len({model.name for model in chosen}) < len(chosen):
        raise Refused("two of those models have the same name, and a cluster can hold only one of them")
    lacking = [model for model in chosen if not _is_there(admin, model)]
    _check_blobs(folder, lacking)

    def begin(model: SavedModel) -> list[SavedBlob]:
        return admin.run(change(transport, "POST", route("restore", "models"), list[SavedBlob], model))

    if lacking:
        begin(lacking[0])  # Nodes may refuse the models' format, so that comes before anything that would stay.
        subjects = ("",) if chosen == backup.models else tuple(f"{model.name}: " for model in lacking)
        left = tuple(f"{model.name}: " for model in chosen if model not in lacking)  # They may lack those changes.
        lines = [line for line in backup.log if line.detail.startswith(subjects) and not line.detail.startswith(left)]
        admin.run(transport.ask("POST", route("restore", "log"), object, lines, WORK_S))
    restored: list[str] = []
    with unless_landed(lambda: f"{', '.join(restored)} was restored" if restored else None):
        for model in lacking:
            wanted = begin(model)
            try:
                with admin.progress_bar(model.name, sum(blob.size for blob in wanted)) as bar:
                    admin.run(_send(transport, folder, model, wanted, bar))
            except Refused as refusal:  # A node that was frozen may have ended an earlier attempt meanwhile.
                if refusal.code != "conflict" or not _is_there(admin, model):
                    raise
            admin.run(transport.ask("POST", route("restore", "models", "finish"), object, model, WORK_S))
            moved_bytes += sum(blob.size for blob in wanted)
            restored.append(model.name)
            _warn_of_restore(admin, model)
    left_out = tuple(model for model in backup.deleted_models if model.round.model_id not in picked)
    summary = _summary(folder, replace(backup, models=chosen, deleted_models=left_out), moved_bytes)
    return replace(summary, restored=tuple(restored))

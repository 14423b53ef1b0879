"""A backup is a folder: `backup.json`, which is replaced last and whole, and the packs that it lists, in `blobs/`."""

import asyncio
import contextlib
import logging
import mmap
import os
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from exactmerge import limits
from exactmerge.client import files
from exactmerge.client.admin.admin import Admin
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.body import Body
from exactmerge.client.http.download import Progress, together
from exactmerge.client.http.transport import Transport, route
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats import pack
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.rounds.backup import Backup, SavedBlob, SavedModel
from exactmerge.rounds.facts import BlobId
from exactmerge.server.store.intake import Checker

T = TypeVar("T")
log = logging.getLogger(__name__)

INDEX, BLOBS, LOCK = "backup.json", "blobs", ".lock"
LANES = 4
STEP_BYTES = limits.MIB
SNAPSHOTS = 10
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


def _sizes(backup: Backup) -> dict[BlobId, int]:
    return {model.id_of(blob): blob.size for model in backup.models for blob in model.blobs}


def _summary(folder: Path, backup: Backup, moved_bytes: int) -> Summary:
    sizes, versions = _sizes(backup), {model.name: model.version for model in backup.models}
    manifests = {model.name: model.versions[model.version].manifest for model in backup.models}
    return Summary(folder, backup.time, versions, manifests, len(sizes), sum(sizes.values()), moved_bytes)


def _read_index(folder: Path) -> Backup:
    if not (folder / INDEX).is_file():
        raise Refused(f"{folder} holds no finished backup: it has no {INDEX}", "not_found")
    index = decode((folder / INDEX).read_bytes(), _Index, str(folder / INDEX))
    if pack.digest(bytes(index.backup)) != index.digest:
        raise Refused(f"{folder / INDEX} does not match its hash; use another copy of the backup")
    backup = decode(bytes(index.backup), Backup, str(folder / INDEX))
    for model in backup.models:
        model.check()
    return backup


def _is_whole(path: Path, blob: BlobId) -> bool:
    try:
        with path.open("rb") as file:
            prefix = file.read(pack.PREFIX.size)
            header = pack.Header.parse(prefix + file.read(pack.header_size(prefix) - len(prefix)), blob.hash)
            checker = Checker(header)
            while data := file.read(STEP_BYTES):
                checker.feed(data)
            return file.tell() == header.total_size
    except (FileNotFoundError, Damaged, Refused):
        return False


async def _each(items: Iterable[T], work: Callable[[T, int], Awaitable[None]]) -> None:
    async def lane(number: int, waiting: Iterator[T]) -> None:
        for item in waiting:
            await work(item, number)

    waiting = iter(items)
    await together(lane(number, waiting) for number in range(LANES))


async def _not_whole(folder: Path, blobs: Iterable[BlobId]) -> list[BlobId]:
    found = []

    async def check(blob: BlobId, _: int) -> None:
        if not await asyncio.to_thread(_is_whole, folder / BLOBS / str(blob), blob):
            found.append(blob)

    await _each(blobs, check)
    return found


async def _fetch(transport: Transport, folder: Path, blobs: list[BlobId], progress: Progress | None) -> None:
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

        await transport.call(action, hold_s=limits.QUEUE_S, lane=lane)
        await asyncio.to_thread(files.sync, draft)
        if progress:
            progress(draft.stat().st_size)
        os.replace(draft, folder / BLOBS / str(blob))

    await _each(blobs, fetch)


def _check_follows(old: Backup, new: Backup, folder: Path) -> None:
    """A nightly job that meets an empty or rolled-back cluster must not overwrite the last good backup."""
    models = {model.round.model_id: model for model in new.models}
    for was in (model for model in old.models if model.round.model_id not in new.deleted):
        now = models.get(was.round.model_id)
        kept = now and now.versions.get(was.version, was.versions[was.version])
        if not (now and kept and now.version >= was.version and kept.manifest == was.versions[was.version].manifest):
            raise Refused(
                f"{folder} holds version {was.version} of model {was.name}, which this cluster lacks; "
                "back up to another folder",
                "conflict",
            )


@contextlib.contextmanager
def _claim(folder: Path) -> Iterator[None]:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not (folder / LOCK).exists() and not (folder / INDEX).exists() and set(os.listdir(folder)) - {"lost+found"}:
        raise Refused(f"{folder} holds other files; give a new folder or an earlier backup")
    with files.locked(folder / LOCK):
        (folder / BLOBS).mkdir(mode=0o700, exist_ok=True)
        yield


def back_up(admin: Admin, out: str | Path) -> Summary:
    """Bring the folder up to date. Until that is done, it holds the backup that it held before."""
    folder, whole, moved_bytes = Path(out).expanduser().resolve(), set[BlobId](), 0
    with files.disk_errors(folder, "the backup"), _claim(folder):
        for _ in range(SNAPSHOTS):
            backup = admin.run(admin.transport.get(route("backup"), Backup))
            if (folder / INDEX).exists():
                _check_follows(_read_index(folder), backup, folder)
            sizes = _sizes(backup)
            wanted = sorted(admin.run(_not_whole(folder, sizes.keys() - whole)))
            whole |= sizes.keys() - set(wanted)
            wanted_bytes = sum(sizes[blob] for blob in wanted)
            files.need_space(folder, wanted_bytes, "the backup")
            try:
                with admin.progress_bar("backup", wanted_bytes) as bar:
                    admin.run(_fetch(admin.transport, folder, wanted, bar))
                break
            except Refused as refusal:
                if refusal.code != "not_found":  # Otherwise rounds went on and a blob expired, so look again.
                    raise
            finally:
                moved_bytes += sum(sizes[blob] for blob in wanted if (folder / BLOBS / str(blob)).exists())
        else:
            raise Unavailable("versions expire faster than they can be copied; raise keep_versions, and try again")
        files.sync(folder / BLOBS)
        text = encode(backup)
        files.write_whole(folder / INDEX, [encode(_Index(pack.digest(text), msgspec.Raw(text)))], mode=0o600)
        for path in (folder / BLOBS).iterdir():
            with contextlib.suppress(ValueError):  # A file of another name is not ours to delete.
                if path.suffix == files.DRAFT or BlobId.parse(path.name) not in sizes:
                    path.unlink()
    for model in backup.models:
        if model.lost:
            log.warning(
                "%d uploads to %s have no reachable copy and are not in the backup", len(model.lost), model.name
            )
    return _summary(folder, backup, moved_bytes)


def _checked(folder: Path) -> Backup:
    backup = _read_index(folder)
    if bad := Admin.run(_not_whole(folder, _sizes(backup))):
        raise Refused(
            f"{len(bad)} blobs of the backup are missing or damaged, such as {folder / BLOBS / str(bad[0])}; "
            "use another copy of the backup"
        )
    return backup


def verify(source: str | Path) -> Summary:
    """Read and hash all of a backup. It needs no cluster."""
    folder = Path(source).expanduser().resolve()
    with files.disk_errors(folder, "the check"):
        return _summary(folder, _checked(folder), 0)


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

    await _each(blobs, send)


def restore(admin: Admin, source: str | Path) -> Summary:
    """Put every model of a backup on a cluster that lacks it. A restore that was cut goes on where it was."""
    folder, transport, moved_bytes = Path(source).expanduser().resolve(), admin.transport, 0
    present = {model.name: model for model in admin.status().models if model.version is not None}
    with files.disk_errors(folder, "the restore"):
        backup = _checked(folder)
    for model in backup.models:
        manifest = model.versions[model.version].manifest
        if model.name in present and all(kept.manifest != manifest for kept in present[model.name].versions):
            raise Refused(f"this cluster already has another model {model.name}; restore on a new one", "conflict")

    def begin(model: SavedModel) -> list[SavedBlob]:
        return admin.run(transport.ask("POST", route("restore", "models"), list[SavedBlob], model))

    if backup.models:  # Nodes may refuse the models' format, so that comes before anything that would stay.
        begin(backup.models[0])
    admin.run(transport.ask("POST", route("restore", "log"), object, backup.log, WORK_S))
    for model in backup.models:
        wanted = begin(model)
        with admin.progress_bar(model.name, sum(blob.size for blob in wanted)) as bar:
            admin.run(_send(transport, folder, model, wanted, bar))
        admin.run(transport.ask("POST", route("restore", "models", "finish"), object, model, WORK_S))
        moved_bytes += sum(blob.size for blob in wanted)
    return _summary(folder, backup, moved_bytes)

"""The objects of a backup, and how runs share them without a lock.

backup.json         the backup's format. Up to 0.6.0 it held the only snapshot
snapshots/ID.json   the cluster's facts at one moment, with their hash
blobs/BLOB[~N]      a pack
damaged/BLOB        a check has found it damaged, so the next run copies it again
unfinished          the blobs that the latest run is copying, so that a prune does not waste its work
dropped/ID          that snapshot was deleted on purpose
series/N-RANDOM     the backup's name; it gets one with a higher N when it is found to be put back
condemned/RANDOM    the objects that one sweep may delete
RANDOM.OBJECT.mark  one such object, named without a block of disk
erasing/RANDOM[.X]  a run that is writing snapshots anew, and what others have deleted meanwhile

A sweep writes its list, then reads the snapshots, and spares what they need. A run writes its snapshot, then reads the
lists, and is done only if each of its blobs has an object that is on none. So one of the two always sees the other.
A run copies a condemned blob under another name, and so never waits for a sweep, even one that was killed.
"""

import asyncio
import contextlib
import errno
import secrets
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import chain, count, product
from pathlib import Path
from typing import ClassVar, NamedTuple

import msgspec
from msgspec.structs import replace

from exactmerge.client import files
from exactmerge.client.admin.backup.encrypted import STORED_NAME, read_key, unlocked
from exactmerge.client.admin.backup.lanes import each_blob
from exactmerge.client.admin.backup.store import MARKER_SUFFIX, Folder, Store, Unfetched
from exactmerge.errors import Damaged, ExactMergeError, Refused, quote
from exactmerge.formats import pack
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.pack import Buffer
from exactmerge.rounds.archive.backup import Backup, stamp, with_lives
from exactmerge.rounds.archive.snapshots import Snapshot
from exactmerge.rounds.state.facts import BlobId

LABEL, UNFINISHED = "backup.json", "unfinished"
SNAPSHOTS, BLOBS, DAMAGED, CONDEMNED = "snapshots/", "blobs/", "damaged/", "condemned/"
ERASING, DROPPED, SERIES = "erasing/", "dropped/", "series/"
FIRST_SERIES = "000000-"
NAMES_A_BLOCK = 30


class _Label(Document, frozen=True):
    """Earlier releases would delete the blobs of all snapshots but one. They refuse this, and ask to be upgraded."""

    NEWEST: ClassVar[int] = 2
    digest: str = ""
    backup: msgspec.Raw = msgspec.Raw(b"null")


class _Checked(Document, frozen=True):
    digest: str
    backup: msgspec.Raw


_LABEL = encode(_Label(format=_Label.NEWEST))
LEAST_SNAPSHOT_BYTES = 100  # A shorter label holds no earlier release's snapshot, so its damage loses nothing.
EARLIER = "earlier"  # the id of such a snapshot while it cannot be read


class Listing(NamedTuple):
    snapshots: list[Snapshot]  # oldest first
    unreadable: dict[str, str]  # by id, why

    def only(self, snapshot: str | None = None) -> list[Snapshot]:
        """That one, or all. Refuses if any of those cannot be read, since it may be the one that matters."""
        for name, cause in self.unreadable.items():
            if snapshot in (None, name):
                raise Refused(f"{cause}. Choose another with --snapshot, or run `snapshot prune --drop {name}`")
        found = [each for each in self.snapshots if snapshot in (None, each.id)]
        if snapshot is not None and not found:
            raise Refused(f"the backup has no snapshot {quote(snapshot)}; `snapshot list` shows them", "not_found")
        return found


def is_whole(data: Buffer, blob: BlobId) -> bool:
    try:
        header = pack.Header.parse(data, blob.hash)
        pack.Checker(header).feed(memoryview(data)[len(header.raw) :])
    except Damaged:
        return False
    return len(data) == header.total_size


def _blob_in(name: str) -> BlobId | None:
    try:
        return BlobId.parse(name.partition("~")[0])
    except ValueError:
        return None


def _opened(data: Buffer, what: str) -> Backup:
    checked = decode(data, _Checked, what)
    if pack.digest(bytes(checked.backup)) != checked.digest:
        raise Refused(f"{what} does not match its hash")
    return with_lives(decode(bytes(checked.backup), Backup, what), checked.digest[:16])


def _lines(store: Store, name: str) -> list[str]:
    """A list matters only while its run lasts, and one that has had the time to rot was left by a killed run."""
    try:
        return bytes(store.get(name) or b"").decode(errors="replace").split()
    except Unfetched as error:
        if name == UNFINISHED:
            return []
        raise Unfetched(f"{error}. It lists what a prune may delete. If no prune is running, delete it") from None
    except Damaged:
        return []


def _condemned_in(store: Store) -> set[str]:
    alone = {
        name.partition(".")[2].removesuffix(MARKER_SUFFIX) for name in store.list("") if name.endswith(MARKER_SUFFIX)
    }
    return alone.union(*(_lines(store, CONDEMNED + sweep) for sweep in store.list(CONDEMNED)))


def _put_lines(store: Store, name: str, lines: Iterable[object]) -> None:
    store.put(name, "".join(f"{line}\n" for line in lines).encode(errors="replace"))


@contextlib.contextmanager
def _unless_full() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise


class Blobs:
    """Those that a backup has, as of one listing."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # In this order: a sweep whose list is gone has deleted all that it will.
        self._listed: set[str] | Unfetched
        try:
            self._listed = _condemned_in(store)
        except Unfetched as error:  # A restore or a check can do without.
            self._listed = error
        self._damaged = set(store.list(DAMAGED))
        self._objects: dict[BlobId | None, dict[str, int]] = {}
        for name, size in store.list(BLOBS).items():
            self._objects.setdefault(_blob_in(name), {})[name] = size

    @property
    def _condemned(self) -> set[str]:
        if isinstance(self._listed, Unfetched):
            raise self._listed
        return self._listed

    def has(self, blob: BlobId, size: int) -> bool:
        """As far as that is known without reading it."""
        return size in self._objects.get(blob, {}).values() and str(blob) not in self._damaged

    def has_all(self, backup: Backup) -> bool:
        return all(self.has(*item) for item in backup.sizes.items())

    @property
    def model_ids(self) -> set[str]:
        return {blob.model_id for blob in self._objects if blob}

    def will_keep(self, blob: BlobId, size: int) -> bool:
        safe = (found for name, found in self._objects.get(blob, {}).items() if name not in self._condemned)
        return self.has(blob, size) and size in safe

    def will_keep_all(self, backup: Backup) -> bool:
        return all(self.will_keep(*item) for item in backup.sizes.items())

    def put(self, blob: BlobId, data: Buffer) -> None:
        names = chain([str(blob)], (f"{blob}~{number}" for number in count(1)))
        self._store.put(BLOBS + next(name for name in names if name not in self._condemned), data)
        self._store.delete(f"{DAMAGED}{blob}")

    def _first_whole(self, blob: BlobId, names: Iterable[str]) -> Buffer | None:
        for name in names:
            with contextlib.suppress(Damaged):
                if (found := self._store.get(BLOBS + name)) is not None and is_whole(found, blob):
                    return found
        return None

    async def unsound(self, sizes: Mapping[BlobId, int]) -> set[BlobId]:
        """Reads them all. Returns those without a whole object that every sweep spares."""
        found = set[BlobId]()

        async def check(blob: BlobId, _: int) -> None:
            safe = sorted(self._objects.get(blob, {}).keys() - self._condemned)
            if await asyncio.to_thread(self._first_whole, blob, safe) is None:
                found.add(blob)

        await each_blob(sizes, check)
        return found

    def get(self, blob: BlobId) -> Buffer | None:
        """None unless it is whole. What is found is noted for the next run, if the medium can be written."""
        data = self._first_whole(blob, self._objects.get(blob, ()))
        with contextlib.suppress(OSError):
            if data is None and blob in self._objects:
                self._store.put(f"{DAMAGED}{blob}", b"")
            elif str(blob) in self._damaged:
                self._store.delete(f"{DAMAGED}{blob}")
        return data


class Archive:
    def __init__(self, store: Store, has_other_label: Callable[[], bool] = lambda: False) -> None:
        """The other label is one with another key, or with a key where this backup has none, or the reverse."""
        self._store, self._has_other_label = store, has_other_label

    def __str__(self) -> str:
        return str(self._store)

    def blobs(self) -> Blobs:
        return Blobs(self._store)

    def _label(self) -> Buffer:
        """Raises Damaged only if it may hold a snapshot."""
        try:
            return self._store.get(LABEL) or b""
        except Damaged:
            if self._store.list("").get(LABEL, 0) >= LEAST_SNAPSHOT_BYTES:
                raise
            return b""

    def _earlier(self, data: Buffer) -> dict[str, Buffer]:
        """By its id, the snapshot that an earlier release has left in the label's place."""
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):  # Damage shows once it is read.
            if stated := msgspec.json.decode(data, type=dict[str, msgspec.Raw]).get("format"):
                decode(encode({"format": stated}), _Label, f"{self}/{LABEL}")
        return {f"{EARLIER}-{pack.digest(data)[:6]}": data} if len(data) >= LEAST_SNAPSHOT_BYTES else {}

    def claim(self) -> None:
        """Before the first write. It moves an earlier release's snapshot in among the others."""
        names = {name for name in self._store.list("") if not name.endswith(files.DRAFT)} - {"lost+found"}
        if names and names.isdisjoint({LABEL, ".lock"}) and not self.read().snapshots:
            raise Refused(f"{self} holds other files; give a new folder or an earlier backup")
        rival = Refused(f"two backups that do not share a key were begun in {self}; give each a place of its own")
        if self._has_other_label():
            raise rival
        with contextlib.suppress(Damaged):  # It stays as a snapshot that cannot be read, until it is dropped.
            for name, data in self._earlier(label := self._label()).items():
                self._store.put(f"{SNAPSHOTS}{name}.json", data)
            if label != _LABEL:
                self._store.put(LABEL, _LABEL)
        if self._has_other_label():  # After the write, so that one of two first runs always sees the other.
            if not names:
                self._store.delete(LABEL)
            raise rival

    def is_claimed(self) -> bool:
        return LABEL in self._store.list("")

    def _written_back(self) -> set[str]:
        """The dropped snapshots that an erasure may have stored again. It deletes them, unless it is killed."""
        return {name for note in self._store.list(ERASING) if (name := note.partition(".snapshot.")[2])}

    def _ids(self) -> set[str]:
        stored = (name for name in self._store.list(SNAPSHOTS) if name.endswith(".json") and name[0] != ".")
        return {name.removesuffix(".json") for name in stored} - self._written_back()

    def dropped(self) -> set[str]:
        return set(self._store.list(DROPPED))

    def has_lost(self, snapshot: str) -> bool:
        return snapshot not in self._ids() and snapshot not in self.dropped()  # A prune writes the second first.

    def series(self) -> list[str]:
        """What tells this backup from another that has been in its place, as on disks that take turns.

        One of an earlier release goes by its oldest snapshot. If it was put back, that may have been any of them.
        """
        if begun := self._store.list(SERIES):
            return [max(begun).removeprefix(FIRST_SERIES)]
        ids = sorted(self._ids(), key=lambda name: (not name.startswith(EARLIER), name))
        for name in reversed(ids):
            with contextlib.suppress(Refused, Damaged):
                series = _opened(self._store.get(f"{SNAPSHOTS}{name}.json") or b"", name).series
                return [series] if series else ids
        return ids

    def keep_series(self, name: str) -> None:
        """So that a backup which loses every snapshot does not pass for a new one."""
        if not self._store.list(SERIES):
            self._store.put(SERIES + FIRST_SERIES + name, b"")

    def new_series(self) -> str:
        """For a backup that seems put back. It may be a copy that takes turns with its original."""
        self._store.put(SERIES + (name := f"{len(self._store.list(SERIES)) + 1:06}-{secrets.token_hex(8)}"), b"")
        return name

    def read(self) -> Listing:
        """The models are still to be checked, so that a faulty one does not keep the others from being restored."""
        earlier, found = {}, Listing([], {})
        try:
            earlier = self._earlier(self._label())
        except Damaged as error:
            found.unreadable[EARLIER] = str(error)
        for name in sorted({*earlier, *self._ids()}):
            try:
                data = earlier[name] if name in earlier else self._store.get(f"{SNAPSHOTS}{name}.json")
                if data is None:  # It was just pruned, so a newer one may have come.
                    return self.read()
                found.snapshots.append(Snapshot(name, _opened(data, f"snapshot {name} in {self}")))
            except (Refused, Damaged) as error:
                found.unreadable[name] = str(error)
        found.snapshots.sort(key=lambda each: each.backup.time)
        return found

    def read_some(self) -> Listing:
        if not any(found := self.read()):
            raise Refused(f"{self} holds no finished backup", "not_found")
        return found

    def add(self, backup: Backup, name: str | None = None) -> Snapshot:
        digest = pack.digest(text := encode(backup))
        name = name or f"{stamp(backup.time)}-{digest[:6]}"
        self._store.put(f"{SNAPSHOTS}{name}.json", encode(_Checked(digest, msgspec.Raw(text))))
        return Snapshot(name, backup)

    def drop(self, snapshot: str) -> None:
        with _unless_full():
            self._store.put(DROPPED + snapshot, b"")
        if snapshot == EARLIER:
            self._store.put(LABEL, _LABEL)
        self._store.delete(f"{SNAPSHOTS}{snapshot}.json")
        self._tell_erasures(f"snapshot.{snapshot}")
        self._store.delete(f"{SNAPSHOTS}{snapshot}.json")

    def erase_models(self, ids: Collection[str]) -> None:
        """The one change that a snapshot can undergo."""
        self._write_without(ids)
        self._tell_erasures(*(f"model.{model_id}" for model_id in ids))
        self._write_without(ids)

    def _tell_erasures(self, *notes: str) -> None:
        """Of what one under way may write back. One that has just ended may have, so the caller does it once more."""
        for erasure, note in product((name for name in self._store.list(ERASING) if "." not in name), notes):
            self._store.put(f"{ERASING}{erasure}.{note}", b"")

    def _write_without(self, ids: Collection[str]) -> None:
        self._store.put(ERASING + (own := secrets.token_hex(8)), b"")
        for name, backup in self.read().only():
            if any(map(backup.model, ids)):
                models = [model for model in backup.models if model.id not in ids]
                deleted = tuple(model for model in backup.deleted_models if model.id not in ids)
                self.add(replace(backup, models=models, deleted_models=deleted), name)
        self._store.delete(ERASING + own)
        for note in self._store.list(ERASING):
            match note.split("."):
                case [erasure, "snapshot", name] if erasure == own:
                    self.drop(name)
                case [erasure, "model", model_id] if erasure == own:
                    self.erase_models([model_id])
                case _:
                    continue
            self._store.delete(ERASING + note)

    def has_unfinished_run(self) -> bool:
        return UNFINISHED in self._store.list("")

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """From before a run reads the cluster's facts, so that a site's erasure learns of it."""
        if not self.has_unfinished_run():
            self._store.put(UNFINISHED, b"")
        try:
            yield
        except ExactMergeError:
            if not _lines(self._store, UNFINISHED):
                self.end_run()
            raise

    def begin_run(self, blobs: Iterable[BlobId]) -> None:
        """What a cut run has left is deleted, since it may fill the disk."""
        was_cut = bool(_lines(self._store, UNFINISHED))
        _put_lines(self._store, UNFINISHED, blobs)
        if was_cut:
            with contextlib.suppress(Refused):  # Some snapshot cannot be read, so nothing is known to be left over.
                self.sweep()

    def end_run(self) -> None:
        self._store.delete(UNFINISHED)

    def _unneeded(self) -> dict[str, int]:
        needed = set(map(_blob_in, _lines(self._store, UNFINISHED))) | {None}  # Other files are not ours to delete.
        needed.update(*(each.backup.sizes for each in self.read().only()))
        objects = self._store.list(BLOBS).items()
        return {name: size for name, size in objects if name.endswith(files.DRAFT) or _blob_in(name) not in needed}

    def sweep(self) -> int:
        """Delete the blobs that no snapshot needs. Returns their bytes."""
        written_back = self._written_back()
        for name in self._store.list(SNAPSHOTS):
            if name.endswith(files.DRAFT) or name.removesuffix(".json") in written_back:
                self._store.delete(SNAPSHOTS + name)
        freed = 0
        while True:
            unneeded = self._unneeded()
            with _unless_full():
                return freed + self._sweep(unneeded)
            freed += self._make_room(Counter(unneeded))

    def _make_room(self, unneeded: Counter[str]) -> int:
        with _unless_full():  # Earlier releases read only lists, and a short one fits where a snapshot was dropped.
            return self._sweep(dict(unneeded.most_common(NAMES_A_BLOCK)))
        [(name, size)] = unneeded.most_common(1)
        self._store.put(own := f"{secrets.token_hex(8)}.{name}{MARKER_SUFFIX}", b"")
        is_doomed = name in self._unneeded()
        if is_doomed:
            self._store.delete(BLOBS + name)  # Only a folder is ever full, and its deletes are never in doubt.
            self._store.delete(DAMAGED + name)
        self._store.delete(own)
        return size * is_doomed

    def _sweep(self, condemned: Mapping[str, int]) -> int:
        if not condemned:
            return 0
        _put_lines(self._store, own := CONDEMNED + secrets.token_hex(8), condemned)
        doomed, in_doubt = sorted(condemned.keys() & self._unneeded()), []
        for name in doomed:
            if self._store.delete(BLOBS + name):
                in_doubt.append(name)
            self._store.delete(DAMAGED + name)
        if in_doubt:  # They stay condemned, so that no run uses these names again.
            _put_lines(self._store, own, in_doubt)
        else:
            self._store.delete(own)
        return sum(condemned[name] for name in doomed)


@contextlib.contextmanager
def _store_at(place: Path | str, job: str) -> Iterator[Store]:
    if isinstance(place, Path):
        with files.disk_errors(place, job):
            yield Folder(place)
        return
    try:
        from exactmerge.client.admin.backup.bucket import Bucket, bucket_errors
    except ModuleNotFoundError as error:
        raise Refused(f"a backup in S3 needs {error.name}; in a checkout, run pip install '.[s3]'") from error
    with bucket_errors(place, job), contextlib.closing(Bucket(place)) as bucket:
        yield bucket


@contextlib.contextmanager
def archive_in(place: Path | str, job: str, key_file: str | Path | None) -> Iterator[Archive]:
    key = None if key_file is None else read_key(key_file)
    with _store_at(place, job) as store:
        opened = unlocked(store, key)

        def has_other_label() -> bool:
            return any(map(STORED_NAME.fullmatch, opened.list(""))) or (key is not None and LABEL in store.list(""))

        yield Archive(opened, has_other_label)

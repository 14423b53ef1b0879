"""A node's own blobs. `blobs/` holds whole, synced packs; `partial/` holds those still arriving or cut off."""

import asyncio
import errno
import functools
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from itertools import groupby
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from exactmerge import failpoints
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.flow.constants import TICK_S
from exactmerge.flow.hangs import Read
from exactmerge.formats import pack
from exactmerge.formats.pack import Buffer, Header
from exactmerge.limits import MIB
from exactmerge.rounds.cluster.disk_room import Request, Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server import _batch, host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.files import File, Files
from exactmerge.server.host import Threads
from exactmerge.server.store.crew import Crew
from exactmerge.server.store.fresh import Fresh
from exactmerge.server.store.hanging import Reads, WatchedFile
from exactmerge.server.store.meter import Meter
from exactmerge.server.workers import Workers

T = TypeVar("T")
Runner = Callable[[Callable[[], Any]], Awaitable[Any]]  # runs work on some thread
Span = tuple[int, int]  # offset and size

STEP_BYTES = 2 * MIB
SYNC_EVERY_BYTES = 32 * MIB  # so that the disk works while a large blob arrives, and the last sync is short
USUAL_HEADER_BYTES = 16 << 10
# For the ledger and the logs, which usually share the disk. With no room for those, nothing could be deleted.
KEEP_FREE_BYTES, KEEP_FREE_SHARE = 512 * MIB, 1 / 8  # of the file system, whichever is less
FULL_FOR_S = 30.0  # after a blob found no room: longer than any pause before it is tried again
# Of the newest blobs, left in the page cache for the mergers. The rest is let go, so that the next writes reuse its
# pages: on a VM that hands free memory back to its host, fresh ones cost more than all else that a write does.
WARM_BYTES = 1024 * MIB
COLD_SYNC_BYTES = 8 * MIB  # A blob that nobody reads soon is let go as it is written, so it reuses its own pages.
BLOBS_A_LOOK = 64
LET_GO_S = 0.02  # between looks at whether the threads of a cut attempt have let go of its file
# Each read or hash lets go of the interpreter. Many short ones go to a worker, since that trip does so only twice.
MANY_CALLS, MANY_BLOBS = 8, 4
SHORT_BYTES = 256 << 10  # for each call. To copy more would cost more than the calls do.
MOST_COPIED_BYTES = 8 * MIB  # for one trip. A batch of several blobs' slices is never larger.
FOLDERS = ("blobs", "partial")
FORMS = "forms"  # for adapters that are being converted. A disk with no room for this folder still serves its blobs.
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)
SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # of the process or the machine, and no fault of a file


def read_exactly(file: WatchedFile, offset: int, size: int) -> Buffer:
    data = file.read(offset, size)
    if len(data) != size:
        raise Damaged("a stored blob is cut short")
    return data


def _read_spans(file: WatchedFile, spans: Sequence[Span]) -> list[Buffer]:
    return [read_exactly(file, *span) for span in spans]


def header_of(file: WatchedFile, blob: BlobId) -> Header:
    try:
        start = file.read(0, USUAL_HEADER_BYTES)
        size = pack.header_size(start)
        return Header.parse(start if size <= len(start) else read_exactly(file, 0, size), blob.hash)
    except Refused as error:
        raise Damaged(f"blob {blob} is damaged: {error}") from error


def _neighbours(parts: Sequence[int]) -> list[list[int]]:
    """The parts, in runs that lie end to end. One read each lets go of the interpreter less often."""
    return [[part for _, part in run] for _, run in groupby(enumerate(parts), lambda item: item[1] - item[0])]


def _blob_named(name: str) -> BlobId | None:
    """Other programs leave their own files in a node's folders."""
    with suppress(ValueError):
        if str(blob := BlobId.parse(name)) == name:
            return blob
    return None


class _Stored(NamedTuple):
    blob: BlobId
    path: Path
    is_cold: bool


def _read_runs(reads: Reads, stored: _Stored, parts: Sequence[int]) -> tuple[Header, list[Buffer]]:
    """The parts' bytes, unchecked, with neighbours joined."""
    file = reads.open(stored.path)
    if stored.is_cold:
        file.expect_seeks()
    header = header_of(file, stored.blob)
    spans = [(header.offsets[run[0]], header.offsets[run[-1] + 1]) for run in _neighbours(parts)]
    runs = [read_exactly(file, start, end - start) for start, end in spans]
    if stored.is_cold:
        file.uncache()
    return header, runs


def _read_slices(reads: Reads, blobs: Sequence[_Stored], parts: Sequence[int]) -> memoryview:
    found = (_read_runs(reads, stored, parts) for stored in blobs)
    return memoryview(_batch.join([data for header, runs in found for data in (header.raw, *runs)]))


@dataclass(eq=False)
class Notes:
    """What the node knows of a file in `partial/`. They pass with it from one attempt to the next."""

    is_spoilt: bool = False  # by a write or a sync that failed
    progress: object = None  # of whoever checks it
    _users: set[object] = field(default_factory=set)  # threads, which outlive an attempt that is cancelled
    _forerunner: "Notes | None" = None  # whose threads may still be adding to the progress

    @property
    def is_in_use(self) -> bool:
        return bool(self._users or (self._forerunner and self._forerunner.is_in_use))

    def inherit(self, other: "Notes") -> None:
        if self.progress is None and other.progress is not None:
            self.progress, self._forerunner = other.progress, other if other.is_in_use else None

    @contextmanager
    def using(self) -> Iterator[None]:
        self._users.add(user := object())
        try:
            yield
        finally:
            self._users.remove(user)

    @contextmanager
    def changing(self) -> Iterator[None]:
        with self.using():
            try:
                yield
            except BaseException:
                self.is_spoilt = True
                raise


class Disk:
    def __init__(
        self,
        folder: Path,
        limit_bytes: int | None,
        meter: Meter,
        files: Files,
        threads: Threads,
        waiters: Threads,
        workers: Workers | None = None,
    ) -> None:
        """Bytes move on the few `threads`. The many `waiters` do what mostly waits, such as syncs."""
        self.folder, self.meter, self._limit = folder, meter, limit_bytes
        self.files, self.reads, self.threads, self.waiters = files, Reads(files), Crew(threads), Crew(waiters)
        self.apart = Crew(waiters.another())  # for small calls, which must not queue behind the syncs of blobs
        self._workers, self._blobs_folder = workers or Workers(), folder / "blobs"
        self.blobs: dict[BlobId, int] = {}
        self.aside: dict[BlobId, int] = {}  # files in `blobs/` that do not count: damaged, unreadable or unsynced
        self.fresh = Fresh()
        self.needed = Meter()  # times the syncs of copies that a quorum needs
        self.arriving: set[Partial] = set()
        self._removals: dict[BlobId, asyncio.Task[None]] = {}
        self._stored_bytes = 0
        self._warm: dict[BlobId, int] = {}  # oldest first
        self._warm_bytes = 0
        self._full_until = self._tight_until = 0.0
        self.staged_bytes = 0  # of bodies that arrive in pieces
        self.cached_bytes = 0  # of `DiskCache`
        self.left_bytes = 0  # of files that only a history which a recovery has left still has
        self.added_at: dict[BlobId, float] = {}
        self._bad_starts: set[Path] = set()
        self._to_look_for: list[BlobId] = []
        self.cut: dict[Path, tuple[BlobId, int]] = {}  # one for each blob at most
        self._cut_of: dict[BlobId, tuple[Path, Notes]] = {}
        self._litter: dict[Path, int] = {}  # unwanted files in `partial/` whose removal failed. Threads add to it.
        self.calls: set[object] = set()  # one for each that a thread is in just now; see `_watched`
        self._volume_free_bytes = 0  # as a thread last found it. To ask would stop the loop if the mount hangs.
        self.make_folders()
        with suppress(OSError):
            for name in files.names(folder / FORMS):
                files.remove_folder(folder / FORMS / name)
        self._take_stock(self._sizes(self._names()))
        for name in sorted(files.names(folder / "partial")):
            if blob := _blob_named(name.rpartition(".")[0]):
                path = folder / "partial" / name
                self.keep_start(blob, path, self._size(path) or 0, Notes())

    def _names(self) -> list[BlobId]:
        return list(filter(None, map(_blob_named, sorted(self.files.names(self.folder / "blobs")))))

    def _size(self, path: Path) -> int | None:
        try:
            return self.files.size(path)
        except OSError:
            return None

    def _sizes(self, blobs: Iterable[BlobId]) -> dict[BlobId, int | None]:
        return {blob: self._size(self.path(blob)) for blob in blobs}

    def _take_stock(self, sizes: Mapping[BlobId, int | None]) -> None:
        for blob, size in sizes.items():
            self.add(blob, size or 0, is_cold=True)
            if size is None:
                self.set_aside(blob)

    def make_folders(self) -> None:
        self.files.lock(self.folder)
        for name in FOLDERS:
            self.files.make_folder(self.folder / name)
        with suppress(OSError):
            self.files.make_folder(self.folder / FORMS)
        self.sync_names()
        self.files.sync_folder(self.folder)
        self.files.sync_folder(self.folder.parent)
        self.volume = self.files.volume(self.folder)
        self._keep_free_bytes = min(KEEP_FREE_BYTES, int(KEEP_FREE_SHARE * self.files.total_bytes(self.folder)))
        self._measure_room()

    def _measure_room(self) -> None:
        """It blocks. A disk that cannot even say has none."""
        try:
            self._volume_free_bytes = self.files.free_bytes(self.folder)
        except OSError:
            self._volume_free_bytes = 0

    def sync_names(self) -> None:
        """Before a file that was found counts: its own sync may have failed, or its process died first. It blocks."""
        self.files.sync_folder(self.folder / "blobs")

    def takes_writes(self) -> bool:
        """Tries one, so it blocks. A disk that is only full has not failed, nor has one whose folder was emptied.

        It also reads, so as to hang if reads do. Their errors are for the checks of each copy to judge.
        """
        with suppress(OSError):
            self.files.try_read(self.folder)
        try:
            self.files.try_write(self.folder)
            self.files.make_folder(self.folder / FORMS)
        except OSError as error:
            return error.errno in (*NO_ROOM, *SHORTAGES, errno.ENOENT)
        return True

    def _has_folders(self) -> bool:
        """Those that this node has locked. A disk that is mounted over them brings others."""
        return self.files.holds_lock(self.folder) and all(self.files.exists(self.folder / name) for name in FOLDERS)

    def _is_gone(self, blob: BlobId) -> bool:
        """For certain. A check deals with a file that cannot be looked at."""
        try:
            return not self.files.exists(self.path(blob))
        except OSError:
            return False

    async def seems_whole(self) -> bool:
        """Looks for the folders, and for a few blobs in turn. A listing lets go of the interpreter for every name."""
        self._to_look_for = self._to_look_for or list(self.blobs)
        blobs, self._to_look_for = self._to_look_for[:BLOBS_A_LOOK], self._to_look_for[BLOBS_A_LOOK:]
        blobs = [blob for blob in blobs if blob in self.blobs]
        return await self.wait_for(lambda: self._has_folders() and not any(map(self._is_gone, blobs)))

    async def forget_missing(self) -> bool:
        """Whether something else has removed blobs, or replaced folders. The disk then claims just what it has."""
        known = dict.fromkeys((*self.blobs, *self.aside, *self._removals))

        def look() -> tuple[bool, list[BlobId], dict[BlobId, int | None]]:
            has_folders = self._has_folders()
            present = dict.fromkeys(self._names() if has_folders else ())
            gone = [blob for blob in known if blob not in present and self._is_gone(blob)]
            return has_folders, gone, self._sizes(blob for blob in present if blob not in known)

        has_folders, gone, found = await self.wait_for(look)
        missing = [blob for blob in gone if blob in self.blobs]
        for blob in gone:
            self.unlist(blob)
        in_hand = {*self.blobs, *self.aside, *self._removals, *(partial.blob for partial in self.arriving)}
        self._take_stock({blob: size for blob, size in found.items() if blob not in in_hand})
        if missing or not has_folders:
            await self.discard_cut(lambda _: True)
        return bool(missing) or not has_folders

    def has_file(self, blob: BlobId) -> bool:
        return blob in self.blobs or blob in self.aside

    def path(self, blob: BlobId) -> Path:
        return self._blobs_folder / str(blob)

    def open(self, blob: BlobId) -> WatchedFile:
        return self.reads.open(self.path(blob))

    def _stored(self, blob: BlobId) -> _Stored:
        return _Stored(blob, self.path(blob), is_cold=blob not in self._warm)

    def read_parts(self, blob: BlobId, parts: Sequence[int]) -> tuple[Header, list[memoryview]]:
        """Each part, checked. Like the next four it blocks, so call it through `read` or `run`."""
        header, runs = _read_runs(self.reads, self._stored(blob), parts)
        pairs = zip(runs, _neighbours(parts), strict=True)
        return header, [part for data, run in pairs for part in header.split(data, run)]

    def read_slices(self, blobs: Sequence[BlobId], parts: Sequence[int]) -> memoryview:
        """Each blob's header and those of its parts, end to end and unchecked."""
        for blob in blobs:  # A worker does not know which files hang.
            self.reads.check(self.path(blob))
        work = functools.partial(_read_slices, self.reads, list(map(self._stored, blobs)), parts)
        return self._workers.call(work) if len(blobs) >= MANY_BLOBS else work()

    def read_packs(self, sizes: Mapping[BlobId, int]) -> bytes:
        """Whole blobs, end to end and unchecked."""
        return _batch.join([read_exactly(self.open(blob), 0, size) for blob, size in sizes.items()])

    def digests(self, data: Buffer, sizes: Sequence[int]) -> list[str]:
        work = functools.partial(pack.digests, memoryview(data)[: sum(sizes)], sizes)
        return self.in_short_calls(work, len(sizes), sum(sizes))

    def in_short_calls(self, work: Callable[[], T], calls: int, size: int) -> T:
        """Work on so many bytes, which a worker would have to be sent. It must pickle."""
        is_worth_a_trip = calls >= MANY_CALLS and size <= min(calls * SHORT_BYTES, MOST_COPIED_BYTES)
        return self._workers.call(work) if is_worth_a_trip else work()

    def _watched(self, work: Callable[[], T]) -> T:
        """On a thread, which nothing can end if the disk hangs. The node's health sees how long it takes."""
        self.calls.add(call := object())
        try:
            return work()
        finally:
            self.calls.remove(call)

    async def run(self, work: Callable[[], T], on: Runner | None = None) -> T:
        try:
            result: T = await (on(work) if on else self.threads.run(self._watched, work))
            return result
        except OSError as error:
            cause = f"a node's disk failed: {error.strerror}"
            raise self._full(cause) if error.errno in NO_ROOM else Unavailable(cause) from error

    async def read(self, paths: Collection[Path], work: Callable[[], T]) -> T:
        """Like `run`, for work that only reads these files. It is given up if one of them hangs."""
        return await self.run(functools.partial(self._watched, work), functools.partial(self.threads.read, paths))

    async def slices(self, blobs: Sequence[BlobId], parts: Sequence[int]) -> Buffer:
        """Like `read_slices`, but it opens no file of a blob that is still in memory."""
        fresh = {blob: data for blob in blobs if (data := self.fresh.slice(blob, parts))}

        def join() -> Buffer:
            pieces: list[Buffer] = []
            for are_fresh, group in groupby(blobs, fresh.__contains__):
                run = list(group)
                pieces += map(fresh.__getitem__, run) if are_fresh else [self.read_slices(run, parts)]
            return pieces[0] if len(pieces) == 1 else _batch.join(pieces)

        paths = [self.path(blob) for blob in blobs if blob not in fresh]
        return await self.read(paths, join) if paths else join()

    def look_for_hangs(self) -> list[Read]:
        """Frees whoever waits for a read that hangs, or for its thread. Returns those that were not known."""
        if found := self.reads.look():
            paths = {read.path for read in found}  # even those of files that have been replaced
            for crew in (self.threads, self.waiters):
                crew.renew(lambda path: path in paths or self.reads.hangs(path))
        return found

    def _full(self, cause: str) -> Unavailable:
        self._full_until = host.now() + FULL_FOR_S
        return Unavailable(cause, "disk_full")

    @property
    def is_full(self) -> bool:
        """Whether it has no room at all, or has lately had to turn away a blob that was needed."""
        return host.now() < self._full_until or not self.free_bytes

    @property
    def is_tight(self) -> bool:
        """The same, for a copy beyond a quorum too."""
        return host.now() < self._tight_until or self.is_full

    @property
    def sync_s(self) -> float:
        """Of the usual copy that somebody waits for, just now."""
        return self.needed.delays.median_s(host.now()) or 0.0

    @property
    def is_behind(self) -> bool:
        """Few bytes arrive then, which must not pass for an idle node."""
        return self.sync_s > TICK_S

    @property
    def sets_the_pace(self) -> bool:
        """Of most blobs that arrive. A disk whose syncs are merely long holds up few of those from slow links."""
        return self.is_behind and 2 * sum(partial.is_syncing for partial in self.arriving) >= len(self.arriving)

    async def wait_for(self, work: Callable[[], T], crew: Crew | None = None) -> T:
        """For work that mostly waits. It may take or free room, which is measured afterwards."""

        def measured() -> T:
            try:
                return work()
            finally:
                self._measure_room()

        return await self.run(functools.partial(self._watched, measured), (crew or self.waiters).run)

    @property
    def used_bytes(self) -> int:
        pending = sum(partial.size for partial in self.arriving) + sum(size for _, size in self.cut.values())
        others = self.staged_bytes + self.cached_bytes + self.left_bytes + sum(self._litter.copy().values())
        return self._stored_bytes + pending + others

    @property
    def awaited_bytes(self) -> int:
        return sum(partial.size - partial.written for partial in self.arriving)

    @property
    def free_bytes(self) -> int:
        return self.room_beside(Reserve())

    def room_beside(self, reserve: Reserve) -> int:
        return max(0, -self.lack(Request(0, reserve)))

    def lack(self, request: Request) -> int:
        """The bytes that would have to be freed for it."""
        size, reserve = request
        free = self._volume_free_bytes - self.awaited_bytes - self._keep_free_bytes - reserve.volume_bytes
        return size - (free if self._limit is None else min(free, self._limit - self.used_bytes - reserve.own_bytes))

    async def check_room(
        self, size: int, reserve: Reserve, is_extra: bool = False, name: str = "", resumed: BlobId | None = None
    ) -> None:
        """Raises unless so many more bytes leave the reserve free. `name` is the hash of their blob.

        If they are the rest of a `resumed` blob, its start stays: they would grow by as much as that frees.
        """
        if self.room_beside(reserve) < size:
            await self.wait_for(lambda: None)  # Others may have freed some.
        if self.room_beside(reserve) >= size:
            return
        cause = f"a node's disk is too full for {size} more bytes"
        if is_extra:
            self._tight_until = host.now() + FULL_FOR_S
            raise Unavailable(cause, "disk_full")
        starts = [start for start in self.cut.values() if start[0] != resumed]
        if self.lack(Request(size, reserve)) > sum(stored for _, stored in starts):
            raise self._full(cause)
        # Cut starts only save a site some time, and the shortest save least.
        for blob, _ in sorted(starts, key=lambda start: (start[0].hash == name, start[1])):
            if self.room_beside(reserve) >= size:
                return
            await self.discard_cut(blob.__eq__)
        if self.room_beside(reserve) < size:
            raise self._full(cause)

    @contextmanager
    def taking(self, size: int, reserve: Reserve) -> Iterator[None]:
        """Around each write, on its thread. Other nodes on the file system may have counted on the same room.

        Whoever finds the reserve broken after a write must remove that, so two who write at once cannot both keep it.
        """
        self._check_volume(size + reserve.volume_bytes)
        yield
        self._check_volume(reserve.volume_bytes)

    def _check_volume(self, size: int) -> None:
        self._volume_free_bytes = free_bytes = self.files.free_bytes(self.folder)
        if free_bytes < self._keep_free_bytes + size:
            raise Unavailable("a node's disk is too full, since others have taken the room meanwhile", "disk_full")

    def begin(
        self, blob: BlobId, size: int, reserve: Reserve, is_cold: bool = False, is_extra: bool = False
    ) -> "Partial":
        """Holds the blob's room against this node's other writes, from now on."""
        partial = Partial(self, blob, size, reserve, is_cold, is_extra)
        self.arriving.add(partial)
        return partial

    async def keep(
        self, packs: Mapping[BlobId, Buffer], reserve: Reserve, are_new: bool, are_extra: bool = False
    ) -> None:
        """Makes small packs durable together. They are whole and checked."""
        partials = [self.begin(blob, len(data), reserve, is_extra=are_extra) for blob, data in packs.items()]

        async def commit() -> None:
            try:
                await Partial.commit_all(partials, list(packs.values()))
            finally:
                for partial in partials:
                    partial.abandon(keep=False)

        await asyncio.shield(spawn(commit()))
        for blob, data in packs.items() if are_new else ():
            self.fresh.add(blob, data)

    def add(self, blob: BlobId, size: int, is_cold: bool) -> None:
        self._stored_bytes += size - self.blobs.get(blob, 0) - self.aside.pop(blob, 0)
        self.blobs[blob], self.added_at[blob] = size, host.now()
        self._bad_starts.discard(self.path(blob))
        if is_cold:
            return
        self._warm_bytes += size - self._warm.pop(blob, 0)
        self._warm[blob] = size
        while self._warm_bytes > WARM_BYTES and (oldest := next(iter(self._warm))) != blob:
            self._warm_bytes -= self._warm.pop(oldest)
            self.waiters.submit(lambda blob: self.open(blob).uncache(), oldest)

    def set_aside(self, blob: BlobId) -> None:
        """The file stays, until a good copy is renamed over it or the blob can do without it."""
        self.aside[blob] = self.blobs.pop(blob)
        self._warm_bytes -= self._warm.pop(blob, 0)

    def unlist(self, blob: BlobId) -> None:
        self.fresh.drop(blob)
        self.added_at.pop(blob, None)
        self._stored_bytes -= self.blobs.pop(blob, 0) + self.aside.pop(blob, 0)
        self._warm_bytes -= self._warm.pop(blob, 0)

    async def delete(self, blob: BlobId) -> None:
        """Unless it is being written again, when the removal could hit the new file."""
        if self.has_file(blob) and not any(partial.blob == blob and partial.is_committing for partial in self.arriving):
            size = self.blobs.get(blob) or self.aside.get(blob, 0)
            self.unlist(blob)
            self._removals[blob] = spawn(self._remove(blob, size))
            if not self.reads.hangs(self.path(blob)):  # On some file systems the removal waits for that read.
                await asyncio.shield(self._removals[blob])

    async def _remove(self, blob: BlobId, size: int) -> None:
        try:
            await self.wait_for(lambda: self.files.remove(self.path(blob)))
        except Unavailable:  # The file still takes its room, and a later sweep tries again.
            self._take_stock({blob: size})
            self.set_aside(blob)
        finally:
            del self._removals[blob]

    async def removal_of(self, blob: BlobId) -> None:
        if blob in self._removals:
            await asyncio.wait([self._removals[blob]])

    def keep_start(self, blob: BlobId, path: Path, size: int, notes: Notes) -> None:
        """Only the blob's longest start stays. It has the other's bytes too, so it inherits what is known of those."""
        if blob in self._cut_of:
            other, its_notes = self._cut_of[blob]
            if self.cut[other][1] >= size and other not in self._bad_starts:
                its_notes.inherit(notes)
                return self.waiters.submit(self.discard, path, size)
            notes.inherit(its_notes)
            self.drop_start(blob)
        self.cut[path], self._cut_of[blob] = (blob, size), (path, notes)

    def drop_start(self, blob: BlobId) -> None:
        if blob in self._cut_of:
            path, _ = self._cut_of.pop(blob)
            self.waiters.submit(self.discard, path, self.cut.pop(path)[1])

    async def cut_bytes(self, blob: BlobId) -> int:
        """Of a start that can be taken up. It waits until no thread works on that."""
        while blob in self._cut_of:
            path, notes = self._cut_of[blob]
            if notes.is_in_use:
                await asyncio.sleep(LET_GO_S)
            elif notes.is_spoilt or path in self._bad_starts:
                self.drop_start(blob)
            else:
                return self.cut[path][1]
        return 0

    async def take_up(self, blob: BlobId, size: int, reserve: Reserve) -> "Partial":
        """Like `begin`, in the file of the start that `cut_bytes` has just found."""
        partial = self.begin(blob, size, reserve)
        partial.path, partial.notes = self._cut_of.pop(blob)
        partial.written = self.cut.pop(partial.path)[1]
        try:
            await partial.reopen()
        except BaseException as error:
            partial.abandon(keep=not isinstance(error, Unavailable))
            raise
        return partial

    async def discard_cut(self, unwanted: Callable[[BlobId], bool]) -> None:
        sizes = {path: size for path, (blob, size) in self.cut.items() if unwanted(blob)}
        for path in sizes:
            del self._cut_of[self.cut.pop(path)[0]]
        await self._discard_all(sizes)

    async def discard_litter(self) -> None:
        await self._discard_all(self._litter.copy())

    async def _discard_all(self, sizes: Mapping[Path, int]) -> None:
        for path, size in sizes.items():
            await self.waiters.run(self.discard, path, size)

    def discard(self, path: Path, size: int) -> None:
        """A file in `partial/`. It blocks. One that will not go keeps its room until `discard_litter` succeeds."""
        try:
            self.files.remove(path)
            self._litter.pop(path, None)
        except OSError:
            self._litter[path] = size
        self._measure_room()

    def longest_start(self, blob: BlobId) -> tuple[int, Path | None]:
        """The most that this disk has of a blob, checked or not."""
        starts = [(self.cut[cut[0]][1], cut[0])] if (cut := self._cut_of.get(blob)) else []
        starts += [(partial.written, partial.path) for partial in self.arriving if partial.blob == blob]
        if blob in self.blobs:
            starts.append((self.blobs[blob], self.path(blob)))
        return max((start for start in starts if start[1] not in self._bad_starts), default=(0, None))

    async def read_step(self, path: Path, start: int, end: int) -> Buffer:
        """Like `read_start`, all at once."""
        with self._reading_start(path):
            return await self.read([path], lambda: read_exactly(self.reads.open(path), start, end - start))

    async def read_start(self, path: Path, start: int, end: int) -> AsyncIterator[bytes]:
        """Of a file that `longest_start` gave."""
        with self._reading_start(path):
            file = await self.read([path], lambda: self.reads.open(path))
            async for data in self.stream(file, [(start, end - start)]):
                yield data

    @contextmanager
    def _reading_start(self, path: Path) -> Iterator[None]:
        """One that fails is not offered again, or no push could get past it."""
        try:
            yield
        except Unavailable as error:
            offered = {*self.cut, *(partial.path for partial in self.arriving), *map(self.path, self.blobs)}
            self._bad_starts = (self._bad_starts & offered) | {path}
            raise Unavailable(f"the upload must start over: {error}", "resume") from error

    async def stream(self, file: WatchedFile, spans: Sequence[Span]) -> AsyncIterator[bytes]:
        """The spans' bytes, unchecked, in few trips to a thread."""
        steps = [
            (at, min(STEP_BYTES, offset + size - at))
            for offset, size in spans
            for at in range(offset, offset + size, STEP_BYTES)
        ]
        batch: list[Span] = []
        for number, step in enumerate(steps, 1):
            batch.append(step)
            if number == len(steps) or sum(size for _, size in batch) >= STEP_BYTES:
                for data in await self.read([file.path], functools.partial(_read_spans, file, batch)):
                    yield bytes(data)
                batch = []


class Partial:
    """One blob on its way to the disk. Others may read along while it grows."""

    def __init__(self, disk: Disk, blob: BlobId, size: int, reserve: Reserve, is_cold: bool, is_extra: bool) -> None:
        self.blob, self.size, self.reserve, self.written, self._is_cold = blob, size, reserve, 0, is_cold
        self.path = disk.folder / "partial" / f"{blob}.{host.token(4)}"
        self._disk, self._synced, self.is_committing, self.is_syncing = disk, 0, False, False
        self._is_extra = is_extra  # a copy beyond a quorum
        self._next_step: asyncio.Future[Sequence[Buffer]] = asyncio.Future()
        self._file: File | None = None
        self._shown = 0  # bytes, to those who read along
        self.notes = Notes()

    async def reopen(self) -> None:
        """The file can be longer than was known, since a thread ends the step that it has begun."""

        def work() -> tuple[File, int]:
            file = self._disk.files.reopen(self.path)
            if (size := file.size()) > self.size:
                raise Damaged("its stored start is longer than all of it")
            return file, size

        with self._disk._reading_start(self.path):
            self._file, self.written = await self._disk.run(work)
        self._synced = self.written

    async def append(
        self, prepare: Callable[[], Sequence[Buffer]], on: Runner | None = None, is_checked: bool = True
    ) -> None:
        """Write what `prepare` returns. It runs on the same thread, while the bytes are in that core's cache.

        Those who read along get unchecked bytes only with the next write that `is_checked`, or with the commit.
        """

        def work() -> tuple[File, Sequence[Buffer]]:
            with self.notes.using():
                if self not in self._disk.arriving:  # The file may be another attempt's by now.
                    raise Unavailable("the write was given up")
                buffers = prepare()
                with self.notes.changing():
                    file = self._file or self._disk.files.create(self.path)
                    if self._file is None and self not in self._disk.arriving:  # It had no file to remove then.
                        self._disk.discard(self.path, sum(map(len, buffers)))
                    with self._disk.taking(sum(map(len, buffers)), self.reserve):
                        file.append(buffers)
            return file, buffers

        self._file, buffers = await self._disk.run(work, on)
        are_next, self.written = self._shown == self.written, self.written + sum(map(len, buffers))
        if is_checked:
            self._show(buffers if are_next else ())
        del buffers  # Only those who read along keep them through a sync.
        every_bytes = COLD_SYNC_BYTES if self._is_cold else SYNC_EVERY_BYTES
        if self.written - self._synced >= every_bytes and self.written < self.size:
            await self._sync_all([self], lambda: None)

    def _show(self, fresh: Sequence[Buffer]) -> None:
        """All that is written. Those who read along need the file for any that is not `fresh`."""
        self._shown = self.written
        self._next_step.set_result(fresh)
        self._next_step = asyncio.Future()

    async def extend(self, buffers: Sequence[Buffer]) -> None:
        """Write what is already in memory."""
        if self.size <= COLD_SYNC_BYTES:
            return await self.append(lambda: buffers)
        for buffer in buffers:
            for offset in range(0, len(buffer), COLD_SYNC_BYTES):
                await self.append(lambda: [memoryview(buffer)[offset : offset + COLD_SYNC_BYTES]])  # noqa: B023

    @staticmethod
    async def _sync_all(partials: Sequence["Partial"], then: Callable[[], None], packs: Sequence[Buffer] = ()) -> None:
        """In one trip to a thread. `packs` has their bytes, if those are not written yet."""
        disk = partials[0]._disk

        def work() -> None:
            if packs:
                with disk.taking(sum(map(len, packs)), partials[0].reserve):
                    disk.files.create_synced({each.path: data for each, data in zip(partials, packs, strict=True)})
            for partial in partials:
                if packs:
                    partial.written = partial.size
                elif partial._file:
                    with partial.notes.changing():
                        partial._file.sync()
                    if partial._is_cold:
                        partial._file.uncache()
            then()

        for partial in partials:
            partial.is_syncing = True  # One whose sync fails is abandoned.
        with disk.meter.timing(), nullcontext() if partials[0]._is_extra else disk.needed.timing():
            await disk.wait_for(work)
        for partial in partials:
            partial.is_syncing = False
            disk.meter.bytes += partial.written - partial._synced
            partial._synced = partial.written

    async def commit(self) -> None:
        """The data is durable before the name, so a file in `blobs/` is always whole."""
        self._show(())  # A start that was taken up whole has had no write.
        # The thread renames the file even if the caller is cancelled, and a file that is not listed is never deleted.
        await asyncio.shield(spawn(self._commit()))

    async def _commit(self) -> None:
        with self.notes.changing():
            await self.commit_all([self])

    @staticmethod
    async def commit_all(partials: Sequence["Partial"], packs: Sequence[Buffer] = ()) -> None:
        """With one sync of the folder. It must not be cancelled."""
        disk, renamed = partials[0]._disk, list[Partial]()

        def rename() -> None:
            for partial in partials:
                disk.files.rename(partial.path, target := disk.path(partial.blob))
                renamed.append(partial)
                disk.reads.note_new_file(target)
            disk.sync_names()

        for partial in partials:
            partial.is_committing = True
            await disk.removal_of(partial.blob)
        failpoints.reach("before_blob_sync")
        try:
            await Partial._sync_all(partials, rename, packs)
        except Unavailable:
            for partial in renamed:
                if not disk.has_file(partial.blob):  # It takes room, though its name may not last.
                    disk.add(partial.blob, partial.size, is_cold=True)
                    disk.set_aside(partial.blob)
            raise
        failpoints.reach("after_blob_sync")
        for partial in partials:
            disk.arriving.discard(partial)
            disk.drop_start(partial.blob)
            disk.add(partial.blob, partial.size, partial._is_cold)

    def abandon(self, keep: bool) -> None:
        """Does nothing after a commit. With `keep`, a later attempt can resume from what arrived."""
        if self not in self._disk.arriving:
            return
        self._disk.arriving.discard(self)
        if keep and self.written and not self.notes.is_spoilt:
            self._disk.keep_start(self.blob, self.path, self.written, self.notes)
        else:
            self._disk.waiters.submit(self._disk.discard, self.path, self.written)

    async def follow(self) -> AsyncIterator[Buffer]:
        """The whole blob, as fast as it arrives. Only a reader that has fallen behind needs the file."""
        done = 0
        while done < self.size:
            if self._file and done < self._shown:
                file = WatchedFile(self._disk.reads, self.path, self._file)
                async for stored in self._disk.stream(file, [(done, self._shown - done)]):
                    done += len(stored)
                    yield stored
            else:
                for fresh in await asyncio.shield(self._next_step):
                    done += len(fresh)
                    yield fresh

"""What a machine remembers of its ledger member until it restarts: which folder it ran from, and how far its log went.

Any mark on a disk is rolled back with the disk, so this note is kept in memory. It outlives the supervisor.
"""

import hashlib
import logging
import os
import stat
import threading
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.deploy.member_config import MemberConfig, Seat
from exactmerge.deploy.member_log import End, Log, LogReader, end_of_log

IN_MEMORY = Path("/dev/shm")

log = logging.getLogger(__name__)


class Note(Struct, frozen=True):
    folder: tuple[int, ...] = ()  # what tells the data folder from any copy of it
    end: End | None = None
    recovered: bool = False
    seats: dict[str, Seat] = {}  # all that it has heard of, since its settings may be rolled back too
    stands_back: bool = False


class Look(NamedTuple):
    log: Log
    vouched: bool
    rolled_back: bool


def note_path(config: MemberConfig) -> Path:
    name = hashlib.sha256(os.fsencode(f"{config.cluster} {config.name} {config.dir}")).hexdigest()[:32]
    return IN_MEMORY / f"exactmerge-{os.geteuid()}" / name


class Memory:
    """Its methods read the disk, and may be called from any thread."""

    def __init__(self, config: MemberConfig, data: Path) -> None:
        self._path, self._data = note_path(config), data
        self._lock = threading.RLock()
        self._end: End | None = None
        self._reader = LogReader(data)
        self._read: tuple[object, Log] = (None, Log())
        self._kept = True
        self.note = Note()
        with suppress(OSError, msgspec.DecodeError):
            self._require_own_folder()
            self.note = msgspec.json.decode(self._path.read_bytes(), type=Note)

    def look(self) -> Look:
        with self._lock:
            folder, noted = self._folder(), self.note.end
            end = self._end = end_of_log(self._data, self._end if folder == self.note.folder else None)
            state = (folder, end, _identity(self._data / "member/wal" / end.file) if end else ())
            if state != self._read[0] or not self._read[1].member_id:
                self._read = (state, self._reader.read())
            rolled_back = bool(noted and end and end.place < noted.place)
            same_file = not noted or (end is not None and (end.file != noted.file or end.inode == noted.inode))
            vouched = bool(folder) and folder == self.note.folder and same_file and not rolled_back
            return Look(self._read[1], vouched, rolled_back)

    def vouch(self, recovered: bool) -> None:
        """The rules have let the member start from this folder as it is."""
        with self._lock:
            self._data.mkdir(mode=0o700, parents=True, exist_ok=True)
            if not self._folder():
                (self._data / "identity").touch()
            self._end = end_of_log(self._data)
            self._keep(Note(self._folder(), self._end, recovered, self.note.seats))

    def stand_back(self) -> None:
        """Until the rules next let it start, it is as after a reboot."""
        with self._lock:
            self._keep(replace(self.note, folder=(), stands_back=True))

    def follow(self) -> None:
        """While etcd runs, and once it has stopped."""
        with self._lock:
            end = self._end = end_of_log(self._data, self._end)
            if end and (not self.note.end or end.place > self.note.end.place):
                self._keep(replace(self.note, end=end))
                self._reader.read()  # so that a look finds little left to parse

    def learn(self, seats: dict[str, Seat]) -> None:
        with self._lock:
            self._keep(replace(self.note, seats=self.note.seats | seats))

    def _folder(self) -> tuple[int, ...]:
        return _identity(self._data / "identity")

    def _keep(self, note: Note) -> None:
        self.note, unfinished = note, self._path.with_suffix(".new")
        try:
            self._require_own_folder()
            unfinished.write_bytes(msgspec.json.encode(note))
            unfinished.replace(self._path)
            self._kept = True
        except OSError as error:
            if self._kept:
                log.warning("it cannot keep a note in memory, so its next start is as after a reboot: %s", error)
            self._kept = False
            with suppress(OSError):
                self._path.unlink()

    def _require_own_folder(self) -> None:
        self._path.parent.mkdir(mode=0o700, exist_ok=True)
        found = self._path.parent.lstat()
        if found.st_uid != os.geteuid() or not stat.S_ISDIR(found.st_mode):
            raise PermissionError(f"{self._path.parent} is not this user's folder")


def _identity(file: Path) -> tuple[int, ...]:
    """No copy has a file's time of last change, even if it gets the same inode."""
    try:
        found = file.stat()
    except FileNotFoundError:
        return ()
    return found.st_dev, found.st_ino, found.st_ctime_ns

"""What a machine remembers of its ledger member until it restarts: which folder it ran from, and how far its log went.

Any marker on a disk is rolled back with the disk, so this note is kept in memory. It outlives the supervisor.
"""

import hashlib
import logging
import os
import stat
import threading
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from exactmerge.deploy.member.config import MemberConfig
from exactmerge.deploy.member.log import End, Log, LogReader
from exactmerge.durable import write_private

IN_MEMORY = Path("/dev/shm")
TOKENS = "tokens.json"

log = logging.getLogger(__name__)


class Note(Struct, frozen=True):
    folder: tuple[int, ...] = ()  # what tells the data folder from any copy of it
    end: End | None = None


class Tokens(Struct, frozen=True):
    """On the disk, which needs no trust for it: only their givers can say that they still hold."""

    tokens: frozenset[str]
    end: tuple[str, int]  # of the log, when they were given


def note_path(config: MemberConfig) -> Path:
    name = hashlib.sha256(os.fsencode(f"{config.cluster} {config.name} {config.dir}")).hexdigest()[:32]
    return IN_MEMORY / f"exactmerge-{os.geteuid()}" / name


class Memory:
    """Its methods read the disk, and may be called from any thread."""

    def __init__(self, config: MemberConfig, data: Path) -> None:
        self._path, self._data = note_path(config), data
        self._lock = threading.RLock()
        self._reader = LogReader(data)
        self._kept = True
        self._note = Note()
        with suppress(OSError, msgspec.DecodeError):
            self._require_own_folder()
            self._note = msgspec.json.decode(self._path.read_bytes(), type=Note)

    def look(self) -> tuple[Log, bool]:
        """The log, and whether it has kept all that it was given since the rules last let it start."""
        with self._lock:
            found, folder, noted = self._reader.read(), self._folder(), self._note.end
            end = self._reader.end or End("", 0, 0, 0)
            has_grown = not noted or (end[:2] >= noted[:2] and (end.file != noted.file or end.inode == noted.inode))
            return found, bool(folder) and folder == self._note.folder and has_grown

    def vouch(self) -> None:
        """The rules have let the member start from this folder as it is."""
        with self._lock:
            if not self._folder():
                (self._data / "identity").touch()
            self._reader.read()
            self._keep(Note(self._folder(), self._reader.end))

    def forget(self) -> None:
        with self._lock:
            self._keep(Note())

    def keep_tokens(self, tokens: frozenset[str]) -> None:
        with self._lock:
            self._reader.read()
            if end := self._reader.end:
                write_private(self._data / TOKENS, msgspec.json.encode(Tokens(tokens, end[:2])))

    def tokens(self) -> frozenset[str]:
        """Those that were given when the log ended as it did at the last look."""
        with self._lock, suppress(OSError, msgspec.DecodeError):
            kept = msgspec.json.decode((self._data / TOKENS).read_bytes(), type=Tokens)
            if self._reader.end and kept.end == self._reader.end[:2]:
                return kept.tokens
        return frozenset()

    def follow(self) -> Log:
        """While etcd runs, and once it has stopped."""
        with self._lock:
            found = self._reader.read()
            if (end := self._reader.end) and (not self._note.end or end[:2] > self._note.end[:2]):
                self._keep(Note(self._note.folder, end))
            return found

    def _folder(self) -> tuple[int, ...]:
        return _identity(self._data / "identity")

    def _keep(self, note: Note) -> None:
        self._note, unfinished = note, self._path.with_suffix(".new")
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

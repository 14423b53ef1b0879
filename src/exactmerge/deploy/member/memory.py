"""What a machine remembers of its ledger member until it restarts: which folder it ran from, and how far its log went.

Any marker on a disk is rolled back with the disk, so this note is kept in memory. It outlives the supervisor.
See journal/unseen-rollbacks.md for what it cannot show.
"""

import hashlib
import logging
import os
import stat
import threading
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.deploy.member.config import MemberConfig
from exactmerge.deploy.member.log import End, Log, LogReader
from exactmerge.durable import write_private

IN_MEMORY = Path("/dev/shm")
TOKENS = "tokens.json"
MOMENT_NS = 2 * 10**9  # after a look, in which etcd may still have written before it died with its supervisor
JUMP_NS = 2 * 10**9  # more than a live migration or a tended clock needs

log = logging.getLogger(__name__)


class Note(Struct, frozen=True):
    folder: tuple[int, ...] = ()  # what tells the data folder from any copy of it
    end: End | None = None
    changed_ns: int = 0  # when the file of that end last changed
    looked_ns: int = 0  # Notes of 0.10.1 have none of these times.
    booted_ns: int = 0
    has_grown: bool = False  # since etcd's start, whose opening of the log changes the file and not its end

    def allows(self, end: End, changed_ns: int) -> bool:
        """Whether nothing but etcd can have made this of the log that was noted."""
        noted = self.end
        if noted and (end[:2] < noted[:2] or (end.file == noted.file and end.inode != noted.inode)):
            return False
        if not self.looked_ns or changed_ns == self.changed_ns:
            return True
        is_rewritten = noted and end[:2] == noted[:2] and self.has_grown
        return not is_rewritten and changed_ns <= self.looked_ns + MOMENT_NS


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
            found, folder = self._reader.read(), self._folder()
            is_kept = self._note.allows(self._reader.end or End("", 0, 0, 0), self._changed_ns())
            return found, bool(folder) and folder == self._note.folder and is_kept and not self.has_jumped()

    def has_jumped(self) -> bool:
        """Whether the clock was set forward since the note, as it is on a machine that resumes from a snapshot."""
        return 0 < self._note.booted_ns < _booted_ns() - JUMP_NS

    def accept_clock(self) -> None:
        with self._lock:
            self._keep(replace(self._note, booted_ns=_booted_ns()))

    def vouch(self) -> None:
        """The rules have let the member start from this folder as it is."""
        with self._lock:
            if not self._folder():
                (self._data / "identity").touch()
            self._note = Note(self._folder(), booted_ns=_booted_ns())
            self.follow()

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
            looked_ns, found = time.time_ns(), self._reader.read()
            end = max(filter(None, (self._note.end, self._reader.end)), key=lambda each: each[:2], default=None)
            has_grown = self._note.has_grown or self._note.end not in (None, end)
            changed_ns = self._changed_ns()
            self._keep(replace(self._note, end=end, changed_ns=changed_ns, looked_ns=looked_ns, has_grown=has_grown))
            return found

    def _changed_ns(self) -> int:
        end = self._reader.end
        return (self._data / "member/wal" / end.file).stat().st_ctime_ns if end else 0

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


def _booted_ns() -> int:
    """By the wall clock. Only setting that clock changes it, and neither a pause nor a sleep of the machine does."""
    return time.clock_gettime_ns(time.CLOCK_REALTIME) - time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def _identity(file: Path) -> tuple[int, ...]:
    """No copy has a file's time of last change, even if it gets the same inode."""
    try:
        found = file.stat()
    except FileNotFoundError:
        return ()
    return found.st_dev, found.st_ino, found.st_ctime_ns

"""Files on the client's disk: writing them whole, and telling ours from the user's."""

import contextlib
import errno
import fcntl
import io
import os
import secrets
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import numpy as np

from exactmerge.arithmetic.types import Empty
from exactmerge.client.threads import Threads
from exactmerge.client.units import size_text
from exactmerge.durable import sync as sync
from exactmerge.durable import sync_tree as sync_tree
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.pack import Buffer, digest

D = TypeVar("D", bound=Document)
# Each file below a folder, with its size and the time of its last change.
Listing = dict[str, tuple[int, int]]
DRAFT = ".draft"
SYNC_EVERY_S = 0.2
CHECKED = b'{"checksum":"'  # begins a document whose first field covers the rest

_locks: set[io.FileIO] = set()
_forking = threading.Lock()  # No fork comes between opening a lock and noting it.


def listing(folder: Path) -> Listing:
    """A folder inside that cannot be listed stands for all that it may hold."""
    found = {}

    def note_unlisted(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError | NotADirectoryError):
            if Path(error.filename) == folder:
                raise error
            found[Path(error.filename).relative_to(folder).as_posix()] = (0, 0)

    for parent, folders, names in os.walk(folder, onerror=note_unlisted):
        for path in (Path(parent, name) for name in folders + names):
            if path.is_symlink() or not path.is_dir():
                status = path.lstat()
                found[path.relative_to(folder).as_posix()] = (status.st_size, status.st_mtime_ns)
    return found


def strangers(folder: Path, ours: Listing) -> list[str]:
    """The files that were added or changed since `ours` was taken."""
    return sorted(name for name, state in listing(folder).items() if ours.get(name) != state)


def may_be_written(path: Path) -> bool:
    """Whether some process may have this file open, or mapped, for writing. Linux grants a lease only if none has."""
    if sys.platform != "linux":
        return True
    try:
        with open(path, "rb", buffering=0) as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # A writer that comes now would kill us by SIGIO.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)  # A child that was forked just now would keep it.
    except OSError:
        return True
    return False


def uncache(path: Path, offset: int, size: int) -> None:
    """Give back the memory that caches this part of a file, if it is there. Pages that are mapped stay."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), offset, size, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def freed_afterwards(paths: Iterable[Path]) -> Iterator[None]:
    """Deleting these files in the block is instant, where freeing gigabytes can take seconds.

    Whoever closes a deleted file last waits for that. Here it is a process that does nothing else and may outlive ours.
    """
    holder = None
    with contextlib.suppress(OSError), contextlib.ExitStack() as opened:
        if held := [opened.enter_context(open(path, "rb")).fileno() for path in paths]:
            command, nowhere = [sys.executable, "-ISc", "import os; os.read(0, 1)"], subprocess.DEVNULL
            holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=nowhere, stderr=nowhere, pass_fds=held)
    try:
        yield
    finally:
        if holder:
            threading.Thread(target=holder.communicate, name="freeing", daemon=True).start()


@contextlib.contextmanager
def syncing(folder: Path) -> Iterator[None]:
    """On leaving, the folder is durable. The disk writes it while it is filled, so that little is left by then."""
    filled = threading.Event()

    def keep_up() -> None:
        while not filled.wait(SYNC_EVERY_S):
            sync_tree(folder)

    with Threads(1, "sync") as thread:
        behind = thread.submit(keep_up)
        try:
            yield
        finally:
            filled.set()
    behind.result()  # The kernel reports a failed write only once.
    sync_tree(folder)


def read_whole(path: str | Path, empty: Empty = np.empty) -> memoryview:
    """A copy. Through a map, a bad sector would kill the process where this raises OSError."""
    with open(path, "rb") as file:
        room = empty((os.fstat(file.fileno()).st_size,), np.dtype(np.uint8)).data
        return room[: file.readinto(room)]


def read_document(path: Path, kind: type[D]) -> D | None:
    """None if it is missing or damaged."""
    try:
        data = path.read_bytes()
        is_damaged = data.startswith(CHECKED) and data != _checked(data.partition(b",")[2])
        return None if is_damaged else decode(data, kind, str(path))
    except (FileNotFoundError, NotADirectoryError, Refused):
        return None


def write_checked(path: Path, document: Document) -> None:
    """So that `read_document` also notices damage that leaves valid JSON."""
    write_whole(path, [_checked(encode(document)[1:])])


def _checked(rest: bytes) -> bytes:
    return CHECKED + digest(rest).encode() + b'",' + rest


def write_whole(path: Path, buffers: Iterable[Buffer], durable: bool = True, mode: int = 0o666) -> None:
    """A reader sees the old file or the new one, also after a kill. With `durable`, also after a power cut."""
    draft = path.with_name(secrets.token_hex(8) + DRAFT)
    try:
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.writelines(buffers)
            if durable:  # A descriptor that is opened later may not be told of a failed write.
                file.flush()
                os.fsync(file.fileno())
        os.replace(draft, path)
    except BaseException:
        draft.unlink(missing_ok=True)
        raise
    if durable:
        sync(path.parent)


@contextlib.contextmanager
def locked(path: Path, wait: bool = True) -> Iterator[None]:
    """Keeps out other threads and processes. Without `wait`, raises BlockingIOError if one of them has the lock."""
    with _forking:
        _locks.add(file := open(path, "ab", buffering=0))  # noqa: SIM115
    try:
        fcntl.flock(file, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
        yield
    finally:
        if not file.closed:  # As it is in a forked child. One that has yet to run must not keep the lock either.
            fcntl.flock(file, fcntl.LOCK_UN)
        _locks.discard(file)
        file.close()


def is_locked(path: Path) -> bool:
    with contextlib.suppress(BlockingIOError), locked(path, wait=False):
        return False
    return True


def _leave_locks() -> None:
    """A forked child shares its parent's locks, and would keep them after the parent was killed."""
    while _locks:
        _locks.pop().close()
    _forking.release()


os.register_at_fork(before=_forking.acquire, after_in_parent=_forking.release, after_in_child=_leave_locks)


def need_space(folder: Path, size: int, job: str) -> None:
    free = shutil.disk_usage(folder).free
    if free < size:
        raise ExactMergeError(
            f"{job} needs {size_text(size)} in {folder} and its disk has {size_text(free)} free; "
            "free some space or use a folder on another disk",
            "no_space",
        )


@contextlib.contextmanager
def disk_errors(folder: Path, job: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            message = f"the disk of {folder} has no space left for {job}; free some and try again"
            raise ExactMergeError(message, "no_space") from error
        raise ExactMergeError(f"{job} cannot use the folder {folder}: {error}") from error

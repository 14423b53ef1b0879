"""A node's files. Every call blocks, so it is made on a thread, and a failure is an OSError."""

import fcntl
import os
import shutil
import weakref
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import BinaryIO

from exactmerge import durable
from exactmerge.errors import Refused
from exactmerge.formats.pack import Buffer

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class File:
    """Closed only when nothing refers to it, since a thread may outlive the cancelled task that started it."""

    def __init__(self, path: Path, flags: int) -> None:
        self.fd = os.open(path, flags, 0o600)
        weakref.finalize(self, os.close, self.fd)

    def read(self, offset: int, size: int) -> bytes:
        """Fewer bytes only at the end of the file."""
        return os.pread(self.fd, size, offset)

    def size(self) -> int:
        return os.fstat(self.fd).st_size

    def append(self, buffers: Sequence[Buffer]) -> None:
        for buffer in buffers:
            view = memoryview(buffer)
            while view:
                view = view[os.write(self.fd, view) :]

    def sync(self) -> None:
        os.fdatasync(self.fd)

    def uncache(self) -> None:
        os.posix_fadvise(self.fd, 0, 0, os.POSIX_FADV_DONTNEED)

    def expect_seeks(self) -> None:
        os.posix_fadvise(self.fd, 0, 0, os.POSIX_FADV_RANDOM)


class Files:
    def __init__(self) -> None:
        self._locks: dict[Path, BinaryIO] = {}

    def __reduce__(self) -> tuple[type["Files"], tuple[()]]:
        """A worker process gets the files without the locks."""
        return type(self), ()

    def open(self, path: Path) -> File:
        return File(path, os.O_RDONLY)

    def create(self, path: Path) -> File:
        return File(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)

    def reopen(self, path: Path) -> File:
        """To append to it."""
        return File(path, os.O_RDWR | os.O_APPEND)

    def create_synced(self, contents: Mapping[Path, Buffer]) -> None:
        """New small files, each with its bytes durable. After a failure, any of them may exist."""
        from exactmerge.server import _batch  # A site imports this module, and may lack that one.

        _batch.create_synced(tuple((os.fsencode(path), bytes(data)) for path, data in contents.items()))

    def read_whole(self, path: Path) -> bytes:
        return path.read_bytes()

    def write_whole(self, path: Path, data: bytes) -> None:
        """Atomic and durable."""
        durable.write_private(path, data)

    def write_reserved(self, path: Path, data: bytes) -> None:
        """The same, with spaces after it, in room that is kept for it however full the disk gets."""
        durable.write_reserved(path, data)

    def rename(self, path: Path, target: Path) -> None:
        """Durable once the target's folder is synced."""
        os.replace(path, target)

    def link(self, path: Path, target: Path) -> None:
        """A second name for the file, durable once the target's folder is synced."""
        os.link(path, target)

    def remove(self, path: Path) -> None:
        """It need not exist."""
        path.unlink(missing_ok=True)

    def size(self, path: Path) -> int:
        return path.stat().st_size

    def exists(self, path: Path) -> bool:
        return durable.exists(path)

    def names(self, folder: Path) -> list[str]:
        return os.listdir(folder)

    def make_folder(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)

    def remove_folder(self, folder: Path) -> None:
        shutil.rmtree(folder, ignore_errors=True)

    def sync_folder(self, folder: Path) -> None:
        durable.sync(folder)

    def free_bytes(self, folder: Path) -> int:
        return shutil.disk_usage(folder).free

    def total_bytes(self, folder: Path) -> int:
        return shutil.disk_usage(folder).total

    def volume(self, folder: Path) -> str:
        """The same for all folders on one file system of one machine."""
        return f"{BOOT_ID.read_text().strip()}/{folder.stat().st_dev}"

    def try_write(self, folder: Path) -> None:
        """Writes over the lock's one byte, and syncs it."""
        file = File(folder / "lock", os.O_WRONLY)
        file.append([b"\n"])
        file.sync()

    def try_read(self, folder: Path) -> None:
        """Reads that byte back from the disk itself."""
        file = self.open(folder / "lock")
        file.uncache()
        file.read(0, 1)

    def holds_lock(self, folder: Path) -> bool:
        """No longer once the folder has been emptied, or another has been mounted in its place."""
        path, held = folder / "lock", self._locks.get(folder)
        return held is not None and durable.exists(path) and os.path.samestat(path.stat(), os.fstat(held.fileno()))

    def lock(self, folder: Path) -> None:
        """Keep other nodes out until `close`. Call it again if the folder may have been emptied."""
        if self.holds_lock(folder):
            return
        path, held = folder / "lock", self._locks.get(folder)
        self.make_folder(folder)
        file = path.open("wb")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            raise Refused(f"another node is already using {folder}") from None
        if held:
            held.close()
        self._locks[folder] = file

    def close(self) -> None:
        while self._locks:
            self._locks.popitem()[1].close()

"""A node's files in memory. Until they are synced, a power cut may take any of a file's new bytes, and any new name."""

import errno
import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from greenlet import getcurrent

from exactmerge.server.files import File, Files
from tests.simulation.weights import Weigher
from tests.simulation.world import Lane, Machine

WRITE_S_PER_BYTE = 0.8e-9  # of a core, to check a byte and copy it into the page cache
READ_S_PER_BYTE = 0.2e-9


@dataclass(eq=False)
class Inode:
    data: bytearray = field(default_factory=bytearray)
    synced: int = 0
    modelled_bytes: int = 0
    unsynced_bytes: int = 0  # modelled too
    is_cached: bool = True
    error: int = 0  # the errno that reading it gives
    hangs: bool = False  # whoever reads it


def fail_with(number: int) -> None:
    if number:
        raise OSError(number, os.strerror(number))


class OpenFile(File):
    def __init__(self, disk: "Disk", inode: Inode) -> None:
        self._disk, self._inode, self._weigher = disk, inode, Weigher(disk.world.scale)

    def read(self, offset: int, size: int) -> bytes:
        inode = self._inode
        while self._disk.hangs_reads or inode.hangs:
            self._disk.world.sleep(1.0)
        fail_with(self._disk.read_error or inode.error)
        data = bytes(memoryview(inode.data)[offset : offset + size])
        modelled_bytes = len(data) * inode.modelled_bytes / max(1, len(inode.data)) if offset else len(data)
        self._disk.world.compute(READ_S_PER_BYTE * modelled_bytes)
        if not inode.is_cached:
            self._disk.wait(modelled_bytes, 0.0)
        return data

    def size(self) -> int:
        return len(self._inode.data)

    def append(self, buffers: Sequence) -> None:
        inode, data = self._inode, b"".join(buffers)
        self._disk.try_write(Path())
        room = self._disk.free_bytes(Path())
        inode.data += data[:room]
        if len(data) > room:
            raise OSError(errno.ENOSPC, "No space left on device")
        size = self._weigher.size(data)
        inode.modelled_bytes += size
        inode.unsynced_bytes += size
        self._disk.world.compute(WRITE_S_PER_BYTE * size)

    def sync(self) -> None:
        inode, length = self._inode, len(self._inode.data)
        size, inode.unsynced_bytes = inode.unsynced_bytes, 0
        self._disk.wait(size, self._disk.machine.hardware.sync_s)
        inode.synced = max(inode.synced, length)

    def uncache(self) -> None:
        self._inode.is_cached = False

    def expect_seeks(self) -> None:
        """Nothing is read ahead here."""


class Disk(Files):
    def __init__(self, machine: Machine) -> None:
        self.machine, self.world, self.lane = machine, machine.world, Lane()
        self.random = self.world.random_for(f"disk of {machine.name}")
        self.folders: dict[Path, dict[str, Inode]] = {}
        self.is_full = self.is_hung = self.hangs_reads = False
        self.read_error = self.write_error = 0  # an errno
        self._synced_names: dict[Path, dict[str, Inode]] = {}

    def wait(self, size: float, latency_s: float) -> None:
        done_at = self.lane.take(self.world.now, size, self.machine.hardware.disk)
        seconds = done_at - self.world.now + latency_s * (0.5 + self.random.random())
        if getcurrent() is self.world.hub:
            self.world.running.spend(seconds)
        else:
            self.world.sleep(seconds)

    def lose_power(self) -> None:
        for folder, names in self.folders.items():
            synced = self._synced_names.get(folder, {})
            for name in sorted(names.keys() | synced.keys()):
                inode = self.random.choice([names.pop(name, None), synced.get(name)])
                if inode:
                    self._tear(inode)
                    names[name] = inode
        self._settle()

    def copy(self) -> dict[Path, dict[str, bytes]]:
        return {
            path: {name: bytes(inode.data) for name, inode in names.items()} for path, names in self.folders.items()
        }

    def replace(self, copy: dict[Path, dict[str, bytes]]) -> None:
        self.folders = {
            path: {name: Inode(bytearray(data), len(data), len(data)) for name, data in names.items()}
            for path, names in copy.items()
        }
        self._settle()

    def _settle(self) -> None:
        self._synced_names = {folder: dict(names) for folder, names in self.folders.items()}

    def _tear(self, inode: Inode) -> None:
        kept, length = sorted(self.random.randint(inode.synced, len(inode.data)) for _ in range(2))
        inode.data[kept:] = bytes(length - kept)
        inode.synced, inode.is_cached = length, False

    def _folder(self, folder: Path) -> dict[str, Inode]:
        if folder not in self.folders:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", str(folder))
        return self.folders[folder]

    def _inode(self, path: Path) -> Inode:
        if (inode := self._folder(path.parent).get(path.name)) is None:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", str(path))
        return inode

    def open(self, path: Path) -> File:
        return OpenFile(self, self._inode(path))

    def create(self, path: Path) -> File:
        if self.exists(path):
            raise FileExistsError(errno.EEXIST, "File exists", str(path))
        self._folder(path.parent)[path.name] = Inode()
        return self.open(path)

    def reopen(self, path: Path) -> File:
        return self.open(path)

    def create_synced(self, contents) -> None:
        files = []
        for path, data in contents.items():
            files.append(self.create(path))
            files[-1].append([data])
        for file in files:
            file.sync()

    def read_whole(self, path: Path) -> bytes:
        return bytes(self._inode(path).data)

    def write_whole(self, path: Path, data: bytes) -> None:
        self.make_folder(path.parent)
        file = OpenFile(self, inode := Inode())
        file.append([data])
        file.sync()
        self._folder(path.parent)[path.name] = inode
        self.sync_folder(path.parent)

    def write_reserved(self, path: Path, data: bytes) -> None:
        self.make_folder(path.parent)
        inode = Inode(bytearray(data), unsynced_bytes=len(data))
        OpenFile(self, inode).sync()
        self._folder(path.parent)[path.name] = inode
        self.sync_folder(path.parent)

    def rename(self, path: Path, target: Path) -> None:
        self._folder(target.parent)[target.name] = self._inode(path)
        self.remove(path)

    def remove(self, path: Path) -> None:
        self.folders.get(path.parent, {}).pop(path.name, None)

    def size(self, path: Path) -> int:
        fail_with(self._inode(path).error)
        return len(self._inode(path).data)

    def exists(self, path: Path) -> bool:
        return path in self.folders or path.name in self.folders.get(path.parent, ())

    def names(self, folder: Path) -> list[str]:
        return list(self._folder(folder))

    def make_folder(self, folder: Path) -> None:
        self.folders.setdefault(folder, {})

    def remove_folder(self, folder: Path) -> None:
        self.folders.pop(folder, None)

    def sync_folder(self, folder: Path) -> None:
        names = dict(self.folders.get(folder, ()))
        self.wait(0, self.machine.hardware.sync_s)
        # Syncs overlap, and one that began earlier must not undo a later one.
        now, before = self.folders.get(folder, {}), self._synced_names.get(folder, {})
        self._synced_names[folder] = names | {name: inode for name, inode in before.items() if now.get(name) is inode}

    def free_bytes(self, folder: Path) -> int:
        return 0 if self.is_full else self.total_bytes(folder)

    def total_bytes(self, folder: Path) -> int:
        return self.machine.hardware.disk_bytes // self.world.scale

    def volume(self, folder: Path) -> str:
        return self.machine.name

    def try_write(self, folder: Path) -> None:
        while self.is_hung:
            self.world.sleep(1.0)
        fail_with(self.write_error)

    def try_read(self, folder: Path) -> None:
        while self.hangs_reads:
            self.world.sleep(1.0)

    def holds_lock(self, folder: Path) -> bool:
        return folder in self.folders

    def lock(self, folder: Path) -> None:
        self.make_folder(folder)

    def close(self) -> None:
        """Nothing is locked."""

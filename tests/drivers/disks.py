"""Disks that lose power, fill up or rot. Mounting them takes root, and a mount namespace of the run's own."""

import fcntl
import os
import random
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from tests.drivers.programs import run

FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
MEMORY_DISK_BYTES = 16 << 30  # It takes memory only for what is stored.


class Disk:
    """An ext4 file system in an image."""

    def __init__(self, image, mount):
        self.image, self.mount = image, mount
        mount.mkdir(parents=True)
        self.erase()

    def erase(self):
        self.image.unlink(missing_ok=True)
        run("mkfs.ext4", "-q", "-J", "size=16", self.image, "8G")

    def attach(self):
        # Without these options ext4 would save some files that nobody synced.
        run("mount", "-o", "loop,noauto_da_alloc,commit=600,noinit_itable", self.image, self.mount)

    def snapshot(self):
        """Of the blocks, so a rollback to it leaves no trace in any file's inode or times."""
        run("fsfreeze", "--freeze", self.mount)
        try:
            run("cp", "--sparse=always", self.image, self.image.with_suffix(".old"))
        finally:
            run("fsfreeze", "--unfreeze", self.mount)

    def roll_back(self):
        self.image.with_suffix(".old").replace(self.image)

    def cut(self):
        """Drop whatever has not been synced."""
        if not self.mount.is_mount():
            raise RuntimeError(f"{self.mount} is not this disk's mount")
        descriptor = os.open(self.mount, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)

    def detach(self):
        deadline = time.monotonic() + 20
        while subprocess.run(["umount", self.mount], capture_output=True).returncode:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self.mount} stays busy")
            time.sleep(0.05)

    def prove_cut(self):
        self.attach()
        with open(self.mount / "synced", "wb", buffering=0) as file:
            file.write(b"kept")
            os.fsync(file.fileno())
        (self.mount / "unsynced").write_bytes(b"lost")
        self.cut()
        self.detach()
        self.attach()
        found = {path.name: path.read_bytes() for path in self.mount.iterdir() if path.is_file()}
        self.detach()
        if found != {"synced": b"kept"}:
            raise RuntimeError(f"a power cut must leave only the synced file, but left {found}")


def mount_in_memory(folder: Path) -> None:
    run("mount", "-t", "tmpfs", "-o", f"size={MEMORY_DISK_BYTES}", "disk", folder)


def resize(folder: Path, size: int = MEMORY_DISK_BYTES) -> None:
    """Of a disk in memory. Shrinking does nothing if it was written to meanwhile, so the caller repeats it."""
    subprocess.run(["mount", "-o", f"remount,size={max(4096, size)}", folder], capture_output=True)


def flip_bit(path: Path, rng: random.Random) -> None:
    """In place, and without a trace in the file's size."""
    with suppress(FileNotFoundError), path.open("r+b") as file:
        file.seek(position := rng.randrange(file.seek(0, 2)))
        byte = file.read(1)[0]
        file.seek(position)
        file.write(bytes([byte ^ 1 << rng.randrange(8)]))

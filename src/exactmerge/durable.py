"""Making files outlast a power cut, and telling a file that is gone from one that cannot be looked at."""

import os
from contextlib import suppress
from pathlib import Path

LEAST_ROOM_BYTES = 16 << 10


def exists(path: Path) -> bool:
    """Raises if that cannot be told. From Python 3.14, `Path.exists` takes every error for a no."""
    try:
        os.stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def sync(path: Path) -> None:
    """For a file its bytes, and for a folder its names."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(folder: Path) -> None:
    """All that is in it. `rglob` would pass over a folder that cannot be listed."""
    with os.scandir(folder) as entries:
        for entry in entries:
            (sync_tree if entry.is_dir(follow_symlinks=False) else sync)(Path(entry))
    sync(folder)


def write_private(path: Path, content: str | bytes) -> None:
    """Whole or not at all, durable, and readable by the owner alone."""
    path.parent.mkdir(parents=True, exist_ok=True)
    unfinished = path.with_name(f".{path.name}.new")
    with open(unfinished, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content.encode() if isinstance(content, str) else content)
        file.flush()
        os.fsync(file.fileno())
    unfinished.replace(path)
    sync(path.parent)


def write_reserved(path: Path, content: bytes) -> None:
    """The same, and it works on a full disk: the file trades places with a spare, and both have room to grow.

    That room is spaces at the end, which a reader must ignore.
    """
    spare, leaving = path.with_name(f".{path.name}.spare"), path.with_name(f".{path.name}.old")
    path.parent.mkdir(parents=True, exist_ok=True)
    room = max(LEAST_ROOM_BYTES, 2 ** (3 * len(content) // 2).bit_length())
    leaving.unlink(missing_ok=True)
    _overwrite(spare, content, room)
    with suppress(FileNotFoundError):
        os.link(path, leaving)
    spare.replace(path)
    with suppress(FileNotFoundError):
        leaving.replace(spare)
    sync(path.parent)
    _overwrite(spare, b"", room, is_read=False)


def _overwrite(path: Path, content: bytes, room: int, is_read: bool = True) -> None:
    """In place. The file then has `room` bytes, or as many as the disk allows. Unless it `is_read`, only they last.

    Each call of the system may wait milliseconds for the interpreter, and a file object would make twice as many.
    """
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        size = os.fstat(descriptor).st_size
        rest = memoryview(padded := content.ljust(min(size, room)))
        while rest:
            rest = rest[os.write(descriptor, rest) :]
        if size > room:
            os.ftruncate(descriptor, room)
        elif size < room:
            with suppress(OSError):
                os.write(descriptor, b" " * (room - len(padded)))
        if is_read or size < room:
            os.fsync(descriptor)
    finally:
        os.close(descriptor)

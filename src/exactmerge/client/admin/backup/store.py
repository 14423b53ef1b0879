"""Where a backup's bytes are kept."""

import contextlib
import errno
import os
import re
from pathlib import Path
from typing import Protocol

from exactmerge.client import files
from exactmerge.durable import exists
from exactmerge.errors import Damaged, Refused, quote
from exactmerge.formats.pack import Buffer

PUTS = 3  # A prune may take the draft of a running put for a leftover.
MARKER_SUFFIX = ".mark"  # ends the name of an object that is never read, and must take no block of a disk


class Unfetched(Damaged):
    """The fault may be the link's or a busy store's, and the object whole."""


class Store(Protocol):
    """Objects with names such as `blobs/NAME`. A call sees the effect of every call that had returned before it."""

    def put(self, name: str, data: Buffer) -> None:
        """Whole and durable, or not at all. One that is cut may leave an object whose name ends in `files.DRAFT`."""

    def get(self, name: str) -> Buffer | None:
        """None if there is none. Raises Damaged if the medium cannot read it."""

    def list(self, area: str) -> dict[str, int]:
        """The names that are directly in an area such as `blobs/`, and their sizes."""

    def delete(self, name: str) -> bool:
        """Durable, and harmless if there is none. True if an attempt without a clear answer may yet delete it again."""


def place_of(place: str | Path) -> Path | str:
    """A folder, or the URL of a place in a bucket."""
    if match := re.fullmatch(r"(?is)s3://?([^/].*)", str(place)):  # A Path has already made one slash of a URL's two.
        if re.match(r"[^/]*:.*@", match[1]):
            raise Refused("an s3:// URL takes no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        return "s3://" + "/".join(filter(None, match[1].split("/")))
    if re.match(r"[A-Za-z][A-Za-z0-9+.-]+:/", str(place)):
        raise Refused(f"{quote(str(place))} is a URL, and a backup must be a folder or s3://BUCKET/PREFIX")
    folder = Path(place).expanduser().resolve()
    if folder.is_file():
        raise Refused(f"{folder} is a file; give the backup's folder")
    return folder


class Folder:
    def __init__(self, root: Path) -> None:
        self._root = root

    def __str__(self) -> str:
        return str(self._root)

    def put(self, name: str, data: Buffer) -> None:
        path = self._root / name
        for folder in (self._root, path.parent):
            if not exists(folder):
                folder.mkdir(mode=0o700, parents=True, exist_ok=True)
                files.sync(folder.parent)
        for _ in range(PUTS - 1):
            with contextlib.suppress(FileNotFoundError):
                return files.write_whole(path, [data], mode=0o600)
        return files.write_whole(path, [data], mode=0o600)

    def get(self, name: str) -> Buffer | None:
        path = self._root / name
        try:
            return files.read_whole(path)
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno in (errno.EIO, errno.EBADMSG):  # A bad sector, or a checksum of the file system's own.
                raise Damaged(f"{path} cannot be read: {error.strerror}") from error
            raise OSError(error.errno, error.strerror, str(path)) from error

    def list(self, area: str) -> dict[str, int]:
        sizes = {}
        for name in os.listdir(self._root / area) if exists(self._root / area) else ():
            with contextlib.suppress(FileNotFoundError):
                sizes[name] = os.stat(self._root / area / name).st_size
        return sizes

    def delete(self, name: str) -> bool:
        with contextlib.suppress(FileNotFoundError):
            (self._root / name).unlink()
            files.sync((self._root / name).parent)
        return False

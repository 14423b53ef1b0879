"""Tells whether a start's base was ever loaded. Every base has the same path, so no adapter names its version.

A pull dates the last access to each file of weights before its last change, and the kernel moves that date at the first
read. Not every mount does, so an unread base counts against a push only if an earlier one did show a read.
"""

import contextlib
import os
from pathlib import Path

from msgspec import Struct

from exactmerge.client.site.folding import ADAPTER, BASE

UNREAD_NS = 2 * 10**9  # before the last change. No file system's clock is coarser.
BASES_KEPT = 16


def _weights(folder: Path) -> list[Path]:
    return list(folder.glob("*.safetensors"))


def _was_read(folder: Path) -> bool | None:
    """None if its weights are gone."""
    try:
        states = [path.stat() for path in _weights(folder)]
    except OSError:
        return None
    return any(state.st_atime_ns != state.st_mtime_ns - UNREAD_NS for state in states) if states else None


class Reads(Struct, frozen=True):
    """Of one start. Earlier releases noted none."""

    base: str = ""  # the digest of its matrices
    loaded: tuple[str, ...] = ()  # the digests of the earlier bases that were read

    def followed_by(self, start: Path, following: Path, base: str) -> "Reads":
        """Marks the files of the following start, whose base has this digest."""
        if (was_read := _was_read(start / BASE)) is None:  # It was deleted to make room.
            was_read = base == self.base or _was_read(start / ADAPTER)
        is_loaded = self.base and was_read and self.base not in self.loaded
        # A pull that brings the same base again must not hide that the adapter was loaded without it.
        shows_read = base == self.base and _was_read(start / ADAPTER)
        for path in (*_weights(following / BASE), *(() if shows_read else _weights(following / ADAPTER))):
            changed_ns = path.stat().st_mtime_ns
            with contextlib.suppress(OSError):  # Some shares let no one set times. Without the mark it counts as read.
                os.utime(path, ns=(changed_ns - UNREAD_NS, changed_ns))
        return Reads(base, (*self.loaded, self.base)[-BASES_KEPT:] if is_loaded else self.loaded)

    def show_unloaded(self, start: Path) -> bool:
        """Whether a model that was loaded through the workspace's path must have had another base."""
        if not self.base or self.base in self.loaded or _was_read(start / BASE) is not False:
            return False
        return bool(self.loaded) and _was_read(start / ADAPTER) is not False

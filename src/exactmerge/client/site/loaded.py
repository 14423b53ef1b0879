"""Tells which base was loaded last. Every base has the same path, so an adapter seldom names its version.

A pull dates the last access to each file of weights before its last change, and the kernel moves that date at the first
read. Not every mount does, so an unread file counts against a push only if an earlier one did show a read. A
process that pulls and later pushes also knows which files were `opened` between, on any mount.
"""

import contextlib
import os
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.checkpoints.starting import ADAPTER_WEIGHTS
from exactmerge.client.site.folding import ADAPTER, BASE

UNREAD_NS = 2 * 10**9  # before the last change. No file system's clock is coarser.
ADAPTER_FILE = f"{ADAPTER}/{ADAPTER_WEIGHTS}"
Opened = set[str] | None  # as `opens.opened` gives it
Digests = dict[str, str]  # by file of a base, of the matrices that a trainer takes from it


def _mark_unread(path: Path) -> None:
    with contextlib.suppress(OSError):  # Some shares let no one set times. Without the mark it counts as read.
        changed_ns = path.stat().st_mtime_ns
        os.utime(path, ns=(changed_ns - UNREAD_NS, changed_ns))


def _was_read(path: Path) -> bool | None:
    """None if it is gone."""
    try:
        state = path.stat()
    except OSError:
        return None
    return state.st_atime_ns != state.st_mtime_ns - UNREAD_NS


def _was_used(start: Path, name: str, opened: Opened) -> bool | None:
    return name in (opened or ()) or _was_read(start / name)


def _notes_reads(path: Path) -> bool:
    _mark_unread(path)
    with path.open("rb", buffering=0) as file:
        file.read(1)
    return bool(_was_read(path))


class Reads(Struct, frozen=True):
    """Of one start. Each file stands alone, since a pull can come between two of them."""

    held: Digests = {}
    last_read: Digests = {}  # of the earlier bases
    last_used: Digests = {}  # read or opened. It holds only while one process goes on pulling.
    unnoted: bool = False  # whether the last push followed no read, as from a read-only mount

    def followed_by(self, start: Path, following: Path, held: Digests, opened: Opened) -> "Reads":
        """Marks the files of the following start, whose base has these digests."""
        adapter_was_read, is_same = _was_used(start, ADAPTER_FILE, opened), held == self.held
        # A file that was deleted to make room took its note with it. It counts as read where it would have shown that.
        presumed = not self.unnoted and (is_same or adapter_was_read is not False)
        read = {}
        for name in held:
            if name in self.held:
                was_read = _was_read(start / BASE / name)
                if was_read or (was_read is None and presumed and _notes_reads(following / BASE / name)):
                    read[name] = self.held[name]
            _mark_unread(following / BASE / name)
        # A pull that brings the same base again must not hide that the adapter was loaded without it.
        if not (is_same and adapter_was_read):
            _mark_unread(following / ADAPTER_FILE)
        used = {name: digest for name, digest in self.held.items() if f"{BASE}/{name}" in (opened or ())}
        earlier = self.last_read if opened is None else self.last_used
        return replace(self, held=held, last_read=self.last_read | read, last_used=earlier | read | used)

    def judged_files(self, start: Path) -> list[str]:
        return [name for name in (ADAPTER_FILE, *(f"{BASE}/{name}" for name in self.held)) if (start / name).exists()]

    def at_push(self, start: Path) -> "Reads":
        shown = {_was_read(start / BASE / name) for name in self.held} - {None}
        return replace(self, unnoted=not any(shown)) if shown else self

    def show_unloaded(self, start: Path, opened: Opened) -> bool:
        """Whether a model that was loaded from this workspace must hold a part of another base."""
        last = self.last_read if opened is None else self.last_used
        changed = [name for name, digest in self.held.items() if last.get(name, digest) != digest]
        is_unread = any(_was_used(start, f"{BASE}/{name}", opened) is False for name in changed)
        return is_unread and _was_used(start, ADAPTER_FILE, opened) is not False

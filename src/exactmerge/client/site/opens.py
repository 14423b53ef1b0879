"""Which files of a start were opened since this process pulled it. Unlike access times, that shows through any mount.

Each file has an inotify watch that ends at its first event. The events are never read, since a forked child would take
them away: the kernel lists the watches that are left.
"""

import ctypes
import functools
import os
import re
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

IN_OPEN, IN_CREATE, IN_ONESHOT = 0x20, 0x100, 0x80000000
WATCH = re.compile(r"^inotify wd:([0-9a-f]+) ", re.MULTILINE)
STARTS = ".."


class _Watched(NamedTuple):
    start: str
    watches: dict[str, int]
    opened_before: frozenset[str]


_watched: dict[Path, _Watched] = {}  # by folder of starts, for the last one


@functools.cache
def _inotify() -> int:
    """One for all workspaces, since a user may have few. Negative if none is to be had."""
    return int(ctypes.CDLL(None).inotify_init1(os.O_CLOEXEC)) if sys.platform == "linux" else -1


def watch(start: Path, names: Iterable[str], opened_before: Iterable[str] = ()) -> None:
    if _inotify() >= 0:
        start, add = start.resolve(), ctypes.CDLL(None).inotify_add_watch
        events = {STARTS: IN_CREATE} | dict.fromkeys(names, IN_OPEN)
        watches = {
            name: add(_inotify(), bytes(start / name), ctypes.c_uint32(event | IN_ONESHOT))
            for name, event in events.items()
        }
        _watched[start.parent] = _Watched(start.name, watches, frozenset(opened_before))


def opened(start: Path) -> set[str] | None:
    """None if that is unknown. So it is once another pull has begun, since a pull opens the base that it replaces."""
    start = start.resolve()
    name, watches, before = _watched.get(start.parent) or _Watched("", {}, frozenset())
    if name != start.name or min(watches.values()) < 0:
        return None
    try:
        left = {int(number, 16) for number in WATCH.findall(Path(f"/proc/self/fdinfo/{_inotify()}").read_text())}
    except OSError:
        return None
    # Deleting a file ends its watch too.
    ended = {name for name, number in watches.items() if number not in left and (start / name).exists()}
    return None if STARTS in ended else ended | before

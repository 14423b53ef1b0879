"""Which bodies that arrive in pieces make way when a disk is short of room.

A body frees its room only once it is whole, and its pieces lie on any nodes. So all nodes put bodies in one order, that
of their names, so that the first can be finished. One that would not fit even alone goes last, while that is so.
See journal/disk-room.md.
"""

from collections.abc import Hashable, Mapping
from typing import NamedTuple, TypeVar

K = TypeVar("K", bound=Hashable)

FIRST = ""  # the name of a write that goes before every body
LAST = "~"  # before a name, puts it after every other
LEFT_S = 120.0  # without a new piece, after which a body has no place in the order


class Waiting(NamedTuple):
    name: str
    size: int  # on this node
    idle_s: float
    is_upload: bool  # The admin's are stored under other names, and so could be dropped for their own sake.
    is_being_stored: bool  # so that it is about to go anyway


class Oversized:
    """Each owner's last body that lacked room even with no other there, and its need. That outlasts its pieces."""

    def __init__(self) -> None:
        self._by_owner: dict[str, tuple[str, int]] = {}

    def note(self, owner: str, name: str, needed_bytes: int) -> None:
        last, most_bytes = self._by_owner.get(owner, (name, 0))
        self._by_owner[owner] = name, max(needed_bytes, most_bytes if last == name else 0)

    def names(self, room_bytes: int) -> set[str]:
        """Of those that still do not fit, if a disk without any body has so much room."""
        return {name for name, needed_bytes in self._by_owner.values() if needed_bytes > room_bytes}


def to_drop(bodies: Mapping[K, Waiting], name: str, lack: int) -> list[K]:
    """For a write of this name, which lacks so many bytes. None, unless that lets it through and waiting would not."""

    def may_go(body: Waiting) -> bool:
        is_behind = body.idle_s > LEFT_S or (body.is_upload and body.name > name)
        return is_behind and body.name != name and not body.is_being_stored

    dropped = []
    lack -= sum(body.size for body in bodies.values() if body.is_being_stored and body.name != name)
    for key in sorted(bodies, key=lambda key: (bodies[key].idle_s > LEFT_S, bodies[key].name), reverse=True):
        if lack > 0 and may_go(bodies[key]):
            dropped.append(key)
            lack -= bodies[key].size
    return dropped if lack <= 0 else []

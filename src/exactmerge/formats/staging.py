"""A body that is too large for a proxy goes in pieces, to any nodes. A request then names it in place of sending it."""

import re
from collections.abc import Iterable
from typing import NamedTuple, Self

from exactmerge.errors import Refused

STAGED_HEADER = "Exactmerge-Staged"

Range = tuple[int, int]  # the first byte, and the one after the last


def check_name(name: str) -> str:
    if not re.fullmatch("[0-9a-f]{16,64}", name):
        raise Refused("a staged body's name is 16 to 64 hex digits")
    return name


class Staged(NamedTuple):
    name: str
    start: int
    end: int

    def __str__(self) -> str:
        return f"{self.name} {self.start} {self.end}"

    @classmethod
    def parse(cls, text: str) -> Self:
        found = re.fullmatch("(.*) ([0-9]{1,15}) ([0-9]{1,15})", text)
        if found is None or int(found[2]) > int(found[3]):
            raise Refused(f"{STAGED_HEADER} must be a staged body's name, and the start and end of the bytes to use")
        return cls(check_name(found[1]), int(found[2]), int(found[3]))


def joined(ranges: Iterable[Range]) -> list[Range]:
    """The same bytes in order, in as few ranges as can be."""
    found: list[Range] = []
    for start, end in sorted(ranges):
        if found and start <= found[-1][1]:
            found[-1] = (found[-1][0], max(end, found[-1][1]))
        elif start < end:
            found.append((start, end))
    return found


def gaps(ranges: Iterable[Range], start: int, end: int) -> list[Range]:
    """What the ranges leave out between `start` and `end`."""
    edges = [start, *(min(max(edge, start), end) for held in joined(ranges) for edge in held), end]
    return joined(zip(edges[::2], edges[1::2], strict=True))

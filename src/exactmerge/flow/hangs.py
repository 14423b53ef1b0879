"""Which of a node's files hang, by the reads that are under way. See journal/bugs/file-that-hangs.md."""

from collections.abc import Hashable, Iterable
from dataclasses import dataclass

from exactmerge.flow.constants import HANG_LOOK_S, HUNG_S, MOST_HUNG_READS, SLOWEST_BYTES_PER_S


@dataclass(eq=False)
class Read:
    """One call of the system, which nothing can end."""

    path: Hashable  # None once another file has taken that name
    size: int
    looks: int = 0  # that found it under way. They are counted since time also passes while the node is paused.

    @property
    def is_hung(self) -> bool:
        return self.looks * HANG_LOOK_S > HUNG_S + self.size / SLOWEST_BYTES_PER_S


class Hangs:
    """A file hangs until the read that showed it returns, or the file is replaced."""

    def __init__(self) -> None:
        self._hung: list[Read] = []

    def look(self, under_way: Iterable[Read]) -> list[Read]:
        """Returns the reads that hang since this look."""
        before, reads = set(self._hung), list(under_way)
        for read in reads:
            read.looks += 1
        self._hung = [read for read in reads if read.is_hung]
        return [read for read in self._hung if read not in before]

    def __contains__(self, path: object) -> bool:
        return any(read.path == path for read in self._hung)

    @property
    def are_too_many(self) -> bool:
        """To risk another thread on any file."""
        return len(self._hung) >= MOST_HUNG_READS

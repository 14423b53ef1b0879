"""Which of a node's files hang, by the reads that are under way. See journal/bugs/file-that-hangs.md."""

from collections.abc import Hashable, Iterable
from dataclasses import dataclass

from exactmerge.flow.constants import HANG_LOOK_S, HUNG_S, MOST_HUNG_READS, SLOWEST_BYTES_PER_S


@dataclass(eq=False)
class Read:
    """One call of the system, which nothing can end."""

    path: Hashable
    size: int
    is_replaced: bool = False  # Another file has taken its name.
    looks: int = 0  # that found it under way. They are counted since time also passes while the node is paused.
    excused_looks: int = 0  # those before the disk last showed itself slow
    shared_bytes: int = 0  # the most that a sound disk may have to read before this one ends

    @property
    def is_hung(self) -> bool:
        return (self.looks - self.excused_looks) * HANG_LOOK_S > HUNG_S + self.shared_bytes / SLOWEST_BYTES_PER_S


class Hangs:
    """A file hangs until the read that showed it returns, or the file is replaced.

    A disk that is only slow is shared by its reads, and they go on ending.
    """

    def __init__(self) -> None:
        self._hung: list[Read] = []
        self._slow: set[Read] = set()  # under way at the last two looks

    def look(self, under_way: Iterable[Read]) -> list[Read]:
        """Returns the reads that hang since this look."""
        reads = list(under_way)
        waiting = [read for read in reads if not read.is_hung]
        shared_bytes = len(waiting) * max((read.size for read in waiting), default=0)
        has_slow_read_ended = not self._slow.issubset(reads)
        for read in waiting:
            read.looks += 1
            read.shared_bytes = max(read.shared_bytes, shared_bytes)
            if has_slow_read_ended:
                read.excused_looks = read.looks
        self._hung = [read for read in reads if read.is_hung]
        self._slow = {read for read in reads if read.looks > 1}
        return [read for read in waiting if read.is_hung]

    def __contains__(self, path: object) -> bool:
        return any(read.path == path and not read.is_replaced for read in self._hung)

    @property
    def are_too_many(self) -> bool:
        """To risk another thread on any file."""
        return len(self._hung) >= MOST_HUNG_READS

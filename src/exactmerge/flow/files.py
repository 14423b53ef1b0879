"""How a node divides its open files, so that sites cannot take those that a merge needs.

It keeps some for its disk, and for its own calls to peers and the ledger. The rest are for connections that it accepts.
"""

from dataclasses import dataclass

from exactmerge.errors import Refused

LEAST_FILES = 256  # Its loop, its threads and its workers hold dozens before any work comes.
CONNECTION_BYTES = 128 << 10  # of the node's memory for each file, since a connection has buffers
ENOUGH_OWN = 4096  # for all its lanes to peers, and hundreds of uploads at once


def check_enough(open_files: int) -> None:
    if open_files < LEAST_FILES:
        raise Refused(
            f"a node needs at least {LEAST_FILES} open files, and may have {open_files}; "
            "raise the hard limit, as with `ulimit -n` or systemd's LimitNOFILE"
        )


@dataclass(frozen=True)
class FilePlan:
    total: int

    @classmethod
    def of(cls, open_files: int, memory_bytes: int) -> "FilePlan":
        return cls(min(open_files, memory_bytes // CONNECTION_BYTES))

    @property
    def own(self) -> int:
        """Half of a small number, and a quarter of a large one. A site that finds no place to wait hears news late."""
        return min(self.total // 2, max(ENOUGH_OWN, self.total // 4))

    @property
    def connections(self) -> int:
        """Further ones stay in the kernel's backlog, which takes no file."""
        return self.total - self.own

    @property
    def sites(self) -> int:
        """Sites' requests under way. Past so many connections none is kept idle, so peers and the admin get in."""
        return self.connections - self.own // 4

    @property
    def waits(self) -> int:
        """Those of sites' requests that wait for a version. The others are left for the uploads that will make it."""
        return self.connections - self.own // 2

    @property
    def uploads(self) -> int:
        """Being taken in. Each has a file and calls two peers, whose own uploads bring as much here."""
        return self.own // 8

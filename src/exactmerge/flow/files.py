"""How a node divides its open files, so that sites cannot take those that a merge needs.

Half are for the connections that it accepts. The rest are for its disk, and for its own calls to peers and the ledger.
"""

from dataclasses import dataclass

CONNECTION_BYTES = 128 << 10  # of the node's memory for each file, since a connection has buffers


@dataclass(frozen=True)
class FilePlan:
    total: int

    @classmethod
    def of(cls, open_files: int, memory_bytes: int) -> "FilePlan":
        return cls(min(open_files, memory_bytes // CONNECTION_BYTES))

    @property
    def connections(self) -> int:
        """Further ones stay in the kernel's backlog, which takes no file."""
        return self.total // 2

    @property
    def sites(self) -> int:
        """Sites' requests under way. Past so many connections none is kept idle, so peers and the admin get in."""
        return self.total * 3 // 8

    @property
    def waits(self) -> int:
        """Those of sites' requests that wait for a version. The others are left for the uploads that will make it."""
        return self.total // 4

    @property
    def uploads(self) -> int:
        """Being taken in. Each has a file and calls two peers, whose own uploads bring as much here."""
        return self.total // 16

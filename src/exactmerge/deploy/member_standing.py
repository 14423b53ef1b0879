"""What a member's supervisor tells the others."""

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.deploy.member_log import Log


class Parting(Struct, frozen=True):
    """Where a recovered ledger left one that it descends from. The defaults are for when that is not known."""

    position: tuple[int, int] = (0, 0)  # It has that ledger's log up to here.
    adds: bool = True  # whether it began with facts that the other may never have committed


class Standing(Struct, frozen=True):
    cluster: str
    supervisor: str  # drawn by each process, to tell two machines that claim one seat apart
    log: Log
    running: bool = False
    vouched: bool = False  # whether it has kept all that it wrote since the start rules last let it start
    recovered: bool = False  # whether it is vouched for ever since an operator made its data the ledger
    founding: str = ""  # the token with which it has begun to found a ledger
    damaged: bool = False  # whether its etcd is stopped, and has been found unable to run from its data
    partings: dict[int, Parting] = {}  # by the id of each ledger that its own was recovered from
    stands_back: bool = False  # whether it has left its place among those that start to another, since it last ran
    seats: int = 0  # how many members its settings list
    edition: int = 0  # of its settings
    outdated: bool = False  # whether every member may have been replaced since its log was last let start
    replacements: int | None = None  # how many its settings knew of then, if its data says so

    def is_superseded_by(self, other: "Standing") -> bool:
        """Whether it has come with data that is known to be older than the other's.

        That it is outdated proves nothing by itself, since the member that has the ledger can be outdated too.
        """
        if self.replacements is None or other.replacements is None:
            return False
        return self.outdated and self.replacements < other.replacements

    def emptied(self) -> "Standing":
        return replace(self, log=Log(), running=False, vouched=False)

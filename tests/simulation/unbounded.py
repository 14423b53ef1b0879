"""Each function switches off one of the mechanisms against a retry storm. Together they give the policy of 0.4.0."""

from exactmerge.errors import Unavailable
from exactmerge.flow.peering import Roster
from exactmerge.server.asyncio_tools import all_of
from exactmerge.server.node import membership
from exactmerge.server.store import peers, reading, slices, transfers

NO_LIMIT = 10**9


def keeping() -> None:
    """A wave of slices is all or nothing, and its first failure cancels its other requests."""

    async def read_all(self) -> None:
        self.found.clear()
        lost = [blob for blob in self._sizes if not self._holders(blob, ())]
        await all_of(
            self._read([blob for blob in self._sizes if blob not in lost], ()), *map(self._read_alone, lost[:1])
        )

    slices._Reading.read_the_rest = read_all
    slices._each_to_its_end = lambda reads: all_of(*(read() for read in reads))


def waiting() -> None:
    """Work that lacks a holder keeps trying, also with the nodes that are down."""
    reading.Reader.no_holder = lambda *_: Unavailable("no holder")
    Roster.is_gone = lambda *_: False


def ending() -> None:
    """A read that is no longer wanted is cancelled, with its connection."""
    transfers.BRIEF_BYTES = -1


def slots() -> None:
    peers.READS = peers.READS_EACH = peers.QUESTIONS = peers.QUESTIONS_EACH = peers.RETRY_BURST = NO_LIMIT


def lease() -> None:
    """Only the node's own loop renews it."""
    membership.OVERDUE_S = NO_LIMIT


MECHANISMS = {switch.__name__: switch for switch in (keeping, waiting, ending, slots, lease)}

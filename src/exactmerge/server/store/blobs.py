"""The parts of a node's blob store, put together."""

from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.health import Health
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.peers import Peers
from exactmerge.server.store.reading import Reader
from exactmerge.server.store.witness.confirming import Confirmer
from exactmerge.server.store.witness.ledger_checkpoint import Memory
from exactmerge.server.store.witness.rollback_detection import Hearing
from exactmerge.server.store.writing import Writer


class Store:
    def __init__(self, node: str, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self.node, self.mirror, self.disk, self.peers, self.meters = node, mirror, disk, peers, meters
        self.holdings = Holdings(node, mirror, disk)
        self.memory = Memory(mirror, disk, self.holdings)
        self.hearing = Hearing(node, mirror, self.memory, peers)
        self.confirmer = Confirmer(node, mirror, self.memory, peers)
        self.health = Health(node, mirror, disk, peers, meters)
        self.reader = Reader(self.holdings, mirror, disk, peers, meters)
        self.writer = Writer(self.holdings, self.health, mirror, disk, peers, meters)

    def has_room_for_copies(self) -> bool:
        """To make or to send one that no site waits for. See journal/stand-in.md."""
        return self.health.has_room() and not self.disk.is_behind

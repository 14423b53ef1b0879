"""The parts of a node's blob store, put together."""

from exactmerge.server.store.disk import Disk
from exactmerge.server.store.health import Health
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.peers import Peers
from exactmerge.server.store.reading import Reader
from exactmerge.server.store.writing import Writer


class Store:
    def __init__(self, node: str, mirror: Mirror, disk: Disk, peers: Peers, meters: Meters) -> None:
        self.node, self.mirror, self.disk, self.peers, self.meters = node, mirror, disk, peers, meters
        self.holdings = Holdings(node, mirror, disk)
        self.health = Health(node, mirror, meters)
        self.reader = Reader(self.holdings, mirror, disk, peers, meters)
        self.writer = Writer(self.holdings, mirror, disk, peers, meters)
        # Until their callers name the part.
        self.read, self.read_with_header = self.reader.read, self.reader.read_with_header
        self.begin, self.put, self.take_in = self.writer.begin, self.writer.put, self.writer.take_in
        self.copy_out, self.check_quorum = self.writer.copy_out, self.writer.check_quorum
        self.check, self.is_aside, self.is_busy = self.holdings.check, self.health.is_aside, self.health.is_busy

    @property
    def incarnation(self) -> int:
        return self.holdings.incarnation

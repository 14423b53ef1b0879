"""How this node is doing."""

from exactmerge import limits
from exactmerge.server import host
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.mirror import Mirror

BUSY_BYTES_PER_S = 16 * limits.MIB  # of work for sites, which background work yields to


class Health:
    def __init__(self, node: str, mirror: Mirror, meters: Meters) -> None:
        self._node, self._mirror, self._meters = node, mirror, meters
        self.slow_until = 0.0

    def is_aside(self) -> bool:
        """By its own verdict too: a slow link may carry no word to or from the ledger until it is relieved."""
        view = self._mirror.view
        knows_it = host.now() < self.slow_until and len(view.fit - {self._node}) >= view.quorum
        return knows_it or view.is_aside(self._node)

    def is_busy(self) -> bool:
        return self._meters.for_sites.pace().total > BUSY_BYTES_PER_S

"""Finds the starts that the cluster has of a cut upload. They lie at its earlier gateways, and at its homes."""

from collections.abc import Collection

from exactmerge.flow.constants import SLOW_S
from exactmerge.formats.resumption import Sent
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.view import View
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import STEP_BYTES
from exactmerge.server.store.writing import homes

IN_TRANSIT_BYTES = 2 * STEP_BYTES  # A site has sent about so much more than any disk has: a step at each of two nodes.


def likely_holders(view: View, blob: BlobId, sent: Sent | None) -> set[str]:
    """All nodes, unless the site has named each of its gateways. Behind a load balancer it cannot."""
    named = {member.url: node for node, member in view.members.items()}
    if sent is None or not all(url in named for url in sent.urls):
        return set(view.members)
    return {*homes(view, blob), *(named[url] for url in sent.urls)}


async def find(store: Store, blob: BlobId, sent: Sent | None, offset: int = 0) -> dict[str, int]:
    """How much of the upload each node has. Sending it again is quicker than fetching it from a slow node.

    The site has often just left one before the ledger knows, so a start that reaches the `offset` ends the wait.
    The unlikely nodes are asked only if the likely ones lack that, or more than can have been in transit.
    """
    view, own = store.mirror.view, store.disk.longest_start(blob)[0]
    grace_s = 0.0 if offset else SLOW_S  # for a longer start
    others = {node for node in view.live - {store.node} if not view.is_degraded(node)}

    async def ask(nodes: set[str], enough: int) -> dict[str, int]:
        def is_found(sizes: Collection[int]) -> bool:
            return max(own, *sizes, 0) >= enough

        return await store.peers.ask_all("GET", f"starts/{blob}/size", int, nodes, is_found, grace_s)

    found = await ask(likely := others & likely_holders(view, blob, sent), offset or 1)
    if (longest := max(own, *found.values(), 0)) < (offset or (sent.size - IN_TRANSIT_BYTES if sent else 0)):
        found |= await ask(others - likely, offset or longest + 1)
    return {**found, store.node: store.disk.longest_start(blob)[0]}

"""Finds the starts that the cluster has of a cut upload. They lie at its earlier gateways, and at its homes."""

import asyncio
from collections.abc import Collection

from exactmerge.flow.constants import LOOK_S, RETURN_S, SLOW_S
from exactmerge.formats.resumption import Sent
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import STEP_BYTES
from exactmerge.server.store.writing import homes

IN_TRANSIT_BYTES = 2 * STEP_BYTES  # A site has sent about so much more than any disk has: a step at each of two nodes.
SEARCH_SHARE, LONGEST_SEARCH_S = 0.25, 15.0  # The site waits for the answer in silence.


def likely_holders(view: View, blob: BlobId, sent: Sent | None) -> set[str]:
    """All nodes, unless the site has named each of its gateways. Behind a load balancer it cannot."""
    named = {member.url: node for node, member in view.members.items()}
    if sent is None or not all(url in named for url in sent.urls):
        return set(view.members)
    return {*homes(view, blob), *(named[url] for url in sent.urls)}


def worth_s(sent: Sent | None, longest: int, waited_s: float) -> float:
    """For which to wait for a longer start: a share of the time that its site would need to send those bytes again."""
    again_s = waited_s * (sent.size - IN_TRANSIT_BYTES - longest) / sent.size if sent and sent.size else 0.0
    return min(LONGEST_SEARCH_S, SEARCH_SHARE * again_s) if again_s > RETURN_S else 0.0


async def find(store: Store, blob: BlobId, sent: Sent | None, offset: int = 0, waited_s: float = 0.0) -> dict[str, int]:
    """How much of the upload each node has. Sending it again is mostly quicker than fetching it from a slow node.

    The site has often just left one before the ledger knows, so a start that reaches the `offset` ends the wait.
    The unlikely nodes are asked only if the likely ones lack that, or more than can have been in transit.
    A start that took a slow link long to send is worth more: slow nodes are asked for it too, and silent ones again.
    """
    view, own, began_at = store.mirror.view, store.disk.longest_start(blob)[0], host.now()
    grace_s = 0.0 if offset else SLOW_S  # for a longer start
    others = {node for node in view.live - {store.node} if not view.is_degraded(node)}
    found: dict[str, int] = {}

    async def ask(nodes: Collection[str], enough: int) -> int:
        """Returns the longest start so far."""

        def is_found(sizes: Collection[int]) -> bool:
            return max(own, *sizes, 0) >= enough

        found.update(await store.peers.ask_all("GET", f"starts/{blob}/size", int, nodes, is_found, grace_s))
        return max(own, *found.values(), 0)

    likely, wanted = likely_holders(view, blob, sent), offset or (sent.size - IN_TRANSIT_BYTES if sent else 0)
    if (longest := await ask(others & likely, offset or 1)) < wanted:
        longest = await ask(others - likely, offset or longest + 1)
    if longest < offset:  # The site was offered it, so perhaps it is such a start.
        longest = await ask(view.live - {store.node, *found}, offset)
    while host.now() < began_at + worth_s(sent, longest, waited_s):
        if not (unheard := (store.mirror.view.live & likely) - {store.node, *found}):
            break
        longest = await ask(unheard, wanted)
        await asyncio.sleep(LOOK_S)
    return {**found, store.node: store.disk.longest_start(blob)[0]}

"""Which old copies a node with room takes over, so that full nodes can make the copies that only they may make.

A node that could make any of those copies itself takes none over. So none moves back while the same ones are lacking.
See journal/disk-room.md.
"""

from collections import Counter
from itertools import chain

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.rounds.cluster import placement, retention
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import BlobId, Copies
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import View


def _awaited_bytes(view: View, node: str) -> Counter[str]:
    """By full node, the copies that wait for its room. There are none for a node that may make one of them."""
    awaited = Counter[str]()
    for blob, copies in view.blobs.items():
        if len(copies.holders) >= view.copies or not placement.is_short(view, blob):
            continue
        takers = [*chain.from_iterable(placement.takers(view, placement.lasting_holders(view, copies)))]
        if node in takers:
            return Counter()
        if takers and all(view.presence[taker].tight or view.presence[taker].full for taker in takers):
            awaited[min(takers, key=awaited.__getitem__)] += copies.size
    return awaited


def _may_move(view: View, blob: BlobId, copies: Copies, giver: str, node: str) -> bool:
    """Whether this node's copy is as good as the giver's."""
    lasting = placement.lasting_holders(view, copies)
    if giver not in lasting or node in copies.holders or not retention.is_settled(view, blob):
        return False
    return placement.is_spread(view, {*lasting, node} - {giver})


def moves(view: View, node: str) -> dict[BlobId, str]:
    """The blobs to fetch, each with the holder whose place this node then takes. The newest last longest."""
    is_crowded = any(view.presence[other].tight or view.presence[other].full for other in view.live)
    if not (is_crowded and placement.is_serving(view, node)):
        return {}
    awaited, found = _awaited_bytes(view, node), {}
    for blob in sorted(view.blobs, key=lambda blob: -blob.round):
        if not (givers := [giver for giver, size in awaited.most_common() if size > 0]):
            break
        if giver := next((each for each in givers if _may_move(view, blob, view.blobs[blob], each, node)), None):
            found[blob] = giver
            awaited[giver] -= view.blobs[blob].size
    return found


def take_over(view: View, blob: BlobId, giver: str, node: str, incarnation: int) -> Transaction | None:
    """Once the node has its copy. The giver deletes its own only after it has had the others read."""
    copies = view.blobs.get(blob)
    if copies is None or view.incarnation(node) != incarnation or not _may_move(view, blob, copies, giver, node):
        return None
    key, holders = blob.key(copies.kind), tuple(node if each == giver else each for each in copies.holders)
    guards = view.unchanged(key_of.node(node)), view.unchanged(key)
    return Transaction(guards, (Put(key, encode(replace(copies, holders=holders))),))

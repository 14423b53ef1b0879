"""Which node does what. Every node works out the same answer from its view; a disagreement only costs time."""

import hashlib
import zlib
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from functools import lru_cache
from itertools import accumulate, chain

from exactmerge.flow.constants import ZONE_TRIES
from exactmerge.rounds.state.facts import BlobId, Copies
from exactmerge.rounds.state.view import Model, View


@lru_cache(maxsize=16384)
def rendezvous_order(subject: str, nodes: frozenset[str]) -> tuple[str, ...]:
    """The nodes in an order that is particular to the subject, and that a missing node does not disturb."""
    return tuple(sorted(nodes, key=lambda node: hashlib.blake2s(f"{subject} {node}".encode()).digest()))


def rank_of(view: View, subject: str, node: str) -> int:
    """For a job that any node may do: how many others should get their chance first."""
    return rendezvous_order(subject, view.live | {node}).index(node)


def _zones(view: View, nodes: Iterable[str]) -> set[str]:
    return {view.members[node].zone for node in nodes if node in view.members}


def is_serving(view: View, node: str) -> bool:
    """Whether it may take copies, and those that it has count."""
    return node in view.live and node not in view.draining and not view.presence[node].failed


def serving(view: View) -> list[str]:
    return sorted(node for node in view.live if is_serving(view, node))


def lack_of_quorum(view: View, present: Collection[str]) -> str | None:
    """Why these nodes, of those that are `serving`, are no storage quorum."""
    if len(present) >= view.quorum:
        return None
    return f"no storage quorum: fewer than {view.quorum} nodes are up, with a working disk and not draining"


def _lacks_room(view: View, node: str, copies: int) -> bool:
    """For one more copy of a blob that has so many."""
    return view.presence[node].full or (view.presence[node].tight and copies >= view.quorum)


def takers(
    view: View,
    holders: Collection[str],
    is_moving: bool = False,
    tried: Collection[str] = (),
    avoided: Collection[str] = (),
    lost: Collection[str] = (),
) -> list[list[str]]:
    """The nodes that may take a blob's next copy, in groups of equals, the best first.

    Copies share a zone only if the zones are fewer than the copies, if nothing else gives a quorum, or if one
    `is_moving` off a node that is being drained. A zone whose nodes are all `lost` does not count.
    A node that has no room comes last, whatever its zone.
    """
    used = _zones(view, holders)
    has_few_zones = len(_zones(view, view.members.keys() - view.draining - {*lost})) < view.copies
    may_share = len(holders) < (view.copies if has_few_zones or is_moving else view.quorum)
    failures = Counter(view.members[node].zone for node in tried if node in view.members)
    groups = defaultdict(list)
    for node in serving(view):
        zone = view.members[node].zone
        if node not in holders and node not in tried and (may_share or zone not in used):
            is_unlikely = (_lacks_room(view, node, len(holders)), failures[zone] >= ZONE_TRIES)
            groups[*is_unlikely, zone in used, node in avoided, node not in view.fit].append(node)
    return [groups[rank] for rank in sorted(groups)]


def partner(view: View, node: str, number: int) -> str:
    """Who holds the second copy of a result. All nodes count their `number` from the same point in each round.

    All nodes send theirs in the same second, before any load could show. So each picks the one that is equally far
    along a ring, and every node takes in as much as it sends. A zone is one stretch of it, which the step clears.
    """
    zones = {other: view.members[other].zone for other in view.fit if other in view.members}
    if node not in zones:
        return node
    ring, sizes = sorted(zones, key=lambda other: (zones[other], other)), Counter(zones.values())
    widest = max(sizes.values()) if len(sizes) > 1 else 1
    step = widest + number % max(1, len(ring) - 2 * widest + 1)
    return ring[(ring.index(node) + step) % len(ring)]


def is_spread(view: View, holders: Collection[str]) -> bool:
    """Whether these are enough copies, in as many zones as can be had just now."""
    zones = len(_zones(view, holders))
    return len(holders) >= view.copies and (zones >= view.copies or zones >= len(_zones(view, view.fit)))


def unreached_by(view: View, node: str) -> set[str]:
    """The serving nodes whose copies a draining node cannot have read."""
    is_draining = node in view.draining and node in view.live
    return {other for other in view.presence[node].unreached if is_serving(view, other)} if is_draining else set()


def _passed_over(view: View, copies: Copies) -> set[str]:
    """A drain goes by copies that it can have read. Others are made in place of the rest, if nodes are left."""
    if view.draining.isdisjoint(copies.holders):
        return set()
    unreached = {other for node in copies.holders for other in unreached_by(view, node)}
    return unreached if unreached and len(serving(view)) - len(unreached) >= view.copies else set()


def lasting_holders(view: View, copies: Copies) -> list[str]:
    passed_over = _passed_over(view, copies)
    return [node for node in copies.holders if is_serving(view, node) and node not in passed_over]


def unreachable_inputs(view: View, model: Model) -> list[BlobId]:
    """What the round's merge reads and no live node holds: uploads, and the first, last and restored versions."""
    if model.unreachable is None or model.unreachable[0] != view.losses:
        model.unreachable = view.losses, _unreachable_inputs(view, model)
    return [blob for blob in model.unreachable[1] if not view.live_holders(blob)]


def _unreachable_inputs(view: View, model: Model) -> list[BlobId]:
    versions = (0, model.version, model.round.restores)
    uploads = (model.blob(receipt.upload) for receipt in model.counted)
    own = view.blobs_of(model).items()
    earlier = (blob for blob, copies in own if copies.kind == "version" and blob.round in versions)
    folds = {model.blob(each.blob, model.version) for each in model.folds.values()}  # They are made again, or given up.
    return [blob for blob in (*uploads, *earlier) if not view.live_holders(blob) and blob not in folds]


def is_merging(view: View, model: Model) -> bool:
    """Whether a publish is near, or will be once nodes return. It is not if the round waits for a lost input."""
    if model.round.open or model.held:
        return False
    return all(blob in view.blobs and view.blobs[blob].holders for blob in unreachable_inputs(view, model))


def _next_takers(view: View, copies: Copies, lost: Collection[str]) -> list[list[str]]:
    is_moving = not view.draining.isdisjoint(copies.holders)
    return takers(view, lasting_holders(view, copies), is_moving, tried=_passed_over(view, copies), lost=lost)


def next_holders(view: View, blob: BlobId, in_batch: bool = False, lost: Collection[str] = ()) -> list[str]:
    """Who should make the blob's next copy, best first. Among equals, each blob begins elsewhere, by their weights.

    Those that go `in_batch` begin at the same node, if they have the same round and holders.
    """
    subject = f"{blob.round} {view.blobs[blob].holders}" if in_batch else blob.hash
    ranked, point = [], zlib.crc32(subject.encode()) / 2**32
    for equals in _next_takers(view, view.blobs[blob], lost):
        edges = list(accumulate(view.weights.get(node, 1.0) for node in equals))
        start = bisect(edges, point * edges[-1])
        ranked += equals[start:] + equals[:start]
    return ranked


def is_short(view: View, blob: BlobId, lost: Collection[str] = ()) -> bool:
    """Whether the blob lacks its quorum, or a copy that some live node may make."""
    holders = lasting_holders(view, copies := view.blobs[blob])
    return len(holders) < view.quorum or (not is_spread(view, holders) and bool(_next_takers(view, copies, lost)))


def can_be_copied(view: View, copies: Copies, lost: Collection[str] = ()) -> bool:
    """Whether there is a live copy, and a node that may take another and has room."""
    best = next(chain.from_iterable(_next_takers(view, copies, lost)), None)
    has_room = best is not None and not _lacks_room(view, best, len(lasting_holders(view, copies)))
    return has_room and not view.live.isdisjoint(copies.holders)


def is_surplus(view: View, copies: Copies, node: str) -> bool:
    """Whether the ledger lists enough copies without this node's, and it is this node's turn to let go."""
    if len(copies.holders) <= view.copies and node in copies.holders and node not in view.draining:
        return False  # as nearly every copy is, so it is told first
    lasting = lasting_holders(view, copies)
    if node in view.draining:
        return len(lasting) >= view.copies
    if node not in copies.holders:
        return is_spread(view, lasting)
    if len(lasting) <= view.copies:
        return False
    zones = [view.members[holder].zone for holder in lasting]
    sharing = [holder for holder, zone in zip(lasting, zones, strict=True) if zones.count(zone) > 1]
    return node == (sharing or lasting)[-1]


def is_spare(view: View, copies: Copies, node: str) -> bool:
    """Whether a quorum of copies stays without this node's, in as many zones as it would have with it."""
    staying = set(lasting_holders(view, copies)) - {node}
    zones = min(view.quorum, len(_zones(view, {*staying, node})))
    return len(staying) >= view.quorum and len(_zones(view, staying)) >= zones


def misses_a_blob(view: View) -> bool:
    """Whether some blob has no holder. An upload that the admin has given up is not missed."""
    unheld = {blob for blob, copies in view.blobs.items() if view.members.keys().isdisjoint(copies.holders)}
    unheld = {blob for blob in unheld if not view.blobs[blob].set_aside}
    for model in view.models.values() if unheld else ():
        unheld -= {
            model.blob(item.upload, item.round) for site, item in model.entries.items() if model.is_set_aside(site)
        }
    return bool(unheld)


def is_drained(view: View, node: str) -> bool:
    """The node gives up a copy only once the others are read, and no new blob names it.

    A copy that could not be read is not listed, and may yet be read. So a blob with no holder may still lie on it.
    """
    holds = (node in copies.holders for copies in view.blobs.values())
    return node in view.draining and not any(holds) and not misses_a_blob(view)

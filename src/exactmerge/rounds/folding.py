"""The two writes that make a fold: one records a shard's, and one ends it. journal/fold.md has the reasons.

A version may be published with shards that are deferred. Its uploads and its parent then fix its exact weights, and
any node can make those. The next round records nothing until the fold has ended, so only the newest version has one
under way. An admin may have a rollback go on without it, and its publish then deletes that version.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from exactmerge.errors import Unavailable
from exactmerge.formats.documents import encode
from exactmerge.rounds import rules
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import BlobId, Fold, Placed, Recorded
from exactmerge.rounds.state.ledger import Delete, NotWritten, Put, Transaction, Write
from exactmerge.rounds.state.view import Model, View


def under_way(model: Model) -> str | None:
    """The manifest of the version that is being folded."""
    return model.versions[model.version].manifest if model.is_folding else None


def summers(model: Model) -> dict[int, str]:
    """By deferred shard of the newest version, the node that made its result, and so may still have its sums."""
    return {shard: node for node, shards in model.kept(model.version).unfolded.items() for shard in shards}


def has_fold(view: View, model: Model, shard: int) -> bool:
    """Like a result, it is made again if no live node holds it."""
    return shard in model.folds and bool(view.live_holders(model.blob(model.folds[shard].blob, model.version)))


def missing(view: View, model: Model) -> dict[int, str]:
    """Those of `summers` that have no fold."""
    return {shard: node for shard, node in summers(model).items() if not has_fold(view, model, shard)}


def left(view: View, model: Model) -> int:
    """For `status`. It is at least one until the fold has ended."""
    return max(1, len(missing(view, model))) if model.is_folding else 0


def pieces(view: View, model: Model, number: int) -> list[BlobId]:
    """A version's blobs, with those of its fold so far."""
    return [blob for blob, copies in view.blobs_of(model).items() if (blob.round, copies.kind) == (number, "version")]


def inputs(view: View, model: Model) -> list[BlobId]:
    """The uploads and the pieces of the parent that the fold under way reads."""
    if not model.is_folding:
        return []
    aside = {model.blob(entry.upload, entry.round) for site, entry in model.entries.items() if model.is_set_aside(site)}
    uploads = (
        blob
        for blob, copies in view.blobs_of(model).items()
        if (blob.round, copies.kind) == (model.version, "upload") and not (copies.set_aside or blob in aside)
    )
    return [*uploads, *pieces(view, model, model.version - 1)]


def unreachable_inputs(view: View, model: Model) -> list[BlobId]:
    """Those that no live node holds."""
    if not model.is_folding:
        return []
    if model.unreachable_for_fold is None or model.unreachable_for_fold[0] != view.losses:
        model.unreachable_for_fold = view.losses, [blob for blob in inputs(view, model) if not view.live_holders(blob)]
    return [blob for blob in model.unreachable_for_fold[1] if not view.live_holders(blob)]


def unreachable_reads(view: View, model: Model) -> list[BlobId]:
    """Besides its inputs, a fold reads version 0 and its own version, which no rollback can do without either."""
    if not model.is_folding:
        return []
    own = (blob for blob in placement.unreachable_inputs(view, model) if blob.round in (0, model.version))
    return list(dict.fromkeys((*unreachable_inputs(view, model), *own)))


def is_lost(view: View, model: Model) -> bool:
    """Whether the fold under way reads a blob that no node holds, not even one that is down."""
    return any(view.members.keys().isdisjoint(view.blobs[blob].holders) for blob in unreachable_inputs(view, model))


def _is_for(model: Model, manifest: str, placed: Placed) -> bool:
    return under_way(model) == manifest and placed.blob == model.blob(placed.blob.hash, model.version)


def record(view: View, name: str, shard: int, recorded: Recorded, placed: Placed) -> Transaction | None:
    """The first writer wins."""
    model = view.model(name)
    if not _is_for(model, recorded.inputs, placed) or has_fold(view, model, shard):
        return None
    guards, copies = rules.register(view, placed, "version")
    key = key_of.fold(name, shard)
    guards += (view.unchanged(key), view.unchanged(key_of.version(name, model.version)))
    writes: tuple[Write, ...] = (Put(key, encode(recorded)), copies)
    lost, others = model.folds.get(shard), (other.blob for at, other in model.folds.items() if at != shard)
    if lost and lost.blob != recorded.blob and lost.blob not in others:  # It would pass for a part of the version.
        lost_key = model.blob(lost.blob, model.version).key("version")
        guards, writes = (*guards, view.unchanged(lost_key)), (*writes, Delete(lost_key))
    return Transaction(guards, writes)


def complete(view: View, model: Model) -> dict[int, Recorded] | None:
    """The folds of all deferred shards, once each is there and durable."""
    if not model.is_folding or len(model.folds) < model.deferred_shards:
        return None
    is_durable = all(rules.is_durable(view, model.blob(one.blob, model.version)) for one in model.folds.values())
    return dict(model.folds) if is_durable else None


def end(
    view: View, name: str, manifest: str, folds: Mapping[int, Recorded], fold: Fold, placed: Placed
) -> Transaction | None:
    """Gives the version its exact manifest, which was made of these `folds`. Its uploads and parent may then expire."""
    model = view.model(name)
    if not _is_for(model, manifest, placed):
        return None
    if complete(view, model) != folds:
        raise Unavailable("a shard's fold changed while the exact manifest was being stored")
    guards, copies = rules.register(view, placed, "version")
    key, each = key_of.version(name, model.version), key_of.fold(name, "")
    ended = Put(key, encode(replace(model.versions[model.version], unfolded={}, fold=fold)))
    relied_on = (view.unchanged(key), NotWritten(each, view.revision))
    return Transaction((*relied_on, *guards), (ended, Delete(each, prefix=True), copies))

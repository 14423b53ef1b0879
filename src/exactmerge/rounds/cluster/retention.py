"""What may be deleted, and who holds what. Only the ledger decides, never a file's age."""

from collections import Counter
from collections.abc import Container, Iterable
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import LOG_ID, BlobId, blob_prefix
from exactmerge.rounds.state.ledger import Delete, Guard, Is, NotWritten, Put, Transaction, Write
from exactmerge.rounds.state.lineage import SAVED, STRETCHES, Position
from exactmerge.rounds.state.view import Model, View

OUTCOMES = 10_000  # of admins' requests, that the ledger keeps
SETTLED = 2  # rounds for which more scores are waited for, after a version's first or after a request
CLOSING = "close-"  # marks the outcome of a request to close a round
AT_ONCE = 30  # rounds or blobs in one transaction, to stay within etcd's limit
KEYS_AT_ONCE = 2000  # from which a deletion takes no more. Each key costs etcd about 30 µs for each node that watches.


def rounds_with_uploads(view: View, model: Model) -> set[int]:
    return {blob.round for blob, copies in view.blobs_of(model).items() if copies.kind == "upload"}


def uploads_expired(model: Model, number: int) -> bool:
    """Those that a fold needs stay, whatever the policy."""
    return number <= model.version - max(model.policy.keep_uploads, model.is_folding)


def _needed_versions(model: Model, has_folded: bool = False) -> set[int | None]:
    """Version 0 holds the weights that every later one is built on, and a fold goes on from its version's parent."""
    return {0, model.version - (model.is_folding and not has_folded), model.round.restores, *model.pins}


def kept_only_for_the_fold(model: Model) -> list[int]:
    """The parent of the version that is being folded, if it expires as soon as that fold ends."""
    expiring = _expired_versions(model, lag=0, has_folded=True) if model.is_folding else []
    return [number for number in expiring if number == model.version - 1]


def _expired_versions(model: Model, lag: int, has_folded: bool = False) -> list[int]:
    needed, newest = _needed_versions(model, has_folded), model.version
    if model.policy.best:  # A version that has not been ranked may be the best.
        needed |= {model.ranking.best, model.ranking.spared, *model.ranking.unbeaten}
        needed |= model.ranking.first_scored.keys() - model.ranking.beaten
        needed |= {ask.version for ask in model.asked.requests.values() if newest < ask.newest + SETTLED}
        newest = model.ranking.newest * (model.ranking.by == model.policy.best)
    return [v for v in model.versions if v + lag <= newest - model.versions_kept and v not in needed]


def dispensable_versions(model: Model) -> list[int]:
    """Those that are kept only by `keep_versions`, or in case they become the best."""
    return sorted(model.versions.keys() - {model.version, model.best, *_needed_versions(model)})


def forget_version(model: Model, number: int) -> list[Delete]:
    moved = [Delete(model.version_blob(number).key("records"))] if model.versions[number].moved_to else []
    blobs = Delete(blob_prefix(model.round.model_id, number, "version"), prefix=True)
    return [*moved, Delete(key_of.version(model.name, number)), blobs]


def forget_unfolded(model: Model) -> list[Delete]:
    """The newest version, whose fold a rollback gives up. Its uploads go too, as no erasure would find them."""
    name, number = model.name, model.version
    prefixes = key_of.fold(name, ""), blob_prefix(model.id, number, "upload")
    own = Delete(key_of.pin(name, number)), *(Delete(prefix, prefix=True) for prefix in prefixes)
    return [*forget_version(model, number), *own]


def with_expired(view: View) -> list[str]:
    """The models that may have something to collect, in one pass over the blobs."""
    by_id = {model.round.model_id: model for model in view.models.values()}
    rounds = {blob[:2] for blob, copies in view.blobs.items() if copies.kind == "upload"}
    ids = {model_id for model_id, number in rounds if uploads_expired(by_id[model_id], number)}
    return [model.name for model_id, model in by_id.items() if model_id in ids or _expired_versions(model, lag=0)]


class Due(NamedTuple):
    versions: list[int]
    uploads: list[int]  # their rounds


def due(view: View, name: str) -> Due:
    """What may expire now. While the newest version is getting a copy, all of it stays a round longer.

    It cannot wait for that copy: a node may find that it can make it only once something has been deleted.
    """
    model = view.models.get(name)
    if model is None or model.version < 0:  # A restore has yet to write all of its facts.
        return Due([], [])

    def expired(lag: int) -> Due:
        return Due(
            _expired_versions(model, lag),
            [number for number in rounds_with_uploads(view, model) if uploads_expired(model, number + lag)],
        )

    if not any(expired(lag=0)):
        return Due([], [])
    newest = {
        blob: len(placement.lasting_holders(view, copies))
        for blob, copies in view.blobs_of(model).items()
        if (blob.round, copies.kind) == (model.version, "version")
    }
    short = (view.blobs[blob] for blob in newest if placement.is_short(view, blob))
    if any(holders < view.quorum for holders in newest.values()):
        return Due([], [])
    return expired(lag=any(placement.can_be_copied(view, copies) for copies in short))


def collect(view: View, name: str, filed: Container[int] | None = None) -> Transaction | None:
    """Forgets the uploads and versions that are due. `filed` limits it to versions whose receipts are in their book."""
    versions, uploads = due(view, name)
    versions = [number for number in versions if filed is None or number in filed]
    if not (versions or uploads):
        return None
    model = view.model(name)
    model_id = model.round.model_id
    guards: list[Guard] = [
        view.unchanged(key_of.model(name)),
        view.unchanged(key_of.policy(name)),
        view.unchanged(key_of.ranking(name)),
        view.unchanged(key_of.asked(name)),
    ]
    writes: list[Write] = [Delete(blob_prefix(model_id, number, "upload"), prefix=True) for number in uploads[:AT_ONCE]]
    for version in versions[:AT_ONCE]:
        guards += [Is(key_of.pin(name, version), 0), view.unchanged(key_of.version(name, version))]
        writes += forget_version(model, version)
    return Transaction(tuple(guards), tuple(writes))


def trim_outcomes(view: View) -> Transaction | None:
    if len(view.outcomes) <= OUTCOMES:
        return None
    oldest = sorted((key_of.outcome(name) for name in view.outcomes), key=view.revision_of)[:-OUTCOMES]
    return Transaction((), tuple(map(Delete, oldest[:AT_ONCE])))


def _surplus_stretches(view: View) -> list[str]:
    return list(islice(view.stretches, max(0, len(view.stretches) - STRETCHES)))


def note_saved(view: View, node: str, position: Position) -> Transaction | None:
    """Once old stretches are kept for its sake, a node says how far the witness on its disk has come."""
    surplus = _surplus_stretches(view)
    if (
        node in view.members
        and surplus
        and view.saved.get(node, 0) <= view.revision_of(surplus[-1]) < position.revision
    ):
        return Transaction((view.unchanged(key_of.node(node)),), (Put(f"{SAVED}/{node}", encode(position.revision)),))
    return None


def trim_lineage(view: View) -> Transaction | None:
    """A stretch stays while any node's witness may name it, however long that node is away."""
    passed = min((view.saved.get(node, 0) for node in view.members), default=0)
    oldest = [key for key in _surplus_stretches(view)[:AT_ONCE] if view.revision_of(key) < passed]
    guards: tuple[Guard, ...] = (NotWritten("node/", view.revision), *map(view.unchanged, oldest))
    return Transaction(guards, tuple(map(Delete, oldest))) if oldest else None


def forget_closes(view: View) -> Transaction | None:
    """Every round may be closed by command. Once it is published, a repeat is answered without the outcome.

    A close that named a round still to come keeps its refusal, or a late twin of it could close that round.
    """

    def is_spent(name: str) -> bool:
        model = view.models.get(name.partition("/")[0])
        newest = view.revision_of(key_of.version(model.name, model.version)) if model else 0
        return view.revision_of(key_of.outcome(name)) < newest and view.outcomes[name].code != "not_found"

    spent = [key_of.outcome(name) for name in view.outcomes if f"/{CLOSING}" in name and is_spent(name)]
    return Transaction((), tuple(map(Delete, spent[:AT_ONCE]))) if spent else None


def forget_trainings(view: View) -> Transaction | None:
    """The guards of past rounds' trainings, a large round's by their first digits. No publish waits for so many."""
    keys = [key.rpartition("/") for key in view.raw if key.startswith("training/")]
    sizes = Counter(start for start, _, _ in keys if "/" in start)
    pieces = Counter((start, id[:1] * (sizes[start] > KEYS_AT_ONCE)) for start, _, id in keys if start in sizes)
    guards, writes, count = dict[str, Guard](), list[Write](), 0
    for (start, digit), size in sorted(pieces.items()):
        _, name, number = start.split("/")
        if name in view.models and int(number) != view.models[name].round.number:
            guards[name] = view.unchanged(key_of.model(name))  # A restore could bring that round back.
            writes.append(Delete(f"{start}/{digit}", prefix=True))
            count += size
        if count >= KEYS_AT_ONCE or len(writes) == AT_ONCE:
            break
    return Transaction(tuple(guards.values()), tuple(writes)) if writes else None


def is_settled(view: View, blob: BlobId) -> bool:
    """Whether the blob's round and fold are over, so that no new write can name it. An unknown model may yet begin."""
    if blob.model_id == LOG_ID:
        return blob.round < view.log_round
    own = (model for model in view.models.values() if model.round.model_id == blob.model_id)
    return any(
        blob.round <= model.version - model.is_folding
        or (blob.round == model.round.number and blob.hash in model.round.erased)
        for model in own
    )


def is_under_way(view: View, blob: BlobId) -> bool:
    """Whether the blob is of the round that its model is in or is folding, once the model has a version."""
    own = (model for model in view.models.values() if model.round.model_id == blob.model_id)
    return blob.round > 0 and any(0 <= model.round.number - blob.round <= model.is_folding for model in own)


def is_ahead(view: View, blob: BlobId) -> bool:
    """Whether the blob is of a round that its model has yet to begin. A restore leaves those of a later state."""
    return any(model.id == blob.model_id and blob.round > model.round.number for model in view.models.values())


def is_orphan(view: View, blob: BlobId) -> bool:
    """Whether the blob belongs to no model: to a creation that was started over, or that is about to begin."""
    return blob.model_id != LOG_ID and all(model.round.model_id != blob.model_id for model in view.models.values())


def has_left(view: View, node: str) -> bool:
    """Whether the node's disk keeps a history that a recovery has left. No drain moves that."""
    return key_of.left(node) in view.raw


def note_left(view: View, node: str, has_any: bool) -> Transaction | None:
    if has_left(view, node) == has_any:
        return None
    key = key_of.left(node)
    return Transaction((view.unchanged(key),), (Put(key, b"1") if has_any else Delete(key),))


def deleted_for_good(view: View) -> set[str]:
    """Ids of models. A deletion that only came with a recovery's choice is not, since that may yet be undone."""
    since = (each for each in view.gone if view.revision_of(key_of.deleted(each)) > view.revision_of("founding"))
    return {*since, *view.gone.intersection(view.founding.deleted_for_good)}


def set_holding(view: View, blobs: Iterable[BlobId], node: str, incarnation: int, holds: bool) -> Transaction | None:
    """A node says that it has, or no longer has, these blobs."""
    guards: list[Guard] = [Is(key_of.node(node), incarnation)]
    writes: list[Write] = []
    for blob in blobs:
        copies = view.blobs.get(blob)
        if copies is None or (node in copies.holders) == holds:
            continue
        others = tuple(holder for holder in copies.holders if holder != node)
        guards.append(view.unchanged(blob.key(copies.kind)))
        writes.append(Put(blob.key(copies.kind), encode(replace(copies, holders=(*others, node) if holds else others))))
    return Transaction(tuple(guards), tuple(writes)) if writes else None

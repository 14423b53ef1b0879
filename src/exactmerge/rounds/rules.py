"""The four writes that make a round: accept, close, record and publish.

Each rule looks at a view and returns the transaction to try, or None if its effect is already there. The
transaction is guarded by every fact that the rule relied on, so a stale view can only make it fail.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Manifest, Receipt
from exactmerge.formats.upload import Cover
from exactmerge.rounds.facts import BlobKind, Copies, Entry, Placed, Recorded, Round, Version, blob_prefix
from exactmerge.rounds.ledger import Delete, Guard, Is, NotWritten, Put, Transaction, Write
from exactmerge.rounds.view import Model, View

RECENT_ADAPTERS = 8


@dataclass(frozen=True)
class Offer:
    """An upload, as far as the ledger cares."""

    model: str
    name: str
    cover: Cover
    factors: str  # a digest of the adapter alone
    token_hash: str
    max_update: float  # that its factors were checked against


def register(view: View, placed: Placed, kind: BlobKind) -> tuple[tuple[Guard, ...], Put]:
    """The guards and the write that name a blob's holders. A holder that has restarted may have lost its disk."""
    if len(placed.holders) < view.quorum:
        raise Unavailable(f"only {len(placed.holders)} of the {view.quorum} copies needed were made", "no_quorum")
    for node, incarnation in placed.holders.items():
        if node not in view.members or view.incarnation(node) > incarnation:
            raise Unavailable(f"node {node} restarted after it took its copy")
    key = placed.blob.key(kind)
    known = view.blobs.get(placed.blob)
    holders = tuple(dict.fromkeys((*placed.holders, *(known.holders if known else ()))))
    guards = (view.unchanged(key), *(Is(f"node/{node}", revision) for node, revision in placed.holders.items()))
    return guards, Put(key, encode(Copies(kind, placed.size, holders)))


def wanted_again(view: View, model: Model, site: str) -> bool:
    """Whether the round under way has accepted this site's upload and can reach no copy of it."""
    entry = model.entries.get(site)
    if entry is None or entry.round != model.round.number or site in model.round.dropped:
        return False
    return not view.live_holders(model.blob(entry.upload))


def earlier_receipt(model: Model, site: str, number: int, name: str) -> Receipt | None:
    """The receipt if this very upload is the site's latest, or None if the round can take it. Otherwise refuses."""
    receipt = model.receipt(site)
    if receipt and receipt.round == number:
        if receipt.upload != name:
            raise Refused(
                f"round {number} already has a different upload from site {quote(site)}; "
                f"wait for version {number}, pull it and train from there",
                "duplicate",
            )
        return receipt
    if receipt and receipt.round > number:
        raise Unavailable(f"the site has moved on from round {number} meanwhile")  # Its receipts can tell.
    if number > model.round.number:
        raise Refused(f"the upload starts from version {number - 1}, which model {model.name} lacks", "wrong_start")
    if number < model.round.number or not model.round.open:
        raise Refused(
            f"round {number} is closed, so this upload does not count; pull version {max(number, model.version)} "
            "or later and train from there",
            "round_closed",
        )
    return None


def check_offer(model: Model, offer: Offer) -> None:
    """Everything about an upload to the open round that its cover can show."""
    cover = offer.cover
    enrolment = model.sites[cover.site]
    if enrolment.token_hash != offer.token_hash:
        raise Refused("the token was revoked or replaced; ask the admin for a new one", "unauthorized")
    if cover.manifest != model.versions[model.version].manifest:
        raise Refused(
            f"the upload did not start from this cluster's version {cover.version}; pull again", "wrong_start"
        )
    cap = enrolment.max_examples or model.policy.max_examples
    if cap and cover.examples > cap:
        raise Refused(f"the upload claims {cover.examples} examples and this site may claim {cap} (max_examples)")
    entry = model.entries.get(cover.site)
    if entry and not cover.stamped and offer.factors in entry.recent:
        raise Refused(
            "this adapter was already accepted in an earlier round and would count twice; "
            "train a new one from the version that you pulled",
            "wrong_start",
        )


def accept(view: View, offer: Offer, placed: Placed, now: float) -> Transaction | None:
    model, site = view.model(offer.model), offer.cover.site
    if earlier_receipt(model, site, placed.blob.round, offer.name):
        if not wanted_again(view, model, site):
            return None
        guards, copies = register(view, placed, "upload")
        return Transaction((view.unchanged(f"model/{model.name}"), *guards), (copies,))
    check_offer(model, offer)
    if model.policy.max_update != offer.max_update:
        raise Unavailable("the model's max_update changed during the upload")
    guards, copies = register(view, placed, "upload")
    previous = model.entries.get(site)
    recent = (offer.factors, *(previous.recent if previous else ()))[:RECENT_ADAPTERS]
    entry = Entry(model.round.number, offer.name, offer.cover.examples, now, recent)
    entry_key = f"entry/{model.name}/{site}"
    relied_on = (f"model/{model.name}", f"policy/{model.name}", f"site/{model.name}/{site}", entry_key)
    return Transaction((*map(view.unchanged, relied_on), *guards), (Put(entry_key, encode(entry)), copies))


def is_due(policy: Policy, accepted: int, open_for_s: float) -> bool:
    by_count = policy.close_at is not None and accepted >= policy.close_at
    by_time = policy.round_every_s is not None and open_for_s >= policy.round_every_s
    return accepted >= policy.min_sites and (by_count or by_time)


def close(view: View, name: str, number: int, now: float) -> Transaction | None:
    """Uploads accepted after this view and before the write also count: the set is whatever precedes it."""
    model = view.model(name)
    if not 1 <= number <= model.round.number:
        raise Refused(f"model {name} has no round {number}; it is in round {model.round.number}", "not_found")
    if number < model.round.number or not model.round.open:
        return None
    if len(model.accepted) < model.policy.min_sites:
        raise Refused(
            f"round {number} has {len(model.accepted)} uploads and needs at least {model.policy.min_sites} "
            "(min_sites); wait for more sites, or lower the minimum",
            "too_few_sites",
        )
    closed = replace(model.round, open=False, closed_at=now)
    guards = (view.unchanged(f"model/{name}"), view.unchanged(f"policy/{name}"))
    return Transaction(guards, (Put(f"model/{name}", encode(closed)),))


def has_result(view: View, model: Model, number: int) -> bool:
    """A result that no live node holds counts as missing, so that it is computed again."""
    recorded = model.results.get(number)
    return recorded is not None and bool(view.live_holders(model.blob(recorded.blob)))


def record(view: View, name: str, number: int, recorded: Recorded, placed: Placed) -> Transaction | None:
    """The first writer wins, so a paused or duplicate merger is harmless."""
    model = view.model(name, unfinished=True)
    if placed.blob != model.blob(recorded.blob) or has_result(view, model, number):
        return None
    if model.round.open or recorded.inputs != model.inputs:
        raise Refused("the result was not made from exactly the uploads of the closed round", "conflict")
    guards, copies = register(view, placed, "version")
    key = f"result/{name}/{number}"
    relied_on = (view.unchanged(f"model/{name}"), view.unchanged(key))
    writes: tuple[Write, ...] = (Put(key, encode(recorded)), copies)
    # A lost result that stayed listed would pass for a part of the version, which no backup could read.
    still_used = {recorded.blob, *(other.blob for at, other in model.results.items() if at != number)}
    if (lost := model.results.get(number)) and lost.blob not in still_used:
        lost_key = model.blob(lost.blob).key("version")
        guards, writes = (*guards, view.unchanged(lost_key)), (*writes, Delete(lost_key))
    return Transaction((*relied_on, *guards), writes)


def complete_results(view: View, model: Model, count: int) -> list[Recorded] | None:
    """All the round's results in order, once each is there and durable."""
    if model.round.open or len(model.results) < count:
        return None
    results = [model.results[number] for number in range(count)]
    for number, recorded in enumerate(results):
        if not has_result(view, model, number) or len(view.blobs[model.blob(recorded.blob)].holders) < view.quorum:
            return None
    return results


def publish(
    view: View, results: Sequence[Recorded], manifest: Manifest, digest: str, placed: Placed, now: float
) -> Transaction | None:
    """Moves the one pointer, and opens the next round."""
    model = view.model(manifest.model, unfinished=True)
    name, current = model.name, model.round
    if placed.blob != model.blob(placed.blob.hash):
        return None
    if complete_results(view, model, len(results)) != list(results) or any(r.inputs != model.inputs for r in results):
        raise Unavailable("the round's results changed while its manifest was being stored")
    guards, copies = register(view, placed, "version")
    version = Version(
        manifest=digest,
        blob=placed.blob.hash,
        sites=manifest.sites,
        closed_at=current.closed_at,
        published_at=now,
        error=max(result.error for result in manifest.matrices),
        download_bytes=sum(result.head.size + result.patch.size for result in manifest.matrices),
        restores=manifest.restores,
    )
    following = Round(current.model_id, current.layout, current.version_bytes, current.number + 1, True, now)
    relied_on = (
        view.unchanged(f"model/{name}"),
        NotWritten(f"result/{name}/", view.revision),
        NotWritten(blob_prefix(current.model_id, current.number, "version"), view.revision),
    )
    writes: tuple[Write, ...] = (
        Put(f"model/{name}", encode(following)),
        Put(f"version/{name}/{current.number}", encode(version)),
        Delete(f"result/{name}/", prefix=True),
        copies,
    )
    return Transaction((*relied_on, *guards), writes)

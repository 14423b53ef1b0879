"""The four writes that make a round: accept, close, record and publish.

Each rule looks at a view and returns the transaction to try, or None if its effect is already there. The
transaction is guarded by every fact that the rule relied on, so a stale view can only make it fail.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Against, Manifest, Receipt
from exactmerge.formats.own_code import UNSEEN, check_allowed_by_policy
from exactmerge.formats.review import EPSILON, METRICS_HEADER, Measures, Metrics, asked_epsilon
from exactmerge.formats.upload import Cover, adapter_name, lack_of_proof
from exactmerge.formats.withdrawal import check_not_withdrawn
from exactmerge.rounds import charges, participation, refusals, repeats, sampling, settings
from exactmerge.rounds.cluster import disk_room, placement, retention
from exactmerge.rounds.review import exposure, obstacles, outliers, precedents, report, returning
from exactmerge.rounds.scores import filing
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import (
    BlobId,
    BlobKind,
    Copies,
    Entry,
    Placed,
    Recorded,
    Round,
    Version,
    blob_prefix,
    tag,
)
from exactmerge.rounds.state.ledger import Delete, Guard, Is, NotWritten, Put, Transaction, Write
from exactmerge.rounds.state.view import Model, View

FEW_UPLOADS = 100


@dataclass(frozen=True)
class Offer:
    """An upload, as far as the ledger cares."""

    model: str
    name: str
    cover: Cover
    factors: str  # a digest of the adapter alone
    token_hash: str
    max_update: float  # that its factors were checked against
    again: int = 0  # the number of the last refusal that its sender knew of
    measures: Measures = Measures()  # noqa: RUF009 - it is frozen
    why_unverified: str = ""  # of a form, whose proof the node has judged
    had_receipt: bool = False  # by its sender's word: it was accepted, and a restore or a recovery has lost that

    @property
    def named(self) -> refusals.Named:
        cover = self.cover
        names = (adapter_name(each, cover.examples) for each in (self.factors, cover.values))
        return refusals.Named(cover.version + 1, self.name, *names)


def register(view: View, placed: Placed, kind: BlobKind) -> tuple[tuple[Guard, ...], Put]:
    """The guards and the write that name a blob's holders.

    A holder that has restarted may have lost its disk. One that is draining may be gone in a moment, and is left out.
    """
    staying = {node: incarnation for node, incarnation in placed.holders.items() if node not in view.draining}
    if len(staying) < view.quorum:
        raise Unavailable(f"only {len(staying)} of the {view.quorum} copies needed were made", "no_quorum")
    for node, incarnation in staying.items():
        if node not in view.members or view.incarnation(node) > incarnation:
            raise Unavailable(f"node {node} restarted after it took its copy")
    key = placed.blob.key(kind)
    known = view.blobs.get(placed.blob)
    holders = tuple(dict.fromkeys((*staying, *(known.holders if known else ()))))
    same_nodes = (Is(key_of.node(node), incarnation) for node, incarnation in staying.items())
    guards: tuple[Guard, ...] = (view.unchanged(key), NotWritten("drain/", view.revision), *same_nodes)
    if view.quorum == 1:  # A node that joins, or whose drain is called off, would make it two.
        guards += (NotWritten("node/", view.revision), *(view.unchanged(key_of.drain(node)) for node in view.draining))
    return guards, Put(key, encode(Copies(kind, placed.size, holders)))


def wanted_again(view: View, model: Model, site: str) -> bool:
    """Whether the round under way has accepted this site's upload and can reach no copy of it."""
    entry = model.entries.get(site)
    if entry is None or entry.round != model.round.number or model.is_set_aside(site):
        return False
    return not view.live_holders(model.blob(entry.upload))


def set_aside(site: str, number: int) -> Refused:
    return Refused(
        f"an admin, or its own withdrawal, has set aside the upload of site {quote(site)} in round {number}, so the "
        f"site does not count in that round; pull version {number} or later and train from there",
        "set_aside",
    )


def earlier_receipt(model: Model, site: str, number: int, name: str) -> Receipt | None:
    """The receipt if this very upload is the site's latest, or None if the round can take it. Otherwise refuses."""
    receipt = model.receipt(site)
    if receipt and receipt.round == number and (receipt.upload == name or not model.took_back(site)):
        if model.is_set_aside(site):
            raise set_aside(site, number)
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
    if model.has_ended:
        raise Refused(
            f"the programme has ended at version {model.version}, so this upload does not count", "round_closed"
        )
    return None


def check_offer(model: Model, offer: Offer) -> None:
    """Everything about an upload to the open round that its cover can show."""
    cover = offer.cover
    if offer.name in model.round.erased:
        raise set_aside(cover.site, model.round.number)
    enrolment = model.sites.get(cover.site)
    if enrolment and enrolment.moved_to:
        raise Refused(f"model {enrolment.moved_to} has taken this site over; pull from it and train again", "moved")
    if enrolment is None or enrolment.token_hash != offer.token_hash:
        raise Refused("the token was revoked or replaced; ask the admin for a new one", "unauthorized")
    if enrolment.paused:
        raise Refused(
            "an admin has paused this site, so its uploads do not count; `pull --wait` waits it out", "paused"
        )
    if cover.manifest != model.versions[model.version].manifest:
        raise Refused(
            f"the upload did not start from this cluster's version {cover.version}; pull again", "wrong_start"
        )
    check_not_withdrawn(cover, enrolment.heeded, enrolment.withdrawn)
    if cover.rounding_error > model.policy.upload_tolerance:
        raise Refused(
            f"the update was rounded by {cover.rounding_error:.3g} of its norm, and the model's upload_tolerance is "
            f"{model.policy.upload_tolerance:g}; push it again",
            "tolerance",
        )
    if not offer.had_receipt:
        check_private(model, cover.site, offer.measures.metrics)
    check_allowed_by_policy(model.name, cover.own_code, model.policy.own_code)
    obstacles.check_claim(model, cover.site, cover.examples)
    repeats.check_new(model, cover, offer.factors)
    _check_own_training(model, cover)
    refusals.check_not_refused(model, cover.site, offer.named, offer.again, offer.measures.form)


def check_private(model: Model, site: str, metrics: Metrics) -> None:
    if (asked := asked_epsilon(settings.of(model, site))) is not None and EPSILON not in metrics:
        raise Refused(
            f"the admin's settings ask for an epsilon of {quote(asked)}, and a push adds no noise. If this adapter was "
            f"trained privately, send what was spent as the metric {EPSILON}, in the header {METRICS_HEADER}",
            "not_private",
        )


def _check_own_training(model: Model, cover: Cover) -> None:
    for other in sorted(model.trainings.get(cover.training, ())):
        if model.has_upload_of(other) and not (cover.vouched or model.is_set_aside(other)):
            raise Refused(
                f"this adapter holds training that site {quote(other)} has pushed in this round, which would count "
                "twice. Begin each site's training at the pull, with an output_dir of its own. Only if both are meant "
                "to send that training, push with --assume-start (assume_start=True)",
                "wrong_start",
            )


def check_proof(model: Model, offer: Offer) -> None:
    if not (offer.cover.verified or offer.cover.vouched or model.policy.allow_unverified):
        raise lack_of_proof(model.name, offer.why_unverified or "it came with none")
    if not offer.cover.verified or offer.cover.format < 4:
        check_allowed_by_policy(model.name, [UNSEEN], model.policy.own_code)


def accept(view: View, offer: Offer, placed: Placed, now: float) -> Transaction | None:
    model, site = view.model(offer.model), offer.cover.site
    if earlier_receipt(model, site, placed.blob.round, offer.name):
        if not wanted_again(view, model, site):
            return None
        guards, copies = register(view, placed, "upload")
        return Transaction((view.unchanged(key_of.model(model.name)), *guards), (copies,))
    check_offer(model, offer)
    check_proof(model, offer)
    if model.policy.refuse_outliers:
        outliers.check_not_outlier(model, offer.measures)
    if model.policy.max_update != offer.max_update:
        raise Unavailable("the model's max_update changed during the upload")
    guards, copies = register(view, placed, "upload")
    previous = model.entries.get(site)
    recent, earlier = repeats.remembered(previous, offer.factors)
    # A pause stops the sites' training, also of those whose covers cannot say so.
    is_short = offer.cover.cut_short or model.policy.paused
    measures = replace(offer.measures, cut_short=True) if is_short else offer.measures
    cover = offer.cover
    entry = Entry(model.round.number, offer.name, cover.examples, now, recent, measures, cover.training, earlier)
    entry = replace(entry, heeded=model.sites[site].heeded, paid=charges.last_word(view, model, site))
    entry_key = key_of.entry(model.name, site)
    relied_on = (key_of.model(model.name), key_of.policy(model.name), key_of.site(model.name, site), entry_key)
    guards = (view.unchanged(refusals.key(model, site)), *guards)
    writes: tuple[Write, ...] = (Put(entry_key, encode(entry)), copies)
    if entry.training:  # Two uploads of one training share this key, so the later is judged on a view with the earlier.
        turn = key_of.training(model.name, entry.round, entry.training)
        guards += (view.unchanged(turn),)
        writes += (Put(turn, b"1"),)
    if previous and model.may_replace(site):  # No receipt will name it, so no erasure could find it.
        current = model.round
        current = replace(current, withdrawn=current.withdrawn - {tag(site)}, replacements=current.replacements + 1)
        writes += (Put(key_of.model(model.name), encode(current)), Delete(model.blob(previous.upload).key("upload")))
    # The round tells only whether a site's latest upload is set aside, so the blob takes over that mark.
    elif previous and model.is_set_aside(site) and (blob := model.blob(previous.upload, previous.round)) in view.blobs:
        guards += (view.unchanged(blob.key("upload")),)
        writes += (Put(blob.key("upload"), encode(replace(view.blobs[blob], set_aside=True))),)
    return Transaction((*map(view.unchanged, relied_on), *guards), writes)


def is_time(model: Model, open_for_s: float) -> bool:
    """Whether the policy wants the open round closed. An excluded site has uploaded, and is not waited for."""
    if model.policy.paused:
        return False
    return sampling.short_of_close(model) == 0 or (model.round_s is not None and open_for_s >= model.round_s)


def is_due(model: Model, open_for_s: float) -> bool:
    is_ready = model.round.open and is_time(model, open_for_s) and not returning.stays_open(model)
    return is_ready and not obstacles.of(model)


def _same_rules(view: View, name: str) -> tuple[Guard, ...]:
    """The round, and the policy, enrolments and caps by which it was judged."""
    return (
        view.unchanged(key_of.model(name)),
        view.unchanged(key_of.policy(name)),
        NotWritten(key_of.site(name, ""), view.revision),
    )


def check_round(model: Model, number: int) -> None:
    if not 1 <= number <= model.round.number:
        raise Refused(f"model {model.name} has no round {number}; it is in round {model.round.number}", "not_found")


def close(view: View, name: str, number: int, now: float) -> Transaction | None:
    """One more upload can be an obstacle, which is easier to clear while the round is open. So a small round closes on
    just the uploads that were judged. In a rush that write might never land, so a large round takes whatever precedes
    the write, and relies on the publish to judge it again.
    """
    model = view.model(name)
    check_round(model, number)
    if number < model.round.number or not model.round.open:
        return None
    obstacles.check(model)
    closed = replace(model.round, open=False, closed_at=now, min_sites=obstacles.min_sites(model))
    judged = (NotWritten(key_of.entry(name, ""), view.revision),) if len(model.accepted) < FEW_UPLOADS else ()
    return Transaction((*_same_rules(view, name), *judged), (Put(key_of.model(name), encode(closed)),))


def against(model: Model, shard: int) -> Against | None:
    """The head that is recorded for this shard now."""
    recorded = model.results.get(shard)
    return Against(shard, recorded.result.head_id) if recorded and recorded.result else None


def _head_named_by(recorded: Recorded) -> Against | None:
    return recorded.result.against if recorded.result else None


def _counts_on_a_fold(recorded: Recorded) -> bool:
    return bool(recorded.result and recorded.result.counts_on_a_fold)


def _fits(model: Model, recorded: Recorded) -> bool:
    """Its head, and the policy: the admin judges a held version by its exact weights, so nothing of it is deferred."""
    if _counts_on_a_fold(recorded) and _is_to_hold(model):
        return False
    named = _head_named_by(recorded)
    return named is None or named == against(model, named.shard)


def may_defer(view: View, model: Model) -> bool:
    """Whether a result of the round under way may leave its residual to a fold."""
    return model.round.restores is None and not _is_to_hold(model) and not placement.unreachable_inputs(view, model)


def has_result(view: View, model: Model, number: int) -> bool:
    """A result counts as missing, and so is computed again, if no live node holds it or it no longer fits."""
    recorded = model.results.get(number)
    return bool(recorded and _fits(model, recorded) and view.live_holders(model.blob(recorded.blob)))


def _gives_up(view: View, model: Model, head: Against) -> bool:
    """A held version keeps its heads as long as it is whole."""
    if not head.head or against(model, head.shard) != head:
        return False
    return not (model.held and all(has_result(view, model, number) for number in model.results))


def record(view: View, name: str, number: int, recorded: Recorded, placed: Placed) -> Transaction | None:
    """The first writer wins, so a paused or duplicate merger is harmless. So does the first to give up a head."""
    model = view.model(name, unfinished=True)
    if placed.blob != model.blob(recorded.blob):
        return None
    if has_result(view, model, number) and not _gives_up(view, model, Against(number, recorded.replaces)):
        return None
    if model.round.open or recorded.inputs != model.inputs:
        raise Refused("the result was not made from exactly the uploads of the closed round", "conflict")
    if not _fits(model, recorded):
        return None
    if model.awaits_fold:
        raise Unavailable(f"the fold of version {model.version} has yet to end", "folding")
    guards, copies = register(view, placed, "version")
    key = key_of.result(name, number)
    relied_on = tuple(map(view.unchanged, (key_of.model(name), key_of.held(name), key)))
    if named := _head_named_by(recorded):
        relied_on += (view.unchanged(key_of.result(name, named.shard)),)
    writes: tuple[Write, ...] = (Put(key, encode(recorded)),)
    # Deferred tiles that need no spill all have the same empty blob. To add holders would fail the others' guards.
    if len(view.members.keys() & view.live_holders(placed.blob)) < view.quorum:
        writes += (copies,)
    if model.held:  # Its manifest names the lost result.
        writes += (Delete(key_of.held(name)), Delete(model.blob(model.held.blob).key("version")))
    # A lost result that stayed listed would pass for a part of the version, which no backup could read.
    lost, others = model.results.get(number), (other.blob for at, other in model.results.items() if at != number)
    if lost and lost.blob != recorded.blob and lost.blob not in others:
        lost_key = model.blob(lost.blob).key("version")
        guards, writes = (*guards, view.unchanged(lost_key)), (*writes, Delete(lost_key))
    return Transaction((*relied_on, *guards), writes)


def with_quorum(view: View, nodes: Collection[str]) -> tuple[Guard, ...]:
    """For a write that stores nothing, and so has no copies to show that a quorum is there."""
    present = [node for node in placement.serving(view) if node in nodes]
    if lack := placement.lack_of_quorum(view, present):
        raise Unavailable(lack, "no_quorum")
    return NotWritten("drain/", view.revision), *(view.unchanged(key_of.alive(node)) for node in present[: view.quorum])


def is_durable(view: View, blob: BlobId) -> bool:
    return bool(view.live_holders(blob)) and len(view.members.keys() & view.blobs[blob].holders) >= view.quorum


def complete_results(view: View, model: Model, count: int) -> list[Recorded] | None:
    """All the round's results in order, once each is there, fits and is durable."""
    if model.round.open or len(model.results) < count:
        return None
    results = [model.results[number] for number in range(count)]
    is_complete = all(_fits(model, one) and is_durable(view, model.blob(one.blob)) for one in results)
    return results if is_complete and not short_for_a_fold(view, model) else None


def short_for_a_fold(view: View, model: Model) -> list[BlobId]:
    """If a result is deferred, the uploads and the parent fix the version's weights. These of them are not durable."""
    if not any(map(_counts_on_a_fold, model.results.values())):
        return []
    own = view.blobs_of(model).items()
    parent = (blob for blob, copies in own if (blob.round, copies.kind) == (model.version, "version"))
    uploads = (model.blob(receipt.upload) for receipt in model.counted)
    return [blob for blob in (*uploads, *parent) if not is_durable(view, blob)]


def _is_to_hold(model: Model) -> bool:
    """A rollback needs no approval: its weights were published before, and the admin has just asked for them."""
    is_by_policy = model.policy.hold and model.round.number > 0 and model.round.restores is None
    return is_by_policy or model.round.has_returned or bool(model.withdrawn_but_counted or exposure.held_for(model))


def results_to_publish(view: View, model: Model, count: int) -> list[Recorded] | None:
    """The complete results, unless the round waits for the admin."""
    if _is_to_hold(model) and model.held and is_durable(view, model.blob(model.held.blob)):
        return None
    results = complete_results(view, model, count)
    return results if results and not obstacles.of(model) else None


def _same_results(view: View, model: Model) -> tuple[Guard, ...]:
    return (
        *_same_rules(view, model.name),
        view.unchanged(key_of.held(model.name)),
        NotWritten(key_of.result(model.name, ""), view.revision),
        NotWritten(blob_prefix(model.round.model_id, model.round.number, "version"), view.revision),
    )


def move_on(view: View, model: Model, version: Version) -> Transaction:
    """Moves the one pointer, and opens the next round."""
    name, current, receipts = model.name, model.round, model.receipts
    set_aside = {site: entry.round for site, entry in sorted(model.entries.items()) if model.is_set_aside(site)}
    whole = current.discarded if current.restores is None else current.discarded | {current.number}
    version_bytes = disk_room.next_version_bytes(view, model)
    following = replace(
        Round(current.model_id, current.layout, version_bytes, current.number + 1, True, version.published_at),
        precedent=precedents.after(model),
        weights=view.weights,
        dropped_earlier={tag(site): number for site, number in set_aside.items() if number not in whole},
        discarded=whole.intersection(set_aside.values()),
        forks=current.forks,
        returned=current.returned,
        released=current.released,
        open_ended=current.open_ended,
        sealed_until=current.sealed_until,
        draw=sampling.next_draw(model) if current.number else None,
    )
    writes: list[Write] = [
        Put(key_of.model(name), encode(exposure.after_publish(view, model, following))),
        Put(key_of.version(name, current.number), encode(exposure.noted(model, version))),
        Delete(key_of.result(name, ""), prefix=True),
        Delete(key_of.held(name)),
        *filing.at_publish(model, version),
    ]
    if model.accepted:
        writes.append(participation.row(model, version.published_at, receipts))
    metrics = replace(report.metrics_of(current.number, receipts), restores=current.restores)
    if metrics.means or current.restores is not None:
        writes.append(Put(key_of.means(name, current.number), encode(metrics)))
    if current.restores not in (None, model.version) and model.ranking.by:  # It may have undone the best version.
        writes.append(Put(key_of.ranking(name), encode(replace(model.ranking, best=None, stale=(), beaten=()))))
    guards = (*_same_results(view, model), view.unchanged(key_of.asked(name)))
    if model.is_folding:
        guards += (view.unchanged(key_of.version(name, model.version)),)
        writes += retention.forget_unfolded(model)
    return Transaction(guards, tuple(writes))


def _unfolded(results: Sequence[Recorded]) -> dict[str, tuple[int, ...]]:
    by_node = defaultdict(list)
    for shard, recorded in enumerate(results):
        if recorded.result and recorded.result.deferred:
            by_node[recorded.by].append(shard)
    return {node: tuple(shards) for node, shards in by_node.items()}


def publish(
    view: View, results: Sequence[Recorded], manifest: Manifest, digest: str, placed: Placed, now: float
) -> Transaction | None:
    """Publishes the version or holds it for approval."""
    model = view.model(manifest.model, unfinished=True)
    name, current = model.name, model.round
    if placed.blob != model.blob(placed.blob.hash):
        return None
    ready = results_to_publish(view, model, len(results))
    if ready is None and model.held:
        return None
    if ready != list(results) or placed.blob.hash in current.erased:
        raise Unavailable("the round changed while its manifest was being stored")
    if not all(map(model.is_made_of_its_inputs, results)):
        raise Unavailable(
            "the nodes have read different weights for an upload. If that lasts after a restart of the nodes, "
            f"run `exactmerge round discard {name}`"
        )
    guards, copies = register(view, placed, "version")
    version = Version(
        manifest=digest,
        blob=placed.blob.hash,
        sites=manifest.sites,
        closed_at=current.closed_at,
        published_at=now,
        error=max(result.error for result in manifest.shards),
        download_bytes=sum(result.update_bytes for result in manifest.shards),
        restores=manifest.restores,
        rounding_error=manifest.rounding_error,
        unfolded=_unfolded(results),
    )
    if _is_to_hold(model):
        return Transaction((*_same_results(view, model), *guards), (Put(key_of.held(name), encode(version)), copies))
    moving = move_on(view, model, version)
    return Transaction((*moving.guards, *guards), (*moving.writes, copies))

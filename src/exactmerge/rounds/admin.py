"""What an admin may change. Each change and its line in the log are one transaction."""

import math
import secrets
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from msgspec.structs import asdict, replace

from exactmerge.errors import ExactMergeError, Refused, Unavailable, quote
from exactmerge.formats.api import Action, Policy, how_set_aside
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipts
from exactmerge.formats.review import SettingChanges
from exactmerge.formats.withdrawal import WITHDRAWN
from exactmerge.limits import ALL_ROUNDS
from exactmerge.rounds import folding, rules, sampling, settings
from exactmerge.rounds.archive import safeguards
from exactmerge.rounds.cluster import disk_room, last_copies, placement, retention
from exactmerge.rounds.identity import expiry, identities, tokens
from exactmerge.rounds.review import exposure, obstacles, returning
from exactmerge.rounds.state import key_of, tables
from exactmerge.rounds.state.facts import (
    MOST_TAGS,
    Cluster,
    Enrolment,
    Exposure,
    Member,
    Placed,
    Recorded,
    Round,
    blob_prefix,
    tag,
)
from exactmerge.rounds.state.ledger import Delete, Guard, Is, NotWritten, Put, Transaction, Write, joined
from exactmerge.rounds.state.view import Model, View
from exactmerge.rounds.state.write_batches import BATCH_OPERATIONS, cut

CHUNKS_AT_ONCE = 24  # in one transaction, to stay within etcd's limit


def logged(transaction: Transaction | None, now: float, action: str, detail: str) -> Transaction | None:
    if transaction is None:
        return None
    line = Put(f"log/{secrets.token_hex(8)}", encode(Action(now, action, detail)))
    return Transaction(transaction.guards, (*transaction.writes, line))


def _set(view: View, key: str, value: bytes | None, *relied_on: str) -> Transaction | None:
    """Give one key this value, unless it has it."""
    if view.value(key) == value:
        return None
    write = Delete(key) if value is None else Put(key, value)
    return Transaction(tuple(map(view.unchanged, (key, *relied_on))), (write,))


def _names(sites: Sequence[str]) -> str:
    return obstacles.listed(sites, 100)


def check_policy(policy: Policy) -> None:
    if isinstance(policy.close_at, int) and policy.min_sites and policy.close_at < policy.min_sites:
        raise Refused(f"close_at ({policy.close_at}) must be at least min_sites ({policy.min_sites})")
    sampling.check_policy(policy)
    if policy.plateau and not policy.best:
        raise Refused("a plateau is judged by the best version, so give --best too, such as --best loss")
    if policy.best and ":" not in policy.best and policy.best not in ("loss", "exact_match", "accuracy", "f1"):
        raise Refused(f"say which way is better: --best {policy.best}:max or --best {policy.best}:min")


def is_created(view: View, name: str, model_id: str) -> bool:
    """Whether this very creation has begun. Refuses if the name belongs to a finished model."""
    model = view.models.get(name)
    if model and model.id != model_id and model.version >= 0:
        raise Refused(f"model {name} already exists; choose another name", "conflict")
    if any(other.id == model_id and other is not model for other in view.models.values()):
        raise Refused(f"another model already has the id {model_id}", "conflict")
    return model is not None and model.id == model_id


def check_not_deleted(view: View, name: str, model_id: str) -> None:
    """A late repeat of a creation must not bring its model back."""
    if model_id in view.gone:
        raise Refused(f"model {name} with the id {model_id} was deleted; create it afresh, with another id", "conflict")


def leftovers(model: Model) -> list[Write]:
    """Deletes all of a model's keys but its round and its policy."""
    owned = (table for table in tables.owned_by(tables.MODEL) if table.name not in ("model", "policy"))
    return [table.deletion(MODEL=model.name, MODELID=model.id) for table in owned]


def create_model(
    view: View, name: str, layout: Layout, policy: Policy, placed: Placed, now: float
) -> Transaction | None:
    model_id = placed.blob.model_id
    if is_created(view, name, model_id):
        return None
    check_not_deleted(view, name, model_id)
    guards, copies = rules.register(view, placed, "version")
    first = Round(model_id, placed.blob.hash, disk_room.version_bytes(layout), 0, False, now, now)
    writes: list[Write] = [Put(key_of.model(name), encode(first)), Put(key_of.policy(name), encode(policy)), copies]
    if unfinished := view.models.get(name):
        writes += leftovers(unfinished)
    transaction = Transaction((view.unchanged(key_of.model(name)), view.not_deleted(model_id), *guards), tuple(writes))
    return logged(transaction, now, "create_model", f"{name}: {len(layout.matrices)} matrices")


def record_chunks(view: View, name: str, stored: Mapping[int, tuple[Recorded, Placed]]) -> Transaction | None:
    """Several chunks of the base in one write. Equal chunks share a blob, and so its key."""
    each = [found for number, item in stored.items() if (found := rules.record(view, name, number, *item))]
    guards = dict.fromkeys(guard for transaction in each for guard in transaction.guards)
    # One chunk may give up the lost blob that another now names, so a Put comes last and wins.
    writes = sorted((write for transaction in each for write in transaction.writes), key=lambda w: isinstance(w, Put))
    return Transaction(tuple(guards), tuple({write.key: write for write in writes}.values())) if each else None


def delete_model(view: View, name: str, model_id: str, now: float) -> Transaction | None:
    """All its keys go at once. The id is left, so that a node that was away can tell this from a rolled-back ledger."""
    if model_id in view.gone:
        return None
    model = view.model(name, unfinished=True)
    if model.id != model_id:
        raise Refused(f"model {name} does not have the id {quote(model_id)}, so nothing was deleted", "conflict")
    writes: tuple[Write, ...] = (
        Delete(key_of.model(name)),
        Delete(key_of.policy(name)),
        *leftovers(model),
        Put(key_of.deleted(model_id), encode(view.deletions.get(model_id, 0) + 1)),
    )
    if model.version >= 0:
        writes += (safeguards.at_deletion(model), returning.note_end(model))
    state = f"at version {model.version}" if model.version >= 0 else "unfinished"
    deletion = Transaction((view.unchanged(key_of.model(name)), view.unchanged(key_of.asked(name))), writes)
    transaction = joined([deletion, returning.note_reached(view, model_id, returning.seen(model))])
    return logged(transaction, now, "delete_model", f"{name}: id {model_id}, {state}")


def set_policy(view: View, name: str, changes: Mapping[str, object], now: float) -> Transaction | None:
    """`changes` holds checked values for some of Policy's fields."""
    model = view.model(name)
    old, policy = model.policy, replace(model.policy, **changes)
    check_policy(policy)
    if not (change := _set(view, key_of.policy(name), encode(policy))):
        return None
    guards, writes = change.guards, change.writes
    if policy.settings.keys() - old.settings.keys():
        settings.check_count(policy.settings)
        for site in (site for site, enrolment in model.sites.items() if enrolment.settings):
            settings.check_count(policy.settings, site, model.sites[site].settings)
        guards += (NotWritten(key_of.site(name, ""), view.revision),)
    if old.paused and not policy.paused:  # The open round gets its whole time from now.
        guards += (view.unchanged(key_of.model(name)),)
        writes += (Put(key_of.model(name), encode(replace(model.round, opened_at=now))),) if model.round.open else ()
    detail = ", ".join(f"{key}={value}" for key, value in asdict(policy).items() if value != getattr(old, key))
    if old.ended and not policy.ended:
        reopening = _reopen(view, model, now)
        guards, writes = (*guards, *reopening.guards), tuple(dict.fromkeys((*writes, *reopening.writes)))
    if old.seal_uploads and not policy.seal_uploads:  # Sites may be sending in the belief that it holds.
        others = tuple(write for write in writes if write.key != key_of.model(name))
        current = model.round if others == writes else replace(model.round, opened_at=now)
        guards += (view.unchanged(key_of.model(name)),)
        writes = (*others, Put(key_of.model(name), encode(replace(current, sealed_until=current.number))))
    writes += tuple(expiry.new_terms(view, model, policy, now))
    return logged(Transaction(guards, writes), now, "set_policy", f"{name}: {detail}")


def _reopen(view: View, model: Model, now: float) -> Transaction:
    """After an end, the plateau is counted afresh, and the open round gets its whole time."""
    writes = [Put(key_of.ranking(model.name), encode(replace(model.ranking, stale=(), counts_after=model.version)))]
    writes += [Put(key_of.model(model.name), encode(replace(model.round, opened_at=now)))] if model.has_ended else []
    return Transaction(
        (view.unchanged(key_of.ranking(model.name)), view.unchanged(key_of.model(model.name))), tuple(writes)
    )


def new_sites(model: Model, sites: Mapping[str, Enrolment]) -> list[str]:
    """Those not yet enrolled. Refuses if a name is taken by a site with another token."""
    taken = [site for site in sites if site in model.sites and model.sites[site].token_hash != sites[site].token_hash]
    if taken:
        raise Refused(f"model {model.name} already has {_names(taken)}; rotate a token to get a new one", "conflict")
    return [site for site in sites if site not in model.sites]


def enrolment_batches(view: View, sites: Iterable[str]) -> Iterator[list[str]]:
    """Each fits one `add_sites`. A site takes two writes, and a third if an earlier token of its name may end."""
    return cut(sites, len, BATCH_OPERATIONS, lambda site: 2 + bool(identities.named(view, site)))


def add_sites(view: View, name: str, sites: Mapping[str, Enrolment], now: float) -> Transaction | None:
    model = view.model(name)
    fresh = new_sites(model, sites)
    if not fresh:
        return None
    first_round = model.round.number + (not model.round.open)
    given = {"first_round": first_round, "expires_at": expiry.end_of_new(view, model, now)}
    # Its line in the log fails the write if another has given out a number meanwhile.
    numbers = enumerate(fresh, model.next_number)
    each = (identities.issued(view, model, site, replace(sites[site], number=n, **given), now) for n, site in numbers)
    terms = tuple(expiry.first_terms(view, model))
    guards = (view.not_deleted(model.id), *(Is(write.key, 0) for write in terms))
    return logged(joined([Transaction(guards, terms), *each]), now, "add_sites", f"{name}: {_names(fresh)}")


def enrolment_of(view: View, name: str, site: str) -> Enrolment:
    enrolment = view.model(name).sites.get(site)
    if enrolment is None:
        raise Refused(f"model {name} has no site {quote(site)}", "not_found")
    return enrolment


def set_token(view: View, name: str, site: str, token_hash: str | None, now: float) -> Transaction | None:
    """None revokes the site. An admin who names the wrong model must not believe that the token has ended."""
    model, old = view.model(name), enrolment_of(view, name, site)
    if old.erased and token_hash:
        raise Refused(
            f"site {quote(site)} is being erased; finish that with `site erase`, and enrol it anew", "conflict"
        )
    if old.erased or (token_hash and token_hash == old.token_hash):
        return None
    site_id, record = identities.of(view, model, site)
    if model.id not in record.barred and (other := identities.elsewhere(view, site, site_id, record, model.id)):
        raise Refused(f"model {other} has taken over the token of {quote(site)}; end it there first", "conflict")
    if token_hash:
        new = replace(old, token_hash=token_hash, expires_at=expiry.end_of_new(view, model, now))
        change = identities.issued(view, model, site, new, now)
    else:
        records = identities.shut_out(view, site, identities.named(view, site) | {site_id: record}, [model.id], now)
        change = identities.recorded(view, site, records, {name: replace(old, id=site_id)})
    forgotten = Transaction((), tuple(expiry.forgotten(view, model.id, old.token_hash or "")))
    return logged(
        joined([change, forgotten]), now, "rotate_token" if token_hash else "revoke_token", f"{name}: {quote(site)}"
    )


def confirm_sites(view: View, name: str, now: float) -> Transaction | None:
    """The open round gets its whole time from now, since no site could upload to it."""
    model = view.model(name)
    unlocking = _set(view, tokens.lock(model.id).key, None, key_of.model(name))
    if unlocking and model.round.open:
        opening = Put(key_of.model(name), encode(replace(model.round, opened_at=now)))
        unlocking = Transaction(unlocking.guards, (*unlocking.writes, opening))
    return logged(unlocking, now, "confirm_sites", f"{name}: {model.valid_tokens:,} valid tokens")


def join(view: View, name: str, site: str, open_for_s: float = 0.0) -> Transaction | None:
    """Puts on record that a site has used its token, so that revoking it will not lower the default minimum."""
    if not obstacles.is_to_join(view.model(name), site):
        return None
    joining = _set(view, key_of.site(name, site), encode(replace(enrolment_of(view, name, site), unused=False)))
    if joining and (drawing := sampling.first_draw(view, view.model(name), open_for_s)):
        return Transaction((*joining.guards, *drawing.guards), (*joining.writes, *drawing.writes))
    return joining


def _set_limits(
    view: View, name: str, site: str, changed: Enrolment, now: float, vouches: bool = False
) -> Transaction | None:
    """A model that the site has left sets only its own copy of them.

    That serves a cap which `vouches` for an upload that is still there, and a revoked site that may be let in again.
    """
    model = view.model(name)
    site_id, record = identities.of(view, model, site)
    is_barred, other = model.id in record.barred, identities.elsewhere(view, site, site_id, record, model.id)
    if other and not (is_barred or vouches):
        raise Refused(f"model {other} has taken {quote(site)} over; name that model", "conflict")
    if changed.erased or ((other or is_barred) and record.token_hash):
        return _set(view, key_of.site(name, site), encode(changed), key_of.policy(name))
    records = {site_id: identities.limited(record, model.id, changed, now)}
    change = identities.recorded(view, site, records, {name: replace(changed, id=site_id)})
    return joined([change, Transaction((view.unchanged(key_of.policy(name)),), ())])


def set_cap(view: View, name: str, site: str, cap: int | None, now: float) -> Transaction | None:
    changed = replace(enrolment_of(view, name, site), max_examples=cap)
    change = _set_limits(view, name, site, changed, now, vouches=view.model(name).has_upload_of(site))
    return logged(change, now, "cap_site", f"{name}: {quote(site)} at {cap}")


def set_site_settings(view: View, name: str, site: str, changes: SettingChanges, now: float) -> Transaction | None:
    old = enrolment_of(view, name, site)
    own = settings.changed(old.settings, changes)
    settings.check_count(view.model(name).policy.settings, site, own)
    change = _set_limits(view, name, site, replace(old, settings=own), now)
    detail = ", ".join(f"{key}={value}" for key, value in changes.items())
    return logged(change, now, "set_site_settings", f"{name}: {quote(site)} with {detail}")


def set_pin(view: View, name: str, number: int, pinned: bool, now: float) -> Transaction | None:
    model = view.model(name)
    if pinned or number > model.version:  # An unpinned version may have expired by the time of a repeat.
        model.kept(number)
    relied_on = [key_of.version(name, number)]
    if pinned and number == model.version and model.is_folding:
        if model.round.gives_up_fold:
            raise Refused(f"the rollback under way gives version {number} up, so it cannot be pinned", "conflict")
        relied_on.append(key_of.model(name))
    transaction = _set(view, key_of.pin(name, number), b"1" if pinned else None, *relied_on)
    return logged(transaction, now, "pin" if pinned else "unpin", f"{name}: version {number}")


def redirect(view: View, model: Model, changed: Round, *relied_on: Guard) -> Transaction:
    """Change what the round under way is made from. Results made so far no longer apply, nor does a held version."""
    name = model.name
    results = (key_of.result(name, ""), blob_prefix(changed.model_id, changed.number, "version"))
    deletes = (Delete(key_of.held(name)), *(Delete(prefix, prefix=True) for prefix in results))
    guards = (view.unchanged(key_of.model(name)), view.unchanged(key_of.asked(name)), *relied_on)
    changed = replace(changed, shown=exposure.withdrawn(model))
    return Transaction(guards, (Put(key_of.model(name), encode(changed)), *deletes))


def _without(model: Model, sites: Sequence[str]) -> Round:
    excluded = (each.site for each in model.excluded if not model.took_back(each.site))
    dropped = frozenset(map(tag, (*sites, *excluded)))
    withdrawn = model.round.withdrawn - dropped
    if len(dropped) + len(withdrawn) + len(model.round.dropped_earlier) > MOST_TAGS:
        raise Refused(f"at most {MOST_TAGS:,} sites' uploads can be set aside by name; discard the round", "too_large")
    return replace(model.round, dropped=dropped, withdrawn=withdrawn)


def _merge_without(view: View, model: Model, sites: Sequence[str], accepts: bool, *relied_on: Guard) -> Transaction:
    """Two merges that differ by a site give its update to whoever has both."""
    changed = _without(model, sites)
    if model.asked.shown == changed.number:
        if not accepts:
            raise Refused(
                f"a site has fetched the held version {changed.number}. Merging again without "
                f"{obstacles.listed(sites)} would show it what is left out. Discard the round, or accept that with "
                "the command's --accept-exposure (accept_exposure)",
                "exposed_update",
            )
        told = Exposure(changed.number, "some fetched a merge with this site's upload before that was set aside")
        changed = replace(changed, exposed=changed.exposed | dict.fromkeys(sites if len(sites) <= 2 else (), told))
    return redirect(view, model, changed, *relied_on)


def _goes_on_without(model: Model, sites: Sequence[str]) -> str:
    despite = ", though a site has fetched its held version" if model.asked.shown == model.round.number else ""
    return f"{model.name}: round {model.round.number} goes on without {_names(sites)}{despite}"


def _forgotten(model: Model, number: int, what: str) -> ExactMergeError:
    """For a request about a round that is over, of which an earlier attempt may have taken effect."""
    return ExactMergeError(
        f"version {number} of {model.name} is no longer kept, so the cluster cannot tell whether {what}", "forgotten"
    )


def check_not_set_aside(model: Model, number: int, verb: str) -> None:
    """For a change whose sender expects the round's uploads to be merged."""
    if (restores := restored_by(model, number)) is not None:
        raise Refused(f"{how_set_aside(number, restores)}, so it has nothing to {verb}; look again", "conflict")


def _check_left_out(model: Model, number: int, sites: Sequence[str], receipts: Receipts | None) -> None:
    """Passes if these sites' uploads were set aside in a published round. `receipts` are its version's, once read."""
    moved_on = {site for site in sites if site in model.entries and model.entries[site].round > number}
    left_out = all(model.is_set_aside(site) and model.entries[site].round == number for site in {*sites} - moved_on)
    if left_out and moved_on:
        if receipts is None and number in model.versions:
            raise Unavailable(f"round {number} has just been published")
        if receipts is None:
            raise _forgotten(model, number, "those uploads were set aside")
        left_out = moved_on <= {receipt.site for receipt in receipts.dropped}
    if not left_out:
        raise Refused(f"round {number} is published, so it is too late to exclude from it; roll back", "conflict")


def exclude(
    view: View,
    name: str,
    number: int,
    sites: Sequence[str],
    now: float,
    receipts: Receipts | None = None,
    accepts_exposure: bool = False,
) -> Transaction | None:
    """It takes effect even if what is left may not be published: a bad upload must not win for want of others."""
    model = view.model(name)
    rules.check_round(model, number)
    if number < model.round.number:
        _check_left_out(model, number, sites, receipts)
        return None
    if absent := [site for site in sites if not model.has_upload_of(site)]:
        raise Refused(f"round {number} has no upload from {_names(absent)}, so nothing was excluded", "conflict")
    fresh = [site for site in dict.fromkeys(sites) if not model.is_set_aside(site) or model.may_replace(site)]
    if not fresh:
        return None
    transaction = _merge_without(view, model, fresh, accepts_exposure)
    return logged(transaction, now, "exclude", _goes_on_without(model, fresh))


def withdrawn_decision(model: Model) -> str:
    """The danger and the ways out, for a round that has kept a withdrawn upload."""
    return (
        f"version {model.round.number} has uploads that {obstacles.listed(model.withdrawn_but_counted)} withdrew after "
        "a site had fetched it, so a merge without them would show that site their updates. Discard the round. Or run "
        f"`exactmerge round exclude {model.name} SITE --accept-exposure`, or publish the withdrawn work with "
        f"`exactmerge round approve {model.name} --keep-withdrawn`"
    )


def approve(
    view: View,
    name: str,
    number: int,
    manifest: str | None,
    now: float,
    answering: Collection[str] | None = None,
    accepts_exposure: bool = False,
    keeps_withdrawn: bool = False,
) -> Transaction | None:
    """Publish the held version, whose manifest must begin like this one, if one is given.

    A version that gives an update away takes `accepts_exposure`.
    So does a round that has come back. While it is open, that lets it go on by its policy.
    If it is yet to begin, that goes for each round up to it.
    `answering` are the nodes that were just heard from: one that has died keeps its lease for some seconds.
    """
    model = view.model(name)
    is_held_later = number == ALL_ROUNDS or (model.round.number < number and model.round.may_be_out(number))
    if is_held_later and accepts_exposure and manifest is None:
        detail = f"{name}: rounds {model.round.number} to {'the last' if number == ALL_ROUNDS else number}"
        detail += returning.ACCEPTED
        return logged(returning.release(view, model, number), now, "approve", detail)
    rules.check_round(model, number)
    published = number < model.round.number
    check_not_set_aside(model, number, "approve")
    if published and number not in model.versions:
        raise _forgotten(model, number, "it was approved")
    despite = returning.ACCEPTED if not published and (model.round.has_returned or exposure.held_for(model)) else ""
    if not published:
        if model.round.open and accepts_exposure and manifest is None:
            return logged(returning.release(view, model, number), now, "approve", f"{name}: round {number}{despite}")
        if model.round.open:
            raise Refused(f"no version is held: round {number} is still open", "conflict")
        if despite and not accepts_exposure:
            raise Refused((returning if model.round.has_returned else exposure).decision(model), "exposed_update")
        if withdrawn := model.withdrawn_but_counted:
            if not keeps_withdrawn:
                raise Refused(withdrawn_decision(model), WITHDRAWN)
            despite += f"; it keeps the withdrawn uploads of {_names(withdrawn)}"
        obstacles.check(model)
        durable = model.held and rules.is_durable(view, model.blob(model.held.blob))
        if not durable or rules.complete_results(view, model, len(model.results)) is None:
            raise Unavailable(f"version {number} is being merged, and cannot be approved yet", "merging")
    version = model.stored(number)
    if not version.manifest.startswith(manifest or ""):
        raise Refused(f"version {number} is another merge than that one, with manifest {version.manifest}", "conflict")
    if published:
        return None
    quorum = rules.with_quorum(view, view.live if answering is None else answering)
    kept = tuple(model.entries[site].upload for site in model.withdrawn_but_counted)
    moving = rules.move_on(view, model, replace(version, published_at=now, kept_withdrawn=kept))
    transaction = Transaction((*moving.guards, *quorum), moving.writes)
    return logged(transaction, now, "approve", f"{name}: version {number}, manifest {version.manifest}{despite}")


def drop(
    view: View,
    name: str,
    number: int,
    sites: Sequence[str],
    now: float,
    receipts: Receipts | None = None,
    accepts_exposure: bool = False,
) -> Transaction | None:
    """Let a closed round go on without uploads that are lost."""
    model = view.model(name)
    check_not_set_aside(model, number, "drop")
    if 0 < number < model.round.number:
        _check_left_out(model, number, sites, receipts)
        return None
    if number != model.round.number or model.round.open:
        raise Refused(f"uploads can be dropped only from a closed round that waits for them, not {number}", "conflict")
    done = {receipt.site for receipt in model.excluded}
    fresh = [site for site in sites if site not in done]
    if reachable := [site for site in fresh if not rules.wanted_again(view, model, site)]:
        raise Refused(f"round {number} has no lost upload from {_names(reachable)}", "conflict")
    if not fresh:
        return None
    unsent = NotWritten(blob_prefix(model.id, number, "upload"), view.revision)
    transaction = _merge_without(view, model, fresh, accepts_exposure, unsent)
    return logged(transaction, now, "drop_uploads", _goes_on_without(model, fresh))


def restored_by(model: Model, number: int) -> int | None:
    """The version whose weights this round repeats. The record outlasts the round's own version."""
    outcome = model.round if number == model.round.number else model.versions.get(number) or model.means.get(number)
    return outcome.restores if outcome else None


def rollback(
    view: View, name: str, number: int, version: int, discard: bool, now: float, give_up: int | None = None
) -> Transaction | None:
    """Make round `number` publish an earlier version's weights.

    It waits for a fold, unless told to `give_up` that version. No ledger shows whether a fold can still end.
    """
    model = view.model(name)
    if give_up not in (None, number - 1) or give_up == version:
        raise Refused(
            f"round {number} can give up only version {number - 1}, for the weights of an earlier one", "conflict"
        )
    is_current = number == model.round.number
    gives_up = is_current and model.is_folding and give_up is not None
    if is_current and version == model.version and folding.is_lost(view, model):
        raise Refused(
            f"the fold of version {version} has lost an input, so no round can repeat its weights; "
            f"roll back to version {version - 1} or an earlier one",
            "conflict",
        )
    if gives_up and give_up in model.pins:
        raise Refused(f"version {give_up} is pinned; unpin it if you mean to give it up", "conflict")
    if restored_by(model, number) == version and (model.round.gives_up_fold or not gives_up):
        return None
    if 0 < number <= model.version and number not in model.versions and version == number - 1:
        raise _forgotten(model, number, "its round was discarded")
    if number != model.round.number:
        raise Refused(f"model {name} is in round {model.round.number}, not {number}; look again", "conflict")
    model.kept(version)
    sites = [receipt.site for receipt in model.counted]
    if sites and not discard:
        raise Refused(
            f"round {number} has accepted {len(sites)} uploads, which a rollback would set aside; "
            "wait until the round is published, or roll back with --discard-uploads (discard_uploads)",
            "conflict",
        )
    changed = replace(
        model.round, open=False, closed_at=now, dropped=frozenset(), restores=version, gives_up_fold=gives_up
    )
    changed = replace(changed, withdrawn=frozenset())
    detail = f"{name}: version {number} restores {version}" + (f", without {_names(sites)}" if sites else "")
    detail += f", and gives up version {model.version}, unless its fold ends first" if gives_up else ""
    relied_on = (view.unchanged(key_of.version(name, version)), NotWritten(key_of.entry(name, ""), view.revision))
    pin = (view.unchanged(key_of.pin(name, model.version)),) if gives_up else ()
    action = "discard" if version == model.version else "rollback"
    return logged(redirect(view, model, changed, *relied_on, *pin), now, action, detail)


def set_drain(view: View, node: str, draining: bool, now: float) -> Transaction | None:
    if node not in view.members:
        raise Refused(f"there is no node {quote(node)}", "not_found")
    others = len(view.members.keys() - view.draining - {node})
    if draining and others < (copies := view.copies_with(others)):
        raise Refused(f"the other nodes are too few to hold {copies} copies; add a node first", "conflict")
    transaction = _set(view, key_of.drain(node), b"1" if draining else None, key_of.node(node))
    if transaction and draining:  # The other nodes were counted.
        transaction = Transaction((*transaction.guards, NotWritten("drain/", view.revision)), transaction.writes)
    return logged(transaction, now, "drain" if draining else "undrain", node)


def forget_node(view: View, node: str, now: float, disk_lost: bool = False) -> Transaction | None:
    if node not in view.members:
        raise Refused(f"there is no node {quote(node)}; `exactmerge status` lists the nodes", "not_found")
    if node in view.live and not placement.is_drained(view, node):
        raise Refused(f"node {node} is running and holds needed copies; drain it first", "conflict")
    lost = last_copies.only_on(view, node)
    if lost and not disk_lost:
        raise Refused(
            f"node {node} has the only copy of: {lost}. Start it and drain it first. If its disk is gone for good, "
            "forget it with --disk-lost (disk_lost). Sites then send the current round's uploads again, or "
            "`round drop` goes on without them. If version 0 or the newest is lost, delete the model and restore it "
            "from a backup",
            "conflict",
        )
    if retention.has_left(view, node) and not disk_lost:
        raise Refused(
            f"node {node} keeps files under left/ that the undo of a recovery may need, and a drain does not move "
            "them. Once you are sure of that recovery, run `exactmerge recover --prune` while the node is up. If its "
            "disk is gone for good, forget it with --disk-lost (disk_lost)",
            "conflict",
        )
    writes = tuple(table.deletion(NODE=node) for table in tables.owned_by(tables.NODE))
    # The other holders were counted. One that is forgotten meanwhile leaves no key to guard, but a line in the log.
    guards = (view.unchanged(key_of.node(node)), view.unchanged(key_of.left(node)), NotWritten("log/", view.revision))
    detail = f"{node}, with the only copy of: {lost}" if lost else node
    return logged(Transaction(guards, writes), now, "forget_node", detail)


def start_node(view: View, node: str, member: Member) -> Transaction:
    """Gives the node a new incarnation. It is later than the last, even if the node's clock has gone back."""
    if last := view.members.get(node):
        member = replace(member, joined_at=max(member.joined_at, math.nextafter(last.joined_at, math.inf)))
    return view.guarded(Put(key_of.node(node), encode(member)))


def older_nodes(view: View, own: str) -> list[str]:
    """Those that run a release with an older format. No node of this release joins a ledger that has one."""
    return sorted(view.live - {own}) if view.cluster and view.cluster.format < Cluster.NEWEST else []


def take_up(view: View, new: Cluster, own: str) -> Transaction | None:
    """Found the cluster as `new`, or raise the format of its ledger. That would stop any older node, so it waits."""
    raising = _set(view, "cluster", encode(replace(view.cluster or new, format=Cluster.NEWEST)))
    if raising is None or older_nodes(view, own):
        return None
    return Transaction((*raising.guards, NotWritten("alive/", view.revision)), raising.writes)

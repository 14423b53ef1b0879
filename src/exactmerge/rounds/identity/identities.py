"""A site's lasting record, and what an admin's word does to it. See journal/site-identity.md.

No deletion removes an Identity, and going back puts none back. An enrolment has its id, and a copy of what it says of
that model, so that a request reads one fact. Only `recorded` writes either, and it writes both.
"""

from collections.abc import Container, Iterable, Mapping
from itertools import count

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import asked_epsilon, with_epsilon
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Enrolment, Event, EventKind, Identity
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import Model, View

Records = dict[str, Identity]  # by id
_NO_TOKEN = {"token_hash": None, "moved": None}


def name_digest(site: str) -> str:
    """Begins the id of each site of this name. So an erased name is gone, and can still be asked about."""
    return digest(encode(["site", site]))[:16]


def new_id(model_id: str, site: str, taken: Container[str]) -> str:
    """Two histories that enrol one name at one model give it the same id, so a revocation in either holds for both."""
    ids = (f"{name_digest(site)}-{digest(encode([model_id, number]))[:8]}" for number in count())
    return next(each for each in ids if each not in taken)


def named(view: View, site: str) -> Records:
    return {each: view.identities[each] for each in sorted(view.namesakes.get(name_digest(site), ()))}


def first_record(model_id: str, name: str, enrolment: Enrolment) -> Identity:
    """With this enrolment's token and limits."""
    limits = enrolment.max_examples, asked_epsilon(enrolment.settings)
    return Identity(enrolment.token_hash, model_id, {model_id: name}, enrolment.expires_at, enrolment.moved, *limits)


def of(view: View, model: Model, site: str) -> tuple[str, Identity]:
    """The id and the record of an enrolled site. One of an older ledger may have none yet."""
    enrolment = model.sites[site]
    site_id = enrolment.id or new_id(model.id, site, view.identities)
    return site_id, view.identities.get(site_id) or first_record(model.id, model.name, enrolment)


def after(record: Identity, kind: EventKind, model_id: str, now: float, **changes: object) -> Identity:
    return replace(record, events=(*record.events, Event(now, len(record.events), kind, model_id)), **changes)


def enrolled_at(view: View, site: str, site_id: str, record: Identity) -> list[Model]:
    models = filter(None, map(view.models.get, dict.fromkeys(record.models.values())))
    return [model for model in models if site in model.sites and model.sites[site].id == site_id]


def elsewhere(view: View, site: str, site_id: str, record: Identity, model_id: str) -> str | None:
    """The other model at which the site's token now works."""
    models = enrolled_at(view, site, site_id, record) if record.token_hash and record.home != model_id else ()
    return next((model.name for model in models if model.id == record.home and model.version >= 0), None)


def as_at(record: Identity, model_id: str, enrolment: Enrolment) -> Enrolment:
    """The enrolment at this model, with its copy of the record."""
    enrolment = replace(enrolment, withdrawn=record.withdrawn.get(model_id), heeded=record.heeded)
    if model_id in record.barred:
        enrolment = replace(enrolment, moved_to=None)
    elif record.home != model_id:
        enrolment = replace(enrolment, moved_to=enrolment.moved_to or record.models[record.home])
    if record.home != model_id:
        return replace(enrolment, token_hash=None, moved=None)
    return replace(
        enrolment,
        token_hash=record.token_hash,
        expires_at=record.expires_at,
        moved=record.moved,
        moved_to=None,
        max_examples=record.max_examples,
        paused=record.paused,
        settings=with_epsilon(enrolment.settings, record.epsilon),
    )


def recorded(view: View, site: str, records: Records, enrolments: Mapping[str, Enrolment] = {}) -> Transaction:
    """Writes these records, their copies, and the end of each token that they lose.

    `enrolments` are by the model's name, and take the place of those that the site has there.
    """
    guards, writes, copies = list[str](), list[Put](), dict[str, Enrolment]()
    for site_id, record in records.items():
        guards.append(key_of.identity(site_id))
        if record != (was := view.identities.get(site_id)):
            writes.append(Put(key_of.identity(site_id), encode(record)))
        if was and was.token_hash and was.token_hash != record.token_hash:
            writes.append(tokens.ended(was.home, was.token_hash))
        copies |= {model.name: model.sites[site] for model in enrolled_at(view, site, site_id, record)}
    for name, enrolment in {**copies, **enrolments}.items():
        model = view.models[name]
        copy = as_at(records[enrolment.id], model.id, enrolment) if enrolment.id in records else enrolment
        is_changed = copy != model.sites.get(site)
        if is_changed or copy.token_hash:  # The record's guard covers the models that it has left, which may be many.
            guards.append(key_of.site(name, site))
        if is_changed:
            writes.append(Put(guards[-1], encode(copy)))
    return Transaction(tuple(map(view.unchanged, guards)), tuple(dict.fromkeys(writes)))


def issued(view: View, model: Model, site: str, enrolment: Enrolment, now: float) -> Transaction:
    """Gives the site the token of this enrolment, and ends any other that the name has at this model.

    A site that a restore has left out is the same site when it is added again. One that was shut out here, and has a
    token for another model, keeps that one: it is two sites then. Either keeps the limits that it is not given anew.
    """
    here = {site_id: each for site_id, each in named(view, site).items() if each.home == model.id}
    site_id, record = of(view, model, site) if site in model.sites else ("", None)
    if record is None or (record.token_hash and model.id in record.barred):
        left_out = (each for each in here if model.id not in here[each].barred)
        site_id = max(left_out, key=lambda each: _let_in_at(here[each], model.id), default="")
        site_id, first = site_id or new_id(model.id, site, view.identities), first_record(model.id, "", enrolment)
        last = here.get(site_id) or record or _predecessor(view, model, site) or first
        cap, epsilon = first.max_examples or last.max_examples, first.epsilon or last.epsilon
        record = here.get(site_id) or _inheriting(view, model, site, first, last, now)
        record = limited(record, model.id, Enrolment(None, cap, settings=with_epsilon({}, epsilon)), now)
    token = {"token_hash": enrolment.token_hash, "expires_at": enrolment.expires_at, "moved": None}
    places = {"home": model.id, "models": record.models | {model.id: model.name}, "barred": record.barred - {model.id}}
    records = {
        other: after(each, "ended", model.id, now, **_NO_TOKEN) for other, each in here.items() if each.token_hash
    }
    records[site_id] = after(record, "issued", model.id, now, **token, **places)
    return recorded(view, site, records, {model.name: replace(enrolment, id=site_id, withdrawals=record.withdrawals)})


def _namesakes_at(view: View, model: Model, site: str) -> list[Identity]:
    return [each for each in named(view, site).values() if model.id in each.models]


def _let_in_at(record: Identity, model_id: str) -> float:
    own = (each for each in record.events if each.model_id == model_id and each.kind in ("issued", "moved"))
    return max((each.at for each in own), default=0.0)


def _predecessor(view: View, model: Model, site: str) -> Identity | None:
    """The last site of this name that the model has had, unless it was erased."""
    earlier = _namesakes_at(view, model, site)
    if not any(each.kind == "erased" for record in earlier for each in record.events):
        # Releases before 0.11.0 did not note which record they erased.
        earlier = [] if tokens.has_erased(view, model.id, site) else earlier
    last = max(earlier, key=lambda each: _let_in_at(each, model.id), default=None)
    return None if last is None or is_erased(last, model.id) else last


def is_erased(record: Identity, model_id: str) -> bool:
    """A restore brings an erased site back, and an admin can then let it in again."""
    kinds = [each.kind for each in record.events if each.model_id == model_id and each.kind in ("issued", "erased")]
    return kinds[-1:] == ["erased"]


def _inheriting(view: View, model: Model, site: str, new: Identity, last: Identity, now: float) -> Identity:
    """With all that protects the site whose place it takes. Withdrawals also pass on from one that was erased."""
    for each in _namesakes_at(view, model, site):
        new = _with_withdrawals(new, each)
    new = _with_payments(new, last)
    return after(new, "pause", model.id, now, paused=True) if last.paused else new


def _with_withdrawals(own: Identity, other: Identity) -> Identity:
    return replace(
        own,
        withdrawals=max(own.withdrawals, other.withdrawals),
        withdrawal_ids=tuple(dict.fromkeys((*own.withdrawal_ids, *other.withdrawal_ids))),
        withdrawn=dict(sorted([*own.withdrawn.items(), *other.withdrawn.items()])),
    )


def _with_payments(own: Identity, other: Identity) -> Identity:
    last = max(filter(None, (own.last_paid, other.last_paid)), default=None)
    return replace(own, last_paid=last, budgets=dict(sorted([*own.budgets.items(), *other.budgets.items()])))


def shut_out(view: View, site: str, records: Records, model_ids: Iterable[str], now: float) -> Records:
    """Those of these records that a revocation or an erasure at these models changes.

    A token that works at another model stays, and so does one from after the site was shut out here.
    """
    changed = Records()
    for model_id in model_ids:
        for site_id, record in (records | changed).items():
            if model_id in record.models and not _is_shut_out(view, record, model_id):
                is_later = record.token_hash and model_id in record.barred
                is_spared = is_later or elsewhere(view, site, site_id, record, model_id)
                record = after(record, "barred", model_id, now, barred=record.barred | {model_id})
                changed[site_id] = record if is_spared else after(record, "ended", model_id, now, **_NO_TOKEN)
    return changed


def _is_shut_out(view: View, record: Identity, model_id: str) -> bool:
    """Since the model last went back. The history that it gave up then may have let the site in again."""
    model = view.models.get(record.models[model_id])
    since = model.round.forks[-1][1] if model and model.id == model_id and model.round.forks else None
    times = (each.at for each in record.events if (each.kind, each.model_id) == ("barred", model_id))
    return model_id in record.barred and (since is None or any(at >= since for at in times))


def limited(record: Identity, model_id: str, enrolment: Enrolment, now: float) -> Identity:
    """With the limits of this enrolment."""
    if enrolment.max_examples != record.max_examples:
        record = after(record, "cap", model_id, now, max_examples=enrolment.max_examples)
    if (epsilon := asked_epsilon(enrolment.settings)) != record.epsilon:
        record = after(record, "epsilon", model_id, now, epsilon=epsilon)
    return record


def merged(own: Identity, other: Identity, ended: Container[str]) -> Identity:
    """Of two histories. Each field is as the later change has left it, but a revocation in either holds for both.

    Clocks decide only between two changes of which neither history has seen the other. `ended` has tokens' digests.
    """
    if own == other and own.home not in own.barred and not tokens.is_in(ended, own.token_hash):
        return own
    unseen = {id(own): set(own.events) - set(other.events), id(other): set(other.events) - set(own.events)}

    def last(side: Identity, kind: EventKind, model_id: str | None = None) -> tuple[Event, ...]:
        found = (each for each in unseen[id(side)] if each.kind == kind and model_id in (None, each.model_id))
        return tuple(sorted(found)[-1:])

    def has_token(side: Identity) -> bool:
        rival = other if side is own else own
        if side.token_hash is None or side.home in barred or last(rival, "ended"):
            return False
        return not tokens.is_in(ended, side.token_hash)

    barred = frozenset(
        model_id
        for side, rival in ((own, other), (other, own))
        for model_id in side.barred
        if model_id in rival.barred or last(side, "barred", model_id) or not last(rival, "issued", model_id)
    )
    newer = max(own, other, key=lambda side: (last(side, "issued"), has_token(side), last(side, "moved")))
    both = _with_payments(_with_withdrawals(own, other), other)
    holder = newer if has_token(newer) else replace(newer, **_NO_TOKEN)
    return replace(
        both,
        token_hash=holder.token_hash,
        home=holder.home,
        expires_at=holder.expires_at,
        moved=holder.moved,
        models=other.models | own.models,
        barred=barred,
        events=tuple(sorted({*own.events, *other.events})) if unseen[id(other)] else own.events,
        max_examples=max(own, other, key=lambda side: last(side, "cap")).max_examples,
        epsilon=max(own, other, key=lambda side: last(side, "epsilon")).epsilon,
        paused=max(own, other, key=lambda side: last(side, "pause")).paused,
    )

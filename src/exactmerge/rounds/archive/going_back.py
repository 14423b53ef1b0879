"""What survives of sites when a model or a whole ledger goes back. See journal/site-identity.md.

Nothing does go back: all that any history knows of them is merged, and each site then stays with the model that has it.
A restore, a recovery, a node that returns from one, and the upgrade of an older ledger all take the same `steps`.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin
from exactmerge.rounds.identity import expiry, identities, old_sites, tokens, withdrawal
from exactmerge.rounds.review import returning
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Enrolment, Identity
from exactmerge.rounds.state.fencing import Decide
from exactmerge.rounds.state.lasting import Lasting
from exactmerge.rounds.state.ledger import Delete, Put, Transaction, joined
from exactmerge.rounds.state.view import Roster, View
from exactmerge.rounds.state.write_batches import BATCH_OPERATIONS, cut, write_bytes


def united(sources: Sequence[Lasting]) -> tuple[Lasting, list[old_sites.Ids]]:
    """All that they know, and for each the ids of its sites that had none. In a tie, the first one wins."""
    known, ids = Lasting(), [old_sites.Ids() for _ in sources]
    for source in sources:
        for model_id, tombstones in source.ended.items():
            known.ended.setdefault(model_id, set()).update(tombstones)
        for model_id, items in source.dates.items():
            known.dates[model_id] = expiry.merged(known.dates.get(model_id, {}), items)
        for model_id, version in (*source.reached.items(), *((it.id, returning.seen(it)) for it in source.models)):
            known.reached[model_id] = max(version, known.reached.get(model_id, 0))
    for model_id, digest in list(old_sites.ended_by_name(sources, known.ended)):
        known.ended.setdefault(model_id, set()).add(digest)
    ended = set[str]().union(*known.ended.values())

    def add(site_id: str, record: Identity) -> None:
        own = known.records.get(site_id, record)
        known.records[site_id] = kept = identities.merged(own, record, ended)
        for lost in (own, record):
            if lost.events and lost.token_hash and lost.token_hash != kept.token_hash:
                known.ended.setdefault(lost.home, set()).add(lost.token_hash[: tokens.DIGITS])

    for source, own_ids in zip(sources, ids, strict=True):
        for site_id, record in source.records.items():
            add(site_id, record)
        for site_id, record, enrolled in old_sites.records(source, known):
            add(site_id, record)
            own_ids |= enrolled
    return known, ids


def steps(view: View, others: Sequence[Lasting], now: float, restored: Roster | None = None) -> list[Decide]:
    """Towards a ledger that knows all that the others do. Each decides anew, so an admin's change may come between.

    `restored` is the unfinished model whose sites are to be written, and is the only model of the last of the others.
    """
    known, ids = united([Lasting.of(view), *others])
    if restored:
        ends = [each.expires_at for each in known.records.values() if each.home == restored.id and each.token_hash]
        known.dates[restored.id] = expiry.as_deleted_by_format_7(
            view, restored.id, known.dates.get(restored.id, {}), ends
        )
    enrolled = ids[0] | (ids[-1] if restored else {})
    names = {
        each.id or enrolled.get((model.id, site), ""): site
        for model in (*view.finished_models, *filter(None, [restored]))
        for site, each in model.sites.items()
    }
    merging = _Merging(known, set[str]().union(*known.ended.values()), enrolled, names, restored, now)
    tombstones = (tokens.ended(model_id, each) for model_id, some in known.ended.items() for each in sorted(some))
    unheard = cut((each for each in tombstones if each.key not in view.raw), write_bytes)
    living = {model.id: returning.seen(model) for model in view.finished_models}
    beyond = ((model_id, version) for model_id, version in known.reached.items() if version > living.get(model_id, 0))
    notes = (partial(returning.note_reached, model_id=model_id, version=version) for model_id, version in beyond)
    found: list[Decide] = [
        *(step for step in notes if step(view)),
        *(step for model_id in known.dates for step in merging.dates(view, model_id)),
        *merging.sites(view),
        # Last, since a ledger that has an old tombstone by name is taken to have heeded it.
        *(partial(_put, facts=facts) for facts in unheard),
    ]
    return [*found, _drop_old_dates] if _drop_old_dates(view) else found


def upgrade(view: View, now: float) -> list[Decide]:
    """The steps that give a ledger from before 0.8.0 its records. A node takes them as it starts."""
    sites = (each for model in view.finished_models for each in model.sites.values())
    is_older = _drop_old_dates(view) or not all(each.id or each.erased for each in sites)
    return steps(view, [], now) if is_older else []


def _put(_: View, facts: Iterable[Put]) -> Transaction:
    return Transaction((), tuple(facts))


def _drop_old_dates(view: View) -> Transaction | None:
    is_left = any(key.startswith("expiry/") for key in view.raw)
    return Transaction((), (Delete("expiry/", prefix=True),)) if is_left else None


@dataclass(frozen=True)
class _Merging:
    known: Lasting
    ended: set[str]  # the digests of all its models' tokens
    enrolled: old_sites.Ids
    names: dict[str, str]  # by id, of the sites that some model has
    restored: Roster | None
    now: float

    def dates(self, view: View, model_id: str) -> Iterator[Decide]:
        items = [item for item in self.known.dates[model_id] if item[: tokens.DIGITS] not in self.ended]
        for batch in cut(sorted(items, key=lambda item: item not in expiry.OF_MODEL), len):
            if (step := partial(self._some_dates, model_id=model_id, items=batch))(view):
                yield step

    def _some_dates(self, view: View, model_id: str, items: Sequence[str]) -> Transaction | None:
        """A living model's policy follows its terms."""
        keys = {item: expiry.key(model_id, item) for item in items}
        own = {item: value for item, key in keys.items() if (value := view.value(key))}
        kept = expiry.merged(own, {item: self.known.dates[model_id][item] for item in items})
        writes = [Put(keys[item], value) for item, value in kept.items() if value != own.get(item)]
        for model in view.finished_models if expiry.TERMS in kept else ():
            policy = replace(model.policy, token_lifetime_s=expiry.decode_terms(kept[expiry.TERMS]).lifetime_s)
            if model.id == model_id and policy != model.policy:
                writes.append(Put(key_of.policy(model.name), encode(policy)))
        return view.guarded(*writes) if writes else None

    def sites(self, view: View) -> Iterator[Decide]:
        changes = {site_id: change for site_id in self._unsettled(view) if (change := self.site(view, site_id)).writes}

        def size(site_id: str) -> int:
            return sum(map(write_bytes, changes[site_id].writes))

        def operations(site_id: str) -> int:
            """With room for an admin's change before the step, unless only the unfinished model has had the site."""
            is_out_of_reach = self.restored and self.known.records[site_id].models.keys() == {self.restored.id}
            return max(len(changes[site_id].guards), len(changes[site_id].writes)) + (0 if is_out_of_reach else 2)

        return (partial(self._some_sites, site_ids=batch) for batch in cut(changes, size, BATCH_OPERATIONS, operations))

    def _some_sites(self, view: View, site_ids: Sequence[str]) -> Transaction | None:
        return joined(self.site(view, site_id) for site_id in site_ids)

    def _unsettled(self, view: View) -> Iterator[str]:
        """The ids of all but the sites that have only ever had one model, and of which there is no news."""
        restored = self.restored.sites.values() if self.restored else ()
        arriving = {*self.enrolled.values(), *(each.id for each in restored)}
        for site_id, record in self.known.records.items():
            has_news = record != view.identities.get(site_id) or tokens.is_in(self.ended, record.token_hash)
            if has_news or site_id in arriving or len(record.models) > 1:
                yield site_id

    def _enrolments(self, view: View, site_id: str, record: Identity) -> dict[str, Enrolment]:
        """By the model's name: those of finished models, and last that of the restored one."""
        site, found = self.names.get(site_id, ""), dict[str, Enrolment]()
        named = filter(None, map(view.models.get, record.models.values()))
        models: list[Roster | None] = [*(model for model in named if model.version >= 0), self.restored]
        for model in filter(None, models):
            each = model.sites.get(site)
            if each and not each.erased and (each.id or self.enrolled.get((model.id, site))) == site_id:
                found[model.name] = replace(each, id=site_id)
        return found

    def site(self, view: View, site_id: str) -> Transaction:
        heard, site = self.known.records[site_id], self.names.get(site_id, "")
        record = identities.merged(view.identities.get(site_id, heard), heard, self.ended)
        enrolments, further = self._enrolments(view, site_id, record), list[Put]()
        models = (view.models[name] for name, each in enrolments.items() if not each.moved_to)
        home = max(
            (model for model in models if model.id not in record.barred),
            key=lambda model: (model.version >= 0, bool(enrolments[model.name].token_hash), model.id == record.home),
            default=None,
        )
        if home and home.id != record.home:
            is_in_doubt = record.home in view.locked and home.version < 0
            arrived, further = expiry.moved(view, record, home.id, expiry.lifetime_of(view, home.id), self.now)
            further += (
                [tokens.ended(record.home, record.token_hash)] if record.token_hash and not arrived.token_hash else []
            )
            record = identities.after(arrived, "moved", home.id, self.now, models=record.models | {home.id: home.name})
            further += [tokens.still_locked(view, home.id)] if is_in_doubt else []
        heard_of = record.withdrawals, record.heeded
        for name in [name for name, each in enrolments.items() if (each.withdrawals, each.heeded) != heard_of]:
            model = self.restored if self.restored and self.restored.name == name else view.models[name]
            record = withdrawal.covering(record, model.id, model.version)  # The model is from before a withdrawal.
            enrolments[name] = replace(enrolments[name], withdrawals=record.withdrawals)
        lines = list[Transaction | None]()
        for name, each in enrolments.items():
            if view.models[name].version >= 0 and each.token_hash not in (None, record.token_hash):
                enrolments[name] = replace(each, unused=False)  # The other history may have seen it used.
                if record.token_hash is None:
                    lines.append(admin.logged(Transaction((), ()), self.now, "revoke_token", f"{name}: {quote(site)}"))
        change = identities.recorded(view, site, {site_id: record}, enrolments)
        return joined([change, Transaction((), tuple(further)), *lines]) or change

"""A site's word that it has withdrawn records, after which none of its earlier work counts. See journal/withdrawal.md.

Its lasting record has the id of each withdrawal, and work counts only if its pull has heeded them all. For work that
does not show its pull, the record also has each model's newest version at the last withdrawal.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from exactmerge.errors import Refused, quote
from exactmerge.formats.withdrawal import Withdrawing
from exactmerge.limits import WITHDRAWALS
from exactmerge.rounds import admin
from exactmerge.rounds.identity import identities
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Identity, Round, tag
from exactmerge.rounds.state.ledger import Transaction, joined
from exactmerge.rounds.state.view import Model, View


def declare(view: View, name: str, site: str, asked: Withdrawing, spare_id: str, now: float) -> Transaction | None:
    """The word also holds at each model that the site has come from, since a take-over can be undone.

    `spare_id` names a withdrawal that has come without an id.
    """
    model = view.model(name)
    site_id, record = identities.of(view, model, site)
    own_id, version = asked.id or spare_id, asked.version
    if own_id in record.withdrawal_ids or (asked.id is None and _is_late_repeat(model, record, version)):
        return None
    if version and version > model.version and not model.round.forks:  # It would shut work out until that version.
        raise Refused(f"model {name} has never had a version {version}; its newest is {model.version}")
    if len(record.withdrawal_ids) >= WITHDRAWALS:
        raise Refused(
            f"this site has made {WITHDRAWALS:,} withdrawals, the most that its record holds; ask the admin to erase "
            "it, and to enrol it under another name",
            "too_large",
        )
    records, models = _sharing(view, site, site_id, covering(record, model.id, version or 0)), list[Model]()
    for other_id, other in records.items():
        other = replace(other, withdrawal_ids=tuple(dict.fromkeys((*other.withdrawal_ids, own_id))))
        for each in (each for each in identities.enrolled_at(view, site, other_id, other) if each.version >= 0):
            other = covering(other, each.id, each.version)
            models.append(each)
        records[other_id] = other
    keys = [f"{table}/{each.name}" for each in models for table in ("model", "asked")]
    keys += [key_of.entry(each.name, site) for each in models]
    steps = [identities.recorded(view, site, records), Transaction((*map(view.unchanged, keys),), ())]
    detail = f"{name}: {quote(site)}, at version {model.version}"
    for each in (each for each in models if _can_take_back(each, site)):
        steps.append(admin.redirect(view, each, without(each, each.round, [site])))
        detail += f"; its upload to round {each.round.number} of {each.name} (unpublished) is set aside"
    return admin.logged(joined(steps), now, "withdraw", detail)


def _sharing(view: View, site: str, site_id: str, record: Identity) -> identities.Records:
    """The site's record, and each of its name that has had a model in common with one of these.

    Such a record can have taken the site's place at a model while its upload was there, even in a snapshot.
    """
    left = {
        other_id: other
        for other_id, other in identities.named(view, site).items()
        if other_id != site_id and not all(identities.is_erased(other, model_id) for model_id in other.models)
    }
    found = [(site_id, record)]
    for _, known in found:  # It grows.
        found += [(each, left.pop(each)) for each in list(left) if left[each].models.keys() & known.models.keys()]
    return dict(found)


def _is_late_repeat(model: Model, record: Identity, version: int | None) -> bool:
    """Of a request without an id. While its version is the newest, the site may have pulled again since the last."""
    if version is None:
        raise Refused("a withdrawal needs an `id`: 16 to 32 random hex digits, and the same in a repeat")
    return version < model.version and version <= record.withdrawn.get(model.id, -1)


def covering(record: Identity, model_id: str, version: int) -> Identity:
    """With no work counting from this version of that model, or from an earlier one, unless it shows its pull."""
    return replace(record, withdrawn=record.withdrawn | {model_id: max(version, record.withdrawn.get(model_id, 0))})


def overtaken_uploads(model: Model, current: Round) -> list[str]:
    """The sites that count in this round, though another history has heard that they have withdrawn records since."""
    return [site for site in _counting(model, current) if model.is_withdrawn(site)]


def _counting(model: Model, current: Round) -> list[str]:
    uploaded = (site for site, entry in model.entries.items() if entry.round == current.number)
    return [site for site in uploaded if not current.sets_aside(site, current.number)]


def without(model: Model, current: Round, sites: Sequence[str]) -> Round:
    """The round less these sites' uploads. A closed one that has too few left opens again, for their new work."""
    changed = replace(current, withdrawn=current.withdrawn.union(map(tag, sites)))
    least = min(filter(None, (current.min_sites, model.policy.min_sites)), default=1)
    if sites and not current.open and len(_counting(model, changed)) < least:
        return replace(changed, open=True, closed_at=0.0, min_sites=None)
    return changed


def set_aside_overtaken(view: View, now: float) -> Transaction | None:
    """For one model at a time, once another history has brought news of withdrawals."""
    for model in view.finished_models:
        if sites := [site for site in model.withdrawn_but_counted if _can_take_back(model, site)]:
            current = without(model, model.round, sites)
            detail = f"round {current.number} goes on without the withdrawn uploads of {obstacles.listed(sites, 100)}"
            return admin.logged(admin.redirect(view, model, current), now, "exclude", f"{model.name}: {detail}")
    return None


def _can_take_back(model: Model, site: str) -> bool:
    """Once a site has fetched the held version, a merge without this upload would show that site the very update."""
    return model.has_upload_of(site) and not model.is_set_aside(site) and not model.is_fetched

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
    """`spare_id` names a withdrawal that has come without an id."""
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
    models, records = _concerned(view, model, site), {site_id: covering(record, model.id, version or 0)}
    for each in models:
        other_id, other = identities.of(view, each, site)
        other = records.get(other_id, other)
        ids = tuple(dict.fromkeys((*other.withdrawal_ids, own_id)))
        records[other_id] = covering(replace(other, withdrawal_ids=ids), each.id, each.version)
    keys = [f"{table}/{each.name}" for each in models for table in ("model", "asked")]
    keys += [key_of.entry(each.name, site) for each in models]
    steps = [identities.recorded(view, site, records), Transaction((*map(view.unchanged, keys),), ())]
    detail = f"{name}: {quote(site)}, at version {model.version}"
    for each in (each for each in models if _can_take_back(each, site)):
        steps.append(admin.redirect(view, each, without(each, each.round, [site])))
        detail += f"; its upload to round {each.round.number} of {each.name} (unpublished) is set aside"
    return admin.logged(joined(steps), now, "withdraw", detail)


def _concerned(view: View, model: Model, site: str) -> list[Model]:
    """With each that the site has come from, since a take-over can be undone.

    Another record may have the site's name there by now, and with that its upload. It shares the withdrawal then.
    """
    found = [model]
    left = {each.id: each for each in view.finished_models if site in each.sites and not each.sites[site].erased}
    del left[model.id]
    for known in found:  # It grows.
        found += [left.pop(each) for each in identities.of(view, known, site)[1].models if each in left]
    return found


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

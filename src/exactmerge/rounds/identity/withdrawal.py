"""A site's word that it has withdrawn records, after which none of its earlier work counts. See journal/withdrawal.md.

Its lasting record has, for each model, the newest version that it may have trained from with those records.
"""

from msgspec.structs import replace

from exactmerge.errors import Refused, quote
from exactmerge.rounds import admin
from exactmerge.rounds.identity import identities
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Identity, Round, tag
from exactmerge.rounds.state.ledger import Transaction, joined
from exactmerge.rounds.state.view import Model, View


def declare(view: View, name: str, site: str, version: int, now: float) -> Transaction | None:
    """`version` is the newest that the site knew of. It tells a repeat, which must not reach the work done since.

    The word also holds at each model that the site has come from, since a take-over can be undone.
    """
    model = view.model(name)
    site_id, record = identities.of(view, model, site)
    if record.withdrawn.get(model.id, -1) >= version:
        return None
    if version > model.version and not model.round.forks:  # Nothing could let the site back in before that version.
        raise Refused(f"model {name} has never had a version {version}; its newest is {model.version}")
    models = [each for each in identities.enrolled_at(view, site, site_id, record) if each.version >= 0]
    record = covering(replace(record, withdrawals=record.withdrawals + 1), model.id, version)
    for each in models:
        record = covering(record, each.id, each.version)
    heeded = {each.name: replace(each.sites[site], withdrawals=record.withdrawals) for each in models}
    keys = [f"{table}/{each.name}" for each in models for table in ("model", "asked")]
    keys += [key_of.entry(each.name, site) for each in models]
    steps = [identities.recorded(view, site, {site_id: record}, heeded), Transaction((*map(view.unchanged, keys),), ())]
    detail = f"{name}: {quote(site)}, up to version {record.withdrawn[model.id]}"
    for each in (each for each in models if _can_take_back(each, site)):
        steps.append(admin.redirect(view, each, replace(each.round, dropped=each.round.dropped | {tag(site)})))
        detail += f"; its upload to round {each.round.number} of {each.name} (unpublished) is set aside"
    return admin.logged(joined(steps), now, "withdraw", detail)


def covering(record: Identity, model_id: str, version: int) -> Identity:
    """With no work counting from this version of that model, or from an earlier one."""
    return replace(record, withdrawn=record.withdrawn | {model_id: max(version, record.withdrawn.get(model_id, 0))})


def overtaken_uploads(model: Model, current: Round) -> list[str]:
    """The sites that count in this round, though another history has heard that they have withdrawn records since."""
    barred = (
        site
        for site, each in model.sites.items()
        if each.withdrawn is not None and current.number <= each.withdrawn + 1
    )
    uploaded = (site for site in barred if site in model.entries and model.entries[site].round == current.number)
    return [site for site in uploaded if not current.sets_aside(site, current.number)]


def set_aside_overtaken(view: View, now: float) -> Transaction | None:
    """For one model at a time, once a node has brought news of withdrawals that a recovery had missed."""
    for model in view.models.values():
        overtaken = overtaken_uploads(model, model.round) if model.version >= 0 else ()
        if sites := [site for site in overtaken if _can_take_back(model, site)]:
            without = replace(model.round, dropped=model.round.dropped.union(map(tag, sites)))
            detail = f"round {without.number} goes on without the withdrawn uploads of {obstacles.listed(sites, 100)}"
            return admin.logged(admin.redirect(view, model, without), now, "exclude", f"{model.name}: {detail}")
    return None


def _can_take_back(model: Model, site: str) -> bool:
    """Once a site has fetched the held version, a merge without this upload would show that site the very update."""
    return model.has_upload_of(site) and not model.is_set_aside(site) and model.asked.shown != model.round.number

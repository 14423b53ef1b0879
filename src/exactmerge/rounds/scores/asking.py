"""The admin's requests for scores, and the record that a site has fetched a held version."""

from collections.abc import Sequence

from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.documents import encode
from exactmerge.formats.scores import BEST, HELD, OPEN_REQUESTS, ScoreRequest, Which
from exactmerge.rounds.admin import logged
from exactmerge.rounds.review import exposure, obstacles, returning
from exactmerge.rounds.scores.filing import had_another_merge, shown_to
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Ask, Asked
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import Model, View

SHOWN_ROUNDS = 64  # of which the ledger remembers that a site fetched a merge that was then withdrawn


def _write(view: View, model: Model, asked: Asked) -> Transaction:
    key = key_of.asked(model.name)
    relied_on = (key, key_of.model(model.name), key_of.held(model.name))
    return Transaction(tuple(map(view.unchanged, relied_on)), (Put(key, encode(asked)),))


def _open(model: Model) -> dict[str, Ask]:
    def is_stored(manifest: str, number: int) -> bool:
        stored = model.versions.get(number) or (model.held if exposure.may_show(model) else None)
        return stored is not None and stored.manifest == manifest

    return {manifest: ask for manifest, ask in model.asked.requests.items() if is_stored(manifest, ask.version)}


def open_requests(model: Model, site: str | None) -> tuple[ScoreRequest, ...]:
    """Of this site, or with None of any."""
    return tuple(
        ScoreRequest(ask.version, manifest, ask.at)
        for manifest, ask in _open(model).items()
        if site is None or ask.sites is None or model.sites[site].number in ask.sites
    )


def _number(model: Model, which: Which) -> int:
    if which == BEST:
        if model.best is None:
            raise Refused(
                f"model {model.name} has no best version: it takes the policy --best, and scores", "not_found"
            )
        return model.best
    if which in (HELD, model.round.number) and model.round.has_returned:
        raise Refused(f"no site may fetch the held version, since {returning.decision(model)}", "exposed_update")
    if which in (HELD, model.round.number) and exposure.held_for(model):
        raise Refused(f"no site may fetch the held version, since {exposure.decision(model)}", "exposed_update")
    if which in (HELD, model.round.number) and model.policy.hold and not (model.round.open or model.held):
        obstacles.check(model)
        raise Unavailable(f"version {model.round.number} is being merged, and cannot be scored yet", "merging")
    if which == HELD and not model.held:
        raise Refused(f"model {model.name} holds no version for approval", "not_found")
    return model.round.number if isinstance(which, str) else which


def request(
    view: View, name: str, versions: Sequence[Which], sites: Sequence[str] | None, now: float
) -> Transaction | None:
    """It replaces any earlier request for the same version."""
    model = view.model(name)
    if unknown := [site for site in sites or () if site not in model.sites]:
        raise Refused(f"model {name} has no site {obstacles.listed(unknown)}", "not_found")
    named = None if sites is None else frozenset(model.sites[site].number for site in sites)
    numbers, requests = sorted({_number(model, which) for which in versions}), _open(model)
    for number in numbers:
        requests[model.stored(number).manifest] = Ask(
            number, now, named, model.version, number in model.ranking.first_scored
        )
        if number == model.round.number and named is None:
            raise Refused("only sites that you name may fetch a held version; give --sites (sites=)")
    if len(requests) > OPEN_REQUESTS:
        raise Refused(f"at most {OPEN_REQUESTS} versions can be asked for at once; cancel the others", "too_large")
    detail = (
        f"{name}: version {', '.join(map(str, numbers))}, of {obstacles.listed(sites, 100) if sites else 'all sites'}"
    )
    return logged(_write(view, model, replace(model.asked, requests=requests)), now, "request_scores", detail)


def cancel(view: View, name: str, now: float) -> Transaction | None:
    model = view.model(name)
    transaction = _write(view, model, replace(model.asked, requests={})) if model.asked.requests else None
    return logged(transaction, now, "cancel_requests", f"{name}: for scores")


def show(view: View, name: str, site: str, number: int, now: float) -> Transaction | None:
    """No byte of a held version may leave before this has landed. It and an exclusion guard against each other."""
    model = view.model(name)
    version = shown_to(model, site, number)
    if number != model.round.number or model.asked.shown == number:
        return None
    detail = f"{name}: version {number}, manifest {version.manifest}, first by {quote(site)}"
    doubtful = [item for item in model.asked.first_shown.items() if had_another_merge(model, item[0])]
    first_shown = dict([*doubtful, (number, version.manifest)][-SHOWN_ROUNDS:])
    shown = replace(model.asked, shown=number, first_shown=first_shown)
    return logged(_write(view, model, shown), now, "fetch_held", detail)

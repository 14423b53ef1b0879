"""Ends the tokens that a site has in other histories, whose digests a model that was put back does not know.

Like all marks in a model's set of ended tokens, these pass to any history that a restore or a recovery brings back.
"""

from collections.abc import Iterable, Iterator

import msgspec

from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds import tokens
from exactmerge.rounds.ledger import Put
from exactmerge.rounds.view import Model, View

FORK = "fork-"


def ending(model: Model, site: str) -> list[Put]:
    """For an admin's revocation or rotation. The first mark tells another history to look for the second."""
    forks = [FORK + digest(encode(fork))[:16] for fork in model.round.forks[-1:]]
    return [tokens.ended(model.round.model_id, each) for each in (*forks, *marks_for(site, forks))]


def _first_enrolled(view: View, model: Model) -> int | None:
    """The number of the first site that was enrolled after the model was last put back."""
    if (fact := view.raw.get(f"enrolled/{model.name}")) is None:
        return None
    forks, number = msgspec.json.decode(fact.value or b"", type=tuple[int, int])
    return number if forks == len(model.round.forks) else None


def enrolling(view: View, model: Model, number: int) -> list[Put]:
    forks = len(model.round.forks)
    is_first = forks and _first_enrolled(view, model) is None
    return [Put(f"enrolled/{model.name}", encode((forks, number)))] if is_first else []


def has_newer_token(view: View, model: Model, site: str) -> bool:
    """Whether any token that the site has is from after the model was last put back."""
    first, enrolment = _first_enrolled(view, model), model.sites[site]
    is_new = first is not None and enrolment.number >= first and not (enrolment.moved or enrolment.numbered_in)
    return is_new or any(each.key in view.raw for each in ending(model, site)[1:])


def came_before(other: View, model: Model) -> bool:
    """Whether the model was put back since that history, which therefore was given up."""
    forks = model.round.forks
    same = (each.round for each in other.models.values() if each.round.model_id == model.round.model_id)
    return any(each.number and each.forks != forks and each.forks == forks[: len(each.forks)] for each in same)


def forks_in(ended: Iterable[str]) -> list[str]:
    return [each for each in ended if each.startswith(FORK)]


def marks_for(site: str, forks: Iterable[str]) -> list[str]:
    return [digest(encode([site, fork])) for fork in forks]


def outlived(model: Model, ended: frozenset[str]) -> Iterator[str]:
    """For a snapshot. The marks that it has seen have done their work, and must end none of its tokens."""
    forks = forks_in(ended)
    for site, enrolment in model.sites.items():
        for mark in marks_for(site, forks):
            if enrolment.token_hash and tokens.any_in(ended, [mark]):
                yield tokens.outlives(enrolment.token_hash, mark)[: tokens.DIGITS]


def has_ended(site: str, token_hash: str, forks: Iterable[str], ended: frozenset[str]) -> bool:
    found = (mark for mark in marks_for(site, forks) if tokens.any_in(ended, [mark]))
    return any(not tokens.any_in(ended, [tokens.outlives(token_hash, mark)]) for mark in found)

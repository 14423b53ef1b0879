"""Which sites a round asks to train, under the policy `sample`. See journal/sampling.md.

The sites take turns in laps. Each lap has them all once, in an order that the model's id and the lap's number seed.
A draw only asks: the round takes any other site's upload too, but does not close any sooner for it.
"""

from collections.abc import Iterator
from itertools import count

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.limits import SAMPLE
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Draw
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.site_sets import name_hash
from exactmerge.rounds.state.view import Model, View


def check_policy(policy: Policy) -> None:
    if policy.sample is None:
        return
    if policy.sample < (least := policy.min_sites or obstacles.MIN_SITES):
        raise Refused(f"sample ({policy.sample}) must be at least min_sites ({least}); raise it, or lower that")
    if isinstance(policy.close_at, int) and policy.sample < policy.close_at:
        raise Refused(f"sample ({policy.sample}) must be at least close_at ({policy.close_at})")
    if policy.round_every_s is None:
        raise Refused(
            "a model with a sample needs a deadline, since the sites that a round draws may be away; "
            "set --round-every (round_every_s) to the longest that a round may wait for them"
        )


def takes_turns(model: Model) -> bool:
    """Whether this round or the next asks only some of the sites."""
    return model.drawn is not None or (model.policy.sample is not None and model.policy.sample < len(model.roll.names))


def is_drawn(model: Model, site: str) -> bool:
    """Not after a withdrawal without an id, which no pull can name, so that no work on this version could count."""
    if model.sits_out(site) and (site in model.roll.paused or not model.sites[site].heeded):
        return False
    return model.drawn is None or name_hash(site) in model.drawn


def awaited(model: Model) -> set[str]:
    """The sites that the round asks, and that can still upload."""
    roll = model.roll
    if roll.awaited is None:
        valid = (
            roll.names[each] for each in (roll.names if model.drawn is None else model.drawn) if each in roll.names
        )
        roll.awaited = {site for site in valid if not (model.has_upload_of(site) or model.sits_out(site))}
    return roll.awaited if model.round.open else set()


def short_of_close(model: Model) -> int | None:
    """How many more uploads `close_at` waits for, if it is set."""
    close_at = model.policy.close_at
    if close_at is None:
        return None
    if close_at == "all":
        return len(awaited(model))
    if model.drawn is None:
        close_at = min(close_at, model.valid_tokens - absent) if (absent := model.sitting_out) else close_at
        return max(0, close_at - len(model.accepted))
    model.turnout.catch_up(model.drawn, model.accepted)
    return max(0, min(close_at - model.turnout.drawn, len(awaited(model))))


def _places(hashes: NDArray[np.uint64], seed: int) -> NDArray[np.uint64]:
    """SplitMix64's mixing. It is one to one, so no two sites share a place."""
    places: NDArray[np.uint64] = hashes ^ np.uint64(seed)
    places = (places ^ (places >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    places = (places ^ (places >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    places ^= places >> np.uint64(31)
    return places


def _turns(model: Model, last: Draw) -> Iterator[tuple[int, int, int]]:
    """The lap, the place and the site of each turn after those that `last` took."""
    hashes = model.roll.hashes
    for lap in count(last.lap):
        places = _places(hashes, name_hash(f"{model.round.model_id}/{lap}"))
        order = np.argsort(places)
        taken = np.count_nonzero(places <= np.uint64(last.place)) if lap == last.lap else 0
        yield from ((lap, places.item(at), hashes.item(at)) for at in order[taken:])


def _filled(model: Model, draw: Draw, size: int) -> Draw:
    """With the next sites in turn. One whose turn comes while it is in the draw already is owed that turn."""
    valid = model.roll.names.keys() - map(name_hash, model.roll.paused)
    if size >= len(valid) or size > SAMPLE:
        return replace(draw, sites=None)
    sites, owed, lap, place = set(draw.sites or ()), dict[int, None](), draw.lap, draw.place

    def take(site: int) -> None:
        if site in sites or len(sites) == size:
            owed[site] = None
        else:
            sites.add(site)

    for site in filter(valid.__contains__, draw.owed):
        take(site)
    turns = _turns(model, draw)
    while len(sites) < size:
        lap, place, site = next(turns)
        if site in valid:
            take(site)
    return replace(draw, sites=frozenset(sites), lap=lap, place=place, owed=tuple(owed)[:SAMPLE])


def next_draw(model: Model) -> Draw | None:
    """For the round that opens next. A round that was discarded or rolled back has used up nobody's turn."""
    size, last = model.policy.sample, model.round.draw or Draw()
    if size is None:
        return None
    if model.round.restores is not None and len(last.sites or ()) == size:
        kept = frozenset(site for site in last.sites or () if site in model.roll.names)
    else:
        kept = frozenset()
    return _filled(model, replace(last, sites=kept, widened_at=0.0), size)


def _record(view: View, model: Model, draw: Draw, open_for_s: float) -> Transaction:
    draw = replace(draw, widened_at=model.round.opened_at + open_for_s, opened_at=model.round.opened_at)
    key = key_of.model(model.name)
    guards = (view.unchanged(key), view.unchanged(key_of.policy(model.name)))
    return Transaction(guards, (Put(key, encode(replace(model.round, draw=draw))),))


def first_draw(view: View, model: Model, open_for_s: float) -> Transaction | None:
    """A model's first round opens before it has sites. So it draws when the first of them uses its token."""
    if model.joined or model.drawn or not (model.policy.sample and model.round.open):
        return None
    return _record(view, model, _filled(model, Draw(), model.policy.sample), open_for_s)


def widens_in_s(model: Model, open_for_s: float) -> float | None:
    """Until the round asks more sites, unless those that it has asked bring enough. None if it will not."""
    current = model.round
    if not (current.open and current.draw and model.drawn and model.round_s) or model.has_ended:
        return None
    if not any(found.code in ("too_few_sites", "exposed_update") for found in obstacles.of(model)):
        return None
    if not awaited(model):
        return 0.0
    # A restore or the end of a pause opens the round anew, and so gives its sites their whole time again.
    is_same_opening = current.draw.opened_at in (None, current.opened_at)
    drawn_after_s = max(0.0, current.draw.widened_at - current.opened_at) if is_same_opening else 0.0
    return max(0.0, drawn_after_s + model.round_s - open_for_s)


def widen(view: View, name: str, open_for_s: float) -> Transaction | None:
    """Doubles the draw, so that a few deadlines reach every site, however many are away."""
    model = view.model(name)
    draw = model.round.draw
    if not (draw and draw.sites) or widens_in_s(model, open_for_s) != 0:
        return None
    return _record(view, model, _filled(model, draw, 2 * len(draw.sites)), open_for_s)

"""Which sets of uploads may make a version: enough sites behind every change, and none with undue weight.

A close checks this, and so does the publish, since an upload, a cap or an exclusion can come between the two. Each
obstacle has a way out that its message names, and a round can always be discarded.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, filterfalse, islice

import numpy as np

from exactmerge.errors import Refused, quote
from exactmerge.formats.charges import TIMES_MEDIAN, check_not_dominant
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.review import Obstacle
from exactmerge.rounds.state.facts import Claims, Precedent
from exactmerge.rounds.state.totals import Tally
from exactmerge.rounds.state.view import Model

MIN_SITES = 3  # With two, each can work out the other's update. Three can still give one away: see exposure.py.
NAMED = 10  # sites in a message


def listed(sites: Sequence[str], most: int = NAMED) -> str:
    return ", ".join(map(quote, sites[:most])) + (f" and {len(sites) - most} more" if len(sites) > most else "")


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def min_sites(model: Model) -> int:
    """The minimum in force. Once a round is closed no more uploads can come, so it can only fall.

    A revoked site that has pulled still counts, or its leaving would publish a round that rightly waits.
    """
    least = min_sites_with(model, ())
    return least if model.round.open else min(least, model.round.min_sites or least)


def min_sites_with(model: Model, arriving: Iterable[str]) -> int:
    """Of its open rounds, if it had these sites too."""

    def counts(site: str) -> bool:
        return site in model.sites and (model.sites[site].token_hash is not None or has_pulled(model, site))

    enrolled = chain(filter(counts, model.sites), filterfalse(counts, arriving))
    return model.policy.min_sites or max(1, len(list(islice(enrolled, MIN_SITES))))


def has_pulled(model: Model, site: str) -> bool:
    return site in model.joined or site in model.entries or model.sites[site].came_used


def is_to_join(model: Model, site: str) -> bool:
    """Whether this use of the site's token must go on record. After MIN_SITES, no more can change the minimum."""
    return site not in model.joined and len(model.joined) < MIN_SITES


def too_few_remain(name: str, remaining: int, least: int, close_at: int | str | None) -> str:
    """What to do about a model whose valid tokens are fewer than its minimum."""
    advice = f"{counted(remaining, 'site')} can still take part, and a round needs {least} (min_sites). Enrol more"
    if not remaining:
        return advice
    is_too_high = isinstance(close_at, int) and close_at > remaining
    options = f"--min-sites {remaining}" + f" --close-at {remaining}" * is_too_high
    risk = "; with fewer than three, a site can work out another's update" if remaining < MIN_SITES else ""
    return f"{advice}, or run `exactmerge model policy {name} {options}`. That applies to the round under way too{risk}"


def cap_of(model: Model, site: str) -> int | None:
    return model.sites[site].max_examples or model.policy.max_examples


def claims_of(uploads: Sequence[Receipt]) -> Claims:
    ordered = sorted(receipt.examples for receipt in uploads)
    return Claims(sum(ordered), ordered[min(len(ordered) - 1, (len(ordered) + 1) // 2)])


def _tally(model: Model) -> Tally:
    model.tally.catch_up(model.counted, model.entries, partial(cap_of, model))
    return model.tally


def _most_beside(ordered: Sequence[int], count: int, total: int) -> int:
    """The largest claim that would not dominate the first `count` of these, which add up to `total`."""
    return max(total, TIMES_MEDIAN * ordered[count // 2])


def _is_dominant(model: Model, site: str, ordered: Sequence[int], total: int) -> bool:
    """Whether the last of these claims, which is this site's, dominates the others."""
    others = len(ordered) - 1
    return bool(others) and not cap_of(model, site) and ordered[-1] > _most_beside(ordered, others, total - ordered[-1])


def _dominant_together(model: Model, uploads: Sequence[Receipt], ordered: Sequence[int], total: int) -> list[str]:
    """The uncapped sites of the largest claims, if the least of those would dominate once the others were excluded.

    They are at most half of all, or two of three. A precedent refuses each such claim as it comes.
    """
    if model.round.precedent:
        return []
    is_two_of_three = len(uploads) == 3 and not any(model.entries[each.site].measures.cut_short for each in uploads)
    fewest, least = 1 if is_two_of_three else (len(ordered) + 1) // 2, 0  # the fewest sites that are left to judge by
    for rest in reversed(range(fewest, len(ordered))):
        if ordered[rest] <= TIMES_MEDIAN * ordered[fewest // 2]:
            break  # No smaller claim can dominate either.
        total -= ordered[rest]
        if ordered[rest] > _most_beside(ordered, rest, total):
            least = ordered[rest]
    return sorted(each.site for each in uploads if least and each.examples >= least and not cap_of(model, each.site))


def precedent_after_discard(model: Model) -> Precedent | None:
    """If a claim held the round up, the others' are what it is judged by from now on, as after its exclusion."""
    last, others = model.round.precedent, sorted(model.accepted, key=lambda receipt: receipt.examples)
    claims = [receipt.examples for receipt in others]
    together = set(_dominant_together(model, others, claims, sum(claims)))
    others = [receipt for receipt in others if receipt.site not in together]
    claims = [receipt.examples for receipt in others]
    while others and _is_dominant(model, others[-1].site, claims, sum(claims)):
        others.pop()
        claims.pop()
    if len(others) == len(model.accepted) or any(model.entries[each.site].measures.cut_short for each in others):
        return last
    return Precedent(model.round.number, claims_of(others), last.norms if last else ())


def most_uncapped(model: Model, site: str) -> int | None:
    """A larger claim would have held up the last round, and so would this one. None if no claim would."""
    last, entry = model.round.precedent, model.entries.get(site)
    if last is None:
        return None
    is_in_it = entry and entry.round == last.round and not (model.is_set_aside(site) or entry.measures.cut_short)
    own = entry.examples if entry and is_in_it else 0
    if last.claims.total <= own:
        return None
    tally = _tally(model)
    so_far = _most_beside(tally.claims, len(tally.claims), tally.total) if tally.claims else 0
    return max(TIMES_MEDIAN * last.claims.median, last.claims.total - own, so_far)


def check_claim(model: Model, site: str, examples: int) -> None:
    """Refuses a claim over the site's cap, or a dominant one if it has none."""
    if cap := cap_of(model, site):
        if examples > cap:
            raise Refused(f"the upload claims {examples} examples and this site may claim {cap} (max_examples)")
    elif (last := model.round.precedent) and examples > TIMES_MEDIAN * last.claims.median:
        check_not_dominant(examples, most_uncapped(model, site))


def _too_few(model: Model, least: int) -> Obstacle:
    way = "wait for more sites" if model.round.open else "discard the round"
    return Obstacle(
        "too_few_sites",
        f"round {model.round.number} has {counted(len(model.counted), 'upload')} and needs at least {least} "
        f"(min_sites); {way}" + (", or lower the minimum" if least > 1 else ""),
    )


def _exposed(model: Model, least: int) -> Iterator[Obstacle]:
    """A matrix that only a few sites change gives their updates away, however many sites the round has.

    Momentum follows from earlier rounds, so it hides no site's training. It needs cover itself.
    """
    tally = _tally(model)
    trainers = tally.changers.copy()
    trainers[list(tally.coasters)] -= np.fromiter(tally.coasters.values(), np.int64)
    behind = np.where(trainers > 0, trainers, tally.changers)
    is_thin = (behind > 0) & (behind + len(tally.by_changes.get(None, ())) < least)
    if len(thin := np.flatnonzero(is_thin)):
        wanted, trained = (int.from_bytes(np.packbits(each).tobytes()) for each in (is_thin, trainers > 0))

        def stands_behind(site: str, mask: bytes) -> int:
            coasts = int.from_bytes(model.entries[site].measures.coasts.ljust(len(mask), b"\0"))
            return int.from_bytes(mask) & wanted & ~(coasts & trained)

        groups = ((mask, group) for mask, group in tally.by_changes.items() if mask and int.from_bytes(mask) & wanted)
        sites = sorted(site for mask, group in groups for site in group if stands_behind(site, mask))
        way = "wait for more sites that train them, " if model.round.open else ""
        yield Obstacle(
            "exposed_update",
            f"fewer than {least} sites (min_sites) change {len(thin)} of the matrices, so the version would give away "
            f"the updates of {listed(sites)}; {way}exclude those sites, or lower the minimum",
            tuple(sites),
            tuple(thin.tolist()),
        )


def _overweight(model: Model) -> Iterator[Obstacle]:
    tally = _tally(model)
    if over := sorted(tally.over_cap):
        yield Obstacle(
            "over_cap",
            f"the accepted uploads of {listed(over)} claim more examples than a cap now allows; "
            "exclude them, or raise the cap until the round is published",
            tuple(over),
        )
    sites, top = _dominant_together(model, model.counted, tally.claims, tally.total), tally.top
    if len(sites) < 2 and top and _is_dominant(model, top.site, tally.claims, tally.total):
        yield Obstacle(
            "dominant_site",
            f"{quote(top.site)} claims {top.examples:,} examples, which is over half of the round's weight and over "
            f"{TIMES_MEDIAN} times the median claim; exclude it, or set a cap that covers it",
            (top.site,),
        )
    elif sites:
        claim, ways = "each claim", "exclude them, or set caps that cover them"
        if len(sites) == 1:
            claim, ways = "claims", "exclude it, or set a cap that covers it"
        yield Obstacle(
            "dominant_site",
            f"{listed(sites)} {claim} more examples than all the smaller sites together, and over {TIMES_MEDIAN} "
            f"times their median, and no earlier round bears that out; {ways}",
            tuple(sites),
        )


def _find(model: Model) -> Iterator[Obstacle]:
    if not model.round.number or model.round.restores is not None:
        return
    least = min_sites(model)
    if len(model.counted) < least:
        yield _too_few(model, least)
    else:
        yield from _exposed(model, least)
    yield from _overweight(model)


def of(model: Model) -> list[Obstacle]:
    """For the round under way. Thousands of waiting sites ask, so it is worked out once for each state."""
    if model.obstacles is None:
        model.obstacles = list(_find(model))
    return model.obstacles


def check(model: Model) -> None:
    if found := of(model):
        raise Refused(". Also, ".join(obstacle.message for obstacle in found), found[0].code)

"""Whose update a version gives away to the other sites, however many stand behind it. See journal/exposure.md.

No exact mean can hide these, so they stop no round: the admin and the site are told.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from operator import xor

from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.pack import digest
from exactmerge.formats.review import PRIVATE_ROUNDS, Measures
from exactmerge.rounds import obstacles
from exactmerge.rounds.facts import Exposure
from exactmerge.rounds.view import Model

NEARLY_ALL = 0.8  # of the weight: at equal norms, the others' part of the step is then at most a quarter of its own


def _mark(site: str) -> int:
    return int(digest(site.encode())[:16], 16)


def fingerprint(uploads: Iterable[Receipt]) -> str:
    """Of who counted. Two sets differ by just one site if their fingerprints differ by that site's mark."""
    return f"{reduce(xor, (_mark(receipt.site) for receipt in uploads), 0):016x}"


def _start(model: Model, number: int) -> int:
    """The first version that had the weights from which this round was trained."""
    version = number - 1
    while version in model.versions and (earlier := model.versions[version].restores) is not None:
        version = earlier
    return version


def _by_difference(model: Model, number: int, uploads: Sequence[Receipt]) -> Iterator[tuple[str, str]]:
    """After a rollback the others train the same start again, so their updates cancel between the two versions."""
    start = _start(model, number)
    twins = {
        earlier: version.members
        for earlier, version in sorted(model.versions.items())
        if earlier < number and version.members and _start(model, earlier) == start
    }
    if twins:
        own, sites = int(fingerprint(uploads), 16), {_mark(site): site for site in model.sites}
        for earlier, members in twins.items():
            if site := sites.get(own ^ int(members, 16)):
                yield site, f"version {earlier} has the same start, and the same sites but for this one"


def _by_rank(ranks: dict[str, int]) -> Iterator[tuple[str, str]]:
    """A site trains only the head's first components, so past the second highest rank one site stands alone."""
    if len(ranks) > 1:
        top, second = sorted(ranks, key=ranks.__getitem__, reverse=True)[:2]
        if ranks[top] > ranks[second]:
            yield top, f"it alone has a rank over {ranks[second]}"


def _by_weight(claims: dict[str, int]) -> Iterator[tuple[str, str]]:
    total = sum(claims.values())
    for site, claim in claims.items():
        if claim >= NEARLY_ALL * total:
            yield site, f"it has {claim / total:.0%} of the weight"


def find(model: Model, number: int, receipts: Receipts) -> dict[str, str]:
    """The causes in words, by site. An upload that changes nothing is no cover, and a private one needs none."""
    if not receipts.counted or len(model.sites) == 1:
        return {}
    measures = defaultdict(Measures, receipts.measures)
    moved = [receipt for receipt in receipts.counted if measures[receipt.site].update_norm != 0]
    ranks = {receipt.site: rank for receipt in moved if (rank := measures[receipt.site].rank) is not None}
    causes = defaultdict[str, list[str]](list)
    for site, cause in (
        *_by_rank(ranks if len(ranks) == len(moved) else {}),
        *_by_weight({receipt.site: receipt.examples for receipt in moved}),
        *_by_difference(model, number, receipts.counted),
    ):
        if PRIVATE_ROUNDS not in measures[site].metrics:
            causes[site].append(cause)
    return {site: ", and ".join(found) for site, found in causes.items()}


def under_way(model: Model) -> dict[str, str]:
    """As the round stands, once it has enough sites. Thousands of waiting sites ask, so it is kept for each state."""
    if model.exposed is None:
        enough = len(model.counted) >= obstacles.min_sites(model)
        model.exposed = find(model, model.round.number, model.receipts) if enough else {}
    return model.exposed


def after_publish(model: Model) -> dict[str, Exposure]:
    """What sites are to be told once the round under way is published. Each hears of it until it uploads again."""
    earlier = {
        site: item
        for site, item in model.round.exposed.items()
        if site not in model.entries or model.entries[site].round <= item.version  # An older ledger may lack the entry.
    }
    return earlier | {site: Exposure(model.round.number, cause) for site, cause in under_way(model).items()}


def told_to(model: Model, site: str) -> str:
    """Not of an open round, in which the next upload may be the cover that the site lacks."""
    cause = None if model.round.open else under_way(model).get(site)
    found = Exposure(model.round.number, cause) if cause else model.round.exposed.get(site)
    if found is None:
        return ""
    return (
        f"other sites can work out much of this site's update from version {found.version}, since {found.cause}; "
        "only differential privacy protects its records from that (`exactmerge train --epsilon`)"
    )

"""Whose update a version gives away to the other sites, however many stand behind it. See journal/exposure.md.

No exact mean can hide these. So the site is told, and the version is held until the admin accepts that.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import reduce
from operator import xor

import numpy as np
from msgspec.structs import replace

from exactmerge.errors import quote
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Receipt, Receipts
from exactmerge.formats.pack import digest
from exactmerge.formats.review import PRIVATE_ROUNDS, Measures
from exactmerge.rounds import participation
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state.facts import Exposure, Round, Shown, Version
from exactmerge.rounds.state.masks import alone_on_top, any_and_several, outweighing
from exactmerge.rounds.state.view import Model, View

NEARLY_ALL = 0.8  # of the weight: at equal norms, the others' part of the step is then at most a quarter of its own
SHOWN_KEPT = 64
CAUSES_TOLD = 3  # in one message
NOTICES_BYTES = 100_000  # in a Round, which is one value of the ledger. Further sites are told without the cause.


def _site_hash(site: str) -> int:
    return int(digest(site.encode())[:16], 16)


def fingerprint(uploads: Iterable[Receipt], hash_of: Callable[[str], int] = _site_hash) -> str:
    """Of who counted. Two sets differ by just one site if their fingerprints differ by that site's hash."""
    return _of_hashes(hash_of(receipt.site) for receipt in uploads)


def _of_hashes(hashes: Iterable[int]) -> str:
    return f"{reduce(xor, hashes, 0):016x}"


def _number_hash(number: int) -> int:
    return _site_hash(f"/{number}")


def _by_number(model: Model) -> Callable[[str], int]:
    return lambda site: _number_hash(model.sites[site].number) if site in model.sites else _site_hash(site)


def _is_private(measures: Measures) -> bool:
    return PRIVATE_ROUNDS in measures.metrics


def _private(receipts: Receipts) -> list[Receipt]:
    return [item for item in receipts.counted if _is_private(receipts.measures.get(item.site, Measures()))]


def _moved(receipts: Receipts) -> list[Receipt]:
    """The uploads that count and change something. Any other is as good as absent."""
    return [item for item in receipts.counted if receipts.measures.get(item.site, Measures()).update_norm != 0]


def _first_with_weights(model: Model, number: int) -> int:
    """Of this version. A rollback has its weights from an earlier one."""
    while True:
        kept = model.versions.get(number)
        if kept and kept.restores is not None and kept.start is not None:
            return kept.start
        record = kept or model.means.get(number)
        if record is None or record.restores is None:
            return number
        number = record.restores


def _start(model: Model, number: int) -> int:
    """The first version that had the weights from which this round was trained."""
    if (kept := model.versions.get(number)) and kept.start is not None:
        return kept.start
    return _first_with_weights(model, number - 1)


def noted(model: Model, version: Version) -> Version:
    """The version of the round under way, with all that a later one is compared by: those around it may expire."""
    receipts = model.receipts
    start = _first_with_weights(model, model.version if version.restores is None else version.restores)
    if not receipts.counted:
        return replace(version, start=start if model.round.number else None)
    return replace(version, start=start, members=fingerprint(_moved(receipts)), private=fingerprint(_private(receipts)))


def renamed(version: Version, receipts: Receipts, site: str, alias: str) -> Version:
    """Once the alias has taken the site's place in these receipts of the version."""

    def swapped(old: str, uploads: Iterable[Receipt]) -> str:
        has_site = old and any(receipt.site == site for receipt in uploads)
        return f"{int(old, 16) ^ _site_hash(site) ^ _site_hash(alias):016x}" if has_site else old

    members, private = swapped(version.members, _moved(receipts)), swapped(version.private, _private(receipts))
    return replace(version, members=members, private=private)


def as_cover(measures: Measures) -> Measures:
    """What stays of an erased site's measures: enough to tell whose updates it does not hide."""
    norm = 0.0 if measures.update_norm == 0 else None
    return Measures(measures.rank, norm, measures.changes, start_rank=measures.start_rank)


def withdrawn(model: Model) -> tuple[Shown, ...]:
    """The merges that sites have seen without their publish, once the one under way is given up."""
    if model.asked.shown != model.round.number or not model.counted:
        return model.round.shown
    return _worth_keeping(model, [*model.round.shown, _under_way_as_shown(model, was_published=False)])


def _under_way_as_shown(model: Model, was_published: bool) -> Shown:
    number, hash_of = model.round.number, _by_number(model)
    prints = fingerprint(_moved(model.receipts), hash_of), fingerprint(_private(model.receipts), hash_of)
    return Shown(number, _start(model, number), *prints, was_published)


def _differing(one: str, other: str, sites: Mapping[int, str]) -> list[str]:
    """The sites that two fingerprints differ by, if they are one or two."""
    difference = int(one, 16) ^ int(other, 16)
    if difference in sites:
        return [sites[difference]]
    return [site for hashed, site in sites.items() if difference and difference ^ hashed in sites]


def _by_difference(model: Model, number: int, receipts: Receipts) -> Iterator[tuple[str, str]]:
    """After a rollback or a discard the others train the same start again, so their updates cancel between merges."""
    start = _start(model, number)
    published = [
        Shown(earlier, start, version.members, version.private)
        for earlier, version in sorted(model.versions.items())
        if earlier < number and version.members and _start(model, earlier) == start
    ]
    kept = {(each.round, True) for each in published}
    shown = [
        each
        for each in model.round.shown
        if each.round < number and each.start == start and (each.round, each.was_published) not in kept
    ]
    if published:
        yield from _odd_ones(model, receipts, published, _site_hash, "version {}")
    for was_published, title in ((True, "version {}"), (False, "the held version {}, which a site has fetched,")):
        if twins := [each for each in shown if each.was_published == was_published]:
            yield from _odd_ones(model, receipts, twins, _by_number(model), title)


def _odd_ones(
    model: Model, receipts: Receipts, twins: Sequence[Shown], hash_of: Callable[[str], int], title: str
) -> Iterator[tuple[str, str]]:
    moved = _moved(receipts)
    own, private = fingerprint(moved, hash_of), fingerprint(_private(receipts), hash_of)
    sites, counted = {hash_of(site): site for site in model.sites}, {receipt.site for receipt in moved}
    idle = {receipt.site for receipt in receipts.counted} - counted

    def was_private(site: str, twin: Shown) -> bool:
        """Where that cannot be told, it was not."""
        if (entry := model.entries.get(site)) and entry.round == twin.round:
            return _is_private(entry.measures)
        return bool(twin.private) and site in _differing(twin.private, private, sites)

    for twin in (each for each in twins if moved and each.members not in (own, fingerprint(()))):
        odd = _differing(own, twin.members, sites)  # Of two, each knows its own update, and so has the other's.
        if idle and not odd:  # A fingerprint from before 0.11.0 has the idle sites too.
            whole = fingerprint(receipts.counted, hash_of)
            odd = [site for site in _differing(whole, twin.members, sites) if site not in idle]
        but_for = "this one" if len(odd) == 1 else "this one and one other"
        for site in odd:
            if site in counted or not was_private(site, twin):
                yield site, f"{title.format(twin.round)} has the same start, and the same sites but for {but_for}"


def _alone_on_top(ranks: dict[str, int]) -> Iterator[tuple[str, int]]:
    """The site, and the second highest rank."""
    if len(ranks) > 1:
        top, second = sorted(ranks, key=ranks.__getitem__, reverse=True)[:2]
        if ranks[top] > ranks[second]:
            yield top, ranks[second]


def _ranks(measures: Measures) -> tuple[int, int, int]:
    """An upload's rank, the rank that it was pulled at, and its rank if it is fresh."""
    rank = measures.rank or 0
    start = rank if measures.start_rank is None else measures.start_rank
    return rank, start, 0 if start else rank


def _by_rank(measures: Mapping[str, Measures]) -> Iterator[tuple[str, str]]:
    """A site trains only the head's first components, so past the second highest rank one site stands alone.

    A fresh adapter trains none of them, so it is no cover for those that do, and they are none for it.
    """
    if not measures or any(item.rank is None for item in measures.values()):
        return
    by_kind = zip(*map(_ranks, measures.values()), strict=True)
    ranks, starts, fresh = (dict(zip(measures, values, strict=True)) for values in by_kind)
    for site, second in _alone_on_top(ranks):
        yield site, f"it alone has a rank over {second}"
    for site, second in _alone_on_top(starts):
        yield site, f"it alone trained an adapter that was pulled at a rank over {second}"
    for site, second in _alone_on_top(fresh):
        yield site, "it alone sent a fresh adapter" + (f" of a rank over {second}" if second else "")


def _by_weight(claims: dict[str, int]) -> Iterator[tuple[str, str]]:
    total = sum(claims.values())
    for site, claim in claims.items():
        if claim >= NEARLY_ALL * total:
            yield site, f"it has {claim / total:.0%} of the weight"


def _changers(moved: Sequence[Receipt], measures: Mapping[str, Measures]) -> Iterator[list[Receipt]]:
    """The uploads that change a matrix, for the first in which each stands out in each way. Each has its own mean."""
    measured = [measures[receipt.site] for receipt in moved]
    size = max((len(item.changes or b"") for item in measured), default=0)
    changed, _ = any_and_several(int.from_bytes(item.changes or b"") for item in measured)
    masks = [changed if item.changes is None else int.from_bytes(item.changes) for item in measured]
    unranked, _ = any_and_several(mask for mask, item in zip(masks, measured, strict=True) if item.rank is None)
    compared = any_and_several(masks)[1] & ~unranked
    found = list(outweighing(masks, [receipt.examples for receipt in moved], NEARLY_ALL, size))
    for ranks in zip(*map(_ranks, measured), strict=True):
        found += (mask & compared for _, mask in alone_on_top(masks, ranks))
    packed = np.frombuffer(b"".join(mask.to_bytes(size) for mask in masks), np.uint8).reshape(len(masks), size)
    for matrix in sorted({8 * size - mask.bit_length() for mask in found if mask}):
        yield [moved[at] for at in np.flatnonzero(packed[:, matrix // 8] & 128 >> matrix % 8).tolist()]


def _by_standing_out(uploads: Sequence[Receipt], measures: Mapping[str, Measures]) -> Iterator[tuple[str, str, str]]:
    """The site, the kind of cause, and the cause."""
    yield from ((site, "rank", cause) for site, cause in _by_rank({item.site: measures[item.site] for item in uploads}))
    yield from ((site, "weight", cause) for site, cause in _by_weight({item.site: item.examples for item in uploads}))


def find(model: Model, number: int, receipts: Receipts) -> dict[str, str]:
    """The causes in words, by site. An upload that changes nothing is no cover, and a private one needs none."""
    if not receipts.counted or len(model.sites) == 1:
        return {}
    measures = defaultdict(Measures, receipts.measures)
    moved = _moved(receipts)
    causes = defaultdict[str, dict[str, str]](dict)  # one of each kind
    for uploads in (moved, *_changers(moved, measures)):
        for site, kind, cause in _by_standing_out(uploads, measures):
            causes[site].setdefault(kind, cause if uploads is moved else f"{cause} in some matrices")
    for site, cause in _by_difference(model, number, receipts):
        causes[site][cause] = cause
    private = {receipt.site for receipt in _private(receipts)}
    return {site: ", and ".join(found.values()) for site, found in causes.items() if site not in private}


def under_way(model: Model) -> dict[str, str]:
    """As the round stands, once it has enough sites. Thousands of waiting sites ask, so it is kept for each state."""
    if model.exposed is None:
        enough = len(model.counted) >= obstacles.min_sites(model)
        model.exposed = find(model, model.round.number, model.receipts) if enough else {}
    return model.exposed


def held_for(model: Model) -> dict[str, str]:
    """The exposures for which the closed round's version waits. With a minimum of one, no site expects any cover."""
    if model.round.open or model.policy.accept_exposure or obstacles.min_sites(model) == 1:
        return {}
    return under_way(model)


def may_show(model: Model) -> bool:
    """Whether a site may fetch the held version. A request for its scores can be older than the reason against."""
    return not (model.round.has_returned or held_for(model))


def decision(model: Model) -> str:
    """Whose update the held version would give away, and the ways out."""
    name, found = model.name, sorted(held_for(model).items())
    causes = [f"of {quote(site)}, since {cause}" for site, cause in found[:CAUSES_TOLD]]
    causes += [f"of {obstacles.listed([site for site, _ in found[CAUSES_TOLD:]])}"] * (len(found) > CAUSES_TOLD)
    return (
        f"from version {model.round.number} other sites could work out much of the update {'; and '.join(causes)}. "
        "Exclude such a site if it is in the round, or discard the round. In later rounds it is covered by a rank that "
        "another site has too, by a cap on its examples, or by `train --epsilon`. To publish this version anyway, run "
        f"`exactmerge round approve {name} --accept-exposure`, and for all such versions "
        f"`exactmerge model policy {name} --accept-exposure`"
    )


def after_publish(view: View, model: Model, following: Round) -> Round:
    """With what sites are to be told once the round under way is published. Each hears of it until it uploads again."""
    current = model.round
    earlier = {
        site: item
        for site, item in current.exposed.items()
        if site not in model.entries or model.entries[site].round <= item.version  # An older ledger may lack the entry.
    }
    notices = earlier | {site: Exposure(current.number, cause) for site, cause in under_way(model).items()}
    further = [
        site
        for site, enrolment in (model.sites.items() if current.also_exposed else ())
        if participation.has(current.also_exposed, enrolment.number) and not model.has_upload_of(site)
    ]
    kept, size = {}, 0
    for site, notice in sorted(notices.items(), key=lambda item: -item[1].version):
        if site in model.sites and model.sites[site].erased:
            continue
        if (size := size + len(encode([site, notice]))) <= NOTICES_BYTES:
            kept[site] = notice
        else:
            further.append(site)
    also_exposed = participation.bits_of(model, further)
    return replace(following, exposed=kept, also_exposed=also_exposed, shown=_shown(view, model))


def _shown(view: View, model: Model) -> tuple[Shown, ...]:
    """With the version that is being published, since it may expire before a rollback goes back to its start."""
    shown = [*model.round.shown, *([_under_way_as_shown(model, was_published=True)] if model.counted else [])]
    if model.is_folding and not any(each.was_published and each.round == model.version for each in shown):
        # A release before 0.11.0 published it, and this rollback is about to delete it for want of its fold.
        number, lost = model.version, model.versions[model.version]
        members = _of_hashes(map(_number_hash, participation.last_counted(view, model)))
        private = members if lost.private == lost.members else ""  # Only the receipts could tell it for some of them.
        shown.append(Shown(number, _start(model, number), members, private, True))
    return _worth_keeping(model, shown)


def _worth_keeping(model: Model, shown: Sequence[Shown]) -> tuple[Shown, ...]:
    """Those from a start that some kept version has. Past the bound, those of kept versions go first."""
    starts = {each(model, number) for number in model.versions for each in (_first_with_weights, _start) if number}
    lasting = {0, *(_first_with_weights(model, number) for number in (*model.pins, model.best) if number)}
    useful = [each for each in shown if each.start in starts or each.start == 0]
    spare = [
        each for each in useful if each.was_published and each.round in model.versions and each.start not in lasting
    ]
    surplus = set(spare[: max(0, len(useful) - SHOWN_KEPT)])
    return tuple(each for each in useful if each not in surplus)[-SHOWN_KEPT:]


def told_to(model: Model, site: str) -> str:
    """Not of an open round, in which the next upload may be the cover that the site lacks."""
    cause = None if model.round.open else under_way(model).get(site)
    if found := Exposure(model.round.number, cause) if cause else model.round.exposed.get(site):
        source = f"version {found.version}, since {found.cause}"
    elif site in model.sites and participation.has(model.round.also_exposed, model.sites[site].number):
        source = "the versions since its last upload"
    else:
        return ""
    source += ", if the admin publishes it" * (site in held_for(model))
    return (
        f"other sites can work out much of this site's update from {source}; "
        "only differential privacy protects its records from that (`exactmerge train --epsilon`)"
    )

"""Makes a record for each site that a release before 0.8.0 has enrolled, in a ledger, a note or a snapshot.

Those releases could end a token whose digest they did not know. They then put a digest of the site's name among the
ended tokens, which does not say whose token it means. Such a tombstone ends each token of that name that no history has
kept after seeing it, at every model that take-overs link to its own.
"""

from collections.abc import Iterator, Mapping, Sequence, Set

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.identity import identities, tokens
from exactmerge.rounds.state.facts import Identity
from exactmerge.rounds.state.lasting import Lasting
from exactmerge.rounds.state.view import Roster

Ended = Mapping[str, Set[str]]  # by model id
Ids = dict[tuple[str, str], str]  # by model id and site
TAKEN_OVER, DELETION, FORK = "to-", "deletion-", "fork-"  # how the tombstones begin that are no digests
UNCOUNTED_DELETIONS = 8  # of one model, that are tried for format 6, which left no tombstone of their number
UNKNOWN = ""  # the id of a deleted model, of which only the name is left


def _linked(model_id: str, ended: Ended, both_ways: bool) -> list[str]:
    found = [model_id]
    for known in found:  # It grows.
        found += [
            other
            for other in sorted(
                {*ended, *(tombstone[3:] for tombstone in ended.get(known, ()) if tombstone.startswith(TAKEN_OVER))}
            )
            if other not in found
            if TAKEN_OVER + other in ended.get(known, ()) or (both_ways and TAKEN_OVER + known in ended.get(other, ()))
        ]
    return found


def _occasions(tombstones: Set[str], least_deletions: int) -> list[int | str]:
    """What a site's name was hashed with: the number of a deletion, or a fork."""
    deletions = (int(tombstone.removeprefix(DELETION)) for tombstone in tombstones if tombstone.startswith(DELETION))
    return [
        *range(1, max([least_deletions, *deletions]) + 1),
        *(tombstone for tombstone in tombstones if tombstone.startswith(FORK)),
    ]


def ended_by_name(sources: Sequence[Lasting], ended: Ended) -> Iterator[tuple[str, str]]:
    """The digests of the tokens that such tombstones end, by model id. `ended` has the tombstones of all sources."""
    recorded = {each.token_hash for source in sources for each in source.records.values() if each.events}
    kept = [  # A record outlasts its model, which a restore finds deleted.
        {each.token_hash for model in source.models for each in model.sites.values()}
        | {each.token_hash for each in source.records.values()}
        for source in sources
    ]

    def is_outlived(token_hash: str, model_id: str, tombstone: str) -> bool:
        return any(
            token_hash in own and tombstone in each.ended.get(model_id, ())
            for each, own in zip(sources, kept, strict=True)
        )

    for source, model in ((each, model) for each in sources for model in each.models):
        sites = {
            site: each for site, each in model.sites.items() if each.token_hash and each.token_hash not in recorded
        }
        heirs, listed = _linked(model.id, ended, both_ways=False), {each.id: each.sites for each in source.models}
        for kin in _linked(model.id, ended, both_ways=True) if sites else ():
            seen = source.ended.get(kin, set())
            unseen = ended.get(kin, set()) - seen
            occasions = {old: _occasions(ended.get(kin, set()), UNCOUNTED_DELETIONS * old) for old in (False, True)}
            for site, enrolment in sites.items() if unseen else ():
                if kin not in heirs and kin in listed and not (site in listed[kin] and listed[kin][site].moved_to):
                    continue  # It has not come from there.
                tombstones = [digest(encode([site, each])) for each in occasions[not enrolment.id]]
                tombstones += [] if enrolment.id else [tokens.next_erasure(site, seen)]
                hashed = enrolment.token_hash or ""
                found = unseen & {tombstone[: tokens.DIGITS] for tombstone in tombstones}
                if not all(is_outlived(hashed, kin, tombstone) for tombstone in found):
                    yield model.id, hashed[: tokens.DIGITS]


def _home(source: Lasting, model: Roster, site: str, heirs: Sequence[Roster]) -> Roster:
    """The model that the site has come to from this one, or else the last on its way there that still exists."""

    def is_same_site(heir: Roster) -> bool:
        has_namesake = tokens.is_in(source.ended.get(heir.id, ()), tokens.erased(site))
        return site in heir.sites and bool(heir.sites[site].moved or heir.sites[site].moved_to or not has_namesake)

    if token_hash := model.sites[site].token_hash:  # A restore in format 6 could list a token at two models.
        twins = (each for each in source.models if site in each.sites and each.sites[site].token_hash == token_hash)
        return max(twins, key=lambda each: moved.times if (moved := each.sites[site].moved) else 0)
    left = {heir.name: heir for heir in heirs if heir.id != model.id}
    while (name := model.sites[site].moved_to) in left:
        if not is_same_site(heir := left.pop(name or "")):
            return model
        model = heir
    beyond = (each for each in left.values() if name and is_same_site(each) and each.sites[site].token_hash)
    return next(beyond, model)  # A deleted model has taken the next step with it.


def _record(site: str, home: Roster, models: Sequence[Roster]) -> Identity:
    record = identities.first_record(home.id, home.name, home.sites[site])
    revoked = frozenset(each.id for each in models if not (each.sites[site].token_hash or each.sites[site].moved_to))
    record = replace(record, models={each.id: each.name for each in models}, barred=revoked)
    name = home.sites[site].moved_to
    return replace(record, home=UNKNOWN, models=record.models | {UNKNOWN: name}) if name else record


def _match(record: Identity, erased_at: Set[str], known: identities.Records) -> str | None:
    """The id of the same site among its namesakes. One that is still let in where this one was erased is another."""
    same_token = (
        site_id for site_id, each in known.items() if record.token_hash and each.token_hash == record.token_hash
    )
    same_place = (
        site_id
        for site_id, each in sorted(known.items(), key=lambda item: len(item[1].barred & record.models.keys()))
        if (each.models.keys() & record.models.keys()) - {UNKNOWN}
        or (record.moved and each.models.get(UNKNOWN) == record.models[record.home])
        if erased_at & each.models.keys() <= each.barred
    )
    return next(same_token, None) or next(same_place, None)


def _is_newer(record: Identity, known: Identity | None, ended: Ended) -> bool:
    """Their restore of too old a snapshot listed a rotated site as revoked, and that of a later one let it in again."""
    if not (known and record.token_hash and record.home in known.barred - record.barred):
        return False
    return not (
        known.events or known.token_hash or any(tokens.is_in(each, record.token_hash) for each in ended.values())
    )


def records(source: Lasting, known: Lasting) -> Iterator[tuple[str, Identity, Ids]]:
    """For the source's sites that have none: the id, the record, and the enrolments that are to get that id."""
    groups, namesakes = dict[tuple[str, str], tuple[Roster, list[Roster]]](), dict[str, set[str]]()
    for model in source.models:
        sites = [site for site, each in model.sites.items() if not each.erased and each.id not in known.records]
        linked = _linked(model.id, known.ended, both_ways=False) if sites else []
        for site in sites:
            home = _home(source, model, site, [each for each in source.models if each.id in linked])
            groups.setdefault((home.id, site), (home, []))[1].append(model)
    for site_id in known.records if groups else ():
        namesakes.setdefault(site_id.partition("-")[0], set()).add(site_id)
    taken = set[str]()
    for (_, site), (home, models) in groups.items():
        record, others = _record(site, home, [home, *models]), namesakes.setdefault(identities.name_digest(site), set())
        erased_at = {
            each.id
            for each in models
            if tokens.was_erased_since(site, source.ended.get(each.id, ()), known.ended.get(each.id, ()))
        }
        free = {each: known.records[each] for each in sorted(others - taken)}
        site_id = (
            home.sites[site].id or _match(record, erased_at, free) or identities.new_id(models[0].id, site, others)
        )
        others.add(site_id)
        taken.add(site_id)
        told = known.records[site_id].models.keys() if site_id in known.records else set()
        record = replace(record, barred=frozenset(record.barred - told | erased_at))
        if home.id in source.restored and _is_newer(record, known.records.get(site_id), known.ended):
            record = identities.after(record, "issued", home.id, 0.0)
        yield site_id, record, {(each.id, site): site_id for each in models}

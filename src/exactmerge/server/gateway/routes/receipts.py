"""Answers whether a site's upload has counted: from its latest entry, and before that from the book of receipts."""

from collections.abc import Collection
from typing import Annotated

from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.errors import Unavailable
from exactmerge.formats.receipts import Found
from exactmerge.rounds import participation, rules
from exactmerge.rounds.identity import erasure, identities
from exactmerge.rounds.state import receipts
from exactmerge.rounds.state.books import Title
from exactmerge.rounds.state.receipts import Line, Page
from exactmerge.rounds.state.view import Model
from exactmerge.server.gateway.call import MODEL, Access, Call, Number, Routes
from exactmerge.server.gateway.services import Services
from exactmerge.server.store.care import log_compaction

SEARCHED_LINES = 1 << 18  # of all sites, that a search reads beside the named round: 40 MB

routes = Routes()


class Sought(Struct):
    examples: Annotated[int, Meta(ge=1, le=limits.EXAMPLES)]
    values: str = ""  # the adapter's `values_digest`; empty if it cannot be read against this model
    factors: str = ""  # the digest of its factors from the start that it names, for uploads without `values`
    round: Number = 0  # after the start that the adapter names, if it names one
    model_id: str = ""  # of that start

    def compare(self, line: Line) -> bool | None:
        """Whether that upload has this adapter. None if the two have no kind of digest in common."""
        if self.values and line.values:
            return self.values == line.values
        return self.factors == line.factors if self.factors and line.factors else None


async def lines_of(services: Services, model: Model, site: str, rounds: Collection[int]) -> dict[int, Line | None]:
    """By round, the site's upload, or None if it had none. A round that is not on record is left out."""
    if (enrolment := model.sites.get(site)) is None:
        return {}
    last, latest = model.entries[site].round if site in model.entries else 0, receipts.latest_line(model, site)
    earlier = {round for round in rounds if enrolment.first_round <= round < last}
    lines = {round: latest if round == last else None for round in rounds if round not in earlier}
    if earlier:
        index, title = enrolment.number // receipts.PAGE_SITES, Title(model.name, receipts.BOOK)
        keys = receipts.key(min(earlier), index), receipts.key(max(earlier), index)
        kept = set(model.versions)  # as of the book's rows
        async for page in log_compaction.rows(services.store, title, Page, *keys, skips_lost=True):
            if page.index == index and page.round in earlier:
                lines[page.round] = next((line for line in page.read() if line.site == enrolment.number), None)
        for round in (kept & earlier) - lines.keys():  # They have yet to be filed.
            if round not in model.versions:
                raise Unavailable(f"version {round} has just expired; ask again", "busy")
            lines[round] = next(receipts.lines_in(model, await services.catalog.receipts(model, round), {site}), None)
    is_erased = erasure.may_be_erased
    return {round: line for round, line in lines.items() if line or not is_erased(services.view, model, site, round)}


async def _search(services: Services, model: Model, site: str, sought: Sought, is_comparable: bool) -> Found:
    """The named round goes first, and then the newest."""
    newest = model.entries[site].round if site in model.entries else model.version
    oldest = max(1, newest - SEARCHED_LINES // len(model.sites))
    named = [sought.round] if sought.round and sought.model_id in ("", model.id) else []
    lines = await lines_of(services, model, site, named)
    lines |= await lines_of(services, model, site, {*range(oldest, newest + 1)} - {*named})
    alike = {round: line for round, line in lines.items() if line and line.examples == sought.examples}
    if same := [round for round, line in alike.items() if sought.compare(line)]:
        undone = participation.undone_versions(model)
        round = max(same, key=lambda at: (not alike[at].set_aside, at not in undone, at in named, at))
        resend = round == model.round.number and rules.wanted_again(services.view, model, site)
        return Found(alike[round].receipt(model.name, site, round), alike[round].set_aside, round in undone, resend)

    def is_unsure(round: int) -> bool:
        return round not in lines or (round in alike and (sought.compare(alike[round]) is None or not is_comparable))

    if sought.round:
        return Found(unsure=any(map(is_unsure, named)))
    first = 1 if erasure.may_be_erased(services.view, model, site, 1) else max(1, model.sites[site].first_round)
    return Found(unsure=any(map(is_unsure, range(first, newest + 1))))


async def find(call: Call, sought: Sought) -> Found:
    """In the caller's model, and in the others that its record names. A namesake elsewhere is another site."""
    services, site, own = call.services, call.site or "", call.model
    site_id, record = identities.of(services.view, own, site)
    left = [each for each in identities.enrolled_at(services.view, site, site_id, record) if each.version >= 0]
    models = {each.id: each for each in (own, *left)}
    unsure = receipts.may_be_elsewhere(services.view, record, models.keys(), sought.model_id)
    extras = {matrix.key for matrix in (await services.catalog.layout(own)).matrices if matrix.whole}
    for model in models.values():
        if model is own or sought.model_id in ("", model.id):
            # Which tensors a digest covers depends on the extras of the model that the adapter was read against.
            theirs = {matrix.key for matrix in (await services.catalog.layout(model)).matrices if matrix.whole}
            found = await _search(services, model, site, sought, theirs == extras)
            if found.receipt:
                return found
            unsure |= found.unsure
    return Found(unsure=unsure)


@routes.add("GET", MODEL + "/receipts", Access.SITE, query=Sought, answer=Found)
async def find_receipt(call: Call) -> Found:
    """Whether an adapter of this site was accepted, in any round and by any route. It records nothing."""
    return await find(call, call.query(Sought))

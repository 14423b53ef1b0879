"""The routes for what the cluster keeps of a site."""

from exactmerge.formats.names import check_site_name
from exactmerge.formats.people import SiteHistory
from exactmerge.rounds import admin, participation
from exactmerge.rounds.books import Title
from exactmerge.server.gateway.call import MODEL, Access, Call, Routes
from exactmerge.server.store import binding

SITE = MODEL + "/sites/{site}"

routes = Routes()


@routes.add("GET", SITE + "/history", Access.ADMINS, answer=SiteHistory)
async def site_history(call: Call) -> SiteHistory:
    """Each version that a site has counted in, for the model's life."""
    return await _history(call, check_site_name(call.path("site")))


async def _history(call: Call, site: str) -> SiteHistory:
    model, services = call.model, call.services
    enrolment = admin.enrolment_of(services.view, model.name, site)
    parts = [
        participation.part(model, number, version.published_at, await services.catalog.receipts(model, number))
        for number, version in sorted(model.versions.items())
        if number < enrolment.numbered_in and number in model.versions
    ]
    parts += [
        each async for each in binding.rows(services.store, Title(model.name, participation.BOOK), participation.Part)
    ]
    return participation.history(model, site, enrolment, parts)

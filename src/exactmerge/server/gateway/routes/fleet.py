"""The routes by which an admin watches and steers a model's sites."""

from collections import Counter
from collections.abc import Callable
from typing import TypeVar

from msgspec import Struct

from exactmerge.formats.api import SiteStatus
from exactmerge.formats.names import check_site_name
from exactmerge.formats.review import SettingChanges, Settings
from exactmerge.rounds import admin, participation, settings
from exactmerge.rounds.identity import expiry, pausing, tokens
from exactmerge.rounds.reports import fleet
from exactmerge.rounds.reports.sightings import News
from exactmerge.rounds.state import books
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server.dashboard import names
from exactmerge.server.gateway.admin_changes import POLICY, SITES, ChangeQuery, about, change
from exactmerge.server.gateway.call import MODEL, Access, Call, Number, Routes
from exactmerge.server.gateway.routes.models import check_settings
from exactmerge.server.store.care import log_compaction

T = TypeVar("T")
WORST_FIRST = {state: place for place, state in enumerate(("blocked", "silent", "stopped", "unseen"))}
SITES_SHOWN = 50

routes = Routes()


class NewsQuery(Struct):
    since: float | None = None  # the `now` of this node's last answer


class FleetQuery(Struct):
    search: str = ""
    skip: Number = 0  # so many of those that are found. Past their end, the last are shown.


class Fleet(Struct, frozen=True):
    """Of the sites with a valid token."""

    states: dict[str, int]
    found: int
    skipped: int
    sites: list[SiteStatus]  # a page of those that were found, with the best matches first


async def _read(call: Call, summarize: Callable[[list[SiteStatus]], T]) -> T:
    services, model = call.services, call.model
    await services.presence.gather(services.view.live)
    title, first = books.Title(model.name, participation.BOOK), max(0, model.round.number - fleet.RECENT_ROUNDS)
    recent = [part async for part in log_compaction.rows(services.store, title, participation.Part, f"{first:012}")]
    now = await services.clock.best_guess()
    seen, steady_now = services.presence.sightings.known.copy(), host.now()

    def work(view: View, still: Model) -> T:
        sites = (tokens.as_listed(view, still, site) for site in fleet.site_statuses(still, recent, seen, steady_now))
        return summarize(expiry.with_ends(view, still, sites, now))

    return await services.reporter.read_model(model, work)


@routes.add("GET", MODEL + "/sites", Access.ADMINS, answer=list[SiteStatus])
async def list_sites(call: Call) -> list[SiteStatus]:
    """Every site, with its state, its last error and its latest accepted upload."""
    return await _read(call, lambda sites: sites)


@routes.add("GET", MODEL + "/fleet", Access.ADMINS, query=FleetQuery, answer=Fleet)
async def fleet_summary(call: Call) -> Fleet:
    """For the dashboard: how many sites are in each state, and those that most need attention."""
    asked = call.query(FleetQuery)

    def summarize(sites: list[SiteStatus]) -> Fleet:
        valid, match = [site for site in sites if not site.revoked], names.matching(asked.search)
        valid.sort(key=lambda site: (WORST_FIRST.get(site.state, len(WORST_FIRST)), site.counted - site.recent_rounds))
        fits = {site.name: match(site.name) for site in valid}
        found = sorted((site for site in valid if fits[site.name] is not None), key=lambda site: fits[site.name] or 0)
        skipped = asked.skip if asked.skip < len(found) else max(0, len(found) - SITES_SHOWN)
        states = dict(Counter(site.state for site in valid))
        return Fleet(states, len(found), skipped, found[skipped : skipped + SITES_SHOWN])

    return await _read(call, summarize)


@routes.add("GET", "/peer/presence/news", Access.PEER, query=NewsQuery)
async def peer_presence(call: Call) -> News:
    """What this node has heard of the sites."""
    return call.services.presence.sightings.news(call.query(NewsQuery).since, host.now())


@routes.add("PUT", MODEL + "/sites/{site}/pause", Access.OWNER, query=ChangeQuery)
@routes.add("DELETE", MODEL + "/sites/{site}/pause", Access.OWNER, query=ChangeQuery)
async def pause_site(call: Call) -> None:
    """PUT has the rounds go on without a site, and DELETE lets it take part again. An accepted upload still counts."""
    name, site, paused = call.model.name, check_site_name(call.path("site")), call.request.method == "PUT"
    await change(call, about(SITES, site), lambda view: pausing.set_pause(view, name, site, paused, host.wall()))


@routes.add("PATCH", MODEL + "/settings", Access.OWNER, query=ChangeQuery, body=SettingChanges, answer=Settings)
async def change_settings(call: Call) -> Settings:
    """Change these settings for all sites, and keep the others. Null removes one."""
    name, changes = call.model.name, await call.json(SettingChanges)
    await check_settings(call, changes)

    def decide(view: View) -> Transaction | None:
        central = settings.changed(view.model(name).policy.settings, changes)
        return admin.set_policy(view, name, {"settings": central}, host.wall())

    await change(call, POLICY, decide, changes)
    return call.model.policy.settings


@routes.add(
    "PATCH", MODEL + "/sites/{site}/settings", Access.OWNER, query=ChangeQuery, body=SettingChanges, answer=Settings
)
async def change_site_settings(call: Call) -> Settings:
    """Change settings that one site gets in place of the model's, and answer with all such. Null removes one."""
    name, site, changes = call.model.name, check_site_name(call.path("site")), await call.json(SettingChanges)
    await check_settings(call, changes)

    def decide(view: View) -> Transaction | None:
        return admin.set_site_settings(view, name, site, changes, host.wall())

    await change(call, about(SITES, site), decide, changes)
    return call.model.sites[site].settings if site in call.model.sites else {}

"""The dashboard: a static page with no data in it, the figures that it asks for, and the keeping of their history."""

import asyncio
from collections.abc import Iterable, Set
from functools import cache, partial
from importlib.resources import files
from itertools import chain

from aiohttp import web
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import ClusterStatus, ModelStatus, Role
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.review import Refusal
from exactmerge.rounds import participation, refusals
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.reports import history, status
from exactmerge.rounds.state.fencing import shown_revision
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server.dashboard import merging, sheet
from exactmerge.server.dashboard.rows import TableQuery
from exactmerge.server.gateway import timings
from exactmerge.server.gateway.call import MODEL, Access, Call, Routes
from exactmerge.server.gateway.routes.cluster import status_of_cluster
from exactmerge.server.gateway.services import Services

SCRIPTS = ["page", "api", "dom", "plot", "learning", "scores", "sites", "running", "rounds", "actions", "own"]
SCRIPTS += ["people", "fleet"]
ASSETS = {"index.html": "text/html", "page.css": "text/css", **{f"{name}.js": "text/javascript" for name in SCRIPTS}}
HEADERS = {
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
    "Vary": "Accept-Encoding",
}
REFUSALS, LATE_SITES = 200, 20
MEASURE_EVERY_S = 5.0
RANKING_S = 3.0  # After 5 s the page calls its node silent.

TrafficByModel = dict[str, dict[int, history.Traffic]]

routes = Routes()


class Nodes(Struct, frozen=True):
    cluster: ClusterStatus  # without its models
    models: list[str]  # those that have a version
    admin: str | None  # who asks
    role: Role | None


class RoundFigures(Struct, frozen=True):
    version: int
    sites: int
    merge_s: float  # from the close to the publish
    error: float
    download_bytes: int
    rounding_error: float  # of the uploads together, relative to the mean update
    site_bytes: int  # sent to sites while its version was the newest
    cross_zone_bytes: int
    fetched_by: int  # of its sites, so far
    turnaround_p50_s: float | None  # from the start of the last upload until those sites had been sent the version
    turnaround_p99_s: float | None


class OverviewQuery(TableQuery):
    stale: bool = False  # answer without a quorum too, with what this node last knew


class Overview(Struct, frozen=True):
    """All as of one revision of the ledger, which a change that is decided on it names."""

    time: float
    revision: int
    model: ModelStatus  # Its lists of sites are empty, but for those of its obstacles and the first of the late.
    hindrances: list[str]  # the sentences that end the model's `waiting_for`
    metrics: list[str]  # all that have a mean in some round, in the order to show them
    losses: list[str]  # among them
    current: sheet.Sheet
    matrices: list[merging.Box]
    refusals: list[Refusal]  # newest first
    history: list[RoundFigures]
    refusals_kept: int  # of which `refusals` has the newest
    late: int  # sites that keep missing the close
    roster: str  # changes whenever the sheet of an earlier round may


@cache
def _content(name: str) -> bytes:
    return (files("exactmerge.server.gateway") / "static" / name).read_bytes()


def _compressed(response: web.Response) -> web.Response:
    response.enable_compression()
    return response


def _json(value: Struct) -> web.Response:
    return _compressed(web.Response(body=encode(value), content_type="application/json"))


def _asset(name: str) -> web.Response:
    if name not in ASSETS:
        raise Refused("the dashboard has no such file", "not_found")
    return _compressed(web.Response(body=_content(name), content_type=ASSETS[name], charset="utf-8", headers=HEADERS))


@routes.add("GET", "/", Access.ANYONE, answer="text/html")
async def page(call: Call) -> web.Response:
    """The dashboard. It shows data only once it is given the admin's token or a site's."""
    return _asset("index.html")


@routes.add("GET", "/static/{file}", Access.ANYONE, answer="text/*")
async def static_file(call: Call) -> web.Response:
    """The dashboard's scripts and styles."""
    return _asset(call.path("file"))


def round_figures(view: View, name: str) -> list[RoundFigures]:
    figures = []
    for point in history.points(view, name).values():
        took = point.turnaround
        measured = (took.sites, took.p50_s, took.p99_s) if took else (0, None, None)
        figures.append(
            RoundFigures(
                point.version,
                point.sites,
                point.merge_s,
                point.error,
                point.download_bytes,
                point.rounding_error,
                point.traffic.site_bytes,
                point.traffic.cross_zone_bytes,
                *measured,
            )
        )
    return figures


def _roster(view: View, model: Model) -> str:
    """An erasure rewrites an enrolment, and each version whose receipts named the site."""
    tables: dict[str, Iterable[object]] = {"site": model.sites, "version": model.versions}
    keys = [f"{table}/{model.name}/{item}" for table, items in tables.items() for item in items]
    return f"{len(keys)}/{max(map(view.revision_of, keys), default=0)}"


def overview_of(
    view: View, model: Model, layout: Layout, query: TableQuery, now: float, just_left: Set[str] = frozenset()
) -> Overview:
    described, refused = status.model_status(view, model, layout, now, just_left), refusals.newest(model)
    current = sheet.under_way(model, described.lost, query)
    metrics = sheet.in_order(chain(current.summary.means, *(item.means for item in described.metrics)))
    obstacles = tuple(replace(obstacle, matrices=()) for obstacle in described.obstacles)
    late = described.late[:LATE_SITES]
    return Overview(
        time=now,
        revision=shown_revision(view, view.revision),
        model=replace(described, lost=[], excluded=(), drawn_awaited=(), late=late, obstacles=obstacles),
        hindrances=status.hindrances(view, model, just_left),
        metrics=metrics,
        losses=list(filter(sheet.is_loss, metrics)),
        current=current,
        matrices=merging.boxes(view, model, layout),
        refusals=refused[:REFUSALS],
        refusals_kept=len(refused),
        history=round_figures(view, model.name),
        late=len(described.late),
        roster=_roster(view, model),
    )


@routes.add("GET", "/v1/nodes", Access.ADMINS, answer=Nodes, current=False)
async def list_nodes(call: Call) -> web.Response:
    """The same as /v1/status, with only the names of the models."""
    cluster = await status_of_cluster(call.services, with_models=False)
    models = sorted(name for name, model in call.services.view.models.items() if model.version >= 0)
    return _json(Nodes(cluster, models, call.admin, call.role))


@routes.add("GET", MODEL + "/overview", Access.ADMINS, query=OverviewQuery, answer=Overview, current=False)
async def overview(call: Call) -> web.Response:
    """For the dashboard: the round under way with a page of its sites, refusals, the merge, and figures by round."""
    services, query = call.services, call.query(OverviewQuery)
    if not query.stale:
        services.check_serving()
        await services.mirror.sync()
    await services.mirror.check(lambda view: view.model(call.path("model")))
    layout = await services.catalog.layout(call.model)
    ranking = await services.standings.if_readable(call.model, RANKING_S)
    work = partial(overview_of, layout=layout, query=query, now=host.wall(), just_left=services.just_left())
    return _json(await services.reporter.read_model(call.model, lambda view, still: work(view, still.ranked(ranking))))


@routes.add("GET", MODEL + "/rounds/{round}/sheet", Access.ADMINS, query=TableQuery, answer=sheet.Sheet)
async def round_sheet(call: Call) -> web.Response:
    """For the dashboard: the round of a kept version, with a page of its sites."""
    services, number, query = call.services, call.number("round"), call.query(TableQuery)
    receipts = await services.catalog.receipts(call.model, number)
    found = services.reporter.read_model(call.model, lambda _, model: sheet.published(model, number, receipts, query))
    return _json(await found)


@routes.add("GET", MODEL + "/undone", Access.MODEL, answer=list[int])
async def undone_versions(call: Call) -> list[int]:
    """The versions that the newest is not built on, because of rollbacks."""
    return sorted(participation.undone_versions(call.model))


@routes.add("GET", "/peer/timings/{model}/{round}", Access.PEER)
async def peer_timings(call: Call) -> history.Steps:
    """When this node took each site's upload for a round, and finished sending it that round's version."""
    return call.services.timings.steps(call.path("model"), call.number("round"))


@routes.add("GET", "/peer/traffic", Access.PEER)
async def peer_traffic(call: Call) -> TrafficByModel:
    """This node's bytes to sites and between zones, by a model's id and round."""
    return call.services.store.peers.traffic.report()


async def _gather_traffic(services: Services) -> TrafficByModel:
    peers, total = services.store.peers, TrafficByModel()
    for report in (*(await peers.ask_all("GET", "traffic", TrafficByModel)).values(), peers.traffic.report()):
        for model_id, rounds in report.items():
            known = total.setdefault(model_id, {})
            known.update({number: known.get(number, history.Traffic()) + sent for number, sent in rounds.items()})
    return total


async def _measure(services: Services, model: Model, number: int) -> history.Turnaround | None:
    version, receipts = model.versions[number], await services.catalog.receipts(model, number)
    reports = await services.store.peers.ask_all("GET", f"timings/{model.name}/{number}", history.Steps)
    steps = history.earliest([services.timings.steps(model.name, number), *reports.values()])
    needs = history.needs_of(await services.catalog.manifest(model, number))
    return history.turnaround(steps, version, (receipt.site for receipt in receipts.counted), needs)


async def _measure_unfinished(services: Services, view: View, model: Model, traffic: TrafficByModel) -> None:
    measured = {}
    for number, point in history.points(view, model.name).items():
        unfinished = (point.turnaround.sites if point.turnaround else 0) < point.sites
        recent = number in model.versions and number > model.version - timings.ROUNDS
        if unfinished and recent and (took := await _measure(services, model, number)):
            measured[number] = took

    def update(view: View) -> Transaction | None:
        """Nothing, if the model was deleted while the nodes were being asked."""
        is_there = view.models.get(model.name) is model
        return history.update(view, model.name, measured, traffic.get(model.id)) if is_there else None

    if update(services.view):
        await services.mirror.transact(update)


async def keep_history(services: Services) -> None:
    """One node gathers what all have noted. So measuring costs the ledger a few writes a round, and none a site."""
    rests: dict[str, history.Rest] = {}
    while True:
        await asyncio.sleep(MEASURE_EVERY_S)
        view = services.view
        if services.problem() or placement.rank_of(view, "history", services.store.node):
            continue
        rests = {name: rest for name, rest in rests.items() if name in view.models}
        traffic = None
        for model in [model for model in view.models.values() if model.version > 0]:
            if rests.setdefault(model.name, history.Rest()).is_over(host.now(), model.round.model_id, model.version):
                traffic = await _gather_traffic(services) if traffic is None else traffic
                await _measure_unfinished(services, view, model, traffic)

"""The routes by which an admin looks into a round, ends it, or keeps uploads out of it."""

from aiohttp import web
from msgspec import Struct
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.errors import Refused
from exactmerge.formats import api
from exactmerge.formats.charges import Charge, Standing
from exactmerge.formats.manifest import Receipts
from exactmerge.formats.names import SiteName, check_site_name
from exactmerge.formats.review import Refusal, RoundMetrics, RoundReport, metrics_csv
from exactmerge.rounds import admin, charges, refusals, rules
from exactmerge.rounds.cluster import placement
from exactmerge.rounds.cluster.retention import CLOSING
from exactmerge.rounds.review import precedents, report
from exactmerge.rounds.review.preconditions import Expected, as_expected, check_closed_so
from exactmerge.rounds.state import fencing, key_of
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.gateway.access import check_site_token
from exactmerge.server.gateway.admin_changes import ROUND, ChangeQuery, change, has_outcome, stated_revision
from exactmerge.server.gateway.call import MODEL, Access, Call, Number, Routes, Wait
from exactmerge.server.store.blobs import Store

A_ROUND = MODEL + "/rounds/{round}"
MERGE_WAIT_S = 2.0  # for an approval's merge. Turned away at once, its caller would try every node, silent or not.

routes = Routes()


class WaitQuery(ChangeQuery):
    wait: Wait = 0.0  # seconds to wait for the version to be published or held


class ExpectingQuery(ChangeQuery):
    """What the caller takes the change to mean; see rounds/review/preconditions.py."""

    if_hold: bool | None = None
    if_uploads: Number | None = None
    if_enough: bool | None = None

    @property
    def expected(self) -> Expected:
        return Expected(self.if_hold, self.if_uploads, self.if_enough)


class EndingQuery(ExpectingQuery):
    wait: Wait = 0.0  # as above


class SiteQuery(Struct):
    site: str | None = None


async def _closed(call: Call, number: int, wait_s: float) -> api.Closed:
    services = call.services

    def is_merged() -> bool:
        return call.model.version >= number or call.model.held is not None or services.stopping

    await services.mirror.milestone.until(is_merged, min(wait_s, limits.LONGEST_WAIT_S))
    model = call.model
    closed = api.Closed(number, None, True, None, admin.restored_by(model, number), model.round.model_id)
    if model.version < number:
        return replace(closed, sites=len(model.counted), published=False, held=model.held and model.held.manifest)
    return replace(closed, sites=model.versions[number].sites) if number in model.versions else closed


@routes.add("GET", A_ROUND, Access.ADMINS, query=WaitQuery, answer=api.Closed)
async def follow_round(call: Call) -> api.Closed:
    """Whether a round's version is published or held. With `wait`, the answer comes as soon as it is."""
    rules.check_round(call.model, call.number("round"))
    return await _closed(call, call.number("round"), call.query(WaitQuery).wait)


@routes.add("POST", A_ROUND + "/close", Access.DECIDERS, query=EndingQuery, answer=api.Closed)
async def close_round(call: Call) -> api.Closed:
    """Close a round. Repeating it is safe. It fails if the round is discarded or rolled back."""
    name, number, query = call.model.name, call.number("round"), call.query(EndingQuery)

    def decide(view: View) -> Transaction | None:
        admin.check_not_set_aside(view.model(name), number, "close")
        check_closed_so(view.model(name), number, query.expected)
        now = host.wall()
        return admin.logged(rules.close(view, name, number, now), now, "close", f"{name}: round {number}")

    checked = as_expected(name, number, query.expected, decide)
    # A condition that held at the close may not hold of the version, so a repeat needs the first attempt's outcome.
    # Before 0.6.0 every close's outcome had the mark.
    is_keyed = query.expected != Expected() and api.REQUEST_HEADER in call.request.headers
    mark = "" if is_keyed and not has_outcome(call, ROUND, CLOSING) else CLOSING
    if not 0 < number <= call.model.version or (is_keyed and has_outcome(call, ROUND, mark)):
        await change(call, ROUND, checked, step="close", mark=mark)
    elif query.expected != Expected() or not _may_have_landed(call, number, stated_revision(call)):
        checked(call.services.view)
    return (await _closed(call, number, query.wait)).merging()


def _may_have_landed(call: Call, number: int, revision: int | None) -> bool:
    """Of a close that precedes the publish and another change. Its outcome may be collected, so it is not refused."""
    view, name = call.services.view, call.model.name
    published = view.revision_of(key_of.version(name, number)) or view.revision_of(key_of.means(name, number))
    if revision is None or revision >= published:
        return False
    return fencing.is_overtaken(view, fencing.Fence(name, ROUND, revision, ""))


async def _sites(call: Call) -> tuple[list[str], bool]:
    """And whether the admin accepts that their updates may show."""
    asked = await call.json(api.Drop)
    return list(map(check_site_name, asked.sites)), asked.accept_exposure


async def _receipts(call: Call, number: int) -> Receipts | None:
    """Of a round that is over, by which a repeat is told from a request that comes too late."""
    return await call.services.catalog.receipts(call.model, number) if number in call.model.versions else None


@routes.add("POST", A_ROUND + "/drop", Access.DECIDERS, query=ChangeQuery, body=api.Drop)
async def drop_uploads(call: Call) -> None:
    """Let a closed round go on without accepted uploads of which no copy can be reached."""
    name, number, (sites, accepts) = call.model.name, call.number("round"), await _sites(call)
    receipts = await _receipts(call, number)
    await change(call, ROUND, lambda view: admin.drop(view, name, number, sites, host.wall(), receipts, accepts), sites)


@routes.add("POST", A_ROUND + "/exclude", Access.DECIDERS, query=ExpectingQuery, body=api.Drop)
async def exclude_uploads(call: Call) -> None:
    """Set these sites' uploads aside for good, at any time before the publish. The round is merged without them."""
    name, number, (sites, accepts) = call.model.name, call.number("round"), await _sites(call)
    receipts = await _receipts(call, number)

    def decide(view: View) -> Transaction | None:
        return admin.exclude(view, name, number, sites, host.wall(), receipts, accepts)

    expected = call.query(ExpectingQuery).expected
    await change(call, ROUND, as_expected(name, number, expected, decide, sites), sites, "exclude")


@routes.add("POST", A_ROUND + "/clear-precedent", Access.DECIDERS, query=ChangeQuery)
async def clear_precedent(call: Call) -> None:
    """Judge the open round's claims and updates by each other alone, and no longer by an earlier round's."""
    name, number = call.model.name, call.number("round")

    def decide(view: View) -> Transaction | None:
        clearing = precedents.clear(view, name, number)
        return admin.logged(clearing, host.wall(), "clear_precedent", f"{name}: round {number}")

    await change(call, ROUND, decide)


async def _answering(store: Store) -> set[str]:
    """A storage quorum, if so many nodes answer."""
    serving = set(placement.serving(store.mirror.view))
    own = serving & {store.node}
    others = store.mirror.view.quorum - len(own)
    heard = await store.peers.ask_all("GET", "usage", api.Usage, serving - own, lambda answers: len(answers) >= others)
    return {*own, *heard}


@routes.add("POST", A_ROUND + "/approve", Access.DECIDERS, query=ChangeQuery, body=api.Approval, answer=api.Closed)
async def approve_version(call: Call) -> api.Closed:
    """Publish the held version; with `manifest`, only if it is that merge. Unavailable while it is being merged.

    A version that gives an update away takes `accept_exposure`.
    So does a round that has come back. While it is open, that lets it go on by its policy.
    A version with an upload that its site has withdrawn takes `keep_withdrawn`.
    """
    name, number, asked = call.model.name, call.number("round"), await call.json(api.Approval)
    store, manifest = call.services.store, asked.manifest

    def is_settled() -> bool:
        return call.model.round.number != number or call.model.round.open or bool(call.model.held)

    answering = await _answering(store)
    if not is_settled() and len(answering) >= store.mirror.view.quorum:
        await store.mirror.signals(name).milestone.until(is_settled, MERGE_WAIT_S)
        answering = await _answering(store)

    def decide(view: View) -> Transaction | None:
        words = asked.accept_exposure, asked.keep_withdrawn
        return admin.approve(view, name, number, manifest, host.wall(), answering, *words)

    try:
        await change(call, ROUND, decide, asked, "approve")
    except Refused as refusal:
        if refusal.code == "stale":  # Waiting for silent peers loses every race, so the caller must go elsewhere.
            rules.with_quorum(store.mirror.view, answering)
        raise
    return await _closed(call, number, 0)


@routes.add("POST", A_ROUND + "/rollback", Access.DECIDERS, query=EndingQuery, body=api.Rollback, answer=api.Closed)
async def rollback(call: Call) -> api.Closed:
    """Make the round under way publish an earlier version's weights. With the newest, that discards the round."""
    name, number, query = call.model.name, call.number("round"), call.query(EndingQuery)
    asked = await call.json(api.Rollback)

    def decide(view: View) -> Transaction | None:
        if query.revision is None and view.model(name).round.restores not in (None, asked.version):
            raise fencing.revision_required()
        return admin.rollback(view, name, number, asked.version, asked.discard_uploads, host.wall(), asked.give_up)

    await change(call, ROUND, as_expected(name, number, query.expected, decide), asked)
    return (await _closed(call, number, query.wait)).restoring(asked.version)


@routes.add("GET", A_ROUND + "/report", Access.ADMINS, answer=RoundReport)
async def round_report(call: Call) -> RoundReport:
    """Each site's weight, rank, update norm and metrics, in the round under way or that of a kept version."""
    number, reporter = call.number("round"), call.services.reporter
    if number == call.model.round.number:
        found = await reporter.read_model(call.model, lambda _, model: report.under_way(model))
        if found.round == number:  # Otherwise it was published while this request waited for its turn.
            return found
    receipts = await call.services.catalog.receipts(call.model, number)
    return await reporter.read_model(call.model, lambda _, model: report.published(model, number, receipts))


@routes.add("GET", MODEL + "/metrics", Access.ADMINS, answer=list[RoundMetrics])
async def metrics_by_round(call: Call) -> list[RoundMetrics]:
    """The weighted means of the sites' metrics, for every published round that had any."""
    return call.model.metrics


@routes.add("GET", MODEL + "/metrics.csv", Access.ADMINS, answer="text/csv")
async def metrics_as_csv(call: Call) -> web.Response:
    """The same means, with a row for each round and a column for each metric."""
    return web.Response(
        text=metrics_csv(call.model.metrics), content_type="text/csv", headers={"Cache-Control": "no-store"}
    )


@routes.add("GET", MODEL + "/refusals", Access.MODEL, query=SiteQuery, answer=list[Refusal])
async def list_refusals(call: Call) -> list[Refusal]:
    """Refused uploads, newest first: each site's last five. A site is shown only its own."""
    asked = call.query(SiteQuery).site
    site = call.site if asked is None else check_site_name(asked)
    if call.site not in (None, site):
        raise Refused("a site may read only its own refusals", "forbidden")
    return refusals.newest(call.model) if site is None else list(refusals.of(call.model, site).recent)


@routes.add("GET", MODEL + "/charge", Access.SITE, answer=Standing)
async def last_charge(call: Call) -> Standing:
    """The last round that this site paid for from a privacy budget, and how many examples it may claim."""
    return charges.standing(call.services.view, call.model, call.site or "")


@routes.add("PUT", MODEL + "/charge", Access.SITE, body=Charge)
async def note_charge(call: Call) -> None:
    """Before a private upload. Refused if another copy of the budget has paid for as many rounds."""
    site, charge = call.site or "", await call.json(Charge, limits.SITE_JSON_BYTES)

    def decide(view: View) -> Transaction | None:
        check_site_token(view, SiteName(call.path("model"), site), call.token)
        return charges.note(view, view.model(call.path("model")), site, charge)

    await call.services.mirror.transact(decide, "charge")

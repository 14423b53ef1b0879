"""The routes by which sites score versions, and the admin asks for scores and reads them."""

from collections.abc import AsyncIterator
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.errors import Refused, quote
from exactmerge.formats.names import SiteName, check_site_name
from exactmerge.formats.scores import (
    BEST,
    CSV_HEADINGS,
    FEWEST_VERSIONS,
    MOST_VERSIONS,
    GoalText,
    NewRequest,
    NewScore,
    ScorePage,
    ScoreReport,
    ScoreRequest,
    check_not_private,
    scores_csv,
)
from exactmerge.rounds.admin import enrolment_of
from exactmerge.rounds.scores import asking, filing
from exactmerge.rounds.scores.report import report
from exactmerge.rounds.scores.sheets import Line, Subject
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.gateway.access import check_site_token
from exactmerge.server.gateway.admin_changes import ChangeQuery, change
from exactmerge.server.gateway.call import MODEL, Access, Call, Number, Routes
from exactmerge.server.gateway.scores.ranker import rank_now
from exactmerge.server.gateway.scores.reading import own_sheets, published_manifest, read_sheets

REQUESTS = "requests/"
ROWS_AT_ONCE = 65_000  # that one answer is made from, if every site scored each version

routes = Routes()


class ScoreQuery(Struct):
    turn: Number | None = None  # `score_turn` from /latest. Without it, a score replaces no other.


class RangeQuery(Struct):
    first: Number = 0  # version
    last: Number | None = None
    site: str | None = None


class ReportQuery(Struct):
    metric: GoalText | None = None  # NAME, NAME:min or NAME:max
    versions: Annotated[str, Meta(pattern=r"^[0-9]{1,15}(,[0-9]{1,15})*\Z")] | None = None  # with commas between
    recent: Number = 8  # Without `versions`: so many of the newest, version 0, the best, and any that were asked for
    against: Number | None = None  # the version that each site is compared with; by default its first
    sites: Number | None = None  # the most that are listed


def _versions_at_once(model: Model) -> int:
    return max(FEWEST_VERSIONS, min(MOST_VERSIONS, ROWS_AT_ONCE // max(1, len(model.sites))))


async def _filed(call: Call, version: int) -> list[bytes]:
    return await call.services.desk.filed.of(call.services.store, call.model, version)


async def _manifest(call: Call, number: int, named: str | None) -> str:
    """Of a version that has expired, only the earlier scores tell."""
    has_expired = number <= call.model.version and number not in call.model.versions
    if has_expired and (manifest := published_manifest(await _filed(call, number), named)):
        return manifest
    await call.services.mirror.check(lambda _: filing.manifest_for(call.model, call.site or "", number, named))
    return filing.manifest_for(call.model, call.site or "", number, named)


async def _turn(call: Call) -> int:
    stated, services = call.query(ScoreQuery).turn, call.services
    if stated is None or stated > filing.turn(services.view, call.model):
        await services.mirror.sync()
    turn = filing.turn(services.view, call.model)
    return turn if stated is None else min(stated, turn)


async def _check_not_overtaken(call: Call, subject: Subject, line: Line, is_timed: bool) -> int:
    """Only its `turn` tells a correction from the late repeat of an earlier score. Returns the revision checked."""
    site, stated = call.site or "", call.query(ScoreQuery).turn
    since = 0 if stated is None else line.turn
    await call.services.mirror.sync()
    revision = call.services.view.revision
    if since >= filing.turn(call.services.view, call.model):
        return revision
    sheets = own_sheets(await _filed(call, subject.version), site, line.site)
    # A client's late repeat loses to a later turn anyway, and needs no refusal.
    last = since if stated and is_timed else filing.turn(call.services.view, call.model)
    if any(sheet.has_another(site, subject, line, range(since, last + 1)) for sheet in sheets):
        raise Refused(
            f"this site has sent another score of version {subject.version}; to replace it, send this one with "
            "?turn=N, where N is the `score_turn` of a fresh /latest",
            "stale",
        )
    return revision


@routes.add("PUT", MODEL + "/versions/{version}/score", Access.SITE, query=ScoreQuery, body=NewScore, current=False)
async def file_score(call: Call) -> None:
    """Say how good a version is on this site's records. Repeating it is safe, and no round is touched."""
    site, number, score = call.site or "", call.number("version"), await call.json(NewScore, limits.SITE_JSON_BYTES)

    def check_token() -> None:
        check_site_token(call.services.view, SiteName(call.path("model"), site), call.token)

    call.services.check_serving()
    turn, manifest = await _turn(call), await _manifest(call, number, score.manifest)
    model = call.model
    filing.check_named(model, number, score.manifest)
    if not score.public_records:
        check_not_private(filing.why_private(call.services.view, model, site))
    check_token()  # The name may be another site's by now.
    enrolment = enrolment_of(call.services.view, model.name, site)
    metrics = tuple(sorted(score.metrics))
    subject = Subject(number, manifest, number <= model.version, metrics)
    values = tuple(score.metrics[name] for name in metrics)
    line = Line(enrolment.number, round(score.measured_at or host.wall(), 4), score.examples, values, turn)
    view, is_timed = call.services.view, score.measured_at is not None
    is_stated = call.query(ScoreQuery).turn is not None
    is_alone = is_timed and is_stated and call.score_turn and not filing.may_have_scored(view, model, line.site, turn)
    checked_at = view.revision if is_alone else await _check_not_overtaken(call, subject, line, is_timed)
    while True:
        check_token()
        if await call.services.desk.file(model, subject, line, site, checked_at):
            return
        checked_at = await _check_not_overtaken(call, subject, line, is_timed)


async def _page(call: Call, first: int) -> ScorePage:
    asked, model = call.query(RangeQuery), call.model
    site = None if asked.site is None else check_site_name(asked.site)
    if site is not None and site not in model.sites:
        raise Refused(f"model {model.name} has no site {quote(site)}", "not_found")
    end = 1 + (model.round.number if asked.last is None else min(asked.last, model.round.number))
    stop = min(end, first + _versions_at_once(model))
    sheets = await read_sheets(call.services, model, range(first, stop), site)
    scores = await call.services.reporter.compute(lambda: [score for sheet in sheets for score in sheet.scores()])
    return ScorePage(scores, stop if stop < end else None)


@routes.add("GET", MODEL + "/scores", Access.ADMINS, query=RangeQuery, answer=ScorePage)
async def list_scores(call: Call) -> ScorePage:
    """Each site's scores of the versions from `first` to `last`, a page at a time."""
    return await _page(call, call.query(RangeQuery).first)


@routes.add("GET", MODEL + "/scores.csv", Access.ADMINS, query=RangeQuery, answer="text/csv")
async def scores_as_csv(call: Call) -> web.StreamResponse:
    """The same scores in one file, with a line for each value."""

    async def parts() -> AsyncIterator[bytes]:
        yield CSV_HEADINGS.encode()
        first: int | None = call.query(RangeQuery).first
        while first is not None:
            page = await _page(call, first)
            yield (await call.services.threads.run(scores_csv, page.scores)).encode()
            first = page.next

    return await call.stream(parts, "text/csv; charset=utf-8")


@routes.add("GET", MODEL + "/scores/report", Access.ADMINS, query=ReportQuery, answer=ScoreReport)
async def score_report(call: Call) -> ScoreReport:
    """One metric by site and version, with the sites that got worse first, and each version's means."""
    ranking = await call.services.standings.of(call.model)
    asked, model = call.query(ReportQuery), call.model.ranked(ranking)
    most, newest = _versions_at_once(model), model.version + bool(model.held)
    if asked.versions:
        numbers = set(map(int, asked.versions.split(",")))
        if len(numbers) > most:
            raise Refused(f"a report on {len(model.sites):,} sites covers at most {most} versions", "too_large")
    else:
        recent = range(max(0, newest + 1 - min(most, asked.recent)), newest + 1)
        numbers = {0, model.best or 0, *recent, *(each.version for each in asking.open_requests(model, None))}
    numbers |= set() if asked.against is None else {asked.against}
    # Who got worse must not depend on how many columns are shown.
    judged = numbers if asked.versions else numbers.union(range(max(0, newest + 1 - most), newest + 1))
    sheets = await read_sheets(call.services, model, judged)
    return await call.services.reporter.read_alone(
        model, lambda still: report(still.ranked(ranking), sheets, asked.metric, asked.against, asked.sites, numbers)
    )


@routes.add(
    "POST", MODEL + "/scores/requests", Access.DECIDERS, query=ChangeQuery, body=NewRequest, answer=list[ScoreRequest]
)
async def request_scores(call: Call) -> tuple[ScoreRequest, ...]:
    """Ask sites to score these versions. Named sites may then fetch a held one. Lists the open requests."""
    name, asked = call.model.name, await call.json(NewRequest)
    sites = asked.sites and list(map(check_site_name, asked.sites))
    if BEST in asked.versions:
        await rank_now(call.services, name)
    await change(call, REQUESTS, lambda view: asking.request(view, name, asked.versions, sites, host.wall()), asked)
    return asking.open_requests(call.model, None)


@routes.add("DELETE", MODEL + "/scores/requests", Access.DECIDERS, query=ChangeQuery)
async def cancel_requests(call: Call) -> None:
    """Withdraw every request for scores."""
    name = call.model.name
    await rank_now(call.services, name)
    await change(call, REQUESTS, lambda view: asking.cancel(view, name, host.wall()))

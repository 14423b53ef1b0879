"""One round, for the cards that are about its sites."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from msgspec import Struct

from exactmerge.formats.manifest import Receipts
from exactmerge.formats.review import OF_START, RoundReport, SiteReport
from exactmerge.rounds.review import report
from exactmerge.rounds.state.view import Model
from exactmerge.server.dashboard import rows, scatter
from exactmerge.server.dashboard.rows import Row, Table, TableQuery
from exactmerge.server.dashboard.scatter import Scatter

MOST_FLAGGED = 50
METRIC_COLUMNS = 2


class Flags(Struct, frozen=True):
    sites: int
    counted: int  # of those, the ones that are not excluded
    first: list[SiteReport]  # The counted come first.
    suspects: list[str]  # all the counted that are flagged for more than being exposed, since one button excludes them
    absent: dict[str, str]  # sites with no counted upload whose earlier update the version gives away, and why
    unlisted: list[str]  # of the absent, those that are not among `sites`


class Summary(Struct, frozen=True):
    round: int
    state: str  # these three as in RoundReport
    means: dict[str, float]
    senders: dict[str, int]
    counted: int
    missing: int
    columns: list[str]  # the metrics in the table
    flags: Flags
    scatter: Scatter


class Sheet(Struct, frozen=True):
    summary: Summary
    table: Table


@dataclass(frozen=True)
class _Whole:
    """All that does not depend on the query."""

    key: object  # what it was made from, besides all that empties the model's memo
    summary: Summary
    rows: list[Row]

    def sheet(self, query: TableQuery) -> Sheet:
        return Sheet(self.summary, rows.table(self.rows, query))


def is_loss(name: str) -> bool:
    return "loss" in name.lower()


def in_order(metrics: Iterable[str]) -> list[str]:
    return sorted(
        set(metrics), key=lambda name: (name != "loss", name != OF_START, not is_loss(name), name.lower(), name)
    )


def _flags(found: RoundReport) -> Flags:
    flagged = sorted((row for row in found.sites if row.flagged), key=lambda row: row.excluded)
    counted = {row.site: row for row in flagged if not row.excluded}
    absent = {site: cause for site, cause in found.exposed.items() if site not in counted}
    suspects = [site for site, row in counted.items() if row.suspect]
    unlisted = sorted(absent.keys() - {row.site for row in flagged})
    return Flags(len(flagged), len(counted), flagged[:MOST_FLAGGED], suspects, absent, unlisted)


def _whole(key: object, model: Model, found: RoundReport, lost: Collection[str]) -> _Whole:
    every, columns = rows.of_round(model, found, set(lost)), in_order(found.means)[:METRIC_COLUMNS]
    summary = Summary(
        round=found.round,
        state=found.state,
        means=found.means,
        senders=found.senders,
        counted=sum(not row.excluded for row in found.sites),
        missing=sum(row.state == "missing" for row in every),
        columns=columns,
        flags=_flags(found),
        scatter=scatter.of(every, next(filter(is_loss, columns), None)),
    )
    return _Whole(key, summary, every)


def under_way(model: Model, lost: Collection[str], query: TableQuery) -> Sheet:
    found = report.under_way(model)
    whole: _Whole | None = model.memo.get("sheet")
    if whole is None or whole.key != (found.state, lost):
        whole = model.memo["sheet"] = _whole((found.state, lost), model, found, lost)
    return whole.sheet(query)


def published(model: Model, number: int, receipts: Receipts, query: TableQuery) -> Sheet:
    whole: _Whole | None = model.memo.get("earlier sheet")
    key = (number, receipts)  # They may have been read before an erasure that this model already shows.
    if whole is None or whole.key != key:
        whole = model.memo["earlier sheet"] = _whole(key, model, report.published(model, number, receipts), ())
    return whole.sheet(query)

"""Every site of a round with its state, and the page of them that the table shows."""

from collections.abc import Collection, Sequence
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from exactmerge.formats.review import RoundReport, SiteReport
from exactmerge.rounds import sampling
from exactmerge.rounds.view import Model
from exactmerge.server.dashboard import names

State = Literal["flagged", "lost", "excluded", "missing", "uploaded", "resting", "absent", "revoked"]
STATES = get_args(State)
PAGE_ROWS = 200


class Row(Struct, frozen=True, gc=False):
    site: str
    state: State
    revoked: bool
    upload: SiteReport | None


class TableQuery(Struct):
    search: str = ""
    state: State | None = None
    sort: Annotated[str, Meta(pattern=r"^(site|state|examples|share|rank|update_norm|metric\..+)(?!\n)$")] = "state"
    descending: bool = False
    page: Annotated[int, Meta(ge=0)] = 0  # One past the end stands for the last.


class Table(Struct, frozen=True):
    found: int
    page: int
    skipped: int  # rows on the pages before
    rows: list[Row]


def of_round(model: Model, report: RoundReport, lost: Collection[str]) -> list[Row]:
    """By name. An earlier round's draw is not kept, so a site is "absent" if it was either missing or resting."""
    uploads, is_over = {upload.site: upload for upload in report.sites}, report.round != model.round.number

    def row(site: str) -> Row:
        upload, revoked = uploads.get(site), model.sites[site].token_hash is None
        state: State
        if upload is None and revoked:
            state = "revoked"
        elif upload is None and is_over:
            state = "absent" if model.policy.sample else "missing"
        elif upload is None:
            state = "missing" if sampling.is_drawn(model, site) else "resting"
        elif upload.excluded:
            state = "excluded"
        else:
            state = "lost" if site in lost else "flagged" if upload.flagged else "uploaded"
        return Row(site, state, revoked, upload)

    enrolled = (site for site, item in model.sites.items() if item.first_round <= report.round or site in uploads)
    return [row(site) for site in sorted(enrolled, key=names.place)]


def figure(row: Row, column: str) -> float | None:
    if column == "state":
        return STATES.index(row.state)
    if row.upload is None:
        return None
    field, _, metric = column.partition(".")
    return row.upload.metrics.get(metric) if metric else getattr(row.upload, field)


def _has_state(row: Row, state: State) -> bool:
    """A site shows one state, and may be in several."""
    if state == "revoked":
        return row.revoked
    if state in ("uploaded", "flagged"):
        return row.upload is not None and (state == "uploaded" or row.upload.flagged)
    return row.state == state


def _sorted(rows: list[Row], column: str, descending: bool) -> list[Row]:
    """Equal ones stay in the order of their names, and those without the figure come last."""
    if column == "site":
        return rows[::-1] if descending else rows
    figures = {index: value for index, row in enumerate(rows) if (value := figure(row, column)) is not None}
    order = sorted(figures, key=figures.__getitem__, reverse=descending)
    return [rows[index] for index in order] + [row for index, row in enumerate(rows) if index not in figures]


def table(rows: Sequence[Row], query: TableQuery) -> Table:
    found = [row for row in rows if query.state is None or _has_state(row, query.state)]
    if query.search:
        match = names.matching(query.search)
        matches = {row.site: how for row in found if (how := match(row.site)) is not None}
        found = _sorted([row for row in found if row.site in matches], query.sort, query.descending)
        found.sort(key=lambda row: matches[row.site])
    else:
        found = _sorted(found, query.sort, query.descending)
    page = min(query.page, max(0, len(found) - 1) // PAGE_ROWS)
    skipped = page * PAGE_ROWS
    return Table(len(found), page, skipped, found[skipped : skipped + PAGE_ROWS])

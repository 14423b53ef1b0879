"""Every site of a round with its state, and the page of them that the table shows."""

from collections.abc import Collection, Sequence
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from exactmerge.formats.documents import decode, encode
from exactmerge.formats.review import RoundReport, SiteReport
from exactmerge.rounds import sampling
from exactmerge.rounds.state.view import Model
from exactmerge.server.dashboard import names

State = Literal["flagged", "lost", "excluded", "missing", "uploaded", "resting", "absent", "moved", "revoked"]
STATES = get_args(State)
PAGE_ROWS = 200


class Row(Struct, frozen=True, gc=False):
    site: str
    state: State
    revoked: bool
    upload: SiteReport | None
    moved_to: str | None = None  # the model that has taken its token over


class TableQuery(Struct):
    search: str = ""
    state: State | None = None
    # Without a column, the best matches come first, and then the states that need attention.
    sort: Annotated[str, Meta(pattern=r"^(|site|state|examples|share|rank|update_norm|metric\..+)(?!\n)$")] = ""
    descending: bool = False
    after: str = ""  # the `last` of the page before. If no row follows that, the last rows are shown.


class _Position(Struct, frozen=True, array_like=True, gc=False):
    """In the order of a query. It stays where it is when its own row or any other moves."""

    match: int
    figure: float | None
    site: str

    def key(self) -> tuple[int, bool, float, str]:
        """Equal ones are in the order of their names, and those without the figure come last."""
        return self.match, self.figure is None, self.figure or 0, names.place(self.site)


class Table(Struct, frozen=True):
    found: int
    last: str  # the position of its last row
    skipped: int  # rows on the pages before
    rows: list[Row]


def of_round(model: Model, report: RoundReport, lost: Collection[str]) -> list[Row]:
    """By name. An earlier round's draw is not kept, so a site is "absent" if it was either missing or resting."""
    uploads, is_over = {upload.site: upload for upload in report.sites}, report.round != model.round.number

    def could_take_part(site: str) -> bool:
        return model.sites[site].first_round <= report.round

    def row(site: str) -> Row:
        upload, moved_to = uploads.get(site), model.sites[site].moved_to
        revoked = model.sites[site].token_hash is None and not moved_to
        state: State
        if upload is None and (revoked or moved_to):
            state = "revoked" if revoked else "moved"
        elif upload is None and is_over:
            state = "absent"
        elif upload is None:
            is_asked = could_take_part(site) and sampling.is_drawn(model, site) and not model.has_ended
            state = "missing" if is_asked else "resting"
        elif upload.excluded:
            state = "excluded"
        else:
            state = "lost" if site in lost else "flagged" if upload.flagged else "uploaded"
        return Row(site, state, revoked, upload, moved_to)

    enrolled = (site for site in model.sites if not is_over or could_take_part(site) or site in uploads)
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
    if state == "moved":
        return row.moved_to is not None
    if state in ("uploaded", "flagged"):
        return row.upload is not None and (state == "uploaded" or row.upload.flagged)
    return row.state == state or (state, row.state) == ("missing", "absent")


def _position(row: Row, match: int, query: TableQuery) -> _Position:
    column = query.sort or "state"
    value = None if column == "site" else figure(row, column)
    if column == "share" and value:  # Shares shrink with every upload. The examples have their order, and stay.
        value = figure(row, "examples")
    return _Position(0 if query.sort else match, -value if value and query.descending else value, row.site)


def table(rows: Sequence[Row], query: TableQuery) -> Table:
    match = names.matching(query.search)
    found = {
        _position(row, how, query): row
        for row in rows
        if (query.state is None or _has_state(row, query.state)) and (how := match(row.site)) is not None
    }
    passed = [decode(query.after.encode(), _Position, "after")] if query.after else []
    is_reversed = query.descending and query.sort == "site"
    order = sorted(dict.fromkeys([*found, *passed]), key=_Position.key, reverse=is_reversed)
    skipped = order.index(passed[0]) + (passed[0] in found) if passed else 0
    if skipped == len(found):
        skipped = max(0, len(found) - PAGE_ROWS)
    page = [position for position in order if position in found][skipped : skipped + PAGE_ROWS]
    return Table(len(found), encode(page[-1]).decode() if page else "", skipped, [found[each] for each in page])

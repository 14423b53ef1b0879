"""Enrolling many sites from a spreadsheet's CSV file. Tokens are on disk before they take effect."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from decimal import Decimal
from difflib import get_close_matches
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from exactmerge import limits
from exactmerge.client import files
from exactmerge.client.admin.admin import Admin
from exactmerge.client.admin.changing import end_enrolments, enrol_all
from exactmerge.client.http.transport import route
from exactmerge.client.tables import DELIMITERS, WORKBOOK_STARTS, decoded, plain_heading
from exactmerge.durable import exists
from exactmerge.errors import Refused, quote
from exactmerge.formats import api
from exactmerge.formats.names import check_name, check_site_name, named_in, new_site_token, token_hash
from exactmerge.formats.text import as_cell
from exactmerge.rounds.archive.backup import Backup

FILE_BYTES = 32 * limits.MIB
NAME_HEADINGS = ("site", "sitename", "name", "clinic", "clinicname", "hospital", "hospitalname")  # best first
CAP_HEADING = re.compile(
    r"(max(imum)?((number|num|no|nr)(of)?)?(training)?examples?|examples?(cap|limit|max(imum)?)|(weight)?caps?)"
    r"(per(round|site))?"
)
MAYBE_CAP = re.compile(
    r"m[aá]x|\bcap(s|ped)?\b|l[ií]mit|quota|ceiling|ample|weight|bound|allow|at most|grenze|höchst|plafond|上限", re.I
)
NO_CAPS = "none"
TOTAL = re.compile(
    r"((sub|grand)[ -]?)?(totals?|sum|summe|gesamt|all|overall|average|mean|median|count)"
    r"(\W+(of|all|for|\d+|sites?|clinics?|hospitals?|examples|records|rows|caps?))*\W*",
    re.I,
)
WORD_BREAK = re.compile(r"_|(?<=[a-z])(?=[A-Z])")
# What reports print above, within and below a table.
REMARK = re.compile(
    r"^(#|//|\*|©|(exported|generated|printed|created|prepared|downloaded|(last )?updated|confidential|end of)\b"
    r"|page \d"
    r"|(notes?|source|date|report|filters?|totals?) ?:|\(?[\d,.]+ (rows?|records?|sites|clinics)\b)"
    r"|\b(\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4})\b",
    re.I,
)
HEADER_WITHIN_ROWS = 20
FOOTER_ROWS = 3
TOKEN_HEADER = ["site", "token"]
DEAD = ".dead"  # ends the name of the file beside it, for tokens that are not in force


class Row(NamedTuple):
    line: int
    cells: list[str]
    after_gap: bool


class Enrolment(Struct, frozen=True):
    model: str
    enrolled: int  # by this run
    already: int  # enrolled before, and left as they are
    tokens: Path
    capped: int  # of those enrolled by this run
    dead: tuple[str, ...] = ()  # sites whose token in the file was not the one in force, and was moved out of it


def _text(path: Path, encoding: str | None) -> str:
    try:
        with path.open("rb") as file:
            data = file.read(FILE_BYTES + 1)
        if len(data) > FILE_BYTES:
            raise Refused(f"{path} is over the limit of {FILE_BYTES} bytes", "too_large")
        if data.startswith(WORKBOOK_STARTS):
            raise Refused(f'{path} is a workbook; save its sheet as "CSV UTF-8"')
    except OSError as error:
        raise Refused(f"cannot read {path}: {error}") from error
    return decoded(data, path, encoding)


def _rows(text: str, delimiter: str) -> Iterator[Row]:
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True, strict=True)
    after_gap = False
    try:
        for row in reader:
            if any(cells := [cell.strip() for cell in row]):
                yield Row(reader.line_num, cells, after_gap)
            after_gap = not any(cells)
    except csv.Error as error:
        raise Refused(f"line {reader.line_num} is not CSV: {error}") from error


def _table(text: str, wanted: tuple[str, ...]) -> tuple[Row, list[Row], str]:
    """The header, the rows below it, and the delimiter, which is the one that sets the names' heading apart."""
    found = []
    for delimiter in DELIMITERS:
        with suppress(Refused):  # Quotes are out of place for this delimiter.
            for at, row in zip(range(HEADER_WITHIN_ROWS), _rows(text, delimiter), strict=False):
                if names := [cell for cell in row.cells if plain_heading(cell) in wanted]:
                    # `Hospital:,St Mary` is a title, if a header follows.
                    is_label = all(name.endswith(":") for name in names)
                    found.append((is_label, row.line, -len(row.cells), at, delimiter))
    if not found:
        raise Refused(f"no column is headed {quote(wanted[0])}; add that heading, or name the column with --column")
    *_, at, delimiter = min(found)
    header, *rows = list(_rows(text, delimiter))[at:]
    return header, rows, delimiter


def _cap_column(header: list[str], name_at: int, chosen: str | None) -> int | None:
    """A cap that is passed over lets a site claim any weight, so a heading that only might mean one is refused."""
    headings = {at: plain_heading(cell) for at, cell in enumerate(header) if at != name_at}
    if chosen == NO_CAPS:
        return None
    if chosen is not None:
        found = [at for at, heading in headings.items() if heading == plain_heading(chosen)]
        if not found:
            raise Refused(f"no column is headed {quote(chosen)}")
    else:
        found = [at for at, heading in headings.items() if CAP_HEADING.fullmatch(heading)]
        for at in () if found else headings:
            if MAYBE_CAP.search(WORD_BREAK.sub(" ", header[at])) or get_close_matches(
                headings[at], ["maxexamples"], 1, 0.7
            ):
                raise Refused(
                    f"does the column {quote(header[at])} hold caps? If so, head it max_examples or name it with "
                    f"--cap-column; if not, give --cap-column {NO_CAPS}"
                )
    if len(found) > 1:
        raise Refused(f"both {quote(header[found[0]])} and {quote(header[found[1]])} could hold the caps; rename one")
    return found[0] if found else None


def _check_caps_whole(rows: list[Row], cap_at: int) -> None:
    """Without quotes, 5,000 is a cap of 5 and a next cell of 000, unless other rows show that numbers belong there."""
    pairs = {row.line: ",".join(row.cells[cap_at : cap_at + 2]) for row in rows}
    split = {line: pair for line, pair in pairs.items() if re.fullmatch(r"[1-9]\d{0,2},\d{3}", pair)}
    numbers_follow = any(re.search(r",\d+$", pair) for line, pair in pairs.items() if line not in split)
    for line, pair in split.items():
        if not numbers_follow or ",0" in pair:
            raise Refused(
                f"line {line}: is {pair} one number? If so, write it without the comma; "
                "if not, make the caps the last column"
            )


def _footer(header: Row, rows: list[Row], name_at: int) -> Row | None:
    """The first of the last few lines, if they are words alone, and a gap or their width sets them apart."""
    for first in range(max(1, len(rows) - FOOTER_ROWS), len(rows)):
        table, rest = rows[:first], rows[first:]
        if all(" " in "".join(row.cells[name_at : name_at + 1]) and sum(map(bool, row.cells)) == 1 for row in rest):
            after_gap = rest[0].after_gap and not any(row.after_gap for row in table[1:])
            narrower = len(rest[0].cells) < min(len(row.cells) for row in (header, *table))
            if after_gap or narrower:
                return rest[0]
    return None


def _cap(cell: str) -> int | None:
    # A count has no fraction, so 5,000 and 5.000 are both five thousand. So is 5000.00.
    # One number has one separator of thousands, or 5,000.000 would be five million.
    match = re.fullmatch(r"(\d{1,13}|[1-9]\d{0,2}([,.'\u2019\s])\d{3}(?:\2\d{3}){0,3})(?:[.,]00?)?", cell)
    number = int(re.sub(r"\D", "", match[1])) if match else 0
    if re.fullmatch(r"\d([.,]\d{1,14})?[eE]\+?\d\d?", cell):  # as a narrow column shows a large number
        exact = Decimal(cell.replace(",", "."))
        number = int(exact) if exact == int(exact) else 0
    if cell and not 1 <= number <= limits.EXAMPLES:
        raise Refused(f"{quote(cell)} is not a cap: write a whole number of examples, or leave the cell empty")
    return number or None


def _sites(text: str, wanted: tuple[str, ...], cap_column: str | None) -> dict[str, int | None]:
    header, rows, delimiter = _table(text, wanted)
    headings = list(map(plain_heading, header.cells))
    rows = [row for row in rows if list(map(plain_heading, row.cells)) != headings]  # Two sheets, end to end.
    name_at = next(headings.index(heading) for heading in wanted if heading in headings)
    cap_at, footer = _cap_column(header.cells, name_at, cap_column), _footer(header, rows, name_at)
    sites: dict[str, int | None] = {}
    for row in rows:
        cells = row.cells + [""] * len(headings)
        try:
            if any(row.cells[len(headings) :]):
                raise Refused("it has more cells than the header; put quotes round a cell that holds the separator")
            name = cells[name_at].replace("\xa0", " ")
            if plain_heading(name) in wanted or any(plain_heading(cell) == "maxexamples" for cell in cells):
                raise Refused(f"it looks like a header, and so does line {header.line}; delete the one that is not")
            is_alone = sum(map(bool, cells)) == 1
            is_remark = row is footer or (is_alone and REMARK.search(name))
            if name and (is_remark or not plain_heading(name) or TOTAL.fullmatch(name)):
                raise Refused(f"{quote(name)} does not look like a site; delete the line, or use `site add`")
            if (name := check_site_name(name)) in sites:
                raise Refused(f"site {quote(name)} is listed twice")
            sites[name] = None if cap_at is None else _cap(cells[cap_at])
        except Refused as error:
            raise Refused(f"line {row.line}: {error}") from error
    if cap_at is not None and delimiter == ",":
        _check_caps_whole(rows, cap_at)
    return sites


def read_roster(
    path: Path, column: str | None = None, encoding: str | None = None, cap_column: str | None = None
) -> dict[str, int | None]:
    """Each site's cap, by name. Other columns, a title above the header and empty rows are passed over."""
    text = _text(path, encoding)
    try:
        sites = _sites(text, (plain_heading(column),) if column else NAME_HEADINGS, cap_column)
    except Refused as error:
        raise Refused(f"{path}: {error}") from error
    if not sites:
        raise Refused(f"{path} lists no sites")
    return sites


def _read_tokens(path: Path, model: str | None) -> list[tuple[str, str]]:
    """Of that model, or of any. A token names its own site, so the first column is only for people."""
    rows = [row.cells for row in _rows(_text(path, None), ",")] if exists(path) else []
    names = [named_in(row[-1]) for row in rows[1:]]
    if rows[:1] not in ([], [TOKEN_HEADER]) or not all(name and model in (None, name.model) for name in names):
        rest = f" for model {model}; give another" if model else "; move it away"
        raise Refused(f"{path} exists and is not a file of tokens{rest}")
    return [(name.site, row[-1]) for name, row in zip(names, rows[1:], strict=True) if name]


def _write_tokens(path: Path, tokens: Iterable[tuple[str, str]]) -> None:
    text = io.StringIO()
    rows = [(as_cell(name), token) for name, token in tokens]
    csv.writer(text).writerows([TOKEN_HEADER, *rows])
    files.write_whole(path, [text.getvalue().encode("utf-8-sig")], mode=0o600)


def _dead(admin: Admin, model: str, tokens: dict[str, str]) -> dict[str, str]:
    """Of sites that were enrolled otherwise, or whose token has ended. Only a backup's facts have the hashes."""
    models = admin.run(admin.transport.get(route("backup", look="true"), Backup)).models if tokens else []
    known = {name for saved in models if saved.name == model for name in saved.sites}
    in_force = {site.token_hash for saved in models for site in saved.sites.values()}  # Another may have taken it over.
    return {name: token for name, token in tokens.items() if name in known and token_hash(token) not in in_force}


def enrol(admin: Admin, model: str, sites: dict[str, int | None], token_file: str | Path) -> Enrolment:
    """Enrol those that are new, and add their tokens to the file. Repeating it, even after a crash, is safe.

    A token in the file is never used again. It may have been in force, here before a restore or in an earlier model of
    this name, and have been revoked or replaced since.
    """
    path = Path(token_file).expanduser().resolve()

    def not_enrolled() -> list[str]:
        known = {site.name for site in admin.sites(model)}
        return [name for name in sites if name not in known]

    with files.disk_errors(path.parent, "the enrolment"), files.locked(path.with_name(f".{path.name}.lock")):
        tokens, fresh = dict(_read_tokens(path, check_name(model, "model"))), not_enrolled()
        if tokens.keys() & fresh:  # Or an earlier run's request could still land, with a token that the file has lost.
            admin.run(end_enrolments(admin.transport, model))
            fresh = not_enrolled()
        if dead := _dead(admin, model, tokens):  # They are kept, since this may be the wrong cluster.
            aside = path.with_name(path.name + DEAD)
            _write_tokens(aside, dict.fromkeys((*_read_tokens(aside, None), *dead.items())))
        tokens = {name: token for name, token in tokens.items() if name not in dead}
        tokens |= {name: new_site_token(model, name) for name in fresh}
        if fresh or dead:
            _write_tokens(path, tokens.items())
        new = [api.NewSite(name=name, max_examples=sites[name], token_hash=token_hash(tokens[name])) for name in fresh]
        admin.run(enrol_all(admin.transport, model, new))
    capped = sum(bool(sites[name]) for name in fresh)
    return Enrolment(model, len(fresh), len(sites) - len(fresh), path, capped, tuple(dead))

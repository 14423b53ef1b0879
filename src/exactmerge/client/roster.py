"""Enrolling many sites from a spreadsheet's CSV file. Tokens are on disk before they take effect."""

import codecs
import csv
import io
import re
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

from msgspec import Struct

from exactmerge import limits
from exactmerge.client import files
from exactmerge.client.admin.admin import Admin
from exactmerge.client.http.transport import route
from exactmerge.errors import Refused, quote
from exactmerge.formats import api
from exactmerge.formats.names import check_name, check_site_name, named_in, new_site_token, token_hash

FILE_BYTES = 32 * limits.MIB
NAME_HEADINGS = ("site", "sitename", "name", "clinic", "clinicname", "hospital", "hospitalname")  # best first
CAP_HEADINGS = ("maxexamples", "cap")
HEADER_WITHIN_ROWS = 20
TOKEN_HEADER = ["site", "token"]


class Enrolment(Struct, frozen=True):
    model: str
    enrolled: int  # by this run
    already: int  # enrolled before, and left as they are
    tokens: Path


def _text(path: Path, encoding: str | None) -> str:
    try:
        with path.open("rb") as file:
            data = file.read(FILE_BYTES + 1)
        if len(data) > FILE_BYTES:
            raise Refused(f"{path} is over the limit of {FILE_BYTES} bytes", "too_large")
        if data.startswith((b"PK\x03\x04", b"\xd0\xcf\x11\xe0")):
            raise Refused(f'{path} is a workbook; save its sheet as "CSV UTF-8"')
        wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        return data.decode(encoding or ("utf-16" if wide else "utf-8")).removeprefix("\ufeff")
    except UnicodeError as error:
        raise Refused(
            f'{path} is not {encoding or "UTF-8"} text; save it as "CSV UTF-8", or give its encoding, '
            "such as --encoding cp1252"
        ) from error
    except (OSError, LookupError) as error:
        raise Refused(f"cannot read {path}: {error}") from error


def _heading(cell: str) -> str:
    return re.sub(r"[\W_]", "", cell.casefold())


def _rows(text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for row in reader:
            if any(cell.strip() for cell in row):
                yield reader.line_num, [cell.strip() for cell in row]
    except csv.Error as error:
        raise Refused(f"line {reader.line_num} is not CSV: {error}") from error


def _table(text: str, wanted: tuple[str, ...]) -> tuple[list[str], Iterator[tuple[int, list[str]]]]:
    """The headings and the rows below them. The delimiter is the one that sets the names' heading apart."""
    found = []
    for delimiter in ",;\t|":
        rows = _rows(text, delimiter)
        try:
            for _, (line, row) in zip(range(HEADER_WITHIN_ROWS), rows, strict=False):
                if set(map(_heading, row)) & set(wanted):
                    found.append((line, list(map(_heading, row)), rows))
                    break
        except Refused:
            continue  # Quotes are out of place for this delimiter.
    if not found:
        raise Refused(f"no column is headed {quote(wanted[0])}; add that heading, or name the column with --column")
    _, headings, rows = min(found, key=lambda table: (table[0], -len(table[1])))
    return headings, rows


def _cap(cell: str) -> int | None:
    # A count has no fraction, so 5,000 and 5.000 are both five thousand. So is 5000.00.
    match = re.fullmatch(r"(\d{1,13}|[1-9]\d{0,2}(?:[,.'\u2019\s]\d{3}){1,4})(?:[.,]00?)?", cell)
    number = int(re.sub(r"\D", "", match[1])) if match else 0
    if re.fullmatch(r"\d([.,]\d{1,14})?[eE]\+?\d\d?", cell):  # as a narrow column shows a large number
        exact = Decimal(cell.replace(",", "."))
        number = int(exact) if exact == int(exact) else 0
    if cell and not 1 <= number <= limits.EXAMPLES:
        raise Refused(f"{quote(cell)} is not a cap: write a whole number of examples, or leave the cell empty")
    return number or None


def read_roster(path: Path, column: str | None = None, encoding: str | None = None) -> dict[str, int | None]:
    """Each site's cap, by name. Other columns, a title above the header and empty rows are passed over."""
    text, wanted = _text(path, encoding), (_heading(column),) if column else NAME_HEADINGS
    sites: dict[str, int | None] = {}
    try:
        headings, rows = _table(text, wanted)
        name_at = next(headings.index(heading) for heading in wanted if heading in headings)
        cap_at = next((headings.index(heading) for heading in CAP_HEADINGS if heading in headings), None)
        for line, row in rows:
            cells = row + [""] * len(headings)
            try:
                if any(row[len(headings) :]):
                    raise Refused("it has more cells than the header; put quotes round a cell that holds the separator")
                if list(map(_heading, row)) == headings:  # Two sheets, end to end.
                    continue
                name = check_site_name(cells[name_at].replace("\xa0", " "))
                if _heading(name) in ("", "total", "subtotal", "grandtotal", "sum"):
                    raise Refused(f"{quote(name)} does not look like a site; delete the line, or use `site add`")
                if name in sites:
                    raise Refused(f"site {quote(name)} is listed twice")
                sites[name] = None if cap_at is None else _cap(cells[cap_at])
            except Refused as error:
                raise Refused(f"line {line}: {error}") from error
    except Refused as error:
        raise Refused(f"{path}: {error}") from error
    if not sites:
        raise Refused(f"{path} lists no sites")
    return sites


def _read_tokens(path: Path, model: str) -> dict[str, str]:
    """A token names its own site, so the first column is only for people."""
    rows = [row for _, row in _rows(_text(path, None), ",")] if path.exists() else []
    names = [named_in(row[-1]) for row in rows[1:]]
    if rows[:1] not in ([], [TOKEN_HEADER]) or not all(name and name.model == model for name in names):
        raise Refused(f"{path} exists and is not a file of tokens for model {model}; give another")
    return {name.site: row[-1] for name, row in zip(names, rows[1:], strict=True) if name}


def _write_tokens(path: Path, tokens: dict[str, str]) -> None:
    text = io.StringIO()
    # A spreadsheet would run a name that starts like a formula.
    rows = [("'" * name.startswith(tuple("=+-@")) + name, token) for name, token in tokens.items()]
    csv.writer(text).writerows([TOKEN_HEADER, *rows])
    files.write_whole(path, [text.getvalue().encode("utf-8-sig")], mode=0o600)


def enrol(admin: Admin, model: str, sites: dict[str, int | None], token_file: str | Path) -> Enrolment:
    """Enrol those that are new, and add their tokens to the file. Repeating it, even after a crash, is safe."""
    path = Path(token_file).expanduser().resolve()
    with files.disk_errors(path.parent, "the enrolment"), files.locked(path.with_name(f".{path.name}.lock")):
        tokens, known = _read_tokens(path, check_name(model, "model")), {site.name for site in admin.sites(model)}
        fresh = [name for name in sites if name not in known]
        if fresh:
            tokens |= {name: new_site_token(model, name) for name in fresh if name not in tokens}
            _write_tokens(path, tokens)
        new = [api.NewSite(name=name, max_examples=sites[name], token_hash=token_hash(tokens[name])) for name in fresh]
        for first in range(0, len(new), limits.SITES_PER_REQUEST):
            batch = api.NewSites(sites=new[first : first + limits.SITES_PER_REQUEST])
            admin.run(admin.transport.ask("POST", route("models", model, "sites"), object, batch, limits.IDLE_S))
    return Enrolment(model, len(fresh), len(sites) - len(fresh), path)

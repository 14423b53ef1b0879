"""The rows of a CSV file, a workbook or a file of JSON Lines. Messages quote no cell. See journal/clinic-tables.md."""

import gzip
import json
import re
import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from exactmerge.client.tables import WORKBOOK_STARTS, decoded
from exactmerge.errors import Refused, quote
from exactmerge.train.data import delimited
from exactmerge.train.data.fields import BadRow, resources_of
from exactmerge.train.data.headings import columns_of, without_headers
from exactmerge.train.data.records import DECODER, FILE_BYTES, JSON_START, JSON_SUFFIXES
from exactmerge.train.data.shape import SAMPLE_ROWS, Ids, Line, header_of
from exactmerge.train.data.workbooks import sheet_of

OTHER_FORMATS = {b"PAR1": "Parquet", b"%PDF": "PDF", b"{\\rt": "RTF"}
MARKUP = re.compile(r"(?is)\s*(<[!?a-z][^>]*>.*<[/a-z]|MIME-Version:)")
MARKUP_WITHIN_BYTES = 4096
# A spreadsheet writes its errors in its user's language. To a clinician, `#NOF?` is a suspected fracture.
ERROR_VALUE = re.compile(
    r"""\#¡?[^\W\da-z]{3,}(/0)?! | Err:5\d\d
    | \#(N/[ABD]|NV|I/T|YOK|HIÁNYZIK|NENÍ_K_DISPOZICI|\u041d/\u0414|N/D!)
    | \#¿?(NAME|NOM|NOME|NOMBRE|NAAM|NAMN|NAVN|NIMI|NAZWA|NÁZEV|NÉV|AD|ИМЯ)\?""",
    re.VERBOSE,
)
JSON_PAIR = re.compile(r'(?<!\\)("(?:[^"\\]|\\.)++")\s*:\s*("(?:[^"\\]|\\.)*+"|[\w.-]+(?=\s*[,}]))')
FIRST_ROWS = 5  # These are surely under their own header, if two exports were joined.
ZERO_BYTE_SHARE = 0.1


class Row(NamedTuple):
    where: str
    value: Any  # a table's named cells by name, or a JSON value. Of a row with a fault, only those that are certain
    fault: str | None = None  # why it could not be read
    pieces: Collection[str] = ()  # of such a row, all that may be one of its cells


class Choices(NamedTuple):
    """What the user says of the file, where its shape does not."""

    encoding: str | None = None
    sheet: str | None = None
    delimiter: str | None = None
    header_line: int | None = None


class Table(NamedTuple):
    rows: list[Row]  # all that are not empty
    reading: str | None = None  # the sheet, the header and the delimiter that were used


def read_table(path: Path, names: Collection[str], choices: Choices) -> Table:
    """A table must have a column for each of the `names`, and gives only those."""
    data = _read(path)
    if data.startswith(WORKBOOK_STARTS):
        return _workbook(data, path.name, names, choices)
    if kind := OTHER_FORMATS.get(data[:4]):
        raise Refused(f"{path.name} is a {kind} file; save its rows as CSV, a workbook or JSON Lines")
    if MARKUP.match(data[:MARKUP_WITHIN_BYTES].decode("ascii", "ignore").replace("\0", "")):
        raise Refused(f"{path.name} is a web page or XML; open it in a spreadsheet, and save it as .xlsx or CSV")
    text = decoded(data, path, choices.encoding, keeps_cut_letters=True).replace("\r\n", "\n").replace("\r", "\n")
    if "\0" in text[:2] or text.count("\0") > ZERO_BYTE_SHARE * len(text):
        raise Refused(f"{path.name} has zero bytes; if it is text, give its encoding, such as --encoding utf-16-le")
    if path.name.lower().removesuffix(".gz").endswith(JSON_SUFFIXES) or JSON_START.match(text):
        return Table([each for row in _json_rows(text, path.name) for each in _unbundled(row, names)])
    return _csv(text, path.name, names, choices)


def _read(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            data = (gzip.open(file) if file.peek(2).startswith(b"\x1f\x8b") else file).read(FILE_BYTES + 1)  # noqa: SIM115
    except (OSError, EOFError, zlib.error) as error:
        raise Refused(f"cannot read {quote(str(path))}: {getattr(error, 'strerror', None) or error}") from error
    if len(data) > FILE_BYTES:
        raise Refused(f"{path.name} is over the limit of {FILE_BYTES} bytes; export it in parts")
    return data


def _json_rows(text: str, name: str) -> Iterator[Row]:
    if re.match(r"\s*(\[|\{\s*\n)", text):  # An array, or one object that is spread over lines
        whole = _json_row(name, text)
        if whole.fault:
            raise Refused(f"{name}: {whole.fault}; give one array, or one record on each line")
        values = whole.value if isinstance(whole.value, list) else [whole.value]
        yield from (Row(f"record {number}", value) for number, value in enumerate(values, 1))
    else:
        lines = enumerate((line.lstrip("\ufeff") for line in text.split("\n")), 1)
        yield from (_json_row(f"line {number}", line) for number, line in lines if line.strip())


def _json_row(where: str, text: str) -> Row:
    try:
        return Row(where, DECODER.decode(text))
    except json.JSONDecodeError as error:
        place = f"line {error.lineno}, " * ("\n" in text) + f"column {error.colno}"
        cause = f"{error.msg.removesuffix(' at')} at {place}"
    except (ValueError, RecursionError):
        cause = "it is too deep or too long"
    pairs = [(_unquoted(key), _unquoted(value)) for key, value in JSON_PAIR.findall(text)]
    return Row(where, dict(reversed(pairs)), f"it is not valid JSON ({cause})", {value for _, value in pairs})


def _unquoted(token: str) -> str:
    """Empty for a string that cannot be read."""
    try:
        return json.loads(token, strict=False).strip() if token.startswith('"') else token
    except ValueError:
        return ""


def _unbundled(row: Row, names: Collection[str]) -> list[Row]:
    try:
        resources = None if row.fault else resources_of(row.value, names)
    except BadRow as cause:
        return [Row(row.where, {}, str(cause))]
    return [row] if resources is None else [Row(f"{row.where}, entry {at}", it) for at, it in enumerate(resources, 1)]


def _workbook(data: bytes, name: str, names: Collection[str], choices: Choices) -> Table:
    title, lines = sheet_of(data, name, choices.sheet)
    header = header_of(lines, name, "row", choices.header_line)
    reading = f"the sheet {quote(title)} of {name}, with its header in row {header.first}"
    body = [line for line in lines if line.first > header.first]
    columns = columns_of(header, body, names, f"{reading},")
    kept = without_headers(body, header, columns.values(), name, "row", bool(choices.header_line))
    rows, ids, margin = [], Ids(body[:FIRST_ROWS]), max(header.filled) + 1
    for line in kept:
        if line.cell(margin):  # as when a spreadsheet has opened a CSV file with a comma too many
            fault = "it has a cell beyond the last heading, so its cells may have slipped; if not, add a heading there"
            rows.append(Row(f"row {line.first}", {}, fault, line.cells))
        else:
            rows.append(_named_cells(f"row {line.first}", line, columns, ids))
    return Table(rows, reading)


def _csv(text: str, name: str, names: Collection[str], choices: Choices) -> Table:
    lines = [line + "\n" for line in text.split("\n")]
    delimiter = choices.delimiter or delimited.delimiter_of(lines, name)
    found = list(delimited.split(lines, delimiter))
    header = header_of(found, name, "line", choices.header_line)
    reading = f"{name}, with its header on line {header.first} and {quote(delimiter)} between its cells"
    body = [line for line in found if line.first > header.last]
    columns = columns_of(header, body, names, f"{reading},")
    width = _width(header, body, name, delimiter)

    def rows_among(lines: Iterable[Line]) -> list[Line]:
        below = [line for line in lines if line.first > header.last]
        return list(without_headers(below, header, columns.values(), name, "line", bool(choices.header_line)))

    usual = delimited.Rows((body := rows_among(body))[:SAMPLE_ROWS], delimiter, width)
    if any(line.fault for line in body):  # Where a broken row ends is clearer once the rows' look is known.
        body = rows_among(delimited.split(lines, delimiter, usual.begins_one))
    rows, ids = [], Ids([line for line in body[:FIRST_ROWS] if len(line.cells) == width])
    body = usual.judged(body, set(columns.values()))
    firsts = {line.cells[0] for line in body if not line.fault}
    for line in body:
        where = f"line {line.first}" if line.first == line.last else f"lines {line.first} to {line.last}"
        if line.fault:
            pieces, top = _pieces(line.text, delimiter), line.text.partition("\n")[0]
            begins = usual.is_one(top) and (pieces[0] in firsts or usual.begins_one(top))
            certain = {name: pieces[0] for name, at in columns.items() if at == 0 and begins}
            rows.append(Row(where, certain, line.fault, {*pieces, *line.cells}))
        else:
            rows.append(_named_cells(where, line, columns, ids))
    return Table(rows, reading)


def _pieces(text: str, delimiter: str) -> list[str]:
    """All that may be a cell of a broken row, with its first cell first."""
    quoted = [piece.replace('""', '"').strip() for piece in re.split(r'(?<!")"(?!")', text)]
    bare = [piece.strip(' "') for line in text.split("\n") for piece in line.split(delimiter)]
    begins_quoted = len(quoted) > 2 and not quoted[0] and f'"{delimiter}' in text
    return [*quoted[1:2] * begins_quoted, *bare, *quoted]


def _width(header: Line, body: Sequence[Line], name: str, delimiter: str) -> int:
    """How many cells a row has. One of another width is bad, since its cells may stand under the wrong headings."""
    width, widths = len(header.cells), Counter(len(line.cells) for line in body if not line.fault)
    if widths[usual := max([width, *widths], key=widths.__getitem__)] == widths[width]:
        return width
    # Some programs end the header with a delimiter, and not the rows. The other way round, the rows could as well begin
    # with a name that has no heading, as R's do, and have an empty last column.
    if len(widths) == 1 and max(header.filled) < usual < width:
        return usual
    first = next(line.first for line in body if len(line.cells) == usual)
    ending = f". If only the rows end with it, end the header with {quote(delimiter)} too" * (usual > width)
    raise Refused(
        f"most rows of {name} have {usual} cells, as line {first} has, and the header on line {header.first} has "
        f"{width}; each column needs a heading, and a cell with {quote(delimiter)} or a line break needs quotes{ending}"
    )


def _named_cells(where: str, line: Line, columns: Mapping[str, int], ids: Ids) -> Row:
    if ids.are_displaced_in(line):
        return Row(where, {}, "its id or date is in another column than the other rows have it in", line.cells)
    cells = {name: line.cell(at) for name, at in columns.items()}
    if errors := [name for name, cell in cells.items() if ERROR_VALUE.fullmatch(cell)]:
        certain = {name: cell for name, cell in cells.items() if name not in errors}
        return Row(where, certain, f"{quote(errors[0])} holds an error, or a formula without a value", certain.values())
    return Row(where, cells)

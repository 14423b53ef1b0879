"""The rows of a CSV file, a workbook or a file of JSON Lines. Messages quote no cell. See journal/clinic-tables.md."""

import base64
import csv
import functools
import gzip
import io
import itertools
import json
import re
import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from datetime import datetime, time
from pathlib import Path
from typing import Any, NamedTuple

import jmespath
from jmespath.functions import Functions, signature
from python_calamine import CalamineError, CalamineSheet, CalamineWorkbook, MergedCellsNotSupported

from exactmerge.client.tables import DELIMITERS, WORKBOOK_STARTS, decoded, plain_heading
from exactmerge.errors import Refused, quote
from exactmerge.train.data.records import DECODER, FILE_BYTES, JSON_START, key_in

HEADER_WITHIN_ROWS = 100
OTHER_FORMATS = {b"PAR1": "Parquet", b"%PDF": "PDF"}
FIGURE = re.compile(r"\d{3}|\A\d+\Z")  # as in an id, a date or an age, and in few headings

Merged = list[tuple[tuple[int, int], tuple[int, int]]]  # the first and last cell of each range, as row and column


class BadRow(Exception):
    """Why one row makes no record."""


class Row(NamedTuple):
    where: str
    value: Any  # a table's named cells by name, or a JSON value
    fault: str | None = None  # why it could not be read
    text: str = ""  # of such a row, as the file has it


class Header(NamedTuple):
    at: int  # among the rows
    cells: list[str]
    missing: list[str]  # of the wanted names

    @property
    def width(self) -> int:
        """Up to its last heading."""
        return max((at for at, cell in enumerate(self.cells, 1) if cell), default=0)


def read_rows(path: Path, names: Collection[str], encoding: str | None, sheet: str | None) -> list[Row]:
    """All that are not empty. A table must have a column for each of the `names`, and gives only those."""
    data = _read(path)
    if data.startswith(WORKBOOK_STARTS):
        return _workbook_rows(data, path.name, names, sheet)
    if kind := OTHER_FORMATS.get(data[:4]):
        raise Refused(f"{path.name} is a {kind} file; save its rows as CSV, a workbook or JSON Lines")
    text = decoded(data, path, encoding).replace("\r\n", "\n").replace("\r", "\n")
    if "\0" in text:
        raise Refused(f"{path.name} has zero bytes; if it is text, give its encoding, such as --encoding utf-16-le")
    is_json = {".jsonl", ".ndjson", ".json"} & set(path.suffixes) or JSON_START.match(text)
    return list(_json_rows(text, path.name) if is_json else _csv_rows(text, path.name, names))


def _read(path: Path) -> bytes:
    try:
        with gzip.open(path) if path.suffix.lower() == ".gz" else path.open("rb") as file:
            data = file.read(FILE_BYTES + 1)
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
        return Row(where, None, f"it is not valid JSON ({error.msg.removesuffix(' at')} at {place})", text)
    except (ValueError, RecursionError):
        return Row(where, None, "it is not valid JSON (it is too deep or too long)", text)


def _csv_rows(text: str, name: str, names: Collection[str]) -> Iterator[Row]:
    """A row of another width than the rest is bad, since its cells may stand under the wrong headings."""
    csv.field_size_limit(FILE_BYTES)
    lines = [line + "\n" for line in text.split("\n")]
    headers = {each: _header((row.value for row in _split(lines, each)), names) for each in DELIMITERS}
    delimiter = min(headers, key=lambda each: (len(headers[each].missing), -len(headers[each].cells)))
    header = headers[delimiter]
    columns = _columns(header, names, name)
    rows = _body(itertools.islice(_split(lines, delimiter), header.at + 1, None), header, columns, name)
    width, advice = len(header.cells), f"a cell with {quote(delimiter)} or a line break needs quotes"
    widths = Counter(len(row.value) for row in rows if not row.fault)
    if widths[usual := max([width, *widths], key=widths.__getitem__)] > widths[width]:
        # Some programs end the header with a delimiter, and not the rows. The other way round, the rows could as well
        # begin with a name that has no heading, as R's do, and have an empty last column.
        if len(widths) > 1 or not header.width <= usual < width:
            first = next(row.where for row in rows if len(row.value) == usual)
            ending = f". If only the rows end with it, end the header with {quote(delimiter)} too" * (usual > width)
            raise Refused(
                f"most rows of {name} have {usual} cells, as {first} has, and the header has {width}; each column "
                f"needs a heading, and {advice}{ending}"
            )
        width = usual
    for row in rows:
        if row.fault:
            yield row
        elif len(row.value) != width:
            yield row._replace(fault=f"it has {len(row.value)} cells, and the header has {width}; {advice}")
        elif _has_swallowed_rows(row.text, delimiter, width):
            yield row._replace(fault="each of these lines looks like a row, so a quotation mark may be a stray one")
        else:
            yield Row(row.where, {name: row.value[at] for name, at in columns.items()})


def _has_swallowed_rows(text: str, delimiter: str, width: int) -> bool:
    """Two stray quotation marks make one cell of all that is between them. Prose has a space after its commas."""
    lines = [line for line in text.split("\n") if line]
    return min(len(lines), width) > 1 and all(
        line.count(delimiter) - line.count(f"{delimiter} ") >= width - 1 for line in lines
    )


def _body(rows: Iterable[Row], header: Header, columns: Mapping[str, int], file: str) -> list[Row]:
    """The rows below the header, without its repeats. Each row's value is the list of all its cells."""
    body = []
    for row in rows:
        if _is_a_patients(row.value, header) or not all(_headed(row.value, name) for name in columns):
            body.append(row)
        elif any(at not in _headed(row.value, name) for name, at in columns.items()):
            raise Refused(
                f"in {file}, {row.where} looks like a header, and so does an earlier row with other columns; delete "
                "the one that is a title, or save each table in a file of its own"
            )
    return body


def _is_a_patients(cells: Sequence[str], header: Header) -> bool:
    """Whether the row fits under the header, and has a figure that is none of its headings."""
    figure = next(filter(FIGURE.search, cells), None)
    return figure is not None and figure not in header.cells and not any(cells[header.width :])


def _split(lines: Sequence[str], delimiter: str) -> Iterator[Row]:
    """Each row's value is the list of all its cells."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    while (first := reader.line_num + 1) <= len(lines):
        try:
            cells, fault = [cell.strip() for cell in next(reader)], None
        except csv.Error as error:
            cells, fault = [], f"a quotation mark is not closed, or not doubled within its cell ({error})"
        if fault or any(cells):
            where = f"line {first}" if first == reader.line_num else f"lines {first} to {reader.line_num}"
            yield Row(where, cells, fault, "".join(lines[first - 1 : reader.line_num]))


def _workbook_rows(data: bytes, name: str, names: Collection[str], chosen: str | None) -> list[Row]:
    try:
        book = CalamineWorkbook.from_filelike(io.BytesIO(data))
        titles = [title for title in book.sheet_names if chosen is None or title.casefold() == chosen.casefold()]
        opened = {title: _sheet(book, title) for title in titles}
        sheets = {title: sheet.to_python(skip_empty_area=False) for title, (sheet, _) in opened.items()}
    except CalamineError as error:
        raise Refused(f"{name} cannot be read as a workbook ({error}); save it again, with no password") from error
    if not sheets:
        raise Refused(f"{name} has no sheet {quote(chosen)}; its sheets are {quote(book.sheet_names)}")
    headers = {title: _header((list(map(_shown, row)) for row in rows), names) for title, rows in sheets.items()}
    if len(fitting := [title for title in sheets if not headers[title].missing]) > 1:
        raise Refused(f"the sheets {quote(fitting)} of {name} all have these columns; choose one with --sheet")
    title = min(headers, key=lambda each: len(headers[each].missing))
    header, rows = headers[title], sheets[title]
    columns = _columns(header, names, name)
    filled = {at: cells for at in range(header.at + 1, len(rows)) if any(cells := list(map(_shown, rows[at])))}
    _fill_merged_cells(filled, opened[title][1])
    body = _body((Row(f"row {at + 1}", cells) for at, cells in filled.items()), header, columns, name)
    return [Row(row.where, {name: row.value[at] for name, at in columns.items()}) for row in body]


def _sheet(book: CalamineWorkbook, title: str) -> tuple[CalamineSheet, Merged]:
    try:
        return (sheet := book.get_sheet_by_name(title, load_merged_cells=True)), sheet.merged_cell_ranges or []
    except MergedCellsNotSupported:  # in an .ods file
        return book.get_sheet_by_name(title, load_merged_cells=False), []


def _fill_merged_cells(rows: Mapping[int, list[str]], merged: Merged) -> None:
    """Downwards only, since a column beside the cell has another heading."""
    for (top, left), (bottom, _) in merged:
        if top in rows and left < len(rows[top]):
            for at in filter(rows.__contains__, range(top + 1, bottom + 1)):
                rows[at][left] = rows[top][left]


def _shown(cell: Any) -> str:
    """A workbook's cell, much as the General format shows it. Dates are in ISO 8601."""
    if isinstance(cell, bool):
        return str(cell).upper()
    if isinstance(cell, float):
        return str(int(cell)) if cell.is_integer() else f"{cell:.15g}"
    return str(cell.date() if isinstance(cell, datetime) and cell.time() == time() else cell).strip()


def _header(rows: Iterable[list[str]], names: Collection[str]) -> Header:
    """The first row that has the most of these names. A title such as `Note:,confidential` may have one too."""
    headers = (
        Header(at, cells, [name for name in names if not _headed(cells, name)])
        for at, cells in enumerate(itertools.islice(rows, HEADER_WITHIN_ROWS))
    )
    return min(headers, key=lambda each: _unlikeness(each, names), default=Header(0, [], list(names)))


def _unlikeness(header: Header, names: Collection[str]) -> tuple[int, bool, bool]:
    is_alone = sum(map(bool, header.cells)) == 1
    is_label = any(header.cells[at].endswith(":") for name in names for at in _headed(header.cells, name))
    return len(header.missing), is_alone, is_label


def _headed(cells: Sequence[str], name: str) -> list[int]:
    plain, is_number = plain_heading(name), "#" in name  # `Referral #` heads ids, and `Referral` does not.
    alike = [
        at for at, cell in enumerate(cells) if plain and plain_heading(cell) == plain and ("#" in cell) == is_number
    ]
    return [at for at, cell in enumerate(cells) if cell == name] or alike


def _columns(header: Header, names: Collection[str], file: str) -> Mapping[str, int]:
    if header.missing:
        # A row that has a figure, or none of the names, may be a patient's.
        is_header = len(header.missing) < len(names) and not any(map(FIGURE.search, header.cells))
        known = f"its headings are {quote(header.cells, 600)}"
        advice = known if is_header else f"none of its first {HEADER_WITHIN_ROWS} rows has it"
        raise Refused(f"{file} has no column headed {quote(header.missing[0])}; {advice}")
    found = {name: _headed(header.cells, name) for name in names}
    if twice := [name for name in names if len(found[name]) > 1]:
        raise Refused(f"{file} has several columns headed {quote(twice[0])}; rename all but one")
    return {name: places[0] for name, places in found.items()}


class _Functions(Functions):  # type: ignore[misc]
    @signature({"types": ["string", "null"]})  # type: ignore[untyped-decorator]
    def _func_from_base64(self, data: str | None) -> str | None:
        """FHIR holds a note's text so."""
        return data and base64.b64decode("".join(data.split()), validate=True).decode()


_OPTIONS = jmespath.Options(custom_functions=_Functions())


def field_of(value: Any, name: str) -> Any:
    """The cell or the JSON field of that name, or else what the name finds as a JMESPath expression."""
    if (key := key_in(value, name)) is not None:
        return value[key]
    try:
        return (path := _path(name)) and path.search(value, _OPTIONS)
    except (ValueError, TypeError):  # Their messages quote the value.
        raise BadRow(f"{quote(name)} has a function or a comparison that does not take this value") from None


@functools.cache
def _path(name: str) -> Any:
    try:
        return jmespath.compile(name)
    except ValueError:  # A plain name such as `Referral text`, which this record lacks
        return None

"""Chooses a workbook's sheet by its shape, and gives that sheet's rows as text. No I/O."""

import io
import re
import zipfile
import zlib
from collections.abc import Iterator
from datetime import datetime, time
from typing import Any

from python_calamine import (
    CalamineError,
    CalamineSheet,
    CalamineWorkbook,
    CellError,
    MergedCellsNotSupported,
    SheetVisibleEnum,
)

from exactmerge.errors import Refused, quote
from exactmerge.train.data.shape import Line

UNPACKED_BYTES = 4 << 30
COVER_ROWS = 10  # A sheet of one column and so few rows, beside a wider one, only describes it.
SPARE_COLUMNS = 16
NO_VALUE = "#N/A"
BOOK_PARTS = ("workbook.xml", "workbook.bin", "content.xml")

_PLACE = re.compile(rb'(<(?:\w+:)?c\s[^>]*?\br=")([A-Z]{1,3})(?=\d)')
_MERGED = re.compile(rb'(<(?:\w+:)?mergeCell\s[^>]*?\bref=")([A-Z]+)(\d+:)([A-Z]+)')
# An empty result of a formula has the type `str`.
_UNCALCULATED = re.compile(
    rb'<(\w+:|)c\b(?![^>]*\bt="str"[^>]*>(?:(?!</\1c>).)*<\1v\b)([^>]*)>\s*<\1f\b(?:[^>]*/>|[^>]*>[^<]*</\1f>)\s*'
    rb"(?:<\1v\s*/>|<\1v></\1v>)?\s*</\1c>"
)
_DRAWING = re.compile(rb"<(/?)(?:draw|dr3d):[^>]*?(/?)>")
_ODS_CELL = re.compile(rb"<table:table-cell\b([^>]*\b(?:table:formula|calcext:value-type=\"error\")[^>]*?)(/?)>")


def sheet_of(data: bytes, name: str, chosen: str | None) -> tuple[str, list[Line]]:
    """The title and rows of the sheet that is named, or else of the one visible sheet that holds a table."""
    try:
        book = CalamineWorkbook.from_filelike(_mended(data, name))
        if chosen is None:
            titles = [each.name for each in book.sheets_metadata if each.visible == SheetVisibleEnum.Visible]
        elif not (titles := [title for title in book.sheet_names if title.casefold() == chosen.casefold()]):
            raise Refused(f"{name} has no sheet {quote(chosen)} among its {len(book.sheet_names)}")
        sheets = {title: _lines(book, title) for title in titles}
    except (CalamineError, zipfile.BadZipFile, zlib.error, EOFError, RuntimeError) as error:
        raise Refused(f"{name} cannot be read as a workbook ({error}); save it again, with no password") from error
    tables = [title for title, rows in sheets.items() if len(rows) > 1]
    if any(_is_wide(sheets[title]) for title in tables):
        tables = [title for title in tables if _is_wide(sheets[title]) or len(sheets[title]) > COVER_ROWS]
    if len(tables) > 1:
        more = f" and {len(tables) - 2} more" * (len(tables) > 2)
        raise Refused(f"the sheets {quote(tables[:2])}{more} of {name} hold tables; choose one with --sheet")
    if not tables:
        hidden = "; a hidden sheet is read only with --sheet" * (chosen is None and len(titles) < len(book.sheet_names))
        raise Refused(f"{'no visible sheet' if chosen is None else 'no such sheet'} of {name} holds a table{hidden}")
    return tables[0], sheets[tables[0]]


def _is_wide(rows: list[Line]) -> bool:
    return any(len(row.filled) > 1 for row in rows)


def _lines(book: CalamineWorkbook, title: str) -> list[Line]:
    """A merged cell counts in each of its rows, and in no other column, since that has another heading."""
    sheet: CalamineSheet
    try:
        merged = (sheet := book.get_sheet_by_name(title, load_merged_cells=True)).merged_cell_ranges or []
    except MergedCellsNotSupported:  # in an .ods file
        sheet, merged = book.get_sheet_by_name(title, load_merged_cells=False), []
    values: list[Any] = sheet.to_python(skip_empty_area=False, preserve_errors=True)
    rows = {
        at: cells for at, row in enumerate(values) if row.count("") < len(row) and any(cells := [*map(_shown, row)])
    }
    for (top, left), (bottom, _) in merged:
        if top in rows and left < len(rows[top]):
            for at in filter(rows.__contains__, range(top + 1, bottom + 1)):
                rows[at][left] = rows[top][left]
    return [Line(at + 1, at + 1, cells) for at, cells in rows.items()]


def _shown(cell: Any) -> str:
    """A workbook's cell, much as the General format shows it. Dates are in ISO 8601."""
    if isinstance(cell, str):
        return cell.strip()
    if isinstance(cell, CellError):
        return NO_VALUE
    if isinstance(cell, bool):
        return str(cell).upper()
    if isinstance(cell, float):
        return str(int(cell)) if cell.is_integer() else f"{cell:.15g}"
    return str(cell.date() if isinstance(cell, datetime) and cell.time() == time() else cell)


def _mended(data: bytes, name: str) -> io.BytesIO:
    """Without what calamine would misread: drawings, formulas that have no value, and stretches of empty columns."""
    if not data.startswith(b"PK"):
        return io.BytesIO(data)
    with zipfile.ZipFile(io.BytesIO(data)) as book:
        if not any(part.lower().endswith(BOOK_PARTS) for part in book.namelist()):
            raise Refused(f"{name} is a zip archive, and no workbook; unpack it, or save its rows as CSV")
        if sum(part.file_size for part in book.infolist()) > UNPACKED_BYTES:
            raise Refused(f"{name} unpacks to over {UNPACKED_BYTES} bytes; export it in parts")
        with zipfile.ZipFile(copy := io.BytesIO(), "w") as mended:
            for part in dict.fromkeys(book.namelist()):
                content = book.read(part)
                if part == "content.xml":
                    content = _ODS_CELL.sub(_ods_formula, b"".join(_outside_drawings(content)))
                elif "worksheets/" in part and part.endswith(".xml"):
                    content = _narrowed(_UNCALCULATED.sub(_as_an_error, content) if b"f>" in content else content)
                mended.writestr(part, content)
    copy.seek(0)
    return copy


def _outside_drawings(xml: bytes) -> Iterator[bytes]:
    """A drawing is stored within the cell that it is anchored to."""
    depth = start = 0
    for tag in _DRAWING.finditer(xml):
        if not depth:
            yield xml[start : tag.start()]
        depth, start = depth + (-1 if tag[1] else not tag[2]), tag.end()
    yield b"" if depth else xml[start:]


def _ods_formula(cell: re.Match[bytes]) -> bytes:
    if b'value-type="error"' not in cell[1] and b"office:value-type" in cell[1]:
        return cell[0]
    kept = re.sub(rb'\soffice:[\w-]+="[^"]*"', b"", cell[1])
    return b'<table:table-cell office:value-type="string" office:string-value="%s"%s%s>' % (
        NO_VALUE.encode(),
        kept,
        cell[2],
    )


def _as_an_error(cell: re.Match[bytes]) -> bytes:
    prefix, attributes = cell[1], re.sub(rb'\st="\w+"', b"", cell[2])
    return b'<%sc%s t="e"><%sv>%s</%sv></%sc>' % (prefix, attributes, prefix, NO_VALUE.encode(), prefix, prefix)


def _narrowed(xml: bytes) -> bytes:
    """calamine holds every cell up to the last column in use, so distant columns are moved up to the rest."""
    used = sorted({_number(letters) for letters in {each[2] for each in _PLACE.finditer(xml)}})
    if not used or used[-1] <= len(used) + SPARE_COLUMNS:
        return xml
    moved, place = dict[bytes, bytes](), 0
    for before, column in zip([0, *used], used, strict=False):
        moved[_letters(column)] = _letters(place := place + min(column - before, 2))

    def merged(it: re.Match[bytes]) -> bytes:
        left = moved.get(it[2], _letters(place + 1))
        return it[1] + left + it[3] + left

    return _MERGED.sub(merged, _PLACE.sub(lambda it: it[1] + moved[it[2]], xml))


def _number(letters: bytes) -> int:
    return sum((letter - ord("A") + 1) * 26**at for at, letter in enumerate(reversed(letters)))


def _letters(number: int) -> bytes:
    return _letters((number - 1) // 26) + bytes([ord("A") + (number - 1) % 26]) if number else b""

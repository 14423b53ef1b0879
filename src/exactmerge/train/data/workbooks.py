"""Chooses a workbook's sheet by its shape, and gives that sheet's rows as text. No I/O."""

import zipfile
import zlib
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
from exactmerge.train.data.workbook_xml import NO_VALUE, mended

COVER_ROWS = 10  # A sheet of one column and so few rows, beside a wider one, only describes it.


def sheet_of(data: bytes, name: str, chosen: str | None) -> tuple[str, list[Line]]:
    """The title and rows of the sheet that is named, or else of the one visible sheet that holds a table."""
    try:
        book = CalamineWorkbook.from_filelike(mended(data, name))
        if chosen is None:
            titles = [each.name for each in book.sheets_metadata if each.visible == SheetVisibleEnum.Visible]
        elif not (titles := [title for title in book.sheet_names if title.casefold() == chosen.casefold()]):
            raise Refused(f"{name} has no sheet {quote(chosen)} among its {len(book.sheet_names)}")
        sheets = {title: _lines(book, title) for title in titles}
    except (CalamineError, zipfile.BadZipFile, zlib.error, EOFError, RuntimeError, ValueError) as error:
        if "limit" in str(error):
            raise Refused(f"a sheet of {name} spans too many cells; delete any stray cell far from its table") from None
        # The library's own words may quote a cell.
        raise Refused(f"{name} cannot be read as a workbook; save it again, with no password") from None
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

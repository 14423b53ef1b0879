"""Rewrites what calamine would misread in an .xlsx or .ods file. No I/O."""

import bisect
import io
import re
import zipfile
from collections.abc import Iterator

from exactmerge.errors import Refused

UNPACKED_BYTES = 4 << 30
SPARE_COLUMNS, MOST_COLUMNS = 16, 16_384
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
_ODS_PART = re.compile(rb"<table:table-row\b|<table:(?:covered-)?table-cell\b[^>]*>")
_ODS_REPEATS = re.compile(rb'table:number-columns-repeated="(\d{1,9})"')
_ODS_GAP = re.compile(rb'table:number-columns-repeated="\d{3,}"[^>]*/>\s*<table:table-cell\b[^>]*[^/]>')


def mended(data: bytes, name: str) -> io.BytesIO:
    """Without what calamine would misread: drawings, formulas that have no value, and stretches of empty columns."""
    if not data.startswith(b"PK"):
        return io.BytesIO(data)
    with zipfile.ZipFile(io.BytesIO(data)) as book:
        if not any(part.lower().endswith(BOOK_PARTS) for part in book.namelist()):
            raise Refused(f"{name} is a zip archive, and no workbook; unpack it, or save its rows as CSV")
        if sum(part.file_size for part in book.infolist()) > UNPACKED_BYTES:
            raise Refused(f"{name} unpacks to over {UNPACKED_BYTES} bytes; export it in parts")
        with zipfile.ZipFile(copy := io.BytesIO(), "w") as result:
            for part in dict.fromkeys(book.namelist()):
                content = book.read(part)
                if part == "content.xml":
                    content = _ODS_CELL.sub(_ods_formula, _narrowed_ods(b"".join(_outside_drawings(content))))
                elif "worksheets/" in part and part.endswith(".xml"):
                    content = _narrowed(_UNCALCULATED.sub(_as_an_error, content) if b"f>" in content else content)
                result.writestr(part, content)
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
    is_empty = cell.string.startswith(b"<text:p/>", cell.end())  # LibreOffice gives an empty result no type.
    if b'value-type="error"' not in cell[1] and (is_empty or b"office:value-type" in cell[1]):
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


def _narrowed_ods(xml: bytes) -> bytes:
    """Likewise. Here a run of empty cells is one element, with their count."""
    if not _ODS_GAP.search(xml):
        return xml
    gaps, filled, column = dict[int, range](), set[range](), 0
    for part in _ODS_PART.finditer(xml):
        count = int(repeats[1]) if (repeats := _ODS_REPEATS.search(part[0])) else 1
        columns = range(0) if part[0].endswith(b"row") else range(column, column + count)
        if part[0].endswith(b"/>") and b"value" not in part[0] and b"formula" not in part[0]:
            gaps[part.start()] = columns
        else:
            filled.add(columns[:MOST_COLUMNS])
        column = columns.stop
    used = sorted({at + more for at in set[int]().union(*filled) for more in (0, 1)})  # A gap stays a gap.

    def shortened(part: re.Match[bytes]) -> bytes:
        if (gap := gaps.get(part.start())) is None:
            return part[0]
        count = bisect.bisect_left(used, gap.stop) - bisect.bisect_left(used, gap.start)
        return b'<table:table-cell table:number-columns-repeated="%d"/>' % count if count else b""

    return _ODS_PART.sub(shortened, xml)


def _number(letters: bytes) -> int:
    return sum((letter - ord("A") + 1) * 26**at for at, letter in enumerate(reversed(letters)))


def _letters(number: int) -> bytes:
    return _letters((number - 1) // 26) + bytes([ord("A") + (number - 1) % 26]) if number else b""

"""Tells a table from lines of text, where no name does. See journal/bugs/table-without-its-suffix.md."""

import csv
import io
import re
from collections import Counter
from itertools import pairwise

from exactmerge.train.data.headings import is_a_usual_heading

SAMPLE_LETTERS = 100_000  # The csv module takes no cell that is much longer.
EVEN_SHARE = 0.8  # The other rows may be a title, a total or a cell that lacks its quotes.
TITLE_LINES = 5
SEPARATORS = {",": "commas", "\t": "tabs", ";": "semicolons", "|": "bars"}
NAME = re.compile(r"([^\W\d]\w*([ .-]\w+){0,2})?")  # of a column
SIGN = re.compile(r" ?(#|\([^()]*\))\Z")  # after a name
NAME_OF_NOTES = re.compile(r"(\w+_)?(note|text)s?(_\w+)?", re.IGNORECASE)
KEY = re.compile(r"[A-Z]{0,4}-?\d{5,}")  # a record's number, which is no year, dose or end of `1,000`
GAPS = {name: re.escape(each) for each, name in SEPARATORS.items()} | {"spaces": " {2,}"}
LEADING_KEY = re.compile(rf"({KEY.pattern}(?=[ ,])|\d{{4}}(?=,\S))(.)")
OF_PROSE = re.compile(
    r"""[,;|](?=[ \xa0\u202f]|<br)  # punctuation
    | (?<!")[,;|](?=["'\u2019\u201d][ ])  # at the end of a quotation
    | &\#?\w{2,};  # a letter in HTML
    | <\| | \|>  # the markers of a chat""",
    re.VERBOSE,
)


def separator_of(text: str) -> str | None:
    """What sets its columns apart, in words. None unless it has a header, or most lines have as many columns."""
    sample = text[:SAMPLE_LETTERS]
    found = next((name for separator, name in SEPARATORS.items() if _has_columns(sample, separator)), None)
    lines = [line.strip() for line in sample.split("\n") if line.strip()]
    return found or _under_usual_headings(lines) or _after_keys(lines)


def _under_usual_headings(lines: list[str]) -> str | None:
    """A line such as `id,text` is a header, however uneven the rows below it are."""
    for at, line in enumerate(lines[:TITLE_LINES]):
        for name, gap in GAPS.items():
            cells = re.split(gap, OF_PROSE.sub(" ", line))
            is_header = _is_header(cells) and sum(map(is_a_usual_heading, cells)) > 1
            if is_header and any(re.search(gap, later) for later in lines[at + 1 :]):
                return name
    return None


def _after_keys(lines: list[str]) -> str | None:
    """Most lines begin with a record's number of their own."""
    keys = {found[1]: found[2] for found in map(LEADING_KEY.match, lines) if found}
    if len(keys) < max(2, EVEN_SHARE * (len(lines) - 1)):
        return None
    return "commas" if "," in keys.values() else "spaces"


def _has_columns(sample: str, separator: str) -> bool:
    rows = _rows(OF_PROSE.sub(" ", sample), separator)
    if len(rows) > 1 and _is_header(rows[0]):
        if _even_width(_rows(sample, separator)) == len(rows[0]):  # Under a header, a cell may begin with anything.
            return True
        if len(rows[1]) > 1 and (_has_a_key(rows[1]) or any(_has_two_cells(row, separator) for row in rows[1:])):
            return True  # Its rows may be uneven, since some databases write line breaks without quotes.
    if rows and _has_notes_or_keys(rows[0], rows[1:], separator):
        return True
    width = _even_width(rows)
    return any(_has_two_cells(row, separator) for row in rows if len(row) == width)


def _rows(sample: str, separator: str) -> list[list[str]]:
    return [row for row in csv.reader(io.StringIO(sample), delimiter=separator) if "".join(row).strip()]


def _even_width(rows: list[list[str]]) -> int | None:
    """The number of cells that most rows have, if that is two or more."""
    widths = Counter(len(row) for row in rows if len(row) > 1).most_common(1)
    return next((width for width, count in widths if count >= max(2, EVEN_SHARE * (len(rows) - 1))), None)


def _is_header(row: list[str]) -> bool:
    return sum(map(bool, row)) > 1 and all(map(NAME.fullmatch, row))


def _has_a_key(row: list[str]) -> bool:
    """Under a header, `480210,2026-03-04` is two cells, unlike `Give 1,000 ml`."""
    return len(row[0].split()) == 1 and bool(row[1].strip())


def _has_notes_or_keys(first: list[str], rows: list[list[str]], separator: str) -> bool:
    """Hasty prose too can begin `Cough (dry),fever` and have cells further down, but not such names or numbers."""
    names = [SIGN.sub("", cell) or cell.replace("#", "number") for cell in first]
    if not _is_header(names):
        return False
    wide = [row for row in rows if len(row) >= len(names)]
    if any(map(NAME_OF_NOTES.fullmatch, names)) and sum(_has_two_cells(row, separator) for row in wide) > 1:
        return True
    return sum(any(map(KEY.fullmatch, row)) for row in wide) >= max(2, EVEN_SHARE * len(wide))


def _has_two_cells(row: list[str], separator: str) -> bool:
    """An indent or a line's last comma makes no second cell, and nor does the comma in 2,5 or 1,000."""
    cells = [cell for cell in row if cell.strip()]
    return any(separator != "," or not (a[-1] + b[0]).isdigit() for a, b in pairwise(cells))

"""Finds a table's header from the shape of its rows, before any name is matched. See journal/table-shapes.md."""

import re
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from exactmerge.errors import Refused

HEADER_WITHIN_ROWS = 100
SAMPLE_ROWS = 300
VALUE_SHARE = 0.8
VALUE_LETTERS = 40
ID_LETTERS = 5  # A shorter number may as well be a dose or a year.
# A number, a date or an id, which no heading is. `Q1`, `HbA1c` and `ICD10` are words.
VALUE = re.compile(
    r"""[\W_]*\d[\d\W_]*
    | (?=.*\d{3}) [\d\W_]* (?:[^\W\d_][\d\W_]*){1,4}
    | \d\d?\W+\w+\W+\d{2,4}(?:[ ]\d.*)? | \w+[ ]\d\d?,[ ]\d{4}
    | (?:[^\s\d,;|]*\d){5}[^\s,;|]*""",
    re.VERBOSE,
)
UNKNOWN = re.compile(r"(?i)\W*|\#?n/?a|nan|null|none|nil|unknown|missing|pending|tb[acd]|not \w+")


class Line(NamedTuple):
    """A row that is not empty, as the file has it."""

    first: int  # its line in a file, or its row in a sheet
    last: int
    cells: list[str]
    fault: str | None = None  # why it could not be split
    text: str = ""

    @property
    def filled(self) -> set[int]:
        return {at for at, cell in enumerate(self.cells) if cell}

    @property
    def is_worded(self) -> bool:
        """It has no number, date or id."""
        return not any(map(is_value, set(self.cells)))

    def cell(self, at: int) -> str:
        return self.cells[at] if 0 <= at < len(self.cells) else ""


def is_value(cell: str) -> bool:
    return len(cell) <= VALUE_LETTERS and not cell.isalpha() and VALUE.fullmatch(cell) is not None


def is_word(cell: str) -> bool:
    return not (is_value(cell) or UNKNOWN.fullmatch(cell))


def form_of(value: str) -> str:
    """What the ids or the dates of one column have in common."""
    return re.sub(r"\d+", "0", re.sub(r"[^\W\d]+", "a", value))


def value_columns(rows: Iterable[Line]) -> set[int]:
    """Those that hold numbers, dates or ids."""
    values, words = Counter[int](), Counter[int]()
    for row in rows:
        values.update(at for at, cell in enumerate(row.cells) if is_value(cell))
        words.update(at for at, cell in enumerate(row.cells) if is_word(cell))
    return {at for at, count in values.items() if count >= VALUE_SHARE * (count + words[at])}


class Ids:
    """The columns that hold numbers, dates or ids in most of these rows, and what those look like."""

    def __init__(self, rows: Sequence[Line]) -> None:
        values = {at: [row.cell(at) for row in rows if is_value(row.cell(at))] for at in value_columns(rows)}
        self.columns = sorted(at for at in values if 2 * len(values[at]) > len(rows))
        self._forms = {(at, form_of(each), len(each)) for at in self.columns for each in values[at]}

    def fits(self, cell: str, at: int) -> bool:
        """Whether it could be a value of that column."""
        return is_value(cell) and any((at, form_of(cell), len(cell) + more) in self._forms for more in (-1, 0, 1))

    def are_displaced_in(self, row: Line) -> bool:
        """Whether it has a word in an id's place, and such an id in a word's."""
        worded = [at for at in self.columns if is_word(row.cell(at))]
        others = (cell for at, cell in enumerate(row.cells) if at not in self.columns and len(cell) >= ID_LETTERS)
        return bool(worded) and any(self.fits(cell, at) for cell in others for at in worded)


def stands_out(row: Line, below: Sequence[Line]) -> bool:
    """Whether it has a word over a column of values, as only a header has."""
    return any(is_word(row.cell(at)) for at in value_columns(below))


def header_of(lines: Sequence[Line], name: str, unit: str, chosen: int | None = None) -> Line:
    """The first row with a heading over each column. Refuses if another is as likely. `unit` is "line" or "row"."""
    if chosen:
        above = [line for line in lines if line.first <= chosen]
        if not above or above[-1].first != chosen or above[-1].fault:
            raise Refused(f"{unit} {chosen} of {name} is empty or cannot be read, so it is no header")
        return _with_upper_headings(above[-2:])
    rows = _without_repeats(line for line in lines[:SAMPLE_ROWS] if not line.fault)
    if not rows:
        raise Refused(f"{name} has no row that can be read")
    one, *others = likely_headers(rows)
    if others:
        first, second = sorted((one.first, others[0].first))
        raise Refused(
            f"in {name}, {unit} {second} looks like a header, and so does {unit} {first}; choose one with "
            f"--header-line {first} or --header-line {second}"
        )
    return one


def _without_repeats(rows: Iterable[Line]) -> list[Line]:
    """A report repeats its title and its header on each page."""
    firsts = dict[object, Line]()
    for row in rows:
        firsts.setdefault(tuple(row.cells) if row.is_worded else row.first, row)
    return list(firsts.values())


def likely_headers(rows: Sequence[Line]) -> list[Line]:
    """One, or two that the shape cannot tell apart."""
    columns = _columns(rows)
    tops = [_with_upper_headings(rows[max(0, at - 1) : at + 1]) for at in range(min(len(rows), HEADER_WITHIN_ROWS))]
    at = next((at for at, row in enumerate(tops) if columns <= row.filled), 0)
    if at and not stands_out(tops[at], rows[at + 1 :]):  # It may be a patient's, under a header that has gaps.
        partial = next((each for each in reversed(range(at)) if _may_head(tops[each], columns)), None)
        if partial is not None and not tops[at].is_worded:
            at = partial
        elif partial is not None and not _continues(tops[partial], tops[at]):
            return [tops[partial], tops[at]]
        elif 2 * sum(len(row.filled) == 1 for row in rows[at:]) > len(rows) - at:
            return [tops[0], tops[at]]
    while (rival := _rival(tops, rows, at, columns)) is not None:
        if not _yields(tops[at], tops[rival]):
            return [tops[at], tops[rival]]
        at = rival
    if tops[at + 1 :] and not stands_out(tops[at], rows[at + 1 :]) and _may_be_a_title(*tops[at : at + 3]):
        return tops[at : at + 2]
    return [tops[at]]


def _may_be_a_title(row: Line, following: Line, third: Line | None = None) -> bool:
    """Above a table of words alone, where any row looks like a header."""
    is_set_apart = following.first > row.last + 1 and third is not None and third.first == following.last + 1
    is_lone = len(row.filled) == 1 and row.filled < following.filled
    return following.is_worded and len(following.filled) > 1 and (_is_a_label(row) or is_lone or is_set_apart)


def _columns(rows: Sequence[Line]) -> set[int]:
    """Those that most rows fill. A title has one cell, so such rows count only if there are hardly any others."""
    wide = [row for row in rows if len(row.filled) > 1]
    counted = wide if len(wide) > 1 or len(wide) == len(rows) else rows
    counts = Counter(at for row in counted for at in row.filled)
    return {at for at, count in counts.items() if 2 * count > len(counted)}


def _may_head(row: Line, columns: set[int]) -> bool:
    """pandas and R write no heading over their first column."""
    headed = row.filled & columns
    return not _is_a_remark(row) and bool(headed) and (2 * len(headed) > len(columns) or columns - headed == {0})


def _rival(tops: Sequence[Line], rows: Sequence[Line], at: int, columns: set[int]) -> int | None:
    """A later row that has a word over each column of values, with no patient's row before it."""
    for later in range(at + 1, len(tops)):
        row = tops[later]
        if not _is_a_remark(row) and columns <= row.filled:
            values = value_columns(rows[later + 1 :]) & row.filled
            if values and all(is_word(row.cells[each]) for each in values):
                forms = {(each, form_of(below.cell(each))) for below in rows[later + 1 :] for each in values}
                between = ((each, above.cell(each)) for above in rows[at + 1 : later] for each in values)
                has_data = any(is_value(cell) and (each, form_of(cell)) in forms for each, cell in between)
                return None if has_data else later
            if not values:
                return None
    return None


def _yields(upper: Line, lower: Line) -> bool:
    """Whether the upper of two rows that stand out is plainly a title, or names groups of columns."""
    has_groups = any(cell and cell == upper.cell(at + 1) for at, cell in enumerate(upper.cells))
    return _is_a_remark(upper) or has_groups or _continues(upper, lower) or upper.filled < lower.filled


def _is_a_label(row: Line) -> bool:
    """Such as `Printed by:,Ann`. A form's headings all end with a colon."""
    cells = [cell for cell in row.cells if cell]
    return len(cells) > 1 and cells[0].endswith(":") and not cells[1].endswith(":")


def _is_a_remark(row: Line) -> bool:
    return _is_a_label(row) or not row.is_worded


def _continues(upper: Line, lower: Line) -> bool:
    """A heading that is merged down two rows is in both."""
    return any(cell and cell == upper.cell(at) for at, cell in enumerate(lower.cells))


def _with_upper_headings(rows: Sequence[Line]) -> Line:
    """The last row. In a header of two rows, only the columns under a group have their heading in the lower one."""
    upper, lower = rows[0], rows[-1]
    has_a_group = any(lower.cell(at) and lower.cell(at + 1) and not upper.cell(at + 1) for at in upper.filled)
    if not (has_a_group and upper.last + 1 == lower.first and upper.is_worded and lower.is_worded):
        return lower
    width = max(len(upper.cells), len(lower.cells))
    return lower._replace(cells=[lower.cell(at) or upper.cell(at) for at in range(width)])

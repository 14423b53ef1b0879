"""Splits CSV text: finds its delimiter from its shape, and tells whole rows from parts of broken ones. No I/O."""

import csv
import itertools
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from typing import NamedTuple

from exactmerge.client.tables import DELIMITERS
from exactmerge.errors import Refused, quote
from exactmerge.train.data.shape import ID_LETTERS, SAMPLE_ROWS, Ids, Line, is_value

CELL_LETTERS = 1 << 30
CELL_LINES = 200  # A broken cell's closing quotation mark is looked for so far.
APART = re.compile(r"[^\s.!?:](?: {2,}|[\t;|^~])\S|\A\W?[A-Z]{0,4}\d{5,}[^\d\n]")
AFTER_PUNCTUATION = re.compile(r" |\d+ ")  # as in `2, then` and `2,5 mg`
FOOTER = re.compile(r"(?i)\W*(totals?\b|page \d|end of |printed |exported |generated |\d+ (rows?|records?)\b)")
TOP_ROWS = FOOTER_ROWS = 3


class Split(NamedTuple):
    """The file's first rows under one delimiter."""

    delimiter: str
    rows: list[Line]
    width: int  # the most usual one, other than 1
    fitting: list[Line]

    @classmethod
    def of(cls, lines: Sequence[str], delimiter: str) -> "Split":
        rows = list(itertools.islice(split(lines, delimiter), SAMPLE_ROWS))
        widths = Counter(len(row.cells) for row in reversed(rows) if len(row.cells) > 1)
        width = max(widths, key=widths.__getitem__, default=1)
        fitting = [row for row in rows if len(row.cells) >= width > 1 and not any(row.cells[width:])]
        return cls(delimiter, rows, width, fitting)

    @property
    def is_even(self) -> bool:
        if len(self.fitting) < 2:
            return False
        start = 0 if self.is_prose and self.width == 2 else self.fitting[0].first
        return 2 * len(self.fitting) >= sum(row.first >= start for row in self.rows)

    @property
    def is_prose(self) -> bool:
        return 2 * sum(not _tight(row.text, self.delimiter) for row in self.fitting) > len(self.fitting)

    def fits(self, number: int) -> bool:
        return any(row.first <= number <= row.last for row in self.fitting)

    def explains(self, other: "Split") -> bool:
        """Whether the other's table only seems one: it lacks this header, and begins at a title or at a row."""
        own, others = self.fitting[0].first, other.fitting[0].first
        return not other.fits(own) and (others < own or self.fits(others))


def delimiter_of(lines: Sequence[str], name: str) -> str:
    """The one that splits most rows evenly. Refuses if two do."""
    splits = [Split.of(lines, each) for each in DELIMITERS]
    even = [each for each in splits if each.is_even]
    likely = [each for each in even if not any(_outweighs(other, each) for other in even)] or even
    if len(likely) > 1:
        one, other = (quote(each.delimiter) for each in likely[:2])
        raise Refused(f"both {one} and {other} may stand between the cells of {name}; choose one with --delimiter")
    if likely:
        return likely[0].delimiter
    if at_the_top := [each for each in splits if each.rows and len(each.rows[0].cells) > 1]:
        splits = at_the_top
    found = max(splits, key=lambda each: sum(bool(_tight(row.text, each.delimiter)) for row in each.fitting))
    if not found.fitting and 2 * sum(bool(APART.search(row.text)) for row in found.rows) >= len(found.rows) > 1:
        raise Refused(
            f"the lines of {name} seem to have columns, with no comma, semicolon, tab or bar between them; save it as "
            "CSV, or give --delimiter, which is ',' for a file of one column"
        )
    return found.delimiter


def _outweighs(one: Split, other: Split) -> bool:
    """A title can have a comma, and so can a name in each row."""
    has_own_header = any(row.is_worded and not other.fits(row.first) for row in one.fitting[:TOP_ROWS])
    if other.is_prose and not one.is_prose and (has_own_header or len(one.fitting) >= len(other.fitting)):
        return True
    return one.explains(other) and not (one.is_prose and not other.is_prose and one.width < other.width)


def _tight(text: str, delimiter: str) -> int:
    """How many delimiters are not punctuation, which has a space after it."""
    return text.count(delimiter) - (delimiter != "\t") * (text.count(f"{delimiter} ") + text.count(f"{delimiter}\n"))


def split(lines: Sequence[str], delimiter: str, is_row: Callable[[str], bool] = lambda _: False) -> Iterator[Line]:
    """Each of the `lines` ends with a line break. `is_row` says whether a line surely begins a row."""
    csv.field_size_limit(CELL_LETTERS)
    done = 0
    while done < len(lines):
        start, rest = done, map(lines.__getitem__, range(done, len(lines)))
        reader = csv.reader(rest, delimiter=delimiter, skipinitialspace=True, strict=True)
        try:
            for cells in reader:
                first, done = done, start + reader.line_num
                if any(cells := [cell.strip() for cell in cells]):
                    yield Line(first + 1, done, cells, None, "".join(lines[first:done]))
        except csv.Error:
            first, done = done, _end_of_broken_row(lines, done, start + reader.line_num, delimiter, is_row)
            fault = "a quotation mark is not closed, or not doubled within its cell"
            yield Line(first + 1, done, [], fault, "".join(lines[first:done]))


def _end_of_broken_row(
    lines: Sequence[str], first: int, end: int, delimiter: str, is_row: Callable[[str], bool]
) -> int:
    """The error is on the line before `end`, and its cell goes on to a quotation mark that closes nothing else."""
    stop, text = re.escape(delimiter), "".join(lines[first:end])
    if text.count('"') % 2 == 0 and re.search(rf'"[{stop}\n][^"]*\Z', text):
        return end
    ahead = "".join(itertools.takewhile(lambda line: not is_row(line), lines[end : end + CELL_LINES]))
    # A sound quoted cell is passed over. Any other quotation mark at a cell's end may close the broken one.
    for mark in re.finditer(rf'"(?:(?<![^{stop}\n]")(?P<cell>(?:[^"]|"")*+)")?(?=[{stop}\n])', ahead):
        if mark["cell"] is None:
            last = end + ahead.count("\n", 0, mark.start())
            if lines[last].count('"') % 2:  # Otherwise it ends a quotation within the cell.
                return last + 1
    return end


class Rows:
    """What a table's rows look like, so that a line within a cell is not taken for one, nor a row for such a line."""

    def __init__(self, sample: Sequence[Line], delimiter: str, width: int) -> None:
        self._delimiter, self._width = delimiter, width
        fitting = [row for row in sample if len(row.cells) == width]
        is_tight = [row.text.count(delimiter) - row.text.count(f"{delimiter} ") >= width - 1 for row in fitting]
        self._is_padded = 2 * sum(is_tight) < len(fitting)
        own = fitting if self._is_padded else list(itertools.compress(fitting, is_tight))
        self._ids = Ids(own)
        self._values = self._ids.columns

    def has_its_id(self, line: str, letters: int = 1) -> bool:
        """Whether the table's first number, date or id is in its place, counted from either end."""
        cells = line.rstrip("\n").split(self._delimiter)
        if not self._values or len(cells) == 1:
            return False
        at = self._values[0]
        for place in {at, at + max(0, len(cells) - self._width)} & set(range(len(cells))):
            cell, beside = cells[place].strip(' "'), cells[place or 1]
            is_prose = not self._is_padded and self._delimiter != "\t" and AFTER_PUNCTUATION.match(beside)
            if len(cell) >= max(letters, ID_LETTERS if is_prose else 1) and self._ids.fits(cell, at):
                return True
        return False

    def begins_one(self, line: str) -> bool:
        return 0 in self._values and self.has_its_id(line)

    def is_one(self, line: str) -> bool:
        """Whether this line, without regard to quotation marks, could be a whole row."""
        cells = line.split(self._delimiter)
        if len(cells) < self._width or sum(bool(cell.strip(' "\n')) for cell in cells) < 2:
            return False
        if self.has_its_id(line):
            return True
        if self._values and cells[min(self._values)].strip():
            return False
        if self._is_padded or self._delimiter == "\t":
            return True
        apart = re.sub(r"\d,\d{3}\b|\d,\d+ ", "", line)
        return _tight(f"{apart}\n", self._delimiter) >= max(1, self._width - 2)

    def judged(self, rows: Sequence[Line], named: Collection[int]) -> list[Line]:
        """With a fault in each that is broken, or may be part of a broken one."""
        faults = [row.fault or self._fault(row) for row in rows]
        parts = [bool(fault) and self._may_be_a_part(row) for row, fault in zip(rows, faults, strict=True)]
        for at in range(max(0, len(rows) - FOOTER_ROWS), len(rows)):
            parts[at] &= not FOOTER.match(rows[at].text)
        for is_part, group in itertools.groupby(range(len(rows)), parts.__getitem__):
            run = list(group) if is_part else []
            for at in self._rest_of(rows, run, named) if run else ():
                cause = f"line {rows[run[0]].first} may be part of the same row; a cell with a line break needs quotes"
                faults[at] = faults[at] or cause
        return [row._replace(fault=fault) if fault else row for row, fault in zip(rows, faults, strict=True)]

    def _fault(self, row: Line) -> str | None:
        advice = f"a cell with {quote(self._delimiter)} or a line break needs quotes"
        if len(row.cells) != self._width:
            return f"it has {len(row.cells)} cells, and the header has {self._width}; {advice}"
        if "\0" in row.text:
            return "it has a zero byte"
        if row.last > row.first:
            if any(self._holds_rows(row.cells, at) for at, cell in enumerate(row.cells) if "\n" in cell):
                return "several of these lines look like rows, so a quotation mark may be a stray one"
        elif self._is_prose(row):
            return f"it reads as a line of the cell above it; {advice}"
        return None

    def _holds_rows(self, cells: Sequence[str], at: int) -> bool:
        """Two stray quotation marks make one cell of all that is between them."""
        delimiter, inner = self._delimiter, cells[at].split("\n")
        if not (self._is_padded or _tight(f"{cells[at]}\n", delimiter) or any(map(self.has_its_id, inner))):
            return False
        if any(self.has_its_id(line, ID_LETTERS) for line in inner[1:] if _tight(line, delimiter)):
            return True
        others = [cell.replace(delimiter, "").replace("\n", "") for cell in cells]
        lines = delimiter.join([*others[:at], cells[at], *others[at + 1 :]]).split("\n")
        return sum(map(self.is_one, lines)) > 1

    def _is_prose(self, row: Line) -> bool:
        if self._is_padded or self._width < (2 if self._values else 3) or _tight(row.text, self._delimiter):
            return False
        return len(row.filled) > 1 and not (self.has_its_id(row.text) or row.text.startswith('"'))

    def _may_be_a_part(self, row: Line) -> bool:
        return not row.fault and self._width > 1 and (len(row.cells) < self._width or not self._is_whole(row))

    def _is_whole(self, row: Line) -> bool:
        if len(row.cells) == self._width and self._values and is_value(row.cells[min(self._values)]):
            return not self._is_prose(row)
        return self.is_one(row.text) or (not self._values and row.last > row.first)

    def _back_to_a_quote(self, rows: Sequence[Line], places: Sequence[int]) -> Sequence[int]:
        """An inch mark at a line's end closes a quoted cell too soon, and leaves its real end as a part."""
        for count, at in enumerate(places, 1):
            if rows[at].text.endswith('"\n'):
                return places[:count]
            if self.has_its_id(rows[at].text, ID_LETTERS):
                break
        return ()

    def _rest_of(self, rows: Sequence[Line], run: Sequence[int], named: Collection[int]) -> Iterator[int]:
        """The rows around these parts that fit the header only by chance, or lack some of a named cell."""
        text = "".join(rows[at].text for at in run)
        holds_a_row = any(self.has_its_id(rows[at].text) for at in run)
        holds_a_row |= not self._is_padded and _tight(text, self._delimiter) >= self._width - 1 > 1
        before, after = range(run[0] - 1, -1, -1), range(run[-1] + 1, len(rows))
        if text.count('"') % 2 and re.search(
            rf'[^"{re.escape(self._delimiter)}]"[{re.escape(self._delimiter)}\n]', text
        ):
            yield from self._back_to_a_quote(rows, before[:CELL_LINES])
        is_started = self.begins_one(rows[run[0]].text) or (holds_a_row and len(rows[run[0]].cells) > 1)
        for places, edge, is_safe in ((before, self._width - 1, is_started), (after, 0, holds_a_row)):
            for at in places[:CELL_LINES]:
                if not (rows[at].fault or self._is_whole(rows[at])):
                    yield at
                    continue
                if not is_safe and edge in named and edge not in self._values:
                    yield at
                break

"""Matches the user's names with a header that has been found, and notices a second header further down. No I/O."""

import functools
import re
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence

from exactmerge.client.tables import DELIMITERS, plain_heading
from exactmerge.errors import Refused, quote
from exactmerge.train.data.shape import ID_LETTERS, SAMPLE_ROWS, Ids, Line, is_value, is_word, stands_out

FIGURE = re.compile(r"\d{3}|\A\d+\Z")  # as in an id, a date or an age, and in few headings
PERIOD = re.compile(r"(?:\w{1,3}[-/ ]|FY)?(19|20)\d\d(?:[-/]\w\w)?")  # a year, month or quarter, as may head a column
HEADING_WORDS, HEADING_LETTERS, ABBREVIATED_WORDS = 4, 20, 2
# In a table of words alone, nothing else tells a second header from a row. These can only get a file refused.
USUAL_HEADING = re.compile(
    r"(patient|full|first|last|sur|free|clinical|record|referral|name|id|mrn|number|dob|date|ofbirth|address|phone"
    r"|notes?|text|comments?|message|department|dept|ward|label|question|answer|reason|type|diagnosis)+(no|#)?"
)
ROWS_COMPARED = 5


def columns_of(header: Line, body: Sequence[Line], names: Collection[str], place: str) -> Mapping[str, int]:
    """`place` says where the header is, for a message."""
    found = {name: _headed(header.cells, name) for name in names}
    if missing := [name for name in names if not found[name]]:
        # In a file without a header, this is a patient's row.
        is_sure = len(missing) < len(names) and header.is_worded and stands_out(header, body[:SAMPLE_ROWS])
        known = f"its headings are {quote(header.cells, 600)}"
        advice = known if is_sure else "if another row is the header, give --header-line"
        raise Refused(f"{place} has no column headed {quote(missing[0])}; {advice}")
    if twice := [name for name in names if len(found[name]) > 1]:
        raise Refused(f"{place} has several columns headed {quote(twice[0])}; rename all but one")
    return {name: places[0] for name, places in found.items()}


def _headed(cells: Sequence[str], name: str) -> list[int]:
    alike = [at for at, cell in enumerate(cells) if plain_heading(name) and _key(cell) == _key(name)]
    if len(cells) == 1 and any(each in cells[0] and each not in name for each in DELIMITERS):
        alike = []  # A spreadsheet that expects another delimiter saves whole lines as cells.
    return [at for at, cell in enumerate(cells) if cell == name] or alike


@functools.lru_cache(1 << 16)
def _key(heading: str) -> str:
    return plain_heading(heading) + "#" * ("#" in heading)  # `Referral #` heads ids, and `Referral` does not.


def is_a_usual_heading(cell: str) -> bool:
    return USUAL_HEADING.fullmatch(_key(cell)) is not None


def without_headers(
    body: Sequence[Line], header: Line, named: Collection[int], name: str, unit: str, is_chosen: bool
) -> Iterator[Line]:
    """Leaves out the header's repeats, and refuses any other header, since its columns may be in another order."""
    keys, headings = [_key(cell) for cell in header.cells], set(header.cells) - {""}
    known, longest = set(keys) - {""}, 2 * max(map(len, headings)) + HEADING_LETTERS
    ids = Ids([row for row in body[:ROWS_COMPARED] if not row.fault])
    worded = {
        at: tuple([_key(cell) if len(cell) < longest else "" for cell in row.cells])
        for at, row in enumerate(body)
        if not row.fault and _may_be_a_header(row, headings, ids)
    }
    distinct = set(worded.values())
    telling = {key for key in set[str]().union(*distinct) if key in known or is_a_usual_heading(key)}
    # A word that is in its column among other neighbours too is a value of that column, such as the type `message`.
    uses = Counter(pair for own in distinct if not telling.isdisjoint(own) for pair in enumerate(own))

    @functools.cache
    def first_uses() -> dict[tuple[int, str], int]:
        rows = ((at, body[at]) for at in reversed(range(len(body))) if at not in worded)
        return {pair: at for at, row in rows for pair in enumerate(row.cells) if len(pair[1]) < longest}

    def has_a_usual_value(at: int) -> bool:
        """Such as a department that a patient above has, in the same column."""
        words = (pair for pair in enumerate(body[at].cells) if is_word(pair[1]) and _key(pair[1]) not in telling)
        return any(first_uses().get(pair, at) < at for pair in words)

    for at, row in enumerate(body):
        is_like_one = lacks_ids = False
        if not telling.isdisjoint(own := worded.get(at, ())):
            shared = {place: key for place, key in enumerate(own) if key in known}
            if all(shared.get(place) == keys[place] for place in named) and len(shared) >= min(2, len(known)):
                continue
            if len(set(shared.values())) > 1:
                raise _second_header(row, header, name, unit, at)
            rare = [key for place, key in enumerate(own) if key in telling and uses[place, key] == 1]
            is_all_telling = sum(key in telling for key in own) == len(row.filled)
            is_like_one = not known.isdisjoint(rare) or len(rare) >= (1 if is_all_telling else 2)
        if own and not all(each in worded for each in range(max(0, at - ROWS_COMPARED), at)):
            lacks_ids = _breaks_the_ids(row, body[max(0, at - ROWS_COMPARED) : at])
        if is_like_one:
            is_like_one = lacks_ids or _is_short(row)
        elif lacks_ids:
            is_like_one = _is_short(row) and not has_a_usual_value(at)
        if is_like_one and len(row.filled) > 1 and at + 1 < len(body) and not (is_chosen and at == 0):
            raise _second_header(row, header, name, unit, at)
        yield row


def _may_be_a_header(row: Line, headings: set[str], ids: Ids) -> bool:
    if row.is_worded:
        return True
    words = [row.cell(at) for at in ids.columns if is_word(row.cell(at))]
    if len(headings.intersection(row.cells)) > 1:  # Such as the speakers `Patient` and `Doctor`, if the row has its id
        own = (cell for at in ids.columns if ids.fits(cell := row.cell(at), at))
        return bool(words) or not any(len(cell) >= ID_LETTERS and not PERIOD.fullmatch(cell) for cell in own)
    if ids.columns and not words:
        return False
    return not headings.isdisjoint(words) or all(PERIOD.fullmatch(cell) for cell in row.cells if is_value(cell))


def _is_short(row: Line) -> bool:
    """Whether no cell is a sentence. `Pat No.` is none."""
    return all(len(it.split()) <= (ABBREVIATED_WORDS if it.endswith(".") else HEADING_WORDS) for it in row.cells)


def _breaks_the_ids(row: Line, above: Sequence[Line]) -> bool:
    """Whether it is as full as the rows above, and has a word wherever they all have an id or a date."""
    if not (full := [each for each in above if len(each.filled) > 1]):
        return False
    least = 3 if len(full) > 2 else ID_LETTERS
    ids = [at for at in full[-1].filled if all(len(it.cell(at)) >= least and is_value(it.cell(at)) for it in full)]
    is_full = len(row.filled) >= min(len(each.filled) for each in full)
    cells = [cell for at in ids if not PERIOD.fullmatch(cell := row.cell(at))]
    return bool(cells) and is_full and all(map(is_word, cells))


def _second_header(row: Line, header: Line, name: str, unit: str, at: int) -> Refused:
    choice = f"choose one with --header-line {header.first} or --header-line {row.first}, or " * (at == 0)
    return Refused(
        f"in {name}, {unit} {row.first} looks like a header, and so does {unit} {header.first}, with other columns; "
        f"{choice}save each table in a file of its own"
    )

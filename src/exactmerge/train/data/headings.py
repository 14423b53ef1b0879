"""Matches the user's names with a header that has been found, and notices a second header further down. No I/O."""

import re
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence

from exactmerge.client.tables import plain_heading
from exactmerge.errors import Refused, quote
from exactmerge.train.data.shape import SAMPLE_ROWS, Line, is_value, is_word, stands_out

FIGURE = re.compile(r"\d{3}|\A\d+\Z")  # as in an id, a date or an age, and in few headings
HEADING_WORDS = 4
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
    return [at for at, cell in enumerate(cells) if cell == name] or alike


def _key(heading: str) -> str:
    return plain_heading(heading) + "#" * ("#" in heading)  # `Referral #` heads ids, and `Referral` does not.


def without_headers(
    body: Sequence[Line], header: Line, named: Collection[int], name: str, unit: str, is_chosen: bool
) -> Iterator[Line]:
    """Leaves out the header's repeats, and refuses any other header, since its columns may be in another order."""
    keys = [_key(cell) for cell in header.cells]
    known, longest = set(keys) - {""}, 2 * max(map(len, header.cells)) + 10
    figures = {cell for cell in header.cells if is_value(cell)}
    worded = {
        at: [_key(cell) if len(cell) < longest else "" for cell in row.cells]
        for at, row in enumerate(body)
        if not row.fault and all(cell in figures for cell in filter(is_value, row.cells))
    }
    # A word that is in its column among other neighbours too is a value of that column, such as the type `message`.
    distinct = {tuple(own) for own in worded.values() if not known.isdisjoint(own)}
    uses = Counter((at, key) for own in distinct for at, key in enumerate(own) if key in known)
    for at, row in enumerate(body):
        own = worded.get(at, [])
        shared = {place: key for place, key in enumerate(own) if key in known}
        is_in_place = all(shared.get(place) == keys[place] for place in named)
        if is_in_place and len(shared) >= min(2, len(known)):
            continue
        is_first = is_chosen and at == 0
        moved = any(keys[place] == key and uses[to, key] == 1 for to, key in shared.items() for place in named)
        is_alone = len(row.filled) == 1 if moved else False
        if own and (len(set(shared.values())) > 1 or (moved and not (is_in_place or is_first or is_alone))):
            raise _second_header(row, header, name, unit, at)
        if own and at + 1 < len(body) and _breaks_the_ids(row, body[max(0, at - ROWS_COMPARED) : at]):
            raise _second_header(row, header, name, unit, at)
        yield row


def _breaks_the_ids(row: Line, above: Sequence[Line]) -> bool:
    """Whether it is a row of short words, with one where each row above has an id or a date."""
    if not (full := [each for each in above if len(each.filled) > 1 and not each.is_worded]):
        return False
    ids = [at for at in full[0].filled if all(is_value(it.cell(at)) and len(it.cell(at)) > 2 for it in full)]
    is_short = all(len(cell.split()) <= HEADING_WORDS and not cell.endswith(".") for cell in row.cells)
    is_full = len(row.filled) >= min(len(each.filled) for each in full)
    return bool(ids) and is_short and is_full and all(is_word(row.cell(at)) for at in ids)


def _second_header(row: Line, header: Line, name: str, unit: str, at: int) -> Refused:
    choice = f"choose one with --header-line {header.first} or --header-line {row.first}, or " * (at == 0)
    return Refused(
        f"in {name}, {unit} {row.first} looks like a header, and so does {unit} {header.first}, with other columns; "
        f"{choice}save each table in a file of its own"
    )

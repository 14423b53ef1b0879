"""Records that are kept for good. A row is written to the ledger once, and later moves into a blob, its volume.

A model's volumes are blobs of the round in which they were made. The log outlives every model, so its volumes count
rounds of their own, one for each that is made. Either way, no write can name a blob whose round is over.
See journal/books.md.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from exactmerge.errors import Unavailable
from exactmerge.formats import chain
from exactmerge.formats.api import Action
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import LOG_ID, BlobId, Volume
from exactmerge.rounds.state.ledger import Delete, Guard, NotWritten, Put, Transaction, Write
from exactmerge.rounds.state.view import View

LOOSE_ROWS, LOOSE_BYTES = 200, MIB // 2  # of one book, above which the oldest leave the ledger
AT_ONCE = 100  # rows in one transaction, to stay within etcd's limit
VOLUME_BYTES = MIB  # up to which the last volume is written anew with more rows

Row = tuple[str, msgspec.Raw]  # its key in the book, and its value


class Title(NamedTuple):
    model: str
    name: str

    @property
    def rows(self) -> str:
        return f"row/{self.model}/{self.name}/" if self.model else "log/"

    @property
    def volumes(self) -> str:
        return f"volume/{self.model}/{self.name}/"


LOG = Title("", "log")


def row(model: str, name: str, key: str, value: object) -> Put:
    """For a transaction that a deletion of the model would fail."""
    return Put(Title(model, name).rows + key, encode(value))


def titles(view: View) -> list[Title]:
    return [LOG, *sorted({Title(*key.split("/")[1:3]) for key in view.rows_by_book if key.startswith("row/")})]


def loose(view: View, title: Title) -> list[Row]:
    """The rows that are still in the ledger, by key."""
    prefix = title.rows
    rows = sorted(view.rows_by_book.get(prefix, {}).items())
    return [(key.removeprefix(prefix), msgspec.Raw(value)) for key, value in rows]


def volumes(view: View, title: Title) -> list[Volume]:
    """Oldest first. One that is written anew keeps its place, and its rows keep theirs."""
    found, prefix = list[Volume](), title.volumes
    while volume := view.volumes.get(f"{prefix}{len(found)}"):
        found.append(volume)
    return found


def rows_in(data: Buffer) -> list[Row]:
    return decode(data, list[Row], "a volume of records")


def blob_of(view: View, title: Title, volume: Volume) -> BlobId:
    return BlobId(view.model(title.model).round.model_id if title.model else LOG_ID, volume.round, volume.hash)


def is_lost(view: View, title: Title, volume: Volume) -> bool:
    """Whether no node holds it, live or down."""
    copies = view.blobs.get(blob_of(view, title, volume))
    return copies is not None and view.members.keys().isdisjoint(copies.holders)


def stand_ins(view: View, title: Title, volume: Volume) -> list[Row]:
    """For the lines of a volume of the log that no node holds. Unlike a model, the log cannot be begun anew."""
    if title != LOG or not is_lost(view, title, volume):
        return []
    numbers = range(int(volume.first), int(volume.last) + 1)
    return [(f"{number:012}", msgspec.Raw(encode(chain.lost(number)))) for number in numbers]


def filled(rows: list[Row], lines: Mapping[int, Action]) -> list[Row]:
    """With these lines in the place of their stand-ins."""
    gaps = {key for key, value in rows if decode(bytes(value), Action, "a line of the log") == chain.lost(int(key))}
    found = {key: msgspec.Raw(encode(lines[int(key)])) for key in gaps if int(key) in lines}
    return [(key, found.get(key, value)) for key, value in rows]


def place(view: View, title: Title) -> tuple[str, int]:
    """The id and the round under which a new volume is stored."""
    return view.model(title.model).blob("")[:2] if title.model else (LOG_ID, view.log_round)


def due(view: View, title: Title, through: str = "") -> list[Row]:
    """The rows to move next, if they are too many or their keys are not past `through`. The newest always stays."""
    rows = loose(view, title)[:-1]
    is_full = len(rows) >= LOOSE_ROWS or sum(len(value) for _, value in rows) > LOOSE_BYTES
    return [each for each in rows[:AT_ONCE] if is_full or each[0] <= through]


def bind(view: View, title: Title, index: int, old: Volume | None, new: Volume, moved: Sequence[Row]) -> Transaction:
    """Puts `new` in the place of `old`. The caller adds the write that names its holders."""
    key, keys = f"{title.volumes}{index}", [title.rows + name for name, _ in moved]
    is_same = all(view.rows.get(title.rows + name) == bytes(value) for name, value in moved)
    if view.volumes.get(key) != old or place(view, title)[1] != new.round or not is_same:
        raise Unavailable("the records changed while they were being stored", "busy")
    guards: list[Guard] = [NotWritten(title.volumes, view.revision), view.unchanged(key_of.model(title.model))]
    guards += map(view.unchanged, keys)  # An erasure may change a row.
    writes: list[Write] = [Put(key, encode(new)), *map(Delete, keys)]
    if old:
        writes.append(Delete(blob_of(view, title, old).key("records")))
    return Transaction(tuple(guards), tuple(writes))


def amend_loose(view: View, title: Title, change: Callable[[bytes], bytes]) -> Transaction | None:
    """Changes the first row in the ledger that `change` does not leave as it is."""
    for key, value in loose(view, title):
        if (changed := change(bytes(value))) != bytes(value):
            return view.guarded(Put(title.rows + key, changed))
    return None


def saved(view: View, model: str) -> dict[str, str]:
    """All the facts of a model's books, for a backup."""
    keys, prefixes = sorted((*view.rows, *view.volumes)), tables_of(model)
    return {key: (view.value(key) or b"").decode() for key in keys if key.startswith(prefixes)}


def tables_of(model: str) -> tuple[str, str]:
    return f"row/{model}/", f"volume/{model}/"

"""Keeps the shards that a node has made for the next round, in which it will be dealt the same ones."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

from exactmerge.flow.memory import Urgency
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB
from exactmerge.server.merger.reserving import SumMemory

LEAST_BYTES = 8 * MIB  # A smaller shard is read again in no time.

Pieces = Mapping[str, Buffer]  # by their hashes, so those of a result that lost its race are merely of no use
Key = tuple[str, int]  # a model and a shard


class _Entry(NamedTuple):
    version: int
    pieces: Pieces
    give_back: Callable[[], object]


class Kept:
    """In memory that no sum wants."""

    def __init__(self, memory: SumMemory) -> None:
        self._memory, self._entries = memory, dict[Key, _Entry]()

    def __contains__(self, key: Key) -> bool:
        return key in self._entries

    def keep(self, key: Key, version: int, pieces: Pieces) -> None:
        self.take(key)
        size = sum(map(len, pieces.values()))
        if size >= LEAST_BYTES and (loan := self._memory.lend(Urgency.EARLY, size, partial(self.take, key))):
            self._entries[key] = _Entry(version, pieces, loan)

    def take(self, key: Key) -> Pieces:
        if (entry := self._entries.pop(key, None)) is None:
            return {}
        entry.give_back()
        return entry.pieces

    def forget(self, model: str, but_for: int | None = None) -> None:
        """All of the model's shards that are not of that version."""
        for key in [key for key, entry in self._entries.items() if key[0] == model and entry.version != but_for]:
            self.take(key)

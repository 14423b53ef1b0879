"""Keeps the shards that a node has made for the next round, in which it will be assigned the same ones."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from exactmerge.arithmetic.grid import Grid
from exactmerge.flow.memory import Urgency
from exactmerge.formats.manifest import KINDS
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB
from exactmerge.server.merger.packing import PackedResult
from exactmerge.server.merger.reserving import SumMemory

LEAST_BYTES = 8 * MIB  # A smaller shard is read again in no time.

Key = tuple[str, int]  # a model and a shard


class AtHand(NamedTuple):
    """All is known by its piece's hash, so what is left of a result that lost its race is merely of no use."""

    pieces: Mapping[str, Buffer] = {}
    grids: Mapping[str, Sequence[Grid | None]] = {}  # decoded

    @property
    def size(self) -> int:
        cells = sum(grid.cells.nbytes for grids in self.grids.values() for grid in grids if grid)
        return cells + sum(map(len, self.pieces.values()))


def worth_keeping(made: PackedResult, original: Buffer) -> AtHand:
    pieces = {made.result.piece(kind).hash: part for kind, part in zip(KINDS, made.parts, strict=True)}
    if pieces[made.result.base.hash]:  # No round goes on from a grid on a dense base.
        return AtHand(pieces)
    return AtHand(pieces | {made.result.base.hash: original}, {made.result.grid.hash: made.grids})


class _Entry(NamedTuple):
    version: int
    at_hand: AtHand
    give_back: Callable[[], object]


class Kept:
    """In memory that no sum wants."""

    def __init__(self, memory: SumMemory) -> None:
        self._memory, self._entries = memory, dict[Key, _Entry]()

    def __contains__(self, key: Key) -> bool:
        return key in self._entries

    def keep(self, key: Key, version: int, at_hand: AtHand) -> None:
        self.take(key)
        size = at_hand.size
        if size >= LEAST_BYTES and (loan := self._memory.lend(Urgency.EARLY, size, partial(self.take, key))):
            self._entries[key] = _Entry(version, at_hand, loan)

    def take(self, key: Key) -> AtHand:
        if (entry := self._entries.pop(key, None)) is None:
            return AtHand()
        entry.give_back()
        return entry.at_hand

    def forget(self, model: str, but_for: int | None = None) -> None:
        """All of the model's shards that are not of that version."""
        for key in [key for key, entry in self._entries.items() if key[0] == model and entry.version != but_for]:
            self.take(key)

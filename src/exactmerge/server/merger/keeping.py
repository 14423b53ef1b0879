"""Keeps what a node has made of its shards for their folds and the next round, in which it will have the same ones."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from exactmerge.arithmetic.grid import Grid
from exactmerge.flow.queueing import Urgency
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import KINDS, Receipt, Result
from exactmerge.formats.pack import Buffer, digest
from exactmerge.limits import MIB
from exactmerge.server.merger.packing import PackedResult
from exactmerge.server.merger.reserving import SumMemory

LEAST_BYTES = 8 * MIB  # A smaller shard is read again in no time.

T = TypeVar("T")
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
    pieces = {made.header.hash_of(at): made.parts[at] for at in range(len(KINDS))}
    if pieces.get(made.result.base.hash):  # No round goes on from a grid on a dense base.
        return AtHand(pieces)
    return AtHand(pieces | {made.result.base.hash: original}, {made.result.grid.hash: made.grids})


def sums_label(parent: str, uploads: Sequence[Receipt]) -> str:
    return digest(encode([parent, [(receipt.upload, receipt.examples) for receipt in uploads]]))


def baselines_label(manifest: str, exact: Result) -> str:
    """A fold that lost its race may differ from the recorded one."""
    return f"{manifest} {exact.residual.hash} {exact.grid.hash}"


class _Entry(NamedTuple, Generic[T]):
    label: object
    value: T
    size: int
    give_back: Callable[[], object]


class Loans(Generic[T]):
    """By shard, a value and a label that says what it was made of. More urgent work may take its memory."""

    def __init__(self, memory: SumMemory, urgency: Urgency) -> None:
        self._memory, self._urgency, self._entries = memory, urgency, dict[Key, _Entry[T]]()

    def __contains__(self, key: Key) -> bool:
        return key in self._entries

    def keep(self, key: Key, label: object, value: T, size: int) -> bool:
        self.drop(key)
        if loan := self._memory.lend(self._urgency, size, partial(self.drop, key)):
            self._entries[key] = _Entry(label, value, size, loan)
        return loan is not None

    def get(self, key: Key, label: object = None) -> T | None:
        """Without a label, whatever it was made of."""
        entry = self._entries.get(key)
        return entry.value if entry and label in (None, entry.label) else None

    def size_of(self, key: Key) -> int:
        return self._entries[key].size if key in self._entries else 0

    def drop(self, key: Key) -> None:
        if entry := self._entries.pop(key, None):
            entry.give_back()

    def forget(self, model: str, but_for: object = None) -> None:
        """All of the model's shards that do not have that label."""
        for key in [key for key, entry in self._entries.items() if key[0] == model and entry.label != but_for]:
            self.drop(key)


class Kept:
    """The stored pieces of shards, by version, in memory that no sum wants."""

    def __init__(self, memory: SumMemory) -> None:
        self._loans = Loans[AtHand](memory, Urgency.EARLY)
        self.forget = self._loans.forget

    def __contains__(self, key: Key) -> bool:
        return key in self._loans

    def keep(self, key: Key, version: int, at_hand: AtHand) -> None:
        self._loans.drop(key)
        if at_hand.size >= LEAST_BYTES:
            self._loans.keep(key, version, at_hand, at_hand.size)

    def peek(self, key: Key) -> AtHand:
        return self._loans.get(key) or AtHand()

    def take(self, key: Key) -> AtHand:
        at_hand = self.peek(key)
        self._loans.drop(key)
        return at_hand

"""Work that no round is known to have, and the file that keeps it over a restart."""

import struct
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec import Struct

from exactmerge.arithmetic.types import FLOATS, Array, Factors, raw_bytes
from exactmerge.client.files import read_whole, write_whole
from exactmerge.client.site.fates import Work
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, decode, encode
from exactmerge.formats.pack import Buffer, digest

Values = dict[int, Factors | Array]  # by matrix: an adapter's factors, and the tensors that are trained whole
PREFIX = struct.Struct("<64sQ")  # the digest of all that follows, and the size of the index that comes first
DTYPE_NAMES = {dtype: name for name, dtype in FLOATS.items()}


class Claim(Struct, frozen=True):
    """The weight of some work."""

    examples: int = 0
    rounds: float = 0.0  # how many times a round's planned steps it holds
    pushes: int = 0
    taken: dict[str, float] = {}
    out_of: int = 0  # all the examples that the site had, where that is known

    def has_lost_records_by(self, later: "Claim") -> bool:
        return 0 < later.out_of < max(self.examples, self.out_of)

    def plus(self, later: "Claim") -> "Claim":
        """An upload claims no example twice, and the two may have been trained on the same ones."""
        taken = self.taken | {order: max(share, self.taken.get(order, 0.0)) for order, share in later.taken.items()}
        examples, out_of = max(self.examples, later.examples), later.out_of or self.out_of
        return Claim(examples, self.rounds + later.rounds, self.pushes + later.pushes, taken, out_of)

    def is_enough(self, progress: float) -> bool:
        """Whether work that has missed its rounds should go now, with this share of a round's steps on top of it.

        A slow site counts only if it pushes before its steps are done. But if any work would do, late sites would close
        each round as it opened, and so make the others late. See journal/training-on.md.
        """
        return 2 * self.pushes * (self.rounds + progress) >= 1


@dataclass(frozen=True)
class Unsent:
    work: Work
    begun: Values  # as the version has them
    pushed: Values  # empty if there was no push
    now: Values
    claim: Claim  # of the push, or else of the earlier pushes that were carried into this work
    progress: float = 0.0  # the share of a round's steps that has been taken since
    order: str = ""  # of those steps, if the trainer has named it
    own_code: tuple[str, ...] = ()  # that was on the model during any of its steps; set only in a file


class _Array(Struct, array_like=True):
    offset: int
    shape: tuple[int, ...]
    dtype: str


class _Value(Struct, array_like=True):
    arrays: list[_Array]
    scale: float | None = None  # for factors
    start_rank: int = 0


class _Index(Document, frozen=True):
    owner: str
    work: Work
    claim: Claim
    progress: float
    states: list[dict[int, _Value]]
    order: str = ""
    own_code: tuple[str, ...] = ()


def save(path: Path, unsent: Unsent, owner: str) -> None:
    parts: list[Buffer] = []
    placed: dict[int, _Array] = {}
    size = 0

    def place(array: Array) -> _Array:
        nonlocal size
        if id(array) not in placed:
            placed[id(array)] = _Array(size, array.shape, DTYPE_NAMES[array.dtype])
            parts.append(raw_bytes(array))
            size += array.nbytes
        return placed[id(array)]

    def entry(value: Factors | Array) -> _Value:
        if isinstance(value, Factors):
            return _Value([place(value.b), place(value.a)], value.scale, value.start_rank)
        return _Value([place(value)])

    states = [{at: entry(it) for at, it in values.items()} for values in (unsent.begun, unsent.pushed, unsent.now)]
    index = encode(_Index(owner, unsent.work, unsent.claim, unsent.progress, states, unsent.order, unsent.own_code))
    write_whole(path, [PREFIX.pack(digest(index, *parts).encode(), len(index)), index, *parts], mode=0o600)


def load(path: Path, owner: str) -> Unsent:
    data = read_whole(path)
    named, index_bytes = PREFIX.unpack(bytes(data[: PREFIX.size]).ljust(PREFIX.size))
    if digest(rest := data[PREFIX.size :]).encode() != named:
        raise Refused(f"{path} is damaged")
    index = decode(rest[:index_bytes], _Index, str(path))
    if index.owner != owner:
        raise Refused("it was trained on other records, with other settings or by another site")

    def value(entry: _Value) -> Factors | Array:
        first, *others = (
            np.ndarray(each.shape, FLOATS[each.dtype], rest, index_bytes + each.offset).copy() for each in entry.arrays
        )
        return first if entry.scale is None else Factors(first, others[0], entry.scale, entry.start_rank)

    begun, pushed, now = ({at: value(entry) for at, entry in state.items()} for state in index.states)
    return Unsent(index.work, begun, pushed, now, index.claim, index.progress, index.order, index.own_code)

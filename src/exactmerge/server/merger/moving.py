"""Open sums on their way from one node to another: a lead in JSON, their arrays' bytes, and the hash of both."""

import math
import struct
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial
from importlib.metadata import version

import numpy as np
from blake3 import blake3
from msgspec import Struct

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.sums.accumulate import Accumulator, Stage
from exactmerge.arithmetic.types import Array, raw_bytes
from exactmerge.errors import Damaged
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import Buffer
from exactmerge.limits import MIB
from exactmerge.server.store.disk import Runner
from exactmerge.server.store.intake import Source

BLOCK_BYTES = 4 * MIB
_SIZE = struct.Struct("<Q")
# The arrays have no stated format, so they move only between nodes that would have made them alike.
MAKE = f"{version('exactmerge')}-{bool(_integers.IS_AVAILABLE)}"


class Lead(Struct):
    summed: int = 0  # uploads. With none, no sums follow, and the taker begins them itself.
    made_of: str = ""  # names those and the version before
    stages: list[Stage] = []
    shapes: list[tuple[str, tuple[int, ...]]] = []  # of the arrays, with their dtypes


def _blocks(totals: Sequence[Accumulator]) -> Iterator[Array]:
    for array in (array for total in totals for array in total.arrays() if array.size):
        step = math.ceil(len(array) * BLOCK_BYTES / array.nbytes)
        yield from (array[first : first + step] for first in range(0, len(array), step))


def _shapes(totals: Sequence[Accumulator]) -> list[tuple[str, tuple[int, ...]]]:
    return [(array.dtype.name, array.shape) for total in totals for array in total.arrays()]


async def pack(totals: Sequence[Accumulator], summed: int, made_of: str, run: Runner) -> AsyncIterator[Buffer]:
    lead = encode(Lead(summed, made_of, [total.stage() for total in totals], _shapes(totals)))
    hasher = blake3(lead)

    def flat(block: Array) -> Buffer:
        hasher.update(data := raw_bytes(block))
        return data

    yield _SIZE.pack(len(lead)) + lead
    for block in _blocks(totals):
        yield await run(partial(flat, block))
    yield hasher.digest()


async def read_lead(source: Source) -> Lead:
    (size,) = _SIZE.unpack(await source.read(_SIZE.size))
    return decode(await source.read(size), Lead, "the lead of some sums")


async def unpack(lead: Lead, source: Source, totals: Sequence[Accumulator], run: Runner) -> None:
    """Into sums without sites, which are of no use after an error."""
    hasher = blake3(encode(lead))

    def prepare() -> None:
        for total, stage in zip(totals, lead.stages, strict=False):
            total.go_on_from(stage)

    def fill(block: Array, chunks: list[Buffer]) -> None:
        hasher.update(data := b"".join(chunks))
        block[...] = np.frombuffer(data, block.dtype).reshape(block.shape)

    await run(prepare)
    if (len(lead.stages), lead.shapes) != (len(totals), _shapes(totals)):
        raise Damaged("the sums have other shapes than this node's")
    for block in _blocks(totals):
        await run(partial(fill, block, await source.take(block.nbytes)))
    if await source.read(len(found := hasher.digest())) != found:
        raise Damaged("the sums do not match their hash")

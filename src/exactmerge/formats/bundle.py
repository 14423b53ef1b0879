"""The bundle: one part of a pack that holds an item for each matrix or tile of a shard.

    the size of each item (u64, little-endian), then the items, end to end

A bundle of one item is that item alone, and a bundle of empty items is empty.
"""

import struct
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer, cut, digest

SIZE_BYTES = 8


class Step(NamedTuple):
    """What leads from a head or a grid to the next: a patch, or the next one whole. Neither, if there is no next."""

    patch: Buffer
    whole: Buffer


def index_bytes(count: int) -> int:
    return SIZE_BYTES * count if count > 1 else 0


def index(sizes: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(sizes)}Q", *sizes) if len(sizes) > 1 and any(sizes) else b""


def join(items: Sequence[Buffer]) -> Buffer:
    return items[0] if len(items) == 1 else b"".join([index([len(item) for item in items]), *items])


def split(data: Buffer, count: int) -> list[memoryview]:
    view, lead = memoryview(data), index_bytes(count)
    if count == 1 or not view:
        return [view] * count
    if len(view) < lead or lead + sum(sizes := struct.unpack_from(f"<{count}Q", view)) != len(view):
        raise Damaged(f"a bundle of {count} items does not match its index")
    return cut(view[lead:], sizes)


def join_steps(patches: Sequence[Buffer], wholes: Sequence[Buffer]) -> Buffer:
    """A shard's patch, which is empty unless some item has one. Of several items, each takes two places."""
    if not any(map(len, patches)):
        return b""
    if len(patches) == 1:
        return patches[0]
    steps = (Step(patch, b"" if len(patch) else whole) for patch, whole in zip(patches, wholes, strict=True))
    return join(list(chain.from_iterable(steps)))


def split_steps(data: Buffer, count: int) -> list[Step]:
    if count == 1:
        return [Step(data, b"")]
    items = split(data, 2 * count)
    return list(map(Step, items[::2], items[1::2]))


def joint_hash(hashes: Sequence[str]) -> str:
    """Stands for the hashes of a shard's items, of which any may be empty."""
    return digest(" ".join(hashes).encode()) if len(hashes) > 1 and any(hashes) else "".join(hashes)

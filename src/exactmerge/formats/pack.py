"""The pack: the format of every blob.

    "EMPK", format (u32), number of parts (u64)      little-endian
    for each part: size (u64), BLAKE3 (32 bytes)
    the parts, end to end

A pack's name is the BLAKE3 of its header. So the name vouches for the header and the header for each part,
and a reader can check one part without reading the others.
"""

import struct
from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, pairwise

from blake3 import blake3

from exactmerge import limits
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.documents import FORMAT

Buffer = bytes | bytearray | memoryview

MAGIC = b"EMPK"
PREFIX = struct.Struct("<4sIQ")
ROW = struct.Struct("<Q32s")
MOST_PARTS = limits.SHARDS + 1
SMALL_BYTES = 16 << 10
HELD_BYTES = 2047  # the most that blake3 hashes without letting go of the interpreter


class BadPrefix(Refused):
    """The one refusal that is made before any hash is checked, and so may be due to damage."""


def _feed(hasher: blake3, data: Buffer) -> None:
    """A few kilobytes take less time to hash than a busy interpreter takes to get back, so they go in steps."""
    if len(data) > SMALL_BYTES:
        hasher.update(data)
        return
    for offset in range(0, len(data), HELD_BYTES):
        hasher.update(data[offset : offset + HELD_BYTES])


def digest(*buffers: Buffer) -> str:
    """The BLAKE3 of the buffers, end to end, in hex. Buffers must be flat bytes."""
    hasher = blake3()
    for buffer in buffers:
        _feed(hasher, buffer)
    return hasher.hexdigest()


def cut(data: Buffer, sizes: Sequence[int]) -> list[memoryview]:
    view = memoryview(data)
    return [view[start:end] for start, end in pairwise(accumulate(sizes, initial=0))]


def digests(data: Buffer, sizes: Sequence[int]) -> list[str]:
    """Of the pieces of these sizes, which lie end to end in `data`."""
    return [digest(piece) for piece in cut(data, sizes)]


Digests = Callable[[Buffer, Sequence[int]], list[str]]


def header_size(prefix: Buffer) -> int:
    """The size of the whole header, from its first `PREFIX.size` bytes."""
    if len(prefix) < PREFIX.size:
        raise BadPrefix("the pack is cut short inside its header")
    magic, version, count = PREFIX.unpack_from(prefix)
    if magic != MAGIC:
        raise BadPrefix("the body is not an exactmerge pack")
    if version != FORMAT:
        raise BadPrefix(f"the pack has format {version} and this release reads format {FORMAT}")
    if not 0 < count <= MOST_PARTS:
        raise BadPrefix(f"the pack lists {count} parts; the limit is {MOST_PARTS}", "too_large")
    return int(PREFIX.size + count * ROW.size)


@dataclass(unsafe_hash=True)
class Header:
    raw: bytes
    name: str = field(init=False, compare=False)
    sizes: list[int] = field(init=False, compare=False)
    offsets: list[int] = field(init=False, compare=False)  # where each part starts in the pack, and last where it ends

    def __post_init__(self) -> None:
        # Not cached properties: under Python 3.11 all threads would queue for one lock to compute them.
        self.name = digest(self.raw)
        self.sizes = [size for size, _ in ROW.iter_unpack(self.raw[PREFIX.size :])]
        self.offsets = list(accumulate(self.sizes, initial=len(self.raw)))

    @classmethod
    def build(cls, rows: Iterable[tuple[int, str]]) -> "Header":
        """From each part's size and digest."""
        packed = [ROW.pack(size, bytes.fromhex(part_hash)) for size, part_hash in rows]
        return cls(PREFIX.pack(MAGIC, FORMAT, len(packed)) + b"".join(packed))

    @classmethod
    def of(cls, parts: Sequence[Buffer]) -> "Header":
        return cls.build((len(part), digest(part)) for part in parts)

    @classmethod
    def parse(cls, data: Buffer, name: str) -> "Header":
        """The header at the start of `data`, which must be that of the pack called `name`."""
        try:
            size = header_size(data)
        except Refused as error:
            raise Damaged(f"blob {name} is damaged: {error}") from error
        if len(data) < size or (header := cls(bytes(data[:size]))).name != name:
            raise Damaged(f"the header of blob {name} does not match its hash")
        return header

    @property
    def total_size(self) -> int:
        return self.offsets[-1]

    def hash_of(self, part: int) -> str:
        end = PREFIX.size + (part + 1) * ROW.size
        return self.raw[end - 32 : end].hex()

    def check(self, part: int, data: Buffer) -> None:
        self.compare(part, digest(data))

    def compare(self, part: int, found: str) -> None:
        if found != self.hash_of(part):
            raise Damaged(f"part {part} of blob {self.name} does not match its hash")

    def split(self, data: Buffer, parts: Sequence[int], hashing: Digests = digests) -> list[memoryview]:
        """The parts that lie end to end in `data`, each checked."""
        sizes = [self.sizes[part] for part in parts]
        for part, found in zip(parts, hashing(data, sizes), strict=True):
            self.compare(part, found)
        return cut(data, sizes)


class Checker:
    """Checks a pack's parts against its header, however the bytes after the header are cut."""

    def __init__(self, header: Header, hashing: Digests = digests) -> None:
        self._header, self._hashing, self._hasher = header, hashing, blake3()
        self._part, self._offset = 0, header.offsets[0]

    def feed(self, data: Buffer) -> None:
        view, offsets = memoryview(data), self._header.offsets
        if self._offset > offsets[self._part]:
            view = self._feed_one(view)
        whole = range(self._part, bisect_right(offsets, self._offset + len(view)) - 1)
        if whole:
            self._header.split(view, whole, self._hashing)
            view = view[offsets[whole.stop] - self._offset :]
            self._part, self._offset = whole.stop, offsets[whole.stop]
        if view and self._part < len(self._header.sizes):
            self._feed_one(view)

    def _feed_one(self, view: memoryview) -> memoryview:
        """For a part that comes in several pieces. Returns what lies beyond it."""
        left = self._header.offsets[self._part + 1] - self._offset
        _feed(self._hasher, view[:left])
        self._offset += min(left, len(view))
        if len(view) >= left:
            self._header.compare(self._part, self._hasher.hexdigest())
            self._part += 1
            self._hasher.reset()
        return view[left:]

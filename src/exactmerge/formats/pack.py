"""The pack: the format of every blob.

    "EMPK", format (u32), number of parts (u64)      little-endian
    for each part: size (u64), BLAKE3 (32 bytes)
    the parts, end to end

A pack's name is the BLAKE3 of its header. So the name vouches for the header and the header for each part,
and a reader can check one part without reading the others.
"""

import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import accumulate

from blake3 import blake3

from exactmerge import limits
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.documents import FORMAT

Buffer = bytes | bytearray | memoryview

MAGIC = b"EMPK"
PREFIX = struct.Struct("<4sIQ")
ROW = struct.Struct("<Q32s")
MOST_PARTS = limits.MATRICES + 1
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
        if digest(data) != self.hash_of(part):
            raise Damaged(f"part {part} of blob {self.name} does not match its hash")

    def split(self, data: Buffer, parts: Sequence[int]) -> list[memoryview]:
        """The parts that lie end to end in `data`, each checked."""
        view, found = memoryview(data), []
        for part in parts:
            found.append(view[: self.sizes[part]])
            view = view[self.sizes[part] :]
            self.check(part, found[-1])
        return found


class Checker:
    """Checks a pack's parts against its header, however the bytes after the header are cut."""

    def __init__(self, header: Header) -> None:
        self._header, self._part, self._left, self._hasher = header, 0, header.sizes[0], blake3()

    def feed(self, data: Buffer) -> None:
        view = memoryview(data)
        while self._part < len(self._header.sizes) and (view or not self._left):
            taken, view = view[: self._left], view[self._left :]
            _feed(self._hasher, taken)
            self._left -= len(taken)
            if not self._left:
                if self._hasher.hexdigest() != self._header.hash_of(self._part):
                    raise Damaged(f"part {self._part} of blob {self._header.name} does not match its hash")
                self._part += 1
                self._left = sum(self._header.sizes[self._part : self._part + 1])
                self._hasher.reset()

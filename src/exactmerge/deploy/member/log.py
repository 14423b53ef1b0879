"""Reads from an etcd member's write-ahead log who it is, how far its Raft log goes, and who votes in it.

etcd cannot be asked, since it answers nothing until it has joined in an election. A log file is a series of frames:
8 bytes of length and padding, then a protobuf record {1: kind, 2: checksum, 3: body}.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import BinaryIO, NamedTuple

from msgspec import Struct

METADATA, ENTRY, STATE = 1, 2, 3  # kinds of record
ADD_VOTER, REMOVE = 0, 1  # kinds of change in membership. A promotion is written as an addition.
CASTAGNOLI = 0x82F63B78
SECTOR_BYTES = 512
LONGEST_RECORD_BYTES = 16 << 20
_NUMBER = rb"[\x80-\xff]*[\x00-\x7f]"
# Finds an entry's type and term. A file holds over a million entries, and parsing each would take many seconds.
_ENTRY = re.compile(rb"\x08\x02\x10%b\x1a%b\x08([\x00\x01])\x10(%b)" % (_NUMBER, _NUMBER, _NUMBER))

_ADDED_AT = re.compile(rb'"peerURLs":\["([!#-~]+)"')  # in a change of membership
_LISTED_AT = re.compile(
    rb'/members/([0-9a-f]+)/raftAttributes"[^{]*\{\\"peerURLs\\":\[\\"([!#-~]+)\\"'
)  # in a snapshot


class Log(Struct, frozen=True):
    member_id: int = 0  # 0 if there is no log, or none that makes sense
    cluster_id: int = 0  # etcd's own name for the ledger
    position: tuple[int, int] = (0, 0)  # the last entry's term and index, the order in which Raft ranks logs
    term: int = 0  # the last that it has heard of, or voted in
    committed: int = 0  # an index
    voters: frozenset[int] = frozenset()  # as of that index
    next_voters: frozenset[int] = frozenset()  # as of the last entry
    removed: frozenset[int] = frozenset()  # every member that it knows to have left
    places: frozenset[tuple[int, str]] = frozenset()  # members' ids, each with a peer URL that it has had

    @property
    def votes(self) -> bool:
        return self.member_id in self.voters


class End(NamedTuple):
    """Where a log ends. It moves on with every entry and every vote."""

    file: str
    offset: int
    last_frame: int
    inode: int


def files_in(folder: Path, suffix: str = "") -> list[Path]:
    """In order. Unlike `glob`, it does not take a folder that cannot be read for an empty one."""
    try:
        return sorted(path for path in folder.iterdir() if path.name.endswith(suffix))
    except (FileNotFoundError, NotADirectoryError):
        return []


class LogReader:
    """Reads only what was added since its last read."""

    def __init__(self, data: Path) -> None:
        self._data = data
        self._begin()

    def _begin(self) -> None:
        self.end: End | None = None
        self._last_record = self._last_term = b""
        self._last: dict[int, bytes] = {}  # record of each kind
        self._changes: dict[int, bytes] = {}  # in membership, by index

    def read(self) -> Log:
        """Raises OSError if the log cannot be read, since it may still be whole, and the newest."""
        if not self._is_in_place():
            self._begin()
        try:
            for path in files_in(self._data / "member/wal", ".wal"):
                if not self.end or path.name >= self.end.file:
                    self._read_on(path, self.end.offset if self.end and path.name == self.end.file else 0)
            return self._summary()
        except IndexError:
            self._begin()
            return Log()

    def _is_in_place(self) -> bool:
        """A record's checksum covers all before it, so this notices a file that was cut back or replaced."""
        if self.end:
            with suppress(FileNotFoundError), (self._data / "member/wal" / self.end.file).open("rb") as file:
                file.seek(self.end.last_frame + 8)
                return file.read(len(self._last_record)) == self._last_record
        return False

    def _read_on(self, path: Path, offset: int) -> None:
        last_frame = self.end.last_frame if self.end else 0
        with path.open("rb") as file:
            file.seek(offset)
            for record, end in _records(file, self._last_record):
                self._last[record[1]] = self._last_record = record
                last_frame, offset = offset, end
                # Only the first entry of a term can void earlier ones.
                if (entry := _ENTRY.match(record)) and (entry[1] == b"\1" or entry[2] != self._last_term):
                    self._last_term, index = entry[2], _number(body := _part(record, 3), 3)
                    self._changes = {at: change for at, change in self._changes.items() if at < index}
                    if entry[1] == b"\1":
                        self._changes[index] = _part(body, 4)
        if offset:
            self.end = End(path.name, offset, last_frame, path.stat().st_ino)

    def _summary(self) -> Log:
        metadata, entry, state = (_part(self._last.get(kind, b""), 3) for kind in (METADATA, ENTRY, STATE))
        snapshot, voters, removed, places = _newest_snapshot(self._data)
        position, committed = max(snapshot, (_number(entry, 2), _number(entry, 3))), max(snapshot[1], _number(state, 3))

        def named(kind: int, index: int) -> set[int]:
            changes = (change for at, change in self._changes.items() if snapshot[1] < at <= index)
            return {_number(change, 3) for change in changes if _number(change, 2) == kind}

        # etcd rejects the promotion of a member that it has removed.
        now, later = ((voters | named(ADD_VOTER, at)) - named(REMOVE, at) - removed for at in (committed, position[1]))
        term, removed = max(position[0], _number(state, 1)), removed | named(REMOVE, committed)
        places |= {
            (_number(each, 3), url.decode()) for each in self._changes.values() for url in _ADDED_AT.findall(each)
        }
        return Log(_number(metadata, 1), _number(metadata, 2), position, term, committed, now, later, removed, places)


def requests_after(data: Path, index: int) -> list[bytes]:
    """What the later entries ask etcd to do, in order."""
    requests: list[bytes] = []
    for path in files_in(data / "member/wal", ".wal"):
        with path.open("rb") as file:
            for body in (_part(record, 3) for record, _ in _records(file, b"") if record[1] == ENTRY):
                del requests[max(0, _number(body, 3) - index - 1) :]  # It voids those from its own index on.
                if _number(body, 3) > index:
                    requests.append(b"" if _number(body, 1) else _part(body, 4))
    return requests


class _Snapshot(NamedTuple):
    position: tuple[int, int] = (0, 0)
    voters: frozenset[int] = frozenset()
    removed: frozenset[int] = frozenset()
    places: frozenset[tuple[int, str]] = frozenset()


def _newest_snapshot(data: Path) -> _Snapshot:
    """The file is {2: {1: JSON, 2: {1: {1: voter}, 2: index, 3: term}}}."""
    for file in reversed(files_in(data / "member/snap", ".snap")):
        with suppress(IndexError, FileNotFoundError):  # etcd too falls back on an earlier one.
            about = _part(_part(content := file.read_bytes(), 2), 2)
            removed = frozenset(int(member, 16) for member in re.findall(rb"/removed_members/([0-9a-f]+)", content))
            if voters := {voter for field, voter in fields(_part(about, 1)) if field == 1 and isinstance(voter, int)}:
                places = frozenset((int(member, 16), url.decode()) for member, url in _LISTED_AT.findall(content))
                return _Snapshot((_number(about, 3), _number(about, 2)), frozenset(voters), removed, places)
    return _Snapshot()


def _records(file: BinaryIO, before: bytes) -> Iterator[tuple[bytes, int]]:
    """Each, and where it ends. Stops where etcd would: at the unwritten end, or at one that a power cut has torn."""
    offset = file.tell()
    while 1 < (size := int.from_bytes((header := file.read(8))[:7], "little")) <= LONGEST_RECORD_BYTES:
        record, to_edge = file.read(size + (header[-1] & 7))[:size], -(offset + 8) % SECTOR_BYTES
        if len(record) < size or record[0] != 8 or (before and to_edge < size and _is_torn(record, to_edge, before)):
            return
        before, offset = record, offset + 8 + size + (header[-1] & 7)
        yield record, offset


def _is_torn(record: bytes, to_edge: int, before: bytes) -> bool:
    """Whether all is zero that one sector holds of it, and it fails its CRC-32C, which runs on from the last one."""
    sectors = (
        record[max(0, at) : at + SECTOR_BYTES] for at in range(to_edge - SECTOR_BYTES, len(record), SECTOR_BYTES)
    )
    if not any(sector and not any(sector) for sector in sectors):
        return False
    with suppress(IndexError):
        value, steps = _number(before, 2) ^ 0xFFFFFFFF, _checksum_steps()
        for byte in (body := _part(record, 3)):
            value = steps[(value ^ byte) & 0xFF] ^ value >> 8
        return not body or value ^ 0xFFFFFFFF != _number(record, 2)
    return True


@cache
def _checksum_steps() -> list[int]:
    steps = list(range(256))
    for _ in range(8):
        steps = [value >> 1 ^ CASTAGNOLI * (value & 1) for value in steps]
    return steps


def _number(message: bytes, wanted: int) -> int:
    return next((value for field, value in fields(message) if field == wanted and isinstance(value, int)), 0)


def _part(message: bytes, wanted: int) -> bytes:
    return next((value for field, value in fields(message) if field == wanted and isinstance(value, bytes)), b"")


def fields(message: bytes) -> Iterator[tuple[int, int | bytes]]:
    """Of a protobuf message that holds only numbers and runs of bytes."""
    offset = 0
    while offset < len(message):
        tag, offset = _varint(message, offset)
        value, offset = _varint(message, offset)
        if tag & 7:
            yield tag >> 3, message[offset : offset + value]
            offset += value
        else:
            yield tag >> 3, value


def _varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while data[offset] & 0x80:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | data[offset] << shift, offset + 1

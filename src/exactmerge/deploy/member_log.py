"""Reads from an etcd member's write-ahead log who it is, how far its Raft log goes, and who votes in it.
It also moves a log's commit mark, where etcd could not learn what is committed.

etcd cannot be asked, since it answers nothing until it has joined in an election. A log file is a series of frames:
8 bytes of length and padding, then a protobuf record {1: kind, 2: checksum, 3: body}.
"""

import json
import os
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import BinaryIO, NamedTuple

from exactmerge.server.ledger.etcd_wire import ROOT

METADATA, ENTRY, STATE, SNAPSHOT = 1, 2, 3, 5  # kinds of record
MEMBERSHIP = 1  # a kind of entry
ADD_VOTER, REMOVE = 0, 1  # kinds of change in membership
CASTAGNOLI = 0x82F63B78
SECTOR_BYTES = 512
UNSEEN_BITS = 0x061C693626  # Flipping these in five bytes changes no CRC-32C, and no byte's top bit.
# Any of the ledger's keys but those that nodes write anew by themselves, and that of an empty write.
FACT_KEY = re.compile(re.escape(ROOT) + rb"(?!\0|(?:node|alive|beat|blob|history)/)")


@dataclass(frozen=True)
class Log:
    member_id: int = 0  # 0 without a log that can be read
    position: tuple[int, int] = (0, 0)  # the last entry's term and index, the order in which Raft ranks logs
    used: bool = False  # whether it may hold anything that a leader wrote
    voters: frozenset[int] = frozenset()  # as of its last entry; empty if that cannot be told
    ledger_id: int = 0  # changes at each recovery
    term: int = 0  # the last that it has heard of, or voted in
    committed: int = 0  # an index
    last_fact: tuple[int, int] = (0, 0)  # No entry after this position writes a fact.
    read_error: str = ""  # If there is one, nothing else is known: the log may be whole, and the newest.
    leaving: int = 0  # a voter whose removal lies past the commit mark, and whom etcd therefore still counts
    leaving_at: int = 0  # the index of that removal
    joining: frozenset[int] = frozenset()  # voters whose promotion lies past it, and whom etcd does not count yet

    @property
    def has_own_facts(self) -> bool:
        """Whether it may have any that its ledger did not begin with. A ledger's first election ends term 1."""
        return self.last_fact[0] > 1

    @property
    def votes(self) -> bool:
        return self.member_id in self.voters

    @property
    def counted(self) -> frozenset[int]:
        return self.voters | {self.leaving} if self.leaving else self.voters

    @property
    def electorates(self) -> tuple[frozenset[int], ...]:
        """Among whom its etcd may count votes, as its commit mark moves on to its end."""
        return self.counted - self.joining, self.counted, self.voters

    @property
    def is_outside(self) -> bool:
        return self.member_id not in self.counted

    @property
    def awaits_leaver(self) -> bool:
        """Whether it is the last of two voters, and needs the other only to learn that its removal is committed."""
        return self.alone and bool(self.leaving)

    @property
    def alone(self) -> bool:
        """Started from this log, etcd would elect itself and commit writes without asking anyone."""
        return self.voters == {self.member_id}


class End(NamedTuple):
    """Where a log ends. It moves on with every entry and every vote."""

    file: str
    offset: int
    last_frame: int
    inode: int

    @property
    def place(self) -> tuple[str, int]:
        return self.file, self.offset


def files_in(folder: Path, suffix: str = "") -> list[Path]:
    """In order. Unlike `glob`, it does not take a folder that cannot be read for an empty one."""
    try:
        return sorted(path for path in folder.iterdir() if path.name.endswith(suffix))
    except (FileNotFoundError, NotADirectoryError):
        return []


def end_of_log(data: Path, earlier: End | None = None) -> End | None:
    """Reads only what was added since `earlier`."""
    with suppress(OSError, ValueError), max(data.glob("member/wal/*.wal")).open("rb") as file:
        name, found = Path(file.name).name, os.fstat(file.fileno())
        start = earlier.last_frame if earlier and (earlier.file, earlier.inode) == (name, found.st_ino) else 0
        last, offset = _last_frame(file, start)
        return end_of_log(data) if offset == start > 0 else End(name, offset, last, found.st_ino)
    return None


def first_index_after(data: Path, end: End) -> int | None:
    """Of the entries that were appended since. Entries from that index on were void from then."""
    for file in sorted(data.glob("member/wal/*.wal")):
        for record, offset in _records(file.read_bytes()) if file.name >= end.file else ():
            if record[1] == ENTRY and (file.name, offset) > end.place:
                return _number(_part(record, 3), 3)
    return None


class _OfFact(bytes):
    """The start of a record that names a fact's key, if only in a guard."""


class _Gist(NamedTuple):
    """Of a log file, up to and with one record."""

    records: Sequence[bytes] = ()
    last_frame: int = 0
    last_record: bytes = b""


class LogReader:
    """Parses each record once. A file holds over a million of them, which take seconds."""

    def __init__(self, data: Path) -> None:
        self._data = data
        self._gists: dict[Path, _Gist] = {}

    def read(self) -> Log:
        try:
            files = files_in(self._data / "member/wal", ".wal")[::-1]
            self._gists = {file: gist for file, gist in self._gists.items() if file in files}
            return _log_from(self._data, map(self._telling_records, files))
        except OSError as error:
            return Log(used=True, read_error=str(error))

    def _telling_records(self, path: Path) -> list[bytes]:
        gist = self._gists.pop(path, _Gist())
        with path.open("rb") as file:
            _, end = _last_frame(file, gist.last_frame)
            file.seek(gist.last_frame)  # Not `pread`, which would stop short of a bad sector and say nothing.
            added = list(_records(file.read(end - gist.last_frame), gist.last_frame))
        # A record's checksum covers all before it, so this notices a file that was cut back and written anew.
        if gist.last_record and (not added or added[0][0] != gist.last_record):
            return self._telling_records(path)
        records = [record for record, _ in added]
        # The last frame may be only partly written, so it is read again.
        if len(added) > 2:
            gist = _Gist(_telling([*gist.records, *records[:-1]]), gist.last_frame + added[-3][1], records[-2])
            records = records[-1:]
        self._gists[path] = gist
        return [*gist.records, *records]


def read_log(data: Path) -> Log:
    """Raises OSError if it cannot be read."""
    if (log := LogReader(data).read()).read_error:
        raise OSError(log.read_error)
    return log


def _telling(records: Sequence[bytes]) -> list[bytes]:
    """The last state and the last fact, and of the valid entries the first, the last and the changes in membership."""
    kept = set([at for at, record in enumerate(records) if isinstance(record, _OfFact)][-1:])
    entries, first_index, has_state = [], 1 << 64, False
    for at in reversed(range(len(records))):
        kind = records[at][1]
        if kind == ENTRY and (index := _number(body := _part(records[at], 3), 3)) < first_index:
            first_index = index
            entries.append(at)
            if _number(body, 1) == MEMBERSHIP:
                kept.add(at)
        elif kind in (METADATA, SNAPSHOT) or (kind == STATE and not has_state):
            has_state |= kind == STATE
            kept.add(at)
    return [records[at] for at in sorted({*kept, *entries[:1], *entries[-1:]})]


def _log_from(data: Path, files: Iterable[Sequence[bytes]]) -> Log:
    """`files` gives the records of each, the newest file first."""
    member_id, ledger_id, entry, state, snapshots = 0, 0, None, b"", [(0, 0)]
    changes: dict[int, bytes] = {}  # by index
    (snapshot_term, snapshot_index), voters = _newest_snapshot(data)
    first_index, fact = 1 << 64, None
    try:
        for records in files:
            for record in reversed(records):
                kind, body = record[1], _part(record, 3)
                if isinstance(record, _OfFact):
                    fact = fact or (_number(body, 2), _number(body, 3))
                if kind == METADATA:
                    member_id, ledger_id = _number(body, 1), _number(body, 2)
                elif kind == STATE:
                    state = state or body
                elif kind == SNAPSHOT:
                    snapshots.append((_number(body, 2), _number(body, 1)))
                # An entry is void if a later one has taken its index.
                elif kind == ENTRY and first_index > snapshot_index and (index := _number(body, 3)) < first_index:
                    entry, first_index = entry or (_number(body, 2), index), index
                    if _number(body, 1) == MEMBERSHIP and index > snapshot_index:
                        changes[index] = _part(body, 4)
            if first_index <= snapshot_index + 1:
                break
        term, committed = _number(state, 1), _number(state, 3)
        counted = _after(voters, {index: change for index, change in changes.items() if index <= committed})
        voters = _after(voters, changes) if first_index <= snapshot_index + 1 or not entry else set()
    except IndexError:
        return Log(used=True)
    position = max(entry or (0, 0), *snapshots)
    # Founders write the list of members in term 1, before any election.
    used = position[0] > 1 or bool(files_in(data / "member/snap", ".snap"))
    last_fact = max(fact or (0, 0), (snapshot_term, snapshot_index), *snapshots)  # A snapshot may hold any.
    term, leaving = max(term, position[0]), min(counted - voters, default=0) if voters else 0
    log = Log(member_id, position, used, frozenset(voters), ledger_id, term, committed, last_fact)
    removals = (at for at, change in changes.items() if (_number(change, 2), _number(change, 3)) == (REMOVE, leaving))
    return replace(log, leaving=leaving, leaving_at=min(removals, default=0), joining=frozenset(voters - counted))


def commit_all(data: Path) -> None:
    """Only for a log that is to go on alone. An entry is on disk before it is acknowledged; its mark is not.

    A member that has no vote gets one, under a new id.
    """
    commit_through(data, None)


def commit_through(data: Path, entry: int | None) -> None:
    """Append a state {1: term, 2: vote, 3: commit mark} whose mark is at this index. None is for `commit_all`."""
    file = max(data.glob("member/wal/*.wal"))
    content = file.read_bytes()
    records = list(_records(content))
    # A power cut can tear the last records, which were then never acknowledged. etcd would cut the log there too.
    if not records:
        return
    while len(records) > 1 and _fails_checksum(content[records[-2][1] : records[-1][1]], records[-2][0]):
        records.pop()
    last, end = records[-1]
    state = next((_part(record, 3) for record, _ in reversed(records) if record[1] == STATE), b"")
    with file.open("r+b") as out:
        out.seek(end)  # The file keeps its length, which is the room that etcd has reserved.
        out.write(bytes(len(content[end:].rstrip(b"\0"))))
        out.flush()
        log, added = read_log(data), []
        term, index = max(log.position[0], _number(state, 1)), min(log.position[1], entry or log.position[1])
        if entry is None and log.voters and not log.votes:
            index, change = index + 1, _making_voter(_give_new_id(data, log.member_id))
            added.append((ENTRY, _message({1: MEMBERSHIP, 2: term, 3: index, 4: change})))
        added.append((STATE, _message({1: term, 2: _number(state, 2), 3: max(index, _number(state, 3))})))
        out.seek(end)
        out.write(b"".join(_frames(added, _number(last, 2))))


def _give_new_id(data: Path, member_id: int) -> int:
    """etcd never adds an id that the log has removed. Each file begins with it, under checksums that still hold."""
    old = _message({1: member_id})
    new = (int.from_bytes(old, "little") ^ UNSEEN_BITS << 8).to_bytes(len(old), "little")
    for path in files_in(data / "member/wal", ".wal"):
        with path.open("r+b") as file:
            head = file.read(SECTOR_BYTES)
            file.seek(0)
            file.write(head.replace(old, new, 1))
    return _number(new, 1)


def _making_voter(member_id: int) -> bytes:
    about = {"id": member_id, "peerURLs": ["http://localhost:0"]}
    return _message({2: ADD_VOTER, 3: member_id, 4: json.dumps(about).encode()})


def _frames(records: Iterable[tuple[int, bytes]], checksum: int) -> Iterator[bytes]:
    for kind, body in records:
        checksum = _checksum(body, checksum)
        record = _message({1: kind, 2: checksum, 3: body})
        padding = -len(record) % 8
        yield (len(record) | (padding and 0x80 | padding) << 56).to_bytes(8, "little") + record + bytes(padding)


def _has_blank_sector(content: bytes, start: int, end: int, base: int) -> bool:
    """Whether all is zero that one sector holds of these bytes. `content` lies at `base` in its file."""
    edges = [start, *range(start + SECTOR_BYTES - (base + start) % SECTOR_BYTES, end, SECTOR_BYTES), end]
    return any(content.count(0, left, right) == right - left for left, right in pairwise(edges))


def _fails_checksum(frame: bytes, record_before: bytes) -> bool:
    record = frame[8 : 8 + int.from_bytes(frame[:7], "little")]
    try:
        body = _part(record, 3)
        return not body or _checksum(body, _number(record_before, 2)) != _number(record, 2)
    except IndexError:
        return True


def _checksum(data: bytes, before: int) -> int:
    """CRC-32C, which runs on from each record's body to the next."""
    value, steps = before ^ 0xFFFFFFFF, _checksum_steps()
    for byte in data:
        value = steps[(value ^ byte) & 0xFF] ^ value >> 8
    return value ^ 0xFFFFFFFF


@cache
def _checksum_steps() -> list[int]:
    steps = list(range(256))
    for _ in range(8):
        steps = [value >> 1 ^ CASTAGNOLI * (value & 1) for value in steps]
    return steps


def _message(fields: Mapping[int, int | bytes]) -> bytes:
    out = bytearray()
    for field, value in fields.items():
        wire_type, number, run = (2, len(value), value) if isinstance(value, bytes) else (0, value, b"")
        out.append(field << 3 | wire_type)
        while number > 0x7F:
            out.append(number & 0x7F | 0x80)
            number >>= 7
        out += bytes([number]) + run
    return bytes(out)


def _after(voters: set[int], changes: Mapping[int, bytes]) -> set[int]:
    """A promotion is written as an addition. etcd rejects that of a member which it has removed."""

    def named(kind: int) -> set[int]:
        return {_number(change, 3) for change in changes.values() if _number(change, 2) == kind}

    return (voters | named(ADD_VOTER)) - named(REMOVE)


def _newest_snapshot(data: Path) -> tuple[tuple[int, int], set[int]]:
    """Its position and voters. The file is {2: {2: {1: {1: each voter}, 2: index, 3: term}}}."""
    for file in reversed(files_in(data / "member/snap", ".snap")):
        try:
            about = _part(_part(file.read_bytes(), 2), 2)
            voters = {voter for field, voter in _fields(_part(about, 1)) if field == 1 and isinstance(voter, int)}
            if voters:
                return (_number(about, 3), _number(about, 2)), voters
        except (IndexError, FileNotFoundError):
            continue  # etcd too falls back on an earlier one.
    return (0, 0), set()


def _last_frame(file: BinaryIO, offset: int) -> tuple[int, int]:
    """Where it starts and ends, going on from the frame at `offset`."""
    last, file_bytes = file.seek(offset), os.fstat(file.fileno()).st_size
    while (size := _frame_bytes(file.read(8))) and offset + size <= file_bytes:
        last, offset = offset, file.seek(offset + size)
    return last, offset


def _frame_bytes(header: bytes) -> int:
    """With the header and the padding. 0 at the unwritten end."""
    frame = int.from_bytes(header, "little")
    return frame and 8 + (frame & (1 << 56) - 1) + (frame >> 56 & 7)


def _records(content: bytes, base: int = 0) -> Iterator[tuple[bytes, int]]:
    """The start of each, which has all the numbers, and where it ends. `content` lies at `base` in its file.

    Stops where etcd would: at the unwritten end, or at a record of which a power cut has left a sector unwritten.
    """
    offset, record = 0, b""
    while frame := _frame_bytes(header := content[offset : offset + 8]):
        size = int.from_bytes(header[:7], "little")
        start, offset = offset + 8, offset + frame
        if offset > len(content) or content[start] != 8:
            return
        spans = (base + start) % SECTOR_BYTES + size > SECTOR_BYTES
        is_suspect = record and spans and _has_blank_sector(content, start, start + size, base)
        if is_suspect and _fails_checksum(content[start - 8 : offset], record):
            return
        record = content[start : start + min(size, 96)]
        yield _OfFact(record) if FACT_KEY.search(content, start, offset) else record, offset


def _number(message: bytes, wanted: int) -> int:
    return next((value for field, value in _fields(message) if field == wanted and isinstance(value, int)), 0)


def _part(message: bytes, wanted: int) -> bytes:
    return next((value for field, value in _fields(message) if field == wanted and isinstance(value, bytes)), b"")


def _fields(message: bytes) -> Iterator[tuple[int, int | bytes]]:
    """These messages hold only numbers and runs of bytes. The last run may be cut short."""
    offset = 0
    while offset < len(message):
        tag = message[offset]
        value, offset = _varint(message, offset + 1)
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

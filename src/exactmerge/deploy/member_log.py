"""Reads from a stopped etcd member's write-ahead log who it is, how far its Raft log goes, and who votes in it.

etcd cannot be asked, since it answers nothing until it has joined in an election. A log file is a series of frames:
8 bytes of length and padding, then a protobuf record {1: kind, 2: checksum, 3: body}.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

METADATA, ENTRY, SNAPSHOT = 1, 2, 5  # kinds of record
MEMBERSHIP = 1  # a kind of entry
ADD_VOTER, REMOVE = 0, 1  # kinds of change in membership


@dataclass(frozen=True)
class Log:
    member_id: int = 0  # 0 without a log that can be read
    position: tuple[int, int] = (0, 0)  # the last entry's term and index, the order in which Raft ranks logs
    used: bool = False  # whether it may hold anything that a leader wrote
    voters: frozenset[int] = frozenset()  # as of its last entry; empty if that cannot be told

    @property
    def alone(self) -> bool:
        """Started from this log, etcd would elect itself and commit writes without asking anyone."""
        return self.voters == {self.member_id}


def read_log(data: Path) -> Log:
    member_id, entry, snapshots = 0, None, [(0, 0)]
    changes: list[bytes] = []  # newest first
    first_index, (snapshot_index, voters) = 1 << 64, _newest_snapshot(data)
    try:
        for file in sorted(data.glob("member/wal/*.wal"), reverse=True):
            for record in reversed(list(_records(file.read_bytes()))):
                kind, body = record[1], _part(record, 3)
                if kind == METADATA:
                    member_id = _number(body, 1)
                elif kind == SNAPSHOT:
                    snapshots.append((_number(body, 2), _number(body, 1)))
                # An entry is void if a later one has taken its index.
                elif kind == ENTRY and first_index > snapshot_index and (index := _number(body, 3)) < first_index:
                    entry, first_index = entry or (_number(body, 2), index), index
                    if _number(body, 1) == MEMBERSHIP and index > snapshot_index:
                        changes.append(_part(body, 4))
            if first_index <= snapshot_index + 1:
                break
        voters = _after(voters, changes) if first_index <= snapshot_index + 1 or not entry else set()
    except (IndexError, OSError):
        return Log(used=True)
    position = max(entry or (0, 0), *snapshots)
    # Founders write the list of members in term 1, before any election.
    used = position[0] > 1 or any(data.glob("member/snap/*.snap"))
    return Log(member_id, position, used, frozenset(voters))


def _after(voters: set[int], changes: list[bytes]) -> set[int]:
    for change in reversed(changes):
        if _number(change, 2) == ADD_VOTER:  # A promotion is written so, too.
            voters = voters | {_number(change, 3)}
        elif _number(change, 2) == REMOVE:
            voters = voters - {_number(change, 3)}
    return voters


def _newest_snapshot(data: Path) -> tuple[int, set[int]]:
    """Its index and voters. The file is {2: {2: {1: {1: each voter}, 2: index}}}."""
    for file in sorted(data.glob("member/snap/*.snap"), reverse=True):
        try:
            about = _part(_part(file.read_bytes(), 2), 2)
            voters = {voter for field, voter in _fields(_part(about, 1)) if field == 1 and isinstance(voter, int)}
            if voters:
                return _number(about, 2), voters
        except (IndexError, OSError):
            continue  # etcd too falls back on an earlier one.
    return 0, set()


def _records(content: bytes) -> Iterator[bytes]:
    """Only the start of each, which has all the numbers. Stops at the unwritten or torn end."""
    offset = 0
    while frame := int.from_bytes(content[offset : offset + 8], "little"):
        size, padding = frame & (1 << 56) - 1, frame >> 56 & 7
        start, offset = offset + 8, offset + 8 + size + padding
        if offset > len(content) or content[start] != 8:
            return
        yield content[start : start + min(size, 96)]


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

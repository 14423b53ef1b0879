"""What test_member_log.py shares with other tests."""

from exactmerge.deploy.member.config import MemberConfig
from exactmerge.deploy.member.log import (
    ENTRY,
    METADATA,
    STATE,
    _checksum_steps,
)

MEMBERSHIP = 1  # a kind of entry


def _checksum(data, before):
    value = before ^ 0xFFFFFFFF
    for byte in data:
        value = _checksum_steps()[(value ^ byte) & 0xFF] ^ value >> 8
    return value ^ 0xFFFFFFFF


def _message(numbers):
    out = bytearray()
    for field, number in numbers.items():
        out.append(field << 3)
        while number > 0x7F:
            out.append(number & 0x7F | 0x80)
            number >>= 7
        out.append(number)
    return bytes(out)


def config_in(folder):
    return MemberConfig(name="a", cluster="c", members={}, dir=folder, pid_file=folder / "pid")


def with_length(field, data):
    return bytes([field << 3 | 2]) + _message({0: len(data)})[1:] + data


class LogFile:
    def __init__(self, data, number=0):
        self.path = data / f"member/wal/{number:04}.wal"
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.content, self.checksum = b"", 0
        self.add(METADATA, _message({1: 7, 2: 9}))

    def add(self, kind, body):
        self.checksum = _checksum(body, self.checksum)
        record = _message({1: kind, 2: self.checksum}) + with_length(3, body)
        padding = -len(record) % 8
        self.content += (
            (len(record) | (padding and 0x80 | padding) << 56).to_bytes(8, "little") + record + bytes(padding)
        )

    def add_entry(self, term, index, change=b"", write=b""):
        kind, data = MEMBERSHIP if change else 0, change or write
        self.add(ENTRY, _message({1: kind, 2: term, 3: index}) + with_length(4, data))
        self.add(STATE, _message({1: term, 3: index - 1}))

    def write(self, unwritten=0):
        self.path.write_bytes(self.content[: len(self.content) - unwritten] + bytes(64))

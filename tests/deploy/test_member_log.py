"""A log that is read as it grows."""

import random
import zlib

import pytest

from exactmerge.deploy import member_log, member_memory
from exactmerge.deploy.member_config import MemberConfig
from exactmerge.deploy.member_log import ENTRY, MEMBERSHIP, METADATA, STATE, LogReader, _log_from, _message, _records
from exactmerge.deploy.member_memory import Memory


class LogFile:
    def __init__(self, data, number=0):
        self.path = data / f"member/wal/{number:04}.wal"
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.content = b""
        self.add(METADATA, _message({1: 7, 2: 9}))

    def add(self, kind, body):
        record = _message({1: kind, 2: zlib.crc32(self.content + body)}) + bytes([3 << 3 | 2, len(body)]) + body
        self.content += len(record).to_bytes(8, "little") + record

    def add_entry(self, term, index, change=b""):
        kind = MEMBERSHIP if change else 0
        self.add(ENTRY, _message({1: kind, 2: term, 3: index}) + bytes([4 << 3 | 2, len(change)]) + change)
        self.add(STATE, _message({1: term, 3: index - 1}))

    def write(self, unwritten=0):
        self.path.write_bytes(self.content[: len(self.content) - unwritten] + bytes(64))


def test_a_look_at_a_running_member_parses_only_what_is_new(tmp_path, monkeypatch):
    monkeypatch.setattr(member_memory, "IN_MEMORY", tmp_path)
    memory = Memory(MemberConfig(name="a", cluster="c", members={}, dir=tmp_path, pid_file=tmp_path / "pid"), tmp_path)
    file, parsed = LogFile(tmp_path), []
    for index in range(1, 1000):
        file.add_entry(2, index)
    file.write()
    memory.follow()
    file.add_entry(2, 1000)
    file.write()
    monkeypatch.setattr(member_log, "_records", lambda content: parsed.append(len(content)) or _records(content))
    assert memory.look().log.position == (2, 1000)
    assert 0 < sum(parsed) < len(file.content) / 100


@pytest.mark.parametrize("seed", range(10))
def test_a_reader_agrees_with_all_the_records_while_a_log_is_overwritten_torn_and_put_back(tmp_path, seed):
    draw, reader, files = random.Random(seed), LogReader(tmp_path), [LogFile(tmp_path)]
    term, index, earlier = 2, 0, None
    for _ in range(200):
        file, event = files[-1], draw.randrange(20)
        if event == 0:
            file.write()
            files.append(file := LogFile(tmp_path, len(files)))
            earlier = None
        elif event == 1:
            term, index = term + 1, draw.randint(max(0, index - 10), index)
        elif event == 2:
            earlier = file.content, index
        elif event == 3 and earlier:
            file.content, index = earlier
        for _ in range(draw.randrange(4)):
            index += 1
            change = _message({2: draw.randrange(2), 3: draw.randint(5, 9)})
            file.add_entry(term, index, change if draw.random() < 0.2 else b"")
        file.write(unwritten=draw.choice([0, 0, 3, 9]))
        whole = ([record for record, _ in _records(each.path.read_bytes())] for each in reversed(files))
        assert reader.read() == _log_from(tmp_path, whole)

"""A log that is read as it grows."""

import errno
import random
from pathlib import Path

import pytest

from exactmerge.deploy.member import log as member_log
from exactmerge.deploy.member import memory as member_memory
from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.log import (
    ADD_VOTER,
    ENTRY,
    REMOVE,
    STATE,
    LogReader,
    _records,
    requests_after,
)
from exactmerge.deploy.member.memory import Memory
from tests.deploy.common.member_log import LogFile, _message, config_in, with_length

FACT = b"/exactmerge/entry/m/site"


def test_a_look_at_a_running_member_parses_only_what_is_new(tmp_path, monkeypatch):
    monkeypatch.setattr(member_memory, "IN_MEMORY", tmp_path)
    memory = Memory(config_in(tmp_path), tmp_path)
    file, parsed = LogFile(tmp_path), []
    for index in range(1, 1000):
        file.add_entry(2, index)
    file.write()
    memory.follow()
    file.add_entry(2, 1000)
    file.write()
    monkeypatch.setattr(
        member_log, "_records", lambda *given: (parsed.append(each) or each for each in _records(*given))
    )
    assert memory.look()[0].position == (2, 1000)
    assert len(parsed) == 2


def test_the_requests_after_an_index_leave_out_those_that_a_later_leader_voided(tmp_path):
    file = LogFile(tmp_path)
    for term, index in [(2, 1), (2, 2), (2, 3), (2, 4), (3, 3)]:
        file.add_entry(term, index, write=f"{term}.{index}".encode())
    file.write()
    assert requests_after(tmp_path, 1) == [b"2.2", b"3.3"] and requests_after(tmp_path, 3) == []


@pytest.mark.parametrize("lost", ["the rest", "one sector"])
def test_a_log_that_a_power_cut_has_torn_ends_at_its_last_whole_entry(tmp_path, lost):
    file, draw, ends = LogFile(tmp_path), random.Random(0), [0]
    for index in range(1, 200):
        file.add(ENTRY, _message({2: 2, 3: index}) + with_length(4, b"x" * draw.choice([1, 9, 30, 700])))
        ends.append(len(file.content))
        file.add(STATE, _message({1: 2, 2: 2**63, 3: index - 1}))
    whole = file.content
    for edge in range(1024, len(whole), 512):
        file.content = whole[:edge] + bytes(512) + (whole[edge + 512 :] if lost == "one sector" else bytes(1024))
        file.write()
        log = LogReader(tmp_path).read()
        assert (log.member_id, log.position) == (7, (2, sum(end <= edge for end in ends) - 1))


def test_a_torn_record_that_repeats_the_last_checksum_is_no_entry(tmp_path):
    """No body at all would have that checksum."""
    file = LogFile(tmp_path)
    file.add_entry(2, 1)
    file.content += (1024).to_bytes(8, "little") + _message({1: ENTRY, 2: file.checksum}).ljust(1024, b"\0")
    file.write()
    assert LogReader(tmp_path).read().position == (2, 1)


def test_a_voter_is_leaving_until_its_removal_is_marked_as_committed(tmp_path):
    file = LogFile(tmp_path)
    for index, (change, member) in enumerate([(ADD_VOTER, 5), (ADD_VOTER, 7), (REMOVE, 5)], 1):
        file.add_entry(2, index, _message({2: change, 3: member}))
    file.write()
    log = LogReader(tmp_path).read()
    assert (log.voters, log.next_voters) == ({5, 7}, {7})
    file.add_entry(2, 4, _message({2: ADD_VOTER, 3: 5}))  # etcd rejects a promotion that follows the removal.
    file.write()
    log = LogReader(tmp_path).read()
    assert log.voters == log.next_voters == {7}


def test_an_entry_of_zeros_is_not_taken_for_a_torn_one(tmp_path):
    file = LogFile(tmp_path)
    file.add_entry(2, 1, write=bytes(2000))
    file.write()
    assert LogReader(tmp_path).read().position == (2, 1)


@pytest.mark.parametrize(("call", "ending"), [("open", ".wal"), ("open", ".snap"), ("iterdir", "wal")])
def test_data_that_cannot_be_read_is_neither_missing_nor_damaged(tmp_path, monkeypatch, call, ending):
    def failing(path, *arguments, works=getattr(Path, call), **options):  # noqa: B008
        if path.name.endswith(ending):
            raise OSError(errno.EIO, "bad sector")
        return works(path, *arguments, **options)

    data = Data(config_in(tmp_path))
    LogFile(data.live).write()
    (data.live / "member/snap").mkdir()
    (data.live / "member/snap/1.snap").touch()
    monkeypatch.setattr(Path, call, failing)
    assert "bad sector" in data.hindrance()
    with pytest.raises(OSError, match="bad sector"):
        LogReader(data.live).read()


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
            earlier = file.content, file.checksum, index
        elif event == 3 and earlier:
            file.content, file.checksum, index = earlier
        for _ in range(draw.randrange(4)):
            index += 1
            change = _message({2: draw.randrange(2), 3: draw.randint(5, 9)})
            file.add_entry(term, index, change if draw.random() < 0.2 else b"", draw.choice([b"", b"", b"", FACT]))
        file.write(unwritten=draw.choice([0, 0, 3, 9]))
        assert reader.read() == LogReader(tmp_path).read()

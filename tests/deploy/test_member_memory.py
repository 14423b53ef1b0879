"""The evidence that a member's disk was not rolled back."""

import json
import shutil
import time

import pytest

from exactmerge.deploy.member import memory as member_memory
from exactmerge.deploy.member.config import MemberConfig
from exactmerge.deploy.member.memory import Memory, note_path


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(member_memory, "IN_MEMORY", tmp_path)
    return MemberConfig(name="a", cluster="c", members={}, dir=tmp_path / "ledger", pid_file=tmp_path / "pid")


def write_log(config, records):
    """In place, as etcd does."""
    file = config.dir / "member/wal/0.wal"
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes((((8).to_bytes(8, "little") + b"\x08\x04\x10\x00\x1a\x02\x00\x00") * records).ljust(4096, b"\0"))


def looks_vouched(config):
    return Memory(config, config.dir).look()[1]


@pytest.fixture
def memory(config):
    write_log(config, 2)
    assert not looks_vouched(config)
    memory = Memory(config, config.dir)
    memory.vouch()
    write_log(config, 5)
    memory.follow()
    return memory


def test_a_log_that_has_only_grown_is_vouched_for_until_the_machine_restarts(config, memory):
    write_log(config, 6)
    assert looks_vouched(config)
    note_path(config).unlink()
    assert not looks_vouched(config)


def test_a_log_that_was_rolled_back_in_place_is_not(config, memory):
    write_log(config, 4)
    assert not looks_vouched(config) and not memory.look()[1]


@pytest.mark.parametrize("records", [5, 6], ids=["to the note", "past it"])
def test_nor_is_one_that_was_written_after_its_etcd_had_died(config, memory, monkeypatch, records):
    monkeypatch.setattr(member_memory, "MOMENT_NS", 0)
    assert looks_vouched(config)
    time.sleep(0.02)  # A file's times move in ticks.
    write_log(config, records)
    assert not looks_vouched(config)


@pytest.mark.xfail(strict=True, reason="etcd itself may have written it, just before it died with its supervisor")
def test_nor_one_that_is_put_back_within_a_moment_of_the_last_look(config, memory, monkeypatch):
    monkeypatch.setattr(member_memory, "MOMENT_NS", 10**12)  # No stall of this machine outlasts it.
    write_log(config, 7)
    write_log(config, 6)
    assert not looks_vouched(config)


def test_nor_is_any_once_the_clock_has_jumped(config, memory, monkeypatch):
    booted_ns = member_memory._booted_ns()
    monkeypatch.setattr(member_memory, "_booted_ns", lambda: booted_ns + 10**10)
    assert not looks_vouched(config)


def test_a_note_of_0_10_1_still_vouches(config, memory):
    note = json.loads(note_path(config).read_text())
    note_path(config).write_text(json.dumps({key: note[key] for key in ("folder", "end")}))
    assert looks_vouched(config)


@pytest.mark.parametrize("part", ["", "member"])
def test_nor_is_a_copy_of_it_however_new(config, memory, tmp_path, part):
    shutil.copytree(config.dir / part, tmp_path / "copy")
    shutil.rmtree(config.dir / part)
    (tmp_path / "copy").rename(config.dir / part)
    assert not looks_vouched(config)


def test_a_member_runs_on_a_machine_that_can_keep_no_note(config, monkeypatch, tmp_path, caplog):
    monkeypatch.setattr(member_memory, "IN_MEMORY", tmp_path / "missing")
    write_log(config, 2)
    Memory(config, config.dir).vouch()
    assert not looks_vouched(config) and "as after a reboot" in caplog.text

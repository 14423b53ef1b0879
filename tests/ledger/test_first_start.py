"""A ledger may be retired at any step of etcd's first start. That leaves an empty copy, as no damage may."""

import asyncio
import itertools
import os
import shutil
from contextlib import nullcontext

import pytest

from exactmerge.deploy.member.data import UNUSED
from exactmerge.deploy.member.reading import read_facts
from exactmerge.errors import Unavailable
from tests.deploy.common.member_log import LogFile
from tests.ledger.members import Scene, eventually

# Runs the command with an etcd that never gets as far as its first file.
SLOW = """
import asyncio
from exactmerge.cli.main import main
start = asyncio.create_subprocess_exec
asyncio.create_subprocess_exec = lambda *_, **options: start("sleep", "infinity")
main()
"""
DATABASE = "member/snap/db"


def read(scene, data):
    snapshot = asyncio.run(read_facts(scene.config(0), data, data.parent / "scratch", nullcontext))
    return {entry.key: entry.revision for entry in snapshot.entries}


def test_a_ledger_that_was_retired_while_etcd_first_started_is_empty(tmp_path, monkeypatch):
    with Scene(tmp_path, count=1) as scene:
        scene.start(0, program=("-c", SLOW))
        scene.await_answers(0)
        monkeypatch.setattr("exactmerge.failpoints.hooks", [lambda _: 1 / 0])
        with pytest.raises(ZeroDivisionError):
            scene.ask(0, "found")
        [copy] = scene.ask(0, "survey").copies
        assert scene.read(0, copy) == {}
        scene.ask(0, "retire", copy.ledger_id)
        [copy] = scene.ask(0, "survey").copies
        assert scene.read(0, copy) == {}

        data = scene.data(0) / copy.folder
        for database, log in itertools.product([None, b"", bytes(16384)], [None, "wal.tmp", "wal"]):
            (data / DATABASE).parent.mkdir(parents=True)
            if database is not None:
                (data / DATABASE).write_bytes(database)
            if log:
                LogFile(data).write()
                (data / "member/wal").rename(data / "member" / log)
            assert scene.read(0, copy) == {}
            shutil.rmtree(data / "member")
        scene.ask(0, "prune", copy.ledger_id)
        assert not data.exists()


@pytest.fixture(scope="module")
def used(tmp_path_factory):
    """A sole member that has taken writes and made a snapshot. `copy0` is its disk before those."""
    with Scene(tmp_path_factory.mktemp("used"), count=1) as scene:
        scene.found()
        scene.copy_disk(0)
        scene.write()
        scene.outrun_the_log()
        scene.supervisor(0).terminate()
        eventually(lambda: not scene.supervisor(0))
        yield scene


@pytest.fixture
def data(used, tmp_path):
    return shutil.copytree(used.data(0) / "etcd", tmp_path / "etcd", copy_function=os.link)


@pytest.mark.parametrize("lost", ["member", "member/snap", DATABASE])
def test_a_folder_that_has_lost_its_files_does_not_pass_for_empty(used, data, lost):
    (data / lost).rename(data.parent / "lost")
    with pytest.raises(Unavailable, match="cannot read the ledger"):
        read(used, data)


@pytest.mark.parametrize("left", ["db", "*.wal", "*.snap"])
def test_nor_does_one_whose_supervisor_died_before_it_saw_the_first_entry(used, data, left):
    (data / UNUSED).touch()
    for file in {*data.glob("member/*/*")} - {*data.glob(f"member/*/{left}")}:
        file.unlink()
    with pytest.raises(Unavailable, match="cannot read the ledger"):
        read(used, data)


@pytest.mark.parametrize("left", ["db", "*.wal"])
@pytest.mark.parametrize("byte", [b"\0", b"\xff"])
def test_nor_if_all_that_it_has_left_is_a_file_with_a_damaged_beginning(used, data, left, byte):
    (data / UNUSED).touch()
    content = (damaged := min(data.glob(f"member/*/{left}"))).read_bytes()
    for file in data.glob("member/*/*"):
        file.unlink()
    damaged.write_bytes(512 * byte + content[512:].rstrip(b"\0"))
    with pytest.raises(Unavailable, match="cannot read the ledger"):
        read(used, data)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is then just what a cut first start leaves")
def test_nor_if_it_has_nothing_left_but_that_mark(used, data):
    (data / UNUSED).touch()
    shutil.rmtree(data / "member")
    with pytest.raises(Unavailable, match="cannot read the ledger"):
        read(used, data)


def test_a_database_that_the_leader_had_just_sent_is_read(used, data):
    index = max(data.glob("member/snap/*.snap")).stem.partition("-")[2]
    (data / DATABASE).rename(data / f"member/snap/{index}.snap.db")
    shutil.copy(used.folder / "copy0/etcd" / DATABASE, data / DATABASE)
    assert read(used, data) == used.written

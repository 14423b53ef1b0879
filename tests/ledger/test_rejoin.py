"""Real etcd members lose or roll back their disks. No committed write may be lost, and no hand work is allowed."""

import asyncio
import itertools
import json
import os
import shutil
import subprocess
import time
from contextlib import suppress

import pytest

from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_log import _records, read_log
from exactmerge.deploy.member_recovery import require_tools
from exactmerge.errors import Unavailable
from exactmerge.rounds.ledger import Put, Transaction
from tests.ledger.members import Scene, eventually

# Runs the command, and dies at the step that its first argument names.
CRASHING = """
import os, sys
from exactmerge import failpoints
from exactmerge.cli.main import main
step = sys.argv.pop(1)
failpoints.hooks.append(lambda reached: reached == step and os._exit(9))
main()
"""


@pytest.fixture
def scene(tmp_path, request):
    with Scene(tmp_path, **getattr(request, "param", {})) as scene:
        scene.start(*range(len(scene.names)))
        scene.wait(*range(len(scene.names)))
        scene.write()
        yield scene


# After a kill, the machine's memory vouches for a log. Only after a power cut must it be compared with the others.
either_stop = pytest.mark.parametrize("stop", [Scene.kill, Scene.cut_power])


@either_stop
def test_a_plain_restart_of_one_member_or_of_all_changes_no_membership(scene, stop):
    voters = scene.voters(0)
    for restarted in ([scene.leader()], [0, 1], [0, 1, 2]):
        stop(scene, *restarted)
        scene.start(*restarted)
        scene.write()
        scene.check_whole()
    assert scene.voters(0) == voters


@pytest.mark.parametrize("scene", [{"tls": True}], indirect=True)
def test_a_wiped_leader_rejoins_as_a_new_member_and_then_carries_the_quorum(scene):
    wiped, voters = scene.leader(), scene.voters(0)
    scene.wipe(wiped)
    scene.start(wiped)
    scene.write()
    scene.check_whole()
    assert scene.voters(0)[scene.names[wiped]] not in voters.values()
    assert not scene.said(wiped, "ignoring common name")  # etcd's warning at every call
    scene.kill((wiped + 1) % 3)
    scene.write()
    assert scene.held_by(wiped) == sorted(scene.written.values())


def test_a_member_rolled_back_within_one_run_loses_nothing(scene):
    follower = (scene.leader() + 1) % 3
    scene.copy_disk(follower)
    scene.write()
    scene.check_whole()
    scene.roll_back(follower)
    scene.start(follower)
    scene.check_whole()


def test_a_member_rolled_back_to_before_its_last_rejoin_rejoins_again(scene):
    scene.copy_disk(0)
    scene.wipe(0)
    scene.start(0)
    scene.check_whole()
    scene.roll_back(0)
    scene.start(0)
    scene.write()
    scene.check_whole()
    assert scene.said(0, "not that of a current voter")
    assert read_log(scene.data(0) / "set-aside" / "1").used


@either_stop
@pytest.mark.parametrize("lagging_runs", [False, True])
def test_a_rolled_back_member_and_a_lagging_one_do_not_outvote_the_only_copy_of_a_write(scene, lagging_runs, stop):
    """Plain etcd loses these writes: members 0 and 2 are a majority, and neither has them."""
    scene.copy_disk(0)
    scene.etcd(2).suspend()
    if not lagging_runs:
        stop(scene, 2)
    scene.write(0, 1, count=40, size=500_000)  # More than the sockets to the paused member can hold
    stop(scene, 0, 1)
    scene.roll_back(0)
    scene.etcd(2).resume() if lagging_runs else scene.start(2)
    scene.start(0)
    eventually(lambda: scene.said(0, "whose log may be the newest"))
    time.sleep(2.5)  # Longer than an election takes
    assert scene.etcd(0) is None
    scene.start(1)
    scene.check_whole()


def test_a_majority_restarts_without_a_member_that_is_gone_for_good(scene):
    scene.kill(0, 1, 2)
    scene.start(0, 1)
    scene.write(0, 1)
    assert scene.held_by(0) == sorted(scene.written.values())


def test_a_majority_reboots_without_a_member_that_is_gone_for_good_on_an_operators_word(scene):
    scene.cut_power(0, 1, 2)
    scene.start(0, 1)
    eventually(lambda: all(scene.said(i, "--without ledger2") for i in (0, 1)))
    assert not any(map(scene.etcd, range(3)))
    eventually(lambda: "has a quorum" in scene.go_on_without(0, "ledger2").stderr)
    scene.write(0, 1)
    assert scene.held_by(0) == sorted(scene.written.values())


@either_stop
def test_a_wiped_member_founds_nothing_while_the_others_are_down(scene, stop):
    stop(scene, 1, 2)
    scene.wipe(0)
    scene.start(0)
    eventually(lambda: scene.said(0, "cannot tell whether there is a ledger yet"))
    scene.start(1)
    eventually(lambda: scene.said(0, "no quorum without ledger2"))
    assert not (scene.data(0) / "etcd").exists()
    scene.start(2)
    scene.check_whole()


def test_a_rejoin_that_is_killed_at_each_step_is_taken_up_again(scene):
    for step in ("after_member_removed", "after_member_wiped", "after_member_added", "before_member_promoted"):
        scene.wipe(0)
        scene.start(0, program=("-c", CRASHING, step))
        eventually(lambda: not scene.supervisor(0))
        assert sorted(scene.voters(1)) == scene.names[1:]
        scene.write(1, 2)
        scene.start(0)
        scene.check_whole()


@pytest.mark.parametrize("scene", [{"count": 5}], indirect=True)
def test_two_of_five_rejoin_at_once_and_one_rejoins_while_another_is_dead(scene):
    scene.wipe(0, 1)
    scene.start(0, 1)
    scene.write()
    scene.check_whole()
    scene.wipe(2, 3)
    scene.start(2, program=("-c", CRASHING, "after_member_added"))
    eventually(lambda: not scene.supervisor(2))
    scene.start(3)
    assert scene.held_by(3) == sorted(scene.written.values())


@pytest.mark.parametrize("file", ["wal/*.wal", "snap/db"])
def test_a_member_with_corrupt_data_rejoins(scene, file):
    scene.write(count=1, size=100_000)
    scene.wait(0)
    scene.supervisor(0).terminate()  # A clean stop puts every write in both files.
    eventually(lambda: not scene.supervisor(0))
    scene.write(1, 2)
    [path] = scene.data(0).glob(f"etcd/member/{file}")
    with path.open("r+b") as damaged:
        content = damaged.read(1 << 20)
        key = b"/exactmerge/k20"
        damaged.seek(content.index(bytes(1000), content.index(key)) + 100)
        damaged.write(b"flipped")
    scene.start(0)
    eventually(lambda: scene.said(0, "rejoin: its data is damaged"))
    eventually(lambda: scene.log(0).read_text().rsplit("rejoin:")[-1].count("serving as voter"))
    scene.check_whole()


def test_the_last_member_with_data_waits_for_an_operator_and_then_recovers(scene):
    scene.check_whole()
    scene.supervisor(0).terminate()
    eventually(lambda: not scene.supervisor(0))
    scene.wipe(1, 2)
    scene.start(0, 1, 2)
    eventually(lambda: scene.said(0, "--recover"))
    assert not any(map(scene.etcd, range(3)))
    scene.kill(0)
    scene.start(0, options=["--recover"])
    scene.check_whole()


def files_in(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def keys_of(scene, i):
    return json.loads(eventually(lambda: scene.etcdctl(i, "get", "--prefix", "/", "-w=json")))["kvs"]


@pytest.mark.parametrize("quiet_s", [0, 0.5])
def test_members_agree_after_a_recovery_from_one_that_was_killed_under_writes(scene, quiet_s):
    """In a quiet moment the database takes in the last write, while the log's mark of it is still in memory."""

    async def write_and_kill():
        async def write(writer):
            for turn in itertools.count():
                with suppress(Unavailable):
                    await ledger.commit(Transaction((), (Put(f"busy{writer}.{turn}", b""),)))

        ledger = scene.ledger(0)
        writers = [asyncio.create_task(write(writer)) for writer in range(4)]
        await asyncio.sleep(1)
        if quiet_s:
            for writer in writers:
                writer.cancel()
            await asyncio.sleep(quiet_s)
        await asyncio.to_thread(scene.kill, 0, 1, 2)
        for writer in writers:
            writer.cancel()
        await ledger.close()

    scene.check_whole()
    asyncio.run(write_and_kill())
    scene.wipe(1, 2)
    original = files_in(scene.data(0) / "etcd")
    scene.start(1, 2)
    scene.start(0, options=["--recover"])
    scene.write()
    scene.check_whole()
    assert keys_of(scene, 0) == keys_of(scene, 1) == keys_of(scene, 2)
    assert len(keys_of(scene, 0)) > len(scene.written)
    assert not scene.said(0, "rejoin:")
    assert files_in(scene.data(0) / "set-aside" / "1") == original


@pytest.mark.parametrize("torn", [False, True])
def test_a_recovery_keeps_the_write_that_was_acknowledged_just_before_a_kill(scene, torn):
    """Neither the database nor the log's commit mark has it yet."""
    scene.check_whole()
    leader = scene.leader()
    others, etcds = [i for i in range(3) if i != leader], [scene.etcd(i) for i in (leader, *range(3))]
    scene.write(leader)
    for etcd in etcds:
        etcd.suspend()
    scene.kill(0, 1, 2)
    scene.wipe(*others)
    if torn:  # The length and the first bytes of one more entry reached the disk.
        file = max(scene.data(leader).glob("etcd/member/wal/*.wal"))
        with file.open("r+b") as log:
            log.seek(max(end for _, end in _records(file.read_bytes())))
            log.write((2048).to_bytes(8, "little") + b"\x08\x02\x10\x07\x1a\xf9\x0f\x08\x00\x10\x02\x18\x7f")
    scene.start(*others)
    scene.start(leader, options=["--recover"])
    scene.check_whole()


@pytest.mark.parametrize("options", [[], ["--recover"]])
def test_a_recovery_that_is_killed_at_each_step_is_taken_up_again(scene, options):
    scene.check_whole()
    time.sleep(0.5)  # for the last write to reach the database
    scene.kill(0, 1, 2)
    scene.wipe(1, 2)
    scene.start(1, 2)
    for step in ("after_recovery_started", "after_recovery_rebuilt", "after_recovery_set_aside"):
        scene.start(0, program=("-c", CRASHING, step), options=["--recover"])
        eventually(lambda: not scene.supervisor(0))
    assert not (scene.data(0) / "etcd").exists()
    scene.start(0, options=options)
    scene.check_whole()
    assert sorted(os.listdir(scene.data(0))) == ["etcd", "set-aside"]


@pytest.mark.parametrize("cause", ["apt install etcd-client", "which is unchanged"])
def test_a_recovery_that_cannot_be_made_changes_nothing(scene, monkeypatch, cause):
    scene.kill(0, 1, 2)
    if "apt" in cause:
        (scene.folder / "etcd").symlink_to(shutil.which("etcd"))
        monkeypatch.setenv("PATH", str(scene.folder))
    else:
        (scene.data(0) / "etcd/member/snap/db").write_bytes(b"damaged" * 10_000)
    before = files_in(scene.data(0))
    scene.start(0, options=["--recover"])
    eventually(lambda: not scene.supervisor(0))
    assert scene.said(0, cause)
    assert files_in(scene.data(0)) == before


def test_only_the_newest_folders_stay_set_aside(tmp_path):
    data = Data(tmp_path)
    for turn in range(1, 12):
        data.live.mkdir()
        (data.live / "db").write_text(str(turn))
        data.set_aside()
    assert sorted(map(int, files_in(tmp_path).values())) == [9, 10, 11]


def test_a_ledger_is_restored_from_a_snapshot_as_the_manual_says(scene):
    snapshot, seat = scene.folder / "ledger.snapshot", scene.config(0).seat
    scene.wait(0)
    assert scene.etcdctl(0, "snapshot", "save", snapshot) is not None
    scene.wipe(0, 1, 2)
    restore = ["snapshot", "restore", snapshot, f"--data-dir={scene.data(0) / 'etcd'}", "--name=ledger0"]
    peers = [f"--initial-cluster=ledger0={seat.peer_url}", f"--initial-advertise-peer-urls={seat.peer_url}"]
    subprocess.run([require_tools(scene.config(0)), *restore, *peers], check=True)
    scene.start(1, 2)
    scene.start(0, options=["--recover"])
    scene.write()
    scene.check_whole()


def test_recovery_is_refused_while_there_is_a_quorum(scene):
    scene.kill(0)
    scene.write(1, 2)
    scene.start(0, options=["--recover"])
    eventually(lambda: not scene.supervisor(0))
    assert scene.said(0, "nothing to recover")


@pytest.mark.parametrize("scene", [{"settings": "quota_bytes = 8388608\n"}], indirect=True)
def test_writes_go_on_after_history_has_filled_the_quota(scene):
    async def overwrite_until_full():
        ledger = scene.ledger()
        with pytest.raises(Unavailable, match="space exceeded"):
            for _ in range(5000):
                try:
                    await ledger.commit(Transaction((), (Put("big", bytes(1_000_000)),)))
                except Unavailable as error:
                    if "space exceeded" in str(error):
                        raise
        await ledger.close()

    asyncio.run(overwrite_until_full())
    scene.write()
    scene.check_whole()


def test_the_log_reader_agrees_with_etcd_also_across_files(scene):
    scene.write(count=70, size=1_000_000)
    scene.wait(0)
    [status] = json.loads(scene.etcdctl(0, "endpoint", "status", "-w=json"))
    log, status = read_log(scene.data(0) / "etcd"), status["Status"]
    assert len(list(scene.data(0).glob("etcd/member/wal/*.wal"))) > 1
    assert (log.member_id, log.position) == (status["header"]["member_id"], (status["raftTerm"], status["raftIndex"]))
    assert log.voters == set(scene.voters(0).values())

"""Real etcd members, after a recovery has made two ledgers of one. Neither loses a write but at an operator's word."""

import subprocess

import pytest

from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_log import read_log
from exactmerge.deploy.member_recovery import require_tools
from tests.ledger.members import Scene, eventually

DISPUTE = "each may have writes that the other lacks"


@pytest.fixture
def scene(tmp_path):
    with Scene(tmp_path) as scene:
        scene.start(0, 1, 2)
        scene.write()
        scene.check_whole()
        # Its mark of the last write reaches the disk with a later entry.
        eventually(lambda: scene.etcdctl(0, "del", "any") and has_committed_its_facts(scene, 0))
        yield scene


def has_committed_its_facts(scene, i):
    log = read_log(scene.data(i) / "etcd")
    return log.last_fact[1] <= log.committed


def kept_their_logs(scene, *which):
    return not any((scene.data(i) / "set-aside").exists() for i in which)


def give_up_a_recovery(scene, writes):
    """Member 0 is recovered, takes so many writes and dies. The others return, and go on."""
    before = dict(scene.written)
    scene.kill(0, 1, 2)
    scene.start(0, options=["--recover"])
    scene.wait(0)
    scene.write(0, count=writes)
    scene.kill(0)
    scene.written = before
    scene.start(1, 2)
    scene.write(1, 2)


def test_a_recovery_that_was_given_up_before_any_write_gives_way_by_itself(scene):
    give_up_a_recovery(scene, writes=0)
    scene.start(0)
    eventually(lambda: scene.said(0, "rejoin:") or not kept_their_logs(scene, 1, 2))
    scene.check_whole()
    assert kept_their_logs(scene, 1, 2)


def test_a_recovery_that_was_given_up_after_writes_waits_beside_the_ledger_that_has_gone_on(scene):
    give_up_a_recovery(scene, writes=3)
    scene.start(0)
    eventually(lambda: scene.said(0, DISPUTE) or not kept_their_logs(scene, 1, 2))
    scene.kill(1)
    scene.start(1)
    scene.write(1, 2)
    assert kept_their_logs(scene, 1, 2) and scene.etcd(0) is None
    scene.wipe(0)
    scene.start(0)
    scene.check_whole()


def test_two_ledgers_that_have_both_taken_writes_do_not_both_go_on_once_they_meet(scene):
    """Member 0 was only cut off, as the pauses make it seem."""
    old, others = dict(scene.written), [find(i) for i in (1, 2) for find in (scene.supervisor, scene.etcd)]
    scene.kill(0)
    scene.write(1, 2, count=5)
    for process in others:
        process.suspend()
    went_on, scene.written = scene.written, old
    scene.start(0, options=["--recover"])
    scene.write(0, count=3)
    for process in others:
        process.resume()
    eventually(lambda: any(scene.said(i, "wait: a recovery has parted") or scene.said(i, "rejoin:") for i in range(3)))
    assert kept_their_logs(scene, 1, 2) and not scene.said(0, "rejoin:")
    scene.wipe(0)
    scene.start(0)
    scene.written = went_on
    scene.check_whole()


def go_back_to_a_snapshot(scene, stopped=(0, 1, 2)):
    """Member 0 then holds a snapshot that lacks the last writes."""
    snapshot, peer, kept = str(scene.folder / "snapshot"), scene.config(0).seat.peer_url, dict(scene.written)
    eventually(lambda: scene.etcdctl(0, "snapshot", "save", snapshot) is not None)
    scene.write()
    scene.cut_power(*stopped)
    scene.wipe(0)
    options = [f"--data-dir={scene.data(0) / 'etcd'}", "--name=ledger0", f"--initial-cluster=ledger0={peer}"]
    options.append(f"--initial-advertise-peer-urls={peer}")
    subprocess.run([require_tools(scene.config(0)), "snapshot", "restore", snapshot, *options], check=True)
    scene.written = kept


def test_a_second_recovery_from_a_snapshot_takes_in_a_member_that_kept_the_first(scene):
    for wiped in ((1, 2), (1,)):
        go_back_to_a_snapshot(scene)
        scene.wipe(*wiped)
        scene.log(2).write_text("")
        scene.start(1, 2)
        eventually(lambda: scene.said(2, "wait:"))
        scene.start(0, options=["--recover"])
        scene.check_whole()
        eventually(lambda: Data(scene.data(2)).partings())
    assert not kept_their_logs(scene, 2)


def test_a_member_that_ran_on_through_a_second_recovery_does_not_keep_the_others_from_starting(scene):
    """It is cut off, as the pause makes it seem, until the others have rebooted."""
    for stopped in ((0, 1, 2), (0, 1)):
        go_back_to_a_snapshot(scene, stopped)
        scene.wipe(*stopped[1:])
        if 2 not in stopped:
            scene.supervisor(2).suspend()
        scene.start(0, options=["--recover"])
        scene.start(*stopped[1:])
        scene.wait(*stopped)
        scene.write(*stopped)
        eventually(lambda: Data(scene.data(1)).partings() and Data(scene.data(2)).partings())
    scene.cut_power(0, 1)
    scene.supervisor(2).resume()
    scene.start(0, 1)
    scene.check_whole()


def test_old_members_that_return_do_not_undo_a_recovery_from_a_snapshot(scene):
    go_back_to_a_snapshot(scene)
    scene.start(0, options=["--recover"])
    scene.write(0, count=3)
    scene.cut_power(0)
    scene.start(0, 1, 2)
    eventually(lambda: all(scene.said(i, DISPUTE) for i in range(3)) or scene.said(0, "rejoin:"))
    assert not any(map(scene.etcd, range(3)))
    scene.wipe(1, 2)
    scene.start(1, 2)
    scene.check_whole()


def test_a_recovery_is_remembered_after_the_recovered_member_has_lost_its_disk(scene):
    scene.kill(0, 1, 2)
    scene.wipe(1, 2)
    scene.start(0, options=["--recover"])
    scene.start(1, 2)
    scene.check_whole()
    partings = Data(scene.data(0)).partings()
    eventually(lambda: Data(scene.data(1)).partings() == partings != {})
    scene.wipe(0)
    scene.start(0)
    eventually(lambda: Data(scene.data(0)).partings() == partings)

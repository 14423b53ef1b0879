"""A ledger of real etcd members gains two more, in any order of starts, and loses no write."""

import json
import time
import urllib.request
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from exactmerge.deploy.local_plan import member_text
from exactmerge.deploy.member_calls import Caller
from exactmerge.deploy.member_log import read_log
from tests.ledger.members import Scene, eventually

# Runs the command, and stays a learner until the file that its first argument names exists.
HELD = """
import os, sys
from exactmerge import failpoints
from exactmerge.cli.main import main
from exactmerge.server.ledger.etcd_gateway import CallFailed
go = sys.argv.pop(1)
def hold(step):
    if step == "before_member_promoted" and not os.path.exists(go):
        raise CallFailed("", "held")
failpoints.hooks.append(hold)
main()
"""


def give_settings(scene, count, *which):
    plan = replace(scene.plan, members={name: scene.plan.members[name] for name in scene.names[:count]})
    for i in which:
        scene.config_path(i).write_text(member_text(plan, scene.names[i]))


@pytest.fixture
def scene(tmp_path, request):
    """Member 0 runs a ledger of one, and has been given the settings of a ledger of three for its next start."""
    with Scene(tmp_path, **getattr(request, "param", {})) as scene:
        give_settings(scene, 1, 0)
        scene.start(0)
        scene.write(0)
        give_settings(scene, 3, 0, 1, 2)
        yield scene


@pytest.mark.parametrize("scene", [{"tls": True, "count": 5}], indirect=True)
def test_one_member_becomes_three_and_then_five_that_outlive_the_founder(scene):
    for count in (3, 5):
        give_settings(scene, count, *range(count))
        scene.start(count - 2, count - 1)
        while len(scene.voters(0)) < count:
            scene.write(0, count=1)
        voters = scene.voters(0)
        for i in range(count - 2):
            scene.wait(*range(count))
            scene.kill(i)
            scene.start(i)
        scene.wait(*range(count))
        assert scene.voters(0) == voters
    scene.check_whole()
    scene.wipe(0, 1)
    scene.write(2, 3, 4)
    assert scene.held_by(4) == sorted(scene.written.values())


@pytest.mark.parametrize("scene", [{"count": 5}], indirect=True)
def test_two_members_from_before_a_growth_do_not_both_run_their_old_logs(scene):
    """They would be two of three, and elect each other whenever the leader does not reach them."""
    scene.start(1, 2)
    eventually(lambda: len(scene.voters(0)) == 3)
    scene.wait(1, 2)
    scene.cut_power(2)
    scene.copy_disk(1)
    give_settings(scene, 5, *range(5))
    scene.start(3, 4)
    eventually(lambda: len(scene.voters(0)) == 5)
    scene.write(0)
    scene.cut_power(1)
    scene.roll_back(1)
    scene.log(1).write_text("")
    scene.start(1)
    eventually(lambda: scene.said(1, "rejoin:") or scene.said(1, "resume:"))
    assert not scene.said(1, "resume:")
    scene.start(2)
    scene.check_whole()


@pytest.mark.parametrize("scene", [{"count": 5}], indirect=True)
def test_three_members_from_before_a_growth_wait_for_the_two_that_hold_its_writes(scene):
    """Member 2 misses the growth, and the disks of the other two are put back."""
    scene.start(1, 2)
    scene.wait(1, 2)
    scene.copy_disk(0)
    scene.copy_disk(1)
    scene.cut_power(2)
    give_settings(scene, 5, 1, 3, 4)
    scene.start(3, 4)
    scene.wait(3, 4)
    scene.write(3, 4)
    assert scene.held_by(3) == scene.held_by(4)
    scene.cut_power(0, 1, 3, 4)
    for i in range(3):
        scene.log(i).write_text("")
    scene.roll_back(0)
    scene.roll_back(1)
    scene.start(0, 1, 2)
    advice = ["copy the current file here", "--without ledger3 ledger4", "copy the current file here"]
    eventually(lambda: all(map(scene.said, range(3), advice)) or any(map(scene.etcd, range(3))))
    assert not any(map(scene.etcd, range(3)))
    scene.kill(0, 2)
    give_settings(scene, 5, 0, 2)
    scene.start(0, 2, 3, 4)
    scene.check_whole()


def test_the_founder_may_be_restarted_with_its_new_settings_before_the_others_have_joined(scene):
    scene.kill(0)
    scene.start(0, 1)
    eventually(lambda: scene.said(0, "no word from ledger2, so it cannot tell whether the ledger has grown"))
    scene.start(2)
    scene.check_whole()
    assert not scene.said(0, "rejoin:")


def test_a_growth_that_is_killed_at_two_voters_is_taken_up_again(scene):
    scene.start(1)
    scene.wait(1)
    scene.write(0, 1)
    scene.kill(0, 1)
    scene.start(0, 1, 2)
    scene.check_whole()


@pytest.mark.parametrize("stopped", [(), (2,)])
def test_a_founder_rolled_back_to_before_the_growth_does_not_fork_the_ledger(scene, stopped):
    scene.copy_disk(0)
    scene.start(1, 2)
    scene.check_whole()
    scene.write()
    scene.check_whole()
    scene.kill(*stopped)
    scene.roll_back(0)
    scene.start(0)
    if stopped:
        eventually(lambda: scene.said(0, "no quorum without ledger2"))
        time.sleep(1)
        assert scene.etcd(0) is None
        scene.start(*stopped)
    scene.check_whole()
    assert scene.said(0, "rejoin: its log is from before the ledger grew")


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_founder_whose_settings_are_rolled_back_too_gets_nobody_to_give_up_a_log(scene, rebooted):
    scene.copy_disk(0)
    scene.start(1, 2)
    scene.check_whole()
    scene.write()
    scene.check_whole()
    scene.cut_power(*((0, 1, 2) if rebooted else (1, 2)))
    scene.roll_back(0)
    give_settings(scene, 1, 0)
    scene.start(0)
    if rebooted:  # Nothing on its machine knows of the growth.
        scene.wait(0)
    else:
        eventually(lambda: scene.said(0, "cannot tell whether the ledger has grown") or scene.serves(0))
        assert scene.etcd(0) is None
    scene.start(1, 2)
    assert scene.held_by(1) == scene.held_by(2) == sorted(scene.written.values())
    eventually(lambda: scene.said(0, "that this ledger.toml does not list; copy the current file here, unless"))
    assert scene.etcd(0) is None
    scene.kill(0)
    give_settings(scene, 3, 0)
    scene.start(0)
    scene.check_whole()


def test_a_founder_that_is_put_back_whole_beside_running_members_never_runs_its_old_ledger(scene):
    scene.copy_disk(0)
    scene.start(1, 2)
    scene.check_whole()
    scene.cut_power(0)
    scene.write(1, 2)
    scene.roll_back(0)
    give_settings(scene, 1, 0)
    for i in (1, 2):  # Their next greeting comes after its first decision.
        scene.supervisor(i).suspend()
    scene.log(0).write_text("")
    scene.start(0)
    eventually(lambda: scene.said(0, "wait:") or scene.said(0, "resume:"))
    for i in (1, 2):
        scene.supervisor(i).resume()
    eventually(lambda: scene.said(0, "copy the current file here, unless"))
    assert not scene.said(0, "resume:")


def test_a_member_that_was_asked_while_it_joined_tells_of_the_growth_afterwards(scene):
    """Otherwise a founder that is rolled back, and starts during an election, would hear that it is still alone."""

    def voters_told():
        with suppress(OSError), opener.open(f"{scene.config(1).seat.supervisor_url}/v3/standing", caller, 5) as reply:
            return len(json.load(reply)["log"]["voters"])

    caller = msgspec.json.encode(Caller(scene.plan.id, "ledger0", scene.config(0).seat))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    scene.start(1, program=("-c", HELD, str(scene.folder / "go")))
    eventually(lambda: voters_told() == 1)
    (scene.folder / "go").touch()
    scene.wait(1)
    eventually(lambda: voters_told() == 2, timeout_s=10)


@pytest.mark.parametrize("from_snapshot", [False, True])
def test_a_ledger_is_recovered_from_a_member_that_has_its_log_and_no_vote_yet(scene, from_snapshot):
    if from_snapshot:
        scene.kill(0)
        scene.start(0, options=["--recover"])
        scene.write(0)
    scene.start(1, program=("-c", HELD, str(scene.folder / "go")))
    eventually(lambda: scene.etcdctl(1, "endpoint", "status"))
    scene.write(0)
    end = read_log(scene.data(0) / "etcd").position
    eventually(lambda: read_log(scene.data(1) / "etcd").position >= end)
    scene.wipe(0)
    scene.kill(1)
    scene.start(1, options=["--recover"])
    scene.start(0, 2)
    scene.check_whole()


def test_the_voters_are_read_from_a_snapshot_and_the_changes_after_it(scene):
    scene.kill(0)
    scene.start(0, options=["--recover"])  # The rebuilt data begins with a snapshot.
    scene.write(0)
    assert any(scene.data(0).glob("etcd/member/snap/*.snap")) and read_log(scene.data(0) / "etcd").alone
    scene.start(1, 2)
    scene.check_whole()
    scene.wipe(1)
    scene.start(1)
    scene.check_whole()
    for i in range(3):
        assert read_log(scene.data(i) / "etcd").voters == set(scene.voters(0).values())

"""Real etcd members lose or roll back their disks. No committed write may be lost, and no hand work is allowed."""

import asyncio
import json
import time

import msgspec
import pytest

from exactmerge.cli.main import run
from exactmerge.deploy.member.config import Charter
from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.log import Log, LogReader
from exactmerge.deploy.member.memory import MOMENT_NS, Memory, Note, note_path
from exactmerge.errors import Unavailable
from exactmerge.rounds.state.ledger import Put, Transaction
from tests.ledger.members import CRASHING, Scene, eventually, files_in, pause, read_log

# Runs the command. Its wall clock is a minute later once the named file is there.
WITH_A_CLOCK = """
import os, sys
from exactmerge.cli.main import main
from exactmerge.deploy.member import memory
flag, usual = sys.argv.pop(1), memory._booted_ns
memory._booted_ns = lambda: usual() + os.path.exists(flag) * 60 * 10**9
main()
"""


@pytest.fixture
def scene(tmp_path, request):
    with Scene(tmp_path, **getattr(request, "param", {})) as scene:
        scene.found()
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
    assert read_log(scene.data(0) / "set-aside" / "1").votes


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


@pytest.mark.parametrize("is_past_it", [False, True])
def test_a_log_that_is_put_back_in_place_to_its_supervisors_last_note_is_not_vouched_for(tmp_path, is_past_it):
    def note():
        return msgspec.json.decode(note_path(scene.config(0)).read_bytes(), type=Note)

    with Scene(tmp_path, count=1) as scene:
        scene.found()
        eventually(lambda: scene.said(0, "serving as voter"))
        pause(scene.etcd(0))
        (reader := LogReader(scene.data(0) / "etcd")).read()
        eventually(lambda: note().end == reader.end)
        pause(scene.supervisor(0))
        if is_past_it:
            scene.etcd(0).resume()
            scene.write()
            pause(scene.etcd(0))
            eventually(lambda: time.time_ns() > note().looked_ns + MOMENT_NS)
        [path] = scene.data(0).glob("etcd/member/wal/*.wal")
        earlier = path.read_bytes()
        scene.etcd(0).resume()
        scene.write()
        scene.kill(0)
        with path.open("r+b") as file:
            file.write(earlier)
        assert not Memory(scene.config(0), scene.data(0) / "etcd").look()[1]


def test_etcd_ends_with_its_supervisor_and_both_resume_without_the_third(scene):
    scene.kill(2)
    scene.supervisor(0).kill()
    eventually(lambda: not scene.etcd(0))
    scene.start(0)
    scene.write(0, 1)


def start_with_a_clock(scene, i):
    """Returns what sets that clock forward."""
    scene.kill(i)
    scene.start(i, program=("-c", WITH_A_CLOCK, str(flag := scene.folder / "later")))
    scene.wait(i)
    return flag.touch


def test_a_member_whose_clock_jumps_while_it_has_no_quorum_counts_as_rebooted(scene):
    """As on a machine that resumes from a snapshot. It may then lack a write that only the third has."""
    jump = start_with_a_clock(scene, 0)
    scene.kill(1)
    scene.write(0, 2)
    scene.kill(2)
    jump()
    eventually(lambda: scene.said(0, "counts as rebooted"))
    scene.start(1)
    eventually(lambda: scene.said(0, "no word from ledger2, whose log may be the newest"))
    assert not scene.etcd(0)
    scene.start(2)
    scene.check_whole()


def test_a_clock_that_is_set_forward_stops_no_bare_majority(scene):
    jump = start_with_a_clock(scene, 0)
    scene.kill(2)
    scene.write(0, 1)
    etcd = scene.etcd(0)
    jump()
    eventually(lambda: scene.said(0, "its clock was set forward") or scene.said(0, "counts as rebooted"))
    scene.write(0, 1)
    assert scene.etcd(0) == etcd


def test_nor_if_both_its_clocks_are_set_while_the_third_is_silent(scene):
    jump, _ = (start_with_a_clock(scene, i) for i in (0, 1))
    pause(scene.etcd(2))
    scene.write(0, 1)
    etcds, states = [scene.etcd(i) for i in (0, 1)], set()

    def has_judged(i):
        states.update(etcd.status() for etcd in etcds if etcd.is_running())
        return scene.said(i, "its clock was set forward") or scene.said(i, "counts as rebooted")

    jump()
    eventually(lambda: all([has_judged(0), has_judged(1)]))
    scene.write(0, 1)
    assert [scene.etcd(i) for i in (0, 1)] == etcds and "stopped" not in states


@pytest.mark.parametrize("rebooted", [[0], [0, 1]])
def test_rebooted_members_wait_beside_an_emptied_one_until_the_operator_confirms(scene, rebooted, capsys):
    scene.cut_power(2, *rebooted)
    scene.wipe(2)
    scene.start(2, *rebooted)
    eventually(lambda: scene.said(0, "the lost data of ledger2 may have told of later seats"))
    assert scene.said(0, "run `exactmerge cluster confirm-empty --config ledger.toml`") and not scene.etcd(0)
    assert run(["cluster", "confirm-empty", "--config", str(scene.config_path(1))]) == 0
    assert "the lost data of ledger2." in capsys.readouterr().out
    scene.check_whole()


def test_a_majority_restarts_without_a_member_that_is_gone_for_good(scene):
    scene.kill(0, 1, 2)
    scene.start(0, 1)
    scene.write(0, 1)
    assert scene.held_by(0) == sorted(scene.written.values())


@either_stop
def test_a_wiped_member_founds_nothing_while_the_others_are_down(scene, stop):
    stop(scene, 1, 2)
    scene.wipe(0)
    scene.start(0)
    eventually(lambda: scene.said(0, "no member that answers has a ledger"))
    scene.start(1)
    eventually(lambda: scene.said(0, "joins once the others have a quorum"))
    assert not (scene.data(0) / "etcd").exists()
    scene.start(2)
    if stop is Scene.cut_power:
        scene.confirm_empty(1)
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


def test_only_the_newest_folders_stay_set_aside(tmp_path):
    config = Scene(tmp_path).config(0)
    data = Data(config)
    for turn in range(1, 12):
        (data.live / "member/snap").mkdir(parents=True)
        (data.live / "member/snap/db").write_text(str(turn))
        data.begin(Charter("1", config.members), Log())
        data.joined()
    assert sorted(int(text) for path, text in files_in(config.dir).items() if path.name == "db") == [9, 10, 11]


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
    def at_rest():
        """An election or a repeated write may yet add to the log."""
        log = reader.read()
        for status in (
            each["Status"] for each in json.loads(scene.etcdctl(0, "endpoint", "status", "-w=json") or "[]")
        ):
            told = status["header"]["member_id"], (status["raftTerm"], status["raftIndex"])
            return (log.member_id, log.position) == told and log

    scene.write(count=70, size=1_000_000)
    scene.wait(0)
    reader = LogReader(scene.data(0) / "etcd")
    log = eventually(at_rest)
    assert len(list(scene.data(0).glob("etcd/member/wal/*.wal"))) > 1
    assert log.voters == set(scene.voters(0).values())

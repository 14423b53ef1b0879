"""A real member gives up its vote only to rejoin. It keeps its seat, and meanwhile the others need not wait for it."""

import asyncio
import time
from contextlib import aclosing

import pytest

from exactmerge.deploy.member.upkeep import UPKEEP_S
from exactmerge.errors import Refused
from exactmerge.recovery.etcd import EtcdHome
from exactmerge.recovery.survey import Survey
from tests.ledger.members import CRASHING, Scene, eventually, pause, read_log

# Runs the command. Before it asks for the learner's place it makes the named file, and waits until that is gone.
HESITANT = """
import asyncio, pathlib, sys
from exactmerge.cli.main import main
from exactmerge.deploy.member.voters import Voters
flag, usual = pathlib.Path(sys.argv.pop(1)), Voters.add_learner
async def add_learner(*arguments):
    Voters.add_learner = usual
    flag.touch()
    while flag.exists():
        await asyncio.sleep(0.05)
    return await usual(*arguments)
Voters.add_learner = add_learner
main()
"""


@pytest.fixture
def scene(tmp_path, request):
    """The last member died as it began to rejoin, so it has no vote. Its disk is from before that."""
    with Scene(tmp_path, count=getattr(request, "param", 3)) as scene:
        scene.found()
        scene.write()
        scene.check_whole()
        scene.copy_disk(0)
        scene.copy_disk(last := len(scene.names) - 1)
        scene.wipe(last)
        scene.start(last, program=("-c", CRASHING, "after_member_removed"))
        eventually(lambda: not scene.supervisor(last))
        scene.cut_power(last)
        (scene.folder / f"copy{last}").rename(scene.data(last))
        eventually(lambda: sorted(scene.voters(0)) == scene.names[:-1])
        scene.write(0, 1)
        yield scene


def test_the_others_reboot_without_it_and_it_rejoins_by_itself(scene):
    for rebooted in ([0], [1], [0, 1]):
        scene.cut_power(*rebooted)
        scene.start(*rebooted)
        scene.write(0, 1)
        scene.check_whole(0, 1)
    scene.start(2)
    scene.check_whole()


def test_a_member_that_is_rolled_back_to_before_the_removal_waits_for_the_removed_one(scene):
    """The two would be a majority of the voters that they know, and neither has the later writes."""
    scene.roll_back(0)
    scene.start(0)
    eventually(lambda: scene.said(0, "no word from ledger2") or scene.etcd(0))
    time.sleep(2.5)  # Longer than an election takes
    assert scene.etcd(0) is None
    scene.start(2)
    scene.check_whole()


def test_a_seat_without_a_vote_does_not_help_to_retire_the_ledger(scene):
    """One rollback would let the two voters serve it again."""
    scene.kill(1)
    scene.start(2)
    scene.await_answers(0, 2)
    [ledger] = scene.ask(0, "survey").ledger_ids
    assert not scene.ask(0, "retire", ledger)
    scene.start(1)
    scene.await_answers(1)
    assert scene.ask(0, "retire", ledger)


def test_nor_does_a_recovery_begin_on_it_and_one_voter(scene, monkeypatch):
    async def check():
        async with aclosing(EtcdHome(scene.config(0))) as home:
            await home.survey(survey := Survey())
            home.check(survey, lost=())

    monkeypatch.setattr(Survey, "may_run_elsewhere", False)  # As for a ledger that nodes have used
    scene.kill(1)
    scene.start(2)
    scene.await_answers(0, 2)
    with pytest.raises(Refused, match="too few voting members"):
        asyncio.run(check())
    scene.start(1)
    scene.check_whole()
    asyncio.run(check())


@pytest.mark.parametrize("step", ["after_member_wiped", "after_member_added", "before_member_promoted"])
def test_a_power_cut_during_its_rejoin_needs_no_operator(scene, step):
    scene.start(2, program=("-c", CRASHING, step))
    eventually(lambda: not scene.supervisor(2))
    scene.cut_power(0, 1, 2)
    scene.start(0, 1)
    scene.write(0, 1)
    scene.start(2)
    scene.check_whole()


@pytest.mark.parametrize("scene", [5], indirect=True)
def test_a_second_of_five_keeps_its_vote_and_can_still_be_replaced(scene):
    voters = scene.voters(0)
    scene.wipe(3)
    scene.write(0, 1, 2)
    assert scene.voters(0) == voters
    scene.start(3, program=("-c", CRASHING, "after_member_added"))
    eventually(lambda: not scene.supervisor(3))
    assert scene.voters(0) == voters
    scene.start(3)
    eventually(lambda: voters["ledger3"] not in read_log(scene.data(0) / "etcd").next_voters)
    scene.check_whole(0, 1, 2, 3)
    scene.start(4)
    scene.check_whole()


@pytest.mark.parametrize("scene", [5], indirect=True)
def test_three_of_five_go_on_without_it_on_the_operators_word_when_a_power_cut_empties_another(scene):
    scene.check_whole(0, 1, 2, 3)
    scene.cut_power(0, 1, 2, 3)
    scene.wipe(3)
    scene.start(0, 1, 2, 3)
    assert scene.confirm_empty(0) == ["ledger3"]
    scene.write(0, 1, 2)
    assert scene.held_by(3) == sorted(scene.written.values())


@pytest.mark.parametrize("scene", [5], indirect=True)
def test_two_that_rejoin_at_once_make_no_sixth_voter(scene):
    """One gets its vote while the other's old id is still a voter, and before that one asks for a place."""
    scene.wipe(3)
    scene.start(3, program=("-c", HESITANT, str(flag := scene.folder / "hesitating")))
    eventually(flag.exists)
    pause(scene.supervisor(scene.leader()))  # It would soon remove the old id.
    scene.start(4)
    scene.wait(4)
    flag.unlink()
    assert sorted(scene.voters(3)) == scene.names


def test_a_member_that_was_long_away_makes_a_quorum_with_either_of_the_others(tmp_path):
    with Scene(tmp_path, settings="remove_after_s = 0.1\n") as scene:
        scene.found()
        scene.kill(2)
        scene.write(0, 1)
        time.sleep(3 * UPKEEP_S)
        scene.kill(1)
        scene.start(2)
        scene.write(0, 2)
        assert scene.held_by(2) == sorted(scene.written.values())


def test_a_member_that_an_earlier_release_removed_while_it_was_paused_rejoins_when_it_wakes(tmp_path):
    with Scene(tmp_path) as scene:
        scene.found()
        paused = scene.leader()
        other, programs = (paused + 1) % 3, [scene.supervisor(paused), scene.etcd(paused)]
        for program in programs:
            program.suspend()
        removal = ("member", "remove", f"{scene.voters(other)[scene.names[paused]]:x}")
        eventually(lambda: scene.etcdctl(other, *removal) or len(scene.voters(other)) == 2)
        scene.write(other)
        for program in programs:
            program.resume()
        scene.check_whole()
        scene.outrun_the_log()
        assert all(len(read_log(scene.data(i) / "etcd").removed) == 1 for i in range(3))
        scene.wipe(other)  # The voters are now read from a snapshot, and the changes after it.
        scene.start(other)
        scene.check_whole()
        voters = set(scene.voters(other).values())
        eventually(lambda: all(read_log(scene.data(i) / "etcd").voters == voters for i in range(3)))
        places = {(voter, scene.config(0).members[name].peer_url) for name, voter in scene.voters(other).items()}
        assert all(places <= read_log(scene.data(i) / "etcd").places for i in range(3))

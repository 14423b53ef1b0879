"""Data from before 0.7.0 has no charter. It starts by itself only where the settings fit it."""

from contextlib import nullcontext

import pytest

from exactmerge.deploy.member.config import Charter
from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.founding import found_first
from exactmerge.errors import Unavailable
from tests.ledger.members import Scene, eventually
from tests.upgrade.releases import built

JOINS_ANY_QUORUM = """
from exactmerge.cli.main import main
from exactmerge.deploy.member import rules
rules.may_leave = lambda *_: True
rules.Standing.running = property(lambda _: True)
main()
"""


def make_older(scene, *which):
    scene.cut_power(*which)
    for i in which:
        (scene.data(i) / "etcd/charter.json").unlink()
        scene.log(i).write_text("")


@pytest.fixture(params=["2ad6f79", "1e64b1e"], ids=["0.5.0", "0.6.0"])
def earlier(request):
    """The program of an earlier release."""
    source = built(request.param)["PYTHONPATH"]
    return "-c", f"import sys; sys.path.insert(0, {source!r}); from exactmerge.cli.main import main; main()"


def check_upgrade(scene, *steps):
    """Each step reboots these members into this release. None may rejoin, and their data must get its charter."""
    seats = [i for step in steps for i in step]
    voters = scene.voters(seats[0])
    for step in steps:
        scene.cut_power(*step)
        scene.start(*step)
        scene.write(*step)
    scene.check_whole(*seats)
    assert scene.voters(seats[0]) == voters
    eventually(lambda: all((scene.data(i) / "etcd/charter.json").exists() for i in seats))
    scene.recover(*seats)
    scene.check_whole(*seats)


@pytest.mark.parametrize("steps", [[[0, 1, 3]], [[0], [1], [3]]], ids=["all at once", "host by host"])
def test_a_ledger_that_was_grown_and_had_a_member_replaced_goes_on(tmp_path, earlier, steps):
    with Scene(tmp_path, count=4) as scene:
        scene.give_settings([0], 0)
        scene.start(0, program=earlier)
        scene.write(0)
        scene.give_settings([0, 1, 2], 0, 1, 2)
        scene.start(1, 2, program=earlier)
        scene.check_whole(0, 1, 2)
        scene.kill(2)
        scene.give_settings([0, 1, 3], 0, 1, 3, settings=f'retired = ["{scene.config(2).seat.peer_url}"]\n')
        scene.start(3, program=earlier)
        scene.check_whole(0, 1, 3)
        scene.write(3)
        check_upgrade(scene, *steps)


@pytest.mark.parametrize("earlier", ["1e64b1e"], indirect=True)
def test_a_host_that_was_replaced_before_the_upgrade_does_not_add_itself_when_it_returns(tmp_path, earlier):
    with Scene(tmp_path, count=4) as scene:
        scene.give_settings([0, 1, 2], 0, 1, 2)
        scene.start(0, 1, 2, program=earlier)
        scene.check_whole(0, 1, 2)
        scene.cut_power(2)
        scene.give_settings([0, 1, 3], 0, 1, 3, settings=f'retired = ["{scene.config(2).seat.peer_url}"]\n')
        scene.start(3, program=earlier)
        scene.check_whole(3, 0, 1)
        scene.write(3)
        scene.kill(0, 1, 3)
        scene.start(0, 1, 2, 3)
        eventually(lambda: scene.said(2, "has a seat for it") or scene.said(2, "rejoin:"))
        assert not scene.said(2, "rejoin:")
        scene.check_whole(0, 1, 3)


def test_a_sole_member_that_was_moved_twice_goes_on(tmp_path, earlier):
    with Scene(tmp_path) as scene:
        urls = [scene.config(i).seat.peer_url for i in range(3)]
        for i in range(3):
            scene.give_settings([i], i, settings=f"retired = {urls[:i]}\n")
            if i:
                scene.kill(i - 1)
                scene.data(i - 1).rename(scene.data(i))
            scene.start(i, program=earlier, options=["--recover"] * bool(i))
            scene.write(i)
        check_upgrade(scene, [2])


@pytest.mark.parametrize(
    "seats, settings", [(3, ""), (1, "reseated = 1\n"), (1, "edition = 3\n")], ids=["grown", "moved", "returned"]
)
def test_a_sole_members_data_waits_if_the_ledger_has_left_it(tmp_path, seats, settings):
    with Scene(tmp_path, count=seats) as scene:
        scene.give_settings([0], 0)
        scene.found(1)
        scene.write(0)
        make_older(scene, 0)
        (scene.data(0) / "etcd/replacements").write_text("0")
        scene.give_settings(range(seats), 0, settings=settings)
        scene.start(*range(seats))
        eventually(lambda: scene.said(0, "there is no ledger on the seats") or scene.etcd(0))
        assert scene.etcd(0) is None
        scene.recover(*range(seats))
        scene.check_whole()


def test_a_founder_that_ran_its_ledger_from_before_a_growth_gives_way_to_the_others(tmp_path):
    with Scene(tmp_path) as scene:
        scene.give_settings([0], 0)
        scene.found(1)
        scene.write(0)
        make_older(scene, 0)
        scene.start(0)
        eventually((label := scene.data(0) / "etcd/charter.json").exists)
        scene.copy_disk(0)
        # The others join under the same id, as they did before 0.7.0.
        grown = Charter(*scene.ask(0, "survey").ledger_ids, scene.config(1).members)
        scene.kill(0)
        label.unlink()
        Data(scene.config(0)).label(grown)
        scene.start(0, 1, 2, program=("-c", JOINS_ANY_QUORUM))
        scene.check_whole()
        scene.write()
        scene.cut_power(0, 1, 2)

        scene.roll_back(0)
        scene.start(0)
        scene.wait(0)  # Nothing on its machine knows of the growth.
        scene.start(1, 2)
        eventually(lambda: scene.said(0, "its data is from before the ledger grew"))
        scene.check_whole()
        assert not scene.said(0, "etcd stopped by itself")  # As it does when it has taken the others' entries


@pytest.mark.parametrize("fault", [Scene.wipe, Scene.roll_back])
@pytest.mark.parametrize("earlier", ["1e64b1e"], indirect=True)
def test_a_disk_and_then_the_power_fail_in_the_middle_of_an_upgrade(tmp_path, earlier, fault):
    """Only member 2, which still runs 0.6.0, has the last writes."""
    with Scene(tmp_path) as scene:
        scene.start(0, 1, 2, program=earlier)
        scene.write()
        scene.check_whole()
        scene.copy_disk(0)
        scene.kill(0, 1)
        scene.start(0)
        scene.write(0, 2)
        fault(scene, 0)
        scene.cut_power(0, 1, 2)
        scene.start(0, 1)
        scene.start(2, program=earlier)
        scene.await_answers(0, 1)
        eventually(lambda: scene.said(1, "no word from ledger2, whose log may be the newest; start that member, with"))
        with pytest.raises(Unavailable, match="no word from ledger2") if fault is Scene.wipe else nullcontext():
            assert not found_first(scene.config_path(0), wait_s=0)
        assert not any(map(scene.etcd, range(3)))
        scene.kill(2)
        scene.start(2)
        if fault is Scene.wipe:
            scene.confirm_empty(1)
        scene.check_whole()


def damage(scene, i):
    with (scene.data(i) / "etcd/member/snap/db").open("r+b") as database:
        database.write(bytes(8192))


NO_CHARTER = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nobody can tell it the ledger's id")


@pytest.mark.parametrize("fault", [damage, pytest.param(Scene.wipe, marks=NO_CHARTER)])
@pytest.mark.parametrize("earlier", ["1e64b1e"], indirect=True)
def test_the_first_member_to_be_upgraded_can_rejoin(tmp_path, earlier, fault):
    with Scene(tmp_path) as scene:
        scene.start(0, 1, 2, program=earlier)
        scene.write()
        scene.check_whole()
        scene.kill(0)
        scene.write(1, 2)
        fault(scene, 0)
        scene.log(0).write_text("")
        scene.start(0)
        eventually(lambda: any(scene.said(0, words) for words in ("rejoin:", "that answers has a")))
        if not scene.said(0, "rejoin:"):
            pytest.fail("it waits for another member's upgrade")
        scene.check_whole()

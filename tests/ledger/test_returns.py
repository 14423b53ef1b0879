"""Real members that missed a recovery come back with the old ledger, which must end."""

import pytest

from exactmerge.deploy.member.founding import found_first
from exactmerge.errors import ExactMergeError
from tests.ledger.members import Scene, eventually


@pytest.fixture
def scene(tmp_path):
    with Scene(tmp_path) as scene:
        scene.found()
        scene.write()
        scene.check_whole()
        yield scene


def replacing(scene, old, reseated):
    return f'reseated = {reseated}\nretired = ["{scene.config(old).seat.peer_url}"]\n'


@pytest.fixture
def moving(tmp_path):
    """Member 0 is the ledger's only one, and member 1 has the settings to replace it."""
    with Scene(tmp_path, count=2) as scene:
        scene.give_settings([0], 0)
        scene.give_settings([1], 1, settings=replacing(scene, 0, reseated=1))
        scene.found(1)
        scene.write(0)
        scene.start(1)
        scene.await_answers(1)
        yield scene


def found_without_member_0(scene):
    """As a recovery from a node's note or a backup does. No member that answers knows the old ledger's id."""
    scene.kill(0)
    scene.ask(1, "found")
    scene.written = {}
    scene.write(1)


def test_the_successor_of_an_unreachable_sole_member_does_not_pass_for_a_new_cluster(moving):
    moving.kill(0)
    with pytest.raises(ExactMergeError, match="exactmerge recover"):
        found_first(moving.config_path(1), wait_s=0)
    assert not moving.ask(1, "survey").copies


def test_a_sole_member_that_was_replaced_while_it_was_dead_is_retired_when_it_returns(moving):
    old = dict(moving.written)
    found_without_member_0(moving)
    moving.cut_power(0)
    moving.log(0).write_text("")
    moving.start(0)
    eventually(lambda: moving.said(0, "is retired") or moving.serves(0))
    assert not moving.said(0, "resume:")
    eventually((moving.data(0) / "kept").exists)
    assert moving.read(0, *moving.ask(0, "survey").copies) == old
    moving.check_whole(1)


def test_it_stops_for_good_though_its_disk_takes_no_mark_of_that(moving):
    found_without_member_0(moving)
    (obstacle := moving.data(0) / "retired").touch()
    moving.start(0)
    eventually(lambda: moving.said(0, "there is no ledger on the seats"), timeout_s=20)
    assert not moving.etcd(0)
    obstacle.unlink()
    eventually((moving.data(0) / "kept").exists)


def test_a_ledger_that_was_founded_from_older_settings_does_not_give_way_to_the_one_that_it_replaced(moving):
    moving.recover(1, 0)
    moving.copy_disk(1)
    moving.give_settings([0], 0, settings=replacing(moving, 1, reseated=0))
    moving.recover(0, 1)
    moving.cut_power(1)
    moving.roll_back(1)
    moving.log(1).write_text("")
    moving.start(1)
    eventually(lambda: moving.said(1, "earlier data is kept"))
    moving.write(0)
    moving.check_whole(0)


@pytest.mark.parametrize("is_known", [False, True])
def test_a_member_that_ran_on_through_a_recovery_joins_and_holds_nobody_back(scene, monkeypatch, is_known):
    """It is cut off, as the pause makes it seem, until the others have rebooted."""
    monkeypatch.setattr("exactmerge.deploy.member.founding.ANSWER_S", 3)
    scene.supervisor(2).suspend()
    if not is_known:
        scene.wipe(0, 1)
        scene.start(0, 1)
        scene.await_answers(0, 1)
        scene.ask(0, "found")
        scene.written = {}
        scene.write(0, 1)
    scene.recover(0, 1)
    scene.cut_power(0, 1)
    scene.supervisor(2).resume()
    scene.start(0, 1)
    scene.check_whole()


def test_a_damaged_mark_still_retires_its_ledger_and_does_not_stop_the_member(scene):
    [old] = scene.ask(0, "survey").ledger_ids
    scene.recover(0, 1, 2)
    scene.cut_power(0)
    (scene.data(0) / "retired" / f"{old}.json").write_bytes(bytes(512))
    scene.start(0)
    eventually(lambda: scene.serves(0) or not scene.supervisor(0))
    assert scene.supervisor(0)
    assert [copy.retired for copy in scene.ask(0, "survey").furthest(old)] == [True] * 3


def test_a_member_whose_disk_takes_no_new_ledger_does_not_fail_the_recovery_and_joins_later(scene):
    (obstacle := scene.data(0) / "kept").touch()
    scene.recover(1, 2, 0)
    assert scene.held_by(2) == sorted(scene.written.values()) and not scene.etcd(0)
    obstacle.unlink()
    scene.check_whole()


def test_the_mark_of_an_earlier_move_does_not_account_for_an_unreachable_sole_member(tmp_path):
    with Scene(tmp_path) as scene:
        urls = [scene.config(i).seat.peer_url for i in range(3)]
        for i in range(3):
            scene.give_settings([i], i, settings=f"reseated = {i}\nretired = {urls[:i]}\n")
        scene.found(1)
        scene.write(0)
        scene.start(1)
        scene.recover(1, 0)
        scene.kill(1)
        scene.start(2)
        scene.await_answers(2)
        with pytest.raises(ExactMergeError, match=f"no word from {urls[1].removeprefix('http://')};"):
            found_first(scene.config_path(2), wait_s=0)

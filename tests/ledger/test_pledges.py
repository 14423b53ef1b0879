"""A member that is shut down in order comes back while another is dead, unless its disk may have been rolled back."""

import time

import pytest

from exactmerge.cli.main import run
from exactmerge.deploy.member.supervisor import shut_down
from tests.ledger.members import Scene, eventually, pause


@pytest.fixture
def scene(tmp_path, request):
    with Scene(tmp_path, count=getattr(request, "param", 3)) as scene:
        scene.found()
        scene.write()
        scene.check_whole()
        yield scene


def switch_off(scene, i):
    givers = shut_down(scene.config_path(i))
    eventually(lambda: not scene.supervisor(i))
    scene.cut_power(i)
    scene.log(i).write_text("")
    return givers


def assert_waits_for(scene, i, other):
    eventually(lambda: scene.said(i, f"no word from ledger{other}") or scene.etcd(i))
    time.sleep(1)
    assert scene.etcd(i) is None


@pytest.mark.parametrize("scene", [3, 5], indirect=True)
def test_the_bare_majority_reboots_in_turn(scene):
    left = range(len(scene.names) // 2 + 1)
    scene.cut_power(*range(len(left), len(scene.names)))
    for i in (*left, 0):
        scene.write(*left)
        assert switch_off(scene, i) == [scene.names[j] for j in left if j != i]
        scene.start(i)
    scene.write(*left)
    assert all(scene.held_by(i) == sorted(scene.written.values()) for i in left)


def test_a_disk_from_before_the_shutdown_waits(scene):
    scene.copy_disk(0)
    pause(*(lagging := (scene.supervisor(1), scene.etcd(1))))
    scene.write(0, 2)
    scene.cut_power(2)
    for program in lagging:
        program.resume()
    assert switch_off(scene, 0)
    scene.roll_back(0)
    scene.start(0)
    assert_waits_for(scene, 0, 2)
    scene.start(2)
    scene.check_whole()


@pytest.mark.parametrize("starts", ["on the pledge", "beside a quorum"])
def test_the_disk_of_the_shutdown_waits_once_the_member_has_run_since(scene, starts):
    """It has confirmed writes with the third, of which the giver has heard nothing."""
    scene.kill(2)
    assert switch_off(scene, 0)
    scene.copy_stopped_disk(0)
    if starts == "beside a quorum":
        pause(scene.supervisor(1))
        scene.start(2)
        scene.wait(2)
    scene.start(0)
    scene.wait(0)
    pause(scene.supervisor(1), scene.etcd(1))
    if starts == "on the pledge":
        scene.start(2)
    scene.write(0, 2)
    scene.cut_power(0, 2)
    scene.roll_back(0)
    scene.log(0).write_text("")
    for program in (scene.supervisor(1), scene.etcd(1)):
        program.resume()
    scene.start(0)
    assert_waits_for(scene, 0, 2)
    scene.start(2)
    scene.check_whole()


def test_beside_a_quorum_it_takes_no_pledge_and_keeps_its_own_evidence(scene, capsys):
    assert run(["cluster", "shut-down", "--config", str(scene.config_path(0))]) == 0
    assert capsys.readouterr().out == "The member has stopped.\n"
    eventually(lambda: not scene.supervisor(0))
    scene.kill(2)
    scene.start(0)
    scene.write(0, 1)

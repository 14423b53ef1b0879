"""A seat moves to another host while the ledger goes on: on the operator's word, or to a standby."""

import re
import shutil
import time
from pathlib import Path

import pytest

from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.upkeep import UPKEEP_S
from tests.drivers.programs import is_stopped
from tests.ledger.members import CRASHING, Scene, eventually, pause

# Runs the command. It stops itself when it has caught up, and again when it is about to remove the old host.
IN_STEPS = """
import os, signal
from exactmerge.cli.main import main
from exactmerge.deploy.member.voters import Voters

def stop_once_before(name):
    usual = getattr(Voters, name)
    def stopping(*arguments):
        setattr(Voters, name, usual)
        os.kill(os.getpid(), signal.SIGSTOP)
        return usual(*arguments)
    setattr(Voters, name, stopping)

stop_once_before("claim_seat")
stop_once_before("_remove")
main()
"""


@pytest.fixture
def scene(tmp_path, request):
    """The last host has no seat. The others never get new settings."""
    count = getattr(request, "param", 3)
    with Scene(tmp_path, count=count + 1) as scene:
        scene.give_settings(range(count), *range(count))
        scene.found(count)
        scene.write(0)
        scene.check_whole(*range(count))
        yield scene


def order(scene, old, settings=""):
    """As `cluster add --replaces` does."""
    new, retired = len(scene.names) - 1, f'retired = ["{scene.config(old).seat.peer_url}"]\n'
    scene.give_settings(set(range(new + 1)) - {old}, new, settings=f"reseated = 1\n{retired}{settings}")


def stand_by(scene, settings="replace_after_s = 1\n", **options):
    new = len(scene.names) - 1
    scene.give_settings(range(new + 1), new, settings=settings)
    path = scene.config_path(new)
    path.write_text(path.read_text().replace(f"[members.ledger{new}]", f"[standbys.ledger{new}]"))
    scene.start(new, **options)
    eventually(lambda: scene.said(new, "it takes the seat of a member that is lost"))


def start_standbys(scene, one, other):
    scene.give_settings(range(len(scene.names)), one, other, settings="replace_after_s = 1\n")
    for path in map(scene.config_path, (one, other)):
        path.write_text(re.sub(rf"members(\.ledger[{one}{other}])", r"standbys\1", path.read_text()))
    scene.start(one, other)


@pytest.fixture
def with_two_standbys(tmp_path):
    with Scene(tmp_path, count=5) as scene:
        scene.give_settings(range(3), *range(3))
        scene.found(3)
        scene.write(0)
        start_standbys(scene, 3, 4)
        for i in range(3):
            eventually(lambda i=i: len(Data(scene.config(i)).charter(Log()).standbys) == 2)
        yield scene


def await_seats(scene, *which):
    eventually(lambda: sorted(scene.voters(which[0])) == sorted(scene.names[i] for i in which))
    scene.write(*which)
    scene.check_whole(*which)


def test_a_successor_takes_a_live_leaders_seat_and_then_makes_a_quorum(scene):
    old = scene.leader()
    one, other = {0, 1, 2} - {old}
    running = [scene.etcd(i).pid for i in (one, other)]
    order(scene, old)
    scene.start(3)
    await_seats(scene, one, other, 3)
    assert running == [scene.etcd(i).pid for i in (one, other)]
    eventually(lambda: scene.said(old, "has no seat for it"))
    scene.wipe(other)  # Its settings know nothing of the successor.
    scene.write(one, 3)
    scene.start(other)
    await_seats(scene, one, other, 3)
    scene.cut_power(0, 1, 2, 3)
    scene.start(one, other, 3)
    await_seats(scene, one, other, 3)


def test_a_successor_waits_while_the_ledger_needs_the_old_host(scene):
    scene.kill(1)
    order(scene, 2)
    scene.start(3)
    eventually(lambda: scene.said(3, "no quorum without ledger1"))
    scene.write(0, 2)
    scene.start(1)
    await_seats(scene, 0, 1, 3)


def test_a_successor_says_that_the_old_host_hangs_and_goes_on_once_that_is_off(scene):
    pause(scene.supervisor(2), scene.etcd(2))
    order(scene, 2)
    scene.start(3)
    eventually(lambda: scene.said(3, "while ledger2 hangs") or scene.said(3, "serving as voter"))
    scene.kill(2)
    await_seats(scene, 0, 1, 3)


def unsent_bytes(etcd):
    """On the open connections that this etcd has made, over which its peers send it the log."""
    listening = {each.laddr.port for each in etcd.net_connections() if not each.raddr}
    ports = {f"0100007F:{each.laddr.port:04X}" for each in etcd.net_connections() if each.laddr.port not in listening}
    sockets = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return sum(int(queues[:8], 16) for _, _, to, state, queues, *_ in sockets if to in ports and state == "01")


def test_a_silent_member_is_removed_only_once_no_write_to_it_hangs(tmp_path):
    """The removal would wait for that write, and its sender would serve nothing meanwhile."""
    with Scene(tmp_path, count=4) as scene:
        scene.give_settings(range(3), *range(3))
        scene.found_steadily()
        old = (scene.leader() + 1) % 3
        staying, silent = {0, 1, 2} - {old}, scene.etcd(old)
        order(scene, old)
        scene.start(3, program=("-c", IN_STEPS))
        eventually(lambda: is_stopped(scene.supervisor(3)))
        pause(silent)
        scene.supervisor(old).kill()
        before = 0
        while not 0 < unsent_bytes(silent) == before:
            assert len(scene.written) < 200, "no socket fills"
            before = unsent_bytes(silent)
            scene.write(*staying, count=2, size=200_000)
        scene.supervisor(3).resume()
        eventually(lambda: is_stopped(scene.supervisor(3)))
        assert unsent_bytes(silent) < before / 2
        scene.supervisor(3).resume()
        await_seats(scene, *staying, 3)


@pytest.mark.parametrize("scene", [3, 5], indirect=True)
def test_a_standby_takes_a_lost_members_seat_and_that_stands_by_once_it_is_back(scene):
    new = len(scene.names) - 1
    stand_by(scene)
    scene.config_path(1).write_text("replace_after_s = 1\n" + scene.config_path(1).read_text())
    scene.cut_power(1)
    await_seats(scene, 0, *range(2, new + 1))
    scene.start(1)
    eventually(lambda: scene.said(1, "it takes the seat of a member that is lost"))
    scene.cut_power(2)
    await_seats(scene, 0, 1, *range(3, new + 1))


def test_a_successor_finds_the_quorum_though_its_settings_lack_the_standby_that_is_in_it(tmp_path):
    with Scene(tmp_path, count=5) as scene:
        scene.give_settings(range(3), *range(3))
        scene.found(3)
        scene.give_settings([0, 1, 2, 4], 4, settings="replace_after_s = 1\n")
        path = scene.config_path(4)
        path.write_text(path.read_text().replace("[members.ledger4]", "[standbys.ledger4]"))
        scene.start(4)
        scene.kill(2)
        await_seats(scene, 0, 1, 4)
        scene.start(2)
        eventually(lambda: scene.said(2, "it takes the seat of a member that is lost"))
        scene.kill(0)
        scene.give_settings([1, 2, 3], 3, settings=f'reseated = 1\nretired = ["{scene.config(0).seat.peer_url}"]\n')
        scene.start(3)
        await_seats(scene, 1, 3, 4)


def test_a_standby_does_not_give_one_zone_most_of_the_seats(scene):
    stand_by(scene, 'replace_after_s = 1\nzones = {ledger0 = "x", ledger1 = "y", ledger2 = "z", ledger3 = "x"}\n')
    scene.kill(1)
    eventually(lambda: scene.said(3, "its own zone would then hold most of the seats"))
    scene.start(1)
    scene.wait(1)
    scene.kill(0)
    await_seats(scene, 1, 2, 3)


@pytest.mark.parametrize("step", ["after_member_added", "after_seat_vacated", "after_seat_moved"])
def test_a_member_that_returns_to_a_move_that_was_cut_short_gets_its_seat_back(scene, step):
    stand_by(scene, program=("-c", CRASHING, step))
    scene.config_path(2).write_text("replace_after_s = 1\n" + scene.config_path(2).read_text())
    scene.cut_power(2)
    eventually(lambda: not scene.supervisor(3))
    scene.cut_power(3)
    scene.write(0, 1)
    scene.start(2)
    scene.wait(2)
    await_seats(scene, 0, 1, 2)


@pytest.mark.parametrize("step", ["after_seat_moved", "before_member_promoted"])
def test_a_move_goes_on_after_a_power_cut_of_all_hosts(scene, step):
    scene.cut_power(2)
    order(scene, 2)
    scene.start(3, program=("-c", CRASHING, step))
    eventually(lambda: not scene.supervisor(3))
    scene.cut_power(0, 1, 3)
    scene.start(0, 1, 3)
    await_seats(scene, 0, 1, 3)


@pytest.mark.parametrize("is_beside_a_quorum", [False, True])
def test_a_disk_from_before_a_move_makes_no_ledger_with_the_old_host(scene, is_beside_a_quorum):
    """That one runs again as a voter, and has heard nothing of the move."""
    scene.copy_disk(1)
    scene.kill(2)
    order(scene, 2)
    scene.start(3)
    await_seats(scene, 0, 1, 3)
    scene.cut_power(*([1] if is_beside_a_quorum else [0, 1, 3]))
    scene.roll_back(1)
    scene.log(1).write_text("")
    if is_beside_a_quorum:
        scene.start(1)
    else:
        scene.start(2)
        eventually(lambda: scene.etcd(2))
        scene.start(1, 0)
        eventually(lambda: scene.said(1, "no word from ledger3") or scene.etcd(1))
        scene.start(3)
    await_seats(scene, 0, 1, 3)
    assert re.findall("(resume|rejoin): (.*)", scene.log(1).read_text())[0] == (
        "rejoin",
        "its log is from before a seat was moved",
    )


def test_a_host_that_the_operator_has_replaced_never_stands_by_even_on_an_empty_disk(scene):
    scene.config_path(2).write_text("replace_after_s = 0\n" + scene.config_path(2).read_text())
    scene.cut_power(2)
    order(scene, 2)
    scene.start(3)
    await_seats(scene, 0, 1, 3)
    scene.kill(3)
    shutil.rmtree(scene.data(2))
    scene.start(2)
    eventually(lambda: scene.said(2, "has no seat for it"))
    time.sleep(2 * UPKEEP_S)
    assert not scene.etcd(2) and "ledger2" not in scene.voters(0)


def test_one_old_disk_makes_no_ledger_with_two_hosts_that_standbys_have_replaced(with_two_standbys):
    """One of those has heard of no move, and the other comes back empty."""
    scene = with_two_standbys
    scene.copy_disk(0)
    scene.kill(2)
    eventually(lambda: len(scene.voters(0).keys() - {"ledger2"}) == 3)
    scene.wipe(1)
    await_seats(scene, 0, 3, 4)
    scene.cut_power(0, 3, 4)
    scene.roll_back(0)
    scene.log(0).write_text("")
    scene.start(0, 1, 2)
    eventually(lambda: scene.said(0, "no word from ledger3, ledger4") or scene.etcd(0))
    time.sleep(1)
    assert not scene.etcd(0)
    scene.start(3, 4)
    await_seats(scene, 0, 3, 4)


@pytest.mark.xfail(strict=True, reason="etcd cannot exchange two voters in one step")
def test_the_old_host_makes_a_quorum_with_one_member_while_its_seat_is_empty(scene):
    stand_by(scene, program=("-c", CRASHING, "after_seat_vacated"))
    scene.kill(2)
    eventually(lambda: not scene.supervisor(3))
    scene.kill(1, 3)
    scene.start(2, 3)
    eventually(lambda: scene.serves(0), timeout_s=5)


def test_five_seats_lose_no_write_when_two_old_disks_meet_the_two_hosts_that_standbys_have_replaced(tmp_path):
    with Scene(tmp_path, count=7) as scene:
        scene.give_settings(range(5), *range(5))
        scene.found(5)
        scene.copy_disk(0)
        scene.copy_disk(1)
        start_standbys(scene, 5, 6)
        scene.kill(3, 4)
        await_seats(scene, 0, 1, 2, 5, 6)
        scene.cut_power(0, 1, 2, 5, 6)
        for i in (0, 1):
            scene.roll_back(i)
            scene.log(i).write_text("")
        scene.start(3, 4, 0, 1)
        for i in (0, 1):
            eventually(lambda i=i: scene.said(i, "no word from ledger2") or scene.etcd(i))
            assert not scene.etcd(i)
        scene.start(2, 5, 6)
        await_seats(scene, 0, 1, 2, 5, 6)

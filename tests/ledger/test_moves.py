"""A seat moves to another host while the ledger goes on, and only on the operator's word."""

import re
import shutil
import time
from pathlib import Path

import pytest

from exactmerge.deploy.member.founding import found_first
from exactmerge.deploy.member.running import GREET_S
from exactmerge.deploy.member.upkeep import UPKEEP_S
from exactmerge.errors import Refused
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
# Runs the command. While the named file is there, its etcd runs on, but its supervisor finds no room on the disk.
FULL_ONCE_FLAGGED = """
import errno, os, sys
from exactmerge.cli.main import main
from exactmerge.deploy.member import data
flag, usual = sys.argv.pop(1), data.write_private

def write(*arguments):
    if os.path.exists(flag):
        raise OSError(errno.ENOSPC, "No space left on device")
    usual(*arguments)

data.write_private = write
main()
"""
# Runs the command. Its supervisor's calls to the URLs that the first argument lists fail, as behind a firewall.
WALLED_OFF = """
import sys
from exactmerge.cli.main import main
from exactmerge.deploy.member.calls import CallFailed, Calls
walled, usual = sys.argv.pop(1).split(), Calls.call

async def call(self, url, *arguments):
    if url in walled:
        raise CallFailed(url, "it does not answer")
    return await usual(self, url, *arguments)

Calls.call = call
main()
"""


@pytest.fixture
def scene(tmp_path):
    """The last host has no seat. The others never get new settings."""
    with Scene(tmp_path, count=4) as scene:
        scene.give_settings(range(3), *range(3))
        scene.found(3)
        scene.write(0)
        scene.check_whole(0, 1, 2)
        yield scene


def order(scene, old):
    """As `cluster add --replaces` does."""
    new, retired = len(scene.names) - 1, f'retired = ["{scene.config(old).seat.peer_url}"]\n'
    scene.give_settings(set(range(new + 1)) - {old}, new, settings=f"reseated = 1\n{retired}")


def order_two(scene, *old):
    """The last two hosts succeed these."""
    hosts, retired = range(len(scene.names)), [scene.config(i).seat.peer_url for i in old]
    seats = set(hosts) - set(old)
    scene.give_settings(seats, *seats.intersection(hosts[-2:]), settings=f"reseated = 2\nretired = {retired}\n")


def name_predecessor(scene, new, old):
    path = scene.config_path(new)
    path.write_text(f'replaces = ["{scene.config(old).seat.peer_url}"]\n{path.read_text()}')


@pytest.fixture
def with_two_spare_hosts(tmp_path):
    with Scene(tmp_path, count=5) as scene:
        scene.give_settings(range(3), *range(3))
        scene.found(3)
        scene.write(0)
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
        pause(silent, scene.supervisor(old))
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


def test_each_of_two_successors_takes_the_seat_that_its_order_names(with_two_spare_hosts):
    scene = with_two_spare_hosts
    order_two(scene, 1, 2)
    name_predecessor(scene, 3, 2)
    scene.start(3)
    await_seats(scene, 0, 1, 3)
    scene.start(4)
    await_seats(scene, 0, 3, 4)


def test_all_members_are_replaced_at_once_and_the_old_hosts_found_nothing(tmp_path):
    with Scene(tmp_path, count=6) as scene:
        scene.give_settings(range(3), *range(3))
        scene.found(3)
        scene.write(0)
        retired = [scene.config(i).seat.peer_url for i in range(3)]
        scene.give_settings(range(3, 6), *range(3, 6), settings=f"reseated = 3\nretired = {retired}\n")
        scene.start(3, 4, 5)
        await_seats(scene, 3, 4, 5)

        scene.wipe(0, 1, 2)
        scene.give_settings(range(3), *range(3), settings="reseated = 1\n")
        scene.start(0, 1, 2)
        eventually(lambda: scene.ask(0, "survey").reseated == 3)
        with pytest.raises(Refused, match="has a ledger on other hosts"):
            found_first(scene.config_path(0))
        scene.await_answers(0, 1, 2)
        scene.ask(0, "found")  # as if no member had reached them yet
        time.sleep(3 * GREET_S)
        await_seats(scene, 3, 4, 5)


def test_no_vote_is_removed_while_a_member_that_stays_cannot_store_the_seats(scene):
    scene.kill(0)
    scene.start(0, program=("-c", FULL_ONCE_FLAGGED, str(flag := scene.folder / "full")))
    order(scene, 2)
    scene.start(3, program=("-c", IN_STEPS))
    eventually(lambda: is_stopped(scene.supervisor(3)))
    flag.touch()
    scene.supervisor(3).resume()
    eventually(lambda: is_stopped(scene.supervisor(3)))
    scene.supervisor(3).resume()
    eventually(lambda: scene.said(3, "once ledger0 has stored the order"))
    assert sorted(scene.voters(1)) == scene.names[:3]
    flag.unlink()
    await_seats(scene, 0, 1, 3)


def test_a_member_that_cannot_write_its_folder_keeps_its_vote_and_lets_its_successor_in(scene):
    voters = scene.voters(0)
    scene.wipe(2)
    scene.start(2, program=("-c", FULL_ONCE_FLAGGED, str(scene.folder)))
    eventually(lambda: scene.said(2, "cannot be read or written"))
    assert scene.voters(0) == voters
    order(scene, 2)
    scene.start(3)
    await_seats(scene, 0, 1, 3)


def test_a_leader_that_cannot_reach_a_successor_hands_over(scene):
    order(scene, old := scene.leader())
    scene.start(3, program=("-c", CRASHING, "after_member_added"))
    eventually(lambda: scene.leader() != old)
    scene.kill(3)
    scene.start(3)
    await_seats(scene, *{0, 1, 2} - {old}, 3)


@pytest.mark.parametrize("is_named", [True, False], ids=["named", "settings of 0.10.1"])
def test_a_successor_takes_the_seat_of_a_leader_that_it_cannot_call(scene, is_named):
    order(scene, old := scene.leader())
    if is_named:
        name_predecessor(scene, 3, old)
    seat = scene.config(old).seat
    scene.start(3, program=("-c", WALLED_OFF, f"{seat.client_url} {seat.supervisor_url}"))
    await_seats(scene, *{0, 1, 2} - {old}, 3)


def test_a_successor_whose_quota_is_too_small_says_so_and_stays_out(scene):
    scene.write(0, count=6, size=500_000)
    eventually(lambda: all((scene.data(i) / "etcd/member/snap/db").stat().st_size > 1 << 21 for i in range(3)))
    order(scene, 2)
    scene.config_path(3).write_text(f"quota_bytes = {1 << 20}\n{scene.config_path(3).read_text()}")
    scene.start(3)
    eventually(lambda: scene.said(3, "raise quota_bytes in its ledger.toml") or scene.etcd(3))
    assert not scene.etcd(3)


def test_a_successor_with_outdated_settings_says_so_and_goes_on_with_the_current_ones(with_two_spare_hosts):
    scene = with_two_spare_hosts
    order_two(scene, 1, 2)
    scene.give_settings([0, 1, 3], 3, settings=f'reseated = 1\nretired = ["{scene.config(2).seat.peer_url}"]\n')
    scene.start(4)
    eventually(lambda: scene.said(4, "serving as voter"))
    scene.start(3)
    eventually(lambda: scene.said(3, "give it the current one"))
    scene.kill(3)
    order_two(scene, 1, 2)
    scene.start(3)
    await_seats(scene, 0, 3, 4)


@pytest.mark.parametrize("step", ["after_member_added", "after_seat_vacated"])
def test_a_member_that_returns_to_a_move_that_was_cut_short_gets_its_seat_back(scene, step):
    scene.cut_power(2)
    order(scene, 2)
    scene.start(3, program=("-c", CRASHING, step))
    eventually(lambda: not scene.supervisor(3))
    scene.cut_power(3)
    scene.write(0, 1)
    scene.start(2)
    scene.wait(2)
    await_seats(scene, 0, 1, 2)


def test_the_seat_of_a_successor_that_dies_as_it_takes_it_goes_to_the_next(with_two_spare_hosts):
    scene = with_two_spare_hosts
    scene.cut_power(2)
    scene.give_settings([0, 1, 3], 3, settings=f'reseated = 1\nretired = ["{scene.config(2).seat.peer_url}"]\n')
    scene.start(3, program=("-c", CRASHING, "after_seat_moved"))
    eventually(lambda: not scene.supervisor(3))
    scene.cut_power(3)
    scene.write(0, 1)
    order_two(scene, 2, 3)
    scene.start(4)
    await_seats(scene, 0, 1, 4)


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


@pytest.mark.parametrize("writes", [0, 200], ids=["before the moves' place in the log", "past it"])
def test_old_hosts_that_serve_an_old_ledger_stop_once_a_present_member_reaches_them(with_two_spare_hosts, writes):
    """Two of the first three disks have failed, the third has heard of no move, and the operator's word is wrong."""
    scene = with_two_spare_hosts
    scene.copy_disk(0)
    scene.kill(2)
    order_two(scene, 1, 2)
    scene.start(3, 4)
    await_seats(scene, 0, 3, 4)
    scene.wipe(1)
    scene.cut_power(0, 3, 4)
    scene.roll_back(0)
    scene.start(0, 1, 2)
    scene.confirm_empty(0)  # with the settings from before the moves
    scene.wait(0, 1, 2)
    written, scene.written = scene.written, {}
    scene.write(0, count=writes)
    scene.written = written
    scene.start(3)
    eventually(lambda: not scene.etcd(1) and not scene.etcd(2))
    scene.start(4)
    await_seats(scene, 3, 4, 0)
    assert not scene.said(3, "its earlier data") and not scene.said(4, "its earlier data")


def test_the_old_hosts_of_five_stop_once_the_one_successor_reaches_them(tmp_path):
    """Their logs have missed only one move, as that of a member which was paused may have."""
    with Scene(tmp_path, count=6) as scene:
        scene.give_settings(range(5), *range(5))
        scene.found(5)
        for i in range(4):
            scene.copy_disk(i)
        scene.kill(4)
        scene.write(0, count=2000)  # More than the old ledger writes by itself while the test waits
        order(scene, 4)
        scene.start(5)
        await_seats(scene, 0, 1, 2, 3, 5)
        scene.cut_power(0, 1, 2, 3, 5)
        for i in range(4):
            scene.roll_back(i)
        scene.start(*range(5))
        scene.wait(*range(5))
        scene.start(5)
        eventually(lambda: sum(not scene.etcd(i) for i in range(5)) >= 3)
        assert not any(map(scene.serves, range(6))) and not scene.said(5, "its earlier data")
        (copy,) = (each for each in scene.ask(5, "survey").copies if each.name == "ledger5")
        assert scene.read(5, copy) == scene.written


@pytest.mark.xfail(strict=True, reason="etcd cannot exchange two voters in one step")
def test_the_old_host_makes_a_quorum_with_one_member_while_its_seat_is_empty(scene):
    scene.kill(2)
    order(scene, 2)
    scene.start(3, program=("-c", CRASHING, "after_seat_vacated"))
    eventually(lambda: not scene.supervisor(3))
    scene.kill(1, 3)
    scene.start(2)
    eventually(lambda: scene.serves(0), timeout_s=5)


def test_a_member_that_dies_while_a_seat_is_empty_leaves_the_recovery_that_fixed_seats_always_needed(scene):
    order(scene, 2)
    scene.start(3, program=("-c", CRASHING, "after_seat_vacated"))
    eventually(lambda: not scene.supervisor(3))
    scene.write(0, 1)
    scene.cut_power(1, 3)
    scene.give_settings([0, 1, 3], 0, settings=f'reseated = 1\nretired = ["{scene.config(2).seat.peer_url}"]\n')
    scene.start(3)
    scene.recover(0, 3)
    scene.start(1)
    await_seats(scene, 0, 1, 3)


def test_five_seats_lose_no_write_when_two_old_disks_meet_the_two_hosts_that_were_replaced(tmp_path):
    with Scene(tmp_path, count=7) as scene:
        scene.give_settings(range(5), *range(5))
        scene.found(5)
        scene.copy_disk(0)
        scene.copy_disk(1)
        scene.kill(3, 4)
        order_two(scene, 3, 4)
        scene.start(5, 6)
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

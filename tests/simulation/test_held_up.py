"""Drains and rounds that a second fault holds up, though enough sound nodes are left."""

import time

import pytest

from exactmerge import Admin
from tests.drivers.programs import wait_until
from tests.simulation.runner import simulate
from tests.simulation.test_disks import create, fewest_copies, files, limit, most_used, push, state_of


def drain(cluster, leaving, asked):
    admin = Admin(asked.url, cluster.token)
    admin.drain(leaving.name)
    time.sleep(180)
    return state_of(admin, leaving).state


def drain_of_a_hung_disk(cluster):
    *staying, bad = cluster.add_nodes(4)
    create(cluster, layers=2)
    remove = bad.disk.remove

    def remove_once_writable(path):
        bad.disk.try_write(path.parent)
        remove(path)

    bad.disk.is_hung, bad.disk.remove = True, remove_once_writable
    state, copies = drain(cluster, bad, staying[0]), fewest_copies(cluster, staying)
    bad.disk.is_hung = False
    return state, copies, bool(wait_until(lambda: not files(bad), 120, 1.0))


def test_a_node_whose_disk_hangs_is_drained_and_removes_its_files_later():
    assert simulate(drain_of_a_hung_disk) == ("drained", 3, True)


def drain_beside_an_unreachable_node(cluster):
    *others, unreachable = cluster.add_nodes(5)
    create(cluster, layers=2)
    cluster.network.cuts.update((node.machine, unreachable.machine) for node in others)
    return drain(cluster, others[-1], others[0])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no copy replaces one on a live node that cannot be asked"
)
def test_a_drain_ends_beside_a_node_that_only_the_ledger_can_reach():
    assert simulate(drain_beside_an_unreachable_node) == "drained"


def two_nodes_die_on_tight_disks(cluster):
    nodes = cluster.add_nodes(6)
    _, (site,) = create(cluster, width=64, keep_versions=25, keep_uploads=1)
    admin = Admin(nodes[0].url, cluster.token)
    for number in range(1, 27):
        push(site)
        admin.close_round("notes", number, wait=True, timeout=60)
    time.sleep(30)
    push(site)
    time.sleep(10)
    for node, used in [(node, most_used([node])) for node in nodes]:
        limit([node], int(used / 0.95))
    for node in nodes[-2:]:  # Two copies of everything then take 89% of the four disks.
        node.kill()
        time.sleep(60)
    admin.close_round("notes", 27)
    time.sleep(120)
    return admin.latest("notes").version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="third copies never give their room to a new version")
def test_second_copies_of_old_versions_leave_room_for_the_round():
    assert simulate(two_nodes_die_on_tight_disks) == 27

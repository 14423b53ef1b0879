"""Drains and rounds that a second fault holds up, though enough sound nodes are left."""

import time

import pytest

from exactmerge import Admin
from exactmerge.errors import Unavailable
from tests.drivers.programs import wait_until
from tests.simulation.common.disks import create, fewest_copies, files, limit, most_used, push, state_of
from tests.simulation.runner import simulate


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


def drain_beside_an_unreachable_node(cluster, count):
    *staying, leaving, unreachable = cluster.add_nodes(count)
    create(cluster, layers=2)
    held, cuts = set(files(leaving)), {(node.machine, unreachable.machine) for node in (*staying, leaving)}
    cluster.network.cuts.update(cuts)
    state = drain(cluster, leaving, staying[0])
    found = (
        state,
        fewest_copies(cluster, staying, held),
        state_of(Admin(staying[0].url, cluster.token), leaving).problem,
    )
    cluster.network.cuts.clear()
    time.sleep(60)
    copies = {len(copies.holders) for copies in cluster.ledger.view().blobs.values()}
    return *found, copies, bool(files(leaving))


def test_a_drain_ends_beside_a_node_that_only_the_ledger_can_reach():
    assert simulate(drain_beside_an_unreachable_node, 5) == ("drained", 3, None, {3}, False)


def test_a_drain_that_needs_the_node_which_it_cannot_reach_names_it():
    state, _, problem, *once_mended = simulate(drain_beside_an_unreachable_node, 4)
    assert (state, once_mended) == ("draining", [{3}, False]) and "cannot reach 'node3'" in problem


def drain_beside_a_disk_that_hangs_on_reads(cluster, count):
    *staying, leaving, sick = cluster.add_nodes(count)
    create(cluster, layers=2)
    held, sick.disk.hangs_reads = set(files(leaving)), True
    state = drain(cluster, leaving, staying[0])
    problem = state_of(Admin(staying[0].url, cluster.token), leaving).problem
    return state, fewest_copies(cluster, staying, held), problem


def test_a_drain_ends_beside_a_disk_that_hangs_on_reads():
    assert simulate(drain_beside_a_disk_that_hangs_on_reads, 5) == ("drained", 3, None)


def test_a_drain_that_needs_a_disk_which_hangs_on_reads_says_what_it_waits_for():
    state, _, problem = simulate(drain_beside_a_disk_that_hangs_on_reads, 4)
    assert state == "draining" and "until 3 other nodes are up" in problem


def drain_beside_a_file_that_hangs(cluster):
    *staying, leaving, sick = cluster.add_nodes(5)
    create(cluster, layers=2)
    held = set(files(leaving))
    files(sick)[min(held & set(files(sick)))].hangs = True
    return drain(cluster, leaving, staying[0]), fewest_copies(cluster, [*staying, sick], held)


def test_a_drain_ends_beside_a_file_that_hangs():
    assert simulate(drain_beside_a_file_that_hangs) == ("drained", 3)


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
    return admin.latest("notes").version, fewest_copies(cluster, nodes[:-2])


def test_second_copies_of_old_versions_leave_room_for_the_round():
    assert simulate(two_nodes_die_on_tight_disks) == (27, 2)


def kept_rounds(cluster, count=4):
    nodes = cluster.add_nodes(3)
    _, (site,) = create(cluster, width=64, keep_versions=count + 5)
    admin = cluster.admin()
    for number in range(1, count + 1):
        push(site)
        admin.close_round("notes", number, wait=True, timeout=60)
    time.sleep(30)
    return nodes, site, admin


def close_on_full_disks(cluster, prepare):
    """Returns the newest version, and the fewest whole copies of what was there before."""
    nodes, site, admin = kept_rounds(cluster)
    push(site)
    time.sleep(10)
    before = set(files(nodes[0]))
    prepare(nodes)
    admin.close_round("notes", 5)
    time.sleep(30)
    return admin.latest("notes").version, fewest_copies(cluster, nodes, before)


def one_is_full(nodes):
    limit(nodes[:1], most_used(nodes))


def another_program_has_filled_all(nodes):
    for node in nodes:
        node.disk.is_full = True


@pytest.mark.parametrize(("prepare", "version"), [(one_is_full, 5), (another_program_has_filled_all, 4)])
def test_third_copies_stay_where_no_round_would_gain_by_their_room(prepare, version):
    assert simulate(close_on_full_disks, prepare) == (version, 3)


def all_are_full_and_one_is_damaged(nodes):
    limit(nodes, most_used(nodes))
    for file in files(nodes[0]).values():
        file.data[-1] ^= 1


def test_a_third_copy_makes_way_only_once_the_other_two_have_been_read():
    assert simulate(close_on_full_disks, all_are_full_and_one_is_damaged)[1] == 2


def push_to_full_disks(cluster, is_node_out):
    nodes, site, _ = kept_rounds(cluster)
    limit(nodes, most_used(nodes) + cluster.ledger.view().models["notes"].round.version_bytes - 1)
    if is_node_out:
        (fourth,) = cluster.add_nodes(1)
        fourth.kill()
    before = set(files(nodes[0]))
    return bool(wait_until(lambda: push(site) == "done", 30, 1.0)), fewest_copies(cluster, nodes, before)


@pytest.mark.parametrize(("is_node_out", "copies"), [(True, 2), (False, 3)])
def test_third_copies_make_way_for_uploads_only_while_a_node_is_out(is_node_out, copies):
    assert simulate(push_to_full_disks, is_node_out) == (is_node_out, copies)


def rounds_beside_an_empty_node(cluster, before, last_counted):
    """As after a replacement: the three have every copy. Also returns the fewest copies up to that round."""
    nodes, site, admin = kept_rounds(cluster, before)
    limit(nodes, most_used(nodes) + cluster.ledger.view().models["notes"].round.version_bytes - 1)
    (empty,) = cluster.add_nodes(1)
    for number in (before + 1, before + 2):
        if wait_until(lambda: push(site) == "done", 30, 1.0):
            admin.close_round("notes", number, wait=True, timeout=60)
    time.sleep(150)
    settled = dict(cluster.ledger.view().blobs)
    time.sleep(150)
    old = {str(blob) for blob in settled if blob.round <= last_counted}
    is_at_rest = settled == cluster.ledger.view().blobs
    return admin.latest("notes").version, fewest_copies(cluster, [*nodes, empty], old), is_at_rest


def test_copies_move_to_an_empty_node_when_the_others_have_no_room_for_a_round():
    assert simulate(rounds_beside_an_empty_node, 4, 4) == (6, 3, True)


@pytest.mark.parametrize("before", [8, 12])
def test_the_rounds_beside_an_empty_node_get_their_third_copies_too(before):
    """After only four rounds, the three disks could not hold two copies of everything beside their reserves."""
    assert simulate(rounds_beside_an_empty_node, before, before + 2) == (before + 2, 3, True)


def test_copies_come_to_rest_also_if_the_disks_cannot_hold_them_all():
    assert simulate(rounds_beside_an_empty_node, 4, 6) == (6, 2, True)


def merge_that_keeps_failing(cluster, error):
    def fail():
        for node in nodes:
            node.traps["before_result"] = fail
        if is_failing:
            raise error

    nodes, is_failing = cluster.add_nodes(3), False
    _, (site,) = create(cluster)
    push(site)
    fail()
    is_failing, admin = True, cluster.admin()
    admin.close_round("notes", 1)
    time.sleep(30)
    cause, is_failing = admin.model_status("notes").waiting_for, False
    time.sleep(10)
    told = [presence.troubles for presence in cluster.ledger.view().presence.values()]
    return cause, admin.latest("notes").version, any(told)


@pytest.mark.parametrize(
    ("error", "words"),
    [(MemoryError(), "runs out of memory"), (KeyError("odd"), "KeyError('odd')"), (Unavailable("no way"), "no way")],
)
def test_status_names_why_a_merge_keeps_failing(error, words):
    cause, *afterwards = simulate(merge_that_keeps_failing, error)
    assert words in cause and afterwards == [1, False]


def nodes_that_reach_only_the_ledger(cluster):
    nodes = cluster.add_nodes(3)
    _, (site,) = create(cluster)
    push(site)
    time.sleep(10)
    cluster.network.cuts.update((one.machine, other.machine) for one in nodes for other in nodes if one is not other)
    cluster.admin().close_round("notes", 1)
    time.sleep(90)
    return cluster.admin().model_status("notes").waiting_for


def test_status_names_nodes_that_cannot_reach_each_other():
    cause = simulate(nodes_that_reach_only_the_ledger)
    assert "cannot be reached" in cause or "stopped answering" in cause

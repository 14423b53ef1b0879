"""Rounds that wait though every node holds its lease, and what `status` says of them."""

import time

import pytest

from exactmerge.formats.names import token_hash
from tests.drivers.programs import wait_until
from tests.simulation.common.disks import create, push
from tests.simulation.runner import simulate


def cut_links(cluster):
    nodes = cluster.nodes
    cluster.network.cuts.update((one.machine, other.machine) for one in nodes for other in nodes if one is not other)
    return cluster.network.cuts.clear


def differ_in_secrets(cluster):
    def expect(digest):
        for node in cluster.nodes:
            node.node.services.peer_secret_hash = digest

    right = cluster.nodes[0].node.services.peer_secret_hash
    expect(token_hash("another secret"))
    return lambda: expect(right)


def uploads_find_no_second_node(cluster, fault):
    cluster.add_nodes(3)
    _, (site,) = create(cluster)
    mend, admin = fault(cluster), cluster.admin()
    is_accepted = bool(wait_until(lambda: push(site) == "done", 40, 1.0))
    cause = admin.model_status("notes").waiting_for
    mend()
    assert wait_until(lambda: site.push().outcome == "done", 120, 1.0)
    time.sleep(15)
    return is_accepted, cause, admin.model_status("notes").waiting_for


@pytest.mark.parametrize(
    ("fault", "words"), [(cut_links, "mend the network"), (differ_in_secrets, "no other node takes a copy")]
)
def test_status_names_why_an_open_round_gets_no_upload(fault, words):
    is_accepted, cause, afterwards = simulate(uploads_find_no_second_node, fault)
    assert not is_accepted and words in cause and words not in afterwards


def a_sync_hangs(cluster):
    (node,) = cluster.add_nodes(1, copies=1)
    _, (site,) = create(cluster)
    push(site)
    rename, is_hung, admin = node.disk.rename, True, cluster.admin()

    def rename_late(*paths):
        while is_hung:
            cluster.world.sleep(1.0)
        rename(*paths)

    node.disk.rename = rename_late
    admin.close_round("notes", 1)
    time.sleep(70)
    cause, is_hung = admin.model_status("notes").waiting_for, False
    time.sleep(10)
    return cause, admin.model_status("notes").waiting_for, admin.latest("notes").version


def test_status_names_a_disk_on_which_a_result_hangs():
    cause, afterwards, version = simulate(a_sync_hangs)
    assert "disks of 'node0' hang" in cause and "hang" not in afterwards and version == 1


def publishing_fails(cluster):
    def fail():
        node.traps["before_manifest"] = fail
        raise MemoryError

    (node,) = cluster.add_nodes(1, copies=1)
    _, (site,) = create(cluster)
    push(site)
    node.traps["before_manifest"] = fail
    cluster.admin().close_round("notes", 1)
    time.sleep(30)
    cluster.world.errors.clear()
    return cluster.admin().model_status("notes").waiting_for


def test_status_names_any_error_that_keeps_a_version_from_being_published():
    assert "publishing fails: MemoryError" in simulate(publishing_fails)

"""Disks that are slow, and sound."""

import time

from exactmerge.server.node.node import WAITING_THREADS
from tests.simulation.common.disks import create
from tests.simulation.runner import simulate


def syncs_take_every_thread(cluster):
    (node,) = cluster.add_nodes(1, copies=1)
    create(cluster)
    waiters, admin, states = node.node.store.disk.waiters, cluster.admin(), set()
    for _ in range(20 * WAITING_THREADS):
        waiters.submit(node.disk.wait, 0, 2.0)
    for _ in range(30):
        time.sleep(1)
        states.update(each.state for each in admin.status().nodes)
    return states


def test_a_node_does_not_take_a_queue_of_syncs_for_a_disk_that_hangs():
    assert simulate(syncs_take_every_thread) == {"up"}

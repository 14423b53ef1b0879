"""Disks that are slow, and sound."""

import time
from dataclasses import replace

from exactmerge.server.node.node import WAITING_THREADS
from tests.simulation.common.disks import create
from tests.simulation.runner import simulate
from tests.simulation.timing import RUSH, Federation

SITES, UPLOAD_BYTES = 40, 3.5e6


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


def rush(cluster):
    """Returns the copies of an upload that are written by the close."""
    nodes, written = cluster.add_nodes(4), []
    federation = Federation(cluster, SITES, 2, RUSH, [64])

    def slow_down():
        for node in nodes:
            node.disk.lane.bytes = 0
            node.machine.hardware = replace(node.machine.hardware, disk=2 * SITES * UPLOAD_BYTES / len(nodes) / 30)

    def speed_up():
        written.append(sum(node.disk.lane.bytes for node in nodes))
        for node in nodes:
            node.slow_down()

    upload_bytes = federation.round(at_start=slow_down, at_close=speed_up, rest_s=3).upload_bytes
    return written[0] / SITES / upload_bytes


def test_a_rush_that_the_disks_need_30_s_for_is_not_written_again():
    assert 1.9 < simulate(rush, scale=256) < 2.3


def long_rush(cluster):
    """Returns the most uploads that were ever on their way to the disk."""
    (node,), most = cluster.add_nodes(1, copies=1), [0]
    federation = Federation(cluster, 2 * SITES, 2, RUSH, [64])

    def watch():
        node.machine.hardware = replace(node.machine.hardware, disk=2 * SITES * UPLOAD_BYTES / 20)
        for _ in range(30):
            time.sleep(0.5)
            most.append(len(node.node.store.disk.arriving))
        node.slow_down()

    federation.round(at_start=watch, rest_s=3)
    return max(most)


def test_a_node_whose_disk_is_behind_lets_no_more_uploads_in():
    assert simulate(long_rush, scale=256) <= SITES

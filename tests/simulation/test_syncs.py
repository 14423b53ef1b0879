"""A file whose name was never synced is no copy, and a sync that is only slow is waited for."""

import errno
import time

import pytest

from tests.drivers.programs import wait_until
from tests.simulation.common.disks import create, files, push
from tests.simulation.disk import fail_with
from tests.simulation.nemesis import BLOBS
from tests.simulation.runner import simulate


def name_is_not_synced(cluster, then):
    """How many of its listed uploads a power cut could take, and whether it is listed once syncs work."""

    def sync_folder(folder):
        if folder == BLOBS and is_failing:
            fail_with(errno.EIO)
        real(folder)

    def listed():
        blobs = cluster.ledger.view().blobs.items()
        return {str(blob) for blob, copies in blobs if copies.kind == "upload" and bad.name in copies.holders}

    _, gone, bad = cluster.add_nodes(3)
    _, (site,) = create(cluster)
    before, is_failing, real = set(files(bad)), True, bad.disk.sync_folder
    bad.disk.sync_folder = sync_folder
    assert push(site) == "done"
    wait_until(lambda: files(bad).keys() - before, 60)
    if then == "a holder dies":
        gone.kill()
        time.sleep(30)
    else:
        bad.kill()
        is_failing = False
        bad.start()
        wait_until(listed, 60)
    at_risk, is_failing = listed() - bad.disk._synced_names[BLOBS].keys(), False
    return len(at_risk), wait_until(listed, 90)


@pytest.mark.parametrize("then", ["a holder dies", "the node restarts"])
def test_a_copy_counts_only_once_its_name_is_synced(then):
    assert simulate(name_is_not_synced, then) == (0, True)


def slow_syncs(cluster, sync_s, slowed):
    nodes = cluster.add_nodes(3)
    _, (site,) = create(cluster)
    for node in nodes[:slowed]:
        node.disk.wait = lambda _, latency_s, wait=node.disk.wait: wait(0, latency_s and sync_s)
    assert push(site) == "done"
    admin = cluster.admin()
    admin.close_round(admin.status().models[0].name, round=1)
    return wait_until(lambda: any(model.version == 1 for model in cluster.ledger.view().models.values()), 12 * sync_s)


@pytest.mark.parametrize(("sync_s", "slowed"), [(8, 3), (12, 2), (20, 3)])
def test_a_round_goes_on_while_syncs_are_slow_on_most_disks(sync_s, slowed):
    assert simulate(slow_syncs, sync_s, slowed)

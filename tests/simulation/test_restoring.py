"""A restore onto disks that have little to spare."""

import asyncio
import time
from unittest import mock

import pytest

from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.admin.backup import restoring as client
from tests.drivers.programs import wait_until
from tests.simulation.common.disks import create, fewest_copies, files, limit, most_used, push
from tests.simulation.runner import simulate


def run_rounds(cluster, site, numbers):
    for number in numbers:
        assert wait_until(lambda: push(site) == "done", 60, 1.0)
        cluster.admin().close_round("notes", number, wait=True, timeout=60)
    time.sleep(30)


def delete(cluster):
    admin = cluster.admin()
    admin.delete_model("notes", admin.model_status("notes").id)
    time.sleep(30)


def away_during_a_restore(cluster, is_tight):
    """How many files of the deleted rounds it keeps, and the fewest copies of the restored ones."""
    nodes = cluster.add_nodes(3)
    _, (site,) = create(cluster, width=64, keep_versions=20)
    run_rounds(cluster, site, [1])
    backup = back_up(cluster.admin(), cluster.folder / "backup").folder
    run_rounds(cluster, site, range(2, 16))
    if is_tight:
        limit(nodes, most_used(nodes))
    nodes[0].kill()
    delete(cluster)
    restore(cluster.admin(), backup, accept_exposure=True)
    site.folder /= "anew"
    site.client = site.connect()
    run_rounds(cluster, site, [2])
    nodes[0].start()
    time.sleep(180)
    return sum(int(name.split(".")[1]) > 3 for name in files(nodes[0])), fewest_copies(cluster, nodes)


def test_a_node_that_was_away_gives_up_the_deleted_rounds_once_it_needs_the_room():
    assert simulate(away_during_a_restore, True) == (0, 3)


@pytest.mark.xfail(strict=True, reason="with room to spare, they go only as the restored model passes them")
def test_or_as_soon_as_it_returns():
    assert simulate(away_during_a_restore, False) == (0, 3)


def restore_slowly(cluster):
    """The most copies of a blob just before the restore ends, and the fewest a while after it."""
    nodes, send, most = cluster.add_nodes(3), client._send, []
    _, (site,) = create(cluster, width=64)
    run_rounds(cluster, site, [1, 2])
    backup = back_up(cluster.admin(), cluster.folder / "backup").folder
    delete(cluster)

    async def send_and_pause(*arguments):
        await send(*arguments)
        await asyncio.sleep(150)
        view = cluster.ledger.view()
        most.append(max(len(copies.holders) for copies in view.blobs_of(view.models["notes"]).values()))

    with mock.patch.object(client, "_send", send_and_pause):
        restore(cluster.admin(), backup, accept_exposure=True)
    time.sleep(30)
    return most[0], fewest_copies(cluster, nodes)


def test_third_copies_take_no_room_until_a_restore_has_ended():
    assert simulate(restore_slowly) == (2, 3)

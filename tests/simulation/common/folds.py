"""What test_folds.py shares with other tests."""

import asyncio
import io
import pickle

from exactmerge.server import parcels
from exactmerge.server.merger import deferring
from exactmerge.server.merger.fold_job import FoldJob
from exactmerge.server.merger.tools import Tools
from tests.drivers.folded import DEFERRABLE, Folded
from tests.drivers.programs import wait_until
from tests.faults import patches

DEADLINE_S = 120
FATES = {
    "killed": lambda node: node.kill(),
    "loses power": lambda node: node.kill(loses_power=True),
    "loses its disk": lambda node: (node.kill(loses_power=True), node.disk.replace({})),
    "frozen": lambda node: node.pause(whole_machine=True),
}


def federation(cluster, nodes=3, **policy):
    patches.fold_small_matrices()
    cluster.add_nodes(nodes)
    return Folded(cluster.urls, cluster.token, cluster.folder, **{"keep_versions": 1, "keep_uploads": 0} | policy)


def hold_folds():
    """Returns the nodes that may fold. At first there are none."""
    run, free = FoldJob.run, set()

    async def when_free(job):
        while job._store.node not in free:
            await asyncio.sleep(0.1)
        await run(job)

    FoldJob.run = when_free
    return free


def names(cluster):
    return [node.name for node in cluster.nodes]


def uploads(cluster):
    return {blob: copies for blob, copies in cluster.ledger.view().blobs.items() if copies.kind == "upload"}


def deferred(model):
    return sum(result.deferred for result in model.manifest().shards)


def fail_at(cluster, step, fate):
    """The first node to reach the step stays away until the next version has been exported."""
    model, failed = federation(cluster), []
    model.round()
    model.check_export()

    def spring(node):
        for each in cluster.nodes:
            each.traps.clear()
        failed.append(node)
        FATES[fate](node)

    for node in cluster.nodes:
        node.traps[step] = lambda node=node: spring(node)
    model.round()
    start = model.start()
    assert wait_until(lambda: failed, DEADLINE_S)
    model.check_export()
    assert deferred(model) == DEFERRABLE and model.start() == start
    model.round()
    model.check_export()
    failed[0].resume() if failed[0].running else failed[0].start()
    model.round()
    model.start()
    model.check_export()
    return cluster.world.errors


def with_workers(cluster, scene, *args):
    """A worker has copies of its arguments. A third of the time none is free, and the node's own sums are used."""
    rng, parts, make_part = cluster.world.random_for("workers"), set(), deferring.make_part

    def on_copies(shards, totals, head):
        parcels._Pickler(parcel := io.BytesIO(), protocol=5).dump(totals)
        made = make_part(shards, pickle.loads(parcel.getvalue()) if rng.random() < 2 / 3 else totals, head)
        parts.add((head is None, *map(bool, made)))
        return made

    deferring.make_part = on_copies
    Tools.has_workers_for = lambda *_: True
    return scene(cluster, *args), parts

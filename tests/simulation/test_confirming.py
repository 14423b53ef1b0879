"""A node counts as well only while it can write to the ledger and the others can reach it."""

import asyncio
import time
from itertools import product

from exactmerge.errors import Unavailable
from tests.faults.workload import Shape, Trainer
from tests.simulation.runner import simulate
from tests.simulation.seeds import SimulatedWorkload


def leases_renewed_and_no_write(cluster):
    server = cluster.add_nodes(3)[0]
    node, on_its_clock = server.node, server.process.context.copy().run
    time.sleep(5)
    idle_from = cluster.ledger.revision
    time.sleep(20)
    before = on_its_clock(node.services.problem), cluster.ledger.revision - idle_from

    async def hang(_):
        await asyncio.sleep(5)
        raise Unavailable("the member's disk hangs")

    node.store.mirror.ledger.commit = hang
    time.sleep(31)
    try:
        on_its_clock(node.services.check_serving)
    except Unavailable as error:
        return before, str(error)
    return before, "it serves"


def test_a_node_whose_member_renews_its_lease_and_commits_nothing_stops_serving():
    before, after = simulate(leases_renewed_and_no_write)
    assert before == (None, 0) and "cannot reach a quorum of the ledger" in after


def upload_to_a_pair_that_is_cut_off(cluster):
    nodes = cluster.add_nodes(5)
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1}))
    site = Trainer(load, *load.create().popitem())
    time.sleep(10)  # for version 0 to have three copies
    site.pull()
    site.train()
    site.push()
    view = cluster.ledger.view()
    holders = view.blobs[view.models["notes"].blob(load.record.pushes[0].receipt.upload)].holders
    pair = [node for node in nodes if node.name in holders]
    assert len(pair) == 2
    for one, other in product(pair, (node for node in nodes if node not in pair)):
        cluster.network.cuts[one.machine, other.machine] = cluster.network.cuts[other.machine, one.machine] = 1
    cluster.admin().close_round("notes", 1)
    return site.client.wait(after=0, timeout=60), cluster.world.errors


def test_an_upload_is_asked_for_again_if_its_holders_reach_the_ledger_and_no_other_node():
    assert simulate(upload_to_a_pair_that_is_cut_off) == (1, [])

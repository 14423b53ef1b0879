"""A node that the ledger's news has not reached must not answer from what it knew."""

import time

from exactmerge import Admin
from exactmerge.client.http.transport import route
from exactmerge.errors import Unavailable
from exactmerge.formats.manifest import Manifest, Receipts
from tests.faults.workload import Shape, Trainer
from tests.simulation.runner import simulate
from tests.simulation.seeds import SimulatedWorkload


def withdrawn_merge(cluster):
    behind = cluster.add_nodes(5)[0]
    load = SimulatedWorkload(cluster, Shape(sites=2, layers=0, width=16, policy={"min_sites": 1, "hold": True}))
    admin = Admin(cluster.urls[1], cluster.token)
    for site in (Trainer(load, *each) for each in load.create().items()):
        site.pull()
        site.train()
        site.push()
    admin.close_round("notes", wait=True)
    time.sleep(2)
    cluster.ledger.lag_s[behind.machine] = 25.0
    admin.exclude("notes", ["site1"])
    reader = Admin(behind.url, cluster.token, patience_s=2)
    try:
        return reader.run(reader.transport.get(route("models", "notes", "versions", 1, "manifest"), Manifest)).sites
    except Unavailable:
        return None


def test_a_merge_that_was_withdrawn_is_not_served():
    assert simulate(withdrawn_merge) in (1, None)


def erased_site(cluster):
    behind = cluster.add_nodes(5)[0]
    load = SimulatedWorkload(cluster, Shape(sites=2, layers=0, width=16, policy={"min_sites": 1}))
    admin = Admin(cluster.urls[1], cluster.token)
    for site in (Trainer(load, *each) for each in load.create().items()):
        site.pull()
        site.train()
        site.push()
    admin.close_round("notes", wait=True)
    time.sleep(2)
    reader = Admin(behind.url, cluster.token, patience_s=2)

    def counted():
        receipts = reader.run(reader.transport.get(route("models", "notes", "versions", 1, "receipts"), Receipts))
        return [each.site for each in receipts.counted]

    before = counted()
    cluster.ledger.lag_s[behind.machine] = 25.0
    admin.erase_site("notes", "site1")
    try:
        return before, counted()
    except Unavailable:
        return before, []


def test_the_receipt_of_an_erased_site_is_not_served():
    before, after = simulate(erased_site)
    assert "site1" in before and "site1" not in after

"""A node that the ledger's news has not reached must not answer from what it knew."""

import time
from contextlib import suppress
from unittest import mock

import pytest

from exactmerge import Admin, Site
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.site.push import sending
from exactmerge.errors import Unavailable
from exactmerge.formats.manifest import Manifest, Receipts
from exactmerge.rounds.state.checksums import with_checksums
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.server.store.care.upkeep import ORPHAN_S
from tests.faults.workload import Shape, Trainer
from tests.simulation.disk import Inode
from tests.simulation.nemesis import BLOBS
from tests.simulation.runner import Run, simulate, simulate_each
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


def creation_before_a_long_outage(cluster):
    """The model's first write is slow, and the quorum goes before any watch has told of it."""
    nodes, ledger, commit = cluster.add_nodes(3), cluster.ledger, cluster.ledger.commit

    def land_unseen(transaction):
        broken, ledger.watches = ledger.watches, {}
        for watch in broken:
            watch._process.tell(watch.batches.put_nowait, Unavailable("no leader", "no_quorum"))
        ledger.lose_quorum()
        assert commit(transaction)

    def delay_the_first_write(transaction):
        if not any(write.key == "model/notes" for write in transaction.writes):
            return commit(transaction)
        if not delayed:
            delayed.append(transaction)
            cluster.world.after(2, land_unseen, transaction)
        commit(with_checksums(Transaction((), (Put("beat/other", b"1"),))))
        raise Unavailable("the ledger is slow", "no_quorum")

    def copies():
        return [sum(str(blob) in node.disk.folders[BLOBS] for node in nodes) for blob in ledger.view().blobs]

    time.sleep(10)
    ledger.commit, delayed = delay_the_first_write, []
    with suppress(Unavailable):
        SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16)).create()
    time.sleep(ORPHAN_S)
    ledger.commit, ledger.lag_s, before = commit, {node.machine: 1.0 for node in nodes}, copies()
    ledger.regain_quorum()
    time.sleep(60)
    return before, copies()


def test_a_resumed_watch_does_not_make_a_new_models_layout_an_orphan():
    (before,), (after,) = simulate(creation_before_a_long_outage)
    assert after >= before >= 2


def orphan_after_its_time(cluster):
    (node,), orphan = cluster.add_nodes(1, copies=1), str(BlobId("a" * 16, 0, "b" * 64))
    time.sleep(5)
    node.kill()
    node.disk.folders[BLOBS][orphan] = Inode(bytearray(b"layout"), 6, 6)
    node.start()
    time.sleep(ORPHAN_S - 10)
    was_kept = orphan in node.disk.folders[BLOBS]
    time.sleep(20)
    return was_kept, orphan in node.disk.folders[BLOBS]


def test_a_real_orphan_is_still_deleted():
    assert simulate(orphan_after_its_time) == (True, False)


def resumed_site(cluster):
    behind = cluster.add_nodes(5)[0]
    load = SimulatedWorkload(cluster, Shape(sites=1, layers=0, width=16, policy={"min_sites": 1}))
    admin, (site,) = Admin(cluster.urls[1], cluster.token), (Trainer(load, *each) for each in load.create().items())
    site.pull()
    site.train()

    def send_without_a_witness(_, *arguments, real=sending.send_pack):
        admin.pause_site("notes", site.site)
        time.sleep(2)
        cluster.ledger.lag_s[behind.machine] = 1.0
        admin.resume_site("notes", site.site)
        return real(Client(behind.url, site.token), *arguments)

    with mock.patch.object(sending, "send_pack", send_without_a_witness):
        return site.client.push(site.folder / "trained", 1).round


def test_a_node_that_is_behind_judges_a_cover_again_before_it_refuses():
    assert simulate(resumed_site) == 1


def first_call_after(cluster, change):
    """The first site comes to a node that has not heard of the admin's last change. Returns whom the round asks."""
    behind = cluster.add_nodes(5)[0]
    load = SimulatedWorkload(cluster, Shape(sites=6, layers=0, width=16, policy={"min_sites": 1}))
    admin, tokens = Admin(cluster.urls[1], cluster.token), load.create()
    changes = {
        "sample": lambda: admin.set_policy("notes", sample=2, round_every="1h"),
        "pauses": lambda: [admin.pause_site("notes", f"site{number}") for number in range(3, 6)],
    }
    last = changes.pop(change)
    for other in changes.values():
        other()
    time.sleep(2)
    cluster.ledger.lag_s[behind.machine] = 1.0
    last()
    Site(behind.url, tokens["site0"], cluster.folder / "first").latest()
    return admin.model_status("notes").drawn_awaited


@pytest.mark.parametrize("change", ["sample", "pauses"])
def test_the_first_draw_goes_by_the_admins_last_change(change):
    for drawn in simulate_each((Run(first_call_after, (change,), seed) for seed in range(3)), 1):
        assert len(drawn) == 2 and set(drawn) < {"site0", "site1", "site2"}

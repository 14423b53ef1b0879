"""Small uploads that come in a crowd share their trips to disks, peers and the ledger, and nothing else."""

import asyncio
import time
from dataclasses import replace

import numpy as np
import pytest

from benchmarks import crowd
from benchmarks.crowd import MATRICES, RANK, WIDTH, insist
from exactmerge import Admin, Refused
from exactmerge.arithmetic.types import Factors
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.uploading import send_upload
from exactmerge.formats.upload import Cover, upload_buffers
from exactmerge.rounds.cluster import placement
from exactmerge.server.store.care.repair import Repair
from exactmerge.server.store.witness.folder import Folder
from tests.client.roles import auditor
from tests.drivers.programs import wait_until
from tests.simulation.cluster import DATA
from tests.simulation.common.disks import fewest_copies, files
from tests.simulation.runner import simulate

SITES = 200


class Crowd:
    """All its sites call the first node. One more is enrolled, so the round stays open."""

    def __init__(self, cluster, nodes=3):
        self.cluster, self.nodes = cluster, cluster.add_nodes(nodes)
        self.manifest, self.tokens = crowd.create_model(cluster.admin(), cluster.folder / "base", SITES + 1)
        self.receipts, self.refused = [], []
        time.sleep(10)

    def push(self, bad=(), gap_s=0.0):
        b, a = np.random.default_rng(0).normal(0, 5e-3, (2, WIDTH, RANK)).astype(np.float32)

        async def push(number, site):
            if gap_s:
                await asyncio.sleep(number * gap_s)
            records = [Factors(b * (1e6 if site in bad else 1), np.ascontiguousarray(a.T), 1.0, 0)] * MATRICES
            header, buffers = upload_buffers(Cover(site, 0, self.manifest, 10, True), records)
            async with Transport(self.cluster.urls[:1], self.tokens[site], None) as transport:
                try:
                    self.receipts.append(await insist(lambda: send_upload(transport, "m", 1, header.name, buffers)))
                except Refused:
                    self.refused.append(site)

        async def push_all():
            await asyncio.gather(*map(push, range(SITES), list(self.tokens)[:SITES]))

        self.cluster.world.wait_for(push_all())

    @property
    def model(self):
        return self.cluster.ledger.view().model("m")

    @property
    def acknowledged(self):
        return [str(self.model.blob(receipt.upload)) for receipt in self.receipts]

    def fewest_copies(self):
        return fewest_copies(self.cluster, self.nodes, set(self.acknowledged))

    def has_all_copies(self):
        return all(len(copies.holders) == 3 for copies in self.cluster.ledger.view().blobs.values())


def costs(cluster):
    sites, ledger = Crowd(cluster, nodes=6), cluster.ledger
    revision, requests = ledger.revision, sum(node.machine.requests for node in sites.nodes)
    sites.push()
    assert wait_until(sites.has_all_copies, 60) and sites.fewest_copies() == 3
    return ledger.revision - revision, sum(node.machine.requests for node in sites.nodes) - requests


def test_an_upload_and_its_copies_take_a_fraction_of_a_write_and_of_a_request():
    revisions, requests = simulate(costs)
    assert revisions < SITES / 4 and requests < SITES


def many_models(cluster, before=lambda nodes, admin: None):
    nodes, admin, sites = cluster.add_nodes(3), cluster.admin(), []
    crowd.create_model(admin, base := cluster.folder / "base", 1)
    for name in map("m{}".format, range(10)):
        admin.create_model(name, base=base)
        manifest = admin.latest(name).manifest
        sites += [(site, name, manifest, token) for site, token in admin.add_sites(name, list("abcdefghij")).items()]
    time.sleep(10)
    before(nodes, admin)
    b, a = np.random.default_rng(0).normal(0, 5e-3, (2, WIDTH, RANK)).astype(np.float32)

    async def push(site, name, manifest, token):
        records = [Factors(b, np.ascontiguousarray(a.T), 1.0, 0)] * MATRICES
        header, buffers = upload_buffers(Cover(site, 0, manifest, 10, True), records)
        async with Transport(cluster.urls[:1], token, None) as transport:
            return await insist(lambda: send_upload(transport, name, 1, header.name, buffers))

    async def push_all():
        return await asyncio.gather(*(push(*each) for each in sorted(sites)))

    batches, put = [], nodes[0].node.store.writer.put_uploads
    nodes[0].node.store.writer.put_uploads = lambda packs: batches.append(list(packs)) or put(packs)
    receipts, view = cluster.world.wait_for(push_all()), cluster.ledger.view()
    blobs = {str(view.model(each.model).blob(each.upload, 1)) for each in receipts}
    assert len(blobs) == len(sites) and fewest_copies(cluster, nodes, blobs) >= 2
    return batches


def test_the_uploads_of_many_models_share_their_batches():
    batches = simulate(many_models)
    assert 0 < len(batches) < 10 and max(len({blob.model_id for blob in each}) for each in batches) > 1


def restored_model_and_a_peer_of_0_10_0(cluster):
    """Such a peer asks only whether a batch's first model is deleted. It removes the files of any that is."""
    taken_in_vain = []

    def restore_unseen(nodes, admin):
        back_up(auditor(admin), cluster.folder / "backup")
        admin.delete_model("m5", model_id := admin.model_status("m5").id)
        time.sleep(2)
        partner = placement.partner(cluster.ledger.view(), nodes[0].name, 1)
        peer = next(node for node in nodes if node.name == partner)
        store, check = peer.node.store, peer.node.store.writer._check_can_hold

        async def check_the_first(blobs, *rest):
            reserve = await check(blobs[:1], *rest)
            taken_in_vain.extend(blob for blob in blobs if blob.model_id in store.mirror.view.gone)
            return reserve

        store.writer._check_can_hold, cluster.ledger.lag_s[peer.machine] = check_the_first, 25.0
        restore(Admin(nodes[0].url, cluster.token), cluster.folder / "backup", [model_id])
        assert model_id in store.mirror.view.gone

    many_models(cluster, restore_unseen)
    return taken_in_vain


def test_a_peer_that_has_missed_a_restore_is_not_counted_on_for_that_models_uploads():
    assert simulate(restored_model_and_a_peer_of_0_10_0) == []


def uploads_to_slow_disks(cluster):
    one = Crowd(cluster)

    def take_for_a_sync(seconds):
        for node in one.nodes:
            node.machine.hardware = replace(node.machine.hardware, sync_s=seconds)

    take_for_a_sync(0.5)
    one.push(gap_s=0.2)
    take_for_a_sync(0.002)
    blobs = cluster.ledger.view().blobs
    early = sum(len(blobs[one.model.blob(receipt.upload)].holders) > 2 for receipt in one.receipts)
    return len(one.receipts), early, wait_until(lambda: one.fewest_copies() == 3, 30, 1.0)


def test_third_copies_wait_while_uploads_wait_for_the_disks():
    receipts, early, are_made_then = simulate(uploads_to_slow_disks)
    assert receipts == SITES and are_made_then
    assert early < SITES / 10  # It takes a few syncs to tell.


def bad_upload_in_a_batch(cluster):
    sites = Crowd(cluster)
    sites.push(bad=("site50", "site51", "site120"))
    assert sorted(sites.refused) == ["site120", "site50", "site51"]
    assert set(sites.receipts) == set(sites.model.accepted) and len(sites.receipts) == SITES - 3
    sites.nodes[1].kill()
    sites.nodes[1].start()
    time.sleep(5)
    assert sites.nodes[1].node.store.mirror.view.model("m").accepted == sites.model.accepted


def test_a_bad_upload_fails_alone_and_a_snapshot_has_the_rest_in_the_order_that_was_watched():
    simulate(bad_upload_in_a_batch)


def fault_in_the_rush(cluster, fault):
    sites, seen = Crowd(cluster, nodes=4), []

    def strike():
        wait_until(lambda: len(sites.receipts) > SITES / 3, 60, 0.001)
        holders = cluster.ledger.view().blobs[sites.model.blob(sites.receipts[-1].upload)].holders
        if fault == "power cut":
            for node in sites.nodes:
                node.kill(loses_power=True)
        else:
            getattr(next(node for node in sites.nodes[1:] if node.name in holders), fault)()
        seen.append((sites.fewest_copies(), len(sites.receipts) < SITES))
        for node in sites.nodes if fault == "power cut" else ():
            node.start()

    cluster.after(0, strike)
    sites.push()
    assert seen == [(2, True)] and sites.fewest_copies() >= 2
    assert set(sites.receipts) == set(sites.model.accepted) and len(sites.model.accepted) == SITES


@pytest.mark.parametrize("fault", ["power cut", "kill", "pause"])
def test_what_is_acknowledged_is_durable_and_the_rest_gets_through_without_the_partner(fault):
    simulate(fault_in_the_rush, fault)


def damaged_source(cluster):
    sites, due = Crowd(cluster), Repair._due
    Repair._due = lambda *_: []
    sites.push()
    for name in (lost := sites.acknowledged[50], *sites.acknowledged[::7]):
        holders = [node for node in sites.nodes if name in files(node)]
        for node in holders if name == lost else [holders[int(name[-1], 16) % 2]]:
            files(node)[name].data[-1] ^= 1
    Repair._due = due
    del sites.receipts[50]
    cluster.admin().status()  # Its write has the nodes look again.
    time.sleep(15)  # The scrub takes twice that to find the damage.
    assert sites.fewest_copies() >= 2 and all(files(node).keys() >= set(sites.acknowledged) for node in sites.nodes)
    return wait_until(lambda: sites.fewest_copies() == 3, 225, 1.0)


def test_damaged_copies_in_a_batch_keep_no_other_upload_from_its_third():
    assert simulate(damaged_source)


def notes_after_a_power_cut(cluster, is_full):
    sites = Crowd(cluster, nodes=4)
    node = sites.nodes[-1]
    node.disk.is_full = is_full
    sites.push()
    time.sleep(1)
    node.kill(loses_power=True)
    folder = Folder(node.disk, DATA)
    assert folder.note("current").view().model("m").accepted == sites.model.accepted


@pytest.mark.parametrize("is_full", [False, True])
def test_a_nodes_note_has_all_the_uploads_within_a_second(is_full):
    simulate(notes_after_a_power_cut, is_full)

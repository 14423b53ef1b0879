"""Damaged, lost and full disks, overload, and a ledger that has gone back in time."""

import http.client
import json
import random
import selectors
import shutil
import time
from base64 import b64encode
from contextlib import ExitStack, closing

import pytest

from exactmerge import Refused, Unavailable
from exactmerge.limits import MIB, QUEUE_S
from tests.drivers.disks import flip_bit
from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster, fetch, is_whole
from tests.faults.workload import DEADLINE_S


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as started:
        yield started


def wait_for_all_copies(cluster, blobs):
    assert blobs
    assert wait_until(lambda: all(cluster.whole_copies(blob) == 3 for blob in blobs), DEADLINE_S, 0.25)


def settle(cluster, run):
    """Publishes a round, and returns the names of all the blobs once each has three copies."""
    run.round(1)
    kept = {copy.blob.rpartition(".")[2] for version in (0, 1) for copy in run.admin.check_copies(run.model, version)}
    blobs = {blob for blob in cluster.blob_names() if blob.rpartition(".")[2] in kept}
    wait_for_all_copies(cluster, blobs)
    return blobs


def damage(node, blobs):
    rng = random.Random(node.name)
    for blob in sorted(blobs):
        flip_bit(node.data / "blobs" / blob, rng)
        assert not is_whole(node.data / "blobs" / blob)


def test_the_scrub_restores_damaged_and_deleted_copies_that_nobody_reads(cluster, script):
    blobs = settle(cluster, script(cluster))
    damage(cluster.nodes[0], blobs)
    for blob in blobs:
        (cluster.nodes[1].data / "blobs" / blob).unlink()
    wait_for_all_copies(cluster, blobs)


def test_one_good_copy_in_three_serves_sites_and_the_next_round(cluster, script):
    run = script(cluster, policy={"keep_uploads": 5})
    blobs = settle(cluster, run)
    cluster.kill()  # so that no cache covers for the disks
    damage(cluster.nodes[0], blobs)
    damage(cluster.nodes[1], blobs)
    cluster.revive()
    run.round(2)
    assert run.violations() == []
    wait_for_all_copies(cluster, blobs)


def test_every_disk_can_be_replaced_in_turn(cluster, script):
    run = script(cluster)
    blobs = settle(cluster, run)
    for node in cluster.nodes:
        cluster.empty_disk(node)
        wait_for_all_copies(cluster, blobs)
    run.round(2)
    assert run.violations() == []


def test_a_flipped_bit_in_what_a_node_remembers_does_not_lock_it_out(cluster, script):
    run, node = script(cluster), cluster.nodes[0]
    run.round(1)
    assert wait_until(lambda: node.has_saved(lambda model: model.version == 1), DEADLINE_S)
    node.kill()
    witness = node.data / "witness.json"
    stretch = json.loads(witness.read_text().splitlines()[0])["position"][0].encode()
    witness.write_bytes(witness.read_bytes().replace(stretch, stretch[:-1] + bytes([stretch[-1] ^ 1])))
    node.start()
    assert wait_until(lambda: fetch(f"{node.url}/ready") is not None, DEADLINE_S), node.log.read_text()[-1000:]


def lose_an_upload(cluster, run):
    """Every copy of the first site's upload goes, and so does every sum that it was part of."""
    run.upload()
    receipt = next(push.receipt for push in run.load.record.pushes if push.receipt)
    cluster.kill()
    for blob in (blob for node in cluster.nodes for blob in node.blobs() if blob.name.endswith(receipt.upload)):
        blob.unlink()
    cluster.revive()
    cluster.wait_until_ready()
    run.admin.close_round(run.model, 1)
    with pytest.raises(Unavailable, match="no reachable copy"):
        run.admin.close_round(run.model, 1, wait=True, timeout=3)
    assert run.admin.model_status(run.model).lost == [receipt.site]
    return receipt


def test_a_lost_upload_is_asked_for_again(cluster, script):
    run = script(cluster)
    receipt = lose_an_upload(cluster, run)
    run.insist(lambda: run.load.call("site0", "wait", run.sites[0].client.wait, timeout=5)[1] == 1)
    run.publish(1)
    assert receipt in run.load.record.versions[1].counted
    assert run.violations() == []


def test_only_the_admin_lets_a_round_go_on_without_a_lost_upload(cluster, script):
    run = script(cluster)
    receipt = lose_an_upload(cluster, run)
    with pytest.raises(Refused, match="no lost upload"):
        run.admin.drop(run.model, ["site1"], 1)
    run.admin.drop(run.model, [receipt.site], 1)
    run.load.record.drops.append((receipt.site, 1))
    run.publish(1)
    assert run.load.record.versions[1].dropped == (receipt,)
    assert any(receipt.site in line.detail for line in run.admin.log() if line.action == "drop_uploads")
    assert run.violations() == []


def test_full_disks_refuse_uploads_for_now_and_still_publish(tmp_path, script):
    with Cluster(tmp_path, disk_bytes=2 * MIB) as cluster:
        run = script(cluster, trainers=60, policy={"keep_uploads": 0, "keep_versions": 1})
        for site in run.sites:
            site.settings = {"rank": 16}
            run.insist(site.pull)
            site.train()
            if (call := site.push()).outcome != "done":
                break
        assert (call.outcome, call.detail.partition(":")[0]) == ("unknown", "disk_full")
        assert call.end - call.start < QUEUE_S  # It was told, and not kept waiting.
        assert wait_until(lambda: "no room on the disks" in run.admin.model_status(run.model).waiting_for, DEADLINE_S)
        run.publish(1)
        run.upload([site, *run.sites[:2]])
        run.publish(2)
        assert run.violations() == []


def test_a_site_that_floods_a_node_is_told_to_retry_and_holds_up_nobody(cluster, script):
    run = script(cluster)

    def begin_upload(number):
        connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=QUEUE_S / 2)
        headers = {"Authorization": f"Bearer {run.tokens['site0']}", "Content-Length": "10000"}
        connection.request("PUT", f"/v1/models/{run.model}/rounds/1/uploads/{number:064x}", headers=headers)
        return connection

    with ExitStack() as stack:
        stalled = [stack.enter_context(closing(begin_upload(number))) for number in range(50)]
        unanswered, until = stack.enter_context(selectors.DefaultSelector()), time.monotonic() + QUEUE_S / 2
        for connection in stalled:
            unanswered.register(connection.sock, selectors.EVENT_READ, connection)
        # The node holds four. They can be any, since it need not read the requests in the order of their sending.
        while len(unanswered.get_map()) > 4:
            ready = unanswered.select(until - time.monotonic())
            assert ready
            for key, _ in ready:
                unanswered.unregister(key.fileobj)
                answer = key.data.getresponse()
                assert (answer.status, json.load(answer)["code"]) == (503, "busy")
                assert answer.headers["Retry-After"]
        assert len(unanswered.get_map()) == 4
        for site in run.sites:
            site.client = site.connect(cluster.urls[:1])
        run.upload(run.sites[1:])
    run.upload(run.sites[:1])
    run.publish(1)
    assert len(run.load.record.versions[1].counted) == 3
    assert run.violations() == []


def test_a_ledger_restored_from_an_older_copy_is_refused_until_an_operator_accepts_it(cluster, script):
    run = script(cluster)
    run.round(1)
    first = run.admin.latest(run.model)
    cluster.kill()
    for member in cluster.members:
        shutil.copytree(member.data, member.folder / "earlier")
    cluster.revive()
    cluster.wait_until_ready()
    run.round(2)
    revision = run.admin.status().ledger_revision
    for node in cluster.nodes:
        assert wait_until(lambda node=node: node.has_saved(lambda model: model.version == 2), DEADLINE_S)
    cluster.kill()
    for member in cluster.members:
        shutil.rmtree(member.data)
        (member.folder / "earlier").rename(member.data)
        member.start()

    def catch_up():
        """Its revision passes the old one, so that only its contents give it away."""
        answer = fetch(f"{cluster.members[0].url}/v3/kv/put", {"key": b64encode(b"filler").decode()})
        return answer and int(json.loads(answer)["header"]["revision"]) > revision + 10

    assert wait_until(catch_up, DEADLINE_S, 0)
    cluster.revive()
    assert wait_until(lambda: all("is behind what" in node.log.read_text() for node in cluster.nodes), DEADLINE_S)
    assert not any(fetch(f"{url}/ready") is not None for url in cluster.urls)
    with pytest.raises(Unavailable):
        run.load.admin().latest(run.model)

    (older, *_) = (each["name"] for each in cluster.recover("--list")["candidates"] if not each["is_furthest"])
    cluster.recover("--from", older)
    cluster.wait_until_ready()
    assert run.load.admin(DEADLINE_S).latest(run.model).manifest == first.manifest

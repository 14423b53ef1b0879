"""A node that slows down in a round does not hold its uploads."""

import asyncio
import math
import time
from contextlib import asynccontextmanager

import pytest

from exactmerge.client.http import uploading
from exactmerge.server.gateway.overload.admission import Admission
from exactmerge.server.gateway.upload.receiving import Arrival
from exactmerge.server.store.peers import Peers
from exactmerge.server.store.witness.ledger_checkpoint import Memory
from tests.simulation import timing
from tests.simulation.runner import simulate
from tests.simulation.world import Hardware

SPEED = 0.1
LIMIT_S = 30  # With no slow node, the last receipt comes at 17 s.


def sites_without_receipts(cluster, share):
    """One of four nodes is left this share of its core, once every upload is under way."""
    nodes = cluster.add_nodes(4, Hardware(cores=1, speed=SPEED).with_slower_loop(SPEED))
    federation = timing.Federation(cluster, 32, 28, timing.CLINIC, [64], upload_tolerance=0.1)
    began = []

    def slow_down():
        began.append(time.monotonic())
        time.sleep(2.5)
        nodes[-1].throttle(share)

    playing = cluster.after(0, lambda: federation.round(at_start=slow_down))
    while not playing.done.done() and not (began and time.monotonic() > began[0] + LIMIT_S):
        time.sleep(0.1)
    if playing.done.done():
        playing.done.result()
    return sum(math.isnan(member.acknowledged_s) for member in federation.members)


def test_the_uploads_of_a_node_that_is_not_slow_enough_to_step_aside_move_to_idle_ones():
    assert simulate(sites_without_receipts, 0.22, seed=3, scale=1024) == 0


def resumed_after_a_minute(cluster, trouble):
    """A site has sent for a minute when its node is lost. Returns the share of its upload from which it went on."""
    nodes, offsets, send = cluster.add_nodes(6), [], uploading.Body.send
    federation = timing.Federation(cluster, 1, 56, [timing.link(100, 5)], [64])

    async def noted(self, attempt, method, path, headers, offset, **options):
        offsets.append((attempt, offset / self.size))
        return await send(self, attempt, method, path, headers, offset, **options)

    def strike():
        time.sleep(60)
        attempt = offsets[0][0]
        gateway = next(node for node in nodes if node.url == attempt.url)
        holder = next(node for node in nodes if node is not gateway and node.node.services.store.disk.arriving)
        trouble(holder)
        gateway.kill(loses_power=True)
        time.sleep(1)
        attempt.abandon()

    uploading.Body.send = noted
    federation.round(at_start=strike)
    return min(share for _, share in offsets[1:])


def step_aside(node):
    node.node.services.store.health._check._degraded_until = math.inf


def answer_late(node):
    """It keeps its lease."""
    until, call = time.monotonic() + 8, Peers.call

    @asynccontextmanager
    async def late(self, other, method, path, **options):
        if other == node.name and path.startswith("starts/"):
            await asyncio.sleep(until - time.monotonic())
        async with call(self, other, method, path, **options) as response:
            yield response

    Peers.call = late


@pytest.mark.parametrize("trouble", [answer_late, step_aside])
def test_a_start_that_took_a_minute_to_send_is_fetched_from_a_slow_node(trouble):
    assert simulate(resumed_after_a_minute, trouble, scale=256) > 0.3


def receipt_from_a_node_whose_disk_crawls(cluster):
    """It accepts the upload, and steps aside while it is still saving its witness. Returns when the site knows."""
    nodes, has_saved, slow = cluster.add_nodes(4), Memory.has_saved, []
    federation = timing.Federation(cluster, 1, 4, timing.CLINIC, [16], close_at=2)

    async def crawling(self, revision, patience_s):
        if patience_s > 60 and not slow:
            slow.extend(node for node in nodes if node.process is cluster.world.running)
            cluster.after(3, lambda: step_aside(slow[0]))
            await asyncio.sleep(45)
        return await has_saved(self, revision, patience_s)

    Memory.has_saved = crawling
    cluster.after(0, federation.round)
    while math.isnan(federation.members[0].acknowledged_s):
        time.sleep(0.1)
    return bool(slow), federation.members[0].acknowledged_s


def test_a_receipt_does_not_wait_for_the_disk_of_a_node_that_has_stepped_aside_since():
    was_held, seconds = simulate(receipt_from_a_node_whose_disk_crawls, scale=256)
    assert was_held and seconds < 10


def place_in_line_after_a_delay(cluster):
    """The node needs 15 s before an upload's first step. Returns the time that it queues by, and its link's."""
    cluster.add_nodes(3)
    federation, places = timing.Federation(cluster, 1, 28, [timing.link(100, 3)], [64]), []
    judge, compute = Arrival._judge, Admission.compute

    async def late(self, parts):
        await asyncio.sleep(15 * (parts.start == 1))
        return await judge(self, parts)

    def noted(self, left_s, work):
        places.append(left_s)
        return compute(self, left_s, work)

    Arrival._judge, Admission.compute = late, noted
    floor_s = federation.round().up_floor_s
    return places[0], floor_s


def test_a_slow_link_gets_its_place_in_line_although_its_first_step_has_waited_in_buffers():
    queued_by_s, link_s = simulate(place_in_line_after_a_delay, scale=256)
    assert 0.7 * link_s < queued_by_s < 1.5 * link_s

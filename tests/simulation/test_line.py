"""A crowded node keeps uploads in a line. Each needs one connection, and leaves if it is better off elsewhere."""

import asyncio
import time
from contextlib import suppress
from unittest import mock

import aiohttp
import numpy as np
import pytest

from benchmarks.crowd import MATRICES, MODEL, RANK, WIDTH, create_model
from exactmerge.arithmetic.types import Factors
from exactmerge.client.http.transport import PATIENCE_S, QUIET_S, Transport
from exactmerge.client.http.uploading import send_upload
from exactmerge.errors import Refused, Unavailable
from exactmerge.flow.constants import LONGEST_RETURN_S
from exactmerge.formats.upload import Cover, upload_buffers
from exactmerge.server.gateway.overload import admission, load_shedding
from exactmerge.server.node import node as nodes_module
from tests.simulation.runner import simulate
from tests.simulation.world import Hardware

SITES, EVENT_S = 60, 4.0


def set_up(cluster, nodes, sync_s=0.1):
    """A node takes one upload at a time, in about three syncs, and two more wait in its queue."""
    admission.MOST_QUEUED, load_shedding.MOVED_A_TICK, nodes_module.LEAST_SLOT_BYTES = 4, 4, 1
    cluster.add_nodes(nodes, Hardware(sync_s=sync_s), copies=min(nodes, 3))
    manifest, tokens = create_model(cluster.admin(), cluster.folder / "base", SITES)
    b, a = np.random.default_rng(0).normal(0, 5e-3, (2, WIDTH, RANK)).astype(np.float32)
    records = [Factors(b, a.T.copy(), 1.0, 0)] * MATRICES
    return {token: upload_buffers(Cover(site, 0, manifest, 10, True), records) for site, token in tokens.items()}


async def push(transport, pack):
    try:
        await send_upload(transport, MODEL, 1, pack[0].name, pack[1])
    except Refused as refusal:
        return refusal.code
    return "accepted"


EVENTS = {
    "pause": lambda cluster: cluster.nodes[0].pause(),
    "kill": lambda cluster: cluster.nodes[0].kill(),
    "cut": lambda cluster: cluster.network.cuts.update([(cluster.nodes[0].machine, cluster.ledger.machine)]),
    "close": lambda cluster: cluster.admin().close_round(MODEL, 1),
    "restart": lambda cluster: (time.sleep(50), cluster.nodes[0].kill(), cluster.nodes[0].start()),
}


def rush(cluster, nodes, *events, sync_s=0.1, urls_known=None):
    """All go to the first node. Returns what they were told, when the last was, and their connections."""
    packs, sites = set_up(cluster, nodes, sync_s), []

    async def one(token):
        async with Transport(cluster.urls[:urls_known], token, first=0) as transport:
            return await push(transport, packs[token])

    async def everyone():
        machine = asyncio.get_running_loop().machine
        before = machine.connections
        sites.extend(await asyncio.gather(*map(one, packs)))
        return machine.connections - before

    began = time.monotonic()
    cluster.after(EVENT_S, lambda: [EVENTS[event](cluster) for event in events])
    connections = cluster.world.wait_for(everyone())
    return set(sites), time.monotonic() - began, connections


@pytest.fixture(scope="module")
def alone():
    return simulate(rush, 1)


@pytest.fixture(scope="module")
def among_four():
    return simulate(rush, 4)


def test_an_upload_that_waits_for_long_needs_one_connection(alone):
    told, took_s, connections = alone
    assert told == {"accepted"} and took_s > 4 * QUIET_S and connections == SITES


def test_idle_nodes_get_the_end_of_the_line(alone, among_four):
    assert among_four[0] == {"accepted"} and among_four[1] < 0.7 * alone[1]


def test_a_site_that_can_reach_no_other_node_is_sent_away_only_once():
    told, _, connections = simulate(rush, 4, urls_known=1)
    assert told == {"accepted"} and connections <= 2 * SITES


@pytest.mark.parametrize("event", ["pause", "kill", "cut"])
def test_the_line_leaves_a_node_that_fails(event):
    healthy_s = simulate(rush, 4, sync_s=0.3)[1]
    told, took_s, _ = simulate(rush, 4, event, sync_s=0.3)
    assert told == {"accepted"} and took_s < 4 / 3 * healthy_s + 10


def test_those_in_line_hear_of_a_close():
    told, took_s, _ = simulate(rush, 1, "close")
    assert told == {"accepted", "round_closed"} and took_s < EVENT_S + 2


def test_time_in_line_uses_up_no_patience():
    told, took_s, _ = simulate(rush, 1, "restart", "restart", sync_s=2.5)
    assert told == {"accepted"} and took_s > 104 + LONGEST_RETURN_S


def restarts_under_a_queued_upload(cluster, away_s):
    """The first restart ends the site's first attempt, which never counts. The second finds it 18 s into the queue."""
    token, pack = next(iter(set_up(cluster, 1, sync_s=0.002).items()))
    (node,) = cluster.nodes

    def restart_twice():
        with mock.patch.object(admission.Admission, "_wait", lambda *_: asyncio.Event().wait()):
            for up_s, down_s in ((1, 0), (18, away_s)):
                time.sleep(up_s)
                node.kill()
                time.sleep(down_s)
                node.start()

    async def one():
        async with Transport(cluster.urls, token) as transport:
            with suppress(Unavailable):
                return await push(transport, pack)
        return "gave up"

    cluster.after(0, restart_twice)
    time.sleep(0.1)
    return cluster.world.wait_for(one())


@pytest.mark.parametrize(("away_s", "outcome"), [(18, "accepted"), (PATIENCE_S + 2, "gave up")])
def test_only_the_outage_counts_after_a_wait_in_the_queue(away_s, outcome):
    assert simulate(restarts_under_a_queued_upload, away_s) == outcome


def first_choices(cluster):
    (token, pack), other, *_ = set_up(cluster, 3).items()

    async def miss_a_close():
        async with Transport(cluster.urls, token, first=0) as transport:
            assert await push(transport, pack) == "round_closed"
            return await transport.call(lambda attempt: asyncio.sleep(0, attempt.url))

    async def count():
        async with Transport(cluster.urls, other[0]) as transport:
            await push(transport, other[1])

    cluster.admin().set_policy(MODEL, min_sites=1, close_at=1)
    cluster.world.wait_for(count())
    time.sleep(5)
    return cluster.world.wait_for(miss_a_close()), cluster.urls[0]


def test_a_site_that_has_missed_a_close_goes_to_another_node_next():
    chosen, before = simulate(first_choices)
    assert chosen != before


def nodes_asked_by_a_site_that_stalls(cluster):
    token, asked = next(iter(set_up(cluster, 3))), []

    async def stall(*_):
        asyncio.get_running_loop().spend(4 * QUIET_S if len(asked) == 1 else 0)
        await asyncio.sleep(0)

    async def ask(attempt):
        asked.append(attempt.url)
        await attempt.read("GET", "/live")

    async def call():
        async with Transport(cluster.urls, token) as transport:
            transport.traces.append(trace := aiohttp.TraceConfig())
            trace.on_connection_create_start.append(stall)
            await transport.call(ask)

    cluster.world.wait_for(call())
    return len(asked)


def test_a_site_does_not_leave_a_node_for_its_own_stall():
    assert simulate(nodes_asked_by_a_site_that_stalls) == 1

"""However many sites wait for a node, they leave it the time to serve them."""

import asyncio
import time
from collections import Counter

import aiohttp
import msgspec
import pytest
from aiohttp import web

from exactmerge.client.http import transport as transporting
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import POLL_S, wait_for_version
from exactmerge.errors import Unavailable
from exactmerge.flow.constants import LONGEST_RETURN_S, RETURNS_PER_S, SITES_A_TURN
from exactmerge.flow.files import FilePlan
from exactmerge.flow.retrying import Returns
from exactmerge.formats.api import Latest
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Signal
from exactmerge.server.gateway.overload.fair_share import Crowd
from tests.client.common.core import problem, serve  # noqa: F401

pytestmark = pytest.mark.usefixtures("steady_clock")


def test_the_pause_grows_with_the_crowd_and_goes_with_it():
    returns = Returns(RETURNS_PER_S)
    pauses = [returns.pause_s(0.0, site) for site in range(2 * LONGEST_RETURN_S * RETURNS_PER_S)]
    assert (pauses[0], pauses[10 * RETURNS_PER_S], pauses[-1]) == (1, 11, LONGEST_RETURN_S)
    assert set(Counter(pauses).values()) == {2 * RETURNS_PER_S}  # Those for whom there is no room come evenly too.
    assert returns.pause_s(LONGEST_RETURN_S + 2, "late") == returns.away == 1


@pytest.mark.parametrize(("served_per_s", "refused_per_s"), [(100, 2500), (0, 5000)])
def test_sites_come_back_faster_to_a_quicker_node(served_per_s, refused_per_s):
    """Either way it has the time for 200 uploads a second."""
    returns, due = Returns(RETURNS_PER_S), Counter()
    for step in range(500):
        now = step / 100
        for _ in range(served_per_s // 100):
            returns.note_served(now, "other")
        due.update(int(now) + returns.pause_s(now, (step, site)) for site in range(refused_per_s // 100))
    assert all(due[second] == pytest.approx(400, rel=0.05) for second in range(2, max(due)))


def test_a_site_that_asks_again_long_before_its_time_keeps_its_place():
    returns = Returns(RETURNS_PER_S)
    pauses = [returns.pause_s(site / (5 * RETURNS_PER_S), site) for site in range(25 * RETURNS_PER_S)]
    assert returns.pause_s(5.0, 10 * RETURNS_PER_S) == pauses[10 * RETURNS_PER_S] - 3 < pauses[-1] / 2


def test_one_site_cannot_lengthen_the_pause_of_others():
    returns = Returns(RETURNS_PER_S)
    assert {returns.pause_s(0.0, site) for site in ["noisy"] * 10_000 + ["quiet"]} == {1}


def test_sites_that_are_booked_at_three_nodes_return_fast_enough_for_all_three():
    returns = Returns(RETURNS_PER_S)
    pauses = Counter(returns.pause_s(0.0, site, nodes=3) for site in range(6 * RETURNS_PER_S))
    assert pauses == {1: 3 * RETURNS_PER_S, 2: 3 * RETURNS_PER_S}


@pytest.mark.parametrize(("asked_s", "least_s"), [(1, 0.2), (100, 98)])
def test_a_short_pause_is_spread_widely_and_a_long_one_is_kept(asked_s, least_s):
    pauses = [transporting.jittered(asked_s) for _ in range(1000)]
    assert least_s <= min(pauses) < max(pauses) - 0.5 and max(pauses) <= asked_s


async def test_a_site_stays_away_for_longer_than_its_patience_if_asked(serve, monkeypatch):  # noqa: F811
    monkeypatch.setattr(transporting, "LONGEST_BACKOFF_S", 0.05)
    monkeypatch.setattr(transporting.random, "uniform", max)
    asked_at = []

    async def handler(request):
        asked_at.append(time.monotonic())
        answer = problem(503, "busy") if len(asked_at) == 1 else web.Response(text="1")
        answer.headers["Retry-After"] = "2"
        return answer

    async with Transport(await serve(handler), "token", patience_s=0.2) as transport:
        assert await transport.get("/v1/x", int) == 1
    assert asked_at[1] - asked_at[0] > 1


async def test_a_site_whose_connection_is_slow_to_be_made_opens_no_second(serve, monkeypatch):  # noqa: F811
    monkeypatch.setattr(transporting, "QUIET_S", 2.0)
    connections, slow_handshakes = [], aiohttp.TraceConfig()

    async def shake_hands(*_):
        connections.append(None)
        await asyncio.sleep(1.1 * transporting.QUIET_S)

    async def handler(request):
        return web.Response(text="1")

    slow_handshakes.on_connection_create_end.append(shake_hands)
    async with Transport(await serve(handler), "token") as transport:
        transport.traces.append(slow_handshakes)
        assert await transport.get("/v1/x", int) == 1
    assert len(connections) == 1


async def test_a_site_polls_for_as_long_as_a_crowded_node_would_like_and_a_proxy_must_allow(serve):  # noqa: F811
    waits, answers = [], [Latest(0, "", True, None, [], poll_s=poll_s) for poll_s in (15, 50, 0)]

    async def handler(request):
        waits.append(float(request.query["wait"]))
        return web.Response(body=msgspec.json.encode(answers.pop(0) if answers else Latest(1, "", True, None, [])))

    async with Transport(await serve(handler), "token") as transport:
        await wait_for_version(transport, "m", 0)
    assert waits == [POLL_S, 15, 20, POLL_S]


async def test_a_crowd_is_told_over_many_turns_of_the_loop_and_nobody_after_their_poll_ends():
    crowd, news = Crowd(FilePlan(1024), int), Signal()
    waiting = [asyncio.create_task(crowd.long_polls.wait(news, 60, bool, 60)) for _ in range(100 * SITES_A_TURN)]
    await asyncio.sleep(0)
    news.fire()
    await waiting[0]
    await crowd.long_polls.wait(news, 0, bool, 60)
    await crowd.enter()
    assert 0 < sum(task.done() for task in waiting) < 10 * SITES_A_TURN
    await asyncio.gather(*waiting)


async def test_sites_begin_in_order_and_a_few_in_each_turn_of_the_loop():
    crowd = Crowd(FilePlan(1024), int)
    calls = [asyncio.create_task(crowd.enter()) for _ in range(20 * SITES_A_TURN)]
    await asyncio.sleep(0)
    calls.pop(5 * SITES_A_TURN).cancel()
    begun = sum(call.done() for call in calls)
    assert begun == SITES_A_TURN
    for _ in range(21):
        await asyncio.sleep(0)
        before, begun = begun, sum(call.done() for call in calls)
        assert begun - before <= SITES_A_TURN and all(call.done() for call in calls[:begun])
    assert begun == len(calls)


async def test_a_site_is_turned_away_rather_than_kept_until_it_would_probe(monkeypatch):
    crowd = Crowd(FilePlan(1024), int)
    calls = [asyncio.create_task(crowd.enter()) for _ in range(20 * SITES_A_TURN)]
    await asyncio.sleep(0)
    monkeypatch.setattr(host, "now", lambda: time.monotonic() + transporting.QUIET_S / 2)
    with pytest.raises(Unavailable) as caught:
        await crowd.enter()
    assert caught.value.code == "busy"
    await asyncio.gather(*calls)
    await crowd.enter()


@pytest.mark.parametrize("total", [256, 1024, 8192, 20_000, 1 << 20])
def test_a_node_keeps_files_for_its_own_work_and_for_uploads(total):
    plan = FilePlan(total)
    assert plan.waits + plan.uploads <= plan.sites < plan.connections <= total - 5 * plan.uploads


def test_most_of_a_large_limit_on_files_is_for_sites_that_wait():
    assert FilePlan(20_000).waits > 10_000 and FilePlan(1024).waits == 256

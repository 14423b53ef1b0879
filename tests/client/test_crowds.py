"""However many sites wait for a node, they leave it the time to serve them."""

import asyncio
import time

import msgspec
import pytest
from aiohttp import web

from exactmerge.client.http import transport as transporting
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import POLL_S, wait_for_version
from exactmerge.flow.constants import LONGEST_RETURN_S, RETURNS_PER_S
from exactmerge.flow.files import FilePlan
from exactmerge.flow.retrying import Returns
from exactmerge.formats.api import Latest
from exactmerge.server.gateway.crowding import TOLD_A_TURN, Crowd
from tests.client.test_core import problem, serve  # noqa: F401


def test_the_pause_grows_with_the_crowd_and_goes_with_it():
    returns = Returns()
    pauses = [returns.pause_s(0.0, site) for site in range(200 * RETURNS_PER_S)]
    assert (pauses[0], pauses[10 * RETURNS_PER_S], pauses[-1]) == (1, 11, LONGEST_RETURN_S)
    assert returns.pause_s(LONGEST_RETURN_S + 1, "late") == 1


def test_one_site_cannot_lengthen_the_pause_of_others():
    returns = Returns()
    assert {returns.pause_s(0.0, site) for site in ["noisy"] * 10_000 + ["quiet"]} == {1}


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


async def test_a_site_polls_for_as_long_as_a_crowded_node_would_like_and_a_proxy_must_allow(serve):  # noqa: F811
    waits, answers = [], [Latest(0, "", True, None, [], poll_s=poll_s) for poll_s in (15, 50, 0)]

    async def handler(request):
        waits.append(float(request.query["wait"]))
        return web.Response(body=msgspec.json.encode(answers.pop(0) if answers else Latest(1, "", True, None, [])))

    async with Transport(await serve(handler), "token") as transport:
        await wait_for_version(transport, "m", 0)
    assert waits == [POLL_S, 15, 20, POLL_S]


async def test_a_crowd_is_told_over_many_turns_of_the_loop_and_nobody_after_their_poll_ends():
    crowd = Crowd(FilePlan(1024), int)
    waiting = [asyncio.create_task(crowd.turn_to_be_told(60)) for _ in range(100 * TOLD_A_TURN)]
    await waiting[0]
    await crowd.turn_to_be_told(0)
    assert 0 < sum(task.done() for task in waiting) < 10 * TOLD_A_TURN
    await asyncio.gather(*waiting)


@pytest.mark.parametrize("total", [256, 1024, 8192, 20_000, 1 << 20])
def test_a_node_keeps_files_for_its_own_work_and_for_uploads(total):
    plan = FilePlan(total)
    assert plan.waits + plan.uploads <= plan.sites < plan.connections <= total - 5 * plan.uploads


def test_most_of_a_large_limit_on_files_is_for_sites_that_wait():
    assert FilePlan(20_000).waits > 10_000 and FilePlan(1024).waits == 256

"""A crowded node keeps a poll past its time. Its site still hears of all that matters, and still notices a failure."""

import asyncio
import time

import aiohttp
import pytest

from exactmerge import Admin
from exactmerge.client.http import blocking
from exactmerge.client.http.transport import QUIET_S, Transport, route
from exactmerge.client.http.versions import POLL_S
from exactmerge.errors import Refused
from exactmerge.flow.constants import HELD_POLL_S
from exactmerge.formats.api import Latest
from exactmerge.server.gateway.overload import fair_share
from tests.simulation.common.waiting import push, set_up
from tests.simulation.network import Connector
from tests.simulation.runner import simulate

EVENT_S = 30


def crowded(cluster):
    """One waiting site is a crowd. The first site has uploaded, and the second is still training."""
    fair_share.POLLS_PER_S = 0.01
    _, load, tokens = set_up(cluster, 2)
    push(load, *next(iter(tokens.items())))
    return list(tokens.values())


def cut_off(cluster):
    cluster.network.cuts[cluster.nodes[0].machine, cluster.ledger.machine] += 1


def publish(cluster):
    Admin(cluster.urls[1], cluster.token).close_round("notes", 1)


EVENTS = {
    "nothing": lambda cluster: None,
    "publish": publish,
    "deadline": lambda cluster: cluster.admin().set_policy("notes", round_every=3600),
    "revocation": lambda cluster: cluster.admin().revoke_token("notes", "site0"),
    "pause": lambda cluster: (cluster.nodes[0].pause(), publish(cluster)),
    "cut": lambda cluster: (cut_off(cluster), publish(cluster)),
}


def poll_once(cluster, event, site=0, wait_s=POLL_S):
    token = crowded(cluster)[site]

    async def poll():
        async with Transport(cluster.urls, token, first=0) as transport:
            return await transport.get(route("models", "notes", "latest", after=0, wait=wait_s), Latest, wait_s, False)

    began = time.monotonic()
    cluster.after(EVENT_S, lambda: EVENTS[event](cluster))
    try:
        return blocking.run(poll()).version, time.monotonic() - began
    except Refused as refusal:
        return refusal.code, time.monotonic() - began


@pytest.mark.parametrize(
    ("event", "site", "answer", "least_s", "most_s"),
    [
        ("nothing", 0, 0, HELD_POLL_S, HELD_POLL_S + 1),
        ("publish", 0, 1, EVENT_S, EVENT_S + 1),
        ("deadline", 1, 0, EVENT_S, EVENT_S + 1),
        ("revocation", 0, "unauthorized", EVENT_S, EVENT_S + POLL_S),
        ("pause", 0, 1, EVENT_S, EVENT_S + POLL_S + QUIET_S + 1),
        ("cut", 0, 1, EVENT_S, EVENT_S + POLL_S + 11),
    ],
)
def test_a_held_poll_ends_when_there_is_cause(event, site, answer, least_s, most_s):
    got, took_s = simulate(poll_once, event, site)
    assert got == answer and least_s <= took_s < most_s


def test_a_short_poll_is_not_held():
    assert simulate(poll_once, "nothing", wait_s=2) == (0, pytest.approx(2, abs=0.5))


def poll_as_a_proxy_would(cluster, version):
    """A whole poll, one whose caller gives up, and the one after that. Returns how long the first and last took."""
    headers = {"Authorization": f"Bearer {crowded(cluster)[0]}"}
    url = cluster.urls[0] + route("models", "notes", "latest", after=0, wait=POLL_S)

    async def poll():
        began = time.monotonic()
        async with (
            aiohttp.ClientSession(connector=Connector(cluster.network), version=version) as session,
            session.get(url, headers=headers) as answer,
        ):
            assert (await answer.json())["version"] == 0
        return time.monotonic() - began

    async def three_polls():
        first_s = await poll()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(poll(), POLL_S + QUIET_S)
        await asyncio.sleep(POLL_S)
        return first_s, await poll()

    return blocking.run(three_polls())


@pytest.mark.parametrize("version", [aiohttp.HttpVersion10, aiohttp.HttpVersion11])
def test_a_held_answer_is_json_and_a_caller_that_gave_up_on_one_is_answered_in_time(version):
    assert simulate(poll_as_a_proxy_would, version) == pytest.approx((HELD_POLL_S, POLL_S), abs=0.5)

"""A transfer that is late gets a twin on another node, unless all of them are slow or the budget is spent."""

import asyncio
from types import SimpleNamespace

import aiohttp
import pytest

from exactmerge.errors import Unavailable
from exactmerge.flow import hedging
from exactmerge.flow.constants import STEP_BYTES
from exactmerge.rounds.state.facts import Presence
from exactmerge.server.store import peers as peering
from exactmerge.server.store import transfers
from exactmerge.server.store.peers import Peers
from tests.rounds.toy import Toy

pytestmark = pytest.mark.usefixtures("steady_clock")


@pytest.fixture
async def peers(monkeypatch):
    monkeypatch.setattr(hedging, "HEDGE_S", 0.1)
    monkeypatch.setattr(transfers, "HEDGE_S", 0.1)
    monkeypatch.setattr(peering, "LOOK_S", 0.025)
    monkeypatch.setattr(hedging, "LAPSED_SILENCE_S", 0.2)
    peers = Peers("a", SimpleNamespace(view=Toy().view()), "secret", aiohttp.TCPConnector())
    yield peers
    await peers.close()


async def read(peers, **seconds):
    """From the nodes in the order given, each of which takes so long or raises that error. Returns who answered."""

    async def choose(tried):
        return next((node for node in seconds if node not in tried), None)

    async def attempt(transfer):
        if isinstance(seconds[transfer.node], Exception):
            raise seconds[transfer.node]
        await asyncio.sleep(seconds[transfer.node])

    return (await peers.first_of(choose, "read", attempt))[0]


async def test_a_node_whose_read_crawls_loses_to_a_twin_and_is_then_avoided(peers):
    for _ in range(8):
        await read(peers, b=0)
    assert await read(peers, c=0.35, b=0) == "b"
    assert {peers.best("bc") for _ in range(20)} == {"b"}


async def test_a_slow_read_is_waited_for_if_the_others_were_slow_too(peers):
    await asyncio.gather(*(read(peers, b=0.6) for _ in range(8)))
    assert await read(peers, c=0.6, b=0) == "c"


async def test_reads_that_failed_at_once_make_no_other_node_seem_slow(peers):
    for _ in range(10):
        with pytest.raises(Unavailable, match="its own cause"):
            await read(peers, b=Unavailable("its own cause"))
    assert await read(peers, c=0.3, b=0) == "c"


async def test_a_node_is_not_judged_against_itself(peers):
    for _ in range(8):
        await read(peers, c=0)
    assert await read(peers, c=0.3, b=0) == "c"


async def test_a_late_read_still_counts_if_its_twin_fails(peers):
    assert await read(peers, c=0.7, b=Unavailable("down")) == "c"


async def test_quick_reads_at_the_end_of_a_round_do_not_double_the_next_rush(peers):
    for _ in range(8):
        await read(peers, b=0)
    twins = []

    async def instead():
        twins.append(None)
        await asyncio.sleep(1)

    await asyncio.gather(*(peers.hedged("c", "read", lambda _: asyncio.sleep(0.5), instead) for _ in range(32)))
    assert len(twins) == 3


async def test_an_overloaded_node_that_avoids_all_its_peers_gets_no_free_twins(peers):
    twins = []

    async def instead():
        twins.append(None)
        await asyncio.sleep(1)

    for node in "bc":
        peers.avoid(node)
    await asyncio.gather(*(peers.hedged(node, "read", lambda _: asyncio.sleep(0.7), instead) for node in "bc" * 16))
    assert len(twins) == 3


async def test_a_degraded_node_is_left_before_it_is_late_whatever_the_budget(peers, monkeypatch):
    monkeypatch.setattr(hedging, "HEDGE_S", 60)
    toy = Toy()
    toy.put("alive/c", Presence(toy.revision, slow=True))
    peers._mirror.view = toy.view()
    answers = await asyncio.wait_for(asyncio.gather(*(read(peers, c=60, b=0) for _ in range(32))), 10)
    assert set(answers) == {"b"}


async def test_a_silent_node_is_left_even_if_no_other_can_take_over(peers, monkeypatch):
    monkeypatch.setattr(hedging, "SILENCE_S", 0.1)
    with pytest.raises(Unavailable, match="stopped answering"):
        await asyncio.wait_for(read(peers, c=60), 10)


async def test_a_late_copy_gets_a_twin_and_the_loser_is_cancelled(peers):
    sends = {}

    async def send(transfer):
        sends[transfer.node] = asyncio.current_task()
        await asyncio.sleep(60 if transfer.node == "c" else 0)

    async def choose(tried):
        return "b" if tried else "c"

    assert await asyncio.wait_for(peers.first_of(choose, "send", send), 10) == ("b", None)
    await asyncio.wait(sends.values(), timeout=10)
    assert sends["c"].cancelled()


async def test_a_copy_is_not_late_for_its_sites_sake_and_loses_its_twin_once_it_recovers(peers):
    events = []

    async def send(transfer):
        transfer.moved(0)
        await asyncio.sleep(0.6)  # for the site
        events.append("stalled")
        for wait_s in (0.6, 0):
            transfer.wait()
            await asyncio.sleep(wait_s)
            transfer.moved(STEP_BYTES)
        await asyncio.sleep(0.3)
        events.append("done")

    async def instead():
        events.append("twin")
        try:
            await asyncio.Event().wait()
        finally:
            events.append("twin cancelled")

    await peers.hedged("c", "send", send, instead)
    assert events == ["stalled", "twin", "twin cancelled", "done"]

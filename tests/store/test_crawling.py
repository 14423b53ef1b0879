"""A read that crawls must go to the other holder, unless all reads do."""

import asyncio
from types import SimpleNamespace

import pytest

from exactmerge.errors import Unavailable
from exactmerge.store import peers as peering
from exactmerge.store.peers import Peers
from tests.rounds.toy import Toy


@pytest.fixture
async def peers(monkeypatch):
    monkeypatch.setattr(peering, "CRAWL_S", 0.1)
    peers = Peers("a", SimpleNamespace(view=Toy().view()), "secret", None)
    yield peers
    await peers.close()


def taking(seconds):
    async def read(transfer):
        transfer.progress(600)
        await asyncio.sleep(seconds)
        return transfer.node

    return read


async def test_a_node_whose_read_crawls_is_left_and_then_avoided(peers):
    for _ in range(8):
        await peers.once("b", taking(0))
    with pytest.raises(Unavailable, match="slow"):
        await peers.once("c", taking(60))
    assert peers.best(["b", "c"], favourite="c") == "b"


async def test_a_slow_read_is_waited_for_if_the_others_were_slow_too(peers):
    await asyncio.gather(*(peers.once("b", taking(1)) for _ in range(8)))
    assert await peers.once("c", taking(1)) == "c"


async def test_a_node_is_not_judged_against_itself(peers):
    for _ in range(8):
        await peers.once("c", taking(0))
    assert await peers.once("c", taking(0.6)) == "c"

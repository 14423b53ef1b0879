"""A transfer that crawls must go to another node, unless all of them do."""

import asyncio
from types import SimpleNamespace

import pytest

from exactmerge.errors import Unavailable
from exactmerge.server.store import peers as peering
from exactmerge.server.store.meter import Meter, Pace, is_worth_repeating
from exactmerge.server.store.peers import Peers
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


async def test_reads_that_failed_at_once_make_no_other_node_seem_slow(peers):
    async def fail(transfer):
        raise Unavailable("down")

    for _ in range(10):
        with pytest.raises(Unavailable, match="down"):
            await peers.once("b", fail)
    assert await peers.once("c", taking(0.6)) == "c"


async def test_a_node_is_not_judged_against_itself(peers):
    for _ in range(8):
        await peers.once("c", taking(0))
    assert await peers.once("c", taking(0.6)) == "c"


async def test_an_outpaced_transfer_gets_a_rival_and_the_first_to_end_counts(peers):
    async def attempt(transfer):
        transfer.is_outpaced = transfer.node == "b"
        return await taking(60 if transfer.is_outpaced else 0)(transfer)

    assert await peers.gather(1, lambda *_: ["b", "c"], attempt, favourite="b") == {"c": "c"}


@pytest.mark.parametrize(
    "left_mb, mb_per_s, link_mb_per_s, repeats",
    [(300, 8, 20, True), (20, 8, 20, False), (300, 8, 200, False), (300, 100, 100, False)],
)
def test_a_copy_is_repeated_only_with_room_on_the_link_and_much_to_gain(left_mb, mb_per_s, link_mb_per_s, repeats):
    link = Pace(link_mb_per_s * 1e6, 250e6, None)
    assert is_worth_repeating(470e6, left_mb * 1e6, mb_per_s * 1e6, link) == repeats


def test_one_slow_source_does_not_make_its_reader_seem_slow():
    meter = Meter()
    for _ in range(20):
        meter.sample(1 << 20, 1, "slow")
    assert meter.each_source() is None
    for source in "bc":
        meter.sample(1 << 20, 1 / 64, source)
    assert (meter.each(), meter.each_source()) == (1 << 20, 64 << 20)

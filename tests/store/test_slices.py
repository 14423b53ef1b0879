"""Slices are read from holders that are real HTTP servers, which count what they are asked."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from exactmerge.flow.constants import QUESTIONS_EACH, READS_EACH, STEP_BYTES
from exactmerge.formats.pack import Header
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.state.facts import BlobId, Copies, Member, Presence
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.peers import Peers
from exactmerge.server.store.reading import Reader
from exactmerge.server.store.slices import read_slices
from tests.rounds.toy import Toy


class Holders:
    def __init__(self):
        self.toy, self.packs, self.contents = Toy("abc"), {}, {}
        self.asked, self.connections, self.checks = Counter(), set(), []
        self.under_way = self.most_under_way = 0
        self.may_answer, self.damaged = asyncio.Event(), set()
        self.may_answer.set()
        self.mirror = mirror = Mirror(None, "a", Witness())
        disk = SimpleNamespace(blobs={}, run=asyncio.to_thread, in_short_calls=lambda work, *_: work())
        peers = Peers("a", mirror, "secret", aiohttp.TCPConnector(limit=0))
        reader = Reader(SimpleNamespace(node="a"), mirror, disk, peers, Meters())
        self.store = SimpleNamespace(node="a", mirror=mirror, disk=disk, peers=peers, reader=reader)

    def add(self, holders):
        header = Header.of([content := f"blob {len(self.packs)}".encode()])
        blob = BlobId("m1", 1, header.name)
        self.packs[str(blob)], self.contents[blob] = header.raw + content, content
        self.toy.put(blob.key("upload"), Copies("upload", header.total_size, tuple(holders)))
        self.mirror.view = self.toy.view()
        return blob

    def tell(self, key, value):
        self.toy.put(key, value)
        self.mirror._apply(self.mirror.view, [self.toy.keys[key]])

    async def read(self):
        """Each blob is a batch of its own."""
        found = await read_slices(self.store, dict.fromkeys(self.contents, STEP_BYTES), [0])
        assert [bytes(part) for (part,) in found] == list(self.contents.values())

    async def serve(self, request):
        _, node, _, route, *rest = request.path.split("/")
        if request.method == "POST":
            self.checks.append((node, rest[0]))
            self.damaged.discard((node, rest[0]))
            return web.json_response(True)
        (blob,) = request.query["blobs"].split(",") if route == "slices" else rest
        self.asked[node, blob] += 1
        self.connections.add(request.transport.get_extra_info("peername"))
        self.under_way += 1
        self.most_under_way = max(self.most_under_way, self.under_way)
        await self.may_answer.wait()
        self.under_way -= 1
        pack = self.packs[blob]
        return web.Response(body=pack[:-1] + b"?" if (node, blob) in self.damaged else pack)


@pytest.fixture
async def holders():
    holders = Holders()
    await (runner := web.ServerRunner(web.Server(holders.serve))).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    for node in "bc":
        holders.toy.put(f"node/{node}", Member(f"http://127.0.0.1:{runner.addresses[0][1]}/{node}", node))
        holders.toy.put(f"alive/{node}", Presence(holders.toy.revision))
    yield holders
    holders.may_answer.set()
    await holders.store.peers.close()
    await runner.cleanup()


async def until(condition):
    async with asyncio.timeout(5):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("news", ["the holder is back", "another node holds it"])
async def test_a_lost_holder_is_not_asked_and_nothing_is_read_twice_and_the_ledger_ends_the_wait(holders, news):
    holders.toy.stop("c")
    lost, kept = holders.add("c"), [holders.add("bc") for _ in range(20)]
    reading = asyncio.create_task(holders.read())
    await until(lambda: len(holders.asked) == 20)
    await asyncio.sleep(0.5)
    assert holders.asked == {("b", str(blob)): 1 for blob in kept} and not reading.done()
    if news == "the holder is back":
        holders.tell("alive/c", Presence(holders.mirror.view.incarnation("c")))
    else:
        holders.tell(lost.key("upload"), Copies("upload", 1, ("c", "b")))
    await asyncio.wait_for(reading, 5)  # Without the news it would wait for 10 s.
    assert holders.asked.total() == 21


async def test_a_backlog_takes_a_few_connections_and_so_does_one_that_is_given_up(holders):
    for _ in range(100):
        holders.add("b")
    holders.may_answer.clear()
    for _ in range(3):
        reading = asyncio.create_task(holders.read())
        await until(lambda: holders.under_way >= READS_EACH)
        await asyncio.sleep(0.05)
        reading.cancel()
        await asyncio.wait([reading])
    holders.may_answer.set()
    await holders.read()
    assert holders.most_under_way == len(holders.connections) == READS_EACH
    assert holders.asked.total() == READS_EACH + 100


async def test_a_damaged_copy_is_passed_over_and_an_only_one_is_reported(holders):
    spare, only = holders.add("bc"), holders.add("b")
    holders.damaged = {("b", str(spare)), ("b", str(only))}
    await holders.read()
    assert holders.checks == [("b", str(only))]


async def test_questions_that_get_no_answer_in_time_keep_their_few_connections(holders, monkeypatch):
    monkeypatch.setattr("exactmerge.server.store.peers.ASK_S", 0.2)
    blob = holders.add("b")
    holders.may_answer.clear()
    for _ in range(3):
        answers = await asyncio.gather(
            *(holders.store.peers.ask_all("GET", f"blobs/{blob}", int, "b") for _ in range(20))
        )
        assert not any(answers)
    assert len(holders.connections) == QUESTIONS_EACH


async def test_a_copy_in_the_own_zone_is_read_while_its_node_is_well_and_bytes_from_others_are_counted(holders):
    holders.toy.put("node/a", Member("http://a", "c"))
    blobs, peers = [holders.add("bc") for _ in range(20)], holders.store.peers
    await holders.read()
    await holders.store.reader.read(blobs[0], [0])
    assert {node for node, _ in holders.asked} == {"c"} and not peers.traffic.cross_zone_bytes
    peers.avoid("c")
    await holders.read()
    assert peers.traffic.cross_zone_bytes == {("GET", "slices"): sum(map(len, holders.packs.values()))}

"""The etcd client against stand-ins for members whose disks hang, or whose watches skip changes."""

import asyncio
from contextlib import AsyncExitStack, aclosing, suppress

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from exactmerge.errors import Unavailable
from exactmerge.formats.documents import encode
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.server.ledger import etcd

WRITE = Transaction((), (Put("key", b""),))

pytestmark = pytest.mark.usefixtures("steady_clock")


class Member:
    """It answers reads from memory, whatever becomes of writes."""

    def __init__(self):
        self.writes, self.asked = "work", asyncio.Queue()
        self.pages = []  # the answers to its next reads
        self.compacted, self.messages = 0, []  # The second is what a watch is sent, as lists of revisions.
        app = web.Application()
        app.router.add_post("/v3/{path:.*}", self._answer)
        self.server = TestServer(app, handler_cancellation=True)

    async def _answer(self, request):
        path = request.match_info["path"]
        self.asked.put_nowait(path)
        if path == "kv/range" and self.pages:
            return self.pages.pop(0)
        if path == "watch":
            await (stream := web.StreamResponse()).prepare(request)
            for revisions in self.messages:
                events = [{"kv": {"key": b"/exactmerge/key", "mod_revision": revision}} for revision in revisions]
                await stream.write(encode({"result": {"events": events}}) + b"\n")
        elif 0 < int((await request.json()).get("revision", 0)) < self.compacted:
            return web.json_response({"message": "mvcc: required revision has been compacted"}, status=400)
        if path == "watch" or (path == "kv/txn" and self.writes == "hang"):
            await asyncio.Future()
        if path == "kv/txn" and self.writes == "fail":
            return web.json_response({"message": "etcdserver: too many requests"}, status=429)
        return web.json_response({"header": {"revision": "7", "raft_term": "1"}, "succeeded": True})


@pytest.fixture
async def scene():
    members = [Member(), Member()]
    async with AsyncExitStack() as stack:
        urls = [str((await stack.enter_async_context(member.server)).make_url("")) for member in members]
        ledger = etcd.EtcdLedger(urls, None)
        ledger._members.sort(key=lambda member: urls.index(member.url))
        yield ledger, *members
        await ledger.close()


async def test_a_member_that_answers_probes_and_no_write_is_left(scene, monkeypatch):
    ledger, first, _ = scene
    first.writes = "hang"
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(etcd, "CALL_DEADLINE_S", 0.2)
        await ledger.commit(WRITE)
    assert await ledger.commit(WRITE) == 7


async def test_a_call_that_runs_out_of_time_in_a_repeat_names_what_the_members_answered(scene, monkeypatch):
    ledger, first, second = scene
    first.writes, second.writes = "fail", "fail"
    monkeypatch.setattr(etcd, "CALL_DEADLINE_S", 3)
    call = asyncio.create_task(ledger.commit(WRITE))
    while not call.done() and not all(member.failed_s for member in ledger._members):
        await asyncio.sleep(0.01)
    first.writes, second.writes = "hang", "hang"
    with pytest.raises(Unavailable, match="too many requests"):
        await call


async def test_a_watch_is_on_the_member_that_gave_its_snapshot(scene):
    ledger, first, second = scene
    revision, first.writes = (await ledger.snapshot()).revision, "fail"
    assert await ledger.commit(WRITE) == 7

    async def watched(member):
        while await member.asked.get() != "watch":
            pass
        return member

    waits = [asyncio.create_task(watched(member)) for member in (first, second)]
    watching = asyncio.ensure_future(anext(ledger.watch(revision)))
    done, _ = await asyncio.wait(waits, timeout=60, return_when=asyncio.FIRST_COMPLETED)
    for task in (watching, *waits):
        task.cancel()
    with suppress(asyncio.CancelledError):
        await watching
    assert [task.result() for task in done] == [first]


async def test_a_long_read_outlasts_one_page_that_its_member_is_too_busy_for(scene):
    ledger, first, _ = scene
    page = {"header": {"revision": 7, "raft_term": 1}, "kvs": [{"key": b"/exactmerge/z"}], "more": True}
    busy = web.json_response({"message": "etcdserver: too many requests"}, status=429)
    first.pages = [web.json_response({"header": page["header"]}), web.json_response(body=encode(page)), busy]
    assert [entry.key for entry in (await ledger.snapshot()).entries] == ["z"]


@pytest.mark.parametrize("messages", [[[20]], [[8, 9, 10]], [[8], [9], [20]]])
async def test_a_watch_that_may_have_skipped_compacted_changes_ends(scene, messages):
    """The second case lacks no revision, but could lack the deletions in one."""
    ledger, first, _ = scene
    first.messages = messages

    async def follow():
        async with aclosing(ledger.watch(7)) as watch:
            while (await anext(watch))[-1].revision < messages[-1][-1]:
                pass

    await follow()  # Other users of etcd take revisions too.
    first.compacted = 10
    with pytest.raises(Unavailable, match="compacted"):
        await follow()

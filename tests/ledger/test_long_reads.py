"""Both reads of the whole ledger, on real members whose history is compacted again and again while they last."""

import random
from collections import Counter
from contextlib import aclosing, suppress

import pytest

from exactmerge.deploy.member.calls import Calls
from exactmerge.deploy.member.copies import read_copies
from exactmerge.rounds.state.checksums import with_checksums
from exactmerge.rounds.state.ledger import Change, Delete, Put, Transaction
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd_gateway import CallFailed, Gateway
from exactmerge.server.ledger.etcd_pages import PAGE_KEYS
from tests.ledger.members import Members

KEYS = [f"{table}/{number:05}" for table in ("blob", "entry", "site") for number in range(PAGE_KEYS + 100)]


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with Members(tmp_path_factory.mktemp("etcd")) as members:
        members.found_steadily()
        yield members


class Unsteady:
    """Keys change after each page. A later one is given only at a later revision, and the history before that goes."""

    def __init__(self, ledger):
        self.ledger, self.history, self.pages = ledger, [], Counter()
        self.first = self.compacted = 0  # revisions
        self._chance, self._call = random.Random(0), Gateway.call

    async def write(self, puts, deletions=()):
        writes = with_checksums(Transaction((), tuple(Put(key, b"%d" % len(self.history)) for key in puts))).writes
        revision = await self.ledger.commit(Transaction((), (*writes, *map(Delete, deletions))))
        self.history += [Change(put.key, put.value, revision) for put in writes]
        self.history += [Change(key, None, revision) for key in deletions]

    async def call(self, gateway, url, path, request, *rest, **options):
        if "limit" not in request:
            return await self._call(gateway, url, path, request, *rest, **options)
        revision = int(request["revision"])
        self.first = self.first or revision
        if request["key"] != wire.ROOT and revision == self.first:
            raise CallFailed(url, "etcdserver: mvcc: required revision has been compacted")
        if revision > max(self.first, self.compacted):
            self.compacted = revision
            with suppress(CallFailed):  # A later one was quicker.
                await self._call(gateway, url, "kv/compaction", {"revision": str(revision - 1)}, wire.Reply)
        page = await self._call(gateway, url, path, request, *rest, **options)
        self.pages[url, request["key"]] += 1
        if page.more:
            gone, *others = self._chance.sample(KEYS, 10)
            await self.write(others, [gone])
        return page

    def entries_at(self, revision):
        history = sorted(self.history, key=lambda change: change.revision)
        last = {change.key: change for change in history if change.revision <= revision}
        return [last[key] for key in sorted(last) if last[key].value is not None]


@pytest.fixture
async def unsteady(members, monkeypatch):
    """No member fails here, so the reads wait out any stall of the machine."""
    for limit in ("etcd.CALL_DEADLINE_S", "etcd.PROBE_TRY_S", "etcd_pages.LEAST_RETRIES_S", "etcd_pages.LEAST_WAIT_S"):
        monkeypatch.setattr(f"exactmerge.server.ledger.{limit}", 60)
    unsteady = Unsteady(members.ledger(0))
    for start in range(0, len(KEYS), 100):
        await unsteady.write(KEYS[start : start + 100])
    monkeypatch.setattr(Gateway, "call", lambda *arguments, **options: unsteady.call(*arguments, **options))
    yield unsteady
    await unsteady.ledger.close()


async def test_a_snapshot_outlasts_compactions_and_reads_no_page_twice(unsteady):
    snapshot = await unsteady.ledger.snapshot()
    assert snapshot.entries == unsteady.entries_at(snapshot.revision)
    assert unsteady.compacted > unsteady.first and set(unsteady.pages.values()) == {1}


async def test_so_does_a_comparison_of_the_members(unsteady, members):
    async with aclosing(Calls(members.config(0))) as calls:
        mine, others = await read_copies(calls, members.urls[0], dict(enumerate(members.urls[1:])), votes=True)
    assert mine.whole and others == {0: mine, 1: mine}
    assert unsteady.compacted > unsteady.first and set(unsteady.pages.values()) == {1}

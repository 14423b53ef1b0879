"""A broken watch goes on at another member, but only if that shows that it was in the view's very state."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from exactmerge.rounds.state import lineage
from exactmerge.rounds.state.ledger import Delete, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.ledger.etcd_gateway import CallFailed
from tests.ledger.members import Members
from tests.store.common.mirror import following, problem_of, put


@pytest.fixture(scope="module")
def rivals(tmp_path_factory):
    """Two ledgers of one member each."""
    with Members(tmp_path_factory.mktemp("one"), count=1) as one:
        one.found()
        with Members(tmp_path_factory.mktemp("other"), count=1) as other:
            other.found()
            yield one, other


class Twins:
    """Two ledgers that take the same writes until they part. The watch is on the first, until the swap."""

    def __init__(self, first, second):
        self.first, self.second, self.used, self.written = first, second, first, [second, first]
        self.reads, self.is_watch_paused, self._is_swapped = 0, False, asyncio.Event()

    def __getattr__(self, name):
        return getattr(self.used, name)

    async def commit(self, transaction):
        (revision,) = {await ledger.commit(transaction) for ledger in self.written}
        return revision

    async def snapshot(self):
        self.reads += 1
        return await self.used.snapshot()

    async def watch(self, after):
        batches, swap = self.used.watch(after), None if self._is_swapped.is_set() else self._is_swapped
        while swap:
            waits = [asyncio.ensure_future(each) for each in (anext(batches), swap.wait())]
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            for wait in waits:
                wait.cancel()
            await asyncio.wait(waits)
            if swap.is_set():
                await batches.aclose()
                raise CallFailed("the first", "it ended the stream")
            if not self.is_watch_paused:
                yield waits[0].result()
        async for changes in batches:
            yield changes

    def part(self):
        self.written = [self.first]

    def swap(self):
        self.used, self.written = self.second, [self.second]
        self._is_swapped.set()


@asynccontextmanager
async def twins_of(rivals):
    async with rivals[0].client() as first, rivals[1].client() as second:
        revisions = [await ledger.commit(put("beat/x")) for ledger in (first, second)]
        for ledger, revision in zip((first, second), revisions, strict=True):
            for _ in range(max(revisions) - revision):
                await ledger.commit(put("beat/x"))
            await ledger.commit(Transaction((), (Delete("", prefix=True),)))
        async with following(twins := Twins(first, second)) as mirror:
            await mirror.transact(lambda _: put("deleted/shared"))
            yield twins, mirror


async def write_a_fact(ledger, key):
    return await ledger.commit(lineage.following(lineage.NOWHERE, "another", put(key)))


async def catches_up(mirror, ledger):
    truth = View.of(await ledger.snapshot())
    return await mirror.changed.until(lambda: mirror.view == truth and not mirror.problem, 60)


async def test_a_watch_goes_on_where_the_history_is_the_same(rivals):
    async with twins_of(rivals) as (twins, mirror):
        await mirror.sync()
        view, returns, twins.is_watch_paused = mirror.view, mirror.returns, True
        await mirror.commit(put("deleted/unseen"))
        twins.swap()
        assert await catches_up(mirror, twins.second)
        assert (twins.reads, mirror.returns) == (1, returns + 1) and mirror.view is view


@pytest.mark.parametrize("later_writes", [0, 1, 5])
@pytest.mark.parametrize("is_seen", [True, False])
async def test_a_ledger_that_lacks_a_write_is_refused_however_far_it_has_come(rivals, later_writes, is_seen):
    async with twins_of(rivals) as (twins, mirror):
        twins.part()
        twins.is_watch_paused, returns = not is_seen, mirror.returns
        await mirror.transact(lambda _: put("deleted/lost"), wait=is_seen)
        for number in range(later_writes):
            await write_a_fact(twins.second, f"deleted/rival{number}")
        twins.swap()
        await problem_of(mirror, "rolled back")
        assert mirror.returns == returns and not any("rival" in name for name in mirror.view.deletions)


async def test_a_fact_is_not_skipped_that_took_the_revision_of_a_lost_heartbeat(rivals):
    async with twins_of(rivals) as (twins, mirror):
        twins.part()
        await mirror.reach(await twins.first.commit(put("beat/x")))
        await write_a_fact(twins.second, "deleted/hidden")
        twins.swap()
        assert await catches_up(mirror, twins.second) and "hidden" in mirror.view.deletions


async def test_a_node_is_not_taken_for_alive_by_a_heartbeat_that_was_lost(rivals):
    async with twins_of(rivals) as (twins, mirror):
        twins.part()
        await mirror.reach(await twins.first.commit(put("alive/x", b'{"incarnation":0}')))
        await twins.second.commit(put("other/key"))
        twins.swap()
        assert await catches_up(mirror, twins.second) and not mirror.view.presence


async def test_a_history_that_is_compacted_is_read_afresh(rivals):
    async with twins_of(rivals) as (twins, mirror):
        twins.is_watch_paused = True
        revisions = [await write_a_fact(twins, f"deleted/later{number}") for number in range(3)]
        assert rivals[1].etcdctl(0, "compact", str(revisions[-1]))
        twins.swap()
        assert await catches_up(mirror, twins.second) and twins.reads == 2


async def test_a_damaged_fact_that_was_written_over_does_not_stop_a_node_for_good(rivals):
    async with twins_of(rivals) as (twins, mirror):
        twins.is_watch_paused = True
        for value in (b"[]", b"1"):
            await twins.commit(lineage.following(lineage.NOWHERE, "another", put("deleted/damaged", value)))
        twins.swap()
        assert await catches_up(mirror, twins.second) and twins.reads == 2


async def test_a_node_whose_member_dies_reads_nothing_again(tmp_path):
    with Members(tmp_path) as members:
        await asyncio.to_thread(members.found_steadily)
        async with members.client(0, 1, 2) as ledger, following(ledger) as mirror, members.client(1) as other:
            await mirror.transact(lambda _: put("deleted/before"))
            view = mirror.view
            members.kill(0)
            await write_a_fact(other, "deleted/after")
            assert await catches_up(mirror, other) and mirror.view is view

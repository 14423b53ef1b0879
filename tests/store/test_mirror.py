"""A node's view follows only a ledger that is whole and that it can write to."""

import asyncio
import sqlite3
from contextlib import closing

import pytest

from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.cluster.placement import serving
from exactmerge.rounds.state.ledger import Change, Is, Put, Snapshot, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.ledger.sqlite import SqliteLedger
from exactmerge.server.replica.mirror import Mirror
from tests.store.common.mirror import following, problem_of, put


def copy(source, target):
    with closing(sqlite3.connect(source, timeout=60)) as reading, closing(sqlite3.connect(target, timeout=60)) as to:
        reading.backup(to)


@pytest.fixture
async def ledger(tmp_path):
    yield (ledger := SqliteLedger(tmp_path / "ledger.db"))
    await ledger.close()


async def test_a_file_that_is_put_back_under_a_running_node_is_refused(ledger, tmp_path):
    async with following(ledger) as mirror:
        copy(tmp_path / "ledger.db", tmp_path / "copy.db")
        await mirror.transact(lambda _: put("deleted/m1"))
        copy(tmp_path / "copy.db", tmp_path / "ledger.db")
        await problem_of(mirror, "rolled back")
        with pytest.raises(Unavailable):
            await mirror.transact(lambda _: put("deleted/m2"))


async def test_a_watch_ends_if_the_file_is_replaced_by_one_that_has_moved_on_further(ledger, tmp_path):
    other = SqliteLedger(tmp_path / "other.db")
    for key in "bc":
        await other.commit(put(key))
    await other.close()
    watch = ledger.watch(await ledger.commit(put("a")) - 1)
    assert [change.key for change in await anext(watch)] == ["a"]
    copy(tmp_path / "other.db", tmp_path / "ledger.db")
    with pytest.raises(Unavailable, match="replaced"):
        await anext(watch)


async def test_a_write_that_lands_in_another_history_than_the_views_is_not_confirmed(ledger, tmp_path):
    other = SqliteLedger(tmp_path / "other.db")
    async with following(ledger) as mirror:
        await mirror.transact(lambda _: put("deleted/m1"))
        ledger.commit = other.commit
        with pytest.raises(Unavailable, match="went back"):
            await mirror.transact(lambda _: put("deleted/m2"))
    await other.close()


async def test_no_write_lands_in_a_ledger_that_was_swapped_in_and_has_a_higher_revision(ledger, tmp_path):
    other = SqliteLedger(tmp_path / "other.db")
    async with following(ledger) as mirror:
        await mirror.transact(lambda _: put("deleted/m1"))
        copy(tmp_path / "ledger.db", tmp_path / "other.db")
        await mirror.commit(put("deleted/m2"))
        async with following(other) as unaware:
            for _ in range(5):
                await unaware.transact(lambda _: put("deleted/m3"))
        ledger.commit = other.commit
        with pytest.raises(Unavailable, match="went back"):
            await mirror.transact(lambda view: Transaction((view.unchanged("deleted/m4"),), (Put("deleted/m4", b"1"),)))
    assert "deleted/m4" not in [fact.key for fact in (await other.snapshot()).entries]
    await other.close()


async def test_a_swap_between_two_writes_that_began_together_does_not_hide_the_first(ledger, tmp_path):
    other, turn = SqliteLedger(tmp_path / "other.db"), asyncio.Lock()

    async def swapping(transaction):
        async with turn:
            return await (targets.pop() if targets else other.commit)(transaction)

    async with following(ledger) as mirror:
        await mirror.transact(lambda _: put("deleted/m1"))
        copy(tmp_path / "ledger.db", tmp_path / "other.db")
        await other.commit(put("beat/b"))
        targets, ledger.commit = [ledger.commit], swapping
        writes = (mirror.commit(put(f"deleted/{name}")) for name in ("m2", "m3"))
        first, second = await asyncio.gather(*writes, return_exceptions=True)
        assert isinstance(first, int) and isinstance(second, Unavailable)
        assert "rolled back" in mirror.witness.objection(View.of(await other.snapshot()))
    await other.close()


async def test_a_swap_during_a_write_does_not_hide_what_the_node_saw_meanwhile(ledger, tmp_path):
    other, same = SqliteLedger(tmp_path / "other.db"), SqliteLedger(tmp_path / "ledger.db")

    async def swapping(transaction):
        async with following(same) as peer:
            await mirror.reach(await peer.commit(put("deleted/m2")))
        return await other.commit(transaction)

    async with following(ledger) as mirror:
        await mirror.transact(lambda _: put("deleted/m1"))
        copy(tmp_path / "ledger.db", tmp_path / "other.db")
        await other.commit(put("beat/b"))
        ledger.commit = swapping
        await mirror.commit(put("deleted/m3"))
        assert mirror.witness.objection(View.of(await other.snapshot()))
        assert mirror.witness.objection(View.of(await same.snapshot()))
    await asyncio.gather(other.close(), same.close())


async def test_writes_that_wait_together_share_a_revision_and_only_one_of_two_rivals_lands(ledger):
    def claim(key, value):
        return lambda view: None if key in view.raw else Transaction((view.unchanged(key),), (Put(key, value),))

    async with following(ledger) as mirror:
        rules = [claim(f"deleted/{name}", value) for value in (b"1", b"2") for name in "zyx"]
        await asyncio.gather(*map(mirror.transact, rules))
        assert list(mirror.view.deletions.items()) == [("x", 1), ("y", 1), ("z", 1)]
        assert len({mirror.view.revision_of(f"deleted/{name}") for name in "xyz"}) == 1


async def test_a_write_whose_guard_never_holds_keeps_no_other_from_landing(ledger):
    async def hopeless():
        while True:
            await mirror.commit(Transaction((Is("absent", 1),), (Put("deleted/m1", b"1"),)), is_alone=False)

    async with following(ledger) as mirror:
        rivals = [asyncio.create_task(hopeless()) for _ in range(3)]
        await mirror.transact(lambda _: put("deleted/m2"))
        assert list(mirror.view.deletions) == ["m2"]
        for rival in rivals:
            rival.cancel()


async def test_a_write_whose_outcome_is_unknown_ends_its_stretch(ledger, monkeypatch):
    async def lose_the_answer(transaction):
        await SqliteLedger.commit(ledger, transaction)
        raise Unavailable("no answer")

    async with following(ledger) as mirror:
        with monkeypatch.context() as patch, pytest.raises(Unavailable):
            patch.setattr(ledger, "commit", lose_the_answer)
            await mirror.commit(put("deleted/m1"))
        await mirror.transact(lambda _: put("deleted/m2"))
        await mirror.transact(lambda _: put("deleted/m3"))
        assert len(mirror.view.lineage.ends) == 2


async def test_a_node_whose_first_write_a_recovery_overtakes_does_not_refuse_the_new_ledger(ledger):
    async with following(ledger) as mirror:
        empty = mirror.view
        mirror.view = View(empty.revision)  # Its watch is slow.
        await mirror.commit(put("cluster", b'{"id":"first","copies":1}'))
        assert mirror.witness.objection(View.of(Snapshot(2, [Change("founding", b'{"id":"new"}', 2)]))) is None


async def test_a_damaged_fact_is_never_taken_in_and_only_the_admin_is_told_its_key(ledger, tmp_path):
    async with following(ledger) as mirror:
        await mirror.transact(lambda _: put("deleted/secret"))
    with closing(sqlite3.connect(tmp_path / "ledger.db", timeout=60)) as file, file:
        (value,) = file.execute("SELECT value FROM entries ORDER BY key").fetchone()
        file.execute("UPDATE entries SET value = ? WHERE value = ?", (value.replace(b"1", b"9"), value))
    mirror = Mirror(ledger, "a", Witness())
    running = asyncio.create_task(mirror.run())
    assert "secret" not in await problem_of(mirror, "damaged")
    assert "deleted/secret" in mirror.whole_problem and not mirror.view.deletions
    running.cancel()
    await asyncio.wait([running])


@pytest.mark.parametrize(("key", "value"), [("cluster", b'{"format":999,"id":"c","copies":1}'), ("deleted/m2", b"[]")])
def test_a_view_takes_in_nothing_of_changes_that_it_cannot_all_read(key, value):
    facts = [Change("node/a", b'{"url":"u","zone":"z"}', 1), Change("alive/a", b'{"incarnation":1}', 2)]
    view, before = (View.of(Snapshot(2, facts)) for _ in range(2))
    changes = [Change("alive/a", None, 3), Change("deleted/m1", b"1", 4), Change("stretch/s", b"1", 4)]
    with pytest.raises(ExactMergeError):
        view.apply([*changes, Change(key, value, 4)])
    assert serving(view) == ["a"] and view == before

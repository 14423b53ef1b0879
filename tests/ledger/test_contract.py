"""What ledger/interface.py promises, on SQLite and on three real etcd members with TLS."""

import asyncio
import random
from contextlib import aclosing

import pytest

from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds.state.ledger import MOST_OPERATIONS, Change, Delete, Is, NotWritten, Put, Reached, Transaction
from exactmerge.server.ledger import etcd, etcd_pages
from exactmerge.server.ledger.sqlite import SqliteLedger
from tests.ledger.members import Members


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    with Members(tmp_path_factory.mktemp("etcd"), tls=True) as members:
        members.found_steadily()
        yield members


@pytest.fixture
def usual_members(tmp_path):
    """The others grant no short lease."""
    with Members(tmp_path, tls=True) as members:
        members.found()
        yield members


@pytest.fixture(params=["sqlite", "etcd"])
async def clients(request, tmp_path, monkeypatch):
    """Three clients of one empty ledger. Nothing fails here, so they wait out any stall of the machine."""
    for limit in ("sqlite.CALL_DEADLINE_S", "etcd.CALL_DEADLINE_S", "etcd.PROBE_TRY_S"):
        monkeypatch.setattr(f"exactmerge.server.ledger.{limit}", 60)
    if request.param == "sqlite":
        clients = [SqliteLedger(tmp_path / "new folder" / "ledger.db") for _ in range(3)]
    else:
        members = request.getfixturevalue("members" if request.param == "etcd" else "usual_members")
        clients = [members.ledger(i, (i + 1) % 3, (i + 2) % 3) for i in range(3)]
    await asyncio.gather(*[write(client, Delete("", prefix=True)) for client in clients])
    yield clients
    for client in clients:
        await client.close()


@pytest.fixture
def ledger(clients):
    return clients[0]


async def write(ledger, *writes, guards=()):
    return await ledger.commit(Transaction(tuple(guards), writes))


async def watch_until(ledger, after, last):
    batches = []
    async with asyncio.timeout(30), aclosing(ledger.watch(after)) as watch:
        async for batch in watch:
            batches.append(batch)
            if batch[-1].revision >= last:
                return batches


async def test_writes_land_together_at_one_revision(clients):
    revision = await write(clients[0], Put("b/é 診", b"\0\xff\n"), Put("a", b""))
    snapshot = await clients[1].snapshot()
    assert snapshot.revision == revision
    assert snapshot.entries == [Change("a", b"", revision), Change("b/é 診", b"\0\xff\n", revision)]


async def test_a_failed_guard_writes_nothing(ledger):
    first = await write(ledger, Put("a", b"1"), guards=[Is("a", 0)])
    before = await ledger.snapshot()
    for guard in (
        Is("a", 0),
        Is("a", first + 1),
        Is("absent", first),
        NotWritten("", first - 1),
        Reached("a", first + 1),
        Reached("absent", 1),
    ):
        assert await write(ledger, Put("b", b"2"), Delete("a"), guards=[Is("a", first), guard]) is None
    assert await ledger.snapshot() == before
    assert await write(ledger, Put("b", b"2"), guards=[Reached("a", first), Reached("a", first - 1)])


async def test_a_prefix_guard_sees_only_its_own_keys(ledger):
    inside = await write(ledger, Put("r/1/診", b""), Put("r/1/gone", b""))
    await write(ledger, Put("r/1", b""), Put("r/10/a", b""), Delete("r/1/gone"))
    assert await write(ledger, Put("x", b""), guards=[NotWritten("r/1/", inside), NotWritten("none/", 0)])
    assert await write(ledger, Put("x", b""), guards=[NotWritten("r/1/", inside - 1)]) is None


async def test_writes_that_change_nothing_take_no_revision(ledger):
    revision = await write(ledger, Put("a", b""))
    assert await write(ledger, Delete("absent"), Delete("b", prefix=True)) == revision
    assert await write(ledger, guards=[Is("a", revision)]) == revision
    assert await write(ledger, guards=[Is("a", 0)]) is None


async def test_one_of_many_racing_writers_wins(clients, monkeypatch):
    monkeypatch.undo()  # All are answered within the usual limits.
    claims = (write(clients[i % 3], Put("seat", b"%d" % i), guards=[Is("seat", 0)]) for i in range(150))
    told = {i: revision for i, revision in enumerate(await asyncio.gather(*claims)) if revision}
    [seat] = (await clients[0].snapshot()).entries
    assert told == {int(seat.value): seat.revision}


async def test_concurrent_commits_each_get_a_revision_and_reach_a_live_watch_in_order(clients):
    start = (await clients[0].snapshot()).revision
    watching = asyncio.create_task(watch_until(clients[2], start, start + 300))
    revisions = await asyncio.gather(*[write(clients[i % 2], Put(f"k{i}", b"v")) for i in range(300)])
    expected = [Change(f"k{i}", b"v", revisions[i]) for i in sorted(range(300), key=revisions.__getitem__)]
    assert [change for batch in await watching for change in batch] == expected


async def test_random_transactions_match_a_dictionary(clients):
    chance, keys = random.Random(1), ["a", "a/", "a/1", "a/2", "ab", "b", "é"]
    start = revision = (await clients[0].snapshot()).revision
    model, history = {}, []
    for step in range(200):
        key, other = chance.sample(keys, 2)
        written = model[other].revision if other in model else 0
        recent = max(0, revision - chance.randrange(4))
        guard = chance.choice([Is(other, written), Is(other, 0), NotWritten(other, recent)])
        if isinstance(guard, Is):
            holds = guard.revision == written
        else:
            holds = all(entry.revision <= guard.after for name, entry in model.items() if name.startswith(other))
        action = chance.choice([Put(key, b"%d" % step), Put(key, b""), Delete(key), Delete(key, prefix=True)])
        if isinstance(action, Put):
            changes = [Change(key, action.value, revision + 1)]
        else:
            names = [name for name in sorted(model) if name == key or (action.prefix and name.startswith(key))]
            changes = [Change(name, None, revision + 1) for name in names]
        if holds and changes:
            revision += 1
            history += changes
            model = {k: v for k, v in (model | {c.key: c for c in changes}).items() if v.value is not None}
        assert await write(chance.choice(clients), action, guards=[guard]) == (revision if holds else None)
    assert (await clients[1].snapshot()).entries == [model[key] for key in sorted(model)]
    assert [change for batch in await watch_until(clients[2], start, revision) for change in batch] == history


async def test_a_snapshot_of_many_pages_is_of_one_revision(clients, monkeypatch):
    monkeypatch.setattr(etcd_pages, "PAGE_KEYS", 7)

    keys = sorted([*"Aabz~", *(f"{first}{i:02}" for first in "0Aabkz~" for i in range(15))])

    async def rewrite():
        return await write(clients[1], *[Put(key, b"") for key in keys])

    async def keep_rewriting():
        while not snapshots:
            await rewrite()

    await rewrite()
    snapshots, writer = [], asyncio.create_task(keep_rewriting())
    snapshots = [await clients[0].snapshot() for _ in range(5)]
    await writer  # A write that was given up could land in the next test.
    for snapshot in snapshots:
        assert snapshot.entries == [Change(key, b"", snapshot.revision) for key in keys]


async def test_a_watch_never_splits_a_revision_however_large(ledger):
    start = (await ledger.snapshot()).revision
    keys = [f"{i:04}" + "k" * 4000 for i in range(1000)]
    for first in range(0, 1000, 100):
        await write(ledger, *[Put(key, b"v" * 6000) for key in keys[first : first + 100]])
    last = await write(ledger, Delete("", prefix=True))
    batches = await watch_until(ledger, start, last)
    assert [change.key for batch in batches for change in batch] == keys + keys
    revisions = [revision for batch in batches for revision in {change.revision for change in batch}]
    assert sorted(revisions) == list(range(start + 1, last + 1))


async def test_a_watch_follows_the_deletion_of_a_very_large_round(ledger):
    """If etcd were asked to send it in fragments, it would take a minute."""
    keys = [f"{i:05}" for i in range(80_000)]
    for first in range(0, len(keys), MOST_OPERATIONS):
        start = await write(ledger, *[Put(key, b"") for key in keys[first : first + MOST_OPERATIONS]])
    last = await write(ledger, Delete("", prefix=True))
    [batch] = await asyncio.wait_for(watch_until(ledger, start, last), 20)
    assert [change.key for change in batch] == keys


async def test_compaction_ends_only_the_watches_that_need_what_it_forgot(ledger, request):
    put = await write(ledger, Put("a", b""), Put("b", b""))
    deleted = await write(ledger, Delete("a"))
    for revision in (deleted, deleted, put, 0):
        await ledger.compact(revision)
    if isinstance(ledger, etcd.EtcdLedger):  # A node leaves it to etcd, which may have other users.
        assert await watch_until(ledger, put - 1, deleted)
        members = request.getfixturevalue("members")
        # It takes seconds if these members have had the very large round.
        assert members.etcdctl(0, "compaction", "--physical", "--command-timeout=120s", str(put))
    else:
        with pytest.raises(Unavailable):
            await ledger.compact(deleted + 100)
    assert await watch_until(ledger, put, deleted) == [[Change("a", None, deleted)]]
    with pytest.raises(Unavailable, match="compacted"):
        await watch_until(ledger, put - 1, deleted)
    assert (await ledger.snapshot()).entries == [Change("b", b"", put)]


@pytest.mark.parametrize("clients", ["sqlite", "usual etcd"], indirect=True)
async def test_a_lease_keeps_its_keys_only_while_it_is_renewed(clients):
    kept, dropped = await clients[0].grant(3), await clients[0].grant(2)
    revision = await write(clients[0], Put("kept", b"", kept), Put("dropped", b"", dropped), Put("freed", b"", dropped))
    revision = await write(clients[0], Put("freed", b""))
    watching = asyncio.create_task(watch_until(clients[1], revision, revision + 1))
    for _ in range(8):
        assert await clients[0].renew(kept) >= revision
        await asyncio.sleep(0.5)
    assert await watching == [[Change("dropped", None, revision + 1)]]
    assert await clients[0].renew(dropped) is None
    assert await write(clients[0], Put("other", b""), Put("dropped", b"", dropped)) is None
    assert await watch_until(clients[1], revision + 1, revision + 2) == [[Change("kept", None, revision + 2)]]
    assert [entry.key for entry in (await clients[0].snapshot()).entries] == ["freed"]


async def test_transactions_up_to_the_limits_land_and_larger_ones_are_refused(ledger):
    puts = [Put(f"k{i}", b"v" * 11_700) for i in range(MOST_OPERATIONS)]
    assert await write(ledger, *puts, guards=[Is(put.key, 0) for put in puts])
    overlapping = [[Put("a", b""), Put("a", b"")], [Delete("a", prefix=True), Put("ab", b"")]]
    for writes in ([Put(f"n{i}", b"") for i in range(MOST_OPERATIONS + 1)], [Put("a", bytes(2 << 20))], *overlapping):
        with pytest.raises(Refused):
            await write(ledger, *writes)


async def test_a_closed_ledger_is_unavailable(ledger):
    await ledger.close()
    with pytest.raises(Unavailable):
        await write(ledger, Put("a", b""))

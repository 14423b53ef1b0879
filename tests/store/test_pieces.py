import asyncio
import os
from contextlib import closing
from itertools import pairwise

import pytest
from blake3 import blake3

from exactmerge.errors import Damaged, Unavailable
from exactmerge.formats.pack import HELD_BYTES, SMALL_BYTES, Checker, Header, digest
from exactmerge.rounds.cluster.disk_room import Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.asyncio_tools import Budget
from exactmerge.server.files import File, Files
from exactmerge.server.host import Threads
from exactmerge.server.store import disk
from exactmerge.server.store.intake import Cut, Source, copy_in, keeping_the_rest
from exactmerge.server.store.meter import Meter

PARTS = [b"", os.urandom(50), b"", b"", os.urandom(7), b""]


@pytest.fixture
def files():
    with closing(Files()) as opened:
        yield opened


@pytest.mark.parametrize("step", [1, 7, 50, 1000])
def test_every_flipped_byte_is_found_however_the_stream_is_cut(step):
    def check(data):
        checker = Checker(Header.of(PARTS))
        for offset in range(0, len(data), step):
            checker.feed(data[offset : offset + step])

    whole = b"".join(PARTS)
    check(whole)
    for position in range(len(whole)):
        with pytest.raises(Damaged):
            check(whole[:position] + bytes([whole[position] ^ 1]) + whole[position + 1 :])


async def test_a_source_gives_exact_amounts_and_holds_what_came_before_a_cut():
    async def chunks():
        for chunk in (b"ab", b"", b"cdefg", b"h"):
            yield chunk

    source = Source(chunks())
    assert [await source.read(size) for size in (3, 0, 2)] == [b"abc", b"", b"de"]
    with pytest.raises(Cut):
        await source.read(4)
    assert b"".join(source.held) == b"fgh"


@pytest.mark.parametrize("arrived", [1000, disk.STEP_BYTES + 1000])
async def test_what_is_kept_of_a_cut_copy_is_its_true_start(tmp_path, files, arrived):
    data = os.urandom(2 * disk.STEP_BYTES)
    header, store = Header.of([data]), disk.Disk(tmp_path, None, Meter(), files, *[Threads(1, "disk")] * 2)

    async def chunks():
        yield data[:arrived]

    partial, source = store.begin(BlobId("m", 1, header.name), header.total_size, Reserve()), Source(chunks())
    with pytest.raises(Cut):
        await keeping_the_rest(partial, source, copy_in(partial, header, source))
    size, path = store.longest_start(partial.blob)
    assert size == (len(header.raw) + arrived if arrived > disk.STEP_BYTES else 0)
    assert not size or path.read_bytes() == (header.raw + data)[:size]


async def test_a_budget_refuses_in_time_and_gets_everything_back():
    budget, order = Budget(10, "things"), []

    async def use(name, amount):
        async with budget.claim(amount, 5):
            order.append(name)

    async with budget.claim(6, 1):
        with pytest.raises(Unavailable, match="no room"):
            async with budget.claim(6, 0.01):
                pass
        tasks = [asyncio.create_task(use(*claim)) for claim in (("gone", 8), ("huge", 99), ("small", 1))]
        await asyncio.sleep(0)
        tasks[0].cancel()
    await asyncio.gather(*tasks[1:])
    assert order == ["huge", "small"]
    async with budget.claim(10, 0.01):
        pass


async def test_only_the_newest_blobs_stay_cached_and_all_read_back_whole(tmp_path, monkeypatch, files):
    monkeypatch.setattr(disk, "WARM_BYTES", 500)
    let_go = []
    monkeypatch.setattr(File, "uncache", lambda file: let_go.append(os.fstat(file.fd).st_ino))
    threads = Threads(4, "disk")
    store, blobs = disk.Disk(tmp_path, None, Meter(), files, threads, threads), []
    for number in range(4):
        parts = [bytes([number]) * 40, b"", b"other"]
        header = Header.of(parts)
        blobs.append(BlobId("m", 1, header.name))
        partial = store.begin(blobs[-1], header.total_size, Reserve())
        await partial.append(lambda pack=(header.raw, *parts): pack)
        await partial.commit()
    threads.shutdown()
    assert sorted(let_go) == sorted(store.path(blob).stat().st_ino for blob in blobs[:2])
    for number, blob in enumerate(blobs):
        assert store.read_parts(blob, [2, 0, 1])[1] == [b"other", bytes([number]) * 40, b""]
    assert len(let_go) == 4


@pytest.mark.parametrize("size", [0, HELD_BYTES, HELD_BYTES + 1, SMALL_BYTES, SMALL_BYTES + 1])
def test_a_small_part_has_the_same_hash_in_steps(size):
    data = os.urandom(size)
    assert digest(data) == blake3(data).hexdigest()


@pytest.mark.parametrize("lost", range(5))
async def test_any_missing_blob_is_noticed_within_one_pass(tmp_path, monkeypatch, files, lost):
    monkeypatch.setattr(disk, "BLOBS_A_LOOK", 2)
    store = disk.Disk(tmp_path, None, Meter(), files, *[Threads(4, "disk")] * 2)
    for number in range(5):
        store.path(blob := BlobId("m", number, "0" * 64)).touch()
        store.add(blob, 0, is_cold=True)
    assert all([await store.seems_whole() for _ in range(4)])
    store.path(list(store.blobs)[lost]).unlink()
    assert not all([await store.seems_whole() for _ in range(3)])


async def test_a_cold_blob_leaves_the_cache_as_it_is_written(tmp_path, monkeypatch, files):
    monkeypatch.setattr(disk, "COLD_SYNC_BYTES", 100)
    let_go = []
    monkeypatch.setattr(File, "uncache", lambda file: let_go.append(os.fstat(file.fd).st_size))
    store, parts = (
        disk.Disk(tmp_path, None, Meter(), files, *[Threads(4, "disk")] * 2),
        [os.urandom(950), b"", b"other"],
    )
    header = Header.of(parts)
    partial = store.begin(BlobId("m", 1, header.name), header.total_size, Reserve(), is_cold=True)
    await partial.extend([header.raw, *parts])
    await partial.commit()
    assert let_go[-1] == header.total_size and all(b - a < 200 for a, b in pairwise([0, *let_go]))
    assert store.read_parts(partial.blob, [0, 1, 2])[1] == parts


async def test_a_budget_serves_by_priority_and_forgets_those_that_gave_up():
    budget, served = Budget(1, "things"), []

    async def use(name, priority):
        async with budget.claim(1, 10, priority):
            served.append(name)

    async with budget.claim(1, None):
        users = [asyncio.create_task(use(*item)) for item in [("a", 0), ("b", 5), ("c", 0), ("d", 9), ("e", 5)]]
        await asyncio.sleep(0)
        with pytest.raises(Unavailable):
            async with budget.claim(1, 0.01):
                pass
        assert budget.waiting == 5
    await asyncio.gather(*users)
    assert served == list("dbeac")

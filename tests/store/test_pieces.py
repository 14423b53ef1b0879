import asyncio
import os
import time

import pytest

from exactmerge.errors import Damaged, Unavailable
from exactmerge.formats.pack import Header
from exactmerge.rounds.facts import BlobId
from exactmerge.store import disk, turns
from exactmerge.store.intake import Checker, Cut, Source
from exactmerge.store.meter import Meter
from exactmerge.store.waiting import Budget

PARTS = [b"", os.urandom(50), b"", b"", os.urandom(7), b""]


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


@pytest.mark.parametrize(
    ("loop_is_busy", "peers_bytes_per_s", "makes_way"),
    [(False, None, True), (False, 1e9, True), (True, None, False), (False, 1.0, False)],
)
async def test_an_upload_makes_way_only_if_its_own_link_is_why_it_is_slow(
    loop_is_busy, peers_bytes_per_s, makes_way, monkeypatch
):
    monkeypatch.setattr(turns, "SLOW_S", 0.02)
    monkeypatch.setattr(turns.time, "thread_time", time.monotonic if loop_is_busy else lambda: 0.0)
    called, received = [], Meter()
    for _ in range(3 if peers_bytes_per_s else 0):
        received.sample(1 << 20, (1 << 20) / peers_bytes_per_s)

    async def chunks():
        for _ in range(100):
            await asyncio.sleep(0.001)
            yield b"x"

    assert await Source(chunks(), turns.Turn(1, lambda: called.append(True), received)).read(100) == b"x" * 100
    assert called == [True] * makes_way


async def test_only_the_newest_blobs_stay_cached_and_all_read_back_whole(tmp_path, monkeypatch):
    monkeypatch.setattr(disk, "WARM_BYTES", 500)
    let_go = []
    monkeypatch.setattr(disk.OpenFile, "uncache", lambda file: let_go.append(os.fstat(file.fd).st_ino))
    store, blobs = disk.Disk(tmp_path, None, Meter()), []
    for number in range(4):
        parts = [bytes([number]) * 40, b"", b"other"]
        header = Header.of(parts)
        blobs.append(BlobId("m", 1, header.name))
        partial = await store.begin(blobs[-1], header.total_size, 0)
        await partial.append(lambda pack=(header.raw, *parts): pack)
        await partial.commit()
    store.threads.shutdown()
    assert sorted(let_go) == sorted(store.path(blob).stat().st_ino for blob in blobs[:2])
    for number, blob in enumerate(blobs):
        assert store.read_parts(blob, [2, 0, 1])[1] == [b"other", bytes([number]) * 40, b""]
    assert len(let_go) == 4

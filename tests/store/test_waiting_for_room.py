"""What must not be lost or held up while a node has no room for something else."""

import asyncio
from collections import defaultdict
from contextlib import closing
from types import SimpleNamespace

import pytest

from exactmerge import Unavailable
from exactmerge.rounds.cluster.disk_room import Reserve
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.files import Files
from exactmerge.server.store import writing
from exactmerge.server.store.catalog import Address, PieceCache
from tests.store.common.folder import BLOB, disk_in

OVER_THE_SPARE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="free room is kept for the first in line")


@pytest.mark.parametrize("small", [1, pytest.param(300, marks=OVER_THE_SPARE)])
async def test_a_small_models_piece_is_sent_while_a_large_one_waits_for_a_slow_reader(small):
    sizes, go_on = {"medium": 500, "large": 600, "small": small}, asyncio.Event()

    async def read(blob, _):
        return [bytes(sizes[blob.model_id])]

    async def send(model):
        async with cache.hold(Address(BlobId(model, 0, "hash"), 0, sizes[model])):
            if model == "medium":
                await go_on.wait()

    cache = PieceCache(SimpleNamespace(reader=SimpleNamespace(read=read)), 1000, 10_000)
    sends = [asyncio.create_task(send(model)) for model in sizes]
    for _ in range(100):
        await asyncio.sleep(0)
    is_sent = sends[-1].done()
    go_on.set()
    await asyncio.gather(*sends)
    assert is_sent


@pytest.mark.parametrize("small", [1, 100, 250])
async def test_a_small_model_pulls_piece_after_piece_and_keeps_no_large_one_waiting(small):
    sizes, ends, sending = {"medium": 500, "large": 600, "small": small}, defaultdict(asyncio.Event), []

    async def read(blob, _):
        return [bytes(sizes[blob.model_id])]

    async def send(model, part):
        async with cache.hold(Address(BlobId(model, 0, "hash"), part, sizes[model])):
            sending.append((model, part))
            await ends[model, part].wait()

    async def settled():
        for _ in range(50):
            await asyncio.sleep(0)
        return sending[-1]

    cache, sends = PieceCache(SimpleNamespace(reader=SimpleNamespace(read=read)), 1000, 10_000), []
    for piece in [("small", 0), ("medium", 0), ("large", 0), *(("small", part) for part in range(1, 20))]:
        sends.append(asyncio.create_task(send(*piece)))
        assert await settled() == (("medium", 0) if piece[0] == "large" else piece)
        if piece[0] == "small" and piece[1] < 19:
            ends[piece].set()
            await settled()
    ends["medium", 0].set()
    assert await settled() == ("large", 0)
    for end in ends.values():
        end.set()
    await asyncio.gather(*sends)


async def test_a_resume_that_cannot_fit_leaves_its_start(tmp_path, monkeypatch):
    monkeypatch.setattr(writing.disk_room, "need_of", lambda *_: writing.Need.NEW)
    monkeypatch.setattr(writing.disk_room, "reserve", lambda *_: Reserve())
    with closing(Files()) as files:
        disk, holdings = disk_in(tmp_path, files, limit=80), SimpleNamespace(node="a", incarnation=1)
        monkeypatch.setattr(writing.disk_room, "is_for_a_round", lambda *_: True)
        mirror = SimpleNamespace(is_refusing=False, view=SimpleNamespace(gone=()))
        writer, partial = writing.Writer(holdings, None, mirror, disk, None, None), disk.begin(BLOB, 100, Reserve())
        await partial.extend([bytes(70)])
        partial.abandon(keep=True)
        with pytest.raises(Unavailable, match="too full"):
            await writer.resume(BLOB, 100)
        assert disk.longest_start(BLOB)[0] == 70

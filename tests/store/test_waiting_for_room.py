"""What must not be lost or held up while a node has no room for something else."""

import asyncio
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing passes a piece that waits for a slow reader")
async def test_a_small_models_piece_is_sent_while_a_large_one_waits_for_a_slow_reader():
    sizes, go_on = {"medium": 500, "large": 600, "small": 1}, asyncio.Event()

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a resume's own start makes way for its rest")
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

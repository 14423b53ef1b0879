"""The heads that an upload is checked against can be read, whatever else the node is doing."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np

from exactmerge.arithmetic.head import advance, first_head
from exactmerge.codec.head import encode_head
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server.store import catalog

WIDTH, RANK = 1024, 16
LAYOUT = Layout(
    tensors=(),
    files=(),
    matrices=tuple(Matrix(f"{name}.weight", name, "linear", "F32", 32, WIDTH) for name in ("idle", "trained")),
    max_rank=RANK,
)
RANDOM = np.random.default_rng(0)
IDLE = first_head(32, WIDTH, RANK, 0)
OLD, _ = advance(IDLE, None, RANDOM.normal(0, 1e-3, (32, WIDTH)), 0)
NEW, _ = advance(OLD, None, RANDOM.normal(0, 1e-4, (32, WIDTH)), 0)


async def at_once(work):
    return work()


def test_a_head_is_read_while_downloads_hold_the_whole_cache(monkeypatch):
    data = memoryview(bytes(encode_head(NEW)))
    sent, wanted = (catalog.Address(BlobId("id", 1, name), 0, len(data)) for name in ("sent", "wanted"))
    reader = SimpleNamespace(read=mock.AsyncMock(return_value=[data]))
    versions = catalog.Catalog(SimpleNamespace(reader=reader, disk=SimpleNamespace(run=at_once)), len(data), 0, 1 << 30)
    versions.layout, versions._address = mock.AsyncMock(return_value=LAYOUT), mock.AsyncMock(return_value=wanted)
    monkeypatch.setattr(catalog, "ROOM_WAIT_S", 0.1)

    async def read():
        async with versions.updates.hold(sent):
            return await versions.head(None, 1, 1)

    assert np.array_equal(asyncio.run(read()).a, NEW.a)

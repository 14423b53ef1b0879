"""An upload is compared with older heads, whatever else the node is doing."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from exactmerge.arithmetic.head import advance, first_head, starting_factors
from exactmerge.arithmetic.types import Factors
from exactmerge.codec.head import encode_head
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.manifest import EMPTY, Manifest, Origin, Result
from exactmerge.formats.upload import Cover, record_buffers
from exactmerge.rounds.facts import BlobId
from exactmerge.rounds.rules import Offer
from exactmerge.server.gateway.inspecting import Inspection
from exactmerge.server.store import catalog
from exactmerge.server.store.waiting import Blocked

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
NEW, _ = advance(OLD, None, RANDOM.normal(0, 1e-4, (32, WIDTH)), 0)  # It has no signs of its own, as in 0.5.0.


async def at_once(work):
    return work()


def inspect(began, failure=None):
    """An upload that claims version 2. Only its second matrix has ever been trained."""

    async def get(_catalog, _model, version, matrix):
        if failure:
            raise failure
        return (IDLE, OLD)[matrix]

    def record(head):
        b, a = starting_factors(head, RANK, 1.0, 0)
        return b"".join(record_buffers(Factors(b + np.float32(1e-5), a, 1.0, RANK)))

    model = SimpleNamespace(entries={}, versions={1: None, 2: None}, policy=SimpleNamespace(upload_tolerance=0.0))
    call = SimpleNamespace(model=model, services=SimpleNamespace(heads=SimpleNamespace(get=get), catalog=None))
    start = Manifest("m", 2, "", None, tuple(Result("", *[EMPTY] * 4, head_norm) for head_norm in (0.0, 1.0)))
    offer = Offer("m", "", Cover("a", 2, "", 1, True), "", "", 100.0)
    inspection = Inspection(call, Origin("m", "id", LAYOUT, (1.0, 1.0), ()), start, offer, from_form=False)
    inspection.check([(0, record(IDLE), IDLE), (1, record(began), NEW)])
    asyncio.run(inspection.compare(at_once))
    inspection.finish()
    return inspection.measures().rank


def test_a_resumed_checkpoint_does_not_hide_behind_matrices_that_were_never_trained():
    assert inspect(NEW) == RANK
    with pytest.raises(Refused, match="descend from version 1"):
        inspect(OLD)


@pytest.mark.parametrize("failure", [Unavailable("a link is down"), Unavailable("full", "busy"), Damaged("one copy")])
def test_an_upload_is_not_judged_while_an_older_head_cannot_be_read(failure):
    with pytest.raises(Unavailable):
        inspect(OLD, failure)


@pytest.mark.parametrize("failure", [Refused("it has expired", "not_found"), Blocked("no node holds it", None)])
def test_an_older_head_that_is_gone_does_not_stop_the_rounds(failure, caplog):
    assert inspect(NEW, failure) == RANK
    assert "not compared with version 1" in caplog.text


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

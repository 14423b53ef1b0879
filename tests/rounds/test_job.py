"""A merger's job against a toy ledger, with no scheduler to cancel it in time."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import Factors
from exactmerge.codec.head import encode_head
from exactmerge.errors import Refused, Unavailable
from exactmerge.flow.memory import MemoryPlan
from exactmerge.formats.manifest import Manifest, Piece, Result
from exactmerge.formats.pack import digest
from exactmerge.formats.upload import record_buffers
from exactmerge.rounds import admin
from exactmerge.server.merger.following import Slice
from exactmerge.server.merger.job import Job
from exactmerge.server.merger.tools import Tools
from exactmerge.server.replica.mirror import Signals
from exactmerge.server.store.meter import Meters
from tests.rounds.toy import LAYOUT, Toy


class Node:
    """Stands in for the store, its mirror and the catalog."""

    def __init__(self, toy):
        self.node, self.mirror, self._toy = "a", self, toy
        self.writer, self.health, self.meters = self, self, Meters()

    def note_trouble(self, model_id, number, cause):
        """Nobody asks for a status."""

    def signals(self, model):
        return Signals()

    @property
    def view(self):
        return self._toy.view()

    async def transact(self, decide, step):
        assert self._toy.commit(decide(self.view))

    async def put(self, model_id, number, parts, header):
        return self._toy.placed(header.name)

    async def layout(self, model):
        return LAYOUT

    async def origin(self, model):
        return SimpleNamespace(norms=(4.0, 4.0))

    async def heads(self, model, version, shard):
        return [first_head(4, 4, 4, 0)]

    async def manifest(self, model, version):
        return Manifest("m", version, "origin", None, (Result("blob", *[Piece(0, "")] * 4, 0.0),) * 2)

    exact = manifest

    async def folded(self, name):
        """No version has a fold."""

    async def stored(self, model, version, shard, kinds, at_hand, is_exact=True):
        pieces = {
            "head": encode_head(first_head(4, 4, 4, 0)),
            "residual": np.full((4, 4), float(version)).tobytes(),
            "base": np.ones((4, 4), np.float32).tobytes(),
        }
        return [pieces.get(kind, b"") for kind in kinds]


@pytest.mark.parametrize("first_choice", [None, 1])
async def test_a_job_that_a_rollback_has_overtaken_records_nothing(first_choice):
    toy = Toy()
    toy.round()
    toy.round()
    node = Node(toy)
    tools = Tools(node, node, 1, MemoryPlan(1 << 30))
    if first_choice:
        assert toy.commit(admin.rollback(toy.view(), "m", 3, first_choice, False, 0))
    overtaken = Job(tools, toy.model(), LAYOUT, [0])
    assert toy.commit(admin.rollback(toy.view(), "m", 3, 0, False, 0))
    await asyncio.wait_for(overtaken.run(), 30)
    assert not toy.model().results
    await Job(tools, toy.model(), LAYOUT, [0]).run()
    assert list(toy.model().results) == [0]


async def test_a_residual_is_stored_packed_and_described_as_it_is_served():
    toy = Toy()
    toy.round()
    toy.round()
    assert toy.commit(admin.rollback(toy.view(), "m", 3, 1, False, 0))
    node = Node(toy)
    await Job(Tools(node, node, 1, MemoryPlan(1 << 30)), toy.model(), LAYOUT, [0]).run()
    result = toy.model().results[0].result
    assert result.residual == Piece(128, digest(np.ones((4, 4)).tobytes()))
    assert result.packed_bytes


async def test_a_job_that_waits_for_lost_data_leaves_the_room_to_others():
    toy = Toy()
    toy.round()
    toy.round()
    assert toy.commit(admin.rollback(toy.view(), "m", 3, 1, False, 0))
    node, asked = Node(toy), asyncio.Event()
    tools, read = Tools(node, node, 1, MemoryPlan(1 << 30)), node.stored

    async def lost(*_, **__):
        asked.set()
        raise Unavailable("no copy can be read")

    node.stored = lost
    waiting = asyncio.create_task(Job(tools, toy.model(), LAYOUT, [0]).run())
    await asked.wait()
    async with tools.finishing.claim(tools.memory.finishing, 10):
        assert not toy.model().results
    node.stored = read
    await asyncio.wait_for(waiting, 30)
    assert list(toy.model().results) == [0]


async def test_a_shard_whose_finishing_meets_damage_once_still_gets_the_rounds_update(monkeypatch):
    toy = Toy()
    toy.round()
    assert toy.commit(toy.accepting("x", "upload")) and toy.commit(toy.closing())
    sent = Factors(np.ones((4, 1), np.float32), np.ones((1, 4), np.float32), 1.0, 0)

    async def follow(*_):
        yield [Slice(toy.model().counted[0], {1: memoryview(b"".join(record_buffers(sent)))})]

    node, damage = Node(toy), [b"damaged in memory"]
    read = node.stored

    async def stored(model, version, shard, kinds, at_hand):
        pieces = zip(kinds, await read(model, version, shard, kinds, at_hand), strict=True)
        return [damage.pop() if damage and kind == "residual" else piece for kind, piece in pieces]

    node.stored = stored
    monkeypatch.setattr("exactmerge.server.merger.job.follow", follow)
    await Job(Tools(node, node, 1, MemoryPlan(1 << 30)), toy.model(), LAYOUT, [0]).run()
    assert not damage and toy.model().results[0].result.update_norm == 4


def test_a_ledger_of_a_later_format_asks_for_an_upgrade():
    toy = Toy()
    toy.put("cluster", {"format": 99, "id": "later", "copies": 3})
    with pytest.raises(Refused, match=r"ledger.*format 99.*upgrade exactmerge"):
        toy.view()

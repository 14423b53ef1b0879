"""A merger's job against a toy ledger, with no scheduler to cancel it in time."""

import asyncio

import numpy as np
import pytest

from exactmerge.arithmetic.types import Factors
from exactmerge.errors import Refused, Unavailable
from exactmerge.flow.memory import MemoryPlan
from exactmerge.formats.manifest import Piece
from exactmerge.formats.pack import digest
from exactmerge.formats.upload import record_buffers
from exactmerge.rounds import admin
from exactmerge.server.merger.following import Slice
from exactmerge.server.merger.job import Job
from exactmerge.server.merger.tools import Tools
from tests.rounds.common.job import Node
from tests.rounds.toy import LAYOUT, Toy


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

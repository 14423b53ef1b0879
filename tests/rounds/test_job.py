"""A merger's job against a toy ledger, with no scheduler to cancel it in time."""

import asyncio

import numpy as np
import pytest

from exactmerge.arithmetic.head import first_head
from exactmerge.errors import Refused, Unavailable
from exactmerge.flow.memory import MemoryPlan
from exactmerge.formats.manifest import Piece
from exactmerge.formats.pack import digest
from exactmerge.rounds import admin, backup
from exactmerge.rounds.facts import Member
from exactmerge.server.merger.job import Job, Tools
from exactmerge.server.store.meter import Meters
from exactmerge.server.store.waiting import Signal
from tests.rounds.toy import LAYOUT, Toy


class Node:
    """Stands in for the store, its mirror and the catalog."""

    def __init__(self, toy):
        self.node, self.mirror, self.changed, self._toy = "a", self, Signal(), toy
        self.meters = Meters()

    @property
    def view(self):
        return self._toy.view()

    async def transact(self, decide, step):
        assert self._toy.commit(decide(self.view))

    async def put(self, model_id, number, parts, header):
        return self._toy.placed(header.name)

    async def head(self, model, version, matrix):
        return first_head(4, 4, 4, 0)

    async def residual(self, model, version, matrix):
        return np.full((4, 4), float(version))

    async def base(self, model, version, matrix):
        return np.ones((4, 4), np.float32)


@pytest.mark.parametrize("first_choice", [None, 1])
async def test_a_job_that_a_rollback_has_overtaken_records_nothing(first_choice):
    toy = Toy()
    toy.round()
    toy.round()
    node = Node(toy)
    tools = Tools.create(node, node, 1, MemoryPlan(1 << 30))
    if first_choice:
        assert toy.commit(admin.rollback(toy.view(), "m", 3, first_choice, False, 0))
    overtaken = Job(tools, toy.model(), LAYOUT, [0])
    assert toy.commit(admin.rollback(toy.view(), "m", 3, 0, False, 0))
    await asyncio.wait_for(overtaken.run(), 30)
    assert not toy.model().results
    await Job(tools, toy.model(), LAYOUT, [0]).run()
    assert list(toy.model().results) == [0]


def test_a_backup_is_restored_only_on_a_ledger_that_is_as_new():
    old, new = Toy(), Toy()
    assert new.commit(admin.raise_format(new.view()))
    (from_old,), (from_new,) = (backup.snapshot(toy.view(), 0).models for toy in (old, new))
    assert (from_old.format, from_new.format) == (1, 2)
    for toy in (old, new):
        toy.keys = {key: change for key, change in toy.keys.items() if key.startswith(("cluster", "node/", "alive/"))}
    assert backup.begin(new.view(), from_old) and backup.begin(new.view(), from_new)
    with pytest.raises(Refused, match="upgrade"):
        backup.begin(old.view(), from_new)


@pytest.mark.parametrize("level", [1, 2])
async def test_a_residual_is_packed_only_if_every_member_can_read_that(level):
    toy = Toy()
    toy.round()
    toy.round()
    raising = admin.raise_format(toy.view())
    toy.put("node/absent", Member("http://absent", "absent", level))
    assert not toy.commit(raising)
    if raising := admin.raise_format(toy.view()):
        assert toy.commit(raising)
    assert toy.view().format == level and admin.raise_format(toy.view()) is None
    assert toy.commit(admin.rollback(toy.view(), "m", 3, 1, False, 0))
    node = Node(toy)
    await Job(Tools.create(node, node, 1, MemoryPlan(1 << 30)), toy.model(), LAYOUT, [0]).run()
    result = toy.model().results[0].result
    assert result.residual == Piece(128, digest(np.ones((4, 4)).tobytes()))
    assert bool(result.packed_bytes) == (level == 2)


async def test_a_job_that_waits_for_lost_data_leaves_the_room_to_others():
    toy = Toy()
    toy.round()
    toy.round()
    assert toy.commit(admin.rollback(toy.view(), "m", 3, 1, False, 0))
    node, asked = Node(toy), asyncio.Event()
    tools, read = Tools.create(node, node, 1, MemoryPlan(1 << 30)), node.residual

    async def lost(model, version, matrix):
        asked.set()
        raise Unavailable("no copy can be read")

    node.residual = lost
    waiting = asyncio.create_task(Job(tools, toy.model(), LAYOUT, [0]).run())
    await asked.wait()
    async with tools.finishing.claim(tools.memory.finishing, 10):
        assert not toy.model().results
    node.residual = read
    await asyncio.wait_for(waiting, 30)
    assert list(toy.model().results) == [0]


def test_a_ledger_of_a_later_format_asks_for_an_upgrade():
    toy = Toy()
    toy.put("cluster", {"format": 3, "id": "later", "copies": 3})
    with pytest.raises(Refused, match=r"ledger.*format 3.*upgrade exactmerge"):
        toy.view()

"""Which shards a node sums as others leave and come back."""

import asyncio
from types import SimpleNamespace

import pytest

from exactmerge.flow.memory import MemoryPlan
from exactmerge.flow.queueing import awaited
from exactmerge.formats.layout import Layout
from exactmerge.server.merger import scheduler
from exactmerge.server.merger.reserving import Work
from tests.rounds.toy import LAYOUT, Toy

WIDE = Layout((), (), LAYOUT.matrices[:1] * 12)


class IdleJob:
    def __init__(self, tools, model, layout, shards):
        self.shards = set(shards)
        self.work = Work("m", awaited)

    async def run(self):
        await asyncio.Event().wait()


@pytest.fixture
async def planner(monkeypatch):
    monkeypatch.setattr(scheduler, "Job", IdleJob)
    made = []

    def make(toy, layout):
        health, mirror = SimpleNamespace(is_degraded=bool), SimpleNamespace(view=toy.view())
        store = SimpleNamespace(node="a", mirror=mirror, health=health)
        tools = SimpleNamespace(store=store, cores=1, memory=MemoryPlan(1 << 30), handovers={})
        made.append(scheduler.Scheduler(tools, "m", layout))
        return made[0]

    yield make
    made[0]._keep(set())


@pytest.mark.parametrize("has_uploads, kept", [(True, 3), (False, 0)])
async def test_a_stand_in_keeps_a_few_begun_sums_when_their_owners_return(planner, has_uploads, kept):
    toy = Toy()
    if has_uploads:
        assert toy.commit(toy.accepting("x", "upload"))
    node = planner(toy, WIDE)
    for step in [lambda: toy.stop("b"), lambda: toy.stop("c"), lambda: toy.start("b"), lambda: toy.start("c"), int]:
        step()
        node._mirror.view = toy.view()
        node._arrange()
    own, summed = node._assigned.own, {shard for job in node._jobs for shard in job.shards}
    assert len(own) == 4 and own <= summed and len(summed - own) == kept


async def test_repeated_tiles_that_wait_for_their_head_do_not_keep_it_from_being_repeated(planner):
    toy, layout = Toy(), WIDE.sharded(tile_weights=4)
    assert toy.commit(toy.accepting("x", "upload")) and toy.commit(toy.closing())
    node = planner(toy, layout)
    node._arrange()
    others = [shard for shard in layout.shards if shard.number not in node._assigned.own]
    tiles, head = [one.number for one in others if one.tiles], next(one.number for one in others if one.heads)
    node._arrange(behind=tiles)
    assert 0 < len(node._repeated()) < len(tiles)
    node._arrange(behind=[head])
    assert head in node._repeated()


@pytest.mark.parametrize("tile_first", [False, True])
async def test_a_head_is_repeated_in_one_job_with_its_first_tile(planner, tile_first):
    """The spill's basis is found in a tile's sums."""
    toy, layout = Toy(), WIDE.sharded(tile_weights=4)
    assert toy.commit(toy.accepting("x", "upload")) and toy.commit(toy.closing())
    node = planner(toy, layout)
    node._arrange()
    head = next(shard.number for shard in layout.shards if shard.heads and shard.number not in node._assigned.own)
    node._arrange(behind=[head + 1] if tile_first else [])
    node._arrange(behind=[head])
    assert all(job.shards for job in node._jobs)
    node._arrange()
    assert {head, head + 1} in [job.shards for job in node._jobs]

"""Tiles wait for heads that other nodes make. No slow node and no lack of memory may turn that into a standstill."""

import asyncio

import pytest

from exactmerge.arithmetic.sums.closing import TileSum
from exactmerge.flow.memory import MemoryPlan
from exactmerge.flow.speculation import Pace
from exactmerge.rounds.cluster.shard_assignment import Assignment
from exactmerge.server.merger import keeping, results
from exactmerge.server.merger.finisher import Finisher
from exactmerge.server.merger.job import Job
from exactmerge.server.store.catalog import Catalog
from tests.drivers.programs import wait_until
from tests.faults.checker import Traffic, check
from tests.faults.workload import DEADLINE_S, Shape, Trainer
from tests.simulation.runner import simulate
from tests.simulation.seeds import SimulatedWorkload


def deal_heads_apart():
    """Each node's tiles wait for the next node's heads."""
    deal = Assignment.__init__

    def apart(self, model, work, table):
        deal(self, model, work, table)
        is_first = [not at or work[at - 1].part != one.part for at, one in enumerate(work)]
        seats = (one.part + first for one, first in zip(work, is_first, strict=True))
        self.owners = [self.working[seat % len(self.working)] for seat in seats]

    Assignment.__init__ = apart


def checked_round(cluster, prepare, rounds=1):
    """Returns the seconds from the last one's close to its publish."""
    deal_heads_apart()
    prepare()
    cluster.add_nodes(4)
    admin = cluster.admin()
    load = SimulatedWorkload(cluster, Shape(cluster.world.seed, sites=3, layers=8, width=16).in_shards())
    sites = [Trainer(load, *site) for site in load.create().items()]
    for number in range(1, rounds + 1):
        for site in sites:
            assert wait_until(site.pull, DEADLINE_S)
            site.train()
            assert site.push().outcome == "done"
        closed_at = cluster.world.now
        admin.close_round("notes", number, wait=True, timeout=DEADLINE_S)
    took_s = cluster.world.now - closed_at
    while load.exported < rounds:
        assert wait_until(lambda: load.export_next(admin), DEADLINE_S)
    assert not check(load.record, Traffic(versions=rounds, acknowledged=3 * rounds, starts=3 * rounds, downloads=0))
    assert not cluster.world.errors
    return took_s


def with_room_for_one_shard():
    """Tiles ask for it first, and no other node helps out."""
    run = Job._run

    async def tiles_first(job):
        while job._specs()[0].heads and job._model.round.open:
            await asyncio.sleep(0.1)
        await run(job)

    MemoryPlan.need = lambda self, shards, is_dense=True: len(shards) * self.sums
    Job._run, Pace.to_repeat = tiles_first, lambda *_: []


def test_tiles_that_fill_every_nodes_memory_give_way_to_the_heads_that_they_wait_for():
    assert simulate(checked_round, with_room_for_one_shard) < 30


def with_one_node_that_records_heads():
    record = Finisher._record

    async def stuck(finisher, shard, *arguments):
        if not shard.tiles and finisher._store.node != "node0":
            await asyncio.Event().wait()
        await record(finisher, shard, *arguments)

    Finisher._record = stuck


@pytest.mark.parametrize("seed", range(2))
def test_a_node_whose_own_tiles_wait_repeats_the_heads_that_owner_and_heir_are_stuck_on(seed):
    assert simulate(checked_round, with_one_node_that_records_heads, seed=seed) < 30


def with_stuck_heads_and_little_room():
    MemoryPlan.need = lambda self, shards, is_dense=True: len(shards) * self.sums
    record = Finisher._record

    async def stuck(finisher, *arguments):
        if finisher._store.node == "node0":
            await asyncio.Event().wait()
        await record(finisher, *arguments)

    def heads_to_one_node(self, model, work, table):
        deal(self, model, work, table)
        is_head = [not at or work[at - 1].part != one.part for at, one in enumerate(work)]
        self.owners = ["node0" if first else self.working[at % len(self.working)] for at, first in enumerate(is_head)]

    deal, Assignment.__init__, Finisher._record = Assignment.__init__, heads_to_one_node, stuck


def test_a_node_whose_further_tiles_wait_for_memory_still_repeats_the_heads_of_a_stuck_one():
    assert simulate(checked_round, with_stuck_heads_and_little_room) < 60


def with_heads_that_wait_for_a_tiles_sum():
    make, make_mean, summed = Finisher._make, TileSum._make_mean, []

    async def after_a_tile(finisher, shard, *arguments):
        while shard.heads and not summed:
            await asyncio.sleep(0.1)
        return await make(finisher, shard, *arguments)

    def noting(tile, spread):
        summed.append(tile.rows)
        return make_mean(tile, spread)

    Finisher._make, TileSum._make_mean = after_a_tile, noting


def test_tiles_complete_their_sums_before_their_heads_are_made():
    assert simulate(checked_round, with_heads_that_wait_for_a_tiles_sum) < 30


def pieces_read_again(cluster):
    stored, read = Catalog.stored, []

    async def noting(self, model, version, shard, kinds, at_hand):
        pieces = map((await self.manifest(model, version)).shards[shard].piece, kinds)
        read.extend(model.round.number for piece in pieces if piece.size and piece.hash not in at_hand)
        return await stored(self, model, version, shard, kinds, at_hand)

    keeping.LEAST_BYTES, Catalog.stored = 0, noting
    checked_round(cluster, int, rounds=3)
    return set(read)


def test_a_node_reads_its_shards_only_in_the_first_round():
    assert simulate(pieces_read_again) == {1}


def grids_decoded(cluster):
    grid_of, decoded = results.grid_of, []

    def noting(item, tile):
        decoded.append(len(item))
        return grid_of(item, tile)

    keeping.LEAST_BYTES, results.grid_of = 0, noting
    checked_round(cluster, int, rounds=3)
    return set(decoded)


def test_a_node_does_not_decode_the_grids_that_it_made():
    assert simulate(grids_decoded) == {0}

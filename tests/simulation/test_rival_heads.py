"""A worker defers a head and its tiles in one call, before the ledger has said whose head counts."""

import asyncio

import numpy as np

from exactmerge.arithmetic.types import Head
from exactmerge.rounds import rules
from exactmerge.server.merger import deferring, results
from exactmerge.server.merger.finisher import Finisher
from tests.drivers.folded import CUT, SHAPES, USUAL
from tests.simulation.common.folds import federation, with_workers
from tests.simulation.runner import simulate

BOTH = {"lost", "given up"}
MOST_ROUNDS = 30  # to meet both. Any change to the nodes changes which round does.


def with_rivals(cluster, rounds):
    """A node dawdles over its head, so that another repeats its work. No two heads agree, and some are given up."""
    rng, seen, model = cluster.world.random_for("rivals"), set(), federation(cluster, nodes=2)
    signed, finish_tile, record = deferring.signed, results.finish_tile, Finisher._record_deferred

    def unlike_others(head, *args):
        scales = [rng.choice([1, 1 + 2**-7]) for _ in range(head.rank)]
        return signed(Head((head.b.astype(np.float32) * scales).astype(head.b.dtype), head.a), *args)

    def giving_up(original, residual, last, move, head, *args):
        if head.b.any() and head.a.shape[1] == SHAPES[CUT][1] and rng.random() < 0.5:
            seen.add("given up")
            return None
        return finish_tile(original, residual, last, move, head, *args)

    async def dawdling(finisher, shard, totals, made):
        has_its_tiles = any(tile.shard in finisher._wanted for tile in finisher._layout.tiles_of(shard.matrices.start))
        if not shard.tiles and has_its_tiles and rng.random() < 0.7:
            patience = iter(range(1000, 0, -1))
            while not (winner := rules.against(finisher._inputs.model, shard.number)) and next(patience, 0):
                await asyncio.sleep(0.01)
            seen.update(["lost"] if winner and winner.head != made.result.head_id else [])
        await record(finisher, shard, totals, made)

    deferring.signed, results.finish_tile, Finisher._record_deferred = unlike_others, giving_up, dawdling
    for done in range(MOST_ROUNDS):
        if done >= rounds and seen == BOTH:
            break
        model.round(rng.choice([USUAL / 10, USUAL, 10 * USUAL, 30 * USUAL]))
        model.start()
        model.check_export()
    return cluster.world.errors, seen


def test_rounds_stay_exact_when_a_workers_head_loses_or_is_given_up():
    (errors, seen), _ = simulate(with_workers, with_rivals, 6)
    assert (errors, seen) == ([], BOTH)

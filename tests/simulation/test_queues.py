"""Real folds and merges, on nodes whose budgets other models keep taken."""

import asyncio
import time
from collections import Counter

import pytest

from exactmerge.client.http.transport import PATIENCE_S
from exactmerge.errors import Unavailable
from exactmerge.flow.queueing import awaited
from exactmerge.server.merger import results
from exactmerge.server.merger.fold_job import FoldJob
from exactmerge.server.merger.job import Job
from exactmerge.server.merger.reserving import Work
from tests.drivers.programs import wait_until
from tests.simulation.common.folds import DEADLINE_S, federation, names
from tests.simulation.common.keeping_folds import folding, lose
from tests.simulation.runner import simulate


def add_neighbours(cluster, hold_s, rest_s, models=("other",)):
    """Their closed rounds each take all of a node's memory for sums. Returns what stops them."""

    async def close_rounds(sums, model):
        while True:
            async with sums.reserve(sums._total, Work(model, awaited)):
                await asyncio.sleep(hold_s)
            await asyncio.sleep(rest_s)

    tasks = []
    for node in cluster.nodes:
        (sums := node.node._tools.sums)._spare = 0
        tasks += (node.process.create_task(close_rounds(sums, model)) for model in models)
    return lambda: [task.cancel() for task in tasks]


def slow_sums(kind):
    """Each takes 10 s. Returns how often each node has begun one of each shard."""
    add, begun = kind._sum, Counter()

    async def slowly(job, *arguments):
        begun.update((job._store.node, shard) for shard in job.shards)
        await asyncio.sleep(10)
        return await add(job, *arguments)

    kind._sum = slowly
    return begun


def folded_beside_busy_models(cluster, waiter):
    (model, free), begun = folding(cluster, keep_uploads=2), slow_sums(FoldJob)
    add_neighbours(cluster, 1, *((0, "xyz") if waiter else (2,)))
    free.update(names(cluster))
    if waiter == "round":
        model.round()
    elif waiter == "erasure":
        cluster.admin(patience_s=PATIENCE_S).erase_site(model.name, "b")
    else:
        assert wait_until(lambda: not model.is_folding(), DEADLINE_S)
    return max(begun.values()), cluster.world.errors


@pytest.mark.parametrize("waiter", ["round", "erasure", None])
def test_a_fold_ends_beside_busy_models_and_gives_way_at_most_once(waiter):
    most, errors = simulate(folded_beside_busy_models, waiter)
    assert most in (1, 2) and not errors


def awaited_without_a_piece_of_its_version(cluster):
    model, free = folding(cluster)
    lose(cluster, cluster.ledger.view().model(model.name).blob(model.manifest().shards[-1].blob, 2))
    free.update(names(cluster))
    for tools in (node.node._tools for node in cluster.nodes):
        tools.catalog.urgent_folds[model.name] = cluster.ledger.view().model(model.name).versions[2].manifest
    time.sleep(30)
    assert any(node.node._tools.sums._held.get(model.name) for node in cluster.nodes)
    add_neighbours(cluster, 1e4, 0)
    return wait_until(lambda: all("other" in node.node._tools.sums._held for node in cluster.nodes), DEADLINE_S)


def test_a_fold_that_cannot_end_gives_way_whoever_waits_for_it():
    assert simulate(awaited_without_a_piece_of_its_version)


def left_open_beside_a_busy_model(cluster):
    model, begun = federation(cluster), slow_sums(Job)
    add_neighbours(cluster, 1, 15)
    model.push()
    time.sleep(DEADLINE_S)
    before = max(begun.values())
    model.close()
    model.expect()
    after = max(begun.values())
    model.check_export()
    return before, after


def test_an_open_rounds_sums_are_thrown_away_once_and_then_wait_for_the_close():
    assert simulate(left_open_beside_a_busy_model) == (1, 2)


def closed_behind_a_long_merge(cluster):
    model = federation(cluster)
    stop = add_neighbours(cluster, 1e4, 0)
    model.push()
    model.close(wait=False)
    assert wait_until(lambda: "in line" in model.status().waiting_for, DEADLINE_S)
    said = model.status().waiting_for
    stop()
    assert wait_until(lambda: model.status().versions[-1].version == 1, DEADLINE_S)
    assert wait_until(lambda: not any(one.troubles for one in cluster.ledger.view().presence.values()), DEADLINE_S)
    return said


def test_status_says_whose_memory_a_round_waits_for():
    assert simulate(closed_behind_a_long_merge).endswith("for memory that is in use for 'other'")


def erased_beside_a_fold_that_fails(cluster):
    def fail(*_):
        raise ArithmeticError("a fault of ours")

    model, free = folding(cluster, keep_uploads=2)
    results.fold = fail
    free.update(names(cluster))
    with pytest.raises(Unavailable, match=r"which is stuck.*a fault of ours"):
        cluster.admin(patience_s=PATIENCE_S).erase_site(model.name, "b")


def test_an_erasure_stops_for_a_fold_that_keeps_failing():
    simulate(erased_beside_a_fold_that_fails)

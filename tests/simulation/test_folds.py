"""Versions that are published before their residuals are made, while nodes fail and the admin steps in."""

import asyncio
import math
import time
from functools import partial
from itertools import product

import pytest

from exactmerge import Admin
from exactmerge.arithmetic.sums import accumulate
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.client.http.transport import PATIENCE_S
from exactmerge.flow.memory import MemoryPlan
from exactmerge.server.gateway.overload import admission
from exactmerge.server.gateway.overload.admission import Admission
from exactmerge.server.gateway.routes import downloads
from exactmerge.server.merger import deferring, fold_job, job
from exactmerge.server.merger.folder import Folder
from exactmerge.server.merger.job import Job
from tests.drivers.folded import DEFERRABLE, STEPS, USUAL, VIOLENT
from tests.drivers.programs import wait_until
from tests.faults import patches
from tests.simulation.common.folds import (
    DEADLINE_S,
    FATES,
    deferred,
    fail_at,
    federation,
    hold_folds,
    names,
    uploads,
    with_workers,
)
from tests.simulation.runner import Run, simulate, simulate_each


def test_a_node_that_fails_at_any_step_of_a_fold_costs_only_time():
    cases = list(product(STEPS, FATES))
    runs = (Run(fail_at, case, seed) for seed, case in enumerate(cases))
    for case, errors in zip(cases, simulate_each(runs, 2), strict=True):
        assert errors == [], case


def with_nothing_kept(cluster):
    model, free = federation(cluster), hold_folds()
    free.update(names(cluster))
    for _ in range(2):
        model.round()
    model.check_export()
    free.clear()
    model.round()
    start = model.start()
    time.sleep(DEADLINE_S)
    assert [one.version for one in model.status().versions] == [0, 2, 3] and len(uploads(cluster)) == 3
    free.update(names(cluster))
    assert wait_until(lambda: len(model.status().versions) == 2 and not uploads(cluster), DEADLINE_S)
    time.sleep(DEADLINE_S)
    assert model.start() == start
    model.check_export()
    return cluster.world.errors


def test_a_folds_inputs_stay_until_it_has_ended_and_the_start_then_outlasts_its_parent():
    assert simulate(with_nothing_kept) == []


def with_the_next_round_closed(cluster):
    model, free = federation(cluster), hold_folds()
    model.round()
    model.push()
    model.close(wait=False)
    time.sleep(DEADLINE_S)
    assert model.status().waiting_for == f"the fold of version 1, with {DEFERRABLE} shards left"
    model.admin.exclude(model.name, ["b"])
    model.expect(without="b")
    free.add("node0")  # The others are alive, and never fold.
    model.admin.close_round(model.name, 2, wait=True, timeout=DEADLINE_S)
    assert deferred(model) == DEFERRABLE
    model.start()
    model.check_export()
    return cluster.world.errors


def test_the_next_round_waits_for_a_fold_that_one_node_must_repeat_and_an_exclusion_from_it_counts():
    assert simulate(with_the_next_round_closed) == []


def with_a_hold_after_the_results(cluster):
    model = federation(cluster)
    model.round()
    model.push()
    for node in cluster.nodes:
        node.traps["before_manifest"] = node.pause
    model.close(wait=False)
    assert wait_until(lambda: any(not node.traps for node in cluster.nodes), DEADLINE_S, 0.01)
    (publisher,) = (node for node in cluster.nodes if not node.traps)
    others = [node for node in cluster.nodes if node.traps]
    assert sum(one.result.deferred for one in cluster.ledger.view().model(model.name).results.values()) == DEFERRABLE
    Admin(others[0].url, cluster.token).set_policy(model.name, hold=True)
    for node in others:
        node.traps.clear()
    publisher.resume()
    model.expect()
    assert wait_until(lambda: model.status().held, DEADLINE_S)
    model.check_export(version=2)
    model.admin.approve(model.name)
    assert deferred(model) == 0
    model.start()
    return cluster.world.errors


def test_a_held_version_defers_nothing_even_if_the_hold_came_after_its_results():
    assert simulate(with_a_hold_after_the_results) == []


def with_each_kind_of_round_after_each(cluster):
    model, counts = federation(cluster, keep_versions=8), []
    for size in (None, None, VIOLENT, None, None):
        model.round(*filter(None, [size]))
        counts.append(deferred(model))
        model.start()
    model.admin.rollback(model.name, 2, wait=True)
    model.exact[6] = model.exact[2]
    model.start()
    model.round()
    model.start()
    for version in model.exact:
        model.check_export(version)
    return counts, cluster.world.errors


def test_starts_follow_from_deferred_rounds_to_dense_ones_and_a_rollback_and_back():
    counts, errors = simulate(with_each_kind_of_round_after_each)
    assert counts[:3] == [DEFERRABLE, DEFERRABLE, 0] and counts[-1] and not errors


def replays(cluster, has_room):
    replay, calls = fold_job.replay, []
    fold_job.replay = lambda *arguments: calls.append(1) or replay(*arguments)
    if not has_room:
        MemoryPlan.need = lambda self, shards, is_dense=True: len(shards) * self.sums
    model = federation(cluster)
    for _ in range(3):  # with no pause between them
        model.round()
    model.check_export()
    return len(calls), cluster.world.errors


@pytest.mark.parametrize("has_room", [True, False])
def test_a_fold_reads_the_uploads_again_only_if_its_sums_had_to_give_way(has_room):
    count, errors = simulate(replays, has_room)
    assert bool(count) != has_room and not errors


def with_nodes_that_join_again(cluster):
    """As one does whose disk is full. It keeps its memory, and is away for a moment."""
    replay, calls = fold_job.replay, []
    fold_job.replay = lambda *arguments: calls.append(1) or replay(*arguments)
    model, has_begun = federation(cluster), []
    Folder._may_begin = lambda folder: bool(has_begun)
    model.round()
    for node in cluster.nodes[:2]:
        holdings = node.node._tools.store.holdings
        disown, holdings.incarnation = holdings.disown_missing, 0

        async def slowly(disown=disown):
            await asyncio.sleep(1)
            await disown()

        holdings.disown_missing = slowly
    assert wait_until(lambda: len(cluster.ledger.view().live) < len(cluster.nodes), DEADLINE_S)
    has_begun.append(True)
    model.check_export()
    return len(calls)


def test_no_sums_are_made_again_for_a_node_that_is_only_joining_again():
    assert simulate(with_nodes_that_join_again) == 0


def with_every_holder_of_an_upload_down(cluster):
    model, free = federation(cluster, nodes=5), hold_folds()
    model.round()
    assert wait_until(lambda: all(len(copies.holders) == 3 for copies in uploads(cluster).values()), DEADLINE_S)
    holders = [node for node in cluster.nodes if node.name in next(iter(uploads(cluster).values())).holders]
    for node in holders:
        node.kill()
    free.update(names(cluster))
    assert wait_until(lambda: "only just gone down" in model.status().waiting_for, DEADLINE_S)
    assert "stuck" not in model.status().waiting_for
    assert wait_until(lambda: "The fold of version 1 is stuck" in model.status().waiting_for, DEADLINE_S)
    assert all(node.name in model.status().waiting_for for node in holders) and model.is_folding()
    for node in holders:
        node.start()
    model.check_export()
    return cluster.world.errors


def test_status_names_the_nodes_that_a_stuck_fold_waits_for():
    assert simulate(with_every_holder_of_an_upload_down) == []


def with_another_models_sums_in_all_the_memory(cluster):
    model, free = federation(cluster), hold_folds()
    model.round()
    for tools in (node.node._tools for node in cluster.nodes):
        tools.kept_sums.forget(model.name)
        tools.sums._spare = 0
        assert tools.kept_sums.keep(("unpublished", 0), "label", [], tools.memory.sums)
    free.update(names(cluster))
    return wait_until(lambda: not model.is_folding(), DEADLINE_S)


def test_sums_that_are_only_kept_give_way_to_a_fold_that_must_sum_again():
    assert simulate(with_another_models_sums_in_all_the_memory)


def in_random_trouble(cluster, count):
    """One node at a time fails at some step, for up to 8 s. Rounds follow each other with no pause."""
    rng, model, failures, away = cluster.world.random_for("trouble"), federation(cluster, nodes=4), [], []
    if rng.random() < 0.5:
        patches.every_rare_path_of_a_merge()

    def fail(node):
        for each in cluster.nodes:
            each.traps.clear()
        failures.append(node)
        away.append(node)
        FATES[rng.choice(sorted(FATES))](node)

    def mend():
        while True:
            wait_until(lambda: away, math.inf)
            time.sleep(rng.uniform(0, 8))
            away[0].resume() if away[0].running else away[0].start()
            time.sleep(1)
            wait_until(lambda: not model.admin.status().blobs_short_of_copies, DEADLINE_S)
            away.clear()

    cluster.after(0, mend)
    while len(failures) < count:
        step = rng.choice([*STEPS, "after_record", "after_publish"])
        for node in () if away else cluster.nodes:
            node.traps = {step: lambda node=node: fail(node)}
        for _ in range(2):
            model.round(rng.choice([USUAL / 10, USUAL, USUAL, 3 * USUAL]))
            rng.choice([model.start, model.start, model.check_export, int])()
        assert wait_until(lambda: not away, 2 * DEADLINE_S)
    model.start()
    model.check_export()
    return cluster.world.errors


@pytest.mark.parametrize("seed", range(2))
def test_rounds_with_no_pause_stay_exact_while_nodes_fail_at_random(seed):
    assert simulate(in_random_trouble, 5, seed=seed) == []


def test_so_do_rounds_in_which_workers_take_tiles_against_a_recorded_head():
    errors, parts = simulate(with_workers, in_random_trouble, 3)
    assert errors == []
    assert any(not makes_head for makes_head, *_ in parts)


def on_one_node(cluster):
    cluster.add_nodes(1, copies=1)
    model = federation(cluster, nodes=0)
    for size in (USUAL, USUAL, VIOLENT, USUAL / 10, VIOLENT, VIOLENT, USUAL):
        model.round(size)
        model.start()
        model.check_export()
    return cluster.world.errors


def test_a_worker_makes_a_head_and_its_tiles_together_and_leaves_those_that_need_dense_work():
    errors, parts = simulate(with_workers, on_one_node)
    assert errors == []
    assert parts >= {(True, True, True, True, True), (True, True, False, False, False)}


def with_a_late_site(cluster):
    """Returns the rows of each record that the node has stacked itself, after two uploads and after the third."""
    cluster.add_nodes(1, copies=1)
    model, stacked, stack, seen = federation(cluster, nodes=0), [], Accumulator._stack, []

    def noted(total, batch, sites):
        stacked.extend(len(total.rows) for _ in sites)
        stack(total, batch, sites)

    Accumulator._stack = noted
    for sites, count in (("ab", 2), ("c", 3)):
        model.push(sites)
        summed = partial(cluster.nodes[0].node._tools.summed, model.name, 1)
        assert wait_until(lambda: set(summed().values()) == {count}, DEADLINE_S)  # noqa: B023
        seen.append(sorted(stacked))
    model.close()
    model.expect()
    model.start()
    model.check_export()
    return seen, cluster.world.errors


def test_a_node_leaves_the_stacking_to_its_workers_until_a_matrix_has_too_many_sites_for_that():
    (seen, errors), _ = simulate(with_workers, with_a_late_site)
    assert errors == []
    assert seen == [[96] * 4, [96] * 6 + [128] * 3]  # These hold 10 and 16 components, and the cut one all 24.


def with_room_for_records_alone(cluster, size):
    """Returns whether each job reserved room for dense sums, and how many shards were deferred."""
    cluster.add_nodes(1, copies=1)
    model, rooms, room = federation(cluster, nodes=0), [], Job._room
    job.few_components, job.most_put_off, accumulate._most_stacked = (lambda *_: 8), (lambda *_: 24), lambda *_: 24
    MemoryPlan.spare = 0
    Job._room = lambda self, is_dense: rooms.append(is_dense) or room(self, is_dense)
    model.round(size)
    model.start()
    model.check_export()
    return rooms, deferred(model), cluster.world.errors


def test_records_for_workers_need_no_room_for_dense_sums_unless_a_shard_cannot_be_deferred():
    assert simulate(with_workers, with_room_for_records_alone, USUAL)[0] == ([False], DEFERRABLE, [])
    assert simulate(with_workers, with_room_for_records_alone, VIOLENT)[0] == ([False, True], 0, [])


def with_dense_sums(cluster, size):
    pays, model = deferring.dense_spills_pay, federation(cluster)
    deferring.dense_spills_pay = pays
    model.round(size)
    model.start()
    model.check_export()
    return deferred(model)


def test_a_small_cluster_defers_a_dense_sum_only_if_it_needs_no_spill():
    """The sum of the matrix that is cut into three is still stacked."""
    assert (simulate(with_dense_sums, USUAL / 10), simulate(with_dense_sums, 4 * USUAL)) == (DEFERRABLE, 3)


def fetching_while_uploads_wait(cluster):
    """The seconds of a pull, of the fetch ahead after it, and of one while no upload waits."""
    admission.AHEAD_STEPS_PER_S, downloads.TRICKLE_BYTES = 0, 256  # as if a crowd had taken all the steps
    model = federation(cluster)
    model.round()
    model.check_export()
    seconds = []
    for Admission.is_behind in (True, False):
        site, began = model.site(folder=f"behind-{Admission.is_behind}"), time.monotonic()
        site.pull(rank=0)
        seconds.append(time.monotonic() - began)
        assert site.fetch_ahead() > 0
        seconds.append(time.monotonic() - began)
    return seconds, cluster.world.errors


def test_a_fetch_ahead_only_trickles_while_uploads_wait_and_outlasts_its_patience():
    (pull_s, behind_s, _, free_s), errors = simulate(fetching_while_uploads_wait)
    assert max(pull_s, free_s) < 2 and behind_s > PATIENCE_S and errors == []

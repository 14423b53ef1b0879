"""No slow node holds the last results, and no sums are made again in vain. See journal/last-results.md."""

import time

import pytest

from exactmerge.flow import speculation
from exactmerge.flow.fitness import SelfCheck
from exactmerge.server.merger import fold_job, folder, job
from exactmerge.server.merger.folder import Folder
from exactmerge.server.merger.scheduler import Scheduler
from exactmerge.server.store.health import Health
from tests.drivers.programs import wait_until
from tests.simulation import substitutes, timing
from tests.simulation.common.folds import DEADLINE_S, federation
from tests.simulation.runner import Run, simulate, simulate_each
from tests.simulation.world import Hardware


def count_calls(module, name):
    function, calls = getattr(module, name), []
    setattr(module, name, lambda *arguments: calls.append(arguments) or function(*arguments))
    return calls


def merge_beside_a_slow_node(cluster, share, compares_efforts=True):
    """Each node has the sums and the finishing of one in a round of 2,000 sites. The uploads come so slowly that even
    the slow one keeps up. Returns the seconds from the close to the publish, and the shards that were repeated.
    """
    if not compares_efforts:
        speculation.Pace.overruns_s = lambda *_: {}
    substitutes.FINISH_S_PER_ENTRY *= 2
    substitutes.COUNTED_S_PER_OPERATION *= 75
    nodes, arranged = cluster.add_nodes(6, Hardware(memory_bytes=64 << 30)), count_calls(Scheduler, "_within_bounds")
    model = timing.Federation(cluster, 20, 18, timing.CLINIC, [64], upload_tolerance=0.1)
    timed = model.round(30, at_start=lambda: nodes[0].throttle(share), rest_s=3)
    return timed.published_s - timed.closed_s, {shard for _, repeats in arranged for shard in repeats}


def test_a_node_with_a_third_of_its_cores_does_not_hold_the_publish():
    runs = [Run(merge_beside_a_slow_node, case, scale=1024) for case in [(1.0,), (0.35,), (0.35, False)]]
    (healthy_s, in_vain), (slow_s, repeated), (unaided_s, _) = simulate_each(runs, 2)
    assert (len(in_vain), len(repeated)) == (0, 3)
    assert slow_s < 1.5 * healthy_s and unaided_s > 2 * healthy_s


def step_aside(cluster, node):
    """As after one late sync. Returns what brings it back."""
    is_degraded, check, is_out = SelfCheck.is_degraded, node.node.store.health._check, [True]
    SelfCheck.is_degraded = lambda self, now: (self is check and bool(is_out)) or is_degraded(self, now)
    node.process.call_soon_threadsafe(node.node.store.mirror.wake_all)
    assert wait_until(lambda: node.name not in cluster.ledger.view().fit, DEADLINE_S)

    def come_back():
        is_out.clear()
        node.process.call_soon_threadsafe(node.node.store.mirror.wake_all)
        assert wait_until(lambda: node.name in cluster.ledger.view().fit, DEADLINE_S)

    return come_back


def sums_of_a_node_that_steps_aside(cluster):
    """Returns how many uploads it had summed at each stage, and how often it began."""
    model, began, stages = federation(cluster, nodes=4), count_calls(job, "follow"), []
    node = cluster.nodes[0]

    def push(sites):
        model.push(sites)
        time.sleep(6)
        stages.append(set(node.node._tools.summed(model.name, 1).values()))

    push("a")
    come_back = step_aside(cluster, node)
    push("b")
    push("c")
    come_back()
    push("")
    model.close()
    model.expect()
    model.check_export()
    return stages, sum(store.node == node.name for store, *_ in began), cluster.world.errors


def test_a_node_that_steps_aside_lets_its_sums_rest_and_then_goes_on_from_them():
    stages, began, errors = simulate(sums_of_a_node_that_steps_aside)
    assert (stages[0], max(stages[2]) < 3, stages[3], began, errors) == ({1}, True, {3}, 1, [])


def replays(cluster, trouble):
    """Of the uploads, for the fold of a round in which no node has failed."""
    model, calls, may_begin = federation(cluster, nodes=4), count_calls(fold_job, "replay"), Folder._may_begin
    Folder._may_begin, folder.SENT_BYTES_PER_S = lambda _: False, 1.0  # as for a crowd's downloads
    model.round()
    (node,) = (one for one in cluster.nodes if one.name == min(cluster.ledger.view().model("notes").kept(1).unfolded))
    if trouble == "steps aside":
        step_aside(cluster, node)
    else:
        has_room, health = Health.has_room, node.node.store.health
        Health.has_room = lambda self: self is not health and has_room(self)
    Folder._may_begin = may_begin
    assert wait_until(lambda: not model.is_folding(), 2 * DEADLINE_S)
    model.check_export()
    return len(calls), cluster.world.errors


@pytest.mark.parametrize("trouble", ["steps aside", "serves downloads"])
def test_a_fold_sums_nothing_again_for_a_node_that(trouble):
    assert simulate(replays, trouble) == (0, [])

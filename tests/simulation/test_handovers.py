"""Sums move from a node that is behind to an idle one, and no failure on the way changes a byte of the version."""

import time
from functools import partial

from exactmerge.flow import sharing
from exactmerge.server.merger import moving
from exactmerge.server.merger.handovers import Handovers
from tests.simulation import substitutes, timing
from tests.simulation.runner import Run, simulate_each
from tests.simulation.world import Hardware


def lose(node):
    node.kill(loses_power=True)


def restart(node):
    node.kill()
    node.start()


FAULTS = {
    "the giver is lost": lambda giver, taker: lose(giver),
    "the giver is paused": lambda giver, taker: giver.pause(),
    "the taker is lost": lambda giver, taker: lose(taker),
    "the taker restarts": lambda giver, taker: restart(taker),
}


def rush(cluster, case, **sizes):
    """The sums take far longer than the uploads, and one node has half its cores.

    Returns the seconds until the publish, what the results are, and how many uploads each sum that moved had.
    """
    substitutes.MERGE_SHARE /= 120
    sharing.LEAST_STEP = 1  # Each upload stands for many.
    nodes, unpack, moved = cluster.add_nodes(4, Hardware(cores=1, memory_bytes=32 << 30)), moving.unpack, []

    async def watched(lead, source, totals, run):
        moved.append(lead.summed)
        taker = next(node for node in nodes if node.process is cluster.world.running)
        assert not taker.node._tools.handovers["model"].offer("a third", sharing.Taker(1e30, 9, 9)), (
            "they have not come"
        )
        if case in FAULTS and len(moved) == 1:
            cluster.after(0.05, lambda: FAULTS[case](nodes[0], taker))
        elif case == "a bit flips":
            lead.stages[0].starts.append((3.0, 1, 1000.0))
        await unpack(lead, source, totals, run)

    moving.unpack = watched
    if case == "off":
        Handovers.wants_work = lambda _: False
    elif case == "unlike nodes":
        give = Handovers.give
        Handovers.give = lambda self, taker, shards, _: give(self, taker, shards, "another release")
    model = timing.Federation(cluster, 12, 8, timing.RUSH, [64], **sizes)
    timed = model.round(at_start=lambda: time.sleep(0.5) or nodes[0].throttle(0.5), rest_s=3)
    results = [result.blob for result in model._reader.fetch().published.manifest.shards]
    return timed.published_s, results, moved


def test_sums_that_move_end_a_rush_sooner_and_give_the_same_version_whatever_fails():
    cases = ["off", "on", "unlike nodes", "a bit flips", *FAULTS]
    outcomes = dict(zip(cases, simulate_each([Run(rush, (case,), scale=1024) for case in cases], 2), strict=True))
    unaided_s, expected, _ = outcomes.pop("off")
    assert outcomes["on"][0] < 0.85 * unaided_s
    for case, (published_s, results, moved) in outcomes.items():
        assert results == expected and published_s < 1.5 * unaided_s, case
        assert moved and all(moved) != (case == "unlike nodes"), case


def test_so_do_the_sums_of_matrices_that_are_cut_with_their_heads_and_tiles():
    runs = [Run(partial(rush, tile_weights=128 * 64), (case,), scale=1024) for case in ("off", "on")]
    (unaided_s, expected, _), (published_s, results, moved) = simulate_each(runs, 2)
    assert results == expected and published_s < 0.85 * unaided_s and moved and all(moved)

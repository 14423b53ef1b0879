"""The incidents of journal/flow.md, slow-nodes.md and rush.md, on virtual time. So the limits hold on any machine.

Each scenario must keep its limit on several seeds, and must break it with its mechanism switched off.
"""

import time
from functools import partial
from itertools import product

import pytest

from tests.simulation import scenarios, switches, timing
from tests.simulation.runner import Run, simulate_each
from tests.simulation.timing import Federation
from tests.simulation.world import Hardware

SCALE, SEEDS, PROCESSES = 1024, (0, 1, 2), 2
HEAVY = {"nodes": 6, "sites": 20, "matrices": 48, "ranks": [64]}  # so that a slow node's share takes it long


def on_and_off(switch, scenario, *args, **options):
    """The outcome on each seed, and then that of the first seed without the mechanism.

    Where covering could stand in for a broken mechanism, the outcomes with it also include those without covering.
    """
    spared = [None, switches.cover] if switch in (switches.takeover, switches.relief) else [None]
    cases = [*product(spared, SEEDS), (switch, SEEDS[0])]
    runs = [Run(partial(switches.without, **options), (off, scenario, *args), seed, SCALE) for off, seed in cases]
    *on, off = simulate_each(runs, PROCESSES)
    return on, off


def test_ninety_slow_senders_at_one_node_take_little_more_than_their_links_need():
    def over_the_links(rounds):
        return rounds[0].acknowledged_s / rounds[0].up_floor_s

    on, off = on_and_off(switches.growth, scenarios.slow_senders, matrices=32)
    assert max(map(over_the_links, on)) < 1.2 < over_the_links(off)


def uploads_to_uneven_nodes(cluster):
    """Checks are the limit, and one node has a third of the others' speed, which is not slow enough to step aside."""
    for count, speed in ((3, 0.1), (1, 0.033)):
        cluster.add_nodes(count, Hardware(cores=1, speed=speed).with_slower_loop(speed))
    return Federation(cluster, 100, 12, timing.CLINIC, [16], upload_tolerance=0.1).round().acknowledged_s


@pytest.mark.long
def test_a_node_that_has_let_in_more_than_it_can_check_sends_uploads_on():
    cases = [(None, 0), (None, 1), (switches.sending_on, 0)]
    runs = [Run(switches.without, (switch, uploads_to_uneven_nodes), seed, 256) for switch, seed in cases]
    *on, off = simulate_each(runs, PROCESSES)
    assert max(on) < 10.5 < off


def added_s(rounds):
    healthy, struck = rounds
    return struck.turnaround_s - healthy.turnaround_s


@pytest.mark.parametrize(
    ("fault", "at", "after_s", "links", "switch"),
    [
        ("slow-link", "start", 0.3, "rush", switches.detection),
        ("slow-cores", "start", 0.3, "rush", switches.detection),
        ("throttled", "start", 0.3, "rush", switches.timing_by_the_wall),
        ("slow-disk", "start", 0.3, "rush", switches.relief),
        ("paused", "close", 0.2, "rush", switches.takeover),
        ("lost", "close", 0.2, "clinic", switches.takeover),
        ("slow", "start", 2, "clinic", switches.relief),
        ("slow", "close", 0.2, "clinic", switches.relief),
        ("paused", "start", 4, "clinic", switches.asking_elsewhere),
    ],
)
@pytest.mark.long
def test_one_failing_node_adds_a_few_seconds(fault, at, after_s, links, switch):
    on, off = on_and_off(switch, scenarios.one_fault, fault, at, after_s, links=links, **HEAVY)
    most_s = 8 if links == "clinic" else 9 if fault == "slow-disk" else 10
    assert max(map(added_s, on)) < most_s < added_s(off)


def test_one_of_three_nodes_whose_link_crawls_adds_seconds_and_not_minutes():
    scenario = partial(scenarios.one_fault, nodes=3, sites=30, matrices=14, links="clinic", ranks=[64])
    runs = [Run(scenario, ("crawling-link", "start", 0.3), seed, SCALE) for seed in SEEDS]
    assert max(map(added_s, simulate_each(runs, PROCESSES))) < 20


def watch_for_unfit(cluster):
    """A set that grows by each node that is ever degraded or loses its lease."""
    unfit = set()

    def watch():
        while True:
            view = cluster.ledger.view()
            unfit.update(view.members.keys() - view.fit)
            time.sleep(0.1)

    cluster.after(0, watch)
    return unfit


def deal_after_a_rush(cluster, speed):
    cluster.add_nodes(6)[0].slow_down(link=speed, cores=speed, disk=speed)
    federation, unfit = Federation(cluster, 100, 24, timing.RUSH), watch_for_unfit(cluster)
    rounds = [federation.round() for _ in range(3)]
    return cluster.ledger.view().models["model"].round.weights, unfit, rounds


@pytest.mark.long
def test_a_node_of_half_the_speed_stays_and_is_dealt_half():
    on, (unweighed, _, even_rounds) = on_and_off(switches.weighing, deal_after_a_rush, 0.5)
    for weights, unfit, rounds in on:
        assert (weights, unfit) == ({"node0": 0.5}, set())
        assert rounds[-1].published_s < min(rounds[0].published_s, even_rounds[-1].published_s)
    assert unweighed == {}


def round_with_a_starved_node(cluster, sites=200):
    """Too quick to step aside. Its weight is from the round before, when it was well."""
    node = cluster.add_nodes(8)[0]
    federation = Federation(cluster, sites, 28, timing.CLINIC, [64], upload_tolerance=0.1)
    return [federation.round(), federation.round(at_start=lambda: node.slow_down(cores=0.25))]


@pytest.mark.long
def test_a_node_that_falls_behind_has_its_sums_made_elsewhere_too():
    on, off = on_and_off(switches.cover, round_with_a_starved_node)
    assert max(map(added_s, on)) < 4 < added_s(off)


@pytest.mark.parametrize("sites", [100, 150])
@pytest.mark.long
def test_a_starved_node_whose_sums_keep_up_adds_no_more_than_is_promised(sites):
    """It is late only in finishing, which no mechanism mends. So there is none to switch off."""
    runs = [Run(round_with_a_starved_node, (sites,), seed, SCALE) for seed in SEEDS]
    assert max(map(added_s, simulate_each(runs, PROCESSES))) < 8


@pytest.mark.long
def test_a_rush_makes_no_healthy_node_seem_slow_and_loads_all_alike():
    def most_over_mean(rounds):
        """Five uploads are a fifth of a round's bytes, so one round alone is uneven by chance."""
        received = [sum(sizes) for sizes in zip(*(round.node_in_bytes for round in rounds), strict=True)]
        return max(received) / (sum(received) / len(received))

    on, (*_, crowded_rounds) = on_and_off(switches.spreading, deal_after_a_rush, 1.0)
    for weights, unfit, rounds in on:
        assert (weights, unfit) == ({}, set())
        assert most_over_mean(rounds) < 1.3 < most_over_mean(crowded_rounds)


def round_on_starved_machines(cluster):
    """Two hosts steal half the CPU, and those nodes' loops wait for the interpreter, so they answer a second late."""
    cluster.add_nodes(4)
    cluster.add_nodes(2, Hardware(speed=0.5, callback_s=0.0012))
    federation, unfit = Federation(cluster, 60, 24, timing.RUSH, [64], upload_tolerance=0.1), watch_for_unfit(cluster)
    federation.round()
    return unfit


def test_nodes_that_are_late_because_they_are_at_work_do_not_step_aside():
    on, off = on_and_off(switches.excuse, round_on_starved_machines)
    assert not any(on) and off

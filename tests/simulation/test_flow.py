"""The incidents of journal/flow.md, full-size.md and rush.md, on virtual time. So the limits hold on any machine."""

import time

import pytest

from tests.simulation import scenarios, timing
from tests.simulation.runner import simulate
from tests.simulation.timing import Federation

SCALE = 1024
SMALL = {"nodes": 6, "sites": 60, "matrices": 18}


def test_ninety_slow_senders_at_one_node_take_little_more_than_their_links_need():
    (round,) = simulate(scenarios.slow_senders, scale=SCALE, matrices=32)
    assert round.acknowledged_s < 1.2 * round.up_floor_s


@pytest.mark.parametrize(
    ("fault", "at", "after_s", "links"),
    [
        ("slow-link", "start", 0.3, "rush"),
        ("slow-cores", "start", 0.3, "rush"),
        ("slow-disk", "start", 0.3, "rush"),
        ("paused", "close", 0.2, "rush"),
        ("lost", "close", 0.2, "clinic"),
        ("slow", "start", 2, "clinic"),
        ("slow", "close", 0.2, "clinic"),
    ],
)
def test_one_failing_node_adds_a_few_seconds(fault, at, after_s, links):
    *_, healthy, struck = simulate(scenarios.one_fault, fault, at, after_s, links=links, scale=SCALE, **SMALL)
    assert struck.turnaround_s - healthy.turnaround_s < (8 if links == "clinic" else 10)


def deal_after_a_rush(cluster, speed):
    nodes = cluster.add_nodes(6)
    nodes[0].slow_down(link=speed, cores=speed, disk=speed)
    federation, degraded = Federation(cluster, 100, 24, timing.RUSH), set()

    def watch():
        for _ in range(200):
            view = cluster.ledger.view()
            degraded.update(view.members.keys() - view.fit)
            time.sleep(0.1)

    rounds = [federation.round(at_start=watch) for _ in range(3)]
    return cluster.ledger.view().models["model"].round.weights, degraded, rounds


def test_a_node_of_half_the_speed_stays_and_is_dealt_half():
    weights, degraded, rounds = simulate(deal_after_a_rush, 0.5, scale=SCALE)
    assert (weights, degraded) == ({"node0": 0.5}, set())
    assert rounds[-1].published_s < rounds[0].published_s


def test_a_rush_makes_no_healthy_node_seem_slow_and_loads_all_alike():
    weights, degraded, rounds = simulate(deal_after_a_rush, 1.0, scale=SCALE)
    assert (weights, degraded) == ({}, set())
    # Five uploads are a fifth of a round's bytes, so one round alone is uneven by chance.
    received = [sum(sizes) for sizes in zip(*(round.node_in_bytes for round in rounds), strict=True)]
    assert max(received) < 1.3 * sum(received) / 6

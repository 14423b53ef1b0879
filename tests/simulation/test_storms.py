"""A third of the nodes are lost late in the uploads. Few nodes stand for many, since their loops are slower."""

from functools import partial

import pytest

from exactmerge.client.http.transport import QUIET_S
from tests.simulation.runner import Run, simulate_each
from tests.simulation.storms import lose_a_third
from tests.simulation.unbounded import MECHANISMS

SMALL = {"nodes": 18, "sites": 180, "matrices": 36, "slower": 14, "is_light": True}


def simulate_both(seed, one, other):
    runs = (Run(partial(lose_a_third, **SMALL | options), seed=seed, scale=1024) for options in (one, other))
    return simulate_each(runs, 2)


@pytest.mark.parametrize("seed", range(3))
def test_nodes_that_wait_for_lost_holders_storm_only_without_the_bounds(seed):
    bounded, unbounded = simulate_both(seed, {"away_s": 16}, {"away_s": 16, "off": list(MECHANISMS)})
    assert unbounded.waiting_loop_share > 0.9 and unbounded.connections > 2 * bounded.connections
    assert bounded.waiting_loop_share < 0.5
    assert 0 < bounded.published_s - bounded.returned_s < 15
    assert not bounded.lapsed and bounded.slowest_status_s < 3
    assert "is on nodes that are down: 'node" in bounded.waited_for


def test_a_zone_that_is_lost_for_good_adds_little():
    healthy, struck = simulate_both(0, {"zones": True, "away_s": 0}, {"zones": True, "away_s": None})
    assert healthy.published_s < struck.published_s < healthy.published_s + 15
    assert not struck.lapsed and struck.slowest_status_s < 3


@pytest.mark.parametrize("seed", range(3))
def test_a_zone_that_falls_silent_for_good_adds_little(seed):
    """Nothing refuses a connection, so each client that begins at such a node first waits for its probe."""
    lost = {"zones": True, "away_s": None, "is_silent": True}
    healthy, struck = simulate_both(seed, {"zones": True, "away_s": 0}, lost)
    assert healthy.published_s < struck.published_s < healthy.published_s + 15
    assert not struck.lapsed and struck.slowest_status_s < 2 * QUIET_S + 3

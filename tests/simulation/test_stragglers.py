"""A node that slows down in a round does not hold its uploads."""

import math
import time

from tests.simulation import timing
from tests.simulation.runner import simulate
from tests.simulation.world import Hardware

SPEED = 0.1
LIMIT_S = 30  # With no slow node, the last receipt comes at 17 s.


def sites_without_receipts(cluster, share):
    """One of four nodes is left this share of its core, once every upload is under way."""
    nodes = cluster.add_nodes(4, Hardware(cores=1, speed=SPEED).with_slower_loop(SPEED))
    federation = timing.Federation(cluster, 32, 28, timing.CLINIC, [64], upload_tolerance=0.1)
    began = []

    def slow_down():
        began.append(time.monotonic())
        time.sleep(2.5)
        nodes[-1].throttle(share)

    playing = cluster.after(0, lambda: federation.round(at_start=slow_down))
    while not playing.done.done() and not (began and time.monotonic() > began[0] + LIMIT_S):
        time.sleep(0.1)
    if playing.done.done():
        playing.done.result()
    return sum(math.isnan(member.acknowledged_s) for member in federation.members)


def test_the_uploads_of_a_node_that_is_not_slow_enough_to_step_aside_move_to_idle_ones():
    assert simulate(sites_without_receipts, 0.22, seed=3, scale=1024) == 0

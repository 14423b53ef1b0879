"""Whatever a node was doing at the publish, it has the open round's heads before the uploads come."""

import time

import pytest

from tests.simulation import timing
from tests.simulation.runner import simulate

MATRICES = 6


def heads_held(cluster, history):
    nodes = cluster.add_nodes(4)
    federation, node = timing.Federation(cluster, 4, MATRICES, timing.RUSH, [8]), nodes[0]
    if history == "degraded":
        node.node.store.health.is_degraded = lambda: True
    federation.round(rest_s=1)
    if history == "restarted":
        node.stop()
        node.start()
    elif history == "added":
        (node,) = cluster.add_nodes(1)
    time.sleep(10)
    held = node.node.services.heads._models.get("model")
    return sum(version == 1 and task.done() for (version, _), task in held.heads.items()) if held else 0


@pytest.mark.parametrize("history", ["restarted", "added", "degraded"])
def test_a_node_reads_its_heads_ahead(history):
    assert simulate(heads_held, history, scale=1024) == MATRICES

"""What test_keeping_folds.py shares with other tests."""

import time

from tests.drivers.programs import wait_until
from tests.simulation.common.folds import DEADLINE_S, federation, hold_folds, names
from tests.simulation.nemesis import BLOBS


def folding(cluster, **policy):
    """Version 2 is published, and no node may fold it."""
    model, free = federation(cluster, **policy), hold_folds()
    free.update(names(cluster))
    model.round()
    model.check_export()
    free.clear()
    model.round()
    time.sleep(10)  # for third copies
    assert model.is_folding()
    return model, free


def lose(cluster, blob):
    """Every copy of it, and the sums that the nodes have kept."""
    for node in cluster.nodes:
        node.kill()
        node.disk.folders[BLOBS].pop(str(blob), None)
        node.start()
    assert wait_until(lambda: not cluster.ledger.view().blobs[blob].holders, DEADLINE_S)

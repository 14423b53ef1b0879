"""What test_disks.py shares with other tests."""

import time
from collections import Counter

from tests.faults.cluster import is_whole_pack
from tests.faults.workload import Shape, Trainer
from tests.simulation.nemesis import BLOBS
from tests.simulation.seeds import SimulatedWorkload


def create(cluster, sites=1, layers=0, width=16, long_side=64, **policy):
    shape = Shape(sites=sites, layers=layers, width=width, long_side=long_side, policy={"min_sites": 1} | policy)
    load = SimulatedWorkload(cluster, shape)
    trainers = [Trainer(load, *item) for item in load.create().items()]
    time.sleep(10)  # for version 0 to have its copies
    return load, trainers


def push(site):
    site.pull()
    site.train()
    return site.push().outcome


def files(node):
    return node.disk.folders[BLOBS]


def fewest_copies(cluster, nodes, among=None):
    """Of any blob that the ledger names, judged from these nodes' disks."""
    whole = Counter(
        name
        for node in nodes
        for name, file in files(node).items()
        if not file.error and is_whole_pack(bytes(file.data), name)
    )
    return min(whole[str(blob)] for blob in cluster.ledger.view().blobs if among is None or str(blob) in among)


def state_of(admin, node):
    return next(found for found in admin.status().nodes if found.name == node.name)


def limit(nodes, size):
    for node in nodes:
        node.kill()
        node._settings = node._settings | {"disk_bytes": size}
        node.start()
    time.sleep(5)


def most_used(nodes):
    return max(sum(len(file.data) for file in files(node).values()) for node in nodes)

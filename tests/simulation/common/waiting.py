"""What test_waiting.py shares with other tests."""

from tests.faults.workload import Shape, Trainer
from tests.simulation.seeds import SimulatedWorkload


def set_up(cluster, sites):
    nodes = cluster.add_nodes(5)
    load = SimulatedWorkload(cluster, Shape(sites=sites, layers=2, width=16, policy={"min_sites": 1}))
    return nodes, load, load.create()


def push(load, site, token):
    trainer = Trainer(load, site, token)
    trainer.pull()
    trainer.train()
    trainer.push()

"""Timed scenarios. `python -m tests.simulation time NAME` runs one, and each option here is one of that command's."""

import time
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from exactmerge.bench.load.workload import RANKS
from tests.simulation import timing
from tests.simulation.branches import Branches
from tests.simulation.cluster import Cluster
from tests.simulation.substitutes import CORE_FLOPS
from tests.simulation.timing import Federation, Timing
from tests.simulation.world import Hardware

LINKS = {"clinic": timing.CLINIC, "mixed": timing.MIXED, "rush": timing.RUSH}
FAULTS = {
    "none": lambda node: None,
    "lost": lambda node: node.kill(loses_power=True),
    "killed": lambda node: node.kill(),
    "paused": lambda node: node.pause(),
    "slow": lambda node: node.slow_down(link=0.1, cores=0.1, disk=0.1),
    "slow-link": lambda node: node.slow_down(link=0.1),
    "crawling-link": lambda node: node.slow_down(link=0.003),
    "slow-cores": lambda node: node.slow_down(cores=0.1),
    "throttled": lambda node: node.throttle(0.1),
    "slow-disk": lambda node: node.slow_down(disk=0.05),
}


class Case(NamedTuple):
    fault: str
    at: str  # "start" or "close"
    after_s: float


def healthy(cluster: Cluster, nodes=8, sites=100, matrices=28, links="rush", rounds=2, spread_s=0.0) -> list[Timing]:
    cluster.add_nodes(nodes)
    federation = Federation(cluster, sites, matrices, LINKS[links])
    return [federation.round(spread_s) for _ in range(rounds)]


def benchmark(
    cluster: Cluster,
    nodes=8,
    hosts=8,
    sites=2000,
    matrices=28,
    links="rush",
    rounds=2,
    exchange=365,
    download=562,
    gflops=571,
    link_share=1.0,
    tolerance=0.0,
) -> list[Timing]:
    """As `exactmerge bench` runs it, on machines with these floors in MB/s and GFLOPS.

    An eighth of the nodes and matrices stands for the full size if the sites get that share of their links.
    """
    hardware = Hardware(up=1e6 * download, down=1e6 * exchange, speed=1e9 * gflops / (4 * CORE_FLOPS))
    cluster.add_nodes(nodes, hardware)
    load = [replace(hardware, down=hardware.up, callback_s=hardware.callback_s / 3)] * hosts * (links == "rush")
    own = [replace(link, up=link_share * link.up, down=link_share * link.down) for link in LINKS[links]]
    federation = Federation(cluster, sites, matrices, own, hosts=load, upload_tolerance=tolerance)
    return [federation.round() for _ in range(rounds)]


def one_fault(
    cluster: Cluster, fault="lost", at="close", after_s=0.2, nodes=8, sites=100, matrices=28, links="rush", ranks=RANKS
) -> list[Timing]:
    """A healthy round, then one in which a node is lost, paused or slowed, `after_s` from the start or the close."""
    victim = cluster.world.random.choice(cluster.add_nodes(nodes))
    federation = Federation(cluster, sites, matrices, LINKS[links], ranks)
    return [federation.round(), federation.round(**{f"at_{at}": lambda: (time.sleep(after_s), FAULTS[fault](victim))})]


def each_fault(cluster: Cluster, cases: list[Case], sites: int, links: str, processes: int) -> dict:
    """The second round of `one_fault` for each case, and without a fault under None. They share what comes before."""
    branches, victim = Branches(cluster, processes), cluster.world.random.choice(cluster.add_nodes(8))

    def branch(case: Case) -> None:
        if branches.fork(case):
            FAULTS[case.fault](victim)

    def plan(at: str) -> None:
        for case in cases:
            if case.at == at:
                cluster.after(case.after_s, partial(branch, case))

    federation = Federation(cluster, sites, 28, LINKS[links])
    federation.round()
    return branches.gather(federation.round(at_start=partial(plan, "start"), at_close=partial(plan, "close")))


def half_speed_node(cluster: Cluster, nodes=8, sites=100, matrices=28, links="rush", rounds=3) -> list[Timing]:
    cluster.add_nodes(nodes)[0].slow_down(link=0.5, cores=0.5, disk=0.5)
    federation = Federation(cluster, sites, matrices, LINKS[links])
    return [federation.round() for _ in range(rounds)]


def slow_senders(cluster: Cluster, nodes=3, sites=90, matrices=14, rank=64) -> list[Timing]:
    """Clinics that all send to one node."""
    first = cluster.add_nodes(nodes)[0]
    return [Federation(cluster, sites, matrices, timing.CLINIC, [rank], [first.url]).round()]

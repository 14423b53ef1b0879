"""Rounds in which a third of the nodes are lost at once. See journal/retry-storm.md."""

import math
import time
from dataclasses import dataclass, field

from exactmerge import Unavailable
from exactmerge.bench.load.workload import RANKS
from exactmerge.server.gateway.routes import downloads
from exactmerge.server.merger import following
from tests.simulation import timing
from tests.simulation.cluster import Cluster, Server
from tests.simulation.timing import Federation
from tests.simulation.unbounded import MECHANISMS
from tests.simulation.world import Hardware

ZONES = 3
FULL_SITES, FULL_MATRICES = 2000, 224
SPREAD_S = 15.0
GIVE_UP_S = 90.0  # after the nodes have returned, or are gone for good


@dataclass
class Storm:
    """Seconds since the sites began to upload, and the worst that a surviving node showed after the loss."""

    struck_s: float = math.inf
    returned_s: float = math.inf
    published_s: float = math.inf
    waiting_loop_share: float = 0.0  # of a core, over the second half of the absence
    waiting_requests_per_s: float = 0.0  # likewise
    connections: int = 0  # that it opened
    most_sockets: int = 0
    lapsed: set[str] = field(default_factory=set)  # nodes that lost their leases
    slowest_status_s: float = 0.0
    waited_for: str = ""  # as the status had it, just before the return


def lose_a_third(
    cluster: Cluster,
    nodes=24,
    sites=600,
    matrices=84,
    away_s=60.0,
    zones=False,
    slower=3.0,
    is_light=False,
    is_silent=False,
    off=(),
) -> Storm:
    """They are killed once 70% of the uploads is accepted. `away_s` is None for good, or 0 for no loss.

    With `zones` they are one of three zones. Otherwise each node is its own, and some blobs have no live copy.
    `slower` multiplies what a loop pays, so that a small cluster's loops are as busy as those of a large one.
    With `is_light` all sites have rank 4 and finish training in turn: the same requests, and little to compute.
    With `is_silent` their machines go too, so that no connection is refused.
    `off` names functions of unbounded.py.
    """
    for mechanism in off:
        MECHANISMS[mechanism]()
    following.WAVE_UPLOADS = following.WAVE_UPLOADS * sites // FULL_SITES  # A backlog makes as many waves.
    downloads.RESEND_AFTER_S = math.inf  # The worst case: sites that have gone offline cannot send an upload again.
    hardware = Hardware(up=318e6, down=318e6).with_slower_loop(slower)
    for zone in range(ZONES):
        cluster.add_nodes((nodes + zone) // ZONES, hardware, **({"zone": f"zone{zone}"} if zones else {}))
    link = timing.link(*(mbit * matrices / FULL_MATRICES for mbit in (100, 20)))  # Uploads take their usual time.
    federation = Federation(cluster, sites, matrices, [link], (4,) if is_light else RANKS, upload_tolerance=0.1)
    storm = Storm()
    began = math.inf

    def model():
        return cluster.ledger.view().models[federation.name]

    def start() -> None:
        nonlocal began
        began = cluster.world.now

    cluster.after(0, lambda: federation.round(SPREAD_S * is_light, at_start=start))
    while len(model().accepted) < 0.7 * sites:
        time.sleep(0.05)
    storm.struck_s = cluster.world.now - began
    lost, survivors = cluster.nodes[: nodes // ZONES], cluster.nodes[nodes // ZONES :]
    for node in lost if away_s != 0 else ():
        node.kill(loses_power=is_silent)
    opened = {node: node.machine.connections for node in survivors}
    cluster.after(0, lambda: _watch(cluster, survivors, storm))
    cluster.client("admin").start(lambda: _ask_for_status(cluster, storm))
    if away_s:
        time.sleep(away_s / 2)
        before = {node: (node.machine.loops_s, node.machine.requests) for node in survivors}
        time.sleep(away_s / 2)
        storm.waiting_loop_share = max(n.machine.loops_s - before[n][0] for n in survivors) / (away_s / 2)
        storm.waiting_requests_per_s = max(n.machine.requests - before[n][1] for n in survivors) / (away_s / 2)
        storm.returned_s = cluster.world.now - began
        for node in lost:
            node.start()
    give_up_at = cluster.world.now + GIVE_UP_S
    while model().version < 1 and cluster.world.now < give_up_at:
        time.sleep(0.05)
    if model().version >= 1:
        storm.published_s = cluster.world.now - began
    storm.connections = max(node.machine.connections - opened[node] for node in survivors)
    return storm


def _watch(cluster: Cluster, survivors: list[Server], storm: Storm) -> None:
    while True:
        storm.lapsed |= {node.name for node in survivors} - cluster.ledger.view().live
        storm.most_sockets = max(storm.most_sockets, *(len(cluster.network.sockets[n.process]) for n in survivors))
        time.sleep(0.1)


def _ask_for_status(cluster: Cluster, storm: Storm) -> None:
    admin = cluster.admin()
    while True:
        asked_at = cluster.world.now
        try:
            (model,) = admin.status().models
            if storm.returned_s == math.inf:
                storm.waited_for = model.waiting_for
        except Unavailable:
            storm.slowest_status_s = math.inf
        storm.slowest_status_s = max(storm.slowest_status_s, cluster.world.now - asked_at)
        time.sleep(5)

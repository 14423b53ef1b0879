"""A crowd comes three times as fast as its one node can serve it.

The node's loop is slower, and its sites, open files and rates are fewer, all by one factor.
So the times are those of 20,000 sites.
"""

import math
import time
from dataclasses import dataclass

import numpy as np
import pytest

from benchmarks.crowd import Load, Outcome, create_model, play
from exactmerge.flow import files
from exactmerge.server.gateway.overload import admission, fair_share, request_queue
from exactmerge.wire import listener
from tests.simulation.backlog import Backlog
from tests.simulation.runner import simulate
from tests.simulation.world import Hardware

SLOWER = 16
SITES, OPEN_FILES, CALM_SITES, CALM_SENDERS = 20_000 // SLOWER, 20_000 // SLOWER, 100, 16
SCALED = {
    admission: ["MOST_QUEUED"],
    fair_share: ["POLLS_PER_S", "ANSWERS_PER_S", "RETURNS_PER_S"],
    files: ["ENOUGH_OWN"],
    listener: ["BACKLOG", "MOST_A_TURN"],
    request_queue: ["SITES_A_TURN"],
}


@dataclass
class Seen:
    outcome: Outcome | None = None
    longest_unconfirmed_s: float = 0.0  # without a write to the ledger
    has_lapsed: bool = False


def offer(cluster, sites, per_s, senders=None, timeout_s=600.0, outage_s=0.0, tls=False):
    """With `outage_s`, the node is cut off from the ledger for so long once half of the uploads are in."""
    for module, names in SCALED.items():
        for name in names:
            setattr(module, name, getattr(module, name) // SLOWER)
    hardware = Hardware().with_slower_loop(SLOWER)
    files.CONNECTION_BYTES = hardware.memory_bytes // OPEN_FILES
    (node,) = cluster.add_nodes(1, hardware, copies=1)
    cluster.network.backlogs[node.machine] = Backlog(*cluster.network.listeners[node.machine], tls)
    manifest, tokens = create_model(cluster.admin(), cluster.folder / "base", sites)
    arrivals = [(name, token, number / per_s) for number, (name, token) in enumerate(tokens.items())]
    seen = Seen()

    def watch():
        while True:
            unconfirmed_s = time.monotonic() - node.node.store.mirror.confirmed_at
            seen.longest_unconfirmed_s = max(seen.longest_unconfirmed_s, unconfirmed_s)
            seen.has_lapsed |= node.name not in cluster.ledger.view().live
            time.sleep(0.1)

    def cut_off():
        while len(cluster.ledger.view().model("m").accepted) < sites / 2:
            time.sleep(0.1)
        cluster.network.cuts[node.machine, cluster.ledger.machine] += 1
        time.sleep(outage_s)
        cluster.network.cuts.clear()

    cluster.after(0, watch)
    cluster.after(0, cut_off)
    load = Load(cluster.urls, None, manifest, arrivals, senders)
    seen.outcome = cluster.world.wait_for(play(load, lambda: (time.time(), timeout_s)))
    return seen


@pytest.fixture(scope="module")
def capacity():
    """Uploads a second, from senders that follow each other and wait for no version."""
    return CALM_SITES / simulate(offer, CALM_SITES, math.inf, CALM_SENDERS).outcome.accepted_s[-1]


@pytest.mark.long
@pytest.mark.parametrize("tls", [False, True])
def test_a_node_keeps_accepting_uploads_and_writing_to_the_ledger(capacity, tls):
    seen = simulate(offer, SITES, 3 * capacity, timeout_s=3 * SITES / capacity, tls=tls)
    accepted_s = seen.outcome.accepted_s
    assert len(seen.outcome.ready_s) == SITES
    assert SITES / accepted_s[-1] > 0.6 * capacity
    counts, edges = np.histogram(accepted_s[: SITES * 9 // 10], 8)
    assert min(counts / np.diff(edges)) > 0.5 * capacity
    assert seen.longest_unconfirmed_s < 2 and not seen.has_lapsed


@pytest.mark.long
def test_a_crowd_does_not_keep_a_node_from_coming_back_after_an_outage(capacity):
    outage_s = 40  # After 30 s it turns every request away.
    seen = simulate(offer, SITES, 3 * capacity, timeout_s=outage_s + 3 * SITES / capacity, outage_s=outage_s)
    assert len(seen.outcome.ready_s) == SITES
    assert outage_s < seen.longest_unconfirmed_s < outage_s + 5

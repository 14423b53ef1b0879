"""What one slow or failed merger adds to a simulated round, for journal/repeating.md.

python -m journal.code.slow_mergers [SWITCH...]     # keys of SWITCHES
"""

import os
import sys
from dataclasses import replace
from functools import partial

from exactmerge.rounds.cluster.shard_assignment import Dealer
from exactmerge.server.merger.scheduler import Scheduler
from tests.simulation import scenarios, switches
from tests.simulation.runner import Run, simulate_each
from tests.simulation.test_flow import HEAVY, SCALE, added_s, round_with_a_starved_node

FAULTS = [
    ("slow-link", "start", 0.3, "rush"),
    ("slow-cores", "start", 0.3, "rush"),
    ("throttled", "start", 0.3, "rush"),
    ("slow-disk", "start", 0.3, "rush"),
    ("paused", "close", 0.2, "rush"),
    ("lost", "close", 0.2, "clinic"),
    ("slow", "start", 2, "clinic"),
    ("slow", "close", 0.2, "clinic"),
]
CASES = {f"starved, {sites} sites": (round_with_a_starved_node, (sites,), {}) for sites in (100, 150, 200)}
CASES |= {f"{one[0]} at {one[1]}": (scenarios.one_fault, one[:3], HEAVY | {"links": one[3]}) for one in FAULTS}


def deal_to(nodes):
    hand, arrange = Dealer.hand, Scheduler._arrange

    def as_if_fit(self, *arguments):
        health = self._tools.store.health
        health.is_degraded = bool
        arrange(self, *arguments)
        del health.is_degraded

    Dealer.hand = lambda self, view: hand(self, replace(view, fit=frozenset(getattr(view, nodes))))
    Scheduler._arrange = as_if_fit


SWITCHES = {
    "none": None,
    "repeats": switches.cover,
    "fitness": partial(deal_to, "live"),  # A degraded node keeps its shards.
    "leases": partial(deal_to, "members"),  # So does a dead one.
}

if __name__ == "__main__":
    seeds = range(int(os.environ.get("SEEDS", "3")))
    for name, (scenario, args, options) in CASES.items():
        for switch in (sys.argv[1:] or ["none"]) * (os.environ.get("CASE", "") in name):
            arguments = (SWITCHES[switch], scenario, *args)
            runs = [Run(partial(switches.without, **options), arguments, seed, SCALE) for seed in seeds]
            added = " ".join(f"{added_s(rounds):.1f}" for rounds in simulate_each(runs, len(seeds)))
            print(f"{name}, without {switch}: {added}", flush=True)

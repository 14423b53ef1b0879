"""A fluid model of the downloads after a publish, for journal/intake.md. Flows share links fairly, as TCP's would."""

import numpy as np

SITES, NODES, LANES, SITE_MB_S, NODE_MB_S, UPDATE_MB, STEP_S = 2000, 64, 4, 12.5, 318.0, 88.0, 0.02


def fair_rates(node_of, is_active, capacity):
    """Raises all flows together, and stops each once its site's or its node's link is full."""
    rates, is_rising = np.zeros(node_of.shape), is_active.copy()
    while is_rising.any():
        at_nodes, at_sites = np.bincount(node_of[is_rising], minlength=NODES), is_rising.sum(axis=1)
        node_room = capacity - np.bincount(node_of.ravel(), rates.ravel(), NODES)
        site_room = SITE_MB_S - rates.sum(axis=1)
        rise = np.minimum(
            (node_room / np.maximum(1, at_nodes))[node_of], (site_room / np.maximum(1, at_sites))[:, None]
        )
        rates += np.where(is_rising, rise, 0)
        is_rising &= rise > 0.005
    return rates


def download(node_of, run_mb, capacity):
    left, in_run = np.full(SITES, UPDATE_MB), np.zeros(node_of.shape)
    ended, moved, now = np.zeros(SITES), np.zeros(NODES), 0.0
    while left.any() or in_run.any():
        for lane in range(LANES):
            taken = np.where(in_run[:, lane] > 0, 0, np.minimum(left, run_mb))
            in_run[:, lane] += taken
            left -= taken
        step = np.minimum(in_run, STEP_S * fair_rates(node_of, in_run > 0, capacity))
        in_run, now = in_run - step, now + STEP_S
        moved += np.bincount(node_of.ravel(), step.ravel(), NODES)
        ended[step.any(axis=1)] = now
    return f"p99 {np.percentile(ended, 99):.1f} s, busiest node {moved.max() / moved.mean():.2f} of the mean"


random = np.random.default_rng(0)
drawn = np.array([random.permutation(NODES)[:LANES] for _ in range(SITES)])
even = random.permutation(np.arange(SITES * LANES) % NODES).reshape(SITES, LANES)
alike, unlike = np.full(NODES, NODE_MB_S), NODE_MB_S * random.uniform(0.6, 1.4, NODES)
for nodes, capacity in (("equal nodes", alike), ("nodes within 40%", unlike)):
    for name, node_of, run_mb in (("drawn", drawn, 4), ("dealt evenly", even, 4), ("drawn, 1 MB runs", drawn, 1)):
        print(f"{nodes}, lanes {name}: {download(node_of, run_mb, capacity)}")

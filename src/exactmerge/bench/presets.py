"""The named workloads. Each gives defaults for the options of `exactmerge bench`, by the options' names."""

from typing import Any

from exactmerge.bench.load.shapes import GEMMA_27B, LLAMA_8B, Layers

MODELS: dict[str, Layers] = {"pilot": LLAMA_8B, "national": GEMMA_27B}

# The residual's RMS move after about 200 steps of training, and after 1,000. See journal/true-load.md.
MOVES = {"pilot": (3e-5, 1.5e-4)}
CROWD_MOVES = (1e-5, 6e-5)

PRESETS: dict[str, dict[str, Any]] = {
    "small": {"sites": 20, "matrices": 28, "width": 1024, "nodes": 1},
    "stand-in": {"sites": 2000, "matrices": 28, "width": 1024, "nodes": 8},
    "full": {"sites": 2000, "matrices": 224, "width": 4096, "nodes": 64},
    "pilot": {
        "sites": 8,
        "rank": 16,
        "weight_sigma": 0.4,  # The move's spectrum is then as flat as that of real training.
        "age": 20,
        "real": True,
        "links": "clinic",
        "site_weights": "memory",
        "site_cores": 8,
        "nodes": 1,
        "tls": True,
    },
    "national": {
        "sites": 5000,
        "absent": 1229,
        "heavy_sites": 5,
        "upload_tolerance": 0.1,
        "links": "national",
        "site_weights": "memory",
        "site_cores": 8,
        "age": 100,
        "cut": 0.02,
        "repeated": 0.02,
        "lose_node": "turns",
        "rounds": 3,
        "code_ahead": True,  # Even two layers' factors would take 73 GB.
        "full_checks": 0,  # One would take longer than the round. The probes still check every matrix.
        "nodes": 96,
        "node_cores": 4,
        "node_gib": 16,
        "zones": 3,
        "ledger": "etcd",
        "tls": True,
    },
}

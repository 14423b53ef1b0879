"""What 30 clinics' uploads cost three nodes, for journal/intake.md. PYTHONPATH=benchmarks python slow_senders.py KIB"""

import asyncio
import sys
import time

import flow

from exactmerge.client.http import body

SHAPE = (12, 4096, 64)

body.BLOCK_BYTES = int(sys.argv[1]) << 10  # The pacing sends one block at a time, so this is what arrives at once.
with flow.model(*SHAPE[:2], 3, tls=True) as (cluster, admin):
    tokens = admin.add_sites("m", [f"site{n}" for n in range(30)])
    for name in ("warm-up", "timed"):
        before = flow.cpu_s(cluster)
        seconds, size, _ = asyncio.run(flow.upload_all(cluster, admin, tokens, SHAPE, flow.CLINIC))
        print(f"{name}: {30 * size / 1e9:.2f} GB in {seconds:.1f} s, {flow.cpu_s(cluster) - before:.1f} CPU s")
        admin.close_round("m", wait=True)
        time.sleep(3)

"""The whole pilot on 32 cores and 128 GiB, with only the node's folder in memory. See journal/whole-pilot.md.

python journal/code/whole_pilot.py [--long-rounds] [--sites 24]
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from exactmerge.bench.cluster import Hardware, own_cluster
from exactmerge.bench.cores import deal_cores, held_to, own_cores

BENCH = [sys.executable, "-m", "exactmerge", "bench"]
LOAD = "--preset pilot --no-real --pulls 1 --processes 8 --rounds 2 --full-checks 0 --seed 1"
RETENTION = "--keep-uploads 0 --keep-versions 2"

hardware = Hardware(1, tls=True, cores=8, memory_bytes=32 << 30)
seating = deal_cores(own_cores(), 1, hardware.cores, False, 0, 0)
with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    floors = Path(folder, "floors.json")
    with held_to(seating.nodes[0]):
        measure = [*BENCH, "floors", "--dir", folder, "--seconds", "0.5", "--out", floors]
        subprocess.run(measure, check=True, stdout=subprocess.DEVNULL)
    with own_cluster(Path(folder, "cluster"), hardware, seating) as cluster, held_to(seating.load):
        url, token, ca = cluster.access.url, cluster.access.token, cluster.access.ca
        options = ["--url", url, f"--token={token}", "--ca", ca, "--floors", floors, *f"{LOAD} {RETENTION}".split()]
        sys.exit(subprocess.run([*BENCH, *options, *sys.argv[1:]]).returncode)

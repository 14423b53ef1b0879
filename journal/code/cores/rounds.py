"""One checked round after a warm-up, on two changed nodes with four cores each. Prints a line of JSON.

python rounds.py PYTHON SRC CHANGES FIRST_CORE [options of `exactmerge bench`]

The nodes run node.py on that interpreter and source folder. The load runs on this one, and on this process's cores.
LEDGER=etcd in the environment replaces SQLite.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from exactmerge.deploy import local, processes

WORK = "--sites 500 --matrices 28 --width 1024 --upload-tolerance 0.1 --pulls 0 --full-checks 1 --processes 8 --seed 1"
python, source, changes, first_core, *options = sys.argv[1:]
ledger = os.environ.get("LEDGER", "sqlite")
free_cores, start = iter(range(int(first_core), os.cpu_count(), 4)), processes.start


def start_changed(command, *files):
    if "node" not in command:
        return start(command, *files)
    first = next(free_cores)
    prefix = ["taskset", "-c", f"{first}-{first + 3}", "env", f"PYTHONPATH={source}", python]
    start([*prefix, str(Path(__file__).resolve().with_name("node.py")), changes, *command[3:]], *files)


def measure(folder):
    began = time.monotonic()
    cluster = local.up(folder / "cluster", 2, ledger)
    start_s = time.monotonic() - began
    workers = [child for node in cluster.nodes for child in psutil.Process(node.pid).children(recursive=True)]
    access = ["--url", ",".join(node.url for node in cluster.nodes), f"--token={cluster.admin_token}"]
    command = [sys.executable, "-m", "exactmerge", "bench", *access, *WORK.split(), *options, "--out", folder / "out"]
    bench, samples = subprocess.Popen(command, stdout=sys.stderr), []
    while bench.poll() is None:
        samples.append((time.time(), sum(sum(worker.cpu_times()[:2]) for worker in workers)))
        time.sleep(0.1)
    if bench.returncode:
        sys.exit("\n".join(Path(node.log).read_text()[-3000:] for node in cluster.nodes))
    last = json.loads((folder / "out" / "report.json").read_text())["rounds"][-1]
    before, after = np.interp([last["started_at"], last["ended_at"]], *zip(*samples, strict=True))
    workers_bytes = sum(worker.memory_full_info().pss for worker in workers)
    return {
        "turnaround_s": last["turnaround_p99_s"],
        "close_s": last["closed_at"] - last["started_at"],
        "receipt_p50_s": last["acknowledgement_p50_s"],
        "cpu_s": (sum(node["cpu_s"] for node in last["nodes"]) + after - before) / 2,
        "workers_cpu_s": (after - before) / 2,
        "memory_mb": (sum(node["peak_memory_bytes"] for node in last["nodes"]) + workers_bytes) / 2e6,
        "start_s": start_s,
        "load_queueing_s": last["load_queueing"]["longest_s"],
        "failures": len(last["checks"]["failures"]),
    }


processes.start = start_changed
with tempfile.TemporaryDirectory() as name:
    try:
        print(json.dumps({key: round(value, 2) for key, value in measure(Path(name)).items()}))
    finally:
        local.down(Path(name) / "cluster")

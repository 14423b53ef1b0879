"""`exactmerge bench` with each node on four cores of its own, and the load on the rest. Prints a line for each round.

python pinned.py --nodes 4 [other options of `exactmerge bench`]
"""

import json
import os
import sys
import tempfile
from pathlib import Path

from exactmerge.cli.main import run
from exactmerge.deploy import processes

FIGURES = ("turnaround_p99_s", "acknowledgement_p99_s")
cores, start = sorted(os.sched_getaffinity(0)), processes.start


def start_pinned(command, *files):
    if "node" in command:
        command = ["taskset", "-c", ",".join(str(cores.pop()) for _ in range(4)), *command]
        os.sched_setaffinity(0, cores)
    start(command, *files)


if __name__ == "__main__":
    processes.start = start_pinned
    with tempfile.TemporaryDirectory() as out:
        failed = run(["bench", *sys.argv[1:], "--out", out])
        for one in json.loads(Path(out, "report.json").read_text())["rounds"]:
            cpu_s = sum(node["cpu_s"] for node in one["nodes"]) / len(one["nodes"])
            print("ROUND", *(f"{name} {one[name]:.1f}" for name in FIGURES), f"cpu_s {cpu_s:.1f}", f"failed {failed}")

"""Times rounds in which one node is troubled, from the close to the end of the fold. It prints a line for each.

    python -m benchmarks.slow_merger --troubles none,restarted,slow-at-close,slow

A slow node runs for only `--share` of the time, from the round's start or from its close. A restarted one has come
back while the sites trained. By default each node has the work of one in the preset `full`, and the run needs 32 cores.
Other options go to `exactmerge bench`.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from exactmerge.bench.cores import held_to, own_cores, pin
from exactmerge.bench.throttle import PERIOD_S
from exactmerge.deploy import local

LOAD = (
    "--sites 2000 --matrices 21 --width 4096 --upload-tolerance 0.1 --code-ahead --age 100 --seed 1 --pulls 0 "
    "--full-checks 0 --keep-uploads 0 --keep-versions 2 --arrivals spread --spread 10s --timeout 3m"
)
BEGINS_AT = {"slow": "starts at", "slow-at-close": "have ended", "restarted": "making the uploads"}  # in the log


def family(pid):
    return [process := psutil.Process(pid), *process.children(recursive=True)]


class Cluster:
    def __init__(self, folder, nodes, cores):
        self.folder, self._cores = folder, [own_cores()[node * cores :][:cores] for node in range(nodes)]
        self.other_cores = own_cores()[nodes * cores :]
        self.start()

    def start(self):
        with held_to(self._cores[0]):  # A node sizes its pools by the cores that it sees as it starts.
            self.running = local.up(self.folder, len(self._cores), "sqlite", True, {"memory_bytes": 16 << 30})
        for node, cores in zip(self.running.nodes, self._cores, strict=True):
            for process in family(node.pid):
                pin(process, cores)
        self.victim = self.running.nodes[-1]

    def restart_one(self):
        (process := psutil.Process(self.victim.pid)).terminate()
        process.wait()
        self.start()

    def slow_one(self, share, over):
        processes = family(self.victim.pid)
        while not over.is_set():
            for act, part in ((psutil.Process.suspend, 1 - share), (psutil.Process.resume, share)):
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        act(process)
                time.sleep(part * PERIOD_S)

    def counts(self):
        """Of the shards that were moved, repeated or summed again by folds, and of the nodes that stepped aside."""
        logs = "".join(Path(node.log).read_text() for node in self.running.nodes)
        shards = ("".join(re.findall(rf"{verb} shards \[(.*?\])", logs)) for verb in ("took", "repeating", "summing"))
        return np.array([*(len(re.findall(r"\d+", found)) for found in shards), logs.count("degraded for")])


def play(cluster, troubles, share, options):
    """Returns each round's counts."""
    running, over, counts = cluster.running, threading.Event(), [cluster.counts()]
    urls, rounds = ",".join(node.url for node in running.nodes), str(len(troubles))
    command = [sys.executable, "-m", "exactmerge", "bench", "--url", urls, "--ca", running.ca, "--rounds", rounds]
    environment = os.environ | {"EXACTMERGE_TOKEN": running.admin_token}
    with subprocess.Popen([*command, *options], env=environment, stderr=subprocess.PIPE, text=True) as bench:
        try:
            for line in bench.stderr:
                print(line, end="", file=sys.stderr, flush=True)
                if not (found := re.search(r"round (\d+)(?! has)", line)):
                    continue
                trouble = troubles[int(found[1]) - 1]
                if "starts at" in line or "is over" in line:  # The load has all the cores while it makes uploads.
                    for process in family(bench.pid):
                        pin(process, own_cores() if "is over" in line else cluster.other_cores)
                if "is over" in line:
                    over.set()
                    counts.append(cluster.counts())
                elif trouble == "restarted" and BEGINS_AT[trouble] in line:
                    cluster.restart_one()
                elif trouble != "none" and BEGINS_AT[trouble] in line:
                    threading.Thread(target=cluster.slow_one, args=(share, over := threading.Event())).start()
        finally:
            over.set()
    if bench.returncode:
        sys.exit("the benchmark failed")
    return np.diff(counts, axis=0)


def report(record, victim):
    closed_at, published_at = (record["version"][key] for key in ("closed_at", "published_at"))
    calls = [call for load in record["loads"] for site in load["sites"] for call in site["calls"]]
    usage = {node["name"]: node["usage"] for node in record["readings"]["downloads"]["status"]["nodes"]}

    def lasted(kind):
        seconds = [call["ended"] - call["began"] for call in calls if call["kind"] == kind]
        return "/".join(f"{each:.2f}" for each in np.percentile(seconds, [50, 99, 100]))

    def ended(step):
        ends = {name: max(0, own["ended_at"].get(step, 0) - closed_at) for name, own in usage.items() if own}
        return f"{statistics.median(ends.values()):.1f} to {max(ends.values()):.1f} (its own {ends.get(victim, 0):.1f})"

    return (
        f"uploads {lasted('upload')}, close {closed_at - record['started_at']:.1f}; then sums {ended('sum')}, "
        f"results {ended('result')}, publish {published_at - closed_at:.2f}; "
        f"then downloads {lasted('download')}, fold {(record['folded_at'] or published_at) - published_at:.1f}"
    )


def main(args, options):
    troubles = ["none", *args.troubles.split(",")]
    with tempfile.TemporaryDirectory(dir=args.dir) as name:
        folder = Path(name)
        options = [*LOAD.split(), "--model", "trial", "--dir", name, "--out", str(folder / "out"), *options]
        try:
            cluster = Cluster(folder / "cluster", args.nodes, args.node_cores)
            counts = play(cluster, troubles, args.share, options)
        finally:
            local.down(folder / "cluster")
        print("Seconds. A call's are the median, the slowest 1% and the slowest; a step's, the median and the last.")
        for number, trouble in list(enumerate(troubles))[1:]:
            figures = report(json.loads((folder / f"out/round-{number + 1}.json").read_text()), cluster.victim.name)
            print(
                "{}: {}; moved {}, repeated {}, summed again {}, stepped aside {}".format(
                    trouble, figures, *counts[number]
                )
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--troubles", default="none,slow", help="one for each round")
    parser.add_argument("--share", type=float, default=0.35)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--node-cores", type=int, default=4)
    parser.add_argument("--dir", help="for the cluster")
    main(*parser.parse_known_args())

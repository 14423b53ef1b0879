"""What a round costs those that have little or no part in it. Every merge is checked.

python -m benchmarks.side_costs small-model          # its close, behind a layer of an 8B model on the same node
python -m benchmarks.side_costs bystander            # an upload, on a node that is drained
python -m benchmarks.side_costs third-copy --sites 10000
"""

import argparse
import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.goals import TINY, report_of, shapes_option, start
from exactmerge import Admin
from exactmerge.bench.load.shapes import LLAMA_8B
from exactmerge.deploy import local

IDLE_S = 8.0
POLL_S = 2.0  # A status costs CPU time too.


@contextlib.contextmanager
def running(nodes):
    with tempfile.TemporaryDirectory() as folder:
        cluster = local.up(Path(folder), nodes, "etcd", settings={"threads": 4, "memory_bytes": 16 << 30})
        try:
            with Admin(cluster.url, cluster.admin_token) as admin:
                yield cluster, admin
        finally:
            local.down(Path(folder))


def bench(cluster, options, nodes=None):
    urls = ",".join(node.url for node in cluster.nodes[:nodes])
    own = options.replace("--ledger etcd", "").split()
    return start("--url", urls, "--processes", 4, *own, env=os.environ | {"EXACTMERGE_TOKEN": cluster.admin_token})


def rounds_of(process):
    report = report_of(process)
    if not report or report.failures:
        sys.exit(f"FAILED: {report.failures if report else 'the benchmark gave no report'}")
    return report.rounds


def node_cpu_s(admin):
    return {node.name: node.usage.cpu_s for node in admin.status().nodes}


def cost_s(admin, begin):
    """By node, the CPU time of a run and of the copies that follow it, less what idling takes."""
    before = node_cpu_s(admin)
    time.sleep(IDLE_S)
    idled, began = node_cpu_s(admin), time.monotonic()
    rounds_of(begin())
    while admin.status().blobs_short_of_copies:
        time.sleep(POLL_S)
    after, idlings = node_cpu_s(admin), (time.monotonic() - began) / IDLE_S
    return {node: after[node] - idled[node] - idlings * (idled[node] - before[node]) for node in after}


def small_model(_):
    with running(1) as (cluster, _admin):
        options = "--sites 12 --pulls 0 --full-checks 0 --rounds 12 --keep-versions 2"  # so that some closes coincide
        large, small = bench(cluster, f"{shapes_option(LLAMA_8B[0])} {options}"), []
        while large.poll() is None:
            small += rounds_of(bench(cluster, f"{TINY} --sites 100 --rounds 20 --model small"))
        large_s = max(one.close_to_publish_s for one in rounds_of(large))
    times_s = sorted(one.close_to_publish_s for one in small)
    return f"close to publish {times_s[0]:.2f} to {times_s[-1]:.2f} s in {len(small)} rounds, beside {large_s:.1f} s"


def bystander(sites):
    with running(4) as (cluster, admin):
        admin.drain("node3")
        used_s = cost_s(admin, lambda: bench(cluster, f"{TINY} --sites {sites}", nodes=3))["node3"]
    return f"{1e3 * used_s / sites:.2f} ms of CPU for a site's enrolment, its upload and that upload's third copy"


def third_copy(sites):
    def total_s(kept):
        with running(3) as (cluster, admin):
            return sum(cost_s(admin, lambda: bench(cluster, f"{TINY} --sites {sites} --keep-uploads {kept}")).values())

    return (
        f"keeping one of {sites} uploads costs {1e3 * (total_s(2) - total_s(0)) / sites:.1f} ms more than deleting it"
    )


if __name__ == "__main__":
    costs = {"small-model": small_model, "bystander": bystander, "third-copy": third_copy}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cost", choices=costs)
    parser.add_argument("--sites", type=int, default=3000)
    args = parser.parse_args()
    print(f"{args.cost}: {costs[args.cost](args.sites)}")

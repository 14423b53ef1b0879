"""Measures the speed goals, each by one run of `exactmerge bench`, and prints a line for each timed round.

    python -m benchmarks.goals national pilot --out reports

Options that it does not know go to every run. Without a goal, it lists them with their commands.
"""

import argparse
import subprocess
import sys
from pathlib import Path

import msgspec

from exactmerge.bench.figures import Report
from exactmerge.bench.load.shapes import LLAMA_70B


def shapes_option(shapes):
    return "--shapes " + ",".join(f"{rows}x{columns}" for rows, columns in shapes)


LATER = ("fold", "fetch ahead")
OLD_RETENTION = "--keep-uploads 0 --keep-versions 2"
SLICE = "--preset national --layers 2"
LAYER_70B = f"{shapes_option(LLAMA_70B[0])} --sites 3 --pulls 0 --full-checks 0 --node-cores 6"
TINY = "--matrices 4 --width 128 --upload-tolerance 0.1 --ledger etcd --rounds 1 --pulls 0 --code-ahead"
BILLION = "--preset pilot --matrices 56 --width 4096 --links none --no-tls"
PILOT = f"{BILLION} --node-cores 6 --site-cores 3"
GOALS = {
    "national": f"{SLICE} --lose-node never --rounds 2",
    "national-loss": SLICE,
    "pilot": PILOT,
    "pilot-shared": f"{BILLION} --site-cores 0",  # Under `taskset`, to compare with nvflare_round.py.
    "no-pause": f"{PILOT} --no-pause --rounds 5",
    "pilot-8b": "--preset pilot --node-cores 8 --node-gib 32 --site-cores 3 --keep-versions 2",
    "large-node": "--sites 1000 --matrices 28 --width 1024 --nodes 1 --node-cores 8 --pulls 0 --code-ahead",
    "wide": f"--sites 2000 --matrices 4 --width 10752 --nodes 3 --rounds 2 --upload-tolerance 0.1 {OLD_RETENTION}",
    "70b": f"{LAYER_70B} --nodes 1 --node-gib 40",
    "70b-on-three": f"{LAYER_70B} --nodes 3 --node-gib 32",
    "70b-loss": f"{LAYER_70B} --nodes 3 --node-gib 32 --lose-node close",
    "head": "--shapes 128256x4096 --sites 3 --pulls 0 --full-checks 0 --nodes 3 --node-cores 4 --node-gib 8",
    "learner": f"{SLICE} --scale 1 --nodes 3 --sites 20 --absent 0 --pulls 1 --lose-node never --rounds 2",
    "stand-in": f"--preset stand-in {OLD_RETENTION}",
    "sites-2000": f"{TINY} --sites 2000 --nodes 1",
    "sites-20000": f"{TINY} --sites 20000 --nodes 1",
    "sites-50000": f"{TINY} --sites 50000 --nodes 4 --processes 8",
    "tls-2000": f"{TINY} --sites 2000 --nodes 1 --tls --processes 8",
    "tls-20000": f"{TINY} --sites 20000 --nodes 1 --tls --processes 8",
    "nodes-4": f"{TINY} --sites 10000 --nodes 4",
    "nodes-24": f"{TINY} --sites 2000 --nodes 24 --matrices 24",
    "nodes-96": f"{TINY} --sites 5000 --absent 1229 --nodes 96 --zones 3 --matrices 434",
}


def start(*options, env=None):
    command = [sys.executable, "-m", "exactmerge", "bench", "--json", *map(str, options)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, env=env)


def report_of(process):
    """None if the run gave none. It has said why."""
    out, _ = process.communicate()
    try:
        return msgspec.json.decode(out, type=Report)
    except msgspec.DecodeError:
        print(out.decode()[:2000], end="")
        return None


def figures(report, one):
    if one.ready:
        yield f"ready p99 {one.ready.p99_s:.1f} s, GPU idle {one.ready.gpu_idle_share:.1%}"
    yield f"turnaround p99 {one.turnaround_p99_s:.1f} s, floor {one.floor_s or 0:.1f} s"
    yield ", ".join(f"{phase} {seconds:.1f} s" for phase, seconds in one.phases_s.items())
    yield f"nodes {sum(node.cpu_s for node in one.nodes):.0f} CPU s, {one.upload_cpu_ms:.1f} ms an upload"
    records = report.plan.sites * report.plan.matrices / one.phases_s["uploads"]
    yield f"{records:.0f} records a second, a site downloads {one.download_bytes / report.plan.sites / 1e6:.1f} MB"
    if one.breakdown and (work := one.breakdown.in_all):
        later = (f", {step} ends at {ends.last_s:.1f} s" for step, ends in one.breakdown.ends.items() if step in LATER)
        yield f"in all {work.node_cpu_s:.0f} CPU s and {work.site_bytes / 1e6:.1f} MB{''.join(later)}"
    if one.pulls:
        last = max(one.pulls, key=lambda pull: pull.publish_to_ready_s)
        yield f"last real site {last.cpu_s:.1f} CPU s, ready {last.after_last_byte_s:.1f} s after its last byte"
    yield f"load behind for {one.load_behind_s:.1f} s{', A LIMIT' * one.load_was_a_limit}"
    yield f"error {one.checks.probed_error:.0e}"


def summary(report):
    """Without pauses, work that a round leaves for later shows in the time from one round's start to the next."""
    rounds = report.rounds[1:]
    if report.plan.no_pause and len(rounds) > 1:
        yield f"a round every {(rounds[-1].started_at - rounds[0].started_at) / (len(rounds) - 1):.1f} s"


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("goals", nargs="*", metavar="GOAL")
    parser.add_argument("--out", type=Path, help="save each goal's whole report in a folder under this one")
    args, others = parser.parse_known_args()
    if not args.goals or not set(args.goals) <= set(GOALS):
        sys.exit("\n".join(f"{goal:<15}exactmerge bench {options}" for goal, options in GOALS.items()))
    passed = True
    for goal in args.goals:
        report = report_of(start(*GOALS[goal].split(), *(("--out", args.out / goal) if args.out else ()), *others))
        for one in report.rounds[1:] or report.rounds if report else ():
            print(f"{goal}, round {one.round}: {'; '.join(figures(report, one))}", flush=True)
        for line in summary(report) if report else ():
            print(f"{goal}: {line}", flush=True)
        for failure in report.failures if report else ["it gave no report"]:
            print(f"{goal} FAILED: {failure}", flush=True)
            passed = False
    sys.exit(not passed)


if __name__ == "__main__":
    main()

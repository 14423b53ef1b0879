"""The fault harness from the command line. Each command exits with 1 if a promise was broken."""

import argparse
import json
import logging
import os
import secrets
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.drivers.programs import ROOT
from tests.faults import checker, schedule, soak, stories
from tests.faults.checker import Traffic
from tests.faults.network import isolated
from tests.faults.record import Record
from tests.faults.workload import ADMINS, Shape, Target, Workload


def report(record: Record, folder: Path, **more: object) -> bool:
    """Write the record, a readable list of its calls and a summary. True if every promise was kept."""
    record.save(folder / "record.pickle")
    lines = (f"{c.start:.2f} {c.end:.2f} {c.client} {c.action} {c.outcome} {c.detail}\n" for c in record.calls)
    (folder / "calls.log").write_text("".join(lines))
    violations = checker.check(record, Traffic())
    exact = checker.exact_versions(record)
    starts = [start for start in record.starts if start.version < len(exact)]
    summary = {
        **vars(checker.traffic(record)),
        "pushes": Counter(push.outcome for push in record.pushes),
        "merge_error": max(
            map(checker.merge_error, (version.weights for version in record.versions), exact), default=0
        ),
        "start_error": max((checker.start_error(start.weights, exact[start.version]) for start in starts), default=0),
        "recovery_s": sorted(round(seconds, 1) for seconds in checker.recovery_times(record)),
        **more,
        "violations": Counter(violation.rule for violation in violations),
    }
    (folder / "summary.json").write_text(json.dumps(summary))
    for violation in violations[:20]:
        print(f"{violation.rule}: {violation.detail}")
    print(json.dumps(summary))
    return not violations


def load(args: argparse.Namespace) -> bool:
    """Put a new model under load on any cluster, and check the record.

    While the file DIR/hold says "uploading", the round stays open with acknowledged uploads in it. While it says
    "published", nothing is written after the next publish. The run ends once DIR/stop exists or the time is up.
    """
    shape = Shape(args.seed, f"faults-{secrets.token_hex(3)}", args.sites, args.layers, args.width, resend=args.resend)
    hold, end = args.dir / "hold", time.monotonic() + args.seconds
    with Workload(Target(args.url.split(","), args.token, args.ca), args.dir, shape) as work:
        shown = None
        while time.monotonic() < end and not (args.dir / "stop").exists():
            phase = hold.read_text().strip() if hold.exists() else None
            work.closing = phase != "uploading"
            # Sites go on until the round can close, and then none starts on the next.
            work.training = phase != "published" or 0 < len(work.acknowledged(work.newest + 1)) < work.record.min_sites
            state = f"hold={phase} version={work.newest} acknowledged={len(work.acknowledged(work.newest + 1))}"
            if state != shown:
                schedule.say(shown := state)
            time.sleep(0.05)
        work.closing = work.training = True
        return report(work.finish(), args.dir)


def one_schedule(args: argparse.Namespace) -> bool:
    if args.lasting:
        record, counts = schedule.lasting(args.dir, args.seed, args.long_side, args.shards)
    elif args.rejoining:
        record, counts = schedule.rejoining(args.dir, args.seed, args.long_side, args.shards)
    elif args.alone:
        record, counts = schedule.alone(args.dir, args.seed, args.long_side, args.shards)
    else:
        record, counts = schedule.combined(
            args.dir, args.seed, args.faults, args.long_side, ADMINS * args.admins, args.shards
        )
    return report(record, args.dir, **counts)


def schedules(args: argparse.Namespace) -> bool:
    """Run seeded schedules of faults, each on a cluster of its own. Needs root, nftables and iproute2."""

    def run(seed: int) -> tuple[bool, dict]:
        (folder := args.dir / f"seed{seed}").mkdir()
        options = [f"--dir={folder}", f"--seed={seed}", f"--faults={args.faults}", f"--long-side={args.long_side}"]
        flags = [f"--{flag}" for flag in ("lasting", "rejoining", "alone", "admins", "shards") if getattr(args, flag)]
        command = isolated(["one-schedule", *options, *flags])
        with (folder / "schedule.log").open("w") as log:
            passed = subprocess.run(command, stdout=log, stderr=log, cwd=ROOT).returncode == 0
        summary = json.loads((folder / "summary.json").read_text()) if (folder / "summary.json").exists() else {}
        print(f"seed {seed}: {'passed' if passed else 'FAILED'} {summary.get('violations') or ''}", flush=True)
        return passed, summary

    with ThreadPoolExecutor(args.parallel) as pool:
        results = list(pool.map(run, range(args.seed, args.seed + args.seeds)))
    survived = sum((Counter(summary["faults"]) for passed, summary in results if passed), Counter())
    print(f"{survived.total()} faults survived: {dict(survived)}")
    return all(passed for passed, _ in results)


def tell_stories(args: argparse.Namespace) -> bool:
    """Aim faults at admins' changes, backups and restores, one story after another. Needs root, as `schedules` does."""
    if os.getpid() != 1:
        return subprocess.run(isolated(sys.argv[1:]), cwd=ROOT).returncode == 0
    found = stories.run(args.dir, args.names or list(stories.STORIES))
    (args.dir / "summary.json").write_text(json.dumps(found))
    return not any(found.values())


def rounds(args: argparse.Namespace) -> bool:
    """Run many rounds with churn and crashes, and plot them in DIR/rounds.png."""
    record, samples, crashes = soak.run(args.dir, args.seed, args.rounds, args.shards)
    soak.plot(record, samples, args.dir / "rounds.png")
    return report(record, args.dir, crashes=crashes, growth=soak.growth(samples))


def check(args: argparse.Namespace) -> bool:
    """Check again the record that an earlier run left in DIR."""
    return report(Record.load(args.dir / "record.pickle"), args.dir)


def main() -> int:
    os.environ["EXACTMERGE_ALLOW_UNVERIFIED"] = "1"  # No trainer makes these adapters.
    parser = argparse.ArgumentParser("python -m tests.faults", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(run, **numbers: int) -> argparse.ArgumentParser:
        summary = (run.__doc__ or "One of `schedules`, inside its namespaces.").splitlines()[0]
        command = commands.add_parser(run.__name__.replace("_", "-"), help=summary, description=run.__doc__)
        command.add_argument("--dir", type=lambda text: Path(text).resolve(), required=True)
        for name, default in numbers.items():
            command.add_argument(f"--{name.replace('_', '-')}", type=int, default=default, help=f"default: {default}")
        command.set_defaults(run=run)
        return command

    loading = add(load, seed=0, seconds=60, sites=7, layers=2, width=48)
    for name in ("url", "token", "ca"):
        default = os.environ.get(f"EXACTMERGE_{name.upper()}")
        loading.add_argument(f"--{name}", default=default, required=name != "ca" and not default)
    loading.add_argument("--resend", action="store_true", help="let sites send lost uploads again")
    shared = {"seed": 0, "faults": 42, "long_side": 64}
    in_shards = {"action": "store_true", "help": "cut some matrices into tiles, and group others"}
    for command in (add(schedules, **shared, seeds=1, parallel=1), add(one_schedule, **shared)):
        command.add_argument("--lasting", action="store_true", help="single faults that rounds must go on under")
        command.add_argument("--rejoining", action="store_true", help="second faults while a ledger member rejoins")
        command.add_argument("--alone", action="store_true", help="one by one, the faults that others can forestall")
        command.add_argument("--admins", action="store_true", help="make admins' changes, backups and restores too")
        command.add_argument("--shards", **in_shards)
    add(rounds, seed=0, rounds=500).add_argument("--shards", **in_shards)
    add(tell_stories).add_argument("names", nargs="*", help=f"by default all: {', '.join(stories.STORIES)}")
    add(check)
    args = parser.parse_args()
    args.dir.mkdir(parents=True, exist_ok=True)
    logging.disable(logging.WARNING)  # The clients mention every outage.
    return 0 if args.run(args) else 1


if __name__ == "__main__":
    sys.exit(main())

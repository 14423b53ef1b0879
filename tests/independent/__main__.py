"""Checks the promises from outside, with nothing but the public clients and the HTTP API."""

import argparse
import logging
import os
import pickle
import subprocess
import sys
import tempfile
import threading
from functools import partial
from pathlib import Path

from tests.drivers.programs import ISOLATE
from tests.independent import judge
from tests.independent.crowded import Crowded, Overlapping
from tests.independent.folded import Folded, FoldedWhole, GovernedFolds
from tests.independent.governed import Governed
from tests.independent.large import Large, Tiled
from tests.independent.ledgers.on_etcd import OnEtcd, OnGrownEtcd, OnMovingEtcd
from tests.independent.ledgers.on_sqlite import OnSqlite
from tests.independent.load import Load
from tests.independent.outbox import outbox
from tests.independent.steering import hold, note_faults, read, show_progress
from tests.independent.storm import storm
from tests.independent.walk import walk

LOADS = {
    kind.name: kind for kind in (Load, Governed, Large, Tiled, Crowded, Overlapping, Folded, FoldedWhole, GovernedFolds)
}
STORIES = {"walk": walk, "outbox": outbox}
PARTS = [*LOADS, *STORIES]
USUAL_PARTS = [Load.name, Governed.name, Large.name, Folded.name, *STORIES]
LEDGERS = {
    "sqlite": OnSqlite,
    "etcd-3": partial(OnEtcd, "abc"),
    "etcd-5": partial(OnEtcd, "abcde"),
    "etcd-grown": OnGrownEtcd,
    "etcd-moving": OnMovingEtcd,
}


def report(events):
    verdicts = judge.judge(events)
    print("\n".join(judge.lines(verdicts)), flush=True)
    return int(any(faults for faults, _, _ in verdicts.values()))


def remote(args):
    load = LOADS[args.model](args.dir, args.url.split(","), args.token, args.ca, args.sites, args.seed)
    load.on_phase, load.awaited = partial(hold, load), partial(read, args.dir / "hold")
    load.start()
    for job in (note_faults, show_progress):
        threading.Thread(target=job, args=(load,), daemon=True).start()
    load.until((args.dir / "stop").exists, args.seconds)
    return report(load.finish())


def local(args):
    # Small matrices gain nothing from threads, and nothing inside the namespaces may go through a proxy.
    environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
    environment["OPENBLAS_NUM_THREADS"] = "1"
    # Last on the path, so that the control's own sitecustomize is found first.
    paths = [environment.get("PYTHONPATH"), str(Path(__file__).parent / "strict")]
    environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    processes = []
    for part in args.only or USUAL_PARTS:
        command = [sys.executable, "-m", "tests.independent", "inside", part, "--seed", str(args.seed)]
        environment["CHECK_TRAPS"] = str(args.dir / part / "traps")
        command += ["--model", args.model, "--away", str(args.away), "--faults", *args.faults]
        # The shell is process 1 there, and reaps the orphans that a kill leaves.
        shell = ["sh", "-c", '"$@"; exit $?', "sh"]
        processes.append(subprocess.Popen([*ISOLATE, *shell, *command, "--dir", args.dir / part], env=environment))
    failed = any([process.wait() for process in processes])  # noqa: C419 (wait for all)
    print(f"{'FAILED' if failed else 'PASSED'}. The record and the logs are in {args.dir}")
    return int(failed)


def inside(args):
    if args.part in STORIES:
        return STORIES[args.part](args.dir)
    if args.part in LEDGERS:
        args.load = LOADS[args.model]
        return report(LEDGERS[args.part](args).run(args.faults))
    return report(storm(args.dir, LOADS[args.part], args.seed))


def again(args):
    return report(pickle.loads((args.dir / "record.pickle").read_bytes()))


def main():
    os.environ["EXACTMERGE_ALLOW_UNVERIFIED"] = "1"  # No trainer makes these adapters.
    parser = argparse.ArgumentParser(prog="python -m tests.independent", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(run, text):
        command = commands.add_parser(run.__name__, help=text)
        command.add_argument(
            "--dir", type=lambda name: Path(name).resolve(), help="for the record; by default a new one"
        )
        command.add_argument("--seed", type=int, default=1)
        command.set_defaults(run=run)
        return command

    command = add(remote, "run rounds on your cluster while you break it, until the time is up or DIR/stop exists")
    command.add_argument("--url", required=True, help="the nodes, with commas between")
    command.add_argument("--token", required=True, help="the admin's")
    command.add_argument("--ca")
    command.add_argument("--model", choices=LOADS, default="plain", help="run them side by side to try every promise")
    command.add_argument("--sites", type=int, help="by default 12, or 5 for the large model")
    command.add_argument("--seconds", type=float, default=120)
    command = add(local, "as root: build hosts here, break them under load, and follow the deployment page")
    command.add_argument("--only", nargs="+", choices=[*PARTS, *LEDGERS], help=f"by default {' '.join(USUAL_PARTS)}")
    part = add(inside, "one part of `local`, which starts it")
    part.add_argument("part", choices=[*PARTS, *LEDGERS])
    for each in (command, part):
        each.add_argument("--model", choices=LOADS, default="plain", help="the load of a ledger's part")
        each.add_argument("--faults", nargs="*", default=[], help="of a ledger's part; all but `planted_loss` if none")
        each.add_argument("--away", type=float, default=15, help="the seconds of a member's long absence in that part")
    add(again, "judge the record that an earlier run of yours left in DIR")
    args = parser.parse_args()
    args.dir = args.dir or Path(tempfile.mkdtemp(prefix="exactmerge-check-"))
    args.dir.mkdir(parents=True, exist_ok=True)
    logging.basicConfig(filename=args.dir / "clients.log", format="%(asctime)s %(message)s")
    return args.run(args)


sys.exit(main())

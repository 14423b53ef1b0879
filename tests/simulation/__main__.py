"""The simulator from the command line."""

import argparse
import ast
import sys
from collections import Counter
from contextlib import suppress
from itertools import product, starmap
from random import Random

from tests.faults.workload import ADMINS
from tests.simulation import scenarios
from tests.simulation.nemesis import FAULTS
from tests.simulation.runner import Run, simulate, simulate_each
from tests.simulation.seeds import combined
from tests.simulation.storms import lose_a_third


def literal(text: str) -> object:
    with suppress(ValueError, SyntaxError):
        return ast.literal_eval(text)
    return text


def options(args: argparse.Namespace) -> dict[str, object]:
    return {name: literal(value) for name, value in (option.split("=") for option in args.options)}


def time(args: argparse.Namespace) -> bool:
    """Run a function of scenarios.py, with options as NAME=VALUE, and print each round."""
    for timing in simulate(getattr(scenarios, args.scenario), seed=args.seed, scale=args.scale, **options(args)):
        print(timing)
    return True


def storm(args: argparse.Namespace) -> bool:
    """Lose a third of the nodes in a round, with the options of storms.py as NAME=VALUE."""
    print(simulate(lose_a_third, seed=args.seed, scale=args.scale, **options(args)))
    return True


def spread(args: argparse.Namespace) -> bool:
    """Print what one failed node adds to a round."""
    moments = {"start": (3.0, 15.0), "close": (0.0, 0.5)}
    runs = list(product(range(args.first, args.first + args.count), args.links))
    at_once = min(len(runs), args.processes)

    def run(seed: int, links: str) -> Run:
        kinds = product(args.faults, moments)
        cases = [scenarios.Case(*kind, Random(f"{seed} {kind}").uniform(*moments[kind[1]])) for kind in kinds]
        return Run(scenarios.each_fault, (cases, args.sites, links, args.processes // at_once), seed, 256)

    for (seed, links), timings in zip(runs, simulate_each(starmap(run, runs), at_once), strict=True):
        print(f"seed {seed}, {links}, healthy: {(healthy := timings.pop(None))}")
        for (fault, at, after_s), timing in timings.items():
            added_s, later_s = timing.turnaround_s - healthy.turnaround_s, timing.published_s - healthy.published_s
            print(f"  {fault}, {after_s:.1f} s after the {at}: {added_s:+.1f} s, the publish {later_s:+.1f} s")
    return True


def seeds(args: argparse.Namespace) -> bool:
    """Run seeds of combined faults, and print those that break a promise."""
    runs = (
        Run(combined, (args.bug, args.faults, args.admins, args.shards, args.folds), seed)
        for seed in range(args.first, args.first + args.count)
    )
    failed, counts = [], Counter()
    for outcome in simulate_each(runs, args.processes):
        counts += outcome.counts
        if outcome.seed % 500 == 499:
            print(f"up to seed {outcome.seed}", file=sys.stderr, flush=True)
        failed += [outcome.seed] * bool(outcome.violations)
        for violation in outcome.violations[:3]:
            print(f"seed {outcome.seed}: {violation.rule}: {violation.detail}", flush=True)
    print(dict(sorted(counts.items())), f"{len(failed)} of {args.count} seeds failed: {failed[:100]}", sep="\n")
    return not failed


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.simulation", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(run, **numbers: int) -> argparse.ArgumentParser:
        command = commands.add_parser(run.__name__, help=run.__doc__, description=run.__doc__)
        for name, default in numbers.items():
            command.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
        command.set_defaults(run=run)
        return command

    seeded = add(seeds, first=0, count=100, processes=4)
    seeded.add_argument("--shards", action="store_true", help="cut a matrix into tiles, and group others")
    seeded.add_argument("--folds", action="store_true", help="defer shards, and aim faults at their folds")
    seeded.add_argument("--bug", help="a function of tests/faults/patches.py, to plant in the nodes")
    seeded.add_argument("--faults", nargs="+", default=(), choices=FAULTS, help="instead of those that are drawn")
    seeded.add_argument("--admins", nargs="+", default=(), choices=ADMINS, help="likewise")
    spreading = add(spread, first=0, count=1, sites=2000, processes=4)
    spreading.add_argument("--links", nargs="+", default=["rush", "clinic"], choices=scenarios.LINKS)
    spreading.add_argument("--faults", nargs="+", default=["lost", "paused", "slow"], choices=scenarios.FAULTS)
    timed = add(time, seed=0, scale=256)
    timed.add_argument("scenario")
    timed.add_argument("options", nargs="*")
    add(storm, seed=0, scale=1024).add_argument("options", nargs="*")
    args = parser.parse_args()
    return 0 if args.run(args) else 1


if __name__ == "__main__":
    sys.exit(main())

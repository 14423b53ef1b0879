"""The simulator from the command line."""

import argparse
import ast
import sys
from contextlib import suppress

from tests.simulation import scenarios
from tests.simulation.runner import simulate


def literal(text: str) -> object:
    with suppress(ValueError, SyntaxError):
        return ast.literal_eval(text)
    return text


def time(args: argparse.Namespace) -> bool:
    """Run a function of scenarios.py, with options as NAME=VALUE, and print each round."""
    options = {name: literal(value) for name, value in (option.split("=") for option in args.options)}
    for timing in simulate(getattr(scenarios, args.scenario), seed=args.seed, scale=args.scale, **options):
        print(timing)
    return True


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.simulation", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(run, **numbers: int) -> argparse.ArgumentParser:
        command = commands.add_parser(run.__name__, help=run.__doc__, description=run.__doc__)
        for name, default in numbers.items():
            command.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
        command.set_defaults(run=run)
        return command

    timed = add(time, seed=0, scale=1024)
    timed.add_argument("scenario")
    timed.add_argument("options", nargs="*")
    args = parser.parse_args()
    return 0 if args.run(args) else 1


if __name__ == "__main__":
    sys.exit(main())

"""The `exactmerge` command."""

import argparse
import gc
import importlib
import io
import logging
import os
import sys
from collections.abc import Sequence

from exactmerge.cli.common import exit_code, needing_server, report

# Modules of this package, in the order of the help. Each has `register(commands)` and imports little until it runs.
MODULES: tuple[str, ...] = (
    "demo",
    "training.simulate",
    "cluster",
    "recover",
    "admin",
    "people",
    "log",
    "leaving",
    "fleet",
    "rounds",
    "scores",
    "roster",
    "status",
    "audit",
    "backup",
    "login",
    "check",
    "site",
    "withdraw",
    "run",
    "training.records",
    "training.train",
    "training.evaluate",
    "bench",
)  # fmt: skip


class _Version(argparse.Action):
    def __call__(self, parser: argparse.ArgumentParser, *_: object, **__: object) -> None:
        from importlib.metadata import version  # It is slow to import.

        print(parser.prog, version("exactmerge"))
        parser.exit()


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="exactmerge",
        description="Merge LoRA adapters of mixed rank, exactly, on a cluster that survives failures.",
        epilog="Exit codes: 0 done, 1 other error, 2 wrong usage, 3 refused (it had no effect), "
        "4 unavailable (repeating it is safe).",
    )
    parser.add_argument("--version", action=_Version, nargs=0, help="show the release and exit")
    commands = parser.add_subparsers(title="commands", metavar="COMMAND", required=True)
    for name in MODULES:
        importlib.import_module(f"exactmerge.cli.{name}").register(commands)
    return parser


def run(argv: Sequence[str] | None = None) -> int:
    """Run one command and return its exit code."""
    from exactmerge.errors import ExactMergeError

    args = build_parser().parse_args(argv)
    notes = logging.StreamHandler()
    notes.setFormatter(logging.Formatter("exactmerge: %(message)s"))
    client_log = logging.getLogger("exactmerge.client")
    client_log.addHandler(notes)
    try:
        with needing_server():
            code = args.run(args)
        sys.stdout.flush()
    except KeyboardInterrupt:
        return 130
    except BrokenPipeError:  # The reader left, as `head` does.
        _drop_output()
        return 141
    except (ExactMergeError, OSError) as error:
        try:
            report(args, error)
            sys.stdout.flush()
        except OSError:  # The cause is on stderr already.
            _drop_output()
        return exit_code(error)
    finally:
        client_log.removeHandler(notes)
    return int(code or 0)


def _drop_output() -> None:
    """Or Python would complain again when it flushes at exit."""
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def main() -> None:
    for name in ("stdin", "stdout", "stderr"):
        if getattr(sys, name) is None:  # It was closed, so the next file to be opened would take its number.
            setattr(sys, name, open(os.devnull, "r+"))  # noqa: SIM115
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.encoding != "utf-8":
        sys.stdout.reconfigure(errors="backslashreplace")  # Users' text may have letters that the locale lacks.
    code = run()
    gc.freeze()  # The last collection would take a quarter of a short command's time.
    sys.exit(code)

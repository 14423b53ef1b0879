"""`exactmerge bench` and `exactmerge bench floors`."""

import argparse
import logging
import signal
import time
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING

from exactmerge.cli.common import EXIT_ERROR, Commands, add_command, connection, duration, show
from exactmerge.errors import Refused

if TYPE_CHECKING:
    from exactmerge.bench.floors import Floors
    from exactmerge.bench.plan import Access, Plan
    from exactmerge.deploy.local_plan import LedgerKind

# Sites, matrices, width, and the nodes of a cluster on this machine.
PRESETS = {"pilot": (20, 28, 1024, 1), "stand-in": (2000, 28, 1024, 8), "full": (2000, 224, 4096, 64)}
QUICK_FLOORS_S = 1.0


def register(commands: Commands) -> None:
    parser = add_command(commands, "bench", "time and check rounds with synthetic sites", bench, connects=True)
    add = parser.add_argument_group("the work").add_argument
    add("--preset", choices=PRESETS, default="pilot", help="sets --sites, --matrices, --width and --nodes")
    add("--sites", type=int)
    add("--matrices", type=int)
    add("--width", type=int, help="of each square matrix")
    add("--rounds", type=int, default=2, help="round 1 of a new model is a warm-up (default 2)")
    add("--arrivals", choices=("rush", "spread"), default="rush")
    add("--links", choices=("none", "clinic", "mixed"), default="none", help="give each site a paced link of its own")
    add("--spread", type=duration, default=60.0, metavar="TIME", help="how long a spread lasts (default 60s)")
    add("--upload-tolerance", type=float, default=0.0, metavar="X", help="by which sites round (default 0)")
    add("--residual", type=float, default=1e-5, metavar="RMS", help="that a round leaves (default 1e-5)")
    add("--seed", type=int, help="by default new on each run")
    add("--ordered", action="store_true", help="upload in a fixed order, so that a seed always gives the same bytes")
    add("--dense", type=int, default=0, metavar="N", help="sites that fetch the dense base in place of the patch")
    add("--pulls", type=int, default=3, metavar="N", help="real sites, which pull each version whole (default 3)")
    add("--full-checks", type=int, default=2, metavar="N", help="matrices checked entry by entry (default 2)")
    add("--keep-uploads", type=int, default=0, metavar="ROUNDS", help="the model's policy (default 0)")
    add("--lanes", type=int, default=4, metavar="N", help="requests at once in a site's download (default 4)")

    add = parser.add_argument_group("the system", "Without --url, one is started here and removed after.").add_argument
    add("--nodes", type=int)
    add("--ledger", choices=("sqlite", "etcd"))
    add("--tls", action="store_true")
    add("--baseline", action="store_true", help="measure the plain one-process merge that sends a dense base")
    add("--model", help="with --url: create this model, or continue it if an earlier benchmark made it")
    add("--floors", type=Path, metavar="FILE", help="from `bench floors`; a system started here has its own measured")

    add = parser.add_argument_group("the load").add_argument
    add("--processes", type=int, metavar="N", help="on each load machine (default: its cores, or half without --url)")
    add("--part", type=part, default=(0, 1), metavar="I/N", help="this is load machine I of N, counting from 0")
    add("--coordinator", type=address, metavar="HOST:PORT", help="where part 0 listens for the others")
    add("--pull-parts", type=numbers, default=(0,), metavar="I,J", help="the parts that carry the real sites")
    add("--pulls-alone", action="store_true", help="those parts carry no other load")
    add("--dir", type=Path, help="for the real sites' folders and a system started here (default: the temporary one)")
    add("--start-at", type=times, default=(), metavar="T,T", help="Unix times at which the first rounds start")
    add("--start-after", type=times, default=(), metavar="T,T", help="the same, as times after the command starts")
    add("--timeout", type=duration, default=1800.0, metavar="TIME", help="for one round (default 30m)")
    add("--out", type=Path, metavar="DIR", help="save the report, and every call of each round as it ends")

    subcommands = parser.add_subparsers(title="commands", metavar="[COMMAND]")
    add = add_command(
        subcommands, "floors", "measure the wire, disks and cores, on all machines at once", floors
    ).add_argument
    add("--part", type=part, default=(0, 1), metavar="I/N", help="this is machine I of N, servers and load together")
    add("--coordinator", type=address, metavar="HOST:PORT", help="where part 0 listens for the others")
    add("--listen", type=address, metavar="HOST:PORT", help="where the others reach this machine")
    add("--role", choices=("server", "load"), default="server")
    add("--dir", type=Path, help="on the disk that a node would use (default: the temporary folder)")
    add("--seconds", type=duration, default=3.0, metavar="TIME", help="for each measurement (default 3s)")
    add("--out", type=Path, metavar="FILE", help="where to save the floors")


def part(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise argparse.ArgumentTypeError("write I/N, with I from 0 to N - 1")
    return index, count


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not host or not 0 < int(port) < 1 << 16:
        raise argparse.ArgumentTypeError("write HOST:PORT")
    return host, int(port)


def numbers(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(",")))


def times(text: str) -> tuple[float, ...]:
    return tuple(map(duration, text.split(",")))


def _check_options(args: argparse.Namespace) -> None:
    shapes_cluster = args.nodes is not None or args.ledger or args.tls
    if args.url and (shapes_cluster or args.baseline):
        raise Refused(
            "--nodes, --ledger, --tls and --baseline describe a system to start here; leave them or --url out"
        )
    if args.baseline and shapes_cluster:
        raise Refused("the baseline is one process in plain HTTP; leave out --nodes, --ledger and --tls")
    if args.part[1] > 1 and not (args.url and args.coordinator):
        raise Refused("several parts need --url and --coordinator")
    if args.start_at and args.start_after:
        raise Refused("give --start-at or --start-after, not both")


def _plan(args: argparse.Namespace) -> "Plan":
    from exactmerge.bench.floors import cores
    from exactmerge.bench.plan import Plan

    def given(value: int | None, default: int) -> int:
        return default if value is None else value

    sites, matrices, width, _ = PRESETS[args.preset]
    sites = given(args.sites, sites)
    processes = cores() if args.url else max(2, cores() // 2)
    plan = Plan(
        sites=sites,
        matrices=given(args.matrices, matrices),
        width=given(args.width, width),
        spread_s=args.spread,
        patience_s=args.patience,
        timeout_s=args.timeout,
        parts=args.part[1],
        processes=given(args.processes, min(processes, max(2, sites // 4))),
        dense=sites if args.baseline else args.dense,
        pulls=0 if args.baseline else args.pulls,
        **{name: getattr(args, name) for name in _SAME_NAME},
    )
    plan.check()
    return plan


_SAME_NAME = (
    *("rounds", "residual", "upload_tolerance", "seed", "model", "arrivals", "links", "ordered"),
    *("lanes", "full_checks", "keep_uploads", "pull_parts", "pulls_alone"),
)


def _system(args: argparse.Namespace, plan: "Plan", folder: Path, stack: ExitStack) -> tuple[str, "Access"]:
    from exactmerge.bench import run
    from exactmerge.bench.plan import Access

    # Only the option counts. A cluster named in the environment may be in real use.
    if args.url:
        return "exactmerge", Access(*connection(args))
    if args.baseline:
        return "baseline", stack.enter_context(run.own_baseline(folder))
    nodes = PRESETS[args.preset][3] if args.nodes is None else args.nodes
    ledger: LedgerKind = args.ledger or "sqlite"
    name = f"exactmerge, {nodes} node{'s' * (nodes > 1)}, {ledger}{', TLS' * args.tls}"
    return name, stack.enter_context(run.own_cluster(folder / "cluster", nodes, ledger, args.tls))


def _floors(args: argparse.Namespace, folder: Path) -> "Floors | None":
    import asyncio

    from exactmerge.bench.floors import Floors, measure_here
    from exactmerge.formats.documents import decode

    if args.floors:
        return decode(args.floors.read_bytes(), Floors, str(args.floors))
    return None if args.url else asyncio.run(measure_here(folder, QUICK_FLOORS_S))


def _narrate(stack: ExitStack) -> None:
    log, handler = logging.getLogger("exactmerge.bench"), logging.StreamHandler()
    handler.setFormatter(logging.Formatter("%(asctime)s %(message)s", "%H:%M:%S"))
    log.setLevel(logging.INFO)
    log.addHandler(handler)
    stack.callback(log.removeHandler, handler)


def bench(args: argparse.Namespace) -> int | None:
    began = time.time()
    from exactmerge.bench import baseline, checks, run
    from exactmerge.bench.conductor import Conduct
    from exactmerge.bench.meeting import Address
    from exactmerge.bench.text import report_text

    _check_options(args)
    plan = _plan(args)
    coordinator = Address(*args.coordinator) if args.coordinator else run.ANY_LOOPBACK_PORT
    run.allow_many_connections()
    with ExitStack() as stack:
        _narrate(stack)
        # Ending by an exception takes down what was started, as it does after Ctrl-C.
        stack.callback(signal.signal, signal.SIGTERM, signal.signal(signal.SIGTERM, signal.default_int_handler))
        folder = stack.enter_context(run.scratch(args.dir))
        if args.part[0] > 0:
            run.take_part(plan, _system(args, plan, folder, stack)[1], args.part[0], folder, coordinator)
            return None
        measured = _floors(args, folder)
        system, access = _system(args, plan, folder, stack)
        conduct = Conduct(
            system=system,
            floors=measured,
            start_times=args.start_at or [began + delay_s for delay_s in args.start_after],
            tolerance=baseline.TOLERANCE if args.baseline else checks.TOLERANCE,
            out=args.out,
        )
        report = run.lead(plan, access, conduct, folder, coordinator)
    show(args, report, report_text(report))
    return EXIT_ERROR if report.failures else None


def floors(args: argparse.Namespace) -> None:
    import asyncio

    from exactmerge.bench import run
    from exactmerge.bench.floors import Machine, measure_here, measure_together
    from exactmerge.bench.meeting import Address
    from exactmerge.bench.text import floors_text
    from exactmerge.formats.documents import encode

    index, count = args.part
    if count > 1 and not (args.coordinator and args.listen):
        raise Refused("several parts need --coordinator and --listen")
    if args.seconds <= 0:
        raise Refused("--seconds must be more than 0")
    with run.scratch(args.dir) as folder:
        if count > 1:
            own = Machine(args.role, Address(*args.listen))
            measured = asyncio.run(
                measure_together(index, count, Address(*args.coordinator), own, folder, args.seconds)
            )
        else:
            measured = asyncio.run(measure_here(folder, args.seconds))
    if args.out:
        args.out.write_bytes(encode(measured))
    show(args, measured, floors_text(measured) if index == 0 else "")

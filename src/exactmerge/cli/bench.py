"""`exactmerge bench` and `exactmerge bench floors`."""

import argparse
import logging
import math
import signal
import time
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Any

from exactmerge.bench.load.shapes import Layers, Shapes, read_layers, squares
from exactmerge.bench.presets import CROWD_MOVES, MODELS, MOVES, PRESETS
from exactmerge.cli.common import EXIT_ERROR, Commands, add_command, connection, duration, show
from exactmerge.errors import Refused
from exactmerge.limits import MATRICES

if TYPE_CHECKING:
    from exactmerge.bench.cluster import Hardware, OwnCluster
    from exactmerge.bench.cores import Seating
    from exactmerge.bench.floors import Floors
    from exactmerge.bench.plan import Access, Plan

QUICK_FLOORS_S = 1.0
WEIGHTS_A_PROCESS = 1 << 26  # that are worth a load process, to create and to check
NODE_SHORTFALL = 0.25  # of a node, by which a slice may have fewer than its share. More is rounded up.


def register(commands: Commands) -> None:
    parser = add_command(commands, "bench", "time and check rounds with synthetic sites", bench, connects=True)
    switch = argparse.BooleanOptionalAction
    add = parser.add_argument_group("the model").add_argument
    add("--preset", choices=PRESETS, default="small", help="gives the other options their defaults")
    add("--config", type=Path, metavar="FILE", help="take the matrices' shapes from this config.json")
    add("--shapes", type=shapes, metavar="OUTxIN,...", help="or give them")
    add("--matrices", type=int, help="or train so many square ones")
    add("--width", type=int, help="of each square matrix")
    add("--tile-weights", type=int, metavar="N", help="in a shard (default 2**24), or 0 for one whole matrix in each")
    add("--layers", type=int, metavar="N", help="a slice: only the first N layers")
    add("--scale", type=float, metavar="X", help="of links, sites' cores and a preset's nodes (default: the slice's)")
    add("--residual", type=float, metavar="RMS", help="that a round leaves (default 1e-5, and 3e-5 in a pilot)")
    add("--long-rounds", action="store_true", help="of 1,000 steps, not 200: it is 6e-5, and 1.5e-4 in a pilot")
    add("--age", type=int, metavar="ROUNDS", help="the warm-up leaves the residual of so many rounds")
    add("--keep-uploads", type=int, metavar="ROUNDS", help="the model's policy (default: any model's)")
    add("--keep-versions", type=int, metavar="N", help="likewise")

    add = parser.add_argument_group("the sites").add_argument
    add("--sites", type=int, help="that upload")
    add("--absent", type=int, metavar="N", help="further sites that are only enrolled")
    add("--rank", type=int, help="of every site (default: 4 to 64, with a mean of 16)")
    add("--heavy-sites", type=int, metavar="N", help="that hold a third of the weight together")
    add("--weight-sigma", type=float, metavar="X", help="of the sites' log-normal weights (default 1.2)")
    add("--links", choices=("none", "clinic", "mixed", "national"), help="give each site a paced link of its own")
    add("--upload-tolerance", type=float, metavar="X", help="by which sites round (default 0)")
    add("--code-ahead", action=switch, help="code uploads off the clock, and charge each site its own time")
    add("--late-uploads", action=switch, help="in a slice, wait for the other layers and then send at the whole rate")
    add("--lanes", type=int, metavar="N", help="requests at once in a site's download (default: 4 times --scale, or 2)")
    add("--dense", type=int, metavar="N", help="sites that fetch the dense base in place of the patch")
    add("--pulls", type=int, metavar="N", help="real sites, which take each version whole (default 3)")
    add("--real", action=switch, help="every site is a real one, which pushes too")
    add("--site-weights", choices=("folders", "memory"), help="where real sites keep them (default folders)")
    add("--site-cores", type=float, metavar="N", help="hold each real site to so many, times --scale")

    add = parser.add_argument_group("the rounds").add_argument
    add("--rounds", type=int, help="round 1 of a new model is a warm-up (default 2)")
    add("--no-pause", action="store_true", help="begin each round once the sites are ready, and check all at the end")
    add("--arrivals", choices=("rush", "spread"))
    add("--spread", type=duration, default=60.0, metavar="TIME", help="how long a spread lasts (default 60s)")
    add("--seed", type=int, help="by default new on each run")
    add("--ordered", action="store_true", help="upload in a fixed order, so that a seed always gives the same bytes")
    add("--full-checks", type=int, metavar="N", help="matrices checked entry by entry (default 2)")
    add("--cut", type=float, metavar="SHARE", help="of the uploads, whose connection is cut once")
    add("--repeated", type=float, metavar="SHARE", help="of the uploads, which are sent twice")
    add("--scores", action="store_true", help="each synthetic site files a score after its upload, as a Learner does")
    add("--lose-node", choices=("never", "uploads", "close", "turns"), help="in each round after the warm-up")

    add = parser.add_argument_group("the system", "Without --url, one is started here and removed after.").add_argument
    add("--nodes", type=int)
    add("--node-cores", type=int, metavar="N", help="give each node so many cores of its own")
    add("--node-gib", type=float, metavar="GIB", help="and so much memory")
    add("--zones", type=int, metavar="N", help="by default each node is its own")
    add("--ledger", choices=("sqlite", "etcd"))
    add("--tls", action=switch)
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


def shapes(text: str) -> Shapes:
    sides = (shape.split("x") for shape in text.split(","))
    return tuple((int(rows), int(columns)) for rows, columns in sides)


def _given(args: argparse.Namespace, *names: str) -> str:
    return ", ".join(f"--{name.replace('_', '-')}" for name in names if getattr(args, name) is not None)


def _check_options(args: argparse.Namespace) -> None:
    hardware = _given(args, "nodes", "node_cores", "node_gib", "zones", "ledger", "tls")
    if args.url and (hardware or args.baseline):
        raise Refused(f"with --url no system is started here; leave out {hardware or '--baseline'}, or --url")
    if args.baseline and (hardware or args.preset in MODELS or _given(args, "real", "lose_node", "cut", "repeated")):
        raise Refused(
            "the baseline is one process in plain HTTP, without real sites or faults; "
            "leave out the options and presets that ask for more"
        )
    if sum(map(bool, (args.config, args.shapes, _given(args, "matrices", "width")))) > 1:
        raise Refused("give only one of --config, --shapes, and --matrices with --width")
    if args.long_rounds and args.residual is not None:
        raise Refused("give --residual or --long-rounds, not both")
    if args.matrices is not None and not 1 <= args.matrices <= MATRICES:
        raise Refused(f"--matrices must be from 1 to {MATRICES}")
    if args.scale is not None and not 1e-4 <= args.scale <= 1:
        raise Refused("--scale must be from 0.0001 to 1")
    if args.part[1] > 1 and not (args.url and args.coordinator):
        raise Refused("several parts need --url and --coordinator")
    if args.start_at and args.start_after:
        raise Refused("give --start-at or --start-after, not both")


def _options(args: argparse.Namespace) -> dict[str, Any]:
    """Those that were given, and the preset's for the others."""
    return PRESETS[args.preset] | {name: value for name, value in vars(args).items() if value is not None}


def _layers(args: argparse.Namespace) -> Layers:
    if args.config:
        return read_layers(args.config)
    if args.shapes:
        return (args.shapes,)
    if args.preset in MODELS and not _given(args, "matrices", "width"):
        return MODELS[args.preset]
    options = PRESETS["small"] | _options(args)
    return tuple((shape,) for shape in squares(options["matrices"], options["width"]))


def _plan(args: argparse.Namespace) -> "Plan":
    from exactmerge.bench.floors import cores
    from exactmerge.bench.plan import Plan
    from exactmerge.client.http.download import LANES

    layers, options = _layers(args), _options(args)
    count = options.get("layers", len(layers))
    if not 1 <= count <= len(layers):
        raise Refused(f"--layers must be from 1 to the model's {len(layers)}")
    options["shapes"] = tuple(shape for layer in layers[:count] for shape in layer)
    options["site_cores"] = options.get("site_cores", 0) * options.setdefault("scale", count / len(layers))
    options.setdefault("residual", MOVES.get(args.preset, CROWD_MOVES)[args.long_rounds])
    options.setdefault("lanes", max(2, math.ceil(LANES * options["scale"])))  # One could not leave a slow node.
    options |= {"spread_s": args.spread, "patience_s": args.patience, "timeout_s": args.timeout, "parts": args.part[1]}
    if args.url:
        options |= {"node_cores": 0, "node_gib": 0}
    if args.baseline:
        options |= {"dense": options["sites"], "pulls": 0, "tile_weights": 0}
    if options.get("real"):
        options["pulls"] = options["sites"]
    # Beside nodes that have cores of their own, the load can use all cores while the clock stands still.
    most = cores() if args.url or options.get("node_cores") else max(2, cores() // 2)
    useful = max(2, options["sites"] // 4, sum(map(math.prod, options["shapes"])) // WEIGHTS_A_PROCESS)
    options.setdefault("processes", min(most, useful))
    plan = Plan(**{name: options[name] for name in Plan.__struct_fields__ if name in options})
    plan.check()
    return plan


def _hardware(args: argparse.Namespace, plan: "Plan") -> "Hardware | None":
    """Of the cluster to start here."""
    from exactmerge.bench.cluster import Hardware

    if args.url or args.baseline:
        return None
    options = _options(args)
    nodes = args.nodes
    if nodes is None:  # A slice keeps enough nodes for three copies.
        nodes = max(min(3, options["nodes"]), math.ceil(options["nodes"] * plan.scale - NODE_SHORTFALL))
    if nodes < 1 or options.get("zones", 0) < 0:
        raise Refused("--nodes must be 1 or more, and --zones cannot be negative")
    if nodes < 3 and plan.lose_node != "never":
        raise Refused("rounds stop if one of fewer than three nodes is lost; give more --nodes, or --lose-node never")
    kind = {name: options[name] for name in ("ledger", "tls", "zones") if name in options}
    return Hardware(nodes, cores=plan.node_cores, memory_bytes=int(plan.node_gib * 2**30), **kind)


def _seating(plan: "Plan", part: int, hardware: "Hardware | None") -> "Seating":
    from exactmerge.bench.cores import deal_cores, own_cores

    cores = own_cores() if plan.node_cores or plan.site_cores else []
    nodes, has_ledger = (hardware.nodes, hardware.ledger == "etcd") if hardware else (0, False)
    real_sites = sum(member >= plan.loaders for member in plan.members(part))
    return deal_cores(cores, nodes, plan.node_cores, has_ledger, real_sites, plan.site_cores)


def _system(
    args: argparse.Namespace, hardware: "Hardware | None", seating: "Seating", folder: Path, stack: ExitStack
) -> tuple[str, "Access", "OwnCluster | None"]:
    from exactmerge.bench import run
    from exactmerge.bench.cluster import own_cluster
    from exactmerge.bench.plan import Access

    if hardware:
        cluster = stack.enter_context(own_cluster(folder / "cluster", hardware, seating))
        return f"exactmerge, {hardware}", cluster.access, cluster
    if args.baseline:
        return "baseline", stack.enter_context(run.own_baseline(folder)), None
    # Only the option counts. A cluster named in the environment may be in real use.
    return "exactmerge", Access(*connection(args)), None


def _floors(args: argparse.Namespace, seating: "Seating", folder: Path) -> "Floors | None":
    import asyncio

    from exactmerge.bench.cores import held_to
    from exactmerge.bench.floors import Floors, measure_here
    from exactmerge.formats.documents import decode

    if args.floors:
        return decode(args.floors.read_bytes(), Floors, str(args.floors))
    if args.url:
        return None
    with held_to([core for node in seating.nodes for core in node]):
        return asyncio.run(measure_here(folder, QUICK_FLOORS_S))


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
    hardware = _hardware(args, plan)
    seating = _seating(plan, args.part[0], hardware)
    coordinator = Address(*args.coordinator) if args.coordinator else run.ANY_LOOPBACK_PORT
    run.allow_many_connections()
    with ExitStack() as stack:
        _narrate(stack)
        # Ending by an exception takes down what was started, as it does after Ctrl-C.
        stack.callback(signal.signal, signal.SIGTERM, signal.signal(signal.SIGTERM, signal.default_int_handler))
        folder = stack.enter_context(run.scratch(args.dir))
        here = run.Part(args.part[0], folder, seating)
        measured = _floors(args, seating, folder) if here.number == 0 else None
        system, access, cluster = _system(args, hardware, seating, folder, stack)
        if here.number > 0:
            run.take_part(plan, access, here, coordinator)
            return None
        conduct = Conduct(
            system=system,
            floors=measured,
            start_times=args.start_at or [began + delay_s for delay_s in args.start_after],
            tolerance=baseline.TOLERANCE if args.baseline else checks.TOLERANCE,
            out=args.out,
            cluster=cluster,
        )
        report = run.lead(plan, access, conduct, here, coordinator)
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

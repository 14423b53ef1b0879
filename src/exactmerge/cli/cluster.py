"""Commands that set up and run a cluster."""

import argparse
import shlex
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from exactmerge.cli.common import Commands, add_command, add_group, report, show, table
from exactmerge.errors import Refused

if TYPE_CHECKING:
    from exactmerge.deploy.bundle import Folder, Written
    from exactmerge.deploy.rotation import Progress

EXIT_REMOVED = 5  # A service manager must not restart the node then, since any start joins.
FOUND = "exactmerge cluster found --config ledger.toml"
HOST_FORM = "HOST[:PORT][,zone=ZONE][,data=FOLDER][,name=NAME][,listen=IP]"
PASS_AIMS = (
    "the hosts learn to accept the new CA and peer secret",
    "the hosts begin to use the new certificates and peer secret",
    "the hosts stop accepting the old CA and peer secret",
)


def register(commands: Commands) -> None:
    up = add_command(commands, "up", "start a cluster on this machine, or whatever is down in it", _up)
    up.add_argument("--dir", type=Path, required=True, help="the folder for all its data, settings and logs")
    up.add_argument("--nodes", type=int, help="how many nodes (default: 3, or as many as it has)")
    up.add_argument("--ledger", choices=["sqlite", "etcd"], help="default: sqlite, or the one that it has")
    up.add_argument("--tls", action="store_true", help="make certificates and use them on every connection")
    up.add_argument("--accept-ledger", action="store_true", help=argparse.SUPPRESS)

    down = add_command(commands, "down", "stop a cluster that `up` started, and keep its data", _down)
    down.add_argument("--dir", type=Path, required=True, help="the folder that `up` was given")

    node = add_command(commands, "node", "run one node", _node)
    node.add_argument("--config", type=Path, required=True, help="its node.toml")
    node.add_argument("--accept-ledger", action="store_true", help=argparse.SUPPRESS)

    member = add_command(commands, "ledger-member", "run one etcd member of the ledger", _member)
    member.add_argument("--config", type=Path, required=True, help="its ledger.toml")
    member.add_argument("--recover", action="store_true", help=argparse.SUPPRESS)
    member.add_argument("--without", nargs="+", help=argparse.SUPPRESS)

    group = add_group(commands, "cluster", "write the certificates and settings of a cluster on several machines")
    init = add_command(group, "init", "write a CA, the admin token and a folder for each host", _init)
    init.add_argument("hosts", nargs="+", metavar="HOST", help=f"one for each node, as {HOST_FORM}")
    init.add_argument("--dir", type=Path, required=True, help="a new folder for these files; keep it safe")
    init.add_argument(
        "--ledger-host",
        action="append",
        default=[],
        metavar="HOST",
        help="where a ledger member runs; give 1, 3 or 5 (default: beside three of the nodes)",
    )
    init.add_argument(
        "--public-name", action="append", default=[], metavar="NAME", help="a load balancer's name or address"
    )
    init.add_argument("--data", metavar="FOLDER", help="where each host keeps its data (default: beside its settings)")

    found = add_command(group, "found", "found a new cluster's ledger, once its members are running", _found)
    found.add_argument("--config", type=Path, required=True, help="any member's ledger.toml")

    add = add_command(group, "add", "write the folder for one more node", _add)
    add.add_argument("host", metavar="HOST", help=HOST_FORM)
    add.add_argument("--dir", type=Path, required=True, help="the folder that `cluster init` wrote")
    add.add_argument("--replaces", metavar="NAME", help="a lost host, whose node and ledger member this one takes over")

    down = add_command(group, "shut-down", "stop this host's ledger member, just before its machine stops", _shut_down)
    down.add_argument("--config", type=Path, required=True, help="its ledger.toml")

    empty = add_command(group, "confirm-empty", "let rebooted members go on beside one that lost its data", _confirm)
    empty.add_argument("--config", type=Path, required=True, help="any member's current ledger.toml")

    grow = add_command(group, "grow-ledger", "write the settings for two more ledger members", _grow_ledger)
    grow.add_argument(
        "hosts", nargs="*", metavar="HOST", help="two nodes' names or other hosts (default: beside two of the nodes)"
    )
    grow.add_argument("--dir", type=Path, required=True, help="the folder that `cluster init` wrote")

    remove = add_command(group, "remove", "retire a host, so that it gets no new secrets", _remove)
    remove.add_argument("name", metavar="NAME", help="that of its folder")

    shown = add_command(group, "site-certificate", "show sites a certificate from another CA", _site_certificate)
    shown.add_argument("certificate", help="its path on each node's host: a PEM file, with any intermediates after it")
    shown.add_argument("key", help="the path of its key there")

    renew = add_command(group, "renew", "write new certificates that sites and hosts trust already", _renew)
    rotate = add_command(group, "rotate", "replace the CA and the peer secret host by host; repeat until done", _rotate)
    rotate.add_argument(
        "--skip",
        nargs="+",
        action="extend",
        default=[],
        metavar="NAME",
        help="do not wait for these hosts; one that falls two passes behind is cut off until it has its folder",
    )
    for command in (remove, shown, renew, rotate):
        command.add_argument("--dir", type=Path, required=True, help="the folder that `cluster init` wrote")


def _init(args: argparse.Namespace) -> None:
    from exactmerge.deploy.bundle import init

    written = init(args.dir, args.hosts, args.ledger_host, args.public_name, args.data)
    connect = [
        f"  export EXACTMERGE_URL={shlex.quote(','.join(written.urls))}",
        f"  export EXACTMERGE_CA={shlex.quote(str(Path(written.ca).resolve()))}",
        f"  export EXACTMERGE_TOKEN=$(cat {shlex.quote(str(Path(written.admin_token_file).resolve()))})",
    ]
    lines = ["Copy each folder to its host, and run these in it:", *_steps(written.folders)]
    lines += [
        "Then found the ledger, once, on any host that has a member:",
        f"    {FOUND}",
        "Then, from anywhere:",
        *connect,
    ]
    if written.copies < 3:
        lines.append("This cluster keeps one copy of its data on each node, and three once it has three nodes.")
    show(args, written, "\n".join([*lines, *_ledger_advice(args.dir, written)]))


def _found(args: argparse.Namespace) -> None:
    from exactmerge.deploy.member.founding import found_first

    founded = found_first(args.config)
    show(args, {"founded": founded}, "The ledger is founded." if founded else "There is a ledger already.")


def _ledger_advice(dir: Path, written: "Written") -> Iterator[str]:
    if written.new_seats:
        yield "The ledger stays on its old seats, so keep those members running, until you then move it with:"
        yield f"    exactmerge recover --dir {shlex.quote(str(dir))}"
    if written.warning:
        yield f"Warning: {written.warning}"


def _set_up(written: "Written") -> Iterator[str]:
    """The other hosts learn of a successor from the ledger."""
    urgent = [folder for folder in written.folders if written.successor in (None, folder.name)]
    yield "Copy each folder to its host, and start or restart these in it:"
    yield from _steps(urgent)
    if written.successor:
        yield "The ledger then takes that host in by itself, as `exactmerge status` shows. No other host must restart."
    if others := [folder.name for folder in written.folders if folder not in urgent]:
        yield f"These folders have changed too, so copy each before its host's next restart: {' '.join(others)}"


def _shut_down(args: argparse.Namespace) -> None:
    from exactmerge.deploy.member.supervisor import shut_down

    givers = shut_down(args.config)
    vouching = f" {', '.join(givers)} will vouch for its disk when it starts again." if givers else ""
    show(args, {"vouched_for_by": givers}, f"The member has stopped.{vouching}")


def _confirm(args: argparse.Namespace) -> None:
    from exactmerge.deploy.member.founding import confirm_empty

    names = confirm_empty(args.config)
    done = f"The others no longer wait for the lost data of {', '.join(names)}. `exactmerge status` shows the rejoin."
    show(args, {"confirmed": names}, done if names else "No member that answers has lost its data.")


def _add(args: argparse.Namespace) -> None:
    from exactmerge.deploy.bundle import add
    from exactmerge.deploy.hosts import NODE_PORT, parse_host

    written = add(args.dir, args.host, args.replaces)
    lines = list(_set_up(written))
    if len(written.folders) > 1 and not written.successor:
        lines.append("Start the new host first. Then restart the others with their new files, one at a time.")
    lines += _ledger_advice(args.dir, written) if written.new_seats else []
    if args.replaces:
        keeps_name = parse_host(args.host, NODE_PORT, None).name == args.replaces
        lines.append(_old_node_advice(args.replaces, keeps_name, written.copies))
        command = f"exactmerge cluster rotate --dir {shlex.quote(str(args.dir))}"
        lines.append(f"The old host still has a certificate and the peer secret. To end both, run: {command}")
    if written.members == 1 and written.copies == 3:
        command = f"exactmerge cluster grow-ledger --dir {shlex.quote(str(args.dir))}"
        lines.append(f"The ledger is still on one machine. To survive its loss, run: {command}")
    show(args, written, "\n".join(lines))


def _old_node_advice(name: str, keeps_name: bool, copies: int) -> str:
    if not keeps_name:
        return (
            "If the old host's node still runs, it may have the only copies. "
            f"Run `exactmerge nodes drain {shlex.quote(name)}`, and keep that host until `exactmerge status` says "
            "drained. Then stop and disable its services, and only then forget it."
        )
    stop = "Two nodes cannot share a name, so stop and disable the old host's node before the new one starts."
    if copies == 1:
        return f"{stop} It has the only copies: copy its data folder (`dir` in node.toml) to the new host in between."
    return f"{stop} Keep the old disk until `exactmerge status` says that no copy is missing."


def _grow_ledger(args: argparse.Namespace) -> None:
    from exactmerge.deploy.bundle import grow_ledger

    written = grow_ledger(args.dir, args.hosts)
    order = [
        "Start the new members, and restart the others and the nodes, one at a time.",
        *_ledger_advice(args.dir, written),
    ]
    show(
        args,
        written,
        "\n".join(["Copy each folder to its host, and run these in it:", *_steps(written.folders), *order]),
    )


def _renew(args: argparse.Namespace) -> None:
    from exactmerge.deploy.bundle import renew

    written = renew(args.dir)
    lines = ["One host at a time, copy its folder to it, and restart these:", *_steps(written.folders)]
    show(args, written, "\n".join([*lines, f"Give sites {written.ca} before the copy that they have runs out."]))


def _remove(args: argparse.Namespace) -> None:
    from exactmerge.deploy.bundle import remove

    written, name = remove(args.dir, args.name), shlex.quote(args.name)
    lines = [f"{args.name} gets no more settings or secrets."]
    if written.successor:
        lines += _set_up(written)
    elif written.folders:
        lines += ["One host at a time, copy its folder to it, and start or restart these:", *_steps(written.folders)]
        lines += _ledger_advice(args.dir, written)
    lines += [
        f"If `exactmerge status` still lists its node, run `exactmerge nodes drain {name}` and wait until it is "
        f"drained. Then stop and disable its services, and run `exactmerge nodes forget {name}`.",
        "It still has a certificate and the peer secret. To end both, run: "
        f"exactmerge cluster rotate --dir {shlex.quote(str(args.dir))}",
    ]
    show(args, written, "\n".join(lines))


def _site_certificate(args: argparse.Namespace) -> None:
    from exactmerge.deploy.bundle import set_site_certificate

    written = set_site_certificate(args.dir, args.certificate, args.key)
    lines = [
        "1. Add the issuer's root certificate to the CA file of each site, proxy and admin.",
        f"2. Put {args.certificate} and {args.key} on each node's host. A relative path begins beside node.toml.",
        "3. One host at a time, copy its folder to it, and start or restart its node:",
    ]
    show(args, written, "\n".join([*lines, *_steps(written.folders)]))


def _rotate(args: argparse.Namespace) -> None:
    from exactmerge.deploy.rotation import rotate

    progress = rotate(args.dir, args.skip)
    show(args, progress, "\n".join(_after_rotation(progress) if progress.done else _during_rotation(progress)))


def _during_rotation(progress: "Progress") -> Iterator[str]:
    yield f"Pass {progress.pass_number} of {len(PASS_AIMS)}: {PASS_AIMS[progress.pass_number - 1]}."
    yield table([(host.folder.name, host.state, host.detail) for host in progress.hosts], "  ")
    if progress.pass_number < len(PASS_AIMS):
        yield f"Before any host gets pass 2, sites and proxies that trust the old CA need {progress.ca_for_sites}."
    if progress.next and progress.next.state == "behind":
        yield "Next, copy this folder to its host, and restart these:"
        yield from _steps([progress.next.folder])
    elif progress.next:
        name = progress.next.folder.name
        yield f"Next, wait for {name}, and restart no other host. It should be running these, from this folder:"
        yield from _steps([progress.next.folder])
        yield f"To go on without it, add --skip {name}."
    elif progress.strays:
        names = " ".join(progress.strays)
        yield f"Next, drain, stop and forget the nodes that have no folder, since they may have needed copies: {names}."
        yield f"To cut them off as they are, add --skip {names}."
    yield "Then run this command again."


def _after_rotation(progress: "Progress") -> Iterator[str]:
    skipped = [host.folder for host in progress.hosts if host.state == "skipped"]
    yield f"The rotation is done. Every host{' but those skipped' * bool(skipped)} refuses the old CA and peer secret."
    if skipped:
        yield "Copy each skipped host its folder, and restart these:"
        yield from _steps(skipped)
    yield (
        f"Give {progress.ca_for_sites} to sites and proxies that trust the old CA. Until then, an old host can pose "
        "as the cluster to them."
    )
    if progress.left:
        yield f"Rotate again, since these hosts left meanwhile and may have the new secrets: {' '.join(progress.left)}"


def _steps(folders: Iterable["Folder"]) -> Iterator[str]:
    for folder in folders:
        yield f"  {folder.dir} -> {folder.host}"
        for file in sorted(folder.files):
            yield f"    exactmerge {'node' if file == 'node.toml' else 'ledger-member'} --config {file}"


def _up(args: argparse.Namespace) -> None:
    from exactmerge.deploy.local import up

    cluster = up(args.dir, args.nodes, args.ledger, args.tls, accept_ledger=args.accept_ledger)
    lines = [f"# {node.name}: {node.url}, pid {node.pid}" for node in cluster.nodes]
    lines += [f"# {member.name}: {member.url}, pid {member.pid}" for member in cluster.ledger]
    lines += [f"# {sentence}" for sentence in cluster.does_not_survive]
    variables = {"URL": cluster.url, "TOKEN": cluster.admin_token, "CA": cluster.ca}
    lines += [f"export EXACTMERGE_{name}={shlex.quote(value)}" for name, value in variables.items() if value]
    show(args, cluster, "\n".join(["# The cluster is ready.", *lines]))


def _down(args: argparse.Namespace) -> None:
    from exactmerge.deploy.local import down

    was_running = down(args.dir)
    state = "The cluster is stopped." if was_running else "Nothing was running from this folder."
    show(args, {"dir": str(args.dir), "was_running": was_running}, f"{state} Its data stays in {args.dir}.")


def _node(args: argparse.Namespace) -> int | None:
    from exactmerge.server.node.tuning import exec_with_tunables

    exec_with_tunables()
    from exactmerge.server.node.main import run

    if args.accept_ledger:
        from exactmerge.deploy.local import WITHDRAWN_ACCEPTANCE

        raise Refused(WITHDRAWN_ACCEPTANCE)
    try:
        run(args.config)
    except Refused as refusal:
        if refusal.code != "removed":
            raise
        report(args, refusal)
        return EXIT_REMOVED
    return None


def _member(args: argparse.Namespace) -> None:
    from exactmerge.deploy.member.supervisor import run

    if args.recover or args.without:
        raise Refused(
            f"{'--recover' if args.recover else '--without'} is withdrawn. Start the members that are left as usual, "
            "and run `exactmerge recover`"
        )
    run(args.config)

"""`exactmerge status` and `log`, in words, and the commands that change a node's state."""

import argparse
import time
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from exactmerge.cli.common import Commands, add_command, add_group, open_admin, show, table

if TYPE_CHECKING:
    from exactmerge.formats.api import ClusterStatus, Latest, ModelStatus, Policy, SiteStatus

NODE_COMMANDS = {
    "drain": (
        "drain",
        "move a node's copies and work to the others",
        "is draining; `exactmerge status` says when done",
    ),
    "undrain": ("undrain", "put a drained node back to work", "is back at work"),
    "forget": ("forget_node", "remove a node that is down or drained", "is forgotten"),
}


def register(commands: Commands) -> None:
    status = add_command(commands, "status", "show the nodes, and what each round waits for", _status, connects=True)
    status.add_argument("model", nargs="?", help="show only this model")
    nodes = add_group(commands, "nodes", "drain or forget a node")
    for name, (_, help, _) in NODE_COMMANDS.items():
        parser = add_command(nodes, name, help, _change_node, connects=True)
        parser.add_argument("node", help="the node's name")
        parser.set_defaults(change=name)
        if name == "forget":
            parser.add_argument("--disk-lost", action="store_true", help="give up what only its disk holds")


def moment(at: float | None) -> str:
    return "-" if at is None else time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(at))


def policy_text(policy: "Policy") -> str:
    from exactmerge.client.units import time_text

    causes = [f"every {time_text(policy.round_every_s)}"] if policy.round_every_s else []
    enough = f"{policy.close_at:,}" if isinstance(policy.close_at, int) else policy.close_at
    causes += [f"once {enough} sites have uploaded"] if enough else []
    least = f", never with fewer than {policy.min_sites or 3:,} sites" if policy.min_sites != 1 else ""
    least += " (or all, if fewer are enrolled)" if policy.min_sites is None else ""
    held = " Each version waits for approval." if policy.hold else ""
    rounded = (
        f" Sites may round their updates by {100 * policy.upload_tolerance:g}%." if policy.upload_tolerance else ""
    )
    unverified = " Pushes need no proof of their start." if policy.allow_unverified else ""
    if "*" not in policy.own_code:
        unverified += f" Own code that sites may allow: {', '.join(policy.own_code) or 'none'}."
    sample = f" Each round draws {policy.sample:,} of the sites." if policy.sample else ""
    paused = " The model is paused." if policy.paused else ""
    return f"Rounds close {' or '.join(causes) or 'by command'}{least}.{sample}{held}{rounded}{unverified}{paused}"


def _some(sites: Sequence[str]) -> str:
    return ", ".join(sites[:20]) + (", ..." if len(sites) > 20 else "")


def model_text(model: "ModelStatus", sites: Sequence["SiteStatus"] = ()) -> str:
    """`sites` are those that its round waits for, if they have been looked up."""
    from exactmerge.cli.awaited import absence_lines
    from exactmerge.client.units import size_text
    from exactmerge.formats.review import mean_text

    if model.version is None:
        return f"Model {model.name} is being created, and is waiting for {model.waiting_for}."
    if model.open:
        until = f" until {moment(model.deadline)}" if model.deadline else ""
        awaited = len(model.drawn_awaited) if model.drawn else model.awaited
        state = f"is open{until}; {model.accepted:,} of {model.accepted + awaited:,} sites have uploaded"
    else:
        state = f"is closed with {model.accepted:,} uploads; {model.merged} of {model.matrices} matrices are merged"
    lines = [f"Model {model.name} is at version {model.version}. {policy_text(model.policy)}"]
    lines += [f"  Round {model.round} {state}.", f"  It is waiting for {model.waiting_for}."]
    if model.ended:
        lines[1:] = [f"  Its programme has ended. `exactmerge model reopen {model.name}` lets it go on."]
    elif model.drawn:
        named = f" Yet to upload: {_some(model.drawn_awaited)}" if model.drawn_awaited else ""
        lines.append(f"  It drew {model.drawn:,} of the sites.{named}")
    elif model.policy.sample:
        lines.append("  It asks every site to train.")
    if sites and not model.drawn:
        lines.append(f"  Yet to upload: {_some([site.name for site in sites])}")
    lines += absence_lines(model.name, sites)
    if model.paused_sites:
        lines.append(f"  Paused sites ({len(model.paused_sites):,}): {_some(model.paused_sites)}")
    if model.policy.ended and not model.ended:
        lines.append("  The programme ends with this round.")
    if model.best is not None:
        lines.append(f"  Version {model.best} is the best by {model.policy.best}.")
        if model.policy.plateau and not model.policy.ended:
            lines[-1] += f" Versions since then that are no better: {model.unimproved} of {model.policy.plateau}."
        if model.uncompared:
            from exactmerge.formats.scores import uncompared_text

            lines.append(f"  The newer {uncompared_text(model.best, model.uncompared)}.")
        lines += [f"  {doubt}" for doubt in model.best_doubts]
    elif model.unranked:
        lines.append("  The best version is not known just now, since the scores could not be read in time.")
    elif model.policy.best:
        lines.append(f"  No version is the best yet, since no site has scored a kept one by {model.policy.best}.")
    if model.late:
        lines += [
            f"  Sites that keep missing the close ({len(model.late):,}): {_some(model.late)}",
            "  Give them time with a longer --round-every, a higher --close-at, or turns of their own with --sample.",
        ]
    if (newest := max(model.versions, key=lambda kept: kept.version)).rounding_error:
        lines.append(
            f"  The sites' rounding comes to {newest.rounding_error:.2%} of version {newest.version}'s update."
        )
    if newest.unfolded:
        lines.append(f"  The fold of version {newest.version} is under way. Shards left: {newest.unfolded:,}.")
    for kept in model.versions[-2:]:
        if kept.site_bytes:
            crossed = f", and {size_text(kept.cross_zone_bytes)} between zones" if kept.cross_zone_bytes else ""
            sent = "has so far sent" if kept is newest else "sent"
            lines.append(f"  Round {kept.version} {sent} {size_text(kept.site_bytes)} to sites{crossed}.")
    if model.excluded:
        lines.append(f"  Excluded: {_some(model.excluded)}")
    if model.metrics:
        last = model.metrics[-1]
        means = ", ".join(f"{name} {mean_text(last, name)}" for name in last.means)
        lines.append(f"  Means of round {last.round}: {means}")
        since = ((number, to) for number, to in model.rollbacks.items() if number > last.round)
        lines += [f"  Version {number} rolled back to version {to} after those were measured." for number, to in since]
    if model.lost:
        lines.append(f"  Lost uploads: {_some(model.lost)}")
    return "\n".join(lines)


def _standby_state(state: str) -> str:
    return "standby" if state == "waiting" else f"standby, {state}"


def ledger_lines(status: "ClusterStatus") -> list[str]:
    if not (members := status.ledger_members):
        return []
    rows = [
        ("ledger member", "state", "zone", "url"),
        *((each.name, each.state, each.zone, each.url) for each in members),
        *((each.name, _standby_state(each.state), each.zone, each.url) for each in status.ledger_standbys),
    ]
    waiting = (each for each in (*members, *status.ledger_standbys) if each.problem)
    problems = [f"Ledger member {each.name} waits: {each.problem}." for each in waiting]
    return ["", table(rows), *problems, *filter(None, [status.ledger_warning])]


def cluster_text(status: "ClusterStatus", awaited: Mapping[str, Sequence["SiteStatus"]] = {}) -> str:
    from exactmerge.client.units import size_text

    lines = [f"This is what {status.answered_by} last knew: {status.problem}", ""] if status.problem else []
    rows: list[tuple[object, ...]] = [("node", "state", "zone", "url", "blobs", "memory", "disk", "free")]
    for node in status.nodes:
        use = node.usage
        sizes = map(size_text, (use.memory_bytes, use.disk_bytes, use.disk_free_bytes)) if use else "---"
        rows.append((node.name, node.state, node.zone, node.url, node.blobs, *sizes))
    if status.problem and not status.nodes:  # The ledger is unread, so nothing is known of models or copies.
        return "\n".join([lines[0], *ledger_lines(status)])
    copies = f"{status.blobs:,} blobs, each to have {status.copies} {'copy' if status.copies == 1 else 'copies'}: "
    if status.blobs_short_of_copies or status.blobs_unreachable:
        copies += f"{status.blobs_short_of_copies:,} have fewer and {status.blobs_unreachable:,} cannot be reached."
    else:
        copies += "none is missing."
    models = [model_text(model, awaited.get(model.name, ())) for model in status.models]
    models += [f"Model {name} and its sites wait for `exactmerge restore`." for name in status.models_to_restore]
    models = models or ["No models yet; `exactmerge model create` makes one."]
    problems = [f"Node {node.name}: {node.problem}." for node in status.nodes if node.problem]
    return "\n".join([*lines, table(rows), *problems, copies, *ledger_lines(status), "", "\n\n".join(models)])


def not_drawn(round: int) -> str:
    return f"Round {round} does not ask this site to train. `exactmerge pull --wait` waits for its turn."


def site_text(model: str, latest: "Latest") -> str:
    asked = "".join(f" The admin asks for a score of version {each.version}." for each in latest.asked)
    if latest.ended:
        return f"The programme of {model} has ended at version {latest.version}.{asked}"
    round = latest.version + 1
    state = "is closed" if not latest.open else f"is open until {moment(latest.deadline)}"
    state = "is open" if latest.open and latest.deadline is None else state
    ours = "is accepted" if latest.receipt and latest.receipt.round == round else "has not been made"
    ours = "was lost by the cluster; `exactmerge wait` sends it again" if latest.resend else ours
    if latest.set_aside and latest.receipt:
        cause = "its own withdrawal" if latest.took_back else "an admin"
        ours = f"for round {latest.receipt.round} was set aside by {cause}, and does not count"
    waiting = f"Round {round} {state}, and waits for {latest.waiting_for}."
    turn = "" if latest.drawn else f" {not_drawn(round)}"
    return f"Model {model} is at version {latest.version}. {waiting} This site's upload {ours}.{turn}{asked}"


def _status(args: argparse.Namespace) -> None:
    from exactmerge.cli.awaited import look_up
    from exactmerge.formats.names import named_in

    admin = open_admin(args)
    if site := named_in(admin.transport.token):
        name = args.model or admin.whoami().model or site.model
        show(args, latest := admin.latest(name), site_text(name, latest))
    elif args.model:
        model = admin.model_status(args.model)
        show(args, model, model_text(model, look_up(admin, [] if args.json else [model]).get(model.name, ())))
    else:
        status = admin.status()
        show(args, status, cluster_text(status, look_up(admin, [] if args.json or status.problem else status.models)))


def _change_node(args: argparse.Namespace) -> None:
    method, _, outcome = NODE_COMMANDS[args.change]
    options = {"disk_lost": args.disk_lost} if args.change == "forget" else {}
    getattr(open_admin(args), method)(args.node, **options)
    show(args, {"node": args.node, "done": args.change}, f"Node {args.node} {outcome}.")

"""A site's commands: `pull`, `push`, `report` and `wait`."""

import argparse

from exactmerge.cli.common import Commands, add_command, assignments, duration, names, open_site, show, which_version
from exactmerge.cli.run import add_own_code
from exactmerge.cli.status import not_drawn

WORKSPACE_HELP = "the site's folder (default work)"
PUBLIC_HELP = "the scored records need no privacy, so a site that trains privately may send the score"
BASE_HELP = "your own copy of the original model, or its name in the hub's cache; what matches is not downloaded"


def register(commands: Commands) -> None:
    pull = add_command(commands, "pull", "fetch the newest version, ready to train with PEFT", _pull, connects=True)
    pull.add_argument("--rank", type=int, default=16, help="of the adapter; 0 to start a fresh one (default 16)")
    pull.add_argument("--out", default="work", metavar="FOLDER", help=WORKSPACE_HELP)
    pull.add_argument(
        "--alpha", type=number, help="PEFT's lora_alpha (by default the scale is 2 up to rank 16, then 1 up to 64)"
    )
    pull.add_argument("--rslora", action="store_true", help="scale by the square root of the rank")
    pull.add_argument("--targets", type=names, metavar="A,B", help="train only modules whose names end in these")
    pull.add_argument("--wait", action="store_true", help="wait for a new version, and for this site's turn to train")
    pull.add_argument("--timeout", type=duration, metavar="TIME", help="give up waiting after this long")
    pull.add_argument("--carry", metavar="TRAINED", help="start from this adapter's work too, if it missed its round")
    pull.add_argument("--version", type=which_version, help="a number, best or held: into FOLDER/scoring, not to train")
    pull.add_argument("--trust-code", action="store_true", help="take an embedder that comes with Python code")
    pull.add_argument("--base", metavar="FOLDER", help=BASE_HELP)

    push = add_command(commands, "push", "upload a trained adapter", _push, connects=True)
    push.add_argument("adapter", help="the folder that PEFT saved")
    push.add_argument("--from", dest="folder", default="work", metavar="FOLDER", help=WORKSPACE_HELP)
    push.add_argument("--examples", type=int, required=True, help="how many it was trained on: its weight in the mean")
    push.add_argument(
        "--metrics", type=assignments, metavar="NAME=X,...", help="for the admin, such as loss=1.3,eval_loss=1.4"
    )
    push.add_argument(
        "--assume-start", action="store_true", help="send an adapter that has no proof of its start, or did not move"
    )
    add_own_code(push)
    push.add_argument("--exact", action="store_true", help="do not round, whatever the model's upload_tolerance")

    report = add_command(
        commands, "report", "send a version's score, which your own code measured", _report, connects=True
    )
    report.add_argument("version", type=int)
    report.add_argument("--metrics", type=assignments, required=True, metavar="NAME=X,...", help="such as f1=0.81")
    report.add_argument("--examples", type=int, required=True, help="how many were scored: its weight in the means")
    report.add_argument("--from", dest="folder", default="work", metavar="FOLDER", help=WORKSPACE_HELP)
    report.add_argument("--public-records", action="store_true", help=PUBLIC_HELP)

    wait = add_command(commands, "wait", "wait for a new version", _wait, connects=True)
    wait.add_argument("--from", dest="folder", default="work", metavar="FOLDER", help=WORKSPACE_HELP)
    wait.add_argument("--after", type=int, metavar="VERSION", help="by default the last one pulled or pushed from")
    wait.add_argument("--turn", action="store_true", help="wait on until a round draws this site (see --sample)")
    wait.add_argument("--timeout", type=duration, metavar="TIME", help="give up after this long")


def number(text: str) -> float:
    """A whole alpha stays whole, as PEFT's config expects."""
    value = float(text)
    return int(value) if value.is_integer() else value


def _pull(args: argparse.Namespace) -> None:
    from exactmerge.client.units import size_text

    site = open_site(args, args.out)
    site.trust_code, site.base = args.trust_code, args.base
    start = site.pull(
        args.rank,
        args.alpha,
        args.rslora,
        args.targets,
        wait=args.wait,
        timeout=args.timeout,
        carry=args.carry,
        version=args.version,
    )
    result = {
        "model": site.model,
        "version": start.version,
        "manifest": start.stamp.manifest,
        "rank": args.rank,
        "base": start.base,
        "adapter": start.adapter,
        "downloaded_bytes": start.downloaded_bytes,
        "settings": start.settings,
        "drawn": start.drawn,
        "carried": start.carried and {"state": start.carried.state, "reason": start.carried.reason},
    }
    lines = [
        f"Pulled version {start.version} of {site.model} at rank {args.rank} ({size_text(start.downloaded_bytes)}).",
        f"  base     {start.base}",
        f"  adapter  {start.adapter or 'none: start a fresh one'}",
    ]
    if start.carried and start.carried.state == "late":
        lines.append(
            f"  It holds the work in {args.carry}, since {start.carried.reason}. Train on, or push it as it is."
        )
    elif start.carried and start.carried.state == "counted":
        lines.append(f"  Nothing is carried from {args.carry}, since {start.carried.reason}.")
    if not (start.drawn or (start.carried and start.carried.state == "late")):
        lines.append(f"  {not_drawn(start.version + 1)}")
    lines += [f"  The admin's settings: {start.settings}"] if start.settings else []
    show(args, result, "\n".join(lines))


def _push(args: argparse.Namespace) -> None:
    receipt = open_site(args, args.folder).push(
        args.adapter,
        args.examples,
        assume_start=args.assume_start,
        metrics=args.metrics,
        exact=args.exact,
        own_code=args.own_code,
    )
    rounded = f" Its update was rounded by {receipt.rounding_error:.1%}." if receipt.rounding_error else ""
    accepted = f"Accepted into round {receipt.round} of {receipt.model}, with {receipt.examples:,} examples."
    show(args, receipt, accepted + rounded + (" Its start is unverified." if receipt.unverified else ""))


def _report(args: argparse.Namespace) -> None:
    site = open_site(args, args.folder)
    site.report(args.version, args.metrics, args.examples, public_records=args.public_records)
    result = {"model": site.model, "version": args.version, "metrics": args.metrics, "examples": args.examples}
    show(args, result, f"Sent this site's score of version {args.version} of {site.model}.")


def _wait(args: argparse.Namespace) -> None:
    site = open_site(args, args.folder)
    version = site.wait(args.after, args.timeout, turn=args.turn)
    show(args, {"model": site.model, "version": version}, f"Version {version} of {site.model} is published.")

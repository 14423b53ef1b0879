"""`exactmerge recover`."""

import argparse
import shlex
from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import TYPE_CHECKING, Any

from exactmerge.cli.backup import add_exposure_option, add_key_option
from exactmerge.cli.common import Commands, add_command, show
from exactmerge.errors import Refused
from exactmerge.formats.text import printable

if TYPE_CHECKING:
    from exactmerge.recovery.command import Founded
    from exactmerge.recovery.survey import Survey
    from exactmerge.rounds.state.view import View


def register(commands: Commands) -> None:
    parser = add_command(commands, "recover", "found a new ledger, after a loss or to change its members", _recover)
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--dir", type=Path, help="the folder of `up`, or of `cluster init`")
    where.add_argument("--config", type=Path, nargs="+", metavar="FILE", help="or the node.toml of each node here")
    parser.add_argument("--member-config", type=Path, metavar="FILE", help="default: the ledger.toml beside --config")
    what = parser.add_mutually_exclusive_group()
    what.add_argument("--list", action="store_true", help="only show the candidates, and what each would give up")
    what.add_argument("--from", dest="source", metavar="CANDIDATE", help="default: the one that gives up nothing")
    what.add_argument("--prune", action="store_true", help="delete the histories that earlier recoveries have left")
    parser.add_argument("--id", help="confirms --prune, which names it after listing what only those histories have")
    parser.add_argument("--backup", metavar="PLACE", help="a backup, whose snapshots are candidates too")
    add_key_option(parser)
    add_exposure_option(parser)
    parser.add_argument(
        "--copy", type=Path, action="append", default=[], metavar="FILE", help="a copy of a SQLite ledger, likewise"
    )
    parser.add_argument(
        "--lost", nargs="+", default=[], metavar="NAME", help="unreachable members that are switched off for good"
    )


def _recover(args: argparse.Namespace) -> None:
    from exactmerge.recovery.command import Request, recover
    from exactmerge.recovery.settings import Settings

    if args.id is not None and not args.prune:
        raise Refused("--id confirms a prune, so give it with --prune")
    result: dict[str, Any] = {}
    left_to_do: list[str] = []  # by an earlier run, which may have been cut before it said so

    def show_survey(survey: "Survey") -> None:
        left_to_do.extend(_left_to_do(args, survey.in_use.view) if survey.in_use else ())
        result.update(_findings(survey))
        if not (args.json or args.prune):
            print("\n".join(map(printable, _listing(result))), flush=True)

    def describe(founded: "Founded") -> str:
        return "\n".join(_next_steps(args, founded))

    settings = Settings.of_folder(args.dir) if args.dir else Settings.of_files(args.config, args.member_config)
    request = Request(
        args.source,
        args.lost,
        args.copy,
        args.backup,
        args.list,
        args.prune,
        args.id,
        args.key_file,
        args.accept_exposure,
    )
    if founded := recover(settings, request, show_survey, describe):
        result |= {"founded_from": founded.chosen.name, "is_lossless": bool(founded.view.founding.continues)}
        result |= {"gave_up": founded.losses, "nodes_behind": founded.behind}
        show(args, result, describe(founded))
    elif args.prune:
        show(args, result, "The histories that earlier recoveries left are deleted.")
    else:
        state = "was founded from that candidate already" if args.source else "works and the nodes accept it"
        lines = [] if args.list else [f"The ledger {state}, so nothing was changed.", *left_to_do]
        show(args, result, "\n".join(lines))


def _findings(survey: "Survey") -> dict[str, Any]:
    candidates = [
        {
            "name": survey.label(candidate),
            "models": {
                name: {
                    "version": model.version,
                    "uploads": sum(model.blob(each.upload) in candidate.view.blobs for each in model.accepted),
                }
                for name, model in sorted(candidate.view.models.items())
            },
            "gives_up": survey.given_up(candidate),
            "is_furthest": survey.descends_from_all(candidate),
        }
        for candidate in survey.candidates
    ]
    unreachable = [f"node {name}: {cause}" for name, cause in survey.unreachable_nodes.items()]
    unreachable += [f"member {name}" for name in survey.unreachable_members]
    return {"candidates": candidates, "unreachable": unreachable, "unreadable": survey.unreadable, "founded_from": None}


def _listing(findings: dict[str, Any]) -> Iterator[str]:
    for _, group in groupby(findings["candidates"], itemgetter("models", "gives_up", "is_furthest")):
        candidate, *_ = alike = list(group)
        yield ", ".join(each["name"] for each in alike) + (" (furthest)" if candidate["is_furthest"] else "")
        for name, model in candidate["models"].items():
            yield f"  has {name} at version {model['version']}, with {model['uploads']} uploads to the next"
        minor = "nothing that is known" if candidate["is_furthest"] else "no version, upload or change by an admin"
        yield from (f"  gives up {loss}" for loss in candidate["gives_up"] or [minor])
    yield from (f"Unreachable: {cause}" for cause in findings["unreachable"])
    yield from (f"Unreadable: {cause}" for cause in findings["unreadable"])


def _next_steps(args: argparse.Namespace, founded: "Founded") -> Iterator[str]:
    chosen, is_lossless = founded.chosen, bool(founded.view.founding.continues)
    yield f"Founded a new ledger from {chosen.name}." + " Nothing was lost." * (is_lossless and not founded.losses)
    yield from (printable(f"  It gave up {loss}.") for loss in founded.losses)
    if founded.behind:
        yield f"Not using it yet: {', '.join(founded.behind)}. Give each its current node.toml, and restart it."
    yield from _left_to_do(args, founded.view)
    if not is_lossless and chosen.view.admins:
        yield "Every named admin's token is revoked. Let each back in with `exactmerge admin rotate NAME`."
    yield "The old history stays on the disks. Once you are sure of this one, run the command again with --prune."


def _left_to_do(args: argparse.Namespace, view: "View") -> Iterator[str]:
    from exactmerge.recovery.survey import without_mark

    kind, _, snapshot = without_mark(view.founding.source).partition(":")
    if kind == "snapshot" and args.backup and not view.models:
        command = ["exactmerge", "restore", "--from", str(args.backup), "--snapshot", snapshot]
        command += ["--key-file", args.key_file] if args.key_file else []
        command += ["--accept-exposure"] if args.accept_exposure else []
        yield f"It has no models yet. Put them back with: {shlex.join(command)}"
    if held := sorted(name for name, model in view.models.items() if model.round.has_returned):
        yield "Rounds have come back, and are held, since a second version of one can give a site's update away. See:"
        yield from (f"  exactmerge status {name}" for name in held)
    if locked := sorted(name for name, model in view.models.items() if model.round.model_id in view.locked):
        yield "A revocation may have been lost, so the sites are locked out. Check each model's sites, and then run:"
        yield from (f"  exactmerge site confirm {name}" for name in locked)

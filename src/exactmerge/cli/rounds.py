"""The commands that look into a round, end it, or keep uploads out of it."""

import argparse
from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING

from exactmerge.cli.admin import add_model_command
from exactmerge.cli.common import Commands, add_command, add_group, duration, open_admin, show, table
from exactmerge.cli.status import moment
from exactmerge.errors import Refused

if TYPE_CHECKING:
    from exactmerge.formats.api import Closed
    from exactmerge.formats.review import RoundReport

SITES_SHOWN = 50


def register(commands: Commands) -> None:
    rounds = add_group(commands, "round", "look into a round, close it, or end it another way")
    report = add_model_command(rounds, "report", "show each site's weight, update and metrics, and outliers", _report)
    report.add_argument("--round", type=int, help="by default the newest that has uploads")
    report.add_argument("--all", action="store_true", help=f"list every site, not only the first {SITES_SHOWN}")
    close = add_model_command(rounds, "close", "close a round, so that it is merged and published", _close)
    close.add_argument("--wait", action="store_true", help="return once its version is published or held")
    close.add_argument("--timeout", type=duration, metavar="TIME", help="give up waiting after this long")
    exclude = add_model_command(rounds, "exclude", "set sites' uploads aside, and merge without them", _exclude)
    drop = add_model_command(rounds, "drop", "let a round go on without uploads that are lost", _drop)
    for parser in (exclude, drop):
        parser.add_argument("sites", nargs="+", metavar="site")
        parser.add_argument(
            "--accept-exposure", action="store_true", help="even though sites may have a merge with these uploads"
        )
    approve = add_model_command(rounds, "approve", "publish the version that is held", _approve)
    approve.add_argument("--manifest", help="only if it is this merge, as `export` and `round report` name it")
    approve.add_argument(
        "--accept-exposure", action="store_true", help="even though sites could work out another's update"
    )
    approve.add_argument("--keep-withdrawn", action="store_true", help="even though a site has withdrawn its upload")
    approve.add_argument("--round", type=_round_or_all, help="by default the current one; `all` ends a restore's hold")
    discard = add_model_command(rounds, "discard", "set all of a round's uploads aside, and open the next", _discard)
    rollback = add_model_command(rounds, "rollback", "publish an earlier version's weights as the next", _rollback)
    rollback.add_argument("--to", type=int, required=True, metavar="VERSION", help="whose weights to restore")
    rollback.add_argument("--discard-uploads", action="store_true", help="even though the open round has uploads")
    rollback.add_argument(
        "--give-up", type=int, metavar="NEWEST", help="do not wait for this version's fold, and delete it if unfolded"
    )
    clear = add_model_command(
        rounds, "clear-precedent", "stop refusing claims and updates for being larger than the last round's", _clear
    )
    for parser in (close, exclude, drop, discard, rollback, clear):
        parser.add_argument("--round", type=int, help="by default the current one; name it to make a repeat harmless")

    models = add_group(commands, "model", "")
    metrics = add_model_command(models, "metrics", "show the weighted means of the sites' metrics by round", _metrics)
    metrics.add_argument("--csv", type=Path, metavar="FILE", help="write them to this file")
    refusals = add_command(commands, "refusals", "list refused uploads; a site sees its own", _refusals, connects=True)
    refusals.add_argument("model", nargs="?", help="with a site's token, by default its model")
    refusals.add_argument("--site", help="only this site's")


def _number(value: float | None) -> str:
    return "-" if value is None else f"{value:.4g}"


def report_text(report: "RoundReport", most: int | None) -> str:
    from exactmerge.formats.review import RoundMetrics, mean_text

    states = {"merging": "being merged", "held": "merged, and held for approval"}
    flagged = [row for row in report.sites if row.flagged]
    lines = [
        f"Round {report.round} of {report.model} is {states.get(report.state, report.state)}. "
        f"Uploads: {len(report.sites):,}, of which {len(flagged):,} flagged."
    ]
    if unverified := sum(bool(row.unverified) for row in report.sites):
        lines.append(f"Uploads without proof of their start: {unverified:,}.")
    for name, sites in sorted(Counter(name for row in report.sites for name in row.own_code).items())[:most]:
        lines.append(f"Uploads that were trained with the own code {name}: {sites:,}.")
    lines += [f"It restores version {report.restores}."] if report.restores is not None else []
    if report.returned:
        from exactmerge.rounds.review.returning import UNLISTED

        lines.append("It has come back with a restore or a recovery, and takes `round approve --accept-exposure`.")
        more = ", ..." if most and len(report.missing) > most else ""
        lines.append(f"Missing ({len(report.missing):,}): {', '.join(report.missing[:most]) or 'none'}{more}")
        lines.append(UNLISTED)
    lines += [f"Manifest: {report.manifest}"] if report.manifest else []
    lines += [f"In the way: {obstacle.message}." for obstacle in report.obstacles]
    lines += [f"Other sites can work out much of the update of {site}: {why}." for site, why in report.exposed.items()]
    lines += ["Only differential privacy at a site (`train --epsilon`) guards against that."] * bool(report.exposed)
    rows: list[tuple[object, ...]] = [("site", "examples", "share", "rank", "update norm", *report.means, "")]
    for row in report.sites[:most]:
        notes = ["withdrawn" if row.withdrawn else "excluded"] * row.excluded + ["quantized"] * row.quantized
        notes += ["unverified"] * bool(row.unverified) + ["own code"] * bool(row.own_code) + row.flags
        figures = map(_number, (row.update_norm, *map(row.metrics.get, report.means)))
        rows.append((row.site, f"{row.examples:,}", f"{row.share:.2%}", row.rank or "-", *figures, "; ".join(notes)))
    if report.means:
        means = RoundMetrics(
            report.round, sum(not row.excluded for row in report.sites), 0, report.means, report.senders
        )
        rows.append(("(weighted mean)", "", "", "", "", *(mean_text(means, name) for name in report.means), ""))
    lines += [table(rows)] if report.sites else []
    if most and len(report.sites) > most:
        lines.append(f"{len(report.sites) - most:,} more sites are listed with --all or --json.")
    return "\n".join(lines)


def _report(args: argparse.Namespace) -> None:
    report = open_admin(args).round_report(args.model, args.round)
    show(args, report, report_text(report, None if args.all else SITES_SHOWN))


def _show_closed(args: argparse.Namespace, closed: "Closed", done: str) -> None:
    state = "is published" if closed.published else "is held for approval" if closed.held else "is being merged"
    show(args, closed, f"{done} Version {closed.round} {state}.")


def _close(args: argparse.Namespace) -> None:
    closed = open_admin(args).close_round(args.model, args.round, args.wait, args.timeout)
    count = "" if closed.sites is None else f" with {closed.sites:,} site{'' if closed.sites == 1 else 's'}"
    _show_closed(args, closed, f"Round {closed.round} of {args.model} is closed{count}.")


def _round_or_all(text: str) -> int | str:
    return int(text) if text.isdecimal() else text


def _approve(args: argparse.Namespace) -> None:
    words = {"accept_exposure": args.accept_exposure, "keep_withdrawn": args.keep_withdrawn}
    closed = open_admin(args).approve(args.model, args.round, args.manifest, **words)
    state = f"Version {closed.round} is published" if closed.published else f"Round {closed.round} goes on as usual"
    show(args, closed, f"Approved. {'The rounds go on as usual' if args.round == 'all' else state}.")


def _discard(args: argparse.Namespace) -> None:
    closed = open_admin(args).discard_round(args.model, args.round)
    _show_closed(args, closed, f"Round {closed.round} of {args.model} is discarded, and changes no weight.")


def _rollback(args: argparse.Namespace) -> None:
    admin, newest = open_admin(args), args.give_up
    closed = admin.rollback(args.model, args.to, round=args.round, discard_uploads=args.discard_uploads, give_up=newest)
    done = f"Round {closed.round} of {args.model} restores the weights of version {args.to}."
    if newest is not None and not closed.published:
        done += f" Its publish deletes version {newest}, unless that version's fold ends first."
    elif newest is not None:
        is_kept = any(each.version == newest for each in admin.model_status(args.model).versions)
        done += f" Version {newest} " + (
            "is kept, since its fold has ended." if is_kept else "is given up and deleted."
        )
    _show_closed(args, closed, done)


def _clear(args: argparse.Namespace) -> None:
    open_admin(args).clear_precedent(args.model, args.round)
    text = f"The open round of {args.model} now judges its uploads by each other alone. Check them in `round report`."
    show(args, {"model": args.model}, text)


def _exclude(args: argparse.Namespace) -> None:
    open_admin(args).exclude(args.model, args.sites, args.round, accept_exposure=args.accept_exposure)
    show(args, {"model": args.model, "excluded": args.sites}, f"Set aside the uploads of {', '.join(args.sites)}.")


def _drop(args: argparse.Namespace) -> None:
    open_admin(args).drop(args.model, args.sites, args.round, accept_exposure=args.accept_exposure)
    show(args, {"model": args.model, "dropped": args.sites}, f"The round goes on without {', '.join(args.sites)}.")


def _metrics(args: argparse.Namespace) -> None:
    from exactmerge.formats.review import mean_text, metrics_csv

    status = open_admin(args).model_status(args.model)
    rounds = list(status.metrics)
    names = sorted({name for item in rounds for name in item.means})
    by_round: dict[int, tuple[object, ...]] = {
        number: (*"-" * (2 + len(names)), f"rolled back to version {to}") for number, to in status.rollbacks.items()
    }
    for item in rounds:
        means = (mean_text(item, name) if name in item.means else "-" for name in names)
        by_round[item.round] = (item.sites, item.examples, *means, "")
    rows = [("round", "sites", "examples", *names, ""), *((number, *by_round[number]) for number in sorted(by_round))]
    text = table(rows) if rounds else f"No published round of {args.model} has metrics; sites send them with a push."
    if args.csv:
        args.csv.expanduser().write_text(metrics_csv(rounds))
        text = f"Wrote the metrics of {len(rounds):,} rounds to {args.csv}."
    show(args, rounds, text)


def _refusals(args: argparse.Namespace) -> None:
    from exactmerge.formats.names import named_in

    admin = open_admin(args)
    named = named_in(admin.transport.token)
    if not (model := args.model or (named and admin.whoami().model)):
        raise Refused("name the model: exactmerge refusals MODEL")
    found = admin.refusals(model, args.site)
    rows = [(moment(item.time), item.site, f"round {item.round or '-'}", item.code, item.message) for item in found]
    show(args, found, table(rows) or "No upload has been refused.")

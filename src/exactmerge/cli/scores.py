"""The admin's commands for judging a model by its sites' scores, and for ending its programme."""

import argparse
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING

from exactmerge.cli.admin import add_model_command
from exactmerge.cli.common import Commands, add_group, names, open_admin, show, table, which_version

if TYPE_CHECKING:
    from exactmerge.formats.scores import ScoreReport

SITES_SHOWN = 50


def register(commands: Commands) -> None:
    scores = add_group(commands, "scores", "ask the sites how good a version is, and read their answers")
    report = add_model_command(scores, "report", "show a metric by site and version, and who got worse", _report)
    report.add_argument("--metric", metavar="NAME[:min|:max]", help="by default the policy's, or the most common")
    report.add_argument(
        "--versions", type=_numbers, metavar="N,M", help="by default the original, the best and the last 8"
    )
    report.add_argument(
        "--against", type=int, metavar="VERSION", help="each site's baseline; by default its first score"
    )
    report.add_argument("--all", action="store_true", help=f"list every site, not only the first {SITES_SHOWN}")
    report.add_argument(
        "--csv", type=Path, metavar="FILE", help="write every score, or those of --versions, to this file"
    )
    request = add_model_command(scores, "request", "ask sites to score some versions", _request)
    request.add_argument("versions", nargs="+", type=which_version, metavar="version", help="a number, best or held")
    request.add_argument("--sites", nargs="+", metavar="SITE", help="by default all; a held version needs their names")
    add_model_command(scores, "cancel", "withdraw all requests for scores", _cancel)

    models = add_group(commands, "model", "")
    add_model_command(models, "end", "end the programme: sites score the last version and stop", _end).set_defaults(
        ended=True
    )
    add_model_command(models, "reopen", "let the rounds go on after an end", _end).set_defaults(ended=False)


def _numbers(text: str) -> list[int]:
    return list(map(int, names(text)))


def _figure(value: float | None, sign: str = "") -> str:
    return "-" if value is None else f"{value:{sign}.4g}"


def report_text(report: "ScoreReport", most: int | None) -> str:
    by_version: list[tuple[object, ...]] = [("version", "sites", *report.metrics, "worse at", "")]
    for each in report.versions:
        notes = ["best"] * (each.version == report.best) + [f"held, {each.manifest[:12]}"] * (each.state == "held")
        means = (_figure(each.means.get(name)) for name in report.metrics)
        by_version.append((each.version, f"{each.sites:,}", *means, f"{each.worse:,}", ", ".join(notes)))
    by_site: list[tuple[object, ...]] = [("site", *(f"v{each.version}" for each in report.versions), "change", "")]
    for row in report.sites[:most]:
        note = "" if row.baseline is None else f"{'WORSE than' if row.worse else 'since'} v{row.baseline}"
        by_site.append((row.site, *map(_figure, row.values), _figure(row.change, "+"), note))
    heading = (
        f"{report.metric} by site; {'lower' if report.lower_is_better else 'higher'} is better. "
        f"{report.worse:,} of {report.site_count:,} sites got worse."
    )
    more = report.site_count - len(report.sites[:most])
    rest = [f"{more:,} more sites are listed with --all or --json."] if more else []
    return "\n".join([table(by_version), "", heading, table(by_site), *rest])


def _report(args: argparse.Namespace) -> None:
    if args.csv:
        return _write_csv(args)
    report = open_admin(args).score_report(args.model, args.metric, args.versions, args.against)
    empty = f"No site has scored these versions of {args.model}; sites do so with `evaluate` or `train --held-out`."
    return show(args, report, report_text(report, None if args.all else SITES_SHOWN) if report.metric else empty)


def _write_csv(args: argparse.Namespace) -> None:
    from exactmerge.client.files import write_whole
    from exactmerge.formats.scores import CSV_HEADINGS, scores_csv

    admin, versions = open_admin(args), sorted(set(args.versions)) if args.versions else [None]
    pages = (scores_csv(page).encode() for version in versions for page in admin.score_pages(args.model, version))
    write_whole(args.csv.expanduser(), chain([CSV_HEADINGS.encode()], pages))
    show(args, {"model": args.model, "csv": args.csv}, f"Wrote the scores of {args.model} to {args.csv}.")


def _request(args: argparse.Namespace) -> None:
    asked = open_admin(args).request_scores(args.model, args.versions, args.sites)
    listed = ", ".join(map(str, sorted(each.version for each in asked)))
    show(args, asked, f"Sites that run `train --held-out` or `evaluate --follow` are asked to score version {listed}.")


def _cancel(args: argparse.Namespace) -> None:
    open_admin(args).cancel_requests(args.model)
    show(args, [], f"No version of {args.model} is asked for.")


def _end(args: argparse.Namespace) -> None:
    admin = open_admin(args)
    admin.set_policy(args.model, ended=args.ended)
    model = admin.model_status(args.model)
    if model.ended:
        text = f"The programme of {model.name} has ended at version {model.version}."
    elif args.ended:
        text = (
            f"Round {model.round} of {model.name} has uploads, so it is finished first. Its version will be the last."
        )
        if model.policy.paused and model.open:
            text += " The model is paused, so that takes `round close`, `round discard` or `model resume`."
    else:
        text = f"The programme of {model.name} goes on in round {model.round}. Start the sites that have stopped."
    show(args, model, text)

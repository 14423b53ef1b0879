"""`exactmerge simulate`: try a recipe on one machine, before any site is enrolled."""

import argparse
import itertools
import logging
import sys
from pathlib import Path
from typing import TYPE_CHECKING

from exactmerge.cli.common import Commands, add_command, names, show, spare_blas_threads, table
from exactmerge.cli.training.train import add_holding, add_reading, add_settings
from exactmerge.cli.training.with_torch import needing_torch, telling_progress

if TYPE_CHECKING:
    from exactmerge.simulate.results import Method, Results

METHODS: "tuple[Method, ...]" = ("base", "alone", "federated", "pooled")
SITES_SHOWN = 16


def register(commands: Commands) -> None:
    help = "try a federation on this machine, beside training alone and on the pooled records"
    parser = add_command(commands, "simulate", help, run)
    add = parser.add_argument
    add("file", type=Path, help="the records of all sites: UTF-8 text with one on each line, or JSON Lines")
    add("--base", required=True, metavar="MODEL", help="a checkpoint's folder, or its name on the Hugging Face Hub")
    add("--task", choices=["text-classification"], help="train a classifier on records of text and label")
    add("--labels", type=names, help="its classes, as for `model create` (default: those of the records)")
    add_reading(add)
    add("--sites", type=int, metavar="N", help="default: 8")
    add("--split", help="iid (the default), dirichlet:ALPHA, dirichlet:ALPHA:FIELD, or field:FIELD")
    add("--rounds", type=int, metavar="N", help="default: 5")
    add("--per-round", type=int, metavar="N", help="only so many sites train in each round, in turns")
    add("--seed", type=int, help="for the split, the turns and the order of the records (default: 0)")
    add_holding(add)
    add = parser.add_argument_group("the recipe", "As for `exactmerge train`.").add_argument
    add("--ranks", "--rank", type=names, help="such as 4,16,64, which the sites get in turn (default: 16)")
    add_settings(add)
    add("--extras", type=names, help="modules that are trained whole, as for `model create`")
    add("--max-update", type=float, metavar="TIMES", help="the largest update, over its matrix's norm (default: 1)")
    add("--upload-tolerance", type=float, metavar="SHARE", help="round each upload within this, such as 0.1")
    add = parser.add_argument_group("the results").add_argument
    add("--held-out", type=float, metavar="SHARE", help="of each site's records (default: 0.1, up to 1,000 in all)")
    add("--metric", dest="metrics", action="extend", type=names, help="also exact_match or FILE.py:FUNCTION")
    add("--baselines", type=names, help="alone, pooled, both (the default) with a comma between, or none")
    add("--alone-sites", type=int, metavar="N", help="how many of the sites also train alone (default: 8)")
    add("--out", type=Path, metavar="FOLDER", help="for the scores and the plot (default: a new simulation-N)")
    add("--export", type=Path, metavar="FOLDER", help="also write the federation's last version there")


def run(args: argparse.Namespace) -> None:
    spare_blas_threads()
    from tqdm.contrib.logging import logging_redirect_tqdm

    from exactmerge.simulate.plan import Plan
    from exactmerge.simulate.running import prepare

    options = {name: value for name, value in vars(args).items() if name in Plan.__struct_fields__}
    folders = (Path(f"simulation-{number}") for number in itertools.count(1))
    out = args.out or next(folder for folder in folders if not folder.exists())
    with telling_progress("simulate"), logging_redirect_tqdm([logging.getLogger("exactmerge.simulate")]):
        simulation = prepare(args.file, args.base, out, args.export, options)
        with needing_torch():
            results = simulation(sys.stderr.isatty())
    show(args, results, f"{text_of(results)}\nSee plot.png, scores.csv and results.json in {out}")


def text_of(results: "Results") -> str:
    finals = {method: figures for method in METHODS if (figures := results.final(method))}
    rows = [[name, *(_figure(finals[method], name) for method in finals)] for name in results.metrics]
    parts = ["On the held-out records of all sites:\n" + table([["", *finals], *rows], "  ")]
    scores = {method: results.by_site(method) for method in finals}
    alone = scores.get("alone", {})
    shown = {site.name for site in sorted(results.sites, key=lambda site: site.name not in alone)[:SITES_SHOWN]}
    some = f", for {len(shown)} of {len(results.sites):,} sites" * (len(shown) < len(results.sites))
    for name in results.metrics:
        by_site = [
            [site.name, site.rank, site.records, site.held_out, site.steps]
            + [_figure(scores[method].get(site.name, {}), name) for method in scores]
            for site in results.sites
            if site.name in shown
        ]
        headings = ["site", "rank", "records", "held out", "steps", *scores]
        parts.append(f"{name} on each site's own{some}:\n" + table([headings, *by_site], "  "))
    times = ", ".join(f"{activity} {seconds:.0f} s" for activity, seconds in results.seconds.items())
    gained = sum(scores["federated"][site]["loss"] < own["loss"] for site, own in alone.items())
    verdict = f"On its own records, the federation's loss is lower than alone at {gained} of {len(alone)} sites.\n"
    return "\n\n".join([*parts, f"{verdict * bool(alone)}Time: {times}"])


def _figure(figures: dict[str, float], name: str) -> str:
    return f"{figures[name]:.4f}" if name in figures else "-"

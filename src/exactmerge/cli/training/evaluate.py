"""`exactmerge evaluate`: score versions on a local file, and send only the figures."""

import argparse
import contextlib
import json
from pathlib import Path
from typing import Any

from exactmerge.cli.common import Commands, add_command, names, open_admin, open_site, which_version
from exactmerge.cli.site import BASE_HELP, PUBLIC_HELP
from exactmerge.cli.training.train import above, add_reading
from exactmerge.cli.training.with_torch import METRIC_HELP, needing_torch, telling_progress
from exactmerge.errors import Refused


def register(commands: Commands) -> None:
    parser = add_command(
        commands, "evaluate", "score a version on a local file, and send the score", run, connects=True
    )
    add, which = parser.add_argument, parser.add_mutually_exclusive_group().add_argument
    add("file", type=Path, help="held-out records, in any form that `train` reads; they never leave this machine")
    add("--metric", dest="metrics", action="extend", type=names, metavar="NAME", help=METRIC_HELP)
    which("--version", type=which_version, help="a number, best or held (default: the newest)")
    which(
        "--follow", action="store_true", help="score each new version, and any that the admin asks for, until the end"
    )
    which("--export", type=Path, metavar="FOLDER", help="score this export, without a cluster; --lora's needs --base")
    add("--model", help="as an admin: score a version of this model on a central test set, and send nothing")
    add_reading(add)
    add("--dir", type=Path, default=Path("work"), help="this site's folder, which `train` may be using (default: work)")
    add("--base", metavar="FOLDER", help=BASE_HELP)
    add("--device", help="such as cpu or cuda:1 (default: cuda, if there is a GPU)")
    add("--dtype", choices=("float32", "bfloat16"), help="default: float32 on a CPU, otherwise bfloat16")
    add("--quantize", choices=("4bit", "8bit"), help="score the model in fewer bits, with bitsandbytes")
    add("--batch-size", type=above(0, int), default=8, help="records at once (default: 8)")
    add("--length", type=above(1, int), help="for the loss, as in `train` (default: the admin's setting, or 512)")
    add("--completions-only", action=argparse.BooleanOptionalAction, help="likewise: put the loss on the answers only")
    add("--public-records", action="store_true", help=PUBLIC_HELP)
    add("--no-send", dest="send", action="store_false", help="only print the score")


def run(args: argparse.Namespace) -> None:
    from exactmerge.train.data.source import Source

    def report(result: dict[str, Any]) -> None:
        figures = ", ".join(f"{name} {value:.4f}" for name, value in result["metrics"].items())
        outcome = "sent" if result["sent"] else "not sent"
        which = result["export"] if "export" in result else f"version {result['version']}"
        text = f"{which}: {figures} on {result['examples']:,} records, {outcome}"
        print(json.dumps(result) if args.json else text, flush=True)

    if args.model and (args.export or args.follow):
        raise Refused("--model scores one version for the admin, and takes neither --export nor --follow")
    source = Source(args.file, args.field, args.ignore, args.lines)
    source.take(source.changed())  # A mistake in the file is told before the slow imports.
    own = {name: getattr(args, name) for name in ("batch_size", "length", "completions_only")}
    with contextlib.ExitStack() as stack:
        site = None if args.model or args.export else stack.enter_context(open_site(args, args.dir))
        admin = stack.enter_context(open_admin(args)) if args.model else None
        with telling_progress(), needing_torch():
            from exactmerge.train import central_test
            from exactmerge.train.evaluator import Evaluator, Recipe
            from exactmerge.train.model.loading import language_loader

            given = {name: value for name, value in own.items() if value is not None}
            recipe = Recipe(args.metrics or ["loss"], given, args.send, args.public_records)
            load = language_loader(args.device, args.dtype, args.quantize)
            told = {"examples": len(source.records), "sent": False}
            if site:
                site.base, evaluator = args.base, Evaluator(site, source, recipe, load, report)
                evaluator.follow() if args.follow else evaluator.once(args.version)
            elif admin:
                report(central_test.of_version(admin, args.model, args.version, args.dir, source, recipe, load) | told)
            else:
                found = central_test.of_export(args.export, args.base, args.dir, source, recipe.chosen(None), load)
                report({"export": str(args.export), "metrics": found} | told)

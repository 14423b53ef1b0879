"""`exactmerge train`: take part in the rounds with a local file of text."""

import argparse
import contextlib
import dataclasses
import functools
import json
import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

from exactmerge.cli.common import Commands, add_command, names, open_site, spare_blas_threads
from exactmerge.cli.site import BASE_HELP
from exactmerge.cli.training.with_torch import METRIC_HELP, needing_torch, telling_progress
from exactmerge.errors import Refused
from exactmerge.train.command.hours import Hours
from exactmerge.train.command.stopping import Terminated
from exactmerge.train.command.tally import Tally

if TYPE_CHECKING:
    from exactmerge.train.command.options import Options, Report
    from exactmerge.train.data.source import Source


def register(commands: Commands) -> None:
    parser = add_command(commands, "train", "train on a local file and push, round after round", run, connects=True)
    add, count, amount = parser.add_argument, above(0, int), above(0, float)
    add("file", type=Path, help="JSON Lines, or a .txt file with a record on each line; it never leaves this machine")
    add_reading(add)
    add("--held-out", type=Path, metavar="FILE", help="records on which each version is scored")
    add("--metric", dest="metrics", action="extend", type=names, metavar="NAME", help=METRIC_HELP)
    add("--dir", type=Path, default=Path("work"), help="this site's folder (default: work)")
    add("--base", metavar="FOLDER", help=BASE_HELP)
    add("--rounds", type=count, metavar="N", help="stop after taking part in N rounds (default: never stop)")
    add("--until", type=count, metavar="ROUND", help="stop after this round, however often the command is restarted")
    add("--stay", action="store_true", help="when the programme ends, free the GPU and wait for the next")
    add("--hours", type=_hours, metavar="FROM-TO", help="train only then, such as 20:00-06:00; else free the GPU")
    add_holding(add)
    add("--exact", action="store_true", help="never round an upload, whatever the model's upload tolerance")
    add("--no-overlap", dest="overlap", action="store_false", help="wait for each version, and carry no work")
    add("--seed", type=int, default=0, help="for the order of the records, and dropout (default: 0)")
    add = parser.add_argument_group("settings", "Each follows the admin's, unless it is given here.").add_argument
    add("--rank", type=count, help="the adapter's rank (default: 16)")
    add_settings(add)
    add = parser.add_argument_group("differential privacy", "For each record, over all the --rounds.").add_argument
    add("--epsilon", type=amount, metavar="E", help="the budget, such as 3")
    add("--delta", type=amount, metavar="D", help="far below 1 over the number of records, such as 1e-6")
    add("--budget", type=Path, metavar="FILE", help="where the spent budget is kept (default: privacy.json in --dir)")
    add("--new-records", action="store_true", help="none of the file's records was in this site's earlier uploads")


def add_reading(add: Callable[..., object]) -> None:
    add("--field", help="the JSON field that holds the text (default: text, messages, or prompt and completion)")
    add("--ignore", type=names, default=(), metavar="FIELDS", help="JSON fields to leave out; null: null arguments")
    add("--lines", action="store_true", help="each line is a text; needed for a pipe, or a file not named .txt")


def add_holding(add: Callable[..., object]) -> None:
    add("--device", help="such as cpu or cuda:1 (default: cuda, if there is a GPU)")
    add("--dtype", choices=("float32", "bfloat16"), help="default: float32 on a CPU, otherwise bfloat16")
    add("--quantize", choices=("4bit", "8bit"), help="hold the base in fewer bits, with bitsandbytes")
    add("--gradient-checkpointing", action="store_true", help="recompute activations, to save memory")


def add_settings(add: Callable[..., object]) -> None:
    """All but the rank."""
    count, amount = above(0, int), above(0, float)
    add("--targets", type=names, help="train only these layers, such as q_proj,v_proj")
    add("--steps", type=count, help="the most steps in a round (default: one pass over the file)")
    add("--batch-size", type=count, help="records in a batch, over all processes (default: 8)")
    add("--length", type=above(1, int), help="longer records are cut into pieces (default: 512 tokens)")
    add("--learning-rate", type=amount, help="for AdamW (default: 2e-4)")
    add("--decay-rounds", type=above(1, int), metavar="N", help="the rate falls along a cosine until round N")
    add("--decay-to", type=_share, metavar="SHARE", help="of the learning rate, from that round on (default: 0.1)")
    add("--completions-only", action=argparse.BooleanOptionalAction, help="put the loss on the answers only")
    add("--gradient-accumulation", type=count, metavar="N", help="batches in a step (default: 1)")
    add("--warmup-steps", type=_unsigned(int), metavar="N", help="the rate rises over each round's first N steps")
    add("--weight-decay", type=_unsigned(float), help="for AdamW (default: 0)")


def own_settings(args: argparse.Namespace) -> dict[str, Any]:
    from exactmerge.rounds.recipe import Settings

    return {name: value for name in Settings.__struct_fields__ if (value := getattr(args, name, None)) is not None}


def run(args: argparse.Namespace) -> int | None:
    spare_blas_threads()
    from exactmerge.client.site.privacy_markers import FolderMarker
    from exactmerge.train.command.opt_outs import heeding_opt_outs
    from exactmerge.train.command.options import Options
    from exactmerge.train.command.recoverable_refusals import tell
    from exactmerge.train.command.shifts import work_in_shifts
    from exactmerge.train.data.source import Source

    args.budget = args.budget and args.budget.expanduser().absolute()
    args.settings = own_settings(args)
    options = Options(**{field.name: getattr(args, field.name) for field in dataclasses.fields(Options)})
    if args.metrics and not args.held_out:
        raise Refused("--metric needs the records to score: give --held-out FILE")
    source = Source(args.file, args.field, args.ignore, args.lines)
    held_out = Source(args.held_out, args.field, args.ignore, args.lines) if args.held_out else None

    def report(result: dict[str, Any]) -> None:
        figures = (name for name in ("loss", "eval_loss", "epsilon") if result.get(name) is not None)
        parts = [f"{name.replace('eval_', 'held-out ')} {result[name]:.4f}" for name in figures]
        parts += [f"idle {result['idle_share']:.1%}"] if "idle_share" in result else []
        text = f"round {result['round']}: {', '.join([*parts, 'accepted' if result['accepted'] else 'not counted'])}"
        print(json.dumps(result) if args.json else text, flush=True)  # A line for each round, as it ends.

    if options.epsilon:  # Before anything slow, since an `evaluate` that starts beside this must send no score.
        FolderMarker(args.dir.expanduser()).note_intent()
    work = functools.partial(_train, args, source, held_out)
    with telling_progress(), contextlib.suppress(Terminated), contextlib.ExitStack() as watching:
        # A mistake in a file is told before the slow imports. Several processes would share a pipe out at random.
        try:
            for file in filter(None, (source, held_out)) if int(os.environ.get("WORLD_SIZE", 1)) == 1 else ():
                file.take(file.changed())
        except Refused as refusal:
            with contextlib.suppress(Refused, OSError), open_site(args, args.dir) as site:
                tell(site, "stopped", options.to_tell(refusal))
            raise
        if int(os.environ.get("RANK", 0)) == 0:
            own = Source(args.file, args.field, args.ignore, args.lines)
            watching.enter_context(heeding_opt_outs(lambda: open_site(args, args.dir), own))
        if options.hours is None:
            return work(options, report, Tally())
        for file in filter(None, (source, held_out)):
            file.put_aside()
        with open_site(args, args.dir) as site:
            site.workspace.outbox.has_records = source.has
            work_in_shifts(site, options.hours, options, work, report)
        return None
    return 143


def _train(
    args: argparse.Namespace,
    source: "Source",
    held_out: "Source | None",
    options: "Options",
    report: "Report",
    tally: Tally,
) -> None:
    """With --hours, it is all that a new process does."""
    with open_site(args, args.dir) as site, telling_progress(), needing_torch():
        from exactmerge.train.command.job import run_job

        site.base, site.workspace.outbox.has_records = args.base, source.has
        run_job(site, options, source, held_out, report, tally)


def _hours(text: str) -> Hours:
    try:
        return Hours.parse(text)
    except Refused as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def above(bound: int, kind: Callable[[str], float]) -> Callable[[str], float]:
    def number(text: str) -> float:
        if not bound < (value := kind(text)) < math.inf:
            raise argparse.ArgumentTypeError(f"must be above {bound}")
        return value

    return number


def _share(text: str) -> float:
    if not 0 < (value := float(text)) <= 1:
        raise argparse.ArgumentTypeError("must be above 0, and at most 1")
    return value


def _unsigned(kind: Callable[[str], float]) -> Callable[[str], float]:
    def number(text: str) -> float:
        if not 0 <= (value := kind(text)) < math.inf:
            raise argparse.ArgumentTypeError("must be 0 or more")
        return value

    return number

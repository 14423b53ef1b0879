"""`exactmerge train`: take part in the rounds with a local file of text."""

import argparse
import json
import logging
import math
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

from exactmerge.cli.common import Commands, add_command, names, open_site
from exactmerge.errors import Refused

if TYPE_CHECKING:
    from exactmerge.client.site.site import Site
    from exactmerge.train.records import Record


def register(commands: Commands) -> None:
    parser = add_command(commands, "train", "train on a local file and push, round after round", run, connects=True)
    add, count = parser.add_argument, _above(0, int)
    add("file", type=Path, help="UTF-8 text with a record on each line, or JSON Lines; it never leaves this machine")
    add("--field", help="the JSON field that holds the text (default: text, messages, or prompt and completion)")
    add("--ignore", type=names, default=(), metavar="FIELDS", help="JSON fields whose text is not to be trained on")
    add("--dir", type=Path, default=Path("work"), help="this site's folder (default: work)")
    add("--rank", type=count, default=16, help="the adapter's rank (default: 16)")
    add("--targets", type=names, help="train only these layers, such as q_proj,v_proj")
    add("--rounds", type=count, metavar="N", help="stop after taking part in N rounds (default: never stop)")
    add("--until", type=count, metavar="ROUND", help="stop after this round, however often the command is restarted")
    add("--steps", type=count, help="steps in a round (default: one pass over the file)")
    add("--batch-size", type=count, default=8, help="records in a step (default: 8)")
    add("--length", type=_above(1, int), default=512, help="longer records are cut into pieces (default: 512 tokens)")
    add("--learning-rate", type=_above(0, float), default=2e-4, help="for AdamW (default: 2e-4)")
    add("--device", help="such as cpu or cuda:1 (default: cuda, if there is a GPU)")
    add("--dtype", choices=("float32", "bfloat16"), help="default: float32 on a CPU, otherwise bfloat16")
    add("--seed", type=int, default=0, help="for the order of the records (default: 0)")


def run(args: argparse.Namespace) -> None:
    from exactmerge.train.records import read_records

    records = read_records(args.file.expanduser(), args.field, args.ignore)
    with open_site(args, args.dir) as site:
        notes, log = logging.StreamHandler(), logging.getLogger("exactmerge.train")
        notes.setFormatter(logging.Formatter("exactmerge: %(message)s"))
        log.addHandler(notes)
        log.setLevel(logging.INFO)
        try:
            log.info("read %d records from %s", len(records), args.file)
            _take_part(args, site, records)
        finally:
            log.removeHandler(notes)


def _take_part(args: argparse.Namespace, site: "Site", records: "list[Record]") -> None:
    try:
        from exactmerge.train import steps
        from exactmerge.train.learner import Learner
    except ModuleNotFoundError as error:
        raise Refused(
            f"training needs {error.name}; in a checkout, run pip install '.[train]' for exactmerge[train]"
        ) from error

    learner = Learner(site, args.rank, targets=args.targets, load=_loader(args.device, args.dtype))
    positions = getattr(learner.model.config, "max_position_embeddings", None) or args.length
    pieces = steps.tokenize(records, learner.tokenizer, min(args.length, positions))
    step_count = args.steps or math.ceil(len(pieces) / args.batch_size)
    counted = []
    for round in learner.rounds(args.rounds, until=args.until):
        logging.getLogger("exactmerge.train").info("round %d: training for %d steps", round.number, step_count)
        batches = steps.shuffled_batches(pieces, args.batch_size, f"{args.seed}/{round.number}")
        loss = steps.train(round.model, batches, step_count, args.learning_rate)
        accepted = round.push(examples=len(records)) is not None
        result = {"round": round.number, "loss": loss, "examples": len(records), "accepted": accepted}
        text = f"round {round.number}: loss {loss:.4f}, {'accepted' if accepted else 'not counted'}"
        print(json.dumps(result) if args.json else text, flush=True)  # A line for each round, as it ends.
        counted.append(round.counted)
    if counted and not any(counted):
        raise Refused(f"this site's work counted in none of its {len(counted)} rounds", "round_closed")


def _loader(device_name: str | None, dtype_name: str | None) -> Callable[[Path], Any]:
    import torch
    import transformers

    try:
        device = torch.empty(0, device=device_name or ("cuda" if torch.cuda.is_available() else "cpu")).device
    except (RuntimeError, AssertionError, ImportError) as error:
        raise Refused(f"torch cannot use the device {device_name!r}: {str(error).splitlines()[0]}") from error
    dtype = getattr(torch, dtype_name or ("float32" if device.type == "cpu" else "bfloat16"))
    transformers.logging.disable_progress_bar()  # type: ignore[no-untyped-call]

    def load(folder: Path) -> Any:
        try:
            model: Any = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=dtype)
        except ValueError as error:
            cause = str(error).splitlines()[0]
            raise Refused(f"this command trains causal language models only; use a Learner. {cause}") from error
        return model.to(device)

    return load


def _above(bound: int, kind: Callable[[str], float]) -> Callable[[str], float]:
    def number(text: str) -> float:
        if not bound < (value := kind(text)) < math.inf:
            raise argparse.ArgumentTypeError(f"must be above {bound}")
        return value

    return number

"""Sets up the node, the model and the sites that a plan asks for, and runs its comparison."""

import contextlib
import logging
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from pathlib import Path
from typing import Any

from msgspec import UNSET
from msgspec.structs import asdict
from tqdm import tqdm
from transformers import PreTrainedConfig

from exactmerge import limits
from exactmerge.checkpoints.base import CONFIG
from exactmerge.checkpoints.tensorfile import read_json
from exactmerge.errors import Refused, quote
from exactmerge.simulate import splits
from exactmerge.simulate.comparing import Comparison, Player, steps_of
from exactmerge.simulate.plan import Plan
from exactmerge.simulate.results import Results, SiteRow
from exactmerge.simulate.stage import Stage, open_stage
from exactmerge.train import metrics
from exactmerge.train.command import steps
from exactmerge.train.data.labels import classes_of, is_classifier, labelled
from exactmerge.train.data.records import Record
from exactmerge.train.data.tokens import Piece
from exactmerge.train.model.loading import language_loader, recompute_activations

log = logging.getLogger(__name__)

HEAD_RANK = 64  # as `model create` has by default


def run(
    plan: Plan, base: Path, records: Sequence[Record], labels: Sequence[Hashable], export: Path | None, progress: bool
) -> Results:
    began_at, chosen, count = time.monotonic(), _chosen(plan), len(plan.deal(labels))
    load, max_rank = language_loader(plan.device, plan.dtype, plan.quantize), max(HEAD_RANK, plan.rank, *plan.ranks)
    model = {"targets": plan.targets, "extras": plan.extras, "upload_tolerance": plan.upload_tolerance}
    model |= {"task": plan.task, "labels": plan.labels or (_new_classes(records, base) if plan.task else None)}
    log.info("starting a node, and loading the model")
    with open_stage(base, count, load, max_rank=max_rank, max_update=plan.max_update, **model) as stage:
        if plan.gradient_checkpointing:
            recompute_activations(stage.body)
        sites = _players(plan, stage, records, labels)
        taken = [steps_of(site, plan) * len(site.rounds) for site in sites]
        sizes = {site.number: site.records for site in sites if site.rounds}
        alone = splits.spread_over(sizes, plan.alone_sites) if "alone" in plan.baselines else []
        further = sum(taken) * ("pooled" in plan.baselines) + sum(taken[site] for site in alone)
        log.info(
            "%d sites take %d steps in %d rounds, and the baselines %d, on %s",
            *(len(sites), sum(taken), plan.rounds, further, stage.body.device),
        )
        with _bar(sum(taken) + further, progress) as tick:
            comparison = Comparison(stage, sites, plan, chosen, plan.seed, tick)
            comparison.seconds["starting"] = time.monotonic() - began_at
            comparison.federated()
            if export:
                stage.export(export)
            if plan.baselines:
                comparison.rewind()
            if "pooled" in plan.baselines:
                comparison.pooled()
            comparison.alone([sites[site] for site in alone])
    rows = [SiteRow(it.name, it.rank, it.records, len(it.held_out), len(it.rounds), taken[it.number]) for it in sites]
    options = {name: None if it is UNSET else it for name, it in asdict(plan).items()} | {"metrics": list(chosen)}
    return Results(options, plan.rounds, rows, comparison.scores, dict(comparison.seconds))


def _new_classes(records: Sequence[Record], base: Path) -> list[str] | None:
    """The records' labels, unless the checkpoint's own head has them all. Those that differ only in case are one."""
    texts, config = labelled(records), _head_config(base)
    if is_classifier(config) and config.num_labels > 1 and -1 not in classes_of(texts, config.id2label):
        return None
    names = sorted({record.label.casefold(): record.label for record in texts}.values(), key=_numbers_by_size)
    if len(names) < 2:
        raise Refused(f"a classifier needs two labels or more, and the records have only {quote(names[0])}")
    return names


def _head_config(base: Path) -> Any:
    stated = read_json(base / CONFIG, dict[str, Any], limits.JSON_BYTES) if (base / CONFIG).is_file() else {}
    names = stated.keys() & {"architectures", "id2label", "num_labels"}
    return PreTrainedConfig(**{name: stated[name] for name in names})


def _numbers_by_size(label: str) -> tuple[int, str]:
    return len(label) if label.isdecimal() else sys.maxsize, label


def _chosen(plan: Plan) -> dict[str, metrics.Metric]:
    specs = [str(each) for each in plan.metrics if not callable(each) and each != "loss"]
    found: dict[str, Any] = metrics.named(specs, batch_size=plan.batch_size)
    for function in filter(callable, plan.metrics):
        if (name := getattr(function, "__name__", "metric").strip("<>_")) in found:
            raise Refused(f"two metrics have the name {quote(name)}; rename one of the functions")
        found[name] = function
    return found


def _players(plan: Plan, stage: Stage, records: Sequence[Record], labels: Sequence[Hashable]) -> list[Player]:
    pieces = defaultdict[int, list[Piece]](list)
    for piece in steps.pieces_for(stage.body, records, stage.tokenizer, plan.length, plan.completions_only):
        pieces[piece.record].append(piece)
    if len(usable := list(pieces)) < len(records):
        log.warning("%d of the records have no token to predict, and are left out", len(records) - len(usable))
    parts, sites = plan.deal([labels[record] for record in usable]), []
    for number, (part, rounds) in enumerate(zip(parts, plan.rounds_by_site(len(parts)), strict=True)):
        own = [piece for at in part.training for piece in pieces[usable[at]]]
        held = {usable[at]: records[usable[at]] for at in part.held_out}
        tested = [piece for record in held for piece in pieces[record]]
        sites.append(Player(number, part.name, plan.rank_of(number), len(part.training), own, held, tested, rounds))
    return sites


@contextlib.contextmanager
def _bar(total: int, is_shown: bool) -> Iterator[Callable[[str], None]]:
    def tick(purpose: str) -> None:
        bar.set_description(purpose, refresh=False)
        bar.update()

    with tqdm(total=total, unit="step", smoothing=0.01, leave=False, disable=not is_shown) as bar:
        yield tick

"""The part of `exactmerge check` that tries what `train` will do: read the records, load the model and take a step."""

import math
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch

from exactmerge.client.site.check import Finding
from exactmerge.client.site.site import Site
from exactmerge.client.units import size_text, time_text
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.train.command import locks, steps
from exactmerge.train.command.options import follow
from exactmerge.train.data.records import Record
from exactmerge.train.learner import Learner
from exactmerge.train.model.loading import Load, recompute_activations

LESS_MEMORY = "lower --batch-size, --length or --rank, or give --gradient-checkpointing or --quantize 4bit"


def gpu(device: str | None) -> Finding:
    if device and not device.startswith("cuda"):
        return Finding("gpu", "ok", f"none is needed for --device {device}")
    if not torch.cuda.is_available():
        is_built_for_one = torch.version.cuda or torch.version.hip
        advice = "check its driver and this account's groups" if is_built_for_one else "it is a build for CPUs"
        text = f"torch {torch.__version__} finds no GPU, without which only small models train; {advice}"
        return Finding("gpu", "failed" if device else "warning", text)
    try:
        free, total = torch.cuda.mem_get_info(device)
    except (RuntimeError, ValueError) as error:
        return Finding("gpu", "failed", f"torch cannot use it: {str(error).splitlines()[0]}")
    return Finding("gpu", "ok", f"{torch.cuda.get_device_name(device)}, {size_text(free)} of {size_text(total)} free")


def trial(
    site: Site, files: Sequence[Sequence[Record]], own: Mapping[str, Any], load: Load, checkpointing: bool
) -> Iterator[Finding]:
    """The step has the first file's longest records, which take the most memory. Its result is dropped."""
    try:
        with locks.alone_in(site.workspace.folder, locks.TRAINER):
            learner = Learner(site, own.get("rank", 1), targets=own.get("targets"), load=load)
            if checkpointing:
                recompute_activations(learner.live.model)
            yield from _step(learner, files, own)
    except torch.OutOfMemoryError:
        yield Finding("training", "failed", f"the GPU has run out of memory; {LESS_MEMORY}")
    except ExactMergeError as error:
        yield Finding("training", "failed", str(error))


def _step(learner: Learner, files: Sequence[Sequence[Record]], own: Mapping[str, Any]) -> Iterator[Finding]:
    slips = list[str]()
    settings = follow(own, learner.site.settings(), learner.layout, learner.live.names, slips.append)
    yield from (Finding("training", "warning", slip) for slip in slips)
    learner.rank, learner.targets = settings.rank, settings.targets
    try:
        cut = settings.length, settings.completions_only
        pieces, *_ = [steps.pieces_for(learner.live.model, records, learner.tokenizer, *cut) for records in files]
    except Refused as refusal:
        yield Finding("tokens", "failed", str(refusal))
        return
    pieces.sort(key=lambda piece: len(piece.tokens))
    tokens = sum(len(piece.tokens) for piece in pieces)
    yield Finding("tokens", "ok", f"the model takes every record, as {tokens:,} tokens in all")
    model, began_at = learner.model, time.monotonic()
    steps.train_by(settings, model, [pieces[-settings.step_size :]], 1)
    planned = settings.steps or math.ceil(len(pieces) / settings.step_size)
    yield Finding(
        "training",
        "ok",
        f"a first step on the longest records took {time_text(time.monotonic() - began_at)} on {model.device} at "
        f"rank {settings.rank}; a round has {planned:,}",
    )

"""The steps that follow the model in a sentence embedder. No upload carries them, and a form does not show them."""

from collections.abc import Iterator

import torch
from safetensors.torch import load_file
from torch import Tensor

from exactmerge.checkpoints.companions import STEP_WEIGHTS
from exactmerge.formats.proof import Verdict
from exactmerge.verify.starts import Start
from exactmerge.verify.trainer.comparing import is_loaded_from
from exactmerge.verify.trainer.instances import instances_of
from exactmerge.verify.trainer.shards import Weight, weights_of


def objections(model: torch.nn.Module, start: Start) -> Iterator[Verdict]:
    weights = dict(_beside(model))
    stored = _stored(start) if weights else []
    for name, weight in weights.items():
        if getattr(weight.parameter, "grad", None) is not None and _is_stepped(weight):
            yield Verdict(
                "wrong",
                f"{name}, in a step after the model, is set to train, and no upload carries that. Freeze each such "
                "step, as with `model[2].requires_grad_(False)`",
            )
        elif start.base and not any(each.shape == weight.shape and is_loaded_from(weight, each) for each in stored):
            yield Verdict("unverified", f"{name}, in a step after the model, is not the pulled base's")


def _beside(model: torch.nn.Module) -> Iterator[tuple[str, Weight]]:
    """An embedder is a Sequential around the model, which has no reference to it."""
    for steps in instances_of(torch.nn.Sequential):
        if "_modules" in vars(steps) and model in steps.modules():
            for number, step in steps.named_children():
                if model not in step.modules():
                    yield from ((f"{number}.{name}", weight) for name, weight in weights_of(step))


def _is_stepped(weight: Weight) -> bool:
    """By any optimizer. The steps may have one of their own."""
    optimizers = instances_of(torch.optim.Optimizer)
    groups = (group for each in optimizers for group in getattr(each, "param_groups", ()))
    return any(parameter is weight.parameter for group in groups for parameter in group["params"])


def _stored(start: Start) -> list[Tensor]:
    paths = (start.base / file.name for file in start.layout.files if start.base and file.name.endswith(STEP_WEIGHTS))
    return [values for path in paths for values in load_file(path).values()]

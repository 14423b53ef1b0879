"""An optimizer may step copies of its own, and write them over the parameters. Then those copies are the start.

They are stale if the adapter was set after they were made. See journal/bugs/stale-master-copies.md.
"""

from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor

from exactmerge.verify.trainer.chain import print_of
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.shards import Weight

STALE = (
    "the optimizer steps copies of the adapter that it made before the adapter was set, so it would undo what earlier "
    "rounds taught. Make a new optimizer, or DeepSpeed engine, each time that you have loaded the adapter"
)
DEPTH = 4  # of lists and dicts within an optimizer


def has_stale_zero_copies(held: Held) -> bool:
    return any(
        not own.equal(master.to(own)) for _, weight in held.trained_weights() for master, own in _of_zero(weight)
    )


def _of_zero(weight: Weight) -> Iterator[tuple[Tensor, Tensor]]:
    """This process's part of DeepSpeed's copy, and the same part of the parameter."""
    parameter, values = weight.parameter, weight.values().reshape(-1)
    if parameter is None or not parameter.requires_grad:
        return
    if place := getattr(parameter, "_hp_mapping", None):
        yield place.hp_fragment, values.narrow(0, place.lp_fragment_address.start, place.lp_fragment_address.numel)
    elif optimizer := getattr(parameter, "_z3_optimizer", None):
        yield optimizer.get_local_fp32_param(parameter).reshape(-1)[: len(values)], values


class FirstStep:
    """Of any other optimizer. Its copies are those of its tensors that equal a parameter after the step."""

    def __init__(self, optimizer: Any, held: Held) -> None:
        self._weights = [weight for _, weight in held.trained_weights()]
        self._kinds = {(values.numel(), values.dtype) for values in (weight.values() for weight in self._weights)}
        self._own = list(_tensors(vars(optimizer), DEPTH))
        self._before = self._look()

    def began_elsewhere(self) -> bool:
        (weights, own), (weights_now, own_now) = self._before, self._look()
        starts: dict[object, set[object]] = {}
        for then, now in zip(own, own_now, strict=True):
            starts.setdefault(now, set()).add(then)
        moved = (pair for pair in zip(weights, weights_now, strict=True) if pair[0] != pair[1])
        return any(now in starts and then not in starts[now] for then, now in moved)

    def _look(self) -> tuple[list[object], list[object]]:
        own = [each.data.to(dtype) for each in self._own for size, dtype in self._kinds if each.numel() == size]
        return [_look(weight.values()) for weight in self._weights], list(map(_look, own))


def may_keep_copies(stepper: Any) -> bool:
    return isinstance(stepper, torch.optim.Optimizer) and not type(stepper).__module__.startswith("torch.")


def _look(values: Tensor) -> object:
    return values.numel(), values.dtype, values.numel() and int(print_of([values]))


def _tensors(holder: Any, depth: int) -> Iterator[Tensor]:
    if type(holder) is Tensor and holder.is_floating_point():
        yield holder
    elif depth and isinstance(holder, dict | list | tuple):
        for each in holder.values() if isinstance(holder, dict) else holder:
            yield from _tensors(each, depth - 1)

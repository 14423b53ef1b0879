"""An optimizer may step copies of its own, and write them over the parameters. Then those copies are the start.

They are stale if the adapter was set after they were made. See journal/bugs/stale-master-copies.md.
"""

from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor

from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.shards import Weight

STALE = (
    "the optimizer steps copies of the adapter that it made before the adapter was set, so it would undo what earlier "
    "rounds taught. Make a new optimizer, or DeepSpeed engine, each time that you have loaded the adapter"
)
DEPTH = 7  # of lists, dicts and other optimizers within an optimizer
WATCHED_WEIGHTS = 8  # An adapter is set as a whole, so a few of its tensors tell.
WATCHED_STEPS = 1000  # Lookahead writes its slow weights after about 5, and DiLoCo after 500.
LEAST_PULL = 0.1  # A slow copy moves at least this share of its lag, where a stale one takes only a step.
FIRST_DECAY = 0.01  # Without ZeRO an engine begins with a step on zero gradients, which may decay its copies.
TRIED_PLACES = 64  # of one weight in a flat tensor


def has_stale_copies(engine: Any, held: Held) -> bool:
    """DeepSpeed's, each process for its own part."""
    return _has_stale_zero_copies(held) or any(
        not torch.allclose(master, own.to(master), rtol=FIRST_DECAY, atol=0)
        for master, own in _without_zero(engine.optimizer)
    )


def _without_zero(optimizer: Any) -> Iterator[tuple[Tensor, Tensor]]:
    """In 16 bits each parameter has a copy in float32, alone or in a flat tensor for its group."""
    for at, group in enumerate(getattr(optimizer, "fp32_groups", ())):
        yield from zip(group, optimizer.fp16_groups[at], strict=True)
    for at, flat in enumerate(optimizer.fp32_groups_flat if hasattr(optimizer, "fp16_groups_flat") else ()):
        own = [each.flatten() for each in optimizer.fp16_groups[at]]
        yield from zip(flat.split([len(each) for each in own]), own, strict=True)


def _has_stale_zero_copies(held: Held) -> bool:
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


class Copies:
    """Of any other optimizer. They are those of its tensors, or of their parts, that equal a parameter after a step.

    Slow copies rightly lag in the middle of a run, so they are judged only if the optimizer is met at the start.
    """

    def __init__(self, optimizer: Any, held: Held, is_at_the_start: bool) -> None:
        adapted = [weight for each in held.adapted.values() for weight in (each.b, each.a)]
        self._weights = adapted[:: len(adapted) // WATCHED_WEIGHTS | 1]
        self._starts = [weight.values().flatten().clone() for weight in self._weights]
        taken = {_memory(each) for group in optimizer.param_groups for each in group["params"]}
        sizes = {weight.values().numel() for _, weight in held.trained_weights()}
        watched = {len(start) for start in self._starts}
        own = {id(each): each for each in _tensors(optimizer, DEPTH) if _memory(each) not in taken}.values()
        fitting = (it for it in own if it.numel() in watched or (it.numel() > min(watched) and it.numel() not in sizes))
        # One that is still empty was not copied from any adapter.
        self._own = [(each, each.data.flatten().to("cpu", copy=True)) for each in fitting if each.any()]
        self._may_lag = not is_at_the_start
        self._steps_left = WATCHED_STEPS if is_at_the_start else 1

    @property
    def are_in_doubt(self) -> bool:
        return bool(self._own and self._steps_left)

    def began_elsewhere(self) -> bool:
        """Ask after each step."""
        self._steps_left -= 1
        for weight, start in zip(self._weights, self._starts, strict=True):
            if (now := weight.values().flatten()).equal(start := start.to(now)):
                continue
            began = [then[at : at + len(now)].to(now) for each, then in self._own for at in _places(now, each.data)]
            if began:
                self._steps_left = 0
                moves = (((now - then).float().norm(), (start - then).float().norm()) for then in began)
                is_slow = self._may_lag and any(moved >= LEAST_PULL * lag for moved, lag in moves)
                if not (is_slow or any(map(start.equal, began))):
                    return True
        return False


def _places(part: Tensor, whole: Tensor) -> list[int]:
    """Where a flat tensor holds these values, once it is cast as they are. Their largest entries are the rarest."""
    if (room := whole.numel() - len(part) + 1) < 1:
        return []
    whole, (first, *others) = whole.flatten().to(part), part.abs().topk(min(4, len(part))).indices.tolist()
    places = (whole[first : first + room] == part[first]).nonzero().flatten()
    for other in others:
        places = places[whole[places + other] == part[other]]
    return [at for at in places[:TRIED_PLACES].tolist() if whole[at : at + len(part)].equal(part)]


def may_keep_copies(stepper: Any) -> bool:
    return isinstance(stepper, torch.optim.Optimizer) and not type(stepper).__module__.startswith("torch.")


def _memory(values: Tensor) -> int:
    return values.untyped_storage().data_ptr() if type(values.data) is Tensor else 0


def _tensors(holder: Any, depth: int) -> Iterator[Tensor]:
    if type(holder) in (Tensor, torch.nn.Parameter) and holder.is_floating_point():
        yield holder
    elif depth and isinstance(holder, torch.optim.Optimizer):
        yield from _tensors(vars(holder), depth - 1)
    elif depth and isinstance(holder, dict | list | tuple):
        for each in holder.values() if isinstance(holder, dict) else holder:
            yield from _tensors(each, depth - 1)

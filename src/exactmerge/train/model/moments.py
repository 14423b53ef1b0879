"""Turns the optimizers' moments along with the adapter, whose components a new version reorders and mixes.

That learns better than keeping or forgetting them. See journal/training-on.md.
"""

import contextlib
import functools
import weakref
from collections.abc import Collection, Iterator, MutableMapping
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.weak import WeakIdKeyDictionary

from exactmerge.checkpoints.experts.factors import by_expert
from exactmerge.verify.trainer.comparing import read_all

# The power of the gradient that each is a mean of. Other state, such as moments in eight bits, stays as it is.
POWERS = {"exp_avg": 1, "momentum_buffer": 1, "exp_avg_sq": 2, "max_exp_avg_sq": 2}
# Their optimizers add to the parameters. Another may keep its own copy of them, as DeepSpeed's ZeRO does.
IN_PLACE = ("torch.optim.", "torch.distributed.optim.", "transformers.optimization", "bitsandbytes.optim.")

_optimizers: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()
_noted: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()  # since the last push
_is_stepped_in_place: MutableMapping[torch.Tensor, bool] = WeakIdKeyDictionary()  # by its newest optimizer


@functools.cache
def follow_optimizers() -> None:
    uncompiled: Any = torch.compiler.disable
    register_optimizer_step_post_hook(uncompiled(_note))


def forget(parameters: Collection[torch.Tensor]) -> None:
    """At a push, since the next round may have another kind of optimizer."""
    _noted.clear()
    for parameter in parameters:
        _is_stepped_in_place.pop(parameter, None)


def _note(optimizer: torch.optim.Optimizer, *_: Any) -> None:
    if optimizer not in _noted:
        _noted.add(optimizer)
        _optimizers.add(optimizer)
        for parameter in (each for group in optimizer.param_groups for each in group["params"]):
            _is_stepped_in_place[parameter] = is_known(optimizer)


def is_known(optimizer: torch.optim.Optimizer) -> bool:
    return type(optimizer).step.__module__.startswith(IN_PLACE)


def can_follow(parameters: Collection[torch.Tensor]) -> bool:
    """Whether the next step would go on from new values of these. One from a copy would bring back the last upload."""
    return {_is_stepped_in_place.get(each) for each in parameters} - {None} == {True}


@contextlib.contextmanager
def turning(factors: Collection[tuple[torch.Tensor, torch.Tensor, int]]) -> Iterator[None]:
    """Around a change of these parameters, each a B, an A and the number of experts that they pack."""
    old_rows = [a.detach().to(torch.float32, copy=True) for _, a, _ in factors]
    yield
    with torch._C._DisableAutocast():  # A script may have its whole loop under autocast.
        _turn(factors, old_rows)


def _turn(factors: Collection[tuple[torch.Tensor, torch.Tensor, int]], old_rows: list[torch.Tensor]) -> None:
    def overlap(pair: tuple[torch.Tensor, torch.Tensor, int], old: torch.Tensor) -> torch.Tensor:
        b, a, experts = pair
        now, before = (by_expert(b.detach(), rows, experts)[1] for rows in (a.detach().float(), old))
        product: torch.Tensor = now @ before.mT
        return product.nan_to_num()

    for (b, a, experts), product in zip(factors, read_all(map(overlap, factors, old_rows)), strict=True):
        left, _, right = torch.linalg.svd(product)
        turn = (left @ right).to(a.device)
        for moment, power in _moments_of(a):
            _, own = by_expert(b.detach(), moment, experts)
            own.copy_(turn**power @ own.float())
        for moment, power in _moments_of(b):
            own, _ = by_expert(moment, a.detach(), experts)
            own.copy_(own.float() @ turn.mT**power)


def _moments_of(parameter: torch.Tensor) -> Collection[tuple[torch.Tensor, int]]:
    """Each once, although an optimizer that wraps another shares its state."""
    return {
        id(moment): (moment, POWERS[name])
        for optimizer in list(_optimizers)
        for name, moment in optimizer.state.get(parameter, {}).items()
        if name in POWERS and type(moment) is torch.Tensor
        if (moment.shape, moment.device) == (parameter.shape, parameter.device)
    }.values()

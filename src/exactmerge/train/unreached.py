"""Keeps an optimizer from moving a matrix that has had no gradient in this round, as by momentum or decay.

The cluster would count it as trained by this site. See journal/bugs/momentum-counts-as-cover.md.
"""

import functools
import weakref
from collections.abc import Iterator, MutableMapping
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from exactmerge.checkpoints.experts.factors import by_expert
from exactmerge.train import moments
from exactmerge.train.live import LiveModel


class _Stack:
    """The B and A of some matrices, or a tensor that is trained whole."""

    def __init__(self, *parameters: torch.Tensor, matrices: int = 1) -> None:
        self._parameters, self._matrices = [weakref.ref(each) for each in parameters], matrices
        self.unreached = list(range(matrices))

    def _by_matrix(self, tensors: list[torch.Tensor]) -> list[torch.Tensor]:
        if self._matrices == 1:
            return [tensor[None] for tensor in tensors]
        return list(by_expert(tensors[0], tensors[1], self._matrices))

    def _alive(self) -> list[torch.Tensor]:
        return [parameter for each in self._parameters if (parameter := each()) is not None]

    def values(self) -> list[torch.Tensor]:
        """Views, whose first index is the matrix."""
        return self._by_matrix([each.data for each in self._alive()])

    def note_gradients(self) -> None:
        gradients = [torch.zeros_like(each) if each.grad is None else each.grad.to_dense() for each in self._alive()]
        for gradient in self._by_matrix(gradients):
            reached = gradient.reshape(self._matrices, -1).any(dim=1).tolist()
            self.unreached = [matrix for matrix in self.unreached if not reached[matrix]]


class _Step(NamedTuple):
    before: dict[_Stack, list[torch.Tensor]]
    has_closure: bool  # Then its gradients are made within it.


_stacks: MutableMapping[torch.Tensor, _Stack] = WeakIdKeyDictionary()  # by each of their parameters
_steps: MutableMapping[Optimizer, _Step] = weakref.WeakKeyDictionary()
_hook_ids: MutableMapping[Optimizer, tuple[int, int]] = weakref.WeakKeyDictionary()


def hold_still(live: LiveModel) -> None:
    """Each of its matrices, from now until its first gradient."""
    _follow_steps()
    _stacks.update((parameter, _Stack(parameter)) for parameter in live.trained())
    for b, a, matrices in live.factors().values():
        _stacks[b] = _stacks[a] = _Stack(b, a, matrices=matrices)


@functools.cache
def _follow_steps() -> None:
    register_optimizer_step_pre_hook(_uncompiled(_enclose_step))


def _uncompiled(hook: Any) -> Any:
    disable: Any = torch.compiler.disable
    return disable(hook)


def _enclose_step(optimizer: Optimizer, *_: Any) -> None:
    """Between hooks that run inside all others, since those may add noise too."""
    if not moments.is_known(optimizer):  # It may add noise for privacy, which must stay.
        return
    if optimizer not in _hook_ids:
        _hook_ids[optimizer] = (
            optimizer.register_step_pre_hook(_uncompiled(_before_step)).id,
            optimizer.register_step_post_hook(_uncompiled(_after_step)).id,
        )
    before, after = _hook_ids[optimizer]
    hooked: Any = optimizer  # torch has no public way to order these.
    hooked._optimizer_step_pre_hooks.move_to_end(before)
    hooked._optimizer_step_post_hooks.move_to_end(after, last=False)


def _before_step(optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
    step = _steps[optimizer] = _Step({}, any(map(callable, (*arguments[1:], *options.values()))))
    for stack in set(_waiting_in(optimizer)):
        if not step.has_closure:
            stack.note_gradients()
        if stack.unreached:
            step.before[stack] = [each.clone() for each in stack.values()]


def _waiting_in(optimizer: Optimizer) -> Iterator[_Stack]:
    found = (_stacks.get(parameter) for group in optimizer.param_groups for parameter in group["params"])
    return (stack for stack in found if stack and stack.unreached)


def _after_step(optimizer: Optimizer, *_: Any) -> None:
    before, has_closure = _steps.pop(optimizer, _Step({}, False))
    while before:
        stack, values = before.popitem()
        if has_closure:
            stack.note_gradients()
        for now, old in zip(stack.values(), values, strict=True):
            now[stack.unreached] = old[stack.unreached]

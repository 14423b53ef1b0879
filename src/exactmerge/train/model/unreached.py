"""Keeps an optimizer from moving a matrix that has had no gradient in this round, as by momentum or decay.

The cluster would count it as trained by this site. See journal/bugs/momentum-counts-as-cover.md.
Private training must be left alone, or its upload shows which matrices the records have reached.
"""

import functools
import weakref
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from typing import Any

import torch
from torch.optim import Optimizer
from torch.optim.optimizer import (
    _global_optimizer_post_hooks,
    _global_optimizer_pre_hooks,
    register_optimizer_step_pre_hook,
)
from torch.utils.weak import WeakIdKeyDictionary

from exactmerge.checkpoints.experts.factors import by_expert
from exactmerge.train.model import moments
from exactmerge.train.model.live import LiveModel
from exactmerge.verify.trainer.comparing import read_all


class _Stack:
    """The B and A of some matrices, or a tensor that is trained whole."""

    def __init__(self, *parameters: torch.Tensor, matrices: int = 1) -> None:
        self._parameters, self._matrices = [weakref.ref(each) for each in parameters], matrices
        self.unreached, self.was_put_back = list(range(matrices)), False
        _waiting.add(self)

    def keep_waiting(self, matrices: list[int]) -> None:
        self.unreached = matrices
        if not matrices:
            _waiting.discard(self)

    def _by_matrix(self, tensors: list[torch.Tensor]) -> list[torch.Tensor]:
        if self._matrices == 1:
            return [tensor[None] for tensor in tensors]
        return list(by_expert(tensors[0], tensors[1], self._matrices))

    def _alive(self) -> list[torch.Tensor]:
        return [parameter for each in self._parameters if (parameter := each()) is not None]

    def values(self) -> list[torch.Tensor]:
        """Views, whose first index is the matrix."""
        return self._by_matrix([each.data for each in self._alive()])

    def copies(self) -> list[torch.Tensor]:
        return [each.clone() for each in self.values()]

    def is_stepped(self) -> bool:
        """Optimizers pass over a parameter without `grad`, such as an idle vision tower's. Only L-BFGS does not."""
        return any(each.grad is not None for each in self._alive())

    def reached(self) -> list[torch.Tensor]:
        """For each parameter, a flag for each matrix."""
        gradients = [torch.zeros_like(each) if each.grad is None else each.grad.to_dense() for each in self._alive()]
        return [gradient.reshape(self._matrices, -1).any(dim=1) for gradient in self._by_matrix(gradients)]


Copies = dict[_Stack, list[torch.Tensor]]

_stacks: MutableMapping[torch.Tensor, _Stack] = WeakIdKeyDictionary()  # by each of their parameters
_waiting: weakref.WeakSet[_Stack] = weakref.WeakSet()  # Most steps find none, and need not look at each parameter.
_before: MutableMapping[Optimizer, Copies] = weakref.WeakKeyDictionary()
_private: weakref.WeakSet[LiveModel] = weakref.WeakSet()


def hold_still(live: LiveModel) -> None:
    """Each of its matrices, from now until its first gradient."""
    if live in _private:
        for parameter in live.trained():
            _stacks.pop(parameter, None)
        return
    _follow_steps()
    _stacks.update((parameter, _Stack(parameter)) for parameter in live.trained())
    for b, a, matrices in live.factors().values():
        _stacks[b] = _stacks[a] = _Stack(b, a, matrices=matrices)


def leave_alone(live: LiveModel) -> None:
    """No later round of it is held still."""
    _private.add(live)


def has_undone_a_step(live: LiveModel) -> bool:
    """In this round."""
    return any(stack.was_put_back for parameter in live.trained() if (stack := _stacks.get(parameter)))


@functools.cache
def _follow_steps() -> None:
    register_optimizer_step_pre_hook(_uncompiled(_before_step))


def _uncompiled(hook: Any) -> Any:
    disable: Any = torch.compiler.disable
    return disable(hook)


def _before_step(
    optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any]] | None:
    if _may_add_noise(optimizer):
        _let_go(optimizer)
        return None
    if optimizer not in _before:  # An optimizer's own hooks run before the verifier's.
        optimizer.register_step_post_hook(_uncompiled(_put_back))
    _before[optimizer] = {}
    if callable(options.get("closure")):
        return arguments, options | {"closure": _left_alone(options["closure"], optimizer)}
    if len(arguments) > 1 and callable(arguments[1]):
        return (optimizer, _left_alone(arguments[1], optimizer), *arguments[2:]), options
    _note_values(optimizer, filter(_Stack.is_stepped, set(_waiting_in(optimizer))))
    return None


def _may_add_noise(optimizer: Optimizer) -> bool:
    """Whether unknown code takes part in its steps."""
    own = (optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks)
    hooks = (
        hook for each in (_global_optimizer_pre_hooks, _global_optimizer_post_hooks, *own) for hook in each.values()
    )
    is_known = moments.is_known(optimizer) and type(optimizer).__module__.startswith(moments.IN_PLACE)
    return not (is_known and all(str(getattr(hook, "__module__", "")).startswith("exactmerge.") for hook in hooks))


def _left_alone(closure: Callable[[], Any], optimizer: Optimizer) -> Callable[[], Any]:
    """It makes the gradients, and if it writes to the values, that may be noise."""

    def begin() -> Copies:
        _put_back(optimizer)
        return {stack: stack.copies() for stack in set(_waiting_in(optimizer))}

    def end(before: Copies) -> None:
        if not all(all(map(torch.equal, stack.values(), old)) for stack, old in before.items()):
            _let_go(optimizer)
        _note_values(optimizer, set(_waiting_in(optimizer)))  # L-BFGS always has a closure.

    def call() -> Any:
        before, loss = _uncompiled(begin)(), closure()
        _uncompiled(end)(before)
        return loss

    return call


def _let_go(optimizer: Optimizer) -> None:
    for stack in _waiting_in(optimizer):
        stack.keep_waiting([])


def _waiting_in(optimizer: Optimizer) -> Iterator[_Stack]:
    groups = optimizer.param_groups if _waiting else []
    found = (_stacks.get(parameter) for group in groups for parameter in group["params"])
    return (stack for stack in found if stack and stack.unreached)


def _note_values(optimizer: Optimizer, stepped: Iterable[_Stack]) -> None:
    reached = [(stack, flags) for stack in stepped for flags in stack.reached()]
    for (stack, _), flags in zip(reached, read_all(flags for _, flags in reached), strict=True):
        is_reached = flags.tolist()
        stack.keep_waiting([matrix for matrix in stack.unreached if not is_reached[matrix]])
    for stack in {stack for stack, _ in reached}:
        if stack.unreached:
            _before[optimizer][stack] = stack.copies()


def _put_back(optimizer: Optimizer, *_: Any) -> None:
    while before := _before[optimizer]:
        stack, values = before.popitem()
        for now, old in zip(stack.values(), values, strict=True):
            stack.was_put_back = stack.was_put_back or not now[stack.unreached].equal(old[stack.unreached])
            now[stack.unreached] = old[stack.unreached]

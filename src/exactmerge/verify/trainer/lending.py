"""Lends a model for a pass of the verifier's own, and gives it back as it was. See journal/altered-code.md."""

import contextlib
import copy
import operator
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.synchronize import SemLock
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module
from torch.utils._pytree import tree_leaves, tree_map_only

from exactmerge.verify.trainer.alterations import HOOKS, become, foreign, hooks_of, patches_of
from exactmerge.verify.trainer.traces import Reach

TABLES = ("_forward_", "_backward_", "_global_forward_", "_global_backward_")
LOCKS = (type(threading.Lock()), threading.Semaphore, threading.Condition, SemLock)
LOCK_WAIT_S = 5.0  # for another thread to let go. A lock does not say which thread has it.


@dataclass
class Hook:
    """One of the script's, and how it has fared in the verifier's passes."""

    module: Module | None  # None for one that all modules have
    table: str
    key: int
    is_locked: bool = False  # A call might wait for ever.
    was_reached: bool = False
    has_failed: bool = False

    def watch(self) -> "Watched":
        table = hooks_of(self.module, self.table)
        if not isinstance(watched := table[self.key], Watched):
            watched = table[self.key] = Watched(watched, is_before=self.table == HOOKS[0])
        watched.is_needed |= self.was_reached
        return watched


class Watched:
    """A hook that the verifier's pass could not judge. The script's own calls show whether it only looks on."""

    def __init__(self, hook: Any, is_before: bool) -> None:
        self.__wrapped__, self._is_before = hook, is_before
        self.is_needed = False  # It is in the way of any pass, and so has had a part in the steps so far.
        self.acts: bool | None = None

    def __call__(self, module: Module, *passing: Any) -> Any:
        if torch.compiler.is_compiling() or self.acts:
            return self.__wrapped__(module, *passing)
        replaceable = passing if self._is_before else passing[-1]
        with self._acting_on_failure():
            before = [each.detach().clone() if isinstance(each, Tensor) else each for each in tree_leaves(passing)]
            count, places = len(tree_leaves(replaceable)), _places_of_weights(module)
        result = self.__wrapped__(module, *passing)
        if not self.acts:
            with self._acting_on_failure():
                is_passed_on = result is None or _are_equal(tree_leaves(result), before[len(before) - count :])
                is_left_alone = _are_equal(tree_leaves(passing), before) and _places_of_weights(module) == places
                self.acts = self.acts or not (is_passed_on and is_left_alone)
        return result

    @contextlib.contextmanager
    def _acting_on_failure(self) -> Iterator[None]:
        """A call that cannot be judged, as under `vmap`, costs the proof and not the run."""
        try:
            yield
        except Exception:
            self.acts = True

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy of the model gets the bare hook."""
        return operator.getitem, ([self.__wrapped__], 0)


def scripts_hooks(model: Module) -> list[Hook]:
    return [
        Hook(module, table, key)
        for module in (None, *model.modules())
        for table in HOOKS
        for key, hook in hooks_of(module, table).items()
        if foreign(hook)
    ]


def kept_outside(model: Module) -> tuple[set[Module], list[Tensor]]:
    """The modules and the trainable tensors that its hooks and patches can get at, and that are no part of it."""
    reached, inside = _reached_by_the_script(model), set(model.modules())
    modules = {it for each in reached if issubclass(type(each), Module) and each not in inside for it in each.modules()}
    tensors = {each for each in reached if issubclass(type(each), Tensor)}
    tensors.update(weight for each in modules for weight in each.parameters(recurse=False))
    return modules - inside, [each for each in tensors - set(model.parameters()) if each.is_leaf and each.requires_grad]


def obstacle(model: Module) -> str | None:
    """Why a pass could hang or harm the script. Unlike a hook, a patch cannot be left out and watched."""
    reach = Reach(patches_of(model), model.modules())
    if _held_among(reach.reached):
        return "a patch cannot be tried, since a lock that it can reach is held at the step. Release it first"
    if reach.uses_up_a_file:
        return "a patch cannot be tried, since it reads or closes a file that is open. Do that in your loop"
    return None


def hooks_to_try(model: Module) -> list[Hook]:
    """One that can get at a held lock is not called."""
    hooks, held = scripts_hooks(model), _held_among(_reached_by_the_script(model))
    for hook in hooks if held else ():
        reach = Reach([hooks_of(hook.module, hook.table)[hook.key]], model.modules())
        hook.is_locked = not held.isdisjoint(map(id, reach.reached))
    return hooks


def _held_among(things: list[Any]) -> set[int]:
    """The ids of the locks that do not come free."""
    held = set()
    for lock in (each for each in things if issubclass(type(each), LOCKS)):
        if lock.acquire(True, LOCK_WAIT_S):
            lock.release()
        else:
            held.add(id(lock))
    return held


def _reached_by_the_script(model: Module) -> list[Any]:
    code = [hooks_of(each.module, each.table)[each.key] for each in scripts_hooks(model)] + patches_of(model)
    return Reach(code, model.modules()).reached if code else []


@contextlib.contextmanager
def on_loan(model: Module, hooks: list[Hook]) -> Iterator[None]:
    """Whatever is set on its modules meanwhile is undone, and so is what its hooks and patches keep."""
    with contextlib.ExitStack() as undo:
        # Loggers on many layers share one store, which is walked once.
        joint = _reach_of(hooks)
        reaches = [joint if joint.is_reversible else _reach_of([each]) for each in hooks]
        reversible = dict.fromkeys(each for each in reaches if each.is_reversible)
        for reach in (Reach(patches_of(model), model.modules()), *reversible):
            undo.callback(reach.restore)
        # A hook may remove itself, by a handle that knows the table which is not lent.
        for table in _hook_tables(model):
            undo.callback(table.update, dict(table))
            undo.callback(table.clear)
        for module in list(model.modules()):
            undo.callback(become, module, type(module), vars(module))
            state = {name: _lent(it) for name, it in vars(module).items()}
            become(module, type(module), state)
        for hook, reach in zip(hooks, reaches, strict=True):
            table = hooks_of(hook.module, hook.table)
            table[hook.key] = _tolerant(table[hook.key], hook, reach.is_reversible and not hook.is_locked)
        yield


def _reach_of(hooks: list[Hook]) -> Reach:
    return Reach([hooks_of(each.module, each.table)[each.key] for each in hooks], [each.module for each in hooks])


def _hook_tables(model: Module) -> Iterator[dict[int, Any]]:
    """Beside the hooks, torch keeps tables of how each is called."""
    for state in map(vars, (torch.nn.modules.module, *model.modules())):
        yield from (it for name, it in state.items() if name.startswith(TABLES) and isinstance(it, dict))


def _lent(value: Any) -> Any:
    return copy.copy(value) if isinstance(value, dict | list) and not foreign(type(value)) else value


def _tolerant(call: Any, hook: Hook, may_be_called: bool) -> Any:
    """One that logs gradients fails without them, so it is tried again. One that still fails hides no other."""
    call = call.__wrapped__ if isinstance(call, Watched) else call

    def tried(*arguments: Any) -> Any:
        hook.was_reached = True
        if may_be_called:
            with contextlib.suppress(Exception):
                return call(*arguments)
            with contextlib.suppress(Exception), torch.enable_grad():
                return call(*tree_map_only(Tensor, _with_gradient, arguments))
        hook.has_failed = True
        return None

    vars(tried)["__wrapped__"] = call
    return tried


def _with_gradient(tensor: Tensor) -> Tensor:
    """The same memory, and no leaf, since a hook may change it in place."""
    if not (tensor.is_floating_point() and all(tensor.stride())):  # An expanded one cannot be written to.
        return tensor
    return tensor.data.mul_(tensor.new_ones((), requires_grad=True))


def _places_of_weights(module: Module) -> list[int]:
    return [each.data_ptr() for each in module.parameters()]


@torch.no_grad()
def _are_equal(these: list[Any], those: list[Any]) -> bool:
    def is_equal(one: Any, other: Any) -> bool:
        if not (isinstance(one, Tensor) and isinstance(other, Tensor)):
            return one is other
        return one.shape == other.shape and torch.allclose(one, other.to(one), 0, 0, equal_nan=True)

    return len(these) == len(those) and all(map(is_equal, these, those))

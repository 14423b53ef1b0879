"""Notes which matrices have had no gradient, so that momentum alone does not count as training them.

Under an optimizer that may add noise, the gradients are what the noise hides. There only the moves are looked at, so
the note can tell no more than the noised steps do. See journal/bugs/faint-noise-named-matrices.md.
"""

from collections.abc import Callable, Iterator
from itertools import chain
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from exactmerge.arithmetic.types import Array
from exactmerge.checkpoints.experts.factors import by_expert
from exactmerge.verify.trainer import peers
from exactmerge.verify.trainer.comparing import read_all
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.libraries import ROUTINES, foreign
from exactmerge.verify.trainer.shards import Weight

PLAIN_OPTIMIZERS = ("torch.optim.", "transformers.optimization", "bitsandbytes.optim.", "deepspeed.ops.")
MOST_ASTRAY = 0.002  # of a move. AdamW's rounding leaves less at usual rates, and noise its share of the momentum.
FEWEST_MOVED = 16  # values of a matrix. In fewer, noise can keep to a plane by chance.


class Gradients:
    """Of one run. `unreached` is the mask of the state that it begins at, or None for the pulled start.

    Of a sharded model it knows only this process's shards; see `peers.gathered`.
    """

    def __init__(self, held: Held, unreached: bytes | None, is_of_a_learner: bool) -> None:
        self._held, self._is_of_a_learner, count = held, is_of_a_learner, len(held.layout.matrices)
        stacks = {at: held.layout.stack(at) for at in held.adapted} | {at: range(at, at + 1) for at in held.extras}
        self._unreached = np.zeros(count, bool)
        for stack in stacks.values():
            self._unreached[stack.start : stack.stop] = True
        if unreached is not None:
            self._unreached &= np.unpackbits(np.frombuffer(unreached.ljust(count, b"\0"), np.uint8))[:count] > 0
        self._waiting = [stack for stack in stacks.values() if self._unreached[stack.start : stack.stop].any()]
        self._at_first = self._unreached.copy(), self._waiting
        self._reached: dict[range, Tensor] = {}  # a flag for each matrix, on its device
        self._has_been_read = False
        self._moves: dict[range, list[_Move]] | None = None  # since the first step that may have added noise
        self._drawn: list[Tensor] = []  # the states of the generators before such a step
        self._engine = ""  # the name of DeepSpeed's, each of whose processes has a part of the gradients

    def note(self, stepper: Any) -> None:
        """Only the first step waits for the device, to leave out all that it has reached. Under DeepSpeed each does."""
        if self._goes_by_moves(stepper):
            return
        if not _shows_its_gradients(stepper):
            if self._is_of_a_learner and self._waiting:  # It takes such moves back.
                self._name_none()
            self._flag(lambda weight: weight.gradient())
            if self._reached and not self._has_been_read:
                self._read()
        elif self._waiting and stepper.is_gradient_accumulation_boundary():
            self._engine, before = peers.name_of_engine(stepper), self._unreached.copy()
            try:
                self._flag(lambda weight: weight.zero_gradient())
            except (AttributeError, LookupError, ValueError, RuntimeError):  # It keeps them elsewhere in this mode.
                self._unreached[:] = False
            self._read()
            peers.tell_reached(self._engine, np.flatnonzero(before & ~self._unreached))

    def _flag(self, gradient_of: Callable[[Weight], Tensor | None]) -> None:
        for stack in self._waiting:
            for side, weight in self._sides(stack):
                if (gradient := gradient_of(weight)) is not None:
                    flags = _by_matrix(gradient, weight, side, len(stack)).any(dim=1)
                    self._reached[stack] = flags | self._reached.get(stack, flags).to(flags)

    def _goes_by_moves(self, stepper: Any) -> bool:
        """From the first step that may add noise. What earlier gradients showed is forgotten, as that may cover it."""
        if self._moves is None and _may_add_noise(stepper):
            (self._unreached, self._waiting), self._reached, self._engine = self._at_first, {}, ""
            if _has_momentum(stepper):
                self._moves = {stack: list(map(_Move, self._values(stack))) for stack in self._waiting}
            else:
                self._name_none()
        return self._moves is not None

    def _name_none(self) -> None:
        self._unreached[:], self._waiting, self._moves = False, [], {}

    def before_step(self, stepper: Any, has_closure: bool) -> None:
        self._drawn = []
        if self._goes_by_moves(stepper) and self._moves:
            self._drawn = [] if has_closure else _generators()  # A closure's dropout draws too.
            for stack, moves in self._moves.items():
                if not all(move.has_begun for move in moves):
                    for move, now in zip(moves, self._values(stack), strict=True):
                        move.follow(now)

    def after_step(self) -> None:
        """A script may end the process group before it saves."""
        if self._drawn and not all(map(torch.equal, self._drawn, _generators())):
            self._name_none()  # That is noise, however faint.
        if self._engine and self._waiting:
            self._read()

    def mask(self) -> bytes:
        """Empty if all have been reached. This waits for the device."""
        self._read()
        unreached = self._unreached.copy()
        for stack, moves in (self._moves or {}).items():
            sides = [(move, now) for move, now in zip(moves, self._values(stack), strict=True) if now.numel()]
            straight = np.array([move.is_straight(now) for move, now in sides])
            still = np.array([move.is_still(now) for move, now in sides])
            if sides:  # A process may hold no part of it. A step that has moved nothing shows nothing.
                unreached[stack.start : stack.stop] &= straight.any(axis=0) & (straight | still).all(axis=0)
        return np.packbits(unreached).tobytes().rstrip(b"\0")

    def _read(self) -> None:
        for stack, flags in zip(self._reached, read_all(self._reached.values()), strict=True):
            self._unreached[stack.start : stack.stop] &= ~flags.numpy()
            self._has_been_read = True
        self._reached.clear()
        self._unreached[peers.reached_by_all(self._engine)] = False
        self._waiting = [stack for stack in self._waiting if self._unreached[stack.start : stack.stop].any()]

    def _sides(self, stack: range) -> Iterator[tuple[int, Weight]]:
        adapted = self._held.adapted.get(stack.start)
        return enumerate((adapted.b, adapted.a) if adapted else (self._held.extras[stack.start],))

    def _values(self, stack: range) -> list[Tensor]:
        return [_by_matrix(weight.values(), weight, side, len(stack)) for side, weight in self._sides(stack)]


class _Move:
    """Of some matrices, a row each. Momentum and decay keep to the plane of the start and the first step.

    Gradients and noise leave it. The copies are the host's, since a device may have no room for them.
    """

    def __init__(self, start: Tensor) -> None:
        self._start, self._first = start.to("cpu", copy=True), torch.zeros_like(start, device="cpu")
        self.has_begun = not start.numel()  # in every row

    def follow(self, now: Tensor) -> None:
        """A schedule may begin with steps that move nothing."""
        self._first = torch.where(self._first.any(dim=1, keepdim=True), self._first, now.to(self._start) - self._start)
        self.has_begun = self.has_begun or bool(self._first.any(dim=1).all())

    def is_still(self, now: Tensor) -> Array:
        return (now.to(self._start) == self._start).all(dim=1).numpy()

    def is_straight(self, now: Tensor) -> Array:
        """One step alone shows nothing."""
        start, first, now = (each.cpu().double() for each in (self._start, self._first, now))
        later = _across(now - start - first, start)
        astray = _across(later, _across(first, start))
        is_wide = first.count_nonzero(dim=1) >= FEWEST_MOVED
        return cast(Array, (is_wide & (astray.norm(dim=1) < MOST_ASTRAY * later.norm(dim=1))).numpy())


def _across(rows: Tensor, directions: Tensor) -> Tensor:
    units = torch.nn.functional.normalize(directions, eps=torch.finfo(directions.dtype).tiny)
    return rows - (rows * units).sum(dim=1, keepdim=True) * units


def _by_matrix(part: Tensor, weight: Weight, side: int, matrices: int) -> Tensor:
    """A row for each, from this process's part of a weight's values or gradient."""
    if matrices == 1:
        return part.reshape(1, part.numel())
    if weight.is_shard:
        weight.cut(whole := part.new_zeros(weight.shape)).copy_(part)
        part = whole
    return _by_expert(part, side, matrices).reshape(matrices, -1)


def _by_expert(factor: Tensor, side: int, experts: int) -> Tensor:
    """Of B, which is side 0, or of A."""
    other = factor.new_empty(experts, experts)
    return cast(Tensor, (by_expert(other, factor, experts) if side else by_expert(factor, other, experts))[side])


def _generators() -> list[Tensor]:
    return [torch.get_rng_state(), *([torch.cuda.get_rng_state()] if torch.cuda.is_initialized() else [])]  # type: ignore[no-untyped-call]


def _has_momentum(stepper: Any) -> bool:
    """Whether it, or an optimizer within it, comes with a state. Otherwise a straight move is a steady gradient's."""
    parts = (stepper, *getattr(stepper, "__dict__", {}).values())
    return any(isinstance(part, torch.optim.Optimizer) and any(getattr(part, "state", {}).values()) for part in parts)


def _shows_its_gradients(stepper: Any) -> bool:
    """Whether it is an engine of DeepSpeed's that has all of a step's gradients before that step."""
    if not (isinstance(stepper, torch.nn.Module) and hasattr(stepper, "basic_optimizer")):
        return False
    is_managed = getattr(stepper, "managed_gradient_accumulation", lambda: True)()
    return is_managed and not getattr(stepper, "zenflow", False)


def _is_patched(part: Any) -> bool:
    """Whether a script has replaced a method of it. Under DeepSpeed that runs after the gradients have been read."""
    kinds = type(part).__mro__
    own = (it for name, it in getattr(part, "__dict__", {}).items() if hasattr(kinds[0], name))
    return any(foreign(it) for it in chain(own, *(vars(kind).values() for kind in kinds)) if type(it) in ROUTINES)


def _may_add_noise(stepper: Any) -> bool:
    """Whether unknown code takes part in its steps. That may hide on purpose which matrices the records reach."""
    if _shows_its_gradients(stepper):
        if any(map(_is_patched, (stepper, stepper.optimizer, stepper.basic_optimizer))):
            return True
        stepper = stepper.basic_optimizer
    if not (isinstance(stepper, torch.optim.Optimizer) and type(stepper).__module__.startswith(PLAIN_OPTIMIZERS)):
        return True
    own = (stepper._optimizer_step_pre_hooks, stepper._optimizer_step_post_hooks)
    hooks = (it for table in (_global_optimizer_pre_hooks, _global_optimizer_post_hooks, *own) for it in table.values())
    return not all(str(getattr(hook, "__module__", "")).startswith("exactmerge.") for hook in hooks)

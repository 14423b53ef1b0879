"""Notes which matrices have had no gradient, so that momentum alone does not count as training them."""

from collections.abc import Iterator
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from exactmerge.checkpoints.experts.factors import by_expert
from exactmerge.verify.trainer.comparing import read_all
from exactmerge.verify.trainer.held import Held

PLAIN_OPTIMIZERS = ("torch.optim.", "transformers.optimization", "bitsandbytes.optim.")


class Gradients:
    """Of one run. `unreached` is the mask of the state that it begins at, or None for the pulled start.

    Of a sharded model it knows only this process's shards; see `peers.gathered`.
    """

    def __init__(self, held: Held, unreached: bytes | None) -> None:
        self._held, count = held, len(held.layout.matrices)
        stacks = {at: held.layout.stack(at) for at in held.adapted} | {at: range(at, at + 1) for at in held.extras}
        self._unreached = np.zeros(count, bool)
        for stack in stacks.values():
            self._unreached[stack.start : stack.stop] = True
        if unreached is not None:
            self._unreached &= np.unpackbits(np.frombuffer(unreached.ljust(count, b"\0"), np.uint8))[:count] > 0
        self._waiting = [stack for stack in stacks.values() if self._unreached[stack.start : stack.stop].any()]
        self._reached: dict[range, Tensor] = {}  # a flag for each matrix, on its device
        self._has_been_read = False

    def note(self, stepper: Any) -> None:
        """Only the first step waits for the device, to leave out all that it has reached."""
        if self._waiting and _may_add_noise(stepper):
            self._unreached[:], self._waiting = False, []
        for stack in self._waiting:
            for flags in self._flags(stack):
                self._reached[stack] = flags | self._reached.get(stack, flags).to(flags)
        if not self._has_been_read:
            self.mask()

    def mask(self) -> bytes:
        """Empty if all have been reached. This waits for the device."""
        for stack, flags in zip(self._reached, read_all(self._reached.values()), strict=True):
            self._unreached[stack.start : stack.stop] &= ~flags.numpy()
            self._has_been_read = True
        self._reached.clear()
        self._waiting = [stack for stack in self._waiting if self._unreached[stack.start : stack.stop].any()]
        return np.packbits(self._unreached).tobytes().rstrip(b"\0")

    def _flags(self, stack: range) -> Iterator[Tensor]:
        adapted = self._held.adapted.get(stack.start)
        weights = (adapted.b, adapted.a) if adapted else (self._held.extras[stack.start],)
        for side, weight in enumerate(weights):
            if (gradient := weight.gradient()) is None:
                continue
            if len(stack) == 1:
                yield gradient.any().reshape(1)
            elif not weight.is_shard:
                yield _by_expert(gradient, side, len(stack)).reshape(len(stack), -1).any(dim=1)
            else:
                whole = torch.zeros(weight.shape, dtype=torch.bool, device=gradient.device)
                weight.cut(whole).copy_(gradient != 0)
                yield _by_expert(whole, side, len(stack)).reshape(len(stack), -1).any(dim=1)


def _by_expert(factor: Tensor, side: int, experts: int) -> Tensor:
    """Of B, which is side 0, or of A."""
    other = factor.new_empty(experts, experts)
    return cast(Tensor, (by_expert(other, factor, experts) if side else by_expert(factor, other, experts))[side])


def _may_add_noise(stepper: Any) -> bool:
    """Whether unknown code takes part in its steps. That may hide on purpose which matrices the records reach."""
    if not (isinstance(stepper, torch.optim.Optimizer) and type(stepper).__module__.startswith(PLAIN_OPTIMIZERS)):
        return True
    own = (stepper._optimizer_step_pre_hooks, stepper._optimizer_step_post_hooks)
    hooks = (it for table in (_global_optimizer_pre_hooks, _global_optimizer_post_hooks, *own) for it in table.values())
    return not all(str(getattr(hook, "__module__", "")).startswith("exactmerge.") for hook in hooks)

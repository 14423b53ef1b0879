"""Undoes a cast of what must stay in float32: all that is trained, and tables such as the rotary frequencies.

Trainers cast a model in place, to evaluate it in 16 bits or because its base is quantized. A cast gives each tensor new
memory, so the old memory still has the values, and is put back before the model trains, pushes or loads again.
"""

from collections.abc import Iterable
from typing import Any

import torch

from exactmerge.errors import Refused
from exactmerge.train import extras

HALVES = (torch.bfloat16, torch.float16)
IN_HALVES = (
    "the modules that are trained whole have been cast to 16 bits, where small steps round to nothing. Give the "
    "Trainer round.callback(), which undoes that, and evaluate in 16 bits only after the push"
)


class Precision:
    """A forward pre-hook of the PeftModel, so that no loop or trainer has to call it."""

    def __init__(self, body: Any) -> None:
        in_halves = any(parameter.dtype in HALVES for parameter in body.parameters())
        # A float32 model's other tables must follow it into 16 bits, since it may add one to its embeddings.
        self._tables = {
            (module, name): table
            for module in body.modules()
            for name, table in module.named_buffers(recurse=False)
            if name in module._non_persistent_buffers_set
            and table.dtype == torch.float32
            and (in_halves or is_rotary(name))
        }
        self.hold((), ())
        self.has_lost_steps = False  # whether a tensor that is trained whole has changed while it was in 16 bits

    def hold(self, factors: Iterable[torch.Tensor], wholes: Iterable[torch.Tensor]) -> None:
        self._wholes = list(wholes)
        self._trained = [(parameter, parameter.data) for parameter in (*factors, *self._wholes)]

    def __call__(self, model: Any, _: Any) -> None:
        if not torch.is_grad_enabled() or torch.compiler.is_compiling():
            return
        if not torch.distributed.is_initialized():
            self.restore(model)
        else:  # What averages the gradients of several processes has its dtypes fixed by now.
            self._restore_tables()
            self._trained = [(each, held if each.dtype in HALVES else each.data) for each, held in self._trained]
        if self.has_lost_steps or any(parameter.dtype in HALVES for parameter in self._wholes):
            raise Refused(IN_HALVES)

    def restore(self, model: Any) -> None:
        self._restore_tables()
        if narrowed := {id(parameter) for parameter in self._wholes if parameter.dtype in HALVES}:
            extras.widen(model, self._wholes)
        for parameter, held in self._trained:
            if (values := unrounded(parameter.data, held)).data_ptr() != parameter.data_ptr():
                parameter.data, parameter.grad = values, None
            elif id(parameter) in narrowed:
                self.has_lost_steps = True
        self._trained = [(parameter, parameter.data) for parameter, _ in self._trained]

    def _restore_tables(self) -> None:
        for (module, name), held in self._tables.items():
            if (table := getattr(module, name, None)) is not None and table is not held:
                setattr(module, name, table := unrounded(table, held))
                self._tables[module, name] = table


def is_rotary(name: str) -> bool:
    return name.endswith("inv_freq")


def unrounded(now: torch.Tensor, before: torch.Tensor) -> torch.Tensor:
    """`before`, if `now` is only a cast of it. Otherwise `now`, in float32 at least."""
    wide = now.float() if now.dtype in HALVES else now
    if now.data_ptr() == before.data_ptr() or now.shape != before.shape or now.is_meta or before.is_meta:
        return wide
    before = before.to(now.device)
    return before.to(wide.dtype) if any(torch.equal(before.to(half).to(wide.dtype), wide) for half in HALVES) else wide

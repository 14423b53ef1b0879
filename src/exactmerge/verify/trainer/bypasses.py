"""Notices an adapted layer whose parent takes its weight and never calls it, as for a fused kernel.

A missing gradient alone shows nothing, since a batch may leave out an expert or a vision tower.
"""

import sys
import weakref
from typing import Any

import torch

from exactmerge.verify.trainer.held import Adapted

# Each layer whose parent has read its weight. It has the hook that waits for its call, until that comes.
_read: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()


def noting_reads(weight: Any) -> property:
    """In place of the property by which PEFT's layer hands out its base's weight."""
    read = weight.fget

    def read_and_note(layer: Any) -> Any:
        if not torch.compiler.is_compiling() and torch.is_grad_enabled() and layer not in _read:
            frame = sys._getframe(1)
            reader = frame.f_locals.get("self") if frame.f_code.co_varnames[:1] == ("self",) else None
            if isinstance(reader, torch.nn.Module) and layer in vars(reader).get("_modules", {}).values():
                _read[layer] = layer.register_forward_pre_hook(_note_call)
        return read(layer)

    return property(read_and_note, weight.fset)


def _note_call(layer: Any, _: Any) -> None:
    if not torch.compiler.is_compiling() and torch.is_grad_enabled() and (hook := _read.get(layer)):
        hook.remove()
        _read[layer] = None


def is_left_out(adapted: Adapted) -> bool:
    """Ask while the first step's gradients are there. A kernel may also have taken the factors."""
    layer, b, _ = adapted
    return bool(_read.get(layer) and getattr(b.parameter, "grad", None) is None and b.values().any())

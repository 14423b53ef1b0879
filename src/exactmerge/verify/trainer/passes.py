"""Calls the verifier during a model's passes, since code can come and go between two steps.

Neither call is a hook of a module, which a copy or a pickle would take along and `torch.compile` would trace.
"""

import functools
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch.utils.hooks import RemovableHandle, unserializable_hook

_watched: weakref.WeakKeyDictionary[Any, tuple[weakref.ref[Any], RemovableHandle]] = weakref.WeakKeyDictionary()


def before_forward(kind: type, call: Callable[[Any], None]) -> None:
    """With an object of that class, in each pass that can give gradients and is not compiled."""

    @functools.wraps(real := kind.forward)  # type: ignore[attr-defined]
    def forward(self: Any, *arguments: Any, **options: Any) -> Any:
        if not torch.compiler.is_compiling() and torch.is_grad_enabled():
            call(self)
        return real(self, *arguments, **options)

    kind.forward = forward  # type: ignore[attr-defined]


def during_backward(model: Any, parameters: Iterable[Any], call: Callable[[Any], None]) -> None:
    """With the model, as the last of these gets its gradient. No other process can average that one any sooner."""
    if not (trained := [each for each in parameters if each.requires_grad]):
        return
    parameter, handle = _watched.get(model, (lambda: None, None))
    if parameter() is trained[-1]:
        return
    if handle:
        handle.remove()
    held = weakref.ref(model)
    uncompiled: Any = torch.compiler.disable
    hook = uncompiled(lambda _: None if (alive := held()) is None else call(alive))
    _watched[model] = weakref.ref(trained[-1]), trained[-1].register_hook(unserializable_hook(hook))  # type: ignore[no-untyped-call]

"""The hooks that this package puts on a model. Each module lists its own, so that none is lost unseen.

Scripts clear a module's hooks to be rid of theirs. See journal/bugs/cleared-hooks-train-another-model.md.
"""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch

from exactmerge.errors import Refused

LISTED = "_exactmerge_hooks"  # on a module


class Hook(NamedTuple):
    function: Callable[..., Any]
    is_before: bool  # the module's `forward`
    options: dict[str, bool]
    key: int  # in the module's table of such hooks


def add(module: Any, function: Callable[..., Any], *, is_before: bool = False, **options: bool) -> None:
    """`options` are torch's."""
    register = module.register_forward_pre_hook if is_before else module.register_forward_hook
    hook = Hook(function, is_before, options, register(function, **options).id)
    vars(module)[LISTED] = (*listed(module), hook)


def listed(module: Any) -> tuple[Hook, ...]:
    found: tuple[Hook, ...] = vars(module).get(LISTED, ())
    return found


def objection(model: torch.nn.Module | None) -> str:
    """Why the model no longer computes as its version does, if a hook is gone."""
    if model is None or (lacking := next((module for module, _ in _lost(model)), None)) is None:
        return ""
    name = next(name for name, module in model.named_modules() if module is lacking)
    return (
        f"a hook that exactmerge put on {name or 'the model'} has been removed, and such hooks carry a part of the "
        "version. Remove your own hooks by their handles, and do not clear a module's"
    )


def require(model: torch.nn.Module) -> None:
    """For a pass that scores the version."""
    if reason := objection(model):
        raise Refused(f"this would not be the version's score: {reason}")


def put_back(model: torch.nn.Module) -> None:
    """Ahead of any that the script has added since, as they were."""
    for module, hook in reversed(list(_lost(model))):
        vars(module)[LISTED] = tuple(each for each in listed(module) if each is not hook)
        add(module, hook.function, is_before=hook.is_before, **hook.options | {"prepend": True})


def _lost(model: torch.nn.Module) -> Iterator[tuple[torch.nn.Module, Hook]]:
    modules = [model]
    for module in modules:  # This runs at each step, and torch's own walk takes several times as long.
        state = vars(module)
        if children := state["_modules"]:
            modules += [each for each in children.values() if each is not None]
        for hook in state.get(LISTED, ()):
            if hook.key not in state["_forward_pre_hooks" if hook.is_before else "_forward_hooks"]:
                yield module, hook

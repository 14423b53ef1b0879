"""Notes each forward hook as it is registered, since a script may remove it again before the next step."""

import functools
import weakref
from collections.abc import Iterable, MutableMapping
from typing import Any

import torch
from torch.nn import Module
from torch.utils.weak import WeakIdKeyDictionary

from exactmerge.verify.trainer.libraries import foreign

_by_module: MutableMapping[Module, set[str]] = WeakIdKeyDictionary()
_by_reader: MutableMapping[object, set[str]] = weakref.WeakKeyDictionary()  # of the hooks that all modules have


def install() -> None:
    for kind in ("forward_hook", "forward_pre_hook"):
        _note_in_one(f"register_{kind}")
        _note_in_all(f"register_module_{kind}")


def take(reader: object, modules: Iterable[Module]) -> set[str]:
    """The names of the script's hooks that these modules have had since the last call."""
    found, _by_reader[reader] = _by_reader.get(reader, set()), set()
    return found.union(*(_by_module.pop(module, ()) for module in modules)) if _by_module else found


def _note_in_one(method: str) -> None:
    @functools.wraps(real := getattr(Module, method))
    def register(self: Module, hook: Any, *arguments: Any, **options: Any) -> Any:
        if names := foreign(hook):
            _by_module.setdefault(self, set()).update(names)
        return real(self, hook, *arguments, **options)

    setattr(Module, method, register)


def _note_in_all(function: str) -> None:
    @functools.wraps(real := getattr(torch.nn.modules.module, function))
    def register(hook: Any, *arguments: Any, **options: Any) -> Any:
        for names in _by_reader.values():
            names.update(foreign(hook))
        return real(hook, *arguments, **options)

    setattr(torch.nn.modules.module, function, register)

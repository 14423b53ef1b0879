"""Tells at a glance that nothing has been put on a model or taken off it. See journal/host-work.md."""

import operator
import sys
from collections.abc import Iterable
from itertools import chain
from typing import Any

import torch
import transformers
from torch.nn import Module
from transformers.masking_utils import ALL_MASK_ATTENTION_FUNCTIONS
from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS

from exactmerge.verify.trainer.published import FILES

HOOKS = ("_forward_pre_hooks", "_forward_hooks")
_END = object()


def shared_by(modules: Iterable[Module]) -> list[Any]:
    """The classes and files that their code is looked up in."""
    kinds = dict.fromkeys(base for kind in set(map(type, modules)) for base in kind.__mro__)
    files = (sys.modules[name] for name in {kind.__module__ for kind in kinds} if name.startswith(FILES))
    return [*kinds, *files, torch, torch.Tensor, torch.nn.functional]


class Outline:
    """Every attribute of the modules, of their classes, files and configs, and of the libraries' tables.

    It holds them, so that no new object can pass for an old one. It holds nothing of the outermost module's but its
    children, since a cycle would keep the model on its device.
    """

    def __init__(self, model: Module) -> None:
        _, *self.modules = model.modules()
        states = [vars(module) for module in self.modules]
        found = (state.get("config") for state in (vars(model), *states))
        configs = {id(each): each for each in found if isinstance(each, transformers.PretrainedConfig)}
        parts = [state[table] for state in states for table in ("_modules", *HOOKS)]
        self._empty = [part for part in parts if not part]
        tables: Iterable[Any] = chain(
            states,
            filter(None, parts),
            map(vars, (*shared_by([model, *self.modules]), *configs.values())),
            (of_all := vars(torch.nn.modules.module), *(of_all[f"_global{table}"] for table in HOOKS)),
            (ALL_ATTENTION_FUNCTIONS, ALL_MASK_ATTENTION_FUNCTIONS, ROPE_INIT_FUNCTIONS),
        )
        self._views = [dict.values(table) if isinstance(table, dict) else table.values() for table in tables]
        self._held = list(self._now(model))

    def fits(self, model: Module) -> bool:
        return not any(self._empty) and all(map(operator.is_, self._now(model), self._held))

    def _now(self, model: Module) -> Iterable[object]:
        own = type(model), vars(model).get("config"), *model._modules.values()
        values = chain.from_iterable(self._views)
        states = list(map(vars, self.modules))
        last_names = map(next, map(reversed, states))  # A value that takes another name goes to the end.
        return chain(own, map(type, self.modules), states, last_names, values, [_END])

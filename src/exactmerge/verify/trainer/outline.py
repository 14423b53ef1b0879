"""Tells at a glance that nothing has been put on a model or taken off it. See journal/host-work.md."""

import gc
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

from exactmerge.verify import _tables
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
        tables: Iterable[dict[Any, Any]] = chain(
            *((state, *(state[table] for table in ("_modules", *HOOKS))) for state in states),
            map(_own_table, (*shared_by([model, *self.modules]), *configs.values())),
            (of_all := vars(torch.nn.modules.module), *(of_all[f"_global{table}"] for table in HOOKS)),
            [ROPE_INIT_FUNCTIONS],
        )
        self._states = tuple(chain(*((module, type(module), vars(module)) for module in self.modules)))
        self._entries = tuple(chain(*((table, *chain(*dict.items(table)), table) for table in tables)))
        self._others = _others(model)

    def fits(self, model: Module) -> bool:
        is_same = all(map(operator.is_, _others(model), self._others))
        return is_same and _tables.have_states(self._states) and _tables.have_entries(self._entries)


def _own_table(holder: Any) -> Any:
    """A class shows only a view of it."""
    return gc.get_referents(vars(holder))[0] if isinstance(holder, type) else vars(holder)


def _others(model: Module) -> list[object]:
    attentions = *ALL_ATTENTION_FUNCTIONS.values(), *ALL_MASK_ATTENTION_FUNCTIONS.values()
    return [type(model), vars(model).get("config"), *model._modules.values(), *attentions, _END]

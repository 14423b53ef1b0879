"""Lets one process run a sharded model by itself, on the pulled weights. See journal/altered-code.md."""

import functools
import inspect
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

from exactmerge.verify.starts import Start
from exactmerge.verify.trainer.alterations import HOOKS, become, home_of, own_class
from exactmerge.verify.trainer.comparing import as_tensor
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.shards import Weight, weights_of

SHARDERS = ("torch.distributed.", "deepspeed.")


class Unsharded:
    """The verifier has found each shard to be a part of the pull. Factors, and what loading rearranges, are drawn."""

    def __init__(self, held: Held, start: Start) -> None:
        self._model: Module = held.model()
        keys = {(weight.owner(), weight.leaf): held.keys.get(name) for name, weight in held.weights.items()}
        self._makers: dict[Any, dict[str, Callable[[], Tensor]]] = {}
        for seed, (_, weight) in enumerate(weights_of(self._model)):
            if weight.is_shard:
                stored = start.stored(key) if (key := keys.get((weight.owner(), weight.leaf))) else None
                maker = functools.partial(_whole, weight, None if stored is None else as_tensor(stored), seed)
                self._makers.setdefault(weight.owner(), {})[weight.leaf] = maker

    def install(self) -> None:
        """Only while the model is on loan."""
        for module in self._model.modules():
            become(module, own_class(module), state := vars(module))
            for name in HOOKS:
                state[name] = OrderedDict((key, it) for key, it in state[name].items() if not _gathers(it))
            if (inner := module._modules.get("_fsdp_wrapped_module")) is not None:
                state["forward"] = inner.__call__
            state["_parameters"] = table = _MadeOnUse(state["_parameters"].items())
            table.makers = self._makers.get(module, {})
            for leaf in table.makers:
                state.pop(leaf, None)  # FSDP1 may keep a plain view there.
                table.setdefault(leaf, None)


class _MadeOnUse(dict[str, Any]):
    """The device holds a whole weight only for as long as its layer needs it."""

    makers: dict[str, Callable[[], Tensor]]

    def __getitem__(self, leaf: str) -> Any:
        return self.makers[leaf]() if leaf in self.makers else super().__getitem__(leaf)


def _gathers(hook: Any) -> bool:
    return home_of(inspect.unwrap(hook)).startswith(SHARDERS)


def _whole(weight: Weight, stored: Tensor | None, seed: int) -> Tensor:
    if stored is None or stored.shape != weight.shape:
        draw = torch.Generator(device := weight.values().device).manual_seed(seed)
        stored = torch.randn(weight.shape, generator=draw, device=device).mul_(0.02)
    return stored.to(weight.values())

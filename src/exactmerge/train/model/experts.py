"""The parameters of a model in memory that pack experts, and its routers. See journal/packed-experts.md.

PEFT adds their factors to the weights in each pass, so there is no layer whose output a tail could be added to. Each
version is folded into them, just as a pull folds it.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import torch
from peft.tuners.lora.layer import ParamWrapper

from exactmerge.checkpoints.names import Names
from exactmerge.errors import Refused
from exactmerge.train.model import frozen, watch
from exactmerge.train.model.weights import DTYPES
from exactmerge.train.model.wrappers import bare

UNMERGED = "_unmerged_parameter"  # on a wrapper while it is merged


@dataclass(frozen=True)
class LiveStack:
    name: str  # in the model's state
    owner: Any
    parameter: Any  # During a pass, the owner has PEFT's sum in its place.
    matrices: range

    @property
    def leaf(self) -> str:
        return self.name.rpartition(".")[2]

    def weight(self, matrix: int) -> Any:
        """A view of one matrix, as (out, in)."""
        values = self.parameter.data
        values = values[matrix - self.matrices.start] if values.ndim == 3 else values
        return values.T if getattr(self.owner, "is_transposed", False) else values

    def wrapper(self, body: Any) -> Any:
        """PEFT's, or else the owner."""
        module = bare(body.get_submodule(self.name.rpartition(".")[0]))
        while isinstance(module, ParamWrapper) and module.parameter_name != self.leaf:
            module = module.base_layer
        return module


def find(model: Any, state: Mapping[str, torch.Tensor], names: Names) -> dict[int, LiveStack]:
    """By matrix, for those that this class of model has."""
    found: dict[int, LiveStack] = {}
    for name, first in names.stacks.items():
        if (held := state.get(name)) is None:
            continue
        if held.is_meta or type(held) is not torch.nn.Parameter or held.dtype not in DTYPES:
            raise Refused(f"{name} is offloaded or quantized, so it cannot be updated; load the experts as they are")
        stack = LiveStack(name, model.get_submodule(name.rpartition(".")[0]), held, names.layout.stack(first))
        spec = names.layout.matrices[first]
        entries = len(stack.matrices) * spec.rows * spec.columns
        if held.numel() != entries or stack.weight(first).shape != (spec.rows, spec.columns):
            frozen.refuse({name: watch.RESIZED})
        found |= dict.fromkeys(stack.matrices, stack)
    return found


def put_in_order(stacks: Iterable[LiveStack]) -> None:
    """PEFT nests its wrappers in the order of the owner's parameters, and a pass moves each adapted one to the end."""
    for stack in stacks:
        stack.owner._parameters[stack.leaf] = stack.owner._parameters.pop(stack.leaf)


def keep_unmerged(model: Any) -> None:
    for wrapper in _wrappers(model):
        if UNMERGED not in vars(wrapper):
            vars(wrapper)[UNMERGED] = wrapper.get_param().detach().to("cpu", copy=True)


def put_back(model: Any) -> None:
    for wrapper in _wrappers(model):
        if UNMERGED in vars(wrapper):
            wrapper.get_param().data.copy_(vars(wrapper).pop(UNMERGED))


def _wrappers(model: Any) -> list[Any]:
    return [module for module in model.modules() if isinstance(module, ParamWrapper)]

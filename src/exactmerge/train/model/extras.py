"""Tensors that are trained whole are held in float32, as PEFT holds the factors.

In 16 bits a small step rounds to nothing, and a sum of clipped gradients rounds past its bound. The rest of the model
still computes in 16 bits, with or without autocast, so for the length of a forward pass each such parameter is hidden
behind a cast of itself. Gradients flow through the cast.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import torch

from exactmerge.train.model import hooks

# On each module that has such a parameter somewhere below it, since a module may read its children's weights, and
# any may be the first that is called, as when activations are recomputed.
PATHS = "_widened_paths"
PASSES = "_widened_passes"
LIKE = "_computed_like"  # a buffer beside the parameter, so that it follows the model into another dtype
COVERED = "_covered"  # on a module: by each name that `cover` hides, the cast that a pass under way had put there


def widen(model: torch.nn.Module, tensors: Iterable[torch.Tensor]) -> None:
    _recover(model)
    chosen, paths = {id(tensor) for tensor in tensors}, defaultdict(list)
    for path, parameter in model.named_parameters():
        if id(parameter) not in chosen or parameter.dtype.itemsize >= 4:
            continue
        *parents, name = path.split(".")
        owner = model.get_submodule(".".join(parents))
        owner.register_buffer(LIKE, parameter.new_zeros(()), persistent=False)
        parameter.data, parameter.grad = parameter.data.float(), None
        for depth in range(len(parents) + 1):
            paths[".".join(parents[:depth])].append((".".join(parents[depth:]), name))
    for prefix, below in paths.items():
        module = model.get_submodule(prefix)
        if PATHS not in vars(module):
            hooks.add(module, _hide, is_before=True)
            hooks.add(module, _show, always_call=True)
        vars(module)[PATHS] = {*vars(module).get(PATHS, ()), *below}


def narrow(model: torch.nn.Module) -> None:
    """Before the model leaves PEFT, which moves its modules."""
    _recover(model)
    for module in model.modules():
        for path, name in vars(module).get(PATHS, ()):
            if not path:
                getattr(module, name).data = getattr(module, name).data.to(getattr(module, LIKE).dtype)
        if PATHS in vars(module):
            vars(module)[PATHS] = set()


def cover(model: torch.nn.Module, others: Mapping[int, torch.Tensor]) -> None:
    """Until `uncover`, the model computes with these in the place of the parameters that have those ids.

    The parameters are not written to, since a backward pass may still need them.
    """
    uncover(model)
    for module in model.modules():
        for name, parameter in module._parameters.items():
            if parameter is not None and id(parameter) in others:
                like = getattr(module, LIKE) if ("", name) in vars(module).get(PATHS, ()) else parameter
                vars(module).setdefault(COVERED, {})[name] = vars(module).get(name)
                vars(module)[name] = others[id(parameter)].to(parameter.device, like.dtype, copy=True)


def uncover(model: torch.nn.Module) -> None:
    for module in model.modules():
        for name, cast in vars(module).pop(COVERED, {}).items():
            vars(module).pop(name, None)
            if cast is not None:
                vars(module)[name] = cast


def _recover(model: torch.nn.Module) -> None:
    """Torch runs no hook after a pass that Ctrl-C ends, so its casts would go on hiding the parameters."""
    for module in model.modules():
        while vars(module).get(PASSES):
            _show(module)


def _hide(module: torch.nn.Module, _: Any) -> None:
    hidden = []
    for path, name in vars(module)[PATHS]:
        owner = module.get_submodule(path)
        values, dtype = getattr(owner, name), getattr(owner, LIKE).dtype
        if values.dtype != dtype:
            vars(owner)[name] = values.to(dtype)  # An attribute is found before a parameter of its name.
            hidden.append((owner, name))
    vars(module)[PASSES] = (*vars(module).get(PASSES, ()), hidden)  # A list would be shared with replicas.


def _show(module: torch.nn.Module, *_: Any) -> None:
    *outer, hidden = vars(module).get(PASSES) or ([],)
    vars(module)[PASSES] = tuple(outer)
    for owner, name in hidden:
        del vars(owner)[name]

"""Keeps several processes averaging their gradients, though a Learner's model outlives evaluations and casts."""

import weakref
from typing import Any

import torch
from torch.autograd.graph import get_gradient_edge
from torch.nn.parallel import DistributedDataParallel

# For each of torch's wrappers, one of the nodes at which it waits for a gradient.
_awaited: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()


def keep_averaging(model: Any, _: Any) -> None:
    """A forward pre-hook of the PeftModel."""
    if torch.compiler.is_compiling() or not torch.distributed.is_initialized():
        return
    if not torch.is_grad_enabled():
        # Accelerate marks a model that it prepares to evaluate, and would then never wrap it.
        vars(model).pop("_is_accelerate_prepared", None)
    elif (wrapper := DistributedDataParallel._active_ddp_module) is not None and wrapper not in _awaited:
        _awaited[wrapper] = _first_node(wrapper)
        wrapper.register_forward_pre_hook(_renew)


def _renew(wrapper: Any, _: Any) -> None:
    """A cast gives each parameter a new node, even if it is undone. Unpickling is how a wrapper finds them anew."""
    if torch.compiler.is_compiling() or not torch.is_grad_enabled():
        return
    if (node := _first_node(wrapper)) is not None and node is not _awaited.setdefault(wrapper, node):
        wrapper._remove_autograd_hooks()
        wrapper.__setstate__(wrapper.__getstate__())
        _awaited[wrapper] = node


def _first_node(wrapper: Any) -> Any:
    return next((get_gradient_edge(each).node for each in wrapper.parameters() if each.requires_grad), None)

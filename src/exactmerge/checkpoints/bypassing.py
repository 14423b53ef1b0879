"""Layers whose parents reach past them for their weights. With no weights or inputs, only the code can tell."""

import functools
import inspect
import re
from typing import Any

import transformers

from exactmerge.checkpoints.architecture import Layer


def is_bypassed(model: Any, module: str) -> bool:
    """Whether its parent computes with the layer's weight itself."""
    code, layer = _in_parent(model, module)
    is_read = re.search(rf"{layer}\.weight\b(?!\.(dtype|device|shape|size))", code)
    # Some call the layer only if it is quantized, and some only where no fused kernel is installed.
    is_used_directly = re.search(rf"{layer}\.weight @|\w+_weight={layer}\.weight\b", code)
    return bool(is_read and (is_used_directly or not re.search(rf"{layer}\b(?!\.)", code)))


def is_only_called(model: Any, layer: Layer) -> bool:
    """Whether a module with a matrix can be wrapped. PEFT's wrapper of a parameter passes on no attribute."""
    parent, _, name = layer.module.rpartition(".")
    kind: type = type(model.get_submodule(parent))
    return len(layer.tensor.shape) == 2 and f"self.{name}." not in _running_code(kind)


def is_weight_read(model: Any, module: str) -> bool:
    """Whether its parent takes the weight's values or dtype, even if it also calls the layer.

    Slices do not count: BLOOM takes them of two fifths of its weights, but only if it is set to be `slow_but_exact`.
    """
    code, layer = _in_parent(model, module)
    unless = "" if getattr(model.config, "slow_but_exact", False) else r"\[|"
    return bool(re.search(rf"{layer}\.weight\b(?!{unless}\.(device|shape|size))", code))


def is_rewritten(module: Any, buffer: str) -> bool:
    """Whether a pass may set a buffer that no checkpoint holds, as for a longer text. Any other library's may."""
    kind: type = type(module)
    if not kind.__module__.startswith("transformers.models."):
        return True
    if re.search("dynamic|longrope", str(getattr(module, "rope_type", ""))):
        return "original" not in buffer
    try:
        code = _running_code(kind)
    except OSError:  # A method was patched in, from a notebook or a string.
        return True
    return bool(re.search(rf"register_buffer|self\.{buffer}( [-+*/]?= |\.\w+_\()", code))


def _in_parent(model: Any, module: str) -> tuple[str, str]:
    """The parent's code, and a pattern for the layer in it."""
    parent, _, name = module.rpartition(".")
    kind: type = type(model.get_submodule(parent))
    return _running_code(kind), rf"self\.{re.escape(name)}"


@functools.cache
def _running_code(kind: type) -> str:
    """The source of a module's own methods, but for those that set it up."""
    kinds = (each for each in kind.__mro__ if not issubclass(transformers.PreTrainedModel, each))
    methods = (method for each in kinds for name, method in vars(each).items() if not re.search("init|reset", name))
    return "".join(inspect.getsource(method) for method in methods if inspect.isfunction(method))

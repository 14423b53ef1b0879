"""Layers whose parents reach past them for their weights. With no weights or inputs, only the code can tell."""

import contextlib
import functools
import inspect
import re
from collections.abc import Iterable
from typing import Any, cast

import torch
import transformers

from exactmerge.checkpoints.architecture import Layer


def is_bypassed(model: Any, module: str) -> bool:
    """Whether its parent computes with the layer's weight itself."""
    code, layer = _in_parent(model, module)
    is_read = re.search(rf"{layer}\.weight\b(?!\.(dtype|device|shape|size))", code)
    # Some call the layer only if it is quantized, and some only where no fused kernel is installed.
    is_used_directly = re.search(rf"{layer}\.weight @|\w+_weight={layer}\.weight\b", code)
    return bool(is_read and (is_used_directly or not re.search(rf"{layer}\b(?!\.)", code)))


def is_table_read(model: Any, module: str) -> bool:
    """Whether the pass of any module above an embedding takes its whole weight, or hands it on."""
    parts = module.split(".")
    for depth in range(len(parts)):
        above = model.get_submodule(".".join(parts[:depth]))
        if not type(above).forward.__module__.startswith("transformers."):
            continue
        names = [re.escape(".".join(parts[depth:]))]
        with contextlib.suppress(AttributeError, NotImplementedError):
            if above.get_input_embeddings() is model.get_submodule(module):
                names.append(r"(\w+\.)*get_input_embeddings\(\)")
        layer, code = rf"self\.({'|'.join(names)})", inspect.getsource(type(above).forward)
        if re.search(rf"{layer}\.weight\b(?!\[|\.(dtype|device|shape|size))|([(=]|, ){layer}\s*[,)]", code):
            return True
    return False


def built_in_tokens(model: Any) -> dict[str, Any]:
    """The special tokens that its passes use, by their places. RoBERTa counts positions from its padding token."""
    in_configs = {
        f"{path}.config.{name}".lstrip("."): getattr(module.config, name, None)
        for path, module in model.named_modules()
        if is_of_the_library(module) and isinstance(module, transformers.PreTrainedModel)
        for name in ("pad_token_id", "eos_token_id")
        if _uses(module, rf"input_ids( [=!]= |\.(eq|ne)\()self\.config\.{name}\b")
    }
    return in_configs | {
        f"{path}.{name}": value
        for path, module in model.named_modules()
        if is_of_the_library(module) and not isinstance(module, torch.nn.Embedding)
        for name in ("padding_idx", "pad_index", "eos_token_id")
        if isinstance(value := vars(module).get(name), int) and _uses(module, rf"self\.{name}\b")
    }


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
    if not is_of_the_library(module):
        return True
    if re.search("dynamic|longrope", str(getattr(module, "rope_type", ""))):
        return "original" not in buffer
    return _uses(module, rf"register_buffer|self\.{buffer}( [-+*/]?= |\.\w+_\()") is not False


def is_reassigned(module: Any, setting: str) -> bool:
    """Whether the library's own code sets this attribute again once the module is built, as for a longer text."""
    if "dynamic" in str(getattr(module, "rope_type", "")):
        return setting.endswith(("max_seq_len_cached", "attention_scaling"))
    return is_of_the_library(module) and bool(_uses(module, rf"self\.{setting} [-+*/]?= "))


def rewritten_tables(modules: Iterable[tuple[str, Any]]) -> dict[str, tuple[Any, str]]:
    """The buffers of transformers' own modules that are such working memory, each with its module and its name."""
    return {
        f"{path}.{leaf}": (module, leaf)
        for path, module in modules
        for leaf in module._non_persistent_buffers_set
        if is_of_the_library(module) and module._buffers.get(leaf) is not None and is_rewritten(module, leaf)
    }


def _uses(module: Any, pattern: str) -> bool | None:
    """None if a method has no source, as when it was patched in from a string."""
    with contextlib.suppress(OSError):
        return bool(re.search(pattern, _running_code(cast(type, type(module)))))
    return None


def is_of_the_library(module: Any) -> bool:
    return type(module).__module__.startswith("transformers.models.")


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

"""What `from_pretrained` makes of the pull, where that is more than a copy of one stored tensor.

Only transformers knows how it fuses and reorders tensors, and what it computes in place of those that are not stored.
So the model's class is built once more, with no memory behind its weights. See journal/matching-everything.md.
"""

import contextlib
import copy
import re
import secrets
from collections import defaultdict
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

import accelerate
import torch
import transformers
from torch import Tensor
from transformers.modeling_utils import set_zero3_state

from exactmerge.checkpoints.bypassing import built_in_tokens
from exactmerge.checkpoints.fused import by_stored_key
from exactmerge.checkpoints.inspection import NO_TABLE, is_more_than_a_table
from exactmerge.checkpoints.loaded_config import is_class_for, part_like
from exactmerge.checkpoints.skeleton import RELEASE, Skeleton, in_loading_order, kept_in_float32, quietly
from exactmerge.formats.layout import Half, Layout

unsharded: Any = set_zero3_state  # Under ZeRO-3 each part would be sharded as it is built, together with all processes.


def library_class(model: torch.nn.Module) -> str | None:
    """The class of transformers that the model is of. Under FSDP2 and in scripts it may be a subclass."""
    kinds = (kind for kind in type(model).__mro__ if kind.__module__.startswith("transformers.models."))
    name = next((kind.__name__ for kind in kinds), "")
    return name if not name.endswith("PreTrainedModel") and hasattr(transformers, name) else None


def other_family(model: torch.nn.Module, base: Path) -> str | None:
    """In words, if the model's class is not one for the config in `base`."""
    with quietly():
        config = transformers.AutoConfig.from_pretrained(base, trust_remote_code=False)
    if (name := library_class(model)) and not is_class_for(name, config):
        return f"{name} is not a class for a model of type {config.model_type}. Load the one that config.json names"
    return None


def lacking(built: torch.nn.Module, tensors: Collection[str], modules: Collection[str]) -> str | None:
    """A parameter that a model with these names should have. A whole part may go, such as a vision tower or a head."""
    kinds = set(map(_unnumbered, tensors))
    for name, each in built.named_parameters():
        is_a_replaced_norm = each.ndim == 1 and name.removesuffix(".weight") in modules
        if name not in tensors and (_unnumbered(name) in kinds or is_a_replaced_norm):
            return name
    return None


def _unnumbered(name: str) -> str:
    return re.sub(r"\.\d+\.", "..", name)


def float32_names(model: torch.nn.Module) -> dict[str, tuple[Half, ...]]:
    """Those that loading keeps from each 16-bit dtype. None if the model is not of a kind that transformers builds."""
    with contextlib.suppress(Exception), unsharded():
        return kept_in_float32(model)
    return {}


class Twin:
    def __init__(self, class_name: str, like: Any, base: Path, layout: Layout, stored: Callable[[str], Any]) -> None:
        """`like` is the loaded model's config, which tells what part of the one in `base` it was built from."""
        with quietly(), unsharded():
            config = part_like(like, transformers.AutoConfig.from_pretrained(base, trust_remote_code=False))
            self._skeleton = own = Skeleton(class_name, config, layout.tensors)
        self.tokens = built_in_tokens(own.model)
        self._stored, self._parts = stored, by_stored_key(layout.tensors)
        self.model = own.model
        self.keys = {name: key for key, name in own.names.items()}
        self._sources: dict[str, list[str]] = defaultdict(list)  # the stored keys, by the first name made of them
        for key, parts in self._parts.items():
            if first := own.converted.get(parts[0].key):
                self._sources[first].append(key)
        self._firsts = {name: first for first in self._sources for name in own.made_with(first)}

    def why_no_target(self, module: str) -> str | None:
        return f"{module} {NO_TABLE}" if is_more_than_a_table(self._skeleton.model, module) else None

    def is_rearranged(self, name: str) -> bool:
        return name in self._firsts

    def rearranged(self, name: str) -> Tensor:
        own, first = self._skeleton, self._firsts[name]
        rule = copy.deepcopy(own.rules[first])
        for key in sorted(self._sources[first], key=in_loading_order):
            parts = [self._stored(part.key) for part in self._parts[key]]
            rule.add_tensor(first, key, own.patterns[key], torch.cat(parts) if len(parts) > 1 else parts[0])
        made = rule.convert(first, model=own.model, config=own.model.config)[name]
        values: Tensor = made[0] if isinstance(made, list) else made
        return values

    def computed(self, names: Collection[str]) -> dict[str, Tensor]:
        return computed(self._skeleton.model, names)


def computed(skeleton: Any, names: Collection[str]) -> dict[str, Tensor]:
    """What loading gives these tensors, which the checkpoint lacks. Those that it draws differ each time."""
    if RELEASE < (5, 0):  # It computes them as it builds a module.
        with quietly(), unsharded(), torch.device("cpu"), accelerate.init_empty_weights(include_buffers=False):
            return dict(type(skeleton)(copy.deepcopy(skeleton.config)).named_buffers(remove_duplicate=False))
    model, made = copy.deepcopy(skeleton), {}
    own = dict(model.named_parameters(remove_duplicate=False)) | dict(model.named_buffers(remove_duplicate=False))
    for name in (own.keys() & names) | dict(model.named_buffers()).keys():  # One may be computed from another.
        path, _, leaf = name.rpartition(".")
        room = torch.zeros_like(own[name], device="cpu")
        is_parameter = isinstance(own[name], torch.nn.Parameter)
        setattr(owner := model.get_submodule(path), leaf, torch.nn.Parameter(room, False) if is_parameter else room)
        made[name] = owner, leaf
    with quietly(), unsharded(), torch.device("cpu"):
        torch.default_generator.manual_seed(secrets.randbits(63))
        model.initialize_weights()
    return {name: getattr(*place).data for name, place in made.items()}

"""A saved config and the model's own, as transformers loads them."""

import copy
from pathlib import Path
from typing import Any

import torch
import transformers

from exactmerge.checkpoints.padding import reads_padding
from exactmerge.checkpoints.skeleton import auto_classes, quietly

Settings = dict[str, Any]


def load_pair(folder: Path, base: Path) -> tuple[Settings, Settings, bool]:
    """The last is whether the model reads its padding."""
    with quietly():
        own, whole = (transformers.AutoConfig.from_pretrained(each, trust_remote_code=False) for each in (folder, base))
        # A text model that is loaded from a larger one has only its part of the config.
        parts = (whole, *(getattr(whole, name, None) for name in whole.sub_configs))
        published = next((part for part in parts if type(part) is type(own)), whole)
        saved, plain = own.to_dict(), published.to_dict()
        settings = min([plain, *_as_built(published)], key=lambda each: _distance(saved, each))
    if own.transformers_version != transformers.__version__:  # Another release has settings that this one lacks.
        saved = _known(saved, settings)
    return saved, settings, any(reads_padding(getattr(transformers, name, None)) for name in whole.architectures or ())


def _as_built(config: Any) -> list[Settings]:
    """A class may change its config as it is built, as the decoder of an encoder and decoder does."""
    found = []
    for name in config.architectures or auto_classes(config)[:1]:
        if kind := getattr(transformers, name, None):
            with torch.device("meta"):
                found.append(kind(copy.deepcopy(config)).config.to_dict())
    return found


def _distance(one: Settings, other: Settings) -> int:
    return sum(one.get(name) != other.get(name) for name in one.keys() | other.keys())


def _known(saved: Settings, published: Settings) -> Settings:
    return {
        name: _known(value, published[name]) if _is_config(value) and _is_config(published[name]) else value
        for name, value in saved.items()
        if name in published
    }


def _is_config(value: Any) -> bool:
    return isinstance(value, dict) and "model_type" in value

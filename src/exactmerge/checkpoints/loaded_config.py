"""A saved config and the model's own, as transformers loads them."""

import copy
import functools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
import transformers

from exactmerge.checkpoints.skeleton import auto_classes, quietly, read_config
from exactmerge.checkpoints.text.padding import reads_padding

Settings = dict[str, Any]


class Pair:
    def __init__(self, folder: Path, base: Path) -> None:
        load = functools.partial(transformers.AutoConfig.from_pretrained, trust_remote_code=False)
        with quietly():
            own, whole = load(folder), load(base)
        self._published = part_like(own, whole)
        self.saved, self.published = own.to_dict(), self._published.to_dict()
        kinds = (getattr(transformers, name) for name in auto_classes(whole) if type(own) is not type(self._published))
        if any(type(own) is kind.config_class for kind in kinds):  # Its type has no classes of its own.
            self.saved = typed_like(self.saved, self.published)
        if own.transformers_version != transformers.__version__:  # Another release has settings that this one lacks.
            self.saved = _known(self.saved, self.published)
        self.reads_padding = any(reads_padding(getattr(transformers, name, None)) for name in whole.architectures or ())

    def as_built(self) -> Iterator[Settings]:
        """A class may change the published config as it is built, as the encoder of an encoder and decoder does."""
        for name in auto_classes(self._published):
            try:
                with quietly(), torch.device("meta"):
                    built = getattr(transformers, name)(copy.deepcopy(self._published)).config.to_dict()
            except Exception:  # Each class checks its config, and raises what it likes.
                continue
            yield built


def part_like(own: Any, whole: Any) -> Any:
    """A text model that is loaded from a larger one has only its part of the config."""
    parts = (whole, *(getattr(whole, name, None) for name in whole.sub_configs))
    return next((part for part in parts if type(part) is type(own)), whole)


def config_options(kind: Any, folder: Path) -> Settings:
    """For `from_pretrained` of a class that the folder's type borrows, which would read the config as its own kind."""
    model_type = transformers.PretrainedConfig.get_config_dict(folder)[0].get("model_type", "")
    if model_type not in transformers.CONFIG_MAPPING or not (own := getattr(kind, "config_class", None)):
        return {}
    with quietly():
        config = read_config(folder, model_type)
    parts = (config, config.get_text_config(), *(getattr(config, name, None) for name in config.sub_configs))
    return {"config": config} if kind.__name__ in auto_classes(config) and own not in map(type, parts) else {}


def _known(saved: Settings, published: Settings) -> Settings:
    return {
        name: _known(value, published[name]) if _is_config(value) and _is_config(published[name]) else value
        for name, value in saved.items()
        if name in published
    }


def typed_like(saved: Settings, published: Settings) -> Settings:
    parts = (name for name, value in saved.items() if _is_config(value) and _is_config(published.get(name)))
    inner = {name: typed_like(saved[name], published[name]) for name in parts}
    return saved | inner | {"model_type": published["model_type"]}


def _is_config(value: Any) -> bool:
    return isinstance(value, dict) and "model_type" in value


def is_class_for(name: str, config: Any) -> bool:
    """Another family's class may take the same tensors, and compute something else with them."""
    if isinstance(config, getattr(transformers, name).config_class):
        return True
    parts = filter(None, (getattr(config, part, None) for part in config.sub_configs))
    named = (*auto_classes(config), *(config.architectures or ()))
    return name in named or any(is_class_for(name, part) for part in parts if hasattr(part, "sub_configs"))

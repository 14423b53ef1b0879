"""A model as transformers builds it, with no memory behind its weights, and where a checkpoint's tensors go in it."""

import contextlib
import copy
import re
import warnings
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import torch
import transformers
from transformers.models.auto import modeling_auto

from exactmerge.checkpoints.config import is_fetched
from exactmerge.checkpoints.fused import by_stored_key
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Half, Tensor

HALF_DTYPES: dict[Half, torch.dtype] = {"F16": torch.float16, "BF16": torch.bfloat16}


def release_of(version: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d{1,9}", version)[:2]))


RELEASE = release_of(transformers.__version__)
# A site with plain PEFT may have an earlier one. There, a tensor that loading has converted goes unverified.
TELLS_CONVERSIONS = RELEASE >= (5, 20)

if TELLS_CONVERSIONS:
    from transformers.conversion_mapping import get_model_conversion_mapping
    from transformers.core_model_loading import (
        Chunk,
        Split,
        WeightConverter,
        WeightRenaming,
        build_glob_alternation,
        rename_source_key,
    )


@contextlib.contextmanager
def quietly() -> Iterator[None]:
    """Building classes that nobody asked for draws advice that is not meant for the user."""
    settings: Any = transformers.logging
    level = settings.get_verbosity()
    settings.set_verbosity_error()
    try:
        with warnings.catch_warnings(action="ignore"), torch.random.fork_rng(devices=[]):
            yield
    finally:
        settings.set_verbosity(level)


def check_release(job: str) -> None:
    if not TELLS_CONVERSIONS:
        raise Refused(
            f"{job} needs a newer transformers than {transformers.__version__}; run `pip install 'exactmerge[train]'`"
        )


def in_loading_order(key: str) -> Any:
    """Sorts the stored keys of one converted tensor."""
    from transformers.core_model_loading import dot_natural_key

    return dot_natural_key(key)


def cause_of(error: Exception) -> str:
    return " ".join(str(error).split())[:300] or type(error).__name__


def read_config(folder: Path, model_type: str) -> Any:
    if model_type not in transformers.CONFIG_MAPPING:
        raise Refused(
            f"transformers {transformers.__version__} does not know the model type {quote(model_type)}; upgrade it. If "
            "sites load the model with code of their own, whose modules are named as the file's keys are, take "
            "model_type out of config.json"
        )
    try:
        config = transformers.AutoConfig.from_pretrained(folder, trust_remote_code=False)
    except Exception as error:  # Each config class checks its own fields, and raises what it likes.
        raise Refused(f"transformers cannot read config.json: {cause_of(error)}") from error
    for part in (config, *(getattr(config, name, None) for name in config.sub_configs)):
        if part is not None and is_fetched(getattr(part, "_attn_implementation", None)):
            part._attn_implementation = None
    return config


def auto_classes(config: Any, task: str = "") -> list[str]:
    """The classes that the Auto classes would load: for one task, as in "CAUSAL_LM", or for any."""
    tables = (table for name, table in vars(modeling_auto).items() if name.endswith(f"{task}_MAPPING_NAMES"))
    found = (table.get(config.model_type, ()) for table in tables)
    names = (name for entry in found for name in ([entry] if isinstance(entry, str) else entry))
    return [name for name in dict.fromkeys(names) if not name.endswith("Config")]


def kept_in_float32(model: Any) -> dict[str, tuple[Half, ...]]:
    """For names in the model's state, the 16-bit dtypes in which `from_pretrained` loads that tensor as float32.

    It does so for those that the class lists, and for those that the class builds in float32 whatever its dtype.
    """
    with quietly(), torch.device("meta"):
        twin = type(model)._from_config(copy.deepcopy(model.config), dtype=torch.bfloat16)
    kept: dict[str, tuple[Half, ...]] = defaultdict(tuple)
    for half, dtype in HALF_DTYPES.items():
        if TELLS_CONVERSIONS:
            listed, _, _ = build_glob_alternation(list(plan := twin._get_dtype_plan(dtype)))
        else:
            in_f16 = twin._keep_in_fp32_modules if half == "F16" else None
            plan = [*(in_f16 or ()), *(twin._keep_in_fp32_modules_strict or ())]
            listed = re.compile("|".join(rf"(^|\.){re.escape(name)}($|\.)" for name in plan))
        for name, tensor in twin.state_dict().items():
            if tensor.dtype == torch.float32 or (tensor.is_floating_point() and plan and listed.search(name)):
                kept[name] += (half,)
    return dict(kept)


class Skeleton:
    def __init__(self, name: str, config: Any, tensors: Sequence[Tensor]) -> None:
        self.name, self._config = name, config
        self.model = self.build()
        state = self.model.state_dict(keep_vars=True)
        self.twins: dict[str, list[str]] = {}  # for each name, all the names of the same parameter
        groups: dict[int, list[str]] = defaultdict(list)
        for own, parameter in state.items():
            self.twins[own] = groups[id(parameter)]
            self.twins[own].append(own)
        self.names: dict[str, str] = {}  # by key, for the tensors that are loaded as they are stored
        self.converted: dict[str, str] = {}  # likewise for those that are split, fused or permuted on the way
        self.patterns: dict[str, str] = {}  # by key, the pattern that has each of those converted
        self.rules: dict[str, Any] = {}  # transformers' converters, by the name that each gives its result
        self._cuts: dict[str, dict[str, tuple[int, ...]]] = {}  # by key, the name and shape of each run of rows
        loaded = self._follow(tensors, state)
        loaded.update(self.model._keys_to_ignore_on_save or ())  # such as sinusoids, which are computed
        parameters = dict(self.model.named_parameters(remove_duplicate=False))
        self.missing = [own for own in parameters if loaded.isdisjoint(self.twins[own])]
        shapes = {tensor.key: tensor.shape for tensor in tensors}
        self.misshapen = [key for key, own in self.names.items() if tuple(state[own].shape) != shapes[key]]

    def loaded_as(self, key: str) -> str | None:
        return self.names.get(key) or self.converted.get(key)

    def made_with(self, first: str) -> list[str]:
        """All that one conversion makes, by the name in `converted`."""
        patterns = self.rules[first].target_patterns
        return [first.replace(patterns[0], each) for each in patterns]

    def build(self) -> Any:
        kind, config = getattr(transformers, self.name), copy.deepcopy(self._config)
        if kind.config_class is type(config.get_text_config()):
            config = config.get_text_config()
        with torch.device("meta"):
            return kind(config)

    def parts_of(self, tensor: Tensor) -> list[Tensor]:
        """The runs of rows that it is cut into as it is loaded, or else itself."""
        shapes = self._cuts.get(tensor.key, {})
        rows, widths = sum(shape[0] for shape in shapes.values()), {shape[1:] for shape in shapes.values()}
        if [(rows, *width) for width in widths] != [tensor.shape]:
            return [tensor]
        return [Tensor(name, tensor.dtype, shape, tensor.file, part_of=tensor.key) for name, shape in shapes.items()]

    def _follow(self, tensors: Sequence[Tensor], state: dict[str, Any]) -> set[str]:
        """Renames each key as `from_pretrained` does, and returns the names that get a value."""
        if not TELLS_CONVERSIONS:
            self.names.update((tensor.key, tensor.key) for tensor in tensors if tensor.key in state)
            return set(self.names)
        rules = get_model_conversion_mapping(self.model)
        renamings = [rule for rule in rules if isinstance(rule, WeightRenaming)]
        converters = [rule for rule in rules if isinstance(rule, WeightConverter)]
        prefix, loaded = self.model.base_model_prefix, set()
        for key, parts in sorted(by_stored_key(tensors).items()):
            own, pattern = rename_source_key(key, renamings, converters, prefix, state)
            if own not in state and key in state:
                own, pattern = rename_source_key(key, [], [], prefix, state)
            if own not in state:
                continue
            rule = _rule_for(key, renamings, converters) if pattern else None
            if pattern:
                self.patterns[key], self.rules[own] = pattern, rule
            loaded.update(names := self.made_with(own) if rule else [own])
            if rule and _only_cuts_rows(rule) and all(name in state for name in names):
                self._cuts[key] = {name: tuple(state[name].shape) for name in names}
            if not parts[0].part_of:
                (self.converted if pattern else self.names)[key] = own
            elif key in self._cuts and len(names) == len(parts):
                self.names.update(zip((part.key for part in parts), names, strict=True))
            else:
                self.converted.update((part.key, own) for part in parts)
        return loaded


def _rule_for(key: str, renamings: list[Any], converters: list[Any]) -> Any:
    """The pattern that matched does not tell, since each part of a model may have its own rule for one pattern."""
    renamed, _ = rename_source_key(key, renamings, [])
    return next(rule for rule in converters if rule.rename_source_key(renamed)[1])


def _only_cuts_rows(rule: Any) -> bool:
    first, *rest = rule.operations
    return not rest and type(first) in (Chunk, Split) and first.dim == 0 and len(rule.target_patterns) > 1

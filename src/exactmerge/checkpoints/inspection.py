"""What transformers and PEFT make of a checkpoint. They are asked once, when the model is created.

No weight is loaded. The answers go into the layout, so neither nodes nor sites need torch to follow them.
"""

import contextlib
import functools
import re
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import peft
import torch
import transformers
from msgspec.structs import replace
from transformers.pytorch_utils import Conv1D

from exactmerge.checkpoints.architecture import NO_LAYER, Architecture, Layer, Role, in_order
from exactmerge.checkpoints.bypassing import is_bypassed, is_only_called, is_table_read
from exactmerge.checkpoints.experts.choosing import reasons_by_key
from exactmerge.checkpoints.experts.finding import find_stacks, packs_experts
from exactmerge.checkpoints.names import Names, parameter_name
from exactmerge.checkpoints.peft import starting
from exactmerge.checkpoints.skeleton import Skeleton, auto_classes, cause_of, kept_in_float32, quietly, read_config
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Tensor

# PEFT's names and transformers'. Other tasks go unnamed, since PEFT would then train their heads unasked.
TASK_TYPES = {"CAUSAL_LM": "FOR_CAUSAL_LM", "SEQ_2_SEQ_LM": "FOR_SEQ_TO_SEQ_CAUSAL_LM"}
PACKED = "is among packed experts that transformers rearranges as it loads them, so it can have no factors"
NO_TABLE = "is used as more than a table, so its factors would act otherwise once merged. Leave it out of --targets"
CONVERTED = "is fused or reordered as transformers loads it"


class Inspection:
    def __init__(self, folder: Path, model_type: str, tensors: Sequence[Tensor], changes: dict[str, Any]) -> None:
        with quietly():
            self._config = read_config(folder, model_type)
            self._config.update(changes)
            skeletons = _skeletons(self._config, tensors)
            if len(parts := [part for tensor in tensors for part in skeletons[0].parts_of(tensor)]) > len(tensors):
                tensors, skeletons = parts, _skeletons(self._config, parts)
            self._own = skeletons[0]
            _check_loads(self._own)
            self.architecture = self._describe(tensors, skeletons)

    def objections(self, layout: Layout) -> dict[str, str]:
        """For each module of the layout that a pulled adapter would not reach, the reason."""
        with quietly():
            if not self._objection(layout):
                return {}
            alike = defaultdict(list)
            for matrix in layout.matrices:
                alike[re.sub(r"\d+", "", matrix.module)].append(matrix)
            found = [(group, self._objection(replace(layout, matrices=tuple(group)))) for group in alike.values()]
        return {matrix.module: reason for group, reason in found if reason for matrix in group}

    def check_extras(self, layout: Layout) -> None:
        """Refuse extras with which PEFT would train anything that no upload carries."""
        with quietly():
            try:
                saved = self._round_trip(layout, starting.whole_options(layout))
            except Exception as error:
                raise Refused(f"PEFT cannot train these extras: {cause_of(error)}") from error
        names, keys = Names(layout), {matrix.key for matrix in layout.matrices if matrix.whole}
        for name in (parameter_name(key.removeprefix(starting.KEY_PREFIX)) for key in saved if ".lora_" not in key):
            if names.key(*name.rpartition(".")[::2]) not in keys:
                raise Refused(
                    f"with these extras sites would train {name}, which the checkpoint does not store as such"
                )

    def _objection(self, layout: Layout) -> str | None:
        try:
            saved = self._round_trip(layout, {})
        except Exception as error:  # PEFT and each model raise what they like.
            return cause_of(error)
        wanted = {key for keys in starting.factor_keys(layout, range(len(layout.matrices))).values() for key in keys}
        odd = min(wanted ^ saved, default=None)
        return odd and f"its name also leads PEFT to {odd.removeprefix(starting.KEY_PREFIX)}"

    def _round_trip(self, layout: Layout, options: dict[str, Any]) -> set[str]:
        """Makes an adapter like a pulled one, and returns the keys that PEFT saves and loads again."""
        targets = starting.target_options(layout, [matrix for matrix in layout.matrices if not matrix.whole])
        config = peft.LoraConfig(task_type=layout.task_type, r=1, **targets, **options)
        with torch.device("meta"):
            model = peft.get_peft_model(self._own.build(), config)
        saved = peft.get_peft_model_state_dict(model, save_embedding_layers=False)
        loaded: Any = peft.set_peft_model_state_dict(model, saved)
        if lost := [key for key in loaded.unexpected_keys if ".lora_" in key]:
            raise ValueError(f"it saves factors that it then loads as {lost[0]}")
        return set(saved)

    def _describe(self, tensors: Sequence[Tensor], skeletons: Sequence[Skeleton]) -> Architecture:
        own, whole = self._own, [each for each in skeletons if not each.missing and not each.misshapen]
        causal = auto_classes(self._config, TASK_TYPES["CAUSAL_LM"])
        text = next((each for each in whole if each.name in causal), own)
        kept, loaded = kept_in_float32(own.model), own.names | own.converted
        used = {key for each in skeletons for key in (*each.names, *each.converted)}
        named = [
            replace(
                tensor,
                names=_names(tensor.key, whole),
                not_in=kept.get(loaded.get(tensor.key, ""), ()),
                unused=tensor.key not in used,
            )
            for tensor in tensors
        ]
        reasons = {tensor.key: reason for tensor in tensors if (reason := _why_no_layer(own, tensor))}
        heads, layers = _heads(own.model), {}
        for tensor in named:
            name = own.names.get(tensor.key, "")
            module = (name or tensor.key).removesuffix(".weight")
            if name.endswith(".weight"):
                role = _role(own.model.get_submodule(module), heads)
                layers[module] = Layer(module, role, tensor)
                if role != "other" and is_bypassed(own.model, module):
                    why_not = "is not called by the model, which reads its weight, so factors there would do nothing"
                    layers[module] = Layer(module, "other", tensor, why_not)
                elif role == "embedding" and is_table_read(own.model, module):
                    why_not = "is also used as a matrix, where its factors would not act until they were merged"
                    layers[module] = Layer(module, "other", tensor, why_not)
            elif not name and tensor.key.endswith(".weight"):
                layers.setdefault(module, Layer(module, "other", tensor, reasons[tensor.key]))
        bare = [layer for layer in layers.values() if (layer.role, layer.why_not) == ("other", NO_LAYER)]
        stacks = find_stacks(own, text, whole, tensors, [it for it in bare if is_only_called(own.model, it)])
        stacked = reasons_by_key(stacks)
        layers = {module: layer for module, layer in layers.items() if layer.tensor.key not in stacked}
        reasons |= stacked
        shared = (name for name, twins in own.twins.items() if len(twins) > 1 and name.endswith(".weight"))
        tasks = (task for task, auto in TASK_TYPES.items() if own.name in auto_classes(self._config, auto))
        return Architecture(
            named,
            in_order(list(layers.values())),
            tuple(name.removesuffix(".weight") for name in shared),
            next(tasks, None),
            own.name,
            tuple((each.name, each.missing[0]) for each in skeletons if each.missing),
            own.names,
            {key: name for key, name in text.names.items() if name != own.names.get(key)},
            reasons,
            stacks=stacks,
        )


def _skeletons(config: Any, tensors: Sequence[Tensor]) -> list[Skeleton]:
    """First the model's own class: the one that the config names, or else the one that fits the tensors best."""
    named = [name for name in config.architectures or () if hasattr(transformers, name)][:1]
    try:
        skeletons = [Skeleton(name, config, tensors) for name in named]
    except Exception as error:
        raise Refused(f"transformers cannot build {named[0]} from config.json: {cause_of(error)}") from error
    others = []
    for name in auto_classes(config):
        with contextlib.suppress(Exception):  # No site can load such a class either.
            others += [] if name in named else [Skeleton(name, config, tensors)]
    skeletons += sorted(others, key=lambda each: (len(each.missing), -len(each.names), -len(each.twins)))
    if not skeletons:
        raise Refused(f"transformers cannot build a {config.model_type} model from config.json")
    return skeletons


def _check_loads(own: Skeleton) -> None:
    if own.missing:
        raise Refused(
            f"the checkpoint lacks {len(own.missing)} weights of {own.name}, such as {own.missing[0]}, so each site "
            "would draw its own at random. Give a new head with --task, or load the model once and create it from "
            "what save_pretrained writes"
        )
    if own.misshapen:
        raise Refused(f"tensor {quote(own.misshapen[0])} does not have the shape that config.json gives it")


def _names(key: str, skeletons: Sequence[Skeleton]) -> tuple[str, ...]:
    found = [(each, each.names[key]) for each in skeletons if key in each.names]
    return tuple(dict.fromkeys(name for each, own in found for name in (own, *each.twins[own])))


def _why_no_layer(own: Skeleton, tensor: Tensor) -> str | None:
    """If the model does not hold the tensor as it is stored, or holds it with those of other experts."""
    name = own.loaded_as(tensor.key)
    if name is None:
        return f"is no part of {own.name}"
    if packs_experts(own.model, name):
        return PACKED
    return CONVERTED if tensor.key in own.converted else None


def _heads(model: Any) -> list[Any]:
    """The layers that give the model's answer: over its vocabulary, or over its labels."""
    parts = [part for part in model.modules() if isinstance(part, transformers.PreTrainedModel)]
    heads = [part.get_output_embeddings() for part in parts]  # type: ignore[no-untyped-call]
    body = set(model.base_model.modules())
    answers = (model.config.num_labels, getattr(model.config, "vocab_size", None))
    return heads + [
        each for each in model.modules() if each not in body and getattr(each, "out_features", 0) in answers
    ]


def _role(layer: Any, heads: Sequence[Any]) -> Role:
    if isinstance(layer, Conv1D):
        return "conv1d"
    if isinstance(layer, torch.nn.Linear) and _acts_plainly(layer, torch.nn.Linear):
        return "output_head" if layer in heads else "linear"
    if isinstance(layer, torch.nn.Embedding) and _acts_plainly(layer, torch.nn.Embedding):
        return "embedding"
    return "other"


def is_more_than_a_table(model: Any, module: str) -> bool:
    """Of an embedding that an earlier release made a target, though no merge equals its training."""
    layer = dict(model.named_modules()).get(module)
    if not isinstance(layer, torch.nn.Embedding):
        return False
    return not _acts_plainly(layer, torch.nn.Embedding) or is_table_read(model, module)


def _acts_plainly(layer: Any, plain: Any) -> bool:
    """Whether the layer computes what PEFT takes it to. Routers and position tables inherit, and do something else."""
    if type(layer).forward is plain.forward:
        return True
    rows, columns = layer.weight.shape
    ones = functools.partial(torch.ones_like, device="cpu", dtype=torch.float32)
    state = {
        name: 2 * ones(each) for name, each in (*layer.named_buffers(), *layer.named_parameters()) if each.ndim < 2
    }
    # A norm or a clamp may leave even rows as they are. These are random, and share their memory.
    drawn = 3 * torch.randn(rows + columns, generator=torch.Generator().manual_seed(0))
    state["weight"] = drawn.as_strided((rows, columns), (1, 1))
    if plain is torch.nn.Linear:
        inputs = torch.eye(2, columns)[None]
        expected = torch.nn.functional.linear(inputs, state["weight"], state.get("bias"))
    else:
        inputs = torch.tensor([[1, 0]])
        expected = state["weight"][inputs] * state.get("embed_scale", getattr(layer, "embed_scale", 1))
    try:
        return torch.allclose(torch.func.functional_call(layer, state, (inputs,)), expected)
    except Exception:  # It takes other arguments, or gives more than a tensor.
        return False

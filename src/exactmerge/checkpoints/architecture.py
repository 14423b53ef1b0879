"""A checkpoint as the model that a site loads: its layers, their names and kinds, and which of them are tied."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Struct

from exactmerge.checkpoints.orientation import are_conv1d
from exactmerge.formats.layout import Matrix, Tensor

Role = Literal["linear", "conv1d", "embedding", "output_head", "other"]
Stack = tuple[Matrix, ...]  # of one bare parameter: its experts, or a router alone
MATRIX_DTYPES = ("F32", "F16", "BF16")
NO_LAYER = "is not a linear layer or an embedding"


class ModelConfig(Struct, frozen=True):
    """The part of config.json that matters without transformers."""

    model_type: str | None = None
    tie_word_embeddings: bool | None = None
    fan_in_fan_out: bool | None = None  # whether the layers are Conv1D, for a model with code of its own


@dataclass(frozen=True, slots=True)
class Layer:
    module: str
    role: Role
    tensor: Tensor
    why_not: str = NO_LAYER  # if the role is "other"

    def matrix(self, alias: str | None) -> Matrix:
        kind = "linear" if self.role == "output_head" else self.role
        rows, columns = self.tensor.shape if kind == "linear" else self.tensor.shape[::-1]
        return Matrix(self.tensor.key, self.module, kind, self.tensor.dtype, rows, columns, alias)  # type: ignore[arg-type]


@dataclass(frozen=True, slots=True)
class Architecture:
    tensors: Sequence[Tensor]
    layers: Sequence[Layer]  # every module with a weight
    tied: tuple[str, ...] = ()
    task_type: str | None = None
    model_class: str | None = None
    partial_classes: tuple[tuple[str, str], ...] = ()
    own_names: Mapping[str, str] | None = None  # by key, in `model_class`; None where the keys are the names
    aliases: Mapping[str, str] = field(default_factory=dict)  # by key: other names in the text model
    why_not: Mapping[str, str] = field(default_factory=dict)  # by key, for tensors that are no layer's weight as loaded
    stacks: Sequence[Stack] = ()

    def name_of(self, tensor: Tensor) -> str | None:
        """None if the model does not load it as it is."""
        return tensor.key if self.own_names is None else self.own_names.get(tensor.key)

    def matrix(self, layer: Layer) -> Matrix:
        alias = self.aliases.get(layer.tensor.key)
        return layer.matrix(alias and alias.removesuffix(".weight"))


def ends_in(module: str, target: str) -> bool:
    return module == target or module.endswith(f".{target}")


def in_order(layers: Sequence[Layer]) -> list[Layer]:
    """By name, with numbers compared as numbers."""
    return sorted(layers, key=lambda layer: re.sub(r"\d+", lambda number: number[0].zfill(12), layer.module))


# A model with code of its own has only its keys to show what its layers are.
EMBEDDING = re.compile(r"embed_(tokens|in)|(tok_|word_)?embeddings?|shared|wte|wpe")
OUTPUT_HEAD = re.compile(r"(.+\.)?lm_head|embed_out|output(_projection|_layer)?|head|score|classifier")
TABLE = re.compile(r".*(norm|_embed|embeddings?|_positions|attention_bias)|ln(_\w+)?|norm_?\w+")
EITHER = (
    "could be a Linear or a Conv1D layer, since the model has both, and a wrong guess would merge its change "
    'transposed. Say which with "fan_in_fan_out" in config.json'
)


def from_keys(tensors: Sequence[Tensor], config: ModelConfig, code: str) -> Architecture:
    """For a model that is not one of transformers': each module is named as its weight's key is."""
    weights = {tensor.key.removesuffix(".weight"): tensor for tensor in tensors if tensor.key.endswith(".weight")}
    roles = {module: _role(module, tensor) for module, tensor in weights.items()}
    products = [module for module, role in roles.items() if role == "linear"]
    kinds = are_conv1d(products, {tensor.key: tensor.shape for tensor in tensors}, code, config.fan_in_fan_out)
    roles |= {module: "conv1d" for module, is_conv1d in kinds.items() if is_conv1d}
    layers = [
        Layer(module, "other", tensor, EITHER)
        if kinds.get(module, False) is None
        else Layer(module, roles[module], tensor)
        for module, tensor in weights.items()
    ]
    return Architecture(tensors, in_order(layers), _tied(layers, config.tie_word_embeddings))


def _tied(layers: Sequence[Layer], setting: bool | None) -> tuple[str, ...]:
    """A config may leave out that they are tied, which was long the default. Then the file has only one of the pair."""
    embeddings, heads = ([each.module for each in layers if each.role == role] for role in ("embedding", "output_head"))
    if setting and embeddings:
        return (*embeddings, *(heads or ["lm_head"]))
    if setting is False:
        return ()
    if not embeddings:
        return tuple(head for head in heads if ends_in(head, "lm_head"))
    words = [module for module in embeddings if not ends_in(module, "wpe")]
    return (*words, "lm_head") if words and not heads else ()


def _role(module: str, tensor: Tensor) -> Role:
    name = module.rpartition(".")[2]
    if len(tensor.shape) != 2:
        return "other"
    if OUTPUT_HEAD.fullmatch(module):
        return "output_head"
    if EMBEDDING.fullmatch(name):
        return "embedding"
    if TABLE.fullmatch(name):
        return "other"
    return "linear"

"""A PEFT model in memory, sorted by the layout into factors, extras and base."""

import re
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch
from torch import Tensor
from transformers import PreTrainedModel

from exactmerge.arithmetic.types import Array, Factors
from exactmerge.checkpoints.bypassing import built_in_tokens
from exactmerge.checkpoints.experts.factors import by_expert, split
from exactmerge.checkpoints.names import Names
from exactmerge.formats.layout import Layout
from exactmerge.formats.proof import Casts, Marks, Trained, mark
from exactmerge.verify.trainer.comparing import SAVED_AS, cast, quantized_bits
from exactmerge.verify.trainer.shards import Weight, buffers_of, weights_of

WRAPPER = re.compile(r"(?<![^.])(_orig_mod|_\w+_wrapped_module|base_layer|original_module)\.")
FACTOR = re.compile(r"(.+)\.lora_(?:embedding_)?([AB])\.([^.]+)(?:\.weight)?")
COPY = re.compile(r"\.modules_to_save\.([^.]+)")


class Pair(NamedTuple):
    b: Tensor
    a: Tensor
    scale: float

    def of_each(self, experts: int) -> list["Pair"]:
        return [Pair(b, a, self.scale) for b, a in zip(*by_expert(self.b, self.a, experts), strict=True)]


class Adapted(NamedTuple):
    layer: Any  # PEFT's
    b: Weight
    a: Weight


class Held:
    """A parameter that packs experts goes by the number of its first matrix, and its factors stay packed."""

    def __init__(self, model: torch.nn.Module, layout: Layout) -> None:
        names = Names(layout)
        layers: dict[str, Any] = {
            _adapted_name(path, each): each for path, each in model.named_modules() if "lora_A" in each._modules
        }
        self.layout = layout
        self.model: Callable[[], Any] = weakref.ref(model)
        self.config = model.config if isinstance(model, PreTrainedModel) else None
        self.active = sorted({name for each in layers.values() for name in each.active_adapters if name in each.r})
        self.adapted: dict[int, Adapted] = {}
        self.extras: dict[int, Weight] = {}
        self.base: dict[str, Weight] = {}  # with the buffers, by the model's own names
        self.keys: dict[str, str] = {}  # of the base's tensors and the extras, as far as the layout names them
        self.matrices: dict[int, str] = {}  # the names of the layout's, adapted or not
        factors, self.weights = self._sort(model)
        for name, weight in self.weights.items():
            if name in names.stacks:
                self.base[name], self.matrices[names.stacks[name]] = weight, name
                weight.is_rebound = True
                continue
            key = None
            if weight.is_saved and (key := names.copied_key(*name.rpartition(".")[::2]) or names.integer_key(name)):
                self.keys[name] = key
            if key and names.is_whole(key) and weight.shape == names.shapes[key] and not quantized_bits(weight):
                self.extras[names.matrices[key]] = weight
                continue
            if weight.is_idle:
                continue
            self.base[name] = weight
            if key in names.matrices:
                self.matrices[names.matrices[key]] = name
        for matrix, name in self.matrices.items():
            if sides := factors.get(module := name.removesuffix(".weight")):
                self.adapted[matrix] = Adapted(layers[module], sides["B"], sides["A"])
        self.is_sharded = any(weight.is_shard for _, weight in self.trained_weights())

    def _sort(self, model: torch.nn.Module) -> tuple[dict[str, dict[str, Weight]], dict[str, Weight]]:
        factors: dict[str, dict[str, Weight]] = {}
        others, copies, modules = {}, {}, dict(model.named_modules())
        for path, weight in (*weights_of(model), *buffers_of(model)):
            name = WRAPPER.sub("", path)
            if factor := FACTOR.fullmatch(name):
                if factor[3] in self.active[:1]:
                    layer = path.rpartition(".lora_")[0]
                    factors.setdefault(_adapted_name(layer, modules[layer]), {})[factor[2]] = weight
            elif copy := COPY.search(name):
                if copy[1] in self.active:
                    copies[COPY.sub("", name)] = weight
            elif ".lora_" not in name:
                others[name] = weight
        return factors, others | copies

    def fits(self) -> bool:
        """Whether this is the layout's architecture at all."""
        specs = self.layout.matrices
        return bool(self.adapted) and all(
            (each.b.shape[0], each.a.shape[-1]) == (specs[matrix].rows, specs[matrix].columns)
            for matrix, each in self.adapted.items()
        )

    def tokens(self) -> dict[str, Any]:
        return {WRAPPER.sub("", place): token for place, token in built_in_tokens(self.model()).items()}

    def is_deleted(self) -> bool:
        return any(self.active[0] not in layer.r for layer, _, _ in self.adapted.values())

    def settings(self) -> list[tuple[Any, ...]]:
        """All but the weights that decides what the adapter adds."""
        return [
            (layer.scaling.get(self.active[0]), layer.disable_adapters, layer.merged, *layer.active_adapters)
            for layer, _, _ in self.adapted.values()
        ]

    def scales(self) -> list[float]:
        return [layer.scaling[self.active[0]] for layer, _, _ in self.adapted.values()]

    def pair(self, matrix: int) -> Pair | None:
        if not (each := self.adapted.get(matrix)):
            return None
        return Pair(each.b.values(), each.a.values(), float(each.layer.scaling[self.active[0]]))

    def trained_weights(self) -> Iterator[tuple[int, Weight]]:
        for matrix, each in self.adapted.items():
            yield from ((matrix, each.b), (matrix, each.a))
        yield from self.acting_extras().items()

    def acting_extras(self) -> dict[int, Weight]:
        return {matrix: weight for matrix, weight in self.extras.items() if not weight.is_idle}

    def factors(self, casts: Casts = ()) -> dict[int, Factors]:
        """Of every matrix, as an upload has them. A shard may end within an expert's rows, so it stays packed."""
        stacks = {at: self.layout.stack(at)[: 1 if self.is_sharded else None] for at in self.adapted}
        pairs = {stack: pair for matrix, stack in stacks.items() if (pair := self.pair(matrix))}
        return {
            matrix: Factors(*own, scale, 0)
            for stack, (b, a, scale) in pairs.items()
            for matrix, own in zip(stack, split(_array(b, casts), _array(a, casts), len(stack)), strict=True)
        }

    def trained(self) -> Trained:
        return {**self.factors(), **{at: _array(weight.values(), ()) for at, weight in self.acting_extras().items()}}

    def factor_marks(self) -> Marks:
        return tuple(mark(self.factors(casts)) for casts in SAVED_AS)

    def extra_marks(self, matrix: int) -> Marks:
        return tuple(mark({matrix: _array(self.extras[matrix].values(), casts)}) for casts in SAVED_AS)


def _adapted_name(path: str, layer: Any) -> str:
    """Of what one of PEFT's layers adapts: a module, or a bare parameter that is not its module's weight."""
    return (WRAPPER.sub("", f"{path}.") + getattr(layer, "parameter_name", "weight")).removesuffix(".weight")


def _array(values: Tensor, casts: Casts) -> Array:
    return cast(values, casts).float().cpu().numpy()

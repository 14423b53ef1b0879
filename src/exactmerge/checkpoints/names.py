"""Finds the base's tensors by the names of a loaded model's modules, which depend on the class that was loaded."""

import functools
import re
from collections import defaultdict

from exactmerge.arithmetic.types import FLOATS
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Matrix

# Where a layout has no names from transformers, a site may still load the model with or without its head.
BODIES = ("model", "transformer", "bert", "roberta", "biogpt", "distilbert", "electra", "gpt_neox")
# Wrappers that leave their names in a state dict: torch.compile, gradient checkpointing and FSDP.
WRAPPERS = {"_orig_mod", "_checkpoint_wrapped_module", "_fsdp_wrapped_module"}


class Names:
    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        self.matrices = {matrix.key: number for number, matrix in enumerate(layout.matrices) if not matrix.parameter}
        # The first matrix of each bare parameter, by any of its names.
        self.stacks = {name: number for number, matrix in enumerate(layout.matrices) for name in matrix.names}
        self.shapes = {tensor.key: tensor.shape for tensor in layout.tensors if tensor.dtype in FLOATS}
        self._names = {tensor.key: tensor.names for tensor in layout.tensors}
        # Later entries win. A key is a name too, for releases of transformers that rename nothing.
        self._keys = {name: key for key in self.shapes for name in self._with_bare(key)[1:]}
        self._keys |= {key: key for key in self.shapes}
        # Tensors that a class ties list the same names, though it leaves them apart if they differ, as in Flan-T5.
        # A name then follows the tensor that lists it earliest: its own, or else the first of the tie.
        claims = [(place, name, key) for key in self.shapes for place, name in enumerate(self._names[key])]
        self._keys |= {name: key for _, name, key in sorted(claims, key=lambda claim: -claim[0])}
        self._keys |= {_parameter(matrix): matrix.key for matrix in layout.matrices if not matrix.parameter}

    def spellings(self, spec: Matrix) -> list[str]:
        """The names that a matrix's layer may have in a loaded model; for a whole tensor, those of its parameter."""
        names = dict.fromkeys([*self._with_bare(_parameter(spec)), *self._names[spec.key], spec.key])
        return [name if spec.whole else name.removesuffix(".weight") for name in names]

    def key(self, module: str, parameter: str = "weight") -> str | None:
        names = self._with_bare(f"{module}.{parameter}" if module else parameter)
        return next((self._keys[name] for name in names if name in self._keys), None)

    def integer_key(self, name: str) -> str | None:
        """Of a tensor that holds no floats, if it is stored under its own name."""
        keys = (tensor.key for tensor in self.layout.tensors if tensor.dtype not in FLOATS)
        return next((key for key in keys if not set(self._with_bare(key)).isdisjoint(self._with_bare(name))), None)

    def under_other_wrappers(self, module: str) -> str:
        """The model's name for a layer that another library nests in its own way. Failing that, the name as given."""
        if self.key(module):
            return module
        found = self._by_unwrapped.get(_unwrapped(f"{module}.weight"), set())
        if len(found) != 1:
            return module
        (key,) = found
        return (self._names[key] or [key])[0].removesuffix(".weight")

    @functools.cached_property
    def _by_unwrapped(self) -> dict[str, set[str]]:
        keys = defaultdict(set)
        for name, key in self._keys.items():
            keys[_unwrapped(name)].add(key)
        return keys

    def is_whole(self, key: str) -> bool:
        return key in self.matrices and self.layout.matrices[self.matrices[key]].whole

    def is_stacked(self, key: str) -> bool:
        return any(self.layout.matrices[matrix].parameter for matrix in self.layout.trained.get(key, ()))

    def is_frozen(self, module: str) -> bool:
        """Whether this is a layer of the base that no round changes."""
        return (key := self.key(module)) is not None and key not in self.layout.trained

    def is_tied(self, module: str) -> bool:
        return any(set(self._with_bare(module)) & set(self._with_bare(tied)) for tied in self.layout.tied)

    def matrix(self, module: str) -> int:
        """The matrix that this module's factors belong to."""
        if self.is_tied(module):
            raise Refused(
                f"{quote(module)} has factors, but its weight is tied to another layer's (tie_word_embeddings), so no "
                "merge equals the model that was trained. Leave it out of target_modules"
            )
        key = self.key(module)
        if key is None:
            raise Refused(f"module {quote(module)} is not in the base model; was the adapter made for another model?")
        if self.is_stacked(key):
            raise Refused(
                f"module {quote(module)} has factors as a layer, as under transformers 4, but the model adapts packed "
                "experts and routers with target_parameters. Train with the PEFT and transformers of exactmerge[train]"
            )
        if key not in self.matrices or self.is_whole(key):
            raise Refused(f"module {quote(module)} is not among the model's targets; leave it out of target_modules")
        return self.matrices[key]

    def copied_key(self, module: str, parameter: str) -> str | None:
        """A tied pair is stored once, under either name."""
        twins = self.layout.tied if parameter == "weight" and self.is_tied(module) else ()
        return next(filter(None, (self.key(name, parameter) for name in (module, *twins))), None)

    def _with_bare(self, name: str) -> list[str]:
        body, _, rest = name.partition(".")
        return [name, rest] if body in BODIES and not self.layout.model_class else [name]


def parameter_name(saved: str) -> str:
    """The model's own name for a parameter that PEFT or a script has wrapped."""
    saved = ".".join(part for part in saved.split(".") if part not in WRAPPERS)
    return re.sub(r"\.(base_layer|original_module|modules_to_save(\.default)?)(?=\.)", "", saved)


def _unwrapped(name: str) -> str:
    return re.sub(r"^((model|language_model|transformer)\.)+", "", name)


def _parameter(spec: Matrix) -> str:
    return spec.module if spec.whole else f"{spec.module}.weight"

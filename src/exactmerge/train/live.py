"""A model that stays in memory while the versions change under it.

Each matrix acts as the shared base, plus the frozen tail, plus the adapter that is trained. The tail stays in factors,
so nothing is rounded beyond the shared base itself.
"""

import warnings
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from peft import LoraConfig, LoraModel, get_peft_model

from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.rounding import narrow
from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Head
from exactmerge.checkpoints import starting
from exactmerge.checkpoints.names import Names
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.errors import Refused
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.train import frozen, tail

ADAPTER_NAME = "default"
DTYPES = {
    torch.bfloat16: BFLOAT16,
    torch.float16: np.dtype(np.float16),
    torch.float32: np.dtype(np.float32),
    torch.float64: np.dtype(np.float64),
}


@dataclass(frozen=True)
class Lora:
    """The shape of a site's adapter."""

    rank: int
    matrices: tuple[int, ...]
    alpha: float | None = None  # by default, what makes the scale 2
    rslora: bool = False
    dropout: float = 0.0


class LiveModel:
    def __init__(self, model: Any, layout: Layout) -> None:
        self.model = model  # A PeftModel around the given one, once there is an adapter.
        self._layout = layout
        modules = dict(model.named_modules())
        names = Names(layout)
        self._names = [_own_name(modules, spec, names) for spec in layout.matrices]
        self._layers = [modules[name] for name in self._names]
        self._lora: Lora | None = None
        self._wrappers: dict[int, Any] = {}
        self._body = model
        for layer, spec in zip(self._layers, layout.matrices, strict=True):
            tail.install(layer, spec.kind)
        frozen.hold_statistics(model)
        self.weights = [f"{name}.weight" for name in self._names]  # The matrices' names in the state dict.
        self._watch = frozen.Watch(self._frozen_state())

    def set_base(self, matrix: int, values: Array) -> None:
        weight = self._layers[matrix].weight
        if DTYPES[weight.dtype] != values.dtype:
            values = narrow(values, DTYPES[weight.dtype], len(self._layers) + matrix)
        tensor = _tensor(values)
        with torch.no_grad():
            weight.copy_(tensor.T if self._layout.matrices[matrix].transposed else tensor)
        self._watch.note(self.weights[matrix], weight)

    def attach(self, lora: Lora, stamp: Stamp) -> None:
        """Give the model an adapter of this shape. It keeps its parameters if the shape is the same as before."""
        if lora != self._lora or not self._attached():
            base = LoraModel.unload(self.model.base_model) if self._attached() else self._body  # The tails stay.
            alpha = starting.default_alpha(lora.rank, lora.rslora) if lora.alpha is None else lora.alpha
            config = LoraConfig(
                task_type=self._layout.task_type,
                r=lora.rank,
                lora_alpha=alpha,  # type: ignore[arg-type]  # PEFT takes fractions too.
                use_rslora=lora.rslora,
                lora_dropout=lora.dropout,
                target_modules=[self._names[matrix] for matrix in lora.matrices],
            )
            with warnings.catch_warnings():
                warnings.filterwarnings("ignore", "fan_in_fan_out")  # PEFT sets it for each layer, and says so.
                self.model = get_peft_model(base, config)
            self.model.base_model.__class__ = tail.TailedLoraModel
            self._wrappers = {matrix: base.get_submodule(self._names[matrix]) for matrix in lora.matrices}
            self._lora = lora
        # So a folder that the user saves from this model can be pushed like any other.
        self.model.peft_config[ADAPTER_NAME].revision = stamp.text()

    def set_head(self, matrix: int, head: Head, stamp: Stamp) -> None:
        """Split the head between the adapter and the tail."""
        layer, start_rank = self._layers[matrix], stamp.start_rank(self._layout, matrix)
        b, a = (_tensor(values).to(layer.weight.device) for values in (head.b[:, start_rank:], head.a[start_rank:]))
        layer.tail_b, layer.tail_a = (b, a) if b.any() else (None, None)
        if matrix in self._wrappers:
            wrapper = self._wrappers[matrix]
            leading = Head(head.b[:, :start_rank], head.a[:start_rank])
            # A fresh adapter must explore new directions each round, even though a Trainer reseeds torch each time.
            seed = matrix if start_rank else int(torch.randint(1 << 62, ())) + stamp.version
            factors = starting_factors(leading, wrapper.r[ADAPTER_NAME], wrapper.scaling[ADAPTER_NAME], seed)
            self.set_factors(matrix, *factors)

    def set_factors(self, matrix: int, b: Array, a: Array) -> None:
        with torch.no_grad():
            for parameter, values in zip(self._parameters(matrix), (b, a), strict=True):
                parameter.copy_(_tensor(values))
                parameter.grad = None

    def records(self, stamp: Stamp) -> list[Factors | None]:
        """A copy of the adapter, as an upload has it."""
        records: list[Factors | None] = [None] * len(self._layers)
        for matrix, wrapper in self._wrappers.items():
            b, a = (factor.detach().to("cpu", torch.float32, copy=True).numpy() for factor in self._parameters(matrix))
            records[matrix] = Factors(b, a, wrapper.scaling[ADAPTER_NAME], stamp.start_rank(self._layout, matrix))
        return records

    def check(self) -> None:
        """Refuse a model that differs from its version in anything that an upload leaves out."""
        if not self._attached() or any(wrapper.merged for wrapper in self._wrappers.values()):
            raise Refused("the adapter has been merged into the model; push first, or merge a copy.deepcopy of it")
        state = self._frozen_state()
        frozen.refuse(self._watch.changes(state))
        frozen.refuse({name: "is set to train" for name, tensor in state.items() if tensor.requires_grad})

    def spoiled(self) -> list[int]:
        """The matrices that are no longer as they were set, as after a merge. Any other change is refused."""
        for wrapper in self._wrappers.values() if self._attached() else ():
            if wrapper.merged:
                wrapper.unmerge()
        changes = self._watch.changes(self._frozen_state())
        matrices = [matrix for matrix, name in enumerate(self.weights) if changes.get(name) == frozen.CHANGED]
        mended = {self.weights[matrix] for matrix in matrices}
        frozen.refuse({name: change for name, change in changes.items() if name not in mended})
        return matrices

    def _attached(self) -> bool:
        wrappers = self._wrappers.items()
        return bool(wrappers) and all(self._body.get_submodule(self._names[i]) is each for i, each in wrappers)

    def _frozen_state(self) -> dict[str, torch.Tensor]:
        factors = {id(parameter) for matrix in self._wrappers for parameter in self._parameters(matrix)}
        state = frozen.state_of(self._body).items()
        return {name.replace(".base_layer.", "."): tensor for name, tensor in state if id(tensor) not in factors}

    def _parameters(self, matrix: int) -> tuple[torch.Tensor, torch.Tensor]:
        wrapper = self._wrappers[matrix]
        if self._layout.matrices[matrix].kind == "embedding":
            return wrapper.lora_embedding_B[ADAPTER_NAME], wrapper.lora_embedding_A[ADAPTER_NAME]
        return wrapper.lora_B[ADAPTER_NAME].weight, wrapper.lora_A[ADAPTER_NAME].weight


def _own_name(modules: dict[str, Any], spec: Matrix, names: Names) -> str:
    name = next((name for name in names.spellings(spec) if name in modules), None)
    weight = getattr(modules[name], "weight", None) if name else None
    if name is None or weight is None or weight.dtype not in DTYPES or tuple(weight.shape) != spec.stored_shape:
        raise Refused(
            f"the loaded model has no plain layer {spec.module} of the checkpoint's shape. Load the folder that "
            "`load` is given, with the class that its config names, and add neither PEFT nor tokens"
        )
    return name


def _tensor(values: Array) -> torch.Tensor:
    if values.dtype == BFLOAT16:
        return torch.from_numpy(np.array(values.view(np.int16), order="C")).view(torch.bfloat16)
    return torch.from_numpy(np.array(values, order="C"))

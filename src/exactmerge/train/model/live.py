"""A model that stays in memory while the versions change under it.

Each matrix acts as the shared base, plus the frozen tail, plus the adapter that is trained. The tail stays in factors,
so nothing is rounded beyond the shared base itself. Only packed experts have theirs in their weights.
"""

import contextlib
import functools
import re
import warnings
import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import torch
from peft import LoraConfig, LoraModel, get_peft_model
from transformers.pytorch_utils import Conv1D

from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.rounding import narrow
from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.checkpoints.experts.factors import by_expert, pack
from exactmerge.checkpoints.inspection import NO_TABLE, is_more_than_a_table
from exactmerge.checkpoints.names import Names, parameter_name
from exactmerge.checkpoints.peft import starting
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.peft.whole import whole_factors
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.train.model import experts, extras, frozen, hooks, tail, watch, wrappers
from exactmerge.train.model.averaging import keep_averaging
from exactmerge.train.model.precision import IN_HALVES, Precision
from exactmerge.train.model.tail import ADAPTER_NAME
from exactmerge.train.model.weights import (
    DTYPES,
    Quantized,
    as_array,
    as_arrays,
    as_tensor,
    put_quantized,
    quantize,
    quantized_bits,
    scales_of,
    shape_of,
)
from exactmerge.verify.starts import Start

REFERENCE_NAME = "ref"  # of the frozen copy of the adapter that TRL's trainers add
UNUSED = ".original_module."  # PEFT keeps a copy of each module that is trained whole.
SCALES = "'s scale"  # After a quantized weight's name, it names that weight's scales.

# PEFT's name for a tensor of a further adapter, such as the frozen reference that TRL's trainers add.
OTHER_ADAPTER = re.compile(rf"\.(lora_\w+|modules_to_save)\.(?!{ADAPTER_NAME}(\.|$))")


@dataclass(frozen=True)
class Lora:
    """The shape of a site's adapter."""

    rank: int
    matrices: tuple[int, ...]
    alpha: float | None = None  # by default, `starting.default_alpha`
    rslora: bool = False
    dropout: float = 0.0


class LiveModel:
    """Matrices may be set from several threads at once, so a setter writes only its own matrix's values.

    Experts share their parameters, and two threads that clear one gradient may free it twice.
    """

    def __init__(self, model: Any, layout: Layout) -> None:
        self.model = self._body = model  # A PeftModel around the given one, once there is an adapter.
        self.layout, names, state = layout, Names(layout), frozen.state_of(model)
        # Each matrix's name in the state dict. A class may lack some, as a text model lacks its vision tower.
        found = {number: _find(state, spec, names) for number, spec in enumerate(layout.matrices) if not spec.parameter}
        self.names = {number: name for number, name in found.items() if name}
        self._layers = {
            number: model.get_submodule(name.removesuffix(".weight"))
            for number, name in self.names.items()
            if not layout.matrices[number].whole
        }
        self._whole_names = {number: name for number, name in self.names.items() if number not in self._layers}
        self._stacks = experts.find(model, state, names)
        self.names |= {number: stack.name for number, stack in self._stacks.items()}
        if not self._layers and not self._stacks:
            raise Refused(
                f"the loaded model has no layer {layout.matrices[0].module}, nor any other target. Load the folder "
                "that `load` is given, with the class that its config names, and without PEFT"
            )
        tables = (at for at in self._layers if layout.model_class and layout.matrices[at].kind == "embedding")
        self._no_tables = {at for at in tables if is_more_than_a_table(model, self._module_name(at))}
        self.base_bits = min(filter(None, map(quantized_bits, state.values())), default=None)
        self._lora: Lora | None = None
        self._autocast_forward: Any = None
        self._body_forwards: dict[Any, Any] = {}  # by their code
        self._wrappers: dict[int, Any] = {}
        self._begun: dict[int, Factors] = {}  # the adapter as its version has it
        self._leads: dict[int, tuple[Any, Factors]] = {}
        self._wholes: dict[int, torch.Tensor] = {}
        self._originals: dict[int, torch.Tensor] = {}  # of the wholes, which act while the adapter is off
        self._whole_starts: dict[int, Array] = {}
        self._biases: dict[int, tuple[torch.Tensor, Array]] = {}  # the wholes without an original, and their starts
        for number, layer in self._layers.items():
            if isinstance(layer, Conv1D) and layout.matrices[number].kind == "linear":
                raise Refused(
                    f"{layout.matrices[number].module} is a Conv1D here and a Linear layer in the cluster, which would "
                    'merge its change transposed. The admin must create the model with "fan_in_fan_out": true in its '
                    "config.json"
                )
            tail.install(layer, layout.matrices[number].kind)
        frozen.keep_weights_in_evaluation(model)
        frozen.hold_statistics(model)
        head = model.get_output_embeddings() if hasattr(model, "get_output_embeddings") else None
        self._heads = {number for number, layer in self._layers.items() if layer is head}
        self._folded: set[int] = set()

    # These two are made as the first version is loaded, since the check of the loaded model may still undo a cast.
    @functools.cached_property
    def _watch(self) -> watch.Watch:
        return watch.Watch(self._frozen_state())

    @functools.cached_property
    def _precision(self) -> Precision:
        return Precision(self._body)

    def is_folded(self, matrix: int) -> bool:
        """Whether the weight holds the whole head, and the layer has no tail.

        A fused loss reads the output layer's weight and never calls the layer, so it would miss a tail there.
        """
        if matrix not in self._layers:
            return matrix not in self._stacks
        plain = not quantized_bits(self._layers[matrix].weight)
        return plain and matrix in self._heads and matrix not in self._wrappers

    def takes_entries(self, matrix: int, dtype: Any) -> bool:
        """Whether the layer holds a base of this dtype just as it is, so that changed entries can be put in."""
        weight = self._layers[matrix].weight if matrix in self._layers else None
        if weight is None or quantized_bits(weight) or not weight.is_contiguous():
            return False
        return bool(DTYPES[weight.dtype] == dtype or weight.dtype.itemsize > dtype.itemsize)

    def set_entries(self, matrix: int, positions: Array, values: Array) -> None:
        """`positions` count through (out, in)."""
        spec, weight = self.layout.matrices[matrix], self._layers[matrix].weight.data
        places = as_tensor(positions).to(weight.device).long()
        if spec.transposed:
            places = places % spec.columns * spec.rows + places // spec.columns
        weight.view(-1).index_copy_(0, places, as_tensor(values).to(weight.device).to(weight.dtype))
        self._note(matrix)

    def as_held(self, matrix: int, values: Array) -> tuple[Array, Any]:
        """A base in the form that its layer holds, and its scales if that is quantized. It changes nothing."""
        weight = self._weight(matrix)
        if quantized_bits(weight):
            return quantize(weight, as_tensor(values))
        if DTYPES[weight.dtype] != values.dtype and weight.dtype.itemsize <= values.dtype.itemsize:
            values = narrow(values, DTYPES[weight.dtype], len(self.layout.tiles) + matrix)
        return values, None

    def set_base(self, matrix: int, values: Array, scales: Any = None) -> None:
        """What `as_held` gave. Call this after `attach`, with the head folded in where `is_folded` says so."""
        spec, weight = self.layout.matrices[matrix], self._weight(matrix)
        if quantized_bits(weight):
            put_quantized(self._layers[matrix], Quantized(values, scales))
            return self._note(matrix)
        tensor = as_tensor(values).to(weight.device)
        if spec.parameter:
            weight.copy_(tensor)
            return None
        weight.data.copy_(tensor.T if spec.transposed else tensor.view(weight.shape))
        if spec.whole:
            self._whole_starts[matrix] = as_array(weight)
            if matrix in self._originals:
                self._originals[matrix].data.copy_(weight.data)
            else:
                self._biases[matrix] = weight, self._whole_starts[matrix]
        else:
            self._note(matrix)
            if self.is_folded(matrix):
                tail.drop(self._layers[matrix])
                self._folded.add(matrix)

    def note_stacks(self) -> None:
        """Once a version's matrices are all set. Many of them share such a parameter, which is hashed whole."""
        self._watch.note({stack.name: stack.parameter for stack in self._stacks.values()})

    def _weight(self, matrix: int) -> Any:
        if matrix in self._stacks:
            return self._stacks[matrix].weight(matrix)
        return self._wholes[matrix] if self.layout.matrices[matrix].whole else self._layers[matrix].weight

    def _note(self, matrix: int) -> None:
        name, layer = self.names[matrix], self._layers[matrix]
        scales = {name + SCALES: scales_of(layer)} if quantized_bits(layer.weight) else {}
        self._watch.note({name: layer.weight} | scales)

    def attach(self, lora: Lora, stamp: Stamp) -> None:
        """Give the model an adapter of this shape. It keeps its parameters if the shape is the same as before."""
        if barred := self._no_tables.intersection(lora.matrices):
            raise Refused(f"{self._module_name(min(barred))} {NO_TABLE}")
        hooks.put_back(self.model)
        self._drop_other_adapters()
        self.undo_casts()  # Or PEFT would copy a module that is rounded.
        if lora != self._lora or not self._attached():
            if self._attached():
                extras.narrow(self.model)
                with wrappers.taken_off(self._body):
                    LoraModel.unload(self.model.base_model)  # Unlike the model's own method, this leaves the tails.
            modules = {matrix: self._module_name(matrix) for matrix in lora.matrices if matrix not in self._stacks}
            stacks = dict.fromkeys(self._stacks[matrix] for matrix in lora.matrices if matrix in self._stacks)
            experts.put_in_order(stacks)
            alpha = starting.default_alpha(lora.rank, lora.rslora) if lora.alpha is None else lora.alpha
            config = LoraConfig(
                task_type=self.layout.task_type,
                r=lora.rank,
                lora_alpha=alpha,  # type: ignore[arg-type]  # PEFT takes fractions too.
                use_rslora=lora.rslora,
                lora_dropout=lora.dropout,
                target_modules=list(modules.values()),
                target_parameters=[stack.name for stack in stacks] or None,
                **starting.whole_options(self.layout),
            )
            with warnings.catch_warnings(), wrappers.taken_off(self._body):
                warnings.filterwarnings("ignore", "fan_in_fan_out")  # PEFT sets it for each layer, and says so.
                self.model = get_peft_model(self._body, config)
            if stacks:  # PEFT shortens the names, and would load `up_proj` as an old name of the packed experts.
                self.model.peft_config[ADAPTER_NAME].target_modules = set(modules.values())
            self._autocast_forward = None
            hooks.add(self.model, self._precision, is_before=True, prepend=True)
            hooks.add(self.model, keep_averaging, is_before=True)
            self.model.base_model.__class__ = tail.TailedLoraModel
            self._leads.clear()
            # A trainer may have kept an earlier model around the same body, so all of them share these.
            vars(self.model.base_model).update({tail.LEADS: self._leads, tail.BIASES: self._biases})
            self._wrappers = {matrix: self._wrapper(matrix) for matrix in lora.matrices}
            for wrapper in self._wrappers.values():
                tail.join(wrapper)
            state, self._lora = self._state(), lora
            self._wholes = {number: state[name] for number, name in self._whole_names.items()}
            spare = {parameter_name(name): each for name, each in self._body.named_parameters() if UNUSED in name}
            self._originals = {number: spare[name] for number in self._wholes if (name := self.names[number]) in spare}
            self._precision.hold(self._factor_parameters(), self._wholes.values())
        self.undo_casts()
        extras.widen(self.model, self._wholes.values())
        self._precision.has_lost_steps = False
        # Each new Trainer has accelerate wrap `forward` in autocast once more. One wrapper stays: a loop that was
        # prepared once relies on it.
        if "_original_forward" in vars(self.model):
            self._autocast_forward = self.model.forward = self._autocast_forward or self.model.forward
        # TRL's trainers do the same to the body's.
        if code := getattr(forward := vars(self._body).get("forward"), "__code__", None):
            self._body.forward = self._body_forwards.setdefault(code, forward)
        self.name_start(stamp)

    def has(self, lora: Lora) -> bool:
        """Whether the adapter has this shape, and is not merged."""
        return lora == self._lora and self._attached() and not any(each.merged for each in self._wrappers.values())

    def renew_reference(self) -> None:
        """A copy of the adapter fits only the tails of its own version."""
        if REFERENCE_NAME in self.model.peft_config:
            for name, parameter in self._body.named_parameters():
                if OTHER_ADAPTER.search(name) and REFERENCE_NAME in (parts := name.split(".")):
                    own = ".".join(ADAPTER_NAME if part == REFERENCE_NAME else part for part in parts)
                    parameter.data.copy_(self._body.get_parameter(own))
            tail.copy_biases(self.model.base_model, REFERENCE_NAME)

    def name_start(self, stamp: Stamp) -> None:
        """So a folder that the user saves from this model can be pushed like any other."""
        self.model.peft_config[ADAPTER_NAME].revision = stamp.text()

    def undo_casts(self) -> None:
        if self._attached():
            self._precision.restore(self.model)

    def undo_casts_early(self) -> None:
        """Between two steps, as the next would. What averages several processes' gradients has its dtypes fixed."""
        if not torch.distributed.is_initialized() and self._precision.may_be_cast():
            self.undo_casts()

    @contextlib.contextmanager
    def keeping_dtypes(self) -> Iterator[None]:
        """Around a user's code that may cast the model, since work that is then put in would be rounded."""
        before = [parameter.dtype for parameter in self.trained()]
        yield
        if before != [parameter.dtype for parameter in self.trained()]:
            self.undo_casts()

    def set_head(self, matrix: int, head: Head, stamp: Stamp, seed: int = 0) -> None:
        """Split the head between the adapter and the tail. `seed` is for an adapter that starts afresh."""
        start_rank = stamp.start_rank(self.layout, matrix)
        self._folded.discard(matrix)
        self._leads.pop(matrix, None)
        if matrix in self._layers:
            tail.put(self._layers[matrix], as_tensor(head.b[:, start_rank:]), as_tensor(head.a[start_rank:]))
        if matrix in self._wrappers:
            wrapper = self._wrappers[matrix]
            leading, scale = Head(head.b[:, :start_rank], head.a[:start_rank]), wrapper.scaling[ADAPTER_NAME]
            b, a = starting_factors(leading, wrapper.r[ADAPTER_NAME], scale, matrix if start_rank else seed + matrix)
            self._begun[matrix] = Factors(b, a, scale, start_rank)
            self.set_factors(matrix, b, a)
            if b.any():
                self._leads[matrix] = self._layers.get(matrix), self._begun[matrix]

    def begun(self) -> dict[int, Factors | Array]:
        """The adapter and the extras, as the version has them."""
        return {**{matrix: self._begun[matrix] for matrix in self._wrappers}, **self._whole_starts}

    def start(self, stamp: Stamp, work: Path, site: str) -> Start:
        """The same, for the verifier. The base is left to `check`."""
        begun, layout = {matrix: self._begun[matrix] for matrix in self._wrappers}, self.layout

        def factors(first: int) -> Factors | None:
            if first not in begun:
                return None
            return Factors(*pack([(begun[at].b, begun[at].a) for at in layout.stack(first)]), begun[first].scale, 0)

        wholes = {self.layout.matrices[at].key: values for at, values in self._whole_starts.items()}
        model = weakref.ref(self.model)  # The model holds its verifier, and a cycle would keep it in memory.
        return Start(stamp, self.layout, work, site, factors, wholes.get, objection=lambda: hooks.objection(model()))

    def set_value(self, matrix: int, value: Factors | Array) -> None:
        if isinstance(value, Factors):
            self.set_factors(matrix, value.b, value.a)
        else:
            self._wholes[matrix].data.copy_(as_tensor(value))

    def set_factors(self, matrix: int, b: Array, a: Array) -> None:
        for own, values in zip(self._own_factors(matrix), (b, a), strict=True):
            own.copy_(as_tensor(values))

    def values(self, stamp: Stamp) -> dict[int, Factors | Array]:
        """A copy of what was trained."""
        sides = iter(as_arrays(side for matrix in self._wrappers for side in self._own_factors(matrix)))

        def record(matrix: int) -> Factors:
            b, a = (next(sides).astype(np.float32, copy=False) for _ in range(2))
            return Factors(b, a, self._wrappers[matrix].scaling[ADAPTER_NAME], stamp.start_rank(self.layout, matrix))

        factors = {matrix: record(matrix) for matrix in self._wrappers}
        return {**factors, **{matrix: as_array(self._wholes[matrix]) for matrix in self._whole_starts}}

    def records(self, stamp: Stamp) -> list[Factors | None]:
        return self.records_of(self.values(stamp))

    def records_of(self, values: dict[int, Factors | Array]) -> list[Factors | None]:
        """As an upload has them. The model may train meanwhile, but must keep its version."""
        records: list[Factors | None] = [None] * len(self.layout.matrices)
        for matrix, value in values.items():
            spec = self.layout.matrices[matrix]
            records[matrix] = (
                value if isinstance(value, Factors) else whole_factors(spec, value, self._whole_starts[matrix])
            )
        return records

    def factors(self) -> dict[int, tuple[torch.Tensor, torch.Tensor, int]]:
        """The parameters B and A, and how many matrices they serve, by the first of those."""
        stacks = dict.fromkeys(map(self.layout.stack, self._wrappers))
        return {stack.start: (*self._factors(stack.start), len(stack)) for stack in stacks}

    def _factor_parameters(self) -> list[torch.Tensor]:
        return [factor for b, a, _ in self.factors().values() for factor in (b, a)]

    def trained(self) -> list[torch.Tensor]:
        """The parameters that an upload carries."""
        return [*self._factor_parameters(), *self._wholes.values()]

    def check(self, by_sample: bool = False) -> bool:
        """Refuse a model that differs from its version in anything that an upload leaves out.

        True if a cast has rounded a matrix, so that a version's changed entries would not put it right.
        """
        if not self._attached() or any(wrapper.merged for wrapper in self._wrappers.values()):
            raise Refused("the adapter has been merged into the model; push first, or merge a copy.deepcopy of it")
        if self._precision.has_lost_steps:
            raise Refused(IN_HALVES)
        used = {name for wrapper in self._wrappers.values() for name in wrapper.active_adapters}
        frozen.refuse({f"the adapter {quote(name)}": "is switched on" for name in sorted(used - {ADAPTER_NAME})})
        state, now = self._frozen_state(), self._state()
        frozen.refuse(changes := self._watch.changes(state, by_sample))
        frozen.refuse(
            {self.names[i]: "was replaced" for i, old in self._wholes.items() if now.get(self.names[i]) is not old}
        )
        frozen.refuse({name: "is set to train" for name, tensor in state.items() if tensor.requires_grad})
        return any(self.names[matrix] in changes for matrix in self._layers)

    def spoiled(self) -> list[int]:
        """The matrices that are no longer as they were set, as after a merge. Any other change is refused."""
        if self._attached():
            with warnings.catch_warnings():
                warnings.filterwarnings("ignore", "Already unmerged")
                self.model.base_model.unmerge_adapter()
        state, numbers = self._frozen_state(), {self.names[matrix]: matrix for matrix in self._layers}
        numbers |= {stack.name: matrix for matrix, stack in self._stacks.items()}  # Each version sets all of these.
        matrices, others = set(self._folded), {}
        for name, change in self._watch.changes(state).items():
            if change in (watch.CHANGED, watch.ROUNDED) and name.removesuffix(SCALES) in numbers:
                matrices.add(numbers[name.removesuffix(SCALES)])
            else:
                others[name] = change
        frozen.refuse(others)
        self._watch.note({name: state[name] for name in others})  # They were rounded, and may be cast once more.
        return sorted(matrices)

    def _drop_other_adapters(self) -> None:
        """They were made for another version, and the next trainer adds its own under the same name."""
        if self._attached() and (others := self.model.peft_config.keys() - {ADAPTER_NAME}):
            self.model.set_adapter(ADAPTER_NAME)
            for name in others:
                self.model.delete_adapter(name)

    def _attached(self) -> bool:
        firsts = [(at, each) for at, each in self._wrappers.items() if at == self.layout.stack(at).start]
        return bool(firsts) and all(self._wrapper(matrix) is each for matrix, each in firsts)

    def _wrapper(self, matrix: int) -> Any:
        if matrix in self._stacks:
            return self._stacks[matrix].wrapper(self._body)
        return wrappers.bare(self._body.get_submodule(self._module_name(matrix)))

    def _module_name(self, matrix: int) -> str:
        return self.names[matrix].removesuffix(".weight")

    def _state(self) -> dict[str, torch.Tensor]:
        """Under the names that the tensors had before PEFT."""
        state = frozen.state_of(self._body)
        return {
            parameter_name(name): state[name] for name in state if not (UNUSED in name or OTHER_ADAPTER.search(name))
        }

    def _frozen_state(self) -> dict[str, torch.Tensor]:
        state = self._state()
        wholes = [state.get(name) for name in self._whole_names.values()]
        carried = {id(tensor) for tensor in (*self.trained(), *wholes)}
        scales = {
            parameter_name(f"{name}.weight") + SCALES: scales_of(module)
            for name, module in self._body.named_modules()
            if quantized_bits(module._parameters.get("weight")) and UNUSED not in f"{name}."
        }
        return {name: tensor for name, tensor in state.items() if id(tensor) not in carried} | scales

    def _own_factors(self, matrix: int) -> tuple[torch.Tensor, torch.Tensor]:
        """Views of this matrix's share of those parameters."""
        stack, (b, a) = self.layout.stack(matrix), self._factors(matrix)
        b, a = by_expert(b.data, a.data, len(stack))
        return b[matrix - stack.start], a[matrix - stack.start]

    def _factors(self, matrix: int) -> tuple[torch.Tensor, torch.Tensor]:
        wrapper = self._wrappers[matrix]
        if self.layout.matrices[matrix].kind == "embedding":
            return wrapper.lora_embedding_B[ADAPTER_NAME], wrapper.lora_embedding_A[ADAPTER_NAME]
        return wrapper.lora_B[ADAPTER_NAME].weight, wrapper.lora_A[ADAPTER_NAME].weight


def _find(state: watch.State, spec: Matrix, names: Names) -> str | None:
    spellings = (name if spec.whole else f"{name}.weight" for name in names.spellings(spec))
    if (name := next((name for name in spellings if name in state), None)) is None:
        return None
    weight, quantized = state[name], quantized_bits(state[name])
    if quantized and spec.whole:
        raise Refused(f"{name} is trained whole, so it cannot be quantized; name its module in llm_int8_skip_modules")
    if weight.is_meta or not (quantized or weight.dtype in DTYPES):
        raise Refused(f"{name} is offloaded, or quantized by another library than bitsandbytes; it cannot be updated")
    if shape_of(weight) != ((spec.rows, spec.columns) if quantized else names.shapes[spec.key]):
        frozen.refuse({name: watch.RESIZED})
    return name

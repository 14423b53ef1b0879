"""The tail: the components of a matrix's head that are past the site's rank, kept beside the layer as frozen factors.

It is not a second PEFT adapter: that would be saved with the first, and `set_adapter` would thaw or drop it.
"""

from collections import deque
from typing import Any

import torch
from peft import LoraModel
from peft.tuners import lora
from peft.tuners.tuners_utils import BaseTunerLayer
from torch.nn import Identity, Linear, Parameter
from torch.nn.functional import linear
from torch.nn.modules.module import _has_any_global_hook

from exactmerge.errors import Refused
from exactmerge.train.model import experts, extras, hooks
from exactmerge.train.model.weights import Kept, as_array, as_tensor, quantized_bits
from exactmerge.verify.trainer.libraries import foreign

ADAPTER_NAME = "default"
UNMERGED = "_unmerged"  # on a layer while its adapter is merged: its weight and tail as they were
LEADS = "_leads"  # on the model: by matrix, its layer (None for packed experts) and its adapter's part of the version
BIASES = "_biases"  # on the model: by matrix, a parameter that PEFT trains in place, and its values in the version
COPIED_BIASES = "_copied_biases"  # on the model: by a further adapter's name, the same with the values that it copied
NO_VERSION = (
    "with the adapter off, packed experts would lack a part of the version, so this is no reference model. "
    "Make a new trainer in each round, or give the Learner fresh=True"
)
_FORWARDS = lora.Linear.forward, Linear.forward
KEPT_PASSES = 16  # Trainers make up to four before one backward pass.

Parts = tuple[Any, torch.Tensor, torch.Tensor, torch.dtype]  # the base, B, A and the dtype of all their products


def install(layer: Any, kind: str) -> None:
    layer.register_buffer("tail_b", None, persistent=False)
    layer.register_buffer("tail_a", None, persistent=False)
    layer.tail_transposed = kind != "linear"
    layer.shown_lead = None  # while the adapter is off
    hooks.add(layer, _add_to_embedding if kind == "embedding" else _add)


def join(wrapper: Any) -> None:
    """Only PEFT's plain layer around torch's, which a quantized one is not."""
    if type(wrapper) is lora.Linear and type(wrapper.base_layer) is Linear and not any(map(foreign, _FORWARDS)):
        wrapper.__class__, vars(wrapper)["_passes"] = JoinedLinear, deque(maxlen=KEPT_PASSES)


class JoinedLinear(lora.Linear):
    """Runs the adapter and the tail as one pair of products, with fewer launches than PEFT takes for the adapter.

    PEFT's own code runs wherever that could give something else. See journal/host-work.md.
    """

    _passes: deque[tuple[int, Parts | None]]  # the number of each one's first node in autograd, and what it has joined

    def forward(self, x: torch.Tensor, *arguments: Any, **options: Any) -> torch.Tensor:
        if arguments or options or torch.compiler.is_compiling() or not (plain := self._parts_to_join(x)):
            return super().forward(x, *arguments, **options)
        self._check_forward_args(x)  # type: ignore[no-untyped-call]
        (base, b, a, dtype), scale = plain, self.scaling[self._active_adapter[0]]
        b, a = (b if scale == 1 else b * scale).to(dtype), a.to(dtype)
        for tail_b, tail_a in _beside(base):
            if not tail_b.dtype == tail_a.dtype == dtype:
                tail_b, tail_a = tail_b.to(dtype), tail_a.to(dtype)
            b, a = torch.cat((b, tail_b), 1), torch.cat((a, tail_a))
        rows = (x if x.dtype == dtype else x.to(dtype)).flatten(0, -2)
        output = torch.addmm(base.forward(rows), linear(rows, a), b.t())
        return output.view(*x.shape[:-1], b.shape[0])

    def _parts_to_join(self, x: torch.Tensor) -> Parts | None:
        """A checkpoint's recomputation must save what its pass has saved, though a hook has come or gone since."""
        if (node := torch._C._current_autograd_node()) is not None and _is_recomputing():
            earlier = (parts for first, parts in reversed(self._passes) if first <= node._sequence_nr())
            return next(earlier, self._plain_parts(x))
        parts = self._plain_parts(x)
        if torch.is_grad_enabled():
            self._passes.append((torch._C._autograd._get_sequence_nr(), parts))
        return parts

    def _plain_parts(self, x: torch.Tensor) -> Parts | None:
        """If one plain adapter is on.

        A trainer's reference adapter takes this way too, since it must give the same bits as the one that it copies.
        """
        active, is_off = self._active_adapter, self._disable_adapters or self.merged_adapters
        is_on = type(active) is list and len(active) == 1 and not (is_off or self.lora_variant)
        is_plain = (lora.Linear.forward, Linear.forward) == _FORWARDS and not _has_any_global_hook()  # type: ignore[no-untyped-call]
        if not (is_on and is_plain):
            return None
        parts: Any = self._modules
        base, dropout = parts["base_layer"], parts["lora_dropout"]._modules.get(active[0])
        b, a = parts["lora_B"]._modules.get(active[0]), parts["lora_A"]._modules.get(active[0])
        if not (
            _is_bare(base, Linear, 1) and _is_bare(b, Linear) and _is_bare(a, Linear) and _is_bare(dropout, Identity)
        ):
            return None
        if b._parameters.get("bias") is not None:
            return None
        weight, b, a = base._parameters.get("weight"), b._parameters.get("weight"), a._parameters.get("weight")
        if not (type(weight) is type(b) is type(a) is Parameter and a.dtype == torch.float32):
            return None
        if type(x) is not torch.Tensor or x.is_nested or x.ndim < 2:
            return None
        if torch.is_autocast_enabled(device := x.device.type):
            return base, b, a, torch.get_autocast_dtype(device)
        return (base, b, a, a.dtype) if x.dtype == a.dtype else None  # A tail in float32 would be slow on a GPU.


def _is_recomputing() -> bool:
    """For a checkpoint that is not reentrant. One that is makes a new graph, and may take either way."""
    hooks = torch._C._autograd._top_saved_tensors_default_hooks(True)
    return hooks is not None and getattr(hooks[0], "__qualname__", "").startswith("_recomputation_hook.")


def _is_bare(module: Any, kind: type, own_hooks: int = 0) -> bool:
    """Whether nothing is lost if it is not called."""
    if type(module) is not kind or len((state := vars(module))["_forward_hooks"]) != own_hooks or "forward" in state:
        return False
    return not (state["_forward_pre_hooks"] or state["_backward_hooks"] or state["_backward_pre_hooks"])


def put(layer: Any, b: torch.Tensor, a: torch.Tensor) -> None:
    device = layer.weight.device
    layer.tail_b, layer.tail_a = (b.to(device, copy=True), a.to(device, copy=True)) if b.any() else (None, None)


def drop(layer: Any) -> None:
    layer.tail_b = layer.tail_a = None


class TailedLoraModel(LoraModel):
    """A model that leaves PEFT takes its tails along in its weights, so that it is whole when it is saved."""

    def disable_adapter_layers(self) -> None:
        """Trainers take the model with its adapter off for their reference, so that must be the whole version."""
        leads = vars(self)[LEADS].values()
        if any(layer is None for layer, _ in leads):
            raise Refused(NO_VERSION)
        super().disable_adapter_layers()
        for layer, lead in leads:
            layer.shown_lead = tuple(as_tensor(each).to(layer.weight.device) for each in (lead.scale * lead.b, lead.a))
        _choose_biases(self)

    def enable_adapter_layers(self) -> None:
        super().enable_adapter_layers()
        for layer in _layers(self):
            layer.shown_lead = None
        _choose_biases(self)

    def set_adapter(self, *arguments: Any, **options: Any) -> None:
        super().set_adapter(*arguments, **options)
        _choose_biases(self)

    def inject_adapter(self, model: Any, adapter_name: str, *arguments: Any, **options: Any) -> None:
        """A trainer fills a further adapter with the factors as they are now, and the biases belong with those."""
        super().inject_adapter(model, adapter_name, *arguments, **options)
        copy_biases(self, adapter_name)

    def _check_new_adapter_config(self, config: Any) -> None:
        """PEFT refuses a second adapter with biases, since the two would share them. Here it has a copy."""
        bias, config.bias = config.bias, "none"
        try:
            super()._check_new_adapter_config(config)
        finally:
            config.bias = bias

    def merge_adapter(self, *arguments: Any, **options: Any) -> None:
        """Subtracting the adapter again would not give the weights back, so they are kept aside."""
        adapted = {each.get_base_layer() for each in self.model.modules() if isinstance(each, BaseTunerLayer)}
        for layer in _layers(self):
            if UNMERGED not in vars(layer) and (layer in adapted or layer.tail_b is not None):
                vars(layer)[UNMERGED] = Kept(layer), layer.tail_b, layer.tail_a
                if not quantized_bits(layer.weight):
                    _fold_layer(layer)
        experts.keep_unmerged(self.model)
        super().merge_adapter(*arguments, **options)

    def unmerge_adapter(self) -> None:
        super().unmerge_adapter()  # type: ignore[no-untyped-call]
        experts.put_back(self.model)
        for layer in _layers(self):
            if UNMERGED in vars(layer):
                weight, layer.tail_b, layer.tail_a = vars(layer).pop(UNMERGED)
                weight.put_back(layer)

    def merge_and_unload(self, *arguments: Any, **options: Any) -> torch.nn.Module:
        _fold(self)
        return super().merge_and_unload(*arguments, **options)

    def unload(self) -> torch.nn.Module:
        _fold(self)
        return super().unload()


def copy_biases(model: Any, adapter: str) -> None:
    """Give a further adapter the trained biases as they are now."""
    copies = [(bias, as_array(bias)) for bias, _ in vars(model)[BIASES].values()]
    vars(model).setdefault(COPIED_BIASES, {})[adapter] = copies


def _choose_biases(model: Any) -> None:
    """Trained biases belong to the site's adapter. A further one has its copy, and with none the version's act."""
    if not (biases := vars(model)[BIASES].values()):
        return
    layers = (each for each in model.modules() if isinstance(each, BaseTunerLayer) and not each.disable_adapters)
    active = {name for layer in layers for name in layer.active_adapters}
    if ADAPTER_NAME in active:
        extras.uncover(model)
    else:
        copies = vars(model).get(COPIED_BIASES, {}).get(min(active, default=None), biases)
        extras.cover(model, {id(bias): as_tensor(values) for bias, values in copies})


def _fold(model: Any) -> None:
    if any(map(quantized_bits, model.parameters())):
        raise Refused("quantized weights would round most of the training away; `exactmerge export` gives the model")
    extras.uncover(model)
    extras.narrow(model)
    for layer in _layers(model):
        vars(layer).pop(UNMERGED, None)
        _fold_layer(layer)


def _layers(model: Any) -> list[Any]:
    return [module for module in model.modules() if "tail_transposed" in vars(module)]


def _fold_layer(layer: Any) -> None:
    if layer.tail_b is not None:
        with torch._C._DisableAutocast():
            change = layer.tail_b.float() @ layer.tail_a.float()
        layer.weight.data.copy_(layer.weight.data + (change.T if layer.tail_transposed else change))
        drop(layer)


def _working_dtype(output: torch.Tensor) -> torch.dtype:
    # The head is bfloat16, and its small values would vanish in float16.
    return torch.float32 if output.dtype == torch.float16 else output.dtype


def _beside(layer: Any) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """Each B and A that acts beside the layer."""
    buffers = layer._buffers  # This runs in each pass of each layer, and a module's own lookup is slow.
    found = [] if buffers["tail_b"] is None else [(buffers["tail_b"], buffers["tail_a"])]
    return found if layer.shown_lead is None else [*found, layer.shown_lead]


def _add(layer: Any, inputs: tuple[torch.Tensor, ...], output: torch.Tensor) -> torch.Tensor:
    x, dtype = inputs[0], _working_dtype(output)
    for b, a in _beside(layer):
        if not x.dtype == b.dtype == a.dtype == dtype:
            x, b, a = x.to(dtype), b.to(dtype), a.to(dtype)
        total = output + linear(linear(x, a), b)
        output = total if total.dtype == output.dtype else total.to(output.dtype)
    return output


def _add_to_embedding(layer: Any, inputs: tuple[torch.Tensor, ...], output: torch.Tensor) -> torch.Tensor:
    for b, a in _beside(layer):
        rows, b = (tensor.to(_working_dtype(output)) for tensor in (a.T[inputs[0]], b))
        output = (output + rows @ b.T * getattr(layer, "embed_scale", 1)).to(output.dtype)  # Gemma scales its rows.
    return output

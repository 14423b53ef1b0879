"""Undoes a cast of what must stay in float32: all that is trained, and all that transformers keeps so.

Trainers cast a model in place, to evaluate it in 16 bits or because its base is quantized. A cast gives each tensor new
memory, so the old memory still has the values, and is put back before the model trains, pushes or loads again.
"""

import itertools
from collections.abc import Collection, Iterable
from typing import Any

import torch
import transformers

from exactmerge.checkpoints.names import parameter_name
from exactmerge.checkpoints.skeleton import HALF_DTYPES, kept_in_float32
from exactmerge.errors import Refused
from exactmerge.train.model import extras
from exactmerge.train.model.weights import quantized_bits

HALVES = (torch.bfloat16, torch.float16)
IN_HALVES = (
    "the modules that are trained whole have been cast to 16 bits, where small steps round to nothing. Give the "
    "Trainer round.callback(), which undoes that, and evaluate in 16 bits only after the push"
)


class Precision:
    """A forward pre-hook of the PeftModel, so that no loop or trainer has to call it."""

    def __init__(self, body: Any) -> None:
        self._body, self._barred = body, _barred_casts(body)
        self._frozen: dict[tuple[Any, str], tuple[torch.Tensor, Collection[torch.dtype]]] = {}
        self.hold((), ())
        self.has_lost_steps = False  # whether a tensor that is trained whole has changed while it was in 16 bits

    def hold(self, factors: Iterable[torch.Tensor], wholes: Iterable[torch.Tensor]) -> None:
        """For each new adapter, since PEFT copies the modules that are trained whole."""
        self._restore_frozen()
        self._wholes = list(wholes)
        self._trained = [(parameter, parameter.data) for parameter in (*factors, *self._wholes)]
        trained = {id(tensor) for tensor in self._wholes if isinstance(tensor, torch.nn.Parameter)}
        self._frozen, self._barred_wholes = {}, {}
        for name, tensor in _floats(self._body).items():
            barred = self._barred.get(parameter_name(name), ())
            if id(tensor) in trained:
                self._barred_wholes[id(tensor)] = barred
            elif barred:
                self._frozen[_place(self._body, name)] = _values(tensor), barred

    def __call__(self, model: Any, _: Any) -> None:
        if torch.compiler.is_compiling():
            return
        if not torch.is_grad_enabled():
            return self._restore_frozen()
        if not torch.distributed.is_initialized():
            if self.may_be_cast():
                self.restore(model)
        else:  # What averages the gradients of several processes has its dtypes fixed by now.
            self._restore_frozen()
            self._trained = [(each, held if each.dtype in HALVES else each.data) for each, held in self._trained]
        if self.has_lost_steps or any(parameter.dtype in HALVES for parameter in self._wholes):
            raise Refused(IN_HALVES)

    def may_be_cast(self) -> bool:
        """Whether there is anything to `restore`. A cast gives a tensor new memory, since the old is held here."""
        frozen = ((getattr(*place, None), held) for place, (held, _) in self._frozen.items())
        return any(
            now is None or now.data_ptr() != held.data_ptr() or now.dtype in HALVES
            for now, held in itertools.chain(self._trained, frozen)
        )

    def restore(self, model: Any) -> None:
        self._restore_frozen()
        if narrowed := {id(parameter) for parameter in self._wholes if parameter.dtype in HALVES}:
            followers = (each for each in self._wholes if each.dtype not in self._barred_wholes.get(id(each), ()))
            extras.widen(model, followers)  # These go on computing in 16 bits, as the rest of the model does.
        for parameter, held in self._trained:
            if (values := unrounded(parameter.data, held)).data_ptr() != parameter.data_ptr():
                parameter.data, parameter.grad = values, None
            elif id(parameter) in narrowed:
                self.has_lost_steps = True
        self._trained = [(parameter, parameter.data) for parameter, _ in self._trained]

    @torch.inference_mode(False)  # What is made during an evaluation must serve in training too.
    def _restore_frozen(self) -> None:
        for place, (held, barred) in self._frozen.items():
            self._frozen[place] = _put_back(*place, held, barred), barred


def undo_cast_in_load(model: Any, twin: Any) -> None:
    """Unlike `dtype=`, a cast of the loaded model rounds every tensor. `twin` is the same model, as it is stored."""
    published = _floats(twin)
    for name, barred in _barred_casts(model).items():
        if name in published:
            _put_back(*_place(model, name), published[name].detach(), barred)


def _barred_casts(body: Any) -> dict[str, Collection[torch.dtype]]:
    """By a tensor's name without PEFT, the dtypes that it must not follow the model into."""
    tensors = {parameter_name(name): tensor for name, tensor in _floats(body).items() if ".lora_" not in name}
    wide = {name: tensor.numel() for name, tensor in tensors.items() if tensor.dtype == torch.float32}
    in_halves = sum(tensor.numel() for tensor in tensors.values() if tensor.dtype in HALVES) > sum(wide.values())
    barred: dict[str, Collection[torch.dtype]] = {
        name: HALVES for name in tensors if name.endswith("inv_freq") or (in_halves and name in wide)
    }
    kept = kept_in_float32(body) if isinstance(body, transformers.PreTrainedModel) else {}
    return barred | {name: [HALF_DTYPES[half] for half in kept[name]] for name in kept.keys() & tensors}


def _floats(model: Any) -> dict[str, torch.Tensor]:
    found = (*model.named_parameters(), *model.named_buffers(remove_duplicate=False))
    return {name: tensor for name, tensor in found if tensor.is_floating_point() and not quantized_bits(tensor)}


def _place(model: Any, name: str) -> tuple[Any, str]:
    owner, _, attribute = name.rpartition(".")
    return model.get_submodule(owner), attribute


def _values(tensor: torch.Tensor) -> torch.Tensor:
    """What a cast leaves behind. It replaces a buffer, and gives a parameter new data."""
    return tensor.data if isinstance(tensor, torch.nn.Parameter) else tensor


def _put_back(module: Any, name: str, held: torch.Tensor, barred: Collection[torch.dtype]) -> torch.Tensor:
    """Undoes a barred cast of `held`. Gives the values that the module then has."""
    tensor = getattr(module, name, None)
    if tensor is None:
        return held
    values = _values(tensor)
    if values.data_ptr() == held.data_ptr() or (values.dtype in HALVES and values.dtype not in barred):
        return values
    values = unrounded(values, held)
    if isinstance(tensor, torch.nn.Parameter):
        tensor.data = values
    else:
        setattr(module, name, values)
    return values


def unrounded(now: torch.Tensor, before: torch.Tensor) -> torch.Tensor:
    """`before`, if `now` is only a cast of it. Otherwise `now`, in float32 at least."""
    wide = now.float() if now.dtype in HALVES else now
    if now.data_ptr() == before.data_ptr() or now.shape != before.shape or now.is_meta or before.is_meta:
        return wide
    before = before.to(now.device)
    return before.to(wide.dtype) if any(torch.equal(before.to(half).to(wide.dtype), wide) for half in HALVES) else wide

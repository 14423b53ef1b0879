"""Where the verifier joins torch, PEFT, transformers and DeepSpeed. No hook changes an argument or a result."""

import contextlib
import functools
import inspect
import sys
import weakref
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from exactmerge.checkpoints.peft.starting import ADAPTER_WEIGHTS
from exactmerge.verify import proofs, switch
from exactmerge.verify.trainer import passes, passing_hooks
from exactmerge.verify.trainer.bypasses import noting_reads
from exactmerge.verify.trainer.instances import instances_of
from exactmerge.verify.trainer.proof_file import write_proof
from exactmerge.verify.trainer.verifier import Verifier, dequantized, verifiers

NOT_STEPPED = "no torch optimizer steps the adapter's own parameters"

_models: weakref.WeakSet[Any] = weakref.WeakSet()  # that PEFT has put an adapter into
# For each optimizer, the ids of its parameters and the verifiers of their models.
_steppers: weakref.WeakKeyDictionary[Any, tuple[set[int], weakref.WeakSet[Verifier]]] = weakref.WeakKeyDictionary()


@functools.cache
def install() -> None:
    from peft import PeftModel
    from peft.tuners.lora import LoraLayer
    from peft.tuners.tuners_utils import BaseTuner
    from transformers import PreTrainedModel
    from transformers.modeling_layers import GradientCheckpointingLayer
    from transformers.quantizers.base import HfQuantizer

    for each in instances_of(torch.nn.Module):  # A notebook may have made its model already.
        if "peft_config" in vars(each) and not isinstance(each, BaseTuner | PeftModel):
            _add(each)
    _after(BaseTuner, "inject_adapter", lambda _, model: _add(model))
    _after(BaseTuner, "__setstate__", lambda tuner, _: _add(tuner.model))
    _after(HfQuantizer, "remove_quantization_config", lambda _, model: dequantized.add(model))
    for kind in (PeftModel, PreTrainedModel):
        _after(kind, "save_pretrained", _save_proof)
        _after(kind, "load_adapter", lambda _, folder: proofs.note_loaded(Path(folder)))
    LoraLayer.weight = noting_reads(LoraLayer.weight)  # type: ignore[assignment, method-assign]
    passing_hooks.install()
    passes.begin_at(BaseTuner, "forward", _in_a_pass, lambda tuner: tuner.model)
    passes.begin_at(PeftModel, "forward", _in_a_pass, PeftModel.get_base_model)  # without a task
    passes.begin_at(PreTrainedModel, "__call__", _in_a_pass)
    passes.begin_at(GradientCheckpointingLayer, "__call__", _in_a_pass)
    passes.begin_at(LoraLayer, "_check_forward_args", _in_a_pass)  # The `forward` of each kind calls it first.
    uncompiled: Any = torch.compiler.disable
    register_optimizer_step_pre_hook(uncompiled(_before_step))
    register_optimizer_step_post_hook(uncompiled(_after_step))
    proofs.provers.append(_prove_all)


@functools.cache
def install_in_deepspeed() -> None:
    """ZeRO's torch optimizer steps flat master copies, so the engine's step stands for it."""
    kind = sys.modules["deepspeed.runtime.engine"].DeepSpeedEngine
    step = kind.step

    @functools.wraps(step)
    def verified_step(engine: Any, *arguments: Any, **options: Any) -> Any:
        _before_step(engine)
        result = step(engine, *arguments, **options)
        _after_step(engine)
        return result

    kind.step = verified_step


def _after(kind: type, name: str, follow: Callable[[Any, Any], object]) -> None:
    """Have `follow` called with the object and the first argument, each time that the method returns."""
    method = getattr(kind, name)
    first = list(inspect.signature(method).parameters)[1]

    @functools.wraps(method)
    def followed(self: Any, *arguments: Any, **options: Any) -> Any:
        result = method(self, *arguments, **options)
        with contextlib.suppress(Exception):  # All that can come of it is a missing proof, and the push tells of that.
            follow(self, arguments[0] if arguments else options[first])
        return result

    setattr(kind, name, followed)


def _add(model: Any) -> None:
    _models.add(model)
    passes.follow(model)
    passes.during_backward(model, reversed(list(model.parameters())), _during_backward)


def _in_a_pass(model: Any, in_graph: Collection[str]) -> None:
    if not switch.is_unwanted():
        Verifier.of(model).note_forward(in_graph)


def _during_backward(model: Any) -> None:
    if not switch.is_unwanted():
        Verifier.of(model).during_backward()


def _before_step(stepper: Any, arguments: Sequence[Any] = (), options: Mapping[str, Any] | None = None) -> None:
    """`stepper` is an optimizer, or DeepSpeed's engine. The others are what its step was called with."""
    try:
        if switch.is_unwanted():  # A program may set that at any time, as for a model of its own.
            _steppers.pop(stepper, None)
            return None
        known = _steppers.get(stepper)
        stepped, own = known or _find_models(stepper)
        has_closure = any(map(callable, (*arguments[1:], *(options or {}).values())))
        if not (known or has_closure) and _only_makes_its_state(stepper, own):
            return None
    except Exception as error:
        return switch.warn_unverified(f"it cannot follow {type(stepper).__name__} ({error!r})")
    for verifier in own:
        verifier.before_step(stepper, stepped, not known, has_closure)
        if (run := verifier.run) and not run.held.is_sharded:  # Processes with shards wait for each other to save.
            trained = (it.parameter for _, it in reversed(list(run.held.trained_weights())))
            reached = (each for each in trained if each.grad is not None)
            passes.during_backward(run.held.model(), reached, _during_backward)
    _steppers[stepper] = stepped, own


def _find_models(stepper: Any) -> tuple[set[int], weakref.WeakSet[Verifier]]:
    if isinstance(stepper, torch.nn.Module):
        stepped = set(map(id, stepper.parameters()))
    else:
        stepped = {id(each) for group in stepper.param_groups for each in group["params"]}
    models = [model for model in _models.copy() if not stepped.isdisjoint(map(id, model.parameters()))]
    for model in _models.copy() if switch.was_asked and not models else ():
        if not Verifier.of(model).has_spoken and any(map(_has_learnt, model.parameters())):
            Verifier.of(model).warn(NOT_STEPPED)
    return stepped, weakref.WeakSet(map(Verifier.of, models))


def _only_makes_its_state(stepper: Any, own: Iterable[Verifier]) -> bool:
    """As torch has it do, by a step at a rate of 0, before it loads a checkpoint. The run begins after that load."""
    rates = [group.get("lr") for group in getattr(stepper, "param_groups", [{}])]
    return not any(each.has_had_a_pass for each in own) and all(rate == 0 for rate in rates)


def _has_learnt(parameter: torch.Tensor) -> bool:
    """DeepSpeed steps on zeros as it sets up. To read a shard's gradient would wait for the other processes."""
    return parameter.grad is not None and (type(parameter.grad) is not torch.Tensor or bool(parameter.grad.any()))


def _after_step(stepper: Any, *_: Any) -> None:
    for verifier in _steppers[stepper][1] if stepper in _steppers else ():
        verifier.after_step(stepper)


def _prove_all() -> None:
    for verifier in list(verifiers):
        verifier.prove()


def _save_proof(model: Any, saved: str | Path) -> None:
    # PEFT puts each adapter but the default one into a folder of its name.
    folders = [Path(saved, name) for name in ("", *model.peft_config) if Path(saved, name, ADAPTER_WEIGHTS).exists()]
    own = [Verifier.of(part) for part in model.modules() if part in _models]
    for verifier in own:
        if verifier.run and verifier.run.held.is_sharded:  # ZeRO-3 gathers its shards without `state_dict`.
            verifier.prove()
    for folder in folders:
        for verifier in dict.fromkeys([*own, *verifiers]):  # A copy of a trained model has no run of its own.
            with contextlib.suppress(Exception):
                if verifier.run and write_proof(folder, verifier.run):
                    break

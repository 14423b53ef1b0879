"""Finds what a script has done to a model's code, and lifts it for a moment. See journal/altered-code.md."""

import copy
import functools
import importlib.util
import inspect
import sys
from collections.abc import Iterable, Iterator, Mapping
from types import FunctionType, MethodType
from typing import Any

import torch
from torch.nn import Module
from transformers import PreTrainedConfig
from transformers.masking_utils import ALL_MASK_ATTENTION_FUNCTIONS
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS

from exactmerge.verify.trainer import branches

# Their wrappers and hooks cast, move, shard, record and add adapters.
LIBRARIES = sys.stdlib_module_names | {
    *("torch", "transformers", "transformers_modules", "peft", "accelerate", "deepspeed", "bitsandbytes", "kernels"),
    *("trl", "sentence_transformers", "opacus", "huggingface_hub", "numpy", "exactmerge"),
}
HOOKS = ("_forward_pre_hooks", "_forward_hooks")
OF_THE_RUN = {"training", "gradient_checkpointing", "name_or_path"}
PLAIN = {bool, int, float, str, type(None)}
ROUTINES = {FunctionType, MethodType, functools.partial}

Counterparts = Mapping[Module, Module | None]  # for each module of a model, the one that transformers builds there


def alterations(parts: Counterparts) -> set[object]:
    """Any of them may be harmless. It takes no device, and is the same for as long as they are."""
    found: set[object] = {code for table in _global_hooks() for hook in table.values() for code in foreign(hook)}
    for place, (module, own) in enumerate(parts.items()):
        state, built = vars(module), vars(own) if own is not None else {}
        changes = [code for table in HOOKS for hook in state[table].values() for code in foreign(hook)]
        changes += [code for value in state.values() if type(value) in ROUTINES for code in foreign(value)]
        changes += foreign(state["forward"]) if "forward" in state else ()
        if own_class(module) is type(own):
            changes += [name for name, value in _settings(built) if _differs(state.get(name), value)]
        elif own is not None and _stands_in(module, own):
            changes.append(own_class(module))
        if branches.is_adapted(module):
            kinds = (own_class(part) for part in branches.parts_of(module) if not part._modules or foreign(type(part)))
            changes += [*foreign(own_class(module)), *(kind for kind in kinds if kind not in branches.OF_PEFT)]
        found.update((place, change) for change in changes)
    for name in {own_class(module).__module__ for module in parts}:
        found.update(_patches_in(name))
    return found | {code for each in _attentions(parts) for code in foreign(each)}


def alters_the_adapter(model: Module) -> bool:
    layers = filter(branches.is_adapted, model.modules())
    return bool(alterations({each: None for layer in layers for each in (layer, *branches.parts_of(layer))}))


def as_published(kind: Any) -> Any:
    """The class as its file has it, whatever has been assigned to it or to its module since."""
    return getattr(_read_again(kind.__module__), kind.__name__, kind) if _patches_in(kind.__module__) else kind


def patches_of(model: Module) -> list[Any]:
    """The script's functions that stand in for the model's own."""
    found = [it for module in model.modules() for it in vars(module).values() if callable(it)]
    found += (kinds := set(map(own_class, model.modules())))
    found += [it for name in {kind.__module__ for kind in kinds} for it in _code_in(name)]
    return list(filter(foreign, (*found, *_attentions(model.modules()))))


def own_class(module: Module) -> type[Module]:
    """FSDP2 derives another from it."""
    bases = type(module).__bases__
    return bases[-1] if len(bases) == 2 and bases[0].__module__.startswith("torch.distributed.") else type(module)


def lift(parts: Counterparts) -> None:
    """Only while the model is `on_loan`. The weights stay where they are."""
    for table in _global_hooks():
        _drop_foreign(table)
    if any(map(foreign, _attentions(parts))):
        _attend_eagerly(parts)
    for module, own in parts.items():
        state = vars(module)
        for name in HOOKS:
            _drop_foreign(state[name])
        if branches.is_adapted(module):
            _lift_adapted(module)
        elif own is not None and (type(module) is type(own) or _stands_in(module, own)):
            routines = {
                name: it for name, it in vars(own).items() if type(it) is FunctionType or name == "_kernel_funcs"
            }
            state = vars(own) | state | dict(_settings(vars(own))) | routines
            become(module, as_published(type(own)), state)
        if "_old_forward" in state:  # accelerate's wrapper takes the inputs to the module's device, and calls this.
            state["_old_forward"] = MethodType(type(module).forward, module)
        for name in [name for name, it in state.items() if callable(it) and callable(getattr(type(module), name, 0))]:
            if foreign(getattr(state[name], "func", state[name]) if "_old_forward" in state else state[name]):
                del state[name]


def _lift_adapted(layer: Module) -> None:
    if branches.is_linear(layer):
        vars(layer)["forward"] = MethodType(branches.as_merged, layer)
    else:
        kind = next(each for each in type(layer).__mro__ if issubclass(each, Module) and not foreign(each))
        become(layer, as_published(kind), vars(layer))


def _configured(modules: Iterable[Module]) -> list[dict[str, Any]]:
    return [state for state in map(vars, modules) if isinstance(state.get("config"), PreTrainedConfig)]


def _attentions(modules: Iterable[Module]) -> list[Any]:
    """The functions that their configs name. A script may register its own, under any name."""
    names = {state["config"]._attn_implementation for state in _configured(modules)}
    tables = (ALL_ATTENTION_FUNCTIONS, ALL_MASK_ATTENTION_FUNCTIONS)
    return [table[name] for table in tables for name in names if name in table]


def _attend_eagerly(modules: Iterable[Module]) -> None:
    copies: dict[int, Any] = {}
    for state in _configured(modules):
        state["config"] = copy.deepcopy(state["config"], copies)
        state["config"]._attn_implementation = "eager"


def become(module: Module, kind: type, state: dict[str, Any]) -> None:
    object.__setattr__(module, "__class__", kind)
    object.__setattr__(module, "__dict__", state)


def _stands_in(module: Module, own: Module) -> bool:
    """As against a library's wrapper of it, or its quantized form."""
    kind = own_class(module)
    is_alike = kind.__name__ == type(own).__name__ and kind.__module__.startswith("transformers.")
    return is_alike or bool(foreign(kind)) or not (own._parameters or own._modules)


def _settings(state: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    return ((name, it) for name, it in state.items() if type(it) in PLAIN and name[0] != "_" and name not in OF_THE_RUN)


def _differs(value: Any, plain: Any) -> bool:
    return type(value) not in PLAIN or value != plain


def hooks_of(module: Module | None, name: str) -> dict[int, Any]:
    """Without a module, those that all have."""
    table: dict[int, Any] = vars(torch.nn.modules.module)[f"_global{name}"] if module is None else vars(module)[name]
    return table


def _global_hooks() -> list[dict[int, Any]]:
    return [hooks_of(None, name) for name in HOOKS]


def _drop_foreign(hooks: dict[int, Any]) -> None:
    for key in [key for key, hook in hooks.items() if foreign(hook)]:
        del hooks[key]


def foreign(thing: Any) -> list[object]:
    """The code in a callable that is none of the libraries'. A wrapper may have taken the name of what it wraps."""
    if isinstance(thing, MethodType):
        return foreign(thing.__func__)
    wrapped = getattr(thing, "__dict__", {}).get("__wrapped__")
    found = foreign(wrapped) if wrapped else []
    if isinstance(thing, functools.partial):
        calls = (thing.func, *(each for each in thing.args if type(each) in ROUTINES))
        return found + [code for each in calls for code in foreign(each)]
    code: Any = thing.__code__ if type(thing) is FunctionType else thing if inspect.isclass(thing) else type(thing)
    return found if home_of(thing).partition(".")[0] in LIBRARIES else [*found, code]


def home_of(thing: Any) -> str:
    """The name of the module that has a callable's outermost code."""
    if isinstance(thing, MethodType | functools.partial):
        return home_of(thing.__func__ if isinstance(thing, MethodType) else thing.func)
    if type(thing) is FunctionType:
        return str(thing.__globals__.get("__name__", ""))
    return (thing if inspect.isclass(thing) else type(thing)).__module__


def _patches_in(name: str) -> list[object]:
    return [code for each in _code_in(name) for code in foreign(each)]


def _code_in(name: str) -> list[Any]:
    if not name.startswith(("transformers.models.", "transformers.activations", "peft.tuners.lora.")):
        return []
    things = list(vars(sys.modules[name]).values())
    kinds = [it for it in things if isinstance(it, type) and issubclass(it, Module)]
    things += [it for kind in kinds if kind.__module__ == name for it in vars(kind).values()]
    return [*kinds, *(it for it in things if type(it) in ROUTINES)]


@functools.cache
def _read_again(name: str) -> Any:
    """Under a name of its own, since transformers keeps tables by the names of classes."""
    spec: Any = importlib.util.spec_from_file_location(f"{name}_as_published", sys.modules[name].__file__)
    sys.modules[spec.name] = module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module

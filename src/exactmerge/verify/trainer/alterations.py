"""Finds what a script has done to a model's code, and lifts it for a moment. See journal/altered-code.md."""

import copy
import functools
import inspect
import sys
from collections.abc import Iterable, Iterator, Mapping
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any

import torch
from torch.nn import Module
from transformers import PreTrainedConfig
from transformers.masking_utils import ALL_MASK_ATTENTION_FUNCTIONS
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS

from exactmerge.verify.trainer import branches
from exactmerge.verify.trainer.published import MODELS, code_in, is_replaced, read_again

# Their wrappers and hooks cast, move, shard, record and add adapters.
LIBRARIES = sys.stdlib_module_names | {
    *("torch", "transformers", "transformers_modules", "peft", "accelerate", "deepspeed", "bitsandbytes", "kernels"),
    *("trl", "sentence_transformers", "opacus", "huggingface_hub", "safetensors", "numpy", "exactmerge"),
}
HOOKS = ("_forward_pre_hooks", "_forward_hooks")
OF_THE_RUN = {"training", "gradient_checkpointing", "name_or_path"}
PLAIN = {bool, int, float, str, type(None)}
ROUTINES = {FunctionType, MethodType, functools.partial}
LAYERS = (*MODELS, "torch.nn.modules.")
# As against the libraries' wrappers, this code computes, wherever a script puts it.
COMPUTING = (*LAYERS, "torch.nn.functional", "torch.utils.checkpoint", "builtins")

Counterparts = Mapping[Module, Module | None]  # for each module of a model, the one that transformers builds there


def alterations(parts: Counterparts) -> set[object]:
    """Any of them may be harmless. It takes no device, and is the same for as long as they are."""
    found: set[object] = {code for name in HOOKS for hook in hooks_of(None, name).values() for code in foreign(hook)}
    for place, (module, own) in enumerate(parts.items()):
        state, built = vars(module), vars(own) if own is not None else {}
        changes = [code for table in HOOKS for hook in state[table].values() for code in foreign(hook)]
        changes += [code for value in state.values() if type(value) in ROUTINES for code in foreign(value)]
        changes += foreign(state["forward"]) if "forward" in state else ()
        if own_class(module) is type(own):
            changes += ["forward"] if _has_anothers_forward(module) else ()
            changes += [name for name, it in _functions(built) if is_replaced(state.get(name), it)]
        elif own is not None and _stands_in(module, own):
            changes.append(own_class(module))
        if branches.is_adapted(module):
            kinds = (own_class(part) for part in branches.parts_of(module) if not part._modules or foreign(type(part)))
            changes += [*foreign(own_class(module)), *(kind for kind in kinds if kind not in branches.OF_PEFT)]
        found.update((place, change) for change in changes)
    for name in {own_class(module).__module__ for module in parts}:
        found.update(_patches_in(name))
    return found | {(id(module), name) for module, name, _ in edited_settings(parts)} | _other_attentions(parts)


def edited_settings(parts: Counterparts) -> list[tuple[Module, str, Any]]:
    """Each with its published value."""
    pairs = ((module, own) for module, own in parts.items() if own is not None and _is_alike(module, own))
    found = ((module, name, value) for module, own in pairs for name, value in _settings(vars(own)))
    return [(module, name, value) for module, name, value in found if _differs(vars(module).get(name), value)]


def alters_the_adapter(model: Module) -> bool:
    layers = filter(branches.is_adapted, model.modules())
    return bool(alterations({each: None for layer in layers for each in (layer, *branches.parts_of(layer))}))


def as_published(kind: Any) -> Any:
    """The class as its file has it, whatever has been assigned to it or to its module since."""
    return getattr(read_again(kind.__module__), kind.__name__, kind) if _patches_in(kind.__module__) else kind


def patches_of(model: Module) -> list[Any]:
    """The script's functions that stand in for the model's own."""
    found = [it for module in model.modules() for it in vars(module).values() if callable(it)]
    found += (kinds := set(map(own_class, model.modules())))
    found += [it for name in {kind.__module__ for kind in kinds} for it, _ in code_in(name)]
    found += [it for name in _attentions(model.modules()) for it in _registered(name)]
    return list(filter(foreign, found))


def own_class(module: Module) -> type[Module]:
    """FSDP2 derives another from it."""
    bases = type(module).__bases__
    return bases[-1] if len(bases) == 2 and bases[0].__module__.startswith("torch.distributed.") else type(module)


def lift_hooks(parts: Counterparts) -> None:
    """Only while the model is `on_loan`."""
    for table in (hooks_of(module, name) for module in (None, *parts) for name in HOOKS):
        for key in [key for key, hook in table.items() if foreign(hook)]:
            del table[key]


def lift(parts: Counterparts) -> None:
    """Only while the model is `on_loan`. The weights stay where they are."""
    lift_hooks(parts)
    if _other_attentions(parts):
        _attend_eagerly(parts)
    for module, own in parts.items():
        state = vars(module)
        if branches.is_adapted(module):
            _lift_adapted(module)
        elif own is not None and (type(module) is type(own) or _stands_in(module, own)):
            state = vars(own) | state | dict(_settings(vars(own))) | dict(_functions(vars(own)))
            state |= {name: it for name, it in vars(own).items() if name == "_kernel_funcs"}
            is_its_kind = type(module).__name__ == type(own).__name__  # A wrapper's `forward` is rightly another's.
            if is_its_kind and "_old_forward" not in state and _has_anothers_forward(module):
                del state["forward"]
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


def _has_anothers_forward(module: Module) -> bool:
    """Under whatever wraps it."""
    state = vars(module)
    if (forward := state.get("_old_forward", state.get("forward"))) is None:
        return False
    own = inspect.unwrap(type(module).forward)
    is_own = inspect.unwrap(_bare(inner := inspect.unwrap(forward))) is own
    return getattr(inner, "__self__", module) is not module if is_own else home_of(inner).startswith(COMPUTING)


def _bare(thing: Any) -> Any:
    if isinstance(thing, MethodType | functools.partial):
        return _bare(thing.__func__ if isinstance(thing, MethodType) else thing.func)
    return thing


def _configured(modules: Iterable[Module]) -> list[dict[str, Any]]:
    return [state for state in map(vars, modules) if isinstance(state.get("config"), PreTrainedConfig)]


def _attentions(modules: Iterable[Module]) -> set[str]:
    return {state["config"]._attn_implementation for state in _configured(modules)}


def _registered(attention: str) -> list[Any]:
    return [table[attention] for table in (ALL_ATTENTION_FUNCTIONS, ALL_MASK_ATTENTION_FUNCTIONS) if attention in table]


def _other_attentions(modules: Iterable[Module]) -> set[object]:
    """A script may register any function under any name. transformers' own have their name's word, and a mask."""
    found: set[object] = set()
    for name in _attentions(modules):
        for function in _registered(name):
            word = getattr(_bare(function), "__name__", "?").partition("_")[0]
            found.update(foreign(function), () if word in name and name in ALL_MASK_ATTENTION_FUNCTIONS else [name])
    return found


def _attend_eagerly(modules: Iterable[Module]) -> None:
    copies: dict[int, Any] = {}
    for state in _configured(modules):
        state["config"] = copy.deepcopy(state["config"], copies)
        state["config"]._attn_implementation = "eager"


def become(module: Module, kind: type, state: dict[str, Any]) -> None:
    object.__setattr__(module, "__class__", kind)
    object.__setattr__(module, "__dict__", state)


def _is_alike(module: Module, own: Module) -> bool:
    """The classes of a file that has a patch are read again, and are then others of the same name."""
    kind = own_class(module)
    return kind is type(own) or (kind.__name__ == type(own).__name__ and kind.__module__.startswith("transformers."))


def _stands_in(module: Module, own: Module) -> bool:
    """As against a library's wrapper of it, or its quantized form."""
    kind = own_class(module)
    needed = {name for name, _ in (*own.named_parameters(recurse=False), *own.named_children())}
    is_whole = needed <= {*module._parameters, *module._modules}  # A part may be taken out, as a pooler.
    is_another = is_whole and kind.__module__.startswith(LAYERS) and kind is not type(own)
    return _is_alike(module, own) or is_another or bool(foreign(kind)) or not (own._parameters or own._modules)


def _functions(state: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    return ((name, it) for name, it in state.items() if type(it) in (FunctionType, BuiltinFunctionType))


def _settings(state: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    return ((name, it) for name, it in state.items() if type(it) in PLAIN and name[0] != "_" and name not in OF_THE_RUN)


def _differs(value: Any, plain: Any) -> bool:
    return type(value) not in PLAIN or value != plain


def hooks_of(module: Module | None, name: str) -> dict[int, Any]:
    """Without a module, those that all have."""
    table: dict[int, Any] = vars(torch.nn.modules.module)[f"_global{name}"] if module is None else vars(module)[name]
    return table


def foreign(thing: Any) -> list[object]:
    """The code in a callable that is none of the libraries'. A wrapper may have taken the name of what it wraps."""
    if isinstance(thing, MethodType):
        return foreign(thing.__func__)
    wrapped = getattr(thing, "__dict__", {}).get("__wrapped__")
    found = foreign(wrapped) if wrapped else []
    if isinstance(thing, functools.partial):
        calls = (thing.func, *(it for it in (*thing.args, *thing.keywords.values()) if type(it) in ROUTINES))
        return found + [code for each in calls for code in foreign(each)]
    code: Any = thing.__code__ if type(thing) is FunctionType else thing if inspect.isclass(thing) else type(thing)
    return found if home_of(thing).partition(".")[0] in LIBRARIES else [*found, code]


def home_of(thing: Any) -> str:
    """The name of the module that has a callable's outermost code."""
    if type(thing := _bare(thing)) is FunctionType:
        return str(thing.__globals__.get("__name__", ""))
    return (thing if inspect.isclass(thing) else type(thing)).__module__


def _patches_in(name: str) -> list[object]:
    return [code for it, own in code_in(name) for code in foreign(it) or ([it] if is_replaced(it, own) else [])]

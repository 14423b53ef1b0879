"""Finds what a script has done to a model's code, and lifts it for a moment. See journal/altered-code.md."""

import contextlib
import copy
import functools
import importlib.util
import inspect
import sys
from collections.abc import Iterator, Mapping
from types import FunctionType, MethodType
from typing import Any

import torch
from torch.nn import Module
from torch.utils._pytree import tree_map_only

# Their wrappers and hooks cast, move, shard, record and add adapters.
LIBRARIES = sys.stdlib_module_names | {
    *("torch", "transformers", "transformers_modules", "peft", "accelerate", "deepspeed", "bitsandbytes", "kernels"),
    *("trl", "sentence_transformers", "opacus", "huggingface_hub", "numpy", "exactmerge"),
}
HOOKS = ("_forward_pre_hooks", "_forward_hooks")
STORES_DEPTH = 3  # from a hook to the lists that it fills
OF_THE_RUN = {"training", "gradient_checkpointing", "name_or_path"}
PLAIN = {bool, int, float, str, type(None)}
ROUTINES = {FunctionType, MethodType, functools.partial}

Counterparts = Mapping[Module, Module | None]  # for each module of a model, the one that transformers builds there


def alterations(parts: Counterparts) -> set[object]:
    """Any of them may be harmless. It takes no device, and is the same for as long as they are."""
    found: set[object] = {code for table in _global_hooks() for hook in table.values() for code in _foreign(hook)}
    for place, (module, own) in enumerate(parts.items()):
        state, built = vars(module), vars(own) if own is not None else {}
        changes = [code for table in HOOKS for hook in state[table].values() for code in _foreign(hook)]
        changes += [code for value in state.values() if type(value) in ROUTINES for code in _foreign(value)]
        changes += _foreign(state["forward"]) if "forward" in state else ()
        if type(module) is type(own):
            changes += [name for name, value in _settings(built) if _differs(state.get(name), value)]
        elif own is not None and _stands_in(module, own):
            changes.append(type(module))
        found.update((place, change) for change in changes)
    for name in {type(module).__module__ for module in parts}:
        found.update(_patches_in(name))
    return found


def as_published(kind: Any) -> Any:
    """The class as its file has it, whatever has been assigned to it or to its module since."""
    return getattr(_read_again(kind.__module__), kind.__name__, kind) if _patches_in(kind.__module__) else kind


@contextlib.contextmanager
def on_loan(model: Module) -> Iterator[None]:
    """Whatever is set on its modules meanwhile is undone, and so is what its hooks gather."""
    stores: dict[int, Any] = {}
    with contextlib.ExitStack() as undo:
        for module in list(model.modules()):
            undo.callback(_become, module, type(module), vars(module))
            state = {name: copy.copy(it) if isinstance(it, dict | list) else it for name, it in vars(module).items()}
            _become(module, type(module), state)
        for table in _global_hooks():
            undo.callback(table.update, dict(table))
            undo.callback(table.clear)
        for table in (*_global_hooks(), *(vars(module)[name] for module in model.modules() for name in HOOKS)):
            for key, hook in table.items():
                if _foreign(hook):
                    table[key] = _tolerant(hook)
                    stores |= {id(each): each for each in _stores(hook, STORES_DEPTH)}
        for store in stores.values():
            plain = next(kind for kind in (dict, list, set) if isinstance(store, kind))  # A subclass may not copy.
            undo.callback(_refill, store, plain(store))
        yield


def lift(parts: Counterparts) -> None:
    """Only while the model is `on_loan`. The weights stay where they are."""
    for table in _global_hooks():
        _drop_foreign(table)
    for module, own in parts.items():
        state = vars(module)
        for name in HOOKS:
            _drop_foreign(state[name])
        if own is not None and (type(module) is type(own) or _stands_in(module, own)):
            routines = {
                name: it for name, it in vars(own).items() if type(it) is FunctionType or name == "_kernel_funcs"
            }
            state = vars(own) | state | dict(_settings(vars(own))) | routines
            _become(module, as_published(type(own)), state)
        if "_old_forward" in state:  # accelerate's wrapper takes the inputs to the module's device, and calls this.
            state["_old_forward"] = MethodType(type(module).forward, module)
        for name in [name for name, it in state.items() if callable(it) and callable(getattr(type(module), name, 0))]:
            if _foreign(getattr(state[name], "func", state[name]) if "_old_forward" in state else state[name]):
                del state[name]


def _tolerant(hook: Any) -> Any:
    """One that logs gradients fails without them, so it is tried again. One that still fails hides no other."""

    def tried(*arguments: Any) -> Any:
        with contextlib.suppress(Exception):
            return hook(*arguments)
        with contextlib.suppress(Exception), torch.enable_grad():
            return hook(*tree_map_only(torch.Tensor, _with_gradient, arguments))

    vars(tried)["__wrapped__"] = hook
    return tried


def _with_gradient(tensor: torch.Tensor) -> torch.Tensor:
    """The same memory, and no leaf, since a hook may change it in place."""
    if not (tensor.is_floating_point() and all(tensor.stride())):  # An expanded one cannot be written to.
        return tensor
    return tensor.data.mul_(tensor.new_ones((), requires_grad=True))


def _stores(thing: Any, depth: int) -> Iterator[Any]:
    """The lists, sets and dicts that it can reach."""
    inner: list[Any] = []
    if isinstance(thing, dict | list | set):
        yield thing
        inner = list(thing.values()) if isinstance(thing, dict) else []
    elif isinstance(thing, FunctionType):
        with contextlib.suppress(ValueError):  # A variable is not set yet.
            found = inspect.getclosurevars(thing)
            inner = [*found.nonlocals.values(), *found.globals.values()]
    elif isinstance(thing, functools.partial):
        inner = [thing.func, *thing.args, *thing.keywords.values()]
    elif isinstance(thing, MethodType):
        inner = [thing.__func__, thing.__self__]
    elif _foreign(type(thing)):
        inner = [
            it for name, it in getattr(thing, "__dict__", {}).items() if not isinstance(thing, Module) or name[0] != "_"
        ]
    for each in inner if depth else ():
        yield from _stores(each, depth - 1)


def _refill(store: Any, was: Any) -> None:
    if isinstance(store, list):
        store[:] = was
    elif isinstance(store, set):
        store ^= store ^ was
    else:
        for key in store.keys() - was.keys():
            del store[key]
        for key in (key for key in was if store.get(key) is not was[key]):
            store[key] = was[key]


def _become(module: Module, kind: type, state: dict[str, Any]) -> None:
    object.__setattr__(module, "__class__", kind)
    object.__setattr__(module, "__dict__", state)


def _stands_in(module: Module, own: Module) -> bool:
    """As against a library's wrapper of it, or its quantized form."""
    is_alike = type(module).__name__ == type(own).__name__ and type(module).__module__.startswith("transformers.")
    return is_alike or bool(_foreign(type(module))) or not (own._parameters or own._modules)


def _settings(state: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    return ((name, it) for name, it in state.items() if type(it) in PLAIN and name[0] != "_" and name not in OF_THE_RUN)


def _differs(value: Any, plain: Any) -> bool:
    return type(value) not in PLAIN or value != plain


def _global_hooks() -> list[dict[int, Any]]:
    return [getattr(torch.nn.modules.module, f"_global{name}") for name in HOOKS]


def _drop_foreign(hooks: dict[int, Any]) -> None:
    for key in [key for key, hook in hooks.items() if _foreign(hook)]:
        del hooks[key]


def _foreign(thing: Any) -> list[object]:
    """The code in a callable that is none of the libraries'. A wrapper may have taken the name of what it wraps."""
    if isinstance(thing, MethodType):
        return _foreign(thing.__func__)
    wrapped = getattr(thing, "__dict__", {}).get("__wrapped__")
    found = _foreign(wrapped) if wrapped else []
    if isinstance(thing, functools.partial):
        return found + _foreign(thing.func)
    code: Any = thing.__code__ if type(thing) is FunctionType else thing if inspect.isclass(thing) else type(thing)
    home = thing.__globals__.get("__name__", "") if type(thing) is FunctionType else code.__module__
    return found if home.partition(".")[0] in LIBRARIES else [*found, code]


def _patches_in(name: str) -> list[object]:
    if not name.startswith("transformers.models."):
        return []
    things = list(vars(sys.modules[name]).values())
    kinds = [it for it in things if isinstance(it, type) and issubclass(it, Module)]
    things += [it for kind in kinds if kind.__module__ == name for it in vars(kind).values()]
    return [code for it in (*kinds, *(it for it in things if type(it) in ROUTINES)) for code in _foreign(it)]


@functools.cache
def _read_again(name: str) -> Any:
    """Under a name of its own, since transformers keeps tables by the names of classes."""
    spec: Any = importlib.util.spec_from_file_location(f"{name}_as_published", sys.modules[name].__file__)
    sys.modules[spec.name] = module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module

"""The libraries' code as their files have it, whatever has been assigned since. See journal/naming-own-code.md."""

import contextlib
import functools
import importlib.util
import inspect
import sys
from collections.abc import Iterator
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

from torch.nn import Module

MASKS = "transformers.masking_utils"  # A model's file takes its functions as they are when it is first imported.
ACTIVATIONS, TABLE = "transformers.activations", "ACT2FN"
MODELS = ("transformers.models.", ACTIVATIONS, "transformers.pytorch_utils")
FILES = (*MODELS, "peft.tuners.lora.")
AGAIN = "_as_published"
DECORATORS = 4  # are looked through, since a function may be in its own closure


def code_in(name: str) -> Iterator[tuple[str, Any, Any]]:
    """Each function, class and method that is in this file now: its name, itself, and the published one, if any."""
    if not name.startswith(FILES) or name.endswith(AGAIN):
        return
    file = vars(read_again(name))
    for key, it in list(vars(sys.modules[name]).items()):
        if key.startswith("__"):  # torch.compile keeps its graphs here.
            continue
        if isinstance(it, type) and issubclass(it, Module):
            yield key, it, file.get(key)
            for leaf, method in vars(it).items() if it.__module__ == name else ():
                if _is_routine(method) and not leaf.startswith("_old_"):  # ZeRO-3 keeps what it wraps there.
                    yield f"{key}.{leaf}", method, inspect.getattr_static(file.get(key), leaf, None)
        elif _is_routine(it):
            yield key, it, file.get(key)
        elif key == TABLE and isinstance(it, dict) and key in file:
            for word, own in dict.items(file[key]):  # Its own methods would build each.
                yield f"{key}.{word}", dict.get(it, word), own


def _is_routine(thing: Any) -> bool:
    """With `kernels` installed, a function may have been made a module."""
    return isinstance(thing, FunctionType | BuiltinFunctionType | MethodType | functools.partial | Module)


def is_replaced(thing: Any, published: Any) -> bool:
    return thing is not published and callable(published) and _origin(thing) != _origin(published)


def _origin(thing: Any, depth: int = DECORATORS) -> object:
    """Where it is written."""
    if isinstance(thing, MethodType | functools.partial):
        return _origin(thing.__func__ if isinstance(thing, MethodType) else thing.func, depth)
    if isinstance(thing, Module):
        return _origin(type(thing).forward, depth)
    if isinstance(thing, FunctionType):
        inner = [_origin(each, depth - 1) for each in _enclosed(thing)] if depth else []
        return thing.__code__.co_filename, thing.__code__.co_firstlineno, inner
    named = thing if isinstance(thing, type | BuiltinFunctionType) else type(thing)
    return str(named.__module__).removesuffix(AGAIN), named.__qualname__


def _enclosed(function: FunctionType) -> Iterator[FunctionType]:
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # The variable is not set.
            if isinstance(cell.cell_contents, FunctionType):
                yield cell.cell_contents


@functools.cache
def read_again(name: str) -> ModuleType:
    """Under a name of its own, since transformers keeps tables by the names of classes."""
    spec: Any = importlib.util.spec_from_file_location(name + AGAIN, sys.modules[name].__file__)
    sys.modules[spec.name] = module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    if name != ACTIVATIONS and vars(module).get(TABLE) is getattr(importlib.import_module(ACTIVATIONS), TABLE):
        setattr(module, TABLE, getattr(read_again(ACTIVATIONS), TABLE))
    for key, mask in vars(read_again(MASKS)).items() if name != MASKS else ():
        is_imported = key.startswith("create_") and vars(module).get(key) is getattr(sys.modules[MASKS], key)
        if is_imported and is_replaced(vars(module)[key], mask):
            setattr(module, key, mask)
    return module

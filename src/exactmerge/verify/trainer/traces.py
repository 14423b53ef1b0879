"""Takes back what a script's own code keeps of a pass that the script did not ask for. See journal/altered-code.md."""

import contextlib
import dis
import functools
import io
import itertools
import queue
import random
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from types import (
    BuiltinMethodType,
    CellType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from exactmerge.verify.trainer.alterations import LIBRARIES, PLAIN, home_of

IMPLIED = ("forward", "__call__", "__wrapped__", "__setitem__", "__setattr__", "__iadd__", "__enter__")
BY_ANY_NAME = {"getattr", "setattr", "vars", "__dict__", "globals"}
USE_A_FILE_UP = {"close", "read", "readline", "readlines", "readinto"}
OF_A_MODULE = ("_parameters", "_buffers", "_modules")
NEWEST = 1000  # of a collection's items are looked into, since it may be a data set
ABSENT = object()


class Reach:
    """The state that some code can get at, and what it held when this was made.

    Only attributes and variables that the code names are followed, since other threads may be writing to the rest.
    """

    def __init__(self, code: Iterable[Any], arguments: Iterable[Any]) -> None:
        self.is_reversible = True  # Nothing can be put back into an iterator, or taken back from a queue.
        self._restorers: list[Callable[[], object]] = []
        self._names, self._tables = set(IMPLIED), dict[int, tuple[Any, set[str], Any]]()
        waiting = list(code)
        self._packages = {home_of(each).partition(".")[0] for each in waiting} - LIBRARIES
        self._seen: dict[int, Any] = {}
        self._walk([*waiting, *arguments])
        # A few more lines in a log do no harm. A file cannot be unread, or opened again.
        files = (each for each in self._seen.values() if issubclass(type(each), io.IOBase) and not each.closed)
        self.uses_up_a_file = any(self._names & USE_A_FILE_UP or not each.writable() for each in files)
        self.is_reversible &= not self.uses_up_a_file
        # Only now, since a file that is open between passes is closed by the `with` around the run, not in a pass.
        self._names.add("__exit__")
        self._walk(list(self._named()))
        self.reached = list(self._seen.values())

    def restore(self) -> None:
        for each in self._restorers:
            each()

    def _walk(self, waiting: list[Any]) -> None:
        while waiting:
            new = {id(each): each for each in waiting if id(each) not in self._seen and type(each) not in PLAIN}
            self._seen |= new
            waiting = [inner for each in new.values() for inner in self._enter(each)]
            waiting += self._named()

    def _keep(self, restorer: Callable[..., object], *arguments: Any) -> None:
        self._restorers.append(functools.partial(restorer, *arguments))

    def _enter(self, thing: Any) -> Iterator[Any]:
        """Notes what it holds, and gives what can be got from it without a name."""
        kind = type(thing)
        if issubclass(kind, ModuleType):
            if self._is_the_scripts(thing.__name__):
                self._add(vars(thing))
            elif thing is random or thing is np or thing is np.random:
                yield random.random if thing is random else np.random.mtrand._rand
            return
        if issubclass(kind, type):
            for each in (each for each in thing.__mro__ if self._is_the_scripts(each.__module__)):
                self._add(vars(each), functools.partial(_set_on_class, each))
            return
        if issubclass(kind, Tensor):  # `Contained` sees each write, but an assignment to `data` is no operator.
            if kind is Tensor and not thing.requires_grad:
                self._keep(self._restore_data, thing, thing.data)
            return
        yield kind
        yield from self._contents(thing, kind)
        with contextlib.suppress(AttributeError):
            self._add(state := object.__getattribute__(thing, "__dict__"))
            for name in OF_A_MODULE if issubclass(kind, torch.nn.Module) else ():
                self._add(state[name])
        own = (each for each in kind.__mro__ if self._is_the_scripts(each.__module__))
        for slot in (it for each in own for it in vars(each).values() if isinstance(it, MemberDescriptorType)):
            yield (value := getattr(thing, slot.__name__, ABSENT))
            self._keep(_set_attribute, thing, slot.__name__, value)

    def _contents(self, thing: Any, kind: type) -> Iterator[Any]:
        if plain := next((each for each in (dict, list, set, deque, tuple) if issubclass(kind, each)), None):
            was = dict(thing) if plain is dict else list(thing)  # A subclass may not copy.
            self._keep(_refill, thing, was)
            yield from itertools.islice(reversed(was.values() if isinstance(was, dict) else was), NEWEST)
        elif kind is FunctionType and self._is_the_scripts(thing.__globals__.get("__name__", "")):
            yield from self._globals_of(thing)
            yield from (*(thing.__closure__ or ()), thing.__defaults__, thing.__kwdefaults__)
        elif kind is CellType:
            value = ABSENT
            with contextlib.suppress(ValueError):  # The variable is not set yet.
                yield (value := thing.cell_contents)
            self._keep(_set_attribute, thing, "cell_contents", value)
        elif kind in (MethodType, BuiltinMethodType, staticmethod, classmethod, property):
            yield from (getattr(thing, name, None) for name in ("__func__", "__self__", "fget", "fset"))
        elif issubclass(kind, functools.partial):
            yield from (thing.func, thing.args, thing.keywords)
        elif issubclass(kind, np.ndarray) and thing.flags.writeable and kind is not np.memmap:
            self._keep(np.copyto, thing, thing.copy())
        elif kind is random.Random:
            self._keep(thing.setstate, thing.getstate())
        elif kind is np.random.RandomState:
            self._keep(thing.set_state, thing.get_state(legacy=False))
        elif kind is np.random.Generator:
            self._keep(setattr, thing.bit_generator, "state", thing.bit_generator.state)
        elif issubclass(kind, Iterator | queue.Queue | queue.SimpleQueue) and not issubclass(kind, io.IOBase):
            self.is_reversible = False

    def _globals_of(self, function: FunctionType) -> Iterator[Any]:
        """An attribute or a string leads to no variable that happens to have its name."""
        table, names = function.__globals__, set(_names_in(function.__code__))
        self._names |= names
        if "globals" in names:
            self._add(table)
        else:
            for name in _variables_in(function.__code__, "STORE_GLOBAL", "DELETE_GLOBAL"):
                self._keep(_set_item, table, name, table.get(name, ABSENT))
            yield from map(table.get, _variables_in(function.__code__, "LOAD_GLOBAL", "LOAD_NAME"))

    def _add(self, table: Any, setter: Any = None) -> None:
        self._tables.setdefault(id(table), (table, set(), setter or functools.partial(_set_item, table)))

    def _named(self) -> Iterator[Any]:
        """Each function that is found may name more of what was found before it."""
        for table, done, setter in self._tables.values():
            if not done:
                self._keep(self._restore_named, table, dict(table), setter)
            yield from (table[name] for name in self._names - done if name in table)
            done |= self._names

    def _restore_named(self, table: Any, was: dict[str, Any], setter: Any) -> None:
        names = was.keys() | table.keys()
        for name in names if self._names & BY_ANY_NAME else names & self._names:
            if table.get(name, ABSENT) is not (value := was.get(name, ABSENT)):
                setter(name, value)

    def _restore_data(self, tensor: Tensor, was: Tensor) -> None:
        if "data" in self._names and dict(_by_memory(tensor)).keys() != dict(_by_memory(was)).keys():
            tensor.data = was

    def _is_the_scripts(self, module: str) -> bool:
        """An installed package looks after its own caches, unless it is the one that made the hook or the patch."""
        package, file = str(module).partition(".")[0], getattr(sys.modules.get(module), "__file__", None) or ""
        return package in self._packages or (package not in LIBRARIES and "-packages" not in file)


class Contained(TorchDispatchMode):
    """Undoes each write to a tensor that was there before, and each draw from a generator of torch.

    It refuses to call on other processes, which do not take part in this pass.
    """

    supports_higher_order_operators = True

    def __init__(self, undo: contextlib.ExitStack) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._undo, self._made = undo, set[int]()
        self.dtypes: set[torch.dtype] = set()  # of all that was computed

    def __torch_dispatch__(self, operator: Any, types: Any, arguments: Any = (), options: Any = None) -> Any:
        options = options or {}
        if "c10d" in operator.namespace:
            raise RuntimeError("the verifier's pass is in this process alone")
        if not isinstance(operator, torch._ops.OpOverload):
            return operator(*arguments, **options)
        schema = operator._schema
        given = dict(zip((each.name for each in schema.arguments), arguments, strict=False)) | options
        written = [given.get(each.name) for each in schema.arguments if each.alias_info and each.alias_info.is_write]
        for memory, tensor in _by_memory(written):
            if memory not in self._made:
                self._undo.callback(tensor.data.copy_, tensor.data.clone())
        if generator := given.get("generator"):
            self._undo.callback(generator.set_state, generator.get_state())
        result = operator(*arguments, **options)
        self._made |= dict(_by_memory(result)).keys() - dict(_by_memory(given))
        self.dtypes |= {each.dtype for _, each in _by_memory(result)}
        return result


def _by_memory(things: Any) -> Iterator[tuple[int, Tensor]]:
    for each in tree_leaves(things):
        if isinstance(each, Tensor) and each.layout == torch.strided:
            yield each.untyped_storage()._cdata, each


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names_in(constant)
        elif isinstance(constant, str):
            yield constant


def _variables_in(code: CodeType, *uses: str) -> Iterator[str]:
    yield from (each.argval for each in dis.get_instructions(code) if each.opname in uses)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _variables_in(constant, *uses)


def _refill(store: Any, was: Any) -> None:
    """One that has not changed is left alone."""
    now, then = (([*each, *each.values()] if isinstance(each, dict) else list(each)) for each in (store, was))
    if len(now) == len(then) and all(one is other for one, other in zip(now, then, strict=True)):
        return
    store.clear()
    if isinstance(store, dict):
        for key, value in was.items():
            store[key] = value
    else:
        (store.update if isinstance(store, set) else store.extend)(was)


def _set_item(table: dict[str, Any], name: str, value: Any) -> None:
    if value is ABSENT:
        table.pop(name, None)
    else:
        table[name] = value


def _set_on_class(kind: type, name: str, value: Any) -> None:
    if value is ABSENT:
        delattr(kind, name)
    else:
        setattr(kind, name, value)


def _set_attribute(owner: Any, name: str, value: Any) -> None:
    with contextlib.suppress(AttributeError):  # It is still absent, or cannot be written at all.
        if value is ABSENT:
            object.__delattr__(owner, name)
        else:
            object.__setattr__(owner, name, value)

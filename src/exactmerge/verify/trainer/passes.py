"""Calls the verifier in each of a model's passes, since code can come and go between two steps.

A pass begins when a script calls any part of the model that leads to the adapter, or runs a compiled graph of one.
No call is a hook of a module, which a copy or a pickle would take along, and none is a part of a graph.
See journal/bugs/patch-gone-before-the-backward-pass.md.
"""

import contextlib
import functools
import threading
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

import torch
from torch._dynamo.comptime import comptime
from torch._dynamo.eval_frame import skip_code
from torch.nn import Module
from torch.utils.hooks import RemovableHandle, unserializable_hook

from exactmerge.verify.trainer.naming import written_on

Look = Callable[[Any, Collection[str]], None]  # is given a model, and the names that only a graph knows
NO_BACKWARD_PASS = -1  # as torch numbers them

_parts: weakref.WeakKeyDictionary[Module, frozenset[int]] = weakref.WeakKeyDictionary()  # by model, its modules' ids
_backward_passes: weakref.WeakKeyDictionary[Module, int] = weakref.WeakKeyDictionary()  # of each one's last look
_watched: weakref.WeakKeyDictionary[Any, tuple[weakref.ref[Any], RemovableHandle]] = weakref.WeakKeyDictionary()
_checks: list[Callable[[], None]] = []


class _Thread(threading.local):
    under_way: frozenset[int] = frozenset()  # the parts of the models that it is in a pass of


_thread = _Thread()


def follow(model: Module) -> None:
    _parts[model] = frozenset(map(id, model.modules()))


@contextlib.contextmanager
def checking(check: Callable[[], None]) -> Iterator[None]:
    """Meanwhile each pass calls this, with gradients or without. What it raises stops the pass."""
    _checks.append(check)
    try:
        yield
    finally:
        _checks.remove(check)


def _check() -> None:
    for check in list(_checks):
        check()


def begin_at(kind: type, method: str, look: Look, part_of: Callable[[Any], Module] | None = None) -> None:
    """A call of this method begins a pass, unless one of that model is under way. `part_of` is for a wrapper."""
    real = vars(kind).get(method)
    begin = _uncompiled(functools.partial(_begin, look))

    def on_trace(context: Any) -> None:
        _note_in_graph(context, look, has_ended=False)

    def after_trace(context: Any) -> None:
        _note_in_graph(context, look, has_ended=True)

    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        inner = functools.partial(real, self) if real else getattr(super(kind, self), method)
        if torch.compiler.is_compiling():
            comptime(on_trace)
            result = inner(*arguments, **options)
            comptime(after_trace)
            return result
        if id(self) not in (before := _thread.under_way) and (torch.is_grad_enabled() or _checks):
            try:
                begin(self, part_of)
                return inner(*arguments, **options)
            finally:
                _thread.under_way = before
        return inner(*arguments, **options)

    skip_code(call.__code__)  # It is traced as a part of its caller, or else it runs.
    setattr(kind, method, functools.wraps(getattr(kind, method))(call))


def _begin(look: Look, called: Any, part_of: Callable[[Any], Module] | None) -> None:
    part = id(part_of(called) if part_of else called)
    for model, parts in list(_parts.items()):
        if part in parts and part not in _thread.under_way:
            _thread.under_way = _thread.under_way | parts if _thread.under_way else parts
            _check()
            if torch.is_grad_enabled() and not _is_recomputed_further(model):
                look(model, ())


def _is_recomputed_further(model: Module) -> bool:
    """A backward pass calls checkpointed layers one by one, and the first of those calls stands for all."""
    backward, last = torch._C._current_graph_task_id(), _backward_passes.get(model)
    _backward_passes[model] = backward
    return backward == last != NO_BACKWARD_PASS


def _note_in_graph(context: Any, look: Look, has_ended: bool) -> None:
    with contextlib.suppress(Exception):  # Nothing of ours may stop a run. The backward pass still looks.
        tracer = context._i_will_not_complain_if_bc_breaks_InstructionTranslator()
        graph, own = tracer.output, tracer.f_code
        if graph.export:
            return
        if not isinstance(graph.call_user_compiler, _Compiler):
            graph.call_user_compiler = _Compiler(graph.call_user_compiler, look)
        while (tracer := tracer.parent) and tracer.f_code is not own:
            pass
        if not tracer:  # Within a pass, the libraries write too.
            _note_writes(graph.side_effects, graph.call_user_compiler, has_ended)


def _note_writes(effects: Any, compiler: "_Compiler", has_ended: bool) -> None:
    """The compiler keeps the writes that it traces to itself, so no look at the model would ever find those."""
    traced = ((holder, effects.id_to_variable.get(id(holder))) for holder in effects.keepalive)
    writes = {
        id(holder): dict(effects.store_attr_mutations.get(variable, {}))
        for holder, variable in traced
        if variable is not None and effects.is_modified(variable)
    }
    if has_ended:
        compiler.after_a_pass = writes
    elif writes:
        news = {
            holder: [
                name for name, value in own.items() if value is not compiler.after_a_pass.get(holder, {}).get(name)
            ]
            for holder, own in writes.items()
        }
        compiler.names.update(*(written_on(model, news) for model in list(_parts)))


class _Compiler:
    """Of one graph that has a pass in it. Models of one kind share their graphs, so all of them are looked at."""

    def __init__(self, compile: Callable[..., Any], look: Look) -> None:
        self._compile, self._look, self.names = compile, look, set[str]()
        self.after_a_pass: dict[int, dict[str, object]] = {}  # the writes that had been traced as the last one ended

    def __call__(self, *arguments: Any) -> Callable[..., Any]:
        compiled, look, names = self._compile(*arguments), self._look, self.names

        def run(*inputs: Any) -> Any:
            if not _thread.under_way:
                _check()
            outputs = compiled(*inputs)
            if (names or not _thread.under_way) and any(getattr(each, "requires_grad", False) for each in outputs):
                for model in list(_parts):
                    if names or not _is_recomputed_further(model):
                        look(model, names)
            return outputs

        return run


def _uncompiled(function: Callable[..., Any]) -> Any:
    disable: Any = torch.compiler.disable
    return disable(function)


def during_backward(model: Any, from_the_end: Iterable[Any], call: Callable[[Any], None]) -> None:
    """With the model, as its last parameter gets a gradient. No other process can average that one any sooner."""
    if (last := next((each for each in from_the_end if each.requires_grad), None)) is None:
        return
    parameter, handle = _watched.get(model, (lambda: None, None))
    if parameter() is last:
        return
    if handle:
        handle.remove()
    held = weakref.ref(model)
    hook = _uncompiled(lambda _: None if (alive := held()) is None else call(alive))
    _watched[model] = weakref.ref(last), last.register_hook(unserializable_hook(hook))  # type: ignore[no-untyped-call]

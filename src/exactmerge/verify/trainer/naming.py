"""Names the code on a model that is not the libraries', and never runs it. See journal/naming-own-code.md."""

import copy
import functools
import inspect
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain
from types import BuiltinFunctionType, FunctionType
from typing import Any, NamedTuple

import torch
import transformers
from torch.nn import Module
from transformers.masking_utils import ALL_MASK_ATTENTION_FUNCTIONS
from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS
from transformers.modeling_utils import ALL_ATTENTION_FUNCTIONS

from exactmerge.checkpoints.bypassing import is_of_the_library, is_reassigned, rewritten_tables
from exactmerge.checkpoints.skeleton import quietly
from exactmerge.checkpoints.training_settings import IN_TRAINING
from exactmerge.formats.own_code import as_name
from exactmerge.verify.trainer import passing_hooks, twin
from exactmerge.verify.trainer.comparing import is_computed_as
from exactmerge.verify.trainer.held import COPY, WRAPPER
from exactmerge.verify.trainer.libraries import ROUTINES, bare, foreign, home_of, is_kernel, name_of
from exactmerge.verify.trainer.outline import HOOKS, Outline, shared_by
from exactmerge.verify.trainer.published import AGAIN, MODELS, code_in, is_replaced, read_again
from exactmerge.verify.trainer.shards import Buffer

CALLS = ("forward", "__call__", "_call_impl", "_wrapped_call_impl")
PLAIN = {bool, int, float, str, type(None)}
# Trainers set these. They act only in training, or are special tokens, which `examining` compares where they matter.
OF_THE_RUN = re.compile(
    r"_.*|training|gradient_checkpointing|name_or_path|use_cache|output_router_logits"
    r"|padding_idx|pad_index|(bos|eos|pad)_token_id"
)
LAYERS = (*MODELS, "torch.nn.modules.")
# As against the libraries' wrappers, this code computes, wherever a script puts it.
COMPUTING = (*LAYERS, "torch.nn.functional", "torch.utils.checkpoint", "torch._C", "builtins")
LORA_PARTS = ("lora_dropout", "lora_A", "lora_B")
OF_PEFT = (torch.nn.Linear, torch.nn.Dropout, torch.nn.Identity, torch.nn.ModuleDict)


class _Look(NamedTuple):
    """What a walk through all modules has found. It holds for as long as the outline fits."""

    outline: Outline
    names: set[str]  # but for those on the outermost module
    files: set[str]
    with_buffers: dict[str, Module]  # by path, those that may have working memory


class Namer:
    """Compares one model with its counterpart, which transformers builds with no memory behind its weights."""

    def __init__(self, model: Callable[[], Any]) -> None:
        self._model = model
        self._built: dict[str, Module] = {}  # by path; none for a model that comes with code of its own
        self._tables: object = None  # when they were last compared
        self._edited_tables: list[str] = []
        self._look: _Look | None = None

    def forget_removed_hooks(self) -> None:
        passing_hooks.take(self, self._model().modules())

    def names(self) -> set[str]:
        """Of what is on the model now, and of the hooks that it has had since the last call."""
        found = self.names_in_a_pass()
        return found.union(*map(_in_file, self._look.files)) if self._look else found

    def names_in_a_pass(self) -> set[str]:
        """The same, but for a change inside a library's function or inside a class that the model does not use."""
        self._build(model := self._model())
        if not (self._look and self._look.outline.fits(model)):
            self._look = None
            self._look = self._look_at(model)
        return self._look.names.union(
            passing_hooks.take(self, chain([model], self._look.outline.modules)),
            _on_module(model, self._built.get("")),
            self._in_working_memory(model, self._look.with_buffers),
        )

    def _look_at(self, model: Module) -> _Look:
        modules = dict(model.named_modules())
        found = {*_in_torch(), *_in_tables(modules.values())}
        kinds = set(map(_own_class, modules.values()))
        found.update(name for kind in kinds for name in foreign(kind) if self._built)
        for base in {base for kind in kinds for base in kind.__mro__ if not foreign(base)}:
            found.update(name for call in CALLS for name in foreign(vars(base).get(call)))
        found.update(*map(_in_file, files := {base.__module__ for kind in kinds for base in kind.__mro__}))
        del modules[""]
        for path, module in modules.items():
            found.update(_on_module(module, self._built.get(_unwrapped(path))))
        with_buffers = {path: module for path, module in modules.items() if is_of_the_library(module)}
        return _Look(Outline(model), found, files, with_buffers)

    def _build(self, model: Module) -> None:
        if not self._built and (name := twin.library_class(model)):
            kind = getattr(transformers, name)
            if any(is_replaced(it, own) for _, it, own in code_in(kind.__module__)):
                kind = getattr(read_again(kind.__module__), name)
            with quietly(), twin.unsharded(), torch.device("meta"):
                self._built = dict(kind(copy.deepcopy(model.config)).named_modules())

    def _in_working_memory(self, model: Module, others: dict[str, Module]) -> list[str]:
        """Tables that a module may make anew for a longer text. This waits for the device only if one was written."""
        tables = rewritten_tables([("", model), *others.items()]) if self._built else {}
        buffers = (module._buffers[leaf] for module, leaf in tables.values())
        written = [(each.data_ptr(), each.is_inference() or each._version) for each in buffers]
        if tables and written != self._tables:
            self._tables, computed = written, twin.computed(self._built[""], ())
            self._edited_tables = [
                _attribute(module, leaf)
                for path, (module, leaf) in tables.items()
                if (own := computed.get(_unwrapped(path))) is not None and not _may_come_from(module, leaf, own)
            ]
        return self._edited_tables


def written_on(model: Module, writes: Mapping[int, list[str]]) -> Iterator[str]:
    """Names the places of a model among these, which are attributes by the ids of their holders."""
    for module in (modules := list(model.modules())):
        for name in writes.get(id(module), ()):
            is_free = OF_THE_RUN.fullmatch(name) or name in IN_TRAINING or is_reassigned(module, name)
            if hasattr(module, name) and not (is_free or isinstance(module, torch.nn.modules.dropout._DropoutNd)):
                yield _attribute(module, name)
        yield from (_attribute(module, table) for table in ("_modules", *HOOKS) if id(vars(module)[table]) in writes)
    for holder in shared_by(modules):
        yield from (as_name(f"{holder.__name__}.{name}") for name in writes.get(id(holder), ()))


def _may_come_from(module: Module, leaf: str, computed: torch.Tensor) -> bool:
    """A longer text gives a table of positions more rows, and dynamic RoPE other frequencies."""
    values, state = Buffer(module, leaf).values(), vars(module)
    if "rope_type" in state:
        lengths = {length for name, length in state.items() if name.endswith("max_seq_len_cached")}
        if "longrope" in str(state["rope_type"]) or lengths != {state.get("original_max_seq_len")}:
            return True
    if values.is_meta or not (values.is_floating_point() and values.ndim == computed.ndim and computed.any()):
        return True
    shared = tuple(slice(min(sizes)) for sizes in zip(values.shape, computed.shape, strict=True))
    (holder := Module()).register_buffer(leaf, values[shared])
    return is_computed_as(Buffer(holder, leaf), computed[shared])


def _on_module(module: Module, own: Module | None) -> Iterator[str]:
    """`own` is the module that transformers builds in its place."""
    state, kind = vars(module), _own_class(module)
    routines = (it for name, it in state.items() if type(it) in ROUTINES or name in ("forward", "_old_forward"))
    for it in (*routines, *(hook for table in HOOKS for hook in state[table].values())):
        yield from foreign(it)
    if "lora_A" in module._modules:
        yield from foreign(kind)
        for part in (each for name in LORA_PARTS for each in getattr(module, name).modules()):
            if (not part._modules or foreign(type(part))) and _own_class(part) not in OF_PEFT:
                yield name_of(_own_class(part))
    if own is None or is_kernel(kind) or is_kernel(type(own)):
        return
    if _place_of(kind) == _place_of(type(own)):
        yield from (_attribute(module, name) for name in _edited(module, own))
    elif _stands_in(module, own):
        yield name_of(kind)


def _edited(module: Module, own: Module) -> Iterator[str]:
    """The attributes that differ from those of a module of the same class."""
    state = vars(module)
    if _has_anothers_forward(module):
        yield "forward"
    for name, published in vars(own).items() if not isinstance(module, torch.nn.modules.dropout._DropoutNd) else ():
        if (now := state.get(name)) is published:
            continue
        if type(published) in PLAIN:
            is_free = OF_THE_RUN.fullmatch(name) or name in IN_TRAINING
            if not (is_free or (type(now) in PLAIN and now == published) or is_reassigned(module, name)):
                yield name
        elif type(published) in (FunctionType, BuiltinFunctionType) and _is_misplaced(now, published):
            yield name


def _is_misplaced(thing: Any, published: Any) -> bool:
    """Whether a library's code stands where other code was published. A script's code is named as itself."""
    return is_replaced(thing, published) and not (foreign(thing) or is_kernel(thing) or is_kernel(published))


def _has_anothers_forward(module: Module) -> bool:
    """Under whatever wraps it."""
    state = vars(module)
    if (forward := state.get("_old_forward", state.get("forward"))) is None:
        return False
    inner = inspect.unwrap(forward)
    if inspect.unwrap(bare(inner)) is inspect.unwrap(type(module).forward):
        return getattr(inner, "__self__", module) is not module
    return type(inner) is BuiltinFunctionType or home_of(inner).startswith(COMPUTING)


def _stands_in(module: Module, own: Module) -> bool:
    """Whether it is another layer, and not a library's wrapper of this one, or its quantized form."""
    needed = {name for name, _ in (*own.named_parameters(recurse=False), *own.named_children())}
    is_whole = needed <= {*module._parameters, *module._modules}  # A part may be taken out, as a pooler.
    return is_whole and _own_class(module).__module__.startswith(LAYERS)


def _in_file(file: str) -> Iterator[str]:
    for place, it, published in code_in(file):
        yield from foreign(it)
        if _is_misplaced(it, published):
            yield as_name(f"{file}:{place}")


def _in_tables(modules: Iterable[Module]) -> Iterator[str]:
    """A script may register any function under any name. transformers' attentions have their name's word and a mask."""
    configs = (it for module in modules if isinstance(it := vars(module).get("config"), transformers.PretrainedConfig))
    for attention in {str(config._attn_implementation) for config in configs}:
        for table in (each for each in (ALL_ATTENTION_FUNCTIONS, ALL_MASK_ATTENTION_FUNCTIONS) if attention in each):
            word = getattr(bare(function := table[attention]), "__name__", "?").partition("_")[0]
            is_published = (word in attention and attention in ALL_MASK_ATTENTION_FUNCTIONS) or "/" in attention
            yield from foreign(function) or (() if is_published else [as_name(f"attention:{attention}")])
    yield from (name for function in ROPE_INIT_FUNCTIONS.values() for name in foreign(function))


def _in_torch() -> Iterator[str]:
    hooks = (hook for table in HOOKS for hook in vars(torch.nn.modules.module)[f"_global{table}"].values())
    holders = (torch, torch.Tensor, torch.nn.functional)
    routines = (it for holder in holders for it in list(vars(holder).values()) if type(it) in ROUTINES)
    yield from (name for it in (*hooks, *routines) for name in foreign(it))
    for name, it in list(vars(torch.nn.functional).items()):
        is_computing = type(it) is BuiltinFunctionType or (
            type(it) is FunctionType and home_of(it).startswith(COMPUTING)
        )
        if is_computing and name[0] != "_" and it.__name__.replace("_", "") != name.replace("_", ""):
            yield f"torch.nn.functional:{name}"


def _own_class(module: Module) -> type[Module]:
    """FSDP2 derives another from it."""
    bases = type(module).__bases__
    return bases[-1] if len(bases) == 2 and bases[0].__module__.startswith("torch.distributed.") else type(module)


def _place_of(kind: type) -> tuple[str, str]:
    """Where it is written, which is the same for a class of a file that was read again."""
    return kind.__module__.removesuffix(AGAIN), kind.__qualname__


def _attribute(module: Module, name: str) -> str:
    return as_name(f"{_own_class(module).__qualname__}.{name}")


@functools.cache
def _unwrapped(path: str) -> str:
    return COPY.sub("", WRAPPER.sub("", f"{path}."))[:-1]

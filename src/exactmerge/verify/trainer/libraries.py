"""Tells the libraries' code from a script's own, by where it is written. See journal/naming-own-code.md."""

import functools
import inspect
import sys
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any

from exactmerge.formats.own_code import as_name

LIBRARIES = sys.stdlib_module_names | {
    # Their wrappers and hooks cast, move, shard, record and add adapters.
    *("torch", "transformers", "transformers_modules", "peft", "accelerate", "deepspeed", "bitsandbytes", "kernels"),
    *("trl", "sentence_transformers", "opacus", "huggingface_hub", "safetensors", "numpy", "exactmerge"),
    # transformers' models import these themselves.
    *("flash_attn", "flash_attn_interface", "fla", "mamba_ssm", "mambapy", "causal_conv1d", "natten", "timm"),
    *("einops", "scipy", "torchvision", "torchaudio", "torchao", "typing_extensions"),
}
ROUTINES = {FunctionType, MethodType, functools.partial}


def foreign(thing: Any) -> list[str]:
    """Names the code in a callable that is none of the libraries'. A wrapper may have the name of what it wraps."""
    if isinstance(thing, MethodType):
        return foreign(thing.__func__)
    wrapped = getattr(thing, "__dict__", {}).get("__wrapped__")
    found = foreign(wrapped) if wrapped is not None else []
    if isinstance(thing, functools.partial):
        calls = (thing.func, *(it for it in (*thing.args, *thing.keywords.values()) if type(it) in ROUTINES))
        return found + [name for each in calls for name in foreign(each)]
    return found if _package_of(thing) in LIBRARIES or is_kernel(thing) else [*found, name_of(thing)]


def is_kernel(thing: Any) -> bool:
    """Whether it is Liger's, or one that transformers has loaded with `kernels`. These stand in for published code."""
    loaded: list[Any] = getattr(sys.modules.get("kernels"), "get_loaded_kernels", list)()
    return _package_of(thing) in {"liger_kernel", "kernels", *(each.module.__name__ for each in loaded)}


def name_of(thing: Any) -> str:
    """Of a callable's outermost code."""
    if type(thing := bare(thing)) is FunctionType:
        return as_name(f"{home_of(thing)}:{thing.__code__.co_qualname}")
    return as_name(f"{home_of(thing)}:{_named(thing).__qualname__}")


def home_of(thing: Any) -> str:
    """The name of the module that has a callable's outermost code."""
    if type(thing := bare(thing)) is FunctionType:
        home = str(thing.__globals__.get("__name__", ""))
    else:
        home = str(_named(thing).__module__ or "builtins")
    return "__main__" if home == "__mp_main__" else home  # A process that was spawned has the script under that name.


def bare(thing: Any) -> Any:
    """The function of a method or a partial."""
    if isinstance(thing, MethodType | functools.partial):
        return bare(thing.__func__ if isinstance(thing, MethodType) else thing.func)
    return thing


def _named(thing: Any) -> Any:
    return thing if inspect.isclass(thing) or type(thing) is BuiltinFunctionType else type(thing)


def _package_of(thing: Any) -> str:
    return home_of(thing).partition(".")[0]

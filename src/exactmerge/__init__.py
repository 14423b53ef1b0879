"""Merge LoRA adapters of mixed rank, exactly, on a cluster that survives failures."""

from importlib import import_module
from typing import TYPE_CHECKING

from exactmerge import hub
from exactmerge.errors import ExactMergeError, Refused, Unavailable

if TYPE_CHECKING:
    from exactmerge.arithmetic.types import Factors
    from exactmerge.client.admin.admin import Admin
    from exactmerge.client.site.site import Site

__all__ = ["Admin", "ExactMergeError", "Factors", "Refused", "Site", "Unavailable"]

# These load numpy and aiohttp, which `exactmerge --help` should not wait for.
_LAZY = {"Admin": "client.admin.admin", "Factors": "arithmetic.types", "Site": "client.site.site"}

hub.stop_unasked_calls()  # Here, since merely importing bitsandbytes can fetch a kernel.


def __getattr__(name: str) -> object:
    if name not in _LAZY:
        raise AttributeError(f"module 'exactmerge' has no attribute {name!r}")
    return getattr(import_module(f"exactmerge.{_LAZY[name]}"), name)

"""Merge LoRA adapters of mixed rank, exactly, on a cluster that survives failures."""

from typing import TYPE_CHECKING

from exactmerge.errors import ExactMergeError, Refused, Unavailable

if TYPE_CHECKING:
    from exactmerge.client.admin.admin import Admin
    from exactmerge.client.site.site import Site

__all__ = ["Admin", "ExactMergeError", "Refused", "Site", "Unavailable"]


def __getattr__(name: str) -> object:
    # The clients load numpy and aiohttp, which `exactmerge --help` should not wait for.
    if name == "Admin":
        from exactmerge.client.admin.admin import Admin

        return Admin
    if name == "Site":
        from exactmerge.client.site.site import Site

        return Site
    raise AttributeError(f"module 'exactmerge' has no attribute {name!r}")

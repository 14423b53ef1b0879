"""Tries a recipe on one machine, with one data set shared out among many sites. Needs the extra exactmerge[train]."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from exactmerge.simulate.running import simulate

__all__ = ["simulate"]


def __getattr__(name: str) -> object:
    if name in __all__:  # The process that keeps the node needs none of its imports.
        from exactmerge.simulate import running

        return getattr(running, name)
    raise AttributeError(f"module 'exactmerge.simulate' has no attribute {name!r}")

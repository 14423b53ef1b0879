"""A script may compile or checkpoint single layers. Their wrappers rename all that is below them."""

import contextlib
from collections.abc import Iterator
from typing import Any

from exactmerge.checkpoints.names import WRAPPERS


@contextlib.contextmanager
def taken_off(model: Any) -> Iterator[None]:
    """For PEFT, which goes by the names."""
    with contextlib.ExitStack() as undo:
        for parent in list(model.modules()):
            for name in list(parent._modules):
                while (inner := _inside(wrapper := parent._modules[name])) is not None:
                    parent._modules[name] = inner
                    undo.callback(_put_back, parent, name, wrapper, inner)
        yield


def bare(module: Any) -> Any:
    return module if (inner := _inside(module)) is None else bare(inner)


def _inside(module: Any) -> Any:
    return next((each for name, each in getattr(module, "_modules", {}).items() if name in WRAPPERS), None)


def _put_back(parent: Any, name: str, wrapper: Any, inner: Any) -> None:
    """If PEFT has replaced the layer, its wrapper would go on calling the old one."""
    if parent._modules[name] is inner:
        parent._modules[name] = wrapper

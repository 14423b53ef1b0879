"""The base that a trainer loaded, as PEFT names it in the README.md beside an adapter, and MLX-LM in its config."""

import os
import re
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from pathlib import Path

from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.checkpoints.adapter import same_values
from exactmerge.checkpoints.options import read_options
from exactmerge.checkpoints.starting import ADAPTER_CONFIG
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Matrix

CARD = "README.md"
HEAD_BYTES = 8192
BASE_MODEL = re.compile(r"^base_model: *['\"]?(.+?)['\"]?\r?$", re.MULTILINE)
HUB_NAME = re.compile(r"\w[\w.-]*(/\w[\w.-]*)?")
HUB_SNAPSHOT = re.compile(r"\bmodels--[^/]+/snapshots/")


def _named_base(adapter: Path) -> tuple[str | None, str]:
    """The name, and the file that gives it."""
    if (options := read_options(adapter)).from_mlx:
        return options.mlx_base, ADAPTER_CONFIG
    with suppress(OSError), (adapter / CARD).open("rb") as file:
        if match := BASE_MODEL.search(file.read(HEAD_BYTES).decode(errors="replace")):
            return match[1], CARD
    return None, CARD


def _is_on_the_hub(name: str, adapter: Path, pulled: Path) -> bool:
    """A relative path looks like such a name, and the trainer may have run in another folder or on another machine."""
    if HUB_SNAPSHOT.search(name):
        return True
    if not HUB_NAME.fullmatch(name) or Path(name).name == pulled.name:
        return False
    return not any(os.path.isdir(folder / name) for folder in (Path(), *adapter.absolute().parents, *pulled.parents))


def _folder_of(name: str) -> Path | None:
    """A name on the hub means its copy in this machine's cache. Nothing is downloaded."""
    with suppress(OSError, ValueError, ImportError):
        if Path(name).is_dir():
            return Path(name)
        from huggingface_hub import try_to_load_from_cache

        if isinstance(config := try_to_load_from_cache(name, "config.json"), str):
            return Path(config).parent
    return None


def _stored(checkpoint: Path, key: str) -> Array | None:
    for path in checkpoint.glob("*.safetensors"):
        with suppress(Refused):
            file = TensorFile(path)
            if key in file.entries and file.entries[key].dtype in FLOATS:
                return file.floats(key)
    return None


def _holds_the_start(checkpoint: Path, spec: Matrix, start: Callable[[], Array]) -> bool | None:
    """None if it has no such matrix to compare."""
    if (stored := _stored(checkpoint, spec.key)) is None:
        return None
    found = stored.T if spec.transposed else stored
    return found.shape == (spec.rows, spec.columns) and same_values(found, start())


def check_not_loaded_from(adapter: Path, pulled: Path) -> None:
    """For a base that nothing has read since it was pulled. Under its path, the trainer then found an earlier one."""
    name, source = _named_base(adapter)
    if name and (loaded := _folder_of(name)) and loaded.resolve() == pulled.resolve():
        raise Refused(
            f"the adapter's {source} shows that it was trained on {quote(name, 300)}, but nothing has read the weights "
            "there since a pull changed them, so it was trained on an earlier base. Load the base again after each "
            "pull, let no pull run between loading the base and the adapter, and train again. Only if the trainer did "
            "load this pull's base, push with --assume-start",
            "wrong_start",
        )


def check_loaded_base(
    adapter: Path, pulled: Path, layout: Layout, learnt: Collection[int], base_matrix: Callable[[int], Array]
) -> None:
    """Refuse an adapter whose base is not the start's: a folder on this machine that differs, or a model of the hub.

    A true copy of `pulled` passes, and so does a folder that is not here. Until a round has counted, any base does.
    """
    name, source = _named_base(adapter)
    telling = sorted(matrix for matrix in learnt if not layout.matrices[matrix].whole)
    if not (name and telling):
        return
    loaded = _folder_of(name)
    if loaded and loaded.resolve() == pulled.resolve():
        return
    held = {
        layout.matrices[matrix].module: _holds_the_start(loaded, layout.matrices[matrix], partial(base_matrix, matrix))
        for matrix in sorted({telling[0], telling[-1]})
        if loaded
    }
    if other := [module for module, holds in held.items() if holds is False]:
        problem = f"whose {other[0]} is not the pulled one"
    elif not any(held.values()) and _is_on_the_hub(name, adapter, pulled):
        problem = "which is the name of a model on the hub and not of the pulled base"
    else:
        return
    raise Refused(
        f"the adapter's {source} shows that it was trained on {quote(name, 300)}, {problem}, so it would teach earlier "
        f"rounds again. Load the base from {pulled}, and train again. Only if that name did stand for the pulled base "
        "in training, push with --assume-start",
        "wrong_start",
    )

"""The base that a trainer loaded, as the README.md beside an adapter or its config names it."""

import os
import re
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array, Factors
from exactmerge.checkpoints.copies import same_values
from exactmerge.checkpoints.options import read_options
from exactmerge.checkpoints.quantized import codes_in, is_from_before
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.starting import ADAPTER_CONFIG
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout, Matrix

CARD = "README.md"
HEAD_BYTES = 8192
BASE_MODEL = re.compile(r"^base_model: *['\"]?(.+?)['\"]?\r?$", re.MULTILINE)
BY_PEFT = re.compile(r"^library_name: *peft\r?$", re.MULTILINE)
HUB_NAME = re.compile(r"\w[\w.-]*(/\w[\w.-]*)?")
HUB_SNAPSHOT = re.compile(r"\bmodels--[^/]+/snapshots/")
ONE_SAVE_S = 120
WEIGHT_FILES = ("*.safetensors", "*model*.bin", "*.gguf", "*.pt", "*.pth", "*.npz")
COMPARED_ROWS = 256
CAST_ERROR = 2**-7  # The most that a cast to bfloat16 changes a weight by.


def _card(folder: Path) -> str:
    with suppress(OSError), (folder / CARD).open("rb") as file:
        return file.read(HEAD_BYTES).decode(errors="replace")
    return ""


def folder_of_save(adapter: Path) -> Path:
    """Where the card, the tokenizer and the config are. PEFT saves an adapter that has a name one folder further in."""
    parent = adapter.resolve().parent
    if _card(adapter) or not BY_PEFT.search(_card(parent)):
        return adapter
    apart_s = (parent / CARD).stat().st_mtime - (adapter / ADAPTER_CONFIG).stat().st_mtime
    return parent if abs(apart_s) < ONE_SAVE_S else adapter


def _named_base(adapter: Path) -> tuple[str | None, str]:
    """The name, and the file that gives it."""
    if (options := read_options(adapter)).from_mlx:
        return options.mlx_base, ADAPTER_CONFIG
    if match := BASE_MODEL.search(_card(folder_of_save(adapter))):
        return match[1], CARD
    # A pulled config names the pulled base, whatever was loaded.
    return None if Stamp.parse(options.revision) else options.base_model_name_or_path, ADAPTER_CONFIG


def _local_folder(name: str, adapter: Path, pulled: Path) -> Path | None:
    """The trainer may have run in another directory, so a path is also sought above the adapter and the pull."""
    places = (Path(), *adapter.absolute().parents, *pulled.parents)
    return next((place / name for place in places if os.path.isdir(place / name)), None)


def _is_on_the_hub(name: str, adapter: Path, pulled: Path) -> bool:
    """A relative path looks like such a name, and the trainer may have run on another machine."""
    if HUB_SNAPSHOT.search(name):
        return True
    return bool(
        HUB_NAME.fullmatch(name) and Path(name).name != pulled.name and not _local_folder(name, adapter, pulled)
    )


def _folder_of(name: str, adapter: Path, pulled: Path) -> Path | None:
    """A name on the hub means its copy in this machine's cache. Nothing is downloaded."""
    if folder := _local_folder(name, adapter, pulled):
        return folder
    with suppress(OSError, ValueError, ImportError):
        from huggingface_hub import try_to_load_from_cache

        if isinstance(config := try_to_load_from_cache(name, "config.json"), str):
            return Path(config).parent
    return None


def _holder(checkpoint: Path, spec: Matrix) -> TensorFile | None:
    for path in checkpoint.glob("*.safetensors"):
        with suppress(Refused):
            if spec.key in (file := TensorFile(path)).entries:
                return file
    return None


def _stored(file: TensorFile, spec: Matrix) -> Array | None:
    """None if it is quantized. That may be packed into floats of another shape."""
    if (entry := file.entries[spec.key]).dtype in FLOATS and entry.shape == spec.stored_shape:
        return file.floats(spec.key).T if spec.transposed else file.floats(spec.key)
    return None


def _is_the_original(found: Array, start: Array, factors: Factors | None) -> bool:
    """Whether it is the start, to within a cast, or the residual that PiSSA left of it before it was converted.

    A converted adapter's second half is minus what was taken out of the base.
    """
    ours, theirs = (values[:COMPARED_ROWS].astype(np.float64) for values in (start, found))
    candidates = [ours]
    if factors and factors.rank % 2 == 0:
        b, a = factors.b[:COMPARED_ROWS, factors.rank // 2 :], factors.a[factors.rank // 2 :]
        candidates.append(ours + factors.scale * b.astype(np.float64) @ a.astype(np.float64))
    return any(np.linalg.norm(theirs - each) <= CAST_ERROR * np.linalg.norm(ours) for each in candidates)


def _was_written_before(checkpoint: Path, pulled_ns: int) -> bool:
    written = [
        path.stat().st_mtime_ns for pattern in WEIGHT_FILES for path in checkpoint.glob(pattern) if path.exists()
    ]
    return bool(written) and max(written) < pulled_ns


def check_not_loaded_from(adapter: Path, pulled: Path) -> None:
    """For a base that nothing has read since it was pulled. Under its path, the trainer then found an earlier one."""
    name, source = _named_base(adapter)
    if name and (loaded := _folder_of(name, adapter, pulled)) and loaded.resolve() == pulled.resolve():
        raise Refused(
            f"the adapter's {source} shows that it was trained on {quote(name, 300)}, but nothing has read the weights "
            "there since a pull changed them, so it was trained on an earlier base. Load the base again after each "
            "pull, let no pull run between loading the base and the adapter, and train again. Only if the trainer did "
            "load this pull's base, as through a read-only mount, push with --assume-start",
            "wrong_start",
        )


def check_loaded_base(
    adapter: Path,
    pulled: Path,
    pulled_ns: int,
    layout: Layout,
    learnt: Collection[int],
    base_matrix: Callable[[int], Array],
    records: Sequence[Factors | None],
    original: Callable[[int], Array],
) -> None:
    """Refuse an adapter whose base is not the start's: a folder on this machine that differs, or a model of the hub.

    A true copy of `pulled` passes, and so does a folder that is not here. A quantized copy must not show an earlier
    source, nor be older than the start, which was first pulled at `pulled_ns`. Until a round has counted the start is
    the `original`, so only weights that are seen to differ are refused.
    """
    name, source = _named_base(adapter)
    if not name or ((loaded := _folder_of(name, adapter, pulled)) and loaded.resolve() == pulled.resolve()):
        return
    specs = {matrix: spec for matrix, spec in enumerate(layout.matrices) if not spec.whole}
    changed = [matrix for matrix in specs if matrix in learnt]
    telling = changed or list(specs)
    held, stale = {}, []
    for matrix in sorted({telling[0], telling[-1]}):
        if not (file := loaded and _holder(loaded, specs[matrix])):
            continue
        start, module = base_matrix(matrix), specs[matrix].module
        if (found := _stored(file, specs[matrix])) is not None:
            held[module] = same_values(found, start) if changed else _is_the_original(found, start, records[matrix])
        elif changed and (codes := codes_in(file, specs[matrix])) is not None:
            stale += [module] if is_from_before(codes, start, original(matrix)) else []
    if other := [module for module, holds in held.items() if not holds]:
        problem = f"whose {other[0]} is not the pulled one"
    elif stale:
        problem = f"whose {stale[0]} was quantized from earlier weights than the pulled ones"
    elif held or not changed:
        return
    elif _is_on_the_hub(name, adapter, pulled):
        problem = "which is the name of a model on the hub and not of the pulled base"
    elif loaded and _was_written_before(loaded, pulled_ns):
        problem = "whose weights were written before this version was pulled"
    else:
        return
    effect = "it would teach earlier rounds again" if changed else "its change does not belong to this model"
    raise Refused(
        f"the adapter's {source} shows that it was trained on {quote(name, 300)}, {problem}, so {effect}. Load the "
        f"base from {pulled}, or from a copy made after each pull, and train again. Only if that name did stand for "
        "the pulled base in training, push with --assume-start",
        "wrong_start",
    )

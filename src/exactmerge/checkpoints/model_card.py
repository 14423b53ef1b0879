"""The base that a trainer loaded, as PEFT names it in the README.md that it saves beside an adapter."""

import re
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.checkpoints.adapter import same_values
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout

CARD = "README.md"
HEAD_BYTES = 8192
BASE_MODEL = re.compile(r"^base_model: *['\"]?(.+?)['\"]?\r?$", re.MULTILINE)


def _named_folder(adapter: Path) -> Path | None:
    """A name on the hub means its copy in this machine's cache. Nothing is downloaded."""
    with suppress(OSError, ValueError, ImportError), (adapter / CARD).open("rb") as file:
        if match := BASE_MODEL.search(file.read(HEAD_BYTES).decode(errors="replace")):
            if Path(match[1]).is_dir():
                return Path(match[1])
            from huggingface_hub import try_to_load_from_cache

            if isinstance(config := try_to_load_from_cache(match[1], "config.json"), str):
                return Path(config).parent
    return None


def _stored(checkpoint: Path, key: str) -> Array | None:
    for path in checkpoint.glob("*.safetensors"):
        with suppress(Refused):
            file = TensorFile(path)
            if key in file.entries and file.entries[key].dtype in FLOATS:
                return file.floats(key)
    return None


def check_loaded_base(
    adapter: Path, pulled: Path, layout: Layout, learnt: Collection[int], base_matrix: Callable[[int], Array]
) -> None:
    """Refuse an adapter whose base is on this machine and is not the start's. A true copy of `pulled` passes."""
    loaded = _named_folder(adapter)
    if loaded is None or loaded.resolve() == pulled.resolve():
        return
    telling = sorted(matrix for matrix in learnt if not layout.matrices[matrix].whole)
    for matrix in {*telling[:1], *telling[-1:]}:
        spec = layout.matrices[matrix]
        if (stored := _stored(loaded, spec.key)) is None:
            continue
        found, start = stored.T if spec.transposed else stored, base_matrix(matrix)
        if found.shape != start.shape or not same_values(found, start):
            raise Refused(
                f"the adapter's {CARD} shows that it was trained on {quote(str(loaded))}, whose {spec.module} is not "
                f"the pulled one, so it would teach earlier rounds again. Load the base from {pulled}, and train "
                "again. Only if that folder did hold the pulled base in training, push with --assume-start",
                "wrong_start",
            )

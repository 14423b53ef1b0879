"""The base that a trainer loaded, as the README.md beside an adapter or its config names it."""

import os
import re
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from exactmerge.checkpoints.options import read_options
from exactmerge.checkpoints.stamp import Stamp
from exactmerge.checkpoints.starting import ADAPTER_CONFIG
from exactmerge.errors import quote

CARD = "README.md"
HEAD_BYTES = 8192
BASE_MODEL = re.compile(r"^base_model: *(\S.*(?:\n +\S.*)*)", re.MULTILINE)  # YAML folds a long one over several lines.
ESCAPE = re.compile(r"\\(?:x([0-9A-F]{2})|u([0-9A-F]{4})|\r?\n *|(.))")
BY_PEFT = re.compile(r"^library_name: *peft\r?$", re.MULTILINE)
HUB_NAME = re.compile(r"\w[\w.-]*(/\w[\w.-]*)?")
HUB_SNAPSHOT = re.compile(r"\bmodels--[^/]+/snapshots/")
ONE_SAVE_S = 120


class NamedBase(NamedTuple):
    name: str
    folder: Path | None  # if it is on this machine
    is_pulled: bool  # whether that is the pulled folder, by whatever way
    is_on_the_hub: bool
    shown: str  # begins a refusal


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


def _unescaped(match: re.Match[str]) -> str:
    if digits := match[1] or match[2]:
        return chr(int(digits, 16))
    return {"t": "\t", "n": "\n", "r": "\r", None: ""}.get(match[3], match[3])


def _yaml_text(written: str) -> str:
    """A scalar, in any of the three styles that it may have been written in."""
    text = re.sub(r"\s*\n\s*", " ", written.strip())
    if text[0] == text[-1] == "'":
        return text[1:-1].replace("''", "'")
    if text[0] == text[-1] == '"':
        return ESCAPE.sub(_unescaped, written.strip()[1:-1])
    return text


def _name(adapter: Path) -> tuple[str | None, str]:
    """The name, and the file that gives it."""
    if (options := read_options(adapter)).from_mlx:
        return options.mlx_base, ADAPTER_CONFIG
    if match := BASE_MODEL.search(_card(folder_of_save(adapter))):
        return _yaml_text(match[1]), CARD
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


def _leads_to(folder: Path, pulled: Path) -> bool:
    """Also through another mount, or a link to each file."""
    with suppress(OSError):
        weights = list(pulled.glob("*.safetensors"))
        return folder.samefile(pulled) or (bool(weights) and all(path.samefile(folder / path.name) for path in weights))
    return False


def named_base(adapter: Path, pulled: Path) -> NamedBase | None:
    name, source = _name(adapter)
    if not name:
        return None
    folder = _folder_of(name, adapter, pulled)
    shown = f"the adapter's {source} shows that it was trained on {quote(name, 300)}"
    return NamedBase(
        name, folder, bool(folder and _leads_to(folder, pulled)), _is_on_the_hub(name, adapter, pulled), shown
    )

"""The README.md that PEFT saves with an adapter, which shows its base, and where the rest of that save is."""

import re
from contextlib import suppress
from pathlib import Path

from exactmerge.checkpoints.peft.options import read_options
from exactmerge.checkpoints.peft.starting import ADAPTER_CONFIG

CARD = "README.md"
HEAD_BYTES = 8192
BY_PEFT = re.compile(r"^library_name: *peft\r?$", re.MULTILINE)
BASE_MODEL = re.compile(r"^base_model: *(\S.*(?:\n +\S.*)*)", re.MULTILINE)  # YAML folds a long one.
ESCAPE = re.compile(r"\\(?:x([0-9A-F]{2})|u([0-9A-F]{4})|\r?\n *|(.))")
ONE_SAVE_S = 120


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


def named_base(adapter: Path) -> str:
    """What the trainer loaded. The card comes first, since a pulled config names the pulled base whatever it was."""
    match = BASE_MODEL.search(_card(folder_of_save(adapter)))
    return _yaml_text(match[1].strip()) if match else str(read_options(adapter).base_model_name_or_path or "")


def _yaml_text(written: str) -> str:
    """In any of the three styles of a scalar. A site without PEFT has no library for it."""
    if written[0] == written[-1] == '"':
        return ESCAPE.sub(lambda it: chr(int(code, 16)) if (code := it[1] or it[2]) else it[3] or "", written[1:-1])
    text = re.sub(r"\s*\n\s*", " ", written)
    return text[1:-1].replace("''", "'") if text[0] == text[-1] == "'" else text

"""The README.md that PEFT saves with an adapter, which shows where the rest of that save is."""

import re
from contextlib import suppress
from pathlib import Path

from exactmerge.checkpoints.starting import ADAPTER_CONFIG

CARD = "README.md"
HEAD_BYTES = 8192
BY_PEFT = re.compile(r"^library_name: *peft\r?$", re.MULTILINE)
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

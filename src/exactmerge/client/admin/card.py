"""The README.md of an export: what it was made from, and how to load an adapter."""

import json

from exactmerge.client.admin.lora import CONFIGS, LoraWriter
from exactmerge.client.http.versions import Version
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Manifest


def model_card(layout: Layout, version: Version, merged: Manifest, lora: LoraWriter | None) -> str:
    """`merged` is the version whose round made these weights, which after a rollback is an earlier one."""
    manifest, base = version.manifest, f"`{layout.source}`" if layout.source else "not recorded"
    # The hub refuses a card whose `base_model` is not one of its own.
    front = {"base_model": layout.source} if layout.revision else {}
    front["library_name"] = "peft" if lora else "transformers"
    sites = f"{merged.sites}, with {merged.examples:,} examples, in round {merged.version}"
    if merged.restores is not None:
        sites = f"those of version {merged.restores}, which is no longer kept"
    rows = {
        "Base": base + (f" at revision `{layout.revision}`" if layout.revision else ""),
        "Version": f"{manifest.version}"
        + ("" if manifest.restores is None else f", which restores {manifest.restores}"),
        "Manifest": f"`{version.digest}`",
        "Sites": sites if merged.version else "0",
    }
    if lora:
        rows |= {"Rank": str(lora.rank), "Left out": lora.summary()}
    lines = [
        *("---", *(f"{key}: {json.dumps(value)}" for key, value in front.items()), "---", ""),
        *(f"# {manifest.model}", "", "Trained by a federation, and merged by exactmerge.", ""),
        *("| | |", "|---|---|", *(f"| {name} | {value} |" for name, value in rows.items())),
    ]
    return "\n".join(lines) + "\n" + (_loading(layout) if lora and layout.model_class else "")


def _loading(layout: Layout) -> str:
    # The adapter brings the head, in place of any that the base has for other labels.
    resized = ", ignore_mismatched_sizes=True" if layout.extras else ""
    return f"""
With `BASE` the original base and `ADAPTER` this folder, whose `{CONFIGS}/` has the config and the tokenizer:

```python
from peft import PeftModel
from transformers import AutoConfig, {layout.model_class}

config = AutoConfig.from_pretrained(f"{{ADAPTER}}/{CONFIGS}")
model = {layout.model_class}.from_pretrained(BASE, config=config{resized})
model = PeftModel.from_pretrained(model, ADAPTER)
```
"""

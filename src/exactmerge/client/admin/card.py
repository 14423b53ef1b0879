"""The README.md of an export: what it was made from, and how to load an adapter."""

import json

from exactmerge.checkpoints.quantized.scheme import uneven_block
from exactmerge.client.admin.history import FEWEST_SITES
from exactmerge.client.admin.lora import CONFIGS, LoraWriter
from exactmerge.client.http.versions import Version
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Manifest

WHOLE_BLOCKS = """from torch.nn.functional import pad
from transformers.integrations.finegrained_fp8 import Fp8Dequantize

# transformers misreads a matrix of FP8 whose last blocks are cut short, so these are filled up for it.
def in_whole_blocks(self, codes, *rest, unpack=Fp8Dequantize._dequantize_one, **options):
    if not codes.is_floating_point() or rest[0].ndim < 2:
        return unpack(self, codes, *rest, **options)
    (rows, columns), grid = codes.shape[-2:], rest[0].shape
    filled = pad(codes.float(), (0, -columns % {1}, 0, 0 if grid[-2] == rows else -rows % {0}))
    return unpack(self, filled, *rest, **options)[..., :rows, :columns].contiguous()

Fp8Dequantize._dequantize_one = in_whole_blocks
"""


def model_card(
    layout: Layout, version: Version, merged: Manifest, history: str, lora: LoraWriter | None, has_stops: bool
) -> str:
    """`merged` is the version whose round made these weights, which after a rollback is an earlier one."""
    manifest, base = version.manifest, f"`{layout.source}`" if layout.source else "not recorded"
    # The hub refuses a card whose `base_model` is not one of its own.
    front = {"base_model": layout.source} if layout.revision else {}
    front["library_name"] = "peft" if lora else "transformers"
    examples = f", with {merged.examples:,} examples," if merged.sites >= FEWEST_SITES else ""
    sites = f"{merged.sites}{examples} in round {merged.version}"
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
    return "\n".join(lines) + "\n" + history + (_loading(layout, has_stops) if lora and layout.model_class else "")


def _loading(layout: Layout, has_stops: bool) -> str:
    # The adapter brings the head, in place of any that the base has for other labels.
    resized = ", ignore_mismatched_sizes=True" if layout.extras else ""
    block = layout.quantization and uneven_block(layout.quantization, (tensor.shape for tensor in layout.tensors))
    # The base's own may lack the token that ends a turn.
    stops = f'model.generation_config = GenerationConfig.from_pretrained(f"{{ADAPTER}}/{CONFIGS}")\n' * has_stops
    return f"""
## Loading

With `BASE` the original base and `ADAPTER` this folder, whose `{CONFIGS}/` has the config and the tokenizer:

```python
from peft import PeftModel
from transformers import AutoConfig, {"GenerationConfig, " * has_stops}{layout.model_class}
{WHOLE_BLOCKS.format(*block) if block else ""}
config = AutoConfig.from_pretrained(f"{{ADAPTER}}/{CONFIGS}")
model = {layout.model_class}.from_pretrained(BASE, config=config{resized})
{stops}model = PeftModel.from_pretrained(model, ADAPTER)
```
"""

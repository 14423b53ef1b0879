"""A LoRA as MLX-LM saves it, read as if PEFT had: its factors are transposed, and its config gives the scale itself."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from exactmerge import limits
from exactmerge.arithmetic.types import Array
from exactmerge.checkpoints.names import Names
from exactmerge.checkpoints.peft.starting import factor_key
from exactmerge.checkpoints.tensorfile import Entry, TensorFile, read_json, transpose
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout

WEIGHTS = "adapters.safetensors"
SIDES = {"lora_a": "A", "lora_b": "B"}
# By layer, the settings of Falcon-H1 that MLX-LM multiplies into its weight on loading, and transformers does not.
FALCON_H1_MULTIPLIERS = {
    "embed_tokens": ("embedding_multiplier",),
    "lm_head": ("lm_head_multiplier",),
    "q_proj": ("attention_in_multiplier",),
    "k_proj": ("attention_in_multiplier", "key_multiplier"),
    "v_proj": ("attention_in_multiplier",),
    "o_proj": ("attention_out_multiplier",),
    "gate_proj": ("mlp_multipliers",),
    "down_proj": ("mlp_multipliers",),
    "in_proj": ("ssm_in_multiplier", "ssm_multipliers"),
    "out_proj": ("ssm_out_multiplier",),
}


class _Parameters(msgspec.Struct):
    rank: int
    scale: float
    alpha: float | None = None


def is_mlx(config: dict[str, Any]) -> bool:
    return "lora_parameters" in config and "peft_type" not in config


def peft_config(config: dict[str, Any]) -> dict[str, Any]:
    if (method := "dora" if config.get("use_dora") else config.get("fine_tune_type", "lora")) != "lora":
        raise Refused(f"the MLX adapter's fine_tune_type is {quote(method)}; only lora can be merged")
    try:
        found = msgspec.convert(config["lora_parameters"], _Parameters)
    except ValueError as error:
        raise Refused(f"lora_parameters in the MLX adapter's config is not valid: {error}") from error
    if found.alpha not in (None, found.rank):
        raise Refused(
            "the MLX adapter's lora_parameters has both scale and alpha, which releases of MLX-LM read differently. "
            "Take alpha out; if yours used it, first multiply scale by alpha / rank"
        )
    start = {"mlx_resumed": config.get("resume_adapter_file"), "base_model_name_or_path": config.get("model")}
    return {"peft_type": "LORA", "r": found.rank, "lora_alpha": found.scale * found.rank, **start}


def check_unscaled(layout: Layout, adapted: Iterable[int], base: Path | None) -> None:
    """Refuse factors that belong to a multiple of the weight. Only a pulled `base` can show that the multiple is 1."""
    if not (layout.model_class or "").startswith("FalconH1"):
        return
    config = read_json(base / "config.json", dict[str, Any], limits.JSON_BYTES) if base else {}
    for module in (layout.matrices[matrix].module for matrix in adapted):
        for setting in FALCON_H1_MULTIPLIERS.get(module.rpartition(".")[2], ()):
            value = config.get(setting)
            if any(each != 1 for each in (value if isinstance(value, list) else [value])):
                raise Refused(
                    f"{module}: MLX-LM runs Falcon-H1 with multipliers such as {setting} folded into the weights, so "
                    "its factors are no change to the model's own. Train this model with PEFT"
                )


class MlxFile(TensorFile):
    def __init__(self, path: Path, names: Names) -> None:
        self._stored, self._keys, self.entries = TensorFile(path), {}, {}
        for key, entry in self._stored.entries.items():
            module, _, factor = key.rpartition(".")
            if factor not in SIDES:
                raise Refused(f"tensor {quote(key)} of the MLX adapter is not a LoRA factor")
            if (names.layout.model_class or "").startswith("GPTNeoX"):  # MLX-LM has its own name for the layers.
                module = re.sub(r"^model\.h\.", "gpt_neox.layers.", module)
            module = names.under_other_wrappers(module)
            own = factor_key(names.layout.matrices[names.matrix(module)], SIDES[factor], module)
            self._keys[own], self.entries[own] = key, Entry(entry.dtype, entry.shape[::-1], entry.offset, entry.size)

    def floats(self, key: str) -> Array:
        return transpose(self._stored.floats(self._keys[key]))

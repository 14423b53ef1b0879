"""How `--quantize` loads a base."""

import re
from collections.abc import Sequence
from typing import Any

import bitsandbytes  # noqa: F401  If it is missing, the command says what to install.
import torch
import transformers
from transformers.pytorch_utils import Conv1D
from transformers.quantizers.base import get_keys_to_not_convert

from exactmerge.checkpoints.bypassing import is_weight_read
from exactmerge.checkpoints.peft.whole import within
from exactmerge.checkpoints.skeleton import quietly


def quantization(kind: Any, config: Any, bits: str, dtype: torch.dtype, extras: Sequence[str] = ()) -> Any:
    """A layer whose parent reads its weight stays as it is, since the parent would take packed bytes for numbers.

    So does one that is trained whole.
    """
    with quietly(), torch.device("meta"):
        model = kind.from_config(config, trust_remote_code=False)
    layers = (name for name, layer in model.named_modules() if isinstance(layer, torch.nn.Linear | Conv1D))
    read = [re.escape(name) for name in layers if is_weight_read(model, name) or within(name, extras)]
    return transformers.BitsAndBytesConfig(  # type: ignore[no-untyped-call]
        load_in_8bit=bits == "8bit",
        load_in_4bit=bits == "4bit",
        bnb_4bit_quant_type="nf4",
        bnb_4bit_use_double_quant=True,
        bnb_4bit_compute_dtype=dtype,
        llm_int8_skip_modules=[*get_keys_to_not_convert(model), *read],  # A list replaces the library's own.
    )

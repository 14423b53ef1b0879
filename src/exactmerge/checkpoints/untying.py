"""PEFT trains its own copy of each module in `modules_to_save`, which unties an embedding from its head.

So a model with such an extra is created untied, and every route sees two ordinary tensors. See journal/untying.md.
"""

import json
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

from exactmerge.checkpoints.architecture import Architecture
from exactmerge.checkpoints.inspection import Inspection
from exactmerge.errors import Refused
from exactmerge.formats.layout import Tensor

UNTIED = {"tie_word_embeddings": False}


class Untied(NamedTuple):
    config: bytes
    copies: dict[Tensor, str]  # each new tensor, and the key of the one whose values it has
    inspection: Inspection
    remark: str


def untie(model: Architecture, tensors: dict[str, Tensor], config: dict[str, Any]) -> Untied:
    """`tensors` are the checkpoint's own, by key. transformers is asked about the result, as a site will load it."""
    refusal = Refused(
        f"{', '.join(model.tied)} are tied, and cannot be trained whole: only a pair that tie_word_embeddings alone "
        "ties can be untied. Leave them out of --extras"
    )
    stored = {layer.module: tensors[layer.tensor.key] for layer in model.layers if layer.module in model.tied}
    if len(model.tied) != 2 or not stored:
        raise refusal
    source, absent = next(iter(stored.values())), [module for module in model.tied if module not in stored]
    copies = {Tensor(f"{module}.weight", source.dtype, source.shape, source.file): source.key for module in absent}
    nested = {"text_config": config["text_config"] | UNTIED} if config.get("text_config") else {}
    text = (json.dumps(config | nested | UNTIED, indent=2) + "\n").encode()
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "config.json").write_bytes(text)
        try:
            inspection = Inspection(Path(folder), config["model_type"], [*tensors.values(), *copies], {})
        except Refused as error:
            raise refusal from error
    if inspection.architecture.tied:
        raise refusal
    remark = (
        f"{' and '.join(model.tied)} are now untied, since PEFT trains a copy of each extra. They begin equal, and "
        "every pull and export has both, with tie_word_embeddings false"
    )
    return Untied(text, copies, inspection, remark)

"""Writes a quantized checkpoint as plain floats, with the values that a model is created from."""

import json
import shutil
from pathlib import Path
from typing import Any

from exactmerge import limits
from exactmerge.checkpoints.base import CONFIG, WEIGHTS, Checkpoint
from exactmerge.checkpoints.quantized.scheme import drop_settings
from exactmerge.checkpoints.tensorfile import header_for, read_json
from exactmerge.formats.layout import ITEM_BYTES, Chunk

GENERATION = "generation_config.json"
CHUNK_BYTES = 1 << 26


def write_unpacked(checkpoint: Checkpoint, out: Path) -> None:
    tensors = sorted(checkpoint.stored, key=lambda tensor: -ITEM_BYTES[tensor.dtype])  # That keeps them aligned.
    write_plain_config(checkpoint.folder, out)
    with (out / WEIGHTS).open("wb") as file:
        file.write(header_for(tensors))
        for tensor in tensors:
            for offset in range(0, tensor.size, CHUNK_BYTES):
                file.write(checkpoint.read(Chunk("tensor", tensor.key, offset, min(CHUNK_BYTES, tensor.size - offset))))
    if (checkpoint.folder / GENERATION).is_file():
        shutil.copyfile(checkpoint.folder / GENERATION, out / GENERATION)


def write_plain_config(folder: Path, out: Path) -> None:
    drop_settings(config := read_json(folder / CONFIG, dict[str, Any], limits.JSON_BYTES))
    out.mkdir()
    (out / CONFIG).write_text(json.dumps(config))

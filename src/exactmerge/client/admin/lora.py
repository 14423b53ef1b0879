"""Writes all that a model has learnt as one PEFT adapter for the original base."""

import json
import math
import os
from itertools import accumulate, chain
from pathlib import Path

import numpy as np

from exactmerge.arithmetic import lowrank
from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.rounding import in_range
from exactmerge.arithmetic.types import FLOATS, Array, Head, raw_bytes
from exactmerge.checkpoints import starting
from exactmerge.checkpoints.casting import sparing
from exactmerge.checkpoints.tensorfile import header_for
from exactmerge.checkpoints.writer import WIDER
from exactmerge.formats.layout import ITEM_BYTES, Chunk, Layout, Matrix, Tensor
from exactmerge.formats.pack import Buffer

MOST_RANK = 1024
# The config and tokenizer, which a task changes. Beside the adapter, a config would pass for a whole model's.
CONFIGS = "config"


class LoraWriter:
    """Takes the matrices in any order and from any thread, and keeps none of them."""

    def __init__(self, layout: Layout, rank: int, dtype: str | None) -> None:
        self._layout, self.rank, self._dtype = layout, rank, dtype or "F32"
        self._adapted = [spec for spec in layout.matrices if not spec.whole]
        self._tensors = [self._tensors_of(spec) for spec in sparing(layout).matrices]
        # Widest first keeps every tensor aligned.
        in_file = sorted(chain.from_iterable(self._tensors), key=lambda tensor: -ITEM_BYTES[tensor.dtype])
        self._header = header_for(in_file)
        *offsets, end = accumulate((tensor.size for tensor in in_file), initial=len(self._header))
        self._offsets = {tensor.key: offset for tensor, offset in zip(in_file, offsets, strict=True)}
        self._errors, self._changes = [0.0] * len(layout.matrices), [0.0] * len(layout.matrices)
        self.size = end + sum(file.size for file in layout.files)
        self.job_bytes = max(
            8 * spec.rows * spec.columns + 64 * rank * (spec.rows + spec.columns) for spec in layout.matrices
        )

    def _tensors_of(self, spec: Matrix) -> list[Tensor]:
        """Each under one name only: vLLM refuses an adapter that names layers which its model lacks."""
        shapes: dict[str, tuple[int, ...]]
        if spec.whole:
            owner, _, own = spec.module.rpartition(".")
            wrapped = any(owner == other.module for other in self._adapted)
            shape = next(tensor.shape for tensor in self._layout.tensors if tensor.key == spec.key)
            shapes = {starting.KEY_PREFIX + (f"{owner}.base_layer.{own}" if wrapped else spec.module): shape}
        else:
            b, a = (starting.factor_key(spec, side) for side in "BA")
            shapes = {b: (spec.rows, self.rank), a: (self.rank, spec.columns)}
        dtype = "F32" if spec.whole and self._dtype in spec.not_in else self._dtype
        return [Tensor(key, dtype, shape, starting.ADAPTER_WEIGHTS) for key, shape in shapes.items()]

    def begin(self, folder: Path) -> None:
        self._folder, layout = folder, self._layout
        config = starting.lora_config(layout, self._adapted, self.rank, self.rank, rslora=False)
        # A folder's bare name could lead PEFT to another model of that name on the hub.
        config["base_model_name_or_path"] = layout.source if layout.revision else None
        config["revision"] = layout.revision or None
        (folder / starting.ADAPTER_CONFIG).write_text(json.dumps(config | {"inference_mode": True}, indent=2) + "\n")
        (folder / starting.ADAPTER_WEIGHTS).write_bytes(self._header)
        for file in layout.files:
            _write(folder / CONFIGS / file.name, 0)

    def write_fixed(self, chunk: Chunk, data: Buffer) -> None:
        _write(self._folder / CONFIGS / chunk.name, chunk.offset, data)

    def write_matrix(self, matrix: int, head: Head, residual: Array | None, original: Array | None) -> None:
        """Only a tensor that is trained whole needs its `original`. The residual is overwritten."""
        spec, first = self._layout.matrices[matrix], self._tensors[matrix][0]
        dtype = FLOATS[first.dtype]
        change = np.zeros((spec.rows, spec.columns)) if residual is None else np.require(residual, requirements="W")
        self._changes[matrix] = add_product(change, head.b, head.a)
        exact = lowrank.best_factors(change, self.rank, matrix) if original is None else (change + original,)
        with in_range(spec.module, dtype, WIDER), np.errstate(over="ignore"):
            stored = [values.astype(dtype) for values in exact]
            if not all(np.isfinite(values).all() for values in stored):
                raise OverflowError
        # Of the values as they are stored, so the figure holds in any dtype.
        if original is None:
            self._errors[matrix] = lowrank.distance(change, *stored)
        else:
            self._errors[matrix] = float(np.linalg.norm(exact[0] - stored[0].astype(np.float64)))
        _write(self._folder / starting.ADAPTER_WEIGHTS, self._offsets[first.key], *map(raw_bytes, stored))

    @property
    def left_out(self) -> float:
        """Of the change since version 0 in all matrices together, in Frobenius norm."""
        return math.hypot(*self._errors) / (math.hypot(*self._changes) or 1.0)

    def summary(self) -> str:
        shares = [error / (change or 1.0) for error, change in zip(self._errors, self._changes, strict=True)]
        worst = self._layout.matrices[shares.index(max(shares))].module
        return f"{100 * self.left_out:.3g}% of the change, in Frobenius norm" + (
            f"; at most {100 * max(shares):.3g}%, in `{worst}`" if self.left_out else ""
        )


def _write(path: Path, offset: int, *buffers: Buffer) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.seek(offset)
        file.writelines(buffers)

"""Writes all that a model has learnt as one PEFT adapter for the original base."""

import json
import math
import os
import threading
from collections import defaultdict
from itertools import accumulate, chain
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic import lowrank
from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.rounding import in_range
from exactmerge.arithmetic.types import FLOATS, Array, raw_bytes
from exactmerge.checkpoints.base import CONFIG, select
from exactmerge.checkpoints.casting import sparing
from exactmerge.checkpoints.experts.factors import pack
from exactmerge.checkpoints.peft import starting
from exactmerge.checkpoints.quantized.scheme import with_settings
from exactmerge.checkpoints.tensorfile import header_for
from exactmerge.checkpoints.writer import WIDER
from exactmerge.client.admin.reading import Exact, Spread
from exactmerge.client.tiles import Gathered, Gathering
from exactmerge.formats.layout import ITEM_BYTES, Chunk, Layout, Matrix, Tensor
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Tile

MOST_RANK = 1024
# The config and tokenizer, which a task changes. Beside the adapter, a config would pass for a whole model's.
CONFIGS = "config"


class LoraWriter:
    """Takes the tiles in any order and from any thread, and keeps them only until their matrix is whole."""

    def __init__(self, layout: Layout, rank: int, dtype: str | None) -> None:
        self._layout, self.rank, self._dtype = layout, rank, dtype or "F32"
        self._adapted = [spec for spec in layout.matrices if not spec.whole]
        self._keys = starting.factor_keys(layout, select(layout, None))
        self._tensors = [self._tensors_of(spec, layout.stack(at)) for at, spec in enumerate(sparing(layout).matrices)]
        self._added = {
            tensor.key: replace(tensor, key=self._whole_key(tensor.names[0])) for tensor in added_by_untying(layout)
        }
        # Widest first keeps every tensor aligned.
        tensors = dict.fromkeys(chain(*self._tensors, self._added.values()))
        in_file = sorted(tensors, key=lambda tensor: -ITEM_BYTES[tensor.dtype])
        self._header = header_for(in_file)
        *offsets, end = accumulate((tensor.size for tensor in in_file), initial=len(self._header))
        self._offsets = {tensor.key: offset for tensor, offset in zip(in_file, offsets, strict=True)}
        self._errors, self._changes = [0.0] * len(layout.tiles), [0.0] * len(layout.tiles)
        self._whole: dict[int, Gathered] = {}
        self._stacked: dict[range, dict[int, tuple[Array, Array]]] = defaultdict(dict)  # until a stack is whole
        self._lock = threading.Lock()
        self._weight_bytes = end
        self.size = end + sum(file.size for file in layout.files)
        self.job_bytes = max(
            12 * shard.weights + 64 * rank * sum(shard.tiles[0].shape) for shard in layout.shards if shard.tiles
        )

    def _tensors_of(self, spec: Matrix, stack: range) -> list[Tensor]:
        """Each under one name only: vLLM refuses an adapter that names layers which its model lacks."""
        shapes: dict[str, tuple[int, ...]]
        if spec.whole:
            shapes = {self._whole_key(spec.module): self._layout.by_key[spec.key].shape}
        else:
            (b, a), components = self._keys[stack], self.rank * len(stack)
            shapes = {b: (spec.rows, components), a: (components, spec.columns)}
        dtype = "F32" if spec.whole and self._dtype in spec.not_in else self._dtype
        return [Tensor(key, dtype, shape, starting.ADAPTER_WEIGHTS) for key, shape in shapes.items()]

    def _whole_key(self, name: str) -> str:
        owner, _, own = name.rpartition(".")
        wrapped = any(owner == other.module for other in self._adapted)
        return starting.KEY_PREFIX + (f"{owner}.base_layer.{own}" if wrapped else name)

    def needs_chunk(self, chunk: Chunk) -> bool:
        return chunk.kind == "file" or chunk.name in self._added

    def needs_original(self, matrix: int) -> bool:
        return self._layout.matrices[matrix].whole or self._layout.matrices[matrix].key in self._added

    def begin(self, folder: Path, scratch: Path) -> None:
        self._folder, layout = folder, self._layout
        self._chunks, self._gathering = layout.fixed_chunks(), Gathering(layout, scratch)
        config = starting.lora_config(layout, self._adapted, self.rank, self.rank, rslora=False)
        # A folder's bare name could lead PEFT to another model of that name on the hub.
        config["base_model_name_or_path"] = layout.source if layout.revision else None
        config["revision"] = layout.revision or None
        (folder / starting.ADAPTER_CONFIG).write_text(json.dumps(config | {"inference_mode": True}, indent=2) + "\n")
        (folder / starting.ADAPTER_WEIGHTS).write_bytes(self._header)
        os.truncate(folder / starting.ADAPTER_WEIGHTS, self._weight_bytes)
        for file in layout.files:
            _write(folder / CONFIGS / file.name, 0)

    def end(self) -> None:
        if self._layout.quantization:
            path = self._folder / CONFIGS / CONFIG
            path.write_bytes(with_settings(path.read_bytes(), self._layout.quantization))

    def write_fixed(self, chunk: int, data: Buffer) -> None:
        part = self._chunks[chunk]
        if part.kind == "file":
            _write(self._folder / CONFIGS / part.name, part.offset, data)
        else:
            self._store_added(part.name, part.offset, data)

    def _store_added(self, key: str, offset: int, data: Buffer) -> None:
        _write(self._folder / starting.ADAPTER_WEIGHTS, self._offsets[self._added[key].key] + offset, data)

    def _store_original(self, tile: Tile, original: Array) -> None:
        spec = self._layout.matrices[tile.matrix]
        values = original.astype(FLOATS[spec.dtype], copy=False)
        if not spec.transposed:
            return self._store_added(spec.key, tile.rows.start * values[0].nbytes, raw_bytes(values))
        first = self._offsets[self._added[spec.key].key] + tile.rows.start * values.itemsize
        with (self._folder / starting.ADAPTER_WEIGHTS).open("r+b") as file:
            for row, part in enumerate(values.T):
                file.seek(first + row * spec.rows * values.itemsize)
                file.write(raw_bytes(part))

    def write_tile(self, exact: Exact) -> None:
        tile, head, residual, original = exact
        if self._layout.matrices[tile.matrix].key in self._added and original is not None:
            self._store_original(tile, original)
        change = np.zeros(tile.shape) if residual is None else np.require(residual[:], requirements="O")
        self._changes[tile.number] = add_product(change, head.b[tile.slice], head.a)
        if self._layout.matrices[tile.matrix].whole and original is not None:
            (stored,) = self._as_stored(tile.matrix, values := change + original)
            self._store(tile.matrix, tile.rows.start * stored[0].nbytes, stored)
            self._errors[tile.number] = float(np.linalg.norm(values - stored.astype(np.float64)))
        elif len(self._layout.tiles_of(tile.matrix)) == 1:
            self._approximate(tile, lowrank.Tiled.of(change))
        elif whole := self._gathering.add(tile, change):
            self._whole[tile.matrix] = whole

    def end_matrix(self, matrix: int, spread: Spread) -> None:
        if whole := self._whole.pop(matrix, None):
            tiles = self._layout.tiles_of(matrix)
            rows = [tile.slice for tile in tiles]
            with whole.file:
                self._approximate(
                    tiles[0], lowrank.Tiled(rows, tiles[0].columns, lambda at: whole.take(tiles[at]), spread)
                )

    def _approximate(self, first: Tile, change: lowrank.Tiled) -> None:
        b, a = self._as_stored(first.matrix, *lowrank.best_factors(change, self.rank, first.matrix))
        # Of the values as they are stored, so the figure holds in any dtype.
        self._errors[first.number] = lowrank.distance(change, b, a)
        stack = self._layout.stack(first.matrix)
        with self._lock:
            self._stacked[stack][first.matrix] = b, a
            pairs = self._stacked.pop(stack) if len(self._stacked[stack]) == len(stack) else None
        if pairs:
            self._store(stack.start, 0, *pack([pairs[matrix] for matrix in stack]))

    def _as_stored(self, matrix: int, *exact: Array) -> list[Array]:
        dtype = FLOATS[self._tensors[matrix][0].dtype]
        with in_range(self._layout.matrices[matrix].module, dtype, WIDER), np.errstate(over="ignore"):
            stored = [values.astype(dtype) for values in exact]
            if not all(np.isfinite(values).all() for values in stored):
                raise OverflowError
        return stored

    def _store(self, matrix: int, offset: int, *stored: Array) -> None:
        """A stack's two factors, or a tile of a tensor that is trained whole."""
        offset += self._offsets[self._tensors[matrix][0].key]
        _write(self._folder / starting.ADAPTER_WEIGHTS, offset, *map(raw_bytes, stored))

    @property
    def left_out(self) -> float:
        """Of the change since version 0 in all matrices together, in Frobenius norm."""
        return math.hypot(*self._errors) / (math.hypot(*self._changes) or 1.0)

    def summary(self) -> str:
        def norm(by_tile: list[float], matrix: int) -> float:
            return math.hypot(*(by_tile[tile.number] for tile in self._layout.tiles_of(matrix)))

        shares = [norm(self._errors, at) / (norm(self._changes, at) or 1.0) for at in range(len(self._tensors))]
        worst = self._layout.matrices[shares.index(max(shares))].module
        return f"{100 * self.left_out:.3g}% of the change, in Frobenius norm" + (
            f"; at most {100 * max(shares):.3g}%, in `{worst}`" if self.left_out else ""
        )


def added_by_untying(layout: Layout) -> list[Tensor]:
    """The frozen twin of an extra, which the original base lacks. Untying puts it last, and like that extra.

    If the base does have such a tensor, the adapter only brings the same values again.
    """
    last, wholes = layout.tensors[-1], [layout.by_key[spec.key] for spec in layout.matrices if spec.whole]
    is_alike = any((it.shape, it.dtype, it.file) == (last.shape, last.dtype, last.file) for it in wholes)
    return [last] if is_alike and last not in wholes and last.names and len(last.shape) == 2 else []


def _write(path: Path, offset: int, *buffers: Buffer) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.seek(offset)
        file.writelines(buffers)

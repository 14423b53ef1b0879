"""Writing a checkpoint that transformers loads, with the keys and file names of the original."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.rounding import in_range, narrow
from exactmerge.arithmetic.types import FLOATS, Array, raw_bytes
from exactmerge.checkpoints.base import CONFIG, INDEX, WEIGHTS
from exactmerge.checkpoints.casting import marked_tensors
from exactmerge.checkpoints.config import without_fetched_attention
from exactmerge.checkpoints.fused import joined
from exactmerge.checkpoints.tensorfile import header_for, transpose
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import ITEM_BYTES, Chunk, Layout, Matrix, Tensor, dtype_in
from exactmerge.formats.pack import Buffer

WIDER = "use a dtype with a wider range, such as bfloat16 or float64"


class Position(NamedTuple):
    file: str
    offset: int
    dtype: str


@dataclass(frozen=True, slots=True)
class PlannedFile:
    """A file of weights is `lead` and then `tensors`, end to end. The index is all `lead`; a side file has neither."""

    name: str
    size: int
    lead: bytes = b""
    tensors: tuple[Tensor, ...] = ()


@dataclass(frozen=True, slots=True)
class Plan:
    files: tuple[PlannedFile, ...]
    positions: dict[str, Position]  # by tensor key


def dtype_name(dtype: str) -> str:
    """The safetensors name of a float type given as `float64` or as `F64`."""
    for name, known in FLOATS.items():
        if dtype in (name, known.name):
            return name
    raise Refused(f"{quote(dtype)} is not a dtype; use {', '.join(known.name for known in FLOATS.values())}")


def plan(layout: Layout, dtype: str | None = None) -> Plan:
    wanted = dtype and dtype_name(dtype)
    shards: dict[str, list[Tensor]] = {}
    # A layout from before 0.7.0 has no marks. Its matrices get none here, since their grids were made without.
    matrices = {key: matrix for matrix in layout.matrices for key in matrix.keys}
    for tensor in marked_tensors(layout) if wanted else layout.tensors:
        cast = dtype_in(matrices.get(tensor.key, tensor), wanted)
        converted = replace(tensor, dtype=cast) if tensor.dtype in FLOATS else tensor
        shards.setdefault(tensor.file, []).append(converted)
    files, positions = [], {}
    for name, tensors in shards.items():
        tensors.sort(key=lambda tensor: -ITEM_BYTES[tensor.dtype])  # Widest first keeps every tensor aligned.
        lead = header_for(joined(tensors))
        offset = len(lead)
        for tensor in tensors:
            positions[tensor.key] = Position(name, offset, tensor.dtype)
            offset += tensor.size
        files.append(PlannedFile(name, offset, lead, tuple(tensors)))
    if list(shards) != [WEIGHTS]:
        total_size = sum(file.size - len(file.lead) for file in files)
        weight_map = {tensor.stored_key: file.name for file in files for tensor in file.tensors}
        index = json.dumps({"metadata": {"total_size": total_size}, "weight_map": weight_map}, indent=2).encode()
        files.append(PlannedFile(INDEX, len(index), index))
    return Plan((*files, *(PlannedFile(file.name, file.size) for file in layout.files)), positions)


class CheckpointWriter:
    """Takes the pieces of a checkpoint in any order and from any thread. The caller must supply them all.

    Files already in the folder keep their contents until overwritten, so an interrupted write can go on.
    """

    def __init__(self, folder: Path, layout: Layout, dtype: str | None = None) -> None:
        self.folder = Path(folder)
        self.plan = plan(layout, dtype)
        self._layout = layout
        self._dtype = dtype_name(dtype) if dtype else None
        self._stored = {tensor.key: tensor.dtype for tensor in layout.tensors}
        for file in self.plan.files:
            (self.folder / file.name).parent.mkdir(parents=True, exist_ok=True)
            self._create(file)

    def _create(self, file: PlannedFile) -> None:
        (self.folder / file.name).touch()
        os.truncate(self.folder / file.name, file.size)
        self._write(file.name, 0, file.lead)

    def write_matrix(self, matrix: int, values: Array) -> None:
        """`values` is (out, in)."""
        spec = self._layout.matrices[matrix]
        if values.shape != (spec.rows, spec.columns):
            raise ValueError(f"{spec.module} is {spec.rows} x {spec.columns}, not {values.shape}")
        values = _convert(values, self.plan.positions[spec.key].dtype, matrix, spec.key)
        self.write_rows(spec, 0, transpose(values) if spec.transposed else values)

    def write_rows(self, spec: Matrix, first: int, rows: Array) -> None:
        """Some rows of a matrix, just as the file is to have them."""
        rest = raw_bytes(rows)
        for key, start, entries in spec.pieces(first * rows.shape[1], rows.size):
            position, size = self.plan.positions[key], entries * rows.itemsize
            if rows.dtype != FLOATS[position.dtype]:
                raise ValueError(f"{key} is to be {position.dtype}, not {rows.dtype}")
            self._write(position.file, position.offset + start * rows.itemsize, rest[:size])
            rest = rest[size:]

    def write_fixed(self, chunk: Chunk, data: Buffer) -> None:
        if len(data) != chunk.size:
            raise ValueError(f"the chunk of {chunk.name} has {len(data)} bytes, not {chunk.size}")
        if chunk.kind == "file":
            return self._write(chunk.name, chunk.offset, data)
        position, stored = self.plan.positions[chunk.name], self._stored[chunk.name]
        data = converted(data, stored, position.dtype, chunk.name)
        offset = chunk.offset // ITEM_BYTES[stored] * ITEM_BYTES[position.dtype]
        self._write(position.file, position.offset + offset, data)

    def close(self, sync: bool) -> None:
        if any(file.name == CONFIG for file in self._layout.files):
            (self.folder / CONFIG).write_bytes(config_in((self.folder / CONFIG).read_bytes(), self._dtype))
        if sync:
            names = [Path(file.name) for file in self.plan.files]
            for path in [*names, *{folder for name in names for folder in name.parents}]:
                descriptor = os.open(self.folder / path, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)

    def _write(self, name: str, offset: int, data: Buffer) -> None:
        # Each write opens the file for itself, so a writer that is abandoned holds nothing.
        with (self.folder / name).open("r+b") as file:
            file.seek(offset)
            file.write(data)


def config_in(text: bytes, dtype: str | None) -> bytes:
    """A checkpoint's config, once its tensors have this dtype. One from before 0.8.0 may name a kernel, which goes."""
    config = json.loads(text)
    if not ((changes := without_fetched_attention(config)) or dtype):
        return text
    config |= changes
    if dtype:
        config["dtype"] = FLOATS[dtype].name
        _set_dtypes(config, config["dtype"])
    return json.dumps(config, indent=2).encode() + b"\n"


def converted(data: Buffer, stored: str, dtype: str, key: str, advice: str = WIDER) -> Buffer:
    """Part of a tensor that no round changes. It is rounded to nearest, as a trainer's own cast of it would be."""
    if stored == dtype:
        return data
    values = np.frombuffer(data, FLOATS[stored])
    with in_range(key, FLOATS[dtype], advice), np.errstate(over="ignore"):
        cast = values.astype(FLOATS[dtype])
        if (np.isinf(cast) != np.isinf(values)).any():
            raise OverflowError
    return raw_bytes(cast)


def _set_dtypes(config: dict[str, object], name: str) -> None:
    """Older configs say `torch_dtype`, and a model of several parts says it once for each."""
    for key, value in config.items():
        if key in ("dtype", "torch_dtype"):
            config[key] = name
        elif key.endswith("_config") and isinstance(value, dict):
            _set_dtypes(value, name)


def _convert(values: Array, dtype: str, seed: int, key: str) -> Array:
    wanted = FLOATS[dtype]
    if wanted == values.dtype or wanted.itemsize > values.itemsize:
        return values.astype(wanted, copy=False)
    with in_range(key, wanted, WIDER):
        return narrow(values, wanted, seed)

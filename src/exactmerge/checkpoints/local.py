"""Reads parts of a model from some copy of its checkpoint. The caller must check them: it may be another model."""

import contextlib
import math
import os
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array, raw_bytes
from exactmerge.checkpoints.fused import entries_of_parts
from exactmerge.checkpoints.quantized.scheme import read_scheme
from exactmerge.checkpoints.tensorfile import LONGEST_HEADER_BYTES, Entry, open_file, read_header, transpose
from exactmerge.errors import Refused
from exactmerge.formats.layout import ITEM_BYTES, Chunk, Layout, Tensor
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Tile

if TYPE_CHECKING:
    from exactmerge.checkpoints.quantized.tensors import Packed


def hub_cache() -> Path:
    """Where the Hugging Face libraries keep what they download. A site that only pulls does not have them."""
    home = os.environ.get("HF_HOME") or Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "huggingface")
    cache = os.environ.get("HF_HUB_CACHE") or os.environ.get("HUGGINGFACE_HUB_CACHE") or Path(home, "hub")
    return Path(os.path.expandvars(os.path.expanduser(cache)))


def snapshots(name: str, revision: str) -> list[Path]:
    """The cache's folders for a model of the hub. This revision comes first; others often have the same weights."""
    with contextlib.suppress(OSError, ValueError):
        found = (hub_cache() / f"models--{name.replace('/', '--')}" / "snapshots").iterdir()
        return sorted(found, key=lambda folder: (folder.name != revision, folder.name))
    return []


class LocalCopy:
    """It may be cut into other files, lack some, or have been loaded and saved again, also in a wider dtype.

    A part that it lacks raises LookupError, OSError or Refused.
    """

    def __init__(self, folder: Path, layout: Layout) -> None:
        self.folder, self._layout, self.troubles = folder, layout, list[str]()
        self._tensors = {tensor.key: tensor for tensor in layout.tensors}
        self.entries: dict[str, tuple[Path, Entry]] = {}
        named = {tensor.file for tensor in layout.tensors}
        # A variant such as model.fp16.safetensors has the same keys, so the files that the model names come last.
        for path in sorted(folder.glob("[!.]*.safetensors"), key=lambda path: (path.name in named, path.name)):
            try:
                with open_file(path) as file:
                    header = read_header(file, path.name, LONGEST_HEADER_BYTES)
                header |= entries_of_parts(header, layout.tensors)
                self.entries |= {key: (path, entry) for key, entry in header.items()}
            except (Refused, OSError) as error:
                self.troubles.append(str(error))
        self._packed = self._unpacked() if layout.quantization else {}

    def _unpacked(self) -> "dict[str, Packed]":
        try:
            if scheme := read_scheme(self.folder):
                from exactmerge.checkpoints.quantized.tensors import unpacked

                found = unpacked(scheme, self.entries)[0]
                wanted = {key: (tensor.dtype, tensor.shape) for key, tensor in self._tensors.items()}
                return {key: each for key, each in found.items() if wanted.get(key) == (each.dtype, each.shape)}
        except Refused as error:
            self.troubles.append(str(error))
        except ImportError:
            self.troubles.append("it is quantized, and unpacking it needs `pip install 'exactmerge[train]'`")
        return {}

    def tile(self, tile: Tile) -> Buffer:
        spec = self._layout.matrices[tile.matrix]
        if not spec.transposed:
            pieces = spec.pieces(tile.rows.start * tile.columns, tile.weights)
            parts = [self.chunk(piece.chunk(spec.dtype)) for piece in pieces]
            return parts[0] if len(parts) == 1 else b"".join(parts)
        if spec.key in self._packed:
            whole = np.frombuffer(self.chunk(spec.pieces()[0].chunk(spec.dtype)), FLOATS[spec.dtype])
            return raw_bytes(transpose(whole.reshape(spec.stored_shape)[:, tile.slice]))
        path, entry = self._find(self._tensors[spec.key])
        offset = entry.offset + spec.offset * ITEM_BYTES[entry.dtype]
        # A few columns of every row, which would otherwise take a read for each row, or of the whole for each tile.
        try:
            stored = np.memmap(path, FLOATS[entry.dtype], "r", offset, spec.stored_shape)
        except ValueError as error:  # The file has become shorter since its header was read.
            raise LookupError(path) from error
        return _in(transpose(stored[:, tile.slice]), spec.dtype)

    def chunk(self, chunk: Chunk) -> Buffer:
        if chunk.kind == "file":
            return _read(self.folder / chunk.name, chunk.offset, chunk.size).data
        if chunk.name in self._packed:
            return self._packed[chunk.name].read(chunk.offset, chunk.size).data
        tensor = self._tensors[chunk.name]
        path, entry = self._find(tensor)
        offset, size = (n // ITEM_BYTES[tensor.dtype] * ITEM_BYTES[entry.dtype] for n in (chunk.offset, chunk.size))
        data = _read(path, entry.offset + offset, size)
        return data.data if entry.dtype == tensor.dtype else _in(data.view(FLOATS[entry.dtype]), tensor.dtype)

    def _find(self, tensor: Tensor) -> tuple[Path, Entry]:
        for path, entry in (self.entries[key] for key in (tensor.key, *tensor.names) if key in self.entries):
            can_cast = entry.dtype == tensor.dtype or {entry.dtype, tensor.dtype} <= FLOATS.keys()
            if can_cast and math.prod(entry.shape) == math.prod(tensor.shape):
                return path, entry
        raise LookupError(tensor.key)


def _read(path: Path, offset: int, size: int) -> Array:
    data = np.empty(size, np.uint8)
    with open_file(path) as file:
        if os.preadv(file.fileno(), [data.data], offset) != size:
            raise LookupError(path)
    return data


def _in(values: Array, dtype: str) -> Buffer:
    with np.errstate(over="ignore", invalid="ignore"):
        return raw_bytes(values.astype(FLOATS[dtype], copy=False))

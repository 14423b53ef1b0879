"""The safetensors format: a header's length (u64), the header in JSON, then the tensors with no gaps."""

import json
import math
import mmap
import os
import stat
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, BinaryIO, TypeVar, cast

import msgspec
import numpy as np

from exactmerge import limits
from exactmerge.arithmetic.types import FLOATS, Array
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.layout import ITEM_BYTES, Count, Key, Tensor, bits_of

LENGTH = struct.Struct("<Q")
METADATA = "__metadata__"
LONGEST_HEADER_BYTES = 100_000_000  # that the library reads. A node reads adapters, so their limit is lower.
DATA_ALIGNMENT = 64
PICKLE_STARTS = (b"PK\x03\x04", b"\x80\x02\x8a\x0a")  # torch.save's zip format, and its older one
LFS_POINTER = b"version "

T = TypeVar("T")


class _Row(msgspec.Struct, frozen=True):
    dtype: str
    shape: Annotated[tuple[Count, ...], msgspec.Meta(max_length=32)]
    data_offsets: tuple[Count, Count]


@dataclass(frozen=True, slots=True)
class Entry:
    dtype: str
    shape: tuple[int, ...]
    offset: int  # from the start of the file
    size: int


def open_file(path: Path) -> BinaryIO:
    try:
        # Opening a pipe would wait for ever.
        if not stat.S_ISREG(path.stat().st_mode):
            raise Refused(f"{quote(path.name)} is not a regular file")
        return path.open("rb")
    except OSError as error:
        raise Refused(f"cannot read {quote(path.name)}: {error.strerror}") from error


def read_json(path: Path, kind: type[T], limit: int) -> T:
    """Parsed as transformers and PEFT parse it: configs that they write can hold `Infinity`."""
    with open_file(path) as file:
        data = file.read(limit + 1)
    if len(data) > limit:
        raise Refused(f"{path.name} is over the limit of {limit} bytes", "too_large")
    try:
        return msgspec.convert(json.loads(data), kind)
    except (ValueError, RecursionError) as error:
        raise Refused(f"{path.name} is not valid: {str(error)[:300]}") from error


def read_header(file: BinaryIO, name: str, limit: int = limits.SAFETENSORS_HEADER_BYTES) -> dict[str, Entry]:
    """Every entry that this returns lies within the file, and together they cover its data exactly."""
    file_size = os.fstat(file.fileno()).st_size
    header_size = _header_size(file.read(LENGTH.size), name, limit)
    start = LENGTH.size + header_size
    if start > file_size:
        raise Refused(f"{name} is truncated inside its header; save or copy it again")
    rows = decode(file.read(header_size), dict[Key, msgspec.Raw], f"the header of {name}")
    if METADATA in rows:
        decode(bytes(rows.pop(METADATA)), cast(Any, dict[str, str] | None), f"the metadata of {name}")
    entries = {key: _entry(bytes(row), start, f"tensor {quote(key)} of {name}") for key, row in rows.items()}
    end = start
    for key, entry in sorted(entries.items(), key=lambda item: (item[1].offset, item[1].size)):
        if entry.offset != end:
            raise Refused(f"{name} is damaged: tensor {quote(key)} overlaps another or follows a gap")
        end += entry.size
    if end > file_size:
        raise Refused(f"{name} is truncated: it has {file_size} of its {end} bytes; save or copy it again")
    if end < file_size:
        raise Refused(f"{name} is damaged: {file_size - end} bytes follow its last tensor")
    return entries


def _header_size(prefix: bytes, name: str, limit: int) -> int:
    if len(prefix) < LENGTH.size:
        raise Refused(f"{name} is empty or truncated; save or copy it again")
    size: int = LENGTH.unpack(prefix)[0]
    if size <= limit:
        return size
    if prefix.startswith(PICKLE_STARTS):
        raise Refused(f"{name} holds a pickle, which can run code when it is loaded; save it as safetensors")
    if prefix == LFS_POINTER:
        raise Refused(f"{name} is a Git LFS pointer and holds no weights; run `git lfs pull`")
    raise Refused(f"{name} is not a safetensors file, or its header is over the limit of {limit} bytes")


def _entry(text: bytes, start: int, what: str) -> Entry:
    row = decode(text, _Row, what)
    _check_spelling(text, what)
    if row.dtype not in ITEM_BYTES:
        raise Refused(f"{what} has the unknown dtype {quote(row.dtype)}")
    begin, end = row.data_offsets
    if 8 * (end - begin) != bits_of(row.dtype, row.shape):
        raise Refused(f"{what} is damaged: its size does not fit its shape and dtype")
    return Entry(row.dtype, row.shape, start + begin, end - begin)


def _check_spelling(text: bytes, what: str) -> None:
    """The safetensors library refuses these, where a JSON decoder takes the last field and drops the sign."""
    try:
        pairs = json.loads(text, object_pairs_hook=list, parse_int=str)
    except (ValueError, RecursionError) as error:
        raise Refused(f"{what} is not valid: {str(error)[:300]}") from error
    fields = [value for name, value in pairs if name in _Row.__struct_fields__]
    if len(fields) > len(_Row.__struct_fields__):
        raise Refused(f"{what} is damaged: it has a field twice")
    if any(isinstance(value, list) and "-0" in value for value in fields):
        raise Refused(f"{what} is damaged: a size or an offset is -0")


class TensorFile:
    """A file mapped into memory. The mapping lasts as long as any view of it."""

    def __init__(self, path: Path, header_limit: int = limits.SAFETENSORS_HEADER_BYTES) -> None:
        with open_file(path) as file:
            self.entries = read_header(file, path.name, header_limit)
            self._memory = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    def raw(self, key: str) -> Array:
        entry = self.entries[key]
        return np.frombuffer(self._memory, np.uint8, entry.size, entry.offset)

    def floats(self, key: str) -> Array:
        entry = self.entries[key]
        view = np.frombuffer(self._memory, FLOATS[entry.dtype], math.prod(entry.shape), entry.offset)
        # The format does not promise alignment, and compiled code relies on it.
        aligned: Array = np.require(view.reshape(entry.shape), requirements="A")
        return aligned


def header_for(tensors: Iterable[Tensor]) -> bytes:
    """All that precedes the data of a file that holds these tensors in this order."""
    rows: dict[str, Any] = {METADATA: {"format": "pt"}}
    offset = 0
    for tensor in tensors:
        rows[tensor.key] = _Row(tensor.dtype, tensor.shape, (offset, offset + tensor.size))
        offset += tensor.size
    text = encode(rows)
    text += b" " * (-(LENGTH.size + len(text)) % DATA_ALIGNMENT)
    return LENGTH.pack(len(text)) + text


def transpose(values: Array) -> Array:
    """A C-contiguous transpose, copied in strips that stay in the cache."""
    bits = values.view(f"u{values.itemsize}")
    result = np.empty(bits.shape[::-1], bits.dtype)
    for row in range(0, len(bits), 64):
        result[:, row : row + 64] = bits[row : row + 64].T
    return result.view(values.dtype)

"""A stored tensor that transformers cuts into runs of rows is several tensors of the layout, and one in every file.

See journal/fused-tensors.md.
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby
from pathlib import Path

from msgspec.structs import replace

from exactmerge.checkpoints.tensorfile import LONGEST_HEADER_BYTES, Entry, TensorFile
from exactmerge.formats.layout import ITEM_BYTES, Tensor


def by_stored_key(tensors: Iterable[Tensor]) -> dict[str, list[Tensor]]:
    return {key: list(parts) for key, parts in groupby(tensors, lambda tensor: tensor.stored_key)}


def joined(tensors: Iterable[Tensor]) -> list[Tensor]:
    """As a file's header lists them."""
    return [_whole(parts) for parts in by_stored_key(tensors).values()]


def rows_of_parts(tensors: Iterable[Tensor]) -> Iterator[tuple[Tensor, slice]]:
    """Each part, and its rows in the stored tensor."""
    for parts in by_stored_key(tensor for tensor in tensors if tensor.part_of).values():
        first = 0
        for part in parts:
            yield part, slice(first, first + part.shape[0])
            first += part.shape[0]


def entries_of_parts(entries: Mapping[str, Entry], tensors: Iterable[Tensor]) -> dict[str, Entry]:
    """Those that lie within a file's own entries."""
    found = {}
    for part, rows in rows_of_parts(tensors):
        whole = entries.get(part.stored_key)
        if whole and whole.shape[1:] == part.shape[1:] and whole.shape[:1] >= (rows.stop,):
            row_bytes = math.prod(part.shape[1:]) * ITEM_BYTES[whole.dtype]
            offset = whole.offset + rows.start * row_bytes
            found[part.key] = Entry(whole.dtype, part.shape, offset, part.shape[0] * row_bytes)
    return found


def file_with_parts(path: Path, tensors: Iterable[Tensor]) -> TensorFile:
    file = TensorFile(path, LONGEST_HEADER_BYTES)
    file.entries |= entries_of_parts(file.entries, tensors)
    return file


def _whole(parts: list[Tensor]) -> Tensor:
    if not (first := parts[0]).part_of:
        return first
    shape = (sum(part.shape[0] for part in parts), *first.shape[1:])
    return replace(first, key=first.stored_key, shape=shape, names=(), part_of=None)

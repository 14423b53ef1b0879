"""Writes a start's base, and takes over from the last start what has not changed. See journal/pull-writes.md."""

import contextlib
import fcntl
import os
from collections import Counter
from collections.abc import Collection
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from exactmerge.checkpoints.writer import PlannedFile
from exactmerge.client.files import may_be_written
from exactmerge.client.tiles import TileWriter
from exactmerge.formats.layout import Chunk, Layout
from exactmerge.formats.pack import Buffer, digest
from exactmerge.limits import MIB

OWN_FILE_BYTES = 16 * MIB  # of a file's fixed tensors. Fewer are written again sooner than a loader opens a file.
FICLONE = 0x40049409  # Linux's request for a copy that shares the original's blocks until either is written
COMPARED_BYTES = 1 << 17  # at once


def with_fixed_apart(layout: Layout) -> Layout:
    """Tensors that no round changes get files of their own, if loaders have to follow an index anyway."""
    names = {tensor.file for tensor in layout.tensors}
    keys = {*layout.trained, *(tensor.key for tensor in layout.tensors if tensor.part_of)}  # Parts stay together.
    changing, fixed = {tensor.file for tensor in layout.tensors if tensor.key in keys}, Counter[str]()
    for tensor in layout.tensors:
        fixed[tensor.file] += tensor.size * (tensor.key not in keys)
    mixed = [name for name in fixed if name in changing and fixed[name] >= OWN_FILE_BYTES]
    if len(names) == 1 or not mixed:
        return layout
    unused = (name for number in count(1) if (name := f"model-fixed-{number:05}.safetensors") not in names)
    apart = dict(zip(mixed, unused, strict=False))
    tensors = (
        replace(tensor, file=apart[tensor.file]) if tensor.file in apart and tensor.key not in keys else tensor
        for tensor in layout.tensors
    )
    return replace(layout, tensors=tuple(tensors))


class InheritingWriter(TileWriter):
    """`last` are files of this model's last base that are still as its pull left them."""

    def __init__(self, folder: Path, layout: Layout, scratch: Path, last: Collection[Path]) -> None:
        self._last, self._inherited = {path.name: path for path in last}, set[str]()
        self._linked_ns: dict[str, int] = {}  # the time of each file that the last start has too
        self._changing = layout.trained.keys()
        super().__init__(folder, layout, layout.site_dtype, scratch)

    def holds(self, chunk: Chunk, chunk_hash: str) -> bool:
        """Whether the chunk is in place already, which saves reading the workspace's copy of it."""
        position = self.plan.positions[chunk.name] if chunk.kind == "tensor" else None
        if not position or position.file not in self._inherited or position.dtype != self._stored[chunk.name]:
            return False
        return digest(self._read(position.file, position.offset + chunk.offset, chunk.size)) == chunk_hash

    def _create(self, file: PlannedFile) -> None:
        old, new = self._last.get(file.name), self.folder / file.name
        if old and file.tensors:
            with contextlib.suppress(OSError), open(old, "rb") as source:  # Not every file system can do either.
                if os.fstat(source.fileno()).st_size == file.size and source.read(len(file.lead)) == file.lead:
                    if self._changing.isdisjoint(tensor.key for tensor in file.tensors) and not may_be_written(old):
                        os.link(old, new)  # Only damage can differ, so mending it harms no reader of the last start.
                        self._linked_ns[file.name] = os.fstat(source.fileno()).st_mtime_ns
                    else:
                        with open(new, "wb") as copy:
                            fcntl.ioctl(copy, FICLONE, source.fileno())
                    return self._inherited.add(file.name)
        super()._create(file)

    def _write(self, name: str, offset: int, data: Buffer) -> None:
        """From the first difference on. A tile that has changed at all has changed in every block."""
        rest = memoryview(data)
        while name in self._inherited and (part := rest[:COMPARED_BYTES].tobytes()):
            if part != self._read(name, offset, len(part)):
                break
            offset, rest = offset + len(part), rest[len(part) :]
        if rest:
            super()._write(name, offset, rest)
            if name in self._linked_ns:  # A new time would say that the user has written to it.
                os.utime(self.folder / name, ns=(self._linked_ns[name], self._linked_ns[name]))

    def _read(self, name: str, offset: int, size: int) -> bytes:
        """Empty if a sector cannot be read."""
        with contextlib.suppress(OSError), open(self.folder / name, "rb", buffering=0) as file:
            return os.pread(file.fileno(), size, offset)
        return b""

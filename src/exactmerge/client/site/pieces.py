"""A workspace's own copy of the original weights, the grids, their patches and the heads: one file for each piece.

A file's name holds its hash and it is checked whenever it is used. So nothing here is synced, no index can
disagree with the files, and a pull that was cut finds what it had already fetched.
"""

import contextlib
import os
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.types import Array
from exactmerge.client.files import write_whole
from exactmerge.client.http.download import Span
from exactmerge.client.http.versions import Version
from exactmerge.errors import Damaged
from exactmerge.formats.manifest import Result
from exactmerge.formats.pack import Buffer, digest

TRACE = "trace"


def name_of(span: Span) -> str:
    return f"{span.kind}.{span.item}.{span.hash}"


def trace_of(patch: Span) -> Span:
    """What a workspace keeps of a grid's patch once it has applied it. The hash is the patch's."""
    return patch._replace(kind=TRACE)


def cells_name(matrix: int, result: Result) -> str:
    """Of the matrix's grid in its plain form."""
    return f"cells.{matrix}.{result.grid_hash}"


def manifest_name(version: Version | str) -> str:
    return f"manifest.{version if isinstance(version, str) else version.digest}"


def origin_name(origin_digest: str) -> str:
    return f"origin.{origin_digest}"


class Pieces:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def chain(self, version: Version) -> list[Version]:
        """The version, then as many of its ancestors as have their manifests here."""
        chain = [version]
        with contextlib.suppress(Damaged):
            while parent := chain[-1].manifest.parent:
                chain.append(Version.of(bytes(self.read(manifest_name(parent)))))
        return chain

    def names(self) -> set[str]:
        return set(os.listdir(self.folder))

    def read(self, name: str, check: bool = True) -> memoryview:
        """A copy in memory. A damaged file is deleted."""
        return self._load(name, check, np.fromfile)

    def map(self, name: str, check: bool = True) -> memoryview:
        """Like `read`, for brief use: it copies nothing, and is read-only."""
        return self._load(name, check, partial(np.memmap, mode="r"))

    def _load(self, name: str, check: bool, load: Callable[[Path, type], Array]) -> memoryview:
        try:
            data = load(self.folder / name, np.uint8).data
        except (OSError, ValueError) as error:  # An empty file cannot be mapped.
            self.discard([name])
            raise Damaged(f"cannot read {self.folder / name}: {error}") from error
        if check and digest(data) != name.rpartition(".")[2]:
            self.discard([name])
            raise Damaged(f"{self.folder / name} does not match its hash")
        return data

    def discard_damaged(self, item: int) -> None:
        """Check all of one matrix's pieces. A trace has no hash of its own, so only its use can show damage."""
        for path in self.folder.glob(f"*.{item}.*"):
            if not path.name.startswith(TRACE):
                with contextlib.suppress(Damaged):
                    self.map(path.name)

    def write(self, name: str, buffers: Iterable[Buffer]) -> None:
        with contextlib.suppress(FileNotFoundError):  # Another process's pull has tidied the draft away.
            write_whole(self.folder / name, buffers, durable=False)

    def discard(self, names: Iterable[str]) -> None:
        for name in names:
            (self.folder / name).unlink(missing_ok=True)

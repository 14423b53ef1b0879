"""A workspace's own copy of the shared base, the heads and the fixed chunks: one file for each piece.

A file's name holds its hash and it is checked whenever it is used. So nothing here is synced, no index can
disagree with the files, and a pull that was cut finds what it had already fetched.
"""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from exactmerge.client.files import write_whole
from exactmerge.client.http.download import Span
from exactmerge.client.http.versions import Version
from exactmerge.errors import Damaged
from exactmerge.formats.pack import Buffer, digest


def name_of(span: Span) -> str:
    return f"{span.kind}.{span.item}.{span.hash}"


def manifest_name(version: Version | str) -> str:
    return f"manifest.{version if isinstance(version, str) else version.digest}"


def origin_name(origin_digest: str) -> str:
    return f"origin.{origin_digest}"


class Pieces:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def names(self) -> set[str]:
        return set(os.listdir(self.folder))

    def read(self, name: str, check: bool = True) -> memoryview:
        """A copy in memory, so that a later pull cannot change it. A damaged file is deleted."""
        try:
            data = np.fromfile(self.folder / name, np.uint8).data
        except OSError as error:
            self.discard([name])
            raise Damaged(f"cannot read {self.folder / name}: {error}") from error
        if check and digest(data) != name.rpartition(".")[2]:
            self.discard([name])
            raise Damaged(f"{self.folder / name} does not match its hash")
        return data

    def write(self, name: str, buffers: Iterable[Buffer]) -> None:
        with contextlib.suppress(FileNotFoundError):  # Another process's pull has tidied the draft away.
            write_whole(self.folder / name, buffers, durable=False)

    def overwrite(self, old: str, name: str, data: Buffer) -> None:
        """Turn one piece into another of its size. Its blocks and cached pages cost far less than new ones."""
        try:
            with open(self.folder / old, "r+b") as file:
                file.write(data)
            os.replace(self.folder / old, self.folder / name)
        except FileNotFoundError:
            self.write(name, [data])

    def discard(self, names: Iterable[str]) -> None:
        for name in names:
            (self.folder / name).unlink(missing_ok=True)

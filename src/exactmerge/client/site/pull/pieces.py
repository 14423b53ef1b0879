"""A workspace's own copy of the original weights, the grids, their patches and the heads: a file for each piece.

A file's name holds its hash and it is checked whenever it is used. So nothing here is synced, no index can
disagree with the files, and a pull that was cut finds what it had already fetched. Only short patches
stay in memory, since a file costs more than applying them does.
"""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from exactmerge.arithmetic.types import Empty
from exactmerge.client.files import read_whole, write_whole
from exactmerge.client.http.download import Span
from exactmerge.client.http.versions import Version
from exactmerge.errors import Damaged
from exactmerge.formats.manifest import KINDS, Result
from exactmerge.formats.pack import Buffer, digest
from exactmerge.limits import MIB

TRACE, CELLS, COUNTS, FACTORS = "trace", "cells", "counts", "factors"
PATCHES = ("patch", "head_patch")
SHORT_BYTES = MIB // 8  # of a patch
MOST_HELD = 512  # short patches


def name_of(span: Span) -> str:
    return f"{span.kind}.{span.item}.{span.hash}"


def trace_of(patch: Span) -> Span:
    """What a workspace keeps of a grid's patch once it has applied it. The hash is the patch's."""
    return patch._replace(kind=TRACE)


def cells_name(shard: int, result: Result) -> str:
    """Of the bundle of the shard's grids in their plain form."""
    return f"{CELLS}.{shard}.{result.grid_hash}"


def counts_name(shard: int, result: Result) -> str:
    """Likewise with no history, as a catch-up leaves them. No patch applies to those."""
    return f"{COUNTS}.{shard}.{result.counts_hash}"


def heads_name(shard: int, result: Result) -> str:
    """Of the shard's heads as a workspace keeps them: plain, if the manifest has a hash to check that by."""
    return f"{FACTORS}.{shard}.{result.head_hash}" if result.head_hash else f"head.{shard}.{result.head.hash}"


def manifest_name(version: Version | str) -> str:
    return f"manifest.{version if isinstance(version, str) else version.digest}"


def origin_name(origin_digest: str) -> str:
    return f"origin.{origin_digest}"


class Pieces:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._held: dict[str, bytes] = {}

    def chain(self, version: Version) -> list[Version]:
        """The version, then as many of its ancestors as have their manifests here."""
        chain = [version]
        with contextlib.suppress(Damaged):
            while parent := chain[-1].manifest.parent:
                chain.append(Version.of(bytes(self.read(manifest_name(parent)))))
        return chain

    def chains(self, origin: str) -> list[list[Version]]:
        """Of each version of this model that has its manifest here, the newest first."""
        versions, chains = [], dict[str | None, list[Version]]()
        for name in self.names():
            with contextlib.suppress(Damaged):
                versions += [Version.of(bytes(self.read(name)))] if name.startswith(manifest_name("")) else []
        for version in sorted(versions, key=lambda version: (version.number, version.digest)):
            if version.manifest.origin == origin:
                chains[version.digest] = [version, *chains.get(version.manifest.parent, ())]
        return list(chains.values())[::-1]

    def names(self) -> set[str]:
        return {*os.listdir(self.folder), *self._held.copy()}

    def __contains__(self, name: object) -> bool:
        return name in self._held or os.path.exists(f"{self.folder}/{name}")

    def lacking(self, spans: Iterable[Span]) -> list[Span]:
        return [span for span in spans if span.kind != TRACE and name_of(span) not in self]

    def read(self, name: str, check: bool = True, empty: Empty = np.empty) -> memoryview:
        """A copy in memory that `empty` gives. A damaged file is deleted."""
        if (held := self._held.get(name)) is not None:
            return memoryview(held)
        try:
            data = read_whole(f"{self.folder}/{name}", empty)
        except OSError as error:
            self.discard([name])
            raise Damaged(f"cannot read {self.folder / name}: {error}") from error
        if check and digest(data) != name.rpartition(".")[2]:
            self.discard([name])
            raise Damaged(f"{self.folder / name} does not match its hash")
        return data

    def discard_damaged(self, spans: Iterable[Span]) -> None:
        """A trace has no hash of its own, so only its use can show damage."""
        for span in spans:
            if span.kind != TRACE:
                with contextlib.suppress(Damaged):
                    self.read(name_of(span))

    def discard_all_but_bases(self, shards: Iterable[int]) -> None:
        kinds = (TRACE, CELLS, COUNTS, FACTORS, *(kind for kind in KINDS if kind != "base"))
        series = {f"{kind}.{shard}" for shard in shards for kind in kinds}
        self.discard(name for name in self.names() if name.rpartition(".")[0] in series)

    def hold(self, span: Span, buffers: Iterable[Buffer]) -> bool:
        """Keep a piece that has been checked in memory, if it is a short patch and there is room."""
        if span.kind not in PATCHES or span.size > SHORT_BYTES or len(self._held) >= MOST_HELD:
            return False
        self._held[name_of(span)] = b"".join(buffers)
        return True

    def write(self, name: str, buffers: Iterable[Buffer]) -> None:
        with contextlib.suppress(FileNotFoundError):  # Another process's pull has tidied the draft away.
            write_whole(self.folder / name, buffers, durable=False)

    def discard(self, names: Iterable[str]) -> None:
        for name in names:
            if self._held.pop(name, None) is None:
                (self.folder / name).unlink(missing_ok=True)

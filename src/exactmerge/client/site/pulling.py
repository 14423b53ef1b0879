"""Brings a workspace's pieces up to a version, and hands on each matrix as soon as it is whole."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager
from typing import Protocol

import numpy as np

from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.client.files import need_space
from exactmerge.client.http.download import Progress, Span, download, together
from exactmerge.client.http.transport import Transport, parse, route
from exactmerge.client.http.versions import Version, fixed_spans, get_document, manifest_path
from exactmerge.client.site.catchup import Way, plan
from exactmerge.client.site.pieces import Pieces, manifest_name, name_of, origin_name
from exactmerge.client.workers import workers
from exactmerge.codec.head import decode_head
from exactmerge.codec.patch import apply_patch
from exactmerge.errors import Damaged, ExactMergeError, Refused
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.manifest import Origin
from exactmerge.formats.pack import Buffer, digest

log = logging.getLogger(__name__)

PASSES = 3
Bars = Callable[[str, int], AbstractContextManager[Progress | None]]


class Output(Protocol):
    """What a pull makes of the pieces. It is called from several threads, in any order."""

    size: int  # that it takes on disk

    def matrix(self, matrix: int, base: Array, head: Head) -> None: ...

    def fixed(self, chunk: int, data: Buffer) -> None: ...


def as_matrix(data: Buffer, spec: Matrix) -> Array:
    if len(data) != spec.size:
        raise Damaged(f"the copy of {spec.module} has the wrong size")
    return np.frombuffer(data, FLOATS[spec.dtype]).reshape(spec.rows, spec.columns)


def as_head(data: Buffer, layout: Layout, matrix: int) -> Head:
    return decode_head(data, layout.matrices[matrix].rows, layout.matrices[matrix].columns, layout.head_rank(matrix))


async def _document(transport: Transport, pieces: Pieces, name: str, path: str) -> bytes:
    with contextlib.suppress(Damaged):
        return bytes(pieces.read(name))
    data = await get_document(transport, path, name.rpartition(".")[2])
    pieces.write(name, [data])
    return data


async def load_version(transport: Transport, pieces: Pieces, model: str, number: int, manifest: str) -> Version:
    path = manifest_path(model, number, manifest)
    return Version.of(await _document(transport, pieces, manifest_name(manifest), path))


async def load_origin(transport: Transport, pieces: Pieces, version: Version) -> Origin:
    name, path = origin_name(version.manifest.origin), route("models", version.manifest.model, "origin")
    origin = parse(await _document(transport, pieces, name, path), Origin)
    origin.layout.check()
    return origin


class Pull:
    """Downloads go straight to disk, so the link never waits for the cores, nor the cores for memory."""

    def __init__(
        self, transport: Transport, pieces: Pieces, origin: Origin, version: Version, output: Output | None
    ) -> None:
        self._transport, self._pieces, self._output = transport, pieces, output
        self._layout = origin.layout
        self._chain = [version]
        self._bases, self._heads, self._fixed = version.spans("base"), version.spans("head"), fixed_spans(origin)
        self._matrices_left = set(range(len(self._bases)))
        self._chunks_left = set(range(len(self._fixed)))
        self.downloaded_bytes = 0

    async def run(self, kept: Sequence[int], bars: Bars) -> None:
        async with workers(4 * max(matrix.size for matrix in self._layout.matrices)) as pool:
            for number in range(PASSES):
                await self._pass(pool, kept, bars, first=number == 0)
                damaged = len(self._matrices_left) + len(self._chunks_left)
                if not damaged:
                    return
                log.warning("%d pieces in %s were damaged; fetching them again", damaged, self._pieces.folder)
        raise ExactMergeError(f"files in {self._pieces.folder} do not read back as they were written; check its disk")

    def tidy(self) -> None:
        """Delete all but what the next pull starts from."""
        version = self._chain[0]
        needed = {name_of(span) for span in (*self._bases, *self._heads, *self._fixed)}
        needed |= {manifest_name(version), origin_name(version.manifest.origin)}
        self._pieces.discard(self._pieces.names() - needed)

    async def _plan(self, kept: Sequence[int], have: set[str]) -> list[Way]:
        while True:
            ways, look_further = plan(self._chain, have)
            oldest = self._chain[-1].manifest
            if not (look_further and oldest.parent and oldest.version in kept):
                return ways
            try:
                parent = await load_version(
                    self._transport, self._pieces, oldest.model, oldest.version - 1, oldest.parent
                )
            except Refused as refusal:
                if refusal.code != "not_found":
                    raise
                return ways
            self._chain.append(parent)

    async def _pass(self, pool: Executor, kept: Sequence[int], bars: Bars, first: bool) -> None:
        loop = asyncio.get_running_loop()
        have = self._pieces.names()
        ways = await self._plan(kept, have)
        needs = {i: (self._heads[i], ways[i].source, *ways[i].patches) for i in sorted(self._matrices_left)}
        chunks = [self._fixed[chunk] for chunk in sorted(self._chunks_left)]
        spans = [*chunks, *(span for need in needs.values() for span in need)]
        arrivals = {span: asyncio.Event() for span in spans if name_of(span) not in have}
        size = sum(span.size for span in arrivals)
        need_space(self._pieces.folder, size + (self._output.size if self._output and first else 0), "this pull")

        async def receive(span: Span, buffers: list[Buffer]) -> None:
            await asyncio.to_thread(self._pieces.write, name_of(span), buffers)
            self.downloaded_bytes += span.size
            arrivals[span].set()

        async def when_here(need: Sequence[Span], job: Callable[..., None], *arguments: object) -> None:
            for span in need:
                if span in arrivals:
                    await arrivals[span].wait()
            with contextlib.suppress(Damaged):  # The piece is gone by now, so the next pass fetches it.
                await loop.run_in_executor(pool, job, *arguments)
            if building:
                building(self._bases[need[0].item].size if need[0].kind == "head" else need[0].size)

        total = sum(self._bases[i].size for i in needs) + sum(span.size for span in chunks)
        with bars("download", size) as fetching, bars("unpack", total) as building:
            await together(
                [
                    download(self._transport, arrivals, receive, progress=fetching),
                    *(when_here([span], self._finish_chunk, span) for span in chunks),
                    *(when_here(need, self._finish_matrix, i, ways[i]) for i, need in needs.items()),
                ]
            )

    def _finish_chunk(self, span: Span) -> None:
        if self._output:
            self._output.fixed(span.item, self._pieces.read(name_of(span)))
        self._chunks_left.remove(span.item)

    def _finish_matrix(self, matrix: int, way: Way) -> None:
        base = self._patch(matrix, way) if way.patches else None
        if self._output:
            if base is None:
                base = as_matrix(self._pieces.read(name_of(way.source)), self._layout.matrices[matrix])
            head = as_head(self._pieces.read(name_of(self._heads[matrix])), self._layout, matrix)
            self._output.matrix(matrix, base, head)
        self._matrices_left.remove(matrix)

    def _patch(self, matrix: int, way: Way) -> Array:
        """Only the outcome is hashed: if it is right, so was all that went into it."""
        used = [name_of(span) for span in (way.source, *way.patches)]
        try:
            base = as_matrix(self._pieces.read(used[0], check=False), self._layout.matrices[matrix])
            for name in used[1:]:
                base = apply_patch(base, self._pieces.read(name, check=False))
            data = base.reshape(-1).view(np.uint8).data
            if digest(data) != self._bases[matrix].hash:
                raise Damaged(f"the patched {self._layout.matrices[matrix].module} does not match its hash")
        except Damaged:
            self._pieces.discard(used)
            raise
        # A kill in here spoils this one matrix, which the next pull finds out and fetches whole.
        self._pieces.overwrite(used[0], name_of(self._bases[matrix]), data)
        self._pieces.discard(used[1:])
        return base

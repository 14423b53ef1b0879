"""Brings a workspace's pieces up to a version, and hands on each matrix as soon as it is whole."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager
from functools import partial
from typing import Protocol

from exactmerge.client.files import need_space
from exactmerge.client.http.download import Progress, Span, download, together
from exactmerge.client.http.transport import Transport, parse, route
from exactmerge.client.http.versions import Version, fixed_spans, get_document, manifest_path
from exactmerge.client.site.catchup import Ways, plan
from exactmerge.client.site.pieces import TRACE, Pieces, cells_name, manifest_name, name_of, origin_name
from exactmerge.client.site.rebuilding import Rebuilder, Rebuilt
from exactmerge.client.site.space import pull_bytes
from exactmerge.client.workers import useful_threads, workers
from exactmerge.errors import Damaged, ExactMergeError, Refused
from exactmerge.formats.manifest import Origin
from exactmerge.formats.pack import Buffer

log = logging.getLogger(__name__)

PASSES = 3
THREADS_PER_CORE = 2  # A thread waits up to a quarter of its time, for the disk or for a lock.
Bars = Callable[[str, int], AbstractContextManager[Progress | None]]


class Output(Protocol):
    """What a pull makes of the pieces. It is called from several threads, in any order."""

    size: int  # that it takes on disk

    def matrix(self, matrix: int, rebuilt: Rebuilt) -> None: ...

    def fixed(self, chunk: int, read: Callable[[], Buffer]) -> None: ...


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
        self._chain = pieces.chain(version)
        self._rebuilder = Rebuilder(pieces, origin.layout, version, folding=bool(output and output.size))
        self._bases, self._fixed = version.spans("base"), fixed_spans(origin)
        self._matrices_left = set(range(len(self._bases)))
        self._chunks_left = set(range(len(self._fixed)))
        self.downloaded_bytes = 0

    async def run(self, kept: Sequence[int], bars: Bars) -> None:
        largest = max(matrix.size for matrix in self._layout.matrices)
        async with workers(4 * largest, useful_threads(self._layout), THREADS_PER_CORE) as pool:
            for number in range(PASSES):
                await self._pass(pool, kept, bars, first=number == 0)
                damaged = len(self._matrices_left) + len(self._chunks_left)
                if not damaged:
                    return
                log.warning("%d pieces in %s were damaged; fetching them again", damaged, self._pieces.folder)
                # A pass stops at a matrix's first damaged piece, and there may be more behind it.
                for matrix in self._matrices_left:
                    await asyncio.to_thread(self._pieces.discard_damaged, matrix)
        raise ExactMergeError(f"files in {self._pieces.folder} do not read back as they were written; check its disk")

    def tidy(self) -> None:
        """Delete all but what the next pull starts from: this version, and the way to it from each written grid."""
        version, have = self._chain[0], self._pieces.names()
        needed = {name_of(span) for span in (*self._bases, *version.spans("head"), *self._fixed)}
        for ways in plan(self._chain, have, set()).ways:
            needed.update(ways.grid.names if ways.grid else ())
        wanted = {name for name in needed if name.startswith(("cells.", "grid."))}
        for older in self._chain:
            needed.add(manifest_name(older))
            wanted -= {cells_name(*each) for each in enumerate(older.manifest.matrices)}
            if not (wanted := wanted - set(map(name_of, older.spans("grid")))):
                break
        self._pieces.discard(have - needed - {origin_name(version.manifest.origin)})

    async def _plan(self, kept: Sequence[int], have: set[str]) -> list[Ways]:
        while True:
            ways, look_further = plan(self._chain, have, set(kept))
            oldest = self._chain[-1].manifest
            if not (look_further and oldest.parent):
                return ways
            try:
                parent = await load_version(
                    self._transport, self._pieces, oldest.model, oldest.version - 1, oldest.parent
                )
            except Refused as refusal:
                if refusal.code != "not_found":
                    raise
                return ways
            self._chain += self._pieces.chain(parent)

    async def _pass(self, pool: Executor, kept: Sequence[int], bars: Bars, first: bool) -> None:
        loop = asyncio.get_running_loop()
        have = self._pieces.names()
        ways = await self._plan(kept, have)
        needs = {i: ways[i].spans for i in sorted(self._matrices_left)}
        chunks = [self._fixed[chunk] for chunk in sorted(self._chunks_left)]
        spans = [*chunks, *(span for need in needs.values() for span in need)]
        arrivals = {span: asyncio.Event() for span in spans if name_of(span) not in have}
        size = sum(span.size for span in arrivals)
        grids = sum(self._bases[span.item].size // 2 for span in arrivals if span.kind == "grid")
        needed = size + grids
        if self._output and first:
            needed = max(
                needed + self._output.size,
                pull_bytes(self._layout, is_first=have.isdisjoint(map(name_of, self._bases))),
            )
        need_space(self._pieces.folder, needed, "this pull")

        async def receive(span: Span, buffers: list[Buffer]) -> None:
            if not self._pieces.hold(span, buffers):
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
                building(need[0].size)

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
            self._output.fixed(span.item, partial(self._pieces.read, name_of(span)))
        self._chunks_left.remove(span.item)

    def _finish_matrix(self, matrix: int, ways: Ways) -> None:
        if self._output:
            self._output.matrix(matrix, self._rebuilder.matrix(matrix, ways))
        else:
            if ways.head.patches:
                self._rebuilder.head(matrix, ways.head)
            if ways.grid and any(span.kind != TRACE for span in ways.grid.spans):
                self._rebuilder.grid(matrix, ways.grid)
        self._matrices_left.remove(matrix)

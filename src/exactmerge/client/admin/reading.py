"""Downloads a version for an export, and hands each tile to a thread. Only a few tiles are in memory at once."""

import asyncio
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from typing import Any, NamedTuple, Protocol

import numpy as np

from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.strips import Residual
from exactmerge.arithmetic.types import Array, Float64Matrix, Head, Spill
from exactmerge.client.blas import one_blas_thread
from exactmerge.client.http.download import LANES, Progress, Span, download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import Version
from exactmerge.client.workers import Scratch, jobs_at_once, useful_threads, workers
from exactmerge.codec.residual import open_residual
from exactmerge.codec.shard import bases_in, by_tile, grid_of, heads_in, spill_bases_in, spills_in
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard, Tile

WORK_OF_A_PULL = 4  # An export does at least so many times that for each entry, so it can use more threads.
Spread = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]


class Exact(NamedTuple):
    """The merged weights of a tile are the sum of these. The thread's next tile may take their memory."""

    tile: Tile
    head: Head  # of its whole matrix
    residual: Residual | None
    original: Array | None  # if it was asked for


class Sink(Protocol):
    """It is called from several threads, in any order."""

    job_bytes: int  # of memory, for one shard

    def write_fixed(self, chunk: int, data: Buffer) -> None: ...

    def write_tile(self, exact: Exact) -> None: ...

    def end_matrix(self, matrix: int, spread: Spread) -> None:
        """After the last tile of a matrix that is cut."""


def shard_spans(layout: Layout, first: Version, version: Version, with_original: Callable[[int], bool]) -> list[Span]:
    spans = []
    for shard in layout.shards:
        spans += [version.spans("head")[shard.number], version.spans("residual")[shard.number]]
        spans += [first.spans("base")[shard.number]] if any(map(with_original, shard.matrices)) else []
    return [span for span in spans if span.size]


def pulled_spans(
    layout: Layout, first: Version, published: Version, exact: Version, with_original: Callable[[int], bool]
) -> list[Span]:
    """The same from the pieces that a site may read: a grid, or else a dense base, stands for each residual.

    A fold may leave a tile without a grid. Unless the manifest rules that out, the start's grid and spill stand in.
    """
    spans = []
    folded = exact.manifest.shards
    with_start = {
        shard.number
        for shard in layout.shards
        if published.manifest.shards[shard.number].deferred
        and (len(shard.tiles) > 1 or not folded[shard.number].grid.size)
    }
    with_start |= {layout.head_shard(layout.shards[number].matrices.start).number for number in with_start}
    for shard in layout.shards:
        version = published if shard.number in with_start else exact
        original, base = first.spans("base")[shard.number], version.spans("base")[shard.number]
        spans += [version.spans(kind)[shard.number] for kind in ("head", "grid", "spill")]
        if base.hash != original.hash:
            spans += [original, base._replace(kind="dense")]
        elif any(map(with_original, shard.matrices)):
            spans.append(original)
    return [span for span in spans if span.size]


def _pulled_residual(
    tile: Tile, grid: Buffer, spill: Spill | None, dense: Array | None, original: Array | None
) -> Float64Matrix:
    shared = Shared(np.zeros(tile.shape, np.float32), grid_of(grid, tile))
    residual = fold_tail(shared, None, 0, shared.base.dtype, tile.number, spill=spill).astype(np.float64)
    if dense is not None and original is not None:
        residual += dense
        residual -= original
    return residual


class _Heads:
    """A head piece. The first thread that needs it decodes it for all."""

    def __init__(self, data: Buffer, spill: Buffer, shard: Shard) -> None:
        self._coded, self._lock, self._heads = (data, shard), threading.Lock(), dict[int, Head]()
        self._spill = spill

    def basis(self) -> Array:
        """Of the spills of a matrix that is cut."""
        return spill_bases_in(self._spill, self._coded[1])[0]

    def of(self, matrix: int) -> Head:
        with self._lock:
            if not self._heads:
                self._heads = dict(zip(self._coded[1].heads, heads_in(*self._coded), strict=True))
        return self._heads[matrix]


class _Threads(NamedTuple):
    pool: Executor
    enders: Executor
    free: asyncio.Semaphore  # counts the pool's


class _Reader:
    def __init__(self, layout: Layout, spans: Sequence[Span], sink: Sink, threads: _Threads) -> None:
        self._layout, self._sink, (self._pool, self._enders, self._free) = layout, sink, threads
        self._missing = Counter(span.item for span in spans if span.kind != "fixed")
        self._pieces: defaultdict[int, dict[str, list[Buffer]]] = defaultdict(dict)
        # The rest is by part: a group of matrices, or one that is cut.
        self._heads: dict[int, _Heads] = {}
        self._waiting: defaultdict[int, list[Shard]] = defaultdict(list)
        self._begun: defaultdict[int, list[asyncio.Future[None]]] = defaultdict(list)
        for shard in layout.shards:
            self._waiting[shard.part] += [shard] if shard.tiles else []
        self._rooms = {kind: Scratch() for kind in ("base", "residual", "grid", "spill", "dense")}
        self.jobs: set[asyncio.Future[None]] = set()

    async def receive(self, span: Span, buffers: list[Buffer]) -> None:
        if span.kind == "fixed":
            await self._begin(lambda: self._sink.write_fixed(span.item, self._joined("base", buffers)))
            return
        shard = self._layout.shards[span.item]
        self._missing[span.item] -= 1
        self._pieces[span.item][span.kind] = buffers
        if shard.heads and not self._missing[span.item]:
            own = self._pieces[span.item] if shard.tiles else self._pieces.pop(span.item)
            self._heads[shard.part] = _Heads(b"".join(own.pop("head")), b"".join(own.get("spill", ())), shard)
        if shard.part in self._heads:
            await self._begin_arrived(shard.part)

    async def _begin_arrived(self, part: int) -> None:
        heads, waiting = self._heads[part], self._waiting[part]
        arrived = [shard for shard in waiting if not self._missing[shard.number]]
        waiting[:] = [shard for shard in waiting if self._missing[shard.number]]
        if not waiting:
            del self._heads[part]
        for shard in arrived:
            job = await self._begin(self._write, shard, heads, self._pieces.pop(shard.number, {}))
            if shard.is_whole:
                continue
            self._begun[part].append(job)
            if len(self._begun[part]) == len(self._layout.tiles_of(shard.matrices.start)):
                # This lane of the download waits meanwhile, so only a few whole matrices are ever held.
                await asyncio.gather(*self._begun.pop(part))
                ending = self._enders.submit(self._sink.end_matrix, shard.matrices.start, self._pool.map)
                await asyncio.wrap_future(ending)

    async def _begin(self, work: Callable[..., None], *arguments: object) -> asyncio.Future[None]:
        """Waits for a free thread, and raises the error of any earlier job."""
        await self._free.acquire()
        for ended in [job for job in self.jobs if job.done()]:
            self.jobs.remove(ended)
            ended.result()
        self.jobs.add(job := asyncio.get_running_loop().run_in_executor(self._pool, work, *arguments))
        job.add_done_callback(lambda _: self._free.release())
        return job

    def _write(self, shard: Shard, heads: _Heads, pieces: dict[str, list[Buffer]]) -> None:
        data = {kind: self._joined(kind, buffers) for kind, buffers in pieces.items()}
        originals = bases_in(data["base"], shard) if "base" in data else None
        dense = bases_in(data["dense"], shard) if "dense" in data else None
        spills = spills_in(data["spill"], shard, heads.basis()) if "spill" in data else [None] * len(shard.tiles)
        for at, (item, tile) in enumerate(by_tile(data.get("residual", data.get("grid", b"")), shard)):
            original = originals[at] if originals else None
            residual: Residual | None
            if data.keys() & {"dense", "grid", "spill"}:
                residual = _pulled_residual(tile, item, spills[at], dense[at] if dense else None, original)
            else:
                residual = open_residual(item, tile.shape) if len(item) else None
            self._sink.write_tile(Exact(tile, heads.of(tile.matrix), residual, original))

    def _joined(self, kind: str, buffers: list[Buffer]) -> Buffer:
        """On the job's thread, since the one that receives sets the pace. It empties the list."""
        room = self._rooms[kind].empty((sum(map(len, buffers)),), np.dtype(np.uint8))
        np.concatenate([np.frombuffer(buffer, np.uint8) for buffer in buffers], out=room)
        buffers.clear()
        return room.data


async def read_into(
    sink: Sink, transport: Transport, layout: Layout, spans: Sequence[Span], progress: Progress | None
) -> None:
    threads = min(jobs_at_once(sink.job_bytes), WORK_OF_A_PULL * useful_threads(layout))
    with one_blas_thread():
        # Those that end a matrix wait for the pool, so they must stop first.
        async with workers(sink.job_bytes, threads) as pool, workers(1, LANES) as enders:
            reader = _Reader(layout, spans, sink, _Threads(pool, enders, asyncio.Semaphore(threads)))
            try:
                await download(transport, spans, reader.receive, progress=progress)
                await asyncio.gather(*reader.jobs)
            finally:
                for job in reader.jobs:
                    job.cancel()

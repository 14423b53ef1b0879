"""Brings a workspace's pieces up to a version, and hands on each shard as soon as its matrix has arrived."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager
from functools import cache, partial
from itertools import groupby, starmap
from pathlib import Path
from typing import Protocol

from exactmerge.arithmetic.types import Head
from exactmerge.client.files import need_space
from exactmerge.client.http.download import LANES, LANES_AHEAD, Progress, Span, download, together
from exactmerge.client.http.transport import Transport, parse, route
from exactmerge.client.http.versions import Version, fixed_spans, get_document, manifest_path
from exactmerge.client.site.pull.catchup import Way, Ways, plan, with_catch_up
from exactmerge.client.site.pull.own_base import OwnBase
from exactmerge.client.site.pull.pieces import (
    TRACE,
    Pieces,
    cells_name,
    heads_name,
    manifest_name,
    name_of,
    origin_name,
)
from exactmerge.client.site.pull.rebuilding import Rebuilder, Rebuilt
from exactmerge.client.site.pull.space import grid_bytes, pull_bytes, round_bytes
from exactmerge.client.site.pull.syndromes import CatchingUp, Lanes, shards_at_once
from exactmerge.client.workers import Budget, shard_threads, workers
from exactmerge.codec.syndrome import has_syndrome
from exactmerge.errors import Damaged, ExactMergeError, Refused
from exactmerge.formats.manifest import Origin
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard

log = logging.getLogger(__name__)

PASSES = 3
THREADS_PER_CORE = 2  # A thread waits up to a quarter of its time, for the disk or for a lock.
Bars = Callable[[str, int], AbstractContextManager[Progress | None]]


class Output(Protocol):
    """What a pull makes of the pieces. It is called from several threads, in any order."""

    size: int  # that it takes on disk

    def held_bytes(self, shard: Shard) -> int:
        """The memory that it takes for a shard until the shard's matrices are done."""

    def needs_grids(self, shard: Shard) -> bool: ...

    def shard(self, shard: Shard, heads: Mapping[int, Head], grids: Sequence[Rebuilt], rebuilder: Rebuilder) -> None:
        """One that has tiles. If this raises Damaged, it is called again once that is mended."""

    def fixed(self, span: Span, read: Callable[[], Buffer]) -> None: ...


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
        self,
        transport: Transport,
        pieces: Pieces,
        origin: Origin,
        version: Version,
        output: Output | None,
        ahead: bool = False,
        takes_turns: bool = False,
    ) -> None:
        """`ahead` if the version is only expected. Without an output, that is for a pull that will write folders."""
        self._transport, self._pieces, self._output, self._ahead = transport, pieces, output, ahead
        self._layout, self._takes_turns = origin.layout, takes_turns
        self._chain = pieces.chain(version)
        self._rebuilder = Rebuilder(pieces, origin.layout, version, bool(output.size) if output else ahead, ahead)
        self._bases, self._fixed = [span for span in version.spans("base") if span.size], fixed_spans(origin)
        self._shards_left = {shard.number for shard in origin.layout.shards if shard.tiles}
        self._chunks_left = set(range(len(self._fixed)))
        self._catching_up, self._fetched_bytes = CatchingUp(transport, pieces, self._layout, version, takes_turns), 0

    @property
    def downloaded_bytes(self) -> int:
        return self._fetched_bytes + self._catching_up.downloaded_bytes

    async def run(self, kept: Sequence[int], bars: Bars, own_base: str | Path | None = None) -> None:
        threads = shard_threads(self._layout, THREADS_PER_CORE)
        async with workers(1, threads, THREADS_PER_CORE) as pool:
            for number in range(PASSES):
                have = self._pieces.names()
                ways = self._with_catch_ups(await self._plan(kept, have), have)
                missing = [span for span in self._needed(ways) if name_of(span) not in have]
                is_new = have.isdisjoint(map(name_of, self._bases))
                self._check_space(missing, is_new, with_output=number == 0)
                missing = await self._copy(pool, missing, own_base, is_new, bars)
                await self._pass(pool, Budget(2 * threads), ways, missing, bars)
                damaged = len(self._shards_left) + len(self._chunks_left)
                if not damaged:
                    return
                log.warning("%d pieces in %s were damaged; fetching them again", damaged, self._pieces.folder)
                # A pass stops at a shard's first damaged piece, and there may be more behind it.
                await asyncio.to_thread(self._pieces.discard_damaged, self._needed(ways))
                if number == PASSES - 2:  # What was fetched ahead gives a shard further ways, which may be damaged too.
                    left = {shard.number for first, shards in self._parts_left() for shard in (first, *shards)}
                    self._pieces.discard_all_but_bases(left)
        raise ExactMergeError(f"files in {self._pieces.folder} do not read back as they were written; check its disk")

    def tidy(self) -> None:
        """Delete all but what the next pull starts from: this version, and the way to it from each written grid."""
        version, have = self._chain[0], self._pieces.names()
        needed = {name_of(span) for span in (*self._bases, *version.spans("spill"), *self._fixed)}
        needed.update(starmap(heads_name, enumerate(version.manifest.shards)))
        for ways in plan(self._chain, have, set()).ways:
            needed.update(ways.grid.names if ways.grid else ())
        wanted = {name for name in needed if name.startswith(("cells.", "grid."))}
        for older in self._chain:
            needed.add(manifest_name(older))
            wanted -= {cells_name(*each) for each in enumerate(older.manifest.shards)}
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

    def _with_catch_ups(self, ways: list[Ways], have: set[str]) -> list[Ways]:
        version = self._chain[0]
        held = cache(partial(self._pieces.chains, version.manifest.origin))
        return [
            with_catch_up(shard, own, version, held, have, self._takes_turns)
            if has_syndrome(shard, version.manifest.shards[shard.number])
            else own
            for shard, own in zip(self._layout.shards, ways, strict=True)
        ]

    def _parts_left(self) -> list[tuple[Shard, list[Shard]]]:
        """Each shard with heads that is still needed, and the shards with tiles that need it."""
        shards = (self._layout.shards[number] for number in sorted(self._shards_left))
        by_matrix = groupby(shards, lambda shard: shard.matrices.start)
        return [(self._layout.head_shard(matrix), list(part)) for matrix, part in by_matrix]

    def _needed(self, ways: Sequence[Ways]) -> list[Span]:
        chunks = [self._fixed[chunk] for chunk in sorted(self._chunks_left)]
        return [*chunks, *(span for first, shards in self._parts_left() for span in _spans(first, shards, ways))]

    def _check_space(self, missing: Sequence[Span], is_new: bool, with_output: bool) -> None:
        needed = sum(span.size for span in missing)
        needed += sum(self._chain[0].spans("base")[span.item].size // 2 for span in missing if span.kind == "grid")
        if self._ahead:  # It keeps a second set of grids, and must leave the room that the push and the pull need.
            needed += grid_bytes(self._layout)
            needed += round_bytes(self._layout) if self._output else pull_bytes(self._layout, is_first=False)
        elif self._output and with_output:
            needed = max(needed + self._output.size, pull_bytes(self._layout, is_first=is_new))
        need_space(self._pieces.folder, needed, "this pull")

    async def _copy(
        self, pool: Executor, missing: list[Span], base: str | Path | None, is_new: bool, bars: Bars
    ) -> list[Span]:
        """What is still missing once the site's own copy of the base has given what it can."""
        if not (wanted := [span for span in missing if span.kind in ("base", "fixed")]):
            return missing
        own, taken = await asyncio.to_thread(OwnBase, base, self._layout), set[Span]()
        own.check_found(is_new)

        async def take(span: Span) -> None:
            if await asyncio.get_running_loop().run_in_executor(pool, own.take, span, self._pieces):
                taken.add(span)
            if copying:
                copying(span.size)

        if own.copies:
            with bars("copy", sum(span.size for span in wanted)) as copying:
                await together(map(take, wanted))
            own.tell(wanted, [span for span in wanted if span not in taken])
        return [span for span in missing if span not in taken]

    async def _pass(
        self, pool: Executor, budget: Budget, ways: list[Ways], missing: Sequence[Span], bars: Bars
    ) -> None:
        lanes = Lanes(LANES_AHEAD if self._ahead else shards_at_once(self._layout), is_urgent=not self._ahead)
        loop, arrivals = asyncio.get_running_loop(), {span: asyncio.Event() for span in missing}

        async def receive(span: Span, buffers: list[Buffer]) -> None:
            if not self._pieces.hold(span, buffers):
                await asyncio.to_thread(self._pieces.write, name_of(span), buffers)
            self._fetched_bytes += span.size
            if span in arrivals:
                arrivals[span].set()

        async def catch_up(shard: Shard) -> None:
            if (own := ways[shard.number]).catch_up and own.grid:
                step = partial(self._catching_up.write, pool, shard, own.catch_up, own.grid.names[0])
                await lanes.take(step, partial(take_instead, shard.number, own.catch_up.instead))

        async def take_instead(shard: int, way: Way) -> None:
            await download(self._transport, self._pieces.lacking(way.spans), receive)
            ways[shard] = ways[shard]._replace(grid=way)

        async def arrival(spans: Iterable[Span]) -> None:
            for span in spans:
                if span in arrivals:
                    await arrivals[span].wait()

        async def build(size: int, job: Callable[..., None], *arguments: object) -> None:
            with contextlib.suppress(Damaged):  # The piece is gone by now, so the next pass fetches it.
                await loop.run_in_executor(pool, job, *arguments)
            if building:
                building(size)

        async def chunk(span: Span) -> None:
            await arrival([span])
            await build(span.size, self._finish_chunk, span)

        async def part(first: Shard, shards: list[Shard]) -> None:
            """A matrix that was begun before all of it had arrived would hold memory while it waited for the link."""
            if behind := [shard for shard in shards if ways[shard.number].catch_up]:
                await together(map(catch_up, behind))
            await arrival(_spans(first, shards, ways))
            async with budget.claim(sum(map(self._output.held_bytes, shards)) if self._output else 0):
                with contextlib.suppress(Damaged):
                    heads = None if first.tiles else await loop.run_in_executor(pool, self._heads, first, ways)
                    await together(build(size_of(shard), self._finish_shard, shard, heads, ways) for shard in shards)

        size_of, parts = self._layout.base_bytes, self._parts_left()
        chunks = [self._fixed[chunk] for chunk in sorted(self._chunks_left)]
        total = sum(size_of(shard) for _, shards in parts for shard in shards) + sum(span.size for span in chunks)
        with bars("download", sum(span.size for span in missing)) as fetching, bars("unpack", total) as building:
            fetched = download(self._transport, arrivals, receive, LANES_AHEAD if self._ahead else LANES, fetching)
            await together([fetched, *map(chunk, chunks), *starmap(part, parts)])

    def _finish_chunk(self, span: Span) -> None:
        if self._output:
            self._output.fixed(span, partial(self._pieces.read, name_of(span)))
        self._chunks_left.remove(span.item)

    def _heads(self, shard: Shard, ways: Sequence[Ways]) -> dict[int, Head]:
        way = ways[shard.number].head
        return self._rebuilder.heads(shard, way) if way and (self._output or way.spans) else {}

    def _finish_shard(self, shard: Shard, heads: Mapping[int, Head] | None, ways: Sequence[Ways]) -> None:
        """`heads` is None if they are the shard's own."""
        heads, way = self._heads(shard, ways) if heads is None else heads, ways[shard.number].grid
        has_news = way and any(span.kind != TRACE for span in way.spans)
        is_needed = has_news or (self._output and self._output.needs_grids(shard))
        grids = self._rebuilder.grids(shard, way) if is_needed else []
        if self._output:
            self._output.shard(shard, heads, grids, self._rebuilder)
        self._shards_left.remove(shard.number)


def _spans(first: Shard, shards: Sequence[Shard], ways: Sequence[Ways]) -> list[Span]:
    """Of some shards and of `first`, which has their heads."""
    return [span for shard in (shards if first.tiles else (first, *shards)) for span in ways[shard.number].spans]

"""Fetches a version and its uploads, a few parts at a time, and has each shard compared."""

import asyncio
import math
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Executor
from functools import partial
from itertools import groupby
from typing import NamedTuple

from msgspec import Struct

from exactmerge.client.admin.audit import comparing
from exactmerge.client.admin.audit.comparing import MatrixCheck, Sum
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.download import Progress, Span, download, together
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.versions import Version
from exactmerge.client.workers import jobs_at_once, workers
from exactmerge.codec.shard import heads_in, spill_bases_in
from exactmerge.codec.upload import read_record
from exactmerge.errors import quote
from exactmerge.formats.documents import decode
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, Header
from exactmerge.formats.shards import Shard
from exactmerge.formats.upload import Cover, records_in
from exactmerge.limits import MIB

BATCH_BYTES = 256 * MIB  # of sums, stacked factors and pieces in a batch, unless one part of the uploads needs more
PIECE_BYTES = 24  # for each weight, at most: two residuals, two bases and the grids
REQUEST_BYTES = 64 * MIB  # if all its uploads have the largest rank
UPLOADS_AT_ONCE, PARTS_AT_ONCE = 64, 256  # So many fit in one URL.

Part = list[Shard]  # those that are made from one part of the uploads. The first has the heads.


class Counted(Struct, frozen=True):
    site: str
    examples: int
    weight: float  # its share of the mean
    upload: str
    rounding_error: float = 0.0  # as the site measured it, relative to its update


class Manifests(NamedTuple):
    """Of one version. They are the same unless it has a fold."""

    published: Version
    exact: Version


def _sum_bytes(part: Part) -> int:
    shapes = part[0].shapes
    return sum(8 * (one.rows * one.columns + comparing.STACK_COLUMNS * (one.rows + one.columns)) for one in shapes)


def _batches(layout: Layout) -> Iterator[list[Part]]:
    batch, size = list[Part](), 0
    for part in (list(shards) for _, shards in groupby(layout.shards, lambda shard: shard.part)):
        needed = _sum_bytes(part) + PIECE_BYTES * sum(shard.weights for shard in part)
        if batch and (size + needed > BATCH_BYTES or len(batch) == PARTS_AT_ONCE):
            yield batch
            batch, size = [], 0
        batch.append(part)
        size += needed
    yield batch


class Recomputation:
    """The `audited` version must have the weights of the `earlier` one, plus the mean of the uploads."""

    def __init__(
        self, transport: Transport, layout: Layout, first: Version, earlier: Manifests, audited: Manifests
    ) -> None:
        (before, _), (version, self._exact) = earlier, audited
        self._transport, self._layout, self._version = transport, layout, version
        self._heads = {"old head": before.spans("head"), "head": version.spans("head"), "spill": version.spans("spill")}
        pairs = zip(first.spans("base"), version.spans("base"), strict=True)
        self._spans = {
            "original": first.spans("base"),
            "base": [original if original.hash == base.hash else base for original, base in pairs],
            "old residual": earlier.exact.spans("residual"),
            "residual": self._exact.spans("residual"),
            "grid": version.spans("grid"),
            "spill": version.spans("spill"),
        }
        if version.manifest.deferred:  # Other shards have the same pieces in both manifests.
            for kind in ("grid", "patch"):
                rows = zip(self._exact.spans(kind), version.manifest.shards, strict=True)
                self._spans[f"next {kind}"] = [span if row.deferred else span._replace(size=0) for span, row in rows]
        if before.digest == version.manifest.parent:
            self._spans |= {"old grid": before.spans("grid"), "patch": version.spans("patch")}
            self._spans["head patch"] = version.spans("head_patch")
        self._found: dict[int, tuple[list[MatrixCheck], list[str]]] = {}  # by shard
        self._of_uploads: list[str] = []  # problems
        self.rounding_norms: dict[str, float] = {}  # by site, from its upload's cover
        self.update_norms: list[float] = []  # of each part

    @property
    def matrices(self) -> list[MatrixCheck]:
        return [check for _, (checks, _) in sorted(self._found.items()) for check in checks]

    @property
    def problems(self) -> list[str]:
        """They stand even if the rest cannot be read."""
        return self._of_uploads + [problem for _, (_, problems) in sorted(self._found.items()) for problem in problems]

    async def run(self, counted: Sequence[Counted], progress: Progress | None) -> None:
        batches, loop = list(_batches(self._layout)), asyncio.get_running_loop()
        shard_bytes = PIECE_BYTES * max(shard.weights for shard in self._layout.shards)
        room, waiting = asyncio.Semaphore(jobs_at_once(shard_bytes, per_core=2)), iter(batches)

        async def compare(shard: Shard, sums: Mapping[int, Sum], data: Mapping[str, Buffer]) -> None:
            result, exact = (each.manifest.shards[shard.number] for each in (self._version, self._exact))
            found = await loop.run_in_executor(pool, comparing.compare, shard, result, exact, sums, data)
            self._found[shard.number] = [], [f"{self._layout.matrices[at].module}: {text}" for at, text in found]
            if progress:
                progress(self._layout.base_bytes(shard))

        async def compare_all(shards: Sequence[Shard], sums: Mapping[int, Sum]) -> None:
            async with room:
                pieces = await self._fetch(self._spans, shards)
                await together(compare(shard, sums, data) for shard, data in zip(shards, pieces, strict=True))

        async def lane() -> None:
            for batch in waiting:
                sums, shards = await self._empty_sums(batch, adders), [shard for part in batch for shard in part]
                await self._add_all(counted, batch, sums, adders, pool)
                # One part alone may be a matrix of any size, whose tiles are then held only a few at a time.
                runs = [shards] if len(batch) > 1 else [[shard] for shard in shards]
                await together(compare_all(run, sums) for run in runs)
                for part in batch:
                    self._judge(part, sums)
                del sums

        batch_bytes = max(sum(map(_sum_bytes, batch)) for batch in batches)
        async with workers(shard_bytes) as pool, workers(batch_bytes) as adders:
            await together(lane() for _ in range(jobs_at_once(batch_bytes)))

    async def _fetch(self, spans: Mapping[str, list[Span]], shards: Sequence[Shard]) -> list[dict[str, Buffer]]:
        pieces = dict[Span, Buffer]()

        async def receive(span: Span, buffers: list[Buffer]) -> None:
            pieces[span] = buffers.pop()

        wanted = dict.fromkeys(each[shard.number] for each in spans.values() for shard in shards)
        await download(self._transport, [span for span in wanted if span.size], receive, whole=True)
        return [{name: pieces.get(each[shard.number], b"") for name, each in spans.items()} for shard in shards]

    async def _empty_sums(self, batch: Sequence[Part], pool: Executor) -> dict[int, Sum]:
        holders = [part[0] for part in batch]
        pieces = await self._fetch(self._heads, holders)

        def decode_all() -> dict[int, Sum]:
            sums = dict[int, Sum]()
            for shard, data in zip(holders, pieces, strict=True):
                empty = partial(Sum, result=self._version.manifest.shards[shard.number])
                heads = heads_in(data["old head"], shard), heads_in(data["head"], shard)
                made = map(empty, *heads, spill_bases_in(data["spill"], shard))
                sums.update(zip(shard.heads, made, strict=True))
            return sums

        return await asyncio.get_running_loop().run_in_executor(pool, decode_all)

    async def _add_all(
        self, counted: Sequence[Counted], batch: Sequence[Part], sums: dict[int, Sum], adders: Executor, pool: Executor
    ) -> None:
        layout, parts = self._layout, [part[0].part for part in batch]

        def add(uploads: Sequence[Counted], found: list[list[memoryview]]) -> None:
            for upload, (cover, *bundles) in zip(uploads, found, strict=True):
                self._check_cover(upload, decode(cover, Cover, "an upload's cover"))
                for part, data in zip(parts, bundles, strict=True):
                    for matrix, record in records_in(data, layout, part).items():
                        if factors := read_record(record, layout, matrix, sums[matrix].old):
                            sums[matrix].add(factors, upload.weight)
                            sums[matrix].make_room(layout.tiles_of(matrix), pool.map)

        specs = {matrix: layout.matrices[matrix] for matrix in sums}
        values = sum(layout.largest_rank(matrix) * (spec.rows + spec.columns) for matrix, spec in specs.items())
        at_once = max(1, min(UPLOADS_AT_ONCE, REQUEST_BYTES // (4 * values)))
        for start in range(0, len(counted), at_once):
            uploads = counted[start : start + at_once]
            found = await self._parts([upload.upload for upload in uploads], [0, *parts])
            await asyncio.get_running_loop().run_in_executor(adders, add, uploads, found)

    def _check_cover(self, upload: Counted, cover: Cover) -> None:
        stated = (upload.site, upload.examples, upload.rounding_error, self._version.manifest.parent)
        self.rounding_norms[upload.site] = cover.rounding_norm
        if (cover.site, cover.examples, cover.rounding_error, cover.manifest) != stated:
            self._of_uploads.append(f"the upload of {quote(upload.site)} does not match its receipt or its start")

    async def _parts(self, names: list[str], parts: list[int]) -> list[list[memoryview]]:
        where = ("models", self._version.manifest.model, "rounds", self._version.number, "uploads", ",".join(names))
        path = route(*where, "pack", parts=",".join(map(str, parts)))

        async def fetch(attempt: Attempt) -> list[list[memoryview]]:
            data, found = memoryview(await attempt.read("GET", path)), []
            for name in names:
                header = Header.parse(data, name)
                found.append(header.split(data[len(header.raw) :], parts))
                data = data[len(header.raw) + sum(map(len, found[-1])) :]
            return found

        return await self._transport.call(fetch)

    def _judge(self, part: Part, sums: Mapping[int, Sum]) -> None:
        results, noises = [self._version.manifest.shards[shard.number] for shard in part], []
        checks, problems = self._found[part[0].number]
        for matrix in part[0].matrices:
            check, noise = sums[matrix].verdict(self._layout.matrices[matrix].module)
            checks.append(check)
            noises.append(noise)
        problems[:0] = [
            f"{check.module} is off by {check.error * (check.update_norm or 1.0):.3g}, where the exact mean update is "
            f"{check.update_norm:.3g}"
            for check in checks
            if not check.exact
        ]
        # Where the terms cancel, the manifest's norm is as good as this one.
        found, noise = math.hypot(*(check.update_norm for check in checks)), math.hypot(*noises)
        stated = math.hypot(*(result.update_norm for result in results))
        self.update_norms.append(min(max(stated, found - noise), found + noise))

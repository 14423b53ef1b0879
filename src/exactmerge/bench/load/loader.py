"""A load process: it plays a run of the sites, and checks a share of the matrices. conductor.py is its other side."""

import asyncio
import gc
import sys
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import lru_cache, partial

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.types import Array, Float64Matrix, Head, raw_bytes
from exactmerge.bench import oracle
from exactmerge.bench.cores import Cores, held_to
from exactmerge.bench.load.pacing import pacing
from exactmerge.bench.load.sites import Fetched, LoadSite, Mishaps
from exactmerge.bench.load.uploads import Upload, code, code_ahead
from exactmerge.bench.load.workload import CONFIG, Training, blank_uploads, share_out
from exactmerge.bench.meeting import Link, sleep_until
from exactmerge.bench.plan import Access, Plan
from exactmerge.bench.readback import Residuals, read_heads
from exactmerge.bench.records import Findings, Load, Rows, Setup, SiteRun, VersionId
from exactmerge.client.http.download import together
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.uploading import HOLD_S, Body
from exactmerge.client.http.versions import Version, get_exact, get_expected, get_version
from exactmerge.formats.pack import Buffer, digest
from exactmerge.formats.upload import Cover

TICK_S = 0.05
FULL_SHARE = 0.9  # of a core, at which an event loop has no time to spare

Uploads = Mapping[int, Upload | Callable[[], Upload]]


@dataclass
class Published:
    version: Version
    heads: list[Head]
    probed: dict[int, Float64Matrix] | None = None  # the merged weights less the original ones, once they are read


def _own_address(transport: Transport, site: int) -> str | None:
    """Past 14,000 connections between two addresses, Linux searches long for a port. No real site would meet that."""
    is_local = sys.platform == "linux" and all("//127.0.0.1:" in url for url in transport.nodes.urls)
    return f"127.0.1.{1 + site % 250}" if is_local else None


class Loader:
    def __init__(self, plan: Plan, access: Access, member: int, setup: Setup, admin: Transport, cores: Cores) -> None:
        self._plan, self._access, self._member, self._setup, self._admin = plan, access, member, setup, admin
        self._work = plan.workload(setup.seed)
        self._cores, self._layout = cores, self._work.layout
        parts = share_out(len(self._layout.parts), member, plan.loaders)
        self._shards = [shard for shard in self._layout.shards if shard.part - 1 in parts]
        self._matrices = [matrix for shard in self._shards for matrix in shard.heads]
        self._blank_uploads = lru_cache(maxsize=1)(blank_uploads)
        self._longest_stall_s = self._behind_s = 0.0
        self._fetched: dict[int, Fetched] = {}  # by site

    async def attend(self, link: Link) -> None:
        if self._setup.draft:
            await self._send_chunks()
        link.send(None)
        start = await self._read(await link.receive(VersionId))
        unchecked = []
        for index in range(self._plan.rounds):
            plan = self._plan.of_round(start.version.number + 1)
            training = Training(plan.workload(self._setup.seed), start.version.number + 1, plan.upload_tolerance)
            if not plan.no_pause:
                await self._probed(start)  # while the cluster still keeps it
            await self._round(link, plan, training, start)
            end = await self._read(await link.receive(VersionId))
            unchecked.append((training, start, end))
            while unchecked and plan.checks_after(index):
                link.send(await self._inspect(*unchecked.pop(0)))
            start = end

    async def _send_chunks(self) -> None:
        base = lru_cache(maxsize=1)(self._work.base)
        for shard in self._shards:
            tiles = (raw_bytes(base(tile.matrix)[tile.slice]) for tile in shard.tiles)
            await self._send_chunk(shard.number, b"".join(tiles))
        if self._member == 0:
            await self._send_chunk(len(self._layout.shards), CONFIG)

    async def _send_chunk(self, number: int, data: Buffer) -> None:
        path = route("models", self._setup.model, "chunks", number, id=self._setup.draft, hash=digest(data))
        body = Body([data])
        await self._admin.call(lambda attempt: body.put(attempt, path), hold_s=HOLD_S, lane=number)

    async def _read(self, wanted: VersionId) -> Published:
        version = await get_version(self._admin, self._setup.model, wanted.number, wanted.manifest)
        return Published(version, await read_heads(self._admin, version, self._layout))

    async def _probed(self, one: Published) -> dict[int, Float64Matrix]:
        """For this loader's matrices."""
        if one.probed is None:
            probes, residuals = oracle.Probes(self._work), await self._residuals(one.version)
            one.probed = {at: probes.of_product(one.heads[at].b, one.heads[at].a) for at in self._matrices}
            for tile in (tile for shard in self._shards for tile in shard.tiles):
                one.probed[tile.matrix] += probes.of_rows(await residuals.of_tile(tile), tile.slice)
        return one.probed

    async def _residuals(self, version: Version) -> Residuals:
        return Residuals(self._admin, await get_exact(self._admin, version), self._layout)

    async def _residual(self, version: Version, matrix: int, rows: slice) -> Float64Matrix:
        return await (await self._residuals(version)).of_rows(matrix, rows)

    async def _round(self, link: Link, plan: Plan, training: Training, start: Published) -> None:
        version, work, seed = start.version, training.workload, self._setup.seed
        covers = {
            site: training.cover(site, version.digest) for site in share_out(plan.sites, self._member, plan.loaders)
        }
        uploads, expected = self._train(training, covers, start.heads)
        links, cuts, repeats = (
            plan.site_links(seed),
            plan.cuts(seed, training.round),
            plan.repeats(seed, training.round),
        )
        await self._catch_up(covers.keys() - self._fetched.keys(), version)
        sites, others_done = [], asyncio.Event()
        for site in () if plan.real else covers:
            # New connections each round, as a site has after training for minutes.
            transport = plan.connect(self._access, self._access.site_token(self._setup.model, site))
            transport.source = _own_address(transport, site)
            if own := links[site]:
                paced = replace(own, up_mbit=own.up_mbit / plan.scale) if plan.late_uploads else own
                transport.traces.append(pacing(paced, others_done if own.rare else None))
            run, mishaps = SiteRun(site, plan.is_dense(site), own), Mishaps(cuts.get(site), site in repeats)
            sites.append(LoadSite(plan, self._setup.model, transport, covers[site], run, mishaps, self._fetched[site]))
            sites[-1].keep_fetching_ahead(version)
        if not plan.ordered:
            # Real sites code their uploads side by side. Here they take turns, so those with the longest way go first.
            sites.sort(key=lambda one: -work.ranks[one.run.site] / (one.run.link.up_mbit if one.run.link else 1))
        with held_to(self._cores):
            link.send(expected.tobytes())
            await self._play(link, sites, uploads, plan.delays_s(seed, training.round), others_done)

    async def _catch_up(self, sites: set[int], start: Version) -> None:
        """Sites that did not play the last round begin as if they had, and had then fetched ahead."""
        expected = await get_expected(self._admin, start) if sites else None
        hashes = {span.hash for span in expected.update_spans()} if expected else set()
        self._fetched |= {site: Fetched(start.digest, set(hashes)) for site in sites}

    def _train(self, training: Training, covers: Mapping[int, Cover], heads: list[Head]) -> tuple[Uploads, Array]:
        if self._plan.code_ahead:
            return code_ahead(training, covers, heads)
        work = training.workload
        records = self._blank_uploads(work, share_out(work.sites, self._member, self._plan.loaders))
        expected = oracle.train_sites(training, heads, records)
        return {site: partial(code, training, covers[site], records[site], heads) for site in records}, expected

    async def _play(
        self, link: Link, sites: list[LoadSite], uploads: Uploads, delays_s: list[float], others_done: asyncio.Event
    ) -> None:
        # Python's collector would otherwise walk every upload's arrays again and again while the clock runs.
        gc.collect()
        gc.freeze()
        gc.disable()  # Nor should it walk the connections of all the sites, of which a real one has only its own.
        started_at = await link.receive(float)
        for one in sites:
            one.run.trained_at = started_at + delays_s[one.run.site]
        await sleep_until(started_at)
        self._longest_stall_s = self._behind_s = 0.0
        began_cpu_s, watch = time.process_time(), asyncio.create_task(self._watch_stalls())
        coding, following = asyncio.Lock(), {}

        async def upload(site: LoadSite) -> None:
            await site.upload(uploads[site.run.site], coding)
            following[site] = asyncio.create_task(site.follow())

        async def report() -> None:
            # The rare links would keep the run going for minutes after its last figure is known.
            await together(task for site, task in following.items() if not (site.run.link and site.run.link.rare))
            others_done.set()
            await together(following.values())
            runs = sorted((site.run for site in sites), key=lambda run: run.site)
            link.send(Load(runs, time.process_time() - began_cpu_s, self._longest_stall_s, self._behind_s))
            if not self._plan.no_pause:
                link.send(list(filter(None, await asyncio.gather(*(site.fetch_ahead() for site in sites)))))

        try:
            if self._plan.ordered:
                await link.receive(type(None))
                for site in sites:
                    await upload(site)
            else:
                await together(map(upload, sites))
            link.send(None)
            # Listening meanwhile means that a run which has been called off does not wait for a version for ever.
            await together([report(), link.receive(type(None))])
        finally:
            gc.unfreeze()
            gc.enable()
            for task in (watch, *following.values()):
                task.cancel()

    async def _watch_stalls(self) -> None:
        """A loop is behind if it takes a whole core, or if it is late because it cannot get one."""
        while True:
            began, began_cpu_s = time.monotonic(), time.thread_time()
            await asyncio.sleep(TICK_S)
            took_s = time.monotonic() - began
            self._longest_stall_s = max(self._longest_stall_s, took_s - TICK_S)
            if took_s > 2 * TICK_S or time.thread_time() - began_cpu_s > FULL_SHARE * took_s:
                self._behind_s += took_s

    async def _inspect(self, training: Training, start: Published, end: Published) -> Findings:
        blocks = []
        for matrix, rows in self._plan.full_check_rows(self._member, training.round):
            added = await self._residual(end.version, matrix, rows) - await self._residual(start.version, matrix, rows)
            exact = oracle.mean_update(training, matrix, start.heads[matrix], rows)
            merged = added + oracle.head_rows(end.heads[matrix], rows) - oracle.head_rows(start.heads[matrix], rows)
            squares = (float(np.vdot(values, values)) for values in (merged - exact, exact, added))
            blocks.append(Rows(matrix, added.size, *squares))
        before, after = await self._probed(start), await self._probed(end)
        changes = {matrix: (after[matrix] - before[matrix]).ravel().tolist() for matrix in self._matrices}
        return Findings(changes, blocks)


async def attend(link: Link, plan: Plan, access: Access, member: int, cores: Cores) -> None:
    setup = await link.receive(Setup)
    async with plan.connect(access, first=member) as admin:
        await Loader(plan, access, member, setup, admin, cores).attend(link)

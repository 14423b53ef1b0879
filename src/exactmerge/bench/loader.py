"""A load process: it plays a run of the sites, and checks a share of the matrices. conductor.py is its other side."""

import asyncio
import gc
import time
from dataclasses import dataclass

import numpy as np

from exactmerge.arithmetic.types import Float64Matrix, Head
from exactmerge.bench import oracle
from exactmerge.bench.links import deal_links
from exactmerge.bench.meeting import Link, sleep_until
from exactmerge.bench.pacing import pacing
from exactmerge.bench.plan import Access, Plan
from exactmerge.bench.readback import read_heads, read_residual
from exactmerge.bench.records import Findings, Load, Rows, Setup, SiteRun, VersionId
from exactmerge.bench.sites import LoadSite
from exactmerge.bench.workload import CONFIG, Training, blank_uploads, share_out, site_name
from exactmerge.client.http.download import together
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.uploading import HOLD_S, Body
from exactmerge.client.http.versions import Version, get_version
from exactmerge.formats.pack import Buffer, digest
from exactmerge.formats.upload import Cover

TICK_S = 0.05


@dataclass
class Published:
    version: Version
    heads: list[Head]
    probed: dict[int, Float64Matrix]  # the merged weights less the original ones, for this loader's matrices


class Loader:
    def __init__(self, plan: Plan, access: Access, member: int, setup: Setup, admin: Transport) -> None:
        self._plan, self._access, self._member, self._setup, self._admin = plan, access, member, setup, admin
        self._work = plan.workload(setup.seed)
        self._uploads = blank_uploads(self._work, share_out(plan.sites, member, plan.loaders))
        self._matrices = share_out(plan.matrices, member, plan.loaders)
        self._links = deal_links(plan.links, plan.sites, setup.seed)
        self._longest_stall_s = 0.0

    async def attend(self, link: Link) -> None:
        if self._setup.draft:
            await self._send_chunks()
        link.send(None)
        start = await self._read(await link.receive(VersionId))
        for _ in range(self._plan.rounds):
            training = Training(self._work, start.version.number + 1, self._plan.upload_tolerance)
            link.send(oracle.train_sites(training, start.heads, self._uploads).tobytes())
            await self._play(link, start.version, start.heads)
            end = await self._read(await link.receive(VersionId))
            link.send(await self._inspect(training, start, end))
            start = end

    async def _send_chunks(self) -> None:
        for matrix in self._matrices:
            await self._send_chunk(matrix, self._work.base(matrix).reshape(-1).view(np.uint8).data)
        if self._member == 0:
            await self._send_chunk(self._work.matrices, CONFIG)

    async def _send_chunk(self, number: int, data: Buffer) -> None:
        path = route("models", self._setup.model, "chunks", number, id=self._setup.draft, hash=digest(data))
        body = Body([data])
        await self._admin.call(lambda attempt: body.put(attempt, path), hold_s=HOLD_S, lane=number)

    async def _read(self, wanted: VersionId) -> Published:
        version = await get_version(self._admin, self._setup.model, wanted.number, wanted.manifest)
        heads, probes = await read_heads(self._admin, version, self._work.width), oracle.Probes(self._work)
        probed = {
            matrix: probes.of_weights(heads[matrix], await self._residual(version, matrix, slice(None)))
            for matrix in self._matrices
        }
        return Published(version, heads, probed)

    async def _residual(self, version: Version, matrix: int, rows: slice) -> Float64Matrix:
        return await read_residual(self._admin, version, matrix, self._work.width, rows)

    def _site(self, site: int, start: Version) -> LoadSite:
        model = self._setup.model
        # New connections each round, as a site has after training for minutes.
        transport = self._plan.connect(self._access, self._access.site_token(model, site))
        if link := self._links[site]:
            transport.traces.append(pacing(link))
        cover = Cover(site_name(site), start.number, start.digest, int(self._work.examples[site]), stamped=True)
        return LoadSite(self._plan, model, transport, cover, SiteRun(site, self._plan.is_dense(site), link))

    async def _play(self, link: Link, start: Version, heads: list[Head]) -> None:
        delays_s = self._plan.delays_s(self._setup.seed, start.number + 1)
        sites = [self._site(site, start) for site in self._uploads]
        if not self._plan.ordered:
            # Real sites code their uploads side by side. Here they take turns, so those with the longest way go first.
            sites.sort(key=lambda one: -self._work.ranks[one.run.site] / (one.run.link.up_mbit if one.run.link else 1))
        # Python's collector would otherwise walk every upload's arrays again and again while the clock runs.
        gc.collect()
        gc.freeze()
        gc.disable()  # Nor should it walk the connections of all the sites, of which a real one has only its own.
        started_at = await link.receive(float)
        for one in sites:
            one.run.trained_at = started_at + delays_s[one.run.site]
        await sleep_until(started_at)
        began_cpu_s, watch = time.process_time(), asyncio.create_task(self._watch_stalls())
        coding, following = asyncio.Lock(), []

        async def upload(site: LoadSite) -> None:
            await site.upload(self._uploads[site.run.site], self._work.layout, heads, coding)
            following.append(asyncio.create_task(site.follow()))

        try:
            if self._plan.ordered:
                await link.receive(type(None))
                for site in sites:
                    await upload(site)
            else:
                await together(map(upload, sites))
            link.send(None)
            # Listening meanwhile means that a run which has been called off does not wait for a version for ever.
            await together([self._report(link, sites, following, began_cpu_s), link.receive(type(None))])
        finally:
            gc.unfreeze()
            gc.enable()
            for task in (watch, *following):
                task.cancel()

    async def _report(
        self, link: Link, sites: list[LoadSite], following: list[asyncio.Task[None]], began_cpu_s: float
    ) -> None:
        await together(following)
        runs = sorted((site.run for site in sites), key=lambda run: run.site)
        link.send(Load(runs, time.process_time() - began_cpu_s, self._longest_stall_s))

    async def _watch_stalls(self) -> None:
        self._longest_stall_s = 0.0
        while True:
            due = time.monotonic() + TICK_S
            await asyncio.sleep(TICK_S)
            self._longest_stall_s = max(self._longest_stall_s, time.monotonic() - due)

    async def _inspect(self, training: Training, start: Published, end: Published) -> Findings:
        blocks = []
        for check, rows in self._plan.full_check_rows(self._member):
            # Other matrices each round.
            matrix = (training.round * self._plan.full_checks + check) % self._work.matrices
            added = await self._residual(end.version, matrix, rows) - await self._residual(start.version, matrix, rows)
            exact = oracle.mean_update(training, matrix, start.heads[matrix], rows)
            merged = added + oracle.head_rows(end.heads[matrix], rows) - oracle.head_rows(start.heads[matrix], rows)
            squares = (float(np.vdot(values, values)) for values in (merged - exact, exact, added))
            blocks.append(Rows(matrix, added.size, *squares))
        changes = {matrix: (end.probed[matrix] - start.probed[matrix]).ravel().tolist() for matrix in self._matrices}
        return Findings(changes, blocks)


async def attend(link: Link, plan: Plan, access: Access, member: int) -> None:
    setup = await link.receive(Setup)
    async with plan.connect(access, first=member) as admin:
        await Loader(plan, access, member, setup, admin).attend(link)

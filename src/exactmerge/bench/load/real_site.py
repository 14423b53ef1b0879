"""A real `Site` in a process of its own. It takes each version whole, and with `--real` it also pushes."""

import asyncio
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil

from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.bench.cores import Cores, held_to
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.pacing import pacing
from exactmerge.bench.load.sites import recorded
from exactmerge.bench.load.workload import SCALE, Training, site_name
from exactmerge.bench.meeting import Link, sleep_until
from exactmerge.bench.plan import Access, Plan
from exactmerge.bench.readback import read_heads
from exactmerge.bench.records import Ahead, Call, Pull, Setup, SiteRun, VersionId
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.http.download import Progress, together
from exactmerge.client.http.versions import get_version, wait_for_version
from exactmerge.client.site.pull.changes import Change
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.site import Site
from exactmerge.durable import sync_tree
from exactmerge.errors import Unavailable
from exactmerge.formats.proof import Verdict
from exactmerge.verify.judging import declare

MEMORY_SAMPLE_S = 0.05
RESEND_S = 1.0


class MeteredSite(Site):
    """Keeps what its progress bars would show."""

    sent_bytes = received_bytes = 0
    coded_at = last_byte_at = 0.0

    @contextmanager
    def progress_bar(self, label: str, total: int) -> Iterator[Progress | None]:
        if label == "upload":
            self.sent_bytes, self.coded_at = total, time.time()
        yield self._note_arrival if label == "download" else None

    def _note_arrival(self, size: int) -> None:
        self.received_bytes += size
        self.last_byte_at = time.time()


class RealSite:
    def __init__(self, plan: Plan, access: Access, number: int, setup: Setup, folder: Path, cores: Cores) -> None:
        self._plan, self._access, self._number, self._setup, self._cores = plan, access, number, setup, cores
        self._token, self._rank = access.site_token(setup.model, number), int(plan.workload(setup.seed).ranks[number])
        self._site = MeteredSite(access.url, self._token, folder, ca=access.ca, patience_s=plan.patience_s)
        self._folder = folder
        self._loaded: Unfolded | None = None
        self._weights: dict[int, Array] = {}
        self._adapter: dict[int, tuple[Array, Array]] = {}
        self._stamp: Stamp

    async def attend(self, link: Link) -> None:
        version = await link.receive(VersionId)
        await asyncio.to_thread(self._take)  # The first pull is not timed, and so not paced.
        await asyncio.to_thread(self._site.fetch_ahead)
        for index in range(self._plan.rounds):
            await asyncio.to_thread(self._site.close)  # No connection outlasts minutes of training.
            if not (index and self._plan.no_pause):  # Nor do unwritten pages, which here would hold up a node's syncs.
                await asyncio.to_thread(sync_tree, self._folder)
            await self._play(link, self._plan.of_round(version.number + 1), version)
            version = await link.receive(VersionId)

    async def _play(self, link: Link, plan: Plan, start: VersionId) -> None:
        own = plan.real_link(self._setup.seed, self._number)
        self._site.transport.traces[:] = [pacing(own)] if own else []
        run = SiteRun(self._number, False, own) if plan.real else None
        records = await self._train(plan, start) if run else []
        with held_to(self._cores, plan.site_cores or len(self._cores)):
            link.send(None)
            started_at = await link.receive(float)
            if run:
                run.trained_at = started_at + plan.delays_s(self._setup.seed, start.number + 1)[self._number]
                await self._push(run, records, int(plan.workload(self._setup.seed).examples[self._number]))
            link.send(None)
            await together([self._follow(link, start.number, own, run), link.receive(type(None))])

    async def _train(self, plan: Plan, start: VersionId) -> list[Factors]:
        work = plan.workload(self._setup.seed)
        async with plan.connect(self._access) as admin:
            version = await get_version(admin, self._setup.model, start.number, start.manifest)
            heads = await read_heads(admin, version, work.layout)
        training = Training(work, start.number + 1)
        records = training.records(self._number, [training.start(*each) for each in enumerate(heads)])
        declare(records, self._stamp, Verdict("verified", training=training.id_of(self._number)))
        return records

    async def _push(self, run: SiteRun, records: Sequence[Factors], examples: int) -> None:
        await sleep_until(run.trained_at)
        run.receipt = await recorded(
            run, "upload", lambda: asyncio.to_thread(self._site.push_factors, records, examples, self._stamp)
        )
        run.upload, run.sent_bytes = run.receipt.upload if run.receipt else "", self._site.sent_bytes
        run.coding_s = max(0.0, self._site.coded_at - run.trained_at)

    async def _wait(self, after: int) -> None:
        async with self._plan.connect(self._access, self._token) as transport:
            while True:
                with suppress(Unavailable):
                    if (await wait_for_version(transport, self._setup.model, after, after)).version > after:
                        return
                    # This is a call to resend. If this site did not push, the load site of the same name answers it.
                    if self._plan.real:
                        await asyncio.to_thread(self._site.wait, after, RESEND_S)
                await asyncio.sleep(0.1)

    async def _follow(self, link: Link, after: int, own: SiteLink | None, run: SiteRun | None) -> None:
        site, waited_from = self._site, time.time()
        await self._wait(after)
        began, began_cpu_s = time.time(), time.process_time()
        site.received_bytes, site.last_byte_at = 0, began
        taking, peak_bytes = asyncio.ensure_future(asyncio.to_thread(self._take)), 0
        # The kernel's own high-water mark would be that of the first pull, which fetches the whole base.
        while not taking.done():
            await asyncio.wait([taking], timeout=MEMORY_SAMPLE_S)
            peak_bytes = max(peak_bytes, psutil.Process().memory_info().rss)
        taking.result()
        ended, cpu_s = time.time(), time.process_time() - began_cpu_s
        holds = VersionId(self._stamp.version, self._stamp.manifest)
        if run:
            run.calls += [Call("wait", "done", waited_from, began), Call("download", "done", began, site.last_byte_at)]
            run.holds, run.received_bytes = holds, site.received_bytes
        link.send(Pull(self._rank, began, ended, holds, cpu_s, peak_bytes, site.last_byte_at, own, run))
        if not self._plan.no_pause:
            size = await asyncio.to_thread(site.fetch_ahead)
            cpu_s = time.process_time() - began_cpu_s - cpu_s
            link.send([Ahead(self._number, size, cpu_s, time.time())] if size else [])

    def _take(self) -> None:
        if self._plan.site_weights == "folders":
            self._stamp = self._site.pull(rank=self._rank).stamp
        else:
            self._loaded = self._site.fetch(since=self._loaded, each=self._load)
            self._stamp = self._loaded.stamp(self._rank)

    def _load(self, matrix: int, change: Change, head: Head) -> None:
        """What a `Learner` does with a matrix, in arrays that stand for its model."""
        if entries := change.sparse():
            self._weights[matrix].reshape(-1)[entries[0]] = entries[1]
        elif change.changed and matrix in self._weights:
            np.copyto(self._weights[matrix], change.whole())
        elif change.changed:
            self._weights[matrix] = np.require(change.whole(), requirements=["C", "W", "O"])
        self._adapter[matrix] = starting_factors(head, self._rank, SCALE, matrix)


async def attend(link: Link, plan: Plan, access: Access, member: int, folder: Path, cores: Cores) -> None:
    number = member - plan.loaders
    await RealSite(plan, access, number, await link.receive(Setup), folder / site_name(number), cores).attend(link)

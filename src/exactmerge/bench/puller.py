"""A real site in a process of its own: it pulls each version whole, as `exactmerge pull` does."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

import psutil

from exactmerge.bench.links import deal_links
from exactmerge.bench.meeting import Link
from exactmerge.bench.pacing import pacing
from exactmerge.bench.plan import Access, Plan
from exactmerge.bench.records import Pull, Setup, VersionId
from exactmerge.bench.workload import RANKS, site_name
from exactmerge.client.http.download import together
from exactmerge.client.http.versions import wait_for_version
from exactmerge.client.site.site import Site
from exactmerge.errors import Unavailable

MEMORY_SAMPLE_S = 0.05


async def attend(link: Link, plan: Plan, access: Access, member: int, folder: Path) -> None:
    number = member - plan.loaders
    setup, rank = await link.receive(Setup), RANKS[number % len(RANKS)]
    token = access.site_token(setup.model, number)
    site = Site(access.url, token, folder / site_name(number), ca=access.ca, patience_s=plan.patience_s, progress=False)

    async def follow(after: int) -> None:
        async with plan.connect(access, token) as transport:
            while True:
                with suppress(Unavailable):
                    if (await wait_for_version(transport, setup.model, after, after)).version > after:
                        break
                await asyncio.sleep(0.1)  # The load site of the same name answers a call to resend.
        began, began_cpu_s = time.time(), time.process_time()
        pull, peak_bytes = asyncio.ensure_future(asyncio.to_thread(site.pull, rank=rank)), 0
        # The kernel's own high-water mark would be that of the first pull, which fetches the whole base.
        while not pull.done():
            await asyncio.wait([pull], timeout=MEMORY_SAMPLE_S)
            peak_bytes = max(peak_bytes, psutil.Process().memory_info().rss)
        start = pull.result()
        holds = VersionId(start.version, start.stamp.manifest)
        link.send(Pull(rank, began, time.time(), holds, time.process_time() - began_cpu_s, peak_bytes))

    version = await link.receive(VersionId)
    await asyncio.to_thread(site.pull, rank=rank)
    if own := deal_links(plan.links, plan.sites, setup.seed)[number]:  # The first pull is not timed, and so not paced.
        site.transport.traces.append(pacing(own))
    link.send(None)
    for _ in range(plan.rounds):
        await asyncio.to_thread(site.close)  # No connection outlasts minutes of training.
        await link.receive(float)
        await together([follow(version.number), link.receive(type(None))])
        version = await link.receive(VersionId)

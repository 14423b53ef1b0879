import asyncio
import resource
import time

import numpy as np
import pytest

from exactmerge import Refused, Unavailable
from exactmerge.arithmetic.types import Factors
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.uploading import send_upload
from exactmerge.formats.upload import Cover, upload_buffers
from tests.faults.cluster import Cluster
from tests.faults.model import Adapter
from tests.faults.record import Push, Upload

SITES = 2000
LATE = 100  # sites whose first try comes after the close


@pytest.mark.long
async def test_2000_sites_retrying_across_the_close_count_once_or_not_at_all(tmp_path, script):
    """Each site sends the same upload through two nodes at once, over and over. A node dies owing receipts."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with Cluster(tmp_path) as cluster:
        run = script(cluster, trainers=1, sites=SITES, layers=1, width=16)
        record, rng = run.load.record, np.random.default_rng(0)
        run.insist(run.sites[0].pull)
        manifest = run.sites[0].start.stamp.manifest
        modules = [matrix.module for matrix in run.sites[0].client.fetch().layout.matrices]
        crowded, closed, acknowledged = asyncio.Event(), asyncio.Event(), set()

        async def insist(site, examples, token, first, name, buffers):
            async with Transport(cluster.urls, token, patience_s=10, first=first) as transport:
                settled = False
                while not settled:
                    settled = closed.is_set()
                    try:
                        receipt = await send_upload(transport, run.model, 1, name, buffers)
                    except Refused as refusal:
                        assert refusal.code == "round_closed"
                        record.pushes.append(Push(site, examples, time.monotonic(), "refused", code=refusal.code))
                    except Unavailable:
                        record.pushes.append(Push(site, examples, time.monotonic(), "unknown"))
                        settled = False
                    else:
                        record.pushes.append(Push(site, examples, time.monotonic(), "done", receipt))
                        acknowledged.add(site)
                        if len(acknowledged) >= SITES // 2:
                            crowded.set()

        async def site(number, name, token):
            start, examples = Adapter.fresh(record.base, int(rng.choice([1, 2, 4])), rng), 1000 + number
            trained = start.trained(rng)
            record.uploads.append(Upload(name, examples, 1, time.monotonic(), trained.minus(start)))
            cover = Cover(site=name, version=0, manifest=manifest, examples=examples, stamped=False)
            header, buffers = upload_buffers(cover, [Factors(*trained.factors[m], trained.scale, 0) for m in modules])
            if number < LATE:
                await closed.wait()
            await asyncio.gather(*(insist(name, examples, token, number + n, header.name, buffers) for n in (0, 1)))

        async def close():
            await crowded.wait()
            await asyncio.to_thread(run.admin.close_round, run.model, 1)
            closed.set()

        cluster.nodes[0].order("trap", "before_reply 100 kill")
        async with asyncio.timeout(300):
            await asyncio.gather(close(), *(site(n, *entry) for n, entry in enumerate(run.tokens.items())))
        assert cluster.nodes[0].sprung
        await asyncio.to_thread(run.publish, 1)

    assert run.violations() == []
    counted = {receipt.site for receipt in record.versions[1].counted}
    refused = {push.site for push in record.pushes if push.outcome == "refused"}
    assert counted == acknowledged
    assert len(counted) >= SITES // 2 and len(refused) >= LATE and len(counted) + len(refused) == SITES

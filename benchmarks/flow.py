"""Two loads that try a node's pacing, on a local cluster.

python benchmarks/flow.py senders [--sites 90] [--after-rush]   slow sites that all use one node
python benchmarks/flow.py senders --coding                      the same, each a whole client in its own process
python benchmarks/flow.py matrices 400 4000                     a round of a model with many tiny matrices
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import aiohttp
import numpy as np
import psutil
from safetensors.numpy import save_file

from exactmerge import Admin, Site
from exactmerge.arithmetic.types import Factors
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.pacing import pacing
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.uploading import send_upload
from exactmerge.deploy.local import LocalCluster, down, up
from exactmerge.formats.upload import Cover, upload_buffers

CLINIC = SiteLink(100, 20, 0.05)
random = np.random.default_rng()


@contextmanager
def model(matrices: int, width: int, nodes: int, tls: bool) -> Iterator[tuple[LocalCluster, Admin]]:
    with tempfile.TemporaryDirectory() as name:
        folder, base = Path(name) / "cluster", Path(name) / "base"
        base.mkdir()
        weights = random.normal(0, 0.02, (matrices, width, width)).astype(np.float16)
        save_file({f"layers.{n}.q_proj.weight": weights[n] for n in range(matrices)}, base / "model.safetensors")
        try:
            cluster = up(folder, nodes=nodes, ledger="etcd", tls=tls)
            with Admin(cluster.url, cluster.admin_token, ca=cluster.ca) as admin:
                admin.create_model("m", base=base, min_sites=1, keep_uploads=0, allow_unverified=True)
                while admin.status().blobs_short_of_copies:
                    time.sleep(0.5)
                yield cluster, admin
        finally:
            down(folder)


def cpu_clock(cluster: LocalCluster) -> Callable[[], float]:
    """The CPU seconds of the nodes and their workers."""
    nodes = [psutil.Process(node.pid) for node in cluster.nodes]
    processes = nodes + [child for node in nodes for child in node.children()]
    return lambda: sum(sum(process.cpu_times()[:2]) for process in processes)


def noise(matrices: int, width: int, rank: int) -> list[Factors]:
    b, a = random.normal(0, 1e-3, (2, matrices, width, rank)).astype(np.float32)
    return [Factors(b[n], np.ascontiguousarray(a[n].T), 1.0, 0) for n in range(matrices)]


async def upload_all(
    cluster: LocalCluster, admin: Admin, tokens: dict[str, str], shape: tuple[int, int, int], link: SiteLink | None
) -> tuple[float, int, float]:
    """Through the first node. Returns the seconds until the last receipt, an upload's size, and the longest wait."""
    records, latest = noise(*shape), await asyncio.to_thread(admin.latest, "m")
    packs = {site: upload_buffers(Cover(site, latest.version, latest.manifest, 10, True), records) for site in tokens}

    began: dict[str, float] = {}

    async def send(site: str) -> None:
        def moved(_: int) -> None:
            began.setdefault(site, time.monotonic() - started)

        async with Transport(cluster.nodes[0].url, tokens[site], cluster.ca) as transport:
            transport.presence.say("training")
            transport.nodes.asking = False  # as behind a proxy, where it learns of no other node
            transport.traces += [pacing(link)] if link else []
            await send_upload(transport, "m", latest.version + 1, packs[site][0].name, packs[site][1], progress=moved)

    started = time.monotonic()
    await asyncio.gather(*map(send, tokens))
    return time.monotonic() - started, next(iter(packs.values()))[0].total_size, max(began.values())


def push(cluster, token, stamp, shape, link, barrier) -> tuple[float, float, int, float]:
    """One client. Returns when it began and ended, its upload's size, and when its first byte left."""
    records, chunks = noise(*shape), []

    async def note(_, __, sent) -> None:
        if sent.chunk:
            chunks.append((time.monotonic(), len(sent.chunk)))

    trace = pacing(link) if link else aiohttp.TraceConfig()
    trace.on_request_chunk_sent.insert(0, note)
    url = cluster.nodes[0].url
    with tempfile.TemporaryDirectory() as folder, Site(url, token, folder, ca=cluster.ca, progress=False) as site:
        site.transport.nodes.asking = False
        site.transport.traces.append(trace)
        barrier.wait(timeout=120)
        began = time.monotonic()
        site.push_factors(records, 10, stamp)
        ended = time.monotonic()
        return began, ended, max(path.stat().st_size for path in Path(folder).rglob("*")), chunks[0][0]


def push_all(
    cluster: LocalCluster, tokens: dict[str, str], shape: tuple[int, int, int], link: SiteLink | None
) -> tuple[float, int, float]:
    """Like `upload_all`, but the time includes each site's coding and the sync of its outbox."""
    first, spawn = next(iter(tokens.values())), multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as folder, Site(cluster.url, first, folder, ca=cluster.ca) as site:
        stamp = site.fetch().stamp(0, None)
    with spawn.Manager() as manager, ProcessPoolExecutor(len(tokens), spawn) as pool:
        barrier = manager.Barrier(len(tokens))
        pushes = [pool.submit(push, cluster, token, stamp, shape, link, barrier) for token in tokens.values()]
        began, ended, sizes, sending = zip(*(one.result() for one in pushes), strict=True)
    return max(ended) - min(began), max(sizes), max(sending) - min(began)


def senders(args: argparse.Namespace) -> None:
    shape = (args.matrices, 1024, 64)
    with model(*shape[:2], args.nodes, tls=True) as (cluster, admin):
        tokens = admin.add_sites("m", [f"site{n}" for n in range(args.sites)])
        for link in [None] * args.after_rush + [CLINIC] * args.rounds:
            if args.coding:
                seconds, size, wait_s = push_all(cluster, tokens, shape, link)
            else:
                seconds, size, wait_s = asyncio.run(upload_all(cluster, admin, tokens, shape, link))
            against = f"{seconds / link.upload_s(size):.2f} times what the links need" if link else "a rush"
            print(f"{args.sites} uploads of {size / 1e6:.0f} MB in {seconds:.1f} s: {against}")
            print(f"  the last began after {wait_s:.1f} s", flush=True)
            admin.close_round("m", wait=True)


def matrices(args: argparse.Namespace) -> None:
    for count in args.counts:
        with model(count, 16, 3, tls=False) as (cluster, admin):
            tokens, cpu_s = admin.add_sites("m", ["site"]), cpu_clock(cluster)
            before, started = cpu_s(), time.monotonic()
            asyncio.run(upload_all(cluster, admin, tokens, (count, 16, 4), None))
            admin.close_round("m", wait=True)
            seconds, used = time.monotonic() - started, cpu_s() - before
            print(f"{count} matrices: {seconds:.2f} s from upload to publish, {used:.1f} CPU s in nodes", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    loads = parser.add_subparsers(required=True)
    slow = loads.add_parser("senders")
    slow.set_defaults(run=senders)
    for option, default in (("--sites", 90), ("--nodes", 3), ("--matrices", 96), ("--rounds", 2)):
        slow.add_argument(option, type=int, default=default)
    slow.add_argument("--after-rush", action="store_true", help="begin with a round that narrows the node's window")
    slow.add_argument("--coding", action="store_true", help="with real clients, which take about 300 MB each")
    many = loads.add_parser("matrices")
    many.set_defaults(run=matrices)
    many.add_argument("counts", type=int, nargs="+")
    arguments = parser.parse_args()
    arguments.run(arguments)

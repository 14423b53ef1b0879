"""Goodput against offered load: a crowd of sites with tiny uploads, each of which then waits for the version.

python benchmarks/crowd.py --sites 6000 --offered 0.5 1 3 inf      at these multiples of what the cluster can serve
python benchmarks/crowd.py --tls --sites-python OLD/bin/python     with the client of another release

What the cluster can serve is measured first, with a few senders that follow each other and wait for nothing.
Each load then gets a new cluster. The merge's arithmetic is left to `exactmerge bench`.
"""

import argparse
import asyncio
import gc
import logging
import math
import os
import pickle
import resource
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
import psutil
from safetensors.numpy import save_file

from exactmerge import Admin, Unavailable
from exactmerge.arithmetic.types import Factors
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.pacing import pacing
from exactmerge.client.http import links
from exactmerge.client.http.download import download
from exactmerge.client.http.transport import Transport
from exactmerge.client.http.uploading import send_upload
from exactmerge.client.http.versions import get_version, wait_for_version
from exactmerge.deploy.local import LocalCluster, down, up
from exactmerge.formats.upload import Cover, upload_buffers
from exactmerge.loops import new_loop

T = TypeVar("T")

MODEL, MATRICES, WIDTH, RANK = "m", 4, 128, 4
CALM_SITES, CALM_SENDERS = 1500, 60
LEAD_S = 1.0  # for the load processes to hear when to begin
IP_BIND_ADDRESS_NO_PORT = 24  # Linux's number for it
WINDOW_S = 10  # over which the worst goodput is taken


class Load(NamedTuple):
    """Of one process."""

    urls: list[str]
    ca: str | None
    manifest: str
    sites: list[tuple[str, str, float]]  # name, token and arrival
    senders: int | None  # If given, only so many send at once, and none waits for the version.
    upload_s: float = 0.0  # that each site's link takes for its upload


class Outcome(NamedTuple):
    """In seconds since the first arrival, for the sites that got so far."""

    accepted_s: list[float]
    ready_s: list[float]


async def insist(call: Callable[[], Awaitable[T]]) -> T:
    while True:
        with suppress(Unavailable):
            return await call()


async def play(load: Load, begin: Callable[[], tuple[float, float]]) -> Outcome:
    b, a = np.random.default_rng(0).normal(0, 5e-3, (2, MATRICES, WIDTH, RANK)).astype(np.float32)
    records = [Factors(b[n], np.ascontiguousarray(a[n].T), 1.0, 0) for n in range(MATRICES)]
    packs = {name: upload_buffers(Cover(name, 0, load.manifest, 10, True), records) for name, *_ in load.sites}
    outcome, sending = Outcome([], []), asyncio.Semaphore(load.senders or len(load.sites))

    async def take_part(name: str, token: str, arrival_s: float) -> None:
        await asyncio.sleep(began + arrival_s - time.time())
        header, buffers = packs[name]
        async with Transport(load.urls, token, load.ca) as transport:
            if hasattr(transport, "presence"):  # The clients of earlier releases tell nothing.
                transport.presence.say("training")
            if load.upload_s:
                transport.traces.append(pacing(SiteLink(100, 8e-6 * header.total_size / load.upload_s, 0.05)))
            async with sending:
                await insist(lambda: send_upload(transport, MODEL, 1, header.name, buffers))
            outcome.accepted_s.append(time.time() - began)
            if not load.senders:
                latest = await insist(lambda: wait_for_version(transport, MODEL, 0))
                version = await insist(lambda: get_version(transport, MODEL, latest.version, latest.manifest))
                await insist(lambda: download(transport, version.update_spans()))
                outcome.ready_s.append(time.time() - began)

    gc.disable()  # It would walk the connections of all the sites, of which a real one has only its own.
    began, timeout_s = begin()
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await asyncio.gather(*(take_part(*site) for site in load.sites))
    return outcome


def send(value: object, pipe) -> None:
    pickle.dump(value, pipe)
    pipe.flush()


def connect_from(address: str) -> None:
    """Past 14,000 connections between two addresses, Linux searches long for a port. No real site would meet that."""
    make = links._kept_alive

    def bound(info: tuple) -> socket.socket:
        made = make(info)
        made.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        made.bind((address, 0))
        return made

    links._kept_alive = bound


def serve_as_load(number: int) -> None:
    def begin() -> tuple[float, float]:
        send("ready", sys.stdout.buffer)
        return pickle.load(sys.stdin.buffer)

    connect_from(f"127.0.1.{1 + number}")
    logging.disable(logging.WARNING)  # Thousands of sites would say that they are still trying.
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    with asyncio.Runner(loop_factory=new_loop) as runner:
        send(runner.run(play(pickle.load(sys.stdin.buffer), begin)), sys.stdout.buffer)


def create_model(admin: Admin, base: Path, sites: int) -> tuple[str, dict[str, str]]:
    """Returns the digest of version 0, and the tokens by site."""
    base.mkdir()
    weights = np.random.default_rng(0).normal(0, 0.02, (MATRICES, WIDTH, WIDTH)).astype(np.float16)
    save_file({f"layers.{n}.q_proj.weight": weights[n] for n in range(MATRICES)}, base / "model.safetensors")
    os.environ["EXACTMERGE_ALLOW_UNVERIFIED"] = "1"  # The uploads are noise, which nothing has trained.
    admin.create_model(MODEL, base=base, close_at=sites, keep_uploads=0)
    return admin.latest(MODEL).manifest, admin.add_sites(MODEL, [f"site{number}" for number in range(sites)])


@contextmanager
def federation(args: argparse.Namespace, sites: int) -> Iterator[tuple[LocalCluster, str, dict[str, str]]]:
    with tempfile.TemporaryDirectory() as name:
        folder, base = Path(name) / "cluster", Path(name) / "base"
        try:
            cluster = up(folder, args.nodes, "etcd", args.tls, {"threads": 2, "memory_bytes": 8 << 30})
            with Admin(cluster.url, cluster.admin_token, ca=cluster.ca, progress=False) as admin:
                yield cluster, *create_model(admin, base, sites)
        finally:
            down(folder)


def loops_cpu_s(cluster: LocalCluster) -> float:
    threads = (
        thread for node in cluster.nodes for thread in psutil.Process(node.pid).threads() if thread.id == node.pid
    )
    return sum(thread.user_time + thread.system_time for thread in threads)


def offer(args: argparse.Namespace, sites: int, per_s: float, senders: int | None = None) -> tuple[Outcome, str]:
    """Returns what the sites saw, and what it cost the nodes in words."""
    with federation(args, sites) as (cluster, manifest, tokens):
        arrivals = [(name, token, number / per_s) for number, (name, token) in enumerate(tokens.items())]
        command, urls = [args.sites_python, __file__, "--as-load"], [node.url for node in cluster.nodes]
        loads = [
            subprocess.Popen([*command, str(number)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for number in range(args.processes)
        ]
        for number, load in enumerate(loads):
            share = arrivals[number :: len(loads)]
            pace = (math.ceil(senders / len(loads)), 0.0) if senders else (None, args.upload_s)
            send(Load(urls, cluster.ca, manifest, share, *pace), load.stdin)
        for load in loads:
            pickle.load(load.stdout)
        began, cpu_s = time.time() + LEAD_S, loops_cpu_s(cluster)
        for load in loads:
            send((began, args.timeout), load.stdin)
        parts = [pickle.loads(load.communicate()[0]) for load in loads]
        outcome = Outcome(
            *(sorted(seconds for part in column for seconds in part) for column in zip(*parts, strict=True))
        )
        loop_ms = 1000 * (loops_cpu_s(cluster) - cpu_s) / max(1, len(outcome.accepted_s))
        warnings = sum(Path(node.log).read_text().count('"level": "warning"') for node in cluster.nodes)
        return outcome, f"loops {loop_ms:.1f} ms a site, {warnings} warnings"


def goodput(outcome: Outcome, sites: int, timeout_s: float, capacity: float) -> str:
    accepted_s = outcome.accepted_s
    end_s = accepted_s[-1] if len(accepted_s) == sites else timeout_s
    # The last tenth are stragglers, who do not fill the node.
    busy_s = accepted_s[sites * 9 // 10] if len(accepted_s) == sites else timeout_s
    counts, edges = np.histogram(accepted_s, max(1, int(busy_s // WINDOW_S)), (0, busy_s))
    rate, worst = len(accepted_s) / end_s, counts.min() / edges[1]
    ready = f"{outcome.ready_s[sites * 99 // 100]:.1f} s" if len(outcome.ready_s) == sites else "not reached"
    return (
        f"{len(accepted_s)} accepted in {end_s:.1f} s, {rate:.0f}/s ({rate / capacity:.0%}), "
        f"worst {WINDOW_S} s {worst:.0f}/s; ready p99 {ready}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sites", type=int, nargs="+", default=[6000])
    parser.add_argument("--offered", type=float, nargs="+", default=[0.5, 1, 3, math.inf])
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--upload-s", type=float, default=0.0, help="that each site's link takes for its upload")
    parser.add_argument("--processes", type=int, default=4, help="that play the sites")
    parser.add_argument("--sites-python", default=sys.executable, help="whose exactmerge the sites run")
    parser.add_argument("--timeout", type=float, default=600, help="for each load, in seconds")
    parser.add_argument("--as-load", type=int, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.as_load is not None:
        return serve_as_load(args.as_load)
    calm, cost = offer(args, CALM_SITES, math.inf, CALM_SENDERS * args.nodes)
    capacity = len(calm.accepted_s) / calm.accepted_s[-1]
    print(f"without a crowd: {capacity:.0f} uploads/s; {cost}", flush=True)
    for sites in args.sites:
        for times in args.offered:
            outcome, cost = offer(args, sites, times * capacity)
            print(f"offered {times:g}x: {goodput(outcome, sites, args.timeout, capacity)}; {cost}", flush=True)


if __name__ == "__main__":
    main()

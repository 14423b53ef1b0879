"""Drives a running chorus 0.2.0 server with the base and the uploads of `exactmerge bench`, in a rush.

    python benchmarks/peer.py http://127.0.0.1:8080 --seed 7

The server must be new, with --min-deltas equal to --sites. Every choice here favours it: uploads are serialized
before the clock starts and not hashed, only a few are in flight at once, and the sites learn of the publish at no
cost. Only a sample of the sites downloads the new base and adapter, and its time is scaled up to 99% of all.
"""

import argparse
import asyncio
import json
import math
import secrets
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Barrier
from urllib.request import urlopen

import aiohttp
import numpy as np
import uvloop
from blake3 import blake3
from safetensors.numpy import load, save
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.bench.figures import percentile
from exactmerge.bench.load.shapes import squares
from exactmerge.bench.load.workload import HEAD_RANK, Training, Workload, blank_factors, share_out, site_name

NO_TIMEOUT = aiohttp.ClientTimeout(total=None)


def join(barrier):
    global everyone
    everyone = barrier
    threadpool_limits(1)


def form(data):
    body = aiohttp.FormData()
    body.add_field("file", data, filename="tensors.safetensors")
    return body


def heads_of(work, model_url, round):
    if round == 1:
        return [first_head(*work.shapes[matrix], HEAD_RANK, matrix) for matrix in range(work.matrices)]
    with urlopen(f"{model_url}/latest") as response:
        adapter = load(response.read())
    return [
        Head(*(adapter[f"{matrix.module}.lora_{side}.weight"].astype(BFLOAT16) for side in "BA"))
        for matrix in work.layout.matrices
    ]


def adapter_file(training, starts, site):
    work, tensors = training.workload, {}
    for index, matrix in enumerate(work.layout.matrices):
        factors = training.train(index, site, starts[index], blank_factors(work.shapes[index], int(work.ranks[site])))
        # The server knows no scale, so it goes into B. That is exact.
        tensors[f"{matrix.module}.lora_B.weight"] = factors.b * np.float32(factors.scale)
        tensors[f"{matrix.module}.lora_A.weight"] = factors.a
    return save(tensors)


async def in_turns(count, items, job):
    connector = aiohttp.TCPConnector(limit=count)
    async with aiohttp.ClientSession(connector=connector, timeout=NO_TIMEOUT, raise_for_status=True) as session:
        return await asyncio.gather(*(job(session, item) for item in items))


def upload_share(args, work, model_url, round, process):
    """When this process began, and for each of its uploads when it was answered and whether it ended the round."""
    training = Training(work, round)
    starts = [training.start(matrix, head) for matrix, head in enumerate(heads_of(work, model_url, round))]
    files = {site: adapter_file(training, starts, site) for site in share_out(work.sites, process, args.processes)}

    async def upload(session, site):
        query = {"client_id": site_name(site), "dataset_size": int(work.examples[site])}
        async with session.post(f"{args.url}/rounds/{round - 1}/deltas", params=query, data=form(files[site])) as reply:
            merged = (await reply.json())["aggregated"]
        return time.time(), merged

    everyone.wait()
    return time.time(), uvloop.run(in_turns(args.in_flight, files, upload))


def download_share(args, model_url, process):
    """When this process began, and for each of its sites when it was done, its bytes and their hash."""

    async def download(session, _):
        hasher, size = blake3(), 0
        for name in ("base-weights", "latest"):
            async with session.get(f"{model_url}/{name}", read_bufsize=1 << 18) as reply:
                async for chunk in reply.content.iter_any():
                    hasher.update(chunk)
                    size += len(chunk)
        return time.time(), size, hasher.hexdigest()

    everyone.wait()
    return time.time(), uvloop.run(in_turns(args.in_flight, share_out(args.sample, process, args.processes), download))


def on_all(pool, args, share, *arguments):
    results = [job.result() for job in [pool.submit(share, args, *arguments, at) for at in range(args.processes)]]
    return min(began for began, _ in results), [record for _, records in results for record in records]


def one_round(pool, args, work, model_url, round):
    started, answers = on_all(pool, args, upload_share, work, model_url, round)
    published = [at for at, merged in answers if merged]
    if not published:
        raise SystemExit("the round did not close; start the server with --min-deltas equal to --sites")
    began, downloads = on_all(pool, args, download_share, model_url)
    if len({(size, digest) for _, size, digest in downloads}) != 1:
        raise SystemExit("the sites downloaded different bytes")
    to_publish_s, sample_s = min(published) - started, max(at for at, _, _ in downloads) - began
    return {
        "round": round,
        "acknowledgement_p99_s": percentile([at - started for at, _ in answers], 99),
        "first_upload_to_publish_s": to_publish_s,
        "last_answer_to_publish_s": min(published) - max(at for at, merged in answers if not merged),
        "download_bytes_a_site": downloads[0][1],
        "sample_sites": args.sample,
        "sample_s": sample_s,
        "turnaround_p99_s": to_publish_s + sample_s * math.ceil(0.99 * work.sites) / args.sample,
    }


async def send_base(work, model_url):
    base = save({matrix.key: work.base(index) for index, matrix in enumerate(work.layout.matrices)})
    async with aiohttp.ClientSession(timeout=NO_TIMEOUT, raise_for_status=True) as session:
        await session.post(f"{model_url}/base-weights", data=form(base))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    for name, default in (("sites", 2000), ("matrices", 28), ("width", 1024), ("rounds", 2), ("processes", 8)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--sample", type=int, default=128, help="sites that download")
    parser.add_argument("--in-flight", type=int, default=2, help="requests at once from each process")
    parser.add_argument("--residual", type=float, default=1e-5)
    parser.add_argument("--seed", type=int, default=secrets.randbits(48))
    args = parser.parse_args()
    args.sample = min(args.sample, args.sites)

    work = Workload(args.sites, squares(args.matrices, args.width), args.residual, args.seed)
    with urlopen(f"{args.url}/health") as response:
        model_url = f"{args.url}/models/{json.load(response)['model_id']}"
    uvloop.run(send_base(work, model_url))
    with ProcessPoolExecutor(args.processes, initializer=join, initargs=(Barrier(args.processes),)) as pool:
        for round in range(1, args.rounds + 1):
            figures = one_round(pool, args, work, model_url, round)
            print(json.dumps({"seed": args.seed, **figures}), flush=True)
    print(f"turnaround p99 {figures['turnaround_p99_s']:.3f} s (round {args.rounds}, downloads scaled up)")


if __name__ == "__main__":
    main()

"""Times a real site: its first pull, then one new version at a time.

    python -m benchmarks.pull --dir /scratch --matrices 224 --cores 4 --mbit 100

The first site is the `exactmerge pull` command. The second is a process that keeps the weights in memory and updates
them through `Site.fetch`, as a Learner does. The versions come from a plain server in this process, so that only the
site needs disk: 3.5 times the model. Its matrices differ only in their dither, which a site cannot take advantage of.
After the first pull, --mbit and --round-trip-ms make it pace and delay its answers. That shows gaps between requests,
but not TCP's own behaviour.
"""

import argparse
import asyncio
import math
import multiprocessing
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from aiohttp import web

from benchmarks.codec import bench_updates
from exactmerge import Site
from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head
from exactmerge.arithmetic.starts import share
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import encode_head_patch
from exactmerge.codec.patch import encode_grid, encode_patch, plain_grid
from exactmerge.formats.api import Latest
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout, Matrix, Tensor
from exactmerge.formats.manifest import EMPTY, Manifest, Origin, Piece, Result
from exactmerge.formats.names import new_site_token
from exactmerge.formats.pack import digest

SHARD_MATRICES = 56
BLOCK_BYTES = 1 << 18
TOKEN = new_site_token("m", "s")


def make_layout(matrices, width):
    specs = [
        Matrix(f"layers.{i}.proj.weight", f"layers.{i}.proj", "linear", "BF16", width, width) for i in range(matrices)
    ]
    files = [f"model-{i // SHARD_MATRICES}.safetensors" for i in range(matrices)]
    tensors = [Tensor(spec.key, "BF16", spec.stored_shape, file) for spec, file in zip(specs, files, strict=True)]
    return Layout(tensors=tuple(tensors), files=(), matrices=tuple(specs))


def make_versions(args):
    """For each version and matrix: its result, and its pieces. The first has had one round already."""
    original = (0.02 * np.random.default_rng(0).standard_normal((args.width, args.width))).astype(BFLOAT16)
    update, rounds = bench_updates(args.width, 40, args.rms), []
    head, residual, base = first_head(args.width, args.width, 64, 0), None, original.tobytes()
    for number in range(1, args.repeats + 2):
        mean, last = update(number, head), head
        scale = Scale(norm(mean), typical_step(norm(original), original.size, BFLOAT16))
        head, residual = advance(head, residual, mean, number, scale=scale)
        rounds.append((head, residual, {"head": encode_head(head), "head_patch": encode_head_patch(last, head)}))
    fixed = {"blob": "", "base": Piece(len(base), digest(base)), "residual": EMPTY, "patch": EMPTY, "head_norm": 1.0}

    def history(matrix):
        last, found = None, []
        for head, residual, heads in rounds:
            grid = share(original, residual, head, last, BFLOAT16, matrix)
            pieces = {**heads, "grid": encode_grid(grid, matrix)}
            pieces |= {"patch": encode_patch(last, grid, matrix)} if last else {}
            listed = fixed | {kind: Piece(len(data), digest(data)) for kind, data in pieces.items()}
            found.append((Result(**listed, grid_hash=digest(*plain_grid(grid))), pieces | {"base": base}))
            last = grid
        return found

    with ThreadPoolExecutor() as pool:
        return list(zip(*pool.map(history, range(args.matrices)), strict=True))


class Server:
    def __init__(self, args):
        self.version = 0
        self.mbit, self.round_trip_s = args.mbit, args.round_trip_ms / 1000
        self.link_free_at = self.last_byte_at = 0.0
        self.versions = make_versions(args)
        layout = make_layout(args.matrices, args.width)
        self.origin = encode(Origin(model="m", model_id="0" * 16, layout=layout, norms=(), fixed=()))
        self.manifests = []
        for version, matrices in enumerate(self.versions):
            manifest = Manifest(
                model="m",
                version=version,
                origin=digest(self.origin),
                parent=digest(self.manifests[-1]) if version else None,
                matrices=tuple(result for result, _ in matrices),
            )
            self.manifests.append(encode(manifest))

    async def answer(self, request):
        *_, version, name = request.path.split("/")
        await asyncio.sleep(self.round_trip_s if self.version else 0)
        if name == "latest":
            kept = list(range(self.version + 1))
            return web.Response(
                body=encode(Latest(self.version, digest(self.manifests[self.version]), True, None, kept))
            )
        if name in ("origin", "live"):
            return web.Response(body=self.origin)
        if name == "manifest":
            return web.Response(body=self.manifests[int(version)])
        start, stop = request.http_range.start, request.http_range.stop
        response = web.StreamResponse(status=206, headers={"Content-Range": f"bytes {start}-{stop - 1}/*"})
        response.content_length = stop - start
        await response.prepare(request)
        for _, pieces in self.versions[int(version)]:
            piece = memoryview(pieces[name])
            wanted = piece[max(start, 0) : max(stop, 0)]
            start, stop = start - len(piece), stop - len(piece)
            for offset in range(0, len(wanted), BLOCK_BYTES):
                await self.pace(len(block := wanted[offset : offset + BLOCK_BYTES]))
                await response.write(block)
                self.last_byte_at = time.monotonic()
        return response

    async def pace(self, size):
        if self.version and self.mbit < math.inf:
            self.link_free_at = max(self.link_free_at, time.monotonic()) + 8e-6 * size / self.mbit
            await asyncio.sleep(self.link_free_at - time.monotonic())


def pull(url, folder, args):
    """Returns what it used."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    command = [sys.executable, "-m", "exactmerge", "pull", "--url", url, "--token", TOKEN, "--rank", str(args.rank)]
    subprocess.run([*command, "--out", folder], check=True, stdout=subprocess.DEVNULL)
    return before, resource.getrusage(resource.RUSAGE_CHILDREN)


def fetch(url, folder, args, state={}):  # noqa: B006
    def each(matrix, change, head):
        if moved := change.sparse():
            weights[matrix].reshape(-1)[moved[0]] = moved[1]
        elif change.changed:
            weights[matrix] = change.whole()

    before, weights = resource.getrusage(resource.RUSAGE_SELF), state.setdefault("weights", {})
    state["version"] = Site(url, TOKEN, folder, progress=False).fetch(since=state.get("version"), each=each)
    return before, resource.getrusage(resource.RUSAGE_SELF)


async def follow(site, action, server, url, args):
    lags = []
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        for server.version in range(args.repeats + 1):
            os.sync()
            await asyncio.sleep(args.pause)
            began = time.monotonic()
            before, after = await asyncio.to_thread(site.apply, action, (url, Path(folder), args))
            lags.append(time.monotonic() - server.last_byte_at)
            link = Path(folder, ".exactmerge/current")
            tidying = f" ({time.time() - link.lstat().st_mtime:.2f} s since the switch)" if action is pull else ""
            print(
                f"{action.__name__} {server.version}: {time.monotonic() - began:.2f} s, "
                f"{lags[-1]:.2f} s after the last byte{tidying}, "
                f"{after.ru_utime - before.ru_utime:.1f} s user, {after.ru_stime - before.ru_stime:.1f} s system, "
                f"{after.ru_maxrss / 1024:.0f} MiB peak, "
                f"{512e-6 * (after.ru_oublock - before.ru_oublock):.0f} MB written",
                flush=True,
            )
    print(f"ready after the last byte: median {statistics.median(lags[1:]):.2f} s, worst {max(lags[1:]):.2f} s")


async def main(args):
    cores = sorted(os.sched_getaffinity(0))[-args.cores :]
    # Started before this process grows, since a child's peak memory includes that of its parent.
    with multiprocessing.Pool(1, os.sched_setaffinity, (0, cores)) as site:
        server = Server(args)
        runner = web.ServerRunner(web.Server(server.answer, access_log=None))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        for action in map({"pull": pull, "fetch": fetch}.get, args.sites):
            await follow(site, action, server, f"http://127.0.0.1:{runner.addresses[0][1]}", args)
        await runner.cleanup()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", help="for the site's workspace")
    parser.add_argument("--sites", nargs="+", choices=["pull", "fetch"], default=["pull", "fetch"])
    parser.add_argument("--matrices", type=int, default=28)
    parser.add_argument("--width", type=int, default=4096)
    parser.add_argument("--rms", type=float, default=1e-5, help="of each round's residual, on weights of 0.02")
    parser.add_argument("--rank", type=int, default=16)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pause", type=float, default=0, help="seconds before each version, for the disk to settle")
    parser.add_argument("--mbit", type=float, default=math.inf)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    asyncio.run(main(parser.parse_args()))

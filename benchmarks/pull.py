"""Times a real site: its first pull, then one new version at a time.

    python -m benchmarks.pull --dir /scratch --model 27b --layers 4 --cores 8 --mbit 100

--sites names who takes the versions: the `pull` command, a process that keeps the weights in arrays and uses `fetch`,
a `learner` on the CPU, or the commands `export` and `export --lora 64` (`lora`), which take only the last. The versions
come from a plain server in this process, so that only the site needs disk: 3.5 times the model. Tiles of one shape
differ only in their dither, which a site cannot take advantage of. After the first pull, --mbit and --round-trip-ms
make the server pace and delay its answers. That shows gaps between requests, but not TCP's own behaviour.
"""

import argparse
import asyncio
import contextlib
import functools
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
import psutil
from aiohttp import web

from benchmarks.finishing import HEAD_RMS, RESIDUAL_STEP, WEIGHT_RMS, Adding
from exactmerge import Site
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.bench.load.shapes import GEMMA_27B, LLAMA_8B, LLAMA_70B, squares
from exactmerge.client.tiles import head_of
from exactmerge.codec.finishing import finish_tile
from exactmerge.codec.shard import grid_of
from exactmerge.formats.api import Latest
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout, Matrix, Tensor
from exactmerge.formats.manifest import KINDS, Manifest, Origin
from exactmerge.formats.names import new_site_token
from exactmerge.formats.pack import digest
from exactmerge.server.merger import packing

LAYERS = {
    "squares": squares(7, 4096),
    "8b": LLAMA_8B[0],
    "27b": GEMMA_27B[0],
    "70b": LLAMA_70B[0],
    "experts": ((768, 2048), (768, 2048), (2048, 768)) * 128,  # of Qwen3-30B-A3B
}
FILE_BYTES, BLOCK_BYTES, HEAD_RANK = 5 * 10**9, 1 << 18, 64
TOKEN = new_site_token("m", "s")


def make_layout(shapes):
    specs = [Matrix(f"layers.{i}.weight", f"layers.{i}", "linear", "BF16", *shape) for i, shape in enumerate(shapes)]
    files = [f"model-{end // FILE_BYTES}.safetensors" for end in np.cumsum([spec.size for spec in specs])]
    tensors = [Tensor(spec.key, "BF16", spec.stored_shape, file) for spec, file in zip(specs, files, strict=True)]
    return Layout(tensors=tuple(tensors), files=(), matrices=tuple(specs)).sharded()


@functools.cache
def make_heads(rows, columns, count):
    """Each version's, and its code. Their values are on a grid and move by a few steps, as real ones do."""
    random, heads = np.random.default_rng(0), []
    sizes = [(HEAD_RMS * (columns / HEAD_RANK) ** 0.5, (rows, HEAD_RANK)), (columns**-0.5, (HEAD_RANK, columns))]
    factors = [(2.0 ** round(math.log2(rms / 32)), random.normal(0, 32, shape)) for rms, shape in sizes]
    for _ in range(count):
        factors = [(step, np.rint(counts + random.normal(0, 2.5, counts.shape)) + 0.0) for step, counts in factors]
        head = Head(*((step * counts).astype(BFLOAT16) for step, counts in factors))
        heads.append((head, packing.coded_head(head, heads[-1][0] if heads else None)))
    return heads


def make_versions(layout, args):
    """For each version and shard: its result, and its pieces. The first has had --age rounds already."""
    random, count, most = np.random.default_rng(0), args.repeats + 1, max(tile.weights for tile in layout.tiles)
    weights = (WEIGHT_RMS * random.standard_normal(most)).astype(BFLOAT16)
    noise = np.rint(random.standard_normal(most + count) * (args.rms / RESIDUAL_STEP)) * RESIDUAL_STEP
    moves, shared = [noise * round(args.age**0.5), *(noise[number:] for number in range(1, count))], {}
    heads = [make_heads(spec.rows, spec.columns, count) for spec in layout.matrices]

    def tile_history(tile):
        original, pieces = weights[: tile.weights].reshape(tile.shape), {"grid": b"", "residual": b""}
        for move, (head, _) in zip(moves, heads[tile.matrix], strict=True):
            before = original, pieces["residual"], grid_of(pieces["grid"], tile)
            move = Adding(move[: tile.weights].reshape(tile.shape))
            pieces, grid_hash, *_ = finish_tile(*before, move, head_of(head, tile), BFLOAT16, tile.number)
            yield packing.CodedTile(original, pieces, grid_hash, update_norm=0.0, error=0.0)

    def history(shard):
        tiles, found = [list(tile_history(tile)) for tile in shard.tiles], []
        first = packing.pack_first([], [tile[0].original for tile in tiles])
        for number in range(count):
            coded = [heads[matrix][number][1] for matrix in shard.heads], [tile[number] for tile in tiles]
            made = packing.pack(*coded, packing.Parent(first.result.base, first.result.base, serves_raw=False))
            pieces = dict(zip(KINDS, made.parts, strict=True)) | {"base": first.parts[KINDS.index("base")]}
            once = {kind: shared.setdefault(made.result.piece(kind), data) for kind, data in pieces.items()}
            found.append((made.result, once))
        return found

    with ThreadPoolExecutor(args.cores) as pool:
        return list(zip(*pool.map(history, layout.shards), strict=True))


class Server:
    def __init__(self, args):
        self.version = 0
        self.mbit, self.round_trip_s = args.mbit, args.round_trip_ms / 1000
        self.link_free_at = self.last_byte_at = 0.0
        layout = make_layout(LAYERS[args.model] * args.layers)
        self.versions = make_versions(layout, args)
        self.origin = encode(Origin(model="m", model_id="0" * 16, layout=layout, norms=(), fixed=()))
        self.manifests = []
        for version, shards in enumerate(self.versions):
            manifest = Manifest(
                model="m",
                version=version,
                origin=digest(self.origin),
                parent=digest(self.manifests[-1]) if version else None,
                shards=tuple(result for result, _ in shards),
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


def command(url, *words):
    """Returns what it used."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    words = [sys.executable, "-m", "exactmerge", *words, "--url", url, "--token", TOKEN]
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
    return before, resource.getrusage(resource.RUSAGE_CHILDREN)


def pull(url, folder, args):
    return command(url, "pull", "--rank", str(args.rank), "--out", folder)


def export(url, folder, args):
    return command(url, "export", "m", "--out", folder / "out")


def lora(url, folder, args):
    return command(url, "export", "m", "--out", folder / "out", "--lora", "64")


def learner(url, folder, args, state={}):  # noqa: B006
    import torch
    from safetensors.torch import load_file

    from exactmerge.train import Learner

    def load(files):
        shapes = LAYERS[args.model] * args.layers
        layers = (torch.nn.Linear(columns, rows, bias=False, device="meta") for rows, columns in shapes)
        model = torch.nn.ModuleDict({"layers": torch.nn.ModuleList(layers)})
        for path in files.glob("*.safetensors"):
            model.load_state_dict(load_file(path), strict=False, assign=True)
        return model

    before = resource.getrusage(resource.RUSAGE_SELF)
    if not state:
        state["learner"] = Learner(Site(url, TOKEN, folder, progress=False), args.rank, load=load)
    state["learner"].load_newest()
    return before, resource.getrusage(resource.RUSAGE_SELF)


def fetch(url, folder, args, state={}):  # noqa: B006
    def each(matrix, change, head):
        if moved := change.sparse():
            weights[matrix].reshape(-1)[moved[0]] = moved[1]
        elif change.changed:
            weights[matrix] = change.whole()

    before, weights = resource.getrusage(resource.RUSAGE_SELF), state.setdefault("weights", {})
    state["version"] = Site(url, TOKEN, folder, progress=False).fetch(since=state.get("version"), each=each)
    return before, resource.getrusage(resource.RUSAGE_SELF)


SITES = {action.__name__: action for action in (pull, fetch, learner, export, lora)}


def site_cores(args):
    return sorted(os.sched_getaffinity(0))[-args.cores :]


def idle_s(args):
    times = psutil.cpu_times(percpu=True)
    return sum(times[core].idle + times[core].iowait for core in site_cores(args))


async def follow(site, action, server, url, args):
    lags = []
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        for server.version in range(args.repeats if action in (export, lora) else 0, args.repeats + 1):
            os.sync()
            await asyncio.sleep(args.pause)
            began, idled_s = time.monotonic(), idle_s(args)
            before, after = await asyncio.to_thread(site.apply, action, (url, Path(folder), args))
            lags.append(time.monotonic() - server.last_byte_at)
            link = Path(folder, ".exactmerge/current")
            tidying = f" ({time.time() - link.lstat().st_mtime:.2f} s since the switch)" if action is pull else ""
            print(
                f"{action.__name__} {server.version}: {time.monotonic() - began:.2f} s, "
                f"{lags[-1]:.2f} s after the last byte{tidying}, "
                f"{after.ru_utime - before.ru_utime:.1f} s user, {after.ru_stime - before.ru_stime:.1f} s system, "
                f"{idle_s(args) - idled_s:.1f} s idle, {after.ru_maxrss / 1024:.0f} MiB peak, "
                f"{512e-6 * (after.ru_oublock - before.ru_oublock):.0f} MB written",
                flush=True,
            )
    if lags[1:]:
        print(f"ready after the last byte: median {statistics.median(lags[1:]):.2f} s, worst {max(lags[1:]):.2f} s")


async def main(args):
    cores = site_cores(args)
    # Started before this process grows, since a child's peak memory includes that of its parent.
    with contextlib.ExitStack() as stack:
        sites = [stack.enter_context(multiprocessing.Pool(1, os.sched_setaffinity, (0, cores))) for _ in args.sites]
        server = Server(args)
        runner = web.ServerRunner(web.Server(server.answer, access_log=None))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        for site, action in zip(sites, map(SITES.get, args.sites), strict=True):
            await follow(site, action, server, f"http://127.0.0.1:{runner.addresses[0][1]}", args)
        await runner.cleanup()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", help="for the site's workspace")
    parser.add_argument("--sites", nargs="+", choices=SITES, default=["pull", "fetch"])
    parser.add_argument("--model", choices=LAYERS, default="squares", help="whose shapes the layers have")
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--age", type=int, default=1, help="rounds that the first version has had")
    parser.add_argument("--rms", type=float, default=1e-5, help="of each round's residual, on weights of 0.02")
    parser.add_argument("--rank", type=int, default=16)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pause", type=float, default=0, help="seconds before each version, for the disk to settle")
    parser.add_argument("--mbit", type=float, default=math.inf)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    asyncio.run(main(parser.parse_args()))

"""Times whole pushes of one real site to a local node: rounded, lossless and uncoded, in turns.

    python -m benchmarks.push [--matrices 224] [--ranks 4 16 64] [--mbit 1000] [--cores 4]

A push reads and decodes its heads, codes, writes its outbox and sends, and ends with the node's receipt.
"""

import argparse
import contextlib
import os
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
from safetensors.numpy import save_file

from benchmarks.uploads import WIDTH, trained
from exactmerge import Admin, Site
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.load.pacing import pacing
from exactmerge.codec import change
from exactmerge.deploy.local import down, up

WAYS = ("within 0.1", "lossless", "uncoded")


def push(site, records, stamp, way, link):
    """Its seconds, and its upload's size."""
    site.transport.traces.append(pacing(link))
    site.latest()
    # A site has no switch for this, since it sends a plain record only where no code is shorter.
    with mock.patch.object(change, "can_code", lambda *_: False) if way == "uncoded" else contextlib.nullcontext():
        began = time.monotonic()
        receipt = site.push_factors(records, 10, stamp, exact=way != "within 0.1")
        took_s = time.monotonic() - began
    size = len(site.workspace.outbox.read(receipt.round, receipt.upload))
    site.workspace.outbox.discard(receipt.round, receipt.upload)
    return took_s, size


def measure(cluster, admin, folder, args):
    link, random = SiteLink(args.mbit, args.mbit, 0), np.random.default_rng(0)
    count = 1 + len(args.ranks) * len(WAYS) * args.repeats
    tokens = iter(admin.add_sites("m", [f"site{number}" for number in range(count)]).values())
    with Site(cluster.url, next(tokens), folder, ca=cluster.ca, progress=False) as first:
        version = first.fetch()
        heads = [version.head(matrix) for matrix in range(args.matrices)]
    for rank in args.ranks:
        runs = {way: [] for way in WAYS}
        for way in WAYS * args.repeats:
            records = [trained(head, rank, random, np.float32, matrix) for matrix, head in enumerate(heads)]
            os.sync()
            with Site(cluster.url, next(tokens), folder, ca=cluster.ca, progress=False) as site:
                runs[way].append(push(site, records, version.stamp(rank), way, link))
        for way, found in runs.items():
            seconds, (size, *_) = zip(*found, strict=True)
            print(
                f"rank {rank}, {way}: {size / 1e6:.1f} MB, median {statistics.median(seconds):.2f} s, "
                f"worst {max(seconds):.2f} s; the link needs {link.upload_s(size):.2f} s",
                flush=True,
            )


def main(args):
    with tempfile.TemporaryDirectory(dir=args.dir) as name:
        folder, cores = Path(name), sorted(os.sched_getaffinity(0))
        (folder / "base").mkdir()
        weights = np.random.default_rng(0).normal(0, 0.02, (WIDTH, WIDTH)).astype(BFLOAT16)
        tensors = {f"layers.{matrix}.q_proj.weight": weights for matrix in range(args.matrices)}
        save_file(tensors, base := folder / "base/model.safetensors")
        try:
            os.sched_setaffinity(0, cores[: -args.cores] or cores)
            cluster = up(folder / "cluster", nodes=1, tls=True)
            with Admin(cluster.url, cluster.admin_token, ca=cluster.ca) as admin:
                admin.create_model("m", base=base.parent, min_sites=1, upload_tolerance=0.1, allow_unverified=True)
                base.unlink()
                os.sched_setaffinity(0, cores[-args.cores :])
                measure(cluster, admin, folder / "site", args)
        finally:
            down(folder / "cluster")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", help="for the node and the site, which need 3 times the model")
    parser.add_argument("--ranks", type=int, nargs="+", default=[4, 16, 64])
    for option, default in (("--matrices", 224), ("--mbit", 1000), ("--cores", 4), ("--repeats", 3)):
        parser.add_argument(option, type=int, default=default)
    main(parser.parse_args())

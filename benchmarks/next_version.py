"""Times how long each kind of site waits for the next version, from the round's close until it can train.

    python -m benchmarks.next_version [--layers 2] [--move 3e-5] [--rounds 3]

One node merges a Llama of width 2,048 from eight synthetic sites. Each kind of site has rounds of its own, and pauses
before each as if it trained. `command` is `exactmerge pull` alone, and `wait` is `exactmerge pull --wait`.
"""

import argparse
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
import transformers

from exactmerge import Admin, Factors, Site
from exactmerge.deploy.local import down, up
from exactmerge.train import Learner

SITES, RANK, WIDTH = 8, 16, 2048
KINDS = ("learner", "site", "wait", "command")


def cpu_s():
    return time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def push_all(sites, move, random):
    """Fresh adapters, whose mean has entries of this size."""
    version = sites[0].fetch()
    sites[0].close()
    for site in sites:
        shapes = [((spec.rows, RANK), (RANK, spec.columns)) for spec in version.layout.matrices]
        scale = move * (SITES / RANK) ** 0.5
        records = [Factors(*(random.standard_normal(side, np.float32) for side in pair), scale, 0) for pair in shapes]
        site.push_factors(records, 10, version.stamp(0), assume_start=True)
        site.close()


def taker(kind, url, token, folder):
    """A function that is called before the pause, and returns one that ends when the site is ready."""
    if kind in ("learner", "site"):
        site = Site(url, token, folder, progress=False)
        take = Learner(site, rank=RANK).load_newest if kind == "learner" else lambda: site.pull(RANK)
        take()
        return lambda: take
    words = [sys.executable, "-m", "exactmerge", "pull", "--url", url, "--token", token, "--out", folder]
    subprocess.run(words, stdout=subprocess.DEVNULL, check=True)
    if kind == "wait":
        return lambda: subprocess.Popen([*words, "--wait"], stdout=subprocess.DEVNULL).wait
    return lambda: lambda: subprocess.call(words, stdout=subprocess.DEVNULL)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layers", type=int, default=2)
    parser.add_argument("--move", type=float, default=3e-5)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--pause", type=float, default=4.0, help="seconds")
    parser.add_argument("--kinds", nargs="+", default=KINDS, choices=KINDS)
    args, random = parser.parse_args(), np.random.default_rng(0)
    sizes = {"hidden_size": WIDTH, "intermediate_size": 4 * WIDTH, "num_attention_heads": 16, "vocab_size": 256}
    config = transformers.LlamaConfig(num_hidden_layers=args.layers, **sizes)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained(folder / "base")
        cluster = up(folder / "cluster", nodes=1)
        try:
            admin = Admin(cluster.url, cluster.admin_token, progress=False)
            admin.create_model("m", folder / "base", min_sites=1, max_rank=RANK)
            tokens = admin.add_sites("m", [*args.kinds, *map(str, range(SITES))])
            sites = [Site(cluster.url, tokens[str(at)], folder / "others", progress=False) for at in range(SITES)]
            for _ in range(2):
                push_all(sites, args.move, random)
                admin.close_round("m", wait=True)
            for kind in args.kinds:
                begin, took = taker(kind, cluster.url, tokens[kind], folder / kind), []
                for _ in range(args.rounds):
                    take = begin()
                    push_all(sites, args.move, random)
                    time.sleep(args.pause)
                    os.sync()
                    closed_at = time.monotonic()
                    admin.close_round("m", wait=True)
                    published_at, began_cpu_s = time.monotonic(), cpu_s()
                    take()
                    now = time.monotonic()
                    took.append((now - closed_at, now - published_at, cpu_s() - began_cpu_s))
                whole, own, cpu = map(statistics.median, zip(*took, strict=True))
                print(f"{kind}: ready {whole:.2f} s after the close, {own:.2f} after the publish, {cpu:.2f} CPU s")
                del begin, take
        finally:
            down(folder / "cluster")


if __name__ == "__main__":
    main()

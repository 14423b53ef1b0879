"""Milliseconds to finish a matrix on one thread, on eight, and in eight workers: python finishing.py 576 1024 4096

Run it from the repository's root, with that on PYTHONPATH. Each figure is the median of three.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.arithmetic import make_sites
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.codec.head import decode_head
from exactmerge.codec.patch import decode_grid
from exactmerge.codec.residual import unpack_residual
from exactmerge.formats.manifest import KINDS, Piece
from exactmerge.server.merger.results import SiteState, Weights, from_sum
from exactmerge.server.node.tuning import tune_process
from exactmerge.server.workers import Workers


def work_of(sites, earlier):
    total = Accumulator(earlier[0].head, 1)
    total.add_all(sites)
    return partial(from_sum, total, sum(weight for _, weight in sites), map, 1, *map(copy, earlier), 0)


def fourth_round(side):
    random, piece = np.random.default_rng(0), Piece(1, "")
    original = random.normal(0, 0.02, (side, side)).astype(BFLOAT16)
    head, residual, grid = first_head(side, side, 64, 0), None, None
    for _ in range(4):
        sites = make_sites(random, head, 20, step=0.05)
        earlier = Weights(head, residual, grid), SiteState(original, piece, piece, head, grid, BFLOAT16)
        made = work_of(sites, earlier)()
        parts = dict(zip(KINDS, made.parts, strict=True))
        head, grid = decode_head(parts["head"], side, side, 64), decode_grid(parts["grid"], side, side, 0)
        residual = unpack_residual(parts["residual"], side * side).reshape(side, side)
    return sites, earlier, made.header.name


def milliseconds(threads, workers, sites, earlier, name):
    work = [work_of(sites, earlier) for _ in range(threads if earlier[1].original.size > 1 << 22 else 4 * threads)]
    with ThreadPoolExecutor(threads) as pool:
        began = time.perf_counter()
        assert set(pool.map(lambda one: workers.call(one).header.name, work)) == {name}
        return (time.perf_counter() - began) / len(work) * 1e3


if __name__ == "__main__":
    threadpool_limits(1)
    tune_process()
    ways = {"1 thread": (1, Workers()), "8 threads": (8, Workers()), "8 workers": (8, Workers(8))}
    for side in map(int, sys.argv[1:]):
        case = fourth_round(side)
        times = {name: np.median([milliseconds(*way, *case) for _ in range(3)]) for name, way in ways.items()}
        print(side, case[2][:8], ", ".join(f"{name} {each:.1f}" for name, each in times.items()))

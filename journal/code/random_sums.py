"""Random rounds through the accumulator, against float64. python journal/code/random_sums.py FIRST_SEED SECONDS

A sum that is wrong but not trusted would be redone in float64 and pass unseen, so that counts as a failure too.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.counts import Counts, Units
from tests.arithmetic import twin

SIDES = [17, 31, 33, 63, 65, 127, 129, 255, 257, 511, 1023, 1024, 1025, 2049, 5376, 6145, 12289, 21504, 28672, 128256]
RANKS = [[1], [256], [4, 8, 16, 32, 64], [1, 255, 256], [7, 33, 129]]


def values(rng, style, shape):
    spread = [3, 21, 30, 60][style % 4]
    found = (rng.standard_normal(shape, np.float32) * spread).clip(-127, 127).astype(np.int8)
    if style in (4, 5):  # A few huge lines, which the sample that chooses Strassen's method misses.
        found[:, rng.integers(shape[1], size=3)] = rng.choice([-127, 127], 3)
    if style in (6, 7):  # The largest counts, but where that sample looks.
        found[:] = rng.choice([-127, 127], (1, shape[1]) if style == 6 else (1, 1))
        found[:, :: -(-shape[1] // 16) | 1] = 1
    return found


def sites_for(rng, head, shape):
    left = int(min(rng.choice([300, 3100, 12000, 40000]), 3e7 / sum(shape), 2e10 / np.prod(shape)))
    ranks, styles = RANKS[rng.integers(len(RANKS))], rng.integers(8, size=rng.integers(1, 3))
    sizes, weights, floats = rng.choice([0, 0.3, 1, 3]), rng.choice([0, 0.5, 2, 8]), rng.choice([0, 0, 0.1])
    for _ in range(6000):
        rank, weight = int(rng.choice(ranks)), int(min(rng.lognormal(7, weights), 1e12 - 1)) + 1
        if rng.random() < floats:
            yield twin.trained(rng, head, rank), weight
        else:
            units = Units.holding(*1e-3 * rng.lognormal(0, sizes, (2, rank)), weight)
            sides = (values(rng, rng.choice(styles), (rank, length)) for length in shape)
            yield Counts(*sides, units, int(rng.choice([0, min(rank, head.rank)]))), weight
        if (left := left - rank) < 0:
            return


def exact_sum(sites, head):
    total, pulled = 0.0, np.zeros(head.rank)
    counted = [(one, weight) for one, weight in sites if isinstance(one, Counts)]
    for first in range(0, len(counted), 32):
        some = [(one.factors(head), weight) for one, weight in counted[first : first + 32]]
        total += np.hstack([weight * one.b for one, weight in some]) @ np.vstack([one.a for one, _ in some])
    for one, weight in counted:
        pulled[: one.start_rank] += weight
    total -= twin.wide(head.b) * pulled @ twin.wide(head.a)
    return total + sum(weight * twin.update(one, head) for one, weight in sites if not isinstance(one, Counts))


def check(seed, pool):
    rng = np.random.default_rng(seed)
    while np.prod(shape := tuple(rng.choice(SIDES, 2).tolist())) > 7e6:
        pass
    head = twin.random_head(rng, shape, rng.choice([4, 64, 256]), rng.choice([0, 1e-2, 1]))
    sites = list(sites_for(rng, head, shape))
    weight = sum(weight for _, weight in sites)
    exact = exact_sum(sites, head) / weight
    edges = sorted({0, shape[0], *rng.integers(shape[0], size=rng.integers(4)).tolist()})
    tiles = list(itertools.starmap(range, itertools.pairwise(edges)))
    tiles, makes_head = tiles[rng.integers(len(tiles)) :: rng.integers(1, 3)], bool(rng.integers(2))
    worst = 0.0
    for kernel in range(1, _integers.IS_AVAILABLE + 1):
        _integers.use(kernel)
        total, wave = Accumulator(head, seed, False, tiles, makes_head), int(rng.choice([1, 24, 10**6]))
        for first in range(0, len(sites), wave):
            total.add_all(sites[first : first + wave], pool.map)
        total.close(weight)
        calls = [pool.submit(total.complete, tile) for tile in tiles[::2]]
        for call in calls + [pool.submit(total.next_head, 1e-4)] * makes_head if makes_head else calls:
            call.result()
        for tile in tiles:
            mean, own = total.mean(tile), exact[tile.start : tile.stop]
            worst = max(worst, error := twin.size(mean.update - own) / twin.size(own))
            if not (mean.trusted and error < 5e-7):
                print("FAILED", seed, shape, tile, kernel, mean.trusted, mean.error, error, flush=True)
    return worst


if __name__ == "__main__":
    seeds, end = itertools.count(int(sys.argv[1])), time.monotonic() + float(sys.argv[2])
    with ThreadPoolExecutor(3) as threads:
        errors = [check(seed, threads) for seed in itertools.takewhile(lambda _: time.monotonic() < end, seeds)]
    print(len(errors), "rounds, with a largest error of", max(errors))

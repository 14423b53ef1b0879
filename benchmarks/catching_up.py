"""What a site pays for missed rounds, by each way there is. Every syndrome is decoded and compared.

    python -m benchmarks.catching_up [--move 3e-5] [--shape 4096x4096] [--rounds 60]

Sizes are bits a weight, and include the head and the spill. The floor is the entropy of the counts' differences.
"""

import argparse
import time
from collections import Counter

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.deferring import Matrix, sites_of
from exactmerge.arithmetic.grid import HISTORY_BITS
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.bench.load.workload import Workload
from exactmerge.codec.head import encode_head
from exactmerge.codec.patch import encode_grid, hash_of_counts
from exactmerge.codec.syndrome import decode_syndrome, encode_history, encode_syndrome
from exactmerge.formats.shards import Shard, Tile

MISSED = (1, 3, 8, 12, 20)


def caught_up(old, syndrome, shard):
    """The grid, and the bytes that were read for it."""
    decoding, read = decode_syndrome([old], shard, len(syndrome)), 0
    try:
        wanted = next(decoding)
        while True:
            read += len(wanted)
            wanted = decoding.send(syndrome[wanted.start : wanted.stop])
    except StopIteration as end:
        return end.value[0], read


def measure(matrix, sites, rounds, figures):
    """Adds the matrix's bits and nanoseconds to `figures`. `sites` gives a round's updates."""
    grids, shard = {}, Shard(0, range(0), (Tile(0, 0, 0, range(matrix.shape[0]), matrix.shape[1]),), range(1), (), 0)
    for number in range(1, rounds + 1):
        matrix.advance(sites(number))
        if rounds - 1 - number in (-1, *MISSED):
            grids[rounds - 1 - number] = matrix.tiles[0].grid
    new, began = grids.pop(-1), time.thread_time()
    syndrome = encode_syndrome([new], shard)
    figures["all", "ns to make"] += 1e9 * (time.thread_time() - began)

    def bits(kind, count):
        return 8e3 * sum(matrix.figures[f"kB {kind}"][rounds - age] for age in range(count))

    head = 8 * len(encode_head(matrix.head))
    figures["all", "weights"] += shard.weights
    figures["all", "a round"] += sum(bits(kind, 8) for kind in ("patch", "head", "spill")) / 8
    figures["all", "whole"] += 8 * len(encode_grid(new, 0)) + head + bits("spill", 1)
    figures["all", "history"] += 8 * len(encode_history([new], shard))
    for missed, old in grids.items():
        began, rest = time.thread_time(), min(head, bits("head", missed + 1)) + bits("spill", 1)
        found, read = caught_up(old, syndrome, shard)
        figures[missed, "ns to decode"] += 1e9 * (time.thread_time() - began)
        if hash_of_counts(found) != hash_of_counts(new):
            raise SystemExit(f"{missed} missed rounds do not decode")
        _, tallies = np.unique((new.cells >> HISTORY_BITS) - (old.cells >> HISTORY_BITS), return_counts=True)
        figures[missed, "floor"] += tallies @ np.log2(shard.weights / tallies) + rest
        figures[missed, "syndrome"] += 8 * read + rest
        figures[missed, "patches"] += bits("patch", missed + 1) + rest


def report(figures):
    weights, one = figures.pop(("all", "weights")), figures["all", "a round"]
    for row in dict.fromkeys(row for row, _ in figures):
        own = {name: total for (at, name), total in figures.items() if at == row}
        texts = (
            f"{name} {total / weights:.2f}" + f" ({total / one:.1f} rounds)" * (name[:2] != "ns")
            for name, total in own.items()
        )
        print(f"{row}:", ", ".join(texts))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in {"move": 3e-5, "shape": "4096x4096", "rounds": 60}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    args, figures = parser.parse_args(), Counter()
    threadpool_limits(1)
    shape = tuple(map(int, args.shape.split("x")))
    work = Workload(8, (shape,), args.move, seed=1, rank=16, weight_sigma=0.4, age=20)
    matrix = Matrix(work.base(0).astype(np.float32).astype(BFLOAT16), first_head(*shape, 64, 0), BFLOAT16)
    measure(matrix, lambda number: sites_of(work, number, matrix.head), args.rounds, figures)
    report(figures)


if __name__ == "__main__":
    main()

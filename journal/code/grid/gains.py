"""What each part of the download's design gains by itself. journal/grid.md has the results.

python -m journal.code.grid.gains contexts       entropies of one residual's moves, 2048 x 2048
python -m journal.code.grid.gains heads [FOLDER]  the head's rounding, on simulated or recorded updates
"""

import sys
from pathlib import Path

import numpy as np

import exactmerge.arithmetic.head as heads
from benchmarks.codec import bench_updates, play
from exactmerge.arithmetic.types import BFLOAT16

UNIT, MB = 0.02 * 2.0**-7 / 1.36, 224 * 4096**2 / 8e6


def entropy(symbols, contexts=0):
    def total(keys):
        counts = np.unique(keys, return_counts=True)[1]
        return -(counts * np.log2(counts / keys.size)).sum() / keys.size

    contexts = np.broadcast_to(contexts, symbols.shape)
    return total(contexts * 64 + symbols) - total(contexts)


def contexts():
    for name, step in (("dither kept", 2.08 * UNIT), ("dither subtracted", 2.94 * UNIT)):
        random = np.random.default_rng(0)
        dither, residual = random.random(1 << 22), np.zeros(1 << 22)
        counts, age, last = (np.zeros(1 << 22, np.int64) for _ in range(3))
        for number in range(1, 101):
            residual += 1e-5 * random.standard_normal(residual.size)
            moves = np.floor(residual / step + dither).astype(np.int64) - counts
            if number in (1, 3, 10, 100):
                edge = np.minimum(np.abs(counts - dither), np.abs(counts + 1 - dither))
                near = (2 * np.log2(edge.clip(2.0**-16, 0.99)) + 32).astype(np.int64) * 2 + (dither < 0.5)
                ways = {"none": 0, "dither": near}
                ways |= {f"history {h}": np.minimum(age, h) * last + 64 for h in (2, 7, 31)}
                ways["both"] = ways["history 7"] * 64 + near
                found = (f"{way} {MB * entropy(moves + 8, each):.0f}" for way, each in ways.items())
                print(f"{name}, round {number}:", ", ".join(found), flush=True)
            counts += moves
            age, last = np.where(moves, 1, age + 1), np.where(moves, np.sign(moves), last)


def compare_heads(folder=None):
    if folder:
        cases = [
            (values.astype(BFLOAT16), lambda n, _, name=name: np.load(Path(folder, f"{n}.npz"))[name].astype(float))
            for name, values in np.load(Path(folder, "0.npz")).items()
        ]
    else:
        original = (0.02 * np.random.default_rng(0).standard_normal((4096, 4096))).astype(BFLOAT16)
        cases = [(original, bench_updates(4096, 40, 1e-5))]
    cheapest, scale = heads._cheapest_error, 1e-6 * (30 if folder else 224)
    rules = {f"{share} of the rest": (lambda rest, *_, s=share: s * s * rest, 1) for share in (0.25, 1)}
    rules |= {f"cheapest, at most {cap:g} of the update": (cheapest, cap) for cap in (1 / 16, 1 / 8, 1 / 4)}
    for name, (heads._cheapest_error, heads.HEAD_ERROR_OF_UPDATE) in rules.items():
        last = [list(play(*case, BFLOAT16, 20 if folder else 6, ()))[-1] for case in cases]
        sizes = {kind: scale * sum(each[1][kind] for each in last) for kind in ("patch", "head_patch", "head")}
        print(
            name,
            *(f"{kind} {size:.2f}" for kind, size in sizes.items()),
            f"off {max(x[2] for x in last):.2f}",
            flush=True,
        )


if __name__ == "__main__":
    {"contexts": contexts, "heads": compare_heads}[sys.argv[1]](*sys.argv[2:])

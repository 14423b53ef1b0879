"""Rounds of one matrix that are published before their fold: CPU time, bytes and both promises. No I/O is timed.

    python -m benchmarks.deferring                                                      # the pilot
    python -m benchmarks.deferring --move 1.5e-4 --sites 24
    python -m benchmarks.deferring --national --move 6e-5 --shape 5376x4096 --tiles 2 --held 1
    python -m benchmarks.deferring --move 1.5e-4 --shape 2048x2048 --rounds 500 --judge 25   # the promises

Times are medians over the rounds after the second. It fails if a promise is broken.
"""

import argparse
import math
import sys
import time
from collections import defaultdict

import numpy as np
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.blocks import even_parts
from exactmerge.arithmetic.grid import Shared, typical_step
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.counts import Counts
from exactmerge.arithmetic.types import FLOATS, Head
from exactmerge.bench.load.workload import Training, Workload
from exactmerge.codec.deferring import allowed_lag, baseline_of, defer_tile
from exactmerge.codec.finishing import finish_tile, fold_tile
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import encode_head_patch
from exactmerge.codec.patch import apply_patch
from exactmerge.codec.residual import decode_residual
from exactmerge.codec.spill import decode_basis, decode_spill, encode_basis
from exactmerge.codec.upload import Parsed, code_record, decode_to_merge
from exactmerge.formats.upload import record_digest
from exactmerge.server.node.tuning import tune_process


def wide(values):
    return values.astype(np.float64)


class Tile:
    """With what the newest version's starts use, and what the next round goes on from."""

    def __init__(self, number, rows, original, head, dtype):
        self.number, self.rows, self.own = number, rows, slice(rows.start, rows.stop)
        self.original, self.residual, self.grid = original[self.own], b"", None
        self.shared, self.spill, self.is_deferred = Shared(self.original), None, False
        self.baseline = baseline_of(self.original, b"", None, self.of(head), dtype, number)

    def of(self, head):
        return Head(head.b[self.own], head.a)


class Matrix:
    """Goes through the calls that a merger and a site make. The head's node has only the first `held` tiles."""

    def __init__(self, original, head, dtype, tiles=1, held=None, defers=True):
        self.head, self.dtype, self.number, self.held = head, dtype, 0, tiles if held is None else held
        self.defers = defers
        parts = even_parts(len(original), 64 * math.ceil(len(original) / tiles / 64), 64)
        self.tiles = [Tile(*each, original, head, dtype) for each in enumerate(parts)]
        self.shape, self.step = original.shape, typical_step(np.linalg.norm(wide(original)), original.size, dtype)
        self.figures = defaultdict(lambda: defaultdict(float))  # by name and round

    def timed(self, name, function, *args):
        began = time.thread_time()
        found = function(*args)
        self.figures[f"ms {name}"][self.number] += 1e3 * (time.thread_time() - began)
        return found

    def count(self, name, amount):
        self.figures[name][self.number] += amount

    def _sum(self, sites, tiles, makes_head):
        total = Accumulator(self.head, self.number, [tile.rows for tile in tiles], makes_head)
        self.timed("while uploads come: sum", total.add_all, sites)
        total.close(sum(weight for _, weight in sites))
        return total

    def advance(self, sites):
        self.number += 1
        near, far = self.tiles[: self.held], self.tiles[self.held :]
        first = self._sum(sites, near, True)
        totals = [first] * len(near) + ([self._sum(sites, far, False)] * len(far) if far else [])
        for tile, total in zip(self.tiles, totals, strict=True):
            self.timed("clock: mean", total.complete, tile.rows)
        lag = allowed_lag([tile.baseline for tile in near if tile.baseline], *self.shape, self.step) * self.defers
        head = self.timed("clock: head", first.next_head, self.step, map, lag)
        head = self.timed("clock: head", signed, head, 0, self.number - 1, self.number)
        basis = self.timed("clock: basis", first.basis, head)
        coded = self.timed("clock: code the basis", encode_basis, basis)
        whole = self.timed("clock: code the head", encode_head, head)
        patch = self.timed("clock: code the head's patch", encode_head_patch, self.head, head)
        self.count("kB head", min(len(whole), len(patch or whole)) / 1e3)
        self.count("kB spill", len(coded) / 1e3)
        self.count("components", len(basis))
        self.head, basis = head, self.timed("site: decode", decode_basis, coded, self.shape[1])
        for tile, total in zip(self.tiles, totals, strict=True):
            self._advance_tile(tile, total.mean(tile.rows).move(head), basis)

    def _advance_tile(self, tile, move, basis):
        head = tile.of(self.head)
        coded = None
        if self.defers and tile.baseline:
            coded = self.timed("clock: spill and check", defer_tile, tile.baseline, move, head, basis)
        tile.is_deferred = coded is not None
        tile.spill = self.timed("site: decode", decode_spill, coded or b"", len(tile.rows), basis)
        inputs = tile.original, tile.residual, tile.grid, move, head, self.dtype, tile.number
        done = (
            self.timed("fold", fold_tile, *inputs, map, tile.spill)
            if tile.is_deferred
            else self.timed("clock: dense work", finish_tile, *inputs)
        )
        if "patch" in done.pieces:
            patched = self.timed("site: apply the patch", apply_patch, tile.grid, done.pieces["patch"], tile.number)
            assert np.array_equal(patched.cells, done.grid.cells)
        tile.shared = Shared(tile.original, tile.grid if tile.is_deferred else done.grid)
        tile.residual, tile.grid = done.pieces.get("residual", b""), done.grid
        tile.baseline = done.baseline or baseline_of(tile.original, tile.residual, tile.grid, *inputs[4:])
        self.count("kB spill", len(coded or b"") / 1e3)
        self.count("kB patch", len(done.pieces.get("patch", done.pieces.get("grid", b""))) / 1e3)
        self.count("MB baseline", tile.baseline.nbytes / 1e6 if tile.baseline else 0)
        self.count("deferred", tile.is_deferred / len(self.tiles))

    def merged(self, tile):
        head = tile.of(self.head)
        residual = decode_residual(tile.residual, tile.original.shape) if len(tile.residual) else 0.0
        return wide(tile.original) + residual + wide(head.b) @ wide(head.a)

    def start(self, tile, rank):
        """All that a site of this rank trains from."""
        head = tile.of(self.head)
        frozen = fold_tail(tile.shared, head, rank, self.dtype, tile.number, spill=tile.spill)
        return wide(frozen) + wide(head.b[:, :rank]) @ wide(head.a[:rank])

    def units_off(self, ranks):
        """The worst of these starts, over the tiles."""
        info, worst = np.finfo(np.float16), 0.0
        unit, least = (float(info.eps), float(info.smallest_normal)) if self.dtype == info.dtype else (2**-7, 2**-126)
        for tile in self.tiles:
            merged = self.merged(tile)
            units = np.linalg.norm(np.ldexp(unit / 2, np.frexp(np.maximum(np.abs(merged), least))[1]))
            worst = max(worst, *(np.linalg.norm(self.start(tile, rank) - merged) / units for rank in ranks))
        return worst


def mean_update(sites, head):
    """Naively, in float64. The scale is a power of two, so the sites have pulled the head as it is."""
    total, shares = sum(weight for _, weight in sites), np.zeros(head.rank)
    update = np.zeros((len(head.b), head.a.shape[1]))
    for first in range(0, len(sites), 32):
        some = [(site.factors(head) if isinstance(site, Counts) else site, n) for site, n in sites[first : first + 32]]
        left = np.hstack([wide(site.b) * (site.scale * weight / total) for site, weight in some])
        update += left @ np.vstack([wide(site.a) for site, _ in some])
    for site, weight in sites:
        shares[: site.start_rank] += weight / total
    return update - (wide(head.b) * shares) @ wide(head.a)


def sites_of(work, number, head, tolerance=0.0):
    """With a tolerance, as a node decodes their rounded records."""
    training = Training(work, number)
    start, sites = [training.start(0, head)], []
    for site in range(work.sites):
        (factors,) = training.records(site, start)
        if tolerance:
            record, _ = code_record(factors, head, tolerance, training.cover(site, ""), record_digest(factors))
            (factors,) = decode_to_merge([Parsed(record, 0, head)], work.layout)
        sites.append((factors, int(work.examples[site])))
    return sites


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--national", action="store_true", help="rounded uploads of mixed ranks, and heavy sites")
    parser.add_argument("--at-once", action="store_true", help="do the dense work before the publish")
    parser.add_argument("--shape", default="4096x4096")
    parser.add_argument("--dtype", default="BF16", choices=["BF16", "F16"])
    for name, default in {"move": 3e-5, "sites": 0, "rounds": 7, "tiles": 1, "held": 99, "heavy": 5, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--judge", type=int, default=0, metavar="N", help="check both promises every N rounds")
    args = parser.parse_args()
    tune_process()
    threadpool_limits(1)
    shape, dtype = tuple(map(int, args.shape.split("x"))), FLOATS[args.dtype]
    crowd = {"heavy_sites": args.heavy, "age": 100} if args.national else {"rank": 16, "weight_sigma": 0.4, "age": 20}
    work = Workload(args.sites or (5000 if args.national else 8), (shape,), args.move, args.seed, **crowd)
    original = work.base(0).astype(np.float32).astype(dtype)
    matrix = Matrix(original, first_head(*shape, 64, 0), dtype, args.tiles, args.held, not args.at_once)
    exact, travelled, is_broken = wide(original), 0.0, False
    for number in range(1, args.rounds + 1):
        sites = sites_of(work, number, matrix.head, 0.1 * args.national)
        if args.judge:
            exact += (update := mean_update(sites, matrix.head))
            travelled += np.linalg.norm(update)
        matrix.advance(sites)
        for tile in matrix.tiles:
            starting = tile.shared, tile.of(matrix.head), 16, dtype, tile.number, np.empty, tile.spill
            matrix.timed("site: fold a start of rank 16", fold_tail, *starting)
        if args.judge and number % args.judge == 0:
            error = np.linalg.norm(np.vstack([matrix.merged(tile) for tile in matrix.tiles]) - exact) / travelled
            off, deferred = matrix.units_off([0, 4, 16, 64]), sum(matrix.figures["deferred"].values())
            size = np.linalg.norm(wide(matrix.head.b)) / np.linalg.norm(exact)
            print(
                f"round {number}: error {error:.1e}, start {off:.3f} units off, head {size:.0%}, deferred {deferred:g}"
            )
            is_broken |= not (error <= 1e-6 and off <= 1)
    rounds = range(min(3, args.rounds), args.rounds + 1)
    medians = {name: np.median([own[number] for number in rounds]) for name, own in sorted(matrix.figures.items())}
    medians["deferred"] = np.mean([matrix.figures["deferred"][number] for number in rounds])
    medians["ms on the node's clock"] = sum(figure for name, figure in medians.items() if "clock" in name)
    print("\n".join(f"{figure:9.2f}  {name}" for name, figure in medians.items()))
    sys.exit(is_broken)


if __name__ == "__main__":
    main()

"""Times each step from a site's factors to a tile's next residual, on one core, for the sites of `exactmerge bench`.

    python -m benchmarks.sums [--shape 21504 5376] [--sites 256] [--rank 0] [--tolerance 0.1] [--avx2]

Figures are CPU nanoseconds in the second round: for a value of the uploads until the close, and for a weight after it.
`--avx2` does not reach the coder's loops or BLAS, which choose their instructions when they are loaded.
"""

import argparse
import time
from collections import Counter

import numpy as np
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic import _integers, _kernels
from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.movement import measure
from exactmerge.arithmetic.sums import accumulate, closing
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.bench.load.workload import BASE_RMS, HEAD_RANK, Training, Workload
from exactmerge.codec.upload import Parsed, code_record, decode_to_judge, decode_to_merge, in_runs
from exactmerge.formats.upload import Cover, record_digest
from exactmerge.server.node.tuning import tune_process


class Clock(Counter):
    def __call__(self, step, function, *arguments):
        """Time that a nested call has counted is not counted again."""
        start = time.process_time() - self.total()
        result = function(*arguments)
        self[step] += time.process_time() - self.total() - start
        return result


def one_round(work, head, number, tolerance, clock):
    layout, training = work.layout.sharded(), Training(work, number)
    tiles, start, records = [tile.rows for tile in layout.tiles], training.start(0, head), []
    for site, weight in enumerate(work.examples.tolist()):
        (factors,) = training.records(site, [start])
        cover, name = Cover(str(site), number - 1, "", weight, stamped=True), clock("hash", record_digest, factors)
        records.append(Parsed(clock("code", code_record, factors, head, tolerance, cover, name)[0], 0, head))
    total, weights = Accumulator(head, number, tiles=tiles), iter(work.examples.tolist())
    for run in in_runs(records, layout):
        decoded = clock("decode to judge", decode_to_judge, run, layout)
        clock("measure", measure, [(one, head, tolerance) for one in decoded])
        clock("stack", total.add_all, [(one, next(weights)) for one in clock("decode", decode_to_merge, run, layout)])
    total.close(int(work.examples.sum()))
    head = clock("head", total.next_head, typical_step(BASE_RMS, 1, BFLOAT16))
    strip = np.zeros((64, work.shapes[0][1]))
    for tile in tiles:
        move = clock("split", clock("mean", total.mean, tile).move, head)
        for first in range(0, len(tile), len(strip)):
            own = strip[: len(tile) - first]
            clock("move", move.apply, slice(first, first + len(own)), own, own)
    return head


def main(options):
    shapes, clock, multiply = (tuple(options.shape),), Clock(), accumulate.multiply
    work = Workload(options.sites, shapes, 1e-5, 0, options.rank, options.heavy_sites)
    head = one_round(Workload(8, shapes, 1e-5, 0), first_head(*shapes[0], HEAD_RANK, 0), 1, 0.1, Clock())
    accumulate.multiply = closing.multiply = lambda *arguments: clock("products", multiply, *arguments)
    one_round(work, head, 2, options.tolerance, clock)
    for title, count, steps in (
        ("a site, for a value", values := work.values_a_rank * int(work.ranks.sum()), ("hash", "code")),
        ("a node, for a value", values, ("decode to judge", "measure", "decode", "stack", "products")),
        ("after the close, for a weight", work.weights, ("head", "mean", "split", "move")),
    ):
        print(f"{title}:", ", ".join(f"{step} {1e9 * clock[step] / count:.2f}" for step in steps))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shape", type=int, nargs=2, default=(21504, 5376))
    parser.add_argument("--sites", type=int, default=256)
    parser.add_argument("--heavy-sites", type=int, default=0)
    parser.add_argument("--rank", type=int, default=0, help="of every site, or 0 for the mix")
    parser.add_argument("--tolerance", type=float, default=0.1)
    parser.add_argument("--avx2", action="store_true")
    arguments = parser.parse_args()
    if arguments.avx2:
        _kernels.use("avx2")
        _integers.use(1)
    tune_process()
    with threadpool_limits(1):
        main(arguments)

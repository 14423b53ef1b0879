"""The bits and the time of an upload's code, for full-size matrices.

    taskset -c 0-3 python benchmarks/uploads.py [--matrices 224] [--ranks 4 16 64] [--heads]

It codes on the threads that a site would, and decodes on one: as a gateway does to judge, and as a merger does.
The components' changes are correlated, as real training leaves them, so that every prediction has to be computed.
"""

import argparse
import time

import numpy as np

from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head
from exactmerge.bench.load.shapes import squares
from exactmerge.bench.load.workload import Workload
from exactmerge.client import workers
from exactmerge.client.blas import one_blas_thread
from exactmerge.codec.head import decode_head, encode_head
from exactmerge.codec.upload import Draft, Parsed, decode_to_judge, decode_to_merge, in_runs
from exactmerge.formats.pack import digest
from exactmerge.formats.upload import Cover, parse_record

WIDTH, STEP = 4096, 1e-3


def trained(head, rank, random, dtype, matrix=0):
    b, a = starting_factors(head, rank, 2.0, matrix)
    mixing = np.eye(rank) + random.normal(0, 1.5 / rank**0.5, (rank, rank))
    b, a = b + random.normal(0, STEP, b.shape) @ mixing, a + mixing @ random.normal(0, STEP, a.shape)
    return Factors(b.astype(np.float32).astype(dtype), a.astype(np.float32).astype(dtype), 2.0, rank)


def decoding_s(decode, parts, head, layout):
    began_cpu = time.process_time()
    parsed = (Parsed(parse_record(part, layout, matrix), matrix, head) for matrix, part in enumerate(parts))
    for run in in_runs(parsed, layout):
        decode(run, layout)
    return time.process_time() - began_cpu


def measure(records, head, stored, layout, tolerance):
    def head_of(matrix):
        if stored is None:
            return head
        digest(stored)
        return decode_head(stored, WIDTH, WIDTH, head.rank, records[matrix].start_rank)

    began, began_cpu = time.perf_counter(), time.process_time()
    with workers.in_runs() as spread:
        header, buffers = Draft(Cover("a", 1, "", 1, True), records, layout, spread).code(head_of, tolerance)
    took_s, coding_s = time.perf_counter() - began, time.process_time() - began_cpu
    parts = header.split(b"".join(buffers[1:]), range(len(header.sizes)))
    decodings = [decoding_s(decode, parts[1:], head, layout) for decode in (decode_to_judge, decode_to_merge)]
    return took_s, header.total_size, coding_s, *decodings


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--matrices", type=int, default=224)
    parser.add_argument("--ranks", type=int, nargs="+", default=[4, 16, 64])
    parser.add_argument("--tolerances", type=float, nargs="+", default=[0.0, 0.1])
    parser.add_argument("--heads", action="store_true", help="also hash and decode each start, as a site has to")
    args, random = parser.parse_args(), np.random.default_rng(0)
    layout = Workload(3, squares(args.matrices, WIDTH), 1e-5, 0).layout
    head = Head(random.normal(0, 1e-2, (WIDTH, 64)).astype(BFLOAT16), first_head(WIDTH, WIDTH, 64, 0).a)
    stored = encode_head(head) if args.heads else None
    print("rank dtype    tolerance  bits  wall s  Gbit/s  CPU ns a value: code, judge, merge (best of 3)")
    for rank in args.ranks:
        for dtype, tolerance in [(np.float32, one) for one in args.tolerances] + [(BFLOAT16, 0.0)] * (
            0 in args.tolerances
        ):
            some = [trained(head, rank, random, dtype) for _ in range(8)]
            records = [
                Factors(one.b.copy(), one.a.copy(), 2.0, rank) for one in (some * args.matrices)[: args.matrices]
            ]
            runs = [measure(records, head, stored, layout, tolerance) for _ in range(3)]
            (took_s, size, *cpu_s), values = np.min(runs, axis=0), 2 * WIDTH * rank * args.matrices
            print(
                f"{rank:4} {np.dtype(dtype).name:9} {tolerance:8} {8 * size / values:5.2f} {took_s:7.3f} "
                f"{8e-9 * size / took_s:7.2f} " + " ".join(f"{1e9 * spent_s / values:5.1f}" for spent_s in cpu_s)
            )


if __name__ == "__main__":
    with one_blas_thread():  # Its idle threads would spin on the cores that are being timed.
        main()

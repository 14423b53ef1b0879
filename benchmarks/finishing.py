"""Times each stage of finishing one tile, and of a site's taking it up, in nanoseconds of one core a weight.

    python -m benchmarks.finishing [--shape 3072x5376] [--age 100] [--dtype float16] [--set avx2]

The round's products are left out: `benchmarks/sums.py` has them.
"""

import argparse
import time
from collections import Counter
from dataclasses import dataclass

import numpy as np
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic import _kernels, starts
from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import fold_tail, start_at
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.codec import _entropy, finishing
from exactmerge.codec.patch import encode_trace, follow_patch, follow_traces, plain_grid
from exactmerge.formats.pack import digest
from exactmerge.server.node.tuning import tune_process

WEIGHT_RMS, HEAD_RMS, RESIDUAL_RMS, RESIDUAL_STEP = 0.02, 5e-4, 1e-5, 2.0**-39
STAGES = {
    _entropy: "unpack_values pack_values",
    _kernels: "survey place",
    starts: "by_sample fold_errors",
    finishing: "encode_patch encode_grid digest",
}
spent = Counter()


def timed(name, work):
    def call(*arguments):
        began = time.thread_time()
        result = work(*arguments)
        spent[name] += time.thread_time() - began
        return result

    return call


@dataclass
class Adding:
    values: np.ndarray
    is_zero = False

    def apply(self, rows, residual, out):
        timed("move", np.add)(self.values[rows], 0.0 if residual is None else residual, out)

    def rough_squares(self, rows):
        return float(np.vdot(self.values[:rows], self.values[:rows])) * max(len(self.values) / rows, 1)

    def release(self):
        pass


def rounds(shape, age, dtype, rank, count):
    """For each round after the first, the node's seconds by stage, a site's, and the pieces' bytes."""
    random = np.random.default_rng(0)
    original = (random.standard_normal(shape, np.float32) * WEIGHT_RMS).astype(dtype)
    b, a = (
        random.normal(0, HEAD_RMS * (shape[1] / rank) ** 0.5, (shape[0], rank)),
        random.normal(0, shape[1] ** -0.5, (rank, shape[1])),
    )
    head, pieces, kept = Head(b.astype(BFLOAT16), a.astype(BFLOAT16)), {}, None
    noise = np.rint(random.standard_normal(original.size + count) * (RESIDUAL_RMS / RESIDUAL_STEP)) * RESIDUAL_STEP
    for number in range(count + 1):
        move = Adding(noise[number:][: original.size].reshape(shape))
        if not number:
            move.values = move.values * round(age**0.5)
        spent.clear()
        last = kept
        pieces, grid_hash, kept, *_ = timed("all", finishing.finish_tile)(
            original, pieces.get("residual", b""), last, move, head, dtype, 0
        )
        whole = spent.pop("all")
        spent["the rest"] = whole - spent.total()
        timed("digest", digest)(*pieces.values())
        del spent["move"]
        node = dict(spent)
        if number:
            spent.clear()
            cells, start = last.cells.copy(), original.copy()
            patched = timed("follow_patch", follow_patch)(last, pieces["patch"], 0, lambda *_, out=cells: out)
            trace = timed("encode_trace", encode_trace)(patched)
            grid = timed("follow_traces", follow_traces)(last, [trace], lambda *_, out=cells: out).grid
            timed("start_at", start_at)(Shared(original, grid), patched.moved, dtype, 0, "")
            assert timed("digest", digest)(*plain_grid(grid)) == grid_hash
            for start_rank in (rank // 4, rank):
                timed(f"start of rank {start_rank}", fold_tail)(
                    Shared(original, grid), head, start_rank, dtype, 0, lambda *_, out=start: out
                )
            yield node, dict(spent), {kind: len(piece) for kind, piece in pieces.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", default="3072x5376")
    parser.add_argument("--age", type=int, nargs="+", default=[1, 100], help="rounds that the residual has had")
    parser.add_argument("--dtype", type=np.dtype, default=BFLOAT16)
    parser.add_argument("--rank", type=int, default=64)
    parser.add_argument("--rounds", type=int, default=5, help="of which each stage's median is shown")
    parser.add_argument("--set", choices=_kernels.instruction_sets(), default=_kernels.instruction_sets()[-1])
    args = parser.parse_args()
    shape = tuple(map(int, args.shape.split("x")))
    _kernels.use(args.set)
    threadpool_limits(1)
    tune_process()
    for module, names in STAGES.items():
        for name in names.split():
            setattr(module, name, timed(name, getattr(module, name)))
    for age in args.age:
        node, site, sizes = zip(*rounds(shape, age, args.dtype, args.rank, args.rounds), strict=True)
        print(
            f"age {age}, bits a weight:",
            ", ".join(f"{kind} {8 * size / np.prod(shape):.4f}" for kind, size in sizes[-1].items()),
        )
        for who, runs in (("node", node), ("site", site)):
            each = {name: 1e9 * np.median([run.get(name, 0) for run in runs]) / np.prod(shape) for name in runs[0]}
            print(f"  {who} {sum(each.values()):.1f}:", ", ".join(f"{name} {ns:.2f}" for name, ns in each.items()))


if __name__ == "__main__":
    main()

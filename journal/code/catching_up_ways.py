"""The ways to catch up that lost, in bits a weight. python -m journal.code.catching_up_ways [MOVE ROUNDS]"""

import sys

import numpy as np

from benchmarks.deferring import Matrix, sites_of
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.bench.load.workload import Workload
from exactmerge.codec.integers import encode_integers
from exactmerge.codec.patch import encode_patch

SHAPE = 2048, 2048
move, rounds = (float(sys.argv[1]), int(sys.argv[2])) if sys.argv[1:] else (3e-5, 100)
work = Workload(8, (SHAPE,), move, seed=1, rank=16, weight_sigma=0.4, age=20)
matrix, grids = Matrix(work.base(0).astype("f4").astype(BFLOAT16), first_head(*SHAPE, 64, 0), BFLOAT16), []
for number in range(1, rounds + 1):
    matrix.advance(sites_of(work, number, matrix.head))
    grids = [*grids[-13:], matrix.tiles[0].grid]
new, counts = grids[-1], grids[-1].cells >> 4
ways = {
    "the patch": len(encode_patch(grids[-2], new, 0)),
    "a patch that needs no history": len(encode_patch(grids[-2].without_history(), new, 0)),
    "the counts alone": len(encode_integers(counts, np.zeros(SHAPE))),
}
for missed in (8, 12):
    old = grids[-2 - missed]
    ways[f"{missed} missed, a patch from the old grid"] = len(encode_patch(old.without_history(), new, 0))
    ways[f"{missed} missed, a remainder"] = np.log2(np.ptp(counts - (old.cells >> 4)) + 1.0) * counts.size / 8
for name, size in ways.items():
    print(f"{8 * size / counts.size:.3f}  {name}")

"""What test_deferring.py shares with other tests."""

import math

from benchmarks.deferring import Matrix
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16
from tests.arithmetic.twin import trained


def small_matrix(rng, shape=(200, 264), dtype=BFLOAT16, **tiling):
    original = 0.02 * rng.standard_normal(shape) * rng.lognormal(0, 0.3, shape[1])
    return Matrix(original.astype(dtype), first_head(*shape, 16, 0), dtype, **tiling)


def some_sites(rng, head, move, ranks=(4, 8, 8, 2)):
    """The residual moves by about `move` in RMS."""
    step = 4 * move * math.sqrt(len(head.b) * head.a.shape[1] / len(ranks))
    return [(trained(rng, head, rank, step, drift=0.3), int(rng.integers(50, 100))) for rank in ranks]

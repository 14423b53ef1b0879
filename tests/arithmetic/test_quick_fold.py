"""A start from a base in bfloat16 is summed in float32. The same base in float32 takes the way through float64."""

import numpy as np
import pytest

from exactmerge.arithmetic.grid import Grid, Shared, Steps
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.types import BFLOAT16, Head
from tests.arithmetic.twin import product

SHAPE = (403, 2400)


@pytest.mark.parametrize("centred", [False, True])
@pytest.mark.parametrize(
    ("weights", "step", "counts", "tail"),
    [
        (0.02, 3e-4, 3, 5e-4),
        (0.02, 3e-4, 0, 0),
        (0.02, 1.1e-9, 2**27 - 1, 0.02),
        (0, 0.1, 1000, 0),
        (1e-39, 1e-45, 2**20, 0),
        (1e-30, 1e-41, 2**27 - 1, 0),
        (5e37, 1e35, 3, 0),
    ],
)
def test_both_ways_give_the_same_bits(weights, step, counts, tail, centred, instruction_set):
    random = np.random.default_rng(0)
    steps = Steps(step, *(random.integers(-4, 5, side).astype(np.int8) for side in SHAPE))
    grid = Grid(steps, 16 * random.integers(-counts, counts + 1, SHAPE, np.int32), centred) if counts else None
    head = Head(
        random.normal(0, tail, (SHAPE[0], 4)).astype(BFLOAT16), random.normal(0, 0.5, (4, SHAPE[1])).astype(BFLOAT16)
    )
    base = random.normal(0, weights, SHAPE)
    base[0], base[1], base[2] = 0.0, -0.0, -product(head)[2]
    base = base.astype(BFLOAT16)
    quick, plain = (fold_tail(Shared(each, grid), head, 0, BFLOAT16, 3) for each in (base, base.astype(np.float32)))
    assert np.array_equal(quick.view(np.uint16), plain.view(np.uint16))

"""What test_guided.py shares with other tests."""

import math
from itertools import pairwise

import numpy as np

from exactmerge.arithmetic.grid import Placing, Steps, place
from exactmerge.arithmetic.types import Spill
from tests.codec.samples import MATRIX


def whole_numbers(shape, most, seed):
    """The same in every release of NumPy."""
    mixed = np.arange(seed, seed + math.prod(shape), dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ mixed >> np.uint64(29)) * np.uint64(0xBF58476D1CE4E5B9)
    return (mixed >> np.uint64(40)).astype(np.int64).reshape(shape) % (2 * most + 1) - most


def rounds(shape, step, lag=0.1, count=3):
    """Each grid, the next one and the spill between them, whose values are about 56 times its step."""
    steps = Steps(1.0, *(whole_numbers((side,), 3, side).astype(np.int8) for side in shape))
    residual = whole_numbers(shape, 1000, 1) / 1000
    grids, spills = [place(residual, steps, None, MATRIX)[0]], []
    for number in range(2, 2 + count):
        b, a = (whole_numbers(sides, 9, 10**7 * number) for sides in ((shape[0], 3), (3, shape[1])))
        spills.append(Spill(b.astype(np.int8), a.astype(np.int8), step))
        residual = residual + step * (b @ a) + lag * whole_numbers(shape, 1000, 10**8 * number) / 577
        grids.append(Placing(residual, steps, grids[-1].cells, MATRIX, 1 / 8).finish()[0])
    return [(*pair, spill) for pair, spill in zip(pairwise(grids), spills, strict=True)]

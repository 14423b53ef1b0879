"""Grids and heads for the codec's tests."""

import numpy as np

from exactmerge.arithmetic.head import Scale, advance, first_head
from exactmerge.arithmetic.starts import share
from exactmerge.arithmetic.types import BFLOAT16, FLOATS, Head
from exactmerge.codec.patch import plain_grid

DTYPES = [FLOATS[name] for name in ("BF16", "F16", "F32")]
MATRIX = 5


def grids(shape, dtype=BFLOAT16, rms=1e-5, rounds=3, first=0.0):
    """The grids of a residual that walks at random, from an RMS of `first`."""
    random = np.random.default_rng(0)
    original, head = (0.02 * random.standard_normal(shape)).astype(dtype), first_head(*shape, 1, 0)
    residual, found = first * random.standard_normal(shape), [None]
    for _ in range(rounds):
        residual = residual + rms * random.standard_normal(shape)
        found.append(share(original, residual, head, found[-1], dtype, MATRIX))
    return found[1:]


def heads(rows, columns, rank, move=0.05, shared_step=1e-3):
    """Two heads a round apart, as a merger makes them."""
    random, head, found = np.random.default_rng(0), first_head(rows, columns, rank, 0), []
    for size in (1e-2, 1e-2 * move):
        update = size * random.standard_normal((rows, rank)) @ head.a.astype(np.float64)
        update += size / 64 * random.standard_normal((rows, columns))
        head = advance(head, None, update, 1, scale=Scale(np.linalg.norm(update), shared_step))[0]
        found.append(head)
    return found


def normal_head(rows, columns, rank, seed=0):
    random = np.random.default_rng(seed)
    b = random.standard_normal((rows, rank)) * np.geomspace(1e-2, 1e-5, rank)
    return Head(b.astype(BFLOAT16), (random.standard_normal((rank, columns)) / columns**0.5).astype(BFLOAT16))


def any_bits(shape, dtype, random):
    return random.integers(0, 256, (*shape, dtype.itemsize), np.uint8).view(dtype).reshape(shape)


def same_bits(first, second):
    return (first.dtype, first.shape, first.tobytes()) == (second.dtype, second.shape, second.tobytes())


def plain(grid):
    return b"".join(plain_grid(grid))

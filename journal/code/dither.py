"""Ways to round a growing residual into bfloat16 weights: python -m journal.code.dither

It runs on release 0.3.0, commit b617721.
"""

import numpy as np

from exactmerge.arithmetic.rounding import fold_tail, shared_base
from exactmerge.arithmetic.types import BFLOAT16, Head
from tests.arithmetic.twin import size, wide

SHAPE = (512, 512)
WAYS = {
    "add to the last base": lambda original, last, residual, step, number: (wide(last) + step).astype(BFLOAT16),
    "nearest": lambda original, last, residual, step, number: (wide(original) + residual).astype(BFLOAT16),
    "dither into the last base": lambda original, last, residual, step, number: shared_base(last, step, number),
    "fresh dither": lambda original, last, residual, step, number: shared_base(original, residual, number),
    "fixed dither": lambda original, last, residual, step, number: shared_base(original, residual, 0),
}


def rounds(name, way):
    rng = np.random.default_rng(0)
    original = (0.02 * rng.standard_normal(SHAPE)).astype(BFLOAT16)
    base, residual = original, np.zeros(SHAPE)
    for number in range(1, 501):
        step = 1e-6 * rng.standard_normal(SHAPE)
        residual += step
        last, base = base, way(original, base, residual, step, number)
        if number in (1, 500):
            moved = wide(base) - wide(original)
            print(
                f"{name}, round {number}: keeps {np.vdot(moved, residual) / size(residual) ** 2:.1%}, "
                f"RMS error {size(moved - residual) / 512:.1e}, {np.mean(base != last):.1%} change"
            )


def twice():
    """A residual and a tail of a quarter of a unit each."""
    ones, quarter = np.ones(SHAPE, BFLOAT16), np.full(SHAPE, 2.0**-9)
    base = shared_base(ones, quarter, 0)
    tail = Head(quarter[:, :1].astype(BFLOAT16), ones[:1])
    for name, result in (("same", shared_base(base, quarter, 0)), ("separate", fold_tail(base, tail, 0, 0))):
        error = (wide(result) - 1 - 2 * quarter) * 2**7
        print(f"{name} dither for the tail: bias {error.mean():.3f}, RMS {size(error) / 512:.2f} units")


if __name__ == "__main__":
    for item in WAYS.items():
        rounds(*item)
    twice()

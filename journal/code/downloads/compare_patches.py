"""What each context is worth to the patch, in bits a weight, and what a base that may lag would save.

python journal/code/downloads/compare_patches.py ROUNDS [FOLDER of train_updates.py]

It runs on release 0.3.0, commit b617721.
"""

import sys
from collections import Counter, defaultdict

import numpy as np
from rounds import plain, play, recorded, simulated

from exactmerge.arithmetic.rounding import shared_base
from exactmerge.codec.patch import encode_patch

SHOWN = (1, 2, 3, 10, 30, 100, 500)
SLACKS = (0.05, 0.25)


def bits_given(groups, old, new):
    """Each group gets its own tables. As one row, it gets no scales."""
    return sum(8 * len(encode_patch(old[groups == x][None], new[groups == x][None])) for x in np.unique(groups))


def direction(old, new):
    return np.sign(np.abs(new.astype(np.float32)) - np.abs(old.astype(np.float32))).astype(np.int8)


def lagging(old, original, residual, slack, matrix):
    """An entry moves only as far as it must to be what a residual within `slack` units of this one would give."""
    reach = slack * np.ldexp(1.0, np.frexp(original.astype(np.float64) + residual)[1] - 8)
    low, high = (shared_base(original, residual + shift, matrix).astype(np.float32) for shift in (-reach, reach))
    return np.minimum(np.maximum(old.astype(np.float32), low), high).astype(old.dtype)


def quality(base, original, residual):
    """Sums for the error in units in the last place, and for the share of the residual that the base carries."""
    moved = base.astype(np.float64) - original.astype(np.float64)
    return np.square(moved - residual).sum(), np.vdot(moved, residual)


def measure(matrix, original, update, bits, sums):
    old, lagged = original, dict.fromkeys((0, *SLACKS), original)
    last_step = last_change = np.zeros(original.shape, np.int8)
    for now in play(original, update, plain, int(sys.argv[1])):
        new = shared_base(original, now.residual, matrix)
        bases = {0: new} | {x: lagging(lagged[x], original, now.residual, x, matrix) for x in SLACKS}
        if now.number in SHOWN:
            bits[now.number].update(
                {
                    "exponent": bits_given(np.zeros_like(last_step), old, new),
                    "+scales": 8 * len(encode_patch(old, new)),
                    "+scales +dither": 8 * len(encode_patch(old, new, matrix)),
                    "+last step": bits_given(last_step, old, new),
                    "+last change": bits_given(last_change + last_step, old, new),
                    **{f"slack {x}": 8 * len(encode_patch(lagged[x], bases[x], matrix)) for x in SLACKS},
                }
            )
            units = np.square(np.ldexp(1.0, np.frexp(new.astype(np.float64))[1] - 8)[new != 0]).sum()
            sums[now.number].update(weights=original.size, units=units, residual=np.square(now.residual).sum())
            for slack, base in bases.items():
                error, carried = quality(base, original, now.residual)
                sums[now.number].update({("error", slack): error, ("carried", slack): carried})
        last_step = direction(old, new)
        last_change = np.where(last_step == 0, last_change, last_step)
        old, lagged = new, bases


if __name__ == "__main__":
    bits, sums = defaultdict(Counter), defaultdict(Counter)
    for matrix, (original, update) in enumerate(recorded(sys.argv[2]) if sys.argv[2:] else simulated()):
        measure(matrix, original, update, bits, sums)
    for number, sizes in bits.items():
        total = sums[number]
        print(f"round {number}:", ", ".join(f"{name} {size / total['weights']:.3f}" for name, size in sizes.items()))
        for slack in (0, *SLACKS):
            error, carried = (
                (total["error", slack] / total["units"]) ** 0.5,
                total["carried", slack] / total["residual"],
            )
            print(f"    slack {slack}: error {error:.2f} units, carries {carried:.0%} of the residual")

"""The best approximation of a matrix at a given rank, to well within 1% of its error. See journal/lora-export.md."""

import math

import numpy as np

from exactmerge.arithmetic.blocks import row_blocks
from exactmerge.arithmetic.types import Array, Float64Matrix

# A step that takes less than this share off the squared error is the last. An error 1% too large is 2e-2 of it.
SETTLED = 1e-3
ROUNDING = 1e-14  # of the squared norm: float64 cannot tell a smaller gain from none
SPARE = 16  # directions beyond the rank, at least. They speed it up where the spectrum has no gap there.


def best_factors(target: Float64Matrix, rank: int, seed: int) -> tuple[Float64Matrix, Float64Matrix]:
    """`b` (out, rank) and `a` (rank, in), by subspace iteration. Components beyond the matrix's size are zero.

    Both get the root of each singular value, so that a server's cast to float16 underflows in neither.
    """
    rows, columns = target.shape
    width = min(rank + max(rank // 2, SPARE), rows, columns)
    right = np.random.default_rng(seed).standard_normal((columns, width))
    total = left_out = float(np.vdot(target, target))
    while True:  # It ends, since every further step shrinks `left_out` by a fixed share.
        left = np.linalg.qr(target @ right).Q
        right, core = np.linalg.qr((left.T @ target).T)
        u, values, vt = np.linalg.svd(core.T)
        before, left_out = left_out, max(total - float(values[:rank] @ values[:rank]), 0.0)
        if before - left_out <= SETTLED * left_out + ROUNDING * total:
            break
    roots = np.sqrt(values[:rank])
    b, a = np.zeros((rows, rank)), np.zeros((rank, columns))
    b[:, : len(roots)] = left @ (u[:, :rank] * roots)
    a[: len(roots)] = (roots[:, None] * vt[:rank]) @ right.T
    return b, a


def distance(target: Float64Matrix, b: Array, a: Array) -> float:
    """From `b @ a`, entry by entry: a difference of squared norms would lose a small one."""
    b, a = b.astype(np.float64), a.astype(np.float64)
    return math.hypot(*(np.linalg.norm(target[rows] - b[rows] @ a) for rows in row_blocks(target.shape)))

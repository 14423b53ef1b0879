"""How much of a pulled base one round changes, with the tail folded in and without. See journal/pull-writes.md."""

import numpy as np

from benchmarks.finishing import RESIDUAL_STEP, WEIGHT_RMS, Adding
from benchmarks.pull import make_heads
from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.codec.finishing import finish_tile
from exactmerge.codec.patch import decode_grid

SHAPE = 4096, 4096
random = np.random.default_rng(0)
original = random.normal(0, WEIGHT_RMS, SHAPE).astype(BFLOAT16)
for rms in (1e-5, 1e-6, 1e-7):
    residual, grid, starts = b"", None, {16: [], 64: []}
    for head, _ in make_heads(*SHAPE, 2):
        move = Adding(np.rint(random.normal(0, rms / RESIDUAL_STEP, SHAPE)) * RESIDUAL_STEP)
        pieces, *_ = finish_tile(original, residual, grid, move, head, BFLOAT16, 0)
        residual, grid = pieces["residual"], decode_grid(pieces["grid"], *SHAPE, 0)
        for rank, found in starts.items():
            found.append(fold_tail(Shared(original, grid), head, rank, BFLOAT16, 0))
    for rank, (before, after) in starts.items():
        changed = before != after
        blocks = changed.reshape(-1, 2048).any(axis=1).mean()
        print(f"residual {rms:.0e}, {64 - rank} folded: {changed.mean():.2%} of entries, {blocks:.1%} of 4 KiB blocks")

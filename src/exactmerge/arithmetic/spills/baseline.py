"""What the check of a deferred version's starts needs of the version before it: two totals and a secret sample.

It is made off the clock, and is a hundredth of the size of the weights that it stands for.
"""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import NO_GRID, Grid, felt_part
from exactmerge.arithmetic.panels import KINDS, head_panels
from exactmerge.arithmetic.sampling import uniform
from exactmerge.arithmetic.strips import Residual, strips
from exactmerge.arithmetic.types import Array, Head

ROUNDING = 1 / 6  # of the squared units, which a start's last rounding takes
LEAST_MARGIN = (
    0.07  # of them, is left free so that a sample can prove the promise. Its size goes with the inverse square.
)
BATCH = 8192  # draws, about
LEAST_DRAWS, MOST_DRAWS = 1 << 16, 1 << 18  # A tile that has no more entries than it would have draws keeps them all.
SPARE, ROOMY = 1.6, 0.69  # So many times more are kept if the grid takes more than this of the squared units.
BOUND = 6.0  # about the mean bound, in squared units
WIDEST_UNIT = 2.0**50  # Beyond this or its inverse, float32 could not hold the draws.

# The error is the grid's, and the unit is the merged weight's. Entries are drawn in proportion to their bounds.
ENTRY = np.dtype(
    [("on_grid", "f8"), ("position", "u4"), ("base", "f4"), ("error", "f4"), ("unit", "f4"), ("bound", "f4")]
)


@dataclass(frozen=True)
class Baseline:
    shape: tuple[int, int]
    dtype: np.dtype[Any]  # of the starts
    dither: int
    errors: float  # the sum of the squares of the grid's errors
    squares: float  # and of the merged weights' units
    bounds: float  # the sum of all entries' bounds
    floor: float  # the unit of the bounds
    batches: list[Array]  # of independent draws, or else one with each entry. Each is nearly in the order of the rows.
    is_whole: bool

    @property
    def nbytes(self) -> int:
        return sum(batch.nbytes for batch in self.batches)

    @property
    def lag(self) -> float:
        """The norm of what the next start may lack of its round's move."""
        free = max((1 - ROUNDING) * self.squares - self.errors, 0.0)
        return math.sqrt(max(min(free / 2, free - LEAST_MARGIN * self.squares), free / 5))


def draw(
    original: Array,
    residual: Residual | None,
    grid: Grid | None,
    head: Head,
    dtype: np.dtype[Any],
    dither: int,
    spread: Spread = map,
) -> Baseline | None:
    """None for weights that are not finite, or absurdly large or small."""
    info, panels = finfo(dtype), head_panels(felt_part(head, original), 0, np.float32)  # type: ignore[no-untyped-call]
    unit, least, columns = float(info.eps), float(info.smallest_normal), original.shape[1]
    some = original[:: math.ceil(len(original) / 256), :: math.ceil(columns / 256)].astype(np.float64)
    of_head = unit**2 * float(np.square(head.b.astype(np.float32), dtype=np.float64).sum()) / original.size
    floor = max((unit**2 * float(np.mean(some * some)) + of_head) / 2, WIDEST_UNIT**-2)  # about the mean squared unit
    if not floor <= WIDEST_UNIT**2:
        return None
    # A large head makes the terms scatter more.
    usual = min(int(LEAST_DRAWS * (1.25 + 3 * of_head / floor)), MOST_DRAWS)
    is_whole, wanted, total = original.size <= usual, int(SPARE * usual), BOUND * original.size

    def of_strip(rows: slice) -> tuple[float, float, float, Array]:
        base = np.ascontiguousarray(original[rows])
        values = np.zeros(base.shape) if residual is None else np.ascontiguousarray(residual[rows])
        steps, weights = grid.for_kernels(rows) if grid else NO_GRID, (base, KINDS[base.dtype], values)
        weighing = panels.of_rows(rows), steps, weights, (unit, least, floor)
        points, more = np.zeros(1), base.size if is_whole else 64 + int(1.25 * wanted * base.size / original.size)
        while True:
            points = np.append(points, points[-1] - np.log1p(-uniform(more)).cumsum() * (total / wanted))
            entries = np.empty(len(points) - 1, ENTRY)
            found = _kernels.weigh(*weighing, None if is_whole else points[1:], entries, dither, rows.start * columns)
            # A strip that alone has twice the expected total is drawn again anyway.
            if is_whole or found[3] < len(entries) or not found[2] < 2 * total:
                return *found[:3], entries[: found[3]]
            more = 64 + int(1.1 * wanted * (found[2] - points[-1]) / total)

    for _ in range(2):
        *sums, parts = zip(*spread(of_strip, strips(original.shape)), strict=True)
        (errors, squares, bounds), expected = map(sum, sums), total
        if not (errors + squares + bounds < math.inf and squares <= WIDEST_UNIT**2):
            return None
        if is_whole or 0.7 * expected < (total := bounds) < 1.4 * expected:
            break
    entries = np.concatenate([part.view(f"V{ENTRY.itemsize}") for part in parts])  # Fields would be copied one by one.
    count = 1 if is_whole else max(len(entries) // BATCH, 1)
    # Each draw goes to a batch of its own choice, so every batch is a sample of the whole tile.
    labels = (uniform(len(entries)) * count).astype(np.uint8)
    batches = [entries.take(np.flatnonzero(labels == own)).view(ENTRY) for own in range(count)]
    if not is_whole and errors < ROOMY * squares:
        del batches[math.ceil(count / SPARE) :]
    return Baseline((len(original), columns), dtype, dither, errors, squares, bounds, floor, batches, is_whole)

"""What the check of a deferred version's starts needs of the version before it: two totals and a secret sample.

It is made off the clock, and is a hundredth of the size of the weights that it stands for.
"""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import NO_GRID, Grid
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
BOUND = 6.0  # about the mean bound, in squared units
LOT = 16  # entries whose bounds are summed before one of them is picked
WIDEST_UNIT = 2.0**50  # Beyond this or its inverse, float32 could not hold the draws.


class Draws(NamedTuple):
    """Entries of a tile, in order."""

    positions: Array
    base: Array
    on_grid: Array
    errors: Array  # of the grid
    units: Array  # of the merged weights
    bounds: Array  # in proportion to which they were drawn


@dataclass(frozen=True)
class Baseline:
    shape: tuple[int, int]
    dtype: np.dtype[Any]  # of the starts
    dither: int
    errors: float  # the sum of the squares of the grid's errors
    squares: float  # and of the merged weights' units
    bounds: float  # the sum of all entries' bounds
    floor: float  # the unit of the bounds
    batches: list[Draws]  # of independent draws, or else one with each entry
    is_whole: bool

    @property
    def nbytes(self) -> int:
        return sum(column.nbytes for batch in self.batches for column in batch)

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
    info, panels = finfo(dtype), head_panels(head, 0, np.float32)  # type: ignore[no-untyped-call]
    unit, least, columns = float(info.eps), float(info.smallest_normal), original.shape[1]
    some = original[:: math.ceil(len(original) / 256), :: math.ceil(columns / 256)].astype(np.float64)
    of_head = unit**2 * float(np.square(head.b.astype(np.float32), dtype=np.float64).sum()) / original.size
    floor = max((unit**2 * float(np.mean(some * some)) + of_head) / 2, WIDEST_UNIT**-2)  # about the mean squared unit
    if not floor <= WIDEST_UNIT**2:
        return None
    # A large head makes the terms scatter more. So does a grid from before spills, which leaves less room.
    wanted = min(int(LEAST_DRAWS * (1.5 + 4 * of_head / floor)), MOST_DRAWS)
    is_whole, total = original.size <= wanted, BOUND * original.size

    def of_strip(rows: slice) -> tuple[float, float, float, Draws]:
        base = np.ascontiguousarray(original[rows])
        values = np.zeros(base.shape) if residual is None else np.ascontiguousarray(residual[rows])
        on_grid, units, bounds = np.empty(base.size), np.empty(base.size, np.float32), _in_lots(base.size)
        steps, weights = grid.for_kernels(rows) if grid else NO_GRID, (base, KINDS[base.dtype], values)
        out, first = (on_grid, units, bounds.reshape(-1)[: base.size]), rows.start * columns
        errors, squares = _kernels.weigh(panels.of_rows(rows), steps, weights, (unit, least, floor), out, dither, first)
        edges = np.cumsum(bounds @ np.ones(LOT, np.float32), dtype=np.float64)
        # A strip that alone has twice the expected total is drawn again anyway.
        at = np.arange(base.size) if is_whole else _pick(bounds, edges, wanted / total * (edges[-1] < 2 * total))
        missed = (on_grid[at] - values.take(at)).astype(np.float32)
        draws = Draws((first + at).astype(np.uint32), base.take(at), on_grid[at], missed, units[at], bounds.take(at))
        return errors, squares, edges[-1], draws

    for _ in range(2):
        with np.errstate(all="ignore"):
            *sums, parts = zip(*spread(np.errstate(all="ignore")(of_strip), strips(original.shape)), strict=True)
        (errors, squares, found), expected = map(sum, sums), total
        if not (errors + squares + found < math.inf and squares <= WIDEST_UNIT**2):
            return None
        if is_whole or 0.6 * expected < (total := found) < 1.6 * expected:
            break
    draws = Draws(*map(np.concatenate, zip(*parts, strict=True)))
    batches = [draws] if is_whole else _in_batches(draws)
    return Baseline((len(original), columns), dtype, dither, errors, squares, found, floor, batches, is_whole)


def _in_lots(count: int) -> Array:
    lots = np.empty((math.ceil(count / LOT), LOT), np.float32)
    lots[-1] = 0
    return lots


def _pick(bounds: Array, edges: Array, rate: float) -> Array:
    """The entries at the points of a Poisson process along all bounds. However many they are, they are independent."""
    if not 0 < (mean := rate * edges[-1]) < math.inf:
        return np.empty(0, np.intp)
    points = np.zeros(1)
    while points[-1] < mean:
        points = np.append(points, points[-1] - np.log1p(-uniform(int(1.1 * mean) + 32)).cumsum())
    lots = np.searchsorted(edges[:-1], points[1:][points[1:] < mean] / rate, "right")
    within = bounds[lots].cumsum(axis=1, dtype=np.float64)
    picked: Array = LOT * lots + (within <= uniform(len(lots))[:, None] * within[:, -1:]).sum(axis=1)
    return picked


def _in_batches(draws: Draws) -> list[Draws]:
    """Each draw goes to a batch of its own choice, so every batch is a sample of the whole tile."""
    count = max(len(draws.positions) // BATCH, 1)
    labels = (uniform(len(draws.positions)) * count).astype(np.uint8)
    return [Draws(*(column[at] for column in draws)) for at in (np.flatnonzero(labels == own) for own in range(count))]

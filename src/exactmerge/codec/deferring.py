"""One tile of a version that is published before its residual is made: the choice to do so, and its spill."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import Grid
from exactmerge.arithmetic.moves import Move
from exactmerge.arithmetic.spills.baseline import Baseline, draw
from exactmerge.arithmetic.spills.checking import keeps_promise
from exactmerge.arithmetic.spills.lag import spill_for
from exactmerge.arithmetic.types import Array, Head, Spill
from exactmerge.codec.residual import open_residual
from exactmerge.codec.spill import encode_spill
from exactmerge.formats.pack import Buffer

USUAL_LAG = 0.075  # of a typical step, in RMS. That is a quarter of a unit.


def baseline_of(
    original: Array,
    residual: Buffer,
    grid: Grid | None,
    head: Head,
    dtype: np.dtype[Any],
    dither: int,
    spread: Spread = map,
) -> Baseline | None:
    """Of a tile with this exact residual, its grid and its rows of the head. None if the next round cannot defer it."""
    if dtype.itemsize > 2 or original.itemsize > 4 or (len(residual) and not grid):
        return None
    values = open_residual(residual, original.shape) if len(residual) else None
    return draw(original, values, grid, head, dtype, dither, spread)


def allowed_lag(baselines: Sequence[Baseline], rows: int, columns: int, shared_step: float) -> float:
    """For a whole matrix, from the baselines of any of its tiles."""
    known = sum(math.prod(baseline.shape) for baseline in baselines)
    typical = (
        math.hypot(*(baseline.lag for baseline in baselines)) / math.sqrt(known) if known else USUAL_LAG * shared_step
    )
    return typical * math.sqrt(rows * columns)


def defer_tile(baseline: Baseline, move: Move, head: Head, basis: Array, spread: Spread = map) -> bytes | None:
    """The coded spill with which the last grid keeps promise 6 beside this head. None if that cannot be shown."""
    spilled = spill_for(move, basis, baseline.lag, spread)
    return encode_spill(spilled.spill) if keeps_promise(baseline, move, head, spilled) else None


def work_bytes(rows: int, columns: int, head_rank: int) -> int:
    """The most memory that a basis or a spill takes beside the sum and the work on the head."""
    width = min(Spill.MOST_COMPONENTS, rows, columns)
    return 28 * width * (rows + columns) + 64 * (width + 2 * head_rank) ** 2

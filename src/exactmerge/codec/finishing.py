"""One tile of a version: from its last residual and grid, and the round's move, to the pieces that are stored."""

import math
import operator
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import Any, NamedTuple

import numpy as np

from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import Grid, Shared, is_worth_deferring
from exactmerge.arithmetic.moves import Move
from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.spills.baseline import Baseline
from exactmerge.arithmetic.starts import beside, for_later
from exactmerge.arithmetic.strips import STRIP_ENTRIES, strips
from exactmerge.arithmetic.types import Array, Float64Matrix, Head, Spill, raw_bytes
from exactmerge.codec.deferring import baseline_of
from exactmerge.codec.patch import encode_grid, encode_patch, hash_of_counts, plain_grid
from exactmerge.codec.residual import Packing, open_residual
from exactmerge.formats.manifest import Kind
from exactmerge.formats.pack import Buffer, digest
from exactmerge.formats.shards import TILE_WEIGHTS


class Finished(NamedTuple):
    pieces: dict[Kind, Buffer]  # the residual, the grid, the patch and a dense base, as far as there are any
    grid_hash: str = ""
    grid: Grid | None = None
    baseline: Baseline | None = None  # for the next round, after a fold
    counts_hash: str = ""


def finish_tile(
    original: Array,
    residual: Buffer,
    last: Grid | None,
    move: Move | None,
    head: Head,
    dtype: np.dtype[Any],
    dither: int,
    spread: Spread = map,
    is_unmoved: bool = False,
) -> Finished | None:
    """None if no grid keeps promise 6 with this head. That never happens with a `b` of zero."""
    if not len(residual) and (not move or move.is_zero):
        return Finished({})
    squares = _for_a_margin(move, original, dtype, is_unmoved)
    moved = _moved(residual, move, original.shape, last, spread)
    shared = beside(original, moved, head, last, dtype, dither, spread, squares)
    return shared and _coded(original, moved, shared, last, dither, spread)


def finish_matrix(
    original: Array,
    residual: Buffer,
    last: Grid | None,
    move: Move | None,
    head: Head,
    dtype: np.dtype[Any],
    dither: int,
    spread: Spread = map,
    is_unmoved: bool = False,
) -> tuple[Head, Finished]:
    """For a matrix that is one tile, and so can give up its head by itself.

    A head that cancels too much of the rest is added to the residual. Sites then start from its rows and a B of zero.
    """
    if not len(residual) and (not move or move.is_zero):
        return head, Finished({})
    spread = map if _has_long_strips(*original.shape) else spread
    squares = _for_a_margin(move, original, dtype, is_unmoved)
    moved = _moved(residual, move, original.shape, last, spread)
    while not (shared := beside(original, moved, head, last, dtype, dither, spread, squares)):  # at most once
        moved, head = _with_head(moved, head), Head(np.zeros_like(head.b), head.a)
    return head, _coded(original, moved, shared, last, dither, spread)


def fold_tile(
    original: Array,
    residual: Buffer,
    last: Grid | None,
    move: Move,
    head: Head,
    dtype: np.dtype[Any],
    dither: int,
    spread: Spread = map,
    spill: Spill | None = None,
) -> Finished:
    """For a tile whose head and starts are published, so it cannot fail. If no grid suits, it has only a residual."""
    if not len(residual) and move.is_zero:
        return Finished({}, baseline=baseline_of(original, b"", None, head, dtype, dither, spread))
    squares = _for_a_margin(move, original, dtype)
    moved = _moved(residual, move, original.shape, last, spread)
    grid = for_later(original, moved, head, last, dtype, dither, spread, squares)
    finished = _coded(original, moved, Shared(original, grid), last, dither, spread, spill)
    baseline = baseline_of(original, finished.pieces["residual"], grid, head, dtype, dither, spread)
    return finished._replace(baseline=baseline)


def work_bytes(rows: int, columns: int, head_rank: int, item_bytes: int) -> int:
    """The most memory that finishing takes beside its arguments. `item_bytes` is of the original or the starts.

    That is for a residual that does not pack, with the widest cells or a dense base.
    A usual round in bfloat16 takes about 6 bytes a weight.
    """
    return (8 + 4 * item_bytes) * rows * columns + _strip_bytes(rows, columns) + 40 * head_rank * (rows + columns)


def work_bytes_with_sum(rows: int, columns: int, head_rank: int) -> int:
    """With the dense sum and the last grid, in any dtype. The sum is freed before the next grid is coded."""
    weights, values = rows * columns, head_rank * (rows + columns)
    in_strips = 20 * weights + 56 * values + _strip_bytes(rows, columns)
    coding = 24 * weights + 24 * values + 32 * min(weights, STRIP_ENTRIES)
    return max(in_strips, coding)


def _strip_bytes(rows: int, columns: int) -> int:
    """Four strips in float64, or two that are long. A matrix may have fewer."""
    strip: int = strips((rows, columns))[0].stop * columns
    return min((16 if _has_long_strips(rows, columns) else 32) * strip, 8 * rows * columns + 32 * STRIP_ENTRIES)


def _has_long_strips(rows: int, columns: int) -> bool:
    """With an odd number of columns a strip has 1,024 rows. A large matrix without tiles takes those one at a time."""
    return columns % 2 == 1 and rows * columns > TILE_WEIGHTS


def _for_a_margin(move: Move | None, original: Array, dtype: np.dtype[Any], is_unmoved: bool = False) -> float:
    """The move's squared norm, which limits the margin. `is_unmoved` says that the last grid is this residual's own.

    A residual that stays keeps its counts. After a rollback they must show nothing of the rounds that it takes back.
    """
    if not is_worth_deferring(len(original), original.shape[1], dtype):
        return 0.0
    if move:
        return math.inf if move.is_zero else move.rough_squares(rows=64)
    return math.inf if is_unmoved else 0.0


def _moved(stored: Buffer, move: Move | None, shape: tuple[int, ...], last: Grid | None, spread: Spread) -> Packing:
    """The move is released once every strip has been read."""
    old = open_residual(stored, shape) if len(stored) else None
    every_strip, done = strips(shape), count(1)

    def of_strip(rows: slice) -> Float64Matrix:
        values = (
            np.zeros((rows.stop - rows.start, shape[1])) if old is None else np.require(old[rows], requirements="O")
        )
        if move and not move.is_zero:
            move.apply(rows, values, values)
        if move and next(done) == len(every_strip):
            move.release()
        return values

    moved = Packing(shape, of_strip)
    if last and last.cells.itemsize == 4:  # A second grid of that width has no room beside the sum.
        list(spread(lambda rows: len(moved[rows]), every_strip))
    return moved


def _with_head(residual: Packing, head: Head) -> Packing:
    def of_strip(rows: slice) -> Float64Matrix:
        add_product(values := residual[rows], head.b[rows], head.a)
        return values

    return Packing(residual.shape, of_strip)


def _coded(
    original: Array,
    residual: Packing,
    shared: Shared,
    last: Grid | None,
    dither: int,
    spread: Spread,
    guide: Spill | None = None,
) -> Finished:
    base, grid = shared
    pieces: dict[Kind, Buffer] = {"residual": residual.stored()}
    if base is not original:
        pieces["base"] = raw_bytes(base)
    if not grid:
        return Finished(pieces)
    jobs: list[Callable[[], Any]] = [partial(encode_grid, grid, dither), partial(digest, *plain_grid(grid))]
    if last and grid.steps is last.steps:
        jobs.append(partial(encode_patch, last, grid, dither, guide))
    # Wide cells mostly move, and two coders of so many moves would not fit in `work_bytes`.
    pieces["grid"], grid_hash, *patch = (spread if grid.cells.itemsize == 1 else map)(operator.call, jobs)
    if patch:
        pieces["patch"] = patch[0]
    return Finished(pieces, grid_hash, grid, counts_hash=hash_of_counts(grid))

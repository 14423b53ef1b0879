"""A tile's pieces, against the plain steps on a dense residual."""

import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import pytest

from exactmerge.arithmetic.grid import Shared, is_worth_deferring
from exactmerge.arithmetic.rounding import fold_errors, fold_tail
from exactmerge.arithmetic.starts import share
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.codec.finishing import finish_matrix, finish_tile, work_bytes
from exactmerge.codec.patch import apply_patch, decode_grid, plain_grid
from exactmerge.codec.residual import decode_residual
from exactmerge.formats.pack import digest
from tests.arithmetic.twin import DTYPES, product, units_off, wide

DITHER = 7


@dataclass
class Adding:
    """A move that adds these values."""

    values: np.ndarray
    is_zero: bool = False

    def apply(self, rows, residual, out):
        out[:] = self.values[rows] + (0 if residual is None else residual)

    def rough_squares(self, rows):
        return float(np.vdot(self.values[:rows], self.values[:rows])) * max(len(self.values) / rows, 1)

    def release(self):
        pass


def random_head(random, shape, rank, rms):
    b, a = random.normal(0, rms, (shape[0], rank)), random.normal(0, rank**-0.5, (rank, shape[1]))
    return Head(b.astype(BFLOAT16), a.astype(BFLOAT16))


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("shape", [(3, 5), (70, 300), (2100, 2001)], ids=str)
def test_the_pieces_decode_to_what_the_dense_steps_give(shape, dtype):
    random = np.random.default_rng(0)
    original, residual, stored, last = random.normal(0, 0.02, shape).astype(dtype), np.zeros(shape), b"", None
    for _ in range(3):
        head, move = random_head(random, shape, 3, 1e-4), Adding(np.rint(random.normal(0, 1e7, shape)) * 2.0**-40)
        residual = residual + move.values
        squares = move.rough_squares(64) * is_worth_deferring(*shape, dtype)
        grid = share(original, residual, head, last, dtype, DITHER, move_squares=squares)
        pieces, grid_hash, kept, *_ = finish_tile(original, stored, last, move, head, dtype, DITHER)
        assert np.array_equal(decode_residual(pieces["residual"], shape), residual)
        grids = [grid, kept, decode_grid(pieces["grid"], *shape, DITHER)]
        if last and grid.steps is last.steps:
            grids.append(apply_patch(last, pieces["patch"], DITHER))
        assert {digest(*plain_grid(each)) for each in grids} == {grid_hash}
        stored, last = pieces["residual"], grid


def test_a_tile_that_was_never_trained_has_no_pieces():
    original, head = np.ones((4, 4), BFLOAT16), random_head(np.random.default_rng(0), (4, 4), 2, 0)
    for move in (None, Adding(np.zeros((4, 4)), is_zero=True)):
        assert finish_tile(original, b"", None, move, head, BFLOAT16, DITHER) == ({}, "", None, None, "")


def test_a_tile_refuses_a_head_that_cancels_its_weights_and_a_matrix_gives_it_up():
    head = random_head(np.random.default_rng(0), (64, 96), 4, 0.02)
    original = (-1.01 * product(head)).astype(BFLOAT16)
    given = (original, b"", None, Adding(np.zeros(original.shape)), head, BFLOAT16, DITHER)
    assert finish_tile(*given) is None
    kept, (pieces, *_) = finish_matrix(*given)
    assert not wide(kept.b).any()
    assert decode_residual(pieces["residual"], original.shape) == pytest.approx(product(head), abs=1e-15)


def backwards(work, items):
    return [work(item) for item in reversed(list(items))][::-1]


def hard_round(case, shape, dtype):
    """The original weights, a move and a head."""
    random = np.random.default_rng(0)
    head = random_head(random, shape, 2, 0.02 if case == "cancelling head" else 1e-4 * (case != "dense base"))
    original = (-1.01 * product(head) if case == "cancelling head" else random.normal(0, 0.02, shape)).astype(dtype)
    moves = {
        "usual": np.rint(random.normal(0, 1e7, shape)) * 2.0**-40,
        "unpackable": random.normal(0, 0.02, shape),
        "dense base": random.normal(0, 1e-10, shape) - wide(original),
        "cancelling head": np.zeros(shape),
    }
    return original, Adding(moves[case]), head


CASES = ["usual", "unpackable", "dense base", "cancelling head"]


@pytest.mark.parametrize("dtype", [BFLOAT16, np.dtype(np.float32)], ids=str)
@pytest.mark.parametrize("case", CASES)
def test_strips_in_any_order_give_the_same_bytes_and_starts_within_a_unit(case, dtype):
    original, move, head = hard_round(case, (330, 4112), dtype)
    with ThreadPoolExecutor(3) as pool:
        (kept, finished), *others = (
            finish_matrix(original, b"", None, move, head, dtype, DITHER, spread)
            for spread in (map, backwards, pool.map)
        )
    assert [other[1][:2] == finished[:2] for other in others] == [True, True]
    pieces = finished.pieces
    assert ("base" in pieces, kept is head) == (case == "dense base", case != "cancelling head") or dtype == np.float32
    base = np.frombuffer(pieces["base"], dtype).reshape(original.shape) if "base" in pieces else original
    grid, residual = decode_grid(pieces["grid"], *base.shape, DITHER), decode_residual(pieces["residual"], base.shape)
    assert np.abs(residual + product(kept) - move.values - product(head)).max() < 1e-15
    merged = wide(original) + residual + product(kept)
    units = units_off(wide(fold_tail(Shared(base, grid), kept, 0, dtype, DITHER)), merged, dtype)
    errors, unit = fold_errors(base, grid, wide(original) + residual - wide(base), kept, dtype, DITHER)
    assert units <= 1
    assert errors[0] / unit == pytest.approx(units, rel=1e-6)


@pytest.mark.parametrize("dtype", [BFLOAT16, np.dtype(np.float32)], ids=str)
@pytest.mark.parametrize("case", CASES)
def test_the_arrays_of_the_hardest_rounds_fit_what_is_planned(case, dtype):
    original, move, head = hard_round(case, (2048, 2048), dtype)
    tracemalloc.start()
    finish_matrix(original, b"", None, move, head, dtype, DITHER)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak <= work_bytes(*original.shape, head.rank, dtype.itemsize)

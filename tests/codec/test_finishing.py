"""A tile's pieces, against the plain steps on a dense residual."""

from dataclasses import dataclass

import numpy as np
import pytest

from exactmerge.arithmetic.starts import for_sites
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.codec.finishing import finish_matrix, finish_tile
from exactmerge.codec.patch import apply_patch, decode_grid, plain_grid
from exactmerge.codec.residual import decode_residual
from exactmerge.formats.pack import digest
from tests.arithmetic.twin import DTYPES, product, wide

DITHER = 7


@dataclass
class Adding:
    """A move that adds these values."""

    values: np.ndarray
    is_zero: bool = False

    def apply(self, rows, residual, out):
        out[:] = self.values[rows] + (0 if residual is None else residual)


def random_head(random, shape, rank, rms):
    b, a = random.normal(0, rms, (shape[0], rank)), random.normal(0, rank**-0.5, (rank, shape[1]))
    return Head(b.astype(BFLOAT16), a.astype(BFLOAT16))


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("shape", [(3, 5), (70, 300), (1100, 1001)], ids=str)
def test_the_pieces_decode_to_what_the_dense_steps_give(shape, dtype):
    random = np.random.default_rng(0)
    original, residual, stored, last = random.normal(0, 0.02, shape).astype(dtype), np.zeros(shape), b"", None
    for _ in range(3):
        head, move = random_head(random, shape, 3, 1e-4), Adding(np.rint(random.normal(0, 1e7, shape)) * 2.0**-40)
        residual = residual + move.values
        grid = for_sites(original, residual, head, last, dtype, DITHER)[2].grid
        pieces, grid_hash = finish_tile(original, stored, last, move, head, dtype, DITHER)
        assert np.array_equal(decode_residual(pieces["residual"], shape), residual)
        grids = [grid, decode_grid(pieces["grid"], *shape, DITHER)]
        if last and grid.steps is last.steps:
            grids.append(apply_patch(last, pieces["patch"], DITHER))
        assert {digest(*plain_grid(each)) for each in grids} == {grid_hash}
        stored, last = pieces["residual"], grid


def test_a_tile_that_was_never_trained_has_no_pieces():
    original, head = np.ones((4, 4), BFLOAT16), random_head(np.random.default_rng(0), (4, 4), 2, 0)
    for move in (None, Adding(np.zeros((4, 4)), is_zero=True)):
        assert finish_tile(original, b"", None, move, head, BFLOAT16, DITHER) == ({}, "")


def test_a_tile_refuses_a_head_that_cancels_its_weights_and_a_matrix_gives_it_up():
    head = random_head(np.random.default_rng(0), (64, 96), 4, 0.02)
    original = (-1.01 * product(head)).astype(BFLOAT16)
    given = (original, b"", None, Adding(np.zeros(original.shape)), head, BFLOAT16, DITHER)
    assert finish_tile(*given) is None
    kept, (pieces, _) = finish_matrix(*given)
    assert not wide(kept.b).any()
    assert decode_residual(pieces["residual"], original.shape) == pytest.approx(product(head), abs=1e-15)

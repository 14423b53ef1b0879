"""A large tile's counts stay until the residual is a margin past their edges."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from benchmarks.deferring import Matrix, mean_update, sites_of
from exactmerge.arithmetic import grid as grids
from exactmerge.arithmetic.grid import WIDEST_MARGIN, Placing, Shared, Steps, place, survey
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.sampling import Sample
from exactmerge.arithmetic.starts import for_later
from exactmerge.arithmetic.types import BFLOAT16, raw_bytes
from exactmerge.bench.load.workload import Workload
from exactmerge.codec.finishing import finish_tile
from exactmerge.codec.patch import apply_patch
from exactmerge.codec.residual import decode_residual
from tests.arithmetic import twin
from tests.arithmetic.common.deferring import small_matrix, some_sites
from tests.arithmetic.twin import size, wide

LARGE = (1024, 1024)


def normal(shape, rms, seed):
    return rms * np.random.default_rng(seed).standard_normal(shape)


def read(grid):
    return fold_tail(Shared(np.zeros(grid.cells.shape), grid), None, 0, np.dtype(np.float64), 0)


def after_rounds(move, count, defers=True):
    work = Workload(8, (LARGE,), move, 1, rank=16, weight_sigma=0.4, age=20)
    matrix = Matrix(work.base(0), first_head(*LARGE, 64, 0), BFLOAT16, defers=defers)
    for number in range(1, count + 1):
        matrix.advance(sites_of(work, number, matrix.head))
    return matrix


@pytest.mark.parametrize("shape", twin.SHAPES, ids=str)
def test_the_counts_are_those_of_a_residual_that_trails_by_at_most_the_margin(on_every_instruction_set, shape):
    original, residual = normal(shape, 0.02, 0).astype(BFLOAT16), normal(shape, 1e-3, 1)
    steps = survey(original, residual, first_head(*shape, 1, 0), BFLOAT16).steps
    sizes, dither = np.outer(*steps.by_line()), (twin.dither(shape, 0) >> 1 | 1) / 2**31
    grid, trailing = place(residual, steps, None, 0)[0], residual / sizes
    for seed, (rms, margin) in enumerate([(1e-5, 1 / 16), (1e-4, 1 / 8), (1e-2, 1 / 8), (0, 1 / 32), (1e-5, 0)], 2):
        residual = residual + normal(shape, rms, seed)
        trailing = trailing.clip(residual / sizes - margin, residual / sizes + margin)
        placing = partial(Placing, residual, steps, grid.cells, 0, margin)
        for grid, error in on_every_instruction_set(lambda placing=placing: placing().finish()):
            assert np.array_equal(grid.cells >> 4, np.floor(trailing + dither))
            assert error == pytest.approx(size(read(grid) - residual) ** 2)


def test_a_drift_far_below_a_step_gets_through_but_for_its_last_rounds():
    original, start, drift = normal(LARGE, 0.02, 0).astype(BFLOAT16), normal(LARGE, 1e-3, 1), normal(LARGE, 2e-6, 2)
    head = first_head(*LARGE, 1, 0)
    grid = first = for_later(original, start, head, None, BFLOAT16, 0, map)
    for number in range(1, 13):
        grid = for_later(original, start + number * drift, head, grid, BFLOAT16, 0, map, size(drift) ** 2)
    assert 8 < np.vdot(read(grid) - read(first), drift) / size(drift) ** 2 < 10


@pytest.mark.parametrize(("move", "share"), [(3e-5, 0.7), (1.5e-4, 0.93)])
@pytest.mark.parametrize("defers", [True, False], ids=["deferred", "at once"])
def test_patches_are_shorter_than_on_the_last_releases_grid(move, share, defers, monkeypatch):
    matrix = after_rounds(move, 6, defers)
    monkeypatch.setattr(grids, "AIM_FOR_LAG", 0.825)
    monkeypatch.setattr(grids, "WIDEST_MARGIN", 0)
    assert matrix.figures["kB patch"][6] < share * after_rounds(move, 6, defers).figures["kB patch"][6]
    assert matrix.tiles[0].is_deferred == defers
    assert matrix.units_off([0, 16, 64]) <= 0.97


@pytest.mark.parametrize(("aim", "most"), [(0.825, 0.685), (0.92, 0.74)], ids=["0.9.0", "0.8.0"])
def test_an_earlier_releases_steps_last_and_get_only_the_margin_that_they_have_room_for(aim, most, monkeypatch):
    original, residual, head = normal(LARGE, 0.02, 0).astype(BFLOAT16), normal(LARGE, 1e-3, 1), first_head(*LARGE, 1, 0)
    with monkeypatch.context() as earlier:
        earlier.setattr(grids, "AIM_FOR_LAG", aim)
        last = for_later(original, residual, head, None, BFLOAT16, 0, map)
    residual += (move := normal(LARGE, 1e-3, 2))
    grid = for_later(original, residual, head, last, BFLOAT16, 0, map, size(move) ** 2)
    assert grid.steps is last.steps
    assert size(read(grid) - residual) ** 2 < most * survey(original, residual, head, BFLOAT16).squares


def test_a_discard_keeps_the_counts_and_a_rollback_keeps_nothing_of_later_rounds():
    matrix = after_rounds(3e-5, 3, defers=False)
    (tile,) = matrix.tiles
    kept = finish_tile(tile.original, tile.residual, tile.grid, None, matrix.head, BFLOAT16, 0, is_unmoved=True)
    assert kept.grid.cells is tile.grid.cells

    earlier = decode_residual(tile.residual, LARGE) - normal(LARGE, 3e-5, 0)
    back = finish_tile(tile.original, raw_bytes(earlier), tile.grid, None, matrix.head, BFLOAT16, 0)
    assert np.array_equal(back.grid.cells >> 4, place(earlier, tile.grid.steps, None, 0)[0].cells >> 4)
    assert np.array_equal(apply_patch(tile.grid, back.pieces["patch"], 0).cells, back.grid.cells)


def test_a_round_that_leaves_a_matrix_alone_keeps_its_counts():
    matrix = after_rounds(3e-5, 3)
    cells = matrix.tiles[0].grid.cells
    matrix.advance([(some_sites(np.random.default_rng(0), matrix.head, 0.0)[0][0], 0)])
    assert matrix.tiles[0].grid.cells is cells


@pytest.mark.parametrize("defers", [True, False], ids=["deferred", "at once"])
def test_both_promises_hold_for_500_rounds_whose_moves_vary_and_repeat(defers, monkeypatch):
    monkeypatch.setattr(grids, "LEAST_DEFERRED", 0)
    rng, trailed = np.random.default_rng(1), []
    matrix = small_matrix(rng, (128, 192), defers=defers)
    (tile,), travelled = matrix.tiles, 0.0
    exact = wide(tile.original)
    for number in range(500):
        # The same draws move the residual the same way for five rounds, which is along what the grid trails by.
        sites = some_sites(np.random.default_rng(number // 5), matrix.head, rng.choice([1e-5, 3e-5, 1.5e-4]))
        exact += (update := mean_update(sites, matrix.head))
        travelled += size(update)
        matrix.advance(sites)
        assert size(matrix.merged(tile) - exact) <= 1e-6 * travelled
        assert matrix.units_off([number % 17, 16]) <= 1
        off = np.abs(read(tile.grid) - decode_residual(tile.residual, exact.shape))
        trailed.append((off / np.outer(*tile.grid.steps.by_line())).max() - (0.5 if tile.grid.centred else 1))
    assert WIDEST_MARGIN / 2 < max(trailed) <= WIDEST_MARGIN


def test_no_term_of_the_sample_is_over_its_bound_where_the_grid_trails_by_the_whole_margin():
    """Each weight lies just over a power of two, where its unit is largest, and the steps are far coarser than that."""
    shape, head = (64, 256), first_head(64, 256, 1, 0)
    original, steps = np.ones(shape, BFLOAT16), Steps(2.0**-3, *(np.zeros(side, np.int8) for side in shape))
    residual = np.full(shape, 0.1)
    last, _ = place(np.zeros(shape), steps, None, 0)
    grid = replace(Placing(residual, steps, last.cells, 0, WIDEST_MARGIN).finish()[0], centred=True)
    sample = Sample(original, residual, head, grid, BFLOAT16, 0)
    edges = np.append(0, sample.bounds_of_lots(slice(0, 64)).cumsum())
    positions, bounds = sample.pick(edges, np.linspace(0, edges[-1], 4000, endpoint=False))
    shares = [sample.terms(positions[[at]], bounds[[at]], False, np.ones(2))[0].max() for at in range(4000)]
    assert 0.6 < max(shares) <= 1 / 1.25  # The rest of a bound is for the rounding of a tail, and here there is none.

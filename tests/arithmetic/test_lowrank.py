import numpy as np
import pytest

from exactmerge.arithmetic.lowrank import Tiled, best_factors, distance

SIDE = 300
PLACES = np.arange(SIDE)
SPECTRA = {
    "flat": lambda rank: np.ones(SIDE),
    "slow": lambda rank: (1 + PLACES) ** -0.25,
    "harmonic": lambda rank: 1 / (1 + PLACES),
    "steep": lambda rank: 0.7**PLACES,
    "exact": lambda rank: 1.0 * (rank > PLACES),
    "lower": lambda rank: 1.0 * (rank - 1 > PLACES),
    "one giant": lambda rank: np.where(PLACES, 1e-5 / (1 + PLACES) ** 0.5, 1),
    # Just more near-equal directions than are searched, so the best are found slowly and matter most.
    "shelf": lambda rank: np.where(rank > PLACES, 1, 0.85 * (2 * rank + 20 > PLACES)),
    "step": lambda rank: np.where(rank > PLACES, 1, 0.5),
}


@pytest.mark.parametrize("spectrum", SPECTRA)
@pytest.mark.parametrize("rank", [1, 8, 64, 400])
def test_the_error_is_within_half_a_percent_of_the_least(spectrum, rank):
    values, random = SPECTRA[spectrum](rank), np.random.default_rng(rank)
    left, right = (np.linalg.qr(random.standard_normal((side, SIDE))).Q for side in (SIDE, SIDE + 50))
    matrix = (left * values) @ right.T
    runs = [slice(0, 7), slice(7, 200), slice(200, SIDE)]
    for target, tiled in (
        (matrix, Tiled(runs, SIDE + 50, lambda at: matrix[runs[at]])),
        (matrix.T, Tiled.of(matrix.T)),
    ):
        b, a = best_factors(tiled, rank, 0)
        error = np.linalg.norm(target - b @ a)
        assert len(a) == rank
        assert error <= 1.005 * np.linalg.norm(values[rank:]) + 1e-7 * np.linalg.norm(values)
        assert distance(tiled, b, a) == pytest.approx(error, abs=1e-12)


@pytest.mark.parametrize("size", [1e-70, 1.0, 1e70])
def test_a_matrix_of_one_entry_or_of_equal_ones_is_found_whole(size):
    single = np.zeros((70_000, 40))
    single[5, 7] = size
    for target in (single, single.T.copy(), np.full(single.shape, size)):
        b, a = best_factors(Tiled.of(target), 16, 0)
        assert np.linalg.norm(target - b @ a) <= 1e-10 * np.linalg.norm(target)

"""The promises about error, over many rounds of the arithmetic alone."""

import numpy as np
import pytest

from exactmerge.arithmetic.grid import Shared, typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, starting_factors
from exactmerge.arithmetic.rounding import fold_tail, merged
from exactmerge.arithmetic.starts import share
from tests.arithmetic import twin
from tests.arithmetic.twin import size, trained, units_off, wide

SHAPE, RANK = (48, 80), 16


@pytest.mark.parametrize("dtype", twin.DTYPES, ids=str)
def test_errors_stay_within_the_promises_for_500_rounds(dtype):
    rng = np.random.default_rng(1)
    original = (0.02 * rng.standard_normal(SHAPE)).astype(dtype)
    head, residual, grid = first_head(*SHAPE, RANK, 0), None, None
    exact, travelled, site_errors = wide(original), 0.0, []
    for number in range(1, 501):
        sites = [
            (trained(rng, head, rank, 0.004, start_rank=0 if rng.random() < 0.1 else rank), int(rng.integers(1, 5000)))
            for rank in rng.choice([2, 4, 8, 16], rng.integers(1, 9)).tolist()
        ]
        total_weight = sum(weight for _, weight in sites) + int(rng.choice([0, 1000]))
        update = twin.mean(sites, head, total_weight)
        exact += update
        travelled += size(update)
        scale = Scale(size(update), typical_step(size(wide(original)), original.size, dtype))
        mean = twin.merge(sites, head, total_weight, number).update
        head, residual = advance(head, residual, mean, number, scale=scale)
        grid = share(original, residual, head, grid, dtype, 0)
        assert size(merged(original, residual, head, np.dtype(np.float64), 0) - exact) <= 1e-6 * travelled

        rank = (0, 4, RANK)[number % 3]
        b, a = starting_factors(head, rank, 2.0, number)
        held = wide(fold_tail(Shared(original, grid), head, rank, dtype, 0)) + 2 * wide(b) @ wide(a)
        site_errors.append(units_off(held, merged(original, residual, head, np.dtype(np.float64), 0), dtype))
    # The promise is 1 unit, the grid aims at 0.95, and the error must not grow with the rounds.
    assert max(site_errors) <= 0.95
    assert max(site_errors[50:]) <= 1.03 * max(site_errors[:50])

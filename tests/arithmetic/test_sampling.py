"""The sampled check of the starts, against the one that makes every entry of every start."""

import math
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from exactmerge.arithmetic import sampling, starts
from exactmerge.arithmetic._kernels import LOT
from exactmerge.arithmetic.grid import WIDEST_MARGIN, Placing, Shared, place, survey, typical_step
from exactmerge.arithmetic.rounding import fold_errors, fold_tail
from exactmerge.arithmetic.sampling import Sample, by_sample, is_mean_below
from exactmerge.arithmetic.starts import allowances, share
from exactmerge.arithmetic.types import BFLOAT16, Head
from tests.arithmetic.twin import DTYPES, product, size, wide

MATRIX = 5
KINDS = ["normal", "slight head", "outliers", "cancelled", "halved", "powers of two", "subnormal", "sparse", "largest"]


def random_head(random, shape, rank, rms):
    b, a = random.normal(0, rms, (shape[0], rank)), random.normal(0, max(rank, 1) ** -0.5, (rank, shape[1]))
    return Head(b.astype(BFLOAT16), a.astype(BFLOAT16))


def hostile(kind, shape, rank, dtype, steps_moved=1.0):
    """The original weights, the residual and the head."""
    random = np.random.default_rng(KINDS.index(kind))
    weights = random.normal(0, 0.02, shape)
    head = random_head(random, shape, rank, {"normal": 0.01, "cancelled": 0.1, "subnormal": 1e-7}.get(kind, 1e-4))
    weights = {
        "outliers": 0.02 * random.standard_t(3, shape) * np.exp(random.normal(0, 0.5, shape[1])),
        "cancelled": weights - product(head),
        "powers of two": np.sign(weights) / 32,
        "subnormal": weights * 1e-4,
        "sparse": weights * (weights > 0),
        "largest": np.sign(weights) * 65504,
    }.get(kind, weights).astype(dtype)
    residual = random.normal(0, steps_moved * typical_step(size(weights), weights.size, dtype), shape)
    return weights, residual - (0.5 * wide(weights) if kind == "halved" else 0), head


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("rank", [0, 5, 64, 131])
@pytest.mark.parametrize("kind", KINDS)
def test_the_terms_of_all_entries_add_up_to_the_full_check(kind, rank, dtype, instruction_set):
    original, residual, head = hostile(kind, (21, 300), rank, dtype)
    surveyed, shares = survey(original, residual, head, dtype), np.linspace(1, 0.5, rank + 1)
    grid, error = place(residual, surveyed.steps, None, MATRIX)
    errors, unit = fold_errors(original, grid, residual, head, dtype, MATRIX)
    sample = Sample(original, residual, head, grid, dtype, MATRIX)
    sums, _ = sample.terms(np.arange(original.size), np.ones(original.size), surveyed.has_head, shares)
    expected = errors**2 - error + shares * (surveyed.squares - unit**2)
    assert np.abs(sums - expected).max() <= 1e-9 * unit**2


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("steps_moved", [0.05, 3.0], ids=["plain", "centred"])
@pytest.mark.parametrize("kind", KINDS)
def test_each_entry_is_drawn_by_its_bound_and_no_term_is_larger(kind, steps_moved, dtype, instruction_set):
    original, residual, head = hostile(kind, (6, 300), 1 if kind == "normal" else 9, dtype, steps_moved)
    surveyed = survey(original, residual, head, dtype)
    last, _ = place(np.zeros_like(residual), surveyed.steps, None, MATRIX)
    grid, _ = Placing(residual, surveyed.steps, last.cells, MATRIX, WIDEST_MARGIN).finish()
    sample = Sample(original, residual, head, grid, dtype, MATRIX)
    edges = np.append(0, sample.bounds_of_lots(slice(0, 6)).cumsum())
    lots = [
        range(row + first, row + min(first + LOT, 300)) for row in range(0, 1800, 300) for first in range(0, 300, LOT)
    ]
    for lot, (point, end) in zip(lots, pairwise(edges), strict=True):
        for entry in lot:
            positions, bounds = sample.pick(edges, np.array([point + 1e-13 * edges[-1]]))
            assert positions[0] == entry
            assert np.abs(sample.terms(positions, bounds, surveyed.has_head, np.ones(head.rank + 1))).max() <= 1
            point += bounds[0]
        assert point == pytest.approx(end, rel=1e-6, abs=0)


def both_checks(original, residual, head, dtype, coarser=1.0):
    """The sample's answer, and how many units the worst start is off."""
    surveyed = survey(original, residual, head, dtype)
    placed = place(residual, replace(surveyed.steps, size=surveyed.steps.size * coarser), None, MATRIX)
    errors, unit = fold_errors(original, placed[0], residual, head, dtype, MATRIX)
    answer = by_sample(original, residual, head, placed, surveyed, allowances(head), dtype, MATRIX)
    return answer, (errors + allowances(head)).max() / unit


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
def test_a_sample_answers_as_the_full_check_does_on_either_side_of_the_limit(dtype):
    answers = set()
    for kind in KINDS:
        weights = hostile(kind, (400, 500), 6, dtype)
        for coarser in (0.3, 0.9, 1.05, 1.1, 1.15, 1.5):
            answer, units = both_checks(*weights, dtype, coarser)
            assert answer in (None, units <= 1), (kind, coarser)
            answers.add(answer)
    assert answers == {True, False, None}


def test_one_entry_in_a_million_that_is_far_off_at_one_rank_is_found():
    """Two components cancel there, so only a site that holds one of them rounds a large value."""
    original, residual, head = hostile("slight head", (1000, 1000), 8, BFLOAT16, steps_moved=0.01)
    assert both_checks(original, residual, head, BFLOAT16)[0] is True
    head.b[:, 3:5], head.a[3:5] = 0, 0
    head.b[700, 3:5], head.a[3:5, 300], original[700, 300] = (256, -256), 1, -1
    answer, units = both_checks(original, residual, head, BFLOAT16)
    assert units > 1
    assert answer is False


def test_weights_that_were_chosen_against_the_public_dither_are_found():
    weights, residual, head = hostile("slight head", (600, 500), 2, BFLOAT16)
    grid, _ = place(residual, survey(weights, residual, head, BFLOAT16).steps, None, MATRIX)
    near = (wide(weights) * np.random.default_rng(0).uniform(0.996, 1.004, (8, 600, 500))).astype(np.float32)
    off = [np.abs(wide(fold_tail(Shared(each, grid), head, 2, BFLOAT16, MATRIX)) - each - residual) for each in near]
    original = np.take_along_axis(near, np.argmax(off, axis=0)[None], axis=0)[0]
    answer, units = both_checks(original, residual, head, BFLOAT16)
    assert units > 1
    assert answer is False


@pytest.mark.parametrize("flaw", ["a count that overflows", "a factor that sites pass over", "a tail beyond float32"])
def test_a_sample_does_not_answer_where_its_bounds_fail(flaw):
    original, residual, head = hostile("slight head", (300, 300), 4, BFLOAT16, steps_moved=0.01)
    surveyed = survey(original, residual, head, BFLOAT16)

    def answer():
        placed = place(residual, surveyed.steps, None, MATRIX)
        return by_sample(original, residual, head, placed, surveyed, np.zeros(5), BFLOAT16, MATRIX)

    assert answer() is True
    if "count" in flaw:
        residual[0, 0] = 1e9
    else:
        head.b[0, 0], head.a[0, 0] = (1e-20, 1) if "factor" in flaw else (1e30, 1e30)
    assert answer() is None


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("kind", ["slight head", "outliers"])
def test_an_aged_matrix_needs_no_full_check(kind, dtype, monkeypatch):
    original, residual, head = hostile(kind, (1024, 1536), 16, dtype)
    monkeypatch.delattr(starts, "fold_errors")
    monkeypatch.setattr("exactmerge.arithmetic.grid.AIM_FOR_LAG", 1)  # as in older models, which leave the least room
    grid = share(original, residual, head, None, dtype, MATRIX)
    errors, unit = fold_errors(original, grid, residual, head, dtype, MATRIX)
    assert (0.94 if kind == "slight head" else 0.4) < errors.max() / unit <= 1


@pytest.mark.parametrize("mean", [-0.9, -0.2, 0.0, 0.02, 0.9])
@pytest.mark.parametrize("count", [100, 1024, 20_000])
def test_draws_of_the_widest_kind_prove_a_false_claim_less_often_than_a_hash_collides(mean, count):
    """Each is 1 or -1, so the chance of every outcome is known."""
    ones = np.arange(count + 1)
    ways = np.array([math.lgamma(count + 1) - math.lgamma(k + 1) - math.lgamma(count - k + 1) for k in ones])
    chances = np.exp(ways + ones * math.log((1 + mean) / 2) + (count - ones) * math.log((1 - mean) / 2))
    proven = is_mean_below(np.full(count + 1, mean), count, 2.0 * ones - count, np.full(count + 1, count))
    assert chances[proven].sum() <= 2.0**-128
    assert proven.any() or count <= sampling.FIRST_DRAW

"""Promise 6 for any shape, dtype, rank and history, through the merger's own steps."""

import numpy as np
import pytest

from exactmerge.arithmetic.grid import Shared, place, survey, typical_step
from exactmerge.arithmetic.head import Scale, advance, first_head, residual_step, starting_factors
from exactmerge.arithmetic.rounding import fold_errors, fold_tail, start
from exactmerge.arithmetic.types import BFLOAT16, Head, raw_bytes
from exactmerge.codec.finishing import finish_matrix
from exactmerge.codec.patch import apply_patch, decode_grid
from exactmerge.codec.residual import decode_residual
from exactmerge.errors import ExactMergeError, Refused
from tests.arithmetic.twin import DTYPES, product, size, units_off, wide

SHAPES = [(1, 1), (2, 1), (1, 3), (2, 2), (3, 5), (8, 8), (1, 128), (12, 12), (20, 24), (12, 512), (150, 170)]
SCALE = 3.0  # by which float32 cannot divide exactly


def for_sites(original, residual, head, last, dtype, matrix):
    """The head, the residual and the shared base, as read from the pieces that a merger stores."""
    head, (pieces, *_) = finish_matrix(original, raw_bytes(residual), last, None, head, dtype, matrix)
    base = np.frombuffer(pieces["base"], original.dtype).reshape(original.shape) if "base" in pieces else original
    grid = decode_grid(pieces["grid"], *base.shape, matrix) if "grid" in pieces else None
    grid = apply_patch(last, pieces["patch"], matrix) if "patch" in pieces else grid
    return head, decode_residual(pieces["residual"], base.shape), Shared(base, grid)


def original_weights(random, shape):
    normal = random.normal(0, 0.02, shape)
    outlier = normal.copy()
    outlier[0, 0] = 64
    uneven = normal * np.exp(random.normal(0, 1.5, (shape[0], 1)) + random.normal(0, 1, shape[1]))
    return [normal, normal, np.zeros(shape), np.ones(shape), outlier, uneven, normal * (normal > 0)][random.integers(7)]


def update_to(random, weights):
    noise = random.standard_normal(weights.shape) * (size(weights) / weights.size**0.5 or 0.01)
    one_row, one_entry = np.zeros_like(weights), np.zeros_like(weights)
    one_row[0], one_entry[0, 0] = weights[0], weights[0, 0]
    return [
        noise * 10.0 ** random.uniform(-7, 0),
        np.outer(noise[:, 0], random.standard_normal(weights.shape[1])) * 10.0 ** random.uniform(-3, 0.5),
        -weights * 10.0 ** random.uniform(-4, -1),
        -weights * random.choice([0.3, 0.5, 0.9, 0.999, 1.0, 2.0]),
        -one_row,
        -one_entry,
    ][random.integers(6)]


def worst_start(shape, dtype, sites_dtype, seed):
    random = np.random.default_rng(seed)
    original = original_weights(random, shape).astype(dtype)
    head, residual, grid, worst = first_head(*shape, min(*shape, 12), seed), None, None, 0.0
    merged = wide(original)
    for number in range(8):
        update = update_to(random, merged)
        if not (norm := size(update)):
            continue
        head, residual = advance(head, residual, update, number, residual_step(norm, update.size), Scale(norm, 1e-4))
        change, terms = residual + product(head), size(residual) + size(head.b)
        head, residual, shared = for_sites(original, residual, head, grid, sites_dtype, seed)
        assert size(residual + product(head) - change) <= 1e-15 * terms
        merged, grid = wide(original) + residual + product(head), shared.grid if shared.base is original else None
        for rank in range(head.rank + 1):
            b, a = starting_factors(head, rank, SCALE, 0)
            held = wide(fold_tail(shared, head, rank, sites_dtype, seed)) + SCALE * wide(b) @ wide(a)
            worst = max(worst, units_off(held, merged, sites_dtype))
    return worst


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_every_start_is_within_a_unit_after_any_history(shape, dtype):
    for seed in range(12):
        sites_dtype = dtype if seed % 4 else DTYPES[seed // 4 % 3]
        assert worst_start(shape, dtype, sites_dtype, seed) <= 1, f"seed {seed}"


@pytest.mark.parametrize("share", [0.01, 0.3, 3.0])
def test_a_head_that_cancels_nothing_is_kept_and_so_are_the_steps(share):
    random = np.random.default_rng(0)
    original = (0.02 * random.standard_t(5, (400, 500))).astype(BFLOAT16)
    update = random.standard_normal((400, 8)) @ random.standard_normal((8, 500))
    head, residual = advance(first_head(400, 500, 16, 0), None, update * share * size(original) / size(update), 0)
    grids = [None]
    for _ in range(5):
        residual = residual + random.normal(0, 3e-4, residual.shape)
        kept, _, shared = for_sites(original, residual, head, grids[-1], BFLOAT16, 0)
        assert kept is head
        grids.append(shared.grid)
    assert grids[-1].steps is grids[1].steps


def worst_after(original, updates, sites_dtype, rank=64):
    """The worst start of any rank after these updates, each a function of the merged weights."""
    head, residual, grid = first_head(*original.shape, min(*original.shape, rank), 0), None, None
    merged = wide(original)
    for number, update in enumerate(update(merged) for update in updates):
        step, scale = (
            residual_step(size(update), update.size),
            Scale(size(update), typical_step(size(original), original.size, sites_dtype)),
        )
        head, residual = advance(head, residual, update, number, step, scale)
        head, residual, shared = for_sites(original, residual, head, grid, sites_dtype, 0)
        merged, grid = wide(original) + residual + product(head), shared.grid if shared.base is original else None
    starts = (wide(fold_tail(shared, head, k, sites_dtype, 0)) + product(head, 0, k) for k in range(head.rank + 1))
    return max(units_off(held, merged, sites_dtype) for held in starts)


def test_weights_just_under_a_power_of_two_start_within_a_unit_at_every_rank():
    signs = np.random.default_rng(0).choice([-1, 1], (192, 192))
    assert worst_after(np.zeros(signs.shape, BFLOAT16), [lambda _: 0.97 * 2.0**-12 * signs], BFLOAT16) <= 1


def test_a_large_matrix_that_the_dither_rounds_badly_starts_within_a_unit():
    """Each weight is the one of eight near ones that starts furthest off, which no estimate sees."""
    random, shape = np.random.default_rng(0), (300, 400)
    weights, residual = random.normal(0, 0.02, shape), random.normal(0, 1e-3, shape)
    head = first_head(*shape, 4, 0)
    grid = for_sites(weights.astype(np.float32), residual, head, None, BFLOAT16, 0)[2].grid
    near = (weights * random.uniform(0.996, 1.004, (8, *shape))).astype(np.float32)
    off = [np.abs(wide(fold_tail(Shared(each, grid), head, 0, BFLOAT16, 0)) - each - residual) for each in near]
    original = np.take_along_axis(near, np.argmax(off, axis=0)[None], axis=0)[0]
    assert units_off(wide(fold_tail(Shared(original, grid), head, 0, BFLOAT16, 0)), original + residual, BFLOAT16) > 1

    shared = for_sites(original, residual, head, grid, BFLOAT16, 0)[2]
    assert units_off(wide(fold_tail(shared, head, 0, BFLOAT16, 0)), original + residual, BFLOAT16) <= 1


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize(("shape", "rank"), [((1, 1), 1), ((9, 33), 5), ((75, 290), 70)], ids=str)
def test_the_merger_measures_the_very_starts_that_sites_make(shape, rank, dtype, instruction_set):
    random = np.random.default_rng(0)
    original, residual = random.normal(0, 0.02, shape).astype(dtype), random.normal(0, 1e-3, shape)
    head = Head(*(random.normal(0, 0.05, each).astype(BFLOAT16) for each in ((shape[0], rank), (rank, shape[1]))))
    grid, _ = place(residual, survey(original, residual, head, dtype).steps, None, 5)
    merged = wide(original) + residual + product(head)
    starts = (wide(fold_tail(Shared(original, grid), head, k, dtype, 5)) + product(head, 0, k) for k in range(rank + 1))
    errors, unit = fold_errors(original, grid, residual, head, dtype, 5)
    assert errors / unit == pytest.approx([units_off(held, merged, dtype) for held in starts], rel=1e-7)


def test_a_head_too_small_to_fold_is_left_to_the_residual():
    update = np.random.default_rng(0).normal(0, 1e-17, (8, 128))
    assert worst_after(np.zeros(update.shape, np.float32), [lambda _: update], np.dtype(np.float32)) <= 1


def test_an_erased_float16_matrix_starts_within_a_unit_of_float32():
    random, shape = np.random.default_rng(0), (17, 40)
    steps = [lambda w: -w, lambda _: 0.02 * (random.random(shape) < 0.03), lambda _: random.normal(0, 2e-4, shape)]
    updates = [lambda w, step=step: wide(step(w).astype(np.float32)) for step in (*steps, steps[0])]
    for _ in range(20):
        assert worst_after(random.normal(0, 0.02, shape).astype(np.float16), updates, np.dtype(np.float32)) <= 1


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
def test_weights_beyond_the_range_are_refused_and_not_given_as_infinite(dtype):
    original, residual = np.ones((4, 4), dtype), np.zeros((4, 4))
    residual[0, 0] = 1e39
    head, _, shared = for_sites(original, residual, first_head(4, 4, 2, 0), None, dtype, 0)
    with pytest.raises(Refused, match="too large"):
        start(shared, head, 0, dtype, 0, "q_proj")


def far_below_float16(large):
    """Weights that a float16 base cannot hold, so that the cells must. Those that are `large` decide the steps."""
    return np.where(large, 2.0**-30 * 1.99, np.random.default_rng(0).normal(0, 1e-17, large.shape))


@pytest.mark.parametrize("shape", [(64, 64), (2, 4096)], ids=str)
def test_the_finest_steps_are_measured_too(shape):
    weights, float32 = far_below_float16(np.arange(np.prod(shape)).reshape(shape) == 0), np.dtype(np.float32)
    head, _, shared = for_sites(np.zeros(shape, np.float16), weights, first_head(*shape, 1, 0), None, float32, 0)
    assert units_off(wide(fold_tail(shared, head, 0, float32, 0)), weights, float32) <= 1


def test_weights_that_no_steps_can_hold_are_not_published():
    weights = far_below_float16(np.eye(2048, dtype=bool))
    with pytest.raises(ExactMergeError, match=r"within a unit.*float16"):
        for_sites(np.zeros(weights.shape, np.float16), weights, first_head(2048, 2048, 1, 0), None, np.dtype("f4"), 0)


def test_weights_beyond_only_the_sites_range_are_published_and_then_refused():
    original, float16 = np.ones((4, 4), BFLOAT16), np.dtype(np.float16)
    head, _, shared = for_sites(original, np.eye(4) * 1e6, first_head(4, 4, 2, 0), None, float16, 0)
    with pytest.raises(Refused, match="too large"):
        start(shared, head, 0, float16, 0, "q_proj")

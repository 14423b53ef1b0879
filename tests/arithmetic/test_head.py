import numpy as np
import pytest

from exactmerge.arithmetic.head import advance, first_head, norm_bound, residual_step, starting_factors
from exactmerge.arithmetic.types import BFLOAT16, Head
from tests.arithmetic import twin
from tests.arithmetic.common.head import assert_publishable
from tests.arithmetic.twin import product, random_head, size, trained, wide


@pytest.mark.parametrize("shape", twin.SHAPES)
def test_the_first_head_is_zero_and_ready_to_train(shape):
    rank = min(64, *shape)
    head = first_head(*shape, rank, 5)
    assert_publishable(head, shape, rank)
    assert not head.b.any()
    assert head.a.tobytes() == first_head(*shape, rank, 5).a.tobytes()


@pytest.mark.parametrize("shape", [*twin.SHAPES, (70, 66), (1100, 1000), (3, 200_000)])
@pytest.mark.parametrize("kind", ["dense", "rank one", "one entry", "undoes the head"])
@pytest.mark.parametrize("scale", [1e-35, 1e-25, 1.0, 1e25, 1e35])
def test_advancing_loses_nothing_and_keeps_the_rows_orthonormal(shape, kind, scale):
    rng = np.random.default_rng(1)
    head = random_head(rng, shape, norm=scale if kind in ("dense", "undoes the head") else 0)
    update = {
        "dense": lambda: scale * rng.standard_normal(shape),
        "rank one": lambda: scale * np.outer(rng.standard_normal(shape[0]), rng.standard_normal(shape[1])),
        "one entry": lambda: scale * np.eye(1, shape[0] * shape[1]).reshape(shape),
        "undoes the head": lambda: -product(head),
    }[kind]()
    residual = twin.unaligned(scale * rng.standard_normal(shape))
    expected = residual + product(head) + update

    following, rest = advance(head, residual, update, 2)
    assert_publishable(following, shape, head.rank)
    assert size(rest + product(following) - expected) <= 1e-14 * (size(expected) + scale)


@pytest.mark.parametrize("shape", [(70, 66), (9, 1000)])
@pytest.mark.parametrize("scale", [1e-9, 1e-3, 1.0, 1e6])
def test_the_residuals_grid_costs_a_tenth_of_the_promise_at_most(shape, scale):
    rng = np.random.default_rng(3)
    head, residual = random_head(rng, shape, norm=1.0), rng.standard_normal(shape)
    update = scale * rng.standard_normal(shape)
    expected, norm = residual + product(head) + update, size(update)
    step = residual_step(norm, update.size)

    following, rest = advance(head, residual, update, 2, step)
    assert 0.5e-7 * norm < step / 2 * rest.size**0.5 <= 1e-7 * norm
    assert np.abs(rest + product(following) - expected).max() <= step / 2 + 1e-15 * np.abs(expected).max()
    within_reach = np.abs(rest) < step * 2**51
    assert not (rest[within_reach] % step).any()


@pytest.mark.parametrize("norm", [0.0, 1e-300, 1e300, np.inf, np.nan])
def test_an_extreme_update_leaves_the_residual_unrounded(norm):
    assert residual_step(norm, 100) == 0


def test_a_low_rank_update_goes_into_the_head_in_order():
    rng = np.random.default_rng(2)
    update = product(random_head(rng, (200, 300), 40))
    head, residual = advance(first_head(200, 300, 64, 0), None, update.copy(), 3)
    assert size(residual) < 0.005 * size(update)
    assert np.linalg.norm(wide(head.b), axis=0)[:40] == pytest.approx(np.linalg.svdvals(update)[:40], rel=0.01)


def test_the_head_is_nearly_the_best_of_its_rank_and_keeps_its_signs():
    rng = np.random.default_rng(3)
    head = random_head(rng, (200, 300), 16)
    sites = [(trained(rng, head, 16, step=0.02, drift=0.2), 1) for _ in range(10)]
    update = twin.mean(sites, head, 10)
    best = np.linalg.norm(np.linalg.svdvals(product(head) + update)[16:])
    following, residual = advance(head, None, update, 4)
    assert size(residual) < 1.05 * np.hypot(best, 2**-8 * size(product(head)))
    assert (np.einsum("ij,ij->i", wide(following.a), wide(head.a))[:8] > 0.9).all()


def test_a_round_without_an_update_changes_nothing():
    rng = np.random.default_rng(4)
    head, residual = random_head(rng, (30, 40)), rng.standard_normal((30, 40))
    following, rest = advance(head, residual, np.zeros((30, 40)), 5)
    assert following is head
    assert np.array_equal(rest, residual)


def test_the_same_seed_gives_the_same_bytes():
    rng = np.random.default_rng(5)
    head, update = random_head(rng, (150, 170)), rng.standard_normal((150, 170))
    (one, rest), (other, other_rest) = (advance(head, None, update.copy(), 6) for _ in range(2))
    assert (one.b.tobytes(), one.a.tobytes()) == (other.b.tobytes(), other.a.tobytes())
    assert np.array_equal(rest, other_rest)


def test_the_norm_bound_covers_a_part_that_is_larger_than_the_whole():
    head = Head(np.array([[3, -3], [4, -4]], BFLOAT16), np.array([[1, 0], [1, 0]], BFLOAT16))
    assert size(product(head)) == 0
    assert 5 <= norm_bound(head) < 5.001


@pytest.mark.parametrize("rank", [0, 3, 6, 10])
def test_starting_factors_equal_the_head_and_every_component_can_train(rank):
    head = random_head(np.random.default_rng(6), (6, 50))
    b, a = starting_factors(head, rank, 2.0, 7)
    assert (b.shape, a.shape, b.dtype, a.dtype) == ((6, rank), (rank, 50), np.float32, np.float32)
    assert np.allclose(2 * wide(b) @ wide(a), product(head, 0, rank), rtol=0, atol=1e-15)
    assert (np.linalg.norm(a, axis=1) > 0.5).all()

import numpy as np
import pytest

from exactmerge.arithmetic import movement
from exactmerge.arithmetic.movement import update_norm
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head

RANDOM = np.random.default_rng(0)
HEAD = Head(RANDOM.normal(0, 1, (70, 24)).astype(BFLOAT16), RANDOM.normal(0, 0.04, (24, 531)).astype(BFLOAT16))


def by_definition(factors):
    b, a, head_b, head_a = (array.astype(np.float64) for array in (factors.b, factors.a, HEAD.b, HEAD.a))
    return np.linalg.norm(factors.scale * b @ a - head_b[:, : factors.start_rank] @ head_a[: factors.start_rank])


def trained(rank, start_rank, step):
    b, a, shared = np.zeros((70, rank)), RANDOM.normal(0, 0.04, (rank, 531)), min(rank, start_rank)
    b[:, :shared], a[:shared] = HEAD.b[:, :shared].astype(np.float64) / 3, HEAD.a[:shared]
    return b + RANDOM.normal(0, step, b.shape), a + RANDOM.normal(0, step, a.shape)


@pytest.mark.parametrize("dtype", [np.float32, np.float16, BFLOAT16])
@pytest.mark.parametrize(("rank", "start_rank"), [(4, 4), (4, 0), (37, 24), (2, 7)])
def test_the_norm_is_that_of_the_update(rank, start_rank, dtype, instruction_set, monkeypatch):
    monkeypatch.setattr(movement, "precise_norm", None)  # Ordinary training never needs it.
    b, a = trained(rank, start_rank, 1e-3)
    factors = Factors(b.astype(dtype), a.astype(dtype), 3.0, start_rank)
    assert update_norm(factors, HEAD) == pytest.approx(by_definition(factors), rel=1e-5)


@pytest.mark.parametrize("stretch", [1, 1e-12, 1e12])
def test_mixing_and_rescaling_the_components_hides_nothing(stretch):
    b, a = trained(8, 8, 1e-4)
    turn, _ = np.linalg.qr(RANDOM.normal(size=(8, 8)))
    factors = Factors((b @ turn * stretch).astype(np.float32), (turn.T @ a / stretch).astype(np.float32), 3.0, 8)
    assert update_norm(factors, HEAD) == pytest.approx(by_definition(factors), rel=1e-4)


@pytest.mark.parametrize(("scale", "stretch"), [(1e6, 2.5e-23), (1e9, 1e14)])
def test_components_whose_squares_underflow_hide_nothing(scale, stretch):
    b, a = np.tile(RANDOM.normal(0, 1e-2, (70, 1)), 8), np.tile(RANDOM.choice([-0.1, 0.1], 531), (8, 1))
    b[:, 1:], a[1:] = b[:, 1:] / stretch, a[1:] * stretch
    factors = Factors((b / scale).astype(np.float32), a.astype(np.float32), scale, 0)
    assert update_norm(factors, HEAD) == pytest.approx(by_definition(factors), rel=1e-4)

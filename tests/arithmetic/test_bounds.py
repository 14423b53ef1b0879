import math
from dataclasses import replace

import numpy as np
import pytest

from exactmerge import limits
from exactmerge.arithmetic.bounds import check_factors, check_update, norm
from exactmerge.arithmetic.head import first_head, norm_bound
from exactmerge.arithmetic.types import Factors
from exactmerge.errors import Refused
from tests.arithmetic import twin
from tests.arithmetic.twin import random_head, size, trained

MODULE = "layers.3.q_proj"


def check(factors, head, largest_update):
    check_factors(factors, MODULE, largest_update, norm_bound(head))
    check_update(factors, head, MODULE, largest_update)


@pytest.mark.parametrize("dtype", [*twin.DTYPES, np.float64], ids=str)
@pytest.mark.parametrize("count", [0, 1, 31, 512, 513, 300_001])
def test_the_norm_matches_float64(instruction_set, dtype, count):
    values = twin.unaligned(np.random.default_rng(1).standard_normal((count, 2)).astype(dtype))
    for view in (values, values.T, values[:, :1]):
        assert norm(view) == pytest.approx(size(view), rel=1e-12)


def test_the_norm_of_finite_float32_values_is_finite():
    assert norm(np.full(4, 3e38, np.float32)) == pytest.approx(6e38)


@pytest.mark.parametrize("dtype", twin.DTYPES, ids=str)
@pytest.mark.parametrize(("value", "cause"), [(math.nan, "NaN"), (math.inf, "Inf"), (-math.inf, "Inf")])
@pytest.mark.parametrize("position", [0, 515, -1])
@pytest.mark.parametrize("side", ["a", "b"])
def test_one_bad_value_anywhere_is_refused_by_name(instruction_set, dtype, value, cause, position, side):
    factors = Factors(np.zeros((201, 3), dtype), np.zeros((3, 199), dtype), 0.0, 0)
    getattr(factors, side).reshape(-1)[position] = value
    with pytest.raises(Refused, match=f"{MODULE}: lora_{side.upper()} holds {cause}"):
        check_factors(factors, MODULE, 1.0, 0.0)


def test_a_huge_factor_is_refused_even_if_its_partner_is_zero():
    factors = Factors(np.zeros((5, 2), np.float32), np.full((2, 5), 1e30, np.float32), 1.0, 0)
    with pytest.raises(Refused, match="lora_A is too large"):
        check_factors(factors, MODULE, 1.0, 0.0)


def test_large_components_that_cancel_are_refused():
    factors = Factors(np.array([[1e6, -1e6]] * 5, np.float32), np.ones((2, 5), np.float32), 1.0, 0)
    with pytest.raises(Refused, match="cancellation"):
        check_factors(factors, MODULE, 1.0, 0.0)


def test_components_that_are_only_scaled_differently_are_accepted():
    rng = np.random.default_rng(2)
    head = random_head(rng, (30, 40))
    plain = trained(rng, head, 2, start_rank=0)
    gauge = np.array([1e6, 1e-6], np.float32)
    rescaled = replace(plain, b=plain.b * gauge, a=plain.a / gauge[:, None])
    check(rescaled, head, 1.0)
    assert size(twin.update(rescaled, head)) < 1


@pytest.mark.parametrize("seed", range(60))
def test_the_limit_falls_exactly_at_the_norm_of_the_update(seed):
    rng = np.random.default_rng(seed)
    head = random_head(rng, twin.SHAPES[seed % len(twin.SHAPES)], norm=10 ** rng.uniform(-3, 3))
    factors = trained(
        rng,
        head,
        int(rng.choice([1, 4, 64])),
        step=10 ** rng.uniform(-4, 1),
        start_rank=int(rng.integers(head.rank + 1)) if seed % 3 else None,
        drift=float(rng.choice([0, 0.1, 2])),
    )
    actual = size(twin.update(factors, head))
    check(factors, head, 1.0001 * actual)
    with pytest.raises(Refused, match=f"{MODULE}: .*max_update"):
        check(factors, head, 0.9999 * actual)


@pytest.mark.parametrize("side", [12, 80], ids=["dense", "stacked"])
def test_the_least_update_that_is_accepted_is_not_merged_as_zero(side):
    head, least = first_head(side, side, 4, 0), np.full((side, 1), np.finfo(np.float32).smallest_subnormal)
    factors, total_weight = Factors(least, least.T, limits.LEAST_SCALE, 0), 10**6 * limits.EXAMPLES
    check(factors, head, 1.0)
    merged = twin.merge([(factors, 1)], head, total_weight).move(head).whole(None)
    np.testing.assert_allclose(merged, twin.mean([(factors, 1)], head, total_weight), rtol=1e-6)
    for scale in (1e-160, -limits.LEAST_SCALE / 2):
        with pytest.raises(Refused, match=f"{MODULE}: the scale .* is too small"):
            check(replace(factors, scale=scale), head, 1.0)

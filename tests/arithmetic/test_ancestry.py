import numpy as np
import pytest

from exactmerge.arithmetic.ancestry import Ancestry
from exactmerge.arithmetic.head import advance, first_head, starting_factors
from exactmerge.arithmetic.types import BFLOAT16, Factors
from exactmerge.errors import Refused

ROWS, COLUMNS, RANK, SCALE = 200, 300, 8, 3.0
RANDOM = np.random.default_rng(0)


def following(head):
    return advance(head, None, RANDOM.normal(0, 1e-3, (ROWS, 16)) @ RANDOM.normal(0, 0.1, (16, COLUMNS)), 0)[0]


NEW = following(following(first_head(ROWS, COLUMNS, 16, 0)))


def trained(head=NEW, rank=RANK, step=1e-3):
    return [x + RANDOM.normal(0, step, x.shape).astype(np.float32) for x in starting_factors(head, rank, SCALE, 0)]


def verdict(b, a, start_rank=RANK):
    ancestry, factors = (
        Ancestry(2, vouched=False),
        Factors(b.astype(np.float32), a.astype(np.float32), SCALE, start_rank),
    )
    try:
        ancestry.add(0, factors, NEW, "layer")
        ancestry.finish()
    except Refused as refusal:
        return refusal.code
    return "accepted"


@pytest.mark.parametrize("step", [1e-7, 1e-3, 0.1])
def test_training_of_any_strength_passes_with_components_rescaled_or_zeroed(step):
    b, a = trained(step=step)
    assert verdict(b, a) == "accepted"
    gains = np.float32([1e3, -1, 1e-3, 7, 1, 1, 0.1, -30])
    assert verdict(b / gains, a * gains[:, None]) == "accepted"
    b[:, 0], a[:5] = 0, 0
    assert verdict(b, a) == "accepted"


def test_components_that_were_mixed_anew_pass():
    b, a = trained(step=1e-5)
    assert verdict(b[:, ::-1], a[::-1]) == "accepted"


def test_other_starts_are_refused():
    b, a = trained()
    assert verdict(b - starting_factors(NEW, RANK, SCALE, 0)[0], RANDOM.uniform(-0.06, 0.06, a.shape)) == "wrong_start"
    assert verdict(0 * b, 0 * a) == "wrong_start"
    assert verdict(*trained(step=1e-5), start_rank=4) == verdict(*trained(step=1e-5), start_rank=0) == "wrong_start"


@pytest.mark.parametrize("dtype", [np.float32, np.float16, BFLOAT16])
def test_a_start_that_was_only_cast_did_not_move(dtype):
    b, a = (factor.astype(dtype) for factor in trained(step=0))
    assert verdict(b, a) == verdict(b.astype(np.float32), a.astype(np.float32)) == "untrained"
    assert verdict(0 * b, RANDOM.normal(0, 0.1, a.shape).astype(dtype), start_rank=0) == "untrained"


@pytest.mark.parametrize("start_rank", [0, 4])
def test_the_tail_is_not_repeated_under_another_versions_signs(start_rank):
    (b, a), signs = trained(step=1e-5), np.float32([1, -1, -1, 1, 1, 1, -1, 1])
    assert verdict(b * signs, a * signs[:, None], start_rank) == "wrong_start"


def test_a_start_with_a_negated_component_did_not_move_and_one_with_a_negated_factor_did():
    (b, a), signs = trained(step=0), np.float32([-1, *[1] * (RANK - 1)])
    assert verdict(b * signs, a * signs[:, None]) == "untrained"
    assert verdict(b * signs, a) == "accepted"


@pytest.mark.parametrize("rank, start_rank, is_sure", [(1, 0, False), (3, 0, False), (4, 0, True), (3, 2, True)])
def test_only_a_fresh_adapter_of_few_rows_may_be_vouched_for_if_it_repeats_the_tail(rank, start_rank, is_sure):
    factors = Factors(*trained(rank=rank, step=1e-5), SCALE, start_rank)
    with pytest.raises(Refused, match="higher rank") as refusal:
        Ancestry(2, vouched=is_sure).add(0, factors, NEW, "layer")
    assert ("--assume-start" in str(refusal.value)) != is_sure
    if not is_sure:
        Ancestry(2, vouched=True).add(0, factors, NEW, "layer")

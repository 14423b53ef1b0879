import numpy as np
import pytest

from exactmerge.arithmetic.ancestry import Ancestry
from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head
from exactmerge.errors import Refused

ROWS, COLUMNS, MATRICES = 40, 200, 14
RANDOM = np.random.default_rng(0)
HEADS = [
    Head(*(RANDOM.normal(0, rms, shape).astype(BFLOAT16) for rms, shape in ((1e-2, (ROWS, 8)), (0.07, (8, COLUMNS)))))
    for _ in range(MATRICES)
]


@pytest.fixture(autouse=True)
def same_numbers_in_any_order():
    RANDOM.bit_generator.state = np.random.PCG64(1).state


def trained(matrix, version, rank=8, step=1e-3):
    start = starting_factors(signed(HEADS[matrix], matrix, 0, version), rank, 1.0, 0)
    return [factor + RANDOM.normal(0, step, factor.shape).astype("f4") for factor in start]


def refusal(pairs, version, vouched=False, verified=False):
    ancestry = Ancestry(version, vouched, verified)
    try:
        for at, (b, a) in enumerate(pairs):
            factors = Factors(b.astype("f4"), a.astype("f4"), 1.0, len(a))
            ancestry.add(at, factors, signed(HEADS[at], at, 0, version), f"layer {at}")
        ancestry.finish()
    except Refused as error:
        return str(error)
    return ""


def test_signs_change_no_weight_and_follow_from_the_version_alone():
    head = Head(HEADS[0].b * (np.arange(8) != 1).astype(BFLOAT16) + BFLOAT16.type(0), HEADS[0].a)
    direct, stepwise = signed(head, 3, 0, 7), signed(signed(head, 3, 0, 4), 3, 4, 7)
    assert (direct.b.tobytes(), direct.a.tobytes()) == (stepwise.b.tobytes(), stepwise.a.tobytes())
    assert np.array_equal(direct.b.astype("f8") @ direct.a.astype("f8"), head.b.astype("f8") @ head.a.astype("f8"))
    assert not np.signbit(direct.b[:, 1].astype("f4")).any()
    # Published heads follow this pattern, so no release may change it.
    assert "".join("-+"[int(same)] for same in direct.a[:, 0] == head.a[:, 0]) == "+-+-+--+"


@pytest.mark.parametrize("step", [1e-5, 0.1])
@pytest.mark.parametrize("began, claimed", [(0, 1), (6, 7), (2, 70), (3, 5000), (9, 7)])
def test_an_adapter_shows_the_version_that_it_began_at(began, claimed, step):
    assert refusal([trained(at, claimed, step=step) for at in range(MATRICES)], claimed) == ""
    resumed = [trained(at, began, step=step) for at in range(MATRICES)]
    assert f"descend from version {began}," in refusal(resumed, claimed, vouched=True)


def test_a_checkpoint_of_only_some_matrices_shows_too():
    assert "descend from version 4," in refusal([trained(at, 4 if at < 4 else 5) for at in range(MATRICES)], 5)


def test_a_checkpoint_does_not_hide_behind_matrices_that_were_never_trained():
    idle = [trained(at, 5, step=0) for at in range(MATRICES - 4)]
    assert refusal(idle + [trained(at, 5) for at in range(len(idle), MATRICES)], 5) == ""
    assert "descend from version 4," in refusal(idle + [trained(at, 4) for at in range(len(idle), MATRICES)], 5)


def test_few_rows_may_be_vouched_for():
    resumed = [trained(at, 4, rank=1) for at in range(MATRICES)]
    assert "So few rows can mislead" in refusal(resumed, 5)
    assert refusal(resumed, 5, vouched=True) == ""


@pytest.mark.parametrize("rank", [1, 2, 8])
def test_components_that_were_negated_on_purpose_pass(rank):
    for version in range(1, 100):
        signs = RANDOM.choice([-1, 1], (MATRICES, rank))
        pairs = [trained(at, version, rank) for at in range(MATRICES)]
        assert refusal([(b * one, a * one[:, None]) for (b, a), one in zip(pairs, signs, strict=True)], version) == ""


@pytest.mark.parametrize("rank", [1, 2, 3, 4, 8])
def test_rows_that_hard_training_has_carried_off_pass(rank):
    pairs = [trained(at, 5, rank) for at in range(MATRICES)]
    b, a = pairs[3]
    astray = RANDOM.normal(0, 1, a.shape)
    pairs[3] = [b, a + astray - astray @ np.linalg.pinv(a) @ a]
    assert refusal(pairs, 5) == ""


def test_they_need_proof_where_training_has_also_taken_back_most_of_the_product():
    pairs = [trained(at, 5, 4) for at in range(MATRICES)]
    b, a = pairs[3]
    pairs[3] = [b / 4, a + RANDOM.normal(0, 1, a.shape)]
    assert "layer 3: the factors did not start from" in refusal(pairs, 5, vouched=True)
    assert refusal(pairs, 5, verified=True) == ""


def test_a_checkpoint_of_very_few_components_shows_its_version_where_the_weights_are_the_same():
    assert refusal([trained(at, 4, rank=2) for at in range(4)], 5)


@pytest.mark.parametrize("rank", [1, 2])
def test_few_rows_may_be_trained_much_further_in_some_matrices_than_in_the_rest(rank):
    assert refusal([trained(at, 5, rank=rank, step=0.05 if at < 3 else 5e-3) for at in range(MATRICES)], 5) == ""

import numpy as np
import pytest

from exactmerge.arithmetic.ancestry import Ancestry
from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.sketch import Sketch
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


def refusal(pairs, version, vouched=False):
    """No older head is given, so only the signs can tell."""
    ancestry = Ancestry(version, vouched)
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


def test_a_right_start_is_not_taken_for_the_undone_version_that_it_retraces():
    head = signed(HEADS[0], 0, 0, 5)
    b, a = trained(0, 5, step=0.02)
    ancestry = Ancestry(5, vouched=False, restores=1)
    ancestry.compare(Factors(b, a, 1.0, 8), head, {4: signed(Head(head.b, a.astype(BFLOAT16)), 0, 5, 4)})
    assert ancestry.check_descent() is None


def test_one_fresh_matrix_that_has_learnt_its_start_again_is_refused_and_a_reordered_one_is_not():
    pairs, head = [trained(at, 5) for at in range(MATRICES)], signed(HEADS[3], 3, 0, 5)
    pairs[3] = [pairs[3][0][:, ::-1], pairs[3][1][::-1]]
    assert refusal(pairs, 5) == ""
    mix = np.linalg.qr(RANDOM.normal(size=(8, 8))).Q
    pairs[3] = [head.b.astype("f8") @ mix.T, mix @ head.a.astype("f8") + RANDOM.normal(0, 0.15, (8, COLUMNS))]
    assert "layer 3: the factors did not start from" in refusal(pairs, 5, vouched=True)


@pytest.mark.parametrize("rank", [1, 2, 3, 4, 8])
def test_rows_that_hard_training_has_carried_off_may_be_vouched_for(rank):
    pairs = [trained(at, 5, rank) for at in range(MATRICES)]
    b, a = pairs[3]
    astray = RANDOM.normal(0, 1, a.shape)
    pairs[3] = [b, a + astray - astray @ np.linalg.pinv(a) @ a]
    assert "push with --assume-start" in refusal(pairs, 5)
    assert refusal(pairs, 5, vouched=True) == ""


@pytest.mark.xfail(strict=True, reason="a matrix that has lost both its rows and its product looks like a fresh one")
def test_they_may_be_vouched_for_where_training_has_also_taken_back_most_of_the_product():
    pairs = [trained(at, 5, 4) for at in range(MATRICES)]
    b, a = pairs[3]
    pairs[3] = [b / 4, a + RANDOM.normal(0, 1, a.shape)]
    assert refusal(pairs, 5, vouched=True) == ""


def test_a_checkpoint_of_very_few_components_shows_its_version_where_the_weights_are_the_same():
    assert refusal([trained(at, 4, rank=2) for at in range(4)], 5)


@pytest.mark.parametrize("began", [2, 4])
def test_a_checkpoint_of_four_components_shows_a_start_that_is_kept(began):
    def check(version, vouched=False):
        ancestry = Ancestry(5, vouched)
        for at in range(4):
            older = {number: signed(HEADS[at], at, 0, number) for number in (2, 4)}
            ancestry.compare(Factors(*trained(at, version, rank=1), 1.0, 1), signed(HEADS[at], at, 0, 5), older)
        ancestry.check_descent()

    check(5)
    with pytest.raises(Refused, match=f"descend from version {began},"):
        check(began)
    check(began, vouched=True)


@pytest.mark.parametrize("rank", [1, 2])
def test_few_rows_may_be_trained_much_further_in_some_matrices_than_in_the_rest(rank):
    assert refusal([trained(at, 5, rank=rank, step=0.05 if at < 3 else 5e-3) for at in range(MATRICES)], 5) == ""


@pytest.mark.xfail(strict=True, reason="a lone row that has learnt its start's direction may also point the same way")
def test_at_rank_1_one_fresh_matrix_that_has_learnt_its_start_again_is_refused():
    pairs, head = [trained(at, 5, rank=1) for at in range(MATRICES)], signed(HEADS[3], 3, 0, 5)
    drawn = RANDOM.uniform(-0.07, 0.07, (1, COLUMNS))
    pairs[3] = [head.b[:, :1].astype("f8"), drawn + 0.8 * head.a[:1].astype("f8")]
    assert "layer 3: the factors did not start from" in refusal(pairs, 5)


def is_taken_for_resumed(onward, sideways):
    """A rank-0 adapter whose B has moved so far from the last one's."""
    b, a, noise = (RANDOM.normal(0, 0.01, shape).astype("f4") for shape in ((ROWS, 8), (8, COLUMNS), (ROWS, 8)))
    last, sketch = Sketch(), Sketch()
    last.add(Factors(b, a, 1.0, 0))
    sketch.add(Factors((1 + onward) * b + sideways * noise, a, 1.0, 0))
    try:
        sketch.check(bytes(last), 1)
    except Refused:
        return True
    return False


def test_at_rank_0_the_last_steps_of_a_schedule_show_and_the_same_training_again_passes():
    assert is_taken_for_resumed(0.004, 0.003) and is_taken_for_resumed(0.01, 0.008)
    assert not any(is_taken_for_resumed(0, sideways) for sideways in (0.002, 0.02, 0.07, 0.3))


def test_at_rank_0_a_resumed_checkpoint_shows_though_training_has_taken_part_of_it_back():
    assert is_taken_for_resumed(-0.17, 1.05)


@pytest.mark.xfail(strict=True, reason="at rank 0, a fresh adapter that trains 10% longer can have the same factors")
def test_at_rank_0_a_checkpoint_that_was_resumed_for_a_tenth_more_at_a_constant_rate_is_refused():
    assert is_taken_for_resumed(0.09, 0.045)


def test_at_rank_0_a_checkpoint_that_was_resumed_for_a_seventh_more_at_a_decaying_rate_is_refused():
    assert is_taken_for_resumed(0.02, 0.012)


@pytest.mark.xfail(strict=True, reason="at rank 0, a checkpoint that was resumed can have the same factors")
def test_at_rank_0_a_fresh_adapter_from_the_same_seed_that_trains_twice_as_long_passes():
    assert not is_taken_for_resumed(0.85, 0.45)

"""A head that has grown from one seed's draw, and adapters that claim to have begun at it."""

import contextlib

import numpy as np
import pytest

from exactmerge.arithmetic.ancestry import Ancestry
from exactmerge.arithmetic.draws import check_fresh, check_pulled, replace_their_starts
from exactmerge.arithmetic.head import advance, first_head, starting_factors
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.types import Factors
from exactmerge.errors import Refused

ROWS, COLUMNS, MATRICES = 80, 300, 28
RANKS = [1, 2, 3, 8, 64]


def drawn(rank, length=0.58):
    """What the same script makes in every round. Hard training lengthens the rows."""
    random, pairs = np.random.default_rng(rank), []
    for _ in range(MATRICES):
        a = random.uniform(-1, 1, (rank, COLUMNS)) + random.normal(0, (length**2 - 1 / 3) ** 0.5, (rank, COLUMNS))
        pairs.append((random.normal(0, 0.01, (ROWS, rank)), a / COLUMNS**0.5))
    return pairs


def heads_of(pairs):
    firsts = [first_head(ROWS, COLUMNS, 64, at) for at in range(MATRICES)]
    return [signed(advance(firsts[at], None, b @ a, 0)[0], at, 0, 1) for at, (b, a) in enumerate(pairs)]


def records(pairs, is_pulled=True):
    return [Factors(b.astype("f4"), a.astype("f4"), 1.0, len(a) * is_pulled) for b, a in pairs]


def corners(pairs):
    return [(0, {at: a for at, (_, a) in enumerate(pairs)})]


def judge(pairs, heads, vouched=False):
    ancestry = Ancestry(1, vouched)
    for at, factors in enumerate(records(pairs)):
        ancestry.add(at, factors, heads[at], "layer")
    ancestry.finish()


def pulled(heads, rank):
    random = np.random.default_rng(0)
    return [[x + random.normal(0, 1e-4, x.shape) for x in starting_factors(head, rank, 1.0, 0)] for head in heads]


def factored(b, a, power):
    u, sigma, v = np.linalg.svd(b @ a, full_matrices=False)
    signs, sigma = np.sign(v[: len(a), 0]), sigma[: len(a)]
    return u[:, : len(a)] * signs * sigma ** (1 - power), v[: len(a)] * (signs * sigma**power)[:, None]


@pytest.mark.parametrize("rank", RANKS)
def test_the_same_draw_again_is_refused_and_only_few_rows_may_be_vouched_for(rank):
    heads = heads_of(pairs := drawn(rank))
    with pytest.raises(Refused, match="made afresh"):
        judge(pairs, heads)
    with pytest.raises(Refused, match="made afresh") if rank > 2 else contextlib.nullcontext():
        judge(pairs, heads, vouched=True)


@pytest.mark.parametrize("rank", [3, 8, 64])
@pytest.mark.parametrize("loaded", [12, 20])
def test_the_same_draw_is_refused_beside_matrices_that_were_loaded(rank, loaded):
    heads = heads_of(pairs := drawn(rank))
    with pytest.raises(Refused, match="did not load"):
        judge(pulled(heads, rank)[:loaded] + pairs[loaded:], heads)


@pytest.mark.xfail(strict=True, reason="it looks like few pulled rows that were shortened and negated at random")
def test_so_it_is_at_rank_1():
    heads = heads_of(pairs := drawn(1))
    with pytest.raises(Refused):
        judge(pulled(heads, 1)[:12] + pairs[12:], heads)


@pytest.mark.xfail(strict=True, reason="weight decay can make so few pulled matrices look drawn")
def test_and_in_one_matrix_of_many():
    heads = heads_of(pairs := drawn(8))
    with pytest.raises(Refused):
        judge(pulled(heads, 8)[:-1] + pairs[-1:], heads)


@pytest.mark.parametrize("rank", RANKS)
def test_a_draw_may_replace_a_start_that_no_round_has_trained(rank):
    pairs, firsts = drawn(rank), [first_head(ROWS, COLUMNS, 64, at) for at in range(MATRICES)]
    judge(pairs, firsts)
    check_pulled(records(pairs), firsts.__getitem__, corners(pairs), vouched=False)
    assert replace_their_starts(list(zip(records(pairs), firsts, strict=True)))


@pytest.mark.parametrize("rank", RANKS)
def test_a_site_knows_its_draw_after_hard_training(rank):
    heads = heads_of(pairs := drawn(rank, length=1.2))
    with pytest.raises(Refused, match="fresh adapter that this site had for round 1"):
        check_pulled(records(pairs), heads.__getitem__, corners(pairs), vouched=rank > 2)


@pytest.mark.xfail(strict=True, reason="by the head alone, it looks like pulled components that were mixed anew")
def test_the_cluster_knows_the_same_draw_after_hard_training():
    heads = heads_of(pairs := drawn(8, length=1.2))
    with pytest.raises(Refused):
        judge(pairs, heads)


@pytest.mark.parametrize("rank", RANKS)
@pytest.mark.parametrize("gain", [1, 0.58])
def test_pulled_rows_pass_though_they_are_as_short_as_a_draw(rank, gain):
    heads = heads_of(last := drawn(rank))
    pairs = [(b / gain, a * gain) for b, a in pulled(heads, rank)]
    judge(pairs, heads)
    check_pulled(records(pairs), heads.__getitem__, corners(last), vouched=False)
    assert not replace_their_starts(list(zip(records(pairs), heads, strict=True)))


@pytest.mark.parametrize("rank", [3, 4])
def test_short_rows_that_were_reordered_and_negated_pass(rank):
    heads = heads_of(drawn(rank))
    flat = [(b, np.sign(a) / COLUMNS**0.5) for b, a in pulled(heads, rank)]
    judge([(-b[:, ::-1] / 0.58, -0.58 * a[::-1]) for b, a in flat], heads)


@pytest.mark.parametrize("rank", RANKS)
@pytest.mark.parametrize("power", [0, 0.5])
def test_a_trainer_may_end_each_round_with_an_svd_that_gives_the_same_signs(rank, power):
    heads = heads_of(last := [factored(3 * b, a, power) for b, a in drawn(rank)])
    pairs = [factored(b, a, power) for b, a in pulled(heads, rank)]
    judge(pairs, heads)
    check_pulled(records(pairs), heads.__getitem__, corners(last), vouched=False)


@pytest.mark.parametrize("rank", RANKS)
@pytest.mark.parametrize("length", [0.58, 1.2])
def test_at_rank_0_an_earlier_start_is_refused_and_the_draw_that_it_grew_from_is_not(rank, length):
    pairs = pulled(heads_of(fresh := drawn(rank, length)), rank)
    check_fresh(records(fresh, is_pulled=False), corners(pairs))
    with pytest.raises(Refused, match="pulled at version 0"):
        check_fresh(records(pairs, is_pulled=False), corners(pairs))


@pytest.mark.xfail(strict=True, reason="rows that hold so little of a start could be a draw that the start grew from")
def test_at_rank_0_an_earlier_start_is_refused_after_training_that_has_turned_its_rows_far():
    pairs, random = pulled(heads_of(drawn(8)), 8), np.random.default_rng(1)
    turned = [(b, a + random.normal(0, 2 / COLUMNS**0.5, a.shape)) for b, a in pairs]
    with pytest.raises(Refused):
        check_fresh(records(turned, is_pulled=False), corners(pairs))

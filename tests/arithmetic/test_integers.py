"""The integer products of every processor are exact, also where 16 bits cannot hold a chain's sum, or 8 a factor's."""

import numpy as np
import pytest

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic._kernels import PROBES
from exactmerge.arithmetic.sums.integers import (
    MOST_WEIGHT,
    Group,
    all_groups,
    fullest_group,
    is_worth_halving,
    is_worth_pairing,
)

KERNELS = range(1, _integers.IS_AVAILABLE + 1)
pytestmark = pytest.mark.skipif(not KERNELS, reason="this processor has no integer products")


@pytest.fixture(autouse=True)
def best_kernel_afterwards():
    yield
    _integers.use(KERNELS[-1])


def product(b, a, groups, in_pairs):
    """`b` and `a` hold a component in each row."""
    total = np.full((b.shape[1], a.shape[1]), np.nan)
    sides = [(np.pad(side, ((1, 0), (0, 0))), side.shape[1], 0, side.shape[1]) for side in (b, a)]
    for number, group in enumerate(groups):
        _integers.multiply(*sides, group, total, number > 0, in_pairs)
    return total


def every_way():
    """Whether halved, and whether in pairs."""
    for kernel in KERNELS:
        _integers.use(kernel)
        for halved in range(_integers.can_halve() + 1):
            yield from ((halved, False), (halved, True))


def counts(values):
    return np.ascontiguousarray(np.rint(values).clip(-127, 127), np.int8)


def check_exact(b, a):
    exact = b.T.astype(np.float64) @ a
    for halved, in_pairs in every_way():
        order = np.pad(np.arange(1, 1 + len(b), dtype=np.int32), (0, -len(b) % (32 << halved)))
        group = Group(order, np.ones(len(order) // (16 << halved), np.int16), 1.0, halved)
        assert (product(b, a, [group], in_pairs) == exact).all()


@pytest.mark.parametrize("spread", [0, 3, 14, 17, 22, 26, 36, 45, 60, 1000])
@pytest.mark.parametrize("words", [1, 7, 8, 9, 67])
def test_counts_of_any_spread_multiply_exactly(spread, words):
    rng = np.random.default_rng([spread, words])
    check_exact(*(counts(rng.normal(0, spread, (4 * words, length))) for length in (203, 141)))


@pytest.mark.parametrize("shape", [(1, 1), (513, 1100), (1025, 33)])
def test_rare_large_counts_multiply_exactly_in_every_block(shape):
    rng = np.random.default_rng(shape)
    check_exact(*(counts(8 * rng.standard_t(3, (256, length))) for length in shape))


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("words", [4, 8, 16, 32])
def test_a_chain_whose_sum_is_at_the_end_of_16_bits_is_exact(sign, words):
    """A lane has two products in each word, and 64 x 64 x 8 is 2^15. Each half of a panel has one size."""
    sizes = np.tile(np.repeat(np.arange(128), 16), (4 * words, 1))
    sizes[1::2] *= words > 4
    check_exact(counts(sign * sizes), counts(sizes))


@pytest.mark.parametrize("value", [-127, -64, -32, 32, 64, 127])
def test_sums_of_counts_at_the_end_of_8_bits_are_exact(value):
    signs = np.random.default_rng(0).choice([-1, 0, 1], (2, 128, 128), p=[0.1, 0.8, 0.1])
    check_exact(*counts(value * signs))
    check_exact(*counts(np.full((2, 128, 128), value)))


def test_one_large_pair_among_zeros_does_not_saturate():
    values = np.zeros((32, 255 * 16))
    values[4:6] = np.repeat(np.arange(-127, 128), 16)
    check_exact(counts(values), counts(values))


def test_one_large_lane_anywhere_in_a_panel_is_seen():
    for row, lane in np.ndindex(32, 2):
        b, a = np.ones((2, 2, 16, 32))
        b[lane, :, row] = a[lane, :, 5 * row % 32] = 60
        check_exact(counts(b.reshape(32, 32)), counts(a.reshape(32, 32)))


@pytest.mark.parametrize(("left", "right"), [(64, 63), (64, 64), (-64, -64), (-65, -64), (127, 1), (-2, -127)])
def test_a_pair_whose_sum_is_at_the_end_of_8_bits_is_exact_in_every_place(left, right):
    """Components that are four apart are paired. Each place has a tile of its own, whose other counts are small."""
    b, a = np.random.default_rng(0).integers(-1, 2, (2, 32, 32 * 32))
    for place in range(32):
        b[place, 33 * place], a[place ^ 4, 32 * place + 5 * place % 32] = left, right
    check_exact(counts(b), counts(a))


@pytest.mark.parametrize("mean", [0, 1000])
def test_components_of_many_powers_are_summed_exactly(mean):
    rng = np.random.default_rng(0)
    b, a = (counts(rng.normal(mean, 17, (3000, length))) for length in (77, 300))
    exponents = np.rint(rng.normal(-20, 3, len(b))).astype(np.int32)
    exact = np.ldexp(b.T.astype(np.float64), exponents) @ a
    for halved, in_pairs in every_way():
        assert (product(b, a, all_groups(exponents, halved), in_pairs) == exact).all()
        group = fullest_group(exponents, halved)
        taken = group.order.ravel() - 1
        assert len(taken) > 1500 and taken.min() >= 0
        assert group.multipliers.sum() * group.order.shape[1] <= MOST_WEIGHT
        expected = np.ldexp(b[taken].T.astype(np.float64), exponents[taken]) @ a[taken]
        assert (product(b, a, [group], in_pairs) == expected).all()


@pytest.mark.parametrize("spread", [1, 30])
def test_every_kernel_rounds_a_sum_alike(spread):
    """Beside a third, float64 must round each group's product. The tiles end within the rows and the columns."""
    rng = np.random.default_rng(spread)
    b, a = (counts(rng.normal(0, 40, (1201, length))) for length in (150, 333))
    b[0] = a[0] = 0
    groups, totals = all_groups(np.rint(rng.normal(-60, spread, 1200)).astype(np.int32), False), set()
    for _, in_pairs in every_way():
        total = np.full((70, 333), 1 / 3)
        for group in groups:
            _integers.multiply((b, 150, 64, 70), (a, 333, 5, 300), group, total, True, in_pairs)
        assert (total[:, :5] == 1 / 3).all() and (total[:, 305:] == 1 / 3).all() and (total != 1 / 3).any()
        totals.add(total.tobytes())
    assert len(totals) == 1


def test_only_small_counts_of_large_matrices_take_strassens_method():
    def halves(spread, length):
        return is_worth_halving(*counts(np.random.default_rng(0).normal(0, spread, (2, 256, length))))

    _integers.use(1)
    assert halves(21, 2048) and not halves(26, 2048) and not halves(14, 256)


def test_only_small_counts_are_paired(monkeypatch):
    def pairs(spread):
        return is_worth_pairing(*counts(np.random.default_rng(0).normal(0, spread, (2, 256, 2048))))

    monkeypatch.setattr(_integers, "gains_by_pairs", lambda: True)
    assert pairs(21) and not pairs(26)


@pytest.mark.parametrize("length", [1, 16, 37, 4200])
@pytest.mark.parametrize("kernel", KERNELS)
def test_the_linear_sums_count_every_component_once(kernel, length):
    """All values are small integers, so float64 is exact in any order. The places have 0 to 50 components."""
    _integers.use(kernel)
    rng = np.random.default_rng(length)
    places = rng.permutation(np.repeat(np.arange(8, dtype=np.int32), [50, 0, 1, 2, 3, 15, 16, 17]))
    values = counts(rng.normal(0, 60, (len(places), length)))
    shapes = (len(places),), (8, length), (PROBES, length), (len(places), PROBES)
    weights, drift, probes, projections = (rng.integers(-9, 10, shape).astype(float) for shape in shapes)
    moved = drift + (np.eye(8)[places].T * weights) @ values
    for is_left, expected in (
        (True, [moved, probes + projections.T @ values, projections]),
        (False, [moved, probes, projections + values @ probes.T]),
    ):
        sums = [drift.copy(), probes.copy(), projections.copy()]
        _integers.add_sums(values, length, places, weights, *sums, is_left)
        assert all(map(np.array_equal, sums, expected))

"""The integer products of every processor are exact, also where 16 bits cannot hold a chain's sum."""

import numpy as np
import pytest

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.panels import aligned, padded

LEVELS = range(1, _integers.IS_AVAILABLE + 1)
pytestmark = pytest.mark.skipif(not LEVELS, reason="this processor has no integer products")


def products(b, a, ends, sizes):
    """Of each level. `b` and `a` hold a component in each row, and the classes' `ends` are in words."""
    rows, columns, classes = b.shape[1], a.shape[1], (np.array(ends, np.int32), np.array(sizes, np.float32), 1.0)
    left_depth, right_depth = _integers.depths(classes)
    left, right = (
        aligned((padded(rows, 64), left_depth), np.int32),
        aligned((padded(columns, 32), right_depth), np.int32),
    )
    _integers.pack(b, rows, a, columns, np.arange(len(b), dtype=np.int32), classes, left, right)
    totals = np.zeros((len(LEVELS), rows, columns))
    for level, total in zip(LEVELS, totals, strict=True):  # The best comes last, and stays in use.
        _integers.use(level)
        _integers.multiply(left, right, classes, rows, columns, 0, rows, total, True)
    return totals


def counts(values):
    return np.ascontiguousarray(np.rint(values).clip(-127, 127), np.int8)


def check_exact(b, a):
    assert (products(b, a, [len(b) // 4], [1]) == b.T.astype(np.int64) @ a).all()


@pytest.mark.parametrize("spread", [0, 3, 26, 36, 45, 60, 1000])
@pytest.mark.parametrize("words", [1, 7, 8, 9, 67])
def test_counts_of_any_spread_multiply_exactly(spread, words):
    rng = np.random.default_rng([spread, words])
    check_exact(*(counts(rng.normal(0, spread, (4 * words, length))) for length in (203, 141)))


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("words", [4, 8])
def test_a_chain_whose_sum_is_at_the_end_of_16_bits_is_exact(sign, words):
    """A lane has two products in each word, and 64 x 64 x 8 is 2^15. Each half of a panel has one size."""
    b, a = (np.tile(np.repeat(np.arange(128), half), (4 * words, 1)) for half in (4, 16))
    check_exact(counts(sign * b), counts(a))


def test_one_large_pair_among_zeros_does_not_saturate():
    b, a = np.zeros((32, 255 * 4)), np.zeros((32, 255 * 16))
    b[4:6], a[4:6] = np.repeat(np.arange(-127, 128), 4), np.repeat(np.arange(-127, 128), 16)
    check_exact(counts(b), counts(a))


def test_one_large_lane_anywhere_in_a_panel_is_seen():
    for row, column, lane in np.ndindex(8, 32, 2):
        b, a = np.ones((8, 2, 2, 8)), np.ones((8, 2, 2, 32))
        b[:, lane, :, row] = a[:, lane, :, column] = 60
        check_exact(counts(b.reshape(32, 8)), counts(a.reshape(32, 32)))


def test_classes_give_the_same_bytes_at_every_level():
    rng, ends = np.random.default_rng(0), [1, 9, 20, 21, 77, 100]
    b, a = (counts(rng.normal(0, 33, (400, length))) for length in (77, 300))
    sizes = 2.0 ** np.arange(-15, 1, 3)
    totals = products(b, a, ends, sizes)
    exact = b.T * np.repeat(sizes, 4 * np.diff([0, *ends])) @ a
    assert (totals == totals[0]).all() and np.linalg.norm(totals[0] - exact) < 1e-7 * np.linalg.norm(exact)

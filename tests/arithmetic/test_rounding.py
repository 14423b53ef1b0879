import hashlib

import ml_dtypes
import numpy as np
import pytest

from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.rounding import dense_base, fold_tail, merged, narrow
from exactmerge.arithmetic.types import BFLOAT16, Head
from tests.arithmetic import twin
from tests.arithmetic.twin import product, random_head, size, wide

FLOAT64 = np.dtype(np.float64)
every_dtype = pytest.mark.parametrize("dtype", twin.DTYPES, ids=str)


def fold(base, head, start_rank, matrix):
    return fold_tail(Shared(base), head, start_rank, base.dtype, matrix)


@every_dtype
def test_narrowing_matches_its_definition_from_subnormals_to_overflow(instruction_set, dtype):
    rng = np.random.default_rng(1)
    info = ml_dtypes.finfo(dtype)
    values = rng.standard_normal(100_003) * 2.0 ** rng.integers(info.minexp - info.nmant - 3, info.maxexp + 3, 100_003)
    values = values[np.abs(values) < 2.0**info.maxexp]
    result = narrow(twin.unaligned(values), dtype, 7)
    assert result.tobytes() == twin.dithered(values, dtype, 7).tobytes()
    assert np.isfinite(result).all()
    with pytest.raises(OverflowError):
        narrow(np.append(values, -(2.0**info.maxexp)), dtype, 7)


@pytest.mark.parametrize("exponent", [-128, -127, -126, -125, -7, 0, 125, 126, 127])
def test_values_of_one_size_match_the_definition_on_either_side_of_the_quick_loop(instruction_set, exponent):
    rng = np.random.default_rng(1)
    values = rng.choice([-1.0, 1.0], 50_001) * np.ldexp(rng.uniform(1, 2, 50_001), exponent)
    assert narrow(values, BFLOAT16, 7).tobytes() == twin.dithered(values, BFLOAT16, 7).tobytes()


@every_dtype
@pytest.mark.filterwarnings("ignore:invalid value")
def test_every_value_that_the_dtype_holds_stays_as_it_is(instruction_set, dtype):
    codes = np.arange(1 << 16, dtype=np.uint16)
    values = (codes if dtype.itemsize == 2 else np.append(codes * np.uint32(65537), np.uint32(1 << 31))).view(dtype)
    values = values.reshape(1, -1)
    numbers = ~np.isnan(values)
    widened = narrow(values, FLOAT64, 0)
    assert widened[numbers].tobytes() == wide(values)[numbers].tobytes()
    for result in (
        narrow(widened, dtype, 3),
        dense_base(values, None, 3),
        dense_base(values, np.zeros(values.shape), 3),
    ):
        assert result[numbers].tobytes() == values[numbers].tobytes()
        assert np.isnan(result[~numbers]).all()


@every_dtype
@pytest.mark.parametrize("fraction", [0.001, 0.25, 0.5, -0.1])
@pytest.mark.parametrize("subnormal", [False, True])
def test_a_change_below_the_last_place_survives_on_average(dtype, fraction, subnormal):
    info = ml_dtypes.finfo(dtype)
    unit = float(info.smallest_subnormal if subnormal else info.eps)
    original = np.full((1000, 1000), 0 if subnormal else 1.5, dtype)
    moves = (wide(dense_base(original, np.full(original.shape, fraction * unit), 0)) - wide(original)) / unit
    deviation = abs(fraction) ** 0.5
    assert moves.mean() == pytest.approx(fraction, abs=4 * deviation / 1000)
    assert set(np.unique(moves)) == {0, np.sign(fraction)}
    for axis in (0, 1):  # No row or column is favoured.
        assert moves.mean(axis).std() < 1.2 * deviation / 1000**0.5


def test_a_growing_residual_moves_each_weight_once_and_never_back():
    original = np.ones((100, 100), BFLOAT16)
    bases = np.array([wide(dense_base(original, np.full((100, 100), step * 2.0**-11), 0)) for step in range(17)])
    assert (np.diff(bases, axis=0) >= 0).all()
    assert (np.count_nonzero(np.diff(bases, axis=0), axis=0) == 1).all()


def test_matrices_and_tails_have_independent_dithers():
    ones, half = np.ones((300, 300), BFLOAT16), np.full((300, 300), 2.0**-8)
    tail = Head(np.full((300, 1), 2.0**-8, BFLOAT16), np.ones((1, 300), BFLOAT16))
    results = [dense_base(ones, half, matrix) for matrix in range(3)] + [fold(ones, tail, 0, 0)]
    assert np.abs(np.corrcoef([wide(result).ravel() for result in results]) - np.eye(4)).max() < 0.02


def test_a_tensor_narrowed_in_pieces_equals_the_whole():
    values = np.random.default_rng(2).standard_normal(5000).astype(np.float32)
    pieces = [narrow(values[first : first + 777], BFLOAT16, 9, first) for first in range(0, 5000, 777)]
    assert np.concatenate(pieces).tobytes() == narrow(values, BFLOAT16, 9).tobytes()


@every_dtype
@pytest.mark.parametrize("shape", twin.SHAPES)
def test_a_folded_tail_is_within_a_unit_and_the_same_on_every_processor(on_every_instruction_set, dtype, shape):
    rng = np.random.default_rng(3)
    head, base = random_head(rng, shape, 100), twin.unaligned(rng.standard_normal(shape).astype(dtype))
    for start in {0, head.rank // 3, head.rank}:
        results = on_every_instruction_set(lambda start=start: fold(base, head, start, 4))
        assert len({result.tobytes() for result in results}) == 1
        exact = wide(base) + product(head, start)
        assert size(wide(results[0]) - exact) <= float(ml_dtypes.finfo(dtype).eps) * size(exact)


def test_a_tail_that_underflows_is_the_same_on_every_processor(on_every_instruction_set):
    rng = np.random.default_rng(4)
    head = Head(*((1e-21 * rng.standard_normal((40, 40))).astype(BFLOAT16) for _ in range(2)))
    results = on_every_instruction_set(lambda: fold(np.zeros((40, 40), np.float32), head, 0, 0).tobytes())
    assert len(set(results)) == 1


def test_the_bytes_of_a_fold_are_pinned(instruction_set):
    """Sites with different releases must agree. The inputs come from integers alone."""

    def pattern(rows, columns, unit):
        return ((np.arange(rows * columns) ** 2 % 251 - 125) * unit).reshape(rows, columns).astype(BFLOAT16)

    head, base = Head(pattern(50, 80, 2.0**-14), pattern(80, 90, 2.0**-10)), pattern(50, 90, 2.0**-8)
    folded = fold(base, head, 4, 11)
    assert folded.tobytes() == twin.dithered(wide(base) + product(head, 4), BFLOAT16, 11, stream=2).tobytes()
    assert hashlib.sha256(folded.tobytes()).hexdigest()[:16] == "c0360177883ceea5"


@pytest.mark.parametrize("dtype", [*twin.DTYPES, FLOAT64], ids=str)
def test_an_export_is_the_whole_sum_rounded_once(dtype):
    rng = np.random.default_rng(5)
    shape = (1100, 1001)  # More than one block.
    original = rng.standard_normal(shape[::-1]).astype(BFLOAT16).T  # As a Conv1D's weights arrive.
    head, residual = random_head(rng, shape, 1), 1e-3 * rng.standard_normal(shape)
    exact = wide(original) + (product(head) + residual)
    expected = exact if dtype == FLOAT64 else twin.dithered(exact, dtype, 2)
    assert np.array_equal(merged(original, residual, head, dtype, 2), expected)
    assert np.array_equal(merged(original, None, head, FLOAT64, 2), wide(original) + product(head))

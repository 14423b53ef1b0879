import numpy as np
import pytest

from exactmerge.arithmetic.strips import strips
from exactmerge.codec.residual import Packing, unpack_residual
from exactmerge.errors import Damaged


def pack_residual(values):
    """None if they are stored plain."""
    values = values.reshape(len(values), -1)
    packing = Packing(values.shape, values.__getitem__)
    for rows in strips(values.shape):
        packing[rows]
    return None if (stored := packing.stored()) == values.tobytes() else stored


def on_grid(shape, bits, exponent=-40):
    most = 2 ** (bits - 1) - 1
    return np.ldexp(np.random.default_rng(bits).integers(-most, most, shape, endpoint=True).astype(float), exponent)


def assert_round_trip(values):
    packed = pack_residual(values)
    assert unpack_residual(packed, values.size).tobytes() == values.tobytes()
    return len(bytes(packed).rstrip(b"\0"))


@pytest.mark.parametrize("bits", [2, 7, 8, 9, 27, 33, 52])
@pytest.mark.parametrize("exponent", [-970, -40, 0, 972])
@pytest.mark.parametrize("shape", [(4, 7), (1, 1024), (3, 1023), (41, 25)])
def test_values_on_a_grid_take_the_bits_that_they_need(shape, exponent, bits):
    values = on_grid(shape, bits, exponent)
    assert assert_round_trip(values) <= values.size * bits / 8 + 4 * (values.size // 1024 + 1) + 1


@pytest.mark.parametrize("odd", [-0.0, np.nan, np.inf, -np.inf, 5e-324, 1e-300, 0.1, 2.0**40, np.finfo(float).max])
def test_a_value_that_fits_no_grid_keeps_its_bits_and_costs_only_its_run(odd):
    values = on_grid((8, 1024), 16)
    values[3, 7] = odd
    assert assert_round_trip(values) < 7 * 2048 + 8192 + 56


@pytest.mark.parametrize("exponent", [-1022, -1000])
def test_the_smallest_normal_values_survive(exponent):
    assert_round_trip(on_grid((3, 1023), 9, exponent))


def test_zeros_take_almost_nothing():
    assert assert_round_trip(np.zeros((64, 1024))) == 64 * 3  # Its last byte is a zero too.


def test_the_size_goes_up_by_a_byte_an_entry_or_by_a_mebibyte():
    assert {len(pack_residual(on_grid((64, 64), bits))) for bits in range(24, 32)} == {4 * 64 * 64}
    assert len(pack_residual(on_grid((2048, 2048), 26))) == 14 << 20


@pytest.mark.parametrize("shape", [(1, 1), (50, 50)])
def test_values_that_would_not_shrink_are_not_packed(shape):
    assert pack_residual(np.random.default_rng(0).standard_normal(shape)) is None


def test_values_whose_padding_would_give_them_the_plain_size_are_not_packed():
    assert pack_residual(on_grid((4, 5), 52)) is None


def test_the_format_stays_as_released():
    values = np.array([[0.75, -0.25, 0.0, 0.5, -0.75]])
    stream = bytes.fromhex("01" + "03fd03" + "1f1d" + "00" * 9)
    assert bytes(pack_residual(values)) == stream
    assert unpack_residual(stream, 5).tolist() == values[0].tolist()


def test_a_stream_of_the_wrong_length_or_version_is_refused():
    packed = bytes(pack_residual(on_grid((3, 700), 5)))
    for wrong in (*(packed[:size] for size in range(len(packed))), packed + b"\0", b"\2" + packed[1:]):
        with pytest.raises(Damaged):
            unpack_residual(wrong, 2100)
    with pytest.raises(Damaged):
        unpack_residual(packed[:1] + b"\xff" * 2099, 2100)
    for entries in (2000, 2200):
        with pytest.raises(Damaged):
            unpack_residual(packed, entries)


def test_a_residual_with_a_strip_unread_is_not_stored():
    values = np.ones((8, 8))
    with pytest.raises(ValueError, match="row 0 on"):
        Packing(values.shape, values.__getitem__).stored()

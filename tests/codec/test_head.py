import numpy as np
import pytest

from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.codec.head import decode_head, encode_head
from exactmerge.errors import Damaged
from tests.codec.samples import any_bits, normal_head, same_bits


def bits_a_value(head):
    data = encode_head(head)
    decoded = decode_head(data, len(head.b), head.a.shape[1], head.rank)
    assert same_bits(decoded.b, head.b) and same_bits(decoded.a, head.a)
    assert decoded.b.flags.c_contiguous and decoded.a.flags.c_contiguous
    return 8 * len(data) / max(head.b.size + head.a.size, 1)


@pytest.mark.parametrize("shape", [(1, 1, 1), (5, 3, 0), (3, 7, 3), (2049, 17, 2), (100, 5000, 9), (256, 256, 256)])
def test_any_bits_round_trip(shape):
    rows, columns, rank = shape
    random = np.random.default_rng(0)
    head = Head(any_bits((rows, rank), BFLOAT16, random), any_bits((rank, columns), BFLOAT16, random))
    assert bits_a_value(head) * rank * (rows + columns) < 18 * rank * (rows + columns) + 4000


@pytest.mark.parametrize("length", [1, 2, 64, 128, 1024, 65536])
def test_every_value_round_trips_among_its_neighbours(length):
    every = np.arange(1 << 16, dtype=np.uint16).view(BFLOAT16)
    for part in every.reshape(-1, min(length * 64, 1 << 16)):
        a = part.reshape(-1, length)
        bits_a_value(Head(np.ascontiguousarray(a.T), a))


@pytest.mark.parametrize("first", [0, 1, 4, 8, 9])
def test_the_first_components_can_be_decoded_alone(first):
    head = normal_head(700, 4096, 9)
    found = decode_head(encode_head(head), 700, 4096, 9, first)
    assert same_bits(found.b, head.b[:, :first]) and same_bits(found.a, head.a[:first])


def test_normal_components_take_about_10_5_bits_a_value():
    assert bits_a_value(normal_head(1024, 1024, 64)) < 10.51


def test_a_first_head_costs_only_its_a():
    assert bits_a_value(first_head(1024, 1024, 64, seed=0)) < 10.52 / 2


@pytest.mark.parametrize("steps_in_sigma", [1, 4, 30])
@pytest.mark.parametrize("exponents", [(-12, -4), (-133, -126), (100, 118)])
def test_values_on_a_grid_cost_only_the_bits_that_they_kept(steps_in_sigma, exponents):
    random = np.random.default_rng(0)
    integers = np.rint(steps_in_sigma * random.standard_normal((32, 2048))) + 0.0
    a = (integers * 2.0 ** random.integers(*exponents, (32, 1))).astype(BFLOAT16)
    shares = np.unique(integers, return_counts=True)[1] / integers.size
    assert bits_a_value(Head(np.ascontiguousarray(a.T), a)) < -(shares * np.log2(shares)).sum() + 0.06


def test_outputs_and_inputs_of_uneven_size_cost_little_more():
    head, random = normal_head(1024, 1024, 64), np.random.default_rng(1)
    scales = np.exp(0.7 * random.standard_normal(1024))
    uneven = Head((head.b * scales[:, None]).astype(BFLOAT16), (head.a * scales).astype(BFLOAT16))
    assert bits_a_value(uneven) < bits_a_value(head) + 0.17


def test_a_head_of_another_shape_or_format_is_refused():
    data = encode_head(normal_head(12, 20, 4))
    for shape in ((20, 12, 4), (12, 20, 3), (12, 21, 4)):
        with pytest.raises(Damaged, match="not of rank"):
            decode_head(data, *shape)
    with pytest.raises(Damaged, match=r"format 2.*upgrade"):
        decode_head(b"\2" + data[1:], 12, 20, 4)


def test_only_bfloat16_is_encoded():
    with pytest.raises(ValueError, match="bfloat16"):
        encode_head(Head(np.zeros((4, 2), np.float16), np.zeros((2, 4), np.float16)))

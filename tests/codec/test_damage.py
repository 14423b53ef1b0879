"""The decoders are given bytes from the network. fuzz.c is the long run of the same, with sanitizers."""

import numpy as np
import pytest

from exactmerge.codec.head import decode_head, encode_head
from exactmerge.codec.head_patch import apply_head_patch, encode_head_patch
from exactmerge.codec.patch import (
    apply_patch,
    decode_grid,
    encode_grid,
    encode_patch,
    encode_trace,
    follow_patch,
    follow_traces,
)
from exactmerge.errors import Damaged
from tests.codec.common.damage import mutated
from tests.codec.samples import DTYPES, MATRIX, grids, heads, normal_head

SHAPE = (40, 90)


@pytest.fixture(params=[*DTYPES, "grid", "trace", "head", "head patch"], ids=str)
def coded(request):
    """Whole bytes, and their decoder."""
    if not isinstance(request.param, str):
        old, new = grids(SHAPE, request.param, 3e-5)[-2:]
        return encode_patch(old, new, MATRIX), lambda data: apply_patch(old, data, MATRIX).cells.astype(np.int32)
    if request.param == "grid":
        data = encode_grid(grids(SHAPE, rms=1e-4)[-1], MATRIX)
        return data, lambda data: decode_grid(data, *SHAPE, MATRIX).cells.astype(np.int32)
    if request.param == "trace":
        old, new = grids(SHAPE, rms=1e-4)[-2:]
        data = encode_trace(follow_patch(old, encode_patch(old, new, MATRIX), MATRIX))
        return data, lambda data: follow_traces(old, [data]).grid.cells.astype(np.int32)
    if request.param == "head":
        return encode_head(normal_head(*SHAPE, 6)), lambda data: decode_head(data, *SHAPE, 6).a
    last, head = heads(*SHAPE, 6)
    return encode_head_patch(last, head), lambda data: apply_head_patch(last, data).a


def test_bytes_that_are_cut_short_or_run_on_are_refused(coded):
    data, decode = coded
    for wrong in [*(data[:length] for length in range(len(data))), data + b"\0", data + data]:
        with pytest.raises(Damaged):
            decode(wrong)


def test_damage_is_refused_or_gives_an_array_for_the_hash_to_judge(coded):
    data, decode = coded
    whole, random, refused = decode(data), np.random.default_rng(7), 0
    for _ in range(5000):
        try:
            result = decode(mutated(data, random))
        except Damaged:
            refused += 1
        else:
            assert (result.shape, result.dtype) == (whole.shape, whole.dtype)
    assert refused > 4000  # The rest hit raw bits, of which every pattern is valid.

import struct

import numpy as np
import pytest

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.grid import Shared, place, survey
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.types import BFLOAT16, Spill
from exactmerge.codec.spill import decode_basis, decode_spill, encode_basis, encode_spill
from exactmerge.errors import Damaged
from tests.arithmetic import twin
from tests.arithmetic.twin import wide


def random_spill(rng, shape, components, step=3 * 2.0**-22, spread=4):
    b = np.rint(spread * rng.standard_normal((shape[0], components))).clip(-Spill.LARGEST_B, Spill.LARGEST_B)
    a = np.rint(spread * rng.standard_normal((components, shape[1]))).clip(-Spill.LARGEST_A, Spill.LARGEST_A)
    return Spill(b.astype(np.int8), a.astype(np.int8), step)


@pytest.mark.parametrize("shape", twin.SHAPES, ids=str)
@pytest.mark.parametrize("spread", [0, 0.4, 300])
def test_a_spill_comes_back_as_it_was(shape, spread):
    spill = random_spill(np.random.default_rng(0), shape, 7, spread=spread)
    found = decode_spill(encode_spill(spill), shape[0], decode_basis(encode_basis(spill.a), shape[1]))
    assert np.array_equal(found.b, spill.b)
    assert np.array_equal(found.a, spill.a)
    assert found.step == spill.step


def test_no_spill_takes_no_bytes():
    assert encode_basis(decode_basis(b"", 5)) == encode_spill(decode_spill(b"", 3, decode_basis(b"", 5))) == b""


def test_a_spill_whose_sums_could_be_inexact_is_refused():
    spill = random_spill(np.random.default_rng(0), (40, 50), 3)
    coded = encode_spill(spill)
    wrong_steps = [coded[:9] + struct.pack("<f", step) + coded[13:] for step in (0.7, 2.0**-100, -1, float("nan"))]
    too_large = encode_spill(Spill(np.full_like(spill.b, Spill.LARGEST_B + 1), spill.a, 1.0))
    for data in (*wrong_steps, too_large, coded[:-1], coded[:5]):
        with pytest.raises(Damaged):
            decode_spill(data, 40, spill.a)
    with pytest.raises(Damaged, match="for this basis"):
        decode_spill(coded, 40, spill.a[:2])
    with pytest.raises(Damaged, match="basis"):
        decode_basis(encode_basis(np.zeros((Spill.MOST_COMPONENTS + 1, 50), np.int8)), 50)


@pytest.mark.parametrize("shape", [(1, 1), (37, 129), (70, 600)], ids=str)
@pytest.mark.parametrize("dtype", [BFLOAT16, np.dtype(np.float16)], ids=str)
@pytest.mark.parametrize(("components", "spread"), [(1, 4), (131, 4), (Spill.MOST_COMPONENTS, 1000)])
def test_a_start_with_a_spill_is_rounded_once_and_alike_on_every_processor(shape, dtype, components, spread):
    rng = np.random.default_rng(1)
    base, residual = (0.02 * rng.standard_normal(shape)).astype(dtype), 1e-3 * rng.standard_normal(shape)
    head, spill = twin.random_head(rng, shape, 1), random_spill(rng, shape, components, 3 * 2.0**-24, spread)
    if spread > 100:  # the largest sums that there can be
        spill = Spill(np.abs(spill.b), np.abs(spill.a), spill.step)
    grid, _ = place(residual, survey(base, residual, head, dtype).steps, None, 3)
    counts = (grid.cells >> 4) - grid.centred * ((twin.dither(shape, 3) >> 1 | 1) / 2**31 - 0.5)
    spilt = (spill.step * wide(spill.b) @ wide(spill.a)).astype(np.float32)
    for rank in (0, 1):
        factors = twin.product(head, rank).astype(np.float32) + spilt
        expected = twin.dithered(wide(base) + (factors + counts * np.outer(*grid.steps.by_line())), dtype, 3, stream=2)
        for name in _kernels.instruction_sets():
            _kernels.use(name)
            assert fold_tail(Shared(base, grid), head, rank, dtype, 3, spill=spill).tobytes() == expected.tobytes()

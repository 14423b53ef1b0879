import numpy as np
import pytest

from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.rounding import dense_base, fold_tail, start_at
from exactmerge.arithmetic.starts import share
from exactmerge.arithmetic.types import BFLOAT16, Head
from tests.arithmetic import twin
from tests.arithmetic.twin import product, random_head, units_off, wide

FLOAT32, FLOAT64 = np.dtype(np.float32), np.dtype(np.float64)
SHAPE = (300, 500)


def normal(shape, rms, seed=0):
    return rms * np.random.default_rng(seed).standard_normal(shape)


def grid_of(original, residual, last=None, dtype=BFLOAT16, head=None):
    return share(original, residual, head or first_head(*original.shape, 1, 0), last, dtype, 3)


def read(original, grid):
    return fold_tail(Shared(original, grid), None, 0, FLOAT64, 3) - wide(original)


@pytest.mark.parametrize("shape", twin.SHAPES)
@pytest.mark.parametrize("rms", [1e-5, 1e-3])
def test_counts_and_starts_match_their_definition_on_every_processor(on_every_instruction_set, shape, rms):
    original, residual = twin.unaligned(normal(shape, 0.02).astype(BFLOAT16)), twin.unaligned(normal(shape, rms, 1))
    head, grid = random_head(np.random.default_rng(0), shape, 64, 1e-3), grid_of(original, residual)
    steps, dither = np.outer(*grid.steps.by_line()), (twin.dither(shape, 3) >> 1 | 1) / 2**31
    counts = np.floor(residual / steps + dither)
    for cells in on_every_instruction_set(lambda: grid_of(original, residual, grid).cells):
        assert np.array_equal(cells >> 4, counts)
    assert np.allclose(read(original, grid), steps * (counts + grid.centred * (0.5 - dither)), 0, 1e-16)
    for dtype in twin.DTYPES:
        starts = on_every_instruction_set(lambda dtype=dtype: fold_tail(Shared(original, grid), head, 0, dtype, 3))
        assert len({start.tobytes() for start in starts}) == 1
        some, whole = np.arange(0, residual.size, 7), fold_tail(Shared(original, grid), None, 0, dtype, 3)
        assert start_at(Shared(original, grid), some, dtype, 3, "").tobytes() == whole.reshape(-1)[some].tobytes()


@pytest.mark.parametrize(("spread", "centred"), [(0, False), (1e-3, True)])
def test_a_move_far_below_a_step_survives_on_average(spread, centred):
    original, residual = normal((1500, 1500), 0.02).astype(BFLOAT16), normal((1500, 1500), spread, 1)
    move, old = normal(original.shape, 1e-5, 2), grid_of(original, residual)
    new = grid_of(original, residual + move, old)
    before, after = (wide(fold_tail(Shared(original, grid), None, 0, BFLOAT16, 3)) for grid in (old, new))
    assert new.centred == centred and new.steps is old.steps
    assert np.vdot(after - before, move) / np.vdot(move, move) == pytest.approx(1, abs=0.02)


def test_a_weight_that_has_not_moved_keeps_its_bits_while_the_residual_is_small():
    original, residual = normal(SHAPE, 0.02).astype(BFLOAT16), normal(SHAPE, 2e-5, 1)
    residual[::2] = 0
    start = fold_tail(Shared(original, grid_of(original, residual)), None, 0, BFLOAT16, 3)
    assert start[::2].tobytes() == original[::2].tobytes() and start.tobytes() != original.tobytes()


def outlier():
    weights = normal(SHAPE, 0.02)
    weights[0, 0] = 6e4
    return weights


WEIGHTS = {
    "normal": normal(SHAPE, 0.02),
    "zeros": np.zeros(SHAPE),
    "ones": np.ones(SHAPE),
    "pruned": normal(SHAPE, 0.02) * (normal(SHAPE, 1, 5) > 1),
    "uneven": normal(SHAPE, 0.02) * np.exp(normal((SHAPE[0], 1), 2, 5) + normal(SHAPE[1], 1, 6)),
    "outlier": outlier(),
    "one row": normal((1, 128), 0.02),
    "one column of zeros": np.zeros((40, 1)),
    "small": normal((8, 8), 0.02),
}


@pytest.mark.parametrize("dtype", twin.DTYPES, ids=str)
@pytest.mark.parametrize("name", WEIGHTS)
def test_a_start_stays_within_a_unit_while_the_weights_grow_and_shrink(name, dtype):
    original, grid = WEIGHTS[name].astype(dtype), None
    head = random_head(np.random.default_rng(0), original.shape, 1)
    head = Head((wide(head.b) * 1e-4 / np.abs(product(head)).max()).astype(BFLOAT16), head.a)
    for number, (rms, erased) in enumerate([(1e-6, 0), (1e-4, 0), (1e-3, 0), (0.1, 0), (1e-3, 0.5), (1e-4, 0.9)]):
        residual = normal(original.shape, rms, number + 1) - erased * wide(original)
        grid = grid_of(original, residual, grid, dtype, head)
        is_mostly_head = twin.size(product(head)) > twin.size(wide(original) + residual)
        assert grid or (dtype == FLOAT32 and (erased or original.size < 100 or is_mostly_head))
        shared = Shared(original, grid) if grid else Shared(dense_base(original, residual, 3))
        start = fold_tail(shared, head, 0, dtype, 3)
        assert units_off(wide(start), wide(original) + residual + product(head), dtype) <= 1


def test_steps_follow_rows_and_columns_and_not_one_huge_weight():
    original = WEIGHTS["normal"].copy()
    original[7] *= 4
    original[:, 9] /= 4
    steps = grid_of(original.astype(BFLOAT16), normal(SHAPE, 1e-5)).steps
    assert steps.row_scales[7] == pytest.approx(8, abs=1) and steps.column_scales[9] == pytest.approx(-8, abs=1)
    assert grid_of(outlier().astype(BFLOAT16), normal(SHAPE, 1e-5)).steps.size < 2 * steps.size

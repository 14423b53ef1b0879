import struct
from itertools import combinations, pairwise

import numpy as np
import pytest

from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.client.workers import Scratch
from exactmerge.codec.head import encode_head
from exactmerge.codec.head_patch import apply_head_patch, encode_head_patch
from exactmerge.codec.integers import decode_integers, encode_integers
from exactmerge.codec.patch import (
    apply_patch,
    decode_grid,
    encode_grid,
    encode_patch,
    encode_trace,
    follow_patch,
    follow_traces,
    parse_plain_grid,
)
from exactmerge.errors import Damaged
from tests.codec.samples import DTYPES, MATRIX, grids, heads, normal_head, plain, same_bits


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("shape", [(1, 1), (1, 33), (70, 1), (64, 32), (61, 203)])
@pytest.mark.parametrize("rms", [0, 1e-6, 1e-4, 1e-3])
def test_a_grid_survives_every_form(dtype, shape, rms):
    found = grids(shape, dtype, rms, rounds=10)
    for old, new in pairwise(found):
        assert plain(decode_grid(encode_grid(new, MATRIX), *shape, MATRIX)) == plain(new)
        assert plain(parse_plain_grid(plain(new), *shape)) == plain(new)
        if new.steps is old.steps:
            patched = follow_patch(old, encode_patch(old, new, MATRIX), MATRIX)
            for grid, moved in (patched, follow_traces(old, [encode_trace(patched)])):
                assert plain(grid) == plain(new)
                assert np.array_equal(moved, np.flatnonzero(old.cells >> 4 != new.cells >> 4))


@pytest.mark.parametrize("traces", [False, True])
@pytest.mark.parametrize(("rms", "widths"), [(1e-5, {1}), (2e-4, {1, 2})])
def test_patches_can_overwrite_the_cells_that_they_start_from(traces, rms, widths):
    found, scratch = grids((61, 203), rms=rms, rounds=12), Scratch()
    assert {grid.cells.itemsize for grid in found} == widths
    held = found[0]
    for old, new in pairwise(found):
        patch = encode_patch(old, new, MATRIX)
        trace, last = encode_trace(follow_patch(old, patch, MATRIX)), held
        held, _ = (
            follow_traces(last, [trace], scratch.empty) if traces else follow_patch(last, patch, MATRIX, scratch.empty)
        )
        assert plain(held) == plain(new)
    assert np.shares_memory(held.cells, last.cells)


@pytest.mark.parametrize("rms", [1e-6, 1e-5, 2e-4])
def test_traces_in_one_pass_give_what_their_patches_give(rms):
    found = grids((61, 203), rms=rms, rounds=12)
    found.insert(4, found[3])  # A version in which nothing moved ages nothing.
    traces = [encode_trace(follow_patch(old, encode_patch(old, new, MATRIX), MATRIX)) for old, new in pairwise(found)]
    for first, last in combinations(range(len(found)), 2):
        assert plain(follow_traces(found[first], traces[first:last]).grid) == plain(found[last])


@pytest.mark.parametrize("rms", [0, 1e-6, 2e-4])
def test_a_coded_trace_of_release_0_4_0_still_leads_to_its_grid(rms):
    for old, new in pairwise(grids((61, 203), rms=rms, rounds=12)):
        moved = follow_patch(old, encode_patch(old, new, MATRIX), MATRIX).moved
        trace = struct.pack("<BB?I", 2, new.cells.itemsize, new.centred, len(moved))
        lists = np.append(np.diff(moved, prepend=0), new.cells.reshape(-1)[moved])
        trace += encode_integers(lists, np.repeat([0, 1], len(moved))) if len(moved) else b""
        assert plain(follow_traces(old, [trace]).grid) == plain(new)


def test_a_patch_can_widen_the_cells():
    old, new = grids((64, 64), rms=4.5e-4, rounds=2)
    assert (old.cells.itemsize, new.cells.itemsize) == (1, 2)
    assert plain(apply_patch(old, encode_patch(old, new, MATRIX), MATRIX)) == plain(new)


@pytest.mark.parametrize(("first", "rounds", "most"), [(0, 2, 0.65), (1e-3, 30, 0.80)], ids=["dither", "history"])
def test_contexts_beat_the_entropy_of_the_moves_alone(first, rounds, most):
    old, new = grids((512, 512), rounds=rounds, first=first)[-2:]
    counts = np.unique((new.cells >> 4) - (old.cells >> 4), return_counts=True)[1]
    assert 8 * len(encode_patch(old, new, MATRIX)) < most * -(counts * np.log2(counts / counts.sum())).sum()


def test_a_grid_that_has_not_moved_costs_a_header():
    old, new = grids((64, 64), rms=0, first=1e-4, rounds=2)
    assert len(encode_patch(old, new, MATRIX)) == 7


def test_a_patch_for_another_grid_is_refused():
    oldest, old, new = grids((64, 64), rms=1e-4)
    for other, matrix in ((oldest, MATRIX), (old, MATRIX + 1), (grids((64, 32))[0], MATRIX)):
        with pytest.raises(Damaged):
            apply_patch(other, encode_patch(old, new, MATRIX), matrix)
    with pytest.raises(Damaged, match="format 1"):
        apply_patch(old, b"\1" + encode_patch(old, new, MATRIX)[1:], MATRIX)


def test_integers_of_every_size_survive():
    random = np.random.default_rng(0)
    values = random.integers(-(2**31), 2**31, 5000, np.int32) >> random.integers(32, size=5000, dtype=np.int32)
    values[:2], contexts = (-(2**31), 2**31 - 1), random.integers(256, size=5000)
    assert same_bits(decode_integers(memoryview(encode_integers(values, contexts)), contexts, "list"), values)


def tiny(head):
    return Head((head.b.astype(np.float32) * 2.0**-90).astype(BFLOAT16), head.a)


@pytest.mark.parametrize(
    "pair",
    [
        heads(1, 1, 1),
        heads(40, 7, 7),
        heads(96, 200, 16, shared_step=0.0),
        heads(96, 200, 16, move=3),
        [normal_head(50, 60, 8, seed) for seed in (0, 1)],
        [tiny(head) for head in heads(96, 200, 16)],
        [Head(np.zeros((50, 8), BFLOAT16), normal_head(50, 60, 8).a), normal_head(50, 60, 8, 1)],
        [normal_head(50, 60, 8, 1), Head(np.zeros((50, 8), BFLOAT16), normal_head(50, 60, 8).a)],
    ],
)
def test_a_head_survives_its_patch(pair):
    decoded = apply_head_patch(pair[0], encode_head_patch(*pair))
    assert same_bits(decoded.b, pair[1].b) and same_bits(decoded.a, pair[1].a)


def test_a_heads_patch_is_under_half_of_the_head():
    old, new = heads(1024, 1024, 32)
    assert len(encode_head_patch(old, new)) < len(encode_head(new)) / 2
    assert apply_head_patch(old, encode_head_patch(old, old)) is old


@pytest.mark.parametrize("value", [-0.0, np.nan, np.inf, 1e-39, 1e-30])
def test_a_head_that_has_no_patch_is_left_to_be_sent_whole(value):
    old, new = heads(40, 40, 4)
    new.b[3, 1] = value
    assert encode_head_patch(old, new) is None

"""Patches that hold the round's spill, and code the moves given that."""

import math

import numpy as np
import pytest

from exactmerge.arithmetic.types import Spill
from exactmerge.codec import guided, patch
from exactmerge.codec.patch import encode_patch, encode_trace, follow_patch, follow_traces, is_guided
from exactmerge.errors import Damaged
from exactmerge.formats.pack import digest
from tests.codec.common.guided import rounds
from tests.codec.samples import MATRIX, plain


@pytest.fixture
def always_guided(monkeypatch):
    monkeypatch.setattr(patch, "GUIDED_SHARE", math.inf)


@pytest.mark.parametrize("shape", [(1, 33), (70, 1), (61, 203), (3, 4099), (1030, 1031), (2, 2**20 + 1)], ids=str)
@pytest.mark.parametrize("step", [2.0**-60, 2.0**-7, 3.0, 2.0**14])
def test_it_gives_the_grid_and_its_moves_also_in_place(shape, step, always_guided):
    for old, new, spill in rounds(shape, step, lag=0.6, count=2):
        data = encode_patch(old, new, MATRIX, spill)
        patched = follow_patch(old, data, MATRIX)
        assert is_guided(data) and plain(patched.grid) == plain(new)
        assert np.array_equal(patched.moved, np.flatnonzero(old.cells >> 4 != new.cells >> 4))
        assert plain(follow_traces(old, [encode_trace(patched)]).grid) == plain(new)
        if old.cells.dtype == new.cells.dtype:
            assert plain(follow_patch(old, data, MATRIX, lambda *_, old=old: old.cells).grid) == plain(new)
            break


@pytest.mark.parametrize("step", [2.0**-60, 2.0**-3, 2.0**60])
def test_a_guide_that_foretells_nothing_is_left_out_and_would_do_no_harm(step, monkeypatch):
    ((old, new, spill),) = rounds((200, 300), 2.0**-6, count=1)
    wrong = Spill(spill.b[::-1].copy(), spill.a, step)
    assert encode_patch(old, new, MATRIX, wrong) == encode_patch(old, new, MATRIX)
    monkeypatch.setattr(patch, "GUIDED_SHARE", math.inf)
    assert plain(follow_patch(old, encode_patch(old, new, MATRIX, wrong), MATRIX).grid) == plain(new)


def test_a_long_rounds_patch_is_far_shorter_and_a_short_rounds_stays_plain():
    old, new, spill = rounds((400, 500), 2.0**-6)[-1]
    assert len(encode_patch(old, new, MATRIX, spill)) < 0.6 * len(encode_patch(old, new, MATRIX))
    old, new, spill = rounds((400, 500), 2.0**-10)[-1]
    assert not is_guided(encode_patch(old, new, MATRIX, spill))


def test_the_format_is_pinned():
    assert guided.BLOCK_ENTRIES == 1 << 20
    old, new, spill = rounds((1030, 1031), 3 * 2.0**-8)[-1]
    assert (
        digest(encode_patch(old, new, MATRIX, spill))
        == "960fd0cd999f4fef321c61d667844e09876758cb3de4831986349334159dc288"
    )


def test_a_patch_that_is_cut_is_refused_and_no_damage_does_worse_than_give_another_grid(always_guided):
    ((old, new, spill),), random = rounds((20, 30), 2.0**-6, count=1), np.random.default_rng(0)
    data = encode_patch(old, new, MATRIX, spill)
    for damaged in (*(data[:size] for size in range(len(data))), data + b"\0", data + bytes(4)):
        with pytest.raises(Damaged):
            follow_patch(old, damaged, MATRIX)
    refused = 0
    for at in range(len(data)):
        damaged = bytearray(data)
        damaged[at] ^= int(random.integers(1, 256))
        try:
            assert follow_patch(old, damaged, MATRIX).grid.cells.shape == (20, 30)
        except Damaged:
            refused += 1
    assert refused > len(data) / 2

"""An extra that a site loaded in 16 bits, and widened to train it."""

import numpy as np
import pytest

from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.checkpoints.whole import check_not_rounded
from exactmerge.errors import Refused
from exactmerge.formats.layout import Matrix

SPEC = Matrix("norm.weight", "norm.weight", "whole", "F32", 32, 32)


def ones():
    return np.ones(1024, np.float32)


def tensors(step, seed=0):
    random = np.random.default_rng(seed)
    return (random.normal(mean, rms, 1024).astype(np.float32) for mean, rms in ((1, 0.1), (0, step)))


@pytest.mark.parametrize("half", [BFLOAT16, np.float16])
@pytest.mark.parametrize("step", [0, 1e-5, 5e-4])
def test_its_rounding_does_not_count_as_training(half, step):
    start, change = tensors(step)
    with pytest.raises(Refused, match="before it was trained"):
        check_not_rounded(SPEC, start.astype(half).astype(np.float32) + change, start, start.copy)


@pytest.mark.parametrize("step", [0, 1e-6, 1e-4, 1e-3, 1e-2, 1])
def test_training_in_the_pulled_dtype_passes_and_so_does_a_cast_that_was_saved(step):
    for seed in range(100):
        start, change = tensors(step, seed)
        for dtype in (np.float32, BFLOAT16, np.float16):
            assert check_not_rounded(SPEC, (start + change).astype(dtype), start, start.copy) is None
            assert check_not_rounded(SPEC, start.astype(dtype) + change.astype(dtype), start, start.copy) is None


@pytest.mark.parametrize("size", [1e-5, 1e-4, 1e-3, 3e-3, 1e-2])
@pytest.mark.parametrize("undone", [0.3, 0.6, 1, 1.4, 2])
def test_a_site_that_trains_against_the_others_is_not_taken_to_have_rounded(size, undone):
    _, learnt = tensors(size)
    assert check_not_rounded(SPEC, 1 + (1 - undone) * learnt, 1 + learnt, ones) is None


def test_the_rounding_of_a_norm_shows_once_it_has_left_its_ones_behind():
    start, change = tensors(1e-4)
    with pytest.raises(Refused, match="before it was trained"):
        check_not_rounded(SPEC, start.astype(BFLOAT16).astype(np.float32) + change, start, ones)


@pytest.mark.xfail(strict=True, reason="its values are also those of a site that loaded it rightly and trained little")
def test_a_rounding_that_training_goes_on_to_make_up_for_is_refused():
    """A norm began as ones, and has learnt less than half a unit of bfloat16. The site learns just that again."""
    _, learnt = tensors(5e-4)
    start = 1 + learnt
    with pytest.raises(Refused):
        check_not_rounded(SPEC, start.astype(BFLOAT16).astype(np.float32) + 0.9 * learnt, start, ones)

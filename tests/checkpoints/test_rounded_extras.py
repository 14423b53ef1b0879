"""An extra that a site loaded in 16 bits, and widened to train it."""

import numpy as np
import pytest

from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.checkpoints.whole import check_not_rounded
from exactmerge.errors import Refused
from exactmerge.formats.layout import Matrix

SPEC = Matrix("norm.weight", "norm.weight", "whole", "F32", 32, 32)


def tensors(step, seed=0):
    random = np.random.default_rng(seed)
    return (random.normal(mean, rms, 1024).astype(np.float32) for mean, rms in ((1, 0.1), (0, step)))


@pytest.mark.parametrize("half", [BFLOAT16, np.float16])
@pytest.mark.parametrize("step", [0, 1e-5, 5e-4])
def test_its_rounding_does_not_count_as_training(half, step):
    start, change = tensors(step)
    with pytest.raises(Refused, match="before it was trained"):
        check_not_rounded(SPEC, start.astype(half).astype(np.float32) + change, start)


@pytest.mark.parametrize("step", [0, 1e-6, 1e-4, 1e-3, 1e-2, 1])
def test_training_in_the_pulled_dtype_passes_and_so_does_a_cast_that_was_saved(step):
    for seed in range(100):
        start, change = tensors(step, seed)
        for dtype in (np.float32, BFLOAT16, np.float16):
            assert check_not_rounded(SPEC, (start + change).astype(dtype), start) is None
            assert check_not_rounded(SPEC, start.astype(dtype) + change.astype(dtype), start) is None


@pytest.mark.xfail(strict=True, reason="its values are also those of a site that loaded it rightly and trained little")
def test_a_rounding_that_training_goes_on_to_make_up_for_is_refused():
    """A norm began as ones, and has learnt less than half a unit of bfloat16. The site learns just that again."""
    _, learnt = tensors(5e-4)
    start = 1 + learnt
    with pytest.raises(Refused):
        check_not_rounded(SPEC, start.astype(BFLOAT16).astype(np.float32) + 0.9 * learnt, start)

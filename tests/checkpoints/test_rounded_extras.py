"""An extra that a site loaded in 16 bits, and widened to train it."""

from contextlib import nullcontext

import numpy as np
import pytest

from exactmerge.arithmetic.types import BFLOAT16
from exactmerge.checkpoints.rounded import Extra, check_not_rounded
from exactmerge.checkpoints.whole import whole_factors
from exactmerge.errors import Refused
from exactmerge.formats.layout import Matrix


def check(trained, start, original, onward=0.0):
    return check_not_rounded([Extra("norm.weight", trained, start, original)], lambda: onward)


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
        check(start.astype(half).astype(np.float32) + change, start, start.copy)


@pytest.mark.parametrize("step", [0, 1e-6, 1e-4, 1e-3, 1e-2, 1])
def test_training_in_the_pulled_dtype_passes_and_so_does_a_cast_that_was_saved(step):
    for seed in range(100):
        start, change = tensors(step, seed)
        for dtype in (np.float32, BFLOAT16, np.float16):
            assert check((start + change).astype(dtype), start, start.copy) is None
            assert check(start.astype(dtype) + change.astype(dtype), start, start.copy) is None


LOOKS_TRAINED = pytest.mark.xfail(strict=True, reason="one step of training in bfloat16 leads to the same values")


def change_sent(trained, start):
    factors = whole_factors(Matrix("w", "w", "whole", "F32", len(start) // 32, 32), trained, start)
    return (factors.b.astype("f8") @ factors.a).reshape(-1) if factors else np.zeros(len(start))


@pytest.mark.parametrize("step", [0, 3e-3])
@pytest.mark.parametrize(
    ("pulled", "loaded", "saved"),
    [
        (np.float32, BFLOAT16, np.float16),
        (np.float16, BFLOAT16, np.float16),
        pytest.param(np.float32, np.float16, BFLOAT16, marks=LOOKS_TRAINED),
    ],
)
def test_a_cast_through_both_halves_is_no_change(pulled, loaded, saved, step):
    start, change = tensors(step)
    began = (start := start.astype(pulled)).astype(loaded).astype(BFLOAT16)
    trained = (began + change).astype(BFLOAT16).astype(saved)
    assert check(trained, start, start.copy) is None
    assert np.array_equal(change_sent(trained, start), trained.astype("f8") - began.astype("f8"))


@pytest.mark.parametrize("step", [1e-5, 1e-3, 3e-3, 1e-2])
@pytest.mark.parametrize("half", [BFLOAT16, np.float16])
def test_one_cast_is_not_taken_for_two(half, step):
    for seed in range(100):
        start, change = tensors(step, seed)
        trained = (start + change).astype(half)
        assert np.array_equal(change_sent(trained, start), trained.astype("f8") - start.astype(half).astype("f8"))


def test_nor_is_a_step_of_one_unit_in_bfloat16():
    """As Adam's first is, for most entries of some size."""
    start = np.random.default_rng(0).uniform(0.6, 0.9, 1 << 14).astype(np.float32)
    began = start.astype(BFLOAT16)
    trained = (began + np.random.default_rng(1).choice([-(2.0**-8), 2.0**-8], len(start))).astype(BFLOAT16)
    assert np.array_equal(change_sent(trained, start), trained.astype("f8") - began.astype("f8"))


@pytest.mark.parametrize("pulled", [np.float32, np.float16])
def test_its_rounding_to_bfloat16_shows_after_training_in_float16(pulled):
    start, change = tensors(1e-3)
    start = start.astype(pulled)
    with pytest.raises(Refused, match="through bfloat16"):
        check((start.astype(BFLOAT16) + change).astype(np.float16), start, start.copy)


@pytest.mark.parametrize("size", [1e-5, 1e-4, 1e-3, 3e-3, 1e-2])
@pytest.mark.parametrize("undone", [0.3, 0.6, 1, 1.4, 2])
def test_a_site_that_trains_against_the_others_is_not_taken_to_have_rounded(size, undone):
    _, learnt = tensors(size)
    for dtype in (np.float32, np.float16):
        assert check((1 + (1 - undone) * learnt).astype(dtype), 1 + learnt, ones, -0.1) is None


def test_the_rounding_of_a_norm_shows_once_it_has_left_its_ones_behind():
    start, change = tensors(1e-4)
    with pytest.raises(Refused, match="before it was trained"):
        check(start.astype(BFLOAT16).astype(np.float32) + change, start, ones)


@pytest.mark.parametrize("half", [np.float32, BFLOAT16])
def test_after_a_few_steps_of_adam_only_a_real_rounding_is_refused(half):
    random, count = np.random.default_rng(0), 20_000
    original = random.uniform(0.02, 0.03, count).astype(BFLOAT16).astype(np.float32)
    signs = random.choice([-1, 1], count)
    start = (original + signs * random.uniform(5.3e-4, 6e-4, count)).astype(np.float32)
    rounding = start.astype(BFLOAT16).astype(np.float32) - start
    change = signs * (rounding @ rounding) / (signs @ rounding)  # It goes onward, and so holds the rounding just once.
    trained = start + change if half is np.float32 else start + rounding + change / 4
    with nullcontext() if half is np.float32 else pytest.raises(Refused, match="before it was trained"):
        check(trained.astype(np.float32), start, original.copy)


def relearnt(onward, dtype=BFLOAT16, share=0.9, rms=2e-4):
    """A norm began as ones, and has learnt less than half a unit of bfloat16. The site learns much the same again."""
    (_, learnt), (_, own) = tensors(5e-4), tensors(rms, seed=1)
    start = 1 + learnt
    return check(start.astype(dtype).astype(np.float32) + share * learnt + own, start, ones, onward)


def test_a_rounding_that_training_goes_on_to_make_up_for_is_refused():
    with pytest.raises(Refused, match="before it was trained"):
        relearnt(0.7)


@pytest.mark.parametrize(("share", "rms"), [(0.9, 2e-4), (0.01, 2e-6), (0, 0)])
def test_an_extra_that_goes_onward_as_the_factors_do_or_slowly_or_not_at_all_passes(share, rms):
    assert relearnt(0.7, np.float32, share, rms) is None


def test_weight_decay_against_what_a_norm_has_learnt_is_not_taken_for_rounding():
    start = 1 + np.abs(list(tensors(5e-4))[1])
    assert check(start * np.float32(1 - 3e-4), start, ones, 0.7) is None


@pytest.mark.xfail(strict=True, reason="its files are also those of a site whose records pull the extra back a little")
def test_a_rounding_is_refused_where_the_factors_do_not_go_onward():
    with pytest.raises(Refused):
        relearnt(0.0)

"""An extra that a site loaded in 16 bits, and widened to train it."""

import numpy as np
import pytest

from exactmerge.arithmetic.types import BFLOAT16, FLOATS
from exactmerge.checkpoints.peft.rounded import Extra, check_not_rounded
from exactmerge.checkpoints.peft.whole import whole_factors
from exactmerge.errors import Refused
from exactmerge.formats.layout import Matrix
from exactmerge.formats.proof import Verdict


def tensors(step, seed=0):
    random = np.random.default_rng(seed)
    return (random.normal(mean, rms, 1024).astype(np.float32) for mean, rms in ((1, 0.1), (0, step)))


def change_sent(trained, start):
    factors = whole_factors(Matrix("w", "w", "whole", "F32", len(start) // 32, 32), trained, start)
    return (factors.b.astype("f8") @ factors.a).reshape(-1) if factors else np.zeros(len(start))


@pytest.mark.parametrize("step", [0, 1e-5, 3e-3])
@pytest.mark.parametrize("way", ["F32 BF16 F32", "F32 F16 F32", "F32 BF16 F16", "F16 BF16 F16", "F32 F16 BF16"])
def test_the_casts_that_the_proof_names_are_no_change(way, step):
    (start, change), (pulled, loaded, saved) = tensors(step), way.split()
    began = (
        (start := start.astype(FLOATS[pulled])).astype("f4").astype(FLOATS[loaded]).astype("f4").astype(FLOATS[saved])
    )
    trained = (began + change).astype(FLOATS[saved])
    measured = Verdict("verified", casts={0: (loaded, saved)}).start_of(0, start)
    assert np.array_equal(change_sent(trained, measured), trained.astype("f8") - began.astype("f8"))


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


def is_refused(trained, start, original):
    try:
        check_not_rounded(Extra("w", trained.astype("f4"), start, lambda: original))
    except Refused:
        return True
    return False


@pytest.mark.parametrize("labels", [2, 5])
@pytest.mark.parametrize("step", [1e-6, 3e-5, 1e-4, 1e-3])
def test_without_proof_a_heads_rounding_is_told_from_larger_steps(labels, step):
    for random in map(np.random.default_rng, range(200)):
        start, change = random.normal(0, 0.02, (labels, 128)).astype("f4"), random.normal(0, step, (labels, 128))
        opposed = change - change.mean(0)
        assert not is_refused(start + change, start, start) and not is_refused(start + opposed, start, start)
        assert is_refused(start.astype(BFLOAT16).astype("f4") + opposed, start, start)


@pytest.mark.xfail(strict=True, reason="a right site that trains against the others can send the same values")
def test_without_proof_the_rounding_of_a_norm_back_to_its_ones_is_refused():
    _, learnt = tensors(2e-4)
    assert is_refused((1 + learnt).astype(BFLOAT16), 1 + learnt, np.ones(1024, "f4"))

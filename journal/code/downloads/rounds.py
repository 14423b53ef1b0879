"""Many rounds of one matrix through the real arithmetic, with a choice of how the head is rounded."""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import exactmerge.arithmetic.head
from exactmerge.arithmetic.head import advance, first_head, starting_factors
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head

# Turns off the grid that `advance` rounds to, so that every rounding here starts from a full bfloat16 head.
exactmerge.arithmetic.head.GRID_OF_REST = 0.0

RANK = 64
SITE_RANKS = [4, 4, 8, 8, 8, 16, 16, 64] * 4


@dataclass
class Round:
    number: int
    old_head: Head
    head: Head
    old_residual: np.ndarray
    residual: np.ndarray


def product(head):
    return head.b.astype(np.float64) @ head.a.astype(np.float64)


def simulated(size=1024):
    """32 sites continue from the head, each with its own noise. What the head cannot hold is about 1e-5 RMS."""
    original = (np.random.default_rng(0).standard_normal((size, size)) * 0.02).astype(BFLOAT16)
    a_noise = 0.3 / math.sqrt(size)
    b_noise = 1e-5 * len(SITE_RANKS) / math.sqrt(sum(SITE_RANKS)) / (2 * a_noise)

    def update(number, head):
        random, total = np.random.default_rng(number), Accumulator(head, number)
        for rank in SITE_RANKS:
            b, a = starting_factors(head, rank, 2.0, number)
            b += b_noise * random.standard_normal(b.shape, np.float32)
            a += a_noise * random.standard_normal(a.shape, np.float32)
            total.add(Factors(b, a, 2.0, rank), 1)
        return total.mean(len(SITE_RANKS)).update

    return [(original, update)]


def recorded(folder):
    """The updates that `train_updates.py` saved. They are replayed as they are, however the head is rounded."""

    def updates_of(name):
        return lambda number, head: np.load(Path(folder, f"{number}.npz"))[name].astype(np.float64)

    return [(values.astype(BFLOAT16), updates_of(name)) for name, values in np.load(Path(folder, "0.npz")).items()]


def advance_rounded(head, residual, update, number, rounding):
    """`advance`, and then whatever a coarser rounding takes from the head goes to the residual."""
    fine, step = advance(head, None, update, number)
    coarse = rounding(fine, float(np.linalg.norm(step)))
    if coarse is not fine:
        step += product(fine) - product(coarse)
    return coarse, residual + step


def play(original, update, rounding, rounds):
    head, residual = first_head(*original.shape, RANK, 0), np.zeros(original.shape)
    for number in range(1, rounds + 1):
        following, total = advance_rounded(head, residual, update(number, head), number, rounding)
        yield Round(number, head, following, residual, total)
        head, residual = following, total


def plain(head, step_norm):
    return head


def fewer_bits(kept):
    """Keeps this many of bfloat16's 7 fraction bits. With 3 it has the precision of an 8-bit float."""
    dropped = 7 - kept

    def narrowed(values):
        bits = values.view(np.uint16)  # Ties go to even. Away from zero, they would inflate the head round by round.
        return ((bits + ((1 << dropped - 1) - 1) + (bits >> dropped & 1)) >> dropped << dropped).view(BFLOAT16)

    return lambda head, step_norm: Head(narrowed(head.b), narrowed(head.a))


def on_grid(values, steps):
    return (np.rint(values.astype(np.float64) / steps) * steps + 0.0).astype(BFLOAT16)


def eight_bits(head, step_norm):
    """Integers from -127 to 127, times a power of two for each component."""

    def steps(values, axis):
        return np.exp2(np.ceil(np.log2(np.abs(values.astype(np.float64)).max(axis, keepdims=True) / 127 + 1e-40)))

    return Head(on_grid(head.b, steps(head.b, 0)), on_grid(head.a, steps(head.a, 1)))


def grid_steps(head, noise_norm):
    """Powers of two for b and for each row of a, at which every value adds the same error to the product."""
    step = noise_norm * math.sqrt(12 / (head.b.size + head.a.size)) + 1e-40
    lengths = np.linalg.norm(head.b.astype(np.float64), axis=0) + 1e-40
    return np.exp2(np.rint(np.log2(step))), np.exp2(np.rint(np.log2(np.minimum(step / lengths, 2**-8))))[:, None]


def matched_grid(share):
    """Rounds so that the error is `share` of the norm of what the round adds to the residual anyway."""

    def rounding(head, step_norm):
        b_step, a_steps = grid_steps(head, share * step_norm)
        return Head(on_grid(head.b, b_step), on_grid(head.a, a_steps))

    return rounding

"""The codes for one matrix's factors, against the head that they started from. docs/uploads.md has the format.

Only sums, products, quotients and roots are used, in a fixed order, so every machine makes the same bytes.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.panels import KINDS
from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.codec import _change
from exactmerge.formats.pack import Buffer

# The most noise in a row of A, relative to the row. It must stay near its start for the merge's fast path.
ROW_NOISE = 0.2
# Below this share of its terms' squares, float32 sums cannot measure an update.
MEASURABLE = 1e-4
PLANS, ATTEMPTS = 6, 4


class _Side(NamedTuple):
    """One factor, as the native coder takes it."""

    data: Array
    kind: int
    stored: int
    used: int
    length: int
    by_columns: bool
    divisor: float


def _sides(b: Array, a: Array, used: int, scale: float = 1.0) -> tuple[_Side, _Side]:
    b, a, kind = np.ascontiguousarray(b), np.ascontiguousarray(a), KINDS[a.dtype]
    return _Side(b, kind, len(a), used, len(b), True, scale), _Side(a, kind, len(a), used, a.shape[1], False, 1.0)


def _values(factors: Factors) -> tuple[_Side, _Side]:
    return _sides(factors.b, factors.a, factors.rank)


def _starts(factors: Factors, head: Head) -> tuple[_Side, _Side]:
    return _sides(head.b, head.a, min(factors.start_rank, factors.rank), factors.scale)


def _grams(values: _Side, start: _Side, count: int) -> tuple[Array, int]:
    """With S the start and D the change: the first `count` of D D', D S' and S S'; and the fraction bits in use."""
    grams = np.empty((count, values.used, values.used))
    return grams, _change.grams(values, start, count, grams)


def can_code(factors: Factors) -> bool:
    return max(factors.a.size, factors.b.size) <= _change.MOST_VALUES and abs(factors.scale) > 1e-30


def encode_exact(factors: Factors, head: Head) -> list[bytes] | None:
    """The streams of B and A, or None for values that are not finite or not far from it."""
    streams = []
    for values, start in zip(_values(factors), _starts(factors, head), strict=True):
        gram, fraction_bits = _grams(values, start, 1)
        if not gram.max() < 1e36:
            return None
        streams.append(_change.encode_exact(values, start, gram, fraction_bits))
    return streams


def decode(streams: tuple[Buffer, Buffer], rounded: bool, head: Head, into: Factors) -> bool:
    """Whether the streams are whole, and were made against this head."""
    sides = zip(streams, _starts(into, head), _values(into), strict=True)
    return all(_change.decode(stream, rounded, start, out) for stream, start, out in sides)


@dataclass(frozen=True, slots=True)
class Rounded:
    streams: list[bytes]
    error: float  # the norm of the difference between the sent update and the exact one
    update: float  # the norm of the exact update


def _squared_distance(b: Array, a: Array) -> float:
    """Between the product of two factors and that of their starts, from their three Gram matrices. NaN if unsure."""
    # The difference is dB A + SB dA.
    own = float((b[0] * (a[0] + a[1] + a[1].T + a[2])).sum() + (b[2] * a[0]).sum())
    squared = own + 2 * float((b[1] * (a[1].T + a[0])).sum())
    terms = float((b[0].diagonal() * (a[0] + a[2]).diagonal() + b[2].diagonal() * a[0].diagonal()).sum())
    return squared if MEASURABLE * terms <= squared < math.inf else math.nan


@np.errstate(all="ignore")
def repeatable_norm(factors: Factors, head: Head) -> float:
    """The norm of the update to the components that the factors have, or 0 if it is too small to measure.

    It goes into an upload's bytes. `movement.update_norm` is precise at any size, but its last bits vary by machine.
    """
    squared = _squared_distance(
        *(_grams(*side, 3)[0] for side in zip(_values(factors), _starts(factors, head), strict=True))
    )
    return abs(factors.scale) * math.sqrt(squared) if squared > 0 else 0.0


def _waters(b: Array, a: Array, rows: int, columns: int, budget: float) -> tuple[Array, Array]:
    """How much noise each component of B and of A may take, for a squared error of about `budget` in the product.

    Noise in a component of one factor costs as much as that component of the other factor is long.
    """
    b_squares, a_squares = (np.maximum((side[0] + 2 * side[1] + side[2]).diagonal(), 1e-60) for side in (b, a))
    b_noise, a_noise = np.empty((2, len(b_squares)))
    water, most = budget / (len(b_squares) * (rows + columns)), ROW_NOISE**2 * a_squares / columns
    for _ in range(PLANS):
        a_waters = np.minimum(water / b_squares, most)
        _change.noises(a[0], columns, a_waters, a_noise)
        b_costs = a_squares + columns * a_noise
        b_waters = water / b_costs
        _change.noises(b[0], rows, b_waters, b_noise)
        expected = columns * float((a_noise * b_squares).sum()) + rows * float((b_noise * b_costs).sum())
        if not expected or 0.98 * budget < expected <= budget:
            break
        water *= min(0.993 * budget / expected, 16)
    return b_waters, a_waters


@np.errstate(all="ignore")
def encode_rounded(factors: Factors, head: Head, tolerance: float, seed: bytes) -> Rounded | None:
    """Streams whose update is unbiased, and within `tolerance` of the exact one relative to its norm.

    None where that cannot be made sure of. `seed` has 8 bytes.
    """
    values, starts = _values(factors), _starts(factors, head)
    grams = [_grams(*side, 3)[0] for side in zip(values, starts, strict=True)]
    update = _squared_distance(*grams)
    if not (update > 0 and max(gram.max() for gram in grams) < 1e36) or factors.rank < factors.start_rank:
        return None
    seeds = int.from_bytes(seed[:4]), int.from_bytes(seed[4:])
    misses = np.empty((2, *grams[0].shape))  # Gram matrices as before, with the exact factors as the start
    misses[:, 2] = [side[0] + side[1] + side[1].T + side[2] for side in grams]
    allowed = 0.999 * tolerance * tolerance * update
    budget = allowed / (1 + 3 / math.sqrt(factors.b.size + factors.a.size))  # The error scatters about its expectation.
    for _ in range(ATTEMPTS):
        waters = _waters(grams[0], grams[1], len(factors.b), factors.a.shape[1], budget)
        streams = [
            _change.encode_rounded(values[at], starts[at], grams[at][0], waters[at], seeds[at], misses[at, :2])
            for at in (0, 1)
        ]
        error = _squared_distance(*misses)
        if not error > 0:  # Too small to measure, or the change is finer than float32 can round.
            break
        if error <= allowed:
            return Rounded(streams, abs(factors.scale) * math.sqrt(error), abs(factors.scale) * math.sqrt(update))
        budget *= 0.97 * allowed / error
    return None

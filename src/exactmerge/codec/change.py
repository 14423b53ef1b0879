"""The codes for one matrix's factors, against the head that they started from. docs/uploads.md has the format.

Only sums, products, quotients and roots are used, in a fixed order, so every machine makes the same bytes.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.counts import Counts, Units
from exactmerge.arithmetic.panels import KINDS
from exactmerge.arithmetic.types import Array, Factors, Head
from exactmerge.codec import _change
from exactmerge.formats.upload import Coded

# The most noise in a row of A, relative to the row. It must stay near its start for the merge's fast path.
ROW_NOISE = 0.2
# Below this share of its terms' squares, float32 sums cannot measure an update.
MEASURABLE = 1e-4
PLANS, ATTEMPTS = 6, 4
# Of the squared error allowed, which rounding to counts may take. It is about 1/30 at a tolerance of 0.1, and this
# much costs a tenth of a bit a value.
COUNTING_SHARE = 1 / 8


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


def _starts(factors: Factors | Coded, head: Head) -> tuple[_Side, _Side]:
    return _sides(head.b, head.a, min(factors.start_rank, factors.rank), factors.scale)


class _Survey(NamedTuple):
    grams: Array  # with S the start and D the change: D D', and then perhaps D S' and S S'
    fraction_bits: int  # in use
    peaks: Array  # of each component of D


def _survey(values: _Side, start: _Side, count: int) -> _Survey:
    grams, peaks = np.empty((count, values.used, values.used)), np.zeros((values.used, _change.TILE), np.float32)
    return _Survey(grams, _change.grams(values, start, count, grams, peaks), peaks)


def can_code(factors: Factors | Coded, shape: tuple[int, int]) -> bool:
    return factors.rank * max(shape) <= _change.MOST_VALUES and abs(factors.scale) > 1e-30


def encode_exact(factors: Factors, head: Head) -> list[bytes] | None:
    """The streams of B and A, or None for values that are not finite or not far from it."""
    streams = []
    for values, start in zip(_values(factors), _starts(factors, head), strict=True):
        gram, fraction_bits, _ = _survey(values, start, 1)
        if not gram.max() < 1e36:
            return None
        streams.append(_change.encode_exact(values, start, gram, fraction_bits))
    return streams


def _decoding(record: Coded, head: Head, as_counts: bool) -> "tuple[Factors | Counts, list[_change.Decoding]] | None":
    rank, shape = record.rank, (len(head.b), head.a.shape[1])
    if not can_code(record, shape):
        return None
    units = record.units.of_factors(record.scale) if record.units else (None, None)
    if units is None or (record.units and record.start_rank > rank):
        return None
    into: Factors | Counts
    if record.units and as_counts:
        into = Counts(
            np.empty((rank, shape[0]), np.int8), np.empty((rank, shape[1]), np.int8), record.units, record.start_rank
        )
        outs = tuple(_Side(side, _change.COUNTS, rank, rank, side.shape[1], False, 1.0) for side in (into.b, into.a))
    else:
        b, a = np.empty((shape[0], rank), record.dtype), np.empty((rank, shape[1]), record.dtype)
        into = Factors(b, a, record.scale, record.start_rank)
        outs = _values(into)
    starts = _starts(record, head)
    return into, [(record.streams[at], record.rounded, units[at], starts[at], outs[at]) for at in (0, 1)]


def decode(records: Sequence[tuple[Coded, Head]], as_counts: bool) -> list[Factors | Counts | None]:
    """None for a record that is not whole, or was not made against its head.

    Unless `as_counts`, a counted record gives float32 factors, which are good to judge it by and not to merge it.
    """
    planned = [_decoding(record, head, as_counts) for record, head in records]
    are_whole = iter(_change.decode([job for plan in planned if plan for job in plan[1]]))
    return [plan[0] if plan and next(are_whole) & next(are_whole) else None for plan in planned]


@dataclass(frozen=True, slots=True)
class Rounded:
    streams: list[bytes]
    error: float  # the norm of the difference between the sent update and the exact one
    update: float  # the norm of the exact update
    units: Units | None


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
        *(_survey(*side, 3).grams for side in zip(_values(factors), _starts(factors, head), strict=True))
    )
    return abs(factors.scale) * math.sqrt(squared) if squared > 0 else 0.0


class _Allowance(NamedTuple):
    """For B and for A, by component."""

    waters: tuple[Array, Array]  # how much noise it may take
    steps: tuple[Array, Array]  # that its rounding then has
    costs: tuple[Array, Array]  # what a unit of variance in each of its values adds to the product's squared error


def _allowance(b: Array, a: Array, rows: int, columns: int, budget: float) -> _Allowance:
    """For a squared error of about `budget` in the product.

    Noise in a component of one factor costs as much as that component of the other factor is long.
    """
    b_squares, a_squares = (np.maximum((side[0] + 2 * side[1] + side[2]).diagonal(), 1e-60) for side in (b, a))
    b_plan, a_plan = np.empty((2, 2, len(b_squares)))  # noises, and then steps
    water, most = budget / (len(b_squares) * (rows + columns)), ROW_NOISE**2 * a_squares / columns
    for _ in range(PLANS):
        a_waters = np.minimum(water / b_squares, most)
        _change.noises(a[0], columns, a_waters, a_plan)
        b_costs = a_squares + columns * a_plan[0]
        b_waters = water / b_costs
        _change.noises(b[0], rows, b_waters, b_plan)
        expected = columns * float((a_plan[0] * b_squares).sum()) + rows * float((b_plan[0] * b_costs).sum())
        if not expected or 0.98 * budget < expected <= budget:
            break
        water *= min(0.993 * budget / expected, 16)
    return _Allowance((b_waters, a_waters), (b_plan[1], a_plan[1]), (rows * b_costs, columns * b_squares))


def _counting(surveys: Sequence[_Survey], allowance: _Allowance, scale: float, weight: int) -> tuple[Units, float]:
    """Units in which the rounded change fits, and the squared error that they add. That is infinite if none do."""
    b_peaks, a_peaks = (
        survey.peaks.max(axis=1) + steps for survey, steps in zip(surveys, allowance.steps, strict=True)
    )
    units = Units.holding(abs(scale) * b_peaks, a_peaks, weight)
    if (sides := units.of_factors(scale)) is None:
        return units, math.inf
    squares = (np.square(side, dtype=np.float64) * costs for side, costs in zip(sides, allowance.costs, strict=True))
    # A counted B starts from the head itself, and the site's from its quotient by the scale, in float32.
    quotient = 2.0**-48 * float((surveys[0].grams[2].diagonal() * surveys[1].grams[2].diagonal()).sum())
    return units, sum(float(side.sum()) for side in squares) / 6 + quotient / MEASURABLE


@np.errstate(all="ignore")
def encode_rounded(factors: Factors, head: Head, tolerance: float, seed: bytes, weight: int) -> Rounded | None:
    """Streams whose update is unbiased, and within `tolerance` of the exact one relative to its norm.

    None where that cannot be made sure of. `seed` has 8 bytes, and `weight` is that of the upload in its round.
    """
    values, starts, shape = _values(factors), _starts(factors, head), (len(factors.b), factors.a.shape[1])
    surveys = [_survey(*side, 3) for side in zip(values, starts, strict=True)]
    grams = [survey.grams for survey in surveys]
    update = _squared_distance(*grams)
    if not (update > 0 and max(gram.max() for gram in grams) < 1e36) or factors.rank < factors.start_rank:
        return None
    seeds = int.from_bytes(seed[:4]), int.from_bytes(seed[4:])
    misses = np.empty((2, *grams[0].shape))  # Gram matrices as before, with the exact factors as the start
    misses[:, 2] = [side[0] + side[1] + side[1].T + side[2] for side in grams]
    allowed = 0.999 * tolerance * tolerance * update
    budget = allowed / (1 + 3 / math.sqrt(factors.b.size + factors.a.size))  # The error scatters about its expectation.
    allowance = _allowance(grams[0], grams[1], *shape, budget)
    # The steps can only get finer from here, so the change goes on fitting.
    units, counting = _counting(surveys, allowance, factors.scale, weight)
    counted = units.of_factors(factors.scale) if counting <= COUNTING_SHARE * budget else None
    if counted:
        budget -= counting
        allowance = _allowance(grams[0], grams[1], *shape, budget)
    for _ in range(ATTEMPTS):
        sides = zip(values, starts, grams, allowance.waters, counted or (None, None), seeds, misses, strict=True)
        streams = [
            _change.encode_rounded(value, start, gram[0], waters, unit, side_seed, missed[:2])
            for value, start, gram, waters, unit, side_seed, missed in sides
        ]
        error = _squared_distance(*misses)
        if not error > 0:  # Too small to measure, or the change is finer than float32 can round.
            break
        if error <= allowed:
            size = abs(factors.scale)
            return Rounded(streams, size * math.sqrt(error), size * math.sqrt(update), units if counted else None)
        budget *= 0.97 * allowed / error
        allowance = _allowance(grams[0], grams[1], *shape, budget)
    return None

"""The codes for one matrix's factors, against the head that they started from. codec/README.md has the format.

Only sums, products, quotients and roots are used, in a fixed order, so every machine makes the same bytes.
A site codes a *run* of matrices at once, which have the same shape, rank and scale. Each array call plans all of them,
since a call costs more than its sums. A matrix's bytes do not depend on the others in its run.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic.panels import KINDS
from exactmerge.arithmetic.pulled import pulled_b
from exactmerge.arithmetic.sums.counts import LARGEST_CHANGE, Counts, Units, spreads_for
from exactmerge.arithmetic.types import LEAST_SQUARE, Array, Factors, Head
from exactmerge.codec import _change
from exactmerge.formats.upload import Coded

# The most noise in a row of A, relative to the row. It must stay near its start for the merge's fast path.
ROW_NOISE = 0.2
# Below this share of its terms' squares, float32 sums cannot measure an update.
MEASURABLE = 1e-4
MEASURABLE_IN_FLOAT64 = 1e-12
PLANS, ATTEMPTS = 6, 4
SEED_BYTES = 2 * 4 * ATTEMPTS  # for each factor in each attempt
# The least error that a plan may have, what it aims at, and the most, as shares of its budget. Steps have 4 bits of
# fraction, so at a low rank the error jumps by up to an eighth, and no plan may fall between two close limits.
ABOUT, WITHIN = (0.98, 1.05, 1.2), (0.0, 0.993, 1.0)
# Of the squared error allowed, which rounding to counts may take. This much costs a tenth of a bit a value.
COUNTING_SHARE = 1 / 8

Streams = tuple[bytes, bytes]  # of B and of A


# One factor as the native coder takes it: its values, their kind, how many components they hold, how many of those
# are used, a component's length, whether they are columns, and a divisor.
_Side = tuple[Array, int, int, int, int, bool, float]


def _sides(b: Array, a: Array, used: int, scale: float = 1.0) -> tuple[_Side, _Side]:
    b, a, kind = np.ascontiguousarray(b), np.ascontiguousarray(a), KINDS[a.dtype]
    return (b, kind, len(a), used, len(b), True, scale), (a, kind, len(a), used, a.shape[1], False, 1.0)


def _values(factors: Factors) -> tuple[_Side, _Side]:
    return _sides(factors.b, factors.a, factors.rank)


def _starts(factors: Factors | Coded, head: Head) -> tuple[_Side, _Side]:
    return _sides(head.b, head.a, min(factors.start_rank, factors.rank), factors.scale)


class Trained(NamedTuple):
    factors: Factors
    head: Head


class _Survey(NamedTuple):
    """Of a run. The lists have B and then A of each matrix, and the arrays begin with the axes (matrix, factor)."""

    sides: list[tuple[_Side, _Side]]  # the values, and their start
    fraction_bits: list[int]  # in use
    grams: Array  # with S the start and D the change: D D', and then perhaps D S' and S S'
    peaks: Array  # of each component of D

    @property
    def are_tame(self) -> Array:
        """Whether a matrix's values are finite, and far from overflow."""
        largest: Array = self.grams.reshape(len(self.grams), -1).max(axis=1)
        return largest < 1e36


def _survey(run: Sequence[Trained], count: int) -> _Survey:
    sides = [pair for factors, head in run for pair in zip(_values(factors), _starts(factors, head), strict=True)]
    rank = run[0].factors.rank
    grams, peaks = np.empty((len(sides), count, rank, rank)), np.empty((len(sides), rank))
    fraction_bits = _change.survey([(*pair, gram, peak) for pair, gram, peak in zip(sides, grams, peaks, strict=True)])
    return _Survey(sides, fraction_bits, grams.reshape(-1, 2, count, rank, rank), peaks.reshape(-1, 2, rank))


def can_code(factors: Factors | Coded, shape: tuple[int, int]) -> bool:
    return factors.rank * max(shape) <= _change.MOST_VALUES and abs(factors.scale) > 1e-30


def _in_pairs(streams: Sequence[bytes]) -> Iterator[Streams]:
    return zip(streams[::2], streams[1::2], strict=True)


def encode_exact(run: Sequence[Trained]) -> list[Streams | None]:
    """None for values that are not finite or not far from it."""
    if not run:
        return []
    sides, fraction_bits, grams, _ = survey = _survey(run, 1)
    are_tame = survey.are_tame.tolist()
    jobs = [(*sides[at], grams[divmod(at, 2)], fraction_bits[at]) for at in range(len(sides)) if are_tame[at // 2]]
    found = _in_pairs(_change.encode(jobs))
    return [next(found) if is_tame else None for is_tame in are_tame]


def _units_of(records: Sequence[Coded]) -> Iterator[tuple[Array, Array] | None]:
    """Those of B and A for each counted record, or None if they are out of range. One call does for all of them."""
    counted = [(record.units, record.scale) for record in records if record.units]
    ranks, first = [len(units.a) for units, _ in counted], 0
    weights, scales = np.array([(units.weight, scale) for units, scale in counted], float).repeat(ranks, axis=0).T
    of_a, exponents = map(np.concatenate, zip(*((units.a, units.exponents) for units, _ in counted), strict=True))
    b, a, fit = Units(weights, of_a, exponents).of_factors(scales)
    fits = fit.tolist()
    for rank in ranks:
        own, first = slice(first, first + rank), first + rank
        yield (b[own], a[own]) if all(fits[own]) else None


def _decoding(
    record: Coded, head: Head, units: tuple[Array | None, Array | None] | None, as_counts: bool
) -> "tuple[Factors | Counts, list[_change.Decoding]] | None":
    rank, shape = record.rank, (len(head.b), head.a.shape[1])
    if not (units and can_code(record, shape)) or (record.units and record.start_rank > rank):
        return None
    into: Factors | Counts
    if record.units and as_counts:
        into = Counts(
            np.empty((rank, shape[0]), np.int8), np.empty((rank, shape[1]), np.int8), record.units, record.start_rank
        )
        outs = tuple((side, _change.COUNTS, rank, rank, side.shape[1], False, 1.0) for side in (into.b, into.a))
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
    units = _units_of([record for record, _ in records])
    planned = [
        _decoding(record, head, next(units) if record.units else (None, None), as_counts) for record, head in records
    ]
    are_whole = iter(_change.decode([job for plan in planned if plan for job in plan[1]]))
    return [plan[0] if plan and next(are_whole) & next(are_whole) else None for plan in planned]


class Rounded(NamedTuple):
    streams: Streams
    error: float  # the norm of the difference between the sent update and the exact one
    update: float  # the norm of the exact update
    units: Units | None


def _diagonals(grams: Array) -> Array:
    return grams.diagonal(axis1=-2, axis2=-1)


def _moved(grams: Array) -> Array:
    """The Gram matrix of a start plus its change."""
    moved: Array = grams[..., 0, :, :] + grams[..., 1, :, :] + grams[..., 1, :, :].mT + grams[..., 2, :, :]
    return moved


def _squared_distances(grams: Array, measurable: float = MEASURABLE) -> Array:
    """Between each product of two factors and that of their starts, from their three Gram matrices. NaN if unsure."""
    b, a = grams.transpose(1, 2, 0, 3, 4)
    # The difference is dB A + SB dA.
    own = (b[0] * _moved(grams[:, 1])).sum(axis=(1, 2)) + (b[2] * a[0]).sum(axis=(1, 2))
    squared = own + 2 * (b[1] * (a[1].mT + a[0])).sum(axis=(1, 2))
    b, a = _diagonals(b), _diagonals(a)
    terms = (b[0] * (a[0] + a[2]) + b[2] * a[0]).sum(axis=1)
    return np.where((measurable * terms <= squared) & (squared < math.inf), squared, math.nan)


def _unseen(grams: Array, rows: int, columns: int) -> Array:
    """The most that a squared distance can lack because squares were too small for float32."""
    b, a = _diagonals(grams[:, :, ::2]).sum(axis=2).swapaxes(0, 1)
    b_lost, a_lost = rows * LEAST_SQUARE, columns * LEAST_SQUARE
    unseen: Array = 2 * grams.shape[-1] * (b * a_lost + b_lost * (a + a_lost)).sum(axis=1)
    return unseen


def _worst_of_mirrored(misses: Array) -> Array:
    """The largest squared error among these misses and those with either factor's negated, which are as likely.

    To keep a rounding by its own error would favour misses that shrink the update.
    """
    errors = []
    for signs in product((1, -1), repeat=2):
        mirrored = misses.copy()
        mirrored[:, :, 1] *= np.array(signs)[:, None, None]
        errors.append(_squared_distances(mirrored))
    worst: Array = np.max(errors, axis=0)
    return worst


def _float64_grams(trained: Trained) -> Array:
    """As `_survey` has them. Slow, since a BLAS product's last bits vary by machine."""
    (factors, head), grams = trained, []
    shared = min(factors.rank, factors.start_rank)
    for values, start in ((factors.b.T, pulled_b(head, shared, factors.scale).T), (factors.a, head.a[:shared])):
        whole_start = np.zeros(values.shape)
        whole_start[:shared] = start
        change = values.astype(np.float64, order="C") - whole_start
        pairs = (change, change), (change, whole_start), (whole_start, whole_start)
        grams.append([[(row * right).sum(axis=1) for row in left] for left, right in pairs])
    return np.array([grams])


@np.errstate(all="ignore")
def repeatable_norm(trained: Trained) -> float:
    """The norm of the update to the components that the factors have, or 0 if even float64 cannot measure it.

    It goes into an upload's bytes. `movement.update_norm` is as precise, but its last bits vary by machine.
    """
    survey, shape = _survey([trained], 3), (len(trained.factors.b), trained.factors.a.shape[1])
    (squared,) = _squared_distances(survey.grams)
    if survey.peaks.any() and not MEASURABLE * squared > _unseen(survey.grams, *shape)[0]:
        (squared,) = _squared_distances(_float64_grams(trained), MEASURABLE_IN_FLOAT64)
    return abs(trained.factors.scale) * math.sqrt(squared) if squared > 0 else 0.0


class _Allowance(NamedTuple):
    """By matrix. The pairs are for B and for A, and by component too."""

    water: Array  # the squared error that the noise in one value may add to the product
    expected: Array  # from all values
    waters: tuple[Array, Array]  # how much noise a component may take
    steps: tuple[Array, Array]  # that its rounding then has
    costs: tuple[Array, Array]  # what a unit of variance in each of its values adds to the product's squared error


def _allowance(grams: Array, rows: int, columns: int, budgets: Array, coarser: _Allowance | None = None) -> _Allowance:
    """For squared errors of about `budgets` in the products; or with `coarser`, within them and no coarser than that.

    Noise in a component of one factor costs as much as that component of the other factor is long.
    """
    (b, a), rank = np.ascontiguousarray(grams[:, :, 0].swapaxes(0, 1)), grams.shape[-1]
    change, mixed, start = _diagonals(grams).transpose(2, 1, 0, 3)
    b_squares, a_squares = np.maximum(np.ascontiguousarray(change + 2 * mixed + start), 1e-60)
    b_plan, a_plan = np.empty((2, len(grams), 2, rank))  # noises, and then steps
    row_limits = ROW_NOISE**2 * a_squares / columns
    least, aims, most = np.multiply.outer(WITHIN if coarser else ABOUT, budgets)
    following = coarser.water * np.minimum(aims / coarser.expected, 1) if coarser else aims / (rank * (rows + columns))
    for _ in range(PLANS):
        water = following
        a_waters = np.minimum(water[:, None] / b_squares, row_limits)
        _change.noises(a, rank, columns, a_waters, a_plan)
        b_costs = a_squares + columns * a_plan[:, 0]
        b_waters = water[:, None] / b_costs
        _change.noises(b, rank, rows, b_waters, b_plan)
        expected = (columns * a_plan[:, 0] * b_squares + rows * b_plan[:, 0] * b_costs).sum(axis=1)
        are_off = (expected > most) | ((expected > 0) & (expected < least))
        if not are_off.any():
            break
        following = np.where(are_off, water * np.minimum(aims / expected, 16), water)
    steps, costs = (b_plan[:, 1], a_plan[:, 1]), (rows * b_costs, columns * b_squares)
    return _Allowance(water, expected, (b_waters, a_waters), steps, costs)


def _start_errors(grams: Array) -> Array:
    """The most by which a site's start, whose B is a quotient by the scale in float32, misses the head. Squared."""
    squared: Array = 2.0**-48 * _diagonals(grams[:, :, 2]).prod(axis=1).sum(axis=1)
    return squared


def _counting(
    survey: _Survey, allowance: _Allowance, first: Factors, weight: int, spreads: Array
) -> tuple[Units, Array]:
    """Units in which each rounded change fits, and the squared error that they add. That is infinite if none do.

    `spreads` has the largest RMS of each matrix's counts.
    """
    peaks = []
    for side, (steps, length) in enumerate(zip(allowance.steps, (len(first.b), first.a.shape[1]), strict=True)):
        sizes = np.sqrt(_diagonals(survey.grams[:, side, 0]) / length + steps * steps / 12)
        peaks.append(np.maximum(survey.peaks[:, side] + steps, sizes * (LARGEST_CHANGE / spreads[:, None])))
    units = Units.holding(abs(first.scale) * peaks[0], peaks[1], weight)
    *sides, fit = units.of_factors(first.scale)
    b, a = (np.square(side, dtype=np.float64) * costs for side, costs in zip(sides, allowance.costs, strict=True))
    quotients = _start_errors(survey.grams)  # A counted B starts from the head itself.
    return units, np.where(fit.all(axis=1), (b.sum(axis=1) + a.sum(axis=1)) / 6 + quotients / MEASURABLE, math.inf)


def _smallest_counts(
    survey: _Survey, allowance: _Allowance, first: Factors, weight: int, budgets: Array
) -> tuple[Units, Array]:
    """Like `_counting`, with the least spread that each matrix can afford."""
    spreads, are_open = np.empty(len(budgets)), np.ones(len(budgets), bool)
    for spread in spreads_for(len(first.b), first.a.shape[1]):
        spreads[are_open] = spread
        units, counting = _counting(survey, allowance, first, weight, spreads)
        if not (are_open := counting > COUNTING_SHARE * budgets).any():
            break
    return units, counting


@np.errstate(all="ignore")
def encode_rounded(
    run: Sequence[Trained], tolerance: float, seeds: Sequence[bytes], weight: int
) -> list[Rounded | None]:
    """Streams whose update is unbiased, and within `tolerance` of the exact one relative to its norm.

    None where that cannot be made sure of. Each seed has SEED_BYTES, and `weight` is the upload's in its round.
    """
    found: list[Rounded | None] = [None] * len(run)
    if not run or (first := run[0].factors).rank < first.start_rank:
        return found
    shape, survey = (len(first.b), first.a.shape[1]), _survey(run, 3)
    # This code's start of B can differ from the site's in its last bit.
    updates, start_errors = _squared_distances(survey.grams), _start_errors(survey.grams)
    grams, allowed = survey.grams, 0.999 * np.square(tolerance * (np.sqrt(updates) - np.sqrt(start_errors)))
    pending = (MEASURABLE * updates > start_errors) & (MEASURABLE * allowed > _unseen(grams, *shape)) & survey.are_tame
    grams[~pending] = 0
    budgets = allowed / (1 + 3 / math.sqrt(first.b.size + first.a.size))  # The error scatters about its expectation.
    allowance = _allowance(grams, *shape, budgets)
    # The steps can only get finer from here, so the change goes on fitting.
    units, counting = _smallest_counts(survey, allowance, first, weight, budgets)
    are_counted = counting <= COUNTING_SHARE * budgets
    budgets -= np.where(are_counted, counting, 0)
    unit_sides = units.of_factors(first.scale)[:2]
    misses = np.zeros_like(grams)  # Gram matrices as before, with the exact factors as the start
    misses[:, :, 2] = _moved(grams)
    # Each attempt has a dither of its own: the last one's is known to have fallen badly.
    dithers = [np.frombuffer(seed, ">u4").reshape(ATTEMPTS, 2) for seed in seeds]
    for attempt in range(ATTEMPTS):
        if not (tried := np.flatnonzero(pending).tolist()):
            break
        allowance = _allowance(grams, *shape, budgets, allowance)
        jobs = [
            (
                *survey.sides[2 * at + side],
                grams[at, side, 0],
                int(dithers[at][attempt, side]),
                allowance.waters[side][at],
                unit_sides[side][at] if are_counted[at] else None,
                misses[at, side, :2],
            )
            for at in tried
            for side in (0, 1)
        ]
        coded = _in_pairs(_change.encode(jobs))
        errors = _squared_distances(misses)  # NaN or 0 if too small to measure, or finer than float32 can round
        worst = _worst_of_mirrored(misses)
        for at, streams in zip(tried, coded, strict=True):
            if 0 < errors[at] <= worst[at] <= allowed[at]:
                error, update = (abs(first.scale) * math.sqrt(squared[at]) for squared in (errors, updates))
                own = Units(weight, units.a[at], units.exponents[at]) if are_counted[at] else None
                found[at] = Rounded(streams, error, update, own)
        pending &= worst > allowed
        budgets *= 0.97 * allowed / worst
    return found

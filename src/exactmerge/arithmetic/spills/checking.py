"""Whether every start of a deferred tile is within a unit, from its baseline. journal/spill.md has the proof.

It is the bet of sampling.py, on entries that were drawn before the round's head and move were known. So an entry's
bound cannot allow for those. Instead its term gives up multiples of the squares of its lag, its spill and its tail,
whose sums over the tile are known. What is left is under its bound, however large they are.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from ml_dtypes import finfo

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic.moves import Move
from exactmerge.arithmetic.panels import KINDS, LEAST_FACTOR
from exactmerge.arithmetic.sampling import is_mean_below
from exactmerge.arithmetic.spills.baseline import Baseline
from exactmerge.arithmetic.spills.lag import Spilled
from exactmerge.arithmetic.sums.grams import add_entries
from exactmerge.arithmetic.types import BFLOAT16, Array, Head

FLOAT32_ROUNDING = 2.0**-24
LONGEST_SUM = 72  # roundings in a site's float32 sum of the tail and the spill, and one for a pulled B
HOPELESS = 4.0  # deviations by which a sample's mean is over the limit


class Multiples(NamedTuple):
    """Of the squares that a term gives up. The spill's and the tail's are in units of the starts' dtype."""

    lag: float
    spill: float
    tail: float

    @property
    def top(self) -> float:
        """No term is over so many times its bound, by Cauchy and Schwarz."""
        return max(1.001 / (1 - sum(1 / multiple for multiple in self)), 2.002)


def _multiples(lag: float, tail: float) -> Multiples:
    """For squares that are these shares of the units'. Large multiples make terms scatter, and small ones the top."""
    inverses = 0.98 - 1 / min(2 + 8 * tail, 8)
    of_lag = min(max(1 / (1 + ((tail + 1e-9) / (lag + 1e-9)) ** (2 / 3)), 0.05), 0.95)
    return Multiples(1 / (inverses * of_lag), 50.0, 1 / (inverses * (1 - of_lag)))


class Claim(NamedTuple):
    """Promise 6 holds if, for each start, the terms of all entries add up to no more than its limit."""

    limits: Array
    top: float
    sums: Callable[[Array, Array], Array]  # for each start: of the draws' weighted terms, and of their squares


def claim_for(baseline: Baseline, move: Move, head: Head, spilled: Spilled) -> Claim:
    info, (thin, dense, _), spill = finfo(baseline.dtype), move.terms(), spilled.spill  # type: ignore[no-untyped-call]
    unit, least, columns = float(info.eps), float(info.smallest_normal), baseline.shape[1]
    of_head = thin.products()[-head.rank :, -head.rank :]
    tails = np.append(np.sqrt(np.abs(of_head[::-1, ::-1].cumsum(axis=0).cumsum(axis=1).diagonal()[::-1])), 0.0)
    reach = math.fsum(np.sqrt(of_head.diagonal())) + math.sqrt(spilled.squares) + math.sqrt(baseline.errors)
    # What the terms leave out: float32's rounding here and at a site, and the residual's own at the fold.
    # A fold on another node measures the update anew, and so may round by twice this step.
    allowance = LONGEST_SUM * FLOAT32_ROUNDING * reach + move.step * math.sqrt(math.prod(baseline.shape))
    share, tails = max(1 - allowance / math.sqrt(baseline.squares), 0.0), (unit * (tails + allowance)) ** 2
    multiples = _multiples(max(spilled.lag_squares, 0) / baseline.squares, tails.max() / baseline.squares)
    top, (of_lag, of_spill, of_tail) = multiples.top, (0.0, 0.0, 0.0) if baseline.is_whole else multiples
    known = baseline.errors + of_lag * spilled.lag_squares + of_spill * unit**2 * spilled.squares + of_tail * tails

    *target, following = zip(thin.left.parts, thin.right.parts, strict=True)
    narrow = np.ascontiguousarray(head.b), np.ascontiguousarray(head.a.view(np.uint16).T), *baseline.shape, head.rank
    spill_a = np.ascontiguousarray(spill.a.T) if spill else None

    def sums(draws: Array, weights: Array) -> Array:
        rows, across = np.divmod(draws["position"].astype(np.int64), columns)
        places, base, errors = (rows, across), draws["base"].astype(np.float64), draws["error"].astype(np.float64)
        moved, spilt = np.zeros(len(base)) if dense is None else dense[places], np.zeros(len(base))
        for left, right in target:
            add_entries(left, right, places, moved)
        merged = np.abs(base + draws["on_grid"] - errors + moved) - (move.step + FLOAT32_ROUNDING * np.abs(errors))
        units = unit * (np.maximum(merged, least).view(np.uint64) >> 52 << 52).view(np.float64)
        add_entries(*following, places, moved)
        if spill and spill_a is not None:
            add_entries(spill.b, spill_a, places, spilt)
            spilt *= spill.step
        lags = spilt - moved
        rest = share * (draws["unit"].astype(np.float64) ** 2 - units**2) - errors**2
        rest -= of_lag * lags**2 + of_spill * (unit * spilt) ** 2
        table, found = (
            np.column_stack([base, draws["on_grid"], spilt, errors + lags, rest, weights]),
            np.empty((2, len(tails))),
        )
        starts = KINDS[baseline.dtype], unit, least, baseline.dither
        _kernels.sample_deferred(places, table, narrow, starts, of_tail * unit**2, found)
        return found

    return Claim(share**2 * baseline.squares - known if share else np.full(len(tails), -math.inf), top, sums)


@np.errstate(all="ignore")
def keeps_promise(baseline: Baseline, move: Move, head: Head, spilled: Spilled) -> bool:
    """At each rank. False also if the sample cannot tell."""
    if _has_slight_factors(head) or not spilled.lag_squares < baseline.squares:
        return False
    limits, top, sums = claim_for(baseline, move, head, spilled)
    if baseline.is_whole:
        (draws,) = baseline.batches
        return bool((sums(draws, np.ones(len(draws)))[0] <= limits).all())
    room, drawn, totals = limits / (top * baseline.floor * baseline.bounds), 0, np.zeros((2, len(limits)))
    for draws in baseline.batches:
        totals += sums(draws, 1 / (top * baseline.floor * draws["bound"].astype(np.float64)))
        drawn += len(draws)
        if is_mean_below(room, drawn, totals[0], totals[1]).all():
            return True
        if not (totals[0] - drawn * room <= HOPELESS * np.sqrt(totals[1])).all():
            break
    return False


def _has_slight_factors(head: Head) -> bool:
    """A site passes over those, which no term allows for."""
    below = np.array(LEAST_FACTOR, BFLOAT16).view(np.uint16) - np.uint16(1)
    return any(((factor.view(np.uint16) & 0x7FFF) - np.uint16(1)).min() < below for factor in (head.b, head.a))

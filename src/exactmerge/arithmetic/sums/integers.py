"""Plans the products of stacked int8 components, each of which counts by a power of two. journal/fewer-products.md.

A *run* is components of one power. A *group* is runs whose sum fits int32 whatever the counts, and is one pass over the
float64 sum.
"""

from typing import NamedTuple

import numpy as np

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.sums.counts import HALVING_SIDE, HALVING_SPREAD
from exactmerge.arithmetic.types import Array

SHORTEST_RUN = 16  # Strassen's method doubles it.
MOST_WEIGHT = 2**31 // 127**2  # of a group's components together, in units of its least
SAMPLE = 16  # values of each component


class Group(NamedTuple):
    order: Array  # int32: the stack's rows, run by run. Row 0 is zeros.
    multipliers: Array  # int16: of each run, falling. There is an even number of them.
    scale: float
    halved: bool  # by Strassen's method


def is_worth_halving(b: Array, a: Array) -> bool:
    """For these components. The sums are the same either way."""
    return _integers.can_halve() and max(b.shape[1], a.shape[1]) >= HALVING_SIDE and _add_up_in_int8(b, a)


def is_worth_pairing(b: Array, a: Array) -> bool:
    """Likewise, for Winograd's inner product."""
    return _integers.gains_by_pairs() and _add_up_in_int8(b, a)


def _add_up_in_int8(b: Array, a: Array) -> bool:
    """Whether nearly every sum of two counts does."""
    samples = (side[:, :: -(-side.shape[1] // SAMPLE) | 1].astype(np.float32) for side in (b, a))
    return all(np.vdot(sample, sample) <= sample.size * (1.05 * HALVING_SPREAD) ** 2 for sample in samples)


def all_groups(exponents: Array, may_halve: bool) -> list[Group]:
    """Of every component. Short runs are filled up with zeros, which can cost more than halving gains."""
    halved = may_halve and 7 * _runs(exponents, True)[0].size < 8 * _runs(exponents, False)[0].size
    groups, first = [], 0
    runs, powers = _runs(exponents, halved)
    while first < len(runs):
        own = _fitting(powers, first, halved)
        groups.append(_group(runs[own], powers[own], halved))
        first = own.stop
    return groups


def fullest_group(exponents: Array, halved: bool) -> Group | None:
    """Of whole runs only. The other components can wait for more of their kind."""
    runs, powers = _runs(exponents, halved)
    are_whole = runs.all(axis=1)
    runs, powers = runs[are_whole], powers[are_whole]
    choices = [_fitting(powers, first, halved) for first in np.unique(powers, return_index=True)[1].tolist()]
    own = max(choices, key=lambda some: some.stop - some.start, default=slice(0, 0))
    own = slice(own.start + (own.stop - own.start) % 2, own.stop)
    return _group(runs[own], powers[own], halved) if own.start < own.stop else None


def _runs(exponents: Array, halved: bool) -> tuple[Array, Array]:
    """The stack's rows in each run, and each run's exponent. They rise."""
    length, (distinct, members) = SHORTEST_RUN << halved, np.unique(exponents, return_counts=True)
    padding = -members % length
    order = np.insert(1 + np.argsort(exponents, kind="stable"), np.repeat(members.cumsum(), padding), 0)
    return order.reshape(-1, length), np.repeat(distinct, (members + padding) // length)


def _fitting(powers: Array, first: int, halved: bool) -> slice:
    weights = np.ldexp(float(SHORTEST_RUN << halved), np.minimum(powers[first:] - powers[first], 31))
    return slice(first, first + int(np.searchsorted(weights.cumsum(), MOST_WEIGHT, "right")))


def _group(runs: Array, powers: Array, halved: bool) -> Group:
    odd = len(runs) % 2
    order = np.pad(runs[::-1], ((0, odd), (0, 0))).astype(np.int32)
    multipliers = 1 << np.pad(powers[::-1] - powers[0], (0, odd))
    return Group(order, multipliers.astype(np.int16), 2.0 ** int(powers[0]), halved)

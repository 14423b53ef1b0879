"""Each version gives the components of its heads signs of its own. journal/signed-starts.md has the figures.

A component that is negated in both factors adds the same to the weights, and trains to the same product. Training
leaves a row of A on the side where it began. So an adapter shows which version it started from, however long ago that
was, and even if that version has the very weights of the one that it claims.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from exactmerge.arithmetic.types import Array, Head

ENOUGH_ROWS = 256
# Bounds the share of adapters that are taken for resumed ones because their components were negated or mixed anew.
# The true share is some ten times less. An adapter whose rows are all on their side is never mistaken.
CHANCE = 1e-2
LEAST_AGREEMENT = 1 / 3  # Rounds turn a head, so some rows of an old start have come round to the other side.
SURE_DEVIATIONS = 6.0
LOST = 64  # later versions are tried too, which a site may have had before the cluster was restored
AT_ONCE = 4096  # versions


def _are_negated(versions: Array, matrices: Array, components: Array) -> Array:
    """One bit of SplitMix64's hash. Published heads follow it, so it must never change."""
    version, matrix, component = (np.asarray(each, np.uint64) for each in (versions, matrices, components))
    bits = (version << 32 | matrix << 16 | component) + 0x9E3779B97F4A7C15
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        bits = (bits ^ bits >> shift) * factor
    negated: Array = bits >> 63 == 1
    return negated


def _differ(versions: Array, other: int, matrices: Array, components: Array) -> Array:
    differ: Array = _are_negated(versions, matrices, components) != _are_negated(np.array(other), matrices, components)
    return differ


def signed(head: Head, matrix: int, was: int, version: int) -> Head:
    """A head that has the signs of version `was`, with those of `version`."""
    return _negated(head, _differ(np.array(was), version, np.array(matrix), np.arange(head.rank)))


def _negated(head: Head, components: Array) -> Head:
    sign_bits = components.astype(np.uint16) << 15

    def negate(factor: Array, bits: Array) -> Array:
        values = factor.view(np.uint16)
        negated: Array = (values ^ bits * (values != 0)).view(factor.dtype)  # No -0, which no patch can hold.
        return negated

    return Head(negate(head.b, sign_bits), negate(head.a, sign_bits[:, None]))


Row = tuple[int, int, float]  # the matrix, the component, and its row's cosine with that of the claimed start


def _best_fit(rows: list[Row], version: int, are_all: bool) -> tuple[float, int] | None:
    """The other version whose signs the rows have, if any, and by how many deviations that is beyond chance.

    Unless they `are_all`, the rows were picked by their signs.
    """
    matrices, components, cosines = map(np.array, zip(*rows, strict=True))
    weights = cosines / np.linalg.norm(cosines)  # So their sum under random signs has a deviation of 1.
    least = max(weights.sum(), LEAST_AGREEMENT * np.abs(weights).sum())
    found: list[tuple[float, int]] = []
    candidates = np.delete(np.arange(version + LOST + 1), version)
    for others in np.split(candidates, range(AT_ONCE, len(candidates), AT_ONCE)):
        ages = np.where(others < version, version - others, others - version + LOST)
        fits = np.where(_differ(others[:, None], version, matrices, components), -1, 1) @ weights
        # Hoeffding's bound on the chance of a fit. That of a perfect one is known, and less.
        is_perfect = are_all & (fits > np.abs(weights).sum() - 1e-9)
        surprise = np.where(is_perfect, np.count_nonzero(weights) * np.log(2), fits**2 / 2)
        # The chance is shared out over all ages, and most of it is given to the nearest.
        fitting = (fits > least + 1e-9) & (surprise >= np.log(ages * (ages + 1.0) / CHANCE))
        found += zip(fits[fitting].tolist(), others[fitting].tolist(), strict=True)
    return max(found, default=None)


@dataclass
class Signs:
    """Collects how an upload's rows lie to those of the start that it claims."""

    version: int
    _crossed: list[Row] = field(default_factory=list)  # of matrices that have a row on the other side
    _others: list[Row] = field(default_factory=list)

    def add(self, matrix: int, cosines: Sequence[float]) -> None:
        rows = self._crossed if min(cosines) < -max(cosines) / 2 and min(cosines) < 0 else self._others
        if len(rows) < ENOUGH_ROWS:
            rows += [(matrix, component, cosine) for component, cosine in enumerate(cosines)]

    def earlier_start(self) -> tuple[int, bool] | None:
        """The other version whose signs the rows have, and whether that is beyond all doubt."""
        if not self._crossed:
            return None
        # A checkpoint may cover only some of the matrices.
        every = self._crossed + self._others
        fits = _best_fit(self._crossed, self.version, are_all=False), _best_fit(every, self.version, are_all=True)
        best = max(filter(None, fits), default=None)
        return best and (best[1], best[0] >= SURE_DEVIATIONS)

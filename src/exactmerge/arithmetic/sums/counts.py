"""An adapter whose change is small integers, so that the costly part of its update is a product of int8.

    s B = HB + b' diag(units.b)        A = HA + diag(units.a) a

The head's components from `start_rank` on count as zero. journal/integer-products.md has the gains and the price.
"""

import math
from dataclasses import dataclass

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Head

# In units. It leaves room for the rounding at random, and for the bits that bfloat16 cuts off a unit.
LARGEST_CHANGE = 125
# An upload is judged by its factors in float32, and their last bits could hide an update behind a huge A.
LARGEST_A_UNIT = 2.0**-6
LEAST_UNIT, LARGEST_UNIT = 1e-30, 1e30  # Both they and their inverses are normal in float32.
# Up to these RMS, counts are multiplied quickly with AVX2: as they are, and by Strassen's method.
QUICK_SPREAD, HALVING_SPREAD = 30.0, 21.0
HALVING_SIDE = 1024  # The products of a narrower matrix are not worth the bits that smaller counts take.


def spreads_for(rows: int, columns: int) -> list[float]:
    """Limits on the RMS of a matrix's counts, from the one that nodes multiply quickest to none at all."""
    return [HALVING_SPREAD] * (min(rows, columns) >= HALVING_SIDE) + [QUICK_SPREAD, math.inf]


@dataclass(frozen=True, slots=True)
class Units:
    """For each component, `weight` times its two units is a power of two. Those that share it are summed exactly.

    The components lie along the last axis. A site plans a stack of records at once, and a node lays several
    records end to end, with a weight for each component.
    """

    weight: int
    a: Array  # bfloat16
    exponents: Array  # int16

    @classmethod
    def holding(cls, b_peaks: Array, a_peaks: Array, weight: int) -> "Units":
        """The finest for changes of these sizes. The two sides share the cost of reaching a power of two."""
        b, a = (
            np.maximum(peaks / LARGEST_CHANGE, np.maximum(peaks.max(axis=-1, keepdims=True) * 2.0**-26, 1e-25))
            for peaks in (b_peaks, a_peaks)
        )
        fractions, exponents = np.frexp(weight * b * a)
        bits = (a / np.sqrt(fractions)).astype(np.float32).view(np.uint32) >> 16
        return cls(weight, bits.astype(np.uint16).view(BFLOAT16), exponents.astype(np.int16))

    @property
    def b(self) -> Array:
        units: Array = np.ldexp(1 / (self.weight * self.a.astype(np.float64)), self.exponents)
        return units

    @np.errstate(all="ignore")
    def of_factors(self, scale: float | Array) -> tuple[Array, Array, Array]:
        """The units of B and of A themselves, in float32, and whether each pair is in range."""
        b, a = self.b / scale, self.a.astype(np.float32)
        sizes = np.abs(b)
        fits = (np.minimum(sizes, a) > LEAST_UNIT) & (sizes < LARGEST_UNIT) & (a <= LARGEST_A_UNIT)
        return b.astype(np.float32), a, fits


@dataclass(frozen=True, slots=True)
class Counts:
    b: Array  # (rank, out), int8
    a: Array  # (rank, in), likewise
    units: Units
    start_rank: int  # at most the rank

    @property
    def rank(self) -> int:
        return len(self.a)

    def factors(self, head: Head) -> Factors:
        """In float64, since float32 would round a small change to a large head."""
        b, a = np.multiply(self.b.T, self.units.b, order="C"), self.a * self.units.a.astype(np.float64)[:, None]
        b[:, : self.start_rank] += head.b[:, : self.start_rank].astype(np.float32)
        a[: self.start_rank] += head.a[: self.start_rank].astype(np.float32)
        return Factors(b, a, 1.0, self.start_rank)

"""What the next head needs to know of a round's update, in a few hundred components. journal/head-from-factors.md.

The sites that weigh most are kept whole. Of the others it keeps each component's mean factors, whose product lacks only
the covariance of those sites' changes.
"""

import heapq
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from exactmerge import limits
from exactmerge.arithmetic.sums.counts import Counts, Units
from exactmerge.arithmetic.sums.factored import Factored, Pair
from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Float64Matrix, Head

KEPT_COMPONENTS = limits.RANK
SAMPLE = 32  # entries of each component, by which a site's size is judged


class KeptSite(NamedTuple):
    """One that an outline keeps whole, but for its arrays."""

    size: float
    arrival: int
    weight: int
    rank: int
    start_rank: int
    scale: float
    dtype: str  # of its factors, and empty for counts

    def empty(self, rows: int, columns: int) -> Factors | Counts:
        rank = self.rank
        if self.dtype:
            return Factors(
                np.empty((rows, rank), self.dtype), np.empty((rank, columns), self.dtype), self.scale, self.start_rank
            )
        units = Units(self.weight, np.empty(rank, BFLOAT16), np.empty(rank, np.int16))
        return Counts(np.empty((rank, rows), np.int8), np.empty((rank, columns), np.int8), units, self.start_rank)


class Outline:
    def __init__(self, head: Head) -> None:
        self._head, self._shape = head, (len(head.b), head.a.shape[1])
        self._sample = tuple(slice(None, None, -(-length // SAMPLE)) for length in self._shape)
        self._sampled = head.b[self._sample[0]].astype(np.float64), head.a[:, self._sample[1]].astype(np.float64)
        self._kept: list[tuple[float, int, Factors | Counts, int]] = []  # a heap, by size and then by arrival
        self._depth = self._arrivals = 0
        # Weighted sums over the `Factors` that are not kept. Their batch has those of all `Counts`.
        self._b, self._a = np.zeros(head.b.shape, np.float32), np.zeros(head.a.shape, np.float32)
        self._weights, self._counted_weights = np.zeros((2, head.rank))

    @np.errstate(all="ignore")
    def add(self, site: Factors | Counts, weight: int) -> None:
        if isinstance(site, Counts):
            self._counted_weights[: site.start_rank] += weight
        size = self._size(site, weight)
        if self._depth + site.rank > KEPT_COMPONENTS and not size > self._kept[0][0]:
            self._average(site, weight)
            return
        self._depth += site.rank
        self._arrivals += 1
        heapq.heappush(self._kept, (size, self._arrivals, replace(site, b=site.b.copy(), a=site.a.copy()), weight))
        self.keep_at_most(KEPT_COMPONENTS)

    @np.errstate(all="ignore")
    def keep_at_most(self, components: int) -> None:
        while self._depth > components:
            _, _, least, its_weight = heapq.heappop(self._kept)
            self._depth -= least.rank
            self._average(least, its_weight)

    def stage(self) -> tuple[int, list[KeptSite]]:
        """How many sites it has ever kept, and those that it still keeps."""

        def describe(size: float, arrival: int, site: Factors | Counts, weight: int) -> KeptSite:
            form = (1.0, "") if isinstance(site, Counts) else (float(site.scale), site.a.dtype.name)
            return KeptSite(size, arrival, weight, site.rank, int(site.start_rank), *form)

        return self._arrivals, [describe(*kept) for kept in self._kept]

    def arrays(self) -> list[Array]:
        """Views of what belongs to its `stage`."""
        arrays: list[Array] = [self._b, self._a, self._weights, self._counted_weights]
        for _, _, site, _ in self._kept:
            arrays += (site.b, site.a, *((site.units.a, site.units.exponents) if isinstance(site, Counts) else ()))
        return arrays

    def go_on_from(self, arrivals: int, kept: list[KeptSite]) -> None:
        self._kept = [(site.size, site.arrival, site.empty(*self._shape), site.weight) for site in kept]
        self._arrivals, self._depth = arrivals, sum(site.rank for site in kept)

    def _size(self, site: Factors | Counts, weight: int) -> float:
        """In proportion to the square of what averaging would lose, for each component that keeping it takes."""
        rows, columns = self._sample
        a = site.a[:, columns].astype(np.float64)
        if isinstance(site, Counts):
            b = np.ldexp(site.b[:, rows].T.astype(np.float64), site.units.exponents)
        else:
            b, shared = site.scale * site.b[rows].astype(np.float64), min(site.rank, site.start_rank)
            b[:, :shared] -= self._sampled[0][:, :shared]
            a[:shared] -= self._sampled[1][:shared]
            b *= weight
        return float(np.einsum("ij,ij->j", b, b) @ np.einsum("ji,ji->j", a, a)) / site.rank

    def _average(self, site: Factors | Counts, weight: int) -> None:
        if isinstance(site, Factors):
            shared = min(site.rank, site.start_rank)
            self._b[:, :shared] += np.multiply(site.b[:, :shared], site.scale * weight, dtype=np.float32)
            self._a[:shared] += np.multiply(site.a[:shared], weight, dtype=np.float32)
            self._weights[: site.start_rank] += weight

    @np.errstate(all="ignore")
    def target(self, total_weight: int, counted: Pair | None, probes: Float64Matrix, images: Float64Matrix) -> Factored:
        """A stand-in for the head plus the mean update, in float32.

        `images` are those of the probes under the true one. `counted` has the weighted changes of all `Counts`, summed.
        """
        probes = probes.astype(np.float32)
        head_b, head_a = self._head.b.astype(np.float32), self._head.a.astype(np.float32)
        b_change = self._b - head_b * self._weights.astype(np.float32)
        a_change = self._a - head_a * self._weights.astype(np.float32)[:, None]
        if counted:
            b_change += counted[0]
            a_change += counted[1]
        averaged, unkept = self._weights + self._counted_weights, np.ones(self._head.rank, np.float32)
        pairs = []
        for _, _, site, weight in self._kept:
            factors, started = site.factors(self._head) if isinstance(site, Counts) else site, slice(site.start_rank)
            b, a = factors.b.astype(np.float32), factors.a.astype(np.float32)
            if isinstance(site, Counts):
                b_change[:, started] -= weight * (b[:, started] - head_b[:, started])
                a_change[started] -= weight * (a[started] - head_a[started])
                averaged[started] -= weight
            unkept[started] -= weight / total_weight
            pairs.append((b * (factors.scale * weight / total_weight), a))
        pairs.append((head_b * unkept, head_a))
        known = Factored(self._shape, [(np.hstack([b for b, _ in pairs]), np.vstack([a for _, a in pairs]))])
        del pairs
        shares = (averaged / total_weight).astype(np.float32)
        b_change *= (averaged > 0) / total_weight
        a_change *= ((averaged > 0) / np.maximum(averaged, 1))[:, None]
        terms = [(head_b * shares, a_change), (b_change, head_a), (b_change, a_change)]
        of_a, of_b, of_both = self._fit(terms, probes, images - known.times(probes))
        return known.plus([(of_a * terms[0][0] + of_both * b_change, a_change), (of_b * b_change, head_a)])

    def _fit(self, terms: list[Pair], probes: Float64Matrix, images: Float64Matrix) -> Array:
        """How much of each term explains the images best. That is all of it, unless sites have rescaled components.

        The product of their mean factors could then be far larger than any update. A fit is never larger.
        """
        found = np.stack([Factored(self._shape, [term]).times(probes).ravel() for term in terms], axis=1)
        if not (np.isfinite(found).all() and np.isfinite(images).all()):
            return np.zeros(len(terms), np.float32)
        shares: Array = np.linalg.lstsq(found, images.ravel(), rcond=1e-4)[0]
        return shares.astype(np.float32)

"""The weighted mean of the sites' updates to one matrix, with a measure of its own error."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import groupby

import numpy as np

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic._kernels import PROBES
from exactmerge.arithmetic.batches import Batch, Float32Batch, Float64Batch, IntegerBatch
from exactmerge.arithmetic.blocks import Spread, row_blocks
from exactmerge.arithmetic.counts import Counts
from exactmerge.arithmetic.panels import add_product, aligned
from exactmerge.arithmetic.pulled import Pulls
from exactmerge.arithmetic.types import Factors, Float64Matrix, Head

TASK_ENTRIES = 1 << 22  # About 15 ms of work, after which a thread has to wait its turn for the GIL.
# The promise is 1e-6. The margin covers the scatter of an estimate from a few probes.
TRUSTED_ERROR = 3e-7
# The probes can all but miss an error of low rank. It comes of terms that cancel, so their size is checked as well,
# in root sum of squares against the sum's norm. A thin matrix has no other kind of error, and is cheap in float64.
MOST_CANCELLING = 3.0
THIN = 16

Site = tuple[Factors | Counts, int]  # with its weight


@dataclass(frozen=True, slots=True)
class Mean:
    update: Float64Matrix
    norm: float  # of the update
    error: float  # as the probes measured it, relative to the norm; 1 if no digit is right
    trusted: bool  # If not, sum the same sites again with `precise`.
    precise: bool = False


class Accumulator:
    """One round's sum for one matrix. The same calls give the same bytes, however the work is spread.

    Separate accumulators may run in separate threads. No memory is taken until the first `add`.
    """

    def __init__(self, head: Head, seed: int, precise: bool = False) -> None:
        self.head = head
        self._seed = seed
        self._shape = (len(head.b), head.a.shape[1])
        self._precise = precise
        self._in_float64 = precise or min(self._shape) <= THIN
        self._pulls = Pulls()
        self._tasks = row_blocks(self._shape, TASK_ENTRIES)
        self._batches: dict[type[Batch], Batch] = {}
        self._total: Float64Matrix | None = None

    def add(self, factors: Factors | Counts, weight: int, spread: Spread = map) -> None:
        """Count `weight` times a site's update. The factors are not needed after the call."""
        self.add_all([(factors, weight)], spread)

    def add_all(self, sites: Iterable[Site], spread: Spread = map) -> None:
        """Like `add` for each in turn, in far fewer native calls."""
        for kind, run in groupby(map(self._in_a_form_to_stack, sites), self._kind_of_batch):
            if kind not in self._batches:
                self._batches[kind] = kind(self.head, self._probes())
            batch, fitting = self._batches[kind], list[Site]()
            room = batch.capacity - batch.depth
            for factors, weight in run:
                if factors.rank > room:
                    batch.stack(fitting)
                    self._multiply(batch, spread)
                    fitting, room = [], batch.capacity
                if isinstance(factors, Factors):  # Counts start from the head itself.
                    self._pulls.add(factors, weight)
                fitting.append((factors, weight))
                room -= factors.rank
            batch.stack(fitting)

    def _in_a_form_to_stack(self, site: Site) -> Site:
        factors, weight = site
        if isinstance(factors, Factors) or (
            _integers.IS_AVAILABLE and not self._in_float64 and factors.units.weight == weight
        ):
            return site
        return factors.factors(self.head), weight

    def _kind_of_batch(self, site: Site) -> type[Batch]:
        return IntegerBatch if isinstance(site[0], Counts) else Float64Batch if self._in_float64 else Float32Batch

    def mean(self, total_weight: int, spread: Spread = map) -> Mean:
        """End the sum. `total_weight` includes the sites that left this matrix out."""
        batches, self._batches = list(self._batches.values()), {}
        if not batches:
            return Mean(np.zeros(self._shape), 0.0, 0.0, True, self._precise)
        for batch in batches:
            total = self._multiply(batch, spread)
        images, linear = (
            np.sum([batch.images for batch in batches], 0),
            [pair for one in batches for pair in one.linear],
        )
        if (shortfall := self._pulls.shortfall(self.head)).any():
            linear.append((shortfall, self.head.a))
        terms = math.sqrt(sum(batch.squared_terms for batch in batches)) / total_weight
        left = np.hstack([np.empty((self._shape[0], 0)), *(pair[0] for pair in linear)], dtype=np.float64)
        right = np.vstack([np.empty((0, self._shape[1])), *(pair[1] for pair in linear)], dtype=np.float64)
        del batches, batch, linear
        probes, self._total = self._probes(), None

        @np.errstate(all="ignore")  # Products beyond float32's range end as an untrusted mean.
        def finish(rows: slice) -> tuple[float, float]:
            missed = np.linalg.norm(total[rows] @ probes.T - images[rows]) / (total_weight * math.sqrt(PROBES))
            return add_product(total[rows], left[rows], right, 1 / total_weight), float(missed)

        norm, missed = (math.hypot(*part) for part in zip(*spread(finish, self._tasks), strict=True))
        error = missed / norm if missed < norm < math.inf else 0.0 if missed == norm == 0 else 1.0
        # Where updates cancel beyond float64's digits, its rounding is the limit: nothing better is left to try.
        trusted = (
            math.isfinite(norm) if self._in_float64 else error <= TRUSTED_ERROR and terms <= MOST_CANCELLING * norm
        )
        return Mean(total, norm, error, trusted, self._precise)

    def _probes(self) -> Float64Matrix:
        """For a standard normal x, the mean of |E x|^2 is the square of E's Frobenius norm."""
        return np.random.default_rng([self._seed, PROBES]).standard_normal((PROBES, self._shape[1]))

    def _multiply(self, batch: Batch, spread: Spread) -> Float64Matrix:
        keep, product = self._total is not None, batch.take_product()
        total = self._total = aligned(self._shape, np.float64) if self._total is None else self._total
        list(spread(lambda rows: product(rows, total, keep), self._tasks))
        return total

"""The weighted mean of the sites' updates to one matrix, with a measure of its own error."""

import math
from dataclasses import dataclass

import numpy as np

from exactmerge import limits
from exactmerge.arithmetic._kernels import PROBES
from exactmerge.arithmetic.batches import Float32Batch, Float64Batch
from exactmerge.arithmetic.blocks import Spread, row_blocks
from exactmerge.arithmetic.panels import add_product, aligned
from exactmerge.arithmetic.types import Factors, Float64Matrix, Head

BATCH_COMPONENTS = limits.RANK  # Any one site must fit.
TASK_ENTRIES = 1 << 22  # About 15 ms of work, after which a thread has to wait its turn for the GIL.
# The promise is 1e-6. The margin covers the scatter of an estimate from a few probes.
TRUSTED_ERROR = 3e-7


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
        self._precise = precise
        self._shape = (len(head.b), head.a.shape[1])
        self._tasks = row_blocks(self._shape, TASK_ENTRIES)
        self._batch: Float32Batch | Float64Batch | None = None
        self._stacked = 0
        self._total: Float64Matrix | None = None

    def add(self, factors: Factors, weight: int, spread: Spread = map) -> None:
        """Count `weight` times a site's update. The factors are not needed after the call."""
        if self._batch is None:
            kind = Float64Batch if self._precise else Float32Batch
            self._batch = kind(self.head, self._probes(), BATCH_COMPONENTS)
        if self._stacked + factors.rank > BATCH_COMPONENTS:
            self._multiply(self._batch, spread)
        self._batch.stack(self._stacked, factors, weight)
        self._stacked += factors.rank

    def mean(self, total_weight: int, spread: Spread = map) -> Mean:
        """End the sum. `total_weight` includes the sites that left this matrix out."""
        if self._batch is None:
            return Mean(np.zeros(self._shape), 0.0, 0.0, True, self._precise)
        total = self._multiply(self._batch, spread)
        images, drift = self._batch.images, self._batch.drift
        self._batch, self._total = None, None
        probes = self._probes()
        components = self.head.rank if self.head.b.any() and drift.any() else 0
        head_b, drift = self.head.b[:, :components], drift[:components]

        @np.errstate(all="ignore")  # Products beyond float32's range end as an untrusted mean.
        def finish(rows: slice) -> tuple[float, float]:
            missed = np.linalg.norm(total[rows] @ probes.T - images[rows]) / (total_weight * math.sqrt(PROBES))
            return add_product(total[rows], head_b[rows], drift, 1 / total_weight), float(missed)

        norm, missed = (math.hypot(*part) for part in zip(*spread(finish, self._tasks), strict=True))
        error = missed / norm if missed < norm < math.inf else 0.0 if missed == norm == 0 else 1.0
        # Where updates cancel beyond float64's digits, its rounding is the limit: nothing better is left to try.
        trusted = math.isfinite(norm) if self._precise else error <= TRUSTED_ERROR
        return Mean(total, norm, error, trusted, self._precise)

    def _probes(self) -> Float64Matrix:
        """For a standard normal x, the mean of |E x|^2 is the square of E's Frobenius norm."""
        return np.random.default_rng([self._seed, PROBES]).standard_normal((PROBES, self._shape[1]))

    def _multiply(self, batch: Float32Batch | Float64Batch, spread: Spread) -> Float64Matrix:
        keep, depth = self._total is not None, self._stacked
        total = aligned(self._shape, np.float64) if self._total is None else self._total
        list(spread(lambda rows: batch.multiply(depth, rows, total, keep), self._tasks))
        self._total, self._stacked = total, 0
        return total

"""What a round must do to the weights, in float64, from the sites' own factors. It shares no code with the merge."""

from collections.abc import Mapping, Sequence

import numpy as np

from exactmerge.arithmetic.types import Array, Factors, Float64Matrix, Head
from exactmerge.bench.load.workload import RANKS, Training, Workload, blank_factors

PROBES = 8  # on each side, so a matrix is seen through 64 numbers
STACKED_SITES = 40


class Probes:
    """Sees a matrix M as left @ M @ right.T, which is linear in M and keeps its norm in expectation.

    Probing both sides leaves so little of each matrix that the load machines can send all of it to one of them.
    """

    def __init__(self, workload: Workload) -> None:
        self.left, self.right = workload.probes(PROBES)

    def of_product(self, b: Array, a: Array) -> Float64Matrix:
        left, right = self.left[:, : len(b)], self.right[:, : a.shape[1]]
        seen: Float64Matrix = (left @ np.asarray(b, np.float64)) @ (np.asarray(a, np.float64) @ right.T)
        return seen

    def of_rows(self, values: Float64Matrix, rows: slice) -> Float64Matrix:
        seen: Float64Matrix = (self.left[:, rows] @ values) @ self.right[:, : values.shape[1]].T
        return seen


class ProbedMean:
    """Some sites' share of the mean update, probed, by matrix."""

    def __init__(self, workload: Workload, heads: Sequence[Head]) -> None:
        self._probes, self._shares, ranks = Probes(workload), workload.shares, set(workload.ranks.tolist())
        self._started = [
            {rank: self._probes.of_product(head.b[:, :rank], head.a[:rank]) for rank in ranks} for head in heads
        ]
        self.seen = np.zeros((len(heads), PROBES, PROBES))

    def add(self, matrix: int, site: int, sent: Factors) -> None:
        update = sent.scale * self._probes.of_product(sent.b, sent.a) - self._started[matrix][sent.start_rank]
        self.seen[matrix] += self._shares[site] * update


def train_sites(training: Training, heads: Sequence[Head], uploads: Mapping[int, Sequence[Factors]]) -> Array:
    """Fill `uploads` with trained factors. Returns these sites' share of the mean update, probed, by matrix."""
    mean = ProbedMean(training.workload, heads)
    for matrix, head in enumerate(heads):
        start = training.start(matrix, head)
        for site, records in uploads.items():
            trained = training.train(matrix, site, start, records[matrix])
            mean.add(matrix, site, training.as_sent(matrix, site, trained, head))
    return mean.seen


def mean_update(training: Training, matrix: int, head: Head, rows: slice) -> Float64Matrix:
    """Some rows of the exact mean update of all sites, whose factors are made again here."""
    work = training.workload
    start = training.start(matrix, head)
    blanks = {rank: blank_factors(work.shapes[matrix], rank) for rank in start}
    total = -(head.b[rows].astype(np.float64) * work.moment(1)) @ head.a.astype(np.float64)
    left = np.empty((len(total), STACKED_SITES * max(RANKS)))
    right = np.empty((STACKED_SITES * max(RANKS), work.shapes[matrix][1]))
    for first in range(0, work.sites, STACKED_SITES):
        used = 0
        for site in range(first, min(first + STACKED_SITES, work.sites)):
            trained = training.train(matrix, site, start, blanks[int(work.ranks[site])])
            factors = training.as_sent(matrix, site, trained, head)
            left[:, used : used + factors.rank] = factors.b[rows].astype(np.float64) * factors.scale * work.shares[site]
            right[used : used + factors.rank] = factors.a
            used += factors.rank
        total += left[:, :used] @ right[:used]
    return total


def head_rows(head: Head, rows: slice) -> Float64Matrix:
    return head.b[rows].astype(np.float64) @ head.a.astype(np.float64)

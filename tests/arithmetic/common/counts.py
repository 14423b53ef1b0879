"""What test_counts.py shares with other tests."""

import numpy as np

from exactmerge.arithmetic.sums.counts import Counts, Units


def counted(rng, head, rank, weight, start_rank=None, size=1e-3):
    b_peaks, a_peaks = size * rng.lognormal(0, 1, (2, rank))
    b, a = (rng.integers(-127, 128, (rank, length), np.int8) for length in (len(head.b), head.a.shape[1]))
    start_rank = min(rank, head.rank) if start_rank is None else start_rank
    return Counts(b, a, Units.holding(b_peaks, a_peaks, weight), start_rank), weight

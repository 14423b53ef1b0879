"""How long a site's transfers take, and so how much of a round is left for training. No I/O."""

import math
import statistics
from collections.abc import Iterable

from msgspec import Struct

from exactmerge.formats.documents import Document
from exactmerge.formats.layout import Layout

# Measured by benchmarks/codec.py where a round leaves a residual of 1e-5 on weights of 0.02.
PATCH_BITS = {"BF16": 0.15, "F16": 0.82, "F32": 13.0}  # a weight
HEAD_BITS = 3.5  # a value
UPLOAD_BITS, ROUNDED_UPLOAD_BITS = 24.0, 3.0  # a value of float32 factors; rounded at a tolerance of 0.1
KEPT = 5
SLOWER = 1.2  # than the slowest recent push, which the next may still be
SPARE_S, SPARE_SHARE = 2.0, 0.02  # of a round: for a queue at the nodes, since all sites push at about that time


def download_bytes(layout: Layout) -> float:
    """An estimate, for a site that holds the version before."""
    bits = 0.0
    for matrix, spec in enumerate(layout.matrices):
        bits += PATCH_BITS[layout.start_dtype(matrix)] * spec.rows * spec.columns
        bits += HEAD_BITS * layout.head_rank(matrix) * (spec.rows + spec.columns)
    return bits / 8


def upload_bytes(layout: Layout, rank: int, matrices: Iterable[int], tolerance: float) -> float:
    """An estimate, for a site that trains these matrices and the tensors that are trained whole."""
    bits = min(UPLOAD_BITS, ROUNDED_UPLOAD_BITS + math.log2(0.1 / min(tolerance, 0.1))) if tolerance else UPLOAD_BITS
    sides = sum(spec.rows + spec.columns for matrix in matrices if not (spec := layout.matrices[matrix]).whole)
    return bits * rank * sides / 8 + sum(4 * spec.rows * spec.columns for spec in layout.matrices if spec.whole)


def reserve_s(push_s: float, round_s: float) -> float:
    """How long before the deadline training must stop."""
    return SLOWER * push_s + max(SPARE_S, SPARE_SHARE * round_s)


class TimedPush(Struct, frozen=True):
    size: float  # as `upload_bytes` has it, so that it also serves for another rank or tolerance
    seconds: float  # from the end of training to the receipt, so coding and the cluster's part are in it


class Pushes(Document, frozen=True):
    """A site's last few."""

    timed: tuple[TimedPush, ...] = ()

    def plus(self, push: TimedPush, late: bool = False) -> "Pushes":
        """A push that was late shows that the earlier ones no longer tell what the link is like."""
        return Pushes(timed=(push,) if late else (*self.timed, push)[-KEPT:])

    def push_s(self, size: float) -> float:
        """The slowest counts, unless it was so slow that it met an outage and says nothing about the link."""
        times = [push.seconds * size / push.size for push in self.timed]
        return min(max(times), 2 * statistics.median_low(times))

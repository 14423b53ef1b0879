"""How long a site's push will take, and so how much of a round is left for training. No I/O."""

import statistics
from collections.abc import Iterable

from msgspec import Struct

from exactmerge.formats.documents import Document
from exactmerge.formats.layout import Layout

FIRST_BYTES_PER_VALUE = 3.5  # Until a real push has been timed. Coded float32 takes up to 26 bits.
KEPT = 5
SLOWER = 1.2  # than the slowest recent push, which the next may still be
SPARE_S, SPARE_SHARE = 2.0, 0.02  # of a round: for a queue at the nodes, since all sites push at about that time


class TimedPush(Struct, frozen=True):
    values: int
    seconds: float  # from the end of training to the receipt, so coding and the cluster's part are in it


class Pushes(Document, frozen=True):
    """A site's last few."""

    timed: tuple[TimedPush, ...] = ()

    def plus(self, push: TimedPush) -> "Pushes":
        return Pushes(timed=(*self.timed, push)[-KEPT:])

    def push_s(self, values: int) -> float:
        """The slowest counts, unless it was so slow that it met an outage and says nothing about the link."""
        times = [push.seconds * values / push.values for push in self.timed]
        return min(max(times), 2 * statistics.median_low(times))


def adapter_values(layout: Layout, rank: int, matrices: Iterable[int]) -> int:
    """The numbers in an upload that trains these matrices, and the tensors that are trained whole."""
    factors = sum(layout.matrices[matrix].rows + layout.matrices[matrix].columns for matrix in matrices)
    return rank * factors + sum(spec.rows * spec.columns for spec in layout.matrices if spec.whole)


def first_push_s(values: int, bytes_per_s: float) -> float:
    return values * FIRST_BYTES_PER_VALUE / bytes_per_s


def reserve_s(push_s: float, round_s: float) -> float:
    """How long before the deadline training must stop."""
    return SLOWER * push_s + max(SPARE_S, SPARE_SHARE * round_s)

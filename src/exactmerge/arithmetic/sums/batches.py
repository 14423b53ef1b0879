"""Sites' differences, stacked side by side until one wide product adds them to the sum.

Beside the stacks, each batch keeps float64 sums over all the sites that it has ever held: the part of their updates
that is linear in their changes, and the images of the probes under their products.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np

from exactmerge import limits
from exactmerge.arithmetic import _integers, _kernels
from exactmerge.arithmetic._kernels import PANEL_COLUMNS, PANEL_ROWS, PROBES
from exactmerge.arithmetic.blocks import even_parts, row_blocks
from exactmerge.arithmetic.panels import KINDS, aligned, empty_panels, in_panels, padded
from exactmerge.arithmetic.sums.counts import Counts
from exactmerge.arithmetic.sums.differences import NEAR
from exactmerge.arithmetic.sums.factored import Pair
from exactmerge.arithmetic.sums.integers import Group, all_groups, fullest_group, is_worth_halving, is_worth_pairing
from exactmerge.arithmetic.types import Array, Factors, Float64Matrix, Head

FLOAT_COMPONENTS = limits.RANK  # Any one site must fit.
INTEGER_COMPONENTS = 3072  # A few hundred of them wait for the next product.
LINE = 64  # rows that are multiplied together
TASK_ENTRIES = 1 << 22  # About 15 ms of work, after which a thread has to wait its turn for the GIL.
TASK_ROWS = 4 * LINE  # Fewer would wait for the right factor to come from memory.
# A task packs its own rows and columns of the counts, in up to 9 MB. At this size that takes a twentieth of its time.
INTEGER_TASK = (1024, 6144)

# The tasks that add some rows of a product to their sum, or store them there if it is not to keep what it held.
# The rows begin a line.
Product = Callable[[range, Float64Matrix, bool], list[Callable[[], None]]]


def _by_rows(multiply: Callable[[range, Float64Matrix, bool], None]) -> list[Product]:
    def tasks(rows: range, total: Float64Matrix, keep: bool) -> list[Callable[[], None]]:
        blocks = row_blocks(total.shape, TASK_ENTRIES, TASK_ROWS)
        return [partial(multiply, rows[block], total[block], keep) for block in blocks]

    return [tasks]


class Batch(ABC):
    capacity: int
    depth: int  # components stacked
    sealed = 0  # of those, that the sums have. It stays 0 if they have each at once.

    @abstractmethod
    def __init__(self, head: Head, probes: Float64Matrix, capacity: int) -> None:
        """It has room for `capacity` components."""

    @abstractmethod
    def stack(self, sites: Sequence[tuple[Any, int]]) -> None:
        """Each is an adapter and its weight. They must fit."""

    def finish(self) -> None:  # noqa: B027
        """Brings the sums up to date, before any of the calls below."""

    @abstractmethod
    def products(self) -> list[Product]:
        """Of all that is stacked. They must be made before anything more is."""

    def products_for_room(self) -> list[Product]:
        """Likewise, but some components may stay stacked. `clear` then leaves room for any site."""
        return self.products()

    def clear(self) -> None:
        self.depth = 0

    @abstractmethod
    def factors(self, scale: float) -> Pair:
        """Of all that is stacked, times the scale."""

    @abstractmethod
    def add_sums(self, b_change: Float64Matrix, a_change: Float64Matrix, images: Float64Matrix) -> None:
        """The sum is all the batch's products, plus `b_change @ head.a + head.b @ a_change`."""

    @abstractmethod
    def arrays(self) -> list[Array]:
        """Views of all that it has of its sites. With `depth` and `sealed`, they are its whole state."""


class FloatBatch(Batch):
    """In float64 throughout, since no cheap check of a float32 product is sound. See journal/precision.md."""

    def __init__(self, head: Head, probes: Float64Matrix, capacity: int) -> None:
        rows, columns = len(head.b), head.a.shape[1]
        width = padded(columns, PANEL_COLUMNS)
        self.capacity, self.depth, self._head = capacity, 0, head
        self._panels = empty_panels(rows, columns, self.capacity)
        self._start = (in_panels(head.b, PANEL_ROWS), head.a, head.rank, NEAR)
        self._drift = aligned((head.rank, width), np.float64)
        self._probes = aligned((PROBES, width), np.float64)
        self._images = aligned((len(self._panels.left), PROBES, PANEL_ROWS), np.float64)
        for array in (self._drift, self._probes, self._images):
            array.fill(0)
        self._probes[:, :columns] = probes

    def stack(self, sites: Sequence[tuple[Factors, int]]) -> None:
        jobs, sums = [], (self._start, self._drift, self._probes, self._images)
        for factors, weight in sites:
            site = (factors.b, factors.a, KINDS[factors.a.dtype], factors.rank, factors.start_rank, factors.scale)
            jobs.append((self._panels, self.depth, *sums, *site, float(weight)))
            self.depth += factors.rank
        _kernels.stack(jobs)

    def products(self) -> list[Product]:
        panels = self._panels

        def multiply(rows: range, total: Float64Matrix, keep: bool) -> None:
            _kernels.multiply(panels.of_rows(slice(rows.start, rows.stop)), self.depth, 0, len(rows), total, keep)

        return _by_rows(multiply)

    def factors(self, scale: float) -> Pair:
        left, right = (side[:, : self.depth].transpose(0, 2, 1).copy() for side in self._panels[:2])
        left *= scale
        return left.reshape(-1, self.depth)[: self._panels.rows], right.reshape(-1, self.depth)[
            : self._panels.columns
        ].T

    def resize(self, capacity: int) -> None:
        """What is stacked stays, and must fit."""
        old, self._panels, self.capacity = self._panels, empty_panels(*self._panels[2:4], capacity), capacity
        for side, before in zip(self._panels[:2], old[:2], strict=True):
            side[:, : self.depth] = before[:, : self.depth]

    def add_sums(self, b_change: Float64Matrix, a_change: Float64Matrix, images: Float64Matrix) -> None:
        a_change += self._drift[:, : self._panels.columns]
        images += self._images.transpose(0, 2, 1).reshape(-1, PROBES)[: self._panels.rows]

    def arrays(self) -> list[Array]:
        return [self._panels.left[:, : self.depth], self._panels.right[:, : self.depth], self._drift, self._images]


class IntegerBatch(Batch):
    """For `Counts` whose units were chosen for their weight. Their update is `dB HA + HB dA + dB dA`.

    The first two terms are summed over the sites in float64, and the last is a product of int8.
    """

    def __init__(self, head: Head, probes: Float64Matrix, capacity: int) -> None:
        self.capacity, self.depth, self._head, self._probes = capacity, 0, head, probes
        self._shape = (len(head.b), head.a.shape[1])
        # Row 0 pads the runs. The last row of each drift takes the components that did not start from the head.
        self._b, self._a = (np.empty((1 + self.capacity, length), np.int8) for length in self._shape)
        self._b[0] = self._a[0] = 0
        self._b_drift, self._a_drift = (np.zeros((head.rank + 1, length)) for length in self._shape)
        self._images = np.zeros((PROBES, len(head.b)))
        self._places = np.empty(self.capacity, np.int32)
        self._exponents = np.empty(self.capacity, np.int32)
        self._a_units = np.empty(self.capacity)
        self._weights = np.empty(self.capacity)
        self._waiting = np.empty(0, np.intp)  # the rows that `clear` keeps

    def clear(self) -> None:
        self.depth = self.sealed = len(self._waiting)
        self._exponents[: self.depth] = self._exponents[self._waiting - 1]
        for stacked in (self._b, self._a):
            for row, waiting in enumerate(self._waiting.tolist(), 1):
                stacked[row].data[:] = stacked[waiting].data

    def stack(self, sites: Sequence[tuple[Counts, int]]) -> None:
        for counts, weight in sites:
            own = slice(self.depth, self.depth + counts.rank)
            for stacked, values in ((self._b, counts.b), (self._a, counts.a)):
                # Unlike numpy, a memoryview keeps the GIL, which costs more to get back than this copy does.
                stacked[1:][own].data.cast("B")[:] = values.data.cast("B")
            self._places[own] = self._head.rank
            self._places[own][: counts.start_rank] = range(counts.start_rank)
            self._exponents[own], self._weights[own] = counts.units.exponents, weight
            self._a_units[own] = counts.units.a
            self.depth += counts.rank

    def products(self) -> list[Product]:
        return self._products(all_groups(self._exponents[: self.depth], self._may_halve()))

    def products_for_room(self) -> list[Product]:
        if group := fullest_group(self._exponents[: self.depth], self._may_halve()):
            self._waiting = np.setdiff1d(np.arange(1, 1 + self.depth), group.order)
            if len(self._waiting) <= min(self.capacity // 2, self.capacity - limits.RANK):
                return self._products([group])
        self._waiting = self._waiting[:0]
        return self.products()

    def _may_halve(self) -> bool:
        return is_worth_halving(self._b[1:][: self.depth], self._a[1:][: self.depth])

    def _products(self, groups: Sequence[Group]) -> list[Product]:
        in_pairs = is_worth_pairing(self._b[1:][: self.depth], self._a[1:][: self.depth])
        return [partial(self._tasks, group, in_pairs) for group in groups]

    def _tasks(
        self, group: Group, in_pairs: bool, rows: range, total: Float64Matrix, keep: bool
    ) -> list[Callable[[], None]]:
        def multiply(down: range, across: range) -> None:
            b = self._b, self._shape[0], rows.start + down.start, len(down)
            a = self._a, self._shape[1], across.start, len(across)
            _integers.multiply(b, a, group, total[down.start : down.stop], keep, in_pairs)

        parts = [even_parts(length, most, 2 * LINE) for length, most in zip(total.shape, INTEGER_TASK, strict=True)]
        return [partial(multiply, down, across) for down in parts[0] for across in parts[1]]

    def factors(self, scale: float) -> Pair:
        b, a = (stacked[1:][: self.depth] for stacked in (self._b, self._a))
        return np.multiply(b.T, np.ldexp(scale, self._exponents[: self.depth]), order="C"), a

    def finish(self) -> None:
        new, self.sealed = slice(self.sealed, self.depth), self.depth
        (rows, columns), places, a_units = self._shape, self._places[new], self._a_units[new]
        powers, projections = np.ldexp(1.0, self._exponents[new]), np.zeros((len(places), PROBES))
        a_weights, b_weights = self._weights[new] * a_units, powers / a_units
        b, a = self._b[1:][new], self._a[1:][new]
        _integers.add_sums(a, columns, places, a_weights, self._a_drift, self._probes, projections, False)
        projections *= powers[:, None]
        _integers.add_sums(b, rows, places, b_weights, self._b_drift, self._images, projections, True)

    @property
    def changes(self) -> Pair:
        """The weighted sums of `dB` and of `dA`, for the components that started from the head."""
        return self._b_drift[:-1].T, self._a_drift[:-1]

    def add_sums(self, b_change: Float64Matrix, a_change: Float64Matrix, images: Float64Matrix) -> None:
        b_change += self.changes[0]
        a_change += self.changes[1]
        images += self._images.T

    def arrays(self) -> list[Array]:
        stacked = self._b[1:], self._a[1:], self._places, self._exponents, self._a_units, self._weights
        return [*(array[: self.depth] for array in stacked), self._b_drift, self._a_drift, self._images]

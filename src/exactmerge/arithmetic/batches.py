"""Sites' differences, stacked side by side until one wide product adds them to the sum.

Beside the stacks, each batch keeps float64 sums over all the sites that it has ever held: the part of their updates
that is linear in their changes, and the images of the probes under their products.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from exactmerge import limits
from exactmerge.arithmetic import _integers, _kernels
from exactmerge.arithmetic._kernels import PANEL_COLUMNS, PANEL_ROWS, PROBES
from exactmerge.arithmetic.blocks import row_blocks
from exactmerge.arithmetic.counts import Counts
from exactmerge.arithmetic.differences import NEAR, differences
from exactmerge.arithmetic.factored import Pair
from exactmerge.arithmetic.panels import KINDS, aligned, empty_panels, in_panels, padded
from exactmerge.arithmetic.types import Array, Factors, Float64Matrix, Head

FLOAT_COMPONENTS = limits.RANK  # Any one site must fit.
INTEGER_COMPONENTS = 2048  # Each power of two among them costs as much as a dozen more, and there are about twenty.
WORD = 4  # components that one instruction multiplies
LINE = 64  # rows that are packed together

# Adds some rows of a product to their sum, or stores them there if it is not to keep what it held. They begin a line.
Product = Callable[[range, Float64Matrix, bool], None]


class Batch(ABC):
    capacity: int
    depth: int  # components stacked

    @abstractmethod
    def __init__(self, head: Head, probes: Float64Matrix, capacity: int) -> None:
        """It has room for `capacity` components."""

    @abstractmethod
    def stack(self, sites: Sequence[tuple[Any, int]]) -> None:
        """Each is an adapter and its weight. They must fit."""

    def seal(self) -> None:  # noqa: B027
        """Brings the sums up to date, before any of the calls below."""

    def clear(self) -> None:
        self.depth = 0

    @abstractmethod
    def product(self) -> Product:
        """Of what is stacked. It must be made before anything more is."""

    @abstractmethod
    def factors(self) -> Pair:
        """Of the same product."""

    @abstractmethod
    def add_sums(self, b_change: Float64Matrix, a_change: Float64Matrix, images: Float64Matrix, squares: Array) -> None:
        """The sum is all the batch's products, plus `b_change @ head.a + head.b @ a_change`.

        `squares` has, for each row, the squared norms of the components that were rounded to float32.
        """


class Float32Batch(Batch):
    """Subtracts in float64 and multiplies in float32."""

    def __init__(self, head: Head, probes: Float64Matrix, capacity: int) -> None:
        rows, columns = len(head.b), head.a.shape[1]
        width = padded(columns, PANEL_COLUMNS)
        self.capacity, self.depth, self._head = capacity, 0, head
        self._panels = empty_panels(rows, columns, self.capacity)
        self._start = (in_panels(head.b, PANEL_ROWS), head.a, head.rank, NEAR)
        self._drift = aligned((head.rank, width), np.float64)
        self._probes = aligned((PROBES, width), np.float64)
        self._images = aligned((len(self._panels.left), PROBES + 1, PANEL_ROWS), np.float64)  # and the squares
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

    def product(self) -> Product:
        def multiply(rows: range, total: Float64Matrix, keep: bool) -> None:
            left = self._panels.left[rows.start // PANEL_ROWS : padded(rows.stop, PANEL_ROWS) // PANEL_ROWS]
            _kernels.multiply(self._panels._replace(left=left, rows=len(rows)), self.depth, 0, len(rows), total, keep)

        return multiply

    def factors(self) -> Pair:
        left, right = (side[:, : self.depth] for side in self._panels[:2])
        return (
            left.transpose(0, 2, 1).reshape(-1, self.depth)[: self._panels.rows],
            right.transpose(1, 0, 2).reshape(self.depth, -1)[:, : self._panels.columns],
        )

    def add_sums(self, b_change: Float64Matrix, a_change: Float64Matrix, images: Float64Matrix, squares: Array) -> None:
        by_row = self._images.transpose(0, 2, 1).reshape(-1, PROBES + 1)[: self._panels.rows]
        a_change += self._drift[:, : self._panels.columns]
        images += by_row[:, :PROBES]
        squares += by_row[:, PROBES]


class Float64Batch(Batch):
    """The same in float64 throughout."""

    def __init__(self, head: Head, probes: Float64Matrix, capacity: int) -> None:
        rows, columns = len(head.b), head.a.shape[1]
        self.capacity, self.depth, self._head, self._probes = capacity, 0, head, probes
        self._left = np.empty((rows, self.capacity))
        self._right = np.empty((self.capacity, columns))
        self._drift = np.zeros((head.rank, columns))
        self._images = np.zeros((rows, PROBES))

    def stack(self, sites: Sequence[tuple[Factors, int]]) -> None:
        for factors, weight in sites:
            parts = differences(factors, self._head)
            components = slice(self.depth, self.depth + factors.rank)
            left = np.multiply(parts.left, weight, out=self._left[:, components])
            self._right[components] = parts.right
            self._drift[: factors.start_rank] += weight * parts.drift
            self._images += left @ (parts.right @ self._probes.T)
            self.depth += factors.rank

    def product(self) -> Product:
        every_row, right = self.factors()

        def multiply(rows: range, total: Float64Matrix, keep: bool) -> None:
            left = every_row[rows.start : rows.stop]
            if not keep:
                np.matmul(left, right, out=total)
                return
            for block in row_blocks(total.shape):
                total[block] += left[block] @ right

        return multiply

    def factors(self) -> Pair:
        return self._left[:, : self.depth], self._right[: self.depth]

    def add_sums(self, b_change: Float64Matrix, a_change: Float64Matrix, images: Float64Matrix, squares: Array) -> None:
        a_change += self._drift
        images += self._images


class IntegerBatch(Batch):
    """For `Counts` whose units were chosen for their weight. Their update is `dB HA + HB dA + dB dA`.

    The first two terms are summed over the sites in float64, and the last is a product of int8.
    """

    def __init__(self, head: Head, probes: Float64Matrix, capacity: int) -> None:
        self.capacity, self.depth, self._head, self._probes = capacity, 0, head, probes
        self._shape = (len(head.b), head.a.shape[1])
        # Row 0 pads the words. The last row of each drift takes the components that did not start from the head.
        self._b, self._a = (np.empty((1 + self.capacity, length), np.int8) for length in self._shape)
        self._b[0] = self._a[0] = 0
        self._b_drift, self._a_drift = (np.zeros((head.rank + 1, length)) for length in self._shape)
        self._images = np.zeros((PROBES, len(head.b)))
        self._places = np.empty(self.capacity, np.int32)
        self._exponents = np.empty(self.capacity, np.int32)
        self._a_units = np.empty(self.capacity)
        self._weights = np.empty(self.capacity)
        self._is_sealed = False

    def clear(self) -> None:
        self.depth, self._is_sealed = 0, False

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

    def product(self) -> Product:
        (rows, columns), (order, classes) = self._shape, _in_classes(self._exponents[: self.depth])
        left_depth, right_depth = _integers.depths(classes)
        left = aligned((padded(rows, LINE), left_depth), np.int32)
        right = aligned((padded(columns, PANEL_COLUMNS), right_depth), np.int32)
        _integers.pack(self._b, rows, self._a, columns, order, classes, left, right)

        def multiply(block: range, total: Float64Matrix, keep: bool) -> None:
            lines = left[block.start : padded(block.stop, LINE)]
            _integers.multiply(lines, right, classes, len(block), columns, 0, len(block), total, keep)

        return multiply

    def factors(self) -> Pair:
        b, a = (stacked[1:][: self.depth].astype(np.float32) for stacked in (self._b, self._a))
        return np.ldexp(b.T, self._exponents[: self.depth], order="C"), a

    def seal(self) -> None:
        if self._is_sealed:
            return
        depth, self._is_sealed = self.depth, True
        (rows, columns), places, a_units = self._shape, self._places[:depth], self._a_units[:depth]
        powers, projections = np.ldexp(1.0, self._exponents[:depth]), np.zeros((depth, PROBES))
        a_weights, b_weights = self._weights[:depth] * a_units, powers / a_units
        _integers.add_sums(self._a[1:], columns, places, a_weights, self._a_drift, self._probes, projections, False)
        projections *= powers[:, None]
        _integers.add_sums(self._b[1:], rows, places, b_weights, self._b_drift, self._images, projections, True)

    @property
    def changes(self) -> Pair:
        """The weighted sums of `dB` and of `dA`, for the components that started from the head."""
        return self._b_drift[:-1].T, self._a_drift[:-1]

    def add_sums(self, b_change: Float64Matrix, a_change: Float64Matrix, images: Float64Matrix, squares: Array) -> None:
        b_change += self.changes[0]
        a_change += self.changes[1]
        images += self._images.T


def _in_classes(exponents: Array) -> tuple[Array, "_integers.Classes"]:
    """The stacked rows by their powers of two, with each class padded to whole words."""
    by_size = np.argsort(exponents, kind="stable")
    distinct, members = np.unique(exponents, return_counts=True)
    padding = -members % WORD
    order = np.insert(1 + by_size, np.repeat(members.cumsum(), padding), 0).astype(np.int32)
    ends = ((members + padding).cumsum() // WORD).astype(np.int32)
    return order, (ends, np.ldexp(1.0, distinct - distinct[-1]).astype(np.float32), 2.0 ** int(distinct[-1]))

"""A round's mean update to one matrix, once all sites are in: each tile's share of it, with a measure of its error."""

import math
from collections.abc import Sequence
from functools import reduce

import numpy as np
from numpy.typing import DTypeLike

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic._kernels import PANEL_COLUMNS, PANEL_ROWS, PROBES
from exactmerge.arithmetic.batches import Batch
from exactmerge.arithmetic.blocks import Once, Spread, row_blocks
from exactmerge.arithmetic.factored import Factored, trimmed
from exactmerge.arithmetic.moves import MOST_CANCELLING, TRUSTED_ERROR, Checked, Move, Turn, is_worth_splitting
from exactmerge.arithmetic.panels import Panels, in_panels
from exactmerge.arithmetic.types import Array, Float64Matrix, Head

# Of its terms' squares. Below it, so much cancels that the norm itself is in doubt.
LEAST_LEFT = 1e-6
GRAM_LENGTH = 2048  # rows or columns that are taken at a time


class Turns:
    """The `Turn` to each next head that a matrix's tiles are given. There are two if the first is given up."""

    def __init__(self, head: Head, target: Factored, probes: Float64Matrix) -> None:
        """`target` is the head plus the update, but for what a tile has in dense form."""
        self.head, self.target, self._probes = head, target, probes
        self._made: list[Turn] = []

    def to(self, following: Head) -> Turn:
        def is_it(turn: Turn) -> bool:
            pairs = (turn.following.b, following.b), (turn.following.a, following.a)
            return all(
                one is other or np.array_equal(one.view(np.uint16), other.view(np.uint16)) for one, other in pairs
            )

        if not any(map(is_it, self._made)):
            self._made.append(Turn(self.target, following, self._probes))
        return next(filter(is_it, self._made))  # If two threads have added it, both take the first.


class Update:
    """What a matrix's tiles have in common. The mean is `factors`, plus a tile's dense sum over the total weight."""

    @np.errstate(all="ignore")  # Products beyond float32's range end as an untrusted mean.
    def __init__(
        self,
        head: Head,
        batches: Sequence[Batch],
        span: range,
        shortfall: Float64Matrix,
        total_weight: int,
        probes: Float64Matrix,
        is_stacked: bool,
        in_float64: bool,
    ) -> None:
        """The batches hold a `span` of the rows. If it `is_stacked`, they hold every site, and no sum is dense."""
        self.probes, self._weight = probes, total_weight
        self._probe_panels = in_panels(probes.T, PANEL_COLUMNS, np.float64)
        shape, head_b, head_a = (len(head.b), head.a.shape[1]), head.b, head.a
        b_change, a_change = shortfall, np.zeros(head_a.shape)
        self._images, self._squares = np.zeros((shape[0], PROBES)), np.zeros(shape[0])
        held = slice(span.start, span.stop)
        for batch in batches:
            batch.add_sums(b_change[held], a_change, self._images[held], self._squares[held])
        for sums in (b_change, a_change, self._images):
            sums /= total_weight
        self._squares /= float(total_weight) ** 2
        by_b = trimmed(b_change, head_a)
        linear = Factored(shape, [by_b, trimmed(head_b, a_change)])
        self.images = self._images + linear.times(probes)
        stacks = [batch.factors() for batch in batches if is_stacked]
        if len(span) < shape[0]:
            stacks = [(np.pad(b, ((span.start, shape[0] - span.stop), (0, 0))), a) for b, a in stacks]
        self._stacked = Factored(shape, stacks, [1 / total_weight] * sum(len(a) for _, a in stacks))
        self.factors = self._stacked.plus(linear.pairs)
        self._in_float64, self._is_folded = in_float64, not is_stacked and (in_float64 or not is_worth_splitting(head))
        moved = (
            [trimmed(head_b, head_a)]
            if self._is_folded
            else [by_b, trimmed(head_b, head_a.astype(np.float64) + a_change)]
        )
        self.turns = Turns(head, self._stacked.plus(moved), probes)
        self._right, self._gram = Once[tuple[Array, Array]](), Once[Float64Matrix]()

    def check_dense(self, rows: range, total: Float64Matrix, spread: Spread) -> Checked:
        """Turns the tile's sum of products into their mean, in place."""
        check = self._fold if self._is_folded else self._measure

        @np.errstate(all="ignore")
        def finish(block: slice) -> tuple[float, float, float]:
            own = slice(rows.start + block.start, rows.start + block.stop)
            misses = -self._images[own]
            return *check(self.factors.left(own), total[block], misses), float(np.vdot(misses, misses)) / PROBES

        sums = np.sum(list(spread(finish, row_blocks(total.shape, unit=64))), axis=0)
        return self._checked(rows, Factored(self.factors.shape) if self._is_folded else self.factors, total, *sums)

    def _fold(self, left: Float64Matrix, total: Float64Matrix, images: Float64Matrix) -> tuple[float, float]:
        """Adds the linear terms too, in float64."""
        images += total @ self.probes.T / self._weight
        panels, _ = self._panels(left * self._weight, np.float64)
        return _kernels.add_product(panels, total, 1 / self._weight, None, 0.0), 0.0

    def _measure(self, left: Float64Matrix, total: Float64Matrix, images: Float64Matrix) -> tuple[float, float]:
        """Leaves the linear terms to the move, where most of them cancels. Float32 is enough for the norm."""
        panels, squares = self._panels(left, np.float32)
        square = _kernels.measure_sum(panels, 1 / self._weight, total, self._probe_panels, images)
        return square, float(np.einsum("ij,ij->j", left, left) @ squares)

    def _panels(self, left: Float64Matrix, dtype: DTypeLike) -> tuple[Panels, Array]:
        """With the squared norms of the right factor's rows."""
        columns = self.factors.shape[1]

        def make() -> tuple[Array, Array]:
            right = self.factors.right(slice(0, columns))
            return in_panels(right.T, PANEL_COLUMNS, dtype), np.einsum("ij,ij->i", right, right)

        right, squares = self._right.get(make)
        return Panels(in_panels(left, PANEL_ROWS, dtype), right, len(left), columns, self.factors.depth), squares

    @np.errstate(all="ignore")
    def check_stacked(self, rows: range, spread: Spread) -> Checked:
        """The error so far is that of rounding the factors to float32. The move measures that of their product."""
        depth, stacked = self.factors.depth, slice(self._stacked.depth)
        columns = row_blocks((self.factors.shape[1], 1), GRAM_LENGTH)
        right = self._gram.get(lambda: reduce(np.add, spread(self._right_gram, columns)))

        @np.errstate(all="ignore")
        def measure(block: slice) -> tuple[float, ...]:
            own = slice(rows.start + block.start, rows.start + block.stop)
            left = self.factors.left(own)
            products = (left.T @ left) * right[:, :depth]
            misses = left[:, stacked] @ right[stacked, depth:] - self._images[own]
            return products.sum(), products.trace(), np.vdot(misses, misses) / PROBES

        sums = np.sum(list(spread(measure, row_blocks((len(rows), 1), GRAM_LENGTH))), axis=0)
        return self._checked(rows, self.factors, None, *sums)

    @np.errstate(all="ignore")
    def _right_gram(self, block: slice) -> Float64Matrix:
        """Of the right factors with themselves, and then with the probes."""
        right = self.factors.right(block)
        return np.hstack([right @ right.T, right @ self.probes[:, block].T])

    def _checked(
        self, rows: range, factors: Factored, dense: Float64Matrix | None, square: float, apart: float, missed: float
    ) -> Checked:
        """From the squares of the mean, of the factors' components each by itself, and of the error."""
        norm = math.sqrt(square) if square >= LEAST_LEFT * apart else math.nan
        terms = math.sqrt(self._squares[rows.start : rows.stop].sum())
        return Checked(rows, factors, dense, norm, math.sqrt(missed), terms, self._in_float64)


class Mean:
    """The mean update of one tile."""

    def __init__(self, turns: Turns, checked: Checked, precise: bool) -> None:
        self._turns, self._checked, self.norm, self.precise = turns, checked, checked.norm, precise
        self.dense, self._missed = checked.dense, checked.missed
        self._misses: list[float] = []
        is_close = self.error <= TRUSTED_ERROR and checked.terms <= MOST_CANCELLING * self.norm
        # If not, sum the same sites again with `precise`. Where updates cancel beyond float64's digits, its rounding is
        # the limit: nothing better is left to try.
        self.trusted = math.isfinite(self.norm) if checked.in_float64 else is_close

    @property
    def error(self) -> float:
        """As the probes measured it, with what the last move has added; relative to the norm, and at most 1."""
        missed = math.hypot(self._missed, math.sqrt(math.fsum(self._misses)))
        return missed / self.norm if missed < self.norm < math.inf else 0.0 if missed == self.norm == 0 else 1.0

    @property
    def update(self) -> Float64Matrix:
        """For checks. A merge has no need to form it."""
        rows, factors, dense = self._checked[:3]
        return factors.left(rows) @ factors.right(slice(0, factors.shape[1])) + (0.0 if dense is None else dense)

    def move(self, following: Head, spread: Spread = map) -> Move:
        """`following` is the whole matrix's next head. Any head is exact, since the residual takes the rest."""
        rows = slice(self._checked.rows.start, self._checked.rows.stop)
        is_still = not self.norm and _are_alike(self._turns.head, following, rows)
        move = Move(self._checked, None if is_still else self._turns.to(following), self._release, spread)
        self._misses = move.misses
        return move

    def _release(self) -> None:
        del self._turns, self._checked, self.dense


def _are_alike(old: Head, new: Head, rows: slice) -> bool:
    """Whether each component adds the same to these rows in both heads."""
    old_b, new_b, old_a, new_a = (factor.astype(np.float32) for factor in (old.b[rows], new.b[rows], old.a, new.a))
    alike = ~(old_b.any(axis=0) | new_b.any(axis=0))
    for sign in (1, -1):
        alike |= (old_b == sign * new_b).all(axis=0) & (old_a == sign * new_a).all(axis=1)
    return bool(alike.all())

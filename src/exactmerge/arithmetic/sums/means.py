"""A round's mean update to one matrix, once all sites are in: each tile's share of it, with a measure of its error."""

import math
from collections.abc import Sequence

import numpy as np

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic._kernels import PROBES
from exactmerge.arithmetic.blocks import Spread, row_blocks
from exactmerge.arithmetic.moves import Measured, Move, Panelled, Turn
from exactmerge.arithmetic.sums.batches import Batch
from exactmerge.arithmetic.sums.factored import Factored, trimmed
from exactmerge.arithmetic.sums.grams import Thin
from exactmerge.arithmetic.types import Float64Matrix, Head
from exactmerge.errors import ExactMergeError

# Of its terms' squares. Below it, so much cancels that Gram matrices do not give a product's norm.
LEAST_LEFT = 1e-6


class Turns:
    """The `Turn` to each next head that a matrix's tiles are given. There are two if the first is given up."""

    def __init__(self, head: Head, target: Thin) -> None:
        """`target` is the head plus the update, but for what a tile has in dense form."""
        self.head, self.target = head, target
        self._made: list[Turn] = []

    def to(self, following: Head) -> Turn:
        def is_it(turn: Turn) -> bool:
            pairs = (turn.following.b, following.b), (turn.following.a, following.a)
            return all(
                one is other or np.array_equal(one.view(np.uint16), other.view(np.uint16)) for one, other in pairs
            )

        if not any(map(is_it, self._made)):
            self._made.append(Turn(self.target, following))
        return next(filter(is_it, self._made))  # If two threads have added it, both take the first.


class Update:
    """What a matrix's tiles have in common. The mean is `factors`, plus a tile's dense sum over the total weight."""

    def __init__(
        self,
        head: Head,
        batches: Sequence[Batch],
        span: range,
        shortfall: Float64Matrix,
        total_weight: int,
        probes: Float64Matrix,
        is_stacked: bool,
        tiles: Sequence[range],
    ) -> None:
        """The batches hold a `span` of the rows. If it `is_stacked`, they hold every site, and no sum is dense."""
        self.probes, self._weight = probes, total_weight
        shape, head_b, head_a = (len(head.b), head.a.shape[1]), head.b, head.a
        b_change, a_change = shortfall, np.zeros(head_a.shape)
        self._images = np.zeros((shape[0], PROBES))
        held = slice(span.start, span.stop)
        for batch in batches:
            batch.add_sums(b_change[held], a_change, self._images[held])
        for sums in (b_change, a_change, self._images):
            sums /= total_weight
        by_b = trimmed(b_change, head_a)
        linear = Factored(shape, [by_b, trimmed(head_b, a_change)])
        self.images = self._images + linear.times(probes)
        stacks = [batch.factors(1 / total_weight) for batch in batches if is_stacked]
        if len(span) < shape[0]:
            stacks = [(np.pad(b, ((span.start, shape[0] - span.stop), (0, 0))), a) for b, a in stacks]
        thin = Thin.of(shape, stacks, tiles)
        self.factors, self._thin = thin.factored().plus(linear.pairs), thin.plus(linear.pairs if is_stacked else [])
        moved = (
            [by_b, trimmed(head_b, head_a.astype(np.float64) + a_change)] if is_stacked else [trimmed(head_b, head_a)]
        )
        self.turns = Turns(head, thin.plus(moved))
        self._panelled, self._stacked_images = Panelled(self.factors), thin.factored().times(probes)

    def measure_dense(self, rows: range, total: Float64Matrix, spread: Spread) -> Measured:
        """Turns the tile's sum of products into its whole mean, in place."""

        def finish(block: slice) -> tuple[float, float]:
            own = slice(rows.start + block.start, rows.start + block.stop)
            misses = total[block] @ self.probes.T / self._weight - self._images[own]
            linear = self._panelled.of_rows(own)
            linear.left[:] *= self._weight
            return _kernels.add_product(linear, total[block], 1 / self._weight, None, 0.0), _probed_square(misses)

        square, missed = np.sum(list(spread(finish, row_blocks(total.shape, unit=64))), axis=0)
        return Measured(rows, Factored(self.factors.shape), total, math.sqrt(square), math.sqrt(missed))

    def measure_stacked(self, rows: range, spread: Spread) -> Measured:
        width, own, products = self.factors.shape[1], slice(rows.start, rows.stop), self._thin.of_rows(rows).products()

        def by_product(block: slice) -> float:
            panels = self._panelled.of_rows(slice(rows.start + block.start, rows.start + block.stop))
            return _kernels.add_product(panels, np.zeros((panels.rows, width)), 1.0, None, 0.0)

        square, missed = products.sum(), _probed_square(self._stacked_images[own] - self._images[own])
        if square < LEAST_LEFT * products.trace():
            square = math.fsum(spread(by_product, row_blocks((len(rows), width))))
        return Measured(rows, self.factors, None, math.sqrt(square), math.sqrt(missed))


def _probed_square(images: Float64Matrix) -> float:
    return float(np.vdot(images, images)) / PROBES


class Mean:
    """The mean update of one tile."""

    def __init__(self, turns: Turns, measured: Measured) -> None:
        if not math.isfinite(measured.norm):  # No accepted upload can cause this, so the node is at fault.
            raise ExactMergeError("a sum is not finite; check this node's memory and processor")
        self._turns, self._measured, self.norm, self.dense = turns, measured, measured.norm, measured.dense
        missed = measured.missed + measured.step / 2 * math.sqrt(math.prod(measured.shape))
        # The sum's as the probes measured it, and the most that the residual's rounding adds. Nothing is decided by it.
        self.error = missed / self.norm if missed < self.norm else float(missed != 0)

    @property
    def update(self) -> Float64Matrix:
        """For checks. A merge has no need to form it."""
        rows, factors, dense = self._measured[:3]
        return factors.left(rows) @ factors.right(slice(0, factors.shape[1])) + (0.0 if dense is None else dense)

    def move(self, following: Head) -> Move:
        """`following` is the whole matrix's next head. Any head is exact, since the residual takes the rest."""
        rows = slice(self._measured.rows.start, self._measured.rows.stop)
        is_still = not self.norm and _are_alike(self._turns.head, following, rows)
        return Move(self._measured, self._turns.to(following), is_still, self._release)

    def _release(self) -> None:
        del self._turns, self._measured, self.dense


def _are_alike(old: Head, new: Head, rows: slice) -> bool:
    """Whether each component adds the same to these rows in both heads."""
    old_b, new_b, old_a, new_a = (factor.astype(np.float32) for factor in (old.b[rows], new.b[rows], old.a, new.a))
    alike = ~(old_b.any(axis=0) | new_b.any(axis=0))
    for sign in (1, -1):
        alike |= (old_b == sign * new_b).all(axis=0) & (old_a == sign * new_a).all(axis=1)
    return bool(alike.all())

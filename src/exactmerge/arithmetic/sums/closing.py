"""A matrix's sum once all sites are in. Its tiles and its head are taken from it, in any order and on any threads."""

import operator
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from exactmerge.arithmetic.blocks import Once, Spread
from exactmerge.arithmetic.head import Dense, Probed, leading, leading_by_grams
from exactmerge.arithmetic.panels import aligned, padded
from exactmerge.arithmetic.pulled import Pulls
from exactmerge.arithmetic.spills.basis import basis_of_dense, basis_of_thin
from exactmerge.arithmetic.sums.batches import LINE, Batch, IntegerBatch, Product
from exactmerge.arithmetic.sums.factored import Factored
from exactmerge.arithmetic.sums.means import Mean, Update
from exactmerge.arithmetic.sums.outline import Outline
from exactmerge.arithmetic.types import Array, Float64Matrix, Head

# If an outline lacks less than this share of what its head leaves, the dense sums could shorten a patch by 2% at
# most, which would not pay for their SVD.
NEGLIGIBLE = 0.2


def lines_around(tiles: Sequence[range], rows: range) -> range:
    """Products are made in whole lines of rows, as far as the matrix has them."""
    first, last = min((tile.start for tile in tiles), default=0), max((tile.stop for tile in tiles), default=1)
    return range(first - first % LINE, min(padded(last, LINE), rows.stop))


class TileSum:
    def __init__(self, rows: range, span: range, columns: int) -> None:
        """`span` has the rows that the batches hold."""
        lines = lines_around([rows], span)
        self.rows, self._columns, self._lines = rows, columns, range(lines.start - span.start, lines.stop - span.start)
        self._total: Float64Matrix | None = None
        self._mean = Once[Mean]()
        self.closed: Closed  # from the close until the mean is made, so that the last tile frees the batches

    def tasks(self, product: Product) -> list[Callable[[], None]]:
        keep = self.is_dense
        return product(self._lines, self.total(), keep)

    @property
    def is_dense(self) -> bool:
        return self._total is not None

    def total(self) -> Float64Matrix:
        """The first call makes it, and the caller must then fill it."""
        if self._total is None:
            self._total = aligned((len(self._lines), self._columns), np.float64)
        return self._total

    def mean(self, spread: Spread) -> Mean:
        return self._mean.get(lambda: self._make_mean(spread))

    def _make_mean(self, spread: Spread) -> Mean:
        closed = self.closed
        del self.closed  # After an error, no second try can add the last products twice.
        update = closed.update()
        if closed.is_stacked:
            return Mean(update.turns, update.measure_stacked(self.rows, spread))
        multiply(closed.products(), [self], spread)
        assert self._total is not None
        total = self._total[self.rows.start % LINE :][: len(self.rows)]
        return Mean(update.turns, update.measure_dense(self.rows, total, spread))


def multiply(products: Sequence[Product], tiles: Sequence[TileSum], spread: Spread) -> None:
    for product in products:
        list(spread(operator.call, [task for tile in tiles for task in tile.tasks(product)]))


@dataclass
class Closed:
    head: Head
    batches: list[Batch]  # with their last sites, which no dense sum has yet
    span: range  # of the rows that they hold
    pulls: Pulls
    total_weight: int
    probes: Float64Matrix
    is_stacked: bool  # The batches hold every site, and there are no dense sums.
    tiles: list[range]
    _update: Once[Update] = field(default_factory=Once)
    _products: Once[list[Product]] = field(default_factory=Once)

    def update(self) -> Update:
        def make() -> Update:
            for batch in self.batches:
                batch.finish()
            shortfall = self.pulls.shortfall(self.head)
            sums = self.head, self.batches, self.span, shortfall, self.total_weight, self.probes, self.is_stacked
            self.batches = [] if self.is_stacked else self.batches  # The update has copies of their factors.
            return Update(*sums, self.tiles)

        return self._update.get(make)

    def products(self) -> list[Product]:
        return self._products.get(lambda: [product for batch in self.batches for product in batch.products()])

    @np.errstate(all="ignore")
    def next_head(
        self,
        outline: Outline | None,
        tiles: Sequence[TileSum],
        seed: int,
        shared_step: float,
        lag: float,
        spread: Spread,
    ) -> Head:
        """From the stacked sites, or else from an outline of them, which gives way to the tiles where it lacks much."""
        head, update = self.head, self.update()
        of_head = Factored(update.factors.shape, [(head.b, head.a)]).times(self.probes)
        probed, exact = Probed(self.probes, of_head + update.images, update.images), update.turns.target.factored()
        if settled := probed.without_svd(head):
            return settled
        if self.is_stacked and (found := leading_by_grams(update.turns.target, head)):
            return found.published(probed, shared_step, lag)
        factors = exact
        if outline:
            factors, lacking = self._stand_in(outline, probed)
            found = leading(factors, [], probed, head, seed, spread)
            if found and lacking < NEGLIGIBLE * found.rest:
                return found.published(probed, shared_step, lag)
            # Without the others as their cover, a head would give the kept sites' updates away.
            outline.keep_at_most(0)
            averaged, lacking_more = self._stand_in(outline, probed)
            factors = factors if lacking < NEGLIGIBLE * lacking_more else averaged
        dense = [] if self.is_stacked else list(spread(lambda tile: (tile.rows, tile.mean(spread).dense), tiles))
        if dense:
            held = np.zeros((len(head.b), 1), bool)
            for tile in tiles:
                held[tile.rows.start : tile.rows.stop] = True
            pairs = [(np.where(held, b.astype(np.float32), 0), a) for b, a in exact.pairs]
            pairs += [] if held.all() else [(np.where(held, 0, b), a) for b, a in factors.pairs]
            factors = Factored(exact.shape, pairs)
        found = leading(factors, dense, probed, head, seed, spread)
        return found.published(probed, shared_step, lag) if found else head

    @np.errstate(all="ignore")
    def basis(
        self, following: Head, tiles: Sequence[TileSum], seed: int, shared_step: float, lag: float, spread: Spread
    ) -> Array:
        """From the stacked sites, or else from the dense sums of these tiles. An outline would give its sites away."""
        update = self.update()
        if self.is_stacked:
            target, move = update.turns.target, update.turns.to(following).thin
            basis = basis_of_thin(target, move, update.factors.shape, seed, shared_step, lag)
            for thin in (target, move):  # These stay until the fold.
                thin.forget_spectrum()
            return basis
        turn = update.turns.to(following).thin.factored()

        def dense() -> Dense:
            return list(spread(lambda tile: (tile.rows, tile.mean(spread).dense), tiles))

        images = update.images + turn.times(self.probes)
        return basis_of_dense(turn, dense, Probed(self.probes, images, images), seed, shared_step, lag, spread)

    def _stand_in(self, outline: Outline, probed: Probed) -> tuple[Factored, float]:
        """With the norm of what it lacks."""
        counted = next((batch.changes for batch in self.batches if isinstance(batch, IntegerBatch)), None)
        factors = outline.target(self.total_weight, counted, self.probes, probed.of_target)
        return factors, probed.norm(probed.of_target - factors.times(self.probes.astype(np.float32)))

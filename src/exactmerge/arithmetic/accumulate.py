"""The weighted sum of the sites' updates to one matrix, for any of its tiles and for its next head.

A tile is a range of rows. Each site is stacked once, whatever the tiles.
"""

from collections.abc import Iterable, Sequence
from itertools import groupby

import numpy as np

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic._kernels import PROBES
from exactmerge.arithmetic.batches import (
    FLOAT_COMPONENTS,
    INTEGER_COMPONENTS,
    LINE,
    Batch,
    Float32Batch,
    Float64Batch,
    IntegerBatch,
    Product,
)
from exactmerge.arithmetic.blocks import Once, Spread, row_blocks
from exactmerge.arithmetic.counts import Counts
from exactmerge.arithmetic.head import Probed, next_head
from exactmerge.arithmetic.means import Mean, Update
from exactmerge.arithmetic.outline import KEPT_COMPONENTS, Outline
from exactmerge.arithmetic.panels import aligned, padded
from exactmerge.arithmetic.pulled import Pulls
from exactmerge.arithmetic.types import Factors, Float64Matrix, Head

TASK_ENTRIES = 1 << 22  # About 15 ms of work, after which a thread has to wait its turn for the GIL.
# The only errors of a thin matrix have a low rank, which the probes can miss. It is cheap in float64.
THIN = 16
# Up to this, the SVD of a matrix's dense sum is cheap, and so many short calls for an outline would not be.
SMALL_ENTRIES = 1 << 21

Site = tuple[Factors | Counts, int]  # with its weight


def few(rows: int, columns: int) -> int:
    """Up to so many components stay stacked, and the matrix's tiles then have no dense sums."""
    return min(FLOAT_COMPONENTS, rows * columns // (4 * (rows + columns)))


def stack_bytes(rows: int, columns: int, head_rank: int) -> int:
    """The most that an accumulator takes, beside 8 bytes for each weight of its tiles."""
    floats, integers = 8 * FLOAT_COMPONENTS + 12 * head_rank, 3 * INTEGER_COMPONENTS + 8 * head_rank
    return (floats + integers + 4 * (KEPT_COMPONENTS + head_rank)) * (rows + columns)


class Accumulator:
    """One round's sum. The same calls give the same bytes, however the work is spread.

    Separate accumulators may run in separate threads, and so may one's tiles once it is closed. No memory is taken
    until the first `add`.
    """

    def __init__(
        self,
        head: Head,
        seed: int,
        precise: bool = False,
        tiles: Iterable[range] | None = None,
        makes_head: bool = True,
    ) -> None:
        """Without `tiles`, all rows are one tile."""
        self.head, self.rows, self._seed, self._precise = head, range(len(head.b)), seed, precise
        self._shape = (len(head.b), head.a.shape[1])
        self._in_float64 = precise or min(self._shape) <= THIN
        # Each has the rows of `_around` its tile, from the first product on.
        self._totals: dict[range, Float64Matrix | None] = dict.fromkeys([self.rows] if tiles is None else tiles)
        is_small = self.rows in self._totals and self._shape[0] * self._shape[1] <= SMALL_ENTRIES
        self._needs_outline = makes_head and not is_small
        self._outline: Outline | None = None
        self._pulls = Pulls()
        self._batches: dict[type[Batch], Batch] = {}
        self._components = self._weight = 0
        self._update, self._last_products, self._whole = Once[Update](), Once[list[Product]](), Once[Mean]()

    def add(self, factors: Factors | Counts, weight: int, spread: Spread = map) -> None:
        """Count `weight` times a site's update. The factors are not needed after the call."""
        self.add_all([(factors, weight)], spread)

    def add_all(self, sites: Iterable[Site], spread: Spread = map) -> None:
        """Like `add` for each in turn, in far fewer native calls."""
        for kind, run in groupby(map(self._in_a_form_to_stack, sites), self._kind_of_batch):
            if kind not in self._batches:
                self._batches[kind] = kind(self.head, self._probes())
            batch, fitting = self._batches[kind], list[Site]()
            room = batch.capacity - batch.depth
            for factors, weight in run:
                if factors.rank > room:
                    self._stack(batch, fitting)
                    batch.seal(spread)
                    if self._totals:
                        self._multiply([batch.product()], list(self._totals), spread)
                    batch.clear()
                    fitting, room = [], batch.capacity
                fitting.append((factors, weight))
                room -= factors.rank
            self._stack(batch, fitting)

    def _in_a_form_to_stack(self, site: Site) -> Site:
        factors, weight = site
        if isinstance(factors, Factors) or (
            _integers.IS_AVAILABLE and not self._in_float64 and factors.units.weight == weight
        ):
            return site
        return factors.factors(self.head), weight

    def _kind_of_batch(self, site: Site) -> type[Batch]:
        return IntegerBatch if isinstance(site[0], Counts) else Float64Batch if self._in_float64 else Float32Batch

    def _stack(self, batch: Batch, sites: Sequence[Site]) -> None:
        batch.stack(sites)
        for factors, weight in sites:
            self._components += factors.rank
            if isinstance(factors, Factors):  # Counts start from the head itself.
                self._pulls.add(factors, weight)
            if self._needs_outline:
                self._outline = self._outline or Outline(self.head)
                self._outline.add(factors, weight)

    def drop(self, tile: range) -> None:
        """Not while another thread adds sites, or takes this tile's mean."""
        self._totals.pop(tile, None)

    def drop_head(self) -> None:
        self._needs_outline, self._outline = False, None

    def close(self, total_weight: int) -> None:
        """End the sum. `total_weight` includes the sites that left this matrix out."""
        self._weight = total_weight

    def next_head(self, shared_step: float, spread: Spread = map) -> Head:
        """The leading components of the head plus the mean. Call it before `mean`, if all rows are one tile."""
        update, outline, dense = self._closed(spread), self._outline, None
        target = update.target
        images = update.images + self.head.b.astype(np.float64) @ (self.head.a.astype(np.float64) @ update.probes.T)
        if not update.is_stacked and outline:
            target = outline.target(self._weight, update.counted, update.probes, images)
        elif not update.is_stacked:
            dense = self._whole.get(lambda: self._mean(self.rows, spread)).update
        return next_head(
            self.head, target, dense, Probed(update.probes, images, update.images), self._seed, shared_step
        )

    def mean(self, tile: range, spread: Spread = map) -> Mean:
        """Once for each tile, whose memory then belongs to its mean."""
        if tile != self.rows:
            return self._mean(tile, spread)
        whole, self._whole = self._whole, Once()
        return whole.get(lambda: self._mean(tile, spread))

    def _mean(self, tile: range, spread: Spread) -> Mean:
        update = self._closed(spread)
        if not update.is_stacked:
            self._multiply(self._last_products.get(self._products), [tile], spread)
        if (total := self._totals[tile]) is None:
            checked = update.check_stacked(tile, spread)
        else:
            checked = update.check_dense(tile, total[tile.start % LINE :][: len(tile)], self._in_float64, spread)
        self.drop(tile)  # Only now, since other threads free what no tile needs.
        if not self._totals:
            self._batches, self._last_products = {}, Once()
            update.end_checks()
        return Mean(update, checked, self._precise)

    def _products(self) -> list[Product]:
        return [batch.product() for batch in self._batches.values()]

    def _closed(self, spread: Spread) -> Update:
        def make() -> Update:
            batches = list(self._batches.values())
            for batch in batches:
                batch.seal(spread)
            is_stacked = self._components <= (0 if self._in_float64 else few(*self._shape))
            shortfall = self._pulls.shortfall(self.head)
            return Update(self.head, batches, shortfall, self._weight or 1, self._probes(), is_stacked)

        return self._update.get(make)

    def _probes(self) -> Float64Matrix:
        """For a standard normal x, the mean of |E x|^2 is the square of E's Frobenius norm."""
        return np.random.default_rng([self._seed, PROBES]).standard_normal((PROBES, self._shape[1]))

    def _around(self, tile: range) -> range:
        """Products are made in whole lines of rows."""
        return self.rows[tile.start - tile.start % LINE : padded(tile.stop, LINE)]

    def _multiply(self, products: Sequence[Product], tiles: Sequence[range], spread: Spread) -> None:
        tasks = []
        for tile in tiles:
            rows, total = self._around(tile), self._totals[tile]
            keep = total is not None
            if total is None:
                total = self._totals[tile] = aligned((len(rows), self._shape[1]), np.float64)
            tasks += [(rows[block], total[block], keep) for block in row_blocks(total.shape, TASK_ENTRIES, LINE)]

        def multiply(task: tuple[range, Float64Matrix, bool]) -> None:
            rows, total, keep = task
            for number, product in enumerate(products):
                product(rows, total, keep or number > 0)

        list(spread(multiply, tasks))

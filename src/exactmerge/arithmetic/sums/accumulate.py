"""The weighted sum of the sites' updates to one matrix, for any of its tiles and for its next head.

A tile is a range of rows. Each site is stacked once, whatever the tiles.
"""

import math
import operator
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import partial
from itertools import groupby
from typing import NamedTuple, TypeVar

import numpy as np

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic._kernels import PROBES
from exactmerge.arithmetic.blocks import Once, Spread
from exactmerge.arithmetic.pulled import Pulls, Start
from exactmerge.arithmetic.sums.batches import FLOAT_COMPONENTS, INTEGER_COMPONENTS, Batch, FloatBatch, IntegerBatch
from exactmerge.arithmetic.sums.closing import Closed, TileSum, lines_around, multiply
from exactmerge.arithmetic.sums.counts import Counts
from exactmerge.arithmetic.sums.means import Mean
from exactmerge.arithmetic.sums.outline import KEPT_COMPONENTS, KeptSite, Outline
from exactmerge.arithmetic.types import Array, Factors, Float64Matrix, Head

THIN = 16  # rows or columns
SMALL_STACK = 1 << 25  # counts. A larger stack has no more of them than its matrix has weights, if one site still fits.
MOST_CEDED = 1024  # bytes for each row and column. See journal/bugs/float64-stack-outgrows-nodes.md.

Site = tuple[Factors | Counts, int]  # with its weight
Adapter = TypeVar("Adapter", bound=Head | Factors | Counts)


class Stack(NamedTuple):
    """A batch, but for its arrays."""

    is_of_integers: bool
    capacity: int
    depth: int
    sealed: int


class Stage(NamedTuple):
    """How far an open sum has got. With its arrays, that is all that another needs to go on from it."""

    components: int
    most_stacked: int
    starts: list[Start]
    stacks: list[Stack]
    is_dense: bool
    outline: tuple[int, list[KeptSite]] | None


def few(rows: int, columns: int) -> int:
    """Up to so many components stay stacked, and the matrix's tiles then have no dense sums."""
    return min(FLOAT_COMPONENTS, rows * columns // (4 * (rows + columns)))


def _most_stacked(rows: int, columns: int) -> int:
    """A large matrix keeps more than `few`, in memory that its dense sums would take, since that is quicker."""
    most = few(rows, columns)
    return 2 * most if most >= 3 * FLOAT_COMPONENTS // 4 and _stacks_integers(rows, columns) else most


def most_put_off(rows: int, columns: int) -> int:
    """So many components stay stacked whatever their form, so `Accumulator.put_off` may take them."""
    most = _most_stacked(rows, columns)
    return min(most, _capacity(IntegerBatch, rows, columns)) if _stacks_integers(rows, columns) else most


def _capacity(kind: type[Batch], rows: int, columns: int) -> int:
    if kind is IntegerBatch:
        # Beside a small sum the stacks are most of the memory, and the integers give way to the floats.
        ceded = min(max(8 * FLOAT_COMPONENTS - rows * columns // (4 * (rows + columns)) * 4, 0), MOST_CEDED)
        most = min(INTEGER_COMPONENTS, max(SMALL_STACK, rows * columns) // (rows + columns))
        return max(FLOAT_COMPONENTS, most - math.ceil(3 * ceded / 5))
    return FLOAT_COMPONENTS


def _stacks_integers(rows: int, columns: int) -> bool:
    """A second stack is not worth its memory for a thin matrix, or for one so long that the stack would be shallow."""
    return min(rows, columns) > THIN and _capacity(IntegerBatch, rows, columns) > FLOAT_COMPONENTS


def stack_bytes(rows: int, columns: int, head_rank: int, is_dense: bool = True, is_cut: bool = True) -> int:
    """What an accumulator takes beside its tiles' dense sums, which it has once its components are more than `few`."""
    floats = 8 * (FLOAT_COMPONENTS + head_rank + PROBES)
    if not _stacks_integers(rows, columns):
        return floats * (rows + columns)
    counted = 5 * _capacity(IntegerBatch, rows, columns) // 3 if is_dense else FLOAT_COMPONENTS  # with what tasks pack
    integers = counted + 8 * (head_rank + PROBES)
    return (floats + integers + is_cut * 4 * (KEPT_COMPONENTS + head_rank)) * (rows + columns)


def closed_bytes(rows: int, columns: int, head_rank: int, tiles: int, is_cut: bool) -> int:
    """What `few` components take until their fold: the factors of the move, and a Gram matrix for each tile's rows."""
    stacked = few(rows, columns)
    factors = 8 * (stacked + PROBES) * (rows + columns) + head_rank * (26 * rows + 34 * columns)
    return factors + 6 * (2 + tiles * is_cut) * (stacked + 3 * head_rank) ** 2


class Accumulator:
    """One round's sum. The same calls give the same bytes, however the work is spread.

    Separate accumulators may run in separate threads, and so may one's tiles once it is closed. No memory is taken
    until the first `add`.
    """

    def __init__(self, head: Head, seed: int, tiles: Iterable[range] | None = None, makes_head: bool = True) -> None:
        """Without `tiles`, all rows are one tile."""
        self.head, self.rows, self._seed = head, range(len(head.b)), seed
        self._shape = (len(head.b), head.a.shape[1])
        tiles = [self.rows] if tiles is None else list(tiles)
        self._span = self.rows if makes_head else lines_around(tiles, self.rows)  # of B, that are stacked
        self._tiles = {rows: TileSum(rows, self._span, self._shape[1]) for rows in tiles}
        self._makes_head, self._is_cut = makes_head, self.rows not in self._tiles
        self._outline: Outline | None = None
        self._pulls = Pulls()
        self._batches: dict[type[Batch], Batch] = {}
        self._components, self._most_stacked = 0, _most_stacked(*self._shape)
        self._put_off, self._put_off_components = deque[Callable[[], Site]](), 0
        self._total_weight, self._closing = 0, Once[None]()  # from the close until the sites are all stacked
        self._is_closed = False
        self._closed: Closed | None = None  # until the head is made
        self._next_head, self._basis = Once[Head](), Once[Array]()
        self._scales = 0.0, 0.0  # the shared step and the lag for which the head was made

    def add(self, factors: Factors | Counts, weight: int, spread: Spread = map) -> None:
        """Count `weight` times a site's update. The factors are not needed after the call."""
        self.add_all([(factors, weight)], spread)

    def add_all(self, sites: Iterable[Site], spread: Spread = map) -> None:
        """Like `add` for each in turn, in far fewer native calls."""
        self._catch_up()
        self._add(sites, spread)

    def put_off(self, decode: Callable[[], Site], rank: int) -> None:
        """Like `add`, but the site is decoded and stacked only when the sum is used, perhaps in another process.

        All sites together must have no more than `most_put_off` components.
        """
        self._put_off.append(decode)
        self._put_off_components += rank

    def _catch_up(self) -> None:
        put_off = self._put_off
        del self._put_off  # After an error, no second try can go on without a site.
        while put_off:
            self._add([put_off.popleft()()], map)
        if self._total_weight:
            self._close()
        self._put_off = put_off

    def _add(self, sites: Iterable[Site], spread: Spread) -> None:
        for kind, run in groupby(map(self._in_a_form_to_stack, sites), self._kind_of_batch):
            if kind not in self._batches:
                capacity = self._put_off_components if self._total_weight else _capacity(kind, *self._shape)
                self._batches[kind] = kind(self._cropped(self.head), self._probes(), capacity)
            batch, fitting = self._batches[kind], list[Site]()
            room = batch.capacity - batch.depth
            for factors, weight in run:
                if factors.rank > room:
                    self._stack(batch, fitting)
                    self._make_room(batch, factors.rank, spread)
                    fitting, room = [], batch.capacity - batch.depth
                fitting.append((factors, weight))
                room -= factors.rank
            self._stack(batch, fitting)

    def _in_a_form_to_stack(self, site: Site) -> Site:
        factors, weight = site
        if isinstance(factors, Factors) or (
            _integers.IS_AVAILABLE and _stacks_integers(*self._shape) and factors.units.weight == weight
        ):
            return site
        return factors.factors(self.head), weight

    def _kind_of_batch(self, site: Site) -> type[Batch]:
        return IntegerBatch if isinstance(site[0], Counts) else FloatBatch

    def _stack(self, batch: Batch, sites: Sequence[Site]) -> None:
        batch.stack([(self._cropped(factors), weight) for factors, weight in sites])
        for factors, weight in sites:
            self._components += factors.rank
            if isinstance(factors, Factors):  # Counts start from the head itself.
                self._pulls.add(factors, weight)
            if self._makes_head and self._is_cut and not self._total_weight:  # A stacked sum needs no outline.
                self._outline = self._outline or Outline(self.head)
                self._outline.add(factors, weight)

    def _cropped(self, factors: Adapter) -> Adapter:
        if self._span == self.rows:
            return factors
        rows = slice(self._span.start, self._span.stop)
        return replace(factors, b=factors.b[:, rows].copy() if isinstance(factors, Counts) else factors.b[rows])

    def _make_room(self, batch: Batch, rank: int, spread: Spread) -> None:
        if isinstance(batch, FloatBatch) and self._components + rank <= self._most_stacked:
            batch.resize(self._most_stacked)
            return
        self._most_stacked = -1
        add_products = partial(multiply, batch.products_for_room(), list(self._tiles.values()), spread)
        list(spread(operator.call, [add_products, batch.finish]))
        batch.clear()
        if isinstance(batch, FloatBatch) and batch.capacity > FLOAT_COMPONENTS:
            batch.resize(FLOAT_COMPONENTS)

    @property
    def can_move(self) -> bool:
        """Whether it is open, and stacks only the rows that its remaining tiles and head need, as a new sum would."""
        span = self.rows if self._makes_head else lines_around(list(self._tiles), self.rows)
        return span == self._span and not (self._put_off or self._is_closed)

    def stage(self) -> Stage:
        stacks = [
            Stack(kind is IntegerBatch, one.capacity, one.depth, one.sealed) for kind, one in self._batches.items()
        ]
        is_dense = any(tile.is_dense for tile in self._tiles.values())
        outline = self._outline.stage() if self._outline else None
        return Stage(self._components, self._most_stacked, self._pulls.starts, stacks, is_dense, outline)

    def arrays(self) -> list[Array]:
        """Views of what belongs to its `stage`."""
        arrays = [array for batch in self._batches.values() for array in batch.arrays()]
        arrays += self._outline.arrays() if self._outline else ()
        return arrays + [tile.total() for tile in self._tiles.values() if tile.is_dense]

    def go_on_from(self, stage: Stage) -> None:
        """For a sum that was made like the other, and has no sites. Its `arrays` must then get the other's values."""
        self._components, self._most_stacked, self._pulls = stage.components, stage.most_stacked, Pulls(stage.starts)
        for stack in stage.stacks:
            kind: type[Batch] = IntegerBatch if stack.is_of_integers else FloatBatch
            batch = self._batches[kind] = kind(self._cropped(self.head), self._probes(), stack.capacity)
            batch.depth, batch.sealed = stack.depth, stack.sealed
        if stage.outline:
            self._outline = Outline(self.head)
            self._outline.go_on_from(*stage.outline)
        for tile in self._tiles.values() if stage.is_dense else ():
            tile.total()

    def drop(self, tile: range) -> None:
        self._tiles.pop(tile, None)

    def drop_head(self) -> None:
        self._makes_head, self._outline, self._closed = False, None, None

    @property
    def is_stacked(self) -> bool:
        """Whether the stacks hold every site so far, so that no sum is dense."""
        return self._components <= self._most_stacked

    def close(self, total_weight: int) -> None:
        """End the sum. `total_weight` includes the sites that left this matrix out."""
        self._total_weight, self._is_closed = total_weight or 1, True
        if not self._put_off:
            self._close()

    def _close(self) -> None:
        sums = self.head, list(self._batches.values()), self._span, self._pulls, self._total_weight, self._probes()
        closed, self._batches, self._total_weight = Closed(*sums, self.is_stacked, list(self._tiles)), {}, 0
        self._outline = None if self.is_stacked else self._outline
        self._closed = closed if self._makes_head else None
        for tile in self._tiles.values():
            tile.closed = closed

    def next_head(self, shared_step: float, spread: Spread = map, lag: float = 0.0) -> Head:
        """The leading components of the head plus the mean. It uses the tiles whose means have not been taken.

        With a `lag`, which is the norm of what a deferred start may lack, `basis` must follow.
        """

        def make() -> Head:
            self._closing.get(self._catch_up)
            closed, outline, tiles = self._closed, self._outline, list(self._tiles.values())
            if closed is None or not (self._is_cut or tiles):
                raise ValueError("this sum is open, or has given up what its head needs")
            following = closed.next_head(outline, tiles, self._seed, shared_step, lag, spread)
            self.drop_head()
            self._closed, self._scales = closed if lag else None, (shared_step, lag)
            return following

        return self._next_head.get(make)

    def basis(self, following: Head, spread: Spread = map) -> Array:
        """For the spills beside the next head, with any signs. It has no components if none are needed, or none pay."""

        def make() -> Array:
            closed, self._closed = self._closed, None
            if closed is None or not self._scales[1]:
                return np.empty((0, self._shape[1]), np.int8)
            return closed.basis(following, list(self._tiles.values()), self._seed, *self._scales, spread)

        return self._basis.get(make)

    def complete(self, tile: range, spread: Spread = map) -> Mean:
        """Like `mean`, which may still follow. The next head can still use the tile."""
        self._closing.get(self._catch_up)
        return self._tiles[tile].mean(spread)

    def mean(self, tile: range, spread: Spread = map) -> Mean:
        """Once for each tile, whose memory then belongs to its mean."""
        self._closing.get(self._catch_up)
        return self._tiles.pop(tile).mean(spread)

    def _probes(self) -> Float64Matrix:
        """For a standard normal x, the mean of |E x|^2 is the square of E's Frobenius norm."""
        return np.random.default_rng([self._seed, PROBES]).standard_normal((PROBES, self._shape[1]))

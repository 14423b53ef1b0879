"""Makes a shard's result without any dense work, which is left to its fold. No I/O. journal/fold.md has the reasons."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from exactmerge.arithmetic.blocks import Spread
from exactmerge.arithmetic.grid import is_worth_deferring, typical_step
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.spills.baseline import Baseline
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import FLOATS, Array, Head
from exactmerge.codec.deferring import allowed_lag, baseline_of, defer_tile
from exactmerge.codec.shard import spill_piece
from exactmerge.formats.manifest import Against, Result
from exactmerge.formats.shards import Shard
from exactmerge.server.merger.packing import PackedResult, Parent, coded_head, pack_deferred
from exactmerge.server.merger.results import Earlier, RecordedHead, sources

# Up to this, a matrix's dense work is too little to defer, and is done in a worker process.
SMALL_WEIGHTS = 1 << 21
# A spill from a dense sum takes a core 90 ns a weight. It saves a clinic's link 4 ns, and the nodes 0.1 ns a site.
DENSE_SPILL_NS, LINK_NS, SERVING_NS = 90.0, 4.0, 0.1


class Previous(NamedTuple):
    """What the manifests say of a shard in the newest version."""

    shard: Shard
    number: int  # of the round under way
    parent: Parent
    norms: tuple[float, ...]  # of its matrices as they were created
    published: Result
    exact: Result


def is_large(shard: Shard) -> bool:
    """Whether to defer it can pay."""
    return any(
        shape.rows * shape.columns > SMALL_WEIGHTS
        and is_worth_deferring(shape.rows, shape.columns, FLOATS[shape.start_dtype])
        for shape in shard.shapes
    )


def dense_spills_pay(cores: int, sites: int) -> bool:
    """On a cluster of so many cores. Otherwise a dense sum is deferred only if its move needs no spill."""
    return cores * LINK_NS + sites * SERVING_NS > DENSE_SPILL_NS


def has_a_grid_to_lend(previous: Previous) -> bool:
    exact = previous.exact
    return exact.base == previous.parent.original and bool(exact.grid.size or not exact.residual.size)


def baselines(earlier: Earlier, heads: Mapping[int, Head], spread: Spread = map) -> list[Baseline]:
    """One for each tile, or none if any cannot be deferred. `heads` is by matrix."""
    found = []
    for source, shape in zip(sources(earlier), earlier.shard.shapes, strict=False):
        tile, dtype = source.tile, FLOATS[shape.start_dtype]
        stored = source.original, source.residual, source.own_grid()
        rows = Head(heads[tile.matrix].b[tile.slice], heads[tile.matrix].a)
        if (baseline := baseline_of(*stored, rows, dtype, tile.number, spread)) is None:
            return []
        found.append(baseline)
    return found


def make(
    previous: Previous,
    totals: Sequence[Accumulator],
    known: Sequence[Baseline],
    recorded: RecordedHead | None,
    spills_dense_sums: bool,
    spread: Spread = map,
) -> PackedResult | None:
    """None if a start would not keep promise 6. Either way the sums can still be used.

    `known` has a baseline for each of the shard's tiles or, if it has only a head, for any of its matrix's.
    """
    return _make(previous, totals, known, recorded, spills_dense_sums, spread)[0]


def make_part(
    shards: Sequence[tuple[Previous, Sequence[Baseline]]], totals: Sequence[Accumulator], recorded: RecordedHead | None
) -> list[PackedResult | None]:
    """`make` for shards that share their stacked sums, each with its own baselines. The one with the head is first.

    The tiles are taken against that head, so they count only if it is the one that gets recorded.
    """
    of_all, made = [baseline for _, known in shards for baseline in known], []
    for previous, known in shards:
        result, recorded = _make(previous, totals, known or of_all, recorded, False, map)
        made.append(result)
    return made


def _make(
    previous: Previous,
    totals: Sequence[Accumulator],
    known: Sequence[Baseline],
    recorded: RecordedHead | None,
    spills_dense_sums: bool,
    spread: Spread,
) -> tuple[PackedResult | None, RecordedHead | None]:
    """And the head for the matrix's further tiles."""
    shard, heads, bases = previous.shard, list[Head](), list[Array]()
    for at, (matrix, shape, total) in enumerate(zip(shard.heads, shard.shapes, totals, strict=False)):
        step = typical_step(previous.norms[at], shape.rows * shape.columns, FLOATS[shape.start_dtype])
        lag = allowed_lag(known[at : at + 1] if shard.tiles else known, shape.rows, shape.columns, step)
        heads.append(signed(total.next_head(step, spread, lag), matrix, previous.number - 1, previous.number))
        if not (spills_dense_sums or total.is_stacked):
            total.drop_head()  # and so its basis
        bases.append(total.basis(heads[-1], spread))
    means, spills = [], []
    for at, tile in enumerate(shard.tiles):
        head, basis = (recorded.head, recorded.basis) if recorded else (heads[at], bases[at])
        means.append(mean := totals[at].complete(tile.rows, spread))
        spill = defer_tile(known[at], mean.move(head), Head(head.b[tile.slice], head.a), basis, spread)
        if spill is None:
            return None, recorded
        spills.append(spill)
    made = pack_deferred(
        [coded_head(head, total.head) for head, total in zip(heads, totals, strict=False)],
        spill_piece(bases, spills),
        [(mean.norm, mean.error) for mean in means],
        previous.published,
        previous.exact,
        recorded.against if recorded else None,
    )
    if not shard.tiles:
        recorded = RecordedHead(heads[0], Against(shard.number, made.result.head_id), previous.parent, bases[0])
    return made, recorded

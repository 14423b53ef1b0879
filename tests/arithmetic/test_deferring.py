"""Versions that are published before their fold: the spill, the check of their starts, and the fold."""

import math
import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.deferring import Matrix, mean_update, sites_of
from exactmerge.arithmetic.grid import Shared
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.rounding import fold_tail
from exactmerge.arithmetic.spills import baseline as baselines
from exactmerge.arithmetic.spills.checking import claim_for, keeps_promise
from exactmerge.arithmetic.spills.lag import Spilled, spill_for
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.grams import Thin
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head
from exactmerge.bench.load.workload import Workload
from exactmerge.codec.deferring import baseline_of, defer_tile
from exactmerge.codec.finishing import fold_tile
from exactmerge.codec.residual import decode_residual
from exactmerge.flow.memory import deferring_bytes, sum_bytes
from exactmerge.formats import layout as layouts
from tests.arithmetic import twin
from tests.arithmetic.common.deferring import small_matrix, some_sites
from tests.arithmetic.twin import size, trained, wide

FLOAT16 = np.dtype(np.float16)
EVERY_START = range(17)


def next_move(matrix, sites, published=None):
    """The next round, as far as its spill."""
    (tile,), total = matrix.tiles, Accumulator(matrix.head, 9)
    total.add_all(sites)
    total.close(sum(weight for _, weight in sites))
    head = total.next_head(matrix.step, lag=tile.baseline.lag)
    return head, total.basis(published or head), total.mean(total.rows).move(published or head)


def aged(rng, **options):
    matrix = small_matrix(rng, **options)
    for _ in range(4):
        matrix.advance(some_sites(rng, matrix.head, 2e-4))
    return matrix


@pytest.mark.parametrize("move", [3e-5, 1.5e-4])
def test_errors_stay_within_the_promises_for_500_deferred_rounds(move):
    rng = np.random.default_rng(1)
    matrix = small_matrix(rng, (96, 128))
    (tile,), travelled, offs = matrix.tiles, 0.0, []
    exact = wide(tile.original)
    for number in range(500):
        sites = some_sites(rng, matrix.head, move)
        exact += (update := mean_update(sites, matrix.head))
        travelled += size(update)
        matrix.advance(sites)
        assert size(matrix.merged(tile) - exact) <= 1e-6 * travelled
        offs.append(matrix.units_off([number % 17, 16]))
    assert sum(matrix.figures["deferred"].values()) >= 490
    assert max(offs) <= 1
    assert np.mean(offs[-100:]) <= 1.02 * np.mean(offs[20:120])


@pytest.mark.parametrize(("move", "has_spill"), [(3e-5, False), (1.5e-4, True)])
def test_the_pilots_rounds_are_deferred_by_a_sample(move, has_spill):
    work = Workload(8, ((1024, 1024),), move, 1, rank=16, weight_sigma=0.4, age=20)
    matrix = Matrix(work.base(0), first_head(1024, 1024, 64, 0), BFLOAT16)
    for number in (1, 2, 3):
        matrix.advance(sites_of(work, number, matrix.head))
    (tile,) = matrix.tiles
    assert tile.is_deferred
    assert not tile.baseline.is_whole
    assert (matrix.figures["kB spill"][3] > 20) == has_spill
    assert matrix.units_off([0, 16, 64]) <= 0.97


@pytest.mark.parametrize("held", [0, 1, 3])
@pytest.mark.parametrize("crowd", [0, 60], ids=["stacked", "dense"])
def test_tiles_on_other_nodes_spill_on_the_heads_basis(held, crowd):
    rng = np.random.default_rng(2)
    matrix = small_matrix(rng, (384, 200), tiles=3, held=held)
    for _ in range(5):
        light = [(site, 1) for site, _ in some_sites(rng, matrix.head, 1e-4, [8] * crowd or [1])]
        matrix.advance(some_sites(rng, matrix.head, 2e-4) + light)
        assert matrix.units_off(EVERY_START) <= 1
    # A node without a dense sum has only the outline, from which a spill would give the heavy sites away.
    assert [tile.spill is not None for tile in matrix.tiles] == [bool(held or not crowd)] * 3


@pytest.mark.parametrize(("count", "is_stacked"), [(24, True), (32, True), (33, False), (60, False)])
def test_a_large_matrix_keeps_32_sites_stacked(count, is_stacked):
    rng = np.random.default_rng(10)
    head = twin.random_head(rng, (2048, 2050))
    sites = [(trained(rng, head, 16, drift=0.1), int(rng.integers(1, 100))) for _ in range(count)]
    mean, exact = twin.merge(sites, head, sum(weight for _, weight in sites)), mean_update(sites, head)
    assert (mean.dense is None) == is_stacked
    assert size(mean.update - exact) < 1e-12 * size(exact)


@pytest.mark.parametrize("shape", twin.SHAPES, ids=str)
def test_a_thin_product_has_its_norm_and_its_svd(shape):
    rng = np.random.default_rng(11)
    pairs = [(rng.standard_normal((shape[0], rank)), rng.standard_normal((rank, shape[1]))) for rank in (70, 1, 19)]
    thin, dense, vectors = Thin.of(shape, pairs), sum(b @ a for b, a in pairs), rng.standard_normal((3, shape[1]))
    assert thin.products().sum() == pytest.approx(size(dense) ** 2)
    assert thin.of_rows(range(shape[0] // 2 + 1)).products().sum() == pytest.approx(
        size(dense[: shape[0] // 2 + 1]) ** 2
    )
    assert thin.left.mixed(thin.right.against(vectors.T).T) == pytest.approx(vectors @ dense.T)
    spectrum, every = thin.spectrum(), slice(min(*shape, 90))
    assert spectrum.squares[every] == pytest.approx(np.linalg.svd(dense, compute_uv=False)[every] ** 2, rel=0.02)
    assert size(spectrum.columns(every, np.ones(every.stop)) @ spectrum.rows(every) - dense) < 1e-6 * size(dense)


def test_a_dense_move_of_full_rank_is_given_no_svd(monkeypatch):
    rng = np.random.default_rng(13)
    matrix = small_matrix(rng, (1536, 1536))
    monkeypatch.delattr("exactmerge.arithmetic.spills.basis.randomized_svd")
    head, basis, move = next_move(matrix, some_sites(rng, matrix.head, 3e-2, [16] * 300))
    assert defer_tile(matrix.tiles[0].baseline, move, head, basis) is None


def test_a_spill_is_the_same_however_the_mean_was_shared_among_sites():
    """Their components are equally strong and orthogonal, so an SVD could well return each site's own."""
    rng = np.random.default_rng(3)
    matrix = small_matrix(rng, (400, 500))
    b, a = np.linalg.qr(rng.standard_normal((400, 40))).Q * 0.2, np.linalg.qr(rng.standard_normal((500, 40))).Q.T
    mix, found, published = np.linalg.qr(rng.standard_normal((40, 40))).Q, [], None
    for left, right in ((b, a), (b @ mix, mix.T @ a)):
        parts = [(left[:, own].astype(np.float32), right[own].astype(np.float32)) for own in np.split(np.arange(40), 2)]
        sites = [(Factors(np.ascontiguousarray(one), other, 1.0, 0), 1) for one, other in parts]
        head, basis, move = next_move(matrix, sites, published)
        published, spill = head, spill_for(move, basis, matrix.tiles[0].baseline.lag).spill
        found.append([wide(head.a), wide(spill.a), wide(spill.b)])
        for rows in (wide(head.a), wide(spill.a)):
            assert 0.3 < (size(rows @ right[:20].T) / size(rows)) ** 2 < 0.7
    for one, other in zip(*found, strict=True):  # But for float32's rounding, the two means are the same.
        assert size(one - other) < 0.1 * size(one)


@pytest.mark.parametrize("dtype", [BFLOAT16, FLOAT16], ids=str)
def test_the_terms_add_up_to_the_errors_of_the_starts_that_sites_make(dtype, instruction_set):
    rng = np.random.default_rng(4)
    matrix = aged(rng, dtype=dtype)
    (tile,), sites = matrix.tiles, some_sites(rng, matrix.head, 1e-4)
    head, basis, move = next_move(matrix, sites)
    baseline, spilled = tile.baseline, spill_for(move, basis, tile.baseline.lag)
    (draws,), claim = baseline.batches, claim_for(baseline, move, head, spilled)
    terms = claim.sums(draws, np.ones(len(draws)))[0]

    matrix.head, tile.spill, tile.shared = head, spilled.spill, tile.shared._replace(grid=tile.grid)
    tile.residual = fold_tile(tile.original, tile.residual, tile.grid, move, head, dtype, 0).pieces["residual"]
    merged = matrix.merged(tile)
    squares = (size(merged) / twin.units_off(2 * merged, merged, dtype)) ** 2
    errors = np.array([size(matrix.start(tile, rank) - merged) ** 2 for rank in EVERY_START])
    assert spilled.spill
    assert terms + baseline.errors - baseline.squares == pytest.approx(errors - squares, abs=1e-4 * squares)
    assert (claim.limits <= baseline.squares - baseline.errors).all()


@pytest.mark.parametrize("move", [1e-5, 1e-3, 0.1])
@pytest.mark.parametrize("is_uneven", [False, True])
def test_no_term_is_over_its_bound_and_their_known_parts_cancel(move, is_uneven):
    rng = np.random.default_rng(5)
    matrix = aged(rng, shape=(64, 80))
    sites = some_sites(rng, matrix.head, move, [2, 2])
    if is_uneven:
        sites = [(replace(site, b=site.b * np.float32(np.arange(64) == 3)[:, None] * 9), n) for site, n in sites]
    head, basis, move = next_move(matrix, sites)
    whole, spilled = matrix.tiles[0].baseline, spill_for(move, basis, matrix.tiles[0].baseline.lag)
    exact, sampled = (claim_for(one, move, head, spilled) for one in (whole, replace(whole, is_whole=False)))
    (draws,), ones = whole.batches, np.ones(64 * 80)
    for at in range(64 * 80):
        assert sampled.sums(draws[at : at + 1], ones[:1])[0].max() <= sampled.top * whole.floor * draws["bound"][at]
    spare, less = (claim.limits - claim.sums(draws, ones)[0] for claim in (exact, sampled))
    assert (less <= spare + 1e-9 * np.abs(spare)).all()
    assert less == pytest.approx(spare, rel=0.01, abs=0.01 * whole.squares)


def test_entries_are_drawn_by_their_bounds_in_every_batch():
    rng = np.random.default_rng(6)
    original = (0.02 * rng.standard_normal((1200, 1001))).astype(BFLOAT16)
    original[601, 3], original[1100:] = 20, original[1100:] * 3  # The first guess of the total misses that weight.
    found = baseline_of(original, b"", None, first_head(1200, 1001, 1, 0), BFLOAT16, 0)
    assert baselines.LEAST_DRAWS < sum(len(draws) for draws in found.batches) < baselines.MOST_DRAWS
    sizes, units = np.abs(wide(original)) / 128, np.ldexp(1 / 256, np.frexp(wide(original))[1])
    chances = ((sizes**2 + units**2 / 2) / found.floor + 1).ravel() / found.bounds
    assert chances.sum() == pytest.approx(1)
    for draws in found.batches:
        for part in (range(601 * 1001 + 3, 601 * 1001 + 4), range(1100 * 1001, 1200 * 1001), range(500_000)):
            expected = len(draws) * chances[part.start : part.stop].sum()
            count = np.count_nonzero((part.start <= draws["position"]) & (draws["position"] < part.stop))
            assert abs(count - expected) < 7 * math.sqrt(expected)


@pytest.mark.parametrize("shape", [(200, 264), (512, 768)], ids=["whole", "sampled"])
@pytest.mark.parametrize("entries", [1, 100, None])
def test_a_lag_that_breaks_the_promise_is_refused_however_few_entries_have_it(shape, entries):
    rng = np.random.default_rng(7)
    matrix = aged(rng, shape=shape)
    (tile,), total = matrix.tiles, Accumulator(matrix.head, 0)
    b, a = np.zeros((shape[0], 1), np.float32), np.zeros((1, shape[1]), np.float32)
    b[: entries and 1], a[:, :entries] = 1, 1
    total.add(Factors(b, a, 0.6 * math.sqrt(tile.baseline.squares) / size(b) / size(a), 0), 1)
    total.close(1)
    move = total.mean(total.rows).move(matrix.head)
    assert defer_tile(tile.baseline, move, matrix.head, np.empty((0, shape[1]), np.int8)) is None


@pytest.mark.parametrize("is_aligned", [False, True])
def test_a_lag_that_is_slight_alone_is_refused_if_it_lies_along_the_grids_error(is_aligned):
    """The dither is public, so a site can know that error. To add the squares would let both of these pass."""
    rng = np.random.default_rng(15)
    matrix = aged(rng, shape=(512, 768))
    (tile,), total = matrix.tiles, Accumulator(matrix.head, 0)
    on_grid = fold_tail(Shared(tile.original, tile.grid), None, 0, np.dtype(np.float64), 0) - wide(tile.original)
    along = decode_residual(tile.residual, (512, 768)) - on_grid
    lag = along if is_aligned else along * rng.choice([-1, 1], along.shape)
    lag = (lag * (0.2 * math.sqrt(tile.baseline.squares) / size(lag))).astype(np.float32)
    for own in np.split(np.arange(768), 3):
        total.add(Factors(lag[:, own].copy(), np.eye(768, dtype=np.float32)[own], 3.0, 0), 1)
    total.close(3)
    move = total.mean(total.rows).move(matrix.head)
    assert not tile.baseline.is_whole
    assert (defer_tile(tile.baseline, move, matrix.head, np.empty((0, 768), np.int8)) is None) == is_aligned


def test_a_head_whose_starts_round_too_coarsely_is_not_deferred():
    """It cancels the weights, whose units are then far smaller than those of a site's frozen part."""
    rng = np.random.default_rng(8)
    head = twin.random_head(rng, (300, 400), 4, norm=5.0)
    original = (1e-3 * rng.standard_normal((300, 400)) - twin.product(head)).astype(BFLOAT16)
    baseline, total = baseline_of(original, b"", None, head, BFLOAT16, 0), Accumulator(head, 0)
    total.close(1)
    assert not keeps_promise(baseline, total.mean(total.rows).move(head), head, Spilled(None, 0.0, 0.0))


@pytest.mark.parametrize("scale", [0.0, 1e-40, 1e-12, 1.0, 1e4, 1e15, 1e30])
@pytest.mark.parametrize("dtype", [BFLOAT16, FLOAT16], ids=str)
@pytest.mark.parametrize("erases", [False, True])
def test_a_fold_keeps_the_exact_residual_whatever_the_head(scale, dtype, erases):
    rng = np.random.default_rng(9)
    matrix = aged(rng, shape=(40, 48), dtype=dtype)
    (tile,), total = matrix.tiles, Accumulator(matrix.head, 0)
    change = (-matrix.merged(tile) if erases else rng.standard_normal((40, 48))).astype(np.float32)
    total.add(Factors(change, np.eye(48, dtype=np.float32), scale, 0), 1)
    total.close(1)
    head = Head((wide(matrix.head.b) * max(scale, 1e-9)).astype(BFLOAT16), matrix.head.a)
    move, expected = total.mean(total.rows).move(head), matrix.merged(tile) + scale * wide(change)
    done = fold_tile(tile.original, tile.residual, tile.grid, move, head, dtype, 0)
    found = wide(tile.original) + decode_residual(done.pieces["residual"], (40, 48)) + twin.product(head)
    assert size(found - expected) <= 1e-6 * scale * size(change) + 1e-15
    assert "base" not in done.pieces
    assert done.grid or not done.baseline


@pytest.mark.parametrize(("count", "heavy"), [(32, 32), (34, 18)], ids=["stacked", "dense"])
def test_deferring_takes_no_more_memory_than_the_plan_has_for_it(count, heavy):
    rng, shape = np.random.default_rng(12), (2560, 2048)
    head = twin.random_head(rng, shape, 64, 10.0)
    matrix, total = Matrix(rng.normal(0, 0.02, shape).astype(BFLOAT16), head, BFLOAT16), Accumulator(head, 1)
    baseline = matrix.tiles[0].baseline
    total.add_all((trained(rng, head, 16, 1.0, drift=0.3), 100 if at < heavy else 1) for at in range(count))
    total.close(100 * heavy)
    mean = total.complete(total.rows)
    tracemalloc.start()
    try:
        basis = total.basis(head := total.next_head(0.0, lag=baseline.lag / 3))
        assert defer_tile(baseline, mean.move(head), head, basis)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    (shard,) = Workload(1, (shape,), 0, 0).layout.shards
    assert len(basis) > 13 * heavy
    assert deferring_bytes(shard) / 4 < peak_bytes <= deferring_bytes(shard)


@pytest.mark.parametrize(
    ("shape", "tiles", "rank"), [((2048, 2560), 1, 64), ((2560, 2048), 1, 256), ((2048, 2560), 2, 256)], ids=str
)
def test_stacked_sums_wait_for_their_fold_in_the_memory_that_the_plan_has_for_them(shape, tiles, rank):
    rng, spec = np.random.default_rng(14), layouts.Matrix("key", "module", "linear", "BF16", *shape)
    layout = layouts.Layout((), (), (spec,), max_rank=rank).sharded(tile_weights=math.prod(shape) // tiles)
    head, rows = twin.random_head(rng, shape, rank, 10.0), [tile.rows for tile in layout.tiles_of(0)]
    sites = [(trained(rng, head, rank, 0.3, scale=3.0), 1) for _ in range(256 // rank)]
    tracemalloc.start()
    try:
        total = Accumulator(head, 1, rows)
        total.add_all(sites)
        total.close(len(sites))
        total.basis(following := total.next_head(0.0, lag=1.0))
        for own in rows:
            spill_for(total.complete(own).move(following), np.empty((0, shape[1]), np.int8), 1.0)
        kept_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert len(rows) == tiles
    assert 0.8 < kept_bytes / sum_bytes(layout.shards, is_dense=False) <= 1

"""Sums by tiles, the next head from the factors, and the residual's move."""

import pickle
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.sums.accumulate import Accumulator, few, stack_bytes
from exactmerge.arithmetic.sums.counts import Counts
from exactmerge.arithmetic.types import Factors, Head
from tests.arithmetic import twin
from tests.arithmetic.common.accumulate import any_site
from tests.arithmetic.common.counts import counted
from tests.arithmetic.common.head import assert_publishable
from tests.arithmetic.twin import product, random_head, size, trained

SHAPE, RANK = (523, 701), 8
TILES = [range(128), range(128, 131), range(131, 400), range(400, 523)]


def any_sites(rng, head, count, kind="floats", step=0.05):
    def one(number):
        weight, rank = 1 + int(rng.lognormal(7, 1.2)), int(rng.choice([4, 8, 11]))
        if kind == "counts" or (kind == "mixed" and number % 2):
            return counted(rng, head, rank, weight, size=step / 50)
        start_rank = 0 if kind == "fresh" else None
        return trained(rng, head, rank, step, rng.choice([2.0, 1.5]), start_rank=start_rank, drift=step), weight

    return [one(number) for number in range(count)]


def summed(sites, head, tiles=TILES, spread=map, **options):
    total = Accumulator(head, 1, tiles=tiles, **options)
    total.add_all(sites, spread)
    total.close(sum(weight for _, weight in sites))
    return total


def exact_mean(sites, head):
    plain = [(one.factors(head) if isinstance(one, Counts) else one, weight) for one, weight in sites]
    return twin.mean(plain, head, sum(weight for _, weight in sites))


def in_strips(move, residual):
    values = residual.copy()
    for first in range(0, len(values), 50):
        move.apply(slice(first, first + 50), values[first : first + 50], values[first : first + 50])
    return values


@pytest.mark.parametrize("kind", ["floats", "counts", "mixed", "fresh"])
@pytest.mark.parametrize(
    ("count", "norm", "step"), [(3, 0, 0.05), (3, 1, 0.05), (3, 1, 1e-5), (300, 1, 0.2), (40, 0, 0.1)]
)
def test_each_tile_moves_by_its_own_exact_mean(instruction_set, kind, count, norm, step):
    rng = np.random.default_rng(count)
    head, residual = random_head(rng, SHAPE, RANK, norm), 1e-4 * rng.standard_normal(SHAPE)
    sites = any_sites(rng, head, count, kind, step)
    total, update = summed(sites, head), exact_mean(sites, head)
    following = signed(summed(sites, head, ()).next_head(1e-4), 0, 1, 2)
    assert_publishable(following, SHAPE, RANK)
    expected = residual + product(head) + update - product(following)
    for tile in TILES:
        mean = total.mean(tile)
        found = in_strips(move := mean.move(following), residual[tile])
        error = size(found - expected[tile]) / size(update[tile])
        assert mean.norm == pytest.approx(size(update[tile]), rel=1e-6)
        assert error <= mean.error < 1.01e-7
        assert not (found % move.step).any()


@pytest.mark.parametrize("count", [1, 30])
def test_tiles_whose_update_is_zero_tiny_or_cancelled_keep_the_promise_by_themselves(count):
    rng = np.random.default_rng(2)
    head, sites = first_head(*SHAPE, RANK, 0), []
    for _ in range(count):
        b, a = (rng.standard_normal(shape, np.float32) for shape in ((SHAPE[0], 8), (8, SHAPE[1])))
        b[TILES[0]], b[TILES[1]] = 0, 1e-20 * b[TILES[1]]
        other = b.copy()
        other[TILES[2]] *= np.float32(-0.9999)
        sites += [(Factors(b, a, 1.0, 0), 3), (Factors(other, a, 1.0, 0), 3)]
    total, update = summed(sites, head), exact_mean(sites, head)
    following = total.next_head(1e-4)
    means = [total.mean(tile) for tile in TILES]
    for tile, mean in zip(TILES, means, strict=True):
        merged = in_strips(mean.move(following), np.zeros_like(update[tile])) + product(following)[tile]
        assert size(merged - update[tile]) <= 1.01e-7 * size(update[tile])


def test_an_untrained_tile_moves_only_if_its_head_does():
    rng = np.random.default_rng(3)
    head, other = random_head(rng, SHAPE, RANK), random_head(rng, SHAPE, RANK)
    total = summed([(trained(rng, head, 8, step=0, drift=0), 5)] * 50, head)
    assert total.next_head(1e-4) is head
    mean = total.mean(TILES[2])
    assert mean.move(signed(head, 0, 1, 2)).is_zero
    moved = mean.move(other).whole(None)
    assert size(moved - (product(head) - product(other))[TILES[2]]) < 1e-15


@pytest.mark.parametrize("count", [4, 300])
def test_a_tile_has_the_same_bytes_whatever_else_its_node_holds_and_on_any_threads(count):
    rng = np.random.default_rng(5)
    head = random_head(rng, SHAPE, RANK)
    sites = any_sites(rng, head, count, "mixed")
    following = summed(sites, head, ()).next_head(1e-4)
    alone = [summed(sites, head, [tile], makes_head=False).mean(tile).move(following).whole(None) for tile in TILES]
    with ThreadPoolExecutor(4) as tiles, ThreadPoolExecutor(4) as blocks:
        total = Accumulator(head, 1, tiles=TILES)
        total.add_all(sites[: count // 2], blocks.map)
        total.drop(TILES[0])
        total.add_all(sites[count // 2 :], blocks.map)
        total.close(sum(weight for _, weight in sites))
        total = pickle.loads(pickle.dumps(total))
        together = list(tiles.map(lambda tile: total.mean(tile, blocks.map).move(following).whole(None), TILES[1:]))
    assert all(map(np.array_equal, together, alone[1:]))
    assert np.array_equal(product(total.next_head(1e-4)), product(following))


def peak_bytes(work):
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_few_sites_need_no_dense_sum():
    rng, shape = np.random.default_rng(6), (4096, 4096)
    head, strip = random_head(rng, shape, 16), np.empty((64, 4096))
    sites = [(trained(rng, head, 16), 1) for _ in range(8)]

    def merge():
        total = summed(sites, head, None)
        following = total.next_head(1e-4)
        total.mean(total.rows).move(following).apply(slice(64), None, strip)

    assert few(*shape) >= 8 * 16
    assert peak_bytes(merge) < 3 * 4096**2


def test_an_open_sum_keeps_to_its_stated_memory():
    rng, shape = np.random.default_rng(7), (2048, 3000)
    head = random_head(rng, shape, 64)
    sites = [counted(rng, head, 64, 3), (trained(rng, head, 64), 3)] * 40
    assert 0.7 < (peak_bytes(lambda: summed(sites, head, [range(64)])) - 8 * 64 * 3000) / stack_bytes(*shape, 64) < 1


def left_by(following, sites, head):
    """What a head leaves to the residual, and the least that any could."""
    target = product(head) + exact_mean(sites, head)
    best = np.hypot(np.linalg.norm(np.linalg.svdvals(target)[head.rank :]), 2**-8 * size(target))
    return size(target - product(following)), best


@pytest.mark.parametrize("kind", ["floats", "counts", "mixed"])
@pytest.mark.parametrize("norm", [0, 1])
@pytest.mark.parametrize("count", [1, 5, 20, 400])
def test_the_head_from_the_factors_leaves_little_more_than_the_best(kind, norm, count):
    rng = np.random.default_rng(8)
    head = random_head(rng, SHAPE, RANK, norm)
    sites = any_sites(rng, head, count, kind, step=0.3)
    left, best = left_by(summed(sites, head, ()).next_head(0.0), sites, head)
    assert left < 1.12 * best


@pytest.mark.parametrize("drift", [0.3, 2.0])
def test_what_many_small_sites_share_goes_into_the_head(drift):
    rng = np.random.default_rng(9)
    head = random_head(rng, SHAPE, RANK)
    common = trained(rng, head, RANK, step=0.5, drift=drift)
    sites = [(replace(common, b=common.b * np.float32(rng.uniform(0.9, 1.1))), 1) for _ in range(400)]
    left, best = left_by(summed(sites, head, ()).next_head(0.0), sites, head)
    assert left < 1.05 * best


def test_a_heavy_site_with_a_fresh_adapter_goes_into_the_head_whenever_it_comes():
    rng = np.random.default_rng(10)
    head = first_head(*SHAPE, RANK, 0)
    sites = any_sites(rng, head, 200)
    sites.insert(100, (trained(rng, first_head(*SHAPE, RANK, 1), RANK, 0.1, start_rank=0), 10**6))
    left, best = left_by(summed(sites, head, ()).next_head(0.0), sites, head)
    assert left < 1.05 * best


@pytest.mark.parametrize("tiles", [(), TILES[:1]])
@pytest.mark.parametrize(("count", "rank", "weight"), [(8, 256, 12), (100, 64, 30)])
def test_a_head_shows_no_more_of_the_heaviest_site_than_the_mean_does(count, rank, weight, tiles):
    rng = np.random.default_rng(14)
    head = first_head(*SHAPE, rank, 0)
    sites = [(trained(rng, head, rank, start_rank=0, drift=1), 10 if at else weight) for at in range(count)]
    own, mean = twin.update(sites[0][0], head), exact_mean(sites, head)
    shown = product(summed(sites, head, tiles).next_head(0.0))
    assert np.vdot(shown, own) <= 1.1 * np.vdot(mean, own) / size(mean) * size(shown)


def test_what_an_outline_lacks_is_taken_from_the_tiles_at_hand():
    """Fresh adapters have no mean factors, but each has seen its own projection of one gradient."""
    rng = np.random.default_rng(13)
    head, gradient = first_head(*SHAPE, RANK, 0), product(random_head(rng, SHAPE, RANK)).astype(np.float32)
    sites = [(Factors(gradient @ a.T, a, 1.0, 0), 1) for a in rng.standard_normal((300, 8, SHAPE[1]), np.float32)]
    (none, best), (some, _), (every, _) = (
        left_by(summed(sites, head, tiles).next_head(0.0), sites, head) for tiles in ((), TILES[::2], TILES)
    )
    assert every < 1.05 * best < some < 0.6 * none


@pytest.mark.parametrize("most", [2, 100])
def test_sites_that_rescale_their_components_cannot_inflate_the_head(most):
    rng = np.random.default_rng(11)
    head = random_head(rng, SHAPE, RANK)
    sites = [(trained(rng, head, RANK, 0.3, gauge=most ** rng.uniform(-1, 1)), 1) for _ in range(200)]
    left, _ = left_by(summed(sites, head, ()).next_head(0.0), sites, head)
    assert left < 1.05 * size(exact_mean(sites, head))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("count", [1, 100])
@pytest.mark.parametrize(
    ("value", "scale", "weight"), [(1e13, 1e4, 10**12), (1e11, 1e4, 10**12), (1e-25, 1e-3, 1), (1e-14, 1, 1)]
)
def test_updates_at_the_ends_of_float32_give_a_sound_head_and_exact_tiles(count, value, scale, weight):
    rng = np.random.default_rng(12)
    head = first_head(*SHAPE, RANK, 0)
    b, a = ((value * rng.standard_normal(shape)).astype(np.float32) for shape in [(SHAPE[0], 4), (4, SHAPE[1])])
    sites = [(Factors(b, a, scale, 0), weight)] * count
    total, update = summed(sites, head), exact_mean(sites[:1], head)[TILES[2]]
    following = total.next_head(1e-4)
    assert_publishable(following, SHAPE, RANK)
    moved = total.mean(TILES[2]).move(following).whole(None)
    assert size(moved + product(Head(following.b[TILES[2]], following.a)) - update) <= 1.01e-7 * size(update)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(40))
def test_any_sites_and_tiles_keep_the_promise_over_rounds(seed):
    rng = np.random.default_rng(seed)
    shape = tuple(int(side) for side in 10 ** rng.uniform(rng.choice([0, 2.3]), 2.9, 2))
    head = random_head(rng, shape, int(rng.choice([1, 4, 8, 64])), rng.choice([0, 1e-3, 10]))
    tiles = [range(*ends) for ends in pairwise(sorted({0, shape[0], *rng.integers(shape[0], size=seed % 4).tolist()}))]
    residual, exact, travelled = np.zeros(shape), product(head), np.zeros(len(tiles))
    for _ in range(3):
        step = 10 ** rng.uniform(-7, 0)
        sites = [any_site(rng, head, step) for _ in range(rng.choice([0, 1, 2, 30]))]
        sites += any_sites(rng, head, rng.choice([1, 3, 50]), rng.choice(["floats", "counts", "fresh"]), step)
        update, total = exact_mean(sites, head), summed(sites, head, tiles, makes_head=False)
        head = summed(sites, head, [tile for tile in tiles if rng.random() < 0.5]).next_head(rng.choice([0, 1e-4]))
        assert np.isfinite(product(head)).all()
        exact += update
        for at, tile in enumerate(tiles):
            residual[tile] = in_strips(total.mean(tile).move(head), residual[tile])
            travelled[at] += size(update[tile])
            assert size((residual + product(head) - exact)[tile]) <= 1.01e-7 * travelled[at]


@pytest.mark.parametrize("shape", [(17, 17), (40, 64), SHAPE])
def test_parallel_components_are_exact_whatever_the_probes(instruction_set, shape):
    """Like terms round alike in float32. That error has rank one, and this seed's probes all but miss its row."""
    rng = np.random.default_rng(15)
    head, signs = first_head(*shape, RANK, 0), rng.choice([-1.0, 1.0], shape[1])
    seed = min(range(10_000), key=lambda seed: size(Accumulator(head, seed)._probes() @ signs))
    b = rng.choice([-1, 1], (shape[0], 1)) * np.where(np.arange(64) < 56, 0.00277, -0.00282)
    site = Factors(b.astype(np.float32), np.tile(signs / 64, (64, 1)).astype(np.float32), 1.0, 0)
    total = Accumulator(head, seed)
    total.add(site, 100)
    total.close(100)
    following, update = total.next_head(1e-4), twin.update(site, head)
    merged = total.mean(total.rows).move(following).whole(None) + product(following)
    assert size(merged - update) <= 1e-7 * size(update)

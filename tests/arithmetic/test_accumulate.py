import pickle
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from exactmerge import limits
from exactmerge.arithmetic.head import first_head, starting_factors
from exactmerge.arithmetic.sums.accumulate import Accumulator, most_put_off
from exactmerge.arithmetic.types import Factors
from exactmerge.errors import ExactMergeError
from tests.arithmetic import twin
from tests.arithmetic.common.accumulate import any_site
from tests.arithmetic.common.counts import counted
from tests.arithmetic.twin import merge, random_head, size, trained


@pytest.mark.parametrize("seed", range(40))
def test_any_mix_of_sites_gives_the_float64_mean(instruction_set, seed):
    rng = np.random.default_rng(seed)
    head = random_head(rng, twin.SHAPES[seed % len(twin.SHAPES)], int(rng.choice([4, 64])), 10 ** rng.uniform(-3, 1))
    step = 10 ** rng.uniform(-5, 0)
    sites = [any_site(rng, head, step) for _ in range(rng.integers(1, 40))]
    total_weight = sum(weight for _, weight in sites) + int(rng.choice([0, 5000]))  # Some left the matrix out.
    exact = twin.mean(sites, head, total_weight)

    result = merge(sites, head, total_weight, seed)
    assert size(result.update - exact) <= 1e-10 * size(exact)
    assert result.norm == pytest.approx(size(exact), rel=1e-6)


@pytest.mark.parametrize("tiles", [[range(1600)], [range(640), range(640, 1600)]], ids=["whole", "cut"])
@pytest.mark.parametrize(("early", "late"), [(3, 0), (25, 0), (3, 4), (25, 4)])
def test_sites_that_were_put_off_give_the_same_bytes_also_in_a_copy(tiles, early, late):
    rng = np.random.default_rng(early)
    head = random_head(rng, (1600, 1600), 16)
    sites = [counted(rng, head, 16, 5) if at % 9 == 2 else (trained(rng, head, 16), 3) for at in range(early + late)]
    assert most_put_off(1600, 1600) == 25 * 16
    at_once, put_off = Accumulator(head, 1, tiles), Accumulator(head, 1, tiles)
    at_once.add_all(sites)
    for site in sites[:early]:
        put_off.put_off(partial(tuple, site), 16)
    if late:
        put_off.add_all(sites[early:])

    def results(total):
        following = total.next_head(1e-4)
        return following.b.tobytes(), following.a.tobytes(), [total.mean(rows).update.tobytes() for rows in tiles]

    for total in (at_once, put_off):
        total.close(100)
    totals = [put_off] if late else [pickle.loads(pickle.dumps(put_off)), put_off]
    assert list(map(results, totals)) == [results(at_once)] * len(totals)


def test_no_tile_gets_a_mean_once_a_site_that_was_put_off_has_failed():
    rng = np.random.default_rng(0)
    head, tiles = random_head(rng, (256, 256), 8), [range(128), range(128, 256)]

    def no_memory():
        raise MemoryError

    total = Accumulator(head, 1, tiles)
    total.put_off(no_memory, 8)
    total.put_off(lambda: (trained(rng, head, 8), 1), 8)
    total.close(2)
    with pytest.raises(MemoryError):
        total.mean(tiles[0])
    with pytest.raises(AttributeError):
        total.mean(tiles[1])


@pytest.mark.parametrize("step", [1e-1, 1e-3, 1e-6])
def test_small_steps_from_a_large_head_lose_no_digits(instruction_set, step):
    rng = np.random.default_rng(1)
    head = random_head(rng, (200, 300))
    sites = [(trained(rng, head, int(rng.choice([4, 16, 64])), step, drift=step), 7) for _ in range(60)]
    exact = twin.mean(sites, head, 420)
    assert size(merge(sites, head, 420).update - exact) <= 1e-9 * size(exact)


@pytest.mark.parametrize("survives", [1e-1, 1e-2, 1e-4, 1e-6])
@pytest.mark.parametrize("shape", [(90, 120), (400, 500)], ids=["dense", "stacked"])
def test_sites_that_cancel_give_their_mean_and_its_norm(survives, shape):
    rng = np.random.default_rng(2)
    head = first_head(*shape, 16, 0)
    site = trained(rng, head, 16, step=1.0)
    sites = [(site, 3), (replace(site, scale=-site.scale * (1 - survives)), 3)]
    exact = twin.mean(sites, head, 6)
    assert merge(sites, head, 6).norm == pytest.approx(size(exact), rel=1e-6)
    assert size(merge(sites, head, 6).update - exact) <= 1e-8 * size(exact)


def test_small_matrices_whose_sites_cancel_keep_the_promise():
    rng = np.random.default_rng(3)
    for seed in range(1000):
        head = first_head(*twin.SHAPES[seed % 7], 1, 0)
        site = trained(rng, head, int(rng.choice([1, 4])), step=1.0)
        sites = [(site, 3), (replace(site, scale=-site.scale * (1 - 10 ** rng.uniform(-2.5, 0))), 3)]
        result, exact = merge(sites, head, 6, seed=seed), twin.mean(sites, head, 6)
        assert size(result.update - exact) <= 1e-10 * size(exact)


def test_total_cancellation_ends_at_float64_rounding_with_a_finite_error():
    rng = np.random.default_rng(4)
    head = first_head(40, 50, 8, 0)
    site = trained(rng, head, 8, step=1.0)
    result = merge([(site, 3), (replace(site, scale=-site.scale), 3)], head, 6)
    assert result.norm <= 1e-15 * size(twin.update(site, head))
    assert 0 <= result.error <= 1


def test_a_rescaled_but_untrained_adapter_is_no_update():
    rng = np.random.default_rng(5)
    head = random_head(rng, (40, 50))
    result = merge([(trained(rng, head, 16, step=0, drift=0, gauge=4.0), 9)], head, 9)
    assert result.norm <= 1e-15


@pytest.mark.parametrize("count", [0, 1, 50])
def test_untrained_sites_give_exactly_zero(count):
    rng = np.random.default_rng(6)
    head = random_head(rng, (70, 45))
    result = merge([(trained(rng, head, 16, step=0, drift=0), 9)] * count, head, 1000)
    assert (result.norm, result.error) == (0, 0)
    assert result.update.shape == (70, 45)
    assert not result.update.any()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(("value", "scale", "weight"), [(1e13, limits.SCALE, limits.EXAMPLES), (1e-25, 1e-3, 1)])
def test_products_outside_the_range_of_float32_are_exact(value, scale, weight):
    rng = np.random.default_rng(7)
    head = first_head(20, 30, 4, 0)
    b, a = ((value * rng.standard_normal(shape)).astype(np.float32) for shape in [(20, 4), (4, 30)])
    sites = [(Factors(b, a, scale, 0), weight)]
    exact = twin.mean(sites, head, weight)
    assert size(merge(sites, head, weight).update - exact) <= 1e-12 * size(exact)


@pytest.mark.parametrize("side", [6, 60], ids=["dense", "stacked"])
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_sum_that_is_not_finite_gives_no_mean(value, side):
    b, a = np.ones((side, 2), np.float32), np.ones((2, side), np.float32)
    b[3, 1] = value
    with pytest.raises(ExactMergeError, match="not finite"), np.errstate(invalid="ignore"):
        merge([(Factors(b, a, 1.0, 0), 1)], first_head(side, side, 2, 0), 1)


def test_sites_of_the_largest_rank_fit():
    rng = np.random.default_rng(8)
    head = random_head(rng, (260, 270), limits.RANK)
    sites = [(trained(rng, head, rank), 1) for rank in (1, limits.RANK, limits.RANK)]
    exact = twin.mean(sites, head, 3)
    assert size(merge(sites, head, 3).update - exact) <= 1e-6 * size(exact)


def test_the_bytes_do_not_depend_on_the_number_of_threads():
    rng = np.random.default_rng(9)
    head = random_head(rng, (4300, 1100), 16)
    sites = [(trained(rng, head, 64), weight) for weight in range(1, 11)]
    alone = merge(sites, head, 55)
    for threads in (2, 5):
        with ThreadPoolExecutor(threads) as pool:
            shared = merge(sites, head, 55, spread=pool.map)
        assert np.array_equal(shared.update, alone.update)
        assert (shared.norm, shared.error) == (alone.norm, alone.error)
    assert alone.error <= 1e-7


def test_memory_is_taken_lazily_and_does_not_grow_with_the_sites():
    rng = np.random.default_rng(10)
    head = random_head(rng, (512, 512))
    site = trained(rng, head, 16)
    tracemalloc.start()
    try:
        accumulator = Accumulator(head, 0)
        peaks = [tracemalloc.get_traced_memory()[1]]
        for count in (100, 1000):
            for _ in range(count):
                accumulator.add(site, 1)
            peaks.append(tracemalloc.get_traced_memory()[1])
    finally:
        tracemalloc.stop()
    assert peaks[0] < 100_000
    assert peaks[2] < peaks[1] + 200_000


@pytest.mark.parametrize(
    ("rows", "columns", "start_rank"), [(19, 30, 0), (21, 30, 0), (20, 29, 0), (20, 30, 5), (20, 30, -1)]
)
def test_factors_that_do_not_fit_are_not_read(rows, columns, start_rank):
    factors = Factors(np.ones((rows, 4), np.float32), np.ones((4, columns), np.float32), 1.0, start_rank)
    with pytest.raises(ValueError, match="do not fit"):
        Accumulator(first_head(20, 30, 4, 0), 0).add(factors, 1)


def test_the_rounding_of_a_pulled_adapter_is_not_taken_for_training():
    rng = np.random.default_rng(11)
    head = random_head(rng, (64, 48), 8)
    sites, changes = [], []
    for scale in (1.5, 32 / 3, 2.0):
        b, a = starting_factors(head, 8, scale, 0)
        moved = b + rng.normal(0, 1e-7, b.shape).astype(np.float32)
        sites.append((Factors(moved, a, scale, 8), 1))
        changes.append(scale * (twin.wide(moved) - twin.wide(b)) @ twin.wide(a))
    exact = np.mean(changes, axis=0)
    assert size(merge(sites, head, 3).update - exact) <= 1e-6 * size(exact)


@pytest.mark.parametrize("shape", [(3, 1), (40, 40)])
def test_sites_that_cancel_where_the_probes_miss_it_are_exact(shape):
    """Sites that share one row of A and nearly cancel leave an error of rank one, along a row that the probes miss."""
    rng = np.random.default_rng(12)
    a = np.eye(1, shape[1], dtype=np.float32)
    head = first_head(*shape, 1, 0)
    seed = min(range(20_000), key=lambda seed: size(Accumulator(head, seed)._probes() @ a.T))
    for _ in range(100):
        b = rng.normal(0, 0.01, (shape[0], 1)).astype(np.float32)
        opposed = (rng.normal(0, 4e-4, b.shape) - b).astype(np.float32)
        sites = [(Factors(b, a, 1.0, 0), 1370), (Factors(opposed, a, 1.0, 0), 1411)]
        exact = twin.mean(sites, head, 2781)
        assert size(merge(sites, head, 2781, seed).update - exact) <= 1e-7 * size(exact)

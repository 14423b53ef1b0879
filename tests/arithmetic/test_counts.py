from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.sums import batches
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.counts import LARGEST_CHANGE, Counts, Units
from tests.arithmetic import twin
from tests.arithmetic.common.counts import counted


def error(result, sites, head, total_weight):
    plain = [(one.factors(head) if isinstance(one, Counts) else one, weight) for one, weight in sites]
    exact = twin.mean(plain, head, total_weight)
    return twin.size(result.update - exact) / twin.size(exact)


@pytest.fixture(params=sorted({0, _integers.IS_AVAILABLE}), ids=lambda has: "integers" if has else "floats")
def products(request, monkeypatch):
    monkeypatch.setattr(_integers, "IS_AVAILABLE", request.param)


@pytest.mark.parametrize("weight", [1, 3, 4096, 10**12])
def test_units_hold_the_change_and_multiply_to_a_power_of_two(weight):
    b_peaks, a_peaks = np.random.default_rng(0).lognormal(-8, 1.5, (2, 500))
    units = Units.holding(b_peaks, a_peaks, weight)
    assert weight * units.b * twin.wide(units.a) == pytest.approx(np.ldexp(1.0, units.exponents), rel=1e-15)
    for counts in (b_peaks / units.b, a_peaks / twin.wide(units.a)):
        assert counts.min() > LARGEST_CHANGE / 1.43 and counts.max() < 126


@pytest.mark.parametrize("shape", twin.SHAPES)
@pytest.mark.usefixtures("products")
def test_counts_merge_as_their_factors_do_beside_other_sites(shape):
    rng = np.random.default_rng(1)
    head, sites = twin.random_head(rng, shape), []
    for number, rank in enumerate([64, 4, 7, 1, 256, 33] * 9):  # over one batch
        weight = int(rng.lognormal(7, 2)) + 1
        sites.append(counted(rng, head, rank, weight, start_rank=0 if number % 5 == 4 else None))
        if number % 8 == 3:
            sites += [(twin.trained(rng, head, 8), weight), (counted(rng, head, 5, weight + 1)[0], weight)]
    total_weight = sum(weight for _, weight in sites)
    result = twin.merge(sites, head, total_weight)
    assert error(result, sites, head, total_weight) < 1e-11


@pytest.mark.usefixtures("products")
def test_the_largest_counts_of_one_class_do_not_overflow():
    head = twin.random_head(np.random.default_rng(2), (40, 70))
    units = Units.holding(np.ones(256), np.ones(256), 1)
    sites = [(Counts(np.full((256, 40), -127, np.int8), np.full((256, 70), 127, np.int8), units, 0), 1)] * 9
    assert error(twin.merge(sites, head, 9), sites, head, 9) < 3e-7


@pytest.mark.usefixtures("products")
def test_counts_that_cancel_leave_the_small_site_whole():
    rng = np.random.default_rng(3)
    head = twin.random_head(rng, (90, 70))
    large = [counted(rng, head, 256, 7, start_rank=0, size=1.0) for _ in range(8)]
    undone = [(Counts(-one.b, one.a, one.units, 0), 7) for one, _ in large]
    sites = [*large, counted(rng, head, 4, 1, start_rank=0), *undone]
    assert error(twin.merge(sites, head, 113), sites, head, 113) < 1e-6


@pytest.mark.usefixtures("products")
def test_the_bytes_do_not_depend_on_runs_or_threads(monkeypatch):
    monkeypatch.setattr(batches, "INTEGER_TASK", (256, 128))
    monkeypatch.setattr(batches, "TASK_ENTRIES", 8 * 130)
    monkeypatch.setattr(batches, "TASK_ROWS", 64)
    rng = np.random.default_rng(4)
    head = twin.random_head(rng, (800, 130))
    sites = [counted(rng, head, 64, at + 1) if at % 3 else (twin.trained(rng, head, 64), 5) for at in range(90)]
    at_once = Accumulator(head, 1)
    with ThreadPoolExecutor(4) as pool:
        at_once.add_all(sites, pool.map)
        at_once.close(99)
        assert at_once.mean(range(800), pool.map).update.tobytes() == twin.merge(sites, head, 99).update.tobytes()


@pytest.mark.parametrize("kernel", range(1, _integers.IS_AVAILABLE + 1))
def test_components_that_wait_for_a_later_product_count_once(kernel, request):
    request.addfinalizer(lambda: _integers.use(_integers.IS_AVAILABLE))
    _integers.use(kernel)
    rng = np.random.default_rng(5)
    head = twin.random_head(rng, (1100, 200))
    sites = [counted(rng, head, 64, int(rng.lognormal(7, 0.5))) for _ in range(150)]
    for one, _ in sites:
        one.b[:], one.a[:] = one.b // 4, one.a // 4
    total = Accumulator(head, 1)
    total.add_all(sites[:49])
    assert total._batches[batches.IntegerBatch].depth > 64, "no component had to wait"
    total.add_all(sites[49:])  # which fill the batch twice more
    total.close(10**5)
    result = total.mean(total.rows)
    assert error(result, sites, head, 10**5) < 1e-11

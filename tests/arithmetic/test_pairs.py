"""Float64 products in pairs are as exact as plain ones, however uneven the components, the rows and the columns are."""

import numpy as np
import pytest

from exactmerge.arithmetic import _kernels
from exactmerge.arithmetic._kernels import PANEL_COLUMNS, PANEL_ROWS
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.panels import Panels, in_panels
from exactmerge.arithmetic.sums import batches
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.types import Factors
from tests.arithmetic import twin
from tests.arithmetic.common.accumulate import any_site
from tests.arithmetic.common.counts import counted

pytestmark = pytest.mark.skipif("avx512" not in _kernels.instruction_sets(), reason="this processor has no AVX-512")

UNIT = 2.0**-53


@pytest.fixture(autouse=True)
def pairs_for_every_matrix(monkeypatch):
    monkeypatch.setattr(_kernels, "gains_by_pairs", lambda: True)
    monkeypatch.setattr(batches, "PAIRING_SIDE", 1)


def products(b, a):
    """Plain, and then in pairs."""
    sides = in_panels(b, PANEL_ROWS, np.float64), in_panels(a.T, PANEL_COLUMNS, np.float64)
    panels, (plain, paired) = Panels(*sides, len(b), a.shape[1], len(a)), np.full((2, len(b), a.shape[1]), np.nan)
    _kernels.multiply(panels, len(a), 0, len(b), plain, False)
    terms = [np.empty((len(side), 2 * side.shape[2])) for side in sides]
    _kernels.balance(panels, len(a), *terms)
    _kernels.multiply_in_pairs(panels, len(a), *terms, paired, False)
    return plain, paired


def error(found, b, a):
    return float(np.linalg.norm(found - b.astype(np.longdouble) @ a))


@pytest.mark.parametrize("depth", [1, 2, 3, 4, 86, 87, 88, 176, 256])
@pytest.mark.parametrize("uneven", ["nothing", "sides", "components", "positions", "entries"])
def test_the_error_is_a_few_units_of_the_components_norms(depth, uneven):
    rng = np.random.default_rng(depth)
    b, a = rng.normal(size=(61, depth)), rng.normal(size=(depth, 171))

    def sizes(*shape):
        return 10 ** rng.uniform(-30, 30, shape)

    if uneven == "sides":
        gauge = sizes(depth)
        b, a = b * gauge, a / gauge[:, None]
    elif uneven == "components":
        b *= sizes(depth)
    elif uneven == "positions":
        b, a = b * sizes(61, 1), a * sizes(171)
    elif uneven == "entries":
        b, a = b * sizes(*b.shape), a * sizes(*a.shape)
    assert error(products(b, a)[1], b, a) <= 8 * UNIT * (np.linalg.norm(b, axis=0) @ np.linalg.norm(a, axis=1))


@pytest.mark.parametrize("shared", [0, 10])
def test_a_full_batch_is_no_less_exact_than_without_pairs(shared):
    """Sites' rows of A are nearly the same in a real round."""
    rng = np.random.default_rng(shared)
    b = 1e-3 * rng.normal(size=(200, 256))
    a = rng.normal(size=(256, 200)) + shared * np.tile(rng.normal(size=(16, 200)), (16, 1))
    plain, paired = products(b, a)
    assert error(paired, b, a) <= error(plain, b, a)


def test_rows_and_columns_that_nobody_moved_stay_exactly_zero():
    rng = np.random.default_rng(0)
    b, a = rng.normal(size=(40, 100)), rng.normal(size=(100, 70))
    b[:, 7] = a[9] = b[3] = a[:, 33] = 0
    b[3, 9] = a[7, 33] = 1e9  # whose other side is zero
    paired = products(b, a)[1]
    assert not paired[3].any() and not paired[:, 33].any()
    assert error(paired, b, a) < 1e-12


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_value_that_is_not_finite_shows_in_the_product(value):
    b, a = np.ones((8, 6)), np.ones((6, 32))
    b[2, 1] = value
    assert not np.isfinite(products(b, a)[1]).all()


@pytest.mark.parametrize("seed", range(8))
def test_the_tiles_of_a_sum_get_the_mean_over_several_batches(seed):
    rng = np.random.default_rng(seed)
    head = twin.random_head(rng, (333, 150), 64)
    sites = [any_site(rng, head, 10 ** rng.uniform(-5, 0)) for _ in range(40)]
    tiles = [range(70, 200), range(200, 333)]
    total = Accumulator(head, seed, tiles, makes_head=seed % 2 == 0)
    total.add_all(sites)
    total.close(10**6)
    exact = twin.mean(sites, head, 10**6)[70:]
    assert not total.is_stacked
    assert twin.size(np.vstack([total.mean(rows).update for rows in tiles]) - exact) <= 1e-10 * twin.size(exact)


def test_untrained_sites_give_exactly_zero():
    head = first_head(64, 64, 64, 0)
    untrained = Factors(np.zeros((64, 64), np.float32), head.a.astype(np.float32), 2.0, 64)
    assert twin.merge([(untrained, 5)] * 10, head, 50).norm == 0


def test_a_tile_is_exact_after_another_has_failed_to_plan_the_last_products(monkeypatch):
    """The float64 batch is balanced by then, and must not be balanced again."""
    rng = np.random.default_rng(0)
    head, tiles = twin.random_head(rng, (256, 200), 16), [range(128), range(128, 256)]
    sites = [(twin.trained(rng, head, 16), 3) for _ in range(20)] + [counted(rng, head, 16, 5)]
    total = Accumulator(head, 1, tiles)
    total.add_all(sites)
    total.close(100)

    def no_memory(_):
        raise MemoryError

    with monkeypatch.context() as patch, pytest.raises(MemoryError):
        patch.setattr(batches.IntegerBatch, "products", no_memory)
        total.mean(tiles[0])
    exact = twin.mean([*sites[:-1], (sites[-1][0].factors(head), 5)], head, 100)[128:]
    assert twin.size(total.mean(tiles[1]).update - exact) <= 1e-10 * twin.size(exact)

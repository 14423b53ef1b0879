import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.head import advance, first_head
from exactmerge.bench import oracle
from exactmerge.bench.load.shapes import squares
from exactmerge.bench.load.workload import Training, Workload, blank_uploads, share_out
from exactmerge.bench.plan import Plan
from exactmerge.bench.presets import PRESETS

ALL = slice(None)


@pytest.fixture(autouse=True)
def one_thread():
    with threadpool_limits(1):
        yield


def trained(work, round, heads, sites):
    uploads = blank_uploads(work, sites)
    return uploads, oracle.train_sites(Training(work, round), heads, uploads)


def heads_of(work):
    return [first_head(*work.shapes[matrix], 64, matrix) for matrix in range(work.matrices)]


def test_ranks_average_16_and_weights_have_a_heavy_tail():
    work = Workload(2000, squares(1, 128), 1e-5, seed=1)
    assert (work.ranks.min(), work.ranks.mean(), work.ranks.max()) == (4, 16, 64)
    assert list(work.ranks[:3]) == [4, 16, 64]
    assert np.sort(work.shares)[-200:].sum() > 0.4
    assert work.base(0).astype(np.float64).std() == pytest.approx(0.02, rel=0.03)


@pytest.mark.parametrize(("sites", "residual"), [(20, 1e-5), (20, 1e-4), (400, 1e-6), (400, 1e-5)])
@pytest.mark.parametrize("shape", [(256, 256), (768, 256), (256, 768)])
def test_every_round_leaves_the_residual_that_was_asked_for(sites, residual, shape):
    work = Workload(sites, (shape,), residual, seed=sites)
    (head,) = heads_of(work)
    for round in (1, 2, 3):
        head, left = advance(head, None, oracle.mean_update(Training(work, round), 0, head, ALL), round)
        assert np.sqrt(np.mean(left**2)) == pytest.approx(residual, rel=0.06)


def test_an_aged_model_starts_with_the_residual_of_so_many_rounds():
    plan, head, left = Plan(sites=200, shapes=((512, 256),), age=100), first_head(512, 256, 64, 0), []
    for round in (1, 2):
        training = Training(plan.of_round(round).workload(seed=1), round)
        head, residual = advance(head, None, oracle.mean_update(training, 0, head, ALL), round)
        left.append(residual.std())
    assert left == pytest.approx([1e-4, 1e-5], rel=0.1)


@pytest.mark.parametrize("seed", range(3))
def test_a_pilots_move_has_a_spectrum_as_flat_as_that_of_real_training(seed):
    pilot = {name: PRESETS["pilot"][name] for name in ("sites", "rank", "weight_sigma")}
    work = Workload(shapes=((512, 512),), residual=3e-5, seed=seed, **pilot)
    (head,) = heads_of(work)
    for round in (1, 2, 3):
        head, move = advance(head, None, oracle.mean_update(Training(work, round), 0, head, ALL), round)
    held = np.cumsum(np.linalg.svd(move, compute_uv=False) ** 2) / np.vdot(move, move)
    assert 24 <= np.searchsorted(held, 0.5) <= 45  # Real rounds of 1,000 and 200 steps need 24 and 40 components.


def test_factors_differ_by_site_matrix_round_and_seed():
    factors = []
    for seed, round in ((1, 1), (1, 2), (2, 1)):
        work = Workload(40, squares(3, 128), 1e-5, seed)
        uploads, _ = trained(work, round, heads_of(work), range(40))
        factors += [side.tobytes() for records in uploads.values() for one in records for side in (one.a, one.b)]
    assert len(set(factors)) == len(factors) == 3 * 40 * 3 * 2


def test_factors_do_not_depend_on_which_process_makes_them():
    work = Workload(23, squares(2, 128), 1e-5, seed=3)
    whole, probed = trained(work, 1, heads_of(work), range(23))
    shares = [trained(work, 1, heads_of(work), share_out(23, member, 5)) for member in range(5)]
    assert [site for uploads, _ in shares for site in uploads] == list(range(23))
    for uploads, _ in shares:
        for site, records in uploads.items():
            assert np.array_equal(records[1].b, whole[site][1].b) and np.array_equal(records[1].a, whole[site][1].a)
    np.testing.assert_allclose(sum(share for _, share in shares), probed, rtol=0, atol=1e-13)


def test_the_oracle_agrees_with_a_naive_mean_from_which_no_site_can_go_missing():
    work = Workload(200, squares(1, 128), 1e-5, seed=4)
    (head,) = heads_of(work)
    head, _ = advance(head, None, oracle.mean_update(Training(work, 1), 0, head, ALL), 1)
    uploads, probed = trained(work, 2, [head], range(200))
    b, a = head.b.astype(float), head.a.astype(float)
    terms = [
        work.shares[site] * (one.scale * one.b.astype(float) @ one.a.astype(float) - b[:, : one.rank] @ a[: one.rank])
        for site, (one,) in uploads.items()
    ]
    naive, probes = sum(terms), oracle.Probes(work)
    np.testing.assert_allclose(oracle.mean_update(Training(work, 2), 0, head, slice(5, 70)), naive[5:70], atol=1e-16)
    np.testing.assert_allclose(probed[0], probes.left @ naive @ probes.right.T, atol=1e-13)
    assert min(map(np.linalg.norm, terms)) > 100e-6 * np.linalg.norm(naive)


def test_most_of_a_spread_arrives_near_its_end():
    delays = np.array(Plan(sites=1000, shapes=squares(1, 128), arrivals="spread", spread_s=100).delays_s(1, 1))
    assert delays.max() == 100 and delays.min() < 20 and 75 < np.median(delays) < 85


@pytest.mark.parametrize("processes", [1, 3, 7, 128])
def test_full_checks_cover_each_row_once(processes):
    plan = Plan(sites=20, shapes=squares(5, 130), full_checks=3, processes=processes)
    shares = [share for loader in range(processes) for share in plan.full_check_rows(loader, 0)]
    assert sorted((check, row) for check, rows in shares for row in range(130)[rows]) == [
        (check, row) for check in range(3) for row in range(130)
    ]


def test_real_sites_can_have_parts_to_themselves():
    plan = Plan(sites=20, shapes=squares(1, 128), parts=4, processes=2, pull_parts=(0, 3), pulls_alone=True, dense=7)
    assert [plan.members(part) for part in range(4)] == [[4, 6], [0, 1], [2, 3], [5]]
    assert sum(map(plan.is_dense, range(20))) == 7


@pytest.mark.parametrize("sites", [2000, 50_000])
def test_the_largest_updates_stay_well_within_max_update(sites):
    work = Workload(sites, squares(1, 128), 1e-5, seed=13)
    training, (head,) = Training(work, 1), heads_of(work)
    starts = [training.start(0, head)]
    widest = (training.records(site, starts)[0] for site in np.flatnonzero(work.ranks == 64)[:100])
    largest = max(np.linalg.norm(one.scale * one.b @ one.a) for one in widest)
    assert largest < 0.5 * work.max_update * np.linalg.norm(work.base(0).astype(float))

"""Carrying from the factors alone, against a dense SVD."""

from dataclasses import replace

import numpy as np
import pytest

from exactmerge.arithmetic.ancestry import Ancestry
from exactmerge.arithmetic.carry import Trail, add_work, carry, carry_whole, work_between
from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.signs import signed
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head
from exactmerge.errors import Refused


@pytest.fixture
def random():
    return np.random.default_rng(0)


def product(factors):
    return factors.scale * factors.b.astype(np.float64) @ factors.a.astype(np.float64)


def head_of(random, rows, columns, rank, size=1.0):
    rank = min(rank, rows, columns)
    a = np.linalg.qr(random.normal(size=(columns, rank))).Q.T
    b = size * random.normal(size=(rows, rank)) / np.arange(1, rank + 1) / rows**0.5
    return Head(b.astype(BFLOAT16), np.ascontiguousarray(a).astype(BFLOAT16))


def pulled(head, rank, scale=2.0):
    return Factors(*starting_factors(head, rank, scale, 0), scale, min(rank, head.rank))


def trained(random, start, step):
    b, a = (
        values + step * random.normal(size=values.shape) / max(values.shape) ** 0.5 for values in (start.b, start.a)
    )
    return replace(start, b=b.astype(np.float32), a=a.astype(np.float32))


@pytest.mark.parametrize("shape", [(96, 64, 8), (40, 5000, 4), (2, 64, 8), (64, 3, 8), (1, 1, 1), (20, 20, 16)])
@pytest.mark.parametrize(("size", "step"), [(1, 1e-4), (1, 0.03), (1, 1), (0, 1e-3), (1e-12, 1e-13)])
def test_it_is_the_best_of_its_rank_and_its_rows_keep_their_lengths_and_sides(random, shape, size, step):
    old, new = (pulled(head_of(random, *shape, size), shape[2], scale) for scale in (2.0, 0.7))
    now = trained(random, old, step)
    work = product(now) - product(old)
    found = add_work(new, *work_between(old, now, 1))
    least = np.linalg.norm(np.linalg.svd(product(new) + work, compute_uv=False)[shape[2] :])
    rounding = 1e-6 * np.linalg.norm(product(new))
    assert np.linalg.norm(product(new) + work - product(found)) <= least + 0.02 * np.linalg.norm(work) + rounding
    assert np.allclose(found.a @ found.a.T, new.a @ new.a.T, atol=1e-3)
    assert (np.diag(found.a @ new.a.T) >= 0).all()
    assert (found.scale, found.start_rank, found.b.dtype, found.a.dtype) == (0.7, new.start_rank, "float32", "float32")


def test_without_work_the_start_keeps_every_bit(random):
    old, new = (pulled(head_of(random, 32, 48, 4), 4) for _ in range(2))
    pushed = trained(random, old, 0.1)
    found = carry(Trail(old, pushed, pushed), new)
    assert np.array_equal(found.b, new.b) and np.array_equal(found.a, new.a)


def test_nothing_of_a_counted_push_is_carried_and_a_late_one_is(random):
    start = pulled(head_of(random, 32, 48, 4), 4)
    pushed, now = (replace(start, b=start.b + np.float32(0.1) * (np.arange(32) < rows)[:, None]) for rows in (1, 2))
    for counted, rows in ((pushed, [1]), (None, [0, 1])):
        change = product(carry(Trail(start, counted, now), start)) - product(start)
        assert np.flatnonzero(np.linalg.norm(change, axis=1) > 1e-6).tolist() == rows


def test_the_rank_may_change_and_a_fresh_adapter_takes_all_of_the_work(random):
    fresh = Factors(np.zeros((32, 8), np.float32), random.uniform(-0.1, 0.1, (8, 48)).astype(np.float32), 1.0, 0)
    old = pulled(head_of(random, 32, 48, 4), 4)
    now = trained(random, old, 0.1)
    now = replace(now, b=now.b.astype(BFLOAT16), a=now.a.astype(BFLOAT16))
    work = product(now) - product(old)
    assert np.linalg.norm(product(add_work(fresh, *work_between(old, now, 1))) - work) < 0.01 * np.linalg.norm(work)


def test_an_extra_carries_its_difference_in_float32():
    begun, onto = np.ones(4, BFLOAT16), np.full(4, 2, BFLOAT16)
    for counted, carried in ((None, 1e-3), (np.full(4, 1.0002, np.float32), 4e-4)):
        assert np.allclose(carry_whole(Trail(begun, counted, np.full(4, 1.001, np.float32)), onto) - 2, carried, 2e-3)


@pytest.mark.parametrize(("step", "expected"), [(0.01, 0.5), (0.045, 0.5), (0.1, 0.25), (1.0, 0.025)])
def test_of_steps_after_a_counted_push_half_is_carried_and_less_if_they_went_far(random, step, expected):
    pushed = pulled(head_of(random, 64, 512, 4), 4)
    now, roomy = trained(random, pushed, step), pulled(head_of(random, 64, 512, 8, size=0), 8)
    work = np.linalg.norm(product(now) - product(pushed))
    for counted, part in ((pushed, expected), (None, 1.0)):
        assert np.linalg.norm(product(carry(Trail(pushed, counted, now), roomy))) == pytest.approx(part * work, 0.05)


@pytest.mark.parametrize("step", [0.01, 0.3])
def test_a_gateway_finds_the_new_versions_signs_in_it_and_still_refuses_the_old_adapter(random, step):
    carried, resumed = Ancestry(8, vouched=False), Ancestry(8, vouched=False)
    for matrix in range(14):
        head = head_of(random, 192, 192, 8)
        old, new = pulled(head, 8), signed(head, matrix, 7, 8)
        now = trained(random, old, step)
        carried.add(matrix, carry(Trail(old, None, now), pulled(new, 8)), new, "layer")
        resumed.add(matrix, now, new, "layer")
    carried.finish()
    with pytest.raises(Refused, match="descend from version 7"):
        resumed.finish()

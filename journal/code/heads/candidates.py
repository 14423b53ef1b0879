"""Ways to choose the next head. Each loser forms its stand-in for the target densely, which only a trial may do."""

from functools import cached_property

import numpy as np

from exactmerge.arithmetic.grid import typical_step
from exactmerge.arithmetic.head import Scale, _published, randomized_svd
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.arithmetic.sums.factored import Factored
from exactmerge.arithmetic.types import BFLOAT16


def wide(array):
    return array.astype(np.float64)


class Case:
    """One matrix in one round. Site i's component j is `(HB + dB)(HA + dA)`, where the head's may be zero."""

    def __init__(self, original, head, sites, seed):
        self.head, self.sites, self.seed = head, sites, seed
        self.hb, self.ha, self.weight = wide(head.b), wide(head.a), sum(weight for _, weight in sites)
        self.step = typical_step(np.linalg.norm(wide(original)), original.size, BFLOAT16)
        self.slots = np.array([j if j < one.start_rank else -1 for one, _ in sites for j in range(one.rank)])
        self.shares = np.array([weight / self.weight for one, weight in sites for _ in range(one.rank)], np.float32)
        self.members = (self.slots == np.arange(head.rank)[:, None]).astype(np.float32)
        self.db = np.hstack([one.scale * one.b for one, _ in sites]) - head.b.astype(np.float32) @ self.members
        self.da = np.vstack([one.a for one, _ in sites]) - self.members.T @ head.a.astype(np.float32)

    def second(self, chosen):
        return wide((self.db * self.shares)[:, chosen] @ self.da[chosen])

    @cached_property
    def linear(self):
        shares = self.members * self.shares
        return self.hb @ (shares @ self.da) + (self.db @ shares.T) @ self.ha

    @cached_property
    def update(self):
        return self.linear + self.second(slice(None))

    def move(self, following):
        return self.hb @ self.ha + self.update - wide(following.b) @ wide(following.a)


def _head_for(case, stand_in):
    """The leading components of the old head plus this, rounded as suits what they really leave."""
    old = case.hb @ case.ha
    if not (size := np.linalg.norm(old + stand_in)):
        return case.head
    b, a = randomized_svd(Factored(old.shape), [(range(len(old)), old + stand_in)], size, case.ha, case.seed)
    norm = np.hypot(size * np.linalg.norm(b), np.linalg.norm(old + case.update - size * b @ a))
    return _published(b * size / norm, a, norm, Scale(np.linalg.norm(case.update), case.step))


def _heaviest(case, count):
    sizes = case.shares * np.linalg.norm(case.db, axis=0) * np.linalg.norm(case.da, axis=1)
    return np.isin(np.arange(len(sizes)), np.argsort(-sizes)[:count])


def _product_of_means(case, chosen):
    shares = case.members * case.shares * chosen
    return wide(case.db @ shares.T / np.maximum(shares.sum(axis=1), 1e-30)) @ (shares @ case.da)


def _projected(matrix, b, a):
    """Onto all that lies in the columns of `b` or in the rows of `a`."""
    u, v = np.linalg.qr(wide(b)).Q * b.any(), np.linalg.qr(wide(a).T).Q
    inside = u @ (u.T @ matrix)
    return inside + ((matrix - inside) @ v) @ v.T


def dense(case):
    return _head_for(case, case.update)


def linear(case):
    return _head_for(case, case.linear)


def heaviest(case, count=128):
    return _head_for(case, case.linear + case.second(_heaviest(case, count)))


def means(case, count=0):
    kept = _heaviest(case, count)
    return _head_for(case, case.linear + case.second(kept) + _product_of_means(case, ~kept))


def heaviest_and_means(case):
    return means(case, 128)


def tangent(case, count=128):
    kept = _heaviest(case, count)
    return _head_for(case, case.linear + case.second(kept) + _projected(case.second(~kept), case.hb, case.ha))


def means_and_tangent(case, count=128):
    kept = _heaviest(case, count)
    known = case.linear + case.second(kept) + _product_of_means(case, ~kept)
    return _head_for(case, known + _projected(case.update - known, case.hb, case.ha))


def sketched(case, width=96):
    """A two-sided random sketch of the products."""
    random, products = np.random.default_rng(case.seed), case.second(slice(None))
    right, left = random.standard_normal((products.shape[1], width)), random.standard_normal((2 * width, len(products)))
    basis = np.linalg.qr(products @ right).Q
    return _head_for(case, case.linear + basis @ np.linalg.lstsq(left @ basis, left @ products)[0])


def shipped(case, held=2):
    """On a node that has so many of the matrix's two tiles."""
    rows = range(len(case.hb))
    total = Accumulator(case.head, case.seed, tiles=[rows[: len(rows) // 2], rows[len(rows) // 2 :]][:held])
    total.add_all(case.sites)
    total.close(case.weight)
    return total.next_head(case.step)


def shipped_half(case):
    return shipped(case, 1)


def shipped_alone(case):
    return shipped(case, 0)

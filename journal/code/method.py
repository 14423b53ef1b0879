"""How much of the sites' work each server step keeps, and how good the head is: python -m journal.code.method"""

import numpy as np
from threadpoolctl import threadpool_limits

from exactmerge.arithmetic.head import advance, first_head, randomized_svd
from exactmerge.arithmetic.types import Head
from tests.arithmetic import twin
from tests.arithmetic.twin import product, size, trained, wide

SHAPE, RANKS = (128, 160), [4, 4, 8, 8, 16, 16, 32, 64]


def mean_factors(sites, head, residual, update, number):
    b, a = np.zeros(head.b.shape), np.zeros(head.a.shape)
    for factors, _ in sites:
        b[:, : factors.rank] += factors.scale * wide(factors.b) / len(sites)
        a[: factors.rank] += wide(factors.a) / len(sites)
    return Head(b, a), residual


def truncated(matrix):
    u, strengths, a = np.linalg.svd(matrix, full_matrices=False)
    return Head(u[:, :64] * strengths[:64], a[:64])


def tail_dropped(sites, head, residual, update, number):
    return truncated(
        sum(factors.scale * wide(factors.b) @ wide(factors.a) for factors, _ in sites) / len(sites)
    ), residual


def no_residual(sites, head, residual, update, number):
    return truncated(product(head) + update), residual


def shipped(sites, head, residual, update, number):
    return advance(head, residual, twin.merge(sites, head, len(sites), number).update, number)


def simulate(step):
    rng = np.random.default_rng(0)
    head, residual, exact, errors = first_head(*SHAPE, 64, 0), np.zeros(SHAPE), np.zeros(SHAPE), {}
    for number in range(1, 501):
        sites = [(trained(rng, head, rank, step=0.01, drift=0.05), 1) for rank in RANKS]
        update = twin.mean(sites, head, len(sites))
        exact += update
        head, residual = step(sites, head, residual, update, number)
        errors[number] = size(residual + product(head) - exact) / size(exact)
    print(step.__name__, ", ".join(f"round {number}: {errors[number]:.2g}" for number in (1, 2, 20, 500)))


def heads(rng, step):
    """What the head leaves to the residual, over what the best rank-64 matrix would."""
    head = twin.random_head(rng, (1024, 1024))
    sites = [(trained(rng, head, rank, step=step, drift=0.1), 1) for rank in RANKS * 4]
    target = product(head) + twin.mean(sites, head, len(sites))
    starts = {"warm": wide(head.a), "cold": wide(first_head(1024, 1024, 64, 1).a)}
    best = np.linalg.norm(np.linalg.svdvals(target)[64:])
    for name, start in starts.items():
        b, a = randomized_svd(target, size(target), start, 2)
        print(f"step {step}, {name} start: {size(target - size(target) * b @ a) / best:.3f}")


if __name__ == "__main__":
    with threadpool_limits(1):
        for method in (mean_factors, tail_dropped, no_residual, shipped):
            simulate(method)
        for distance in (0.01, 0.1):
            heads(np.random.default_rng(0), distance)

"""QR of the stacks against the dense sum, from factors to head and residual: python -m journal.code.few_sites"""

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.arithmetic import after_a_round, make_sites, mean_of, seconds
from exactmerge.arithmetic.head import _orthonormal, _published, advance
from exactmerge.arithmetic.panels import add_product
from exactmerge.arithmetic.sums.differences import differences
from tests.arithmetic.twin import product, size, wide


def stacks(sites, head):
    """Two float64 factors whose product is the head plus the mean update."""
    total_weight = sum(weight for _, weight in sites)
    lefts, rights, moved = [wide(head.b)], [], wide(head.a)
    for factors, weight in sites:
        parts = differences(factors, head)
        lefts.append(parts.left * (weight / total_weight))
        rights.append(parts.right)
        moved[: factors.start_rank] += parts.drift * (weight / total_weight)
    return np.hstack(lefts), np.vstack([moved, *rights])


def by_householder(left, right, rank):
    basis, triangle = np.linalg.qr(right.T)
    core = np.linalg.qr(left, mode="r") @ triangle.T
    rotation = np.linalg.svd(core, full_matrices=False).Vh[:rank].T
    return left @ (triangle.T @ rotation), (basis @ rotation).T


def by_sketch(left, right, rank):
    """No QR of the stacks: the shipped power step from the head's rows, applied through the factors."""
    start = np.vstack(
        [right[:rank], np.random.default_rng(0).standard_normal((8, right.shape[1])) / right.shape[1] ** 0.5]
    )
    basis = _orthonormal(((left @ (right @ start.T)).T @ left) @ right)
    image = left @ (right @ basis.T)
    rotation = np.linalg.eigh(image.T @ image).eigenvectors[:, ::-1][:, :rank]
    return image @ rotation, rotation.T @ basis


def factored(sites, head, residual, decompose):
    left, right = stacks(sites, head)
    b, a = decompose(left, right, head.rank)
    norm = float(np.vdot(left.T @ left, right @ right.T)) ** 0.5
    following = _published(b / norm, a, norm)
    rest = residual.copy()
    add_product(rest, np.hstack([left, -wide(following.b)]), np.vstack([right, wide(following.a)]))
    return following, rest


def dense(sites, head, residual):
    return advance(head, residual, mean_of(sites, head).update, 1)


def compare(rng, shape, counts):
    head, residual = after_a_round(rng, shape)
    ways = {
        "dense": dense,
        "QR": lambda *job: factored(*job, by_householder),
        "sketch": lambda *job: factored(*job, by_sketch),
    }
    for count in counts:
        job = (make_sites(rng, head, max(count, 20), 0.1)[:count], head, residual)
        turns = [[seconds(lambda way=way, job=job: way(*job), 1) for way in ways.values()] for _ in range(5)]
        expected = residual + product(head) + mean_of(*job[:2], precise=True).update
        line = f"{shape}, {count} sites, stacked rank {sum(factors.rank for factors, _ in job[0])}:"
        for (name, way), time in zip(ways.items(), np.median(turns, axis=0), strict=True):
            following, rest = way(*job)
            np.testing.assert_allclose(rest + product(following), expected, rtol=0, atol=1e-8)
            line += f"  {name} {1e3 * time:.0f} ms, leaves {size(rest - residual):.4f};"
        print(line)


if __name__ == "__main__":
    with threadpool_limits(1):
        compare(np.random.default_rng(0), (576, 1536), (1, 3, 10, 20, 50))
        compare(np.random.default_rng(0), (4096, 4096), (1, 3, 10, 20, 50, 100))

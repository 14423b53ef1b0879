"""Other ways to sum a round, against the shipped one: python -m journal.code.precision [speed forms fallbacks]"""

import sys
from dataclasses import replace
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.arithmetic import after_a_round, make_sites, mean_of, seconds
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.sums import accumulate
from exactmerge.arithmetic.sums.differences import differences
from exactmerge.arithmetic.types import BFLOAT16
from tests.arithmetic import twin
from tests.arithmetic.twin import size, trained, wide


def blas_mean(sites, head, width=256):
    """Differences in numpy and float32 products in BLAS, without probes."""
    rows, columns = len(head.b), head.a.shape[1]
    left, right = np.empty((rows, width), np.float32), np.empty((width, columns), np.float32)
    total, drift, used = np.zeros((rows, columns)), np.zeros(head.a.shape), 0
    product = np.empty((rows, columns), np.float32)
    for factors, weight in sites:
        if used + factors.rank > width:
            total += np.matmul(left[:, :used], right[:used], out=product)
            used = 0
        parts = differences(factors, head)
        left[:, used : used + factors.rank] = weight * parts.left
        right[used : used + factors.rank] = parts.right
        drift[: factors.start_rank] += weight * parts.drift
        used += factors.rank
    total += np.matmul(left[:, :used], right[:used], out=product)
    return (total + wide(head.b) @ drift) / sum(weight for _, weight in sites)


def native_mean(sites, head, width):
    with patch.object(accumulate, "BATCH_COMPONENTS", width):
        return mean_of(sites, head).update


def speed(rng):
    ways = {"float64": lambda *job: mean_of(*job, precise=True).update}
    ways |= {f"BLAS {width}": lambda *job, width=width: blas_mean(*job, width) for width in (256, 1024)}
    ways |= {f"native {w}": lambda *job, w=w: native_mean(*job, w) for w in (64, 128, 256, 512, 1024)}
    for side, count in ((1024, 1000), (4096, 200)):
        head, _ = after_a_round(rng, (side, side))
        sites = make_sites(rng, head, count)
        exact = ways["float64"](sites, head)
        # In turns, so that a change in the machine's load falls on all alike.
        turns = [[seconds(lambda way=way, job=(sites, head): way(*job), 1) for way in ways.values()] for _ in range(3)]
        for (name, way), time in zip(ways.items(), np.median(turns, axis=0), strict=True):
            print(
                f"{side}, {count} sites, {name}: {time:.3f} s, error {size(way(sites, head) - exact) / size(exact):.1e}"
            )


def forms(rng):
    head = twin.random_head(rng, (512, 512))
    for step in (1e-1, 1e-2, 1e-3, 1e-4):
        sites = make_sites(rng, head, 200, step)
        exact = mean_of(sites, head, precise=True).update
        with patch("exactmerge.arithmetic.sums.batches.NEAR", 0.0):
            plain = mean_of(sites, head).update
        errors = (size(update - exact) / size(exact) for update in (plain, mean_of(sites, head).update))
        print(
            f"head / update {size(twin.product(head)) / size(exact):.0f}:",
            "plain {:.1e}, differences {:.1e}".format(*errors),
        )


def fallbacks(rng):
    def crowd(head, count=20, **options):
        return [
            (trained(rng, head, int(rng.choice([4, 16, 64])), **options), 1 + int(rng.lognormal(7, 1.5)))
            for _ in range(count)
        ]

    def opposed(head, survives):
        site = trained(rng, head, 16, start_rank=0)
        return [(site, 3), (replace(site, scale=-site.scale * (1 - survives)), 3)]

    cases = {
        "1 site": lambda head: crowd(head, 1),
        "20 sites": crowd,
        "200 sites": lambda head: crowd(head, 200),
        "bfloat16 factors, scale 32/3": lambda head: crowd(head, dtype=BFLOAT16, scale=32 / 3),
        "fresh adapters": lambda head: crowd(head, start_rank=0),
        "tiny steps": lambda head: crowd(head, step=1e-6, drift=1e-6),
        "rows of A moved by 0.45": lambda head: crowd(head, drift=0.45),
        "rows of A moved by 1": lambda head: crowd(head, drift=1.0),
        "factors rescaled by 1.2": lambda head: crowd(head, gauge=1.2),
        "factors rescaled by 4": lambda head: crowd(head, gauge=4.0),
    }
    cases |= {
        f"opposed, {share} survives": lambda head, share=share: opposed(head, share) for share in (0.5, 0.1, 0.01)
    }
    head = twin.random_head(rng, (192, 256))
    for name, make in cases.items():
        fired, worst = 0, 0.0
        for seed in range(100):
            sites = make(head)
            result, exact = mean_of(sites, head, seed=seed), mean_of(sites, head, precise=True).update
            fired += not result.trusted
            worst = max(worst, result.trusted * size(result.update - exact) / size(exact))
        print(f"{name}: {fired} of 100 fall back; worst trusted error {worst:.1e}")

    for shape in ((1, 1), (3, 5), (64, 64)):
        ratios, missed, head = [], 0, first_head(*shape, 1, 0)
        for seed in range(5000):
            site = trained(rng, head, 1)
            sites = [(site, 3), (replace(site, scale=-site.scale * (1 - 10 ** rng.uniform(-2, 0))), 3)]
            result, exact = mean_of(sites, head, seed=seed), twin.mean(sites, head, 6)
            error = size(result.update - exact) / size(exact)
            ratios.append(result.error / error)
            missed += result.trusted and error > 1e-6
        print(
            f"{shape}: estimate / error from {min(ratios):.2f} to {max(ratios):.2f}; {missed} of 5000 wrongly trusted"
        )


if __name__ == "__main__":
    with threadpool_limits(1):
        for step in (speed, forms, fallbacks):
            if step.__name__ in sys.argv[1:] or not sys.argv[1:]:
                step(np.random.default_rng(0))

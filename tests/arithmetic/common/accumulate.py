"""What test_accumulate.py shares with other tests."""

from tests.arithmetic import twin
from tests.arithmetic.twin import trained


def any_site(rng, head, step):
    rank = int(rng.choice([1, 3, 4, 8, 16, 33, 64, 100]))
    dtype = twin.DTYPES[rng.integers(3)]
    factors = trained(
        rng,
        head,
        rank,
        step=step,
        scale=float(rng.choice([2, 1, 0.25, 32 / 3, -1.7])),
        dtype=dtype,
        start_rank=int(rng.integers(head.rank + 1)) if rng.random() < 0.2 else None,
        drift=float(rng.choice([0, 1e-3, 0.1, 0.49, 0.51, 3])),
        gauge=2 ** rng.uniform(-5, 5) if rng.random() < 0.2 else 1.0,
    )
    return factors, int(10 ** rng.uniform(0, rng.choice([2, 12])))

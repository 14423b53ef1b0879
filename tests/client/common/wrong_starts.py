"""What test_wrong_starts.py shares with other tests."""

import numpy as np

from exactmerge import Factors


def fresh_factors(seed):
    b, a = (np.random.default_rng(seed).normal(0, 0.01, shape).astype(np.float32) for shape in ((96, 4), (4, 96)))
    return [Factors(b, a, 1.0, 0), None, None, None]


def push_fresh(site, seed, times=1, **options):
    drawn = fresh_factors(seed)[0]
    records = [Factors(times * drawn.b, drawn.a, 1.0, 0), None, None, None]
    return site.push_factors(records, 1, site.fetch().stamp(0), **options)

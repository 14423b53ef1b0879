"""What test_head.py shares with other tests."""

import numpy as np

from exactmerge.arithmetic.types import BFLOAT16
from tests.arithmetic.twin import wide


def assert_publishable(head, shape, rank):
    assert (head.b.shape, head.a.shape) == ((shape[0], rank), (rank, shape[1]))
    assert all(factor.dtype == BFLOAT16 and factor.flags.c_contiguous for factor in (head.b, head.a))
    assert np.abs(wide(head.a) @ wide(head.a).T - np.eye(rank)).max() < 0.015
    strengths = np.linalg.norm(wide(head.b), axis=0)
    assert (strengths[1:] <= 1.01 * strengths[:-1] + 1e-6 * strengths[0]).all()

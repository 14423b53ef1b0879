"""Tells a matrix that only weight decay has touched. Anyone can subtract such an update, so it hides no other."""

import numpy as np

from exactmerge.arithmetic.pulled import pulled_b
from exactmerge.arithmetic.types import BFLOAT16, Array, Factors, Head

STEPS_ERROR = 2.0**-14  # of each entry, from the roundings of many steps in float32
CAST_ERROR = 2.0**-6  # the same, if it has passed through 16 bits
SMALLEST = 2.0**-23  # twice float16's least step
MOST_NOISE = 0.7  # of a rounded change. With more, its direction says nothing.


def is_only_decayed(factors: Factors, head: Head, tolerance: float = 0.0) -> bool:
    """Whether A and B are their starts, each times a number up to 1. `tolerance` is of the record's rounding."""
    rank = factors.start_rank
    if not (0 < rank <= factors.rank and factors.scale):
        return False
    if not _has_shrunk(factors.a[:1], head.a[:1], tolerance and MOST_NOISE):  # A trained one nearly always ends here.
        return False
    if (factors.b[:, rank:].any(axis=0) & factors.a[rank:].any(axis=1)).any():
        return False
    b = pulled_b(head, rank, factors.scale)
    used = b.any(axis=0)
    return _has_shrunk(factors.a[:rank][used], head.a[:rank][used], tolerance) and _has_shrunk(
        factors.b[:, :rank].T, b.T, tolerance
    )


@np.errstate(all="ignore")
def _has_shrunk(sent: Array, start: Array, tolerance: float) -> bool:
    """Each row is a component, and may be negated."""
    new, old = sent.astype(np.float64), start.astype(np.float64)
    dots = np.einsum("ij,ij->i", new, old)
    old[dots < 0] *= -1
    if np.array_equal(new, old):  # a frozen factor
        return True
    times = np.abs(dots).sum() / np.einsum("ij,ij", old, old)
    if not 0 < times < 1 + (0 if tolerance else CAST_ERROR):
        return False
    rest = new - times * old
    if tolerance:
        return bool(np.linalg.norm(rest) <= min(MOST_NOISE, 2 * tolerance) * np.linalg.norm(new - old))
    is_cast = any(np.array_equal(sent, sent.astype(dtype).astype(sent.dtype)) for dtype in (BFLOAT16, np.float16))
    allowed = CAST_ERROR * np.abs(old) + SMALLEST if is_cast else STEPS_ERROR * np.abs(old)
    return bool((np.abs(rest) <= allowed).all())

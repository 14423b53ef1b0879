"""The native test for a matrix that only weight decay has touched, against the same rule in numpy."""

from collections import Counter

import numpy as np
import pytest

from exactmerge.arithmetic.movement import measure
from exactmerge.arithmetic.pulled import pulled_b
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head

STEPS_ERROR = 2.0**-14  # of each entry, from the roundings of many steps in float32
CAST_ERROR = 2.0**-6  # the same, if it has passed through 16 bits
SMALLEST = 2.0**-23  # twice float16's least step
MOST_NOISE = 0.7  # of a rounded change. With more, its direction says nothing.


def is_only_decayed(factors, head, tolerance):
    """Whether A and B are their starts, each times a number up to 1. `tolerance` is of the record's rounding."""
    rank = factors.start_rank
    if not (0 < rank <= factors.rank and factors.scale):
        return False
    if not _has_shrunk(factors.a[:1], head.a[:1], tolerance and MOST_NOISE):
        return False
    if (factors.b[:, rank:].any(axis=0) & factors.a[rank:].any(axis=1)).any():
        return False
    b = pulled_b(head, rank, factors.scale)
    used = b.any(axis=0)
    return _has_shrunk(factors.a[:rank][used], head.a[:rank][used], tolerance) and _has_shrunk(
        factors.b[:, :rank].T, b.T, tolerance
    )


@np.errstate(all="ignore")
def _has_shrunk(sent, start, tolerance):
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


def drawn_factor(rng, start, extra, tolerance):
    """Components in rows: the start, decayed and then disturbed by about as much as one of the rule's limits."""
    times = rng.choice([1, 1 - 1e-6, 0.999, 0.9, 0.1, 0, 1.01, 1.02], p=[0.2, 0.1, 0.25, 0.25, 0.05, 0.05, 0.05, 0.05])
    values, size = times * start, 2 ** rng.uniform(-1.5, 1)
    match rng.integers(7):
        case 0:
            values *= 1 + size * rng.choice([STEPS_ERROR, CAST_ERROR]) * rng.uniform(-1, 1, start.shape)
        case 1:
            values += size * 2 * tolerance * (1 - times) * np.sqrt(np.mean(start**2)) * rng.normal(size=start.shape)
        case 2:
            values.flat[rng.integers(start.size)] *= 1 + size * rng.choice([STEPS_ERROR, CAST_ERROR])
        case 3:
            values.flat[rng.integers(start.size)] += size * SMALLEST
    values *= rng.choice([-1, 1], (len(start), 1))
    return np.vstack([values, rng.normal(0, 0.1, (extra, start.shape[1])) * rng.integers(2, size=(extra, 1))])


@np.errstate(all="ignore")
def drawn_record(rng):
    rows, columns, start_rank = rng.choice([3, 8, 37]), rng.choice([5, 16, 531]), int(rng.integers(1, 6))
    b = rng.normal(0, rng.choice([1e-6, 1e-2, 1e5]), (rows, 6)) * (rng.random(6) < 0.85)
    head = Head(b.astype(BFLOAT16), rng.normal(0, 0.04, (6, columns)).astype(BFLOAT16))
    scale, tolerance, extra = rng.choice([2, 3, -0.7]), rng.choice([0, 0, 0.1, 0.5]), rng.choice([0, 0, 0, 2])
    starts = pulled_b(head, start_rank, scale).T, head.a[:start_rank]
    passed_through = rng.choice([np.dtype(np.float32), np.dtype(np.float16), BFLOAT16], p=[0.6, 0.2, 0.2])
    dtype = rng.choice([passed_through, np.dtype(np.float32)])
    b, a = (
        np.nan_to_num(drawn_factor(rng, start.astype(np.float64), extra, tolerance).astype(passed_through)).astype(
            dtype
        )
        for start in starts
    )
    if rng.random() < 0.05:
        scale, start_rank = rng.choice([scale, 0, 1e-44]), int(rng.choice([start_rank, 0, 6]))
    return Factors(np.ascontiguousarray(b.T), a, float(scale), start_rank), head, float(tolerance)


@pytest.mark.parametrize("seed", range(2))
def test_every_instruction_set_gives_the_verdicts_of_numpy(seed, on_every_instruction_set):
    rng = np.random.default_rng(seed)
    records = [drawn_record(rng) for _ in range(2000)]
    wanted = [is_only_decayed(*record) for record in records]
    for found in on_every_instruction_set(lambda: measure(records)):
        assert [movement.is_only_decayed for movement in found] == wanted
    kinds = Counter(
        (verdict, record[0].a.dtype, record[2] > 0) for verdict, record in zip(wanted, records, strict=True)
    )
    assert len(kinds) == 12

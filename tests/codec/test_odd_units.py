"""Counted records whose units no honest site would choose. Any that the gateway's checks pass must merge exactly."""

from contextlib import nullcontext

import numpy as np
import pytest

from exactmerge.arithmetic import _integers
from exactmerge.arithmetic.bounds import check_factors, check_update
from exactmerge.arithmetic.sums.counts import Counts, Units
from exactmerge.arithmetic.types import BFLOAT16, FLOATS
from exactmerge.codec import _change, change
from exactmerge.codec.upload import Parsed, decode_to_judge, decode_to_merge
from exactmerge.errors import Refused
from exactmerge.formats.upload import Coded, parse_record, record_buffers
from tests.arithmetic import twin
from tests.codec.common.upload import COVER, case, layout_of, send

LARGEST_UPDATE = 10.0


def coded_in(units, factors, head):
    """With streams that pass their own check, whatever the units are."""
    with np.errstate(all="ignore"):
        sides, streams = (np.float32(units.b / factors.scale), units.a.astype(np.float32)), []
    survey = change._survey([change.Trained(factors, head)], 1)
    for (values, start), (gram,), unit in zip(survey.sides, survey.grams[0], sides, strict=True):
        waters = 0.01 * gram.diagonal() / values[4]
        streams += _change.encode([(values, start, gram, 1, waters, unit, np.empty((2, *gram.shape)))])
    record = Coded(factors.rank, factors.start_rank, factors.scale, FLOATS["F32"], True, tuple(streams), units)
    return b"".join(record_buffers(record))


def odd_units(rng, rank, weight):
    a, exponents = np.full(rank, 2e-5, BFLOAT16), np.full(rank, -30 + weight.bit_length(), np.int16)
    for at in rng.integers(rank, size=rng.integers(3)):
        a[at] = rng.choice([2.0 ** rng.uniform(-105, -4), 0, -1e-4, np.nan, np.inf], p=[0.92, *[0.02] * 4])
        exponents[at] = rng.integers(-150, 130) if rng.random() < 0.9 else rng.integers(-(2**15), 2**15)
    return Units(weight, a, exponents)


@pytest.mark.parametrize(
    ("a_unit", "b_unit", "is_taken"),
    [
        (-6, -15, True),
        (-5, -15, False),
        (-99, -15, True),
        (-100, -15, False),
        (-15, -99, True),
        (-15, -100, False),
        (-15, 99, True),
        (-15, 100, False),
    ],
)
def test_units_beyond_their_range_are_refused(a_unit, b_unit, is_taken):
    """Given as powers of two. Later checks refuse most such records too, and would hide the loss of this one."""
    factors, head = case(70, 45, rank=1, start_rank=1, scale=1.0)
    units = Units(1, np.array([2.0**a_unit], BFLOAT16), np.array([a_unit + b_unit], np.int16))
    layout = layout_of(factors)
    run = [Parsed(parse_record(coded_in(units, factors, head), layout, 0), 0, head)]
    for decode in (decode_to_judge, decode_to_merge):
        with nullcontext() if is_taken else pytest.raises(Refused, match="malformed"):
            assert len(decode(run, layout)) == 1


@pytest.mark.parametrize("has_integers", sorted({0, _integers.IS_AVAILABLE}))
def test_a_record_is_refused_or_merges_as_it_was_judged(monkeypatch, has_integers):
    monkeypatch.setattr(_integers, "IS_AVAILABLE", has_integers)
    rng, (honest, head) = np.random.default_rng(0), case(70, 45)
    layout, head_norm = layout_of(honest), twin.size(twin.wide(head.b) @ twin.wide(head.a))
    (beside,) = decode_to_merge([Parsed(parse_record(send(honest, head, 0.1)[1], layout, 0), 0, head)], layout)
    assert isinstance(beside, Counts)
    passed = 0
    for _ in range(400):
        stated = [0, 1, 7, 10**12, 2**64 - 1][rng.integers(5)]
        scale, rank = float(rng.choice([2, -3, 1e9, 1e-9])), int(rng.choice([1, 5, 40]))
        start_rank = int(rng.choice([0, rank // 2, rank]))
        factors, _ = case(70, 45, rank, start_rank, step=10 ** rng.uniform(-12, 0), scale=scale)
        run = [Parsed(parse_record(coded_in(odd_units(rng, rank, stated), factors, head), layout, 0), 0, head)]
        try:
            (judged,) = decode_to_judge(run, layout)
            check_factors(judged, "w", LARGEST_UPDATE, head_norm)
            norm = check_update(judged, head, "w", LARGEST_UPDATE)
        except Refused:
            continue
        passed += 1
        (counts,), weight = decode_to_merge(run, layout), min(stated, 10**12)
        alone = twin.mean([(counts.factors(head), 1)], head, 1)
        assert twin.size(alone) == pytest.approx(norm, rel=1e-3, abs=1e-5 * LARGEST_UPDATE)
        sites, total = [(beside, COVER.examples), (counts, weight)], COVER.examples + weight
        exact = twin.mean([(one.factors(head), share) for one, share in sites], head, total)
        error = twin.size(twin.merge(sites, head, total).update - exact)
        assert error <= 1e-6 * twin.size(exact) + 1e-15 * head_norm
    assert 100 < passed < 350

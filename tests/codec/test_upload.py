import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from exactmerge.arithmetic.bounds import check_rounding
from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head
from exactmerge.codec import _change, change
from exactmerge.codec.upload import Draft, Parsed, code_record, decode_to_judge, read_record
from exactmerge.errors import Refused
from exactmerge.formats.documents import decode
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import digest
from exactmerge.formats.upload import Cover, factors_digest, parse_record, record_buffers, record_digest, upload_buffers
from tests.codec.common.damage import mutated
from tests.codec.common.upload import COVER, case, layout_of, send, uniform


def received(factors, head, tolerance=0.0, cover=COVER):
    cover, record = send(factors, head, tolerance, cover)
    return cover, read_record(record, layout_of(factors), 0, head)


def bits(factors, head, tolerance=0.0):
    return 8 * len(send(factors, head, tolerance)[1]) / (factors.a.size + factors.b.size)


def update(factors, head):
    b, a = head.b[:, : factors.start_rank].astype(np.float64), head.a[: factors.start_rank].astype(np.float64)
    return factors.scale * factors.b.astype(np.float64) @ factors.a.astype(np.float64) - b @ a


def assert_same(one, other):
    assert (one.scale, one.start_rank, one.a.dtype) == (other.scale, other.start_rank, other.a.dtype)
    assert (one.b.tobytes(), one.a.tobytes()) == (other.b.tobytes(), other.a.tobytes())


SHAPES = [
    {},
    {"rows": 65, "columns": 127, "rank": 7, "start_rank": 5, "scale": 3.0},
    {"rows": 640, "columns": 513, "rank": 64, "start_rank": 64, "shared": 3.0},
    {"rank": 3, "start_rank": 0},
    {"rank": 4, "start_rank": 8},
    {"rows": 2, "columns": 900, "rank": 16, "start_rank": 2},
    {"step": 1e-7},
    {"step": 1.0},
]


@pytest.mark.parametrize("dtype", [np.float32, np.float16, BFLOAT16])
@pytest.mark.parametrize("shape", SHAPES)
def test_lossless_records_keep_every_bit(shape, dtype):
    factors, head = case(**shape, dtype=dtype)
    factors.a[0, :8] = [0.0, -0.0, 1e-7, -1e-40, 1e-45, 6e4, -3.0, 1e-20]
    factors.b[:, -1] = 0
    cover, found = received(factors, head)
    assert_same(found, factors)
    assert cover.rounding_error == 0


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e30])
def test_wild_values_arrive_for_the_cluster_to_name(value):
    factors, head = case()
    factors.b[5, 2] = value
    assert_same(received(factors, head, 0.1)[1], factors)


def test_bits_follow_the_change_and_not_the_values():
    assert bits(*case(step=0)) < 0.6
    plain, alike = (bits(*case(2048, 2048, 32, 32, shared=shared), 0.1) for shared in (0.0, 3.0))
    assert plain < 3.4 and alike < plain - 0.5
    factors, head = case(2048, 2048, dtype=BFLOAT16)
    widened = Factors(factors.b.astype(np.float32), factors.a.astype(np.float32), 2.0, 8)
    assert bits(factors, head) == bits(widened, head) < 7


@pytest.mark.parametrize("tolerance", [1e-4, 0.1, 0.5])
@pytest.mark.parametrize("shape", SHAPES)
def test_the_stated_error_is_the_true_one_and_within_the_tolerance(shape, tolerance):
    factors, head = case(**shape)
    cover, found = received(factors, head, tolerance)
    error = np.linalg.norm(update(found, head) - update(factors, head))
    assert error <= tolerance * np.linalg.norm(update(factors, head))
    assert cover.rounding_norm == pytest.approx(error, rel=1e-3)
    assert cover.rounding_error == pytest.approx(error / np.linalg.norm(update(factors, head)), rel=1e-2)


@pytest.mark.parametrize("tolerance", [0.01, 0.5])
@pytest.mark.parametrize("step", [1e-12, 1e-10, 1e-9, 1e-8, 1e-7, 1e-6])
def test_an_update_near_the_error_of_its_own_start_is_stated_truly_and_accepted(step, tolerance):
    """A site's B starts as the head's over the scale, rounded to float32. A new component can move by less."""
    factors, head = case(rank=9, step=0, scale=3.0)
    factors.b[:, -1] = uniform(len(factors.b), step, 7)
    cover, found = received(factors, head, tolerance)
    exact, sent = update(factors, head), update(found, head)
    error = np.linalg.norm(sent - exact) / np.linalg.norm(exact)
    assert error <= tolerance and cover.rounding_error == pytest.approx(error, rel=1e-2)
    assert (error > 0) == (step >= 1e-7)
    check_rounding(cover.rounding_norm, cover.rounding_error, np.linalg.norm(sent) if error else 0.0, tolerance)


def test_a_start_that_was_only_cast_or_moved_by_last_places_is_not_given_noise():
    factors, head = case(step=0, scale=3.0, dtype=BFLOAT16)
    assert_same(received(factors, head, 0.1)[1], factors)
    factors, head = case(step=0)
    factors.a[:] = np.nextafter(factors.a, np.float32(1))
    cover, record = send(factors, head, 0.001)
    assert parse_record(record, layout_of(factors), 0).rounded == (cover.rounding_error > 0)


def test_an_update_that_cancels_is_sent_exactly():
    factors, head = case(step=1e-6)
    swapped = Factors(factors.b[:, ::-1].copy(), factors.a[::-1].copy(), 2.0, 8)
    assert_same(received(swapped, head, 0.1)[1], swapped)


@pytest.mark.parametrize("tolerance", [0.1, 0.5])
def test_sites_errors_are_unbiased_and_independent(tolerance):
    factors, head = case(shared=1.0)
    factors.b[:, 4:] = head.b[:, 4:8].astype(np.float32) / 2 + np.float32(1e-6)  # far under any step
    sent = [received(factors, head, tolerance, replace(COVER, site=f"site {site}")) for site in range(400)]
    mean = sum(update(found, head) for _, found in sent) / len(sent)
    stated = np.linalg.norm([cover.rounding_norm for cover, _ in sent]) / len(sent)
    assert np.linalg.norm(mean - update(factors, head)) == pytest.approx(stated, rel=0.05)


def test_an_adapter_is_known_by_its_exact_factors():
    factors, head = case()
    header, _ = upload_buffers(COVER, [factors])
    covers = [
        send(factors, head, tolerance, replace(COVER, version=at))[0] for at, tolerance in enumerate((0, 0.1, 0.1))
    ]
    assert {cover.factors for cover in covers} == {factors_digest(header, COVER)}
    assert covers[1].rounding_norm != covers[2].rounding_norm


@pytest.mark.parametrize(
    ("tolerance", "counting", "expected"),
    [(0.0, 0, "9d32a3785ae21fef"), (0.1, 0, "71ee7098e7023419"), (0.1, change.COUNTING_SHARE, "0f588e684552d734")],
)
@pytest.mark.parametrize("lanes", [1, 8, 16])
def test_the_bytes_are_the_same_on_every_machine(tolerance, counting, expected, lanes, request, monkeypatch):
    monkeypatch.setattr(change, "COUNTING_SHARE", counting)
    request.addfinalizer(lambda: _change.use_lanes(16))
    _change.use_lanes(lanes)
    factors, head = case(640, 513, 64, 64, shared=3.0)
    record = send(factors, head, tolerance)[1]
    assert digest(record)[:16] == expected
    assert read_record(record, layout_of(factors), 0, head).rank == 64


@pytest.mark.parametrize("tolerance", [0.0, 0.01, 0.1])
@pytest.mark.parametrize("rank", [1, 4, 100])
def test_a_record_has_the_same_bytes_whatever_is_coded_with_it(rank, tolerance):
    head, random = case(130, 110)[1], np.random.default_rng(0)
    steps = random.choice([0, 1e-9, 1e-4, 1e-3, 3e-3, 1e-2], 96)
    records = [
        case(130, 110, rank, min(rank, 8), step, scale=random.choice([2.0, 3.0]), shared=random.uniform(0, 3))[0]
        for step in steps
    ]
    for matrix, value in enumerate([np.nan, np.inf, 1e30, 1.0]):
        records[5 * matrix].b[7] = value
    records[3] = None
    layout = Layout((), (), layout_of(records[0]).matrices * len(records), max_rank=100)
    header, buffers = Draft(COVER, records, layout).code(lambda _: head, tolerance)
    alone = [one and code_record(one, head, tolerance, COVER, record_digest(one))[0] for one in records]
    together = header.split(b"".join(buffers[1:]), range(len(header.sizes)))[1:]
    assert list(map(bytes, together)) == [b"".join(record_buffers(one)) for one in alone]


def test_a_thread_that_flushes_subnormals_makes_the_same_bytes():
    torch = pytest.importorskip("torch")
    factors, head = case(step=1e-22, start_rank=0, shared=3.0)
    expected = send(factors, head)
    torch.set_flush_denormal(True)
    try:
        assert send(factors, head) == expected
    finally:
        torch.set_flush_denormal(False)


@pytest.mark.parametrize("tolerance", [0.0, 0.01, 0.1])
def test_damage_and_another_head_are_refused(tolerance):
    factors, head = case(70, 90, shared=3.0)
    record, layout, random = bytes(send(factors, head, tolerance)[1]), layout_of(factors), np.random.default_rng(0)
    whole, passed = read_record(record, layout, 0, head), 0
    with pytest.raises(Refused, match="not coded against"):
        read_record(record, layout, 0, Head(head.b, head.a[::-1].copy()))
    for wrong in [*(record[:length] for length in range(1, len(record))), record + b"\0"]:
        with pytest.raises(Refused):
            read_record(wrong, layout, 0, head)
    for _ in range(3000):
        try:
            passed += read_record(mutated(record, random), layout, 0, head).a.tobytes() != whole.a.tobytes()
        except Refused:
            continue
    assert passed == 0


def parsed(factors, head, tolerance):
    return parse_record(send(factors, head, tolerance)[1], layout_of(factors), 0)


@pytest.mark.parametrize("shape", [SHAPES[0], SHAPES[1], SHAPES[2], SHAPES[3], {"scale": -0.7}])
def test_a_counted_record_is_judged_by_what_is_merged(shape):
    factors, head = case(**shape)
    record, layout = parsed(factors, head, 0.2), layout_of(factors)
    assert record.units.weight == COVER.examples
    (judged,) = decode_to_judge([Parsed(record, 0, head)], layout)
    merged = update(received(factors, head, 0.2)[1], head)
    assert np.linalg.norm(update(judged, head) - merged) < 1e-5 * np.linalg.norm(merged)


def test_counting_is_left_out_where_it_would_cost_bits():
    factors, head = case()
    assert parsed(factors, head, 0.1).units and not parsed(factors, head, 0.02).units
    factors, head = case(4096, 200)
    factors.b[7] += 1  # One row takes all of int8's range.
    assert parsed(factors, head, 0.1).rounded and not parsed(factors, head, 0.1).units


@pytest.mark.parametrize(
    "wrong",
    [{"weight": 0}, {"a": 0.0}, {"a": -1e-4}, {"a": np.nan}, {"a": 1.0}, {"exponents": 30000}, {"exponents": -30000}],
)
def test_units_out_of_range_are_refused(wrong):
    factors, head = case()
    record = parsed(factors, head, 0.1)
    fields = {name: np.full_like(getattr(record.units, name), value) for name, value in wrong.items()}
    record = dataclasses.replace(record, units=dataclasses.replace(record.units, **fields))
    with pytest.raises(Refused, match="malformed"):
        read_record(b"".join(record_buffers(record)), layout_of(factors), 0, head)


@pytest.mark.parametrize(("rows", "rank"), [(1, 1), (2, 2), (8, 2)])
def test_rounding_is_unbiased_where_attempts_often_fail(rows, rank):
    random, head, leanings = np.random.default_rng(0), first_head(rows, 512, rank, 0), []
    for _ in range(1500):
        a = head.a.astype(np.float64) + random.normal(0, 2e-3, head.a.shape)
        factors = Factors(random.normal(0, 0.01, (rows, rank)).astype(np.float32), a.astype(np.float32), 2.0, rank)
        exact, sent = update(factors, head), update(received(factors, head, 0.5)[1], head)
        leanings.append(np.vdot(sent - exact, exact) / np.vdot(exact, exact))
    assert abs(np.mean(leanings)) < 4 * np.std(leanings) / len(leanings) ** 0.5


@pytest.mark.parametrize(("size", "stretch"), [(1e-10, 1e14), (1e-10, 1e-14), (1e-20, 1.0), (1e-22, 1.0)])
def test_components_whose_squares_underflow_are_within_the_tolerance(size, stretch):
    head = case(512, 512)[1]
    b, a = uniform((512, 2), size, 8), uniform((2, 512), 0.07, 9)
    b[:, 1], a[1] = b[:, 1] / stretch, a[1] * stretch
    factors = Factors(b.astype(np.float32), a.astype(np.float32), 1e8, 0)
    cover, found = received(factors, head, 0.1)
    error = np.linalg.norm(update(found, head) - update(factors, head)) / np.linalg.norm(update(factors, head))
    assert error <= 0.1 and cover.rounding_error == pytest.approx(error, rel=1e-2)


def test_an_update_that_cancels_counts_in_the_stated_error():
    (large, head), (small, _) = case(step=1e-5), case(step=2e-7)
    records = [Factors(large.b[:, ::-1].copy(), large.a[::-1].copy(), 2.0, 8), small]
    header, buffers = Draft(COVER, records, Layout((), (), layout_of(small).matrices * 2)).code(lambda _: head, 0.1)
    cover = decode(header.split(b"".join(buffers[1:]), [0])[0], Cover, "the cover")
    whole = np.linalg.norm([update(factors, head) for factors in records])
    assert 0 < cover.rounding_error == pytest.approx(cover.rounding_norm / whole, rel=1e-3)


@pytest.mark.parametrize(
    ("side", "tolerance", "least", "most"), [(1024, 0.1, 14, 21.5), (600, 0.1, 21, 30.5), (1024, 0.03, 31, 127)]
)
def test_counts_are_small_wherever_the_tolerance_affords_it(side, tolerance, least, most):
    """Like Adam's, these changes lie near their peak, so they would otherwise have an RMS of 50 to 70 units."""
    factors, head = case(side, side)
    record, rounded = code_record(factors, head, tolerance, COVER, record_digest(factors))
    (counts,) = change.decode([(record, head)], as_counts=True)
    assert all(least < values.std() < most for values in (counts.b, counts.a))
    error = np.linalg.norm(update(counts.factors(head), head) - update(factors, head))
    assert error == pytest.approx(rounded.error, rel=1e-3) and error <= tolerance * rounded.update

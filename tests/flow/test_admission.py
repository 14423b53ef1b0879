"""The admission window against a node that shares its link evenly, with each stream held to its site's own rate."""

from dataclasses import dataclass, field
from random import Random

import pytest

from exactmerge.flow.admission import IntakeMeter, IntakeSample, Reading, Stream, Window, self_paced
from exactmerge.flow.constants import PROBE_BYTES, TICK_S
from exactmerge.flow.rates import Rate
from exactmerge.limits import MIB

BUFFER, STEPS = 2 * MIB + 65536, 25
CLINIC, NEAR = 2.4e6, 1e9


@dataclass
class Burst:
    seconds: float = 0.0
    longest_wait_s: float = 0.0
    streams: list = field(default_factory=list)  # at each step while some waited


def play(window, uploads, link=500e6, noise=0.0, weight=1.0, lag_s=0.0):
    """`uploads` holds each one's size and its site's rate. Copies and slices take twice what uploads do."""
    waiting, active, burst, random, step_s = sorted(uploads), [], Burst(), Random(0), TICK_S / STEPS
    while waiting or active:
        held = moved = 0
        share = link / 3 * random.uniform(1 - noise, 1 + noise)
        for _ in range(STEPS):
            while waiting and (not active or (len(active) + 1) * BUFFER <= window.size):
                active.append([*waiting.pop(), burst.seconds + 0.2])  # A connection takes a moment to get going.
                burst.longest_wait_s = burst.seconds
            left, sending = share, sorted((one for one in active if one[2] <= burst.seconds), key=lambda one: one[1])
            for number, one in enumerate(sending):
                rate = min(one[1], left / (len(sending) - number))
                one[0], left, moved = one[0] - rate * step_s, left - rate, moved + rate * step_s
            held += len(active) * BUFFER / STEPS
            burst.streams += [len(active)] if waiting else []
            burst.seconds += step_s if active else 0
            active = [one for one in active if one[0] > 0]
        # A probe gets one stream's share of a full link.
        queueing_s = PROBE_BYTES * len(active) / share if moved > 0.9 * share * TICK_S else lag_s
        window.observe(IntakeSample(held, bool(waiting), moved / TICK_S, 3 * moved / TICK_S, queueing_s), weight)
    window.settle(weight)
    return burst


def rush(count=31):
    return [(29e6 * 2 ** (number % 5), NEAR) for number in range(count)]


@pytest.fixture
def narrowed():
    window = Window(450 * MIB)
    for _ in range(3):
        play(window, rush())
    return window


@pytest.mark.parametrize(("sites", "longest_wait_s"), [(31, 0), (125, 2)])
def test_a_nodes_share_of_the_clinics_does_not_wait_and_four_times_as_many_hardly_do(sites, longest_wait_s):
    window = Window(450 * MIB)
    for count in (2, sites, 2, sites):
        uploads = [(size / 10, CLINIC) for size, _ in rush(count)]
        assert play(window, uploads).longest_wait_s <= longest_wait_s


@pytest.mark.parametrize("sign", [{"queueing_s": 0.8}, {"waits_for_cores": True}, {"waits_for_disk": True}])
def test_an_overloaded_node_whose_intake_falls_takes_in_fewer_but_never_queues_its_share_of_clinics(narrowed, sign):
    for window, least in ((narrowed, 12), (Window(450 * MIB), 40)):
        window.size = 200 * BUFFER
        for tick in range(12):
            window.observe(IntakeSample(window.size, True, 1e8 / 2**tick, 3e8 / 2**tick, **sign), 1.0)
        assert window.size // BUFFER == least


@pytest.mark.parametrize("noise", [0, 0.1])
@pytest.mark.parametrize("sites", [70, 90, 110])
def test_slow_senders_soon_get_in_even_after_a_rush_and_sooner_the_next_time(narrowed, noise, sites):
    slow = [(50e6, CLINIC)] * sites
    first, second = (play(narrowed, slow, link=1e9, noise=noise) for _ in range(2))
    assert first.seconds < 1.2 * 50e6 / CLINIC and second.longest_wait_s < min(2, first.longest_wait_s - TICK_S / 2)


@pytest.mark.parametrize("link", [500e6, 250e6])
def test_a_rush_is_taken_a_few_at_a_time_and_still_fills_the_link(narrowed, link):
    uploads = rush(124)
    burst = play(narrowed, uploads, link, noise=0.1)
    # A window that never adapted would hold forty throughout.
    assert max(burst.streams) < 36 and sum(burst.streams) / len(burst.streams) < 26
    assert burst.seconds < 1.03 * sum(size for size, _ in uploads) / (link / 3)
    assert narrowed.capacity == pytest.approx(link, rel=0.1)


def test_slow_sites_that_are_left_when_the_quick_have_gone_do_not_keep_the_rest_out(narrowed):
    burst = play(narrowed, [(400e6, NEAR)] * 12 + [(60e6, 0.6e6)] * 80)
    assert burst.longest_wait_s < 12 * 400e6 / (500e6 / 3) + 5  # where a slow upload holds its place for 100 s


def test_a_node_that_is_slow_to_answer_for_other_reasons_still_lets_slow_senders_in():
    assert play(Window(450 * MIB), [(50e6, CLINIC)] * 90, link=1e9, lag_s=0.2).longest_wait_s < 4


def test_senders_that_send_nothing_do_not_keep_others_out(narrowed):
    for _ in range(5):
        narrowed.observe(IntakeSample(narrowed.size, True, 0, 0), 1.0)
    assert narrowed.size >= 100 * BUFFER


def test_a_node_that_is_not_saturated_claims_no_capacity():
    window = Window(450 * MIB)
    play(window, [(50e6, CLINIC)] * 31)
    assert window.capacity is None


def test_a_tick_is_sampled_from_what_began_and_ended_in_it():
    meter = IntakeMeter(checkers=2)
    meter.count_checks(3)
    meter.begin_tick(Reading(10, 1000, 5000))
    meter.hold(10.25, 400)
    assert meter.end_tick(Reading(10.5, 1100, 5300), True, 0.01) == IntakeSample(200, True, 200, 600, 0.01, True)
    meter.count_checks(-1)  # For a moment no check waits.
    meter.count_checks(1)
    assert meter.end_tick(Reading(12.5, 1100, 5300), False, 0.01) == IntakeSample(400, False, 0, 0, 1.5, False)


def streams(count, bytes_per_s, waited_s=2.0):
    made = [Stream() for _ in range(count)]
    for stream in made:
        stream.note(int(bytes_per_s * waited_s), waited_s)
    return dict.fromkeys(made, BUFFER)


def intake(per_s):
    """Of a node that once took in 400 MB/s."""
    rate = Rate()
    for now, count in enumerate((0, 400e6, 400e6 + per_s, 400e6 + 2 * per_s)):
        rate.observe(now, count)
    return rate


@pytest.mark.parametrize(
    ("inside", "per_s", "places"),
    [
        pytest.param(streams(48, CLINIC), 150e6, 88, id="clinics"),
        pytest.param(streams(48, CLINIC), 300e6, 40, id="slow because the node's link is full"),
        pytest.param(streams(48, NEAR), 150e6, 40, id="fast, and waiting for the cores"),
        pytest.param(streams(48, CLINIC, waited_s=0.1), 150e6, 40, id="only just begun"),
        pytest.param(streams(420, 1e5), 150e6, 421, id="as many as the memory holds in half steps"),
    ],
)
def test_uploads_that_their_own_links_hold_back_leave_the_window_to_others(inside, per_s, places):
    assert Window(450 * MIB).size_beside(self_paced(inside, intake(per_s)), 2 * MIB) // BUFFER == places

"""Which uploads a node gives up, against a model of what each move does to the end of the round."""

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from exactmerge.flow.admission import Stream
from exactmerge.flow.capacity import Backlog, Channel
from exactmerge.flow.constants import LATE_TIMES, SENT_ON_A_TICK, TICK_S
from exactmerge.flow.fitness import UNKNOWN
from exactmerge.flow.lateness import (
    Comparison,
    Pace,
    Throughput,
    Watch,
    backlog_of,
    crowding_s,
    usual_backlog,
    with_turns,
)

MB, CLINIC = 10**6, 2.4e6
paces = st.builds(
    lambda size, share, link: Pace(size * MB, int(share * size * MB), share * size * MB / link, is_held=True),
    st.integers(1, 200),
    st.floats(0.01, 1),
    st.sampled_from([1e4, CLINIC, 1e9]),
)
rates = st.floats(MB, 1000 * MB)
steady = settings(derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow])


def peer(*backlog, has_queue=False):
    return replace(UNKNOWN, uploads=Backlog(*backlog), has_queue=has_queue)


@steady
@given(st.lists(paces, min_size=1, max_size=40), rates, rates, st.integers(0, 2000), st.integers(1, 63))
def test_a_moved_upload_and_the_peers_work_end_before_this_node_would_have(uploads, own, usual, their_mb, peers):
    comparison = Comparison(backlog_of(uploads, own), Backlog(their_mb * MB, usual, 0.0), 4, 1.0)
    chosen = [uploads[key] for key in comparison.to_send_on(dict(enumerate(uploads)), peers)]
    assert len(chosen) <= SENT_ON_A_TICK
    for upload in chosen:
        theirs_s = (their_mb * MB + sum(each.size for each in chosen) / peers) / usual
        assert max(upload.link_s, 4 * upload.size / usual, theirs_s) < comparison.own.checks_s


@steady
@given(st.lists(paces, min_size=1, max_size=40), rates, st.floats(1, LATE_TIMES))
def test_a_node_that_is_about_as_loaded_as_its_peers_keeps_all(uploads, rate, slower):
    comparison = Comparison(backlog_of(uploads, rate / slower), backlog_of(uploads, rate), 4, 1.0)
    assert not comparison.to_send_on(dict(enumerate(uploads)), 63) and not comparison.would_be_late(MB)


def test_a_slow_node_gives_up_the_short_and_unbegun_first_and_only_until_it_is_level():
    sizes = {"long": (48, 46), "short": (6, 6), "nearly checked": (40, 1), "middling": (24, 24), "longer": (60, 60)}
    held = {name: Pace(size * MB, left * MB, left * MB / CLINIC, True) for name, (size, left) in sizes.items()}
    own = backlog_of(held.values(), 4 * MB)
    assert Comparison(own, Backlog(0, 100 * MB, 28), 4, 1.0).to_send_on(held, 63) == ["short", "middling"]
    assert Comparison(own, Backlog(0, 100 * MB, 34), 4, 1.0).to_send_on(held, 63) == []  # Their sites take longer.


def test_an_upload_that_is_passed_over_moves_while_its_link_can_still_end_it_with_the_others():
    flowing = {n: Pace(24 * MB, 16 * MB, 7.0) for n in range(20)}
    paces = with_turns({**flowing, "waits": Pace(24 * MB, 22 * MB, 9.0, True, is_passed_over=True)}, 50 * MB)
    own, held = backlog_of(paces.values(), 50 * MB), {"waits": paces["waits"]}
    assert Comparison(own, Backlog(500 * MB, 100 * MB, 7.0), 1, 1.0).to_send_on(held, 3) == ["waits"]
    assert Comparison(own, own, 1, 1.0).to_send_on(held, 3) == []  # The peers pass some over too.


def test_the_usual_peer_is_the_median_one_if_most_have_room_and_say_so():
    own, idle = Backlog(10, 7.0, 0.0), peer(0, 0.0, 0.0)
    assert usual_backlog([peer(1, 30, 9), peer(2, 10, 5), peer(90, 20, 1)], own) == Backlog(2, 20, 5)
    assert usual_backlog([idle], own) == Backlog(0, 7.0, 0.0)
    for others in ([], [idle, UNKNOWN], [idle, *[peer(0, 9, 0, has_queue=True)] * 2]):
        assert usual_backlog(others, own) is None


def watched(*ticks, crowded_s=0.0):
    """Each tick has the bytes that came, and the share of it for which the node waited for them."""
    watch = Watch(0.0, stream := Stream(), 24 * MB, 0.0)
    for number, (size, awaited) in enumerate(ticks, 1):
        stream.note(size, awaited * TICK_S)
        pace = watch.observe(number * TICK_S, crowded_s)
    return pace


FLOWING, STANDING = (CLINIC * TICK_S, 1.0), (0, 0.0)


def test_an_upload_is_held_by_the_node_only_while_that_does_not_wait_for_its_bytes():
    assert not watched(*[FLOWING] * 4).is_held and not watched(FLOWING, FLOWING, (0, 1.0), (0, 1.0)).is_held
    assert not watched(STANDING).is_held  # not yet
    pace = watched(FLOWING, FLOWING, STANDING, STANDING, (5 * MB, 0.01))
    assert pace.is_held and pace.link_s == pytest.approx(10) and not pace.is_passed_over
    assert watched(FLOWING, FLOWING, STANDING, STANDING).is_passed_over


def test_a_crowded_link_holds_the_streams_that_are_as_fast_as_a_probe_and_not_a_slow_sites():
    assert watched(*[FLOWING] * 4, crowded_s=0.1).is_held
    assert not watched(*[(CLINIC * TICK_S / 10, 1.0)] * 4, crowded_s=0.1).is_held
    others = [replace(UNKNOWN, link=Channel(0, 0, delay_s)) for delay_s in (0.01, 0.08, 0.09)]
    assert (crowding_s(0.1, others), crowding_s(0.2, others), crowding_s(9, [])) == (0, 0.2, 0)


def test_a_stream_that_keeps_its_links_pace_at_a_node_whose_probes_turn_slow_is_not_late():
    watch = Watch(0.0, stream := Stream(), 24 * MB, 0.0)
    for number, crowded_s in enumerate([0, 0, 0, 0.3, 0.3, 0.3], 1):
        stream.note(int(CLINIC * TICK_S), TICK_S)
        pace = watch.observe(number * TICK_S, crowded_s)
    assert pace.is_crowded and not Comparison(backlog_of([pace], CLINIC), Backlog(0, 1e9, 0), 4, 1.0).is_late(pace)


@pytest.mark.parametrize("uploads", [0.1, 1, 4, 40])
def test_throughput_is_the_same_however_many_uploads_wait_and_follows_a_slowdown(uploads):
    throughput = Throughput(checkers=4)
    for each_per_s in (50 * MB, 5 * MB):
        for _ in range(round(40 / min(1, uploads / 4))):
            throughput.note(round(min(4, uploads) * each_per_s * TICK_S), uploads * TICK_S)
            throughput.observe(TICK_S, is_crowded=False)
        assert throughput.per_s == pytest.approx(4 * each_per_s, rel=0.01)

import pytest

from exactmerge.flow.speculation import Effort, Other, Pace, Progress


def pace_of(own_lag=10, repeated=200):
    """Ten uploads a second, for twenty seconds."""
    pace = Pace()
    for second in range(21):
        pace.note(second, Progress(10 * second, True, max(0, 10 * second - own_lag), min(10 * second, repeated), False))
    return pace


def done_at(now):
    pace = pace_of(own_lag=0)
    pace.note(now, Progress(200, False, 200, 200, True))
    return pace


@pytest.mark.parametrize(
    ("pace", "other", "is_repeated"),
    [
        (pace_of(), Other(7, summed=140, place=0, since=0), False),  # as healthy nodes do at a peak
        (pace_of(), Other(7, summed=90, place=0, since=0), True),
        (pace_of(), Other(7, summed=0, place=1, since=0), False),  # Its heir sees to it.
        (pace_of(), Other(7, summed=0, place=0, since=15), False),  # Its owner has only just inherited it.
        (pace_of(own_lag=60), Other(7, summed=0, place=0, since=0), False),  # as in a rush
        (pace_of(repeated=20), Other(7, summed=0, place=0, since=0), False),  # Another repeat has yet to catch up.
    ],
)
def test_in_an_open_round_a_node_that_keeps_up_repeats_what_trails_far(pace, other, is_repeated):
    assert pace.to_repeat(20, [other]) == [7] * is_repeated


def test_after_the_close_a_node_first_does_its_own_work():
    pace, other = pace_of(own_lag=0), Other(7, 100, 0, 0)
    pace.note(20, Progress(200, False, 200, 200, False))
    assert (pace.to_repeat(21, [other]), done_at(21).to_repeat(21, [other])) == ([], [7])


def test_the_furthest_behind_comes_first_and_a_slow_finish_counts_too():
    others = [Other(1, 200, 0, 0), Other(2, 100, 0, 0), Other(3, 150, 0, 0), Other(4, 200, 0, 0)]
    assert [done_at(21).to_repeat(now, others) for now in (22, 25)] == [[2, 3], [2, 3, 4, 1]]


@pytest.mark.parametrize(("busy_s", "count"), [(1, 8), (20, 4), (40, 2), (100, 0)])
def test_a_node_repeats_no_more_than_it_could_have_summed_meanwhile(busy_s, count):
    pace = done_at(21)
    pace.learn(Effort(200, busy_s), 16)
    assert len(pace.to_repeat(22, [Other(shard, 100, 0, 0) for shard in range(8)])) == count


def test_ever_more_nodes_repeat_a_shard_that_gets_no_result():
    line = [Other(place, 0, place, 0) for place in range(5)]
    assert [len(done_at(21).to_repeat(now, line)) for now in (21, 28, 29, 35, 60)] == [1, 1, 2, 3, 5]


def test_a_sum_that_lacks_nothing_does_not_trail_however_long_ago_the_last_upload_came():
    assert pace_of(own_lag=0).to_repeat(900, [Other(1, 200, 0, 0), Other(2, 199, 0, 0)]) == [2]


def test_a_repeat_is_given_up_once_its_owner_is_level_but_not_after_the_close():
    assert [pace_of().has_caught_up(20, summed) for summed in (140, 180)] == [False, True]
    assert not done_at(21).has_caught_up(21, 200)


def test_looks_grow_rare_in_a_quiet_round_until_something_moves():
    pace = pace_of()
    assert (pace.rest_s(21), pace.rest_s(450)) == (0, 100)
    pace.note(460, Progress(200, False, 190, 200, False))
    assert pace.rest_s(460) == 0


def with_an_effort():
    """Its first hundred uploads took 1 s, and the second 4 s."""
    pace = pace_of(own_lag=0)
    for effort in (Effort(100, 1.0), Effort(200, 5.0)):
        pace.learn(effort, 4)
    return pace


@pytest.mark.parametrize(
    ("efforts", "were_slow", "overruns_s"),
    [
        ({"a": (200, 9.0)}, "", {}),
        ({"a": (200, 15.0)}, "", {"a": 10.0}),
        ({"a": (100, 4.0)}, "", {"a": 3.0}),  # against the same uploads
        ({"a": (100, 2.5)}, "", {}),  # too little to matter
        ({"a": (400, 15.0)}, "", {}),  # It is further.
        ({"a": (0, 0.0)}, "", {}),
        ({"a": (200, 9.0), "b": (200, 7.0), "c": (200, 5.0)}, "ab", {"a": 4.0}),  # until it is well again
        ({"a": (200, 15.0), "b": (200, 15.0), "c": (200, 40.0)}, "", {"c": 25.0}),  # This node is the quick one.
    ],
)
def test_a_node_is_slow_if_the_same_uploads_took_it_far_longer_than_is_usual(efforts, were_slow, overruns_s):
    efforts = {node: Effort(*effort) for node, effort in efforts.items()}
    assert with_an_effort().overruns_s(efforts, were_slow) == pytest.approx(overruns_s)


def test_a_node_that_has_summed_nothing_calls_no_other_slow():
    assert Pace().overruns_s({"a": Effort(200, 100.0)}, ()) == {}


def test_the_sums_of_a_slow_node_are_repeated_and_kept_although_it_keeps_up():
    pace = with_an_effort()
    assert pace.to_repeat(20, [Other(1, 200, 0, 0), Other(2, 200, 0, 0, overrun_s=10.0)]) == [2]
    assert not pace.has_caught_up(20, 200, is_slow=True)

import pytest

from exactmerge.flow.speculation import Other, Pace, Progress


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
    pace.learn(busy_s, 16)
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

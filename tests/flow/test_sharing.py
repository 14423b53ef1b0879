import pytest

from exactmerge.flow.sharing import LEAST_STEP, Lot, Speed, Taker, to_hand_over


def test_a_speed_counts_only_the_time_in_which_some_job_works_and_forgets_the_past():
    speed = Speed()
    for began in (0, 100):
        speed.begin(began), speed.begin(began)
        speed.end(began + 1, 10), speed.end(began + 1, 10)
    assert (speed.per_s, speed.busy_s) == (pytest.approx(20), 2)
    for began in range(200, 220):
        speed.begin(began), speed.end(began + 1, 5)
    assert speed.per_s == pytest.approx(5, rel=0.01)


def test_a_step_takes_about_a_second_once_the_round_has_closed():
    speed = Speed()
    assert speed.step(100, 1e9, is_open=False) == LEAST_STEP
    speed.begin(0), speed.end(1, 50)
    assert [speed.step(100, work, False) for work in (50, 200, 1e9)] == [100, 25, LEAST_STEP]
    assert speed.step(100, 500, is_open=True) == 50


@pytest.mark.parametrize(
    ("lots_s", "takers_speed", "most", "taken"),
    [
        ([8, 8, 8, 8], 1, 4, [0]),  # Two would gain little more, and leave less to the next taker.
        ([0.7, 0.7, 0.7, 0.7], 1, 4, []),  # The move would take what it saves.
        ([8, 8, 8, 8], 0.3, 4, []),
        ([8, 8, 8, 8], 10, 4, [0, 1]),
        ([8, 8, 8, 8], 10, 1, [0]),
        ([30, 3], 1, 4, [1]),
        ([30], 1, 4, []),
        ([30], 3, 4, [0]),  # from a slow node
    ],
)
def test_a_taker_gets_the_shards_that_end_the_work_sooner(lots_s, takers_speed, most, taken):
    lots = [Lot([shard], left, 150_000_000) for shard, left in enumerate(lots_s)]
    assert to_hand_over(lots, sum(lots_s), 1, Taker(takers_speed, most, room=0), is_open=False) == taken


@pytest.mark.parametrize(("left", "room", "count"), [(5, 0, 0), (5, -1, 0), (5, 1, 1), (9, 0, 2)])
def test_a_backlog_that_may_pass_gives_no_node_more_than_its_share_to_finish(left, room, count):
    """While the uploads take nine tenths of the owner's cores."""
    lots = [Lot([shard], left / 4, 150_000_000) for shard in range(4)]
    assert len(to_hand_over(lots, left, 0.1, Taker(1, 4, room), is_open=True)) == count

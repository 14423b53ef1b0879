import pytest

from exactmerge.flow.sharing import FIRST_STEP, Lot, Speed, to_hand_over


def test_a_speed_counts_only_the_time_in_which_some_job_works_and_forgets_the_past():
    speed = Speed()
    for began in (0, 100):
        speed.begin(began), speed.begin(began)
        speed.end(began + 1, 10), speed.end(began + 1, 10)
    assert (speed.per_s, speed.busy_s) == (pytest.approx(20), 2)
    for began in range(200, 220):
        speed.begin(began), speed.end(began + 1, 5)
    assert speed.per_s == pytest.approx(5, rel=0.01)


def test_a_step_takes_about_a_second_and_has_at_least_one_upload():
    speed = Speed()
    assert (speed.step(3, 1e9), speed.step(100, 1e9)) == (3, FIRST_STEP)
    speed.begin(0), speed.end(1, 50)
    assert [speed.step(100, work) for work in (0, 50, 200, 1e9)] == [100, 100, 25, 1]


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
    assert to_hand_over(lots, most, sum(lots_s), 1, takers_speed) == taken

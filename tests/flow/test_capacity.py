"""Weights, and which nodes count as slow. The figures are those of incidents in journal/full-size.md and rush.md."""

import pytest

from exactmerge.flow.background import has_room
from exactmerge.flow.capacity import Capacity, Channel, Load, can_spare_one, is_slow, least_loaded, weights
from exactmerge.flow.hedging import MergeWatch

IDLE = Channel(0, 0, None)


def test_a_node_weighs_what_its_weaker_side_does_and_noise_weighs_nothing():
    usual = {f"n{n}": Capacity(890e9 * (0.9 + n / 50), 500e6) for n in range(10)}
    odd = {"half": Capacity(408e9, 244e6), "link": Capacity(890e9, 50e6), "big": Capacity(9e12), "new": Capacity()}
    assert weights(usual | odd) == {"half": 0.5, "link": 0.25, "big": 2.0}
    assert weights({"a": Capacity(intake=50e6), "b": Capacity(), "c": Capacity()}) == {}


def test_a_copy_goes_where_it_is_done_soonest():
    loads = {node: Load(IDLE, IDLE, backlog) for node, backlog in {"slow": 3e8, "busy": 2e9, "fit": 8e8}.items()}
    assert least_loaded(loads, {"slow": 0.5}, 470_000_000) == "fit"
    assert least_loaded(loads, {}, 470_000_000) == "slow"


@pytest.mark.parametrize(
    ("own", "others", "slow"),
    [
        pytest.param((45, 450, 0.3), (400, 450, 0.03), True, id="a tenth of the link in a rush"),
        pytest.param((26, 230, 0.26), (220, 240, 0.09), True, id="the same while the others crawl too"),
        pytest.param((50, 150, 0.3), (150, 150, 0.005), True, id="the same on clinic links"),
        pytest.param((50, 450, 0.3), (1, 450, 0.002), True, id="the same once the others have finished"),
        pytest.param((100, 320, 8), (320, 330, 0.04), True, id="a disk that still writes a third"),
        pytest.param((200, 244, 0.2), (420, 520, 0.07), False, id="half the speed"),
        pytest.param((420, 450, 0.3), (5, 450, 0.002), False, id="the last busy node of a rush"),
        pytest.param((26, 230, 0.26), (30, 240, 0.09), False, id="the end of a rush of downloads"),
        pytest.param((1, 450, 0.002), (400, 450, 0.03), False, id="idle"),
        pytest.param((1, 1, 0.05), (5, 5, 0.001), False, id="too little to matter"),
    ],
)
def test_only_a_node_that_waits_long_and_moves_little_is_slow(own, others, slow):
    own, others = (Channel(rate * 1e6, peak * 1e6, delay_s) for rate, peak, delay_s in (own, others))
    assert is_slow(Load(own, IDLE, 0), [Load(others, IDLE, 0)] * 3) == slow
    assert is_slow(Load(IDLE, own, 0), [Load(IDLE, others, 0)] * 3) == slow


def test_a_node_that_answers_late_because_its_cores_are_at_work_is_not_slow():
    """As 13 of 64 were with rounded uploads, which are few bytes and much work."""
    late, quick = Channel(17e6, 101e6, 0.79), Channel(87e6, 240e6, 0.008)
    others = [Load(quick, IDLE, 0, 160e9, 0.5)] * 3
    assert not is_slow(Load(late, IDLE, 0, 36e9, 0.4), others)
    assert is_slow(Load(late, IDLE, 0, 160e9, 0.1), others)
    assert is_slow(Load(quick, IDLE, 0, 16e9, 1.0), others)


def test_few_nodes_may_be_degraded_and_enough_stay_for_all_copies():
    assert can_spare_one(60, 64, 3) and not can_spare_one(59, 64, 3)
    assert can_spare_one(7, 8, 3) and not can_spare_one(6, 8, 3) and not can_spare_one(2, 3, 3)


def test_a_node_has_room_while_it_moves_little_and_no_upload_waits():
    assert has_room(50e6, 500e6, False) and not has_room(200e6, 500e6, False) and not has_room(0, 500e6, True)


def test_more_nodes_help_a_merge_the_longer_it_stands_still():
    watch = MergeWatch(0)
    looks = [(14, 0), (14.5, 1), (20, 1), (21, 1), (22, 2), (27, 2)]
    assert [watch.helpers(*look) for look in looks] == [0, 0, 0, 1, 1, 2]

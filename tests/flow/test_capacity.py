"""Weights, and room for background work. The figures are those of incidents in journal/full-size.md and rush.md."""

from exactmerge.flow.background import has_room
from exactmerge.flow.capacity import Capacity, Channel, Load, OwnCapacity, least_loaded, weights
from exactmerge.flow.constants import MEMORY_S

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


def test_a_capacity_takes_several_samples_and_an_intake_is_forgotten():
    own = OwnCapacity()
    own.learn_intake(0, 5e8)
    for flops in (1e9, *[100e9] * 7):
        assert own.at(0) == Capacity(None, 5e8)
        own.learn_flops(flops, cores=4)
    assert (own.at(MEMORY_S - 1), own.at(MEMORY_S)) == (Capacity(400e9, 5e8), Capacity(400e9))


def test_a_node_has_room_while_it_moves_little_and_no_upload_waits():
    assert has_room(50e6, 500e6, False) and not has_room(200e6, 500e6, False) and not has_room(0, 500e6, True)


def test_a_node_that_seems_a_little_quicker_is_given_no_more():
    speeds = {"a": 100, "b": 100, "c": 100, "lucky": 160, "larger": 180, "slower": 80, "slow": 50}
    found = weights({node: Capacity(flops) for node, flops in speeds.items()})
    assert found == {"larger": 1.75, "slower": 0.75, "slow": 0.5}

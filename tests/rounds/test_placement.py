from collections import Counter

import pytest

from exactmerge.errors import Refused
from exactmerge.rounds import admin, placement
from exactmerge.rounds.facts import Cluster
from exactmerge.server.node.membership import is_slow, lags
from exactmerge.server.store.meter import Pace, Paces
from tests.rounds.toy import Toy

NODES = frozenset(f"node{number}" for number in range(64))


def test_matrices_are_dealt_evenly_by_cost():
    costs = (1, 1, 1, 4, 4, 4, 16) * 32
    few = frozenset("abcde")
    load = Counter()
    for cost, owner in zip(costs, placement.owners("m", costs, few, few), strict=True):
        load[owner] += cost
    assert max(load.values()) - min(load.values()) <= 1


def test_a_failure_moves_only_the_dead_nodes_matrices_each_to_a_different_node():
    costs = (1,) * 224
    before = placement.owners("m", costs, NODES, NODES)
    after = placement.owners("m", costs, NODES, NODES - {before[0]})
    moved = [matrix for matrix in range(224) if before[matrix] != after[matrix]]
    assert moved == [matrix for matrix in range(224) if before[matrix] == before[0]]
    assert len({after[matrix] for matrix in moved}) == len(moved)
    assert max(Counter(after).values()) == 4


def test_copies_go_to_different_zones_unless_the_zones_are_too_few():
    assert placement.in_other_zones(Toy("abcdef", "112233").view(), "abcdef", "ac") == ["e", "f"]
    assert placement.in_other_zones(Toy("abcdef", "112233").view(), "abcd", "ac") == []
    assert placement.in_other_zones(Toy("abcdef", "112233").view(), "ab", "a") == ["b"]  # for a quorum
    assert placement.in_other_zones(Toy("abcd", "1122").view(), "abcd", "ac") == ["b", "d"]


def test_a_crawling_node_lags_and_a_busy_or_idle_one_does_not():
    others = [Pace(400e6, 450e6, 20e6)] * 3
    assert lags(Pace(45e6, 48e6, 1e6), others)
    assert not lags(Pace(420e6, 450e6, 2e6), others)
    assert not lags(Pace(1e6, 450e6, 300e6), others)
    assert not lags(Pace(1e6, 1e6, 1e5), [Pace(5e6, 5e6, 20e6)] * 3)


def test_a_slow_link_is_noticed_while_the_others_transfers_crawl_too():
    idle, own = Pace(0, 0, None), Pace(26e6, 230e6, 1e6)
    assert is_slow(Paces(own, idle), [Paces(Pace(220e6, 240e6, 3e6), idle)] * 5)
    assert not is_slow(Paces(own, idle), [Paces(Pace(30e6, 240e6, 3e6), idle)] * 5)  # as at the end of a rush


def test_copies_follow_the_nodes_but_never_fall_below_the_founding_number():
    toy = Toy("abc")
    toy.stop("c")
    with pytest.raises(Refused, match="too few"):
        admin.set_drain(toy.view(), "b", True, 0)
    assert toy.commit(admin.forget_node(toy.view(), "c", 0))
    assert toy.view().copies == 3
    toy.put("cluster", Cluster("id", 1))
    assert (toy.view().copies, toy.view().quorum) == (2, 2)
    assert toy.commit(admin.set_drain(toy.view(), "b", True, 0))
    assert (toy.view().copies, toy.view().quorum) == (1, 1)
    for node in "cde":
        toy.start(node)
        toy.stop(node)
    assert toy.view().copies == 3


def test_a_disk_that_cannot_keep_up_is_slow_though_it_moves_a_third_of_what_the_others_do():
    busy, crawling = Pace(320e6, 330e6, 800e6), Pace(100e6, 320e6, 4e6)
    others = [Paces(link=busy, disk=busy)] * 5
    assert is_slow(Paces(link=busy, disk=crawling), others)
    assert not is_slow(Paces(link=crawling, disk=busy), others)  # as at the end of a rush of downloads
    assert not is_slow(Paces(link=busy, disk=Pace(100e6, 320e6, 200e6)), others)

from types import SimpleNamespace

import pytest

from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds import admin
from exactmerge.rounds.cluster import placement, retention
from exactmerge.rounds.reports import status
from exactmerge.rounds.state.facts import Cluster, Member, Presence
from tests.rounds.toy import Toy

NODES = frozenset(f"node{number}" for number in range(64))


def test_copies_go_to_different_zones_unless_the_zones_are_too_few():
    toy = Toy("abcdef", "112233")
    assert placement.takers(toy.view(), "ac") == [["e", "f"]]
    for node in "ef":
        toy.stop(node)
    assert placement.takers(toy.view(), "ac") == []
    assert placement.takers(toy.view(), "ac", lost="e") == []
    assert placement.takers(toy.view(), "ac", lost="ef") == [["b", "d"]]
    assert placement.takers(toy.view(), "ac", is_moving=True) == [["b", "d"]]
    assert placement.takers(toy.view(), "a") == [["c", "d"], ["b"]]  # for a quorum
    assert placement.takers(Toy("abcd", "1122").view(), "ac") == [["b", "d"]]


def test_nodes_without_room_come_last_and_those_that_are_leaving_not_at_all():
    toy = Toy("abcdefg", "1123456")
    for node, state in {"c": "full", "d": "tight", "e": "failed"}.items():
        toy.put(f"alive/{node}", Presence(toy.holders(node)[node], **{state: True}))
    assert toy.commit(admin.set_drain(toy.view(), "f", True, 0))
    assert placement.takers(toy.view(), "a") == [["d", "g"], ["b"], ["c"]]
    assert placement.takers(toy.view(), "ab") == [["g"], ["c", "d"]]


def test_a_zone_in_which_several_nodes_have_failed_does_not_use_up_the_tries():
    view = Toy("abcdefg", "1122222").view()
    assert placement.takers(view, "a", tried="cd", avoided="e") == [["f", "g"], ["e"], ["b"]]
    assert placement.takers(view, "a", tried="cde") == [["b"], ["f", "g"]]


def test_of_two_drains_that_were_judged_on_one_view_only_one_lands():
    toy = Toy("abcd")
    first, second = (admin.set_drain(toy.view(), node, True, 0) for node in "ab")
    assert toy.commit(first) and not toy.commit(second)


def test_no_new_blob_names_a_node_that_is_draining():
    toy = Toy("abcd")
    before_the_drain = toy.accepting("x", "upload", nodes="ad")
    assert toy.commit(admin.set_drain(toy.view(), "d", True, 0))
    assert not toy.commit(before_the_drain)
    with pytest.raises(Unavailable, match="only 1 of the 2 copies"):
        toy.accepting("x", "upload", nodes="ad")
    assert toy.commit(toy.accepting("x", "upload", nodes="abd"))
    assert placement.is_drained(toy.view(), "d")


def test_a_drain_that_cannot_go_on_says_why():
    toy = Toy("abcd")
    assert toy.commit(admin.set_drain(toy.view(), "a", True, 0))
    assert status.node_problem(toy.view(), "a") is None
    toy.stop("d")
    assert "until 3 other nodes are up" in status.node_problem(toy.view(), "a")


@pytest.mark.parametrize("other", ["joins", "is undrained"])
def test_one_copy_is_not_accepted_once_the_cluster_needs_two(other):
    toy = Toy("abc")
    toy.put("cluster", Cluster("id", 1))
    for node in "bc":
        assert toy.commit(admin.set_drain(toy.view(), node, True, 0))
    paused = toy.accepting("x", "one", nodes="a")
    assert toy.commit(toy.accepting("y", "another", nodes="a"))
    if other == "joins":
        toy.start("d")
    else:
        assert toy.commit(admin.set_drain(toy.view(), "b", False, 0))
    assert not toy.commit(paused)


def test_the_last_holder_of_an_upload_or_a_version_is_forgotten_only_with_its_disk():
    toy = Toy("abcde")
    toy.round(nodes="de")
    assert toy.commit(toy.accepting("y", "only", nodes="de"))
    for node in "de":
        toy.stop(node)
    at_the_same_time = admin.forget_node(toy.view(), "e", 0)
    assert toy.commit(admin.forget_node(toy.view(), "d", 0))
    assert not toy.commit(at_the_same_time)
    with pytest.raises(Refused, match=r"version 1 of m.*1 upload to round 2 of m \('y'\).*--disk-lost"):
        admin.forget_node(toy.view(), "e", 0)
    assert toy.commit(admin.forget_node(toy.view(), "e", 0, disk_lost=True))
    assert any("version 1 of m" in line.detail for line in toy.view().log.values())


def test_what_is_set_aside_or_will_be_merged_again_keeps_no_node_from_being_forgotten():
    toy = Toy("abcde")
    assert toy.commit(toy.accepting("x", "safe")) and toy.commit(toy.accepting("y", "bad", nodes="de"))
    assert toy.commit(admin.exclude(toy.view(), "m", 1, "y", 0)) and toy.commit(toy.closing())
    assert toy.commit(toy.recording(0, "result", nodes="de"))
    for node in "de":
        toy.stop(node)
        assert toy.commit(admin.forget_node(toy.view(), node, 0))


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


@pytest.mark.parametrize("number", [1, 2, 62, 63, 500])
@pytest.mark.parametrize("zone", [lambda at: at, lambda at: at // 22, lambda at: at % 3, lambda at: at // 32, bool])
def test_each_node_takes_the_results_of_exactly_one_other(number, zone):
    members = {node: Member("", str(zone(at))) for at, node in enumerate(sorted(NODES))}
    view = SimpleNamespace(members=members, fit=NODES)
    partners = {node: placement.partner(view, node, number) for node in NODES}
    assert set(partners.values()) == NODES
    crossing = sum(members[node].zone != members[partner].zone for node, partner in partners.items())
    assert crossing == (2 if zone is bool else 64)  # One node alone in its zone can take only one.


def test_a_node_is_not_drained_by_failing_to_read_the_last_copy():
    toy = Toy("abcd")
    assert toy.commit(toy.accepting("x", "upload", nodes="ad"))
    assert toy.commit(admin.set_drain(toy.view(), "d", True, 0))
    for node in "ad":
        view, blob = toy.view(), toy.model().blob("upload")
        assert toy.commit(retention.set_holding(view, [blob], node, view.incarnation(node), holds=False))
    assert status.node_state(toy.view(), "d") == "draining"
    assert "keep that disk" in status.node_problem(toy.view(), "d")


@pytest.mark.parametrize("uploads_again", [False, True])
def test_no_drain_waits_for_a_lost_upload_once_it_is_dropped(uploads_again):
    toy = Toy("abcde")
    assert toy.commit(toy.accepting("x", "lost", nodes="de"))
    assert toy.commit(toy.accepting("y", "kept"))
    assert toy.commit(toy.closing())
    for node in "de":
        view, blob = toy.view(), toy.model().blob("lost")
        assert toy.commit(retention.set_holding(view, [blob], node, view.incarnation(node), holds=False))
    assert toy.commit(admin.set_drain(toy.view(), "d", True, 0))
    assert status.node_state(toy.view(), "d") == "draining"
    assert toy.commit(admin.drop(toy.view(), "m", 1, ["x"], 0))
    toy.finish()
    if uploads_again:
        assert toy.commit(toy.accepting("x", "next"))
    assert (status.node_state(toy.view(), "d"), status.node_problem(toy.view(), "d")) == ("drained", None)


@pytest.mark.parametrize("is_discarded", [False, True])
def test_a_drain_misses_a_sites_earlier_upload_only_if_it_counted(is_discarded):
    toy = Toy("abcde")
    assert toy.commit(toy.accepting("x", "first", nodes="de"))
    blob = toy.model().blob("first")
    assert toy.commit(admin.rollback(toy.view(), "m", 1, 0, True, 0) if is_discarded else toy.closing())
    toy.finish()
    assert toy.commit(toy.accepting("x", "next"))
    for node in "de":
        view = toy.view()
        assert toy.commit(retention.set_holding(view, [blob], node, view.incarnation(node), holds=False))
    assert placement.misses_a_blob(toy.view()) != is_discarded

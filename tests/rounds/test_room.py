"""What each kind of write leaves free on a disk."""

import pytest
from msgspec.structs import replace

from exactmerge.rounds.cluster import disk_room, placement, retention
from exactmerge.rounds.cluster.disk_room import Need, Reserve
from exactmerge.rounds.state.facts import BlobId, Copies
from tests.rounds.common.room import tell
from tests.rounds.toy import Toy


def test_only_a_rounds_results_may_take_the_room_that_is_kept_for_them():
    view = Toy().view()
    assert disk_room.need_of(view, BlobId("m1", 1, "result"), "version") is Need.URGENT
    assert disk_room.need_of(view, BlobId("m1", 1, "upload"), "upload") is Need.NEW
    assert disk_room.need_of(view, BlobId("m2", 0, "chunk"), "version") is Need.NEW
    urgent, new, extra = (disk_room.reserve(view, "a", need).own_bytes for need in Need)
    assert 0 == urgent < view.models["m"].round.version_bytes == new < extra


def test_a_new_model_leaves_room_only_for_rounds_that_have_begun():
    toy = Toy()
    assert disk_room.reserve(toy.view(), "a", Need.NEW, "m2") == Reserve()
    assert toy.commit(toy.accepting("x", "upload"))
    assert disk_room.reserve(toy.view(), "a", Need.NEW, "m2").own_bytes == toy.model().round.version_bytes


def test_nodes_that_share_a_disk_keep_room_for_a_quorum_of_copies():
    toy = Toy()
    size = toy.model().round.version_bytes
    tell(toy, "ab", volume="shared")
    tell(toy, "c", volume="own")
    assert [disk_room.reserve(toy.view(), node, Need.NEW) for node in "ac"] == [(size, 2 * size), (size, size)]


def test_old_versions_do_not_wait_for_a_copy_that_no_node_has_room_for():
    toy = Toy(keep_versions=1, keep_uploads=0)
    toy.round()
    assert toy.commit(retention.collect(toy.view(), "m"))
    toy.round(nodes="ab")
    assert retention.collect(toy.view(), "m") is None
    tell(toy, "c", tight=True)
    assert toy.commit(retention.collect(toy.view(), "m"))
    assert set(toy.model().versions) == {0, 2}


def test_a_copy_is_spare_only_if_a_quorum_stays_in_two_zones():
    view = Toy("abcd", "1123").view()
    spare = {
        holders: placement.is_spare(view, Copies("version", 1, tuple(holders)), "c") for holders in ("acd", "abc", "ac")
    }
    assert spare == {"acd": True, "abc": False, "ac": False}


def test_with_no_node_out_a_copy_makes_way_for_an_upload_only_if_another_node_can_take_it():
    toy = Toy("abcd", "1231")
    toy.round(nodes="abc")
    view = toy.view()
    blobs = [blob for blob, copies in view.blobs.items() if set(copies.holders) == set("abc")]
    assert blobs and set(disk_room.spare_copies(view, "a", blobs, Need.NEW)) == set(blobs)
    assert not disk_room.spare_copies(view, "b", blobs, Need.NEW)  # Its zone has no other node.
    tell(toy, "d", tight=True)
    assert not disk_room.spare_copies(toy.view(), "a", blobs, Need.NEW)
    assert disk_room.spare_copies(toy.view(), "a", blobs, Need.URGENT)


def test_merged_uploads_make_way_first_and_the_round_under_way_never():
    toy = Toy()
    for _ in range(3):
        toy.round(nodes="abc")
    assert toy.commit(toy.accepting("x", "new", nodes="abc"))
    assert toy.commit(retention.set_holding(toy.view(), toy.view().blobs, "c", toy.holders("c")["c"], holds=True))
    view = toy.view()
    spare = disk_room.spare_copies(view, "a", view.blobs, Need.URGENT)
    order = dict.fromkeys((view.blobs[blob].kind, blob.round) for blob in spare)
    assert list(order) == [
        *(("upload", number) for number in (1, 2, 3)),
        *(("version", number) for number in (1, 2, 0, 3)),
    ]


@pytest.mark.parametrize(("estimate", "after"), [(1, 2), (100, 100)])
def test_the_room_for_a_version_grows_to_what_the_last_one_took(estimate, after):
    """Each of the toy's two results takes a byte."""
    toy = Toy()
    toy.put("model/m", replace(toy.model().round, version_bytes=estimate))
    toy.round()
    assert disk_room.reserve(toy.view(), "a", Need.NEW).own_bytes == after


def test_a_node_among_many_keeps_room_for_half_as_much_again_as_its_share_once_another_is_lost():
    toy = Toy("abcdefg", "1231231")
    assert disk_room.reserve(toy.view(), "a", Need.NEW).own_bytes == toy.model().round.version_bytes // 2

"""The ledger's rules for a fold, with views that are stale."""

import pytest

from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds import admin, folding, rules
from exactmerge.rounds.cluster import disk_room, retention
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state.facts import Copies, Recorded
from tests.rounds.common.folding import deferring, ending, merged, placed, published, recording, result
from tests.rounds.toy import Toy


def test_the_first_fold_wins_and_none_is_recorded_after_the_end():
    toy = published()
    assert folding.missing(toy.view(), toy.model()) == {0: "a", 1: "b"}
    late, later = recording(toy, 0, "late"), recording(toy, 0, "later")
    assert toy.commit(recording(toy, 0, "first")) and not toy.commit(late)
    assert recording(toy, 0, "late") is None and recording(toy, 1, "other", manifest="another history") is None
    with pytest.raises(Unavailable):
        ending(toy)
    assert toy.commit(recording(toy, 1, "second")) and toy.commit(ending(toy))
    assert not toy.commit(later) and recording(toy, 0, "later") is None and ending(toy) is None
    assert (toy.model().versions[2].exact_manifest, toy.model().folds) == ("exact", {})


def test_a_fold_that_no_live_node_holds_is_replaced_and_a_stale_end_then_fails():
    toy = published()
    assert toy.commit(recording(toy, 0, "lost", "ab")) and toy.commit(recording(toy, 1, "second"))
    stale = ending(toy)
    toy.start("d")
    toy.stop("a")
    toy.stop("b")
    assert list(folding.missing(toy.view(), toy.model())) == [0]
    assert toy.commit(recording(toy, 0, "again", "cd")) and not toy.commit(stale)
    assert toy.model().blob("lost", 2) not in toy.view().blobs


def test_the_next_round_records_nothing_and_nothing_that_the_fold_needs_expires_until_it_has_ended():
    toy = published(keep_versions=1, keep_uploads=0)
    assert toy.commit(toy.accepting("x", "next")) and toy.commit(toy.closing())
    with pytest.raises(Unavailable, match="fold of version 2"):
        toy.recording(0, "early")
    assert retention.due(toy.view(), "m") == ([], [1])
    assert not retention.is_settled(toy.view(), placed(toy, "on its way").blob)
    assert (
        toy.commit(recording(toy, 0, "first")) and toy.commit(recording(toy, 1, "second")) and toy.commit(ending(toy))
    )
    assert retention.due(toy.view(), "m") == ([1], [1, 2])
    assert retention.is_settled(toy.view(), placed(toy, "on its way").blob)
    assert toy.commit(toy.recording(0, "in time"))


def test_deferred_results_are_not_published_while_an_upload_has_one_copy():
    toy = merged()
    blob = toy.model().blob("upload")
    assert toy.commit(retention.set_holding(toy.view(), [blob], "b", toy.view().incarnation("b"), holds=False))
    assert rules.results_to_publish(toy.view(), toy.model(), 2) is None
    assert toy.commit(retention.set_holding(toy.view(), [blob], "c", toy.view().incarnation("c"), holds=True))
    assert toy.commit(toy.publishing())


def test_a_hold_voids_deferred_results():
    toy = merged()
    publishing = toy.publishing()
    assert toy.commit(admin.set_policy(toy.view(), "m", {"hold": True}, 0)) and not toy.commit(publishing)
    assert not rules.has_result(toy.view(), toy.model(), 0) and deferring(toy, 0) is None
    toy.finish()
    assert toy.model().held and not toy.model().held.unfolded


@pytest.mark.parametrize(("last", "at_first", "half_way"), [(0.3, 1, 1), (0.6, 1.2, 1), (1, 2, 1.5)])
def test_uploads_leave_room_for_the_next_version_and_what_is_left_of_the_fold(last, at_first, half_way):
    def versions_reserved(model_id=None):
        return disk_room.reserve(toy.view(), "a", disk_room.Need.NEW, model_id).own_bytes / worst

    toy = published()
    worst = toy.model().round.version_bytes
    toy.put(toy.model().blob("result0", 1).key("version"), Copies("version", int(last * worst), ("a", "b")))
    assert versions_reserved() == versions_reserved("another") == pytest.approx(at_first, abs=0.01)
    assert toy.commit(recording(toy, 0, "first")) and versions_reserved() == pytest.approx(half_way, abs=0.01)


def test_nodes_whose_results_are_the_same_blob_do_not_fail_each_other():
    """As are all tiles that need no spill."""

    def recording_empty(shard, nodes):
        recorded = Recorded(toy.model().inputs, nodes[0], result("empty", deferred=True))
        return rules.record(toy.view(), "m", shard, recorded, toy.placed("empty", nodes))

    toy = Toy(nodes="abcdef")
    assert toy.commit(toy.accepting("y", "upload")) and toy.commit(toy.closing())
    assert toy.commit(recording_empty(0, "ab"))
    assert all(map(toy.commit, [recording_empty(1, "cd"), recording_empty(2, "ef")]))
    toy.stop("a")
    assert toy.commit(recording_empty(3, "cd"))
    assert toy.view().live_holders(toy.model().blob("empty")) == ["c", "d", "b"]


def rolling_back(toy, version=1, give_up=None):
    return admin.rollback(toy.view(), "m", 3, version, False, 0, give_up)


def with_its_upload_lost():
    toy = published(keep_versions=8)
    for node in "ab":
        blobs = [toy.model().blob("upload", 2)]
        assert toy.commit(retention.set_holding(toy.view(), blobs, node, toy.view().incarnation(node), holds=False))
    return toy


def test_a_rollback_waits_for_a_fold_whatever_seems_lost_until_it_is_told_to_give_that_version_up():
    toy = published()
    toy.start("d")
    toy.stop("a")
    toy.stop("b")
    assert toy.commit(rolling_back(toy)) and rolling_back(toy) is None
    with pytest.raises(Unavailable, match="fold of version 2"):
        toy.recording(0, "early", nodes="cd")
    for node in "ab":
        assert toy.commit(admin.forget_node(toy.view(), node, 0, disk_lost=True))
    assert rolling_back(toy) is None and toy.model().awaits_fold
    assert toy.commit(rolling_back(toy, give_up=2)) and rolling_back(toy, give_up=2) is None
    assert toy.commit(toy.recording(0, "in time", nodes="cd"))


@pytest.mark.parametrize(("version", "give_up"), [(1, 1), (0, 1), (1, 3), (2, 2)])
def test_only_the_newest_version_can_be_given_up_and_only_for_an_earlier_one(version, give_up):
    with pytest.raises(Refused, match="only version 2"):
        rolling_back(published(keep_versions=8), version, give_up)


@pytest.mark.parametrize("is_pinned_first", [True, False])
def test_a_version_is_pinned_or_given_up_and_never_both(is_pinned_first):
    toy = with_its_upload_lost()
    calls = [lambda: admin.set_pin(toy.view(), "m", 2, True, 0), lambda: rolling_back(toy, give_up=2)]
    first, second = calls if is_pinned_first else calls[::-1]
    late = second()
    assert toy.commit(first()) and not toy.commit(late)
    with pytest.raises(Refused, match="pinned"):
        second()


@pytest.mark.parametrize("ends_first", [True, False])
def test_the_version_stays_if_its_fold_ends_before_the_rollback_is_published_and_else_cannot_come_back(ends_first):
    toy = with_its_upload_lost()
    assert toy.commit(rolling_back(toy, give_up=2))
    for shard in range(2):
        assert toy.commit(toy.recording(shard, f"again{shard}")) and toy.commit(recording(toy, shard, f"fold{shard}"))
    first, second = [ending(toy), toy.publishing()][:: 1 if ends_first else -1]
    assert toy.commit(first) and not toy.commit(second)
    assert not ends_first or toy.commit(toy.publishing())
    assert (2 in toy.model().versions, toy.model().version, toy.model().folds) == (ends_first, 3, {})
    assert any(blob.round == 2 for blob in toy.view().blobs) == ends_first


def test_an_upload_that_was_dropped_does_not_become_an_input_of_the_fold_when_its_site_is_erased():
    toy = Toy()
    assert toy.commit(toy.accepting("x", "dropped")) and toy.commit(toy.accepting("y", "upload"))
    for node in "ab":
        blobs = [toy.model().blob("dropped")]
        assert toy.commit(retention.set_holding(toy.view(), blobs, node, toy.view().incarnation(node), holds=False))
    assert toy.commit(toy.closing()) and toy.commit(admin.drop(toy.view(), "m", 1, ["x"], 0))
    assert toy.commit(deferring(toy, 0)) and toy.commit(deferring(toy, 1)) and toy.commit(toy.publishing())
    assert toy.commit(erasure.begin(toy.view(), "m", "x", 0))
    assert toy.model().is_folding and not folding.unreachable_inputs(toy.view(), toy.model())

"""Each scenario decides on one view, lets something else happen, and then tries the write."""

import pytest

from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds import admin, rules
from exactmerge.rounds.archive import backup
from exactmerge.rounds.cluster import retention
from tests.rounds.toy import Toy


@pytest.fixture
def toy():
    return Toy(keep_versions=2, keep_uploads=1)


def test_an_accept_decided_before_the_close_cannot_land_after_it(toy):
    assert toy.commit(toy.accepting("x", "one"))
    late = toy.accepting("y", "two")
    assert toy.commit(toy.closing())
    assert not toy.commit(late)
    with pytest.raises(Refused, match="closed"):
        toy.accepting("y", "two")
    assert toy.accepting("x", "one") is None


@pytest.mark.parametrize("large", [False, True])
def test_an_accept_that_lands_before_a_stale_close_counts(toy, monkeypatch, large):
    if large:
        monkeypatch.setattr(rules, "FEW_UPLOADS", 1)
    assert toy.commit(toy.accepting("x", "one"))
    close = toy.closing()
    assert toy.commit(toy.accepting("y", "two"))
    assert bool(toy.commit(close)) == large  # A small round is judged again.
    assert large or toy.commit(toy.closing())
    assert not toy.model().round.open
    assert [receipt.site for receipt in toy.model().counted] == ["x", "y"]


def test_of_two_uploads_from_one_site_only_the_first_lands(toy):
    first, second = toy.accepting("x", "one"), toy.accepting("x", "two")
    assert toy.commit(first)
    assert not toy.commit(second)
    with pytest.raises(Refused, match="different upload"):
        toy.accepting("x", "two")


def test_an_upload_needs_a_quorum_of_holders_that_have_not_restarted(toy):
    with pytest.raises(Unavailable):
        toy.accepting("x", "one", nodes="a")
    accept = toy.accepting("x", "one")
    toy.start("b")
    assert not toy.commit(accept)


def test_an_upload_under_way_does_not_outlive_its_token(toy):
    accept = toy.accepting("x", "one")
    assert toy.commit(admin.set_token(toy.view(), "m", "x", None, 0))
    assert not toy.commit(accept)


def test_an_unstamped_adapter_cannot_count_in_two_rounds(toy):
    assert toy.commit(toy.accepting("x", "one", factors="same", stamped=False))
    assert toy.commit(toy.closing())
    toy.finish()
    with pytest.raises(Refused, match="already accepted"):
        toy.accepting("x", "two", factors="same", stamped=False)


def test_a_round_never_closes_below_its_minimum():
    toy = Toy(min_sites=2)
    assert toy.commit(toy.accepting("x", "one"))
    with pytest.raises(Refused, match="min_sites"):
        toy.closing()


def test_a_result_must_name_exactly_the_closed_set_and_the_first_one_wins(toy):
    for site in "xy":
        assert toy.commit(toy.accepting(site, site))
    assert toy.commit(toy.closing())
    model = toy.model()
    with pytest.raises(Refused):
        toy.recording(0, "short", inputs=model.inputs_of(model.counted[:1]))
    first, second = toy.recording(0, "first"), toy.recording(0, "second")
    assert toy.commit(first)
    assert not toy.commit(second)
    assert toy.recording(0, "second") is None


def test_a_result_replaced_after_the_manifest_was_made_stops_the_publish():
    toy = Toy(nodes="abcde")
    assert toy.commit(toy.accepting("x", "one"))
    assert toy.commit(toy.closing())
    assert toy.commit(toy.recording(0, "kept"))
    assert toy.commit(toy.recording(1, "lost", nodes="de"))
    publish = toy.publishing()
    toy.stop("d")
    toy.stop("e")
    assert toy.commit(toy.recording(1, "again"))
    assert not toy.commit(publish)
    assert toy.commit(toy.publishing())


def test_only_a_lost_upload_can_be_dropped_and_a_resend_wins_the_race():
    toy = Toy(nodes="abcde")
    assert toy.commit(toy.accepting("x", "one", nodes="de"))
    assert toy.commit(toy.closing())
    with pytest.raises(Refused, match="no lost upload"):
        admin.drop(toy.view(), "m", 1, ["x"], 0)
    toy.stop("d")
    toy.stop("e")
    drop = admin.drop(toy.view(), "m", 1, ["x"], 0)
    assert toy.commit(toy.accepting("x", "one", nodes="ab"))
    assert not toy.commit(drop)


def test_a_rollback_does_not_set_aside_an_upload_that_it_has_not_seen(toy):
    toy.round()
    rollback = admin.rollback(toy.view(), "m", 2, 0, False, 0)
    assert toy.commit(toy.accepting("y", "one"))
    assert not toy.commit(rollback)
    with pytest.raises(Refused, match="discard_uploads"):
        admin.rollback(toy.view(), "m", 2, 0, False, 0)


def test_collection_keeps_the_base_the_newest_and_a_version_pinned_meanwhile(toy):
    for _ in range(4):
        toy.round()
    collect = retention.collect(toy.view(), "m")
    assert toy.commit(admin.set_pin(toy.view(), "m", 1, True, 0))
    assert not toy.commit(collect)
    assert toy.commit(retention.collect(toy.view(), "m"))
    assert sorted(toy.model().versions) == [0, 1, 3, 4]
    assert retention.rounds_with_uploads(toy.view(), toy.model()) == {4}


def test_inputs_stay_until_the_results_have_all_their_copies(toy):
    toy.round()
    toy.round(nodes="ab")
    assert retention.collect(toy.view(), "m") is None


def test_a_node_that_takes_no_more_copies_only_delays_collection_by_a_round(toy):
    for _ in range(6):
        toy.round(nodes="ab")
    assert toy.commit(retention.collect(toy.view(), "m"))
    assert sorted(toy.model().versions) == [0, 4, 5, 6]
    assert retention.rounds_with_uploads(toy.view(), toy.model()) == {5, 6}
    toy.round(nodes="ab")
    toy.stop("b")
    assert retention.collect(toy.view(), "m") is None


@pytest.mark.parametrize("dropping", [False, True])
def test_a_lost_result_that_was_replaced_is_not_kept_as_part_of_the_version(dropping):
    toy = Toy(nodes="abcde")
    assert toy.commit(toy.accepting("x", "one", nodes="de" if dropping else "ab"))
    assert toy.commit(toy.accepting("y", "two"))
    assert toy.commit(toy.closing())
    assert toy.commit(toy.recording(0, "lost", nodes="de"))
    toy.stop("d")
    toy.stop("e")
    if dropping:
        assert toy.commit(admin.drop(toy.view(), "m", 1, ["x"], 0))
    toy.finish()
    (saved,) = backup.snapshot(toy.view(), 0).models
    assert all(toy.view().live_holders(saved.id_of(blob)) for blob in saved.blobs)

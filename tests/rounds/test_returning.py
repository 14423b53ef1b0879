"""A round that a restore or a recovery brings back is published only on an admin's word."""

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.limits import ALL_ROUNDS
from exactmerge.rounds import admin, rules
from exactmerge.rounds.archive import backup, migration
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import report, returning
from exactmerge.rounds.review.preconditions import Expected, as_expected
from exactmerge.rounds.scores import asking, filing
from exactmerge.rounds.state import lineage
from tests.rounds.toy import LAYOUT, Toy


def returned(*uploaded, **policy):
    toy = Toy(**policy)
    for site in uploaded:
        assert toy.commit(toy.accepting(site, f"upload{site}"))
    put_back(toy)
    return toy


def put_back(toy):
    toy.put("model/m", lineage.forked(toy.model().round, 0))


def merge(toy):
    assert toy.commit(toy.closing())
    toy.finish()


def approve(toy, accepts=True, manifest=None):
    return admin.approve(toy.view(), "m", toy.model().round.number, manifest, 0, accepts_exposure=accepts)


def discard(toy):
    assert toy.commit(admin.rollback(toy.view(), "m", toy.model().round.number, toy.model().version, True, 0))


@pytest.mark.parametrize(("uploaded", "missing"), [("xy", ("z",)), ("xyz", ())])
def test_it_is_held_even_if_it_lacks_nobody_and_the_next_is_not(uploaded, missing):
    """The version that was given up may have lacked a site, or had one that was enrolled later."""
    merge(toy := returned(*uploaded))
    shown = status.model_status(toy.view(), toy.model(), LAYOUT, 0)
    assert (shown.version, shown.returned, shown.missing) == (0, True, missing) and shown.held
    assert report.under_way(toy.model()).missing == missing
    with pytest.raises(Refused, match="--accept-exposure"):
        approve(toy, accepts=False)
    assert toy.commit(approve(toy))
    toy.round()
    assert toy.model().version == 2


def test_an_excluded_or_revoked_site_is_missing_too():
    toy = returned("x", "y")
    assert toy.commit(admin.exclude(toy.view(), "m", 1, ["y"], 0))
    assert toy.commit(admin.set_token(toy.view(), "m", "z", None, 0))
    assert report.under_way(toy.model()).missing == ("y", "z")


def test_its_policy_does_not_close_it_on_a_site_that_may_yet_push_again():
    toy = returned("x", "y", close_at=2, round_every_s=1)
    assert not rules.is_due(toy.model(), 100) and status.told_to_sites(toy.model(), 100)[1]
    assert toy.commit(toy.accepting("z", "again"))
    assert rules.is_due(toy.model(), 0)


def test_lifting_the_policy_of_holding_does_not_publish_it():
    merge(toy := returned("x", hold=True))
    assert toy.commit(admin.set_policy(toy.view(), "m", {"hold": False}, 0))
    assert toy.publishing() is None and toy.model().version == 0


@pytest.mark.parametrize("hold", [False, True])
def test_accepting_it_while_it_is_open_leaves_it_to_its_policy(hold):
    toy = returned("x", close_at=1, hold=hold)
    with pytest.raises(Refused, match="still open"):
        approve(toy, manifest="digest")
    assert toy.commit(approve(toy)) and approve(toy) is None and rules.is_due(toy.model(), 0)
    merge(toy)
    assert toy.model().version == (not hold)


def test_an_acceptance_does_not_cover_the_next_return():
    toy = returned("x")
    assert toy.commit(approve(toy))
    put_back(toy), merge(toy)
    assert toy.model().version == 0


def test_no_site_can_fetch_its_version_though_it_was_asked_to_score_that_merge_before():
    toy = Toy(hold=True)
    toy.round()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["y"], 0))
    assert filing.shown_to(toy.model(), "y", 1)
    put_back(toy)
    assert not asking.open_requests(toy.model(), "y")
    with pytest.raises(Refused, match="no version 1"):
        filing.shown_to(toy.model(), "y", 1)
    with pytest.raises(Refused, match="no site may fetch"):
        asking.request(toy.view(), "m", ["held"], ["y"], 0)


def test_a_discard_ends_the_hold():
    discard(toy := returned("x"))
    toy.finish(), toy.round()
    assert toy.model().version == 2


def test_a_rollback_that_comes_back_is_published_and_the_round_after_it_is_held():
    discard(toy := Toy())
    put_back(toy), toy.finish(), toy.round()
    assert toy.model().version == 1 and toy.model().held


def test_a_close_that_was_shown_as_publishing_is_refused():
    toy = returned("x")
    with pytest.raises(Refused, match="would now be held"):
        as_expected("m", 1, Expected(hold=False), lambda _: toy.closing())(toy.view())


def test_one_that_an_earlier_release_put_back_is_held_and_loses_the_erased_upload_that_stopped_it():
    toy = returned("x", "y")
    assert toy.commit(admin.set_token(toy.view(), "m", "y", None, 0))
    toy.put("model/m", replace(toy.model().round, returned=None, erased=("uploady",)))
    assert toy.commit(migration.next_write(toy.view())) and migration.next_write(toy.view()) is None
    merge(toy)
    assert [each.site for each in toy.model().counted] == ["x"] and toy.commit(approve(toy))
    toy.round()
    assert toy.model().version == 2


def restored_after(rounds, **policy):
    """To version 0, once that many rounds were published."""
    toy = Toy(**policy)
    (saved,) = backup.snapshot(toy.view(), 0).models
    for _ in range(rounds):
        toy.round()
    return toy, lambda: (toy.delete(), toy.restore(saved, accepts_exposure=False))


@pytest.mark.parametrize("first", ["approved when held", "approved when open", "discarded"])
def test_each_round_that_was_given_up_is_held(first):
    """If the first comes out as before, the second is trained from the same start as its lost twin."""
    toy, restore = restored_after(3)
    restore()
    assert "add --round 3" in status.model_status(toy.view(), toy.model(), LAYOUT, 0).waiting_for
    if first == "discarded":
        discard(toy), toy.finish()
    elif first == "approved when open":
        assert toy.commit(approve(toy))
        toy.round()
    else:
        toy.round()
        assert toy.commit(approve(toy))
    for version in (1, 2):
        toy.round()
        assert toy.model().version == version and toy.commit(approve(toy))
    toy.round()
    assert toy.model().version == 4


def test_one_approval_can_cover_them_all():
    toy, restore = restored_after(3)
    restore()

    def accepting(last, accepts=True):
        return admin.approve(toy.view(), "m", last, None, 0, accepts_exposure=accepts)

    for wrong in ((4, True), (3, False)):
        with pytest.raises(Refused, match="has no round"):
            accepting(*wrong)
    assert toy.commit(accepting(3)) and accepting(3) is None
    for version in (1, 2, 3):
        toy.round()
        assert toy.model().version == version and accepting(3) is None


def test_a_second_restore_remembers_how_far_the_first_history_came():
    toy, restore = restored_after(3)
    restore(), restore()
    assert toy.model().round.last_returned == 3


def test_a_held_version_that_a_site_has_fetched_was_reached_too():
    toy, restore = restored_after(1)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"hold": True}, 0))
    toy.round()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["y"], 0))
    assert toy.commit(asking.show(toy.view(), "m", "y", 2, 0))
    restore()
    assert toy.model().round.last_returned == 2


def test_a_nodes_note_of_the_history_that_goes_on_holds_nothing():
    toy, _ = restored_after(2)
    assert not returning.hold_further(toy.view(), toy.view())


def test_later_news_of_a_history_holds_its_rounds_but_not_those_that_were_accepted():
    toy, restore = restored_after(1)
    restore()
    assert toy.commit(approve(toy))
    lost = restored_after(2)[0].view()
    assert toy.commit(returning.hold_further(toy.view(), lost)) and not returning.hold_further(toy.view(), lost)
    toy.round(), toy.round()
    assert toy.model().version == 1 and toy.commit(approve(toy))
    toy.round()
    assert toy.model().version == 3


def held_of(toy, rounds):
    """Runs that many rounds, and approves those that are held."""
    held = []
    for _ in range(rounds):
        toy.round()
        if toy.model().held:
            held.append(toy.model().round.number)
            assert toy.commit(approve(toy))
    return held


def accept_all(toy):
    return admin.approve(toy.view(), "m", ALL_ROUNDS, None, 0, accepts_exposure=True)


def saved_of(toy):
    return backup.snapshot(toy.view(), 0).models[0]


def restored_unknowing():
    """After a deletion by an earlier release, which did not record how far the model had come."""
    saved = saved_of(toy := Toy())
    toy.round(), toy.round(), toy.delete()
    del toy.keys["reached/m1"], toy.keys["followed/m1"]
    while transaction := migration.next_write(toy.view()):
        assert toy.commit(transaction)
    toy.restore(saved, accepts_exposure=False)
    return toy, saved


@pytest.mark.parametrize("is_merged", [False, True])
def test_every_round_is_held_until_the_admin_ends_that_if_nothing_tells_how_far_the_model_came(is_merged):
    toy, _ = restored_unknowing()
    assert held_of(toy, 3) == [1, 2, 3]
    assert "--round all" in status.model_status(toy.view(), toy.model(), LAYOUT, 0).waiting_for
    if is_merged:
        toy.round()
    assert toy.commit(accept_all(toy)) and accept_all(toy) is None
    if is_merged:
        assert toy.commit(toy.publishing())
    assert held_of(toy, 2) == [] and toy.model().version == 5 + is_merged


def test_accepting_some_of_them_leaves_the_later_ones_held():
    toy, _ = restored_unknowing()
    assert toy.commit(admin.approve(toy.view(), "m", 2, None, 0, accepts_exposure=True))
    assert held_of(toy, 4) == [3, 4]


def test_a_deletion_does_not_vouch_for_what_its_own_history_did_not_know():
    toy, saved = restored_unknowing()
    toy.delete(), toy.restore(saved, accepts_exposure=False)
    assert held_of(toy, 3) == [1, 2, 3]


def test_nor_for_a_standby_that_went_on_from_a_snapshot():
    saved = saved_of(toy := Toy())
    toy.delete()
    toy.restore(replace(saved, round=lineage.forked(saved.round, 5, accepts_exposure=True)), accepts_exposure=False)
    assert held_of(toy, 3) == [1, 2, 3]


def test_all_is_also_the_last_round_of_a_hold_whose_end_is_known():
    toy, restore = restored_after(3)
    assert accept_all(toy) is None
    restore()
    assert toy.commit(accept_all(toy)) and accept_all(toy) is None and held_of(toy, 4) == []


def test_an_exposure_that_was_accepted_before_the_lost_rounds_does_not_cover_them():
    toy, lost = Toy(), Toy()
    for each in (toy, lost):
        each.put("model/m", lineage.forked(each.model().round, 0, accepts_exposure=True))
    lost.round(), lost.round()
    assert toy.commit(returning.hold_further(toy.view(), lost.view()))
    assert held_of(toy, 3) == [1, 2]

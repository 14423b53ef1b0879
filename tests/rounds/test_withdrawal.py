"""The rules by which none of a site's work counts once it has withdrawn records."""

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.proof import Proof, verdict_of
from exactmerge.formats.upload import Cover
from exactmerge.limits import CARRIED_VERSIONS
from exactmerge.rounds import admin, rules, sampling
from exactmerge.rounds.archive import backup, migration
from exactmerge.rounds.identity import erasure, withdrawal
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import obstacles, returning
from exactmerge.rounds.scores import asking
from exactmerge.rounds.state import lineage
from tests.rounds.toy import Toy


def withdrawing(toy, site="y", version=None):
    return withdrawal.declare(toy.view(), "m", site, toy.model().version if version is None else version, 0)


def upload(toy, sites):
    for site in sites:
        assert toy.commit(toy.accepting(site, f"{site}{toy.revision}"))


def counted(toy):
    return "".join(receipt.site for receipt in toy.model().counted)


def test_the_site_sits_out_the_round_under_way_and_no_other():
    toy = Toy()
    assert toy.commit(withdrawing(toy))
    assert [sampling.is_drawn(toy.model(), site) for site in "xy"] == [True, False]
    with pytest.raises(Refused, match="withdrawn records") as refusal:
        upload(toy, "y")
    assert refusal.value.code == "withdrawn"
    toy.round(), upload(toy, "y")
    assert counted(toy) == "y" and sampling.is_drawn(toy.model(), "y")


@pytest.mark.parametrize("state", ["open", "closed", "held"])
def test_its_upload_is_set_aside_until_the_publish(state):
    toy = Toy(hold=True)
    upload(toy, "xy")
    assert state == "open" or toy.commit(toy.closing())
    if state == "held":
        toy.finish()
    assert toy.commit(withdrawing(toy))
    assert counted(toy) == "x" and not (toy.model().held or toy.model().results)
    assert not rules.wanted_again(toy.view(), toy.model(), "y")


def test_but_stays_in_a_held_version_that_a_site_has_fetched():
    toy = Toy(hold=True)
    upload(toy, "y"), toy.round()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["z"], 0))
    too_early = withdrawing(toy)
    assert toy.commit(asking.show(toy.view(), "m", "z", 1, 0)) and not toy.commit(too_early)
    assert toy.commit(withdrawing(toy)) and counted(toy) == "yx" and toy.model().held


def test_an_upload_and_a_withdrawal_cannot_pass_each_other():
    for first in range(2):
        toy = Toy()
        both = [toy.accepting("y", "late"), withdrawing(toy)]
        assert toy.commit(both.pop(first)) and not toy.commit(both.pop())


def test_a_late_repeat_leaves_later_work_alone():
    toy = Toy()
    assert toy.commit(withdrawing(toy))
    toy.round(), upload(toy, "y")
    assert withdrawing(toy, version=0) is None


def test_one_that_was_slow_to_arrive_covers_the_version_of_its_arrival():
    toy = Toy()
    toy.round(), upload(toy, "y")
    assert toy.commit(withdrawing(toy, version=0)) and not counted(toy) and toy.model().sits_out("y")


def test_an_earlier_release_counts_only_once_it_can_have_carried_nothing():
    toy = Toy()
    assert toy.commit(withdrawing(toy))

    def offer():
        model = toy.model()
        cover = Cover("y", model.version, model.versions[model.version].manifest, 1, True)
        hashed = model.sites["y"].token_hash
        rules.check_offer(model, rules.Offer("m", "old", replace(cover, format=3), "old", hashed, 1.0))

    for _ in range(CARRIED_VERSIONS):
        toy.round()
        with pytest.raises(Refused, match="withdrawn"):
            offer()
    toy.round(), offer()


def test_a_round_does_not_wait_for_it_and_says_so_if_it_must():
    toy = Toy(close_at=3)
    assert toy.commit(withdrawing(toy))
    upload(toy, "x")
    assert not rules.is_due(toy.model(), 0) and status.waits_in_vain(toy.model()) is None
    upload(toy, "z")
    assert rules.is_due(toy.model(), 0)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"min_sites": 3}, 0))
    assert "withdrew records" in status.waits_in_vain(toy.model())


def test_a_nodes_start_does_not_take_it_out_of_a_version_that_was_fetched():
    """The round has lost an erased site's upload, so each start looks for uploads to set aside."""
    toy = Toy(sites="wxyz", hold=True)
    upload(toy, "wy")
    assert toy.commit(erasure.begin(toy.view(), "m", "w", 0))
    toy.round()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["z"], 0))
    assert toy.commit(asking.show(toy.view(), "m", "z", 1, 0)) and toy.commit(withdrawing(toy))
    assert migration.next_write(toy.view()) is None and withdrawal.set_aside_overtaken(toy.view(), 0) is None


def test_a_version_that_the_model_never_had_is_refused():
    toy = Toy()
    with pytest.raises(Refused, match="never had a version 1000"):
        withdrawing(toy, version=1000)


@pytest.mark.parametrize("state", ["before its upload", "open", "closed"])
def test_a_federation_of_just_the_minimum_is_told_who_withdrew_and_what_to_do(state):
    toy = Toy(min_sites=3)
    upload(toy, "xz" if "before" in state else "xyz")
    assert state != "closed" or toy.commit(toy.closing())
    assert toy.commit(withdrawing(toy)) and obstacles.of(toy.model())
    assert "'y', who withdrew records: run `exactmerge round discard m`" in status.waits_in_vain(toy.model())
    assert status.told_to_sites(toy.model(), 0) == ("the admin to discard it, since too few sites can take part", True)
    assert toy.commit(admin.rollback(toy.view(), "m", 1, 0, True, 0)) and not status.waits_in_vain(toy.model())
    toy.finish(), upload(toy, "xyz")
    assert toy.commit(toy.closing())


def test_and_how_many_rounds_that_takes_after_a_restore():
    toy = Toy(min_sites=3)
    toy.put("model/m", lineage.forked(toy.model().round, 0))
    assert toy.commit(withdrawing(toy, version=4))
    assert "for each round up to 5" in status.waits_in_vain(toy.model())


def test_work_that_an_earlier_release_carried_past_it_is_refused_by_its_proof():
    toy = Toy()
    assert toy.commit(withdrawing(toy))
    toy.round(), toy.round()
    model = toy.model()

    def offer(since, format=Proof.NEWEST):
        cover = Cover("y", 2, model.versions[2].manifest, 1, True, format=Cover.NEWEST)
        cover = cover.with_verdict(verdict_of(Proof("stamp", (), "verified", since=since, format=format)))
        rules.check_offer(model, rules.Offer("m", "old", cover, "old", "hash", 1.0))

    offer(1), offer(None)
    with pytest.raises(Refused, match="withdrawn"):
        offer(0)
    with pytest.raises(Refused, match="withdrawn"):
        offer(None, format=1)  # That verifier leaves `since` out of a run that began on carried work.


def test_a_restore_sets_it_aside_though_a_site_might_have_fetched_the_snapshots_version():
    toy = Toy(hold=True)
    upload(toy, "y"), toy.round()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["z"], 0))
    (saved,) = backup.snapshot(toy.view(), 0).models
    assert toy.commit(withdrawing(toy)) and counted(toy) == "x"
    toy.delete(), toy.restore(saved, accepts_exposure=False)
    assert counted(toy) == "x" and "y" in returning.missing(toy.model())

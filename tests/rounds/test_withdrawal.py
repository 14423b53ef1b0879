"""The rules by which none of a site's work counts once it has withdrawn records."""

import secrets

import pytest
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.proof import Proof, verdict_of
from exactmerge.formats.upload import Cover
from exactmerge.formats.withdrawal import Withdrawing
from exactmerge.limits import CARRIED_VERSIONS
from exactmerge.rounds import admin, rules, sampling
from exactmerge.rounds.archive import backup, migration
from exactmerge.rounds.identity import erasure, identities, takeover, withdrawal
from exactmerge.rounds.reports import status
from exactmerge.rounds.review import obstacles, report, returning
from exactmerge.rounds.scores import asking
from exactmerge.rounds.state import lineage
from exactmerge.rounds.state.facts import Enrolment, Identity
from tests.rounds.toy import Toy


def withdrawing(toy, site="y", version=None, own_id=None):
    """With a version, it has no id."""
    asked = Withdrawing(own_id or secrets.token_hex(8)) if version is None else Withdrawing(version=version)
    return withdrawal.declare(toy.view(), "m", site, asked, secrets.token_hex(8), 0)


def pulled(toy, site="y"):
    return toy.model().sites[site].heeded


def accepting_new(toy, site="y"):
    return toy.accepting(site, f"{site}{toy.revision}", heeded=pulled(toy, site), verified=True)


def upload(toy, sites):
    for site in sites:
        assert toy.commit(toy.accepting(site, f"{site}{toy.revision}"))


def counted(toy):
    return "".join(receipt.site for receipt in toy.model().counted)


@pytest.mark.parametrize("stamped", [False, True])
@pytest.mark.parametrize("names_a_pull", [False, True])
def test_work_that_does_not_prove_its_pull_sits_out_the_round_under_way_and_no_other(names_a_pull, stamped):
    toy = Toy()
    assert toy.commit(withdrawing(toy))
    claims = {"stamped": stamped, "heeded": pulled(toy) if names_a_pull else None}
    with pytest.raises(Refused, match="withdrawn records") as refusal:
        toy.accepting("y", "unproven", **claims)
    assert refusal.value.code == "withdrawn" and "y" not in sampling.awaited(toy.model())
    toy.round()
    assert toy.commit(toy.accepting("y", "unproven", **claims))


def test_work_counts_only_if_its_pull_came_after_every_withdrawal():
    toy, pulls = Toy(), [""]
    for _ in range(2):
        assert toy.commit(withdrawing(toy))
        pulls.append(pulled(toy))
    toy.round()  # So the version alone would let each in.
    for stale in pulls[:-1]:
        with pytest.raises(Refused, match="did not come after"):
            toy.accepting("y", "stale", heeded=stale)
    assert toy.commit(accepting_new(toy))


def test_new_work_takes_the_place_of_the_withdrawn_upload_and_the_merge_begins_again():
    toy = Toy()
    assert toy.commit(toy.accepting("y", "old"))
    upload(toy, "x")
    before = toy.model().round.selection
    assert toy.commit(withdrawing(toy)) and sampling.is_drawn(toy.model(), "y")
    with pytest.raises(Refused, match="set aside"):
        toy.accepting("y", "old")
    assert toy.commit(accepting_new(toy))
    assert counted(toy) == "xy" and not toy.model().excluded and toy.model().round.selection != before
    assert toy.model().blob("old") not in toy.view().blobs
    with pytest.raises(Refused, match="already has a different upload"):
        accepting_new(toy)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_but_not_of_one_that_an_admin_has_excluded(order):
    toy = Toy()
    upload(toy, "xy")
    for step in order:
        assert toy.commit(admin.exclude(toy.view(), "m", 1, ["y"], 0) if step else withdrawing(toy))
    with pytest.raises(Refused, match="set aside"):
        accepting_new(toy)


def test_the_reason_is_kept_with_the_receipts_and_through_anothers_exclusion():
    toy = Toy()
    upload(toy, "xyz")
    assert toy.commit(withdrawing(toy)) and toy.commit(admin.exclude(toy.view(), "m", 1, ["z"], 0))
    rows = {row.site: (row.excluded, row.withdrawn) for row in report.under_way(toy.model()).sites}
    assert rows == {"x": (False, False), "y": (True, True), "z": (True, False)}
    assert [toy.model().may_replace(site) for site in "xyz"] == [False, True, False]
    assert toy.model().receipts.withdrawn == (toy.model().entries["y"].upload,)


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


def test_such_a_version_says_so_and_stays_held_until_the_approver_names_that():
    toy = Toy(hold=True)
    upload(toy, "y"), toy.round()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["z"], 0))
    assert toy.commit(asking.show(toy.view(), "m", "z", 1, 0))
    too_early = admin.approve(toy.view(), "m", 1, None, 0)
    assert toy.commit(withdrawing(toy)) and not toy.commit(too_early)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"hold": False}, 0))
    assert rules.results_to_publish(toy.view(), toy.model(), 2) is None
    assert [row.site for row in report.under_way(toy.model()).sites if row.withdrawn and row.suspect] == ["y"]
    with pytest.raises(Refused, match="'y' withdrew") as refusal:
        admin.approve(toy.view(), "m", 1, None, 0, accepts_exposure=True)
    assert refusal.value.code == "withdrawn"
    assert toy.commit(admin.approve(toy.view(), "m", 1, None, 0, keeps_withdrawn=True))
    assert any("keeps the withdrawn uploads of 'y'" in line.detail for line in toy.view().log.values())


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


def test_so_does_one_with_an_id_in_the_same_round_and_one_without_is_new_there():
    toy = Toy()
    assert toy.commit(withdrawing(toy, own_id="a" * 16)) and toy.commit(accepting_new(toy))
    assert withdrawing(toy, own_id="a" * 16) is None
    assert toy.commit(withdrawing(toy, version=0)) and not counted(toy)


def test_one_with_neither_id_nor_version_is_refused_and_so_is_one_too_many(monkeypatch):
    monkeypatch.setattr(withdrawal, "WITHDRAWALS", 1)
    toy = Toy()
    with pytest.raises(Refused, match="needs an `id`"):
        withdrawal.declare(toy.view(), "m", "y", Withdrawing(), "spare", 0)
    assert toy.commit(withdrawing(toy))
    with pytest.raises(Refused, match="the most that its record holds"):
        withdrawing(toy)


def test_two_histories_withdrawals_add_up():
    one, other = (Identity(None, "m1", {"m1": "m"}, withdrawal_ids=(each,)) for each in "ab")
    both, swapped = identities.merged(one, other, ()), identities.merged(other, one, ())
    assert both.heeded == swapped.heeded and len({one.heeded, other.heeded, both.heeded}) == 3


def test_each_field_of_an_enrolment_moves_or_stays_or_copies_the_record():
    """A new field must be given its place here, so that no take-over drops a safeguard unnoticed."""
    staying = {"unused", "number", "numbered_in", "first_round", "erased"}
    worked_out = {"id", "came_used", "brought"}
    record = Identity("hash", "m1", {"m1": "m"}, 1.0, None, 5, withdrawal_ids=("a",), withdrawn={"m1": 0}, paused=True)
    marked = Enrolment(**dict.fromkeys(Enrolment.__struct_fields__, "marked") | {"settings": {}})
    copy = identities.as_at(record, "m1", marked)
    copied = {name for name in Enrolment.__struct_fields__ if getattr(copy, name) != getattr(marked, name)}
    assert sorted([*staying, *worked_out, *copied, *takeover.MOVING]) == sorted(Enrolment.__struct_fields__)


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
def test_a_federation_of_just_the_minimum_waits_for_the_sites_new_work_and_says_so(state):
    toy = Toy(min_sites=3)
    upload(toy, "xz" if "before" in state else "xyz")
    assert state != "closed" or toy.commit(toy.closing())
    assert toy.commit(withdrawing(toy)) and obstacles.of(toy.model())
    assert "'y', who withdrew records and must pull and train again" in status.waits_in_vain(toy.model())
    assert toy.commit(accepting_new(toy)) and not status.waits_in_vain(toy.model())
    assert toy.commit(toy.closing())
    toy.finish()
    assert toy.model().version == 1


def test_and_how_many_rounds_a_site_without_proof_sits_out_after_a_restore():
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


@pytest.mark.parametrize("is_before", [True, False])
def test_a_restore_sets_it_aside_though_a_site_might_have_fetched_the_snapshots_version(is_before):
    toy = Toy(hold=True)
    upload(toy, "y"), toy.round()
    assert toy.commit(asking.request(toy.view(), "m", ["held"], ["z"], 0))
    (saved,) = backup.snapshot(toy.view(), 0).models
    assert not is_before or (toy.commit(withdrawing(toy)) and counted(toy) == "x")
    toy.delete(), toy.restore(saved, accepts_exposure=False)
    assert is_before or toy.commit(withdrawing(toy))
    assert counted(toy) == "x" and "y" in returning.missing(toy.model())

"""The rules by which a snapshot is put back."""

import pytest
from msgspec.structs import asdict, replace

from exactmerge.errors import Unavailable
from exactmerge.formats.api import Action
from exactmerge.formats.names import check_site_name
from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state import audit_log, books
from exactmerge.rounds.state.checksums import with_checksums
from exactmerge.rounds.state.facts import Copies, Enrolment, Volume
from exactmerge.server.ledger.bounds import check_transaction
from tests.rounds.common.restoring import (
    as_of_an_earlier_release,
    begin,
    check_against_restored_head,
    delete,
    restore_in_place,
    roll_back,
    snapshot,
    with_uploads,
)
from tests.rounds.toy import Toy


def test_a_request_that_sleeps_through_a_deletion_writes_nothing_into_the_next_restore():
    toy = with_uploads("xyz")
    (saved,) = snapshot(toy).models
    delete(toy)
    sleeper, begun = begin(toy, saved), backup.restoring(toy.view(), "m", "m1")
    toy.take(sleeper.steps[:-1])
    delete(toy)
    begin(toy, saved)
    for step in (
        sleeper.steps[-1],
        lambda view: sleeper.end(view, 0),
        lambda view: backup.add_blob(view, "m", begun, toy.placed("late"), "version"),
    ):
        with pytest.raises(Unavailable, match="begun anew"):
            step(toy.view())


def test_a_restore_does_not_end_while_a_fact_is_missing():
    toy = with_uploads("xyz")
    (saved,) = snapshot(toy).models
    delete(toy)
    finishing = begin(toy, saved)
    toy.take(finishing.steps[:-1])
    with pytest.raises(Unavailable, match="not written yet"):
        finishing.end(toy.view(), 0)


@pytest.mark.parametrize("cut", ["by an earlier release", "of another backup with the same revision"])
def test_a_restore_starts_over_unless_the_cut_one_wrote_the_same_facts(cut):
    toy = with_uploads("xy")
    (saved,) = snapshot(toy).models
    delete(toy)
    other = replace(saved, sites={**saved.sites, "stranger": Enrolment("hash")})
    finishing = begin(toy, saved if cut == "by an earlier release" else other)
    toy.take(finishing.steps)
    if cut == "by an earlier release":
        toy.put("model/m", replace(toy.model().round, opened_at=float(saved.revision)))
    assert toy.commit(backup.begin(toy.view(), saved))
    assert not (toy.model().entries or toy.model().sites)
    assert backup.begin(toy.view(), saved) is None


def valid_tokens(toy):
    return "".join(sorted(site for site, enrolment in toy.model().sites.items() if enrolment.token_hash))


def with_tokens(sites):
    toy = Toy(sites=["spare"])
    toy.keys = {key: fact for key, fact in toy.keys.items() if not key.startswith(("site/", "identity/"))}
    assert toy.commit(admin.add_sites(toy.view(), "m", {site: Enrolment(site) for site in sites}, 0))
    return toy


def test_a_token_that_this_cluster_has_ended_stays_dead_through_any_restore():
    toy = with_tokens("xyz")
    early = snapshot(toy)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", None, 0))
    for number in range(40):
        assert toy.commit(admin.set_token(toy.view(), "m", "y", f"new{number}", 0))
    late = snapshot(toy)
    for taken in (early, late, early):
        restore_in_place(toy, taken)
        assert [toy.model().sites[site].token_hash for site in "xyz"] == [None, "new39", "z"] and not toy.view().locked


@pytest.mark.parametrize("token_hash", [None, "new"])
def test_an_earlier_releases_snapshot_locks_the_sites_since_that_release_kept_no_ended_tokens(token_hash):
    toy = with_tokens("xyz")
    early = as_of_an_earlier_release(snapshot(toy))
    assert toy.commit(admin.set_token(toy.view(), "m", "x", token_hash, 0))
    for _ in range(2):
        restore_in_place(toy, early)
        assert toy.view().locked == {"m1"}
        assert toy.commit(admin.confirm_sites(toy.view(), "m", 0))


@pytest.mark.parametrize("token_hash", [None, "third"])
def test_a_revocation_or_rotation_after_a_restore_holds_for_a_later_snapshot(token_hash):
    toy = with_tokens("xy")
    weekly = snapshot(toy)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", "second", 0))
    nightly = snapshot(toy)
    restore_in_place(toy, weekly)
    assert toy.commit(admin.set_token(toy.view(), "m", "x", token_hash, 1000))
    assert admin.set_token(toy.view(), "m", "x", token_hash, 2000) is None
    restore_in_place(toy, nightly)
    assert [toy.model().sites[site].token_hash for site in "xy"] == [token_hash, "y"]


def test_a_token_that_another_cluster_gave_in_the_place_of_this_ones_works():
    toy, standby = with_tokens("xy"), with_tokens("xy")
    assert toy.commit(admin.set_token(toy.view(), "m", "x", "second", 0))
    restore_in_place(standby, snapshot(toy))
    assert standby.commit(admin.set_token(standby.view(), "m", "x", "third", 1))
    restore_in_place(toy, snapshot(standby))
    assert toy.model().sites["x"].token_hash == "third"


def test_a_standby_takes_the_tokens_of_each_newer_backup_and_revives_none_with_an_older():
    toy, standby, taken = with_tokens("xy"), with_tokens("xy"), []
    for token_hash in ("second", None, "third"):
        assert toy.commit(admin.set_token(toy.view(), "m", "x", token_hash, 0))
        taken.append(snapshot(toy))
    for each, token_hash in zip([*taken, taken[0]], ("second", None, "third", "third"), strict=True):
        restore_in_place(standby, each)
        assert [standby.model().sites[site].token_hash for site in "xy"] == [token_hash, "y"]


def test_a_site_that_was_added_anew_keeps_its_token_through_a_restore():
    toy = Toy()
    early = snapshot(toy)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"a": Enrolment("first")}, 0))
    assert toy.commit(admin.set_token(toy.view(), "m", "a", None, 0))
    restore_in_place(toy, early)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"a": Enrolment("second")}, 0))
    restore_in_place(toy, snapshot(toy))
    assert toy.model().sites["a"].token_hash == "second"


def test_a_restore_on_empty_disks_locks_the_sites_until_the_admin_confirms_them():
    first, second = with_tokens("xy"), with_tokens("xy")
    taken = snapshot(first)
    assert first.commit(admin.set_token(first.view(), "m", "x", None, 0))
    restore_in_place(second, taken)
    assert second.view().locked == {"m1"}
    assert second.commit(admin.set_token(second.view(), "m", "x", None, 0))
    assert second.commit(admin.confirm_sites(second.view(), "m", 0))
    assert valid_tokens(second) == "y" and not second.view().locked
    assert admin.confirm_sites(second.view(), "m", 0) is None


def test_so_does_one_on_a_ledger_that_was_rolled_back_to_before_the_snapshot():
    toy = with_tokens("xy")
    disks = dict(toy.keys)
    toy.put("pin/m/0", 1)
    taken = snapshot(toy)
    roll_back(toy, disks)
    restore_in_place(toy, taken)
    assert toy.view().locked == {"m1"}


def test_a_snapshot_of_locked_sites_unlocks_none():
    toy = Toy()
    restore_in_place(toy, snapshot(with_tokens("xy")))
    unconfirmed = snapshot(toy)
    assert toy.commit(admin.confirm_sites(toy.view(), "m", 0))
    restore_in_place(toy, unconfirmed)
    assert toy.view().locked == {"m1"}


def test_a_name_that_only_a_later_python_can_print_spoils_no_backup():
    snapshot(Toy(sites=[check_site_name("\U0003a000 clinic")])).models[0].check()  # No Unicode has it yet.


def test_a_snapshot_that_was_taken_while_a_fleet_sent_scores_fits_the_ledgers_transactions():
    toy = Toy()
    for number in range(50):
        toy.put(f"row/m/scores/{number}", "0" * 80_000)
    (saved,) = snapshot(toy).models
    delete(toy)
    finishing = begin(toy, saved)
    for step in finishing.steps:
        if adding := step(toy.view()):
            check_transaction(with_checksums(adding))
            assert toy.commit(adding)
    assert toy.commit(finishing.end(toy.view(), 0))
    assert len(saved.books) >= 50 and snapshot(toy).models[0].books == saved.books


def test_a_volume_that_the_snapshot_lacks_leaves_no_hole_in_its_book():
    toy, volumes = Toy(), [Volume(1, f"hash{index}", 1, 1, "a", "b") for index in range(12)]
    for index, volume in enumerate(volumes):
        toy.put(f"volume/m/scores/{index}", volume)
        if index != 1:
            toy.put(f"blob/m1.1/records/{volume.hash}", Copies("records", 1, ("a", "b")))
    restore_in_place(toy, snapshot(toy))
    assert books.volumes(toy.view(), books.Title("m", "scores")) == [volumes[0], *volumes[2:]]


@pytest.mark.parametrize("was_unchained", [False, True])
def test_lines_that_differ_only_in_a_name_or_in_their_hashes_are_all_restored(was_unchained):
    old, new = Toy(), Toy()
    for toy in (old, new):
        toy.keys = {key: fact for key, fact in toy.keys.items() if not key.startswith("log/")}
    bare = [Action(1.0, "revoke_token", f"m: 'site {number}'") for number in range(45)]
    assert old.act(audit_log.adding(bare))
    chained = list(old.view().log.values())
    for lines in backup.batches_of_lines(bare[:40] * was_unchained + chained):
        assert new.act(backup.add_lines(new.view(), lines, 2.0))
    check_against_restored_head(list(new.view().log.values()), chained[-1].hash)


def test_a_client_that_would_drop_the_newer_facts_refuses_the_snapshot(monkeypatch):
    (saved,) = snapshot(Toy()).models
    monkeypatch.setattr(backup.SavedModel, "NEWEST", 6)  # as in 0.7.0
    with pytest.raises(ValueError, match="upgrade exactmerge"):
        backup.SavedModel(**asdict(saved))


@pytest.mark.parametrize("after_steps", range(3))
def test_a_restore_does_not_end_with_a_token_that_was_ended_while_it_ran(after_steps):
    toy = with_tokens("xy")
    (saved,) = snapshot(toy).models
    delete(toy)
    finishing = begin(toy, saved)
    toy.take(finishing.steps[:after_steps])
    assert toy.commit(erasure.leave_earlier_models(toy.view(), "m", "x", (), 0))
    toy.take(finishing.steps[after_steps:])
    ending = finishing.end(toy.view(), 0)
    assert valid_tokens(toy) == "y"
    assert toy.commit(erasure.leave_earlier_models(toy.view(), "m", "y", (), 0)) and not toy.commit(ending)


def test_a_rotated_token_outlasts_restores_on_two_clusters():
    old, new = Toy(), Toy()
    for _ in range(2):
        restore_in_place(old, snapshot(old))
    assert old.commit(admin.set_token(old.view(), "m", "x", "rotated", 0))
    restore_in_place(new, snapshot(old))
    restore_in_place(new, snapshot(new))
    assert new.model().sites["x"].token_hash == "rotated"

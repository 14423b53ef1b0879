"""Accepting an older ledger comes to the same whichever node is first, and whatever copy was tried before."""

from itertools import permutations, product

import pytest
from msgspec.structs import replace

from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin, backup, intents, resuming, retention, superseding, tokens
from exactmerge.rounds.facts import Cluster, Enrolment
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.witness import Witness
from tests.rounds.test_restoring import advance_as_earlier_release, restore, restore_in_place, snapshot, with_tokens
from tests.rounds.toy import Toy


def note(toy, before=None):
    return resuming.note(toy.view(), 0, before)


def accept(toy, noted):
    """Returns the node's next note."""
    for step in resuming.steps(noted, toy.view(), toy.revision):
        assert not (mending := step(toy.view())) or toy.commit(mending)
    return resuming.first_note(toy.view(), 0, noted)


def advance(toy, rounds):
    for _ in range(rounds):
        toy.round()
        if collecting := retention.collect(toy.view(), "m"):
            assert toy.commit(collecting)


def set_token(toy, site, token_hash):
    assert toy.commit(admin.set_token(toy.view(), "m", site, token_hash, 0))


def token_of(toy, site):
    return toy.model().sites[site].token_hash


@pytest.mark.parametrize("order", list(permutations([7, 8, 9])))
def test_a_model_resumes_from_the_newest_version_that_any_node_noted(order):
    toy, notes = Toy(keep_versions=3), {}
    advance(toy, 1)
    copy = dict(toy.keys)
    for version in range(2, 10):
        advance(toy, 1)
        notes[version] = note(toy)
    newest, toy.keys = toy.model().versions, copy
    for version in order:
        accept(toy, notes[version])
    assert (toy.model().version, toy.model().versions) == (9, newest)


def test_a_late_node_does_not_undo_an_upload_that_was_accepted_since_the_recovery():
    toy = Toy(keep_versions=3)
    copy = dict(toy.keys)
    advance(toy, 7)
    early = note(toy)
    advance(toy, 2)
    late, toy.keys = note(toy), copy
    accept(toy, early)
    assert toy.commit(toy.accepting("y", "since"))
    accept(toy, late)
    assert [(receipt.round, receipt.upload) for receipt in toy.model().accepted] == [(8, "since")]


def test_a_late_node_leaves_the_tokens_that_were_given_out_since_the_recovery():
    toy = Toy()
    copy, revision = dict(toy.keys), toy.revision
    assert toy.commit(admin.add_sites(toy.view(), "m", {"new": Enrolment("lost")}, 0))
    set_token(toy, "x", "second")
    toy.revision += 100
    noted, toy.keys, toy.revision = note(toy), copy, revision
    accept(toy, noted)
    assert token_of(toy, "x") is None
    set_token(toy, "x", "third")
    assert toy.commit(admin.add_sites(toy.view(), "m", {"new": Enrolment("again")}, 0))
    accept(toy, noted)
    assert (token_of(toy, "x"), token_of(toy, "new")) == ("third", "again")


def test_a_token_that_an_earlier_release_ended_stays_ended():
    toy = Toy()
    copy = dict(toy.keys)
    toy.put("site/m/x", {"token_hash": None})
    noted, toy.keys = note(toy), copy
    assert toy.commit(admin.take_up(toy.view(), Cluster("other", 3), "a"))
    accept(toy, noted)
    assert (token_of(toy, "x"), token_of(toy, "y")) == (None, "hash")


@pytest.mark.parametrize("first", ["before the model", "before its rounds", "among the kept versions"])
def test_a_copy_that_was_accepted_by_mistake_changes_nothing_for_the_next(first):
    toy = Toy(keep_versions=3)
    copies = {"before the model": {key: toy.keys[key] for key in toy.keys if key.startswith(("cluster", "node"))}}
    copies["before its rounds"] = dict(toy.keys)
    advance(toy, 1)
    set_token(toy, "y", "leaked")
    second = dict(toy.keys)
    advance(toy, 5)
    copies["among the kept versions"] = dict(toy.keys)
    advance(toy, 1)
    set_token(toy, "y", None)
    noted, newest, toy.keys = note(toy), toy.model().versions, copies[first]
    noted = note(toy, accept(toy, noted))
    toy.keys = second
    accept(toy, noted)
    assert (toy.model().versions, token_of(toy, "y")) == (newest, None)


def test_versions_that_were_given_up_are_forgotten_once_the_model_moves_on():
    toy = Toy()
    advance(toy, 1)
    copy = dict(toy.keys)
    advance(toy, 2)
    noted, toy.keys = note(toy), copy
    noted = accept(toy, noted)
    assert [saved.version for saved in noted.furthest] == [3]
    advance(toy, 1)
    assert [saved.version for saved in note(toy, noted).furthest] == [2]


@pytest.mark.parametrize("noted_by", ["this release", "an earlier one"])
@pytest.mark.parametrize(("key", "value"), [("cluster", Cluster("another", 3)), ("deleted/m1", 1)])
def test_a_note_from_before_a_restore_does_not_undo_it(key, value, noted_by):
    toy = Toy(keep_versions=3)
    advance(toy, 1)
    restored = dict(toy.keys)
    advance(toy, 8)
    noted = note(toy)
    if noted_by == "an earlier one":
        noted = resuming.completed(replace(noted, homes={}), Witness.of(toy.view()))
    toy.keys = restored
    toy.put(key, value)
    advance(toy, 1)
    before = dict(toy.keys)
    assert [saved.version for saved in accept(toy, noted).furthest] == [2]
    assert toy.keys == before


def given_up(by, rounds):
    """A copy at version 3, whose model went back to version 1 and on from there. And a note from before that."""
    toy = Toy(keep_versions=3)
    advance(toy, 1)
    early, taken = dict(toy.keys), snapshot(toy)
    assert toy.commit(toy.accepting("y", "gone", metrics={"loss": 1.0}))
    advance(toy, 2)
    assert toy.commit(admin.set_pin(toy.view(), "m", 3, True, 0))
    assert toy.commit(toy.accepting("z", "open"))
    copy, away = dict(toy.keys), note(toy)
    if by == "a restore":
        restore_in_place(toy, taken)
    else:
        toy.keys = early
        accept(toy, away)
    advance(toy, rounds)
    return toy, copy, away


def listed(toy):
    (saved,) = snapshot(toy).models
    blobs = {blob for blob, copies in toy.view().blobs.items() if copies.kind == "version" or blob.round > 1}
    entries = {site: entry.upload for site, entry in saved.entries.items()}
    return saved.version, saved.versions, saved.metrics, entries, blobs


GIVEN_UP = [*(("a restore", rounds) for rounds in (0, 1, 2, 3, 6)), *(("a ledger", rounds) for rounds in (2, 3, 6))]


@pytest.mark.parametrize("order", ["own", "own own", "own away own", "away own"])
@pytest.mark.parametrize(("by", "rounds"), GIVEN_UP)
def test_a_copy_from_a_history_that_was_given_up_leaves_the_model_that_the_disks_have(by, rounds, order):
    toy, copy, away = given_up(by, rounds)
    *facts, blobs = listed(toy)
    notes, toy.keys = {"own": note(toy, away), "away": away}, copy
    for each in order.split():
        accept(toy, notes[each])
    assert listed(toy) == (*facts, {blob for blob in blobs if not blob.hash.startswith("upload")})
    assert toy.model().pins <= toy.model().versions.keys()
    advance(toy, 1)


def test_a_node_that_was_away_does_not_bring_that_history_back_for_its_higher_number():
    toy = Toy(keep_versions=8)
    first = dict(toy.keys)
    advance(toy, 1)
    copy = dict(toy.keys)
    advance(toy, 5)
    away, toy.keys = note(toy), first
    accept(toy, away)
    advance(toy, 2)
    own, versions, toy.keys = note(toy, away), toy.model().versions, copy
    for noted in (own, away):
        accept(toy, noted)
    assert toy.model().versions == versions


@pytest.mark.parametrize("because", ["other nodes have its version", "it has accepted an upload"])
@pytest.mark.parametrize(("by", "rounds"), GIVEN_UP)
def test_but_the_copy_stands_if_it_is_in_use(by, rounds, because):
    toy, copy, away = given_up(by, min(rounds, 3))
    noted, toy.keys = note(toy, away), copy
    toy.start("a", now=1)
    if because == "it has accepted an upload":
        assert toy.commit(toy.accepting("x", "since"))
        toy.stop("a")
    versions = toy.model().versions
    accept(toy, noted)
    assert toy.model().version == 3 and toy.model().versions[3] == versions[3]


def test_and_if_its_version_is_above_all_that_a_wrong_copy_has_made_anew():
    toy, copy, away = given_up("a ledger", 1)
    noted, toy.keys = note(toy, away), copy
    accept(toy, noted)
    assert toy.model().versions == {number: away.models[0].versions[number] for number in (0, 1, 3)}


def test_a_copy_whose_open_round_was_made_anew_is_mended_too():
    toy = Toy(keep_versions=2, keep_uploads=0)
    advance(toy, 2)
    first = dict(toy.keys)
    assert toy.commit(toy.accepting("y", "y"))
    second, noted, toy.keys = dict(toy.keys), note(toy), first
    noted = accept(toy, noted)
    advance(toy, 1)
    noted, toy.keys = note(toy, noted), second
    accept(toy, noted)
    assert sorted(toy.model().versions) == [0, 2]


def test_a_restore_is_not_forgotten_with_the_first_copy_from_before_it():
    toy = Toy()
    first, taken = dict(toy.keys), snapshot(toy)
    advance(toy, 2)
    second = dict(toy.keys)
    restore_in_place(toy, taken)
    noted, toy.keys = note(toy), first
    noted, toy.keys = accept(toy, noted), second
    accept(toy, noted)
    assert list(toy.model().versions) == [0]


def test_a_copy_from_between_a_deletion_and_a_restore_only_lacks_the_model():
    toy = Toy(keep_versions=3)
    taken, away = snapshot(toy), note(toy)
    delete(toy)
    wrong = dict(toy.keys)
    accept(toy, away)
    assert toy.view().gone == {"m1"}
    restore(toy, taken.models[0])
    right = dict(toy.keys)
    advance(toy, 6)
    noted, toy.keys = note(toy), wrong
    noted = accept(toy, noted)
    assert not toy.view().gone
    toy.keys = right
    accept(toy, noted)
    assert toy.model().version == 6


def spared(noted):
    """A node deletes no file of these."""
    return [saved.versions for saved in (*noted.left, *(rival.saved for rival in noted.rivals))]


def wrong_copy(kind):
    """A model at version 7, an old copy of its own ledger, and a copy that lacks its versions in some other way."""
    toy, first = Toy(keep_versions=3), Toy(keep_versions=3)
    taken = snapshot(first)
    advance(first, 9)
    if kind == "another cluster's, without the model":
        delete(first)
    wrong = dict(first.keys)
    if kind.startswith("another cluster's"):
        toy.put("cluster", Cluster("new", 3))
        restore_in_place(toy, taken)
    elif kind == "from the middle of a restore":
        delete(toy)
        assert toy.commit(backup.begin(toy.view(), taken.models[0]))
        wrong = dict(toy.keys)
        restore_in_place(toy, taken)
    else:
        accept(toy, note(toy))
    toy.revision += 1000
    advance(toy, 1)
    right = dict(toy.keys)
    advance(toy, 6)
    return toy, right, wrong


@pytest.mark.parametrize(
    "kind",
    [
        "another cluster's",
        "another cluster's, without the model",
        "from the middle of a restore",
        "given up, but higher",
    ],
)
def test_a_wrong_copy_of_any_kind_leaves_the_files_and_the_note_for_the_right_one(kind):
    toy, right, wrong = wrong_copy(kind)
    noted, versions, toy.keys = note(toy), toy.model().versions, wrong
    noted = note(toy, accept(toy, noted))
    assert spared(noted) == [versions]
    toy.keys = right
    noted = accept(toy, noted)
    assert toy.model().versions == versions and versions not in spared(noted)
    advance(toy, 1)
    assert not note(toy, noted).spared


@pytest.mark.parametrize("kind", ["another cluster's", "given up, but higher"])
@pytest.mark.parametrize("then", ["a round", "a deletion"])
def test_they_are_let_go_once_the_model_moves_on(kind, then):
    toy, _, wrong = wrong_copy(kind)
    noted, toy.keys = note(toy), wrong
    noted = accept(toy, noted)
    advance(toy, 1) if then == "a round" else delete(toy)
    assert spared(note(toy, noted)) == []


def test_a_version_that_is_made_of_the_copys_own_uploads_is_not_enough_for_that():
    toy = Toy()
    assert toy.commit(toy.accepting("y", "y"))
    copy = dict(toy.keys)
    advance(toy, 1)
    noted, versions, toy.keys = note(toy), toy.model().versions, copy
    noted = accept(toy, noted)
    assert toy.commit(toy.closing())
    toy.finish()
    noted = note(toy, noted)
    assert spared(noted) == [versions]
    advance(toy, 1)
    assert spared(note(toy, noted)) == []


def made_anew():
    """A copy from the middle of round 6 has published another version 6, with no new upload. The first was y's too."""
    toy = Toy(keep_versions=3)
    copies = {"old": dict(toy.keys)}
    advance(toy, 5)
    assert toy.commit(toy.accepting("z", "z"))
    middle, away = dict(toy.keys), note(toy)
    assert toy.commit(toy.accepting("y", "y"))
    advance(toy, 1)
    copies["first"], noted, first, toy.keys = dict(toy.keys), note(toy), toy.model().versions, middle
    noted, away = accept(toy, noted), accept(toy, away)
    assert toy.commit(toy.closing())
    toy.finish()
    copies["second"] = dict(toy.keys)
    return toy, copies, note(toy, noted), note(toy, away), {"first": first[6], "second": toy.model().versions[6]}


@pytest.mark.parametrize("tried", [*permutations(["old", "first", "second"], 2), ("old",), ("first",), ("second",)])
def test_a_version_that_was_made_anew_gives_way_only_to_a_copy_that_has_the_first(tried):
    toy, copies, noted, _, versions = made_anew()
    for name in tried:
        toy.keys = dict(copies[name])
        noted = note(toy, accept(toy, noted))
    history = ["second", *(name for name in tried if name != "old")][-1]
    assert (toy.model().version, toy.model().versions[6]) == (6, versions[history])
    assert ("y" in toy.model().entries) == (history == "first")


def test_a_node_that_knows_only_the_wrong_copys_version_has_the_right_one_erased_nowhere():
    toy, copies, noted, away, versions = made_anew()
    toy.keys = dict(copies["first"])
    accept(toy, away)
    noted = note(toy, accept(toy, noted))
    assert noted.spared == {"m1"}
    toy.keys = dict(copies["first"])
    accept(toy, noted)
    assert toy.model().versions[6] == versions["first"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/note-stays-behind-a-new-version.md")
def test_the_right_copy_stands_though_that_node_accepts_it_first():
    toy, copies, noted, away, versions = made_anew()
    toy.keys = dict(copies["first"])
    for each in (away, noted):
        accept(toy, each)
    assert toy.model().versions[6] == versions["first"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/note-stays-behind-a-new-version.md")
def test_a_pin_that_is_set_between_two_acceptances_with_no_version_between_them_is_resumed():
    toy = Toy(keep_versions=3)
    old = dict(toy.keys)
    advance(toy, 5)
    copy = dict(toy.keys)
    advance(toy, 1)
    noted, toy.keys = note(toy), copy
    noted = accept(toy, noted)
    assert toy.commit(admin.set_pin(toy.view(), "m", 4, True, 0))
    noted, toy.keys = note(toy, noted), old
    accept(toy, noted)
    assert toy.model().pins == {4}


def test_a_copy_that_lacked_nothing_spares_nothing_and_a_later_pin_is_noted():
    toy = Toy(keep_versions=3)
    old = dict(toy.keys)
    advance(toy, 5)
    assert toy.commit(toy.accepting("y", "y")) and toy.commit(toy.closing())
    noted = accept(toy, note(toy))
    toy.finish()
    noted = note(toy, noted)
    assert toy.commit(admin.set_pin(toy.view(), "m", 4, True, 0))
    noted, toy.keys = note(toy, noted), old
    assert spared(noted) == []
    accept(toy, noted)
    assert toy.model().pins == {4}


def test_the_old_clusters_copy_spares_a_restored_model_that_has_not_published_yet():
    first, toy = Toy(keep_versions=3), Toy()
    advance(first, 2)
    toy.put("cluster", Cluster("new", 3))
    restore_in_place(toy, snapshot(first))
    advance(first, 9)
    assert spared(accept(first, note(toy))) == [toy.model().versions]


@pytest.mark.parametrize(("has_waited", "is_full"), list(product([False, True], repeat=2)))
def test_spared_files_go_only_from_a_full_disk_and_not_at_once(has_waited, is_full):
    toy = Toy()
    view, stray = toy.view(), toy.model().blob("stray", 0)
    assert retention.is_unwanted(view, stray, {"m1"}, has_waited, is_full) == (has_waited and is_full)
    assert retention.is_unwanted(view, stray, {"other"}, has_waited, is_full)


def test_a_restore_that_a_node_sees_only_midway_spares_nothing():
    toy = Toy()
    taken = snapshot(toy)
    advance(toy, 2)
    noted = note(toy)
    delete(toy)
    assert toy.commit(backup.begin(toy.view(), taken.models[0]))
    assert spared(note(toy, noted)) == []


def test_a_node_that_accepts_twice_does_not_keep_a_later_one_from_moving_the_model_on():
    toy = Toy(keep_versions=3)
    copy = dict(toy.keys)
    advance(toy, 7)
    early = note(toy)
    advance(toy, 1)
    late, toy.keys = note(toy), copy
    accept(toy, accept(toy, early))
    accept(toy, late)
    assert toy.model().version == 8


def test_a_model_resumes_if_the_copy_was_rolling_back_to_a_version_that_has_expired_since():
    toy = Toy(keep_versions=3)
    advance(toy, 3)
    assert toy.commit(admin.rollback(toy.view(), "m", 4, 1, True, 0))
    copy = dict(toy.keys)
    toy.finish()
    assert toy.commit(retention.collect(toy.view(), "m"))
    noted, versions, toy.keys = note(toy), toy.model().versions, copy
    accept(toy, noted)
    assert toy.model().versions == versions and toy.model().round.open


@pytest.mark.parametrize("first", ["up to the end", "away since before the copy"])
def test_the_open_round_of_a_copy_gets_its_whole_time_again(first):
    toy = Toy(round_every_s=600)
    away = note(toy)
    advance(toy, 1)
    assert toy.commit(toy.accepting("y", "y"))
    copy = dict(toy.keys)
    advance(toy, 1)
    noted, toy.keys, now = note(toy), copy, toy.revision
    for each in (noted if first == "up to the end" else away, noted):
        accept(toy, each)
        assert (toy.model().deadline, len(toy.model().accepted)) == (now + 600, 1)


def test_a_merge_that_was_under_way_in_the_copy_is_no_longer_listed():
    toy = Toy(keep_versions=3)
    assert toy.commit(toy.accepting("y", "y")) and toy.commit(toy.closing())
    assert toy.commit(toy.recording(0, "abandoned"))
    copy = dict(toy.keys)
    assert toy.commit(admin.rollback(toy.view(), "m", 1, 0, True, 0))
    toy.finish()
    assert toy.commit(admin.set_pin(toy.view(), "m", 1, True, 0))
    advance(toy, 6)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert toy.view().blobs.keys() == set(map(noted.models[0].id_of, noted.models[0].blobs))


def test_a_backup_goes_on_after_its_model_was_resumed():
    toy = Toy(keep_versions=3)
    copy = dict(toy.keys)
    toy.start("a")
    advance(toy, 2)
    taken = snapshot(toy)
    advance(toy, 6)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert superseding.lacks(taken, snapshot(toy), {}) is None


def test_and_after_a_later_version_was_pinned_in_a_line_that_is_lost():
    toy = Toy(keep_versions=3)
    copy, taken = dict(toy.keys), snapshot(toy)
    advance(toy, 8)
    assert toy.commit(admin.set_pin(toy.view(), "m", 8, True, 0))
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert toy.model().pins == {8} and superseding.lacks(taken, snapshot(toy), {}) is None


def test_and_after_a_restore_made_up_for_an_earlier_acceptance():
    toy = Toy(keep_versions=2)
    advance(toy, 1)
    early = dict(toy.keys)
    advance(toy, 1)
    first, noted, toy.keys = snapshot(toy), note(toy), early
    accept(toy, noted)
    restore_in_place(toy, first)
    advance(toy, 2)
    later = dict(toy.keys)
    advance(toy, 2)
    taken = snapshot(toy)
    advance(toy, 3)
    noted, toy.keys = note(toy), later
    accept(toy, noted)
    assert toy.model().version == 9 and superseding.lacks(taken, snapshot(toy), {}) is None


def test_and_after_a_second_acceptance_made_up_for_the_first():
    toy = Toy(keep_versions=2)
    advance(toy, 1)
    early = dict(toy.keys)
    advance(toy, 1)
    newer, noted, toy.keys = dict(toy.keys), note(toy), early
    accept(toy, noted)
    first, toy.keys = snapshot(toy), newer
    accept(toy, noted)
    advance(toy, 2)
    later = dict(toy.keys)
    advance(toy, 2)
    taken = superseding.carried_over(first, snapshot(toy))
    advance(toy, 3)
    noted, toy.keys = note(toy), later
    accept(toy, noted)
    assert toy.model().version == 9 and superseding.lacks(taken, snapshot(toy), {}) is None


@pytest.mark.parametrize("figures", ["of the folder's history", "gone"])
@pytest.mark.parametrize("is_pinned", [False, True])
def test_an_earlier_releases_backup_is_not_replaced_once_a_ledger_has_resumed_another_history(is_pinned, figures):
    """The copy is from the folder's history, and so lacks the line that says where the other one parted from it."""
    toy = Toy(keep_versions=1, keep_uploads=0)
    advance_as_earlier_release(toy, 1)
    if is_pinned:
        assert toy.commit(admin.set_pin(toy.view(), "m", 1, True, 0))
    fork = dict(toy.keys)
    assert toy.commit(toy.accepting("y", "saved"))
    toy.put("entry/m/y", replace(toy.model().entries["y"], stretch=""))
    if not is_pinned:
        advance_as_earlier_release(toy, 1)
    taken, toy.keys = snapshot(toy), fork
    advance_as_earlier_release(toy, 5)
    toy.put("history/m", taken.models[0].history if figures != "gone" else [])
    toy.put("log/resumed", Action(0.5, "accept_ledger", "m: version 6"))
    assert superseding.lacks(taken, snapshot(toy), {}).startswith("an upload" if is_pinned else "version 2")


@pytest.mark.parametrize("has_resumed_before", [False, True])
def test_it_goes_on_if_this_release_resumes_a_model_with_the_same_figures(has_resumed_before):
    toy = Toy(keep_versions=1, keep_uploads=0)
    copy = dict(toy.keys)
    advance_as_earlier_release(toy, 1)
    taken = snapshot(toy)
    advance_as_earlier_release(toy, 2)
    toy.put("history/m", taken.models[0].history)
    if has_resumed_before:
        toy.put("log/resumed", Action(0.5, "accept_ledger", "m: version 3"))
    advance(toy, 2)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert superseding.lacks(taken, snapshot(toy), {}) == ("version 1 of model m" if has_resumed_before else None)


def test_resumed_versions_are_kept_by_the_policy_that_they_were_kept_by():
    toy = Toy(keep_versions=3)
    copy = dict(toy.keys)
    assert toy.commit(admin.set_policy(toy.view(), "m", {"keep_versions": 6}, 0))
    advance(toy, 9)
    noted, kept, toy.keys = note(toy), toy.model().versions, copy
    accept(toy, noted)
    assert toy.model().versions == kept and not retention.with_expired(toy.view())


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize(("site", "has_accepted"), [("x", True), ("y", False)])
def test_a_late_node_does_not_undo_what_nodes_that_lacked_nothing_have_done(site, has_accepted, is_published):
    """Site x also took part in the rounds that are lost, and site y did not."""
    toy = Toy(keep_versions=3)
    advance(toy, 1)
    copy, early = dict(toy.keys), note(toy)
    advance(toy, 12)
    late, toy.keys = note(toy), copy
    if has_accepted:
        accept(toy, early)
    assert toy.commit(toy.accepting(site, "since"))
    if is_published:
        assert toy.commit(toy.closing())
        toy.finish()
    before = dict(toy.keys)
    accept(toy, late)
    assert toy.keys == before


def recovered_without_the_option(lost_starts=""):
    """Nodes a and b lack nothing: they were down since the copy, or were put back with it. Returns c's note, too."""
    toy = Toy(keep_versions=3)
    assert toy.commit(toy.accepting("y", "before"))
    copy, revision = dict(toy.keys), toy.revision
    advance(toy, 12)
    for node in lost_starts:
        toy.start(node)
    late, toy.keys, toy.revision = note(toy), copy, revision
    toy.start("a")
    toy.start("b")
    return toy, late


@pytest.mark.parametrize("is_published", [False, True])
def test_a_late_node_does_not_undo_an_upload_where_no_node_had_accepted(is_published):
    toy, late = recovered_without_the_option()
    assert toy.commit(toy.accepting("x", "since"))
    if is_published:
        assert toy.commit(toy.closing())
        toy.finish()
    before = dict(toy.keys)
    accept(toy, late)
    assert toy.keys == before


@pytest.mark.parametrize("lost_starts", ["", "abab", "ab" * 20])
def test_nodes_that_have_only_started_do_not_keep_a_model_from_resuming(lost_starts):
    toy, late = recovered_without_the_option(lost_starts)
    accept(toy, late)
    assert toy.model().version == 12


@pytest.mark.parametrize("lost_starts", ["", "abab"])
def test_a_late_node_does_not_undo_an_upload_whose_nodes_have_all_started_again(lost_starts):
    toy, late = recovered_without_the_option(lost_starts)
    assert toy.commit(toy.accepting("x", "since"))
    toy.start("a")
    toy.start("b")
    accept(toy, late)
    assert toy.model().version == 0


def test_a_late_node_does_not_undo_an_upload_whose_nodes_started_at_the_same_revisions_in_both_histories():
    toy = Toy(keep_versions=3)
    copy, revision = dict(toy.keys), toy.revision
    for node in "ab":
        toy.start(node, now=1)
    advance(toy, 12)
    late, toy.keys, toy.revision = note(toy), copy, revision
    for node in "ab":
        toy.start(node, now=2)
    assert toy.commit(toy.accepting("x", "since"))
    accept(toy, late)
    assert toy.model().version == 0


def test_a_late_node_does_not_undo_an_upload_that_only_new_nodes_took():
    toy, late = recovered_without_the_option()
    for node in "de":
        toy.start(node)
    assert toy.commit(toy.accepting("x", "since", nodes="de"))
    for node in "ab":
        toy.start(node)
    accept(toy, late)
    assert toy.model().version == 0


def test_a_late_node_does_not_undo_an_upload_of_new_nodes_whose_names_the_lost_history_had_too():
    toy, late = recovered_without_the_option(lost_starts="de")
    for node in "de":
        toy.start(node)
    assert toy.commit(toy.accepting("x", "since", nodes="de"))
    for node in "ab":
        toy.start(node)
    accept(toy, late)
    assert toy.model().version == 0


def test_nodes_that_came_and_went_unnoted_do_not_keep_a_model_from_resuming():
    toy = Toy(keep_versions=3)
    for node in "de":
        toy.start(node)
    assert toy.commit(toy.accepting("y", "before", nodes="de"))
    copy = dict(toy.keys)
    for node in "de":
        toy.stop(node)
        assert toy.commit(admin.forget_node(toy.view(), node, 0))
    advance(toy, 9)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert toy.model().version == 9


def test_the_starts_of_another_cluster_do_not_keep_a_restored_model_from_resuming():
    first, toy = Toy(keep_versions=3), Toy()
    for node in "abab":
        first.start(node)
    assert first.commit(first.accepting("y", "before"))
    restore_in_place(toy, snapshot(first))
    copy = dict(toy.keys)
    advance(toy, 9)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert toy.model().version == 9


def test_nor_do_those_that_a_node_noted_before_it_took_up_an_empty_ledger():
    first, toy = Toy(nodes="cba"), Toy(keep_versions=3)
    for node in "abc":
        first.start(node, now=1)
    advance(toy, 1)
    copy = dict(toy.keys)
    advance(toy, 8)
    noted, toy.keys = note(toy, note(first)), copy
    accept(toy, noted)
    assert toy.model().version == 9


def test_a_start_that_only_the_wrong_copy_lacked_is_not_taken_for_a_recovery():
    toy = Toy(keep_versions=3)
    wrong = dict(toy.keys)
    toy.start("a")
    advance(toy, 1)
    right = dict(toy.keys)
    advance(toy, 8)
    noted, toy.keys = note(toy), wrong
    noted, toy.keys = accept(toy, noted), right
    accept(toy, noted)
    assert toy.model().version == 9


def delete(toy):
    if notes := tokens.before_deletion(toy.view(), "m", "m1"):
        assert toy.commit(notes)
    assert toy.commit(admin.delete_model(toy.view(), "m", "m1", 0))


@pytest.mark.parametrize("copy_lacks", ["the token", "the site", "the model"])
def test_a_restore_revives_no_token_whose_end_an_accepted_ledger_had_lost(copy_lacks):
    toy = Toy()
    copy = {key: toy.keys[key] for key in toy.keys if copy_lacks != "the model" or key.startswith(("cluster", "node"))}
    assert toy.commit(admin.add_sites(toy.view(), "m", {"new": Enrolment("first")}, 0))
    set_token(toy, "x", "second")
    saved = {name: toy.model().sites[name] for name in ("x", "new")}
    site = "x" if copy_lacks == "the token" else "new"
    set_token(toy, site, None)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    restored = tokens.after_restore(toy.view(), "m", "m1", saved, None)
    assert [name for name in saved if not restored[name].token_hash] == [site]


def test_a_revocation_that_only_a_later_restore_needs_outlives_an_accepted_ledger():
    """The backup's token was not in the ledger when its site was revoked, as after a restore of an older backup."""
    toy = Toy()
    set_token(toy, "x", "second")
    toy.commit(Transaction((), (tokens.given("m1", "x", "third"),)))
    copy = dict(toy.keys)
    set_token(toy, "x", None)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert tokens.after_restore(toy.view(), "m", "m1", {"x": Enrolment("third")}, None)["x"].token_hash is None


@pytest.mark.parametrize("since", ["nothing", None, "third"])
@pytest.mark.parametrize("taken_by", ["an older copy", "a restore"])
def test_a_revocation_or_rotation_also_ends_a_token_that_only_a_later_copy_has(taken_by, since):
    toy = with_tokens("xy")
    older, taken = dict(toy.keys), snapshot(toy)
    set_token(toy, "x", "second")
    newer, noted = dict(toy.keys), note(toy)
    if taken_by == "a restore":
        delete(toy)
        noted = note(toy, noted)
        restore(toy, taken.models[0])
    else:
        toy.keys = older
        noted = accept(toy, noted)
    noted = note(toy, noted)
    if since != "nothing":
        set_token(toy, "x", since)
    noted, toy.keys = note(toy, noted), newer
    accept(toy, noted)
    assert (token_of(toy, "x"), token_of(toy, "y")) == ("second" if since == "nothing" else None, "y")


def test_a_token_stays_dead_in_a_copy_from_before_its_model_was_deleted():
    toy = Toy()
    copy = dict(toy.keys)
    set_token(toy, "x", None)
    noted = note(toy)
    delete(toy)
    noted, toy.keys = note(toy, noted), copy
    accept(toy, noted)
    assert token_of(toy, "x") is None


def test_a_note_keeps_only_digests_of_deleted_models_and_only_so_many(monkeypatch):
    monkeypatch.setattr(resuming, "TRACES_OF_DELETED", 3)
    toy, hashes = Toy(), {f"clinic {number}": str(number) * 64 for number in range(6)}
    assert toy.commit(admin.add_sites(toy.view(), "m", {site: Enrolment(hashes[site]) for site in hashes}, 0))
    set_token(toy, "clinic 5", None)
    noted = note(toy)
    delete(toy)
    noted = note(toy, noted)
    assert not [text for item in hashes.items() for text in item if text.encode() in encode(noted)]
    assert len(noted.traces) == 3


def test_a_node_that_never_saw_a_token_ends_it_by_its_mark():
    toy = with_tokens("xy")
    copy = dict(toy.keys)
    for number in range(tokens.MOST_ENDED + 1):
        set_token(toy, "x", f"new{number}")
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert (token_of(toy, "x"), token_of(toy, "y")) == (None, "y")


def test_but_not_one_that_the_admin_has_brought_back():
    toy = with_tokens("xy")
    for token_hash in (None, "x"):
        set_token(toy, "x", token_hash)
    accept(toy, note(toy))
    assert token_of(toy, "x") == "x"


def test_a_site_that_was_let_back_in_keeps_its_token_after_a_wrong_copy_from_before_that():
    toy = with_tokens("xy")
    set_token(toy, "x", None)
    wrong = dict(toy.keys)
    set_token(toy, "x", "second")
    right, noted, toy.keys = dict(toy.keys), note(toy), wrong
    noted, toy.keys = accept(toy, noted), right
    accept(toy, noted)
    assert token_of(toy, "x") == "second"


@pytest.mark.parametrize("revoked_again", ["before the wrong copy is up", "before it is accepted", "after that"])
def test_but_not_if_it_was_revoked_again(revoked_again):
    def revoke_at(moment):
        if moment == revoked_again:
            intent = intents.Intent("m", intents.about(intents.SITES, "x"), toy.revision, "request")
            assert toy.commit(intents.once(toy.view(), intent, lambda view: admin.set_token(view, "m", "x", None, 0)))

    toy = with_tokens("xy")
    set_token(toy, "x", None)
    wrong = dict(toy.keys)
    set_token(toy, "x", "second")
    right, taken, noted = dict(toy.keys), snapshot(toy), note(toy)
    revoke_at("before the wrong copy is up")
    noted, toy.keys = note(toy, noted), wrong
    revoke_at("before it is accepted")
    noted = accept(toy, noted)
    revoke_at("after that")
    assert not tokens.after_restore(toy.view(), "m", "m1", taken.models[0].sites, None)["x"].token_hash
    noted, toy.keys = note(toy, noted), right
    accept(toy, noted)
    assert token_of(toy, "x") is None


def test_a_node_that_was_away_lifts_no_revocation_that_it_never_saw():
    toy = with_tokens("xy")
    for token_hash in (None, "second"):
        set_token(toy, "x", token_hash)
    away = note(toy)
    set_token(toy, "x", None)
    before = tokens.marks(toy.view())
    accept(toy, away)
    assert tokens.marks(toy.view()) == before


def uploads(toy):
    return {blob.round for blob, copies in toy.view().blobs.items() if copies.kind == "upload"}


@pytest.mark.parametrize("note_is_from", ["later", "before they were deleted", "after keep_uploads was raised"])
def test_uploads_that_expired_after_the_copy_are_not_listed_again(note_is_from):
    toy = Toy(keep_versions=8, keep_uploads=3)
    advance(toy, 3)
    assert toy.commit(toy.accepting("y", "open"))
    copy = dict(toy.keys)
    toy.round()
    if note_is_from != "before they were deleted":
        assert toy.commit(retention.collect(toy.view(), "m"))
    if note_is_from == "after keep_uploads was raised":
        assert toy.commit(admin.set_policy(toy.view(), "m", {"keep_uploads": 6}, 0))
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert uploads(toy) == {2, 3, 4}


def test_the_uploads_of_the_copys_open_round_stay_listed():
    toy = Toy(keep_versions=8, keep_uploads=1)
    advance(toy, 1)
    assert toy.commit(toy.accepting("y", "open"))
    copy = dict(toy.keys)
    advance(toy, 3)
    noted, toy.keys = note(toy), copy
    accept(toy, noted)
    assert uploads(toy) == {2}

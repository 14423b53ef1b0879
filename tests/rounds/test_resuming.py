"""Accepting an older ledger comes to the same whichever node is first, and whatever copy was tried before."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from exactmerge.rounds import admin, resuming, retention
from exactmerge.rounds.facts import Cluster, Enrolment
from exactmerge.rounds.witness import Witness
from tests.rounds.toy import Toy


def note(toy, before=None):
    return resuming.note(toy.view(), 0, before)


def accept(toy, noted):
    """Returns the node's next note."""
    for step in resuming.steps(noted, toy.revision):
        assert not (mending := step(toy.view())) or toy.commit(mending)
    return note(toy, noted)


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
    assert toy.commit(admin.take_up(toy.view(), Cluster("other", 3)))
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


@pytest.mark.xfail(strict=True, reason="nothing marks the recovery, and the note no longer has that round")
def test_a_late_node_does_not_undo_an_upload_where_no_node_had_accepted():
    toy = Toy(keep_versions=3)
    copy = dict(toy.keys)
    advance(toy, 12)
    late, toy.keys = note(toy), copy
    assert toy.commit(toy.accepting("x", "since"))
    accept(toy, late)
    assert [receipt.upload for receipt in toy.model().accepted] == ["since"]

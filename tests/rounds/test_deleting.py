"""Writes that were decided before a model's deletion, and what a node that missed it makes of the ledger."""

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import decode
from exactmerge.rounds import admin, history, retention
from exactmerge.rounds.facts import BlobId, Enrolment, Placed
from exactmerge.rounds.witness import Witness
from tests.rounds.toy import LAYOUT, Toy


@pytest.fixture
def toy():
    toy = Toy(keep_versions=1, keep_uploads=0)
    toy.round()
    toy.round()
    return toy


def deleting(toy, model_id="m1"):
    return admin.delete_model(toy.view(), "m", model_id, 0)


def creating(toy, model_id):
    return admin.create_model(
        toy.view(), "m", LAYOUT, Policy(), Placed(BlobId(model_id, 0, "l"), 1, toy.holders("ab")), 0
    )


def keys_of_models(toy):
    return {key for key in toy.keys if not key.startswith(("cluster", "node/", "alive/", "log/"))}


def test_no_write_that_was_decided_before_the_deletion_lands_after_it(toy):
    view = toy.view()
    late = [
        toy.accepting("y", "late"),
        admin.add_sites(view, "m", {"new": Enrolment("hash")}, 0),
        admin.set_token(view, "m", "x", "other", 0),
        admin.set_policy(view, "m", {"min_sites": 2}, 0),
        admin.set_pin(view, "m", 2, True, 0),
        admin.rollback(view, "m", 3, 2, False, 0),
        history.update(view, "m", {}),
        retention.collect(view, "m"),
        retention.set_holding(view, view.blobs, "c", view.incarnation("c"), holds=True),
        deleting(toy),
    ]
    assert toy.commit(toy.accepting("x", "one"))
    late.append(toy.closing())
    assert toy.commit(toy.closing())
    late.append(toy.recording(0, "result0"))
    assert toy.commit(toy.recording(0, "result0"))
    assert toy.commit(toy.recording(1, "result1"))
    late.append(toy.publishing())
    assert toy.commit(deleting(toy))
    assert not any(map(toy.commit, late))
    assert keys_of_models(toy) == {"deleted/m1"}
    assert toy.commit(creating(toy, "m2"))
    assert not any(map(toy.commit, late))


def test_a_late_repeat_neither_deletes_a_successor_nor_brings_a_model_back(toy):
    assert toy.commit(deleting(toy))
    twin = creating(toy, "m2")
    assert toy.commit(creating(toy, "m2"))
    assert deleting(toy, "m1") is None
    with pytest.raises(Refused, match="nothing was deleted"):
        deleting(toy, "m3")
    assert toy.commit(deleting(toy, "m2"))
    assert not toy.commit(twin)
    with pytest.raises(Refused, match="was deleted"):
        creating(toy, "m2")


def test_a_witness_takes_a_deletion_but_neither_its_loss_nor_a_model_that_just_vanished(toy):
    before, keys = Witness.of(toy.view()), dict(toy.keys)
    assert toy.commit(deleting(toy))
    assert toy.commit(creating(toy, "m2"))
    after, mark = Witness.of(toy.view()), toy.keys["deleted/m1"]
    assert before.missing_from(toy.view()) is None
    del toy.keys["deleted/m1"]
    assert "lacks version 2" in before.missing_from(toy.view()).what
    toy.keys = dict(keys)
    assert "lacks the deletion" in after.missing_from(toy.view()).what

    toy.keys["deleted/m1"] = mark  # as after a restore, when the old mark must excuse nothing more
    restored = Witness.of(toy.view())
    toy.keys = {key: change for key, change in toy.keys.items() if not key.startswith("site/")}
    assert "lacks sites" in restored.missing_from(toy.view()).what


def test_a_witness_file_from_before_deletions_opens(toy):
    assert decode(b'{"format":1,"cluster":"id","models":{}}', Witness, "it").missing_from(toy.view()) is None

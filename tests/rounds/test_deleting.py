"""Writes that were decided before a model's deletion, and what a node that missed it makes of the ledger."""

import pytest

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy
from exactmerge.rounds import admin
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.reports import history
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import BlobId, Enrolment, Placed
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
    return {key for key in toy.keys if not key.startswith(("cluster", "stretch", "node/", "alive/", "log/"))}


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
    assert keys_of_models(toy) == {
        *(f"{table}/m1" for table in ("deleted", "safeguards", "reached", "followed")),
        *map(key_of.identity, view.identities),
    }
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

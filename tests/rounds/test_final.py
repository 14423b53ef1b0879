"""An answer stays true, whatever a node that was frozen does when it wakes."""

import pytest

from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds import admin, refusals
from exactmerge.rounds.state import fencing
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.fencing import Fence
from tests.rounds.toy import Toy


def refusing(toy, upload, number=1, adapter=""):
    view = toy.view()
    named = upload and refusals.Named(number, upload, adapter)
    return refusals.refuse(view, view.models["m"], "x", named, Refused("over the cap"), 0)


def test_of_a_refusal_and_an_accept_of_one_upload_only_one_lands():
    toy = Toy()
    accept = toy.accepting("x", "one")
    assert toy.commit(refusing(toy, "one"))
    assert not toy.commit(accept)
    with pytest.raises(Refused, match="refused before: over the cap"):
        toy.accepting("x", "one")
    refusal = refusing(toy, "one")
    assert toy.commit(toy.accepting("x", "one", again=1))
    assert not toy.commit(refusal)
    with pytest.raises(Unavailable):
        refusing(toy, "one")


def test_a_refusal_stays_final_after_later_ones_have_pushed_it_out():
    toy = Toy()
    assert toy.commit(refusing(toy, "one"))
    assert toy.accepting("x", "mended")
    for _ in range(2 * refusals.KEPT):
        assert toy.commit(refusing(toy, None, None))
    assert len(toy.model().refusals["x"].recent) == refusals.KEPT
    with pytest.raises(Refused, match="refused before"):
        toy.accepting("x", "one")
    assert toy.accepting("x", "mended")
    for number in range(refusals.KEPT + refusals.NAMES_KEPT):
        assert toy.commit(refusing(toy, f"{number}-wrong"))
    for upload in ("one", "0-wrong", f"{refusals.NAMES_KEPT - 1}-wrong"):
        with pytest.raises(Refused, match="refused before"):
            toy.accepting("x", upload)
    assert toy.commit(toy.accepting("y", "other"))
    assert toy.commit(toy.closing())
    toy.finish()
    assert toy.accepting("x", "next")


def test_a_refusal_is_final_for_every_coding_of_the_adapter():
    toy = Toy()
    accept = toy.accepting("x", "rounded", factors="f")
    assert toy.commit(refusing(toy, "exact", adapter="f.1"))
    assert not toy.commit(accept)
    for _ in range(2 * refusals.KEPT):
        with pytest.raises(Refused, match="refused before"):
            toy.accepting("x", "rounded", factors="f")
        assert toy.commit(refusing(toy, None, None))
    assert toy.accepting("x", "fewer examples", factors="f", examples=2)
    assert toy.commit(toy.accepting("x", "rounded", factors="f", again=1))
    with pytest.raises(Unavailable):
        refusing(toy, "exact", adapter="f.1")


def capping(examples):
    return lambda view: admin.set_cap(view, "m", "x", examples, 0)


def test_a_request_cannot_land_after_a_later_one_even_if_that_changed_nothing():
    toy = Toy()
    old = Fence("m", "site/x/", toy.revision, "old")
    decided = fencing.once(toy.view(), old, capping(10))
    assert toy.commit(fencing.once(toy.view(), Fence("m", "site/y/", toy.revision, "other"), lambda view: None))
    assert fencing.once(toy.view(), old, capping(10))
    assert toy.commit(fencing.once(toy.view(), Fence("m", "site/x/", toy.revision, "new"), capping(None)))
    assert not toy.commit(decided)
    with pytest.raises(Refused, match="came first"):
        fencing.once(toy.view(), old, capping(10))


def test_a_request_cannot_reach_a_later_model_of_the_same_name():
    def enrol(view):
        return admin.add_sites(view, "m", {"old": Enrolment("hash")}, 0)

    toy = Toy()
    old = Fence("m", "site/", toy.revision, "old")
    decided = fencing.in_time(toy.view(), old, enrol)
    assert toy.commit(admin.delete_model(toy.view(), "m", "m1", 0))
    toy.create("m2")
    assert not toy.commit(decided)
    with pytest.raises(Refused, match="before this model m existed"):
        fencing.in_time(toy.view(), old, enrol)


def test_a_request_that_lacked_its_revision_leaves_no_outcome():
    def lacking(view):
        raise fencing.revision_required()

    toy = Toy()
    with pytest.raises(Refused, match="revision"):
        fencing.once(toy.view(), Fence("m", "round/", toy.revision, "key"), lacking)


def test_an_enrolment_whose_twin_has_landed_is_not_called_stale():
    def enrol(site):
        return fencing.in_time(toy.view(), old, lambda view: admin.add_sites(view, "m", {site: Enrolment(site)}, 0))

    toy = Toy()
    old = Fence("m", "site/", toy.revision, "old")
    assert toy.commit(enrol("landed"))
    assert toy.commit(fencing.once(toy.view(), Fence("m", "site/y/", toy.revision, "other"), lambda view: None))
    assert enrol("landed") is None
    with pytest.raises(Refused, match="came first"):
        enrol("late")

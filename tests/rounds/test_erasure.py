"""An erasure against the writes that race with it."""

import pytest

from exactmerge import Refused, Unavailable
from exactmerge.rounds import admin, refusals
from exactmerge.rounds.identity import erasure, erasure_requests
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import fencing
from exactmerge.rounds.state.facts import Enrolment, Outcome
from tests.rounds.common.erasure import finish
from tests.rounds.toy import Toy


def test_an_upload_lands_before_the_erasure_sees_it_or_never():
    toy = Toy()
    erasing, accepting = erasure.begin(toy.view(), "m", "x", 0), toy.accepting("y", "late")
    assert toy.commit(toy.accepting("x", "early")) and not toy.commit(erasing)
    assert toy.commit(erasure.begin(toy.view(), "m", "y", 0)) and not toy.commit(accepting)
    with pytest.raises(Unavailable):
        refusals.refuse(toy.view(), toy.model(), "y", None, Refused("no"), 0)


def test_one_that_was_cut_is_repeated_and_lowers_no_minimum_and_its_upload_cannot_return():
    toy = Toy(sites=["leaver", "y", "z"], min_sites=None)
    toy.put("outcome/m/round/1", Outcome("round 1 has no upload from 'leaver'"))
    assert toy.commit(toy.accepting("leaver", "upload"))
    for _ in range(2):
        assert toy.commit(erasure.begin(toy.view(), "m", "leaver", 0))
    with pytest.raises(Refused, match="being erased"):
        admin.set_token(toy.view(), "m", "leaver", "new", 0)
    finish(toy, "leaver")
    assert not [key for key, fact in toy.keys.items() if "leaver" in f"{key}{fact.value}" and key[:4] != "log/"]
    assert (obstacles.min_sites(toy.model()), toy.model().counted, len(toy.model().excluded)) == (3, [], 1)
    assert toy.commit(admin.add_sites(toy.view(), "m", {"leaver": Enrolment("hash")}, 0))
    with pytest.raises(Refused, match="set aside"):
        toy.accepting("leaver", "upload")


def test_the_end_of_an_erasure_bars_its_twin_and_an_enrolment_that_was_refused_during_it():
    toy = Toy()
    erasing = fencing.Fence("m", fencing.about(fencing.SITES, "x"), toy.view().revision, "erasing")
    assert toy.commit(fencing.once(toy.view(), erasing, lambda view: erasure.begin(view, "m", "x", 0)))
    enrolling = fencing.Fence("m", fencing.SITES, toy.view().revision, "enrolling")

    def enrol():
        return fencing.in_time(toy.view(), enrolling, lambda view: admin.add_sites(view, "m", {"x": Enrolment("1")}, 0))

    with pytest.raises(Refused, match="already has"):
        enrol()
    paused = erasure_requests.until_ended(toy.view(), erasing, lambda view: admin.set_cap(view, "m", "y", 1, 0))
    alias = erasure.alias_during(toy.model(), "x")
    assert toy.commit(erasure_requests.next_write(toy.view(), erasing, "m", "x", alias))
    assert "x" not in toy.model().sites and paused and not toy.commit(paused)
    with pytest.raises(Refused, match="another change came first"):
        enrol()

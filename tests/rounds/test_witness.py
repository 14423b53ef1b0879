"""A ledger that lost a fact is refused however far it has moved on since, and one that lost nothing never is."""

import pytest

from exactmerge.rounds import admin, retention
from exactmerge.rounds.witness import Mark, Witness
from tests.rounds.toy import Toy


def witness_of(toy):
    toy.put("beat/c", 1)
    return Witness.of(toy.view(), Mark.of(toy.view(), "c"))


def go_on(toy, *rounds):
    for sites in rounds:
        for site in sites:
            assert toy.commit(toy.accepting(site, f"{site}{toy.model().round.number}"))
        assert toy.commit(toy.closing())
        toy.finish()
        if collecting := retention.collect(toy.view(), "m"):
            assert toy.commit(collecting)


@pytest.mark.parametrize("rounds", [["x"], ["xz"], ["x", "yz"], ["x", *["xyz"] * 12]])
def test_a_lost_upload_is_noticed_after_its_round_was_published(rounds):
    toy = Toy()
    copy = dict(toy.keys)
    for site in "yz":
        assert toy.commit(toy.accepting(site, f"{site}1"))
    witness, whole = witness_of(toy), toy.keys
    toy.keys = copy
    go_on(toy, *rounds)
    assert "lacks uploads accepted in round 1" in witness.missing_from(toy.view()).what

    toy.keys = whole
    go_on(toy, "x", *rounds[1:])
    assert witness.missing_from(toy.view()) is None


def test_a_version_that_was_made_anew_is_noticed_after_its_number_has_expired():
    toy = Toy(keep_versions=1, keep_uploads=0)
    copy = dict(toy.keys)
    go_on(toy, "y")
    witness, toy.keys = witness_of(toy), copy
    go_on(toy, *"xxx")
    assert 1 not in toy.model().versions
    assert "different version 1" in witness.missing_from(toy.view()).what


def test_a_node_that_was_forgotten_takes_up_the_ledger_again():
    toy = Toy(nodes="abcd")
    assert toy.commit(toy.accepting("y", "y1"))
    witness = witness_of(toy)
    go_on(toy, "x", "y")
    toy.stop("c")
    assert toy.commit(admin.forget_node(toy.view(), "c", 0))
    assert witness.missing_from(toy.view()) is None
    toy.start("c")
    assert witness.missing_from(toy.view()) is None

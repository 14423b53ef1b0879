"""A ledger that lost a fact is refused however far it has moved on since, and one that lost nothing never is."""

import pytest
from msgspec.structs import replace

from exactmerge.formats.documents import decode
from exactmerge.rounds import admin
from exactmerge.rounds.archive.witness import Note, Witness
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.state import lineage
from exactmerge.rounds.state.facts import Founding
from exactmerge.rounds.state.ledger import Transaction
from tests.rounds.common.witness import CHANGES, go_on, roll_back
from tests.rounds.toy import Toy


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("rounds", [[], ["x"], ["xz"], ["x", "xz"], ["x", *["xz"] * 12]])
def test_a_lost_change_is_noticed_however_far_the_ledger_has_gone_since(change, rounds):
    toy = Toy(keep_versions=1, keep_uploads=0)
    copy = dict(toy.keys)
    CHANGES[change](toy)
    witness, whole = Witness.of(toy.view()), toy.keys
    roll_back(toy, copy)
    go_on(toy, *rounds)
    assert "rolled back" in witness.objection(toy.view())
    assert not toy.commit(lineage.following(witness.position, "own", Transaction((), ())))

    roll_back(toy, whole)
    go_on(toy, *rounds)
    assert witness.objection(toy.view()) is None
    assert toy.commit(lineage.following(witness.position, "own", Transaction((), ())))


def test_a_ledger_that_lost_only_heartbeats_is_taken():
    toy = Toy()
    older = toy.view()
    toy.put("beat/a", 1)
    assert Witness.of(toy.view()).objection(older) is None


def test_a_node_that_was_forgotten_takes_up_the_ledger_again():
    toy = Toy(nodes="abcd")
    witness = Witness.of(toy.view())
    toy.stop("d")
    assert toy.commit(admin.forget_node(toy.view(), "d", 0))
    assert witness.objection(toy.view()) is None


def test_a_node_moves_only_forward_from_ledger_to_ledger():
    toy = Toy()
    first = toy.view()
    toy.put("founding", Founding("second", ("id",), is_open=False))
    assert "has begun" in Witness().objection(toy.view())
    toy.put("founding", Founding("second", ("id",)))
    second = toy.view()
    toy.put("founding", Founding("rival", ("id",)))
    assert Witness.of(first).objection(second) is None
    assert "another ledger" in Witness.of(second).objection(first)
    assert "another ledger" in Witness.of(second).objection(toy.view())
    assert "has begun" in replace(Witness.of(first), retired=("id",)).objection(first)


@pytest.fixture
def five_stretches(monkeypatch):
    for module in (lineage, retention):
        monkeypatch.setattr(module, "STRETCHES", 5)


def restart_and_trim(toy, nodes):
    for _ in range(8):
        toy.start("a")
    for node in nodes:
        assert toy.commit(retention.note_saved(toy.view(), node, toy.view().position))
        assert not retention.note_saved(toy.view(), node, toy.view().position)
    while trimming := retention.trim_lineage(toy.view()):
        assert toy.commit(trimming)
    return toy.view()


def test_the_ledger_keeps_only_so_many_stretches_and_still_takes_a_node_that_was_long_away(five_stretches):
    toy = Toy()
    away = replace(Witness.of(toy.view()), node="c")
    assert away.is_in(restart_and_trim(toy, "ab"))
    trimmed = restart_and_trim(toy, "abc")
    assert len(trimmed.lineage.ends) == 5
    assert not away.is_in(trimmed) and away.objection(trimmed) is None  # as when its disk is rolled back
    toy.start("a")
    assert "rolled back" in replace(Witness.of(toy.view()), node="c").objection(trimmed)


def test_a_position_that_can_no_longer_be_checked_does_not_pass(five_stretches):
    toy = Toy(nodes="abcd")
    copy = Witness.of(toy.view())
    toy.stop("d")
    assert toy.commit(admin.forget_node(toy.view(), "d", 0))
    trimmed = restart_and_trim(toy, "abc")
    assert "empty its data folder" in replace(copy, node="d").objection(trimmed)
    assert not copy.is_settled_by(trimmed)


def test_a_node_that_was_long_away_notices_a_rollback(five_stretches):
    toy = Toy()
    copy = dict(toy.keys)
    CHANGES["an upload"](toy)
    away = Witness.of(toy.view())
    roll_back(toy, copy)
    assert "rolled back" in replace(away, node="c").objection(restart_and_trim(toy, "ab"))


def test_a_note_has_the_whole_ledger():
    toy = Toy(sites=[f"site{number}" for number in range(2500)])
    assert decode(Note.of(toy.view()).encoded(), Note, "it").view() == toy.view()

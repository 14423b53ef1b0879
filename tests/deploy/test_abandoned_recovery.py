"""Recoveries that were given up, and copies that are tried in turn."""

from msgspec.structs import replace

from exactmerge.deploy.member_rules import Enrolled, Quorum, Survey
from exactmerge.deploy.member_standing import Parting
from tests.deploy.test_member_rules import running, stopped
from tests.rounds.test_resuming import accept, advance, note
from tests.rounds.toy import Toy


def test_a_replaced_machine_that_was_once_recovered_does_not_supersede_the_live_ledger():
    standings = {name: running(stopped(name, (5, 90), "abd")) for name in "abd"}
    standings["c"] = stopped("c", (2, 5), "c", ledger=2, partings={1: Parting((5, 90))})
    quorum = Quorum("", [Enrolled(ord(name), []) for name in "abd"], (5, 91), ledger_id=1)
    assert Survey("a", standings, retired={"c"}).is_the_ledger(quorum)
    standings["c"] = replace(standings["c"], recovered=True)
    alone = Quorum("", [Enrolled(ord("c"), [])], (2, 6), ledger_id=2)
    assert not Survey("a", standings, retired={"c"}).is_the_ledger(alone)


def test_a_recovery_that_was_given_up_does_not_supersede_a_ledger_that_has_gone_on():
    standings = {name: running(stopped(name, (5, 90), "abc")) for name in "ab"}
    standings["c"] = stopped("c", (2, 5), "c", ledger=2, partings={1: Parting((4, 60))})
    quorum = Quorum("", [Enrolled(ord(name), []) for name in "abc"], (5, 91), ledger_id=1)
    assert Survey("a", standings).is_the_ledger(quorum)


def test_the_right_copy_is_resumed_though_it_has_an_acceptance_that_the_wrong_one_lacked():
    toy = Toy(keep_versions=2)
    advance(toy, 1)
    wrong = dict(toy.keys)
    accept(toy, note(toy))
    advance(toy, 1)
    right = dict(toy.keys)
    advance(toy, 6)
    noted, toy.keys = note(toy), wrong
    noted, toy.keys = accept(toy, noted), right
    accept(toy, noted)
    assert toy.model().version == 8

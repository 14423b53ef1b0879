"""Which of two ledgers goes on. Member a was recovered from ledger 1, and holds ledger 2."""

import dataclasses
from itertools import product

import pytest

from exactmerge.deploy.member_branches import partings_after_recovery
from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_rules import Enrolled, Quorum, Start, Survey, beside_rival
from exactmerge.deploy.member_standing import Parting
from tests.deploy.test_member_rules import BLANK, decide, running, starters, stopped

PARTED_AT, NO_FACT = (4, 60), (1, 1)
OLD = Quorum("", [Enrolled(ord(name), []) for name in "abc"], (5, 91), ledger_id=1)
NEW = Quorum("", [Enrolled(ord("a"), [])], (2, 6), ledger_id=2)


def recovered(has_facts=True, partings=None, name="a", voters="a"):
    partings = partings or {1: Parting(PARTED_AT, adds=False)}
    return stopped(name, (2, 5), voters, ledger=2, last_fact=None if has_facts else NO_FACT, partings=partings)


def old(name, has_facts=True):
    return stopped(name, (5, 90), last_fact=None if has_facts else PARTED_AT)


def gives_way(name, standings, quorum):
    survey = Survey(name, standings)
    return survey.is_the_ledger(quorum) and not beside_rival(survey, quorum)


@pytest.mark.parametrize("has_facts", [False, True])
def test_a_recovered_ledger_does_not_give_way_to_one_that_has_only_elected_since(has_facts):
    standings = {"a": recovered(has_facts), "b": old("b", False), "c": old("c", False)}
    assert starters(standings) == {"a"}
    survey = Survey("a", standings)
    assert not survey.is_fork(standings["a"].log) and not survey.is_the_ledger(OLD)
    assert gives_way("b", standings, NEW)


@pytest.mark.parametrize("partings", [{1: Parting(PARTED_AT, adds=False)}, {1: Parting()}, {7: Parting(NO_FACT)}])
def test_of_two_ledgers_with_facts_of_their_own_neither_gives_way_and_none_starts_beside_the_other(partings):
    """After a recovery from a log, one that noted no position, and one from a snapshot."""
    held = {"a": recovered(partings=partings), "b": old("b"), "c": old("c")}
    for runs in product([False, True], repeat=3):
        standings = {name: running(held[name]) if run else held[name] for name, run in zip("abc", runs, strict=True)}
        assert not gives_way("a", standings, OLD) and not any(gives_way(name, standings, NEW) for name in "bc")
        started = starters(standings) - {name for name in "abc" if standings[name].running}
        assert started == ({"b", "c"} - {"bc"[runs[2]]} if not runs[0] and sum(runs) == 1 else set())
        branches = Survey("a", standings).branches
        assert (bool(branches.stopping(1)), bool(branches.stopping(2))) == (runs[0], runs[1] and runs[2])


def test_a_recovered_ledger_that_runs_goes_on_after_a_reboot_though_old_members_return():
    standings = {"a": running(recovered()), "b": old("b"), "c": old("c")}
    survey = Survey("a", standings)
    assert not survey.is_fork(standings["a"].log) and survey.is_the_ledger(NEW)


def test_a_recovery_without_a_fact_of_its_own_gives_way_to_the_ledger_that_has_gone_on():
    standings = {"a": recovered(has_facts=False), "b": old("b"), "c": old("c")}
    assert starters(standings) == {"b", "c"} and gives_way("a", standings, OLD)
    assert not gives_way("a", standings | {"b": None, "c": None}, OLD)
    assert not gives_way("a", standings | {"a": recovered(False, {1: Parting(PARTED_AT, adds=True)})}, OLD)


def test_the_last_log_of_a_ledger_that_went_on_gives_way_only_once_most_seats_have_left_it():
    assert decide("a", {"a": recovered(), "b": BLANK, "c": old("c")}) is Start.WAIT
    assert not gives_way("c", {"a": running(recovered()), "b": None, "c": old("c")}, NEW)
    for b in (BLANK, old("b", False)):
        assert gives_way("c", {"a": running(recovered()), "b": b, "c": old("c")}, NEW)
    grown = {name: recovered(name=name, voters="ab") for name in "ab"}
    assert starters(grown | {"c": old("c")}) == {"a", "b"}


def test_one_recovery_does_not_displace_another_of_the_same_ledger():
    other = {name: running(stopped(name, (2, 9), "bc", ledger=3, partings={1: Parting(PARTED_AT)})) for name in "bc"}
    quorum = Quorum("", [Enrolled(ord(name), []) for name in "bc"], (2, 10), ledger_id=3)
    standings = {"a": recovered(), **other}
    assert Survey("b", standings).is_the_ledger(quorum) and not gives_way("a", standings, quorum)


def once_recovered(name, voters="abc"):
    return stopped(name, (5, 90), voters, ledger=3, partings={7: Parting(NO_FACT)})


def test_a_ledger_that_most_of_its_voters_have_left_gives_way_to_a_later_recovery_from_a_snapshot():
    standings = {name: recovered(name=name, voters="ab") for name in "ab"} | {"c": once_recovered("c")}
    quorum = Quorum("", [Enrolled(ord(name), []) for name in "ab"], (2, 6), ledger_id=2)
    assert starters(standings) == {"a", "b"} and gives_way("c", standings, quorum)


@pytest.mark.parametrize("voters", ["a", "ab"])
def test_returning_members_of_a_recovered_ledger_do_not_undo_a_later_recovery(voters):
    """With two voters, b had joined it, and its disk was put back."""
    standings = {"a": recovered(voters=voters), "b": once_recovered("b"), "c": once_recovered("c")}
    assert not starters(standings) and not Survey("a", standings).branches.replaced


def test_the_last_log_of_a_recovered_ledger_is_kept_beside_a_new_one_and_does_not_hold_it_back():
    standings = {"a": old("a"), "b": old("b"), "c": once_recovered("c")}
    assert starters(standings) == {"a", "b"} and not gives_way("c", standings, OLD)


def test_a_recovery_adds_the_facts_of_an_earlier_one_and_those_that_were_not_known_as_committed():
    earlier, log = {1: Parting(PARTED_AT, adds=False)}, recovered().log
    assert partings_after_recovery(log, earlier) == {1: Parting(PARTED_AT, True), 2: Parting((2, 5), True)}
    idle = dataclasses.replace(log, last_fact=NO_FACT, committed=4)
    assert partings_after_recovery(idle, earlier) == earlier | {2: Parting((2, 5), False)}


def test_a_mark_without_a_position_covers_no_log(tmp_path):
    data = Data(tmp_path)
    data.live.mkdir()
    (data.live / "replaced.1").touch()
    assert not Survey(
        "b", {"a": recovered(partings=data.partings()), "b": old("b", False), "c": None}
    ).branches.replaced

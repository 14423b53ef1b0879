"""The start rules, over every small combination of logs."""

from itertools import permutations, product

import pytest
from msgspec.structs import replace

from exactmerge.deploy.member_rules import Enrolled, Standing, Start, beside_quorum, without_quorum

BLANK = Standing("c", used=False, position=None, running=False)


def stopped(term, index):
    return Standing("c", used=True, position=(term, index), running=False)


def running(standing):
    return replace(standing, running=True)


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_in_any_order_of_deciding_a_bare_majority_starts_and_has_the_newest_log(names):
    logs = [stopped(2, 9), stopped(3, 5), stopped(3, 6)]
    for chosen, order in product(product(logs, repeat=len(names)), permutations(names)):
        standings = dict(zip(names, chosen, strict=True))
        for name in order:
            if without_quorum(name, standings, waited_s=0).start is Start.RESUME:
                standings[name] = running(standings[name])
        started = [standing.position for standing in standings.values() if standing.running]
        assert len(started) == len(names) // 2 + 1
        assert max(started) == max(standing.position for standing in chosen)


def test_a_member_that_kept_running_is_joined_by_the_newest_log_only():
    standings = {"a": stopped(2, 5), "b": stopped(2, 9), "c": running(stopped(2, 1))}
    assert [without_quorum(name, standings, 0).start for name in "ab"] == [Start.WAIT, Start.RESUME]


def test_a_ledger_is_founded_only_if_every_member_says_that_it_has_none():
    for others in product([None, BLANK, stopped(2, 5), running(stopped(2, 5))], repeat=2):
        start = without_quorum("a", {"a": BLANK, "b": others[0], "c": others[1]}, waited_s=1e9).start
        assert start is (Start.FOUND if others == (BLANK, BLANK) else Start.WAIT)


def test_a_member_that_reaches_nobody_never_starts():
    assert without_quorum("a", {"a": stopped(2, 5), "b": None, "c": None}, waited_s=1e9).start is Start.WAIT


ALONE = Standing("c", used=True, position=(2, 5), running=False, voters=1, alone=True)
LEARNER = Standing("c", used=True, position=(2, 6), running=False, voters=1)
GROWN = Standing("c", used=True, position=(2, 9), running=False, voters=3)


def test_a_sole_voter_starts_only_when_every_other_member_denies_that_the_ledger_has_grown():
    for b, c in product([None, BLANK, LEARNER, ALONE, GROWN, running(GROWN)], repeat=2):
        start = without_quorum("a", {"a": ALONE, "b": b, "c": c}, waited_s=1e9).start
        assert start is (Start.RESUME if {b, c} <= {BLANK, LEARNER} else Start.WAIT)


def test_a_log_from_before_the_growth_is_no_part_of_a_majority_unless_its_member_has_run_since():
    assert without_quorum("b", {"a": ALONE, "b": GROWN, "c": None}, waited_s=1e9).start is Start.WAIT
    assert without_quorum("b", {"a": running(ALONE), "b": GROWN, "c": None}, waited_s=1e9).start is Start.RESUME
    for name in "bc":
        assert without_quorum(name, {"a": ALONE, "b": GROWN, "c": GROWN}, waited_s=0).start is Start.RESUME


def test_only_a_sound_current_voter_resumes_beside_a_quorum():
    enrolled = [Enrolled(1, []), Enrolled(2, [], is_learner=True)]
    for member_id, damaged in product(range(4), [False, True]):
        expected = Start.RESUME if (member_id, damaged) == (1, False) else Start.REJOIN
        assert beside_quorum(member_id, damaged, enrolled).start is expected

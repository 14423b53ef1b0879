"""The start rules, over every small combination of logs."""

import dataclasses
from itertools import combinations, permutations, product

import pytest
from msgspec.structs import replace

from exactmerge.deploy.member_copies import Copy, Verdict, judge
from exactmerge.deploy.member_log import Log
from exactmerge.deploy.member_rules import (
    Enrolled,
    Quorum,
    Start,
    Survey,
    beside_quorum,
    can_spare,
    without_quorum,
)
from exactmerge.deploy.member_standing import Standing

BLANK = Standing("c", "", Log())


def stopped(name, position, voters="abc", ledger=1, last_fact=None, **state):
    """A member's id is the code of its name."""
    log = Log(
        ord(name), position, True, frozenset(map(ord, voters)), ledger, position[0], last_fact=last_fact or position
    )
    return Standing("c", "", log, **state)


def running(standing):
    return replace(standing, running=True, vouched=True)


def decide(name, standings, **words):
    return without_quorum(Survey(name, standings, **words)).start


def starters(standings, order=None, **words):
    """Those that run once each member that answers has decided, one after another."""
    standings = dict(standings)
    for name in order or standings:
        if standings[name] and not standings[name].running and decide(name, standings, **words) is Start.RESUME:
            standings[name] = running(standings[name])
    return {name for name, standing in standings.items() if standing and standing.running}


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_in_any_order_of_deciding_a_majority_starts_and_none_that_lacks_the_newest_log(names):
    for positions, order in product(product([(2, 9), (3, 5), (3, 6)], repeat=len(names)), permutations(names)):
        standings = {name: stopped(name, position, names) for name, position in zip(names, positions, strict=True)}
        started = [standings[name].log.position for name in starters(standings, order)]
        assert len(started) > len(names) // 2
        assert sum(position < max(positions) for position in started) <= len(names) // 2


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_no_majority_that_lacks_a_write_starts_whoever_is_silent_or_rolled_back(names):
    """All decide at one instant. Those that are silent may be running behind a cut link."""
    majority = len(names) // 2 + 1
    holders = set(names[:majority])
    for count in range(1, len(names) // 2 + 1):
        for forgot in map(set, combinations(sorted(holders), count)):
            lacking = set(names) - holders | forgot
            for states in product(["silent", "rebooted", "restarted", "running"], repeat=len(names)):
                state = dict(zip(names, states, strict=True))
                if any(state[name] != "rebooted" for name in forgot):
                    continue
                standings = {
                    name: stopped(name, (2, 5 if name in lacking else 6), names, vouched=how != "rebooted")
                    for name, how in state.items()
                }
                standings |= {name: running(standings[name]) for name in names if state[name] == "running"}
                standings |= {name: None for name in names if state[name] == "silent"}
                up = {name for name in names if state[name] in ("silent", "running")}
                up |= {name for name in set(names) - up if decide(name, standings) is Start.RESUME}
                assert len(up & lacking) < majority, (forgot, state)


def test_a_member_that_kept_running_is_joined_by_the_newest_log_only():
    standings = {"a": stopped("a", (2, 5)), "b": stopped("b", (2, 9)), "c": running(stopped("c", (2, 1)))}
    assert [decide(name, standings) for name in "ab"] == [Start.WAIT, Start.RESUME]


def test_a_rebooted_member_does_not_choose_between_two_that_run_and_cannot_reach_each_other():
    others = {"b": running(stopped("b", (2, 9))), "c": running(stopped("c", (2, 3)))}
    assert decide("a", {"a": stopped("a", (2, 3)), **others}) is Start.WAIT
    assert decide("a", {"a": stopped("a", (2, 9)), **others}) is Start.RESUME
    assert decide("a", {"a": stopped("a", (2, 8), vouched=True), **others}) is Start.RESUME


def test_a_member_does_not_vote_again_in_a_term_that_a_running_candidate_may_have_its_vote_for():
    candidate = running(stopped("b", (2, 9)))
    standings = {"a": stopped("a", (2, 9)), "c": running(stopped("c", (2, 9)))}
    assert decide("a", standings | {"b": candidate}) is Start.RESUME
    assert (
        decide("a", standings | {"b": replace(candidate, log=dataclasses.replace(candidate.log, term=3))}) is Start.WAIT
    )


def test_beside_a_silent_member_a_rebooted_one_waits_for_it_or_for_an_operator():
    standings = {"a": stopped("a", (2, 5)), "b": running(stopped("b", (2, 5))), "c": None}
    decision = without_quorum(Survey("a", standings))
    assert decision.start is Start.WAIT and "--without c" in decision.reason
    assert decide("a", standings, given_up={"c"}) is Start.RESUME
    assert decide("a", standings | {"c": BLANK}) is Start.RESUME
    assert decide("a", standings | {"d": BLANK}, retired={"c"}) is Start.RESUME
    assert decide("a", standings | {"a": stopped("a", (2, 5), vouched=True)}) is Start.RESUME


def test_logs_are_still_compared_among_those_that_go_on_without_a_member():
    standings = {name: stopped(name, (2, 9 if name == "b" else 5), "abcde") for name in "abde"} | {"c": None}
    assert not starters(standings)
    started = starters(standings, "adeb", given_up={"c"})
    assert len(started) == 3 and "b" in started


def test_a_majority_is_of_the_voters_and_not_of_the_seats():
    standings = {"a": stopped("a", (2, 5)), "b": stopped("b", (2, 5)), "c": BLANK, "d": BLANK, "e": BLANK}
    assert starters(standings) == {"a", "b"}
    standings = {name: stopped(name, (2, 5), vouched=name != "c") for name in "abc"}
    assert starters(standings | {"d": None, "e": None}) == {"a", "b", "c"}


def test_a_running_learner_is_not_taken_for_a_voter():
    standings = {"a": stopped("a", (2, 5), "ab"), "b": running(stopped("b", (2, 6), "ab"))}
    assert decide("a", standings | {"c": running(stopped("c", (2, 4), "ab"))}) is Start.RESUME


def test_two_of_five_from_before_the_growth_do_not_start_as_two_of_three():
    standings = {name: stopped(name, (2, 5), "cde") for name in "de"}
    standings |= {
        "a": stopped("a", (2, 4), "abcde"),
        "b": stopped("b", (2, 4), "abcde"),
        "c": stopped("c", (2, 9), "abcde"),
    }
    started = starters(standings)
    assert len(started) == 3 and not {"d", "e"} <= started


def test_a_longer_log_from_before_a_recovery_neither_starts_nor_holds_the_others_back():
    standings = {"a": stopped("a", (2, 5), ledger=2), "c": stopped("c", (2, 6), ledger=2)}
    assert starters(standings | {"b": stopped("x", (9, 900), "xyz")}) == {"a", "c"}


def test_a_ledger_is_founded_only_if_every_member_says_that_it_has_none():
    for others in product([None, BLANK, stopped("b", (2, 5)), running(stopped("b", (2, 5)))], repeat=2):
        start = decide("a", {"a": BLANK, "b": others[0], "c": others[1]})
        assert start is (Start.FOUND if others == (BLANK, BLANK) else Start.WAIT)


def test_founders_wait_for_the_first_to_draw_the_token_that_they_share():
    assert decide("b", dict.fromkeys("abc", BLANK)) is Start.WAIT
    survey = Survey("b", {"a": BLANK, "b": BLANK, "c": replace(BLANK, founding="token")})
    assert (without_quorum(survey).start, survey.founding) == (Start.FOUND, "token")


def test_the_successor_of_a_silent_sole_member_founds_nothing_without_an_operators_word():
    assert decide("d", {"a": None, "d": BLANK}, retired={"a"}) is Start.WAIT
    assert decide("d", {"a": None, "d": BLANK}, retired={"a"}, given_up={"a"}) is Start.FOUND


@pytest.mark.parametrize("vouched", [False, True])
def test_a_member_that_reaches_nobody_never_starts(vouched):
    assert decide("a", {"a": stopped("a", (2, 5), vouched=vouched), "b": None, "c": None}) is Start.WAIT


ALONE = stopped("a", (2, 5), "a")


def test_a_sole_voter_starts_only_when_every_other_member_denies_that_the_ledger_has_grown():
    def cases(name):
        harmless, grown = [BLANK, stopped(name, (2, 6), "a")], stopped(name, (2, 9))
        others = [None, stopped(name, (2, 5), name, ledger=2), grown, running(grown)]
        return [(standing, standing in harmless) for standing in harmless + others]

    for (b, b_denies), (c, c_denies) in product(cases("b"), cases("c")):
        assert decide("a", {"a": ALONE, "b": b, "c": c}) is (Start.RESUME if b_denies and c_denies else Start.WAIT)


def test_a_log_from_before_the_growth_is_no_part_of_a_majority_even_if_its_member_runs():
    forked, grown = running(stopped("a", (7, 50), "a")), {name: stopped(name, (2, 9)) for name in "bc"}
    for founder in (ALONE, forked):
        assert decide("b", {"a": founder, "b": grown["b"], "c": None}, given_up={"c"}) is Start.WAIT
        assert starters({"a": founder, **grown}) >= {"b", "c"}


def test_a_quorum_of_one_counts_against_a_grown_log_only_if_an_operator_has_recovered_it():
    quorum = Quorum("", [Enrolled(ord("a"), [])], (2, 6))
    for founder, own, counts in (
        (running(ALONE), BLANK, True),
        (running(ALONE), stopped("b", (2, 4)), False),
        (None, stopped("b", (2, 4)), False),
        (replace(running(ALONE), recovered=True), stopped("b", (2, 9)), True),
    ):
        assert Survey("c", {"a": founder, "b": own, "c": BLANK}).is_the_ledger(quorum) is counts


def test_a_quorum_of_replaced_machines_counts_only_until_their_successors_have_another_ledger():
    def counts(name, voters="abc", **standings):
        quorum = Quorum("", [Enrolled(ord(each), [f"https://{each}:1"]) for each in voters], (2, 9), ledger_id=1)
        standings = dict.fromkeys("def", BLANK) | standings | dict.fromkeys(retired := {"a:1", "b:1", "c:1"})
        return Survey(name, standings, retired).is_the_ledger(quorum)

    anew = stopped("d", (2, 5), "def", ledger=2)
    assert counts("d") and counts("e", d=stopped("d", (2, 5), "abcd"))
    assert not counts("d", d=anew) and not counts("e", d=anew) and not counts("d", "bcf", d=anew)
    joined = stopped("f", (2, 5), "bcf")
    assert counts("e", "bcf", d=anew, f=joined) and counts("d", "cef", d=anew)
    # The machine at f's address has been installed afresh, so it is not the voter that the quorum lists there.
    for f in (None, BLANK, stopped("g", (2, 5), "deg", ledger=2)):
        assert counts("e", "bcf", f=f) is (not f or f == BLANK) and not counts("e", "bcf", d=anew, f=f)
    assert not counts("f", "bcf", d=anew, e=stopped("e", (2, 5), "def", ledger=2), f=joined)


QUORUM = Quorum("", [*(Enrolled(voter, []) for voter in (1, 3, 4)), Enrolled(2, [], is_learner=True)], (3, 20))


def beside(log, damaged=False):
    log = dataclasses.replace(log, voters=frozenset({1, 3, 4}))
    return beside_quorum(Survey("a", {"a": Standing("c", "", log)}), damaged, QUORUM).start


def test_only_a_sound_current_voter_resumes_beside_a_quorum():
    for member_id, damaged in product([0, 1, 2, 5], [False, True]):
        expected = Start.RESUME if (member_id, damaged) == (1, False) else Start.REJOIN
        assert beside(Log(member_id, (3, 10)), damaged) is expected


def test_a_log_that_goes_past_the_quorums_does_not_resume():
    assert beside(Log(1, (2, 30), committed=15)) is Start.RESUME
    for log in (Log(1, (3, 20)), Log(1, (4, 10)), Log(1, (2, 30), committed=25)):
        assert beside(log) is Start.REJOIN


def beside_voters(name, standings, voters, **words):
    quorum = Quorum("", [Enrolled(ord(voter), []) for voter in voters], (3, 30))
    return beside_quorum(Survey(name, standings, **words), False, quorum).start


@pytest.mark.parametrize(
    ("then", "now"), [("abc", "abcde"), ("ab", "abcde"), ("abc", "abd"), ("abcde", "abd"), ("abcde", "abcdf")]
)
def test_a_member_that_may_have_forgotten_a_change_of_voters_does_not_resume_beside_a_quorum(then, now):
    """Member c has missed the change too, or was removed by it, and may run."""
    standings = {name: running(stopped(name, (3, 30), now)) for name in now} | {"b": stopped("b", (2, 5), then)}
    for c in (None, running(stopped("c", (2, 6), then))):
        assert beside_voters("b", standings | {"c": c}, now) is Start.REJOIN
    assert beside_voters("b", standings | {"b": stopped("b", (2, 5), then, vouched=True)}, now) is Start.RESUME


def test_the_only_member_that_has_missed_a_growth_resumes():
    standings = {name: running(stopped(name, (3, 30), "abcde")) for name in "acde"} | {"b": stopped("b", (2, 5))}
    assert beside_voters("b", standings, "abcde") is Start.RESUME


@pytest.mark.parametrize("retired", [(), {"c"}])
def test_without_a_quorum_a_log_from_before_a_replacement_allows_for_the_replaced_member(retired):
    """Its settings may have been rolled back too."""
    standings = {name: stopped(name, (3, 30), "abd") for name in "ad"} | {"b": stopped("b", (2, 5)), "c": None}
    assert starters(standings, "bad", retired=retired) == {"a", "d"}
    standings["d"] = BLANK
    assert "--without c" in without_quorum(Survey("b", standings, retired)).reason
    assert starters(standings, retired=retired, given_up={"c"}) == {"a", "b"}


@pytest.mark.parametrize(("voters", "down"), [("ad", ""), ("abcd", "c")])
@pytest.mark.parametrize("logged", ["a", "d", "ad"])
def test_a_voter_starts_while_etcd_needs_it_to_commit_its_own_removal(voters, down, logged):
    def standing(name):
        if name not in logged:
            return stopped(name, (2, 8), voters, vouched=bool(down))
        removed = stopped(name, (2, 9), voters.replace("a", ""), vouched=bool(down))
        return replace(removed, log=dataclasses.replace(removed.log, leaving=ord("a")))

    standings = {name: None if name in down else standing(name) for name in voters}
    assert starters(standings, retired={"a"}) == set(voters) - set(down)


def test_a_voter_that_knows_its_removal_as_committed_does_not_start():
    standings = {name: stopped(name, (2, 9), "bcd") for name in "abcd"}
    standings["d"] = replace(standings["d"], log=dataclasses.replace(standings["d"].log, leaving=ord("a")))
    assert starters(standings, retired={"a"}) == set("bcd")


def test_a_voter_is_spared_only_if_the_rest_are_a_live_majority():
    voters = [Enrolled(number, []) for number in range(4)]
    assert can_spare(voters[:3], 2, {0, 1}) and not can_spare(voters[:3], 1, {0, 1})
    assert can_spare(voters, 1, {0, 1, 3})


def test_a_copy_is_sound_only_on_the_word_of_more_than_its_source():
    true, flipped, broken = Copy(b"true"), Copy(b"flipped"), Copy(b"broken", whole=False)
    assert judge(true, {1: true, 2: true}, 2, votes=False) is Verdict.SOUND
    assert judge(flipped, {1: flipped, 2: true}, 2, votes=False) is Verdict.UNKNOWN
    assert judge(flipped, {1: flipped}, 2, votes=False) is Verdict.UNKNOWN
    assert judge(broken, {1: broken, 2: true}, 2, votes=False) is Verdict.DAMAGED
    assert judge(true, {1: broken, 2: true}, 2, votes=False) is Verdict.SOUND
    assert judge(true, {1: broken, 2: broken}, 3, votes=True) is Verdict.SOUND
    assert judge(flipped, {1: true, 2: true}, 3, votes=True) is Verdict.DAMAGED


@pytest.mark.xfail(strict=True, reason="nothing on its machine tells it from a sound ledger of one after a reboot")
def test_a_founder_that_is_put_back_whole_to_before_the_growth_does_not_serve():
    """Its settings name no other seat, and the members that hold the grown ledger are down."""
    assert decide("a", {"a": stopped("a", (2, 10), voters="a")}) is not Start.RESUME


def test_three_of_five_from_before_the_growth_do_not_go_on_while_the_new_members_are_silent():
    """Member c missed the growth, and the disks of a and b were put back."""
    first = {name: stopped(name, (2, 5)) for name in "abc"}
    assert not starters(first | {"d": None, "e": None})
    assert starters(first | {"c": running(first["c"]), "d": None, "e": None}) == {"c"}
    assert starters(first | {"d": None, "e": None}, given_up={"d", "e"}) == set("abc")
    assert starters(first | {"d": BLANK, "e": BLANK}) == set("abc")


@pytest.mark.parametrize("b", [BLANK, stopped("b", (2, 5))])
def test_one_member_whose_settings_list_five_holds_back_two_whose_settings_are_old(b):
    standings = {"a": stopped("a", (2, 5), seats=3), "b": replace(b, seats=5), "c": stopped("c", (2, 5), seats=3)}
    assert not starters(standings) and "copy the current file" in without_quorum(Survey("a", standings)).reason


def test_a_replacement_that_the_settings_lack_is_not_taken_for_a_growth():
    assert starters({name: stopped(name, (2, 5), "abd", seats=3) for name in "abd"} | {"c": None}) == set("abd")


@pytest.mark.xfail(strict=True, reason="every byte on the three machines is as in a ledger that has never grown")
def test_three_of_five_whose_settings_are_all_from_before_the_growth_do_not_go_on():
    """Member c missed the growth and its new file, a and b were put back whole, and the new members are down."""
    assert not starters({name: stopped(name, (2, 5), seats=3) for name in "abc"})


@pytest.mark.parametrize("faulty", "abc")
def test_a_damaged_member_keeps_no_place_among_those_that_start(faulty):
    """It was let start, and so is vouched for, before its etcd failed."""
    standings = {name: stopped(name, (2, index)) for name, index in zip("abc", (5, 7, 9), strict=True)}
    standings[faulty] = replace(standings[faulty], vouched=True, damaged=True)
    for order in permutations("abc"):
        assert starters(standings, order) == set("abc") - {faulty}


def test_a_damaged_log_still_counts_if_the_others_lack_what_it_has_committed():
    damaged = replace(stopped("c", (2, 9)), vouched=True, damaged=True)
    damaged = replace(damaged, log=dataclasses.replace(damaged.log, committed=8))
    assert not {"a", "b"} <= starters({"a": stopped("a", (2, 5)), "b": stopped("b", (2, 7)), "c": damaged})


def test_a_replaced_member_that_has_returned_holds_nobody_back():
    standings = {name: stopped(name, (3, 20), "abd") for name in "ab"}
    standings |= {"c": stopped("c", (2, 5), vouched=True), "d": running(stopped("d", (3, 21), "abd"))}
    assert starters(standings, "ab", retired={"c"}) & {"a", "b"}


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_a_member_with_a_full_disk_leaves_its_place_to_another_unless_its_log_alone_is_the_newest(names):
    """It was let start, and so is vouched for. With room again, it starts whenever the rules let it."""
    for ends, full in product(product([5, 7, 9], repeat=len(names)), names):
        standings = {name: stopped(name, (2, end), names) for name, end in zip(names, ends, strict=True)}
        standings |= {name: running(standings[name]) for name in starters(standings)}
        standings[full] = replace(standings[full], running=False)
        if without_quorum(Survey(full, standings), hindered=True).start is Start.STAND_BACK:
            standings[full] = replace(standings[full], vouched=False, stands_back=True)
        up = {name for name in names if standings[name].running or decide(name, standings) is Start.RESUME}
        newest = {name for name in names if standings[name].log.position[1] == max(ends)}
        assert len(up - newest) <= len(names) // 2
        assert newest == {full} or len(up - {full}) > len(names) // 2

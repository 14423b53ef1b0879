"""The rules for a ledger member's start: in every state of a model, and in the cases that the model leaves out."""

from itertools import combinations_with_replacement, permutations
from random import Random

import pytest
from msgspec.structs import replace

from exactmerge.deploy.member import rules
from exactmerge.deploy.member.copies import Copy, Verdict, judge
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.pledges import Pledge
from exactmerge.deploy.member.rules import Enrolled, Quorum, Standing, Start
from tests.deploy.member_model import (
    SEATS,
    Move,
    Scope,
    after_unheard_moves,
    broken_promise,
    calm_path,
    can_lose_a_write,
    charter_of,
    comes_back,
    decided,
    promised_silences,
    reachable,
    walked,
)


@pytest.fixture(autouse=True)
def _rules_that_may_be_patched():
    decided.cache_clear()


@pytest.mark.parametrize("count, entries, movers", [(3, 2, 2), (3, 4, 1), (5, 1, 1)])
def test_no_write_is_lost_and_a_minority_of_failed_members_needs_no_operator(count, entries, movers):
    without_the_removed = 0
    for state in reachable(Scope(count, entries, movers)):
        assert not broken_promise(state), state
        without_the_removed += len(state.ledger[-1]) < count and any(promised_silences(state))
    assert without_the_removed


@pytest.mark.parametrize("rule, answer", [("admits", True), ("_counts_the_silent", False)])
def test_the_model_finds_the_loss_that_each_rule_prevents(monkeypatch, rule, answer):
    monkeypatch.setattr(rules._Ledger, rule, lambda *_: answer)
    assert any(map(can_lose_a_write, reachable(Scope(3, 1, 0))))


SHUTDOWNS = Scope(3, 1, 0, leavers=3)
MOVE = Scope(3, 6, 1, moves=1, standbys=1)
AFTER_SURVEY = Pledge.after_survey


def is_a_third(pledge, asker):
    return asker.seat not in {pledge.leaver.seat, *pledge.givers}


def test_no_write_is_lost_through_a_pledge_and_with_one_the_dead_member_is_not_awaited():
    pledged = 0
    for state in reachable(SHUTDOWNS):
        assert not can_lose_a_write(state), state
        if state.shutdown and not any(each.forgot for each in state.members):
            leaver, log, [(giver, pledge)] = state.shutdown
            if state.members[leaver][:3] == log and not pledge.heir and len(state.ledger[-1]) == 3:
                assert comes_back(state, silent={0, 1, 2} - {leaver, giver}), state
                pledged += 1
    assert pledged


@pytest.mark.parametrize(
    "rule, broken",
    [
        ("after_survey", lambda pledge, asker: None if is_a_third(pledge, asker) else pledge),
        ("after_survey", lambda pledge, asker: pledge if is_a_third(pledge, asker) else AFTER_SURVEY(pledge, asker)),
        ("shown", lambda pledge, position, vouched: pledge.token * vouched),
    ],
    ids=["for any later start", "once the third is back", "once the giver's log has moved on"],
)
def test_the_model_finds_a_loss_if_a_pledge_holds(monkeypatch, rule, broken):
    monkeypatch.setattr(Pledge, rule, broken)
    assert any(map(can_lose_a_write, reachable(SHUTDOWNS)))


@pytest.mark.parametrize(
    "scope, walks",
    [
        (MOVE, 40),
        (Scope(3, 9, 3, moves=2, standbys=1, leavers=4), 15),  # The second move is to the first one's old host.
        (Scope(3, 9, 3, moves=2, standbys=2, leavers=4), 15),
        (Scope(5, 7, 2, 1, 1, 2), 3),
    ],
)
def test_what_fixed_seats_promise_holds_before_during_and_after_a_move(scope, walks):
    moved = 0
    for state in walked(scope, walks):
        assert not broken_promise(state), state
        moved += bool(state.moves) and len(state.ledger[-1]) == scope.count and any(promised_silences(state))
    assert moved


@pytest.mark.parametrize(
    "broken",
    [
        {"missed_moves": lambda *_: 0, "is_outdated": lambda *_: False},
        {"may_promote": lambda charter, seat, _: seat in charter.seats.values()},
    ],
    ids=["any log counts", "nobody need know of the move"],
)
def test_the_model_finds_the_loss_that_each_rule_for_a_move_prevents(monkeypatch, broken):
    for rule, answer in broken.items():
        monkeypatch.setattr(rules, rule, answer)
    assert any(map(can_lose_a_write, walked(MOVE, 200)))


def test_two_moves_lose_no_write_unless_most_of_the_earlier_seats_have_old_disks():
    scope = Scope(3, 0, 3, moves=2, standbys=2)
    assert not any(map(can_lose_a_write, after_unheard_moves(scope, seed=1)))

    def spares_the_present_seats(state):
        return sum(state.members[i].forgot for i in state.seats) <= 1

    assert any(map(can_lose_a_write, after_unheard_moves(scope, seed=1, allowed=spares_the_present_seats)))


def test_the_model_finds_a_loss_if_an_emptied_member_speaks_for_any_seats(monkeypatch):
    monkeypatch.setattr(Standing, "speaks_for", lambda *_: True)
    assert any(map(can_lose_a_write, after_unheard_moves(Scope(3, 0, 3, moves=2, standbys=2), seed=1)))


def test_a_move_that_nobody_ordered_would_let_one_silent_host_stop_the_rounds():
    """No disk has failed and nothing has rebooted, so only an order can excuse the old host's lost vote."""
    vacant = next(state for state in calm_path(MOVE, Random(0)) if len(state.ledger[-1]) == 2)
    assert all(vacant.members[i].vouched for i in range(3))
    assert comes_back(vacant, silent={0}) and not comes_back(vacant, silent={1})


def member(i, index, term=2, committed=0, **state):
    voters = frozenset({1, 2, 3})
    return Standing(SEATS[i], charter_of(3), Log(i + 1, 1, (2, index), term, committed, voters, voters), **state)


def emptied(i, by_the_word_for):
    return Standing(SEATS[i], None, Log(), confirmed=frozenset(by_the_word_for.seats.values()))


def starts(*members):
    heard = {each.seat: each for each in members}
    return [rules.without_quorum(each, heard).start.value for each in members]


@pytest.mark.parametrize("count", [3, 5])
def test_logs_of_different_terms_start_a_majority_in_any_order_and_none_that_lacks_the_newest(count):
    """The model has no terms. A deposed leader's log is the longest here, and not the newest."""
    voters, charter = frozenset(range(1, count + 1)), charter_of(count)
    for ends in combinations_with_replacement([(2, 5), (2, 9), (3, 6), (3, 7)], count):
        logs = [Log(i + 1, 1, end, end[0], 5, voters, voters) for i, end in enumerate(ends)]
        for order in permutations(range(count)):
            heard = {SEATS[i]: Standing(SEATS[i], charter, log) for i, log in enumerate(logs)}
            for seat in (SEATS[i] for i in order):
                if rules.without_quorum(heard[seat], heard).start is Start.RESUME:
                    heard[seat] = replace(heard[seat], vouched=True, running=True)
            started = [each.log.position for each in heard.values() if each.running]
            assert len(started) > count // 2 >= sum(end < max(ends) for end in started)


@pytest.mark.parametrize("second_giver, start", [(2, "resume"), (4, "wait")])
def test_a_host_that_has_lost_its_seat_vouches_for_no_disk(second_giver, start):
    """The leaver had not heard of that move. A quorum may since have let it run, and included neither giver."""
    voters, moved = frozenset({1, 2, 3, 4, 6}), charter_of(5, (Move(1, (0, 1, 2, 3, 5)),))

    def standing(i, charter, **state):
        return Standing(SEATS[i], charter, Log(i + 1, 1, (2, 9), 2, 9, voters, voters), **state)

    leaver = standing(0, charter_of(5), tokens=frozenset("xy"))
    one = standing(1, moved, vouched=True, pledge="x")
    other = standing(second_giver, charter_of(5), vouched=True, pledge="y")
    assert starts(leaver, one, other)[0] == start


@pytest.mark.parametrize("was_ordered", [True, False], ids=["by an order", "by a standby of 0.10.0"])
@pytest.mark.parametrize("committed", [5, 50], ids=["before the move's index", "past it"])
def test_a_log_that_went_on_with_the_old_host_is_not_the_newest(committed, was_ordered):
    """The model has no such branches."""
    moved, before, after = charter_of(3, (Move(5, (0, 1, 3)),)), frozenset({1, 2, 3}), frozenset({1, 2, 4})
    moved = moved if was_ordered else replace(moved, retired=frozenset(), standbys={"m2": SEATS[2]})
    places = frozenset((i + 1, SEATS[i].peer_url) for i in range(4))
    strayed = Standing(SEATS[0], charter_of(3), Log(1, 1, (3, committed), 3, committed, before, before, places=places))
    sound = [Standing(SEATS[i], moved, Log(i + 1, 1, (2, 20), 2, 20, after, after, places=places)) for i in (1, 3)]
    assert starts(strayed, *sound) == ["wait", "resume", "resume"]
    assert starts(replace(strayed, vouched=True), *sound)[0] == "stand back"


def test_logs_that_lack_a_move_start_no_majority_of_five_even_if_their_term_is_the_highest():
    moved, before = charter_of(5, (Move(25, (0, 1, 2, 3, 5)),)), frozenset(range(1, 6))
    after = before - {5} | {6}
    strayed = [Standing(SEATS[i], moved, Log(i + 1, 1, (3, 9), 3, 9, before, before)) for i in range(4)]
    successor = Standing(SEATS[5], moved, Log(6, 1, (2, 60), 2, 60, after, after))
    assert starts(*strayed, successor).count("resume") <= 1


def test_a_member_that_has_not_heard_of_a_retired_hosts_return_still_makes_a_majority_of_five():
    """Its log has that move, and its charter does not. Had it stood back, it would need all five."""
    moves, voters = (Move(5, (0, 1, 2, 3, 5)), Move(9, (0, 1, 2, 3, 4))), frozenset(range(1, 6))
    places = frozenset((i + 1, SEATS[i].peer_url) for i in range(5))
    unaware, *others = (
        Standing(SEATS[i], charter_of(5, known), Log(i + 1, 1, (2, 50), 2, 50, voters, voters, places=places), True)
        for i, known in enumerate([moves[:1], moves, moves])
    )
    assert starts(unaware) == ["wait"]
    assert starts(unaware, *others) == ["resume"] * 3


def test_of_two_that_are_behind_one_starts_even_if_the_other_was_about_to():
    assert starts(member(0, 9), member(1, 8), member(2, 7)) == ["resume", "resume", "wait"]
    assert starts(member(0, 9), member(1, 8), member(2, 7, claims=True)) == ["resume", "wait", "wait"]


def test_a_member_does_not_vote_again_in_a_term_that_a_running_candidate_may_have_its_vote_for():
    running = {"vouched": True, "running": True}
    assert starts(member(0, 9, term=3, **running), member(1, 9, **running), member(2, 9))[2] == "wait"


@pytest.mark.parametrize("vouched", [False, True])
def test_no_member_starts_beside_one_that_runs_the_ledger_as_it_was_before_it_grew(vouched):
    founder = replace(member(0, 5, vouched=True, running=True), charter=charter_of(1))
    others = member(1, 9, vouched=vouched), member(2, 9, vouched=vouched)
    assert starts(founder, *others)[1:] == ["wait"] * 2
    assert starts(Standing(SEATS[0], None, founder.log), *others) == ["wait", "resume", "resume"]


UNKNOWABLE = pytest.mark.xfail(strict=True, reason="nothing that these three hosts have tells of the growth")


@pytest.mark.parametrize("listed", [5, pytest.param(3, marks=UNKNOWABLE)])
def test_three_members_from_before_a_growth_wait_for_the_two_that_it_added(listed):
    """Two are rolled back with their settings, and the third missed the growth."""
    assert starts(member(0, 9), member(1, 9), member(2, 9, listed=charter_of(listed).seats)) == ["wait"] * 3


@pytest.mark.xfail(strict=True, reason="one of them may have been rolled back past a write that only the third has")
def test_two_rebooted_members_go_on_without_the_third():
    assert starts(member(0, 9), member(1, 9)) == ["resume"] * 2


@pytest.mark.xfail(strict=True, reason="its last entry may be one that a rolled-back member had confirmed")
def test_two_rebooted_members_go_on_beside_a_longer_log_on_a_full_disk():
    full = member(0, 9, vouched=True, hindered=True)
    assert starts(full, member(1, 8, vouched=True, running=True), member(2, 8))[2] == "resume"


def test_three_of_five_go_on_while_one_is_emptied_and_one_has_died_in_a_rejoin():
    voters = frozenset({1, 2, 3, 4})
    log = Log(0, 1, (2, 9), 2, 9, voters, voters, places=frozenset((i + 1, SEATS[i].peer_url) for i in range(4)))
    sound = [Standing(SEATS[i], charter_of(5), replace(log, member_id=i + 1)) for i in range(3)]
    assert starts(*sound, emptied(3, by_the_word_for=charter_of(5)))[:3] == ["resume"] * 3
    assert starts(*sound, emptied(4, by_the_word_for=charter_of(5)))[:3] == ["wait"] * 3  # The silent one votes.


def test_an_emptied_voter_counts_as_heard_only_by_the_operators_word_for_those_very_seats():
    two, later = (member(0, 9), member(1, 9, vouched=True)), charter_of(3, (Move(5, (2, 3, 4)),))
    assert starts(*two, Standing(SEATS[2], None, Log()))[:2] == ["wait", "resume"]
    assert starts(*two, emptied(2, by_the_word_for=later))[0] == "wait"
    assert starts(*two, emptied(2, by_the_word_for=charter_of(3)))[0] == "resume"


@pytest.mark.xfail(strict=True, reason="it is then just what it was before the write, when it could rightly resume")
def test_a_member_that_is_rolled_back_with_its_memory_waits_for_the_other_holder_of_a_write():
    assert starts(member(0, 8, vouched=True), member(1, 8, vouched=True, running=True))[0] == "wait"


def test_one_member_that_missed_a_retirement_and_one_that_forgot_it_do_not_start():
    retired = Standing(SEATS[2], None, Log(), retired=frozenset({"1"}))
    assert starts(member(0, 9), member(1, 9), retired) == ["wait"] * 3


def test_a_damaged_log_counts_only_if_the_others_lack_what_it_has_committed():
    others = member(1, 8), member(2, 7)
    assert starts(member(0, 9, committed=8, damaged=True), *others) == ["wait", "resume", "resume"]
    assert starts(member(0, 9, committed=9, damaged=True), *others)[1:] == ["resume", "wait"]


def test_a_member_with_a_full_disk_leaves_its_place_to_another_unless_its_log_alone_is_the_newest():
    assert starts(member(0, 9), member(1, 8, vouched=True, hindered=True), member(2, 7))[1:] == ["stand back", "wait"]
    assert starts(member(0, 9), member(1, 8, hindered=True), member(2, 7)) == ["resume", "wait", "resume"]
    assert starts(member(0, 9, vouched=True, hindered=True), member(1, 8), member(2, 7)) == ["resume", "resume", "wait"]


def test_only_a_sound_current_voter_resumes_beside_a_quorum():
    quorum = Quorum("", [Enrolled(1, ["p0"]), Enrolled(2, ["s1"]), Enrolled(3, ["p2"], is_learner=True)], (2, 10))
    assert rules.beside_quorum(member(0, 9), quorum, charter_of(3)).start is Start.RESUME
    for own in (member(0, 9, damaged=True), member(0, 10), member(1, 9), member(2, 9)):
        assert rules.beside_quorum(own, quorum, charter_of(3)).start is Start.REJOIN


def test_a_copy_is_sound_only_on_the_word_of_more_than_its_source():
    true, flipped, broken = Copy(b"true"), Copy(b"flipped"), Copy(b"broken", whole=False)
    assert judge(true, {1: true, 2: true}, 2, votes=False) is Verdict.SOUND
    assert judge(flipped, {1: flipped, 2: true}, 2, votes=False) is Verdict.UNKNOWN
    assert judge(flipped, {1: flipped}, 2, votes=False) is Verdict.UNKNOWN
    assert judge(broken, {1: broken, 2: true}, 2, votes=False) is Verdict.DAMAGED
    assert judge(true, {1: broken, 2: true}, 2, votes=False) is Verdict.SOUND
    assert judge(true, {1: broken, 2: broken}, 3, votes=True) is Verdict.SOUND
    assert judge(flipped, {1: true, 2: true}, 3, votes=True) is Verdict.DAMAGED

"""Every state that a few ledger members can reach, with the real start rules deciding.

The ledger is a list of committed entries, and each says who votes from then on. A log holds a first part of it,
perhaps without the mark that its last entry is committed, and perhaps with one more entry that never was.
Any member may be silent at any decision, and may be running all the same.
"""

from functools import cache
from itertools import combinations
from typing import NamedTuple

from exactmerge.deploy.member import rules
from exactmerge.deploy.member.config import Charter, Seat
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.rules import Enrolled, Quorum, Standing, Start

UNMARKED, MARKED, LONGER = range(3)  # how a log ends
SEATS = [Seat(f"c{i}", f"p{i}", f"s{i}") for i in range(5)]
ANEW = 10  # A seat's member ids are its number and 1, plus this for each rejoin.


class Member(NamedTuple):
    id: int  # 0 on an empty disk
    length: int
    ending: int
    vouched: bool
    forgot: bool = False  # and has not caught up since


class State(NamedTuple):
    ledger: tuple[frozenset[int], ...]
    members: tuple[Member, ...]

    def put(self, i, member):
        return State(self.ledger, (*self.members[:i], member, *self.members[i + 1 :]))

    def log(self, i):
        return log_of(self.ledger, *self.members[i][:3])

    @property
    def majority(self):
        return len(self.ledger[-1]) // 2 + 1

    @property
    def running(self):
        return [i for i, member in enumerate(self.members) if member.vouched and member.id in self.ledger[-1]]

    def quorums(self, without=None):
        """Those that can commit a write. One of them must have all, to lead."""
        groups = combinations(set(self.running) - {without}, self.majority)
        return [group for group in groups if any(self.members[i].length == len(self.ledger) for i in group)]


@cache
def log_of(ledger, member_id, length, ending):
    if not member_id:
        return Log()
    committed = length - (ending == UNMARKED)
    position = (2, 2 * length + (ending == LONGER))
    removed = frozenset().union(*ledger[:committed]) - ledger[committed - 1]
    places = frozenset((each, SEATS[each % ANEW - 1].peer_url) for each in frozenset().union(*ledger[:length]))
    return Log(member_id, 1, position, 2, 2 * committed, ledger[committed - 1], ledger[length - 1], removed, places)


@cache
def charter_of(count):
    return Charter("1", {f"m{i}": SEATS[i] for i in range(count)})


def standing(state, i):
    member = state.members[i]
    return Standing(SEATS[i], charter_of(len(state.members)) if member.id else None, state.log(i), member.vouched)


def after_deciding(state, i, heard):
    start = rules.without_quorum(heard[SEATS[i]], heard).start
    return state if start is Start.WAIT else state.put(i, state.members[i]._replace(vouched=start is Start.RESUME))


def survey(state, silent=()):
    return {SEATS[i]: standing(state, i) for i in range(len(state.members)) if i not in silent}


def commits(state, voters, without=None):
    for group in state.quorums(without):
        after = State((*state.ledger, voters), state.members)
        for i in group:
            after = after.put(i, Member(state.members[i].id, len(after.ledger), UNMARKED, True))
        yield after


def changes(state, movers):
    """A write; the removal of a member, because it is silent or rejoins; or a learner's promotion."""
    voters, seats = state.ledger[-1], len(state.members)
    yield from commits(state, voters)
    for i in movers:
        for leaver in (voter for voter in voters if voter % ANEW == i + 1):
            if rules.may_leave([Enrolled(voter, []) for voter in voters], {leaver}, seats):
                yield from commits(state, voters - {leaver}, without=i)
        member = state.members[i]
        is_learner = member.id and not any(member.id in each for each in state.ledger)
        if is_learner and member.vouched and member.length == len(state.ledger):
            yield from commits(state, voters | {member.id})


def faults(state, i):
    member = state.members[i]
    yield state.put(i, member._replace(vouched=False))
    if member.forgot or sum(each.forgot for each in state.members) < len(state.members) // 2:
        yield state.put(i, Member(0, 0, MARKED, False, True))
        for length in range(1, member.length):
            for earlier in {member.id, i + 1}:
                yield state.put(i, Member(earlier, length, MARKED, False, True))


def progress(state, i):
    member, voters, whole = state.members[i], state.ledger[-1], len(state.ledger)
    is_removed = member.id not in voters and any(member.id in each for each in state.ledger)
    if member.vouched and not is_removed and state.quorums():
        yield state.put(i, Member(member.id, whole, MARKED, True, member.forgot and member.id not in voters))
        if not any(each.ending == LONGER for each in state.members):
            yield state.put(i, Member(member.id, whole, LONGER, True, member.forgot and member.id not in voters))
    for group in state.quorums(without=i):
        after = state
        for j in group:
            after = after.put(j, Member(state.members[j].id, whole, MARKED, True))
        quorum = Quorum("", [Enrolled(voter, [SEATS[voter % ANEW - 1].peer_url]) for voter in voters], (3, 99))
        if rules.beside_quorum(standing(state, i), quorum).start is Start.RESUME:
            yield after.put(i, member._replace(vouched=True))
        elif len(voters) < len(state.members):  # Otherwise its old id is removed first.
            latest = max(voter for each in state.ledger for voter in each if voter % ANEW == i + 1)
            yield after.put(i, Member(latest + ANEW, 1, MARKED, True, member.forgot))


def decisions(state):
    count = len(state.members)
    for silent in (silent for size in range(count // 2 + 1) for silent in combinations(range(count), size)):
        heard = survey(state, silent)
        yield from (after_deciding(state, i, heard) for i in range(count) if i not in silent)


def reachable(count, entries, movers):
    """Only the first `movers` seats change their member. The others are alike, so one order of them will do."""
    first = State((frozenset(range(1, count + 1)),), tuple(Member(i + 1, 1, MARKED, True) for i in range(count)))
    seen, waiting = {first}, [first]
    while waiting:
        yield (state := waiting.pop())
        steps = {*decisions(state), *(changes(state, range(movers)) if len(state.ledger) <= entries else ())}
        steps.update(*(step(state, i) for i in range(count) for step in (faults, progress)))
        for ledger, members in steps:
            alike = sorted((bool(each.id), *each[1:]) for each in members[movers:] if each.id < ANEW)
            rest = (Member(has_log * i, *fields) for i, (has_log, *fields) in enumerate(alike, movers + 1))
            if len(alike) == count - movers and (after := State(ledger, (*members[:movers], *rest))) not in seen:
                seen.add(after)
                waiting.append(after)


def electors(state, i, voters):
    """Whether a majority of these run, have no newer log than this member, and do not know it as removed."""
    own, logs = state.log(i), [state.log(j) for j, member in enumerate(state.members) if member.vouched]
    willing = [
        log
        for log in logs
        if log.member_id in voters and log.position <= own.position and own.member_id not in log.removed
    ]
    return state.members[i].vouched and own.votes and len(willing) > len(voters) // 2


def can_lose_a_write(state):
    behind = (i for i, member in enumerate(state.members) if member.length < len(state.ledger))
    return any(electors(state, i, voters) for i in behind for voters in (state.log(i).voters, state.log(i).next_voters))


def comes_back(state, silent=()):
    """Whether those that answer elect a leader by themselves."""
    answering = [i for i in range(len(state.members)) if i not in silent]
    for i in silent:
        state = state.put(i, state.members[i]._replace(vouched=False))
    for i in answering * 3:
        if any(electors(state, j, state.log(j).voters) and electors(state, j, state.ledger[-1]) for j in answering):
            return True
        state = after_deciding(state, i, survey(state, silent))
    return False

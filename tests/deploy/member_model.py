"""Every state that a few ledger members can reach, with the real start rules deciding.

The ledger is a list of committed entries, and each says who votes from then on. A log holds a first part of it,
perhaps without the mark that its last entry is committed, and perhaps with one more entry that never was.
Any member may be silent at any decision, and may be running all the same. So may a host that has lost its seat.
"""

from functools import cache
from itertools import combinations, product
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from exactmerge.deploy.member import rules
from exactmerge.deploy.member.config import Charter, Seat
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.pledges import Asker, Pledge
from exactmerge.deploy.member.rules import Enrolled, Quorum, Standing, Start

UNMARKED, MARKED, LONGER = range(3)  # how a log ends
SEATS = [Seat(f"c{i}", f"p{i}", f"s{i}") for i in range(7)]
ANEW = 10  # A host's member ids are its number and 1, plus this for each rejoin.
PLEDGED, MOVED_ON = (0, 0), (0, 1)  # a giver's position, in a pledge


class Member(NamedTuple):
    id: int  # 0 on an empty disk
    length: int
    ending: int
    vouched: bool
    forgot: bool = False  # and has not caught up since
    edition: int = 0  # of the charter on its disk


EMPTY = Member(0, 0, MARKED, False)


class Move(NamedTuple):
    length: int  # of the ledger, once the old host had no vote
    seats: tuple[int, ...]  # the hosts that have one from then on


class Shutdown(NamedTuple):
    """The tokens are on any disk of the leaver's whose log ends as it did then."""

    leaver: int
    log: tuple[int, int, int]
    pledges: tuple[tuple[int, Pledge | None], ...]  # by giver


class State(NamedTuple):
    ledger: tuple[frozenset[int], ...]
    members: tuple[Member, ...]
    moves: tuple[Move, ...] = ()
    shutdown: Shutdown | None = None

    def put(self, i, member):
        return State(self.ledger, (*self.members[:i], member, *self.members[i + 1 :]), self.moves, self.shutdown)

    def log(self, i):
        return log_of(self.ledger, *self.members[i][:3])

    def charter(self, edition=None):
        return charter_of(self.count, self.moves[:edition], len(self.members))

    def with_pledges(self, change):
        """`change` is given each giver and its pledge."""
        if not self.shutdown:
            return self
        pledges = tuple((giver, pledge and change(giver, pledge)) for giver, pledge in self.shutdown.pledges)
        holds = all(pledge and pledge.shown(PLEDGED, True) for _, pledge in pledges)
        return self._replace(shutdown=self.shutdown._replace(pledges=pledges) if holds else None)

    def written_to(self, hosts):
        return self.with_pledges(lambda i, pledge: replace(pledge, position=MOVED_ON) if i in hosts else pledge)

    @property
    def count(self):
        return len(self.ledger[0])

    @property
    def seats(self):
        return self.moves[-1].seats if self.moves else tuple(range(self.count))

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
def charter_of(count, moves=(), hosts=0):
    seats = {f"m{i}": SEATS[i] for i in (moves[-1].seats if moves else range(count))}
    standbys, indexes = {f"m{i}": SEATS[i] for i in range(hosts) if f"m{i}" not in seats}, [2 * m.length for m in moves]
    earlier = {*range(count)}.union(*(move.seats for move in moves))
    retired = frozenset(SEATS[i] for i in earlier) - {*seats.values()}
    return Charter("1", seats, edition=len(moves), moves=tuple(indexes), standbys=standbys, retired=retired)


def standing(state, i):
    member = state.members[i]
    own = Standing(SEATS[i], state.charter(member.edition) if member.id else None, state.log(i), member.vouched)
    if not member.id:  # The operator's word is true. Before it is given, the member is as good as silent.
        return replace(own, confirmed=frozenset(SEATS[j] for j in state.seats))
    if state.shutdown and (pledge := dict(state.shutdown.pledges).get(i)):
        return replace(own, pledge=pledge.shown(PLEDGED, member.vouched))
    if state.shutdown and state.shutdown[:2] == (i, member[:3]):
        return replace(own, tokens=frozenset(pledge.token for _, pledge in state.shutdown.pledges))
    return own


@cache
def decided(heard, i):
    """`heard` has None for each silent member. Returns how this one starts, and the edition that it then keeps."""
    standings = {SEATS[j]: standing(heard, j) for j, member in enumerate(heard.members) if member}
    own = standings[SEATS[i]]
    latest = own.charter.latest(each.charter for each in standings.values())
    return rules.without_quorum(own, standings).start, latest.edition


def after_deciding(state, i, silent=()):
    member = state.members[i]
    if state.shutdown and standing(state, i).has_seat:
        asker = Asker(SEATS[i], "present")
        state = state.with_pledges(lambda j, pledge: pledge if j in silent else pledge.after_survey(asker))
    if not member.id:
        return state
    answers = tuple(None if j in silent else Member(*each[:4], False, each[5]) for j, each in enumerate(state.members))
    start, edition = decided(State(state.ledger, answers, state.moves, state.shutdown), i)
    if start is Start.STAND_BACK:
        state = state.with_pledges(lambda j, pledge: None if j == i else pledge)
    vouched = member.vouched if start is Start.WAIT else start is Start.RESUME
    if (vouched, edition) == (member.vouched, member.edition):
        return state
    return state.put(i, member._replace(vouched=vouched, edition=edition))


def commits(state, voters, without=None):
    for group in state.quorums(without):
        after = state._replace(ledger=(*state.ledger, voters)).written_to(group)
        for i in group:
            after = after.put(i, state.members[i]._replace(length=len(after.ledger), ending=UNMARKED, forgot=False))
        yield after


def is_learner(state, i):
    """That has caught up."""
    member = state.members[i]
    is_new = member.id and not any(member.id in each for each in state.ledger)
    return is_new and member.vouched and member.length == len(state.ledger)


def changes(state, movers, most_moves):
    """A write; the removal of a member, because it is silent or rejoins; a seat's move; or a learner's promotion."""
    voters = state.ledger[-1]
    yield from commits(state, voters)
    for i in movers:
        leavers = [voter for voter in voters if voter % ANEW == i + 1]
        for leaver in leavers:
            if rules.may_leave([Enrolled(voter, []) for voter in voters], {leaver}, state.count):
                yield from commits(state, voters - {leaver}, without=None if most_moves else i)
        if i in state.seats and not leavers and len(state.moves) < most_moves:
            for new in (j for j in range(len(state.members)) if j not in state.seats and is_learner(state, j)):
                move = Move(len(state.ledger), tuple(sorted({*state.seats, new} - {i})))
                yield from (after._replace(moves=(*state.moves, move)) for after in commits(state, voters))
    held = {SEATS[i]: state.charter(member.edition) for i, member in enumerate(state.members) if member.id}
    for i, member in enumerate(state.members):
        if is_learner(state, i) and len(voters) < state.count and rules.may_promote(state.charter(), SEATS[i], held):
            yield from commits(state, voters | {member.id})


def rebooted(state, i):
    def change(giver, pledge):
        is_its_own = pledge.heir and pledge.heir.seat == SEATS[i]
        return None if giver == i else replace(pledge, heir=Asker(SEATS[i], "past")) if is_its_own else pledge

    return state.with_pledges(change).put(i, state.members[i]._replace(vouched=False))


def is_within_the_promise(state):
    """At most a minority of the seats have a failed disk, and likewise of the seats that there were before each move.

    There a disk counts only while it knows nothing of that move, and an empty one does not count.
    """
    for edition, seats in enumerate([range(state.count), *(move.seats for move in state.moves)]):
        failed = [i for i in seats if state.members[i].forgot and state.members[i].edition <= edition]
        if sum(bool(state.members[i].id) or edition == len(state.moves) for i in failed) > state.count // 2:
            return False
    return True


def faults(state, i, allowed=is_within_the_promise):
    member, disks = state.members[i], [EMPTY._replace(forgot=True)]
    yield (state := rebooted(state, i))
    for length, earlier, edition in product(range(1, member.length), {member.id, i + 1}, range(member.edition + 1)):
        if not edition or state.moves[edition - 1].length <= length:
            disks.append(Member(earlier, length, MARKED, False, True, edition))
    yield from filter(allowed, (state.put(i, disk) for disk in disks))


def shutdowns(state, i):
    voting = [j for j, member in enumerate(state.members) if member.vouched and state.log(j).votes]
    if i in voting:
        seats = state.charter(state.members[i].edition).seats.values()
        for givers in combinations([j for j in voting if j != i and SEATS[j] in seats], state.count // 2):
            named = frozenset(SEATS[j] for j in givers)
            pledges = tuple((j, Pledge(f"t{j}", Asker(SEATS[i], "leaving"), named, PLEDGED)) for j in givers)
            yield rebooted(state, i)._replace(shutdown=Shutdown(i, state.members[i][:3], pledges))


def progress(state, i):
    member, voters, whole = state.members[i], state.ledger[-1], len(state.ledger)
    is_removed = member.id not in voters and any(member.id in each for each in state.ledger)
    if member.vouched and not is_removed and state.quorums():
        caught_up = member._replace(length=whole, ending=MARKED, forgot=member.forgot and member.id not in voters)
        after = state.written_to({i}) if member.length < whole else state
        yield after.put(i, caught_up)
        if not any(each.ending == LONGER for each in state.members):
            yield state.written_to({i}).put(i, caught_up._replace(ending=LONGER))
    for group in state.quorums(without=i):
        after, edition = state.written_to(group), len(state.moves)
        for j in group:
            after = after.put(j, state.members[j]._replace(length=whole, ending=MARKED, forgot=False))
        quorum = Quorum("", [Enrolled(voter, [SEATS[voter % ANEW - 1].peer_url]) for voter in voters], (3, 99))
        if rules.beside_quorum(standing(state, i), quorum, state.charter()).start is Start.RESUME:
            yield after.put(i, member._replace(vouched=True, edition=edition))
        elif not any(voter % ANEW == i + 1 for voter in voters):  # Otherwise its old id is removed first.
            earlier = (voter for each in state.ledger for voter in each if voter % ANEW == i + 1)
            new_id = max(earlier, default=i + 1 - ANEW) + ANEW
            yield after.put(i, Member(new_id, 1, MARKED, True, member.forgot, edition))


def decisions(state):
    hosts = range(len(state.members))
    for silent in (each for size in range(len(hosts) - state.count // 2) for each in combinations(hosts, size)):
        yield from (after_deciding(state, i, silent) for i in hosts if i not in silent)


def in_order(state, movers):
    """The seats that keep their member are alike, so one order of them will do. None if one has changed it."""
    before, rest, after = state.members[:movers], state.members[movers : state.count], state.members[state.count :]
    if any(each.id > ANEW for each in rest):
        return None
    if state.shutdown:
        return state
    alike = sorted((bool(each.id), *each[1:]) for each in rest)
    rest = (Member(has_log * i, *fields) for i, (has_log, *fields) in enumerate(alike, movers + 1))
    return state._replace(members=(*before, *rest, *after))


class Scope(NamedTuple):
    count: int  # of seats
    entries: int  # that are committed
    movers: int  # how many of the first seats change their member or their host
    moves: int = 0
    standbys: int = 0
    leavers: int = 0  # how many of the first hosts also shut down in order

    @property
    def first(self):
        members = (*(Member(i + 1, 1, MARKED, True) for i in range(self.count)), *[EMPTY] * self.standbys)
        return State((frozenset(range(1, self.count + 1)),), members)

    def steps(self, state):
        """Each kind of step, as a lazy series."""
        hosts = range(len(state.members))
        changing = [*range(self.movers), *hosts[self.count :]]
        return (
            changes(state, changing, self.moves) if len(state.ledger) <= self.entries else (),
            (after for i in hosts for after in progress(state, i)),
            decisions(state),
            (after for i in hosts for after in faults(state, i)),
            (after for i in range(self.leavers) for after in shutdowns(state, i)),
        )


def reachable(scope, first=None):
    seen = set(waiting := [first or scope.first])
    while waiting:
        yield (state := waiting.pop())
        for step in set().union(*scope.steps(state)):
            if (after := in_order(step, scope.movers)) and after not in seen:
                seen.add(after)
                waiting.append(after)


def calm_path(scope, rng):
    """The states on a random way, with no fault, to the end of the last move."""
    path = [scope.first]

    def go_until(is_next):
        while True:
            changed, caught_up, decided, *_ = scope._replace(entries=len(path)).steps(path[-1])
            ahead = [each for each in changed if is_next(path[-1], each)]
            path.append(rng.choice(ahead or [*caught_up, *decided]))
            if ahead:
                return

    for _ in range(scope.moves):
        go_until(lambda before, after: after.ledger[-1] < before.ledger[-1])
        go_until(lambda before, after: after.moves != before.moves)
        go_until(lambda before, after: after.ledger[-1] > before.ledger[-1])
    return path


def walked(scope, walks, length=40):
    """The states on some random paths, for a scope that is too large to visit whole. Each leaves a calm one."""
    for rng in map(Random, range(walks)):
        path = calm_path(scope, rng)
        for state in (*rng.choices(path, k=5), *[path[-1]] * 5):
            for _ in range(length):
                found = [each for each in rng.choices(scope.steps(state), (2, 2, 3, 3, 1))[0] if each != state]
                if found:
                    yield (state := rng.choice(found))


def after_unheard_moves(scope, seed, allowed=is_within_the_promise):
    """Each way for the disks to fail at the end of a calm path, and the starts that follow.

    Each old host has heard nothing since it left, which is seldom so on a random path.
    """
    path = calm_path(scope, Random(seed))
    last, hosts = path[-1], range(scope.count + scope.standbys)
    for i in set(hosts) - set(last.seats):
        voting = [each.members[i] for each in path if each.members[i].id in each.ledger[-1]]
        last = last.put(i, voting[-1]) if voting else last
    seen = {last}
    for i in hosts:
        seen |= {after for state in seen for after in faults(state, i, allowed)}
    waiting = list(seen)
    while waiting:
        yield (state := waiting.pop())
        waiting += (new := set(decisions(state)) - seen)
        seen |= new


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
        state = after_deciding(state, i, silent)
    return False


def promised_silences(state):
    """The hosts that may be silent while rounds go on, by the table in docs/promises.md as it was with fixed seats.

    A member is sound unless its disk has failed or the operator has replaced it, and then again once it votes. A sound
    majority is enough. If that needs one which has rebooted, so is every member that has a vote, as far as they know.
    One that has missed a whole move is not sound, just as it had no data after a recovery that it had missed.
    """
    hosts, voters = range(len(state.members)), state.ledger[-1]
    voting = {i for i in state.seats if state.members[i].id in voters and state.log(i).votes}
    finished = [move for move in state.moves if any(len(each) == state.count for each in state.ledger[move.length :])]
    whole_from = finished[-1].length if finished else 0
    sound = {i for i in voting if not state.members[i].forgot and state.members[i].length >= whole_from}
    removed = frozenset().union(*state.ledger) - voters
    for silent in (set(each) for size in hosts for each in combinations(hosts, size)):
        left = sound - silent
        is_known = all(state.log(i).removed == removed for i in voting - silent)
        awaited = {voter % ANEW - 1 for voter in voters} if is_known else state.seats
        enough = [i for i in left if state.members[i].vouched or silent.isdisjoint(awaited)]
        if len(enough) > state.count // 2:
            yield silent


def broken_promise(state):
    if can_lose_a_write(state):
        return "a write can be lost"
    if len(state.ledger[-1]) < state.count - 1:
        return "two seats have no vote"
    return next((f"no leader without {each}" for each in promised_silences(state) if not comes_back(state, each)), "")

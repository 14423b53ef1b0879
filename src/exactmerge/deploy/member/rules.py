"""When a ledger member may start, and as what. No rule takes a time: silence proves nothing, however long it lasts.

At most one seat is ever without a vote, so every quorum is a majority of the seats: 2 of 3, or 3 of 5. The rules keep
one thing true: for each committed write, the members that may run and lack it are no such majority.

1. If the others commit a write without a member, they hold everything. It resumes, or rejoins as a learner.
2. A member that has kept all it was given since it was last let start resumes. memory.py vouches for that.
3. Any other may have been rolled back. It waits until every voter has answered, since the newest log then has every
   write. It starts if those that are behind that log stay short of a majority. A voter that has lost its data may
   have been the only one to know of later seats, so its answer counts only with the operator's word for that.
4. Otherwise it waits for an operator, who founds a new ledger.

A member that was shut down in order counts under rule 2 while the pledges of the others hold (pledges.py). A host that
has lost its seat may still run, unheard, so it counts as behind beside each log that is from before the move.
"""

from collections.abc import Collection, Mapping, Sequence
from enum import Enum
from typing import NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace

from exactmerge.deploy.member.config import Charter, Seat
from exactmerge.deploy.member.log import Log

RECOVER = "run `exactmerge recover`"
CONFIRM_EMPTY = "exactmerge cluster confirm-empty --config ledger.toml"
RETIRED = f"its ledger is retired; if no other is being founded, {RECOVER}"
BEFORE_A_MOVE = "its log is from before a seat was moved"
NO_SEAT = "the ledger has no seat for it; unless this host was replaced or removed, give it its current ledger.toml"


class Standing(Struct, frozen=True):
    """What a member's supervisor tells the others."""

    seat: Seat
    charter: Charter | None  # of its data
    log: Log
    vouched: bool = False
    claims: bool = False  # It is about to start, and looks once more, so two that decide at once see each other.
    running: bool = False
    damaged: bool = False  # etcd has been found unable to run from its data.
    hindered: bool = False  # etcd last failed because its disk was full, or could not be read.
    supervisor: str = ""  # drawn by each process, to tell two machines that claim one seat apart
    listed: dict[str, Seat] = {}  # by its settings
    retired: frozenset[str] = frozenset()  # the ids of the ledgers that it has retired
    silent_s: dict[str, float] | None = None  # Always empty. Releases that cannot follow a move send None.
    tokens: frozenset[str] = frozenset()  # of the pledges that it was given when its log ended as it does
    pledge: str = ""  # the token of the one that it has given, while that holds
    has_kept: bool = False  # the data of an earlier ledger
    confirmed: frozenset[Seat] = frozenset()  # the present seats, by the operator's word since it lost its data
    replaces: tuple[str, ...] = ()  # as in its settings

    @property
    def has_seat(self) -> bool:
        return bool(self.charter and self.seat in self.charter.seats.values())

    @property
    def is_empty(self) -> bool:
        return not (self.charter or self.log.member_id or self.has_kept)

    def speaks_for(self, charter: Charter) -> bool:
        """Whether it would know if that ledger had left these seats, unless its disk was rolled back."""
        return not self.is_empty or self.confirmed == {*charter.seats.values()}


class Enrolled(Struct, frozen=True):
    """A member as the ledger lists it."""

    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    is_learner: bool = field(default=False, name="isLearner")
    client_urls: list[str] = field(default_factory=list, name="clientURLs")


class Quorum(Struct, frozen=True):
    """Members that have just committed a write."""

    url: str  # of one of them
    members: list[Enrolled]
    position: tuple[int, int]  # their term and index, just after that write
    revision: int = 0
    cluster_id: int = 0
    db_bytes: int = 0

    @property
    def voters(self) -> list[Enrolled]:
        return [member for member in self.members if not member.is_learner]


class Start(Enum):
    RESUME = "resume"
    REJOIN = "rejoin"  # leave the ledger, set its data aside, and come back as a learner
    STAND_BACK = "stand back"  # count as rebooted, so that another may start in its place
    WAIT = "wait"


class Decision(NamedTuple):
    start: Start
    reason: str


def may_leave(members: Sequence[Enrolled], leaving: Collection[int], seats: int) -> bool:
    """Whether all seats but one keep a vote when these have gone."""
    return sum(not member.is_learner and member.id not in leaving for member in members) >= max(1, seats - 1)


def is_expected(seat: Seat, heard: Mapping[Seat, Standing], quorum: Quorum) -> bool:
    """Whether the ledger lists its address, or another voter has a seat for it.

    Its own word is not enough: before 0.7.0, seats changed under one id.
    """
    if any(member.peer_urls == [seat.peer_url] for member in quorum.members):
        return True
    voters = {voter.id for voter in quorum.voters}
    others = (each for each in heard.values() if each.seat != seat and each.log.member_id in voters)
    return any(each.charter and seat in each.charter.seats.values() for each in others)


def missed_moves(log: Log, charter: Charter) -> int:
    return sum(log.committed < index for index in charter.moves)


def is_outdated(log: Log, charter: Charter) -> bool:
    """Whether this voter's log could make a majority with hosts that have lost their seats, or shows that it has.

    Such a log counts as none, since it may have gone on in a ledger that was rolled back.
    """
    if not charter.moves or not log.votes:
        return False
    if missed := missed_moves(log, charter):
        return missed >= len(charter.seats) // 2

    def at(seats: Collection[Seat]) -> set[int]:
        return {member for member, url in log.places if any(url == seat.peer_url for seat in seats)}

    return bool(log.voters & at({*charter.retired, *charter.standbys.values()}) - at(charter.seats.values()))


def may_promote(charter: Charter, seat: Seat, held: Mapping[Seat, Charter]) -> bool:
    """Whether the learner at this seat may vote, given the charters on the others' disks.

    Most seats must know of each move first, so that no survey of the earlier seats can miss it.
    """
    others = (held[each] for each in charter.seats.values() if each != seat and each in held)
    aware = sum(each.id == charter.id and len(each.moves) >= len(charter.moves) for each in others)
    return seat in charter.seats.values() and (not charter.moves or aware > len(charter.seats) // 2)


def beside_quorum(own: Standing, quorum: Quorum, charter: Charter) -> Decision:
    """`charter` is the quorum's."""
    log = own.log
    if not log.member_id:
        return Decision(Start.REJOIN, "it has no log")
    is_listed = any((voter.id, voter.peer_urls) == (log.member_id, [own.seat.peer_url]) for voter in quorum.voters)
    if not own.charter or not is_listed:
        return Decision(Start.REJOIN, "its log is not that of a current voter")
    if log.position >= quorum.position or log.committed >= quorum.position[1]:
        return Decision(Start.REJOIN, "its log has writes that the ledger has lost")
    if missed_moves(log, charter) or is_outdated(log, charter):
        return Decision(Start.REJOIN, BEFORE_A_MOVE)
    if own.damaged:
        return Decision(Start.REJOIN, "its data is damaged or was rolled back")
    return Decision(Start.RESUME, "the others hold every write without it")


def without_quorum(own: Standing, heard: Mapping[Seat, Standing]) -> Decision:
    if not own.charter:
        return Decision(Start.WAIT, _without_charter(own, heard))
    charter = own.charter.latest(each.charter for each in heard.values())
    if not own.has_seat or own.seat not in charter.seats.values():
        return Decision(Start.WAIT, NO_SEAT)
    if own.tokens and own.tokens <= {heard[seat].pledge for seat in charter.seats.values() if seat in heard}:
        own = replace(own, vouched=True)
    heard = {**heard, own.seat: own}
    # It may have used this ledger's terms for entries of its own. No etcd, and no rule below, could tell those apart.
    for name, seat in charter.seats.items():
        if seat in heard and (theirs := heard[seat].charter) and charter.outgrows(theirs):
            return Decision(Start.WAIT, f"{name} has yet to hear that the ledger grew")
    silent = ", ".join(name for name, seat in charter.seats.items() if seat not in heard)
    ledger = _Ledger(charter, {seat: each for seat, each in heard.items() if each.speaks_for(charter)})
    if own.vouched and ledger.is_complete and ledger.is_in_the_way(own):
        return Decision(Start.STAND_BACK, "another member must start in its place")
    if own.vouched and is_outdated(own.log, charter):
        if ledger.is_complete:
            return Decision(Start.STAND_BACK, BEFORE_A_MOVE)
        own = replace(own, vouched=False)  # It keeps its note: the silent may know of a move that explains its log.
    if own.vouched and own.log.member_id in own.log.voters | own.log.next_voters and not own.damaged:
        return Decision(Start.RESUME, "its log is as it was left")
    if any(charter.id in each.retired for each in heard.values()):
        return Decision(Start.WAIT, RETIRED)
    if awaited := ", ".join(name for name, seat in ledger.next_seats.items() if seat not in heard):
        advice = "start those members, and copy the current ledger.toml to every host"
        return Decision(Start.WAIT, f"no word from {awaited}, to which the ledger may have moved; {advice}")
    if ledger.is_complete and own in ledger.wanted() and ledger.admits(own, ledger.may_run):
        return Decision(Start.RESUME, "its log is among the newest")
    if not ledger.is_complete and _Ledger(charter, heard).is_complete:
        empty = [name for name, seat in charter.seats.items() if seat in heard and not heard[seat].speaks_for(charter)]
        advice = f"with the current settings of any member, run `{CONFIRM_EMPTY}`"
        return Decision(Start.WAIT, f"the lost data of {', '.join(empty)} may have told of later seats; {advice}")
    if silent:
        why = "which could elect a leader with it" if ledger.is_complete else "whose log may be the newest"
        advice = f"start that member, with this release; if it is lost, replace its machine or {RECOVER}"
        return Decision(Start.WAIT, f"no word from {silent}, {why}; {advice}")
    if not ledger.is_complete:
        return Decision(Start.WAIT, f"most members have lost their data; {RECOVER}")
    ahead = next(name for name, seat in charter.seats.items() if seat == ledger.newest.seat)
    advice = f"if that lasts, mend what keeps {ahead} from running, or {RECOVER}"
    return Decision(Start.WAIT, f"it may lack what {ahead} holds, so the others elect a leader first; {advice}")


def _without_charter(own: Standing, heard: Mapping[Seat, Standing]) -> str:
    charters = [each.charter for each in heard.values() if each.charter]
    if any(own.seat in charter.seats.values() for charter in charters):
        return (
            "it has no data of the ledger, and joins once the others have a quorum; each of them says what it waits for"
        )
    if any(own.seat in charter.retired for charter in charters):
        return NO_SEAT
    if charters or own.log.member_id:
        return f"there is no ledger on the seats that its ledger.toml lists; to move the ledger there, {RECOVER}"
    first = "for a new cluster, run `exactmerge cluster found --config ledger.toml` once"
    return RETIRED if own.retired else f"no member that answers has a ledger; {first}; if it is lost, {RECOVER}"


class _Ledger:
    """The members that have answered with data of one ledger."""

    def __init__(self, charter: Charter, heard: Mapping[Seat, Standing]) -> None:
        answers = [heard[seat] for _, seat in sorted(charter.seats.items()) if seat in heard]
        members = [each for each in answers if each.charter and each.charter.id == charter.id]
        self._charter = charter
        self._minority, self._silent = len(charter.seats) // 2, len(charter.seats) - len(answers)
        # A seat that has lost its log no longer knows its own id, but the others' logs say where that id sat.
        urls = {url for each in answers for url in (each.seat.peer_url, each.seat.supervisor_url)}
        self._ids = {each.log.member_id for each in members}
        self._ids |= {member for each in members for member, url in each.log.places if url in urls}
        # The disks that a larger ledger may lose are enough to undo the retirement of a smaller one.
        moves = [each.listed for each in members if len(each.listed) > len(charter.seats) or not self._minority]
        seats = charter.seats.values()
        self.next_seats = {name: seat for listed in moves for name, seat in listed.items() if seat not in seats}
        self.may_run = [each for each in members if each.vouched or each.claims]
        self._voting = [each for each in members if each.log.votes and not is_outdated(each.log, charter)]
        # A damaged log counts as none, if a majority answers that has all that it knew as committed.
        if len(ends := [each.log.position[1] for each in self._voting if not each.damaged]) > self._minority:
            self._voting = [each for each in self._voting if not each.damaged or each.log.committed > max(ends)]
        self.newest = max(self._voting or members, key=lambda each: (each.log.position, each.log.committed))
        self.is_complete = len(self._voting) > self._minority and not self._counts_the_silent(self.newest)

    def _counts_the_silent(self, member: Standing) -> bool:
        """Whether it would ask a silent member for its vote, or give it one."""
        log = member.log
        return bool(
            self._silent and ((log.voters | log.next_voters) - self._ids or self.newest.log.removed - log.removed)
        )

    def _votes(self, member: Standing) -> int:
        """2 for a voter, and 1 for one that is being promoted or removed."""
        return sum(member.log.member_id in voters for voters in (self.newest.log.voters, self.newest.log.next_voters))

    def admits(self, member: Standing, others: Sequence[Standing]) -> bool:
        """Whether it may run beside these. One that is silent may be running too, and be behind."""
        group = [member, *(each for each in others if each.seat != member.seat)]
        # A candidate that still runs may hold a vote which its giver has forgotten.
        term = max((each.log.term for each in self._voting if each.running and self._votes(each)), default=0)
        end = self.newest.log.position
        short = [each for each in group if each.log.position < end or missed_moves(each.log, self._charter)]
        late = [each for each in group if each.log.term < term]
        return all(
            len(behind) + self._unheard(behind) <= self._minority for behind in (short, late) if member in behind
        )

    def _unheard(self, group: Sequence[Standing]) -> int:
        """How many hosts could vote with these that have not answered from a seat."""
        unseated = max(missed_moves(each.log, self._charter) for each in group)
        return unseated + self._silent * any(map(self._counts_the_silent, group))

    def wanted(self) -> list[Standing]:
        """Those that should start. Few that are behind may, so their places go to those that can help to elect."""

        def rank(each: Standing) -> tuple[bool, int, bool, tuple[int, int]]:
            return not (each.hindered or each.damaged), self._votes(each), each.vouched, each.log.position

        chosen: list[Standing] = []
        for each in sorted(filter(self._votes, self._voting), key=rank, reverse=True):
            if self.admits(each, chosen):
                chosen.append(each)
        return chosen

    def is_in_the_way(self, member: Standing) -> bool:
        wanted = self.wanted()
        return member not in wanted and any(not each.vouched and not self.admits(each, self.may_run) for each in wanted)

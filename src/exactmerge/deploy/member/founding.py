"""What an operator's command asks of the members' supervisors: to show, read and retire ledgers, and to found one.

Each call can be repeated after a cut.
"""

import asyncio
import secrets
import time
from collections.abc import Collection, Coroutine
from contextlib import aclosing
from functools import partial
from itertools import takewhile
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from exactmerge import failpoints
from exactmerge.deploy.member.calls import SLOW_CALL_S, Calls, answers_of
from exactmerge.deploy.member.config import Charter, MemberConfig, Seat, load_member_config
from exactmerge.deploy.member.copies import is_whole
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.reading import snapshot_at
from exactmerge.deploy.member.standby import FEWEST_SEATS
from exactmerge.errors import Refused, Unavailable
from exactmerge.rounds.state.ledger import Snapshot
from exactmerge.server.ledger.etcd_gateway import CallFailed

ANSWER_S = 15.0  # A supervisor may have to read its logs first.
READ_S = 600.0
ELECTION_S = 10.0  # for which a quorum is awaited, before a running member's damaged copy is all that there is
OUTDATED_SETTINGS = "these settings are from before the ledger's seats were last changed"
OVERTAKEN = "another command has founded a ledger meanwhile"

T = TypeVar("T")


class Copy(Struct, frozen=True):
    """One member's data of one ledger."""

    name: str  # of the seat
    seat: Seat
    folder: str  # within its data folder
    ledger_id: str
    charter: Charter | None  # None unless it could start
    log: Log
    retired: bool = False
    running: bool = False

    @property
    def position(self) -> tuple[int, int]:
        return self.log.position

    @property
    def seats(self) -> dict[str, Seat]:
        return self.charter.seats if self.charter else {}

    @property
    def hosts(self) -> dict[Seat, str]:
        return self.charter.hosts if self.charter else {}


class Holding(Struct, frozen=True):
    """What one seat has."""

    seat: Seat
    copies: list[Copy]
    retired: dict[str, dict[str, Seat]]  # each ledger that it has retired, with its seats if it knew them
    reseated: int = 0  # the highest in its settings, and in any charter that it has heard of
    replaced: frozenset[str] = frozenset()  # the ledgers that an earlier recovery has stopped, and then gone on from


class Holdings(Struct, frozen=True):
    answered: list[str]
    silent: list[str]
    copies: list[Copy]
    reseated: int = 0
    replaced: frozenset[str] = frozenset()
    seats: dict[str, Seat] = {}  # of each name among the answered and the silent
    may_have_moved: frozenset[str] = frozenset()  # the ledgers of whose seats the silent hosts could have most

    @property
    def ledger_ids(self) -> list[str]:
        return sorted({copy.ledger_id for copy in self.copies})

    def furthest(self, ledger_id: str) -> list[Copy]:
        copies = (copy for copy in self.copies if copy.ledger_id == ledger_id)
        return sorted(copies, key=lambda copy: (copy.position, copy.log.votes), reverse=True)

    def is_stopped_by(self, retiring: Collection[Seat], ledger_id: str, seats: dict[str, Seat]) -> bool:
        """Whether a retirement at these seats outlasts the rollbacks that the ledger survives.

        A seat without a vote is no help, since a member that has forgotten the retirement does not wait for it.
        """
        copies, counted = self.furthest(ledger_id), {seat for seat in seats.values() if seat in retiring}
        voters = copies[0].log.voters & copies[0].log.next_voters if copies else frozenset()
        voting = {copy.seat for copy in copies if copy.log.member_id in voters}
        may_lack_a_vote = len(voters) == len(seats) - 1 > 0 and not counted <= voting
        return len(counted) - may_lack_a_vote > len(seats) // 2


class Seats:
    def __init__(self, config: MemberConfig) -> None:
        self._config = config
        self._calls = Calls(config)
        self._names = {seat: name for name, seat in config.members.items()}  # of all that should answer
        self.client_urls = [seat.client_url for seat in config.members.values()]
        self.tls = config.tls.client_context() if config.tls else None

    async def aclose(self) -> None:
        await self._calls.aclose()

    async def survey(self) -> Holdings:
        """Asks the seats in the settings, the replaced machines, and the hosts of each ledger that could start."""
        holdings = await self._holdings()
        copies = [copy for holding in holdings.values() for copy in holding.copies]
        silent = [name for seat, name in self._names.items() if seat not in holdings]
        # A seat that has retired a ledger of its own accounts for the machines that were replaced before it.
        ended = {seat for seat, holding in holdings.items() if any(holding.retired.values())}
        later = takewhile(lambda each: each[1] not in ended, reversed(self._config.retired_seats.items()))
        replaced = sorted(name for name, seat in later if seat not in holdings)
        is_accounted_for = any(copy.seats for copy in copies) or not ended.isdisjoint(self._config.members.values())
        if not is_accounted_for and len(replaced) > len(self._config.members) // 2:  # They may still have the ledger.
            silent += replaced
        may_have_moved = set[str]()
        for charter in (copy.charter for copy in copies if copy.charter and self._can_move(copy.charter)):
            unheard = [name for name, seat in self._retired_since(charter).items() if seat not in holdings]
            if len(heirs := [*dict.fromkeys([*silent, *unheard])]) > len(charter.seats) // 2:
                silent = heirs
                may_have_moved.add(charter.id)
        answered = [name for seat, name in self._names.items() if seat in holdings]
        reseated = max((each.reseated for each in holdings.values()), default=0)
        succeeded = frozenset(ledger_id for each in holdings.values() for ledger_id in each.replaced)
        seats = self._config.retired_seats | {name: seat for seat, name in self._names.items()}
        return Holdings(answered, silent, copies, reseated, succeeded, seats, frozenset(may_have_moved))

    def _can_move(self, charter: Charter) -> bool:
        """Only the settings may recall an order: a replaced host misses its own, and others can lose their data."""
        return len(charter.seats) >= FEWEST_SEATS and bool(charter.standbys or self._config.retired)

    def _retired_since(self, charter: Charter) -> dict[str, Seat]:
        """The hosts that only the orders which it has missed tell of. Each may have taken a seat meanwhile."""
        missed = max(0, self._config.reseated - charter.last_order)
        last = self._config.retired[::-1][:missed]
        retired = self._config.retired_seats.items()
        return {name: seat for name, seat in retired if seat.peer_url in last and seat not in self._names}

    async def _holdings(self) -> dict[Seat, Holding]:
        holdings: dict[Seat, Holding] = {}
        asked: set[Seat] = set()
        while new := {*self._names, *self._config.retired_seats.values()} - asked:
            asked |= new
            answers = await answers_of(new, lambda seat: self._calls.ask(seat, "holding", Holding, ANSWER_S))
            holdings |= {seat: holding for seat, holding in answers.items() if holding.seat == seat}
            holdings = _with_latest_charters(holdings)
            for copy in (copy for holding in holdings.values() for copy in holding.copies):
                for seat, name in copy.hosts.items():  # A replaced machine's name may be its successor's now.
                    self._names.setdefault(seat, seat.address if name in self._names.values() else name)
        return holdings

    async def read(self, copy: Copy) -> Snapshot:
        """Every write in that member's log; or, while its ledger has a quorum, every write of that ledger."""
        seats = {*copy.seats.values(), *self._names}
        find_quorum = partial(self._calls.quorum, seats, lambda quorum: quorum.cluster_id == copy.log.cluster_id)
        if not (quorum := await find_quorum()):
            own = await self._calls.ask(copy.seat, "read", Snapshot, READ_S, folder=copy.folder)
            deadline_s = time.monotonic() + ELECTION_S * (copy.running and not all(map(is_whole, own.entries)))
            while not quorum:
                if time.monotonic() >= deadline_s:
                    return own
                await asyncio.sleep(0.05)
                quorum = await find_quorum()
        causes = []
        for url in dict.fromkeys([quorum.url, *(url for voter in quorum.voters for url in voter.client_urls)]):
            try:
                if all(map(is_whole, (snapshot := await snapshot_at(self._config, url)).entries)):
                    return snapshot
                causes.append(f"the copy at {url} is damaged")
            except Unavailable as error:
                causes.append(str(error))
        raise Unavailable(f"no member that answers has an undamaged copy of the ledger: {'; '.join(causes)}")

    async def retire(self, ledger_id: str, charter: Charter | None = None) -> bool:
        """Stop it for good at every seat that answers. Returns whether it can no longer commit a write.

        They first get its `charter`, since all who know its present seats may have fallen silent since the survey.
        """
        reached = await self._holdings()
        if charter:
            await answers_of(reached, lambda seat: self._calls.ask(seat, "hello", list[Charter], charter=charter))
        await answers_of(reached, lambda seat: self._calls.ask(seat, "retire", bool, SLOW_CALL_S, ledger_id=ledger_id))
        holdings = await self._holdings()
        done = {seat: each.retired[ledger_id] for seat, each in holdings.items() if ledger_id in each.retired}
        seats = max(done.values(), key=len, default={}) or self._config.members
        found = Holdings([], [], [copy for holding in holdings.values() for copy in holding.copies])
        # One that has missed a move has retired it with other seats.
        editions = [seats, *(each for each in done.values() if len(each) == len(seats))]
        return all(found.is_stopped_by(done, ledger_id, each) for each in editions)

    async def found(self, is_recovered: bool = True) -> str:
        """Found an empty ledger on the seats in the settings, and return its id once it commits writes.

        Each seat is told once, and a repeat draws another id. So no member can found the same ledger twice.
        """
        holdings, seats = await self._holdings(), self._config.members
        founders = [seat for seat in seats.values() if seat in holdings]
        if len(founders) <= len(seats) // 2:
            silent = ", ".join(name for name, seat in seats.items() if seat not in holdings)
            raise Unavailable(f"a new ledger needs most of its members; start `ledger-member` on {silent}")
        for copy in (copy for holding in holdings.values() for copy in holding.copies if copy.charter):
            raise Refused(f"{copy.name} has the ledger {copy.ledger_id}, which is not retired", "conflict")
        replaces = frozenset(old for holding in holdings.values() for old in holding.retired)
        retired = frozenset(self._config.retired_seats.values())
        charter = Charter(secrets.token_hex(8), seats, replaces, self._config.reseated, is_recovered, retired=retired)
        for seat in sorted(founders, key=lambda seat: seat.peer_url):  # Of two commands, the first seat refuses one.
            try:
                await self._calls.ask(seat, "found", bool, SLOW_CALL_S, charter=charter)
            except CallFailed as failure:  # As with a full disk. It joins later, like one that was silent.
                founders.remove(seat)
                if failure.reason == OVERTAKEN or len(founders) <= len(seats) // 2:
                    raise
            failpoints.reach("after_seat_founded")
        deadline_s = time.monotonic() + SLOW_CALL_S
        while not await self._calls.quorum(founders):
            if time.monotonic() > deadline_s:
                raise Unavailable("the new ledger has no quorum yet; its members' logs say why", "no_quorum")
            await asyncio.sleep(0.05)
        return charter.id

    async def first_survey(self) -> Holdings:
        """Seats answer at different moments, so one may tell of an election whose voters had no log when they did."""
        found = await self.survey()
        return await self.survey() if _after_election(found) and not _is_founded(found) else found

    async def found_first(self) -> bool:
        if is_new := _is_new(found := await self.first_survey(), self._config):
            for cut_short in found.ledger_ids:
                await self.retire(cut_short)
            await self.found(is_recovered=False)
        return is_new

    async def confirm_empty(self) -> list[str]:
        """Lets the others go on without the word of the members that have lost their data. Returns their names."""
        found = await self.survey()
        if found.reseated > self._config.reseated:
            raise Refused(f"{OUTDATED_SETTINGS}; use a member's current ledger.toml", "conflict")
        charters = [copy.charter for copy in found.copies if copy.charter and not copy.retired]
        if len({charter.id for charter in charters}) != 1:
            raise Refused("the members do not have the data of one ledger; run `exactmerge recover`", "conflict")
        charter = charters[0]
        newcomers = (name for name, seat in self._config.members.items() if seat not in charter.seats.values())
        if unheard := ", ".join(name for name in newcomers if name in found.silent):
            advice = "start `ledger-member` there first, or if that cannot be, run `exactmerge recover`"
            raise Unavailable(f"no word from {unheard}, to which the ledger may have moved; {advice}")
        ask = partial(self._calls.ask, path="confirm_empty", reply=bool, timeout_s=ANSWER_S, charter=charter)
        answers = await answers_of(charter.seats.values(), ask)
        return [name for name, seat in charter.seats.items() if answers.get(seat)]

    async def prune(self, ledger_id: str) -> None:
        reached = await self._holdings()
        await answers_of(reached, lambda seat: self._calls.ask(seat, "prune", bool, SLOW_CALL_S, ledger_id=ledger_id))


def found_first(config_path: Path, wait_s: float = SLOW_CALL_S) -> bool:
    """Found a new cluster's ledger, once all its members answer. False if it is there already."""
    return _run(_found_first(load_member_config(config_path), time.monotonic() + wait_s))


def _run(command: Coroutine[None, None, T]) -> T:
    with ThreadPool(1) as thread:  # `up` may be called where an event loop is running, as in a notebook.
        return thread.apply(lambda: asyncio.run(command))


async def _found_first(config: MemberConfig, deadline_s: float) -> bool:
    async with aclosing(Seats(config)) as seats, aclosing(Calls(config)) as calls:
        while (found := await seats.first_survey()).silent and not _is_founded(found) and time.monotonic() < deadline_s:
            await asyncio.sleep(0.05)
        # One supervisor does it for all, or a second command would take the first one's work for a cut, and retire it.
        first = min(config.members.values(), key=lambda seat: seat.peer_url)
        return _is_new(found, config) and await calls.ask(first, "begin", bool, 2 * SLOW_CALL_S)


def confirm_empty(config_path: Path) -> list[str]:
    async def confirm(config: MemberConfig) -> list[str]:
        async with aclosing(Seats(config)) as seats:
            return await seats.confirm_empty()

    return _run(confirm(load_member_config(config_path)))


def _with_latest_charters(holdings: dict[Seat, Holding]) -> dict[Seat, Holding]:
    """A host may have missed a move, and must not make an earlier seat pass for a present one."""
    charters = [copy.charter for holding in holdings.values() for copy in holding.copies if copy.charter]

    def updated(copy: Copy) -> Copy:
        return replace(copy, charter=copy.charter and copy.charter.latest(charters))

    return {seat: replace(holding, copies=list(map(updated, holding.copies))) for seat, holding in holdings.items()}


def _is_founded(found: Holdings) -> bool:
    voters = [copy for copy in found.copies if copy.charter and copy.log.votes]
    return any(sum(other.ledger_id == copy.ledger_id for other in voters) > len(copy.seats) // 2 for copy in voters)


def _after_election(found: Holdings) -> list[Copy]:
    """Founders write the list of members in term 1, before any."""
    return [copy for copy in found.copies if copy.position[0] > 1]


def _is_new(found: Holdings, config: MemberConfig) -> bool:
    """Whether the cluster has yet to get its first ledger. Raises if it may have had one."""
    if _is_founded(found):
        return False
    if found.reseated > config.reseated:
        raise Refused(f"the cluster has a ledger on other hosts; {OUTDATED_SETTINGS}", "conflict")
    if found.silent:
        advice = "start `ledger-member` there first, or if the cluster has had a ledger, run `exactmerge recover`"
        raise Unavailable(f"no word from {', '.join(found.silent)}; {advice}")
    for copy in _after_election(found):
        raise Refused(f"{copy.name} has data of a ledger; run `exactmerge recover` instead", "conflict")
    return True

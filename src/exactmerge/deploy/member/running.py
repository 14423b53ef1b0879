"""Starts one member's etcd as rules.py allows, and again whenever it stops. It ends when etcd is killed."""

import asyncio
import logging
import secrets
import signal
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress

from msgspec.structs import replace

from exactmerge import failpoints
from exactmerge.deploy import processes
from exactmerge.deploy.member import rules, standby
from exactmerge.deploy.member.calls import CALL_S, Calls, answers_of
from exactmerge.deploy.member.config import Charter, MemberConfig, Seat
from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.etcd import member_environment
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.memory import Memory
from exactmerge.deploy.member.pledges import Asker, Pledge
from exactmerge.deploy.member.rules import Decision, Quorum, Standing, Start
from exactmerge.deploy.member.upkeep import Upkeep
from exactmerge.deploy.member.voters import Voters, lacks_a_move, stored_charter
from exactmerge.deploy.ports import require_free
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.server.ledger.etcd_gateway import CallFailed

POLL_S = 0.05
SLOWEST_POLL_S = 1.0
NOTE_S = 0.1
JUMP_CALL_S = 0.5  # for the others to say whether they have a leader, once the clock has jumped
GREET_S = 1.0
LISTEN_S = 2 * GREET_S + CALL_S + 1.0  # in which any member that runs, and can reach this one, greets it
STOP_S = 3.0
STEP_DOWN_S = 5.0  # in which a leader notices that it has lost its quorum
STEADY_S = 60.0  # After running this long, earlier failures are forgotten.
STOPS_OF_DAMAGE = 2  # etcd stops at once on a log that is corrupt, or shorter than the leader knows it was.
MOST_FAILURES = 8

log = logging.getLogger(__name__)


class Member:
    def __init__(self, config: MemberConfig, calls: Calls, data: Data) -> None:
        self._config, self._calls, self._data = config, calls, data
        self._memory = Memory(config, data.live)
        self.charter: Charter | None = None  # as of the last look at its data
        self.retired = set(data.retired())
        self.invited: Charter | None = None  # another member's, in which this host has a seat or stands by
        self._pledge: Pledge | None = None
        self._confirmed: frozenset[Seat] = frozenset()  # as in its standing
        self._listens_until_s = time.monotonic() + LISTEN_S
        self._founding: Charter | None = None  # Never on disk, where it could be rolled back to.
        self._etcd: asyncio.subprocess.Process | None = None
        self._upkeep: Upkeep | None = None
        self._changing = asyncio.Lock()  # to start etcd, or to replace its data
        self._claims = False
        self._failures = self._stops = 0  # Stops are the failures that only its data can explain.
        self._wait = self._hindrance = self._last_said = ""

    @property
    def trouble(self) -> str:
        wait = self._wait or (self._upkeep.trouble if self._upkeep and self._etcd else "")
        return "; ".join(filter(None, (wait, self._hindrance)))

    @property
    def others(self) -> set[Seat]:
        charters = [charter for charter in (self.charter, self.invited) if charter]
        unseated = {seat for charter in charters for seat in (*charter.standbys.values(), *charter.retired)}
        listed = set(self._config.members.values()) - unseated
        return listed.union(*(charter.seats.values() for charter in charters)) - {self._config.seat}

    def hear_of(self, charter: Charter) -> None:
        is_for_it = self._has_a_part_in(charter) and charter.id not in self.retired
        if is_for_it and not (self.invited and charter.precedes(self.invited)):
            self.invited = charter
        self.follow(charter)

    def follow(self, charter: Charter) -> None:
        """Take up a later edition of its ledger's charter. A thread could outlast the caller, and the folder."""
        if self.invited and self.invited.precedes(charter):
            self.invited = charter
        if self.charter and self.charter.precedes(charter):
            self._data.label(charter)
            self._data.changes += 1
            self.charter = charter

    async def answer_survey(self, asker: Asker | None, may_start: bool) -> Standing:
        own = await self.standing()
        if self._pledge and may_start:
            self._pledge = self._pledge.after_survey(asker)
        return replace(own, pledge=self._pledge.shown(own.log.position, own.vouched)) if self._pledge else own

    async def give_pledge(self, leaver: Asker, givers: frozenset[Seat]) -> str:
        if not (own := await self.standing()).running:
            raise Refused("its etcd does not run")
        self._pledge = Pledge(secrets.token_hex(16), leaver, givers, own.log.position)
        return self._pledge.token

    async def confirm_empty(self, charter: Charter) -> bool:
        """Takes the operator's word that these seats are the present ones. False if it has data."""
        if not (await self.standing()).is_empty:
            return False
        self._confirmed = frozenset(charter.seats.values())
        return True

    async def gather_pledges(self) -> list[str]:
        """Once its etcd has stopped for good. Returns the names of the givers, if it needs any and has enough."""
        own, calls = await self.standing(), self._calls
        if not own.charter or not own.vouched or not own.log.votes or own.damaged:
            return []
        seats = {name: seat for name, seat in own.charter.seats.items() if seat != own.seat}
        heard, needed = await calls.survey(seats.values()), len(own.charter.seats) // 2
        givers = {seat for seat, each in heard.items() if each.running and each.log.votes}
        if not 0 < needed == len(givers):  # More have a quorum without it.
            return []
        # A leader's log moves on with each request, which would end its pledge.
        deadline_s = time.monotonic() + STEP_DOWN_S
        while time.monotonic() < deadline_s:
            statuses = await answers_of(givers, lambda seat: calls.status(seat.client_url))
            if not any(status.leader for status in statuses.values()):
                break
            await asyncio.sleep(POLL_S)
        self._claims = True  # So no member that is behind starts in its place meanwhile.
        await asyncio.to_thread(self._forget)
        if await asyncio.to_thread(lambda: Memory(self._config, self._data.live).look()[1]):
            raise ExactMergeError("its note in memory cannot be removed, so it takes no pledges")
        about = {"asker": calls.asker, "givers": givers}
        tokens = await answers_of(givers, lambda seat: calls.ask(seat, "pledge", str, CALL_S, **about))
        if len(tokens) < needed:
            return []
        await asyncio.to_thread(self._memory.keep_tokens, frozenset(tokens.values()))
        return [name for name, seat in seats.items() if seat in givers]

    def _forget(self) -> None:
        self._pledge = None
        self._memory.forget()

    async def standing(self) -> Standing:
        """Raises OSError if its log cannot be read. It must not pass for one that has lost its log."""
        changes = None
        while changes != self._data.changes:  # The log and the charter must be those of one folder.
            changes = self._data.changes
            found, vouched = await asyncio.to_thread(self._memory.look)
            tokens = frozenset() if vouched else await asyncio.to_thread(self._memory.tokens)
            has_kept = not found.member_id and bool(await asyncio.to_thread(self._data.kept))
            charter, runs = await asyncio.to_thread(self._data.charter, found), bool(self._etcd)
        if not runs:
            is_current = charter and charter.id not in self.retired and not self._is_outgrown(charter)
            self.charter = charter if is_current else None
        state = (vouched or runs, self._claims, runs, self._stops >= STOPS_OF_DAMAGE, bool(self._hindrance))
        known = (self._calls.asker.supervisor, self._config.members, frozenset(self.retired))
        own = Standing(self._config.seat, self.charter, found, *state, *known, {}, tokens)
        return replace(own, has_kept=has_kept, confirmed=self._confirmed, replaces=self._config.replaces)

    def found(self, charter: Charter, found: Log) -> None:
        self._data.begin(charter, found)
        self._data.joined()
        self._founding, self._failures, self._stops = charter, 0, 0
        log.info("it founds the ledger %s", charter.id)

    @asynccontextmanager
    async def paused(self) -> AsyncIterator[None]:
        """Meanwhile its data stays as it is."""
        async with self._changing:
            try:
                _signal(self._etcd, signal.SIGSTOP)
                yield
            finally:
                _signal(self._etcd, signal.SIGCONT)

    async def keep_going(self) -> None:
        while self._failures < MOST_FAILURES:
            require_free(self._config.host, self._config.seat.client_url, self._config.seat.peer_url)
            new, self._founding = self._founding, None
            try:
                if new and new.id not in self.retired:
                    await self._run(new, {name: seat.peer_url for name, seat in new.seats.items()}, new.id)
                else:
                    await self._run(*await self._await_turn())
            finally:
                self._claims = False
            await asyncio.sleep(0.1 * self._failures)
        raise ExactMergeError(f"etcd failed {MOST_FAILURES} times in a row; its own messages above say why")

    async def _await_turn(self) -> tuple[Charter, dict[str, str]]:
        """Its ledger, and the peer URL of each member that etcd is to expect."""
        began_s, config = time.monotonic(), self._config
        unjudged: tuple[Quorum, Charter | None] | None = None  # found while its log could not be read
        while True:
            try:
                own, decision, charter, quorum = await self._decide()
                if unjudged and charter and not quorum:
                    earlier = rules.beside_quorum(own, unjudged[0], unjudged[1] or charter)
                    decision = earlier if earlier.start is Start.RESUME else decision
                unjudged = None
                may_start = decision.start in (Start.RESUME, Start.REJOIN)
                if decision.start is Start.RESUME and not own.vouched and not own.claims:
                    self._claims = True
                    continue
                if decision.start is Start.REJOIN:  # One that cannot come back changes nothing in the ledger.
                    await asyncio.to_thread(self._data.require_writable)
                self._say(decision)
                if charter and quorum and decision.start is Start.REJOIN:
                    return charter, await self._enrol(own, charter, quorum)
                if charter and may_start:
                    return charter, {config.name: config.seat.peer_url}
                if decision.start is Start.STAND_BACK:
                    await asyncio.to_thread(self._forget)
            except CallFailed as failure:
                self._wait = f"it cannot join yet: {failure}"
            except OSError as error:
                self._claims = True
                with suppress(CallFailed):
                    if found := await self._calls.quorum(self.others):
                        unjudged = found, (await stored_charter(self._calls, found.url))[0]
                advice = (
                    "if that lasts, move its data folder away" if unjudged else "it may have writes that no other has"
                )
                self._say(_wait(f"its data cannot be read or written ({error}); {advice}"))
            self._claims = bool(unjudged)
            await asyncio.sleep(min(SLOWEST_POLL_S, POLL_S + (time.monotonic() - began_s) / 100))

    async def _decide(self) -> tuple[Standing, Decision, Charter | None, Quorum | None]:
        own, seat = await self.standing(), self._config.seat
        heard = await self._calls.survey([seat, *self.others], may_start=own.has_seat)
        if seat in heard and heard[seat].supervisor != self._calls.asker.supervisor:
            return own, _wait(f"another machine answers at {seat.supervisor_url}, so this was replaced"), None, None
        everyone = (*heard.values(), own)
        told = [each.charter for each in everyone]
        editions = {each.log.cluster_id: each.charter.latest(told) for each in everyone if each.charter}
        for charter in editions.values():
            self.follow(charter)
        others = set(self.charter.seats.values()) - {seat} if self.charter else self.others
        charters = {key: each for key, each in editions.items() if self._has_a_part_in(each)}
        rivals = [each.charter for each in heard.values() if each.charter]
        replaced = self.retired | {old.id for old in charters.values() if any(new.succeeds(old) for new in rivals)}
        known, charters = charters, {key: charter for key, charter in charters.items() if charter.id not in replaced}
        if (known and not charters) or (own.charter and own.charter.id in replaced):
            return own, _wait(rules.RETIRED), None, None
        # Its settings may have been rolled back with its data. This only delays a start that the rules allow.
        # See journal/ledger-seats-review.md.
        if own.charter and not self.others and not own.vouched and time.monotonic() < self._listens_until_s:
            return own, _wait("it knows of no other member, and listens whether one knows of it"), None, None

        for charter in (each for each in charters.values() if seat not in each.seats.values()):
            self.hear_of(charter)  # Its settings may lack most of the present seats.
            decision = _as_standby(charter, self._config, heard)
            if decision.start is Start.WAIT and standby.amended(charter, self._config) is charter:
                return own, decision, None, None  # It need not write to the ledger each second.

        def counts(quorum: Quorum) -> bool:
            charter = charters.get(quorum.cluster_id)
            return bool(charter and rules.may_leave(quorum.members, (), len(charter.seats)))

        # An etcd that has yet to join an election leaves calls hanging, so none is asked unless a majority may run.
        asked = [each for each in others if each not in heard or heard[each].running]
        could_commit = any(len(asked) > len(charter.seats) // 2 for charter in charters.values())
        quorum = await self._calls.quorum(asked, counts) if could_commit else None
        if not quorum and charters and all(seat not in each.seats.values() for each in charters.values()):
            return own, _wait("it has no seat, and can take one only while the members have a quorum"), None, None
        if not quorum:
            return own, rules.without_quorum(own, heard), self.charter, None
        voters = Voters(self._calls, charters[quorum.cluster_id], quorum.url)
        charter = await voters.read_charter()
        if seat not in charter.seats.values() and seat in heard:
            charter, heard = await voters.amend(self._config), await voters.announce(heard)
        self.hear_of(charter)
        decision = rules.beside_quorum(own, quorum, charter)
        if seat not in charter.seats.values():
            decision = _as_standby(charter, self._config, heard)
            if decision.start is Start.REJOIN and quorum.db_bytes > self._config.quota_bytes:  # Its alarm stops all.
                decision = _wait(f"the ledger has {quorum.db_bytes} bytes; raise quota_bytes in its ledger.toml")
        elif decision.start is Start.REJOIN and not charter.moves and not rules.is_expected(seat, heard, quorum):
            advice = "unless this machine was replaced, give the others this release and the current ledger.toml"
            decision = _wait(f"no voter that answers has a seat for it; {advice}")
        if decision.start is Start.REJOIN and seat not in heard:
            decision = _wait(f"it cannot reach itself at {seat.supervisor_url}; was it replaced?")
        return own, decision, charter, quorum

    def _has_a_part_in(self, charter: Charter) -> bool:
        seat, amended = self._config.seat, standby.amended(charter, self._config)
        return seat in amended.seats.values() or seat in amended.standbys.values()

    def _is_outgrown(self, own: Charter) -> bool:
        return bool(self.invited and self.invited.outgrows(own))

    async def _enrol(self, own: Standing, charter: Charter, quorum: Quorum) -> dict[str, str]:
        """Each step leaves a state from which the next start decides on a rejoin again."""
        voters = Voters(self._calls, charter, quorum.url)
        await voters.vacate(own.seat)
        failpoints.reach("after_member_removed")
        async with self._changing:
            self._data.begin(charter, own.log)
        self._stops = 0
        failpoints.reach("after_member_wiped")
        peers = await voters.add_learner(self._config.name, own.seat)
        failpoints.reach("after_member_added")
        return peers

    async def _run(self, charter: Charter, peers: Mapping[str, str], founding: str = "") -> None:
        config, started_s, self._wait, self._last_said = self._config, time.monotonic(), "", ""
        self._confirmed = frozenset()
        await asyncio.to_thread(self._memory.vouch)
        environment = member_environment(config, self._data.live, peers, founding)
        async with self._changing:
            tied = processes.ending_with_caller()  # Nobody would note what it wrote on its own.
            etcd = self._etcd = await asyncio.create_subprocess_exec(config.program, env=environment, preexec_fn=tied)
        self.charter = charter
        upkeep = self._upkeep = Upkeep(config, self._calls, charter, self._data, self.follow)
        watches = (etcd.wait(), upkeep.until_damaged(), self._until_useless(), self._keep_note(charter))
        _, damaged, useless, noting = tasks = [asyncio.ensure_future(watch) for watch in watches]
        try:
            processes.record(etcd.pid, config.pid_file)
            done, _pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        except Unavailable as error:
            self._failures += 1
            self._note_hindrance(str(error))
            return
        finally:
            for task in tasks:
                task.cancel()
            await self._stop(etcd)
        for task in done:
            task.result()
        if time.monotonic() > started_s + STEADY_S:
            self._failures = self._stops = 0
        self._failures += 1
        if damaged in done:
            log.error("its data differs from the other members'")
            self._stops = STOPS_OF_DAMAGE
        elif noting in done:
            log.error("it counts as rebooted, since its clock has jumped as after a return to a snapshot")
        elif useless in done:
            log.error("it stops, since %s", useless.result())
        elif (status := await etcd.wait()) < 0:
            raise ExactMergeError(f"etcd was ended by {signal.Signals(-status).name}")
        elif hindrance := await asyncio.to_thread(self._data.hindrance):
            self._note_hindrance(f"etcd stopped by itself, and {hindrance}")
        else:
            log.error("etcd stopped by itself, with status %d", status)
            self._stops, self._hindrance = self._stops + 1, ""

    async def _stop(self, etcd: asyncio.subprocess.Process) -> None:
        try:
            _signal(etcd, signal.SIGTERM)
            with suppress(TimeoutError):
                async with asyncio.timeout(STOP_S):
                    await etcd.wait()
        finally:
            _signal(etcd, signal.SIGKILL)
            try:
                await etcd.wait()
            finally:
                self._etcd = None
        await asyncio.to_thread(self._follow)

    def _follow(self) -> None:
        with suppress(OSError):
            if self._memory.follow().position[1]:
                self._data.used()

    def _note_hindrance(self, cause: str) -> None:
        self._hindrance = f"{cause}; it stays a member, and goes on once that is mended in {self._config.dir}"
        log.error("%s", self._hindrance)

    async def _keep_note(self, charter: Charter) -> None:
        """Returns if the machine may have been put back together with its memory."""
        while not self._memory.has_jumped() or await self._outlasts_jump(self.charter or charter):
            await asyncio.to_thread(self._follow)
            await asyncio.sleep(NOTE_S)

    async def _outlasts_jump(self, charter: Charter) -> bool:
        """If a majority follows a leader just now, this member was not away, or a stop would come too late."""
        others = set(charter.seats.values()) - {self._config.seat}
        # Its etcd runs meanwhile, since the others' clocks may have been set too, and they then ask this one.
        statuses = await answers_of(others, lambda seat: self._calls.status(seat.client_url, JUMP_CALL_S))
        if is_in_touch := sum(bool(each.leader) for each in statuses.values()) >= len(charter.seats) // 2:
            await asyncio.to_thread(self._memory.accept_clock)
            log.info("its clock was set forward; it goes on, since the ledger has a quorum")
        else:
            await asyncio.to_thread(self._forget)
            _signal(self._etcd, signal.SIGKILL)
        return is_in_touch

    async def _until_useless(self) -> str:
        """Returns, with the reason, if etcd is no use as it runs. The next start decides what follows."""
        while (charter := self.charter) and not self._is_outgrown(charter):
            await asyncio.sleep(SLOWEST_POLL_S)
            with suppress(OSError, CallFailed):  # Even beside a leader, which may be that of a rolled-back ledger.
                if (own := await self.standing()).log.votes and not own.has_seat:
                    return "another host has taken its seat"
                if own.charter and rules.is_outdated(own.log, own.charter):
                    return rules.BEFORE_A_MOVE
                if own.charter and own.log.votes and rules.missed_moves(own.log, own.charter):
                    await self._calls.write_nothing(own.seat.client_url)  # One that only lagged then has the move.
                    if lacks_a_move((await stored_charter(self._calls, own.seat.client_url))[0], own.charter):
                        await asyncio.to_thread(self._forget)
                        return rules.BEFORE_A_MOVE
            with suppress(CallFailed):
                if (await self._calls.status(self._config.seat.client_url)).leader:
                    self._wait = self._hindrance = ""
                    continue
            is_joining = False
            with suppress(OSError, CallFailed):
                own, decision, _, quorum = await self._decide()
                is_joining = not own.log.member_id
                if decision.start is Start.STAND_BACK:
                    return decision.reason
                if quorum and own.log.member_id and all(each.id != own.log.member_id for each in quorum.members):
                    return "the others have a quorum that does not list it"
            heard = await self._calls.survey(charter.seats.values())
            silent = [name for name, seat in charter.seats.items() if seat not in heard]
            advice = f"bring back what is down or cut off, or if most members are lost, {rules.RECOVER}"
            is_outnumbered = len(silent) > len(charter.seats) // 2
            self._wait = f"there is no quorum without {', '.join(silent)}; {advice}" if is_outnumbered else ""
            if is_joining and not is_outnumbered:
                cause = f", and cannot reach {', '.join(silent)}" if silent else "; if that lasts, check the firewalls"
                self._wait = f"it has yet to hear from a leader{cause}"
            for name in silent if is_joining else ():  # A new etcd asks each peer for its version, with no timeout.
                if await self._calls.connects(charter.seats[name].peer_url):
                    self._say(_wait(f"it cannot catch up while {name} hangs; wake that host or switch it off"))
        return "its data is from before the ledger grew"

    def _say(self, decision: Decision) -> None:
        self._wait = decision.reason if decision.start is Start.WAIT else ""
        if decision.reason != self._last_said:
            log.info("%s: %s", decision.start.value, decision.reason)
            self._last_said = decision.reason


def _as_standby(charter: Charter, config: MemberConfig, heard: Mapping[Seat, Standing]) -> Decision:
    if config.seat not in charter.standbys.values():
        return _wait(rules.NO_SEAT)
    name, hindrance = standby.seat_to_take(charter, config, heard)
    return Decision(Start.REJOIN, f"it catches up to replace {name}") if name else _wait(hindrance)


def _wait(reason: str) -> Decision:
    return Decision(Start.WAIT, reason)


def _signal(etcd: asyncio.subprocess.Process | None, number: int) -> None:
    with suppress(ProcessLookupError):
        if etcd:
            etcd.send_signal(number)

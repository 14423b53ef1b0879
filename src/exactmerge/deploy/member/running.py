"""Starts one member's etcd as rules.py allows, and again whenever it stops. It ends when etcd is killed."""

import asyncio
import logging
import secrets
import signal
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress

from exactmerge import failpoints
from exactmerge.deploy import processes
from exactmerge.deploy.member import rules
from exactmerge.deploy.member.calls import CALL_S, Calls
from exactmerge.deploy.member.config import Charter, MemberConfig, Seat
from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.etcd import member_environment
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.memory import Memory
from exactmerge.deploy.member.rules import Decision, Quorum, Standing, Start
from exactmerge.deploy.member.upkeep import Upkeep
from exactmerge.deploy.member.voters import Voters
from exactmerge.deploy.ports import require_free
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.server.ledger.etcd_gateway import CallFailed

POLL_S = 0.05
SLOWEST_POLL_S = 1.0
NOTE_S = 0.1
GREET_S = 1.0
LISTEN_S = 2 * GREET_S + CALL_S + 1.0  # in which any member that runs, and can reach this one, greets it
STOP_S = 3.0
STEADY_S = 60.0  # After running this long, earlier failures are forgotten.
STOPS_OF_DAMAGE = 2  # etcd stops at once on a log that is corrupt, or shorter than the leader knows it was.
MOST_FAILURES = 8

log = logging.getLogger(__name__)


class Member:
    def __init__(self, config: MemberConfig, calls: Calls, data: Data) -> None:
        self._config, self._calls, self._data = config, calls, data
        self._memory = Memory(config, data.live)
        self._id = secrets.token_hex(8)
        self.charter: Charter | None = None  # as of the last look at its data
        self.retired = set(data.retired())
        self._invited: Charter | None = None  # another member's, with a seat for this one
        self._listens_until_s = time.monotonic() + LISTEN_S
        self._founding: Charter | None = None  # Never on disk, where it could be rolled back to.
        self._etcd: asyncio.subprocess.Process | None = None
        self._changing = asyncio.Lock()  # to start etcd, or to replace its data
        self._claims = False
        self._failures = self._stops = 0  # Stops are the failures that only its data can explain.
        self._wait = self._hindrance = self._last_said = ""

    @property
    def trouble(self) -> str:
        return "; ".join(filter(None, (self._wait, self._hindrance)))

    @property
    def others(self) -> set[Seat]:
        seats = [self._config.members, *(charter.seats for charter in (self.charter, self._invited) if charter)]
        return {seat for each in seats for seat in each.values()} - {self._config.seat}

    def hear_of(self, charter: Charter) -> None:
        if self._config.seat in charter.seats.values() and charter.id not in self.retired:
            self._invited = charter

    async def standing(self) -> Standing:
        """Raises OSError if its log cannot be read. It must not pass for one that has lost its log."""
        changes = None
        while changes != self._data.changes:  # The log and the charter must be those of one folder.
            changes = self._data.changes
            found, vouched = await asyncio.to_thread(self._memory.look)
            charter, runs = await asyncio.to_thread(self._data.charter, found), bool(self._etcd)
        if not runs:
            is_current = charter and charter.id not in self.retired and not self._is_outgrown(charter)
            self.charter = charter if is_current else None
        state = (vouched or runs, self._claims, runs, self._stops >= STOPS_OF_DAMAGE, bool(self._hindrance))
        known = (self._config.members, frozenset(self.retired))
        return Standing(self._config.seat, self.charter, found, *state, self._id, *known)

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
        unjudged: Quorum | None = None  # found while its log could not be read
        while True:
            try:
                own, decision, charter, quorum = await self._decide()
                if unjudged and not quorum and (earlier := rules.beside_quorum(own, unjudged)).start is Start.RESUME:
                    decision = earlier
                unjudged = None
                may_start = decision.start in (Start.RESUME, Start.REJOIN)
                if decision.start is Start.RESUME and not own.vouched and not own.claims:
                    self._claims = True
                    continue
                self._say(decision)
                if charter and quorum and decision.start is Start.REJOIN:
                    return charter, await self._enrol(own, charter, quorum)
                if charter and may_start:
                    return charter, {config.name: config.seat.peer_url}
                if decision.start is Start.STAND_BACK:
                    await asyncio.to_thread(self._memory.forget)
            except CallFailed as failure:
                self._wait = f"it cannot join yet: {failure}"
            except OSError as error:
                self._claims = True
                unjudged = await self._calls.quorum(self.others) or unjudged
                advice = (
                    "if that lasts, move its data folder away" if unjudged else "it may have writes that no other has"
                )
                self._say(_wait(f"its data cannot be read or written ({error}); {advice}"))
            self._claims = bool(unjudged)
            await asyncio.sleep(min(SLOWEST_POLL_S, POLL_S + (time.monotonic() - began_s) / 100))

    async def _decide(self) -> tuple[Standing, Decision, Charter | None, Quorum | None]:
        own, seat = await self.standing(), self._config.seat
        others = set(own.charter.seats.values()) - {seat} if own.charter else self.others
        heard = await self._calls.survey([seat, *self.others])
        if seat in heard and heard[seat].supervisor != self._id:
            return own, _wait(f"another machine answers at {seat.supervisor_url}, so this was replaced"), None, None
        charters = {
            each.log.cluster_id: each.charter
            for each in (*heard.values(), own)
            if each.charter and seat in each.charter.seats.values()
        }
        rivals = [each.charter for each in heard.values() if each.charter]
        replaced = self.retired | {old.id for old in charters.values() if any(new.succeeds(old) for new in rivals)}
        known, charters = charters, {key: charter for key, charter in charters.items() if charter.id not in replaced}
        if (known and not charters) or (own.charter and own.charter.id in replaced):
            return own, _wait(rules.RETIRED), None, None
        # Its settings may have been rolled back with its data. This only delays a start that the rules allow.
        # See journal/ledger-seats-review.md.
        if own.charter and not self.others and not own.vouched and time.monotonic() < self._listens_until_s:
            return own, _wait("it knows of no other member, and listens whether one knows of it"), None, None

        def counts(quorum: Quorum) -> bool:
            charter = charters.get(quorum.cluster_id)
            return bool(charter and rules.may_leave(quorum.members, (), len(charter.seats)))

        # An etcd that has yet to join an election leaves calls hanging, so none is asked unless a majority may run.
        asked = [each for each in others if each not in heard or heard[each].running]
        could_commit = any(len(asked) > len(charter.seats) // 2 for charter in charters.values())
        quorum = await self._calls.quorum(asked, counts) if could_commit else None
        if not quorum:
            return own, rules.without_quorum(own, heard), own.charter, None
        decision, charter = rules.beside_quorum(own, quorum), charters[quorum.cluster_id]
        if decision.start is Start.REJOIN and not rules.is_expected(seat, heard, quorum):
            advice = "unless this machine was replaced, give the others this release and the current ledger.toml"
            decision = _wait(f"no voter that answers has a seat for it; {advice}")
        if decision.start is Start.REJOIN and seat not in heard:
            decision = _wait(f"it cannot reach itself at {seat.supervisor_url}; was it replaced?")
        return own, decision, charter, quorum

    def _is_outgrown(self, own: Charter) -> bool:
        return bool(self._invited and self._invited.outgrows(own))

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
        await asyncio.to_thread(self._memory.vouch)
        environment = member_environment(config, self._data.live, peers, founding)
        async with self._changing:
            etcd = self._etcd = await asyncio.create_subprocess_exec(config.program, env=environment)
        self.charter, upkeep = charter, Upkeep(config, self._calls, charter, self._data)
        watches = (etcd.wait(), upkeep.until_damaged(), self._until_useless(charter), self._keep_note())
        _, damaged, useless, _ = tasks = [asyncio.ensure_future(watch) for watch in watches]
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

    async def _keep_note(self) -> None:
        while True:
            await asyncio.to_thread(self._follow)
            await asyncio.sleep(NOTE_S)

    async def _until_useless(self, charter: Charter) -> str:
        """Returns, with the reason, if etcd is no use as it runs. The next start decides what follows."""
        while not self._is_outgrown(charter):
            await asyncio.sleep(SLOWEST_POLL_S)
            with suppress(CallFailed):
                if (await self._calls.status(self._config.seat.client_url)).leader:
                    self._wait = self._hindrance = ""
                    continue
            with suppress(OSError):
                own, decision, _, quorum = await self._decide()
                if decision.start is Start.STAND_BACK:
                    return decision.reason
                if quorum and own.log.member_id and all(each.id != own.log.member_id for each in quorum.members):
                    return "the others have a quorum that does not list it"
            heard = await self._calls.survey(charter.seats.values())
            silent = [name for name, seat in charter.seats.items() if seat not in heard]
            advice = f"bring back what is down or cut off, or if most members are lost, {rules.RECOVER}"
            is_outnumbered = len(silent) > len(charter.seats) // 2
            self._wait = f"there is no quorum without {', '.join(silent)}; {advice}" if is_outnumbered else ""
        return "its data is from before the ledger grew"

    def _say(self, decision: Decision) -> None:
        self._wait = decision.reason if decision.start is Start.WAIT else ""
        if decision.reason != self._last_said:
            log.info("%s: %s", decision.start.value, decision.reason)
            self._last_said = decision.reason


def _wait(reason: str) -> Decision:
    return Decision(Start.WAIT, reason)


def _signal(etcd: asyncio.subprocess.Process | None, number: int) -> None:
    with suppress(ProcessLookupError):
        if etcd:
            etcd.send_signal(number)

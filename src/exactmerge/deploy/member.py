"""The supervisor of one etcd member. It starts etcd as member_rules.py allows, and ends when etcd is killed."""

import asyncio
import logging
import secrets
import signal
import time
from collections.abc import Sequence
from contextlib import aclosing, suppress
from pathlib import Path

from exactmerge import failpoints
from exactmerge.deploy import member_recovery, processes
from exactmerge.deploy import member_rules as rules
from exactmerge.deploy.member_branches import Branches, dispute
from exactmerge.deploy.member_calls import CALL_S, Caller, Calls, Roll, accepts_connections, answering
from exactmerge.deploy.member_config import MemberConfig, etcd_settings, load_member_config, require_etcd
from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_log import commit_all, commit_through
from exactmerge.deploy.member_memory import Memory
from exactmerge.deploy.member_rules import Decision, Quorum, Start, Survey
from exactmerge.deploy.member_seats import Seats
from exactmerge.deploy.member_standing import Standing
from exactmerge.deploy.member_upkeep import UPKEEP_S, Upkeep
from exactmerge.deploy.owners import require_access, require_same_user
from exactmerge.deploy.ports import require_free
from exactmerge.errors import ExactMergeError, Refused, Unavailable, quote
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


def run(config_path: Path, recover: bool = False) -> None:
    config = load_member_config(config_path)
    version = require_etcd(config.program, alone=not config.others)
    if recover:
        require_same_user(config.pid_file, config.dir)
        member_recovery.require_tools(config)
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {config.name}: %(message)s")
    with suppress(asyncio.CancelledError):
        asyncio.run(_serve(config, version, recover))


def go_on_without(config_path: Path, names: Sequence[str]) -> list[str]:
    """Give the running supervisors an operator's word that these members are lost. Returns those that took it."""
    return asyncio.run(_go_on_without(load_member_config(config_path), names))


async def _go_on_without(config: MemberConfig, names: Sequence[str]) -> list[str]:
    async with aclosing(Calls(config)) as calls:
        if await calls.quorum(config.members.values()):
            raise Refused("the ledger has a quorum, so it waits for nobody. Nothing was changed")
        for name, seat in (config.members | config.retired_seats).items():
            if name in names and await accepts_connections(seat) and not await _is_alias(config, name):
                raise Refused(f"{name} answers, so its log counts; to go on without it, stop it. Nothing was changed")
        told, refusals = [], []
        for name in sorted(config.members.keys() - set(names)):
            try:
                await calls.tell(config.members[name], "without", bool, names)
                told.append(name)
            except CallFailed as failure:
                refusals.append(f"{name}: {failure.reason}")
    if not told:
        raise Refused(f"no running `ledger-member` took the word. {'; '.join(refusals)}")
    return told


async def _is_alias(config: MemberConfig, name: str) -> bool:
    """Whether it is a replaced machine's address that now leads to a current member, whose certificate lacks it."""
    if name not in config.retired_seats:
        return False
    async with aclosing(Calls(config, check_hostname=False)) as calls:
        there, *current = await asyncio.gather(
            *map(calls.standing, (config.retired_seats[name], *config.members.values()))
        )
    return any(there and each and each.supervisor == there.supervisor for each in current)


async def _serve(config: MemberConfig, version: tuple[int, ...], recover: bool) -> None:
    main = asyncio.current_task()
    assert main
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, main.cancel)
    require_free(config.host, config.seat.supervisor_url)
    # Only a supervisor that was killed leaves its etcd running.
    processes.stop([config.pid_file], STOP_S)
    async with aclosing(Calls(config)) as calls:
        supervisor = _Supervisor(config, version, calls, recover)
        answers = {"standing": supervisor.answer, "greeting": supervisor.greeted, "without": supervisor.give_up}
        async with answering(config, answers, supervisor.trouble):
            greeting = asyncio.create_task(supervisor.keep_greeting())
            try:
                await supervisor.supervise()
            finally:
                greeting.cancel()


class _Supervisor:
    def __init__(self, config: MemberConfig, version: tuple[int, ...], calls: Calls, recover: bool) -> None:
        self._config = config
        self._version = version
        self._calls = calls
        self._recover = recover
        self._data = Data(config.dir)
        self._data.settle()
        require_access(self._data.live)
        self._memory = Memory(config, self._data.live)
        self._rolled_back = self._memory.look().rolled_back
        self._seats = Seats(config, self._memory.note.seats)
        self._memory.learn(self._seats.all)
        self._id = secrets.token_hex(8)
        self._listens_until_s = time.monotonic() + LISTEN_S
        self._running = False
        self._failures = 0
        self._stops = 0  # the failures that only its data can explain
        self._hindered = False  # whether etcd last failed since its disk was full, or could not be read
        self._last_said = ""
        self._wait_reason = ""
        self._hindrance = ""  # why etcd last failed, until it follows a leader

    def trouble(self) -> str:
        told = [f"waits: {self._wait_reason}"] if self._wait_reason else []
        told += [f"could not run: {self._hindrance}"] if self._hindrance else []
        return f"The ledger member {self._config.name} {'. It '.join(told)}" if told else ""

    async def keep_greeting(self) -> None:
        while True:
            await asyncio.gather(*map(self._calls.greet, self._seats.others.values()))
            await asyncio.sleep(GREET_S)

    async def greeted(self, caller: Caller) -> bool:
        self._seats.note_edition(caller.seat, caller.edition)
        if self._seats.meet(caller.name, caller.seat):
            log.warning("%s is a member that this ledger.toml does not list; copy the current file here", caller.name)
            await asyncio.to_thread(self._memory.learn, self._seats.all)
        return True

    async def answer(self, caller: Caller) -> Standing:
        await self.greeted(caller)
        standing = await self._standing()
        if standing.log.read_error or (standing.running and standing.log.used and not standing.log.member_id):
            raise Unavailable("its log cannot be read just now")  # It must not pass for one that has lost its log.
        return standing

    async def give_up(self, caller: Caller) -> bool:
        for name in caller.without:
            if name not in self._seats.others:
                raise Refused(f"it knows no other member named {quote(name)}, only {', '.join(self._seats.others)}")
        log.warning("an operator has said to go on without %s", ", ".join(caller.without))
        self._seats.give_up(caller.without, (await self._standing()).log.voters)
        return True

    async def _standing(self) -> Standing:
        look = await asyncio.to_thread(self._memory.look)
        vouched = look.vouched or self._running
        recovered = vouched and self._memory.note.recovered and look.log.alone
        founding = "" if look.log.used else await asyncio.to_thread(self._data.founding)
        damaged = self._stops >= STOPS_OF_DAMAGE and not self._running
        partings = await asyncio.to_thread(self._data.partings) if look.log.member_id else {}
        state = (self._running, vouched, recovered, founding, damaged, partings, self._memory.note.stands_back)
        config = self._config
        is_idle = bool(look.log.member_id) and not self._running
        noted = await asyncio.to_thread(self._data.replacements, if_unreadable=0)
        outdated = is_idle and config.outdates(noted, vouched, look.log.alone)
        age = (outdated, await asyncio.to_thread(self._data.replacements))
        return Standing(config.cluster, self._id, look.log, *state, len(config.members), config.edition, *age)

    async def _survey(self) -> Survey:
        others = self._seats.others
        standings = dict(zip(others, await asyncio.gather(*map(self._calls.standing, others.values())), strict=True))
        own = standings[self._config.name] = await self._standing()
        # A replaced machine's address may lead to a current member, which must not count twice.
        current = {each.supervisor for name in self._config.members if (each := standings[name])}
        for name in self._config.retired_seats:
            if (each := standings[name]) and each.supervisor in current:
                standings[name] = None
            elif each:
                self._seats.note_edition(others[name], each.edition)
        retired = {*self._seats.retired, *(rules.returned(own, standings) - self._config.members.keys())}
        return Survey(self._config.name, standings, retired, set(self._seats.given_up))

    async def supervise(self) -> None:
        while self._failures < MOST_FAILURES:
            require_free(self._config.host, self._config.seat.client_url, self._config.seat.peer_url)
            start, peers = await self._await_turn()
            if start is Start.RECOVER:
                await member_recovery.recover(self._config, self._data)
            await self._run_etcd(start, peers)
            await asyncio.sleep(0.1 * self._failures)
        raise ExactMergeError(f"etcd failed {MOST_FAILURES} times in a row; its own messages above say why")

    async def _await_turn(self) -> tuple[Start, dict[str, str]]:
        """How to start, and the peer URL of each member that etcd is to expect."""
        began_s = time.monotonic()
        unjudged: Quorum | None = None  # found while its log could not be read
        while True:
            survey, at_own_seat = await asyncio.gather(self._survey(), self._calls.standing(self._config.seat))
            self._seats.given_up -= survey.heard.keys()
            # An etcd that has yet to join an election leaves calls hanging, so founders must not wait on one.
            founding = not survey.silent and not any(each.log.used for each in survey.heard.values())
            asked = [seat for name, seat in self._seats.others.items() if not (founding and name in survey.heard)]
            quorum = await self._calls.quorum(asked, survey.is_the_ledger)
            if survey.own.log.read_error:
                unjudged = quorum or unjudged
            elif unjudged:
                if rules.beside_quorum(survey, False, unjudged).start is Start.RESUME:
                    await asyncio.to_thread(self._memory.vouch, False)
                unjudged = None
                continue
            decision = self._decide(survey, quorum, at_own_seat)
            self._say(f"{decision.start.name.lower().replace('_', ' ')}: {decision.reason}")
            self._wait_reason = decision.reason if decision.start is Start.WAIT else ""
            if quorum and decision.start is Start.REJOIN:
                with suppress(CallFailed):
                    return decision.start, await self._enrol_as_learner(quorum, survey)
            elif decision.start is Start.STAND_BACK:
                await asyncio.to_thread(self._memory.stand_back)
            elif decision.start is not Start.WAIT:
                if decision.start is Start.FOUND:
                    self._data.begin_founding(survey.founding or secrets.token_hex(8))
                return decision.start, {name: seat.peer_url for name, seat in self._config.members.items()}
            await asyncio.sleep(min(SLOWEST_POLL_S, POLL_S + (time.monotonic() - began_s) / 100))

    def _decide(self, survey: Survey, quorum: Quorum | None, at_own_seat: Standing | None) -> Decision:
        config, damaged = self._config, self._stops >= STOPS_OF_DAMAGE
        if at_own_seat and at_own_seat.supervisor != self._id:
            return Decision(
                Start.WAIT, f"another machine answers at {config.seat.supervisor_url}, so this was replaced"
            )
        if error := survey.own.log.read_error:
            advice = "if that lasts, move its data folder away" if quorum else "it may have writes that no other has"
            return Decision(Start.WAIT, f"its log cannot be read ({error}); {advice}")
        if self._recover:
            return self._recovery(survey, quorum)
        # Its settings may have been rolled back with its log. Hearing nobody proves nothing, but no more can be done.
        is_unsure = survey.own.log.alone and not survey.own.vouched and survey.seats == 1
        if is_unsure and time.monotonic() < self._listens_until_s:
            return Decision(Start.WAIT, "it knows of no other member, and listens whether one knows of it")
        if not quorum:
            return rules.without_quorum(survey, damaged, self._hindered)
        decision = rules.beside_rival(survey, quorum) or rules.beside_quorum(survey, damaged, quorum)
        if decision.start is not Start.REJOIN:
            return decision
        listed = {seat.peer_url for seat in config.members.values()}
        if all(each.edition <= config.edition for each in survey.heard.values()):
            listed |= self._seats.retired_urls  # By later settings, such an address may be a successor's.
        if strangers := {member.peer_urls[0] for member in quorum.members} - listed:
            return Decision(
                Start.WAIT,
                f"the ledger has a member at {min(strangers)} that this ledger.toml does not list; "
                "copy the current file here, unless this machine was replaced",
            )
        if not at_own_seat:
            return Decision(Start.WAIT, f"it cannot reach itself at {config.seat.supervisor_url}; was it replaced?")
        return decision

    def _recovery(self, survey: Survey, quorum: Quorum | None) -> Decision:
        if quorum:
            raise Refused("the ledger has a quorum, so there is nothing to recover; start without --recover")
        own = survey.standings[survey.name]  # Every restored snapshot has one id, which a recovery may have replaced.
        if not (own and own.log.used and own.log.member_id):
            raise Refused(f"{self._data.live} holds no ledger to recover; use --recover on the member that has one")
        self._recover = False
        return Decision(Start.RECOVER, "its data becomes the ledger, and the others rejoin")

    async def _enrol_as_learner(self, quorum: Quorum, survey: Survey) -> dict[str, str]:
        """Each step leaves a state from which the next start decides on a rejoin again."""
        names, voters = {seat.peer_url: name for name, seat in self._seats.all.items()}, quorum.voters
        for member in quorum.members:
            name = names.get(member.peer_urls[0])
            if name == self._config.name:
                leaves = True
            elif member.is_learner:  # etcd allows one at a time, so one whose machine died must not keep the place.
                leaves = name not in survey.heard
            else:  # A replaced voter that is alive stays until its successor votes.
                is_gone = name in survey.retired and name not in survey.heard
                leaves = is_gone and rules.can_spare(voters, member.id, await self._calls.live(voters))
            if leaves:
                await self._calls.remove(quorum.url, member)
                voters = [voter for voter in voters if voter != member]
        failpoints.reach("after_member_removed")
        own_id = survey.own.log.member_id
        self._data.clear_for_rejoin(any(member.id == own_id and member.is_learner for member in quorum.members))
        self._stops, self._rolled_back = 0, False
        failpoints.reach("after_member_wiped")
        learner = {"peerURLs": [self._config.seat.peer_url], "isLearner": True}
        roll = await self._calls.call(quorum.url, "cluster/member/add", learner, Roll)
        failpoints.reach("after_member_added")
        named = {seat.peer_url: name for name, seat in self._config.members.items()}
        return {named.get(member.peer_urls[0], f"{member.id:x}"): member.peer_urls[0] for member in roll.members}

    async def _run_etcd(self, start: Start, peers: dict[str, str]) -> None:
        self._config.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        before = await self._standing()
        if before.log.awaits_leaver:  # Every majority of two had this member, so no entry of its log can be undone.
            await asyncio.to_thread(commit_all, self._data.live)
        elif before.log.leaving and (await self._survey()).proves_removal:
            await asyncio.to_thread(commit_through, self._data.live, before.log.leaving_at)
        await asyncio.to_thread(self._memory.vouch, start is Start.RECOVER or before.recovered)
        with suppress(OSError):  # On a full disk the earlier note stays, which can only make a later start wait.
            await asyncio.to_thread(self._data.note_replacements, self._config.replacements)
        founding = self._data.founding() if start is Start.FOUND else None
        settings = etcd_settings(self._config, self._data.live, peers, founding, self._version)
        etcd = await asyncio.create_subprocess_exec(self._config.program, env=settings)
        self._failures, self._hindered = self._failures + 1, True
        try:
            processes.record(etcd.pid, self._config.pid_file)
        except Unavailable as error:
            self._note_hindrance(str(error))
            await etcd.wait()
            return
        self._running, self._last_said, started_s = True, "", time.monotonic()
        ended = asyncio.create_task(etcd.wait())
        damaged = asyncio.create_task(Upkeep(self._config, self._calls, self._seats, self._data.joined).until_damaged())
        outside = asyncio.create_task(self._until_outside(before.log.alone))
        tasks = [ended, damaged, outside, asyncio.create_task(self._keep_note())]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks[1:]:
                task.cancel()
            await _stop(etcd)
            await asyncio.to_thread(self._memory.follow)
            self._running = False
        for task in done:
            task.result()
        if time.monotonic() > started_s + STEADY_S:
            self._failures, self._stops, self._rolled_back = 1, 0, False
        self._hindered = False
        if damaged in done:
            log.error("its data differs from the other members'")
            self._stops = STOPS_OF_DAMAGE
        elif outside in done:
            log.error("it stops, since %s", outside.result())
        elif ended.result() < 0:
            raise ExactMergeError(f"etcd was ended by {signal.Signals(-ended.result()).name}")
        elif not self._rolled_back and (hindrance := await asyncio.to_thread(self._data.hindrance)):
            self._note_hindrance(f"etcd stopped by itself, and {hindrance}")
            self._hindered = True
        else:
            log.error("etcd stopped by itself, with status %d", ended.result())
            self._stops += 1

    def _note_hindrance(self, cause: str) -> None:
        self._hindrance = f"{cause}; it stays a member, and goes on once that is mended in {self._config.dir}"
        log.error("%s", self._hindrance)

    async def _keep_note(self) -> None:
        while True:
            await asyncio.to_thread(self._memory.follow)
            await asyncio.sleep(NOTE_S)

    async def _until_outside(self, began_alone: bool) -> str:
        """Returns, with the reason, if etcd is no use as it runs. The next start decides what follows."""
        was_stuck = False
        while True:
            has_leader = False
            with suppress(CallFailed):
                has_leader = bool((await self._calls.status(self._config.seat.client_url)).leader)
            if has_leader:
                self._hindrance = ""
            survey = await self._survey() if self._seats.others else None
            if survey and (reason := await self._follow_recoveries(survey.branches)):
                return reason
            is_outnumbered = survey and not has_leader and 2 * len(survey.silent) >= survey.seats
            self._wait_reason = rules.no_quorum_without(survey.silent) if survey and is_outnumbered else ""
            is_stuck = bool(survey and not has_leader and survey.proves_removal)
            if is_stuck and was_stuck:  # Not at once, since a leader that is removed leaves an election behind.
                return "etcd still counts a member whose removal is committed"
            was_stuck = is_stuck
            if survey and (began_alone or not has_leader):
                own = survey.own.log
                if survey.is_fork(own):
                    return f"{survey.rivals(own.member_id, own.position)[0]} has a log that knows of other voters"
                if own.awaits_leaver and not has_leader:
                    return "it is the last voter, and etcd still waits for the one that has left"
                if not has_leader and survey.branches.is_deserted(own.ledger_id):
                    return "its ledger has no leader, and its members have left it for a recovered one"
                began_alone = began_alone and (own.alone or not own.member_id)
                if own.member_id and not has_leader:
                    quorum = await self._calls.quorum(self._seats.others.values(), survey.is_the_ledger)
                    if quorum and all(member.id != own.member_id for member in quorum.members):
                        return "the others have a quorum that does not list it"
            await asyncio.sleep(UPKEEP_S)

    async def _follow_recoveries(self, branches: Branches) -> str | None:
        """Returns why it must stop, if it must."""
        ledger_id = (await self._standing()).log.ledger_id
        if ledger_id in branches.replaced:
            return "its ledger has been replaced by a recovery"
        with suppress(OSError):  # On a full disk it tries again.
            await asyncio.to_thread(self._data.inherit, branches[ledger_id].partings)
        return next(map(dispute, branches.stopping(ledger_id)), None)

    def _say(self, text: str) -> None:
        if text != self._last_said:
            log.info("%s", text)
            self._last_said = text


async def _stop(etcd: asyncio.subprocess.Process) -> None:
    with suppress(ProcessLookupError):
        etcd.terminate()
        try:
            await asyncio.wait_for(etcd.wait(), STOP_S)
        except TimeoutError:
            etcd.kill()
    await etcd.wait()

"""The supervisor of one etcd member. It starts etcd as member_rules.py allows, and ends when etcd is killed."""

import asyncio
import logging
import signal
import time
from contextlib import aclosing, suppress
from pathlib import Path

from exactmerge import failpoints
from exactmerge.deploy import member_recovery, processes
from exactmerge.deploy import member_rules as rules
from exactmerge.deploy.member_calls import Calls, Quorum, Roll, answering
from exactmerge.deploy.member_config import MemberConfig, etcd_settings, load_member_config, require_etcd
from exactmerge.deploy.member_data import Data
from exactmerge.deploy.member_log import Log, read_log
from exactmerge.deploy.member_rules import Decision, Standing, Start
from exactmerge.deploy.member_upkeep import Upkeep
from exactmerge.deploy.owners import require_access, require_same_user
from exactmerge.deploy.ports import require_free
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.server.ledger.etcd_gateway import CallFailed
from exactmerge.server.ledger.etcd_wire import Reply

POLL_S = 0.05
STOP_S = 3.0
STEADY_S = 60.0  # After running this long, earlier failures are forgotten.
FAILURES_OF_DAMAGE = 2  # etcd stops at once on a log that is corrupt, or shorter than the leader knows it was.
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


async def _serve(config: MemberConfig, version: tuple[int, ...], recover: bool) -> None:
    main = asyncio.current_task()
    assert main
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, main.cancel)
    require_free(config.host, config.seat.supervisor_url)
    # Only a supervisor that was killed leaves its etcd running.
    processes.stop([config.pid_file], STOP_S)
    async with aclosing(Calls(config)) as calls:
        supervisor = _Supervisor(config, version, calls, recover)
        async with answering(config, supervisor.standing):
            await supervisor.supervise()


class _Supervisor:
    def __init__(self, config: MemberConfig, version: tuple[int, ...], calls: Calls, recover: bool) -> None:
        self._config = config
        self._version = version
        self._calls = calls
        self._recover = recover
        self._data = Data(config.dir)
        self._data.settle()
        require_access(self._data.live)
        self._log = read_log(self._data.live)
        self._running = False
        self._failures = 0
        self._last_said = ""

    def standing(self) -> Standing:
        joining = len(self._log.voters) == 1 and not self._log.alone
        if self._running and (joining or not self._log.used):
            self._log = read_log(self._data.live)
        position = self._log.position if self._log.member_id else None
        voters, alone = len(self._log.voters), self._log.alone
        return Standing(self._config.cluster, self._log.used, position, self._running, voters, alone)

    async def supervise(self) -> None:
        if len(self._log.voters) > len(self._config.members):
            log.warning("the ledger has more members than this ledger.toml lists; copy the current file here")
        while self._failures < MOST_FAILURES:
            require_free(self._config.host, self._config.seat.client_url, self._config.seat.peer_url)
            start, peers = await self._await_turn()
            if start is Start.RECOVER:
                await member_recovery.recover(self._config, self._data)
                self._log = read_log(self._data.live)
            await self._run_etcd(start, peers)
            self._log = await asyncio.to_thread(read_log, self._data.live)
            await asyncio.sleep(0.1 * self._failures)
        raise ExactMergeError(f"etcd failed {MOST_FAILURES} times in a row; its own messages above say why")

    async def _await_turn(self) -> tuple[Start, dict[str, str]]:
        """How to start, and the peer URL of each member that etcd is to expect."""
        config = self._config
        peers = {name: seat.peer_url for name, seat in config.members.items()}
        unable_s = time.monotonic()
        while True:
            standings = dict(zip(peers, await asyncio.gather(*map(self._standing_of, peers)), strict=True))
            if not rules.could_elect(standings):
                unable_s = time.monotonic()
            # An etcd that has yet to join an election leaves calls hanging, so founders must not wait on one.
            founding = all(standing and not standing.used for standing in standings.values())
            quorum = None if founding else await self._calls.quorum(config.others)
            if self._recover:
                decision = self._recovery(quorum)
            elif quorum:
                damaged = self._failures >= FAILURES_OF_DAMAGE
                decision = rules.beside_quorum(self._log.member_id, damaged, quorum.members, self._log.alone)
            else:
                decision = rules.without_quorum(config.name, standings, time.monotonic() - unable_s)
            self._say(f"{decision.start.name.lower()}: {decision.reason}")
            if quorum and decision.start is Start.REJOIN:
                with suppress(CallFailed):
                    return decision.start, await self._enrol_as_learner(quorum, standings)
            elif decision.start is not Start.WAIT:
                return decision.start, peers
            await asyncio.sleep(POLL_S)

    async def _standing_of(self, name: str) -> Standing | None:
        return self.standing() if name == self._config.name else await self._calls.standing(self._config.members[name])

    def _recovery(self, quorum: Quorum | None) -> Decision:
        if quorum:
            raise Refused("the ledger has a quorum, so there is nothing to recover; start without --recover")
        if not self._log.used or not self._log.member_id:
            raise Refused(f"{self._data.live} holds no ledger to recover; use --recover on the member that has one")
        self._recover = False
        return Decision(Start.RECOVER, "its data becomes the ledger, and the others rejoin")

    async def _enrol_as_learner(self, quorum: Quorum, standings: dict[str, Standing | None]) -> dict[str, str]:
        """Each step leaves a state from which the next start decides on a rejoin again."""
        names = {seat.peer_url: name for name, seat in self._config.members.items()}
        if strangers := {member.peer_urls[0] for member in quorum.members} - {*names, *self._config.retired}:
            raise Refused(
                f"the ledger has a member at {min(strangers)} that this ledger.toml does not list; "
                "copy the current file here, unless this machine was replaced"
            )
        for member in quorum.members:
            name = names.get(member.peer_urls[0])
            # etcd allows one learner at a time, so one whose machine died must not keep the place.
            if name is None or name == self._config.name or (member.is_learner and standings[name] is None):
                await self._calls.call(quorum.url, "cluster/member/remove", {"ID": str(member.id)}, Reply)
        failpoints.reach("after_member_removed")
        self._forget(quorum)
        failpoints.reach("after_member_wiped")
        learner = {"peerURLs": [self._config.seat.peer_url], "isLearner": True}
        roll = await self._calls.call(quorum.url, "cluster/member/add", learner, Roll)
        failpoints.reach("after_member_added")
        return {names.get(member.peer_urls[0], f"{member.id:x}"): member.peer_urls[0] for member in roll.members}

    def _forget(self, quorum: Quorum) -> None:
        # A learner has only what the leader sent it, and a rejoin that keeps failing must not push out older data.
        if any(member.id == self._log.member_id and member.is_learner for member in quorum.members):
            self._data.discard()
        else:
            self._data.set_aside()
        self._log = Log()

    async def _run_etcd(self, start: Start, peers: dict[str, str]) -> None:
        self._config.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        settings = etcd_settings(self._config, self._data.live, peers, start, self._version)
        etcd = await asyncio.create_subprocess_exec(self._config.program, env=settings)
        processes.record(etcd.pid, self._config.pid_file)
        self._running, self._last_said, started_s = True, "", time.monotonic()
        ended = asyncio.create_task(etcd.wait())
        damaged = asyncio.create_task(Upkeep(self._config, self._calls).until_damaged())
        try:
            done, _ = await asyncio.wait([ended, damaged], return_when=asyncio.FIRST_COMPLETED)
        finally:
            damaged.cancel()
            await _stop(etcd)
            self._running = False
        if time.monotonic() > started_s + STEADY_S:
            self._failures = 0
        if damaged in done:
            damaged.result()
            log.error("its data differs from the other members'")
            self._failures += FAILURES_OF_DAMAGE
        elif ended.result() < 0:
            raise ExactMergeError(f"etcd was ended by {signal.Signals(-ended.result()).name}")
        else:
            log.error("etcd stopped by itself, with status %d", ended.result())
            self._failures += 1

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

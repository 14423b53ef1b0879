"""The supervisor of one etcd member: it answers the others and the operator's commands, and keeps its member going."""

import asyncio
import logging
import shutil
import signal
from collections.abc import Set
from contextlib import aclosing, nullcontext, suppress
from pathlib import Path

from exactmerge import failpoints
from exactmerge.deploy import processes
from exactmerge.deploy.member import reading
from exactmerge.deploy.member.calls import SLOW_CALL_S, Answer, Calls, Question, answering, answers_of
from exactmerge.deploy.member.config import Charter, MemberConfig, load_member_config
from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.etcd import require_etcd
from exactmerge.deploy.member.founding import OVERTAKEN, Copy, Holding, Seats
from exactmerge.deploy.member.log import LogReader
from exactmerge.deploy.member.running import GREET_S, STOP_S, Member
from exactmerge.deploy.owners import require_access
from exactmerge.deploy.ports import require_free
from exactmerge.errors import Refused
from exactmerge.rounds.state.ledger import Snapshot
from exactmerge.server.ledger.supervisors import Health

log = logging.getLogger(__name__)


def run(config_path: Path) -> None:
    config = load_member_config(config_path)
    require_etcd(config.program)
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {config.name}: %(message)s")
    for key in ("remove_after_s", "replace_after_s", "standbys"):
        if getattr(config, key) is not None:
            log.warning("%s has no effect, since a silent member keeps its vote; delete it from %s", key, config_path)
    with suppress(asyncio.CancelledError):
        asyncio.run(_serve(config))


def shut_down(config_path: Path) -> list[str]:
    """End the member that runs from these settings, as its machine goes down. Returns those that vouch for its disk."""

    async def ask(config: MemberConfig) -> list[str]:
        async with aclosing(Calls(config)) as calls:
            return await calls.ask(config.seat, "leave", list[str], SLOW_CALL_S)

    return asyncio.run(ask(load_member_config(config_path)))


async def _serve(config: MemberConfig) -> None:
    main = asyncio.current_task()
    assert main
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, main.cancel)
    require_free(config.host, config.seat.supervisor_url)
    processes.stop([config.pid_file], STOP_S)  # That of a killed supervisor may not have ended yet.
    async with aclosing(Calls(config)) as calls:
        await _Supervisor(config, calls).serve()


class _Supervisor:
    def __init__(self, config: MemberConfig, calls: Calls) -> None:
        self._config = config
        self._calls = calls
        self._data = Data(config)
        require_access(self._data.live)
        self._scratch = config.dir / "reading"
        reading.clear(self._scratch)
        self._member = Member(config, calls, self._data)
        self._busy = asyncio.Lock()  # while the data is moved or read
        self._beginning = asyncio.Lock()
        self._unmarked: set[str] = set()  # retired ledgers, of which the disk does not say so yet
        self._latest: Charter | None = None  # of those that it has heard of, the one with the latest seats
        self._going: asyncio.Task[None] | None = None
        self._is_leaving = False

    async def serve(self) -> None:
        of_members = (self.survey, self.hello, self.pledge)
        of_recovery = (self.holding, self.read, self.retire, self.found, self.prune)
        of_commands = (*of_recovery, self.begin, self.leave, self.confirm_empty)
        answers: dict[str, Answer] = {answer.__name__: answer for answer in (*of_members, *of_commands)}
        async with answering(self._config, answers, self._health):
            greeting = asyncio.create_task(self._keep_greeting())
            try:
                while not self._going or self._going.cancelled():
                    async with self._busy:
                        if self._is_leaving:
                            return
                        self._going = asyncio.create_task(self._member.keep_going())
                    await asyncio.wait([self._going])
                self._going.result()
            finally:
                greeting.cancel()
                await self._stop()

    async def _stop(self) -> None:
        if self._going:
            self._going.cancel()
            await asyncio.wait([self._going])

    def _health(self) -> Health:
        own, latest = self._member.charter, self._latest
        known = own or self._member.invited
        later = latest.seats if latest and not own and latest.reseated > self._config.reseated else {}
        hosts = known.hosts if known else {seat: name for name, seat in self._config.members.items()}
        return Health(
            {seat.client_url: name for seat, name in ({self._config.seat: self._config.name} | hosts).items()},
            (known.zones if known else {}) | self._config.zones,
            self._member.trouble,
            is_recovered=bool(own and own.is_recovered),
            moved_to=[seat.client_url for seat in later.values()],
            edition=own.edition if own else 0,
            standbys=[seat.client_url for seat in own.standbys.values()] if own else [],
            retired=[seat.client_url for seat in own.retired - {*own.seats.values()}] if own else [],
        )

    async def _keep_greeting(self) -> None:
        """So a member that missed a recovery hears of it, even if its settings were rolled back too."""
        while True:
            own, config = self._member.charter, self._config
            seats = {*self._member.others, *config.members.values(), *config.retired_seats.values()} - {config.seat}
            answers = await answers_of(seats, lambda seat: self._calls.ask(seat, "hello", list[Charter], charter=own))  # noqa: B023
            for charter in (charter for charters in answers.values() for charter in charters):
                with suppress(OSError):
                    await self._give_way_to(charter)
                    self._member.hear_of(charter)
            await asyncio.sleep(GREET_S)

    async def _give_way_to(self, charter: Charter) -> None:
        own = self._member.charter
        self._latest = max(charter, self._latest or charter, key=lambda each: (each.reseated, each.ordered))
        ended = charter.replaces | self._unmarked | ({own.id} if own and charter.succeeds(own) else set())
        if self._unmarked or ended - self._member.retired:
            await self._retire(ended)

    async def hello(self, question: Question) -> list[Charter]:
        if question.charter:
            await self._give_way_to(question.charter)
            self._member.hear_of(question.charter)
        return [self._member.charter] if self._member.charter else []

    async def survey(self, question: Question) -> object:
        return await self._member.answer_survey(question.asker, question.may_start)

    async def pledge(self, question: Question) -> str:
        if not question.asker:
            raise Refused("a pledge is given to a member")
        return await self._member.give_pledge(question.asker, question.givers)

    async def leave(self, _: Question) -> list[str]:
        async with self._busy:
            self._is_leaving = True
            await self._stop()
            givers = await self._member.gather_pledges()
        log.info("it stops for a shutdown%s", f", and {', '.join(givers)} will vouch for its disk" if givers else "")
        return givers

    async def confirm_empty(self, question: Question) -> bool:
        if not question.charter:
            raise Refused("that is confirmed for one ledger's seats")
        return await self._member.confirm_empty(question.charter)

    async def holding(self, _: Question) -> Holding:
        config, own, retired = self._config, await self._member.standing(), self._data.retired()
        copies = []
        if held := self._data.ledger_id(own.log):
            copies.append(Copy(config.name, own.seat, "etcd", held, own.charter, own.log, held in retired, own.running))
        for path in self._data.kept():
            found = await asyncio.to_thread(LogReader(path).read)
            copies.append(
                Copy(config.name, own.seat, f"kept/{path.name}", path.stem, None, found, path.stem in retired)
            )
        charters = [each for each in (own.charter, self._latest) if each]
        reseated = max(config.reseated, 0, *(each.last_order for each in charters))
        return Holding(own.seat, copies, retired, reseated, self._data.replaced())

    async def read(self, question: Question) -> Snapshot:
        async with self._busy:
            if (folder := self._config.dir / question.folder) not in (self._data.live, *self._data.kept()):
                raise Refused("it has no such data")
            at_rest = self._member.paused if folder == self._data.live else nullcontext
            return await reading.read_facts(self._config, folder, self._scratch, at_rest)

    async def retire(self, question: Question) -> bool:
        await self._retire({question.ledger_id} if question.ledger_id else set())
        return True

    async def _retire(self, ledger_ids: Set[str]) -> None:
        async with self._busy:
            is_news = bool(ledger_ids - (self._member.retired - self._unmarked))
            self._member.retired |= ledger_ids  # first, so that a full disk does not keep a ledger alive
            self._unmarked |= ledger_ids
            own = await self._member.standing()
            held, charter = self._data.ledger_id(own.log), self._data.charter(own.log)
            if held in ledger_ids or (is_news and not own.running):  # One that does not run may be about to join it.
                await self._stop()
            for old in ledger_ids - self._data.retired().keys():
                self._data.retire(old, charter.seats if charter and old == held else {})
                log.warning("the ledger %s is retired", old)
            failpoints.reach("after_ledger_retired")
            if (held := self._data.ledger_id((await self._member.standing()).log)) in ledger_ids:
                self._data.keep(held)
            self._unmarked -= ledger_ids

    async def found(self, question: Question) -> bool:
        if not (charter := question.charter) or self._config.seat not in charter.seats.values():
            raise Refused("that ledger has no seat for it")
        if charter.replaces - self._member.retired:
            await self._retire(charter.replaces)
        async with self._busy:
            if not (await self._member.standing()).charter:
                await self._stop()
            own = await self._member.standing()
            if (own.charter or charter).id != charter.id or charter.id in self._member.retired:
                raise Refused(OVERTAKEN, "conflict")
            if not own.charter:  # Otherwise it has joined those that were told before it.
                self._member.found(charter, own.log)
        return True

    async def begin(self, _: Question) -> bool:
        async with self._beginning, aclosing(Seats(self._config)) as seats:
            return await seats.found_first()

    async def prune(self, question: Question) -> bool:
        async with self._busy:
            for path in (path for path in self._data.kept() if path.stem == question.ledger_id):
                await asyncio.to_thread(shutil.rmtree, path)
        return True

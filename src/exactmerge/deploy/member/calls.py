"""What a member's supervisor asks of etcd and of the other supervisors."""

import asyncio
import logging
import secrets
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from msgspec import Struct, field

from exactmerge.deploy.member.config import Charter, LedgerId, MemberConfig, Seat
from exactmerge.deploy.member.pledges import Asker
from exactmerge.deploy.member.rules import Enrolled, Quorum, Standing
from exactmerge.deploy.ports import accepts_connections
from exactmerge.errors import ExactMergeError, clock_advice
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd_gateway import CallFailed, Gateway
from exactmerge.server.ledger.etcd_wire import Status
from exactmerge.server.ledger.supervisors import HEALTH, Health

CALL_S = 2.0
SLOW_CALL_S = 60.0

K = TypeVar("K")
T = TypeVar("T")

log = logging.getLogger(__name__)


class Roll(Struct):
    members: list[Enrolled] = field(default_factory=list)


class Question(Struct, frozen=True):
    """To a supervisor."""

    cluster: str
    charter: Charter | None = None  # the caller's, or that of a ledger to found or to confirm
    ledger_id: LedgerId | None = None  # to retire or prune
    folder: str = ""  # to read
    asker: Asker | None = None  # in a survey, or for a pledge
    givers: frozenset[Seat] = frozenset()  # of that pledge
    may_start: bool = True  # on the answers to that survey


class Calls:
    def __init__(self, config: MemberConfig) -> None:
        self._cluster = config.cluster
        self.asker = Asker(config.seat, secrets.token_hex(8))
        self._gateway = Gateway(config.tls.client_context() if config.tls else None)
        self._has_named_clock = False

    async def aclose(self) -> None:
        await self._gateway.close()

    async def call(self, url: str, path: str, request: wire.Request, reply: type[T], timeout_s: float = CALL_S) -> T:
        try:
            async with asyncio.timeout(timeout_s):
                return await self._gateway.call(url, path, request, reply)
        except TimeoutError:
            raise CallFailed(url, "it does not answer") from None
        except CallFailed as failure:
            if clock_advice(failure.reason) and not self._has_named_clock:  # The others would only seem silent.
                self._has_named_clock = True
                log.error("%s", failure)
            raise

    async def ask(self, seat: Seat, path: str, reply: type[T], timeout_s: float = CALL_S, **about: Any) -> T:
        question = msgspec.to_builtins(Question(self._cluster, **about))
        return await self.call(seat.supervisor_url, path, question, reply, timeout_s)

    async def survey(self, seats: Iterable[Seat], may_start: bool = False) -> dict[Seat, Standing]:
        """A replaced machine's address may lead to another member, which must not count twice."""
        about = {"asker": self.asker, "may_start": may_start}
        heard = await answers_of(seats, lambda seat: self.ask(seat, "survey", Standing, CALL_S, **about))
        return {seat: standing for seat, standing in heard.items() if standing.seat == seat}

    async def connects(self, url: str) -> bool:
        return await asyncio.to_thread(accepts_connections, url)

    async def status(self, url: str, timeout_s: float = CALL_S) -> Status:
        return await self.call(url, "maintenance/status", {}, Status, timeout_s)

    async def roll(self, url: str) -> list[Enrolled]:
        return (await self.call(url, "cluster/member/list", {}, Roll)).members

    async def write_nothing(self, url: str) -> None:
        """Shows a quorum. A read would not, since a member that has lost its quorum can still serve one."""
        await self.call(url, "kv/txn", wire.transaction_request(Transaction((), ())), wire.Outcome)

    async def ask_each(self, members: Iterable[Enrolled], ask: Callable[[str], Awaitable[T]]) -> dict[int, T]:
        urls = {member.id: member.client_urls[0] for member in members if member.client_urls}
        return await answers_of(urls, lambda member: ask(urls[member]))

    async def live(self, members: Iterable[Enrolled]) -> set[int]:
        """Those that follow a leader. Another member may have taken the address of one that is listed."""
        statuses = await self.ask_each(members, self.status)
        return {member for member, status in statuses.items() if status.leader and status.header.member_id == member}

    async def quorum(self, seats: Iterable[Seat], counts: Callable[[Quorum], bool] = bool) -> Quorum | None:
        tries = [asyncio.create_task(self._quorum_at(seat.client_url)) for seat in seats]
        try:
            for finished in asyncio.as_completed(tries):
                if (quorum := await finished) and counts(quorum):
                    return quorum
            return None
        finally:
            for unfinished in tries:
                unfinished.cancel()

    async def _quorum_at(self, url: str) -> Quorum | None:
        with suppress(CallFailed):
            await self.write_nothing(url)
            members, status = await self.roll(url), await self.status(url)
            position, header = (status.term, status.index), status.header
            return Quorum(url, members, position, header.revision, header.cluster_id, status.db_bytes)
        return None


async def answers_of(asked: Iterable[K], ask: Callable[[K], Awaitable[T]]) -> dict[K, T]:
    """Of those that give one."""
    answers = {}

    async def ask_one(each: K) -> None:
        with suppress(CallFailed):
            answers[each] = await ask(each)

    await asyncio.gather(*map(ask_one, set(asked)))
    return answers


Answer = Callable[[Question], Awaitable[Any]]


@asynccontextmanager
async def answering(
    config: MemberConfig, answers: Mapping[str, Answer], health: Callable[[], Health]
) -> AsyncIterator[None]:
    """Answer the other supervisors, and the nodes. The calls have the form of etcd's, so one client makes both."""
    fingerprint = config.tls.fingerprint() if config.tls else ""

    async def tell_health(_: web.Request) -> web.Response:
        return web.json_response(msgspec.to_builtins(msgspec.structs.replace(health(), fingerprint=fingerprint)))

    async def answer(request: web.Request) -> web.Response:
        try:
            question = msgspec.json.decode(await request.read(), type=Question)
            if question.cluster != config.cluster:
                raise ExactMergeError("it is a member of another cluster")
            status, reply = 200, await answers[request.path.removeprefix("/v3/")](question)
        except (ExactMergeError, OSError, msgspec.DecodeError) as error:
            status, reply = 400, wire.Failure(str(error))
        return web.Response(status=status, body=msgspec.json.encode(reply), content_type="application/json")

    tls = None
    if config.tls:
        tls = config.tls.server_context()
        tls.load_verify_locations(config.tls.ca)
        tls.verify_mode = ssl.CERT_REQUIRED
    application = web.Application()
    application.add_routes(web.post(f"/v3/{path}", answer) for path in answers)
    application.router.add_post(f"/v3/{HEALTH}", tell_health)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, config.host, urlsplit(config.seat.supervisor_url).port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()

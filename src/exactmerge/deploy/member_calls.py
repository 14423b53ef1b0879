"""What a member's supervisor asks of etcd and of the other supervisors."""

import asyncio
import logging
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from msgspec import Struct, field

from exactmerge.deploy.member_config import MemberConfig, Seat
from exactmerge.deploy.member_rules import Enrolled, Quorum
from exactmerge.deploy.member_standing import Standing
from exactmerge.errors import ExactMergeError, clock_advice
from exactmerge.rounds.ledger import Transaction
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd_gateway import CallFailed, Gateway
from exactmerge.server.ledger.supervisors import TROUBLE

CALL_S = 2.0
SLOW_CALL_S = 60.0

T = TypeVar("T")

log = logging.getLogger(__name__)


class Roll(Struct):
    members: list[Enrolled] = field(default_factory=list)


class Status(wire.Reply):
    db_bytes: int = field(default=0, name="dbSize")
    is_learner: bool = field(default=False, name="isLearner")
    errors: list[str] = field(default_factory=list)
    leader: int = 0
    term: int = field(default=0, name="raftTerm")
    index: int = field(default=0, name="raftIndex")


class Caller(Struct, frozen=True):
    """Each call to a supervisor says who makes it, so one whose settings were rolled back hears of the others."""

    cluster: str
    name: str
    seat: Seat
    without: list[str] = []  # an operator's word: the seats not to wait for
    edition: int = 0  # of its settings


class Calls:
    def __init__(self, config: MemberConfig, check_hostname: bool = True) -> None:
        self._config = config
        if tls := config.tls.client_context() if config.tls else None:
            tls.check_hostname = check_hostname
        self._gateway = Gateway(tls)
        self._has_named_clock = False

    async def aclose(self) -> None:
        await self._gateway.close()

    async def call(self, url: str, path: str, request: wire.Request, reply: type[T], timeout_s: float = CALL_S) -> T:
        try:
            return await asyncio.wait_for(self._gateway.call(url, path, request, reply), timeout_s)
        except TimeoutError:
            raise CallFailed(url, "it does not answer") from None
        except CallFailed as failure:
            if clock_advice(failure.reason) and not self._has_named_clock:  # The others would only seem silent.
                self._has_named_clock = True
                log.error("%s", failure)
            raise

    async def tell(self, seat: Seat, path: str, reply: type[T], without: Iterable[str] = ()) -> T:
        config = self._config
        caller = Caller(config.cluster, config.name, config.seat, list(without), config.edition)
        return await self.call(seat.supervisor_url, path, msgspec.to_builtins(caller), reply)

    async def standing(self, seat: Seat) -> Standing | None:
        with suppress(CallFailed):
            standing = await self.tell(seat, "standing", Standing)
            return standing if standing.cluster == self._config.cluster else None
        return None

    async def greet(self, seat: Seat) -> bool:
        with suppress(CallFailed):
            return await self.tell(seat, "greeting", bool)
        return False

    async def status(self, url: str) -> Status:
        return await self.call(url, "maintenance/status", {}, Status)

    async def roll(self, url: str) -> list[Enrolled]:
        return (await self.call(url, "cluster/member/list", {}, Roll)).members

    async def remove(self, url: str, member: Enrolled) -> None:
        await self.call(url, "cluster/member/remove", {"ID": str(member.id)}, wire.Reply)

    async def ask_each(self, members: Iterable[Enrolled], ask: Callable[[str], Awaitable[T]]) -> dict[int, T]:
        """By id, the answers of those that give one."""
        answers = {}

        async def ask_one(member: Enrolled) -> None:
            with suppress(CallFailed):
                answers[member.id] = await ask(member.client_urls[0])

        await asyncio.gather(*(ask_one(member) for member in members if member.client_urls))
        return answers

    async def live(self, members: Iterable[Enrolled]) -> set[int]:
        """Those that follow a leader. Another member may have taken the address of one that is listed."""
        statuses = await self.ask_each(members, self.status)
        return {member for member, status in statuses.items() if status.leader and status.header.member_id == member}

    async def quorum(self, seats: Iterable[Seat], counts: Callable[[Quorum], bool] = bool) -> Quorum | None:
        """Found by committing an empty write, since a read can be served by a member that has lost its quorum."""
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
            await self.call(url, "kv/txn", wire.transaction_request(Transaction((), ())), wire.Outcome)
            members, status = await self.roll(url), await self.status(url)
            return Quorum(url, members, (status.term, status.index), status.header.revision, status.header.cluster_id)
        return None


async def accepts_connections(seat: Seat) -> bool:
    """Whether its supervisor or its etcd accepts a connection. One that is too busy to answer still does."""

    async def accepts(url: str) -> bool:
        address = urlsplit(url)
        with suppress(OSError):
            _, writer = await asyncio.wait_for(asyncio.open_connection(address.hostname, address.port), CALL_S)
            writer.close()
            return True
        return False

    return any(await asyncio.gather(*map(accepts, msgspec.structs.astuple(seat))))


Answer = Callable[[Caller], Awaitable[Any]]


@asynccontextmanager
async def answering(
    config: MemberConfig, answers: Mapping[str, Answer], trouble: Callable[[], str]
) -> AsyncIterator[None]:
    """Answer the other supervisors, and the nodes. The calls have the form of etcd's, so one client makes both."""

    async def tell_trouble(_: web.Request) -> web.Response:
        return web.json_response(trouble())

    async def answer(request: web.Request) -> web.Response:
        try:
            caller = msgspec.json.decode(await request.read(), type=Caller)
            if caller.cluster != config.cluster:
                raise ExactMergeError("it is a member of another cluster")
            status, reply = 200, await answers[request.path.removeprefix("/v3/")](caller)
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
    application.router.add_post(f"/v3/{TROUBLE}", tell_trouble)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, config.host, urlsplit(config.seat.supervisor_url).port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()

"""What a member's supervisor asks of etcd and of the other supervisors."""

import asyncio
import ssl
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from msgspec import Struct, field

from exactmerge.deploy.member_config import MemberConfig, Seat
from exactmerge.deploy.member_rules import Enrolled, Standing
from exactmerge.rounds.ledger import Transaction
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd_gateway import CallFailed, Gateway

CALL_S = 2.0
SLOW_CALL_S = 60.0

T = TypeVar("T")


class Roll(Struct):
    members: list[Enrolled] = field(default_factory=list)


class Quorum(Struct):
    url: str  # of a member that is part of it
    members: list[Enrolled]


class Calls:
    def __init__(self, config: MemberConfig) -> None:
        self._config = config
        self._gateway = Gateway(config.tls.client_context() if config.tls else None)

    async def aclose(self) -> None:
        await self._gateway.close()

    async def call(self, url: str, path: str, request: wire.Request, reply: type[T], timeout_s: float = CALL_S) -> T:
        try:
            return await asyncio.wait_for(self._gateway.call(url, path, request, reply), timeout_s)
        except TimeoutError:
            raise CallFailed(url, "it does not answer") from None

    async def standing(self, seat: Seat) -> Standing | None:
        with suppress(CallFailed):
            standing = await self.call(seat.supervisor_url, "standing", {}, Standing)
            return standing if standing.cluster == self._config.cluster else None
        return None

    async def quorum(self, seats: Iterable[Seat]) -> Quorum | None:
        """Found by committing an empty write, since a read can be served by a member that has lost its quorum."""
        tries = [asyncio.create_task(self._quorum_at(seat.client_url)) for seat in seats]
        try:
            for finished in asyncio.as_completed(tries):
                if quorum := await finished:
                    return quorum
            return None
        finally:
            for unfinished in tries:
                unfinished.cancel()

    async def _quorum_at(self, url: str) -> Quorum | None:
        with suppress(CallFailed):
            await self.call(url, "kv/txn", wire.transaction_request(Transaction((), ())), wire.Outcome)
            return Quorum(url, (await self.call(url, "cluster/member/list", {}, Roll)).members)
        return None


@asynccontextmanager
async def answering(config: MemberConfig, standing: Callable[[], Standing]) -> AsyncIterator[None]:
    """Tell the other supervisors this member's standing. The call has the form of etcd's, so one client makes both."""

    async def answer(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(standing()), content_type="application/json")

    tls = None
    if config.tls:
        tls = config.tls.server_context()
        tls.load_verify_locations(config.tls.ca)
        tls.verify_mode = ssl.CERT_REQUIRED
    application = web.Application()
    application.router.add_post("/v3/standing", answer)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, config.host, urlsplit(config.seat.supervisor_url).port, ssl_context=tls).start()
        yield
    finally:
        await runner.cleanup()

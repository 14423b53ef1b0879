"""Single calls to single etcd members, over the JSON gateway. Nothing here retries."""

import ssl
from collections.abc import AsyncGenerator, Iterator
from contextlib import contextmanager
from typing import TypeVar

import aiohttp
import msgspec

from exactmerge.errors import Unavailable, clock_advice
from exactmerge.server.ledger.etcd_wire import Failure, Request

CONNECT_S = 1.5

# With this header a member that has no leader fails a call at once, and ends its watches.
REQUIRE_LEADER = {"Grpc-Metadata-hasleader": "true"}

# etcd gives these answers before it proposes a write. Any other failure may hide a write that landed.
BEFORE_PROPOSAL = ("etcdserver: no leader", "etcdserver: too many requests", "not supported for learner")

T = TypeVar("T")


class CallFailed(Unavailable):
    def __init__(self, url: str, reason: str, sent: bool = True) -> None:
        super().__init__(f"the ledger member at {url} failed: {reason}", "no_quorum")
        self.reason = reason
        self.may_have_landed = sent and not any(answer in reason for answer in BEFORE_PROPOSAL)


class Gateway:
    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls or True, limit=0),
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_S),
            skip_auto_headers=("Accept-Encoding", "User-Agent"),
        )

    async def close(self) -> None:
        await self._session.close()

    async def call(self, url: str, path: str, request: Request, reply: type[T], needs_leader: bool = True) -> T:
        with _failures(url):
            async with await self._post(url, path, request, needs_leader) as response:
                return msgspec.json.decode(await response.read(), type=reply, strict=False)

    async def stream(
        self, url: str, path: str, request: Request, reply: type[T], needs_leader: bool = True
    ) -> AsyncGenerator[list[T], None]:
        """The replies that have arrived, one a line. aiohttp's own line reader refuses lines as long as these."""
        decoder = msgspec.json.Decoder(reply, strict=False)
        with _failures(url):
            async with await self._post(url, path, request, needs_leader) as response:
                unfinished = bytearray()
                async for chunk in response.content.iter_any():
                    lines, newline, rest = chunk.rpartition(b"\n")
                    if newline:
                        with _unread(response):
                            yield decoder.decode_lines(unfinished + lines)
                        unfinished.clear()
                    unfinished += rest
        raise CallFailed(url, "it ended the stream")

    async def _post(self, url: str, path: str, request: Request, needs_leader: bool) -> aiohttp.ClientResponse:
        if self._session.closed:
            raise Unavailable("the ledger is closed")
        response = await self._session.post(
            f"{url.rstrip('/')}/v3/{path}",
            data=msgspec.json.encode(request),
            headers=REQUIRE_LEADER if needs_leader else None,
            allow_redirects=False,
        )
        if response.status == 200:
            return response
        body = await response.read()
        try:
            reason = msgspec.json.decode(body, type=Failure).message
        except msgspec.DecodeError:
            reason = ""
        raise CallFailed(url, reason or f"status {response.status}: {body[:300].decode(errors='replace').strip()}")


@contextmanager
def _unread(response: aiohttp.ClientResponse) -> Iterator[None]:
    """Further replies wait in the kernel meanwhile, and do not wake the loop one by one."""
    transport = response.connection.transport if response.connection else None
    if transport and not transport.is_closing():
        transport.pause_reading()
    yield
    if transport and not transport.is_closing():
        transport.resume_reading()


@contextmanager
def _failures(url: str) -> Iterator[None]:
    try:
        yield
    except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
        advice = clock_advice(str(error))
        raise CallFailed(url, f"{error}; {advice}" if advice else str(error), sent=False) from error
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        raise CallFailed(url, str(error) or type(error).__name__) from error

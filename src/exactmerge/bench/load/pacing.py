"""Holds one site's requests to the speed and the round trip of its link, inside its own process."""

import asyncio
import time
from types import SimpleNamespace
from typing import Any, cast

import aiohttp

from exactmerge.bench.load.links import SiteLink

# A connection's handshakes take two round trips, and TCP's slow start loses about three more.
NEW_CONNECTION_ROUND_TRIPS = 5
# A socket's buffers keep a real link busy while its process is late. This is how late it may be.
BUFFERED_S = 0.2


class Direction:
    """One way of a link, which all of a site's connections share in the order in which their bytes come."""

    def __init__(self, bytes_per_s: float, lifted: asyncio.Event | None = None) -> None:
        self._bytes_per_s, self._lifted = bytes_per_s, lifted
        self._free_at = 0.0

    def book(self, size: int, asked_at: float, now: float) -> float:
        """When these bytes have passed. None of them can pass before their request was made."""
        self._free_at = max(self._free_at, asked_at, now - BUFFERED_S) + size / self._bytes_per_s
        return self._free_at

    async def carry(self, size: int, asked_at: float) -> None:
        if self._lifted and self._lifted.is_set():
            return
        now = time.monotonic()
        if (wait_s := self.book(size, asked_at, now) - now) > 0:
            await asyncio.sleep(wait_s)


class _PacedBody:
    """An answer's body, of which the client sees each byte only once the link has carried it."""

    def __init__(self, body: aiohttp.StreamReader, down: Direction) -> None:
        self._body, self._down, self._began_at = body, down, time.monotonic()

    def __getattr__(self, name: str) -> Any:
        if name.startswith(("read", "iter")):
            raise AttributeError(f"{name} would read past the pacing")
        return getattr(self._body, name)

    async def _carried(self, data: bytes) -> bytes:
        await self._down.carry(len(data), self._began_at)
        return data

    async def read(self, size: int = -1) -> bytes:
        return await self._carried(await self._body.read(size))

    async def readany(self) -> bytes:
        return await self._carried(await self._body.readany())

    async def readchunk(self) -> tuple[bytes, bool]:
        data, ends = await self._body.readchunk()
        return await self._carried(data), ends


def pacing(link: SiteLink, lifted: asyncio.Event | None = None) -> aiohttp.TraceConfig:
    """For `Transport.traces`. Once `lifted` is set, downloads go at full speed."""
    up, down = Direction(link.up_bytes_per_s), Direction(link.down_bytes_per_s, lifted)

    async def start(_: object, request: SimpleNamespace, __: object) -> None:
        request.body_began_at = None
        await asyncio.sleep(link.round_trip_s / 2)

    async def connected(*_: object) -> None:
        await asyncio.sleep(NEW_CONNECTION_ROUND_TRIPS * link.round_trip_s)

    async def headers_sent(_: object, request: SimpleNamespace, sent: aiohttp.TraceRequestHeadersSentParams) -> None:
        request.waits_for_continue = "Expect" in sent.headers

    async def chunk_sent(_: object, request: SimpleNamespace, sent: aiohttp.TraceRequestChunkSentParams) -> None:
        if request.body_began_at is None:
            request.body_began_at = time.monotonic() + request.waits_for_continue * link.round_trip_s
        await up.carry(len(sent.chunk), request.body_began_at)

    async def answered(_: object, __: object, end: aiohttp.TraceRequestEndParams) -> None:
        await asyncio.sleep(link.round_trip_s / 2)
        end.response.content = cast(aiohttp.StreamReader, _PacedBody(end.response.content, down))

    trace = aiohttp.TraceConfig()
    trace.on_request_start.append(start)
    trace.on_connection_create_end.append(connected)
    trace.on_request_headers_sent.append(headers_sent)
    trace.on_request_chunk_sent.append(chunk_sent)
    trace.on_request_end.append(answered)
    return trace

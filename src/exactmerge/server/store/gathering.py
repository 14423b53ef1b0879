"""Reads a large body in few wake-ups. Otherwise each packet of a slow sender would cost one. See journal/intake.md."""

import asyncio
import socket
from contextlib import suppress

from aiohttp import ClientResponse, StreamReader, web

GATHER_BYTES = 448 << 10  # A little under what one read can take, so that it leaves no small rest for a second.
GATHER_S = 0.25  # The longest that bytes lie unseen, which keeps the rates and the limits on idle senders true.
UNSEEN_BYTES = 17 << 10  # may have left the kernel and not yet reached the body: most of one TLS record


class Body:
    """Has the kernel hold back a body's bytes until there are many. It never waits for more than are still to come."""

    def __init__(self, stream: StreamReader, size: int | None, transport: asyncio.BaseTransport | None) -> None:
        self._stream, self._size, self._least_bytes = stream, size or 0, 1
        self._socket = transport.get_extra_info("socket") if transport else None
        stream.on_eof(lambda: self._wake_at(1))  # What follows on the connection may be small.

    @classmethod
    def of(cls, message: web.Request | ClientResponse) -> "Body":
        carrier = message.connection if isinstance(message, ClientResponse) else message
        return cls(message.content, message.content_length, carrier.transport if carrier is not None else None)

    async def read(self) -> bytes:
        self._wake_at(max(1, min(GATHER_BYTES, self._size - self._stream.total_bytes - UNSEEN_BYTES)))
        timer = asyncio.get_running_loop().call_later(GATHER_S, self._wake_at, 1) if self._least_bytes > 1 else None
        try:
            chunk, _ = await self._stream.readchunk()
            return chunk
        finally:
            if timer:
                timer.cancel()

    def _wake_at(self, least_bytes: int) -> None:
        if self._socket and least_bytes != self._least_bytes:
            self._least_bytes = least_bytes
            with suppress(OSError):  # It is closed, which the body's reader will hear.
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, least_bytes)

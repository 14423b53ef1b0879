"""Hears what comes before an answer. A node keeps an upload in its line by `102`, which aiohttp takes for a `100`."""

from contextlib import suppress
from functools import partial
from http import HTTPStatus
from typing import Any, Protocol

import aiohttp
from aiohttp.connector import Connection
from aiohttp.http import HttpProcessingError

from exactmerge.formats.api import NODES_HEADER, WAITS_IN_LINE


class Listener(Protocol):
    def note_connection(self, connection: Connection) -> None:
        """That the request has been given."""

    def note_in_line(self, silence_s: int) -> None:
        """The node will speak again within this time."""

    def note_taken_by(self, url: str) -> None:
        """A node behind a load balancer names itself as it invites a body."""


class _Response(aiohttp.ClientResponse):
    def __init__(self, listener: Listener, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._listener = listener

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        self._listener.note_connection(connection)
        with suppress(HttpProcessingError):  # aiohttp meets it again, and explains it.
            while (protocol := connection.protocol) is not None:
                message, payload = await protocol.read()
                if message.code == HTTPStatus.CONTINUE and NODES_HEADER in message.headers:
                    self._listener.note_taken_by(message.headers[NODES_HEADER])
                if message.code != HTTPStatus.PROCESSING:
                    protocol.feed_data((message, payload))
                    break
                with suppress(ValueError):
                    self._listener.note_in_line(int(message.headers.get("Retry-After", "")))
        return await super().start(connection)


def listening(listener: Listener, waits_in_line: bool) -> aiohttp.ClientMiddlewareType:
    async def listen(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
        if waits_in_line:
            request.headers["Connection"] = WAITS_IN_LINE
        request.response_class = partial(_Response, listener)  # type: ignore[assignment]
        return await send(request)

    return listen

"""Hears a node's `102 Processing`, by which it keeps an upload in its line. aiohttp takes that for an invitation."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from typing import Any

import aiohttp
from aiohttp.connector import Connection
from aiohttp.http import HttpProcessingError

from exactmerge.formats.api import WAITS_IN_LINE

OnNotice = Callable[[int], None]  # is given the seconds within which the node will speak again


class _Response(aiohttp.ClientResponse):
    def __init__(self, on_notice: OnNotice, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._on_notice = on_notice

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        with suppress(HttpProcessingError):  # aiohttp meets it again, and explains it.
            while (protocol := connection.protocol) is not None:
                message, payload = await protocol.read()
                if message.code != HTTPStatus.PROCESSING:
                    protocol.feed_data((message, payload))
                    break
                with suppress(ValueError):
                    self._on_notice(int(message.headers.get("Retry-After", "")))
        return await super().start(connection)


def waiting_in_line(on_notice: OnNotice) -> aiohttp.ClientMiddlewareType:
    async def offer(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
        request.headers["Connection"] = WAITS_IN_LINE
        request.response_class = partial(_Response, on_notice)  # type: ignore[assignment]
        return await send(request)

    return offer

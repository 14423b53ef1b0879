"""Turns an upload away by the first bytes of its connection, while the node has more uploads than it can take.

That spares the HTTP server's handler, task and parser, which are most of a refusal's cost. Whatever the door does not
recognise goes to the server unchanged. See journal/overload.md.
"""

import asyncio
import re
from collections.abc import Callable
from typing import cast

from exactmerge.formats.api import Problem
from exactmerge.formats.documents import encode
from exactmerge.formats.names import named_in
from exactmerge.formats.renewals import split_renewal
from exactmerge.rounds import takeover
from exactmerge.server.gateway import access, uploads
from exactmerge.server.gateway.crowding import Crowd
from exactmerge.server.gateway.services import Services

SILENT_S = 1.0  # after which a connection is left to the server, and to its limits on idle ones
HEAD_CHARACTERS = 4096  # that are looked at
UPLOAD = re.compile(rb"(PUT|GET) /v1/models/[^/ ]+/rounds/[0-9]+/uploads/[0-9a-f]+[? ]")
TOKEN = re.compile(rb"\r\nAuthorization: Bearer ([!-~]+)\r\n", re.IGNORECASE)
LINE = f"PUT {uploads.UPLOAD}"  # in which the crowd books them. A GET there only asks how to begin that.
BUSY = (
    b"HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nCache-Control: no-store\r\n"
    b"X-Content-Type-Options: nosniff\r\nConnection: close\r\nRetry-After: %d\r\nContent-Length: %d\r\n\r\n%b"
)


class Door:
    """The factory of a protocol for each connection. Until an upload has been turned away, that is the server's own."""

    def __init__(self, server: Callable[[], asyncio.Protocol], services: Services, crowd: Crowd) -> None:
        self.server, self._services, self._crowd = server, services, crowd

    def __call__(self) -> asyncio.Protocol:
        return _Caller(self) if self._crowd.has_sent_away(LINE) else self.server()

    def refusal(self, data: bytes) -> bytes | None:
        services, view = self._services, self._services.view
        if not services.admission.has_enough_waiting:
            return None
        request, token = UPLOAD.match(data, 0, HEAD_CHARACTERS), TOKEN.search(data, 0, HEAD_CHARACTERS)
        if not (request and token and (caller := named_in(token[1].decode()))):
            return None
        secret, _ = split_renewal(token[1].decode())
        caller = takeover.holder(view, caller, secret)
        if not access.is_site_token(view, caller, secret):
            return None
        model = view.models[caller.model]
        if not model.round.open or model.has_upload_of(caller.site):  # The answer to that needs no place in the queue.
            return None
        pause_s = self._crowd.pause_s(caller, LINE, is_busy=True, is_poll=False)
        services.timings.answered(request[1].decode(), uploads.UPLOAD, 503, 0.0)
        body = encode(Problem("unavailable", "busy", "the node has no room for more uploads just now", services.down()))
        return BUSY % (pause_s, len(body), body)


class _Caller(asyncio.Protocol):
    def __init__(self, door: Door) -> None:
        self._door = door

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(SILENT_S, self._let_in)

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()

    def data_received(self, data: bytes) -> None:
        self._timer.cancel()
        if refusal := self._door.refusal(data):
            self._transport.write(refusal)
            self._transport.close()
        else:
            self._let_in().data_received(data)

    def _let_in(self) -> asyncio.Protocol:
        protocol = self._door.server()
        self._transport.set_protocol(protocol)
        protocol.connection_made(self._transport)
        return protocol

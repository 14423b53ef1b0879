"""Stops an upload at the first bytes of its connection, while the node has more uploads than it can take.

That spares the HTTP server's handler, task and parser. A caller that can wait stays in a line, and is told now and then
that the node lives, so it needs no other connection. Any other is turned away. Whatever the shedder does not
recognise goes to the server unchanged. See journal/upload-line.md.
"""

import asyncio
import math
import re
from collections.abc import Callable
from typing import NamedTuple, cast

from exactmerge import limits
from exactmerge.flow.constants import LONGEST_RETURN_S, LOOK_S, MOVED_A_TICK, PASSED_OVER_S, SITES_A_TURN, TICK_S
from exactmerge.flow.line import Line
from exactmerge.formats.api import WAITS_IN_LINE, Problem
from exactmerge.formats.documents import encode
from exactmerge.formats.names import SiteName, named_in
from exactmerge.formats.renewals import split_renewal
from exactmerge.rounds.identity import takeover
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway import access
from exactmerge.server.gateway.overload.fair_share import Crowd
from exactmerge.server.gateway.routes import uploads
from exactmerge.server.gateway.services import Services
from exactmerge.wire.transport import Transport

HEAD_CHARACTERS = 4096  # that are looked at
UPLOAD = re.compile(rb"(PUT|GET) /v1/models/[^/ ]+/rounds/[0-9]+/uploads/[0-9a-f]+[? ]")
TOKEN = re.compile(rb"\r\nAuthorization: Bearer ([!-~]+)\r\n", re.IGNORECASE)
LENGTH = re.compile(rb"\r\nContent-Length: ([0-9]{1,18})\r\n", re.IGNORECASE)
WAITED = re.compile(rb"[^\r]*[?&]waited=([0-9]{1,9})")
CAN_WAIT = re.compile(rb"\r\nConnection: %b\r\n" % WAITS_IN_LINE.encode(), re.IGNORECASE)
ROUTE = f"PUT {uploads.UPLOAD}"  # for which the crowd books them. A GET there only asks how to begin that.
NOTICE = b"HTTP/1.1 102 Processing\r\nRetry-After: %d\r\n\r\n"
BUSY = (
    b"HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\nCache-Control: no-store\r\n"
    b"X-Content-Type-Options: nosniff\r\nConnection: close\r\nRetry-After: %d\r\nContent-Length: %d\r\n\r\n%b"
)


class _Upload(NamedTuple):
    site: SiteName
    method: str
    size: float  # One that asks where to resume goes first, as does one that has been trying for minutes.
    can_wait: bool
    came_at: float


class LoadShedder:
    """The factory of a protocol for each connection."""

    def __init__(self, server: Callable[[], asyncio.Protocol], services: Services, crowd: Crowd) -> None:
        self.server, self._services, self._crowd = server, services, crowd
        self._line = Line[SiteName]()
        self._waiting: dict[SiteName, tuple[_Caller, _Upload]] = {}
        self._moving: asyncio.Task[None] | None = None
        services.store.health.in_line = self._line.__len__

    def __call__(self) -> asyncio.Protocol:
        return _Caller(self)

    def receive(self, caller: "_Caller", data: bytes) -> None:
        admission, upload = self._services.admission, self._upload_in(data)
        if upload and isinstance(caller.transport, Transport):
            caller.transport.note_token()
        if upload is None or not self._needs_a_place(upload.site):
            return caller.let_in()
        if not (self._line or admission.has_enough_waiting()):
            admission.expect(upload.site)
            return caller.let_in()
        if upload.site in self._waiting:  # Most likely it has given that connection up.
            self._turn_away(*self.leave(upload.site))
        if not (upload.can_wait and self._crowd.has_a_place_in_line(len(self._line))) or self._is_unfit():
            return self._turn_away(caller, upload)
        self._line.join(upload.came_at, upload.site, upload.site.model, upload.size)
        self._waiting[upload.site], caller.in_line_as = (caller, upload), upload.site
        self._notify(caller, upload)
        if self._moving is None or self._moving.done():
            self._moving = spawn(self._move_line())

    def leave(self, site: SiteName, has_its_turn: bool = False) -> "tuple[_Caller, _Upload]":
        caller, upload = self._waiting.pop(site)
        caller.in_line_as = None
        self._line.leave(site, has_its_turn)
        return caller, upload

    def _upload_in(self, data: bytes) -> _Upload | None:
        view, head = self._services.view, data[:HEAD_CHARACTERS]
        request, token = UPLOAD.match(head), TOKEN.search(head)
        if not (request and token and (site := named_in(token[1].decode()))):
            return None
        secret, _ = split_renewal(token[1].decode())
        site = takeover.holder(view, site, secret)
        if not access.is_site_token(view, site, secret):
            return None
        is_overdue = (waited := WAITED.match(head)) and int(waited[1]) > 2 * PASSED_OVER_S
        size = int(length[1]) if (length := LENGTH.search(head)) and not is_overdue else math.inf
        can_wait = len(data) <= HEAD_CHARACTERS and CAN_WAIT.search(head) is not None
        return _Upload(site, request[1].decode(), size, can_wait, host.now())

    def _needs_a_place(self, site: SiteName) -> bool:
        model = self._services.view.models.get(site.model)
        return model is not None and model.round.open and not model.has_upload_of(site.site)

    def _is_unfit(self) -> bool:
        return self._services.problem() is not None or self._services.store.health.is_degraded()

    def _notify(self, caller: "_Caller", upload: _Upload) -> None:
        if host.now() > upload.came_at + LONGEST_RETURN_S:
            return self._turn_away(*self.leave(upload.site))
        caller.transport.write(NOTICE % (notice_s := self._line.notice_s))
        caller.timer = asyncio.get_running_loop().call_later(notice_s, self._notify, caller, upload)

    def _turn_away(self, caller: "_Caller", upload: _Upload) -> None:
        services, is_busy = self._services, not self._is_unfit()
        pause_s = self._crowd.pause_s(upload.site, ROUTE, is_busy, False, self._line.early_end_s(host.now()))
        services.timings.answered(upload.method, uploads.UPLOAD, 503, host.now() - upload.came_at)
        body = encode(Problem("unavailable", "busy", "the node has no room for more uploads just now", services.down()))
        caller.timer.cancel()
        caller.transport.write(BUSY % (pause_s, len(body), body))
        caller.transport.close()

    async def _move_line(self) -> None:
        admission, line, moved_at = self._services.admission, self._line, host.now()
        while line:
            if host.now() > moved_at + TICK_S and self._services.store.health.knows_a_peer_without_a_queue():
                moved_at = host.now()
                for site in line.choose_to_move(moved_at, MOVED_A_TICK):
                    self._turn_away(*self.leave(site))
            if self._is_unfit():
                self._send_elsewhere()
            elif not all(self._let_the_first_in() for _ in range(SITES_A_TURN)):
                await admission.moved.wait(LOOK_S)
            await asyncio.sleep(0)

    def _let_the_first_in(self) -> bool:
        admission, line = self._services.admission, self._line
        if not line:
            return False
        if self._needs_a_place(first := line.first):
            if admission.has_enough_waiting(
                self._services.upload_batches.backlog(self._services.mirror.writes_waiting)
            ):
                return False
            admission.expect(first)
        self.leave(first, has_its_turn=True)[0].let_in()
        return True

    def _send_elsewhere(self) -> None:
        for _ in range(min(MOVED_A_TICK, len(self._line))):
            self._turn_away(*self.leave(self._line.last))


class _Caller(asyncio.Protocol):
    def __init__(self, shedder: LoadShedder) -> None:
        self._shedder, self._data = shedder, b""
        self.in_line_as: SiteName | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        # A close would linger for the sake of an answer, and there is none.
        self.timer = asyncio.get_running_loop().call_later(limits.IDLE_S, self.transport.abort)

    def connection_lost(self, error: Exception | None) -> None:
        self.timer.cancel()
        if self.in_line_as:
            self._shedder.leave(self.in_line_as)

    def data_received(self, data: bytes) -> None:
        self._data += data
        if not self.in_line_as:
            self.timer.cancel()
            self._shedder.receive(self, data)
        elif len(self._data) > HEAD_CHARACTERS:
            self.timer.cancel()
            self._shedder.leave(self.in_line_as)
            self._shedder.receive(self, self._data)  # which holds no body for anyone

    def let_in(self) -> None:
        self.timer.cancel()
        if not self.transport.is_closing():
            protocol = self._shedder.server()
            self.transport.set_protocol(protocol)
            protocol.connection_made(self.transport)
            protocol.data_received(self._data)
